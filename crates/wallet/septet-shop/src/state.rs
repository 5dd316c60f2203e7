//! What the API and the shop's tasks share.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use septet_ledger::Beneficiary;
use septet_wallet::{FeedCursor, Wallet, WalletError};
use tokio::sync::{Notify, Semaphore, SetOnce, watch};

use crate::{
    clock::LocalTime, database::Database, model::Status, token::TokenHash, topics::Topics, webhooks::WebhookState,
};

/// The age from which the last search at the banks makes the shop not ready.
const MAX_SYNC_AGE: Duration = Duration::from_secs(30);
/// Stands for no limit, and fits every client's integers.
const RESERVED_REQUEST_COUNT: usize = i32::MAX as usize;
/// Checkout pages need no token, so they get only one in this many long polls.
const LONG_POLLS_PER_CHECKOUT: usize = 4;

pub struct Shop {
    pub database: Database,
    pub wallet: Wallet,
    pub beneficiary: Option<Beneficiary>,
    pub main_token_hash: TokenHash,
    /// Is set if the wallet knows that the main token has been replaced. The shop then accepts no token.
    pub main_token_revocation: SetOnce<()>,
    /// Tells that a token may have been revoked.
    pub revocation_signal: Notify,
    /// Changes when the ledger has further revocations.
    pub revocation_commits: watch::Sender<()>,
    /// Tells that a transfer may have failed.
    pub failure_signal: Notify,
    pub topics: Topics,
    /// A checkout page waits for a change only with a permit.
    pub checkout_permits: Semaphore,
    pub webhooks: Arc<WebhookState>,
    /// Tells the payer that a transfer may have become pending.
    pub payer_signal: Notify,
    /// The end of the wallet's events that the database has. It is locked while further ones are stored.
    pub feed_cursor: tokio::sync::Mutex<FeedCursor>,
    /// Is set when the wallet has all that its other copies had done and received before the start.
    pub first_sync: SetOnce<()>,
    /// The failure of the wallet's last periodic sync.
    pub sync_error: Mutex<Option<WalletError>>,
    /// The failure of the last search at the banks.
    pub search_error: Mutex<Option<WalletError>>,
    /// Whether the list has all payments that preceded the start.
    is_listing: AtomicBool,
    /// The latest ledger time in milliseconds that a search has reached, and when it did. The first has no local time,
    /// because it can be from a ledger that has stalled.
    synced_time: Mutex<Option<(u64, Option<LocalTime>)>>,
}

impl Shop {
    pub fn new(
        database: Database,
        wallet: Wallet,
        beneficiary: Option<Beneficiary>,
        main_token_hash: TokenHash,
        max_long_poll_count: usize,
    ) -> Self {
        Self {
            database,
            wallet,
            beneficiary,
            topics: Topics::new(max_long_poll_count),
            main_token_hash,
            main_token_revocation: SetOnce::new(),
            revocation_signal: Notify::new(),
            revocation_commits: watch::Sender::new(()),
            failure_signal: Notify::new(),
            checkout_permits: Semaphore::new(max_long_poll_count / LONG_POLLS_PER_CHECKOUT),
            webhooks: Arc::default(),
            payer_signal: Notify::new(),
            feed_cursor: Default::default(),
            first_sync: SetOnce::new(),
            sync_error: Mutex::default(),
            search_error: Mutex::default(),
            is_listing: AtomicBool::new(false),
            synced_time: Mutex::default(),
        }
    }

    /// Returns whether a search at the banks has recently seen the ledger advance.
    pub fn is_ready(&self) -> bool {
        let local_time = self.synced_time.lock().and_then(|(_, time)| time);
        local_time.is_some_and(|time| time.measure_duration(LocalTime::now()) < MAX_SYNC_AGE)
    }

    /// Returns the status without that of the webhooks.
    pub async fn read_status(&self) -> Result<Status, WalletError> {
        let backlog = self.wallet.read_backlog().await?;
        let (status, currency) = (self.wallet.get_status(), &self.wallet.get_genesis().currency);
        let error = (self.search_error.lock().clone())
            .or(self.sync_error.lock().clone())
            .or(status.is_frozen.then_some(WalletError::Frozen))
            .or(self.wallet.get_last_failure().filter(|error| *error != WalletError::Frozen));
        let is_restoring = status.is_restoring || backlog.unread_output_count > 0;
        Ok(Status {
            is_ready: self.is_ready(),
            currency: currency.code.clone(),
            decimals: currency.decimals,
            available_minor_units: status.available,
            held_minor_units: status.held,
            unmerged_note_count: backlog.unabsorbed_count,
            reserved_request_count: RESERVED_REQUEST_COUNT,
            is_frozen: status.is_frozen,
            is_restoring,
            restore_remaining_output_count: is_restoring.then_some(backlog.unread_output_count as u64),
            has_unread_mailbox: status.has_unread_mailbox,
            synced_time_ms: self.synced_time.lock().map(|(time_ms, _)| time_ms),
            error: error.as_ref().map(Into::into),
            ..Status::default()
        })
    }

    /// Returns when the wallet's status satisfies `condition`.
    pub async fn wait_for_wallet(&self, condition: impl Fn(&septet_wallet::Status) -> bool) {
        let mut receiver = self.wallet.watch_status();
        receiver.wait_for(condition).await.map(drop).expect("the wallet has the sender");
    }

    pub fn is_listing(&self) -> bool {
        self.is_listing.load(Ordering::Acquire)
    }

    pub fn set_listing(&self, is_listing: bool) {
        self.is_listing.store(is_listing, Ordering::Release);
    }

    /// Records that every payment of an unpaid request up to ledger time `time_ms` is stored as of `local_time`.
    pub fn advance_synced_time(&self, time_ms: u64, local_time: LocalTime) {
        let mut synced_time = self.synced_time.lock();
        if synced_time.is_none_or(|(previous_ms, _)| previous_ms < time_ms) {
            *synced_time = Some((time_ms, synced_time.and(Some(local_time))));
        }
    }

    /// Returns the ledger time up to which payments are stored, or zero. No request expires by any other clock.
    pub fn get_synced_time_ms(&self) -> u64 {
        self.synced_time.lock().map_or(0, |(time_ms, _)| time_ms)
    }

    /// Returns the present ledger time, from the local time that has passed since the last search. Until the shop has
    /// seen the ledger advance, it is the later of the ledger's last time and the local time of day.
    pub fn estimate_ledger_time_ms(&self) -> u64 {
        let synced_time = *self.synced_time.lock();
        if let Some((time_ms, Some(time))) = synced_time {
            return time_ms + time.measure_duration(LocalTime::now()).as_millis() as u64;
        }
        let known_time_ms = self.get_synced_time_ms().max(self.wallet.get_status().synced_time_ms.unwrap_or(0));
        known_time_ms.max(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
    }
}
