//! The `[wallets]` table, with which simulated wallets make the shipped wallet's reads on connections of their own.

use super::{MAX_DURATION_S, check_range};
use anyhow::Result;
use serde::{Deserialize, Serialize};

const MAX_REQUESTS_PER_SYNC: f64 = 1_024.0;

/// What wallets do besides submitting. `docs/benchmark.md` describes each key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WalletActivity {
    pub payee_lead_ms: f64,
    pub sync_rate_per_s: f64,
    pub notes_per_sync: u64,
    pub unpaid_requests_per_sync: u32,
    pub paid_requests_per_sync: u32,
}

impl WalletActivity {
    pub(super) fn validate(&self) -> Result<()> {
        check_range("payee_lead_ms", self.payee_lead_ms, 0.0, MAX_DURATION_S * 1e3)?;
        check_range("sync_rate_per_s", self.sync_rate_per_s, 0.0, 1e6)?;
        check_range("notes_per_sync", self.notes_per_sync as f64, 1.0, 1e12)?;
        check_range("unpaid_requests_per_sync", self.unpaid_requests_per_sync.into(), 0.0, MAX_REQUESTS_PER_SYNC)?;
        check_range("paid_requests_per_sync", self.paid_requests_per_sync.into(), 0.0, MAX_REQUESTS_PER_SYNC)
    }
}
