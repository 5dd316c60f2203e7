//! How the outputs on the ledger change the wallet's state. They may arrive in any order, and more than once.

use super::Account;
use crate::keys::{FirstCircuitKeys, Salt};
use crate::note_encryption::ChangeRecord;
use crate::reads::LookupKey;
use crate::state::{
    PAGE_SIZE, PendingPayment, RecoveryPhase, Requests, SCANNED_PREFIX_LENGTH, SentPayment, State, Watch,
};
use crate::{
    Destination, Event, HistoryEntry, Instruction, MAX_REQUEST_LIFETIME, Memo, PaymentId, PaymentRequest, RequestTag,
    Transfer,
};
use rayon::prelude::*;
use septet_account::NoteContent;
use septet_account::RequestNonce;
use septet_account::get_ledger_prefix;
use septet_crypto::{Amount, EscrowKeystream, EscrowPoint, Note, derive_account_tag};
use septet_ledger::view::{BucketEntry, NullifierPrefix};
use septet_ledger::{NoteTag, PaymentReference, Sequence};
use std::{collections::BTreeMap, ops::Range, time::Duration};

/// A wallet issues at most this many requests beyond those that the ledger records, and a restore looks this far.
pub(crate) const REQUEST_GAP_LIMIT: u32 = 64;
/// How long after a request's expiry a payer that started in time may still be retrying.
const REQUEST_GRACE_PERIOD: Duration = Duration::from_hours(48);
/// One to four hours. The length of a [`WithdrawalDelay`](crate::state::WithdrawalDelay) is random, so that its end marks no withdrawal.
const WITHDRAWAL_DELAY_MS: Range<u64> = 3_600_000..4 * 3_600_000;

pub(crate) fn compute_watch_deadline(issue_time_ms: u64, lifetime: Duration) -> u64 {
    issue_time_ms + (lifetime + REQUEST_GRACE_PERIOD).as_millis() as u64
}

impl Account {
    pub(crate) fn derive_account_tag(&self) -> NoteTag {
        NoteTag(derive_account_tag(&self.keys.get_address().account_id))
    }

    fn derive_request_tag(&self, index: u32) -> RequestTag {
        self.keys.derive_request_tag(&self.identity.ledger_id, index)
    }

    /// Returns `None` for the account, whose notes are in its cohort's bucket.
    pub(crate) fn derive_lookup_key(&self, watch: Watch) -> Option<LookupKey> {
        match watch {
            Watch::Account => None,
            Watch::Request(index) => Some(LookupKey::Request(self.derive_request_tag(index))),
            Watch::Change(position) => Some(LookupKey::Change((&self.derive_nullifier(position)).into())),
        }
    }

    /// Returns the notes whose paths to fetch next. Those of the newest one complete the paths that have only grown.
    pub(crate) fn select_notes_without_path(&self) -> Vec<u64> {
        let mut positions: Vec<_> = self.list_notes_without_path().collect();
        let newest = positions.last().copied();
        positions
            .retain(|&position| Some(position) == newest || self.state.paths.tree.get_node((0, position)).is_none());
        positions
    }

    /// Makes the next read of the cohort fetch the paths that public notes lack, without showing their positions.
    pub(crate) fn rewind_account_watch(&mut self) {
        for position in self.select_notes_without_path() {
            if self.is_public_note(position) {
                let new_start = self.state.paths.tree.get_node((0, position)).map_or(0, |_| position);
                self.state.watches.entry(Watch::Account).and_modify(|start| *start = new_start.min(*start));
            }
        }
    }

    /// Returns whether a restored wallet would find a payment of the next request.
    pub(crate) fn can_issue_request(&self) -> bool {
        self.state.requests.issued_count < self.state.requests.recorded_count + REQUEST_GAP_LIMIT
    }

    /// Treats the indexes below `min_index` as issued, as far as a restore covers them.
    pub(crate) fn skip_request_indexes(&mut self, min_index: u32) {
        // Unrecorded indexes need no deadline: every sync looks them up, and their record sets one.
        self.watch_requests(min_index.min(self.count_restorable_requests()), self.state.synced_note_count, 0);
    }

    /// Returns the last index from `min_index` that a restore covers and that this copy has not issued. Another copy is
    /// least likely to have reached it.
    pub(crate) fn find_skipped_request_index(&self, min_index: u32) -> Option<u32> {
        let recorded_count = self.state.requests.recorded_count;
        (min_index.max(recorded_count)..recorded_count + REQUEST_GAP_LIMIT)
            .rfind(|index| !self.state.issued_requests.contains_key(index))
    }

