//! Measures the ledger's rate and latency, and asks the banks for their state.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::{join, join_all};
use parking_lot::Mutex;
use septet_crypto::BankId;
use septet_messages::console::{ConsoleRequest, ConsoleResponse};

use super::Health;
use crate::{
    Result,
    model::{BankHealth, ConsortiumHealth, ValidatorHealth, WorkerHealth},
    time::get_time_ms,
};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const SAMPLE_WINDOW: Duration = Duration::from_secs(10);
const STATUS_TIMEOUT: Duration = Duration::from_millis(1500);

struct Sample {
    time: Instant,
    entry_count: u64,
    latency_ms: u64,
}

/// About one newly certified checkpoint per second, oldest first.
#[derive(Default)]
pub(super) struct CheckpointSamples(Mutex<VecDeque<Sample>>);

impl CheckpointSamples {
    fn lock_recent(&self) -> parking_lot::MutexGuard<'_, VecDeque<Sample>> {
        let mut samples = self.0.lock();
        samples.retain(|sample| sample.time.elapsed() < SAMPLE_WINDOW);
        samples
    }

    fn compute_rate(&self) -> Option<f64> {
        let samples = self.lock_recent();
        let (first, last) = samples.front().zip(samples.back()).filter(|_| samples.len() > 1)?;
        Some(last.entry_count.saturating_sub(first.entry_count) as f64 / (last.time - first.time).as_secs_f64())
    }

    fn compute_median_latency(&self) -> Option<u64> {
        let mut latencies: Vec<u64> = self.lock_recent().iter().map(|sample| sample.latency_ms).collect();
        latencies.sort_unstable();
        latencies.get(latencies.len() / 2).copied()
    }
}

impl Health {
    pub async fn sample_checkpoints(self: Arc<Self>) {
        loop {
            if let Some(sample) = self.wait_for_sample().await {
                self.checkpoint_samples.lock_recent().push_back(sample);
            }
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }

    async fn wait_for_sample(&self) -> Option<Sample> {
        let height = self.ledger.get_validator().get_status(STATUS_TIMEOUT).await.ok()?.certified_height;
        let checkpoint = self.ledger.get_validator().get_results(Some(height), None).await.ok()??.checkpoint.checkpoint;
        let latency_ms = get_time_ms().saturating_sub(checkpoint.time_ms);
        Some(Sample { time: Instant::now(), entry_count: checkpoint.entry_count, latency_ms })
    }

    /// Returns the consortium's health, which every officer may see.
    pub async fn get_health(&self) -> Result<ConsortiumHealth> {
        let probes = join_all(BankId::ALL.map(|bank| join(self.probe_validator(bank), self.probe_workers(bank)))).await;
        let banks = self.storage.records.read(|connection| {
            let mut count_blames =
                connection.prepare("SELECT count(*) FROM blames WHERE bank = ? AND sequence >= ?")?;
            let describe_bank = |(bank, (validator, workers)): (BankId, (_, Option<_>))| {
                Ok(BankHealth {
                    bank,
                    name: self.banks.get_bank_name(bank).to_owned(),
                    is_console_reachable: workers.is_some(),
                    is_custodian_reachable: self.ledger.custodians[bank.to_index()].is_connected(),
                    workers,
                    validator,
                    blame_count: count_blames
                        .query_one((bank.get(), self.banks.get_takeover_sequence_of(bank)), |row| row.get(0))?,
                })
            };
            BankId::ALL.into_iter().zip(probes).map(describe_bank).collect()
        })?;
        let samples = &self.checkpoint_samples;
        Ok(ConsortiumHealth {
            operations_per_second: samples.compute_rate(),
            commit_latency_ms: samples.compute_median_latency(),
            banks,
        })
    }

    /// A worker accepts no other bank's console, so the console of `bank` reports on its workers.
    async fn probe_workers(&self, bank: BankId) -> Option<WorkerHealth> {
        let Some(peer) = self.peers.clients.get(&bank) else { return Some(self.ledger.count_workers()) };
        match peer.call(ConsoleRequest::CountWorkers, STATUS_TIMEOUT).await.ok()? {
            ConsoleResponse::Workers { connected_count, total_count } => {
                Some(WorkerHealth { connected_count, total_count })
            }
            _ => None,
        }
    }

    async fn probe_validator(&self, bank: BankId) -> Option<ValidatorHealth> {
        let start = Instant::now();
        let status = self.ledger.validators[bank.to_index()].get_status(STATUS_TIMEOUT).await.ok()?;
        Some(ValidatorHealth {
            is_ready: status.is_ready,
            height: status.certified_height,
            entry_count: status.entry_count,
            round_trip_ms: start.elapsed().as_millis() as u64,
        })
    }
}
