//! Spreads large downloads over the peers by their measured speed, and excludes those that have lied.

use std::{sync::Arc, time::Duration};

use commonware_runtime::Clock;
use parking_lot::Mutex;
use septet_crypto::{BANK_COUNT, BankId, QUORUM};
use septet_ledger::view::TypedQuery;
use septet_link::run_with_timeout;
use septet_messages::validator::{Request, Response};

use super::RETRY_DELAY;
use crate::{Services, faults::FaultReporter, peers::Peers};

const MAX_FAULTY_COUNT: usize = BANK_COUNT - QUORUM;
const INITIAL_LATENCY: Duration = Duration::from_millis(250);
const MIN_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_TIMEOUT: Duration = Duration::from_secs(60);
/// A request times out without progress for this many times the latency of the third fastest peer, which two faulty ones
/// cannot lower.
const TIMEOUT_FACTOR: u32 = 4;
/// A peer that sends just enough to avoid the timeout is abandoned after this many timeouts, or after `MAX_TIMEOUT`.
const MAX_TIMEOUT_COUNT: u32 = 8;

struct Source {
    bank: BankId,
    /// A moving average, in which a failure counts as a timeout.
    latency: Duration,
    request_count: u32,
}

pub struct Sources<E> {
    peers: Arc<Peers>,
    faults: Arc<FaultReporter<E>>,
    /// The peers that have given no false answer.
    sources: Mutex<Vec<Source>>,
}

impl<E: Clock> Sources<E> {
    pub(super) fn new(services: &Services<E>) -> Self {
        let banks = BankId::ALL.into_iter().filter(|&bank| bank != services.config.bank);
        let sources = banks.map(|bank| Source { bank, latency: INITIAL_LATENCY, request_count: 0 }).collect();
        Self { peers: services.peers.clone(), faults: services.faults.clone(), sources: Mutex::new(sources) }
    }

    /// Sends `query` to `required_bank`, or else to the peer that is expected to answer first.
    ///
    /// Returns the unverified answer, or `None` after a delay.
    pub async fn fetch_answer<Q: TypedQuery>(
        &self,
        clock: &impl Clock,
        query: Q,
        required_bank: Option<BankId>,
    ) -> Option<(BankId, Q::Output)> {
        let (bank, timeout) = self.start_request(required_bank)?;
        let start_time = clock.current();
        let request = Request::Query(Box::new(query.into()));
        let call = self.peers.call_peer(bank, &request, timeout, Default::default());
        let answer = match run_with_timeout(clock, MAX_TIMEOUT.max(MAX_TIMEOUT_COUNT * timeout), call).await.flatten() {
            Some(Response::Query(Ok(result))) => Q::extract_output(result).ok(),
            _ => None,
        };
        let elapsed = clock.current().duration_since(start_time).unwrap_or_default();
        if let Some(source) = self.sources.lock().iter_mut().find(|source| source.bank == bank) {
            source.request_count -= 1;
            source.latency = (source.latency + if answer.is_some() { elapsed } else { elapsed.max(timeout) }) / 2;
        }
        if answer.is_none() {
            clock.sleep(RETRY_DELAY).await;
        }
        Some((bank, answer?))
    }

    /// Prefers all other peers to `bank`, whose answer was of no use.
    pub fn postpone_bank(&self, bank: BankId) {
        self.sources
            .lock()
            .iter_mut()
            .filter(|source| source.bank == bank)
            .for_each(|source| source.latency = MAX_TIMEOUT);
    }

    /// Excludes `bank`, whose answer is false. Fails if so many have been excluded that the fault must be local.
    pub fn exclude_bank(&self, bank: BankId, error: &impl std::fmt::Display) -> anyhow::Result<()> {
        self.faults.report_misbehavior(bank, &format!("its state transfer answer is invalid: {error}"));
        let mut sources = self.sources.lock();
        sources.retain(|source| source.bank != bank);
        let excluded_count = BANK_COUNT - 1 - sources.len();
        anyhow::ensure!(
            excluded_count <= MAX_FAULTY_COUNT,
            "the answers of {excluded_count} banks do not fit this bank's store or genesis: {error}"
        );
        Ok(())
    }

    fn start_request(&self, required_bank: Option<BankId>) -> Option<(BankId, Duration)> {
        let mut sources = self.sources.lock();
        sources.sort_by_key(|source| source.latency);
        let timeout = (sources.get(MAX_FAULTY_COUNT)?.latency * TIMEOUT_FACTOR).clamp(MIN_TIMEOUT, MAX_TIMEOUT);
        let candidates = sources.iter_mut().filter(|source| required_bank.is_none_or(|bank| bank == source.bank));
        let source = candidates.min_by_key(|source| source.latency * (source.request_count + 1))?;
        source.request_count += 1;
        Some((source.bank, timeout))
    }
}
