//! Expands a workload into its payments. The result depends on the workload alone.

use super::{Arrival, Phase, Traffic, Workload};
use crate::random::derive_rng;
use rand::{Rng, RngExt, distr::weighted::WeightedIndex};
use rand_distr::{Exp1, LogNormal, Zipf};
use septet_crypto::{Amount, BankId};

/// One valid payment of a run.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ScheduledPayment {
    /// Arrival time from the start of the first phase.
    pub arrival_us: u64,
    pub payer_index: u32,
    pub payee_index: u32,
    pub amount: Amount,
    pub entry_bank: BankId,
    pub companions: Companions,
}

/// The extra submissions that accompany a payment, each to another bank.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Companions {
    pub has_duplicate: bool,
    pub has_double_spend: bool,
    pub has_invalid_proof: bool,
}

/// A seeded bijection from ranks to wallet indexes that needs no table: a random affine map modulo the wallet count.
#[derive(Clone, Copy, Debug)]
pub struct Ranking {
    multiplier: u64,
    offset: u64,
    wallet_count: u64,
}

impl Ranking {
    fn new(mut rng: impl Rng, wallet_count: u32) -> Self {
        let wallet_count = u64::from(wallet_count);
        let multiplier = loop {
            let candidate = rng.random_range(1..wallet_count);
            if num_integer::gcd(candidate, wallet_count) == 1 {
                break candidate;
            }
        };
        Self { multiplier, offset: rng.random_range(0..wallet_count), wallet_count }
    }

    /// Returns the wallet that has `rank`, counted from 1.
    pub fn get_wallet_index(&self, rank: u32) -> u32 {
        ((u64::from(rank) * self.multiplier + self.offset) % self.wallet_count) as u32
    }
}

impl Workload {
    /// Returns the ranking from which payers are drawn.
    pub fn get_payer_ranking(&self) -> Ranking {
        Ranking::new(derive_rng(self.seed, "payer ranking", 0), self.wallet_count)
    }

    /// Returns the payments of all phases in order of arrival.
    pub fn schedule_payments(&self) -> impl Iterator<Item = ScheduledPayment> + Send + '_ {
        let mut end_s = 0.0;
        self.phases.iter().zip(0..).flat_map(move |(phase, phase_index)| {
            let start_s = end_s;
            end_s += phase.duration_s;
            let sampler = PaymentSampler::new(self, phase.get_traffic(&self.traffic));
            let mut rng = derive_rng(self.seed, "payments", phase_index);
            sample_arrivals(phase, derive_rng(self.seed, "arrivals", phase_index))
                .map(move |offset_s| sampler.sample_payment(((start_s + offset_s) * 1e6).round() as u64, &mut rng))
        })
    }

    /// Returns the payments that are committed before the first phase.
    pub fn schedule_preloaded_payments(&self) -> impl Iterator<Item = ScheduledPayment> + Send {
        let sampler = PaymentSampler::new(self, self.traffic.clone());
        let mut rng = derive_rng(self.seed, "preloaded payments", 0);
        (0..self.preloaded_payment_count)
            .map(move |_| ScheduledPayment { companions: Companions::default(), ..sampler.sample_payment(0, &mut rng) })
    }
}

/// Returns arrival times in seconds, by mapping a unit-rate process through the inverse of the cumulative rate.
fn sample_arrivals(phase: &Phase, mut rng: impl Rng) -> impl Iterator<Item = f64> {
    let burst_size = phase.burst_size.unwrap_or(1);
    let mut count = if phase.arrival == Arrival::Uniform { -1.0 } else { 0.0 };
    std::iter::from_fn(move || {
        count += match phase.arrival {
            Arrival::Uniform => 1.0,
            Arrival::Poisson | Arrival::Burst => rng.sample::<f64, _>(Exp1) * f64::from(burst_size),
        };
        (count < phase.get_expected_count()).then(|| phase.invert_cumulative_count(count))
    })
    .flat_map(move |time_s| std::iter::repeat_n(time_s, burst_size as usize))
}

struct PaymentSampler {
    payer_ranks: Zipf<f64>,
    payee_ranks: Zipf<f64>,
    payer_ranking: Ranking,
    payee_ranking: Ranking,
    amount_factors: LogNormal<f64>,
    entry_banks: WeightedIndex<f64>,
    traffic: Traffic,
}

impl PaymentSampler {
    fn new(workload: &Workload, traffic: Traffic) -> Self {
        const VALIDATED: &str = "the workload is validated";
        Self {
            payer_ranks: Zipf::new(workload.wallet_count.into(), traffic.payer_zipf_exponent).expect(VALIDATED),
            payee_ranks: Zipf::new(workload.wallet_count.into(), traffic.payee_zipf_exponent).expect(VALIDATED),
            payer_ranking: workload.get_payer_ranking(),
            payee_ranking: Ranking::new(derive_rng(workload.seed, "payee ranking", 0), workload.wallet_count),
            amount_factors: LogNormal::new(0.0, traffic.amount_sigma).expect(VALIDATED),
            entry_banks: WeightedIndex::new(&traffic.entry_bank_weights).expect(VALIDATED),
            traffic,
        }
    }

