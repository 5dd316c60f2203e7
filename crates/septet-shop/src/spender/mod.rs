//! The task that owns the wallet. Each cycle is short, so that no kind of work starves another.

mod transfers;

use std::{
    collections::HashSet,
    convert::Infallible,
    mem::take,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use septet_ledger::Sequence;
use septet_wallet::{Event, HistoryEntry, ReservedRequest, SyncOptions, Wallet, WalletError};
use tokio::time::{Instant, sleep_until, timeout};

use crate::{
    error::ApiError,
    pool::RESERVATION_LIFETIME,
    records::{payments::count_payments, requests::count_used_indexes},
    state::{Shop, Topic},
};

/// Merging starts at this backlog, so that a merge does not follow each sale on a quiet ledger.
const MERGE_THRESHOLD: usize = 16;
/// A frozen account cannot record its reservations, so a restart must not discard the few that a restore finds anyway.
const FROZEN_POOL_SIZE: usize = 8;
const MIN_CYCLE_DURATION: Duration = Duration::from_secs(1);
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

type Result<T> = std::result::Result<T, WalletError>;

impl From<ApiError> for WalletError {
    fn from(error: ApiError) -> Self {
        Self::Storage(error.into())
    }
}

pub struct Spender {
    shop: Arc<Shop>,
    wallet: Wallet,
    /// The history entries that the database has seen since the start.
    recorded_entries: HashSet<(Sequence, bool)>,
    /// Reserved requests whose payments a restore would not find yet.
    unreleased_requests: Vec<ReservedRequest>,
    /// The index above those in the database at the start. An old copy of the wallet file can reserve lower ones.
    first_unused_index: u32,
    is_caught_up: bool,
    is_merging: bool,
}

fn get_entry_key(entry: &HistoryEntry) -> (Sequence, bool) {
    (entry.reference.sequence, matches!(entry.event, Event::Sent(_)))
}

impl Spender {
    /// Stores the payments that the wallet found before a crash, so that the API never reports their requests as expired.
    pub async fn create(shop: Arc<Shop>, wallet: Wallet) -> Result<Self> {
        shop.stored_payment_count.store(shop.database.run_operation(count_payments).await?, Ordering::Relaxed);
        let mut spender = Self {
            first_unused_index: shop.database.run_operation(count_used_indexes).await?,
            shop,
            wallet,
            recorded_entries: HashSet::new(),
            unreleased_requests: Vec::new(),
            is_caught_up: false,
            is_merging: false,
        };
        spender.record_history().await.map(|()| spender)
    }

    /// Runs until a file cannot be written, or the account turns out to be unregistered.
    pub async fn run(mut self) -> anyhow::Result<Infallible> {
        loop {
            let next_cycle_time = Instant::now() + MIN_CYCLE_DURATION;
            let result = self.run_cycle().await;
            self.record_history().await?;
            self.release_requests();
            self.shop.update_status(&self.wallet, result.as_ref().err().map(Into::into));
            match result {
                Err(error @ WalletError::Storage(_)) => return Err(error.into()),
                Err(error @ WalletError::NotRegistered(_)) if !self.wallet.is_registered() => {
                    return Err(error.into());
                }
                Err(WalletError::Frozen) | Ok(false) => {
                    drop(timeout(IDLE_TIMEOUT, self.shop.spender_signal.notified()).await)
                }
                Err(error) => tracing::warn!(%error, "the wallet's cycle failed"),
                Ok(true) => {}
            }
            sleep_until(next_cycle_time).await;
        }
    }

    /// Returns whether work remains.
    async fn run_cycle(&mut self) -> Result<bool> {
        if !self.is_caught_up {
            // An old copy of the wallet file learns here which requests were reserved since.
            // A frozen account cannot complete its interrupted payments, but can still receive.
            match self.wallet.pay_batch(&[]).await {
                Ok(_) | Err(WalletError::Frozen) => {}
                Err(error) => return Err(error),
            }
            self.is_caught_up = true;
        }
        self.wallet.sync(SyncOptions::default()).await?;
        self.shop.update_status(&self.wallet, self.shop.get_status().error);
        if !self.wallet.is_registered() {
            return Err(WalletError::NotRegistered(self.wallet.get_home_bank()));
        }
        self.record_history().await?;
        self.reserve_requests()?;
        let transfer_result = self.pay_transfers().await;
        self.release_requests();

        let backlog = self.wallet.count_unmerged_notes();
        let has_waiting_transfers = matches!(transfer_result, Ok(true));
        self.is_merging = backlog >= MERGE_THRESHOLD || backlog > 0 && (self.is_merging || has_waiting_transfers);
        if self.is_merging || !self.unreleased_requests.is_empty() {
            self.wallet.merge_notes().await?;
        }
        self.wallet.record_untagged_notes().await?;
        Ok(transfer_result? || self.is_merging)
    }

    /// Stores the payments that the wallet has found in any operation, or before the last crash.
    async fn record_history(&mut self) -> Result<()> {
        let missing_count = self.wallet.list_history().len() - self.recorded_entries.len();
        let entries =
            self.wallet.list_history().rev().filter(|entry| self.recorded_entries.insert(get_entry_key(entry)));
        let mut entries: Vec<_> = entries.take(missing_count).cloned().collect();
        entries.reverse();
        self.shop.record_payments(&entries).await?;
        Ok(())
    }

    fn reserve_requests(&mut self) -> Result<()> {
        let mut pool = self.shop.pool.lock();
        let expiries = take(&mut pool.wallet_expiries);
        let mut missing_count =
            pool.count_missing_requests(self.wallet.get_synced_time_ms().unwrap_or_default() / 1000);
        if self.wallet.is_frozen() {
            missing_count = FROZEN_POOL_SIZE.saturating_sub(pool.count_requests());
        }
        drop(pool);
        for (index, expiry_seconds) in expiries {
            self.wallet.set_request_expiry(index, expiry_seconds);
        }
        if missing_count > 0 && self.unreleased_requests.is_empty() {
            self.unreleased_requests = self.wallet.reserve_requests(missing_count, RESERVATION_LIFETIME)?;
            self.unreleased_requests.retain(|reserved| reserved.index >= self.first_unused_index);
            self.release_requests();
        }
        Ok(())
    }

    fn release_requests(&mut self) {
        let end_index = self.wallet.count_restorable_requests();
        let requests: Vec<_> = self.unreleased_requests.extract_if(.., |reserved| reserved.index < end_index).collect();
        if !requests.is_empty() {
            self.shop.pool.lock().add_requests(requests);
            self.shop.announce_changes([Topic::Pool]);
        }
    }
}
