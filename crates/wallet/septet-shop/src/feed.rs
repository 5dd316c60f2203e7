//! Copies the wallet's events to the database. The wallet has stored them, so a crash only makes the shop copy them again.

use std::{convert::Infallible, sync::Arc};

use rusqlite::Connection;
use septet_ledger::Restart;
use septet_wallet::{FeedEvent, HistoryEntry, ReceivedKind, WalletError};

use crate::{
    error::Result,
    model::RequestStatus,
    records::{
        cursors::store_cursor,
        lost_blocks::{apply_restarts, discard_entry, is_lost},
        payments::insert_payment,
        refunds::insert_refund_payment,
        requests::load_request,
        transfers::settle_transfer,
    },
    state::Shop,
    topics::Topic,
};

/// Keeps each transaction short, so that a long history does not delay the API.
pub const MAX_ROWS_PER_OPERATION: usize = 500;

/// A call that this function wakes queries the database after the transaction's commit.
fn store_event(shop: &Shop, connection: &Connection, restarts: &[Restart], event: &FeedEvent) -> Result<()> {
    match event {
        FeedEvent::Recorded(entry) if is_lost(restarts, entry.get_reference(), entry.get_time_ms()) => {}
        FeedEvent::Recorded(HistoryEntry::Received(payment)) if payment.kind == ReceivedKind::Payment => {
            let restart_count = restarts.iter().filter(|restart| restart.time_ms <= payment.time_ms).count();
            shop.webhooks.signal.notify_one();
            if let Some(id) = insert_payment(connection, payment, restart_count)? {
                // The payment is durable in the wallet, and each start copies the feed before it serves a call. So a
                // paid request need not wait for this transaction's syncs.
                let request = load_request(connection, &id, 0)?;
                let paid_request = Some(request).filter(|request| request.status == RequestStatus::Paid);
                shop.topics.announce_change(&Topic::Request(id), paid_request);
            }
        }
        FeedEvent::Recorded(HistoryEntry::Sent(payment)) => {
            insert_refund_payment(connection, payment)?;
            settle_transfer(connection, payment)?.inspect(|id| shop.announce_transfer(id));
        }
        FeedEvent::Lost(entry) => {
            discard_entry(connection, entry)?;
            shop.announce_loss();
        }
        FeedEvent::Recorded(HistoryEntry::Received(_)) | FeedEvent::Failed(..) | FeedEvent::Abandoned(..) => {}
    }
    Ok(())
}

impl Shop {
    pub fn announce_transfer(&self, id: &str) {
        self.topics.announce_change(&Topic::Transfer(id.to_owned()), None);
        self.webhooks.signal.notify_one();
    }

    fn announce_loss(&self) {
        self.topics.announce_all_changes();
        self.payer_signal.notify_one();
        self.webhooks.signal.notify_one();
    }

    /// Returns when the database has all events that the wallet had before this call.
    pub async fn store_feed(self: &Arc<Self>) -> Result<(), WalletError> {
        let mut cursor = self.feed_cursor.lock().await;
        loop {
            let events = self.wallet.read_feed(*cursor, MAX_ROWS_PER_OPERATION).await?;
            let (end, is_last) = (events.last().map(|(end, _)| *end), events.len() < MAX_ROWS_PER_OPERATION);
            let restarts = Vec::from_iter(self.wallet.get_committees().list_restarts().cloned());
            if end.is_none() && restarts.is_empty() {
                return Ok(());
            }
            let shop = self.clone();
            let store_events = move |connection: &Connection| {
                if apply_restarts(connection, &restarts)? {
                    shop.announce_loss();
                }
                events.iter().try_for_each(|(_, event)| store_event(&shop, connection, &restarts, event))?;
                end.map_or(Ok(()), |end| store_cursor(connection, &end))
            };
            self.database.run_operation(store_events).await?;
            *cursor = end.unwrap_or(*cursor);
            if is_last {
                return Ok(());
            }
        }
    }
}

/// Stores each event as soon as the wallet has it, until a file cannot be written.
pub async fn follow_feed(shop: Arc<Shop>) -> Result<Infallible, WalletError> {
    loop {
        let cursor = *shop.feed_cursor.lock().await;
        shop.wallet.wait_for_feed(cursor, 0).await?;
        shop.store_feed().await?;
    }
}
