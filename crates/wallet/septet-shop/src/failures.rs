//! Reports a failed transfer only when the ledger has a marker of that failure, so that no old copy of the shop pays it.

use std::{convert::Infallible, sync::Arc};

use septet_wallet::WalletError;

use crate::{
    model::Transfer,
    records::transfers::{confirm_failure, list_unrecorded_failures},
    state::Shop,
};

/// The wallet makes at most one operation at a time in each subaccount.
const MAX_CONCURRENT_MARKERS: usize = 64;

/// Runs until a file cannot be written.
pub async fn record_failures(shop: Arc<Shop>) -> Result<Infallible, WalletError> {
    shop.first_sync.wait().await;
    // This deletes the undelivered failures of the transfers that another copy has paid since.
    shop.store_feed().await?;
    shop.webhooks.release_failures();
    loop {
        let list_failures = |connection: &_| list_unrecorded_failures(connection, MAX_CONCURRENT_MARKERS);
        let transfers = shop.database.run_operation(list_failures).await?;
        if transfers.is_empty() {
            shop.failure_signal.notified().await;
            continue;
        }
        // A lost copy's payment of the same id must not commit after the report.
        shop.wallet.revoke_other_attempts().await?;
        let flags = shop.wallet.commit_markers(transfers.iter().map(Transfer::derive_failure_marker).collect()).await?;
        shop.store_feed().await?;
        let state = shop.clone();
        let confirm_failures = move |connection: &_| {
            transfers.iter().zip(flags).filter(|&(_, is_recorded)| is_recorded).try_for_each(|(transfer, _)| {
                state.announce_transfer(&transfer.id);
                confirm_failure(connection, transfer)
            })
        };
        shop.database.run_operation(confirm_failures).await?;
    }
}
