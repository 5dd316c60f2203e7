//! Converts the importer's findings into the inputs of the wallet's core.

use crate::records::{Destination, Entry, Event, PendingPayment, Transfer, derive_escrow_randomness};
use crate::state::{FileState, Findings, Importer};
use septet_account::{
    Delivery, FirstCircuitHistory, HistoryEntry, ImportedNote, ImportedNoteStatus, Instruction, Keys, Ledger, Memo,
    PaymentId, PaymentLabel, ReceivedKind, ReceivedPayment, Recipient, SentPayment, Terms,
};
use septet_crypto::{Address, Amount, EscrowPoint, derive_account_tag};
use septet_ledger::{Genesis, NoteTag, view::BucketEntry};

/// What the wallet takes from the importer.
pub struct ImportResult {
    /// The ledger's id and escrow key.
    pub ledger: Ledger,
    /// Incoming payments, which the core must receive before `history`, so that it matches them to its own requests.
    pub deliveries: Vec<Delivery>,
    /// All notes that the importer knows, and the entries that no earlier result had. A closed importer has neither.
    pub history: FirstCircuitHistory,
    /// Whether the importer has found a note since the previous result.
    pub has_new_notes: bool,
    /// Whether the importer has the account's registration, and hence all its flagged notes.
    pub is_registered: bool,
    /// The wallet file's payments that have ended unpaid.
    pub expired_ids: Vec<PaymentId>,
    /// The wallet file's entries that the ledger has lost.
    pub lost_entries: Vec<HistoryEntry>,
}

impl Transfer {
    /// Returns `None` unless the transfer is outgoing.
    fn to_terms(&self) -> Option<Terms> {
        let (destination, memo) = match self.destination.clone() {
            Destination::Account { recipient, memo } => (septet_account::Destination::Account(recipient), memo),
            Destination::Withdrawal { paying_bank, beneficiary } => {
                (septet_account::Destination::Withdrawal(paying_bank), beneficiary)
            }
            _ => return None,
        };
        Some(Terms { amount: self.amount, destination, memo })
    }
}

impl PendingPayment {
    /// Returns `None` unless the payment is outgoing.
    fn to_instruction(&self) -> Option<Instruction> {
        let Transfer { id, amount, destination } = self.transfer.clone();
        let recipient = match (destination, &self.request) {
            (Destination::Account { .. }, Some(request)) => Recipient::Request(request.clone()),
            (Destination::Account { recipient: account_id, memo }, None) => {
                Recipient::Address { address: Address { account_id, encryption_key: self.encryption_key? }, memo }
            }
            (Destination::Withdrawal { paying_bank, beneficiary }, _) => {
                Recipient::Withdrawal { paying_bank, beneficiary, allows_linking: false }
            }
            _ => return None,
        };
        Some(Instruction {
            id,
            amount,
            recipient,
            label: PaymentLabel::from_first_circuit_salt(&self.salt),
            group_limit: None,
        })
    }
}

impl Findings {
    /// A lost entry can lack its attempt. Its receipt and its claims are invalid in any case.
    fn convert_entry(&self, entry: &Entry, keys: &Keys, escrow_key: &EscrowPoint) -> Option<HistoryEntry> {
        let Entry { reference, time_ms, event } = entry.clone();
        let account_tag = || NoteTag(derive_account_tag(&keys.get_address().account_id));
        let (kind, amount, memo, tag) = match event {
            Event::Registration => (ReceivedKind::Registration, Amount::ZERO, Memo::default(), account_tag()),
            Event::Deposit { amount } => (ReceivedKind::Deposit, amount, Memo::default(), account_tag()),
            Event::Received { amount, memo, tag } => (ReceivedKind::Payment, amount, memo, tag),
            Event::Sent(transfer) => {
                let attempt = self.attempts.get(&transfer.id);
                let salt = attempt.map(|attempt| attempt.salt).unwrap_or_default();
                let is_withdrawal = matches!(transfer.destination, Destination::Withdrawal { .. });
                return Some(HistoryEntry::Sent(SentPayment {
                    id: transfer.id,
                    reference,
                    time_ms,
                    position: attempt.and_then(|attempt| attempt.change_position?.checked_add(1)).unwrap_or(u64::MAX),
                    terms: transfer.to_terms()?,
                    label: PaymentLabel::from_first_circuit_salt(&salt),
                    shared_point: derive_escrow_randomness(keys, &salt).derive_shared_point(escrow_key),
                    beneficiary_blinding: is_withdrawal.then(|| keys.derive_beneficiary_blinding(&salt)),
                }));
            }
        };
        let request_fingerprint = self.fingerprints.get(&reference.sequence).copied();
        Some(HistoryEntry::Received(ReceivedPayment {
            reference,
            time_ms,
            kind,
            amount,
            memo,
            tag,
            request_fingerprint,
        }))
    }

    /// Returns whether the id or the request of `id` is paid.
    fn is_paid(&self, id: PaymentId) -> bool {
        self.attempts.range(id.to_request_range()).next().is_some()
    }
}

impl Importer {
    /// Returns the pending payments of the wallet file, until a result has had them.
    pub fn list_file_instructions(&self) -> impl Iterator<Item = Instruction> {
        self.file_state.iter().flat_map(|file_state| &file_state.pending).filter_map(PendingPayment::to_instruction)
    }

