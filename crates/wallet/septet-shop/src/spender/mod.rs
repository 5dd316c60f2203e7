//! The task that owns the wallet. Each cycle is short, so that no kind of work starves another.

mod transfers;

use std::{
    collections::{HashMap, HashSet},
    convert::Infallible,
    mem::take,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use septet_first_circuit::{
    Destination, Event, FingerprintedEntry, HistoryEntry, RequestMonitor, ReservedRequest, SyncOptions, Wallet,
    WalletError,
};
use septet_ledger::Sequence;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep_until, timeout_at},
};

use crate::{
    error::ApiError,
    pool::RESERVATION_LIFETIME,
    pool_record::PoolRecord,
    records::{
        lost_blocks::{discard_lost_entries, load_position},
        payments::count_payments,
        refunds::UngroupedPayment,
        requests::count_used_indexes,
    },
    state::{Shop, Topic},
};

/// Merging starts at this backlog, so that a merge does not follow each sale on a quiet ledger.
const MERGE_THRESHOLD: usize = 16;
const MIN_CYCLE_DURATION: Duration = Duration::from_secs(1);
/// Banks recognize a shop's syncs, so their times must not depend on its sales. This covers the delays of a sync and
/// of the notes that it reads.
const IDLE_CYCLE_DURATION: Duration = Duration::from_secs(10);

type Result<T> = std::result::Result<T, WalletError>;

impl From<ApiError> for WalletError {
    fn from(error: ApiError) -> Self {
        Self::Storage(error.into())
    }
}

pub struct Spender {
    shop: Arc<Shop>,
    wallet: Wallet,
    /// Starts the monitor after the first sync.
    monitor_sender: Option<oneshot::Sender<RequestMonitor>>,
    /// The history entries that [`Self::index_history`] has seen.
    indexed_entries: HashSet<(Sequence, bool)>,
    /// Received payments, which are stored once a sync has found all that precede them.
    unstored_entries: Vec<FingerprintedEntry>,
    /// The wallet's committed payments by caller key.
    sent_entries: HashMap<[u8; 8], HistoryEntry>,
    /// Reserved requests that the ledger does not record yet.
    unreleased_requests: Vec<ReservedRequest>,
    /// The index above those in the database and the pool. An old copy of the wallet file can reserve lower ones.
    first_unused_index: u32,
    /// The index above those in the database at the start.
    stored_index_count: u32,
    /// The wallet's restore count for which `unreleased_requests` and the next two fields hold.
    restore_count: u64,
    /// Whether the failed transfers have been compared with the payments of other copies of the wallet.
    is_reconciled: bool,
    /// Whether all those payments are known, and no other can commit.
    is_fenced: bool,
    is_merging: bool,
}

fn get_entry_key(entry: &HistoryEntry) -> (Sequence, bool) {
    (entry.reference.sequence, matches!(entry.event, Event::Sent(_)))
}

impl Spender {
    pub async fn create(
        shop: Arc<Shop>,
        mut wallet: Wallet,
        monitor_sender: oneshot::Sender<RequestMonitor>,
    ) -> Result<Self> {
        if let Some(record) = PoolRecord::open(&wallet) {
            wallet.cancel_requests(record.read_indexes())?;
            shop.pool.lock().record = Some(record);
        }
        let status_shop = shop.clone();
        wallet.set_restore_handler(Box::new(move |count| status_shop.update_restore_status(count)));
        if let Some(time_ms) = wallet.get_recovery_time_ms() {
            let references = wallet.list_history().map(|entry| entry.reference.to_string()).collect();
            let lost_transfers = wallet.list_lost_payments().to_vec();
            let may_commit = wallet.list_discarded_transfers().next().is_some();
            shop.database
                .run_operation(move |connection| {
                    discard_lost_entries(connection, &references, time_ms, &lost_transfers, may_commit)
                })
                .await?;
        }
        shop.stored_payment_count.store(shop.database.run_operation(count_payments).await?, Ordering::Relaxed);
        let stored_index_count = shop.database.run_operation(count_used_indexes).await?;
        let mut spender = Self {
            first_unused_index: stored_index_count,
            stored_index_count,
            restore_count: wallet.get_restore_count(),
            shop,
            wallet,
            monitor_sender: Some(monitor_sender),
            indexed_entries: HashSet::new(),
            unstored_entries: Vec::new(),
            sent_entries: HashMap::new(),
            unreleased_requests: Vec::new(),
            is_reconciled: false,
            is_fenced: false,
            is_merging: false,
        };
        spender.index_history();
        Ok(spender)
    }

    /// Runs until a file cannot be written, the ledger has lost blocks, or the account turns out to be unregistered.
    pub async fn run(mut self) -> anyhow::Result<Infallible> {
        loop {
            let start = Instant::now();
            let result = self.run_cycle().await;
            self.record_committed_transfers().await?;
            self.release_requests();
            self.shop.update_status(&self.wallet, result.as_ref().err().map(Into::into));
            match result {
                Err(WalletError::LostBlocks) => return Err(self.wallet.record_lost_blocks().into()),
                Err(error @ WalletError::Storage(_)) => return Err(error.into()),
                Err(error @ WalletError::NotRegistered(_)) if !self.wallet.is_registered() => {
                    return Err(error.into());
                }
                Err(WalletError::Frozen) | Ok(false) => {
                    drop(timeout_at(start + IDLE_CYCLE_DURATION, self.shop.spender_signal.notified()).await)
                }
                Err(error) => tracing::warn!(%error, "the wallet's cycle failed"),
                Ok(true) => {}
            }
            sleep_until(start + MIN_CYCLE_DURATION).await;
        }
    }

