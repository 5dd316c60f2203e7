//! How the outputs on the ledger change the importer's state. They may arrive in any order, and more than once.

use crate::records::{
    ChangeRecord, Destination, Entry, Event, SentAttempt, derive_change_tag, derive_escrow_randomness,
};
use crate::requests::RequestTags;
use crate::state::{Importer, Watch, is_public_note};
use rayon::prelude::*;
use septet_account::{Keys, Memo, NoteContent, RequestTag};
use septet_crypto::{Amount, EscrowKeystream, EscrowPoint, LedgerId, Note, Nullifier};
use septet_ledger::{NoteTag, view::BucketEntry};
use septet_wallet_network::reads::LookupKey;
use std::collections::HashMap;

/// An importer with the values that it needs to interpret outputs.
pub(crate) struct Discovery<'a> {
    pub importer: &'a mut Importer,
    pub keys: &'a Keys,
    ledger_id: LedgerId,
    pub escrow_key: EscrowPoint,
    request_tags: RequestTags,
    /// The position of each flagged note, by the tag of the change of the payment that has it as input 0.
    change_tags: HashMap<NoteTag, u64>,
}

fn derive_nullifier(keys: &Keys, note: &Note, position: u64) -> Nullifier {
    keys.get_spending_key().derive_nullifier(&note.commit(), position)
}

impl<'a> Discovery<'a> {
    pub fn new(importer: &'a mut Importer, keys: &'a Keys, ledger_id: LedgerId, escrow_key: EscrowPoint) -> Self {
        let flagged = importer.findings.notes.iter().filter(|(_, note)| note.is_registered);
        let change_tags = flagged
            .map(|(&position, note)| (derive_change_tag(keys, &derive_nullifier(keys, note, position)), position))
            .collect();
        Self { importer, keys, ledger_id, escrow_key, request_tags: RequestTags::default(), change_tags }
    }

    /// Returns `None` for the account, whose notes are in its cohort's bucket.
    pub fn derive_lookup_key(&self, watch: Watch) -> Option<LookupKey> {
        match watch {
            Watch::Account => None,
            Watch::Request(index) => Some(LookupKey::Request(self.keys.derive_request_tag(&self.ledger_id, index))),
            Watch::OpenRequest(tag) => Some(LookupKey::Request(RequestTag(tag))),
            Watch::Change(position) => {
                let note = self.importer.findings.notes.get(&position)?;
                Some(LookupKey::Change((&derive_nullifier(self.keys, note, position)).into()))
            }
        }
    }

    /// Applies those of the ascending `entries` that belong to the account, whatever their tags, and returns their positions.
    pub fn apply_entries(&mut self, entries: &[BucketEntry]) -> Vec<u64> {
        let keys = self.keys;
        let payments: Vec<_> = entries.par_iter().map(|entry| keys.decrypt_payment(&entry.output)).collect();
        let mut positions = Vec::new();
        for (entry, payment) in entries.iter().zip(payments) {
            if let Some((note, content)) = payment {
                self.credit_payment(entry, note, content);
            } else if let Some(note) = keys.read_public_note(&entry.output) {
                let event =
                    if note.is_registered { Event::Registration } else { Event::Deposit { amount: note.amount } };
                self.credit_note(entry, note, event);
            } else if let Some(&input_position) = self.change_tags.get(&entry.output.tag)
                && let Some((record, change)) = ChangeRecord::decrypt(keys, &entry.output)
            {
                self.change_tags.remove(&entry.output.tag);
                self.apply_change(input_position, entry, record, change);
            } else if let Some(&note) = self.importer.previous_findings.notes.get(&entry.position)
                && !note.is_registered
                && note.commit() == entry.output.commitment
            {
                // A receipt has opened this note, whose payer has written an invalid ciphertext.
                let event = Event::Received { amount: note.amount, memo: Memo::default(), tag: entry.output.tag };
                self.credit_note(entry, note, event);
            } else {
                continue;
            }
            self.importer.expected_positions.remove(&entry.position);
            positions.push(entry.position);
        }
        positions
    }