    fn sample_payment(&self, arrival_us: u64, rng: &mut impl Rng) -> ScheduledPayment {
        ScheduledPayment {
            arrival_us,
            payer_index: self.payer_ranking.get_wallet_index(rng.sample(self.payer_ranks) as u32),
            payee_index: self.payee_ranking.get_wallet_index(rng.sample(self.payee_ranks) as u32),
            amount: Amount((self.traffic.amount_median * rng.sample(self.amount_factors)).ceil() as u64),
            entry_bank: BankId::ALL[rng.sample(&self.entry_banks)],
            companions: Companions {
                has_duplicate: rng.random_bool(self.traffic.duplicate_fraction),
                has_double_spend: rng.random_bool(self.traffic.double_spend_fraction),
                has_invalid_proof: rng.random_bool(self.traffic.invalid_proof_fraction),
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::tests::SMOKE;
    use std::collections::BTreeSet;

    fn create_workload(phases: &str) -> Workload {
        let (header, _) = SMOKE.split_once("[[phase]]").unwrap();
        let header = header.replace("wallet_count = 10_000", "wallet_count = 25_000_000");
        format!("{header}[[phase]]\n{phases}").parse().unwrap()
    }

    /// Asserts that `count` is within five standard deviations of a Poisson count with mean `expected`.
    fn assert_near(count: usize, expected: f64) {
        assert!((count as f64 - expected).abs() < 5.0 * expected.sqrt(), "count is {count}, expected {expected}");
    }

    #[test]
    fn spaces_uniform_arrivals_equally_across_phases() {
        let phase = "duration_s = 1\nrate_per_s = 2\narrival = 'uniform'\n";
        let workload = create_workload(&format!("{phase}[[phase]]\n{phase}amount_sigma = 0\namount_median = 7"));
        let payments: Vec<_> = workload.schedule_payments().collect();
        assert!(payments.iter().map(|payment| payment.arrival_us).eq([0, 500_000, 1_000_000, 1_500_000]));
        assert_eq!(payments[3].amount, Amount(7));
        assert!(workload.schedule_payments().eq(payments));
    }

    #[test]
    fn ramps_the_rate_linearly() {
        for (rates, expected) in [("0\nend_rate_per_s = 8000", 10_000.0), ("8000\nend_rate_per_s = 0", 30_000.0)] {
            let workload = create_workload(&format!("duration_s = 10\narrival = 'poisson'\nrate_per_s = {rates}"));
            assert_near(workload.schedule_payments().count(), 40_000.0);
            assert_near(
                workload.schedule_payments().filter(|payment| payment.arrival_us < 5_000_000).count(),
                expected,
            );
        }
    }

    #[test]
    fn keeps_the_mean_rate_in_bursts() {
        let workload = create_workload("duration_s = 100\nrate_per_s = 1000\narrival = 'burst'\nburst_size = 50");
        let times: Vec<_> = workload.schedule_payments().map(|payment| payment.arrival_us).collect();
        assert!(times.is_sorted() && times.chunks(50).all(|burst| burst[0] == burst[49]));
        assert_near(times.len() / 50, 2_000.0);
    }

    #[test]
    fn follows_the_traffic_distributions() {
        let workload = create_workload("duration_s = 1\nrate_per_s = 500_000\narrival = 'uniform'");
        let payments: Vec<_> = workload.schedule_payments().collect();
        let count_payments = |predicate: &dyn Fn(&ScheduledPayment) -> bool| {
            payments.iter().filter(|payment| predicate(payment)).count()
        };
        // The sum of r^-0.7 up to n is n^0.3 / 0.3 + zeta(0.7), within 1e-5.
        let total_weight = 25e6_f64.powf(0.3) / 0.3 - 2.778;
        for rank in [1, 2, 10] {
            let index = workload.get_payer_ranking().get_wallet_index(rank);
            let expected = 500_000.0 * f64::from(rank).powf(-0.7) / total_weight;
            assert_near(count_payments(&|payment| payment.payer_index == index), expected);
        }
        assert_near(count_payments(&|payment| payment.amount <= Amount(2_000)), 250_000.0);
        assert_near(count_payments(&|payment| payment.entry_bank == BankId::ALL[0]), 150_000.0);
        assert_near(count_payments(&|payment| payment.companions.has_duplicate), 5_000.0);
    }

    #[test]
    fn ranks_every_wallet_once() {
        for wallet_count in [2, 360, 1_009] {
            let ranking = Ranking::new(derive_rng(1, "test", 0), wallet_count);
            let indexes: BTreeSet<_> = (1..=wallet_count).map(|rank| ranking.get_wallet_index(rank)).collect();
            assert!(indexes.into_iter().eq(0..wallet_count));
        }
    }
}
