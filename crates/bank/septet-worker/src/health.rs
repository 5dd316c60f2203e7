//! What a worker knows of the other banks' condition, from their answers to its batches.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use septet_api::HealthyBanks;
use septet_crypto::{BANK_COUNT, BankId, MAX_FAULTY_BANKS};
use septet_link::{Environment, Watched};

use super::Worker;

/// The retries of a failed batch renew a failure within this time.
const FAILURE_LIFETIME_MS: u64 = 1_000;
/// A bank that sends nothing for this long after a batch is not healthy, unless five banks take a third as long.
const MAX_RESPONSE_DELAY_MS: u64 = 200;

/// How a bank answered a batch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BatchAnswer {
    Acknowledged,
    /// It could not take this batch.
    Failed,
    /// It takes no batch from this worker, because it has suspended the worker's bank or is unreachable.
    Refused,
}

/// The times of each bank's last failure and refusal, or 0 if it has answered otherwise since.
#[derive(Default)]
pub struct PeerHealth {
    failure_times_ms: [AtomicU64; BANK_COUNT],
    refusal_times_ms: [AtomicU64; BANK_COUNT],
    acknowledgement_times_ms: [AtomicU64; BANK_COUNT],
    /// How often each bank has acknowledged a batch after a pause.
    recovery_counts: Watched<[u64; BANK_COUNT]>,
}

fn is_current(time_ms: &AtomicU64, now_ms: u64) -> bool {
    now_ms.abs_diff(time_ms.load(Ordering::Relaxed)) < FAILURE_LIFETIME_MS
}

impl PeerHealth {
    pub fn record_answer(&self, bank: BankId, answer: BatchAnswer, now_ms: u64) {
        let store_time = |times_ms: &[AtomicU64], is_set| {
            times_ms[bank.to_index()].store(if is_set { now_ms } else { 0 }, Ordering::Relaxed);
        };
        store_time(&self.failure_times_ms, answer != BatchAnswer::Acknowledged);
        store_time(&self.refusal_times_ms, answer == BatchAnswer::Refused);
        if answer == BatchAnswer::Acknowledged {
            let last_time_ms = self.acknowledgement_times_ms[bank.to_index()].swap(now_ms, Ordering::Relaxed);
            if now_ms.abs_diff(last_time_ms) >= FAILURE_LIFETIME_MS {
                self.recovery_counts.update(|counts| counts[bank.to_index()] += 1);
            }
        }
    }

    /// Returns whether `bank` is one of three or more that have recently failed batches and acknowledged none.
    pub fn is_awaited(&self, bank: BankId, now_ms: u64) -> bool {
        let is_absent = |bank: &BankId| {
            is_current(&self.failure_times_ms[bank.to_index()], now_ms)
                && !is_current(&self.acknowledgement_times_ms[bank.to_index()], now_ms)
        };
        is_absent(&bank) && BankId::ALL.into_iter().filter(is_absent).count() > MAX_FAULTY_BANKS
    }

    /// Waits until `bank` acknowledges a batch after a pause, which is the time to repeat all that it has missed.
    pub async fn wait_for_recovery(&self, bank: BankId) {
        let start_count = self.recovery_counts.lock()[bank.to_index()];
        self.recovery_counts.wait_until(|counts| (counts[bank.to_index()] != start_count).then_some(())).await;
    }

    pub fn count_refusals(&self, now_ms: u64) -> usize {
        self.refusal_times_ms.iter().filter(|time_ms| is_current(time_ms, now_ms)).count()
    }

    /// Returns whether too few banks remain for a batch certificate. Faulty banks alone cannot cause that.
    pub fn prevents_quorum(&self, now_ms: u64) -> bool {
        self.count_refusals(now_ms) > MAX_FAULTY_BANKS
    }
}

impl<E: Environment> Worker<E> {
    /// Lists the banks through which a payment should settle promptly, as far as this worker can tell.
    pub fn list_healthy_banks(&self) -> HealthyBanks {
        let now_ms = self.get_time_ms();
        let max_delay_ms = MAX_RESPONSE_DELAY_MS.max(3 * self.submissions.get_acknowledgement_latency_ms());
        let is_healthy = |bank: &BankId| {
            if *bank == self.config.bank {
                let is_following = self.ledger.get_current_view().is_some_and(|view| !view.is_outdated(now_ms));
                return is_following && self.find_problem().is_none();
            }
            let mut delays =
                self.workers[bank.to_index()].get_clients().iter().map(|client| client.get_response_delay());
            !is_current(&self.peer_health.failure_times_ms[bank.to_index()], now_ms)
                && delays.any(|delay| delay.is_some_and(|delay| delay < Duration::from_millis(max_delay_ms)))
        };
        BankId::ALL.into_iter().filter(is_healthy).collect()
    }
}
