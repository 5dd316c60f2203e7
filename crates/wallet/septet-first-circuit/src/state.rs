//! The content of the wallet file.

use crate::freeze::FreezeView;
use crate::keys::Salt;
use crate::payment_delay::PaymentDelay;
use crate::reads::Cohort;
use crate::{Instruction, Memo, PaymentId, PaymentRequest, RequestFingerprint, Transfer};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Amount, BankId, LedgerId, Note, PartialNoteTree, TILE_WIDTH};
use septet_ledger::view::{NullifierPrefix, PublicParameters};
use septet_ledger::{BlockPosition, Height, NoteTag, Payment, PaymentReference, Sequence};
use std::collections::{BTreeMap, BTreeSet};
use zeroize::ZeroizeOnDrop;

/// Number of outputs in a page, which is the unit in which a change record lists untagged notes.
pub(crate) const PAGE_SIZE: u64 = TILE_WIDTH as u64;

/// Every sync finds the payments to the bare address below this position. A later one needs its receipt.
pub(crate) const SCANNED_PREFIX_LENGTH: u64 = 65_536;

/// The part of a wallet that never changes.
#[derive(BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
pub(crate) struct Identity {
    pub seed_phrase: String,
    /// The BIP-39 seed of `seed_phrase`.
    pub seed: [u8; 64],
    #[zeroize(skip)]
    pub ledger_id: LedgerId,
    #[zeroize(skip)]
    pub home_bank: BankId,
}

/// What a committed operation means to the wallet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Event {
    /// The home bank registered the account.
    Registration,
    /// A bank deposited `amount`.
    Deposit { amount: Amount },
    /// Someone paid the account. A payee does not learn who. `tag` is that of the paid request, if there was one.
    Received { amount: Amount, memo: Memo, tag: NoteTag },
    /// The account made a payment or a withdrawal.
    Sent(Transfer),
}

/// One committed operation of the account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryEntry {
    /// The operation's name in the ledger.
    pub reference: PaymentReference,
    /// The ledger time in Unix milliseconds.
    pub time_ms: u64,
    /// What happened.
    pub event: Event,
}

/// A payment that a bank may have seen, and whose change the wallet has not located yet. Every attempt spends the
/// same inputs, so at most one commits.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct PendingPayment {
    pub instruction: Instruction,
    pub inputs: (u64, Option<u64>),
    /// The latest attempt, which is also the last to expire.
    pub payment: Payment,
    pub salt: Salt,
    pub is_committed: bool,
}

impl PendingPayment {
    /// Returns whether no block after ledger time `time_ms` accepts any attempt.
    pub fn is_expired(&self, time_ms: u64, anchor_lifetime_ms: u64) -> bool {
        self.payment.body.anchor_time_ms + anchor_lifetime_ms <= time_ms
    }

    pub fn list_inputs(&self) -> impl Iterator<Item = u64> + use<> {
        [self.inputs.0].into_iter().chain(self.inputs.1)
    }

    pub fn has_input(&self, position: u64) -> bool {
        self.inputs.0 == position || self.inputs.1 == Some(position)
    }
}

/// A tag that the wallet looks up.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Watch {
    /// The registration and the deposits.
    Account,
    /// Payments of the request with this index.
    Request(u32),
    /// The change of the payment whose input 0 is at this position.
    Change(u64),
}

/// What the wallet knows of its payment requests.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Requests {
    /// The number of indexes that may have been issued.
    pub issued_count: u32,
    /// The number of issued indexes that a restored wallet would learn from the ledger.
    pub recorded_count: u32,
    /// For each watched index, the ledger time until which it is watched.
    pub deadlines_ms: BTreeMap<u32, u64>,
}

/// The Merkle paths of the unspent notes. A note whose path is incomplete gets it in the next sync.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Paths {
    pub tree: PartialNoteTree,
    /// The size of the tree whose complete nodes the paths hold.
    pub note_count: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum RecoveryPhase {
    #[default]
    Idle,
    /// The state has data of lost blocks.
    Required,
    /// That state is discarded, and the restore has yet to finish.
    Running,
}

/// What the wallet keeps across restarts of the ledger that have lost blocks.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Recovery {
    pub phase: RecoveryPhase,
    /// The history from before the running restore.
    pub previous_history: BTreeMap<(Sequence, bool), HistoryEntry>,
    /// The entries that the ledger no longer has, until a sync reports them.
    pub lost_entries: Vec<HistoryEntry>,
    /// The references of all outgoing payments that were lost.
    pub lost_references: Vec<PaymentReference>,
    /// The ledger time up to which the latest recovery has restored the history.
    pub end_time_ms: Option<u64>,
    /// The time of the newest restart that the latest recovery knew.
    pub restart_time_ms: u64,
}

