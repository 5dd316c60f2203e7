//! What the API, the monitor and the spender share.

use std::{
    collections::HashSet,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use septet_first_circuit::{Account, Event, FingerprintedEntry};
use septet_ledger::Beneficiary;
use tokio::sync::{
    Notify, Semaphore,
    broadcast::{self, error::RecvError},
};

use crate::{
    clock::LocalTime,
    database::Database,
    error::{ErrorCode, Result},
    model::{Failure, Status},
    pool::Pool,
    records::{payments::insert_payments, refunds::CommittedRefunds},
};

const MAX_QUEUED_CHANGES: usize = 256;
/// The age from which the monitor's last result makes the shop not ready.
const MAX_SYNC_AGE: Duration = Duration::from_secs(30);
/// Keeps each transaction short, so that a long history does not delay the API.
const PAYMENTS_PER_OPERATION: usize = 500;

/// Something for which a call of the API can wait.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Topic {
    Pool,
    Payments,
    Request(String),
    Transfer(String),
}

pub struct Shop {
    pub database: Database,
    pub pool: Mutex<Pool>,
    pub committed_refunds: Mutex<CommittedRefunds>,
    pub beneficiary: Option<Beneficiary>,
    /// Tells the spender that it has work.
    pub spender_signal: Notify,
    /// The fields that come from the wallet, and the number of payments that it has received.
    wallet_status: Mutex<(Status, usize)>,
    /// The number of payments in the database. The monitor stores them before the wallet has their notes.
    pub stored_payment_count: AtomicUsize,
    /// Whether the monitor has found that the ledger lost blocks, which the wallet may not have seen.
    pub has_lost_blocks: AtomicBool,
    /// The latest ledger time in milliseconds that the monitor has reached, and when it did. The first has no local time,
    /// because it can be from a ledger that has stalled.
    synced_time: Mutex<Option<(u64, Option<LocalTime>)>>,
    changes: broadcast::Sender<Arc<HashSet<Topic>>>,
    long_poll_permits: Semaphore,
}

impl Shop {
    pub fn new(
        database: Database,
        account: &Account,
        beneficiary: Option<Beneficiary>,
        max_long_poll_count: usize,
    ) -> Self {
        let shop = Self {
            database,
            pool: Mutex::default(),
            committed_refunds: Mutex::default(),
            beneficiary,
            spender_signal: Notify::new(),
            wallet_status: Mutex::default(),
            stored_payment_count: AtomicUsize::new(0),
            has_lost_blocks: AtomicBool::new(false),
            synced_time: Mutex::default(),
            changes: broadcast::Sender::new(MAX_QUEUED_CHANGES),
            long_poll_permits: Semaphore::new(max_long_poll_count),
        };
        shop.update_status(account, None);
        shop
    }

    pub fn update_status(&self, account: &Account, error: Option<Failure>) {
        let currency = &account.get_genesis().currency;
        let status = Status {
            currency: currency.code.clone(),
            decimals: currency.decimals,
            available_minor_units: account.get_balance().available,
            unmerged_note_count: account.count_unmerged_notes(),
            is_frozen: account.is_frozen(),
            is_restoring: account.is_restoring(),
            error,
            ..Status::default()
        };
        let received_entries = account.list_history().filter(|entry| matches!(entry.event, Event::Received { .. }));
        let received_count = received_entries.count();
        let mut wallet_status = self.wallet_status.lock();
        let restore_remaining_output_count = wallet_status.0.restore_remaining_output_count;
        *wallet_status = (Status { restore_remaining_output_count, ..status }, received_count);
    }

    /// Records a report of the wallet's [`RestoreHandler`](septet_first_circuit::RestoreHandler).
    pub fn update_restore_status(&self, remaining_output_count: Option<u64>) {
        let status = &mut self.wallet_status.lock().0;
        status.is_restoring = remaining_output_count.is_some();
        status.restore_remaining_output_count = remaining_output_count;
    }

