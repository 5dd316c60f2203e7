//! The anchors under which payments can still be proved.

use crate::{Anchor, Rejection};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::NoteRoot;
use std::{collections::VecDeque, io, sync::Arc};

/// Block time between two anchors of an idle ledger, and between any two under rule version 1.
pub const ANCHOR_INTERVAL_MS: u64 = 1_000;
/// Least block time between two anchors from rule version 2 on. A note is spendable from the next anchor.
pub const MIN_ANCHOR_INTERVAL_MS: u64 = 100;
/// A new anchor copies at most two chunks of this length. All others are shared with the previous state.
const CHUNK_LENGTH: usize = 64;

/// The times and roots of recent anchors, oldest first. The encoding has them as one list.
#[derive(Clone, Debug)]
pub(super) struct Anchors {
    lifetime_ms: u64,
    /// No chunk is empty.
    chunks: VecDeque<Arc<[(u64, NoteRoot)]>>,
}

impl BorshSerialize for Anchors {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.lifetime_ms, Vec::from_iter(self.chunks.iter().flat_map(|chunk| chunk.iter()))).serialize(writer)
    }
}

impl BorshDeserialize for Anchors {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (lifetime_ms, anchors) = <(u64, Vec<(u64, NoteRoot)>)>::deserialize_reader(reader)?;
        Ok(Self { lifetime_ms, chunks: anchors.chunks(CHUNK_LENGTH).map(Arc::from).collect() })
    }
}

impl Anchors {
    pub fn new(lifetime_ms: u64) -> Self {
        Self { lifetime_ms, chunks: VecDeque::new() }
    }

    pub fn push(&mut self, anchor: &Anchor) {
        while let Some(oldest) = self.chunks.pop_front() {
            let expired_count = oldest.partition_point(|&(time_ms, _)| self.is_expired(time_ms, anchor.time_ms));
            if expired_count < oldest.len() {
                self.chunks.push_front(if expired_count == 0 { oldest } else { oldest[expired_count..].into() });
                break;
            }
        }
        let entry = (anchor.time_ms, anchor.root);
        match self.chunks.back_mut().filter(|newest| newest.len() < CHUNK_LENGTH) {
            Some(newest) => *newest = newest.iter().copied().chain([entry]).collect(),
            None => self.chunks.push_back([entry].into()),
        }
    }

    /// An anchor is live while block time is less than its time plus the lifetime.
    pub fn check_anchor(&self, anchor_time_ms: u64, root: NoteRoot, block_time_ms: u64) -> Result<(), Rejection> {
        if self.is_expired(anchor_time_ms, block_time_ms) {
            return Err(Rejection::ExpiredAnchor);
        }
        let chunk_count = self.chunks.partition_point(|chunk| chunk[0].0 <= anchor_time_ms);
        let chunk = &self.chunks[chunk_count.checked_sub(1).ok_or(Rejection::UnknownAnchor)?];
        chunk.binary_search(&(anchor_time_ms, root)).map(drop).map_err(|_| Rejection::UnknownAnchor)
    }

    fn is_expired(&self, anchor_time_ms: u64, block_time_ms: u64) -> bool {
        block_time_ms.saturating_sub(anchor_time_ms) >= self.lifetime_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_crypto::{decode, encode};

    #[test]
    fn shares_all_but_two_chunks_with_the_previous_state_and_matches_a_list() {
        let create_root = |time_ms: u64| NoteRoot(time_ms.into());
        let (lifetime_ms, mut expected) = (1_000, Vec::new());
        let mut anchors = Anchors::new(lifetime_ms);
        for time_ms in (2..1_500).chain(2_300..2_500).chain(9_000..9_010).step_by(2) {
            let previous = anchors.clone();
            anchors.push(&Anchor { time_ms, root: create_root(time_ms), note_count: 0 });
            let is_copied = |chunk: &&Arc<_>| !previous.chunks.iter().any(|other| Arc::ptr_eq(chunk, other));
            assert!(
                anchors.chunks.iter().filter(is_copied).map(|chunk| chunk.len()).sum::<usize>() <= 2 * CHUNK_LENGTH
            );

            expected.retain(|&(old_time_ms, _)| old_time_ms + lifetime_ms > time_ms);
            expected.push((time_ms, create_root(time_ms)));
            assert_eq!(encode(&anchors), encode(&(lifetime_ms, &expected)));
            if time_ms.is_multiple_of(300) {
                anchors = decode(&encode(&anchors)).unwrap();
            }
            for &(anchor_time_ms, root) in &expected {
                assert_eq!(anchors.check_anchor(anchor_time_ms, root, time_ms), Ok(()));
                assert_eq!(anchors.check_anchor(anchor_time_ms - 1, root, time_ms), Err(Rejection::UnknownAnchor));
            }
        }
    }
}
