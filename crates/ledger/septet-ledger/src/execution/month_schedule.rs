//! The public monthly keys, and the anchors to which each applies.

use crate::{compute_month, compute_month_start_ms};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{EscrowPoint, Month, MonthKey};
use std::io;

/// The public key of one month.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ScheduledMonth {
    /// The month.
    pub month: Month,
    /// The least time of an anchor that has this month. It is after the month's start if the key was late.
    pub first_anchor_time_ms: u64,
    /// The key. The encoding omits its multiples.
    #[borsh(serialize_with = "serialize_key", deserialize_with = "deserialize_key")]
    pub key: MonthKey,
}

fn serialize_key(key: &MonthKey, writer: &mut impl io::Write) -> io::Result<()> {
    key.get_public_key().serialize(writer)
}

fn deserialize_key(reader: &mut impl io::Read) -> io::Result<MonthKey> {
    EscrowPoint::deserialize_reader(reader).map(MonthKey::new)
}

/// Every generated monthly key, in ascending order of both month and time. An element never changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MonthSchedule(Vec<ScheduledMonth>);

impl MonthSchedule {
    /// Returns the months that have a key, oldest first.
    pub fn get_months(&self) -> &[ScheduledMonth] {
        &self.0
    }

    /// Returns the month and the key of the anchor at `anchor_time_ms`, unless that anchor precedes the first key.
    ///
    /// Once the anchor exists, every later schedule gives the same result.
    pub fn find_month_key(&self, anchor_time_ms: u64) -> Option<(Month, &MonthKey)> {
        let started_count = self.0.partition_point(|scheduled| scheduled.first_anchor_time_ms <= anchor_time_ms);
        self.0[..started_count].last().map(|scheduled| (scheduled.month, &scheduled.key))
    }

    /// Returns the key of `month`, if it has one.
    pub fn get_key(&self, month: Month) -> Option<&MonthKey> {
        self.0.binary_search_by_key(&month, |scheduled| scheduled.month).ok().map(|index| &self.0[index].key)
    }

    /// Returns the number of keys for the month of `time_ms` and later months.
    pub fn count_remaining_keys(&self, time_ms: u64) -> usize {
        let current_month = compute_month(time_ms);
        self.0.len() - self.0.partition_point(|scheduled| scheduled.month < current_month)
    }

    /// Adds the key of a month after all others. No anchor up to `newest_anchor_time_ms` changes its month.
    pub(super) fn add_key(&mut self, month: Month, public_key: EscrowPoint, newest_anchor_time_ms: u64) {
        let first_anchor_time_ms = compute_month_start_ms(month).max(newest_anchor_time_ms + 1);
        self.0.push(ScheduledMonth { month, first_anchor_time_ms, key: MonthKey::new(public_key) });
    }
}
