//! One wallet of a run, and what the checker learns from it.

use super::WalletRecorder;
use crate::history::{Reception, WalletBalance};
use anyhow::Result;
use septet_crypto::{AccountId, Amount};
use septet_wallet::{FeedCursor, FeedEvent, HistoryEntry, ReceivedKind, SyncOptions, Wallet, WalletError};
use std::time::Duration;
use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};

/// How long a wallet retries a step of its set-up, or of the time after the load.
pub(super) const COMPLETION_TIMEOUT: Duration = Duration::from_secs(120);
/// A wallet repeats its last sync if it reports an unread mailbox. The checker then judges its state, with or without that report.
const MAX_FINAL_SYNC_COUNT: usize = 3;

const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Repeats `run_step` until it succeeds or [`COMPLETION_TIMEOUT`] has passed.
pub(super) async fn retry_step<E: Into<anyhow::Error>, F: Future<Output = Result<(), E>>>(
    run_step: impl Fn() -> F,
) -> Result<()> {
    let deadline = Instant::now() + COMPLETION_TIMEOUT;
    while let Err(error) = run_step().await.map_err(Into::into) {
        if Instant::now() >= deadline {
            return Err(error);
        }
        sleep(RETRY_INTERVAL).await;
    }
    Ok(())
}

pub(super) struct Member {
    pub wallet: Wallet,
    pub account: AccountId,
    /// The end of the events that are recorded.
    cursor: Mutex<FeedCursor>,
}

impl Member {
    pub fn new(wallet: Wallet) -> Self {
        Self { account: wallet.get_address().account_id, wallet, cursor: Mutex::default() }
    }

    /// Records the payments that the wallet has reported since the last call. With `waits`, it waits for an event.
    pub async fn record_receptions(&self, recorder: &WalletRecorder, waits: bool) -> Result<(), WalletError> {
        let mut cursor = self.cursor.lock().await;
        let events = match waits {
            true => self.wallet.wait_for_feed(*cursor, usize::MAX).await?,
            false => self.wallet.read_feed(*cursor, usize::MAX).await?,
        };
        let (account, time_us) = (self.account, recorder.read_time_us());
        for (next_cursor, event) in events {
            *cursor = next_cursor;
            if let FeedEvent::Recorded(HistoryEntry::Received(payment)) = event
                && payment.kind == ReceivedKind::Payment
            {
                let reception =
                    Reception { account, sequence: payment.reference.sequence, amount: payment.amount, time_us };
                recorder.history.lock().receptions.push(reception);
            }
        }
        Ok(())
    }

    /// Does what a command does after it has printed its payments.
    pub async fn finish_payments(&self) {
        self.wallet.wait_for_deliveries(COMPLETION_TIMEOUT).await;
    }

    /// Ends the pending payments and their deliveries. It must precede the payees' [`Self::record_final_state`].
    pub async fn complete_payments(&self) -> Result<()> {
        if self.wallet.get_status().pending_count > 0 {
            retry_step(|| self.wallet.sync(SyncOptions::default())).await?;
        }
        self.wallet.wait_for_deliveries(COMPLETION_TIMEOUT).await;
        Ok(())
    }

    /// Reads the mailboxes a last time, and records the payments and the funds, including those of an uncommitted payment.
    pub async fn record_final_state(&self, recorder: &WalletRecorder, preloaded: Amount) -> Result<()> {
        for _ in 0..MAX_FINAL_SYNC_COUNT {
            retry_step(|| self.wallet.update_balance(SyncOptions::default())).await?;
            if !self.wallet.get_status().has_unread_mailbox {
                break;
            }
        }
        self.record_receptions(recorder, false).await?;
        let status = self.wallet.get_status();
        let shown = Amount((status.available + status.pending).try_into()?);
        recorder.history.lock().balances.push(WalletBalance { account: self.account, preloaded, shown });
        Ok(())
    }
}
