//! The consortium's health as one console sees it.

use septet_crypto::BankId;
use septet_ledger::Height;
use serde::{Deserialize, Serialize};

/// The state of the ledger and of the seven banks.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct ConsortiumHealth {
    /// Operations per second over the last 10 seconds, or `None` if this bank saw fewer than two new checkpoints.
    pub operations_per_second: Option<f64>,
    /// Median time from a block's proposal to its certified checkpoint at this bank, over the last 10 seconds.
    pub commit_latency_ms: Option<u64>,
    /// The seven banks.
    pub banks: Vec<BankHealth>,
}

/// The state of one bank.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct BankHealth {
    /// The bank.
    pub bank: BankId,
    /// Its name in the current committee.
    pub name: String,
    /// Whether its console is connected to this one.
    pub is_console_reachable: bool,
    /// What its validator reports, or `None` if that is unreachable.
    pub validator: Option<ValidatorHealth>,
    /// Whether its custodian, which sends its decryption shares, is connected to this console.
    pub is_custodian_reachable: bool,
    /// What its console reports of its workers, which take payments, or `None` if that console is unreachable.
    pub workers: Option<WorkerHealth>,
    /// Number of orders for which the ledger names the bank for bad shares.
    pub blame_count: u64,
}

impl BankHealth {
    /// Returns whether the bank's validator takes part in the ledger.
    pub fn has_ready_validator(&self) -> bool {
        self.validator.is_some_and(|validator| validator.is_ready)
    }

    /// Returns whether all of the bank's processes are known to run.
    pub fn is_running(&self) -> bool {
        self.has_ready_validator()
            && self.is_console_reachable
            && self.is_custodian_reachable
            && self.workers.is_some_and(|workers| workers.connected_count == workers.total_count)
    }
}

/// The workers of one bank, as its console sees them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct WorkerHealth {
    /// Number of workers that are connected to the bank's console.
    pub connected_count: u32,
    /// Number of workers that the bank has configured.
    pub total_count: u32,
}

/// What a validator reports of itself.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct ValidatorHealth {
    /// Whether it has caught up with the ledger.
    pub is_ready: bool,
    /// The height of its newest certified checkpoint.
    pub height: Height,
    /// Number of operations under that checkpoint.
    pub entry_count: u64,
    /// The duration of the request for this report.
    pub round_trip_ms: u64,
}
