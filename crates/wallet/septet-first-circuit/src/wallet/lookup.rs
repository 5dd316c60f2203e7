//! Which tags a wallet looks up, and from which positions.

use crate::reads::{KeyMatch, LookupKey, round_start};
use crate::state::{State, Watch};
use septet_api::reads::{MAX_TABLES, get_window, list_directories};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A first sync covers at least this many positions, which is 47 minutes at 3,000 payments/s.
const MIN_FIRST_SYNC_POSITIONS: u64 = 1 << 24;
/// The notes of one step are read concurrently, so their delays overlap.
const MAX_WINDOWS_PER_STEP: usize = 64;

/// The tags that one operation looks up. A restore looks up all of them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Scope {
    /// The change of the pending payments.
    PendingChange,
    /// Also the change tags of unspent notes, which show whether another copy of the wallet has spent them.
    AllChange,
    /// All tags.
    Sync,
}

/// The next step of a lookup of payments' tags.
#[derive(Default)]
pub(super) struct Lookup {
    pub watches: BTreeMap<LookupKey, Watch>,
    /// For each key, the first position at which a note is new.
    pub exact_starts: BTreeMap<LookupKey, u64>,
    /// For each key, an earlier position that banks may learn.
    pub rounded_starts: BTreeMap<LookupKey, u64>,
    pub max_directory_count: usize,
}

impl State {
    /// Returns the position from which the sync that ends at `note_count` looks for the traces of other copies.
    pub(crate) fn get_sync_start(&self, note_count: u64) -> u64 {
        if self.synced_time_ms.is_some() {
            return self.synced_note_count;
        }
        // The oldest note is the registration, whose position would point to the account.
        let age = self.notes.keys().next().map_or(0, |&position| note_count.saturating_sub(position));
        note_count.saturating_sub(age.max(MIN_FIRST_SYNC_POSITIONS).next_power_of_two())
    }

    /// Returns the number of outputs below `note_count` that can have a change record which the wallet has not read.
    pub(super) fn count_remaining_outputs(&self, note_count: u64) -> u64 {
        let starts = self.watches.range(Watch::Change(0)..=Watch::Change(u64::MAX)).map(|(_, &start)| start);
        note_count.saturating_sub(starts.min().unwrap_or_default())
    }

    /// Returns the next step for the tags of `scope`, unless all are looked up to `note_count`.
    ///
    /// The previous step ended at `previous_end`. Only a watch that starts before it makes this step start before it,
    /// so the steps end after the last new watch.
    pub(super) fn plan_lookup(
        &self,
        scope: Scope,
        note_count: u64,
        previous_end: Option<u64>,
        derive_key: impl Fn(Watch) -> Option<LookupKey>,
    ) -> Option<Lookup> {
        let mut lookup = Lookup::default();
        for (&watch, &start) in &self.watches {
            if start >= note_count || !self.is_in_scope(scope, watch) {
                continue;
            }
            let Some(key) = derive_key(watch) else { continue };
            let rounded_start = self.round_watch_start(scope, start..note_count);
            let rounded_start = rounded_start.max(previous_end.filter(|&end| end <= start).unwrap_or_default());
            lookup.watches.insert(key, watch);
            lookup.exact_starts.insert(key, start);
            lookup.rounded_starts.insert(key, rounded_start);
        }
        // The next payment that a restore finds is usually near the previous one.
        let first_start = *lookup.exact_starts.values().min()?;
        let is_near = self.is_restoring && Some(first_start) != previous_end;
        Some(Lookup { max_directory_count: if is_near { 1 } else { MAX_TABLES }, ..lookup })
    }

    /// Removes the `matches` of `lookup` that the wallet reads next, and returns them.
    ///
    /// They are in at most [`MAX_WINDOWS_PER_STEP`] windows, so that an interruption loses little. Given time, a bank can find
    /// another nullifier with a payment's prefix, so the wallet reads no match that repeats the prefix of a true one.
    pub(super) fn take_next_matches(
        &self,
        lookup: &Lookup,
        matches: &mut Vec<KeyMatch>,
        note_count: u64,
    ) -> Vec<KeyMatch> {
        matches.retain(|KeyMatch { key, nullifier_prefix, .. }| match lookup.watches[key] {
            Watch::Request(index) => !self.request_payments.contains(&(index, *nullifier_prefix)),
            watch => self.watches.contains_key(&watch),
        });
        let (mut window_starts, mut taken_payments) = (BTreeSet::new(), BTreeSet::new());
        let next_matches = matches.extract_if(.., |&mut KeyMatch { position, key, nullifier_prefix }| {
            taken_payments.insert((key, nullifier_prefix)) && {
                window_starts.insert(get_window(position, note_count).start);
                window_starts.len() <= MAX_WINDOWS_PER_STEP
            }
        });
        next_matches.collect()
    }