    pub(crate) fn issue_request(
        &mut self,
        index: u32,
        amount: Option<Amount>,
        memo: Memo,
        time_ms: u64,
        lifetime: Duration,
    ) -> PaymentRequest {
        // Another copy may have issued the index, and been paid since the last sync.
        let (position, deadline_ms) = (self.state.synced_note_count, compute_watch_deadline(time_ms, lifetime));
        self.watch_requests(index + 1, position, deadline_ms);
        self.extend_request_watch(index, position, deadline_ms);
        PaymentRequest {
            address: self.keys.get_address(),
            ledger_prefix: get_ledger_prefix(&self.identity.ledger_id),
            tag: RequestNonce(rand::random()).insert_into(self.derive_request_tag(index).0),
            expiry_seconds: time_ms / 1000 + lifetime.as_secs(),
            amount,
            memo,
        }
    }

    /// Treats all indexes below `count` as issued, and looks up the new ones from `position`.
    fn watch_requests(&mut self, count: u32, position: u64, deadline_ms: u64) {
        for index in self.state.requests.issued_count..count {
            self.extend_request_watch(index, position, deadline_ms);
        }
        self.state.requests.issued_count = self.state.requests.issued_count.max(count);
    }

    /// Looks up the request with `index` at least from `position` and until `deadline_ms`.
    fn extend_request_watch(&mut self, index: u32, position: u64, deadline_ms: u64) {
        let start = self.state.watches.entry(Watch::Request(index)).or_insert(position);
        *start = position.min(*start);
        let current_deadline_ms = self.state.requests.deadlines_ms.entry(index).or_default();
        *current_deadline_ms = deadline_ms.max(*current_deadline_ms);
    }

    /// Adds the indexes that another copy would issue next to the sync that ends at `note_count`. That copy can issue
    /// later ones only after a payment of one of these, or a payment of its own, either of which starts a restore.
    pub(crate) fn watch_next_requests(&mut self, note_count: u64) {
        let (issued_count, start) = (self.state.requests.issued_count, self.state.get_sync_start(note_count));
        for index in self.state.requests.recorded_count..issued_count + REQUEST_GAP_LIMIT {
            self.state.watches.entry(Watch::Request(index)).or_insert(start);
        }
    }

    /// Assumes that another copy of the wallet has issued as many requests as it could.
    pub(crate) fn watch_unknown_requests(&mut self) {
        let recorded_count = self.state.requests.recorded_count;
        if !std::mem::replace(&mut self.state.is_restoring, true) {
            self.restore_count += 1;
            self.state.first_seen_entries.clear();
            for index in recorded_count..self.state.requests.issued_count {
                self.extend_request_watch(index, 0, u64::MAX);
            }
        }
        self.watch_requests(recorded_count + REQUEST_GAP_LIMIT, 0, u64::MAX);
    }

    /// Starts a restore that also looks up every known request in the whole ledger.
    pub(crate) fn watch_all_requests(&mut self) {
        self.watch_unknown_requests();
        for index in 0..self.state.requests.issued_count {
            self.extend_request_watch(index, 0, 0);
        }
    }

    /// Notes the ledger's evidence that `count` requests had been issued by `time_ms`.
    pub(super) fn record_request_count(&mut self, count: u32, time_ms: u64) {
        let previous_count = self.state.requests.recorded_count;
        if count <= previous_count {
            return;
        }
        if count > self.state.requests.issued_count {
            self.watch_unknown_requests();
        }
        self.state.requests.recorded_count = count;
        if self.state.is_restoring {
            self.watch_unknown_requests();
        }
        let State { requests: Requests { deadlines_ms, .. }, watches, issued_requests, synced_note_count, .. } =
            &mut self.state;
        let max_deadline_ms = compute_watch_deadline(time_ms, MAX_REQUEST_LIFETIME);
        for (_, deadline_ms) in deadlines_ms.range_mut(previous_count..count) {
            *deadline_ms = max_deadline_ms.min(*deadline_ms);
        }
        // Until now, another copy could issue these with any lifetime and leave no trace.
        for index in previous_count..count.min(previous_count + REQUEST_GAP_LIMIT) {
            watches.entry(Watch::Request(index)).or_insert(*synced_note_count);
            deadlines_ms.insert(index, max_deadline_ms);
        }
        // Without the banks, this copy may have issued an index long after the record of another.
        for (index, request) in issued_requests.range(previous_count..count) {
            let own_deadline_ms = compute_watch_deadline(request.expiry_seconds * 1000, Duration::ZERO);
            deadlines_ms.entry(*index).and_modify(|deadline_ms| *deadline_ms = own_deadline_ms.max(*deadline_ms));
        }
    }

