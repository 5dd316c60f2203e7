//! Reports the violations of other banks, and halts this validator when the ledger can no longer be trusted.

use std::sync::Arc;

use commonware_runtime::Clock;
use commonware_utils::SystemTimeExt as _;
use parking_lot::Mutex;
use septet_crypto::{BANK_COUNT, BankId};
use septet_ledger::Height;
use septet_link::Watched;
use septet_store::StoreError;

use super::Hooks;

/// Each bank's violations are logged at most once in this time.
const MISBEHAVIOR_LOG_INTERVAL_MS: u64 = 10_000;

/// The validator has stopped permanently, for the given reason.
#[derive(Debug, thiserror::Error)]
#[error("the validator has halted: {0}")]
pub struct HaltError(pub String);

/// An all-bank restart would discard the entries above `height`, which may have been acknowledged.
#[derive(Debug, thiserror::Error)]
#[error(
    "cannot restart: this ledger store holds sequence numbers {first_sequence} to {last_sequence} above height {height}, \
     which may have been acknowledged, but no consensus log, certificate or three stores prove them. To keep them, \
     restore more ledger copies or run `septet recovery import-certificate FILE`, and repeat the restart at all banks \
     with a higher epoch. To lose them, run `septet recovery discard --above-height {height}`"
)]
pub struct UnprovenEntriesError {
    pub height: Height,
    pub first_sequence: u64,
    pub last_sequence: u64,
}

/// The reason why no bank can execute blocks that may have been acknowledged.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum BlockLoss {
    #[error("a consensus log has blocks up to height {last_height}, but no worker has a batch of the first")]
    Batch { last_height: Height },
    #[error("five banks have certified height {last_height}, but no ledger store or consensus log has that block")]
    Certified { last_height: Height },
}

/// An all-bank restart would drop the blocks above `height`, and the operator has not permitted that.
#[derive(Debug, thiserror::Error)]
#[error(
    "cannot restart without losing the blocks above height {height}, which may have been acknowledged: {loss}. To keep \
     them, restore more copies of the banks' data, and repeat the restart at all banks with a higher epoch. To lose them, \
     run `septet recovery discard --above-height {height}` at every bank"
)]
pub struct LostBlocksError {
    pub height: Height,
    pub loss: BlockLoss,
}

/// Returns whether a validator that failed with `error` fails again at every start, until an operator acts.
pub fn requires_operator(error: &anyhow::Error) -> bool {
    error.is::<HaltError>()
        || error.is::<UnprovenEntriesError>()
        || error.is::<LostBlocksError>()
        || matches!(error.downcast_ref(), Some(StoreError::UnsupportedRules(_)))
}

pub struct FaultReporter<E> {
    clock: E,
    hooks: Arc<dyn Hooks>,
    misbehavior_log_times_ms: Mutex<[u64; BANK_COUNT]>,
    halt_reason: Watched<Option<String>>,
}

impl<E: Clock> FaultReporter<E> {
    pub fn new(clock: E, hooks: Arc<dyn Hooks>) -> Self {
        Self { clock, hooks, misbehavior_log_times_ms: Default::default(), halt_reason: Default::default() }
    }

    pub fn report_misbehavior(&self, bank: BankId, cause: &str) {
        metrics::counter!("septet_validator_violations_total", "bank" => bank.to_string()).increment(1);
        self.hooks.record_misbehavior(bank, cause);
        let time_ms = self.clock.current().epoch_millis();
        let last_time_ms = &mut self.misbehavior_log_times_ms.lock()[bank.to_index()];
        if time_ms.abs_diff(*last_time_ms) >= MISBEHAVIOR_LOG_INTERVAL_MS {
            *last_time_ms = time_ms;
            tracing::warn!(%bank, cause, "a bank violated the protocol");
        }
    }

    /// Stops the validator permanently, because more than two banks are faulty or this bank's state is wrong.
    pub fn halt_bank(&self, reason: String) {
        self.halt_reason.update(|halt_reason| _ = halt_reason.get_or_insert(reason));
    }

    /// Returns the first `reason` passed to [`Self::halt_bank`].
    pub async fn wait_for_halt(&self) -> String {
        self.halt_reason.wait_until(|reason| reason.clone()).await
    }
}
