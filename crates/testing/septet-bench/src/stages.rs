//! The mean duration of each stage of a payment, from the metrics of the local workers and validators.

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
    /// Number of batches or blocks.
    pub sample_count: u64,
}

/// By role and stage.
pub type StageTimes = BTreeMap<String, BTreeMap<String, StageTime>>;

#[derive(Clone, Copy, Default)]
struct Totals {
    seconds: f64,
    count: f64,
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

    /// Adds `line` if it is the sum or the count of a histogram `septet_<role>_stage_seconds`.
    fn add_line(&mut self, address: SocketAddr, line: &str) -> Option<()> {
        let (role, remainder) = line.strip_prefix("septet_")?.split_once("_stage_seconds_")?;
        let (suffix, remainder) = remainder.split_once('{')?;
        let stage = remainder.split_once("stage=\"")?.1.split_once('"')?.0;
        let value = remainder.rsplit_once(' ')?.1.parse().ok()?;
        let totals = self.0.entry((address, role.to_owned(), stage.to_owned())).or_default();
        match suffix {
            "sum" => totals.seconds = value,
            "count" => totals.count = value,
            _ => {}
        }
        Some(())
    }

    /// Returns the means since `initial`. A process whose count has decreased was restarted, and counts in full.
    pub fn compute_means(&self, initial: &Self) -> StageTimes {
        let mut sums = BTreeMap::<_, Totals>::new();
        for (key @ (_, role, stage), end) in &self.0 {
            let start = initial.0.get(key).copied().filter(|start| start.count <= end.count).unwrap_or_default();
            let sum = sums.entry((role, stage)).or_default();
            sum.seconds += end.seconds - start.seconds;
            sum.count += end.count - start.count;
        }
        let mut times = StageTimes::new();
        for ((role, stage), sum) in sums.into_iter().filter(|(_, sum)| sum.count > 0.0) {
            let time = StageTime { mean_ms: 1e3 * sum.seconds / sum.count, sample_count: sum.count as u64 };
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
            let text = format!(
                "septet_worker_stage_seconds_sum{labels} {sum}\nseptet_worker_stage_seconds_count{labels} {count}\n\
                 septet_worker_stage_seconds_bucket{labels} 99\nseptet_ready 1"
            );
            text.lines().for_each(|line| _ = totals.add_line(([127, 0, 0, 1], port).into(), line));
        }
        totals
    }

    #[test]
    fn subtracts_the_initial_totals_unless_the_process_has_restarted() {
        let times = create_totals([(1.5, 30), (0.5, 5)]).compute_means(&create_totals([(1.0, 10), (9.0, 50)]));
        assert_eq!(times["worker"]["seal"], StageTime { mean_ms: 40.0, sample_count: 25 });
    }
}
