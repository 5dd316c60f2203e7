//! What the importer has learned from a wallet file and from the ledger.

use crate::records::{Entry, EntryKey, PendingPayment, SentAttempt, Transfer};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_account::{PaymentId, PaymentRequest, RequestFingerprint};
use septet_crypto::{DecodeError, EscrowPoint, FieldElement, Note, encoding};
use septet_ledger::view::{BucketEntry, NullifierPrefix};
use septet_ledger::{CommitteeChain, Height, NoteTag, Payment, Sequence};
use septet_wallet_network::reads::Cohort;
use std::collections::{BTreeMap, BTreeSet};

const FORMAT_VERSION: u8 = 1;

/// A tag that the importer looks up. Wallet files have the first three variants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Watch {
    /// The registration and the deposits.
    Account,
    /// The payments of the request to which an earlier version gave this index.
    Request(u32),
    /// The change of the payment whose input 0 is at this position.
    Change(u64),
    /// The payments of an open request with this lookup tag, for the duration of one sync.
    OpenRequest(NoteTag),
}

impl Watch {
    pub fn is_request(self) -> bool {
        matches!(self, Self::Request(_) | Self::OpenRequest(_))
    }
}

/// The account's notes and payments under the first circuit.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Findings {
    /// The notes that no known payment of the first circuit has spent, by position.
    pub notes: BTreeMap<u64, Note>,
    /// The notes that such payments have spent, except those that were already missing from the wallet file.
    pub spent_notes: BTreeMap<u64, Note>,
    pub entries: BTreeMap<EntryKey, Entry>,
    pub attempts: BTreeMap<PaymentId, SentAttempt>,
    /// The fingerprint in each received payment that has one.
    pub fingerprints: BTreeMap<Sequence, RequestFingerprint>,
}

/// The parts of a wallet file that the ledger cannot supply, and that the wallet takes once.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct FileState {
    /// Format 2 lacks it, as does a wallet that has never reached a bank.
    pub escrow_key: Option<EscrowPoint>,
    /// Whether the earlier version had noticed that the ledger lacks blocks which the file has seen.
    pub has_lost_blocks: bool,
    pub pending: Vec<PendingPayment>,
    /// The payments that have expired, and that no sync has reported.
    pub expired: Vec<Transfer>,
    /// The entries of lost blocks that no sync has reported.
    pub lost_entries: Vec<Entry>,
    /// The payments without a name whose result the user has not seen.
    pub unacknowledged: Vec<Transfer>,
    /// The ledger time until which the payments that a recovery has discarded can still commit.
    pub discarded_expiry_ms: Option<u64>,
    /// Whether a freeze has interrupted an attempt whose notes are unspent.
    pub has_frozen_attempt: bool,
    /// The ledger time before which banks could attribute a withdrawal to the account.
    pub withdrawal_time_ms: u64,
}

/// Finds one account's notes and payments of the first circuit. The caller stores it between syncs.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Importer {
    /// Whether the wallet has imported the whole history, and spent every flagged note.
    pub(crate) is_closed: bool,
    /// Whether the last sync has ended after the retirement of the first circuit.
    pub(crate) is_retired: bool,
    /// Whether another copy of the wallet may have issued requests or made payments that the importer lacks.
    pub(crate) is_restoring: bool,
    /// Whether another copy of the wallet may have shown banks the nullifier of a flagged note.
    pub(crate) has_other_copy: bool,
    /// The time of the ledger's newest restart when the importer last compared its state with the ledger.
    pub(crate) verified_restart_time_ms: Option<u64>,
    /// The highest certified height seen.
    pub(crate) height: Height,
    /// The local time at which the seed was generated, until the first scan.
    pub(crate) creation_time_ms: Option<u64>,
    /// The end of the last complete sync. No output below this position is later than `synced_time_ms`.
    pub(crate) synced_note_count: u64,
    pub(crate) synced_time_ms: u64,
    /// The position up to which every output has been trial-decrypted.
    pub(crate) scanned_note_count: u64,
    pub(crate) file_state: Option<FileState>,
    pub(crate) findings: Findings,
    /// The keys of the entries, and the number of the notes, that the last result had or followed.
    pub(crate) taken_keys: BTreeSet<EntryKey>,
    pub(crate) taken_note_count: usize,
    /// The findings from before a restart of the ledger that has lost some of them.
    pub(crate) previous_findings: Findings,
    /// The incoming payments that the wallet interprets itself, by position: all that follow [`Self::close`], and the
    /// earlier ones that pay no numbered request.
    pub(crate) deliveries: BTreeMap<u64, BucketEntry>,
    /// For each tag, the position from which it remains to be looked up.
    pub(crate) watches: BTreeMap<Watch, u64>,
    pub(crate) cohort: Cohort,
    /// The number of request indexes that the ledger shows as issued.
    pub(crate) recorded_request_count: u32,
    /// The number of request indexes that have had a watch.
    pub(crate) watched_request_count: u32,
    /// For each watched index, the ledger time until which it is watched. `u64::MAX` lasts until a sync ends.
    pub(crate) request_deadlines_ms: BTreeMap<u32, u64>,
    /// The requests that the wallet file lists, by index.
    pub(crate) issued_requests: BTreeMap<u32, PaymentRequest>,
    /// The payments of watched requests that the importer has read. Any other with the same prefix is a copy.
    pub(crate) request_payments: BTreeSet<(Watch, NullifierPrefix)>,
    /// The ids that give a paid request another caller key.
    pub(crate) aliases: BTreeSet<PaymentId>,
    /// The positions of spent notes that the importer has not read yet.
    pub(crate) unknown_spent_positions: BTreeSet<u64>,
    /// Positions that hold a note of the account, possibly without one of its tags.
    pub(crate) expected_positions: BTreeSet<u64>,
    /// The pages that a change record lists, and that remain to be trial-decrypted.
    pub(crate) expected_pages: BTreeSet<u64>,
    /// The notes whose nullifiers banks may have seen in an attempt.
    pub(crate) exposed_positions: BTreeSet<u64>,
    /// The proofs in the wallet file that remain to be submitted.
    pub(crate) stored_payments: Vec<Payment>,
}