    /// Applies `entry` if it is the account's registration or one of its deposits.
    pub(crate) fn apply_public_entry(&mut self, entry: &BucketEntry) {
        let Some(note) = self.keys.read_public_note(&entry.output) else { return };
        let event = if note.is_registered { Event::Registration } else { Event::Deposit { amount: note.amount } };
        self.credit_note(entry, note, event);
    }

    /// Applies `entry`, whose payment has `nullifier_prefix`, if it pays the request with `index`.
    pub(crate) fn apply_request_entry(&mut self, index: u32, nullifier_prefix: NullifierPrefix, entry: &BucketEntry) {
        let Some(tag) = self.derive_request_tag(index).match_output(&entry.output.tag) else { return };
        let Some(content) = self.keys.decrypt_payment(&entry.output) else { return };
        self.record_request_count(index + 1, entry.time_ms);
        self.credit_content(entry, content, Some((index, tag)));
        self.state.unrecorded_positions.remove(&entry.position);
        self.state.request_payments.insert((index, nullifier_prefix));
    }

    /// Applies `entry` if it is the change of a payment whose input 0 is the unspent note at `input_position`.
    pub(crate) fn apply_change_entry(&mut self, input_position: u64, entry: &BucketEntry, escrow_key: &EscrowPoint) {
        if self.state.notes.contains_key(&input_position)
            && entry.output.tag == self.keys.derive_change_tag(&self.derive_nullifier(input_position))
            && let Some((record, change)) = ChangeRecord::decrypt(&self.keys, &entry.output)
        {
            let is_own_attempt = |pending: &PendingPayment| {
                pending.instruction.transfer.id == record.transfer.id && pending.salt[..8] == record.salt[..8]
            };
            if !self.state.pending.iter().any(is_own_attempt) {
                self.watch_unknown_requests();
            }
            self.add_due_receipt(record.transfer.id);
            let is_exposed = |position| self.state.exposed_positions.contains(&position);
            if self.state.withdrawal_delay.has_frozen_attempt
                && (is_exposed(input_position) || record.second_input.is_some_and(is_exposed))
            {
                self.state.withdrawal_delay.end_time_ms = entry.time_ms + rand::random_range(WITHDRAWAL_DELAY_MS);
            }
            self.spend_note(input_position);
            self.apply_change(entry, record, change, escrow_key);
        }
    }

    /// Trial-decrypts `entries`, to which nothing on the ledger leads.
    pub(crate) fn apply_scanned_entries(&mut self, entries: &[BucketEntry]) {
        let positions = self.credit_decrypted_entries(entries);
        self.state
            .unrecorded_positions
            .extend(positions.into_iter().filter(|&position| position >= SCANNED_PREFIX_LENGTH));
    }

    /// Trial-decrypts `entries`, to which change records lead.
    pub(crate) fn apply_expected_entries(&mut self, entries: &[BucketEntry]) {
        self.credit_decrypted_entries(entries);
        for entry in entries {
            self.state.expected_positions.remove(&entry.position);
        }
    }

    /// Credits the `entries` that pay the wallet, whatever their tags. Returns the positions of the new unspent notes.
    fn credit_decrypted_entries(&mut self, entries: &[BucketEntry]) -> Vec<u64> {
        let unknown = entries.par_iter().filter(|entry| !self.state.notes.contains_key(&entry.position));
        let decrypted = unknown.filter_map(|entry| Some((entry, self.keys.decrypt_payment(&entry.output)?)));
        let mut positions = Vec::new();
        for (entry, content) in decrypted.collect::<Vec<_>>() {
            self.credit_payment(entry, content);
            positions.extend(self.state.notes.contains_key(&entry.position).then_some(entry.position));
        }
        positions
    }

    /// Credits a payment to which no lookup of a request has led. It may still be the payment of one.
    pub(crate) fn credit_payment(&mut self, entry: &BucketEntry, content: (Note, NoteContent)) {
        self.credit_content(entry, content, self.find_request(&entry.output.tag));
    }

    /// Returns the index and the tag of the request that an output with `output_tag` pays.
    pub(crate) fn find_request(&self, output_tag: &NoteTag) -> Option<(u32, NoteTag)> {
        let mut indexes = (0..self.state.requests.issued_count).rev();
        indexes.find_map(|index| Some((index, self.derive_request_tag(index).match_output(output_tag)?)))
    }

