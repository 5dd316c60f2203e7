//! Finds the payments of requests as soon as they commit.
//!
//! It watches the same requests as the wallet, so both find a prefix of one sequence. The database therefore has these
//! payments in ledger order, and a till's cursor means the same in every copy of it.

use std::{convert::Infallible, mem::take, sync::Arc, sync::atomic::Ordering, time::Duration};

use septet_first_circuit::{RequestMonitor, WalletError};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{clock::LocalTime, records::lost_blocks::store_position, state::Shop};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// On an idle ledger, the synced time advances at this interval.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Runs until the database fails, or the ledger has lost blocks. The payments that precede the start of `monitor` must be stored.
pub async fn run_monitor(shop: Arc<Shop>, mut monitor: RequestMonitor) -> anyhow::Result<Infallible> {
    let mut entries = Vec::new();
    loop {
        let (start, next_poll_time) = (LocalTime::now(), Instant::now() + MIN_POLL_INTERVAL);
        apply_pool_changes(&shop, &mut monitor);
        match monitor.fetch_payments().await {
            // A request that was reserved during the fetch can have an earlier payment than these.
            Ok((new_entries, _)) if !shop.pool.lock().unwatched_requests.is_empty() => entries.extend(new_entries),
            Ok((new_entries, time_ms)) => {
                entries.extend(new_entries);
                if !entries.is_empty() {
                    let position = monitor.get_position();
                    let position_update =
                        shop.database.run_operation(move |connection| store_position(connection, position));
                    tokio::try_join!(biased; position_update, shop.record_payments(take(&mut entries)))?;
                }
                shop.advance_synced_time(time_ms, start.advance_to(LocalTime::now()));
                if shop.estimate_ledger_time_ms().is_some() {
                    // The next fetch reports any lasting failure.
                    monitor.wait_for_notes(IDLE_TIMEOUT).await.ok();
                }
            }
            Err(error @ WalletError::LostBlocks) => {
                shop.has_lost_blocks.store(true, Ordering::Relaxed);
                return Err(error.into());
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
        monitor.watch_request(reserved.index, reserved.start_position, reserved.request.expiry_seconds);
    }
    for (index, expiry_seconds) in take(&mut pool.monitor_expiries) {
        monitor.set_request_expiry(index, expiry_seconds);
    }
}
