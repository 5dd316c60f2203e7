//! The `[wallets]` table, with which wallets of the shipped library make the payments.

use super::{MAX_DURATION_S, Workload, check_range};
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// By default a person has a payment or a sync once in this time.
const PERSON_CYCLE_S: f64 = 20.0;
/// By default the shops have this mean number of sales per second.
const SALES_PER_SHOP_AND_S: f64 = 3.0;
/// An employer starts a payroll at most this often.
const EMPLOYER_CYCLE_S: f64 = 40.0;
/// A payer needs another person to pay.
const MIN_PERSON_COUNT: usize = 2;
const MAX_WALLET_COUNT: usize = 1 << 22;

/// Who pays whom, and how often wallets sync. `docs/benchmark.md` describes each key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WalletActivity {
    pub shop_fraction: f64,
    pub payroll_fraction: f64,
    pub payroll_row_count: u32,
    pub sync_rate_per_s: f64,
    pub syncs_per_day: f64,
    pub absences: Vec<Absence>,
    pub person_count: Option<u32>,
    pub shop_count: Option<u32>,
    /// These four keys described the reads of wallets without mailboxes, and have no effect.
    #[serde(skip_serializing)]
    payee_lead_ms: f64,
    #[serde(skip_serializing)]
    notes_per_sync: u64,
    #[serde(skip_serializing)]
    unpaid_requests_per_sync: u32,
    #[serde(skip_serializing)]
    paid_requests_per_sync: u32,
}

/// People who sync only once in `days`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Absence {
    pub fraction: f64,
    pub days: f64,
}

impl Default for WalletActivity {
    fn default() -> Self {
        Self {
            shop_fraction: 0.6,
            payroll_fraction: 0.05,
            payroll_row_count: 100,
            sync_rate_per_s: 0.0,
            syncs_per_day: 4.0,
            absences: Vec::new(),
            person_count: None,
            shop_count: None,
            payee_lead_ms: 0.0,
            notes_per_sync: 0,
            unpaid_requests_per_sync: 0,
            paid_requests_per_sync: 0,
        }
    }
}

/// The consecutive indexes of one generator's wallets, by their role.
pub struct PopulationSize {
    /// The people who pay, and sync `syncs_per_day` times.
    pub persons: Range<usize>,
    /// The people of each [`Absence`], who only receive.
    pub absent_persons: Vec<Range<usize>>,
    pub shops: Range<usize>,
    pub employers: Range<usize>,
}

impl PopulationSize {
    /// Returns the number of all wallets.
    pub fn count_wallets(&self) -> usize {
        self.employers.end
    }

    /// Lists the persons, and then those of each absence.
    pub fn list_sync_groups(&self) -> impl Iterator<Item = Range<usize>> {
        [&self.persons].into_iter().chain(&self.absent_persons).cloned()
    }
}

impl WalletActivity {
    /// Lists the fraction of all people that each of [`PopulationSize::list_sync_groups`] stands for.
    pub fn list_group_fractions(&self) -> Vec<f64> {
        let fractions = self.absences.iter().map(|absence| absence.fraction);
        [1.0 - fractions.clone().sum::<f64>()].into_iter().chain(fractions).collect()
    }

    /// Lists the relative number of syncs of each of those groups.
    pub fn list_sync_weights(&self) -> Vec<f64> {
        let rates = [self.syncs_per_day].into_iter().chain(self.absences.iter().map(|absence| 1.0 / absence.days));
        self.list_group_fractions().into_iter().zip(rates).map(|(fraction, rate)| fraction * rate).collect()
    }

    /// Returns the wallets of each of `generator_count` generators.
    ///
    /// A group's size is proportional to its syncs, so all wallets sync equally often, and an absent one finds more.
    pub fn compute_size(&self, workload: &Workload, generator_count: usize) -> PopulationSize {
        let (rate_per_s, mut end) = (workload.get_peak_rate(), 0);
        let mut take_indexes = |total_count: f64, min_count: usize| {
            let start = end;
            end += ((total_count / generator_count as f64).round() as usize).clamp(min_count, MAX_WALLET_COUNT);
            start..end
        };
        let person_count = self.person_count.map_or((rate_per_s + self.sync_rate_per_s) * PERSON_CYCLE_S, f64::from);
        let shop_count = self.shop_count.map_or(rate_per_s * self.shop_fraction / SALES_PER_SHOP_AND_S, f64::from);
        let payrolls_per_s = rate_per_s * self.payroll_fraction / f64::from(self.payroll_row_count);
        let weights = self.list_sync_weights();
        PopulationSize {
            persons: take_indexes(person_count, MIN_PERSON_COUNT),
            absent_persons: weights[1..]
                .iter()
                .map(|weight| take_indexes(person_count * weight / weights[0], 1))
                .collect(),
            shops: take_indexes(shop_count, 1),
            employers: take_indexes(payrolls_per_s * EMPLOYER_CYCLE_S + 1.0, 1),
        }
    }

    pub(super) fn apply_rate_scale(&mut self, rate_scale: f64) {
        self.sync_rate_per_s *= rate_scale;
        for count in [&mut self.person_count, &mut self.shop_count].into_iter().flatten() {
            *count = (f64::from(*count) * rate_scale).ceil() as u32;
        }
    }

    pub(super) fn validate(&self, workload: &Workload) -> Result<()> {
        check_range("shop_fraction", self.shop_fraction, 0.0, 1.0)?;
        check_range("payroll_fraction", self.payroll_fraction, 0.0, 1.0 - self.shop_fraction)?;
        check_range("payroll_row_count", self.payroll_row_count.into(), 1.0, 10_000.0)?;
        check_range("sync_rate_per_s", self.sync_rate_per_s, 0.0, 1e6)?;
        check_range("syncs_per_day", self.syncs_per_day, 1e-3, 1e5)?;
        for Absence { fraction, days } in &self.absences {
            check_range("fraction", *fraction, 0.0, 1.0)?;
            check_range("days", *days, 1e-3, MAX_DURATION_S)?;
        }
        check_range("the fraction of people without an absence", self.list_group_fractions()[0], 0.01, 1.0)?;
        check_range(
            "the number of wallets",
            self.compute_size(workload, 1).count_wallets() as f64,
            0.0,
            MAX_WALLET_COUNT as f64,
        )
    }
}

impl Workload {
    /// Returns the highest rate of payments.
    pub fn get_peak_rate(&self) -> f64 {
        self.phases
            .iter()
            .flat_map(|phase| phase.end_rate_per_s.into_iter().chain([phase.rate_per_s]))
            .fold(0.0, f64::max)
    }

    /// Returns the number of wallets with a seed that the base state has in addition to `wallet_count`.
    ///
    /// It is rounded up, so that similar workloads share a base state, and so that several generators can round their shares.
    pub fn count_preloaded_wallets(&self) -> usize {
        let count_wallets = |activity: &WalletActivity| activity.compute_size(self, 1).count_wallets();
        self.wallets.as_ref().map_or(0, |activity| (count_wallets(activity) + 256).next_power_of_two())
    }
}