    /// `request` is the index and the tag that the output matches. Its payer may still hold another copy's request.
    fn credit_content(&mut self, entry: &BucketEntry, content: (Note, NoteContent), request: Option<(u32, NoteTag)>) {
        let (note, NoteContent { memo, request_fingerprint: fingerprint, request_nonce: nonce, .. }) = content;
        let request = request.map(|(index, tag)| (index, nonce.map_or(tag, |nonce| nonce.insert_into(tag))));
        let request = request.filter(|(index, tag)| {
            let issued = self.state.issued_requests.get(index).filter(|issued| issued.tag == *tag);
            issued.is_none_or(|issued| issued.matches_payment(note.amount, &memo, fingerprint))
        });
        self.state.received_fingerprints.extend(fingerprint.map(|fingerprint| (entry.reference.sequence, fingerprint)));
        let tag = request.map_or(entry.output.tag, |(_, tag)| tag);
        self.credit_note(entry, note, Event::Received { amount: note.amount, memo, tag });
    }

    fn credit_note(&mut self, entry: &BucketEntry, note: Note, event: Event) {
        let history_entry = HistoryEntry { reference: entry.reference, time_ms: entry.time_ms, event };
        if self.state.history.insert((entry.reference.sequence, true), history_entry).is_none() {
            self.insert_note(entry.position, note);
            // The command that paid the wallet itself has reported that.
            if self.state.history.contains_key(&(entry.reference.sequence, false)) {
                return;
            }
            // The end of a recovery compares the two histories.
            if self.state.recovery.phase == RecoveryPhase::Idle {
                self.state.unreported_entries.insert((entry.reference.sequence, true));
            }
            if !self.state.is_restoring {
                self.state.first_seen_entries.insert(entry.reference.sequence);
            }
        }
    }

    fn insert_note(&mut self, position: u64, note: Note) {
        self.state.expected_positions.remove(&position);
        if self.state.unknown_spent_positions.remove(&position) || (note.amount == Amount::ZERO && !note.is_registered)
        {
            return;
        }
        self.state.notes.insert(position, note);
        if note.is_registered {
            // A restore shows the window in which each lookup starts, and that of a registration points to the account.
            let start = if self.state.is_restoring && self.is_public_note(position) { 0 } else { position };
            self.state.watches.insert(Watch::Change(position), start);
        }
    }

    /// Removes a note that the ledger shows as spent. No pending attempt that spends it can commit any more.
    fn spend_note(&mut self, position: u64) {
        if self.state.notes.remove(&position).is_none() {
            self.state.unknown_spent_positions.insert(position);
            self.state.expected_positions.insert(position);
        }
        self.state.watches.remove(&Watch::Change(position));
        self.state.unrecorded_positions.remove(&position);
        let ended = self.state.pending.extract_if(.., |pending| pending.has_input(position));
        self.state.exposed_positions.extend(ended.flat_map(|pending| pending.list_inputs()));
        self.state.exposed_positions.remove(&position);
    }

    fn apply_change(&mut self, entry: &BucketEntry, record: ChangeRecord, change: Note, escrow_key: &EscrowPoint) {
        if let Some(position) = record.second_input {
            self.spend_note(position);
        }
        self.insert_note(entry.position, change);
        self.record_request_count(record.request_count, entry.time_ms);
        match record.transfer.destination {
            Destination::Split => {
                let shared_point = self.keys.derive_escrow_randomness(&record.salt).derive_shared_point(escrow_key);
                let blinding = EscrowKeystream::derive(&shared_point.to_affine()).get_output_blinding();
                self.insert_note(entry.position + 1, Note { amount: record.transfer.amount, blinding, ..change });
            }
            Destination::Account { recipient, .. } if recipient == change.owner => {
                self.state.expected_positions.insert(entry.position + 1);
            }
            Destination::PageList { ref pages } if pages.is_empty() => {
                self.state.id_aliases.insert(record.transfer.id, true);
            }
            Destination::PageList { ref pages } => {
                self.state.unrecorded_positions.retain(|position| !pages.contains(&(position / PAGE_SIZE)));
                if self.state.is_restoring {
                    self.state.expected_pages.extend(pages);
                }
            }
            _ => {}
        }
        self.record_sent_payment(record.transfer, record.salt, (entry.reference, entry.time_ms), Some(entry.position));
    }

    pub(crate) fn pays_bare_address(&self, instruction: &Instruction) -> bool {
        let Instruction { request, encryption_key, .. } = instruction;
        request.is_none() && encryption_key.is_some_and(|key| key != self.keys.get_address().encryption_key)
    }

    /// Call it before the pending payment with `id` is first recorded as committed.
    fn add_due_receipt(&mut self, id: PaymentId) {
        let mut instructions = self.state.pending.iter().map(|pending| &pending.instruction);
        if !self.state.sent.contains_key(&id)
            && instructions.any(|instruction| instruction.transfer.id == id && self.pays_bare_address(instruction))
        {
            self.state.due_receipts.insert(id);
        }
    }

