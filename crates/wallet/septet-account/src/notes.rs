//! The notes that the account has not absorbed yet.

use crate::records::{IndexKey, WorkingKey, WorkingValue};
use crate::step::Step;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Amount, Note};
use septet_ledger::Sequence;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct UnspentNote {
    pub note: Note,
    /// Banks have seen its nullifier, so only an operation that pays nothing may absorb it.
    pub is_exposed: bool,
    /// The time of its block, or that of its import or revival.
    pub time_ms: u64,
}

/// What the wallet knows of a position. Either fact can be learned first.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct PositionUse {
    /// The note, once it is credited.
    pub note: Option<Note>,
    /// The received payment that has credited it. An imported note and one between subaccounts have none.
    pub sequence: Option<Sequence>,
    pub is_spent: bool,
    pub is_spent_in_first_circuit: bool,
}

impl PositionUse {
    pub fn read(step: &mut Step, position: u64) -> Self {
        step.read_index(IndexKey::Position(position)).unwrap_or_default()
    }
}

/// The unspent notes by position. One that an attempt has reserved is in neither of the two sets.
#[derive(Default)]
pub(crate) struct Notes {
    notes: BTreeMap<u64, UnspentNote>,
    /// The notes that any operation may absorb, by amount and position.
    free: BTreeSet<(Amount, u64)>,
    /// The flagged and the exposed notes, which are absorbed at once.
    urgent: BTreeSet<u64>,
    total: u128,
    flagged_count: usize,
}

impl crate::Account {
    /// Lists those of [`Self::list_witness_positions`] that are of notes, and not of states.
    pub fn list_note_positions(&self) -> impl Iterator<Item = u64> {
        self.notes.list_positions(0)
    }
}

impl Notes {
    pub fn get_total(&self) -> u128 {
        self.total
    }

    pub fn count_notes(&self) -> usize {
        self.notes.len()
    }

    /// While this holds, an old copy of the wallet can pay with the first circuit.
    pub fn has_flagged_note(&self) -> bool {
        self.flagged_count > 0
    }

    pub fn get_note(&self, position: u64) -> Option<&UnspentNote> {
        self.notes.get(&position)
    }

    pub fn list_positions(&self, first_position: u64) -> impl Iterator<Item = u64> {
        self.notes.range(first_position..).map(|(&position, _)| position)
    }

    /// Lists amounts and positions in ascending order.
    pub fn list_free(&self) -> impl DoubleEndedIterator<Item = (Amount, u64)> + ExactSizeIterator {
        self.free.iter().copied()
    }

    pub fn list_urgent(&self) -> impl ExactSizeIterator<Item = (Amount, u64)> {
        self.urgent.iter().map(|position| (self.notes[position].note.amount, *position))
    }

    pub fn load_note(&mut self, position: u64, unspent: UnspentNote) {
        self.notes.insert(position, unspent);
        self.total += u128::from(unspent.note.amount);
        self.flagged_count += usize::from(unspent.note.is_registered);
        self.add_unreserved(position, unspent);
    }

    /// Credits `position` once. The note stays out if its spend is already known.
    pub fn credit_note(&mut self, step: &mut Step, position: u64, unspent: UnspentNote, sequence: Option<Sequence>) {
        let known = PositionUse::read(step, position);
        if known.note.is_none() {
            step.write_index(
                IndexKey::Position(position),
                &PositionUse { note: Some(unspent.note), sequence, ..known },
            );
            if !known.is_spent {
                self.add_note(step, position, unspent);
            }
        }
    }

    /// Undoes a lost spend, and returns whether the wallet now has the note.
    pub fn revive_note(&mut self, step: &mut Step, position: u64) -> bool {
        let PositionUse { note, sequence, is_spent, .. } = PositionUse::read(step, position);
        step.write_index(IndexKey::Position(position), &PositionUse { note, sequence, ..Default::default() });
        note.filter(|_| is_spent).inspect(|&note| {
            self.add_note(step, position, UnspentNote { note, is_exposed: true, time_ms: step.time_ms })
        });
        self.notes.contains_key(&position)
    }

    /// Ignores an empty note, with which anyone could make the wallet compute proofs for nothing.
    fn add_note(&mut self, step: &mut Step, position: u64, unspent: UnspentNote) {
        if unspent.note.amount.0 > 0 || unspent.note.is_registered {
            step.write_working(WorkingValue::Note(position, unspent));
            self.load_note(position, unspent);
        }
    }

    /// Records that the note at `position` is spent, and returns whether it has been credited.
    pub fn spend_note(&mut self, step: &mut Step, position: u64, is_spent_in_first_circuit: bool) -> bool {
        let known = PositionUse::read(step, position);
        step.write_index(
            IndexKey::Position(position),
            &PositionUse { is_spent: true, is_spent_in_first_circuit, ..known },
        );
        self.reserve_note(position);
        if let Some(UnspentNote { note, .. }) = self.notes.remove(&position) {
            self.total -= u128::from(note.amount);
            self.flagged_count -= usize::from(note.is_registered);
            step.delete_working(WorkingKey::Note(position));
        }
        known.note.is_some()
    }

    pub fn reserve_note(&mut self, position: u64) {
        self.urgent.remove(&position);
        if let Some(UnspentNote { note, .. }) = self.notes.get(&position) {
            self.free.remove(&(note.amount, position));
        }
    }

    /// Ends the reservation of a note, if it is still unspent. `is_exposed` tells whether its attempt was submitted.
    pub fn release_note(&mut self, step: &mut Step, position: u64, is_exposed: bool) {
        let Some(unspent) = self.notes.get_mut(&position) else { return };
        if is_exposed {
            unspent.is_exposed = true;
            step.write_working(WorkingValue::Note(position, *unspent));
        }
        let unspent = *unspent;
        self.add_unreserved(position, unspent);
    }

    fn add_unreserved(&mut self, position: u64, UnspentNote { note, is_exposed, .. }: UnspentNote) {
        if is_exposed || note.is_registered {
            self.urgent.insert(position);
        } else {
            self.free.insert((note.amount, position));
        }
    }
}