/// Returns whether `note` is a registration or a deposit.
pub(crate) fn is_public_note(note: &Note) -> bool {
    note.blinding == FieldElement::ZERO
}

impl Importer {
    /// Creates the importer of a seed that was generated at `creation_time_ms`, by the local clock.
    pub fn for_new_seed(creation_time_ms: u64) -> Self {
        Self { watches: [(Watch::Account, 0)].into(), creation_time_ms: Some(creation_time_ms), ..Self::default() }
    }

    /// Creates the importer of a seed whose wallet file is not available.
    pub fn for_used_seed() -> Self {
        let mut importer = Self { watches: [(Watch::Account, 0)].into(), ..Self::default() };
        importer.start_restore();
        importer
    }

    /// Returns the versioned encoding, which contains the blindings of notes and the secrets of requests.
    pub fn to_bytes(&self) -> Vec<u8> {
        encoding::encode_versioned(FORMAT_VERSION, self)
    }

    /// Decodes the output of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        encoding::decode_versioned(FORMAT_VERSION, bytes)
    }

    /// Returns whether a restore has yet to finish, so that the findings may lack payments.
    pub fn is_restoring(&self) -> bool {
        self.is_restoring
    }

    /// Returns the ledger time up to which the last complete sync has found all payments.
    pub fn get_synced_time_ms(&self) -> u64 {
        self.synced_time_ms
    }

    /// Returns whether it comes from a wallet file whose content the wallet has not taken yet.
    pub fn has_file_state(&self) -> bool {
        self.file_state.is_some()
    }

    /// Returns whether the account can have no further payment of the first circuit, on the ledger of `committees`.
    pub fn is_finished(&self, committees: &CommitteeChain) -> bool {
        self.is_closed && self.is_retired && self.verified_restart_time_ms == Some(committees.get_restart_time_ms())
    }

    /// Drops all findings, which the wallet must have stored. Call it once the wallet has spent every flagged note.
    ///
    /// Later syncs look only for incoming payments, whose payers do not write to mailboxes.
    pub fn close(&mut self) {
        self.is_closed = true;
        self.watches.retain(|watch, _| matches!(watch, Watch::Request(_)));
        (self.findings, self.previous_findings, self.deliveries) = Default::default();
        (self.aliases, self.exposed_positions, self.issued_requests, self.stored_payments) = Default::default();
        (self.unknown_spent_positions, self.file_state, self.taken_keys, self.taken_note_count) = Default::default();
    }

    /// Restores from the seed after a restart of the ledger has lost blocks, and keeps what the ledger cannot supply.
    pub(crate) fn discard_ledger_state(&mut self) {
        let discarded = std::mem::replace(self, Self::for_used_seed());
        let Self { findings, previous_findings: mut previous, .. } = discarded;
        previous.notes.extend(findings.notes.into_iter().chain(findings.spent_notes));
        previous.entries.extend(findings.entries);
        previous.attempts.extend(findings.attempts);
        previous.fingerprints.extend(findings.fingerprints);
        // The change records that led to these notes and requests may be lost too.
        let received = previous.notes.iter().filter(|(_, note)| !note.is_registered && !is_public_note(note));
        self.expected_positions = received.map(|(&position, _)| position).collect();
        self.watch_requests(discarded.watched_request_count, 0);
        self.previous_findings = previous;
        self.file_state = discarded.file_state;
        self.issued_requests = discarded.issued_requests;
        self.aliases = discarded.aliases;
        self.exposed_positions = discarded.exposed_positions;
    }
}
