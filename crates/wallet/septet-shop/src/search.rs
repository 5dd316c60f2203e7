//! Looks the unpaid requests up at the banks, and extends the list of payments as far as that search has come.
//!
//! Receipts arrive in any order, and both hosts can lose one. Only this search shows that no earlier payment is missing.

use std::{convert::Infallible, sync::Arc, time::Duration};

use septet_wallet::{RequestSearch, SearchCursor, WalletError};
use tokio::time::{Instant, sleep_until};

use crate::{
    clock::LocalTime,
    feed::MAX_ROWS_PER_OPERATION,
    records::{
        cursors::{load_cursor, store_cursor},
        payments::extend_list,
        requests::list_unpaid_tags,
    },
    state::Shop,
    topics::Topic,
};

/// Banks recognize a shop's searches, so their times must not depend on its sales.
const INTERVAL: Duration = Duration::from_secs(5);
/// The interval on a quiet ledger, after a failure, and until the shop is ready.
const SHORT_INTERVAL: Duration = Duration::from_millis(500);
/// A cursor that is older makes the next start search more of the ledger, so an idle shop need not write each one.
const CURSOR_INTERVAL: Duration = Duration::from_secs(60);

/// Lists the stored payments up to ledger time `end_time_ms`.
async fn list_payments(shop: &Shop, end_time_ms: u64) -> Result<(), WalletError> {
    let list = move |connection: &_| extend_list(connection, end_time_ms, MAX_ROWS_PER_OPERATION);
    while shop.database.run_operation(list).await? == MAX_ROWS_PER_OPERATION {}
    Ok(())
}

async fn run_search(shop: &Arc<Shop>, cursor: SearchCursor) -> Result<RequestSearch, WalletError> {
    // Until then, the wallet can still find earlier payments of requests that the database lacks.
    let is_complete =
        async || Ok::<_, WalletError>(shop.first_sync.initialized() && !shop.read_status().await?.is_restoring);
    let (start, was_complete) = (LocalTime::now(), is_complete().await?);
    let list_tags = || async {
        Ok(shop.database.run_operation(move |connection| list_unpaid_tags(connection, cursor.time_ms)).await?)
    };
    let search = shop.wallet.search_requests(cursor, list_tags).await?;
    let is_listing = was_complete && is_complete().await?;
    shop.store_feed().await?;
    if is_listing {
        list_payments(shop, search.cursor.time_ms).await?;
    }
    shop.set_listing(is_listing);
    shop.topics.announce_change(&Topic::Payments, None);
    shop.advance_synced_time(search.cursor.time_ms, start.advance_to(LocalTime::now()));
    Ok(search)
}

/// Runs until a file cannot be written.
pub async fn search_periodically(shop: Arc<Shop>) -> Result<Infallible, WalletError> {
    let mut cursor = shop.database.run_operation(load_cursor).await?;
    let mut store_time = Instant::now();
    loop {
        let (start, mut interval) = (Instant::now(), SHORT_INTERVAL);
        let result = run_search(&shop, cursor).await;
        *shop.search_error.lock() = result.as_ref().err().cloned();
        match result {
            Ok(search) => {
                cursor = search.cursor;
                if !search.is_ledger_quiet && shop.is_ready() {
                    interval = INTERVAL;
                }
                if start >= store_time {
                    shop.database.run_operation(move |connection| store_cursor(connection, &cursor)).await?;
                    store_time = start + CURSOR_INTERVAL;
                }
            }
            Err(error @ WalletError::Storage(_)) => return Err(error),
            Err(error) => tracing::warn!(%error, "cannot look for payments at the banks"),
        }
        tokio::select! {
            () = sleep_until(start + interval) => {}
            _ = shop.first_sync.wait(), if !shop.first_sync.initialized() => {}
        }
    }
}
