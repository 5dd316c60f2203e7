//! Payment latency under a steady load, in simulated time.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use commonware_runtime::{Clock as _, Spawner as _, Supervisor as _, deterministic};
use futures::future::try_join_all;

use crate::Clients;

/// The result of [`measure_latency`].
#[derive(Clone, Copy, Debug)]
pub struct LatencySummary {
    /// The median latency.
    pub p50: Duration,
    /// The 99th percentile.
    pub p99: Duration,
    /// The highest latency.
    pub max: Duration,
    /// The longest time between two consecutive certificates.
    pub max_commit_gap: Duration,
}

/// Starts a payment every `interval` for `duration`, and waits for all of them.
pub async fn measure_latency(clients: &Arc<Clients>, interval: Duration, duration: Duration) -> Result<LatencySummary> {
    let (context, mut tasks) = (&clients.cluster.context, Vec::new());
    let start_time = context.current();
    for index in 0..duration.div_duration_f64(interval) as u32 {
        context.sleep_until(start_time + index * interval).await;
        let clients = clients.clone();
        let settle_payment = |context: deterministic::Context| async move {
            anyhow::Ok((clients.settle_payment().await?, context.current()))
        };
        tasks.push(context.child("payment").spawn(settle_payment));
    }
    let (mut latencies, mut end_times): (Vec<_>, Vec<_>) =
        try_join_all(tasks).await?.into_iter().collect::<Result<_>>()?;
    latencies.sort_unstable();
    end_times.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    let gaps = end_times.array_windows().filter_map(|[earlier, later]| later.duration_since(*earlier).ok());
    Ok(LatencySummary { p50, p99, max, max_commit_gap: gaps.max().unwrap_or_default() })
}