    /// Returns whether work remains.
    async fn run_cycle(&mut self) -> Result<bool> {
        self.wallet.sync(SyncOptions::default()).await?;
        self.shop.update_status(&self.wallet, self.shop.get_status().error);
        if !self.wallet.is_registered() {
            return Err(WalletError::NotRegistered(self.wallet.get_home_bank()));
        }
        // A till that sees a transfer as paid finds the sales that preceded it.
        self.index_history();
        self.shop.record_payments(take(&mut self.unstored_entries)).await?;
        self.record_committed_transfers().await?;
        if let Some(sender) = self.monitor_sender.take() {
            let previous_position = self.shop.database.run_operation(load_position).await?;
            sender.send(self.wallet.create_monitor(previous_position)?).ok();
        }
        if !self.wallet.is_frozen() {
            // A payment that was interrupted holds its notes.
            self.wallet.pay_batch(&[]).await?;
        }
        self.reserve_requests()?;
        if self.wallet.is_frozen() {
            return Err(WalletError::Frozen);
        }
        if !self.is_fenced {
            self.wallet.fence_other_copies().await?;
            self.is_fenced = true;
            self.release_requests();
        }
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

    /// Takes in what the wallet has found in any operation, or before the last crash.
    fn index_history(&mut self) {
        if self.restore_count != self.wallet.get_restore_count() {
            // Another copy may have recorded and issued the same indexes.
            self.unreleased_requests.clear();
            (self.restore_count, self.is_reconciled, self.is_fenced) = (self.wallet.get_restore_count(), false, false);
        }
        let missing_count = self.wallet.list_history().len() - self.indexed_entries.len();
        let entries =
            self.wallet.list_history().rev().filter(|entry| self.indexed_entries.insert(get_entry_key(entry)));
        for entry in entries.take(missing_count) {
            let Event::Sent(transfer) = &entry.event else {
                self.unstored_entries.push(self.wallet.attach_fingerprint(entry));
                continue;
            };
            self.sent_entries.insert(transfer.id.get_caller_key(), entry.clone());
            if let Some(group) = self.wallet.get_payment_group(&transfer.id) {
                self.shop.committed_refunds.lock().add_payment(group, transfer.id, transfer.amount.0);
            } else if matches!(transfer.destination, Destination::Account { .. })
                && self.wallet.is_from_earlier_version(&transfer.id)
            {
                self.shop.committed_refunds.lock().add_ungrouped_payment(UngroupedPayment {
                    id: transfer.id,
                    reference: entry.reference,
                    time_ms: entry.time_ms,
                    minor_units: transfer.amount.0,
                });
            }
        }
    }

    fn reserve_requests(&mut self) -> Result<()> {
        self.index_history();
        self.apply_expiries();
        let time_seconds = self.wallet.get_synced_time_ms().unwrap_or_default() / 1000;
        let missing_count = self.shop.pool.lock().count_missing_requests(time_seconds);
        let restorable_count = self.wallet.count_restorable_requests();
        if self.wallet.is_frozen() {
            // The pool discards old reservations, and a frozen account has no other indexes to replace them.
            if let Some(used_count) = self.shop.pool.lock().count_used_indexes() {
                self.first_unused_index = used_count.max(self.stored_index_count);
            }
            if self.first_unused_index < restorable_count {
                let requests =
                    self.wallet.reserve_unrecorded_requests(self.first_unused_index, RESERVATION_LIFETIME)?;
                self.shop.pool.lock().unwatched_requests.extend_from_slice(&requests);
                self.add_to_pool(requests, false);
            }
        } else if missing_count > 0 && self.unreleased_requests.is_empty() {
            if !self.is_fenced {
                // Another copy may have issued these without a record.
                self.first_unused_index = self.first_unused_index.max(restorable_count);
            }
            self.wallet.discard_unrecorded_reservations();
            self.unreleased_requests = self.wallet.reserve_requests(missing_count, RESERVATION_LIFETIME)?;
            self.shop.pool.lock().unwatched_requests.extend_from_slice(&self.unreleased_requests);
        }
        Ok(())
    }

    fn apply_expiries(&mut self) {
        let expiries = take(&mut self.shop.pool.lock().wallet_expiries);
        for (index, expiry_seconds) in expiries {
            self.wallet.set_request_expiry(index, expiry_seconds);
        }
    }

    fn release_requests(&mut self) {
        self.index_history();
        let end_index = self.wallet.count_recorded_requests();
        let requests = self.unreleased_requests.extract_if(.., |reserved| reserved.index < end_index).collect();
        self.add_to_pool(requests, true);
    }

    fn add_to_pool(&mut self, mut requests: Vec<ReservedRequest>, is_recorded: bool) {
        requests.retain(|reserved| reserved.index >= self.first_unused_index);
        if let Some(last) = requests.last() {
            self.first_unused_index = last.index + 1;
            self.shop.pool.lock().add_requests(requests, is_recorded);
            self.shop.announce_changes([Topic::Pool]);
        }
    }
}

impl Drop for Spender {
    /// Keeps the wallet from watching the unissued requests for two months. A failure costs only those lookups.
    fn drop(&mut self) {
        if !std::thread::panicking() {
            if self.shop.has_lost_blocks.load(Ordering::Relaxed) {
                self.wallet.record_lost_blocks();
            }
            let indexes = self.shop.pool.lock().take_indexes();
            self.apply_expiries();
            if self.wallet.cancel_requests(indexes).is_ok()
                && let Some(record) = self.shop.pool.lock().record.take()
            {
                record.delete_file();
            }
        }
    }
}
