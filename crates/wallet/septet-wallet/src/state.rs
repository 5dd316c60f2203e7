//! What the driver stores beside the core's records, and the status that both give.

use crate::records::{Partition, Records, Write};
use crate::{FeedCursor, Profile, Result};
use anyhow::Context as _;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_account::{Account, Event, Keys, Ledger, Settings, Table};
use septet_crypto::EscrowPoint;
use septet_crypto::encoding::{decode_versioned, encode_versioned};
use septet_wallet_network::Network;

/// The first byte of the stored [`DriverState`].
const STATE_VERSION: u8 = 2;

/// The default is the state of a wallet that has only its seed, which may have been used before.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct DriverState {
    /// The core cannot be loaded before the first contact with the ledger has given it.
    pub escrow_key: Option<EscrowPoint>,
    /// False until a sync has read the snapshot of a restored wallet and all its operations.
    pub is_complete: bool,
    /// Whether a host has shown another copy's snapshot since the last search for operations.
    pub may_lack_operations: bool,
    /// Whether the records were not the file that the last process had closed, and the core has yet to be told.
    pub may_be_copy: bool,
    /// The position from which the outputs have yet to be trial-decrypted, during a scan.
    pub scan_position: Option<u64>,
    /// The ledger's time at the start of the last complete sync.
    pub synced_time_ms: Option<u64>,
    /// The number of the ledger's outputs at that time.
    pub synced_note_count: u64,
    pub is_frozen: bool,
    /// See [`Status::has_unread_mailbox`].
    pub has_unread_mailbox: bool,
    /// Whether the wallet has accepted messages or made operations since it last stored a snapshot.
    pub is_snapshot_outdated: bool,
    /// Version 0.4.0 stored the samples of the ledger's activity here.
    pub reserved: [u64; 4],
    pub feed_end: FeedCursor,
    /// The end of the events that the user has seen.
    pub reported_cursor: FeedCursor,
    /// See [`Status::unscanned_count`].
    pub unscanned_count: u64,
}

impl DriverState {
    pub fn read(records: &Records) -> Result<Self> {
        let Some(mut bytes) = records.read_value(Partition::DRIVER, &[])? else { return Ok(Self::default()) };
        // Version 1 lacks the last field, and its snapshots lack the opening.
        let is_upgraded = bytes.first() == Some(&1);
        if let Some(version @ 1) = bytes.first_mut() {
            *version = STATE_VERSION;
            bytes.extend(0u64.to_le_bytes());
        }
        let state: Self = decode_versioned(STATE_VERSION, &bytes).context("cannot decode the state of the wallet")?;
        Ok(Self { is_snapshot_outdated: state.is_snapshot_outdated || is_upgraded, ..state })
    }

    pub fn to_write(self) -> Write {
        (Partition::DRIVER, Vec::new(), Some(encode_versioned(STATE_VERSION, &self)))
    }

    /// Copies what the positions that `network` has covered mean for the balance.
    pub fn update_coverage(&mut self, network: &Network) {
        (self.has_unread_mailbox, self.unscanned_count) =
            (network.has_unread_mailbox(), network.count_unscanned_outputs());
    }

    /// Passes `network` the gaps in the `events` of a step, whose changes are about to be saved.
    pub fn record_gaps(&mut self, network: &Network, events: &[Event]) {
        let get_note_count =
            || network.get_shared().get_checkpoint().map_or(self.synced_note_count, |known| known.note_count);
        let gap_starts = events.iter().filter_map(|event| match *event {
            Event::FoundGap { min_position } => Some(min_position),
            _ => None,
        });
        let gap_start = gap_starts.min().inspect(|&start| network.record_gap(start..get_note_count()));
        let has_earlier_copy = !self.is_complete && events.iter().any(|event| matches!(event, Event::FoundOpening));
        if has_earlier_copy {
            self.is_snapshot_outdated = true;
            network.require_snapshot(get_note_count());
        }
        if has_earlier_copy || gap_start.is_some() {
            self.update_coverage(network);
        }
    }

    /// Loads the core, unless the escrow key is still unknown.
    pub fn load_account(&self, profile: &Profile, settings: Settings, records: &Records) -> Result<Option<Account>> {
        let Some(escrow_key) = self.escrow_key else { return Ok(None) };
        let ledger = Ledger { id: profile.get_ledger_id(), escrow_key };
        let values = records.list_records(Table::Working)?.into_iter().map(|(_, value)| value);
        Ok(Some(Account::load(Keys::clone(&profile.keys), ledger, settings, values)?))
    }
}

/// A wallet as of its last sync or payment. Amounts are in minor units.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// What the wallet can spend.
    pub available: u128,
    /// The sum of the courts' holds, which can exceed the account's money. `available` is what exceeds it.
    pub held: u128,
    /// What courts have seized, and the wallet has yet to burn. `available` excludes it.
    pub seized: u128,
    /// The sum of the pending payments. Each either commits or becomes available again.
    pub pending: u128,
    /// The number of pending payments.
    pub pending_count: usize,
    /// The number of received notes that no operation has absorbed yet. `available` includes them.
    pub note_count: usize,
    /// Whether the wallet has seen its registration.
    pub is_registered: bool,
    /// Whether the account is opened and its notes of the first circuit are migrated, which every payment waits for.
    pub is_opened: bool,
    /// Whether a court order had frozen the account.
    pub is_frozen: bool,
    /// Whether the wallet is still recovering earlier operations, so that the balance may be too high or too low.
    pub is_restoring: bool,
    /// The number of outputs among which only a scan may find a payment. It is 0 unless two mailboxes lack the
    /// messages of the same period.
    pub unscanned_count: u64,
    /// Whether the last attempt to read one of the mailboxes has failed, so that payments that only it has are missing.
    pub has_unread_mailbox: bool,
    /// The ledger's time at the last sync, in Unix milliseconds.
    pub synced_time_ms: Option<u64>,
}

impl Status {
    /// Returns whether the wallet has no work left that must precede a payment.
    pub(crate) fn is_ready(&self) -> bool {
        !self.is_restoring && (self.is_opened || !self.is_registered)
    }

    pub(crate) fn new(state: &DriverState, account: Option<&Account>) -> Self {
        let status = Self {
            is_frozen: state.is_frozen,
            is_restoring: !state.is_complete,
            has_unread_mailbox: state.has_unread_mailbox,
            synced_time_ms: state.synced_time_ms,
            ..Self::default()
        };
        let Some(account) = account else { return status };
        let balance = account.get_balance();
        Self {
            available: balance.total.saturating_sub(balance.pending + balance.held + balance.seized),
            held: balance.held,
            seized: balance.seized,
            pending: balance.pending,
            pending_count: balance.pending_count,
            note_count: balance.note_count,
            is_registered: account.is_started(),
            is_restoring: status.is_restoring || account.is_imported() && balance.is_restoring,
            is_opened: account.is_imported(),
            unscanned_count: if account.has_unconverted_gap() {
                state.synced_note_count
            } else {
                state.unscanned_count
            },
            ..status
        }
    }

    /// Returns whether the last sync reached a checkpoint that is at most 30 seconds from the local clock.
    pub fn is_current(&self) -> bool {
        !self.is_restoring && self.synced_time_ms.is_some_and(|time_ms| !septet_wallet_network::is_outdated(time_ms))
    }
}