    fn credit_payment(&mut self, entry: &BucketEntry, note: Note, content: NoteContent) {
        let NoteContent { memo, request_fingerprint: fingerprint, request_nonce: nonce, .. } = content;
        self.request_tags.extend_tags(self.keys, &self.ledger_id, self.importer.watched_request_count);
        let request = self.request_tags.find_request(&entry.output.tag);
        request.inspect(|&(index, _)| self.importer.record_request_count(index + 1, entry.time_ms));
        let importer = &mut *self.importer;
        let is_new = !importer.findings.entries.contains_key(&(entry.reference.sequence, true));
        if importer.is_closed || (is_new && request.is_none()) {
            importer.deliveries.insert(entry.position, *entry);
        }
        if importer.is_closed || !is_new {
            return;
        }
        // Two copies of a wallet could issue different requests with one tag.
        let name = request.and_then(|(index, tag)| {
            let name = nonce.map_or(tag, |nonce| nonce.insert_into(tag));
            let issued = importer.issued_requests.get(&index).filter(|issued| issued.tag == name);
            issued.is_none_or(|issued| issued.matches_payment(note.amount, &memo, fingerprint)).then_some(name)
        });
        let fingerprints = &mut importer.findings.fingerprints;
        fingerprints.extend(fingerprint.map(|fingerprint| (entry.reference.sequence, fingerprint)));
        let tag = name.unwrap_or(entry.output.tag);
        self.credit_note(entry, note, Event::Received { amount: note.amount, memo, tag });
    }

    /// A wallet file has the entries of its spent notes, but not their positions.
    fn credit_note(&mut self, entry: &BucketEntry, note: Note, event: Event) {
        let (key, entries) = ((entry.reference.sequence, true), &mut self.importer.findings.entries);
        if !self.importer.is_closed && !entries.contains_key(&key) {
            entries.insert(key, Entry { reference: entry.reference, time_ms: entry.time_ms, event });
            self.insert_note(entry.position, note);
        }
    }

    fn insert_note(&mut self, position: u64, note: Note) {
        let importer = &mut *self.importer;
        if importer.unknown_spent_positions.remove(&position) {
            importer.expected_positions.remove(&position);
            importer.findings.spent_notes.insert(position, note);
        } else if note.is_registered {
            importer.findings.notes.insert(position, note);
            self.change_tags
                .insert(derive_change_tag(self.keys, &derive_nullifier(self.keys, &note, position)), position);
            // A restore shows the directory in which each lookup starts, and that of a registration points to the account.
            let is_hidden = importer.is_restoring && is_public_note(&note);
            let start = if is_hidden { position.min(importer.scanned_note_count) } else { position };
            importer.watches.insert(Watch::Change(position), start);
        } else if note.amount != Amount::ZERO {
            importer.findings.notes.insert(position, note);
        }
    }

    fn spend_note(&mut self, position: u64) {
        let importer = &mut *self.importer;
        if let Some(note) = importer.findings.notes.remove(&position) {
            importer.findings.spent_notes.insert(position, note);
        } else {
            importer.unknown_spent_positions.insert(position);
            importer.expected_positions.insert(position);
        }
        importer.watches.remove(&Watch::Change(position));
    }

    fn apply_change(&mut self, input_position: u64, entry: &BucketEntry, record: ChangeRecord, change: Note) {
        let ChangeRecord { salt, second_input, request_count, transfer, .. } = record;
        // The wallet file marks the inputs of all its own attempts.
        if !self.importer.exposed_positions.contains(&input_position) {
            self.importer.start_restore();
        }
        self.spend_note(input_position);
        second_input.inspect(|&position| self.spend_note(position));
        self.insert_note(entry.position, change);
        self.importer.record_request_count(request_count, entry.time_ms);
        match &transfer.destination {
            Destination::Split => {
                let shared_point = derive_escrow_randomness(self.keys, &salt).derive_shared_point(&self.escrow_key);
                let blinding = EscrowKeystream::derive(&shared_point.to_affine()).get_output_blinding();
                self.insert_note(entry.position + 1, Note { amount: transfer.amount, blinding, ..change });
            }
            Destination::Account { recipient, .. } if *recipient == change.owner => {
                self.importer.expected_positions.insert(entry.position + 1);
            }
            Destination::PageList { pages } if pages.is_empty() => _ = self.importer.aliases.insert(transfer.id),
            Destination::PageList { pages } => self.importer.expected_pages.extend(pages),
            _ => {}
        }
        if transfer.is_outgoing() {
            let (reference, findings) = (entry.reference, &mut self.importer.findings);
            let attempt = SentAttempt { sequence: reference.sequence, salt, change_position: Some(entry.position) };
            findings.attempts.insert(transfer.id, attempt);
            let entry = Entry { reference, time_ms: entry.time_ms, event: Event::Sent(transfer) };
            findings.entries.insert((reference.sequence, false), entry);
        }
    }
}
