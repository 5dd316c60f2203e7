//! Finds the payments of open requests as soon as they commit.

use std::{convert::Infallible, mem::take, sync::Arc, time::Duration};

use septet_wallet::RequestMonitor;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{records::requests::list_unpaid_requests, state::Shop};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// On an idle ledger, the synced time advances at this interval.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Runs until the database fails. The wallet has looked for payments up to ledger time `start_time_ms`.
pub async fn run_monitor(
    shop: Arc<Shop>,
    mut monitor: RequestMonitor,
    start_time_ms: u64,
) -> anyhow::Result<Infallible> {
    let unpaid_requests =
        shop.database.run_operation(move |connection| list_unpaid_requests(connection, start_time_ms / 1000));
    for (index, expiry_seconds) in unpaid_requests.await? {
        monitor.watch_request(index, None, expiry_seconds);
    }
    loop {
        let next_poll_time = Instant::now() + MIN_POLL_INTERVAL;
        apply_pool_changes(&shop, &mut monitor);
        match monitor.fetch_payments().await {
            Ok((entries, time_ms)) => {
                if shop.record_payments(&entries).await? > 0 {
                    shop.spender_signal.notify_one();
                }
                shop.advance_synced_time(time_ms);
                // The next fetch reports any lasting failure.
                monitor.wait_for_notes(IDLE_TIMEOUT).await.ok();
            }
            Err(error) => {
                tracing::warn!(%error, "cannot look for payments");
                sleep(RETRY_DELAY).await;
            }
        }
        sleep_until(next_poll_time).await;
    }
}

fn apply_pool_changes(shop: &Shop, monitor: &mut RequestMonitor) {
    let mut pool = shop.pool.lock();
    for reserved in take(&mut pool.unwatched_requests) {
        monitor.watch_request(reserved.index, Some(reserved.start_position), reserved.request.expiry_seconds);
    }
    for (index, expiry_seconds) in take(&mut pool.monitor_expiries) {
        monitor.set_request_expiry(index, expiry_seconds);
    }
}
