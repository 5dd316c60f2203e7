//! Measures the time since a poll, including a suspend of the machine, during which the monotonic clock stops.

use std::time::{Duration, Instant, SystemTime};

/// A reading of both local clocks.
#[derive(Clone, Copy)]
pub struct LocalTime {
    instant: Instant,
    time_of_day: SystemTime,
}

impl LocalTime {
    pub fn now() -> Self {
        Self { instant: Instant::now(), time_of_day: SystemTime::now() }
    }

    /// Returns the end of an operation that started at `self`. Any suspend since that start counts as following it.
    pub fn advance_to(self, end: Self) -> Self {
        Self { instant: end.instant, time_of_day: self.time_of_day + (end.instant - self.instant) }
    }

    /// Returns the larger of the clocks' advances. A step of the time of day can thus extend a request, but not shorten it.
    pub fn measure_duration(self, end: Self) -> Duration {
        (end.instant - self.instant).max(end.time_of_day.duration_since(self.time_of_day).unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_a_suspend_during_or_after_a_poll() {
        let (start, hour) = (LocalTime::now(), Duration::from_hours(1));
        let create_time = |seconds, step_hours: u32| {
            let elapsed = Duration::from_secs(seconds);
            LocalTime {
                instant: start.instant + elapsed,
                time_of_day: start.time_of_day + elapsed + hour * step_hours - hour,
            }
        };
        // The second argument is 1 without a step, and 0 after a step back.
        for (poll_step_hours, step_hours, expected_seconds) in [(1, 1, 3), (1, 2, 3_603), (2, 2, 3_603), (1, 0, 3)] {
            let poll_end = start.advance_to(create_time(2, poll_step_hours));
            assert_eq!(poll_end.measure_duration(create_time(5, step_hours)).as_secs(), expected_seconds);
        }
    }
}