/// All that the wallet has learned from the ledger, and its payments in flight.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct State {
    /// The highest certified height seen. The wallet accepts no older state.
    pub height: Height,
    /// The note count at `synced_time_ms`.
    pub synced_note_count: u64,
    /// The ledger time up to which deposits and paid requests have been looked up.
    pub synced_time_ms: Option<u64>,
    /// Whether another copy of the wallet may have issued requests or made payments that this one does not know.
    pub is_restoring: bool,
    /// The unspent notes by position, including the inputs of pending payments.
    pub notes: BTreeMap<u64, Note>,
    pub paths: Paths,
    pub cohort: Cohort,
    /// The parameters of the newest checkpoint seen.
    pub parameters: Option<PublicParameters>,
    pub payment_delay: PaymentDelay,
    /// The payments of watched requests that the wallet has read, by request index. Any other with the prefix is a copy.
    pub request_payments: BTreeSet<(u32, NullifierPrefix)>,
    pub freeze_view: Option<FreezeView>,
    pub pending: Vec<PendingPayment>,
    /// The outgoing payments that expired, until a sync reports them.
    pub expired_payments: Vec<Transfer>,
    /// Entries by sequence number and by whether they are incoming: a payment to oneself has both.
    pub history: BTreeMap<(Sequence, bool), HistoryEntry>,
    /// The committed attempt of each outgoing payment.
    pub sent: BTreeMap<PaymentId, SentPayment>,
    /// Payments without an id of the user's choice whose result the user has not seen.
    pub unacknowledged: Vec<Transfer>,
    pub requests: Requests,
    /// For each tag, the position from which it remains to be looked up.
    pub watches: BTreeMap<Watch, u64>,
    /// The position up to which every output has been trial-decrypted.
    pub scanned_note_count: u64,
    /// Spent notes that the wallet has not found yet, as happens during a restore.
    pub unknown_spent_positions: BTreeSet<u64>,
    /// Positions that hold a note of the wallet, possibly without one of its tags.
    pub expected_positions: BTreeSet<u64>,
    /// Pages that a change record lists, and that remain to be trial-decrypted.
    pub expected_pages: BTreeSet<u64>,
    /// Unspent notes to which neither a tag nor a change record leads, so that a restore needs a scan to find them.
    pub unrecorded_positions: BTreeSet<u64>,
    /// The note count at which the restore from the seed ended: 0 for a new seed, and `u64::MAX` until it ends.
    pub restored_note_count: u64,
    /// The committed payments to bare addresses whose receipts no command has offered yet.
    pub due_receipts: BTreeSet<PaymentId>,
    /// Each request that this copy of the wallet has issued, by index. It has none that a shop has reserved.
    pub issued_requests: BTreeMap<u32, PaymentRequest>,
    /// The fingerprint in each received payment that has one.
    pub received_fingerprints: BTreeMap<Sequence, RequestFingerprint>,
    /// The ids that give a paid request another caller key, and whether a change record has each.
    pub id_aliases: BTreeMap<PaymentId, bool>,
    /// The keys of the history entries that the next sync reports as new.
    pub unreported_entries: BTreeSet<(Sequence, bool)>,
    /// The unspent notes whose nullifiers banks may have seen in an attempt that ended without committing.
    pub exposed_positions: BTreeSet<u64>,
    /// The newest block seen. The state is invalid if a restart of the ledger has lost it.
    pub position: BlockPosition,
    pub recovery: Recovery,
    /// The ledger time until which the payments that a recovery has discarded can still commit. A frozen account
    /// cannot invalidate them by spending their inputs.
    pub discarded_expiry_ms: Option<u64>,
    pub withdrawal_delay: WithdrawalDelay,
    /// The unreported incoming entries of which no other copy of the wallet has left a trace.
    pub first_seen_entries: BTreeSet<Sequence>,
}

/// Banks can attribute an attempt that a freeze has interrupted, and so the merge of its notes. Withdrawals are public
/// and few, so one that closely followed the merge would be attributed too.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct WithdrawalDelay {
    /// Whether the account was frozen during an attempt whose notes are not spent yet.
    pub has_frozen_attempt: bool,
    /// The ledger time from which the wallet starts withdrawals again.
    pub end_time_ms: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SentPayment {
    pub sequence: Sequence,
    pub salt: Salt,
    /// The position of output 0, once it is located.
    pub change_position: Option<u64>,
}
