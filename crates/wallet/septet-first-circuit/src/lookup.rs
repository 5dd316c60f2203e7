//! Which tags the importer looks up, and from which positions.

use crate::state::{Importer, Watch};
use septet_api::reads::{MAX_TABLES, get_window, list_directories};
use septet_wallet_network::reads::{KeyMatch, LookupKey, round_start};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Bounds the work that an interruption loses.
const MAX_WINDOWS_PER_STEP: usize = 64;

/// The next step of a lookup of payments' tags.
#[derive(Default)]
pub(crate) struct Lookup {
    pub watches: BTreeMap<LookupKey, Vec<Watch>>,
    /// For each key, the first position at which a note is new.
    pub exact_starts: BTreeMap<LookupKey, u64>,
    /// For each key, an earlier position that banks may learn.
    pub rounded_starts: BTreeMap<LookupKey, u64>,
    pub max_directory_count: usize,
}

impl Importer {
    /// Returns the next step, unless all tags are looked up to `note_count`.
    ///
    /// The previous step ended at `previous_end`. Only a watch that starts before it makes this step start before it,
    /// so the steps end after the last new watch.
    pub(crate) fn plan_lookup(
        &self,
        note_count: u64,
        previous_end: Option<u64>,
        derive_key: impl Fn(Watch) -> Option<LookupKey>,
    ) -> Option<Lookup> {
        let mut lookup = Lookup::default();
        for (&watch, &start) in self.watches.iter().filter(|&(_, &start)| start < note_count) {
            let Some(key) = derive_key(watch) else { continue };
            // An open request can also be a numbered one.
            let start = lookup.exact_starts.get(&key).map_or(start, |&other_start| start.min(other_start));
            let rounded_start = self.round_watch_start(start..note_count);
            let rounded_start = rounded_start.max(previous_end.filter(|&end| end <= start).unwrap_or_default());
            lookup.watches.entry(key).or_default().push(watch);
            lookup.exact_starts.insert(key, start);
            lookup.rounded_starts.insert(key, rounded_start);
        }
        // The next payment that a restore finds is usually near the previous one.
        let first_start = *lookup.exact_starts.values().min()?;
        let is_near = self.is_restoring && Some(first_start) != previous_end;
        Some(Lookup { max_directory_count: if is_near { 1 } else { MAX_TABLES }, ..lookup })
    }

    /// Removes the `matches` of `lookup` that the importer reads next, and returns them.
    ///
    /// Given time, a bank can find another nullifier with a payment's prefix, so the importer reads no match that
    /// repeats the prefix of a true one.
    pub(crate) fn take_next_matches(
        &self,
        lookup: &Lookup,
        matches: &mut Vec<KeyMatch>,
        note_count: u64,
    ) -> Vec<KeyMatch> {
        matches.retain(|KeyMatch { key, nullifier_prefix, .. }| {
            let watch = lookup.watches[key][0];
            self.watches.contains_key(&watch) && !self.request_payments.contains(&(watch, *nullifier_prefix))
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
    pub(crate) fn advance_watches(&mut self, lookup: &Lookup, end: u64) {
        for watch in lookup.watches.values().flatten() {
            self.watches.entry(*watch).and_modify(|start| *start = end.max(*start));
        }
    }

    /// Returns the start that banks may learn of a lookup at `positions`.
    fn round_watch_start(&self, Range { start, end }: Range<u64>) -> u64 {
        if self.is_restoring {
            // A restore continues from one of the account's notes, whose window must not show.
            list_directories(start..end).next().map_or(start, |directory| directory.start)
        } else {
            // A watch that is newer than the previous sync starts at one of the account's notes too.
            round_start(start.min(self.synced_note_count)..end).start
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use septet_api::reads::WINDOW_SIZE;

    use septet_account::RequestTag;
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
        let mut importer =
            Importer { watches: watches.map(|watch| (watch, 0)).into(), is_restoring: true, ..Importer::default() };
        let lookup = importer.plan_lookup(note_count, None, derive_key).unwrap();
        let keys = watches.map(|watch| derive_key(watch).unwrap());
        let create_matches = |position| keys.map(|key| KeyMatch { position, key, nullifier_prefix: PREFIX });
        let mut matches = [5, 9, 50_000].map(create_matches).concat();
        assert_eq!(importer.take_next_matches(&lookup, &mut matches, note_count), create_matches(5));
        assert_eq!(importer.take_next_matches(&lookup, &mut matches, note_count), create_matches(9));
        importer.watches.remove(&Watch::Change(0));
        importer.request_payments.insert((Watch::Request(0), PREFIX));
        assert_eq!(importer.take_next_matches(&lookup, &mut matches, note_count), []);

        let create_match = |index| KeyMatch {
            position: u64::from(index) * WINDOW_SIZE / 2,
            key: keys[0],
            nullifier_prefix: NullifierPrefix([index; 5]),
        };
        let mut matches = (0..132).map(create_match).collect();
        let counts = [(); 3].map(|()| importer.take_next_matches(&lookup, &mut matches, note_count).len());
        assert_eq!(counts, [128, 4, 0]);
    }

    proptest! {
        #[test]
        fn searches_no_directory_twice(
            note_count in prop_oneof![1u64..1 << 22, 1u64..1 << 31],
            fractions in prop::collection::vec(0.0..1.0f64, 1..5),
            is_restoring: bool,
        ) {
            let starts = fractions.iter().map(|fraction| (fraction * note_count as f64) as u64);
            let watches: BTreeMap<_, _> = (0..).map(Watch::Request).zip(starts).collect();
            let synced_note_count = *watches.values().min().unwrap();
            let mut importer = Importer { watches, synced_note_count, is_restoring, ..Importer::default() };
            let (mut previous_end, mut searched_starts) = (None, BTreeSet::new());
            while let Some(lookup) = importer.plan_lookup(note_count, previous_end, derive_key) {
                let start = *lookup.rounded_starts.values().min().unwrap();
                for directory in list_directories(start..note_count).take(lookup.max_directory_count) {
                    prop_assert!(searched_starts.insert(directory.start), "{:?} is searched again", directory);
                    previous_end = Some(directory.end);
                }
                importer.advance_watches(&lookup, previous_end.unwrap());
            }
            let mut expected = list_directories(synced_note_count..note_count);
            prop_assert!(expected.all(|directory| searched_starts.contains(&directory.start)));
        }
    }
}
