//! The windows that the read of a note names. Banks learn only that the note is in one of them.
//!
//! Banks can fill a window with payments of their own, which hide nothing from them. A cover is therefore measured in
//! ledger time.

use super::{Rows, Selection, decode_row};
use crate::{Banks, Result};
use septet_api::reads::{Table, WINDOW_SIZE, get_window};
use septet_ledger::view::BucketEntry;
use std::{ops::Range, time::Duration};
use tokio::time::timeout;

/// At 3,000 payments/s of others, 10,200 commit within this time.
const MIN_COVER_MS: u64 = 3_400;
/// The ledger is divided into aligned groups of this many positions, and each group into covers. A whole group has
/// 10,000 of those 3,000 payments/s up to a total of 49,000/s.
const GROUP_SIZE: u64 = 16 * WINDOW_SIZE;
/// Every bank of a read scans its whole cover, so a longer range of lookups is not read in full.
const MAX_RANGE_SIZE: u64 = 32 * WINDOW_SIZE;
/// The time that a bank may need to load one entry.
const BOUNDARY_ALLOWANCE: Duration = Duration::from_millis(10);
/// A read of paths waits for the times of the boundaries for the wallet's timeout divided by this: 2.5 s by default.
const BOUNDARY_TIMEOUT_DIVISOR: u32 = 8;

/// Returns `lookup_start` if the notes that lookups have found from there up to `note_count` are read from every
/// window of that range. Banks see the range anyway, so such reads show nothing about the positions of the notes.
pub fn select_cover_start(lookup_start: u64, note_count: u64) -> Option<u64> {
    (note_count - lookup_start <= MAX_RANGE_SIZE).then_some(lookup_start)
}

/// Lists the windows of `cover`, which consists of whole windows among `note_count` notes.
pub fn list_windows(cover: &Range<u64>, note_count: u64) -> Vec<Range<u64>> {
    let get_next = |window: &Range<u64>| (window.end < cover.end).then(|| get_window(window.end, note_count));
    std::iter::successors(Some(get_window(cover.start, note_count)), get_next).collect()
}

/// Returns the group of `position`. The last full group includes the notes that fill no group yet.
fn get_group(position: u64, note_count: u64) -> Range<u64> {
    let last_start = (note_count / GROUP_SIZE).saturating_sub(1) * GROUP_SIZE;
    let start = position / GROUP_SIZE * GROUP_SIZE;
    if start < last_start { start..start + GROUP_SIZE } else { last_start..note_count }
}

/// Divides the `windows` of a group into covers of at least `min_duration_ms`, or returns the group if it is shorter.
///
/// `times_ms` has the time of the first note of each window, and then that of the group's last note. The notes of a
/// test network's base state have none, and count as arbitrarily far apart.
fn divide_group(windows: &[Range<u64>], times_ms: &[Option<u64>], min_duration_ms: u64) -> Vec<Range<u64>> {
    let is_long_enough = |first_index: usize, end_index: usize| {
        let times_ms = times_ms[first_index].zip(times_ms[end_index]);
        times_ms.is_none_or(|(start_ms, end_ms)| end_ms.saturating_sub(start_ms) >= min_duration_ms)
    };
    let (mut covers, mut first_index) = (Vec::new(), 0);
    for end_index in 1..=windows.len() {
        if end_index == windows.len()
            || (is_long_enough(first_index, end_index) && is_long_enough(end_index, windows.len()))
        {
            covers.push(windows[first_index].start..windows[end_index - 1].end);
            first_index = end_index;
        }
    }
    covers
}

impl Banks {
    /// Returns the ascending covers of the ascending `positions` among `note_count` notes. Banks see their groups.
    pub async fn fetch_covers(&self, positions: &[u64], note_count: u64) -> Result<Vec<Range<u64>>> {
        let mut covers = Vec::new();
        for positions in positions.chunk_by(|&position, next| get_group(position, note_count).contains(next)) {
            let group_covers = self.fetch_group_covers(get_group(positions[0], note_count), note_count).await?;
            let has_note = |cover: &Range<u64>| positions.iter().any(|position| cover.contains(position));
            covers.extend(group_covers.into_iter().filter(has_note));
        }
        Ok(covers)
    }

