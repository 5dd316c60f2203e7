//! Sets of positions in the note tree.

use borsh::{BorshDeserialize, BorshSerialize};
use std::ops::Range;

/// A set with more ranges gains the positions between the two closest ones.
const MAX_RANGE_COUNT: usize = 16;

/// Ascending ranges, of which none is empty and no two touch.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct RangeSet(Vec<Range<u64>>);

impl FromIterator<Range<u64>> for RangeSet {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        let mut ranges = Vec::from_iter(ranges.into_iter().filter(|range| !range.is_empty()));
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|next, range| (next.start <= range.end).then(|| range.end = range.end.max(next.end)).is_some());
        while ranges.len() > MAX_RANGE_COUNT
            && let Some(index) = (1..ranges.len()).min_by_key(|&index| ranges[index].start - ranges[index - 1].end)
        {
            ranges[index - 1].end = ranges.remove(index).end;
        }
        Self(ranges)
    }
}

impl From<Range<u64>> for RangeSet {
    fn from(range: Range<u64>) -> Self {
        Self::from_iter([range])
    }
}

impl RangeSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn list_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().cloned()
    }

    pub fn count_positions(&self) -> u64 {
        self.list_ranges().map(|range| range.end.saturating_sub(range.start)).fold(0, u64::saturating_add)
    }

    pub fn union(&self, other: &Self) -> Self {
        self.list_ranges().chain(other.list_ranges()).collect()
    }

    pub fn intersection(&self, other: &Self) -> Self {
        let intersect_range = |left: Range<u64>| {
            other.list_ranges().map(move |right| left.start.max(right.start)..left.end.min(right.end))
        };
        self.list_ranges().flat_map(intersect_range).collect()
    }

    /// Returns the set with all positions from `start` on.
    pub fn with_tail(&self, start: u64) -> Self {
        self.union(&(start..u64::MAX).into())
    }

    pub fn remove_range(&mut self, range: &Range<u64>) {
        *self = self.intersection(&Self::from_iter([0..range.start, range.end..u64::MAX]));
    }
}