    pub fn get_status(&self) -> Status {
        let reserved_request_count = self.pool.lock().count_requests();
        let synced_time = *self.synced_time.lock();
        let (wallet_status, received_count) = self.wallet_status.lock().clone();
        let unsynced_count = self.stored_payment_count.load(Ordering::Relaxed).saturating_sub(received_count);
        Status {
            unmerged_note_count: wallet_status.unmerged_note_count + unsynced_count,
            is_ready: reserved_request_count > 0
                && synced_time
                    .and_then(|(_, time)| time)
                    .is_some_and(|time| time.measure_duration(LocalTime::now()) < MAX_SYNC_AGE),
            reserved_request_count,
            synced_time_ms: synced_time.map(|(time_ms, _)| time_ms),
            ..wallet_status
        }
    }

    /// Records that every payment of an open request up to ledger time `time_ms` is stored as of `local_time`.
    pub fn advance_synced_time(&self, time_ms: u64, local_time: LocalTime) {
        let mut synced_time = self.synced_time.lock();
        let previous_time = *synced_time;
        if previous_time.is_none_or(|(previous_ms, _)| previous_ms < time_ms) {
            *synced_time = Some((time_ms, previous_time.and(Some(local_time))));
        }
        if previous_time.is_some_and(|(_, time)| time.is_none()) {
            self.announce_changes([Topic::Pool]);
        }
    }

    /// Returns the ledger time up to which payments are stored, or zero. No request expires by any other clock.
    pub fn get_synced_time_ms(&self) -> u64 {
        self.synced_time.lock().map_or(0, |(time_ms, _)| time_ms)
    }

    /// Returns the present ledger time, from the local time that has passed since the last poll.
    pub fn estimate_ledger_time_ms(&self) -> Option<u64> {
        self.synced_time
            .lock()
            .and_then(|(time_ms, time)| Some(time_ms + time?.measure_duration(LocalTime::now()).as_millis() as u64))
    }

    pub fn announce_changes(&self, topics: impl IntoIterator<Item = Topic>) {
        self.changes.send(Arc::new(topics.into_iter().collect())).ok();
    }

    /// Stores the new payments among `entries`, and wakes the calls that wait for them.
    pub async fn record_payments(&self, mut entries: Vec<FingerprintedEntry>) -> Result<()> {
        entries.sort_by_key(|(entry, _)| entry.reference.sequence);
        for entries in entries.chunks(PAYMENTS_PER_OPERATION).map(<[_]>::to_vec) {
            let requests = self.database.run_operation(move |connection| insert_payments(connection, &entries)).await?;
            if !requests.is_empty() {
                self.stored_payment_count.fetch_add(requests.len(), Ordering::Relaxed);
                let topics = requests.into_iter().flatten().map(Topic::Request);
                self.announce_changes(topics.chain([Topic::Payments]));
            }
        }
        Ok(())
    }

    /// Repeats `load_value` whenever `topic` changes, until its result `is_final` or `timeout` has passed.
    pub async fn wait_for_value<T, F: Future<Output = Result<T>>>(
        &self,
        topic: Topic,
        timeout: Duration,
        load_value: impl Fn() -> F,
        is_final: impl Fn(&T) -> bool,
    ) -> Result<T> {
        let deadline = tokio::time::Instant::now() + timeout;
        let mut changes = self.changes.subscribe();
        let mut permit = None;
        loop {
            let value = load_value().await?;
            if is_final(&value) || tokio::time::Instant::now() >= deadline {
                return Ok(value);
            }
            if permit.is_none() {
                let to_error =
                    |_| ErrorCode::Unavailable.with_message("too many calls are waiting; follow /v1/payments instead");
                permit = Some(self.long_poll_permits.try_acquire().map_err(to_error)?);
            }
            let wait_for_change = async {
                loop {
                    match changes.recv().await {
                        Ok(topics) if !topics.contains(&topic) => {}
                        Ok(_) | Err(RecvError::Lagged(_) | RecvError::Closed) => return,
                    }
                }
            };
            tokio::time::timeout_at(deadline, wait_for_change).await.ok();
        }
    }
}