    /// Returns what the wallet file shows, for a core in memory. No bank has confirmed it.
    ///
    /// If the file lacks the escrow key, the result has an arbitrary one, so its receipts and return claims are invalid.
    pub fn preview_result(&self, keys: &Keys, genesis: &Genesis) -> ImportResult {
        let escrow_key = self.file_state.as_ref().and_then(|file_state| file_state.escrow_key);
        let escrow_key = escrow_key.unwrap_or_else(|| derive_escrow_randomness(keys, &[0; 16]).derive_ephemeral_key());
        self.create_result(keys, genesis, escrow_key)
    }

    pub(crate) fn take_result(&mut self, keys: &Keys, genesis: &Genesis, escrow_key: EscrowPoint) -> ImportResult {
        let result = self.create_result(keys, genesis, escrow_key);
        (self.file_state, self.previous_findings, self.deliveries) = Default::default();
        self.taken_keys = self.findings.entries.keys().copied().collect();
        self.taken_note_count = result.history.notes.len();
        result
    }

    fn create_result(&self, keys: &Keys, genesis: &Genesis, escrow_key: EscrowPoint) -> ImportResult {
        let findings = &self.findings;
        let unspent_notes = findings.notes.iter().map(|(&position, &note)| {
            let is_exposed = self.exposed_positions.contains(&position) || (note.is_registered && self.has_other_copy);
            let status = if is_exposed { ImportedNoteStatus::Exposed } else { ImportedNoteStatus::Unseen };
            ImportedNote { note, position, status }
        });
        let status = ImportedNoteStatus::Spent;
        let spent_notes = findings.spent_notes.iter().map(|(&position, &note)| ImportedNote { note, position, status });
        let entries = findings.entries.iter().filter(|(key, _)| !self.taken_keys.contains(key));
        let history = FirstCircuitHistory {
            notes: unspent_notes.chain(spent_notes).collect(),
            entries: entries.filter_map(|(_, entry)| findings.convert_entry(entry, keys, &escrow_key)).collect(),
            // The alias of an attempt that has ended would name a later payment of its request.
            aliases: self.aliases.iter().copied().filter(|&alias| findings.is_paid(alias)).collect(),
            requests: self.issued_requests.values().cloned().collect(),
            ..FirstCircuitHistory::default()
        };
        let convert_delivery =
            |&BucketEntry { position, reference, time_ms, output }| Delivery { reference, time_ms, position, output };
        let mut result = ImportResult {
            ledger: Ledger { id: genesis.get_ledger_id(), escrow_key },
            deliveries: self.deliveries.values().map(convert_delivery).collect(),
            has_new_notes: history.notes.len() != self.taken_note_count,
            is_registered: findings.entries.values().any(|entry| entry.event == Event::Registration),
            history,
            expired_ids: Vec::new(),
            lost_entries: Vec::new(),
        };
        if let Some(file_state) = &self.file_state {
            self.add_unfinished_payments(&mut result, file_state, genesis.anchor_lifetime_ms);
            self.add_lost_entries(&mut result, file_state, keys);
        }
        result
    }

    /// A pending payment stays pending if it could still commit at the end of the last sync.
    fn add_unfinished_payments(&self, result: &mut ImportResult, file_state: &FileState, anchor_lifetime_ms: u64) {
        let history = &mut result.history;
        history.attempt_expiry_ms = file_state.discarded_expiry_ms.unwrap_or_default();
        history.has_frozen_attempt = file_state.has_frozen_attempt;
        history.withdrawal_time_ms = file_state.withdrawal_time_ms;
        for pending in file_state.pending.iter().filter(|pending| !self.findings.is_paid(pending.transfer.id)) {
            let Some(instruction) = pending.to_instruction() else { continue };
            let expiry_ms = pending.payment.body.anchor_time_ms.saturating_add(anchor_lifetime_ms);
            if expiry_ms <= self.synced_time_ms {
                result.expired_ids.push(instruction.id);
            } else {
                history.attempt_expiry_ms = history.attempt_expiry_ms.max(expiry_ms);
                history.pending.push(instruction);
            }
        }
        let is_live = |id| self.findings.is_paid(id) || history.pending.iter().any(|pending| pending.id == id);
        result.expired_ids.extend(file_state.expired.iter().map(|transfer| transfer.id).filter(|&id| !is_live(id)));
        let unacknowledged = file_state.unacknowledged.iter().filter(|transfer| is_live(transfer.id));
        history.unacknowledged =
            unacknowledged.filter_map(|transfer| Some((transfer.id, transfer.to_terms()?))).collect();
    }

    fn add_lost_entries(&self, result: &mut ImportResult, file_state: &FileState, keys: &Keys) {
        let is_lost = |entry: &&Entry| match &entry.event {
            Event::Sent(transfer) => !self.findings.is_paid(transfer.id),
            _ => self
                .findings
                .entries
                .get(&(entry.reference.sequence, true))
                .is_none_or(|kept| kept.reference != entry.reference),
        };
        let lost = self.previous_findings.entries.values().chain(&file_state.lost_entries).filter(is_lost);
        let convert_entry = |entry| self.previous_findings.convert_entry(entry, keys, &result.ledger.escrow_key);
        result.lost_entries = lost.filter_map(convert_entry).collect();
    }
}
