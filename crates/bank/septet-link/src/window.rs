//! Limits the unacknowledged bytes of one priority, so that they form no long queue below the process.
//!
//! TCP accepts megabytes into its socket buffer and fills the queue of the slowest router. An urgent message would wait
//! behind both, even on another connection. As in LEDBAT (RFC 6817), the window therefore shrinks while the round trip
//! exceeds its minimum by more than a target, and a priority with a lower target yields to one with a higher target.

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};

use crate::frame::{MAX_FRAGMENT_SIZE, MIN_FRAGMENT_SIZE};

/// A receiver acknowledges once it has this many new bytes, so a smaller window could remain full forever.
pub(crate) const ACKNOWLEDGEMENT_THRESHOLD: usize = MIN_FRAGMENT_SIZE;
const MIN_SIZE: usize = 2 * ACKNOWLEDGEMENT_THRESHOLD;
/// A window grows to this size even if it is not used.
const INITIAL_SIZE: usize = 32 << 10;
const MAX_SIZE: usize = 64 << 20;
/// The growth per round trip near the target, which makes the windows of connections with one bottleneck converge.
const ADDITIVE_INCREASE: usize = 1 << 10;
/// A delay that outlasts this many reductions has another cause, such as a longer route, and becomes the new minimum.
const MAX_LATE_ROUND_COUNT: u32 = 12;
/// Otherwise the connections of one bottleneck could raise each other's minimum, and with it the queue, in every second.
const MIN_REBASE_INTERVAL: Duration = Duration::from_secs(30);

struct SentRecord {
    /// The number of bytes that were sent up to the end of the record.
    end_offset: u64,
    time: SystemTime,
}

pub(crate) struct Window {
    /// The queueing delay that the window may cause.
    target_delay: Duration,
    /// The time for which a higher delay must last to become the new minimum.
    rebase_delay: Duration,
    size: usize,
    sent_count: u64,
    acknowledged_count: u64,
    records: VecDeque<SentRecord>,
    min_round_trip: Duration,
    /// The size changes once per round, which ends with the acknowledgement of a byte beyond this offset.
    round_end_offset: u64,
    /// The lowest sample of this round. A process that was briefly descheduled raises only some samples.
    round_trip: Duration,
    /// The most unacknowledged bytes in this round.
    peak_usage: usize,
    /// The time and the number of the consecutive rounds above the target.
    late_rounds: Option<(SystemTime, u32)>,
    /// The time and the result of the last rebase. For [`MIN_REBASE_INTERVAL`], the minimum can rise only to that result.
    last_rebase: Option<(SystemTime, Duration)>,
}

impl Window {
    pub fn new(target_delay: Duration, rebase_delay: Duration) -> Self {
        Self {
            target_delay,
            rebase_delay,
            size: INITIAL_SIZE,
            sent_count: 0,
            acknowledged_count: 0,
            records: VecDeque::new(),
            min_round_trip: Duration::MAX,
            round_end_offset: 0,
            round_trip: Duration::MAX,
            peak_usage: 0,
            late_rounds: None,
            last_rebase: None,
        }
    }

    /// Returns the size of the next fragment, or `None` if the window is full.
    pub fn get_fragment_size(&self) -> Option<usize> {
        (self.count_unacknowledged() < self.size).then(|| (self.size / 4).clamp(MIN_FRAGMENT_SIZE, MAX_FRAGMENT_SIZE))
    }

    /// Returns whether an acknowledgement is overdue, which shows a queue a round earlier than the window's size does.
    pub fn is_overdue(&self, now: SystemTime) -> bool {
        let due_offset = self.acknowledged_count + ACKNOWLEDGEMENT_THRESHOLD as u64;
        let record = self.records.iter().find(|record| record.end_offset >= due_offset);
        let age = record.and_then(|record| now.duration_since(record.time).ok());
        age.is_some_and(|age| age > self.min_round_trip.saturating_add(2 * self.target_delay))
    }

    pub fn record_fragment(&mut self, size: usize, now: SystemTime) {
        self.sent_count += size as u64;
        self.records.push_back(SentRecord { end_offset: self.sent_count, time: now });
        self.peak_usage = self.peak_usage.max(self.count_unacknowledged());
    }

    /// Records that the peer has received `byte_count` bytes in total. Returns false unless a new record ends there.
    pub fn acknowledge_bytes(&mut self, byte_count: u64, now: SystemTime) -> bool {
        let last = std::iter::from_fn(|| self.records.pop_front_if(|record| record.end_offset <= byte_count)).last();
        let Some(record) = last.filter(|record| record.end_offset == byte_count) else { return false };
        self.acknowledged_count = byte_count;
        // The clock can step back.
        let Ok(round_trip) = now.duration_since(record.time) else { return true };
        self.round_trip = self.round_trip.min(round_trip);
        if byte_count > self.round_end_offset {
            self.update_min_round_trip(now);
            self.adjust_size();
            self.round_end_offset = self.sent_count;
            self.round_trip = Duration::MAX;
            self.peak_usage = self.count_unacknowledged();
        }
        true
    }

