//! Honest banks whose machines have a wrong clock, a slow disk or a bad link.

use super::{Workload, check_range, event::check_banks};
use crate::banks::LinkLimits;
use anyhow::Result;
use septet_crypto::{BANK_COUNT, BankId};
use serde::{Deserialize, Serialize};
use std::num::NonZeroU32;

const MAX_LOSS_PERCENT: f64 = 50.0;

/// A defect of the machines of `banks`, from their start. That of a link begins once all banks are ready.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Impairment {
    pub banks: Vec<BankId>,
    /// Added to the wall clock.
    #[serde(default)]
    pub clock_offset_ms: i32,
    /// Added to every sync of a file.
    #[serde(default)]
    pub sync_delay_ms: u16,
    /// Limits what each of `banks` sends to all other banks together.
    pub upload_kbit_per_s: Option<NonZeroU32>,
    /// The same for what it receives.
    pub download_kbit_per_s: Option<NonZeroU32>,
    /// The share of the packets to other banks that is lost.
    #[serde(default)]
    pub loss_percent: f64,
}

impl Impairment {
    /// Returns whether the processes of `banks` need the preloaded library.
    pub fn affects_processes(&self) -> bool {
        self.clock_offset_ms != 0 || self.sync_delay_ms != 0
    }
}

impl Workload {
    /// Returns the limits of each bank's link.
    pub fn list_link_limits(&self) -> [LinkLimits; BANK_COUNT] {
        let to_bits = |kbit_count: NonZeroU32| 1_000 * u64::from(kbit_count.get());
        BankId::ALL.map(|bank| {
            let impairment = self.impairments.iter().find(|impairment| impairment.banks.contains(&bank));
            impairment.map_or_else(LinkLimits::default, |impairment| LinkLimits {
                upload_bits_per_s: impairment.upload_kbit_per_s.map(to_bits),
                download_bits_per_s: impairment.download_kbit_per_s.map(to_bits),
                loss_probability: impairment.loss_percent / 100.0,
            })
        })
    }

    /// Each bank has at most one impairment, and then runs only the `septet` binary.
    pub(super) fn validate_impairments(&self) -> Result<()> {
        for impairment in &self.impairments {
            check_range("loss_percent", impairment.loss_percent, 0.0, MAX_LOSS_PERCENT)?;
        }
        let honest_banks = self.list_honest_banks();
        let banks: Vec<_> = self.impairments.iter().flat_map(|impairment| impairment.banks.clone()).collect();
        if let Some(bank) = banks.iter().find(|bank| !honest_banks.contains(bank)) {
            anyhow::bail!("bank {bank} is Byzantine or sends bad shares, expected an honest bank");
        }
        if self.impairments.is_empty() { Ok(()) } else { check_banks("banks", &banks) }
    }
}