    /// Records that the notes of `lookup` before position `end` are applied.
    pub(super) fn advance_watches(&mut self, lookup: &Lookup, end: u64) {
        for watch in lookup.watches.values() {
            self.watches.entry(*watch).and_modify(|start| *start = end.max(*start));
        }
    }

    /// Returns the start that banks may learn of a lookup at `positions`.
    fn round_watch_start(&self, scope: Scope, Range { start, end }: Range<u64>) -> u64 {
        if self.is_restoring {
            // A restore continues from one of the wallet's notes, whose window must not show.
            list_directories(start..end).next().map_or(start, |directory| directory.start)
        } else if scope == Scope::Sync {
            // A watch that is newer than the previous sync starts at one of the wallet's payments, which must not show.
            round_start(start.min(self.get_sync_start(end))..end).start
        } else {
            round_start(start..end).start
        }
    }

    pub(super) fn is_in_scope(&self, scope: Scope, watch: Watch) -> bool {
        match (scope, watch) {
            _ if self.is_restoring => true,
            (Scope::Sync, _) | (Scope::AllChange, Watch::Change(_)) => true,
            (Scope::PendingChange, Watch::Change(position)) => self.is_pending_input(position),
            _ => false,
        }
    }

    fn is_pending_input(&self, position: u64) -> bool {
        self.pending.iter().any(|pending| pending.inputs.0 == position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use septet_api::reads::WINDOW_SIZE;

    use crate::RequestTag;
    use septet_ledger::view::NullifierPrefix;

    const PREFIX: NullifierPrefix = NullifierPrefix([u8::MAX; 5]);

    fn derive_key(watch: Watch) -> Option<LookupKey> {
        match watch {
            Watch::Request(index) => Some(LookupKey::Request(RequestTag::from_secret(&[index as u8; 12]))),
            _ => Some(LookupKey::Change(PREFIX)),
        }
    }

    #[test]
    fn reads_few_windows_at_once_and_no_copy_of_a_found_payment() {
        let (note_count, watches) = (100 * WINDOW_SIZE, [Watch::Request(0), Watch::Change(0)]);
        let mut state =
            State { watches: watches.map(|watch| (watch, 0)).into(), is_restoring: true, ..State::default() };
        let lookup = state.plan_lookup(Scope::Sync, note_count, None, derive_key).unwrap();
        let keys = watches.map(|watch| derive_key(watch).unwrap());
        let create_matches = |position| keys.map(|key| KeyMatch { position, key, nullifier_prefix: PREFIX });
        let mut matches = [5, 9, 50_000].map(create_matches).concat();
        assert_eq!(state.take_next_matches(&lookup, &mut matches, note_count), create_matches(5));
        assert_eq!(state.take_next_matches(&lookup, &mut matches, note_count), create_matches(9));
        state.watches.remove(&Watch::Change(0));
        state.request_payments.insert((0, PREFIX));
        assert_eq!(state.take_next_matches(&lookup, &mut matches, note_count), []);

        let create_match = |index| KeyMatch {
            position: u64::from(index) * WINDOW_SIZE / 2,
            key: keys[0],
            nullifier_prefix: NullifierPrefix([index; 5]),
        };
        let mut matches = (0..132).map(create_match).collect();
        let counts = [(); 3].map(|()| state.take_next_matches(&lookup, &mut matches, note_count).len());
        assert_eq!(counts, [128, 4, 0]);
    }

    proptest! {
        #[test]
        fn searches_no_directory_twice(
            note_count in prop_oneof![1u64..1 << 22, 1u64..1 << 31],
            fractions in prop::collection::vec(0.0..1.0f64, 1..5),
            is_restoring: bool,
            synced_time_ms: Option<u64>,
        ) {
            let starts = fractions.iter().map(|fraction| (fraction * note_count as f64) as u64);
            let watches: BTreeMap<_, _> = (0..).map(Watch::Request).zip(starts).collect();
            let synced_note_count = *watches.values().min().unwrap();
            let mut state = State { watches, synced_note_count, synced_time_ms, is_restoring, ..State::default() };
            let (mut previous_end, mut searched_starts) = (None, BTreeSet::new());
            while let Some(lookup) = state.plan_lookup(Scope::Sync, note_count, previous_end, derive_key) {
                let start = *lookup.rounded_starts.values().min().unwrap();
                for directory in list_directories(start..note_count).take(lookup.max_directory_count) {
                    prop_assert!(searched_starts.insert(directory.start), "{:?} is searched again", directory);
                    previous_end = Some(directory.end);
                }
                state.advance_watches(&lookup, previous_end.unwrap());
            }
            let mut expected = list_directories(synced_note_count..note_count);
            prop_assert!(expected.all(|directory| searched_starts.contains(&directory.start)));
        }
    }
}
