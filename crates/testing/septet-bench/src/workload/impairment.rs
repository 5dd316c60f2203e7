//! Honest banks whose machines have a wrong clock or a slow disk.

use super::{Workload, event::check_banks};
use anyhow::Result;
use septet_crypto::BankId;
use serde::{Deserialize, Serialize};

/// A defect of the machines of `banks`, from their start.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Impairment {
    pub banks: Vec<BankId>,
    /// Added to the wall clock.
    #[serde(default)]
    pub clock_offset_ms: i32,
    /// Added to every sync of a file.
    #[serde(default)]
    pub sync_delay_ms: u16,
}

impl Workload {
    /// Each bank has at most one impairment, and then runs only the `septet` binary.
    pub(super) fn validate_impairments(&self) -> Result<()> {
        let honest_banks = self.list_honest_banks();
        let banks: Vec<_> = self.impairments.iter().flat_map(|impairment| impairment.banks.clone()).collect();
        if let Some(bank) = banks.iter().find(|bank| !honest_banks.contains(bank)) {
            anyhow::bail!("bank {bank} is Byzantine or sends bad shares, expected an honest bank");
        }
        if self.impairments.is_empty() { Ok(()) } else { check_banks("banks", &banks) }
    }
}
