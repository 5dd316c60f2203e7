//! The duration of each stage of a payment, from the metrics of the local workers and validators.

use futures::future::join_all;
use septet_devnet::Devnet;
use septet_ledger::Role;
use serde::Serialize;
use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

/// A paused or killed process is left out.
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(1);

/// How long one stage took during a run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct StageTime {
    pub mean_ms: f64,
    /// The percentiles are interpolated within the histogram's buckets.
    pub p50_ms: f64,
    pub p99_ms: f64,
    /// Number of batches or blocks.
    pub sample_count: u64,
}

/// By role and stage.
pub type StageTimes = BTreeMap<String, BTreeMap<String, StageTime>>;

#[derive(Clone, Default)]
struct Totals {
    seconds: f64,
    count: f64,
    /// The number of samples up to each finite bound, by that bound in microseconds.
    cumulative_counts: BTreeMap<u64, f64>,
}

impl Totals {
    /// Adds `other`, multiplied by `factor`.
    fn add_totals(&mut self, other: &Self, factor: f64) {
        self.seconds += factor * other.seconds;
        self.count += factor * other.count;
        for (bound_us, count) in &other.cumulative_counts {
            *self.cumulative_counts.entry(*bound_us).or_default() += factor * count;
        }
    }

    /// Returns the duration that `fraction` of the samples do not exceed, or the highest finite bound.
    fn compute_percentile_ms(&self, fraction: f64) -> f64 {
        let (rank, mut lower_ms, mut lower_count) = (fraction * self.count, 0.0, 0.0);
        for (&bound_us, &count) in &self.cumulative_counts {
            let bound_ms = bound_us as f64 / 1e3;
            if count >= rank {
                return lower_ms + (bound_ms - lower_ms) * (rank - lower_count) / (count - lower_count);
            }
            (lower_ms, lower_count) = (bound_ms, count);
        }
        lower_ms
    }
}

/// The totals of the stage histograms at one moment, by metrics address, role and stage.
#[derive(Default)]
pub struct StageTotals(BTreeMap<(SocketAddr, String, String), Totals>);

impl StageTotals {
    /// Reads the metrics of the workers and validators of `devnet`, which must run on this machine.
    pub async fn read_metrics(devnet: &Devnet) -> Self {
        let addresses = devnet.banks.iter().flat_map(|bank| {
            let workers =
                (0..bank.config.workers.len()).map(|index| bank.config.get_metrics_address(Role::Worker, index));
            workers.chain([bank.config.get_metrics_address(Role::Validator, 0)])
        });
        let mut totals = Self::default();
        let Ok(client) = reqwest::Client::builder().no_proxy().timeout(SCRAPE_TIMEOUT).build() else { return totals };
        let read_text = async |address| {
            Some((address, client.get(format!("http://{address}/metrics")).send().await.ok()?.text().await.ok()?))
        };
        for (address, text) in join_all(addresses.map(read_text)).await.into_iter().flatten() {
            text.lines().for_each(|line| _ = totals.add_line(address, line));
        }
        totals
    }

    /// Adds `line` if it belongs to a histogram `septet_<role>_stage_seconds`.
    fn add_line(&mut self, address: SocketAddr, line: &str) -> Option<()> {
        let (role, remainder) = line.strip_prefix("septet_")?.split_once("_stage_seconds_")?;
        let (suffix, remainder) = remainder.split_once('{')?;
        let stage = remainder.split_once("stage=\"")?.1.split_once('"')?.0;
        let value = remainder.rsplit_once(' ')?.1.parse().ok()?;
        let totals = self.0.entry((address, role.to_owned(), stage.to_owned())).or_default();
        match suffix {
            "sum" => totals.seconds = value,
            "count" => totals.count = value,
            _ => {
                let bound_s: f64 = remainder.split_once(",le=\"")?.1.split_once('"')?.0.parse().ok()?;
                let bound_us = bound_s.is_finite().then(|| (bound_s * 1e6).round() as u64)?;
                totals.cumulative_counts.insert(bound_us, value);
            }
        }
        Some(())
    }

    /// Returns the totals of the processes that `other` has too.
    pub fn select_processes_of(&self, other: &Self) -> Self {
        let has_process = |address| other.0.keys().any(|(other_address, ..)| *other_address == address);
        Self(self.0.clone().into_iter().filter(|((address, ..), _)| has_process(*address)).collect())
    }

    /// Returns the times since `initial`. A process whose count has decreased was restarted, and counts in full.
    pub fn compute_times(&self, initial: &Self) -> StageTimes {
        let mut sums = BTreeMap::<_, Totals>::new();
        for (key @ (_, role, stage), end) in &self.0 {
            let sum = sums.entry((role, stage)).or_default();
            sum.add_totals(end, 1.0);
            if let Some(start) = initial.0.get(key).filter(|start| start.count <= end.count) {
                sum.add_totals(start, -1.0);
            }
        }
        let mut times = StageTimes::new();
        for ((role, stage), sum) in sums.into_iter().filter(|(_, sum)| sum.count > 0.0) {
            let time = StageTime {
                mean_ms: 1e3 * sum.seconds / sum.count,
                p50_ms: sum.compute_percentile_ms(0.5),
                p99_ms: sum.compute_percentile_ms(0.99),
                sample_count: sum.count as u64,
            };
            times.entry(role.clone()).or_default().insert(stage.clone(), time);
        }
        times
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_totals(sums_and_counts: [(f64, u64); 2]) -> StageTotals {
        let mut totals = StageTotals::default();
        for (port, (sum, count)) in (1..).zip(sums_and_counts) {
            let labels = r#"{member="1",role="worker",stage="seal"}"#;
            let bucket = r#"septet_worker_stage_seconds_bucket{member="1",role="worker",stage="seal",le="#;
            let text = format!(
                "septet_worker_stage_seconds_sum{labels} {sum}\nseptet_worker_stage_seconds_count{labels} {count}\n\
                 {bucket}\"0.02\"}} 0\n{bucket}\"0.12\"}} {count}\n{bucket}\"+Inf\"}} {count}\nseptet_ready 1"
            );
            text.lines().for_each(|line| _ = totals.add_line(([127, 0, 0, 1], port).into(), line));
        }
        totals
    }

    #[test]
    fn subtracts_the_initial_totals_unless_the_process_has_restarted() {
        let times = create_totals([(1.5, 30), (0.5, 5)]).compute_times(&create_totals([(1.0, 10), (9.0, 50)]));
        assert_eq!(times["worker"]["seal"], StageTime { mean_ms: 40.0, p50_ms: 70.0, p99_ms: 119.0, sample_count: 25 });
    }
}
