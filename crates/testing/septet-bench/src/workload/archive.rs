//! When the banks archive their history.

use super::{check_range, event::check_banks};
use anyhow::Result;
use septet_crypto::BankId;
use serde::{Deserialize, Serialize};

/// The `[archive]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchivePolicy {
    pub retention_seconds: u64,
    /// The banks that archive to an S3 server. The others use the directory that a `wipe` deletes.
    #[serde(default)]
    pub s3_banks: Vec<BankId>,
    /// Added to each request to that server.
    #[serde(default)]
    pub s3_round_trip_ms: f64,
}

impl ArchivePolicy {
    pub(super) fn validate(&self) -> Result<()> {
        check_range("s3_round_trip_ms", self.s3_round_trip_ms, 0.0, 1_000.0)?;
        if self.s3_banks.is_empty() { Ok(()) } else { check_banks("s3_banks", &self.s3_banks) }
    }
}
