//! Phases and the distributions of their payments.

use super::{MAX_DURATION_S, check_range};
use anyhow::{Context, Result, ensure};
use rand::distr::weighted::WeightedIndex;
use septet_crypto::BANK_COUNT;
use serde::{Deserialize, Serialize};

const MAX_RATE_PER_S: f64 = 1e7;

/// Who pays whom, how much, through which bank, and with which extra submissions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    pub payer_zipf_exponent: f64,
    pub payee_zipf_exponent: f64,
    pub amount_median: f64,
    pub amount_sigma: f64,
    pub entry_bank_weights: Vec<f64>,
    pub duplicate_fraction: f64,
    pub double_spend_fraction: f64,
    pub invalid_proof_fraction: f64,
}

impl Traffic {
    pub(super) fn validate(&self) -> Result<()> {
        check_range("payer_zipf_exponent", self.payer_zipf_exponent, 0.0, 10.0)?;
        check_range("payee_zipf_exponent", self.payee_zipf_exponent, 0.0, 10.0)?;
        check_range("amount_median", self.amount_median, 1.0, 1e12)?;
        check_range("amount_sigma", self.amount_sigma, 0.0, 10.0)?;
        check_range("duplicate_fraction", self.duplicate_fraction, 0.0, 1.0)?;
        check_range("double_spend_fraction", self.double_spend_fraction, 0.0, 1.0)?;
        check_range("invalid_proof_fraction", self.invalid_proof_fraction, 0.0, 1.0)?;
        let weight_count = self.entry_bank_weights.len();
        ensure!(weight_count == BANK_COUNT, "entry_bank_weights has {weight_count} elements, expected {BANK_COUNT}");
        WeightedIndex::new(&self.entry_bank_weights).context("invalid entry_bank_weights")?;
        Ok(())
    }
}

/// The process that spaces a phase's payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Arrival {
    /// Equal intervals.
    Uniform,
    /// Exponential intervals.
    Poisson,
    /// Poisson arrivals of `burst_size` simultaneous payments.
    Burst,
}

/// A period with a constant or linearly changing rate. Its traffic keys override those of `[traffic]`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub duration_s: f64,
    pub rate_per_s: f64,
    pub end_rate_per_s: Option<f64>,
    pub arrival: Arrival,
    pub burst_size: Option<u32>,
    payer_zipf_exponent: Option<f64>,
    payee_zipf_exponent: Option<f64>,
    amount_median: Option<f64>,
    amount_sigma: Option<f64>,
    entry_bank_weights: Option<Vec<f64>>,
    duplicate_fraction: Option<f64>,
    double_spend_fraction: Option<f64>,
    invalid_proof_fraction: Option<f64>,
}

impl Phase {
    /// Returns `defaults` with this phase's overrides.
    pub fn get_traffic(&self, defaults: &Traffic) -> Traffic {
        Traffic {
            payer_zipf_exponent: self.payer_zipf_exponent.unwrap_or(defaults.payer_zipf_exponent),
            payee_zipf_exponent: self.payee_zipf_exponent.unwrap_or(defaults.payee_zipf_exponent),
            amount_median: self.amount_median.unwrap_or(defaults.amount_median),
            amount_sigma: self.amount_sigma.unwrap_or(defaults.amount_sigma),
            entry_bank_weights: self.entry_bank_weights.as_ref().unwrap_or(&defaults.entry_bank_weights).clone(),
            duplicate_fraction: self.duplicate_fraction.unwrap_or(defaults.duplicate_fraction),
            double_spend_fraction: self.double_spend_fraction.unwrap_or(defaults.double_spend_fraction),
            invalid_proof_fraction: self.invalid_proof_fraction.unwrap_or(defaults.invalid_proof_fraction),
        }
    }

    /// Returns the integral of the rate over the phase.
    pub fn get_expected_count(&self) -> f64 {
        (self.rate_per_s + self.get_slope() * self.duration_s / 2.0) * self.duration_s
    }

    /// Returns the time in seconds at which the integral of the rate reaches `count`.
    pub(super) fn invert_cumulative_count(&self, count: f64) -> f64 {
        let rate_at_count = (self.rate_per_s.powi(2) + 2.0 * self.get_slope() * count).max(0.0).sqrt();
        2.0 * count / (self.rate_per_s + rate_at_count).max(f64::MIN_POSITIVE)
    }

    fn get_slope(&self) -> f64 {
        self.end_rate_per_s.map_or(0.0, |end_rate| (end_rate - self.rate_per_s) / self.duration_s)
    }

    pub(super) fn validate(&self, defaults: &Traffic) -> Result<()> {
        check_range("duration_s", self.duration_s, 0.001, MAX_DURATION_S)?;
        check_range("rate_per_s", self.rate_per_s, 0.0, MAX_RATE_PER_S)?;
        check_range("end_rate_per_s", self.end_rate_per_s.unwrap_or(0.0), 0.0, MAX_RATE_PER_S)?;
        ensure!(
            (self.arrival == Arrival::Burst) == self.burst_size.is_some(),
            "burst_size is required if arrival is \"burst\", and not allowed otherwise"
        );
        check_range("burst_size", self.burst_size.unwrap_or(1).into(), 1.0, 1e6)?;
        self.get_traffic(defaults).validate()
    }
}