    pub(crate) fn record_sent_payment(
        &mut self,
        transfer: Transfer,
        salt: Salt,
        (reference, time_ms): (PaymentReference, u64),
        change_position: Option<u64>,
    ) {
        if transfer.is_outgoing() {
            self.add_due_receipt(transfer.id);
            if self.state.recovery.phase == RecoveryPhase::Idle {
                // It has spent all flagged notes, one of which each discarded payment needs.
                self.state.discarded_expiry_ms = None;
            }
            self.state.sent.insert(transfer.id, SentPayment { sequence: reference.sequence, salt, change_position });
            self.state
                .history
                .insert((reference.sequence, false), HistoryEntry { reference, time_ms, event: Event::Sent(transfer) });
        }
    }

    /// Ends the lookups up to the checkpoint with `note_count` and `time_ms`.
    ///
    /// Releases the payments that had expired by then without producing change. They have not committed and never will.
    pub(crate) fn finish_sync(&mut self, note_count: u64, time_ms: u64) {
        let state = &mut self.state;
        let lifetime_ms = self.network.genesis.anchor_lifetime_ms;
        state.is_restoring = false;
        state.restored_note_count = state.restored_note_count.min(note_count);
        let deadlines_ms = &mut state.requests.deadlines_ms;
        for deadline_ms in deadlines_ms.values_mut().filter(|deadline_ms| **deadline_ms == u64::MAX) {
            *deadline_ms = compute_watch_deadline(time_ms, MAX_REQUEST_LIFETIME);
        }
        let is_current = |watches: &BTreeMap<Watch, u64>, watch| watches[&watch] == note_count;
        deadlines_ms.retain(|&index, deadline_ms| {
            *deadline_ms >= time_ms || !is_current(&state.watches, Watch::Request(index))
        });
        state.watches.retain(|watch, _| !matches!(watch, Watch::Request(index) if !deadlines_ms.contains_key(index)));
        state.request_payments.retain(|(index, _)| deadlines_ms.contains_key(index));
        let expired = state.pending.extract_if(.., |pending| {
            pending.is_expired(time_ms, lifetime_ms) && is_current(&state.watches, Watch::Change(pending.inputs.0))
        });
        for pending in expired {
            state.exposed_positions.extend(pending.list_inputs());
            state.expired_payments.extend(Some(pending.instruction.transfer).filter(Transfer::is_outgoing));
        }
        state.withdrawal_delay.has_frozen_attempt &= !state.pending.is_empty() || !state.exposed_positions.is_empty();
        if state.discarded_expiry_ms.is_some_and(|expiry_ms| Some(expiry_ms) <= state.synced_time_ms) {
            state.discarded_expiry_ms = None;
        }
        // The alias of an attempt that has ended would otherwise name a later payment of its request.
        state.id_aliases.retain(|alias, is_recorded| {
            let ids = alias.to_request_range();
            *is_recorded
                || state.pending.iter().any(|pending| ids.contains(&pending.instruction.transfer.id))
                || state.sent.range(ids).next().is_some()
        });
    }

    /// Records that the user has seen the history entry with `key`.
    pub(crate) fn mark_entry_reported(&mut self, key: (Sequence, bool)) {
        self.state.unreported_entries.remove(&key);
        self.state.first_seen_entries.remove(&key.0);
    }

    /// Returns whether the unspent `inputs` must be merged before they pay anyone. Banks can attribute an attempt that
    /// a freeze has interrupted, and would recognize its nullifiers in the payment.
    pub(crate) fn requires_merge(&self, inputs: (u64, Option<u64>)) -> bool {
        let positions = [inputs.0].into_iter().chain(inputs.1);
        let total: u128 = positions.clone().map(|position| self.state.notes[&position].amount).sum();
        u64::try_from(total).is_ok()
            && positions.clone().any(|position| self.state.exposed_positions.contains(&position))
    }

    /// Returns the inputs of a merge of exposed notes, unless no spendable note [requires](Self::requires_merge) one.
    pub(crate) fn select_exposed_inputs(&self) -> Option<(u64, Option<u64>)> {
        let is_exposed = |position: &u64| self.state.exposed_positions.contains(position);
        let notes = self.list_spendable_notes();
        let first = notes.iter().filter(|note| note.is_registered).max_by_key(|note| is_exposed(&note.position))?;
        let second = notes.iter().map(|note| note.position).find(|other| *other != first.position && is_exposed(other));
        Some((first.position, second)).filter(|&inputs| self.requires_merge(inputs))
    }
}