    /// Like [`Self::fetch_covers`], but returns the whole groups unless the banks send the times of their boundaries
    /// promptly. Those times can need an archive, and a payment must not wait for one.
    ///
    /// Banks see the groups in either case, and a group hides a position at least as well as any of its covers.
    pub(super) async fn fetch_covers_or_groups(&self, positions: &[u64], note_count: u64) -> Vec<Range<u64>> {
        let covers = timeout(self.get_timeout() / BOUNDARY_TIMEOUT_DIVISOR, self.fetch_covers(positions, note_count));
        covers.await.ok().and_then(Result::ok).unwrap_or_else(|| {
            let mut groups = Vec::from_iter(positions.iter().map(|&position| get_group(position, note_count)));
            groups.dedup();
            groups
        })
    }

    async fn fetch_group_covers(&self, group: Range<u64>, note_count: u64) -> Result<Vec<Range<u64>>> {
        let windows = list_windows(&group, note_count);
        if windows.len() == 1 {
            return Ok(windows);
        }
        let select_entry = |position| {
            Selection::for_single_row(Table::Outputs { positions: position..position + 1 }, BOUNDARY_ALLOWANCE)
        };
        let boundaries = windows.iter().map(|window| window.start).chain([group.end - 1]);
        let decode_time =
            |_, rows: Rows| Ok(decode_row::<Vec<BucketEntry>>(&rows.rows[0])?.pop().map(|entry| entry.time_ms));
        let times_ms = self.read_tables(&Vec::from_iter(boundaries.map(select_entry)), decode_time).await?;
        // Faulty leaders can move the time of each end by the skew limit.
        Ok(divide_group(&windows, &times_ms, MIN_COVER_MS + 2 * self.get_max_clock_skew_ms()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    /// Returns the covers of the group of `position`, if note `n` commits at `get_time_ms(n)`.
    fn list_covers(position: u64, note_count: u64, get_time_ms: impl Fn(u64) -> u64) -> Vec<Range<u64>> {
        let group = get_group(position, note_count);
        let windows = list_windows(&group, note_count);
        let boundaries = windows.iter().map(|window| window.start).chain([group.end - 1]);
        divide_group(&windows, &Vec::from_iter(boundaries.map(|position| Some(get_time_ms(position)))), MIN_COVER_MS)
    }

    /// Two banks fill the ledger from 3,000 payments/s up to `total_rate`.
    #[test]
    fn covers_enough_payments_of_others() {
        for total_rate in [3_000, 8_000, 30_000, 49_000] {
            for (position, note_count) in [(0, 1 << 30), (GROUP_SIZE, 2 * GROUP_SIZE + 21_000), (0, 2 * GROUP_SIZE - 1)]
            {
                for cover in list_covers(position, note_count, |position| position * 500 / total_rate) {
                    let payment_count = (cover.end - cover.start) / 2 * 3_000 / total_rate;
                    assert!(
                        payment_count >= 10_000,
                        "{cover:?} has {payment_count} payments of others at {total_rate}/s"
                    );
                }
            }
        }
    }

    #[test]
    fn covers_one_window_on_a_slow_ledger() {
        assert_eq!(list_covers(0, 1 << 30, |position| position), list_windows(&(0..GROUP_SIZE), 1 << 30));
    }

    proptest! {
        #[test]
        fn divides_a_group_into_whole_windows(
            note_count in 1..4 * GROUP_SIZE,
            fraction in 0.0..1.0f64,
            durations_ms in prop::collection::vec(0..5_000u64, 64),
        ) {
            let position = (fraction * note_count as f64) as u64;
            let get_time_ms = |position| durations_ms[..(position / WINDOW_SIZE) as usize].iter().sum::<u64>();
            let (group, covers) = (get_group(position, note_count), list_covers(position, note_count, get_time_ms));
            let windows = Vec::from_iter(covers.iter().flat_map(|cover| list_windows(cover, note_count)));
            prop_assert_eq!(windows, list_windows(&group, note_count));
            prop_assert_eq!(covers.iter().filter(|cover| cover.contains(&position)).count(), 1);
            for cover in covers.iter().filter(|&cover| *cover != group) {
                prop_assert!(get_time_ms(cover.end.min(group.end - 1)) >= get_time_ms(cover.start) + MIN_COVER_MS);
            }
        }
    }
}