    fn update_min_round_trip(&mut self, now: SystemTime) {
        self.min_round_trip = self.min_round_trip.min(self.round_trip);
        let is_late = self.round_trip > self.min_round_trip + self.target_delay;
        let (start_time, round_count) = self.late_rounds.take().unwrap_or((now, 0));
        let has_elapsed = |time: SystemTime, duration| !(time..time + duration).contains(&now);
        if is_late && round_count >= MAX_LATE_ROUND_COUNT && has_elapsed(start_time, self.rebase_delay) {
            let recent_rebase = self.last_rebase.filter(|&(time, _)| !has_elapsed(time, MIN_REBASE_INTERVAL));
            let (time, max_round_trip) = recent_rebase.unwrap_or((now, self.round_trip));
            self.last_rebase = Some((time, max_round_trip));
            self.min_round_trip = self.round_trip.min(max_round_trip);
        } else if is_late {
            self.late_rounds = Some((start_time, round_count.saturating_add(1)));
        }
    }

    fn adjust_size(&mut self) {
        let delay = self.round_trip - self.min_round_trip;
        // On a full link, this factor would bring the delay to its target.
        let factor = (self.min_round_trip + self.target_delay).div_duration_f64(self.round_trip);
        let size = if delay > self.target_delay {
            (self.size as f64 * factor.clamp(0.25, 0.875)) as usize
        } else if self.size >= INITIAL_SIZE.max(4 * self.peak_usage) {
            self.size
        } else if delay < self.target_delay / 4 {
            2 * self.size
        } else {
            (self.size as f64 * factor.min(3.0).midpoint(1.0)) as usize + ADDITIVE_INCREASE
        };
        self.size = size.clamp(MIN_SIZE, MAX_SIZE);
    }

    fn count_unacknowledged(&self) -> usize {
        (self.sent_count - self.acknowledged_count) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Priority;

    const DURATION_MS: u64 = 20_000;
    /// Until this time, each window sends one small fragment.
    const IDLE_MS: u64 = 100;

    /// Sends through one FIFO queue with a window for each of `priorities`, which then always has data.
    ///
    /// Returns each window's share of the capacity, and the longest queueing delay in ms, during the second half.
    fn simulate_link(priorities: &[Priority], bytes_per_ms: u64, get_delay_ms: fn(u64) -> u64) -> (Vec<f64>, u64) {
        let to_time = |time_ms| SystemTime::UNIX_EPOCH + Duration::from_millis(time_ms);
        let mut windows = Vec::from_iter(priorities.iter().filter_map(|priority| priority.create_window()));
        let (mut in_flight, mut queue_end) = (VecDeque::<(u64, usize, u64)>::new(), 0);
        let (mut shares, mut max_delay_ms) = (vec![0.0; windows.len()], 0);
        for now_ms in 0..DURATION_MS {
            while let Some((_, index, byte_count)) = in_flight.pop_front_if(|(time_ms, ..)| *time_ms <= now_ms) {
                assert!(windows[index].acknowledge_bytes(byte_count, to_time(now_ms)));
            }
            for (index, window) in windows.iter_mut().enumerate() {
                while let Some(size) = window.get_fragment_size()
                    && (now_ms >= IDLE_MS || window.sent_count == 0)
                {
                    let size = if now_ms < IDLE_MS { 500 } else { size };
                    window.record_fragment(size, to_time(now_ms));
                    queue_end = queue_end.max(now_ms * bytes_per_ms) + size as u64;
                    in_flight.push_back((queue_end / bytes_per_ms + get_delay_ms(now_ms), index, window.sent_count));
                    if now_ms >= DURATION_MS / 2 {
                        shares[index] += size as f64 / (bytes_per_ms * DURATION_MS / 2) as f64;
                        max_delay_ms = max_delay_ms.max(queue_end / bytes_per_ms - now_ms);
                    }
                }
            }
        }
        (shares, max_delay_ms)
    }

    #[test]
    fn fills_a_shared_link_with_a_short_queue() {
        for bytes_per_ms in [500, 5_000, 125_000] {
            let (shares, max_delay_ms) = simulate_link(&[Priority::Normal; 6], bytes_per_ms, |_| 30);
            assert!(shares.iter().sum::<f64>() > 0.97, "shares {shares:?} at {bytes_per_ms} bytes/ms");
            assert!(max_delay_ms < 200, "max_delay_ms {max_delay_ms} at {bytes_per_ms} bytes/ms");
        }
    }

    #[test]
    fn gives_a_full_link_to_the_higher_priority() {
        let (shares, _) = simulate_link(&[Priority::CatchUp, Priority::Normal], 5_000, |_| 30);
        assert!(shares[1] > 0.9, "shares {shares:?}");
        assert!(simulate_link(&[Priority::CatchUp], 5_000, |_| 30).0[0] > 0.97);
    }

    #[test]
    fn recovers_after_the_route_becomes_longer() {
        let (shares, _) = simulate_link(&[Priority::Normal], 5_000, |now_ms| if now_ms < 2_000 { 30 } else { 200 });
        assert!(shares[0] > 0.97, "shares {shares:?}");
    }

    #[test]
    fn recovers_each_time_that_a_longer_route_returns() {
        let get_delay_ms = |now_ms| if now_ms < 1_000 || (5_000..6_000).contains(&now_ms) { 30 } else { 130 };
        let (shares, _) = simulate_link(&[Priority::Normal], 5_000, get_delay_ms);
        assert!(shares[0] > 0.97, "shares {shares:?}");
    }

    #[test]
    fn rejects_an_acknowledgement_of_no_new_record() {
        for byte_count in [0, 5, 11] {
            let mut window = Window::new(Duration::ZERO, Duration::ZERO);
            window.record_fragment(10, SystemTime::UNIX_EPOCH);
            assert!(!window.acknowledge_bytes(byte_count, SystemTime::UNIX_EPOCH));
        }
    }
}
