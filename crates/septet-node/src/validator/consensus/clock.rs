//! The clock of the consensus engine.
//!
//! The engine's timeouts are constants, so this clock adapts them by changing its own rate. It runs slower while
//! views take long, which is timeout backoff, and it stops while the ledger is idle, so that a leader can wait for a
//! batch without losing its view.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_runtime::Clock;
use septet_crypto::{BANK_COUNT, MAX_FAULTY_BANKS};
use septet_link::{Watched, run_with_timeout};

/// Interval between the blocks of an idle ledger.
pub const IDLE_BLOCK_INTERVAL: Duration = Duration::from_secs(1);
/// Time within which a view must be certified, at a dilation of 1.
pub const VIEW_TIMEOUT: Duration = Duration::from_millis(200);
/// Ratio of the view timeout to the observed view duration. It must be small, because the backlog of two wasted turns
/// lengthens the next honest view, and that view sets the length of the next wasted turns.
const TIMEOUT_MARGIN: f64 = 2.0;
/// Bounds the interval between vote retransmissions, and with it the time to resume after an outage.
const MAX_DILATION: f64 = 30.0;

/// A monotonic clock that runs `dilation` times slower than real time, and stops while the ledger is idle.
pub struct EngineClock<E> {
    real_clock: E,
    state: Watched<ClockState>,
}

impl<E: Clock> EngineClock<E> {
    pub fn new(real_clock: E) -> Arc<Self> {
        Arc::new(Self { state: Watched::new(ClockState::new(real_clock.current())), real_clock })
    }

    /// Returns the engine's time.
    pub fn get_time(&self) -> SystemTime {
        self.read_state(|state| state.engine_time)
    }

    /// Returns the real time until an idle ledger needs its next block.
    pub fn get_remaining_idle_time(&self) -> Duration {
        self.read_state(|state| state.remaining_idle_time)
    }

    /// Sets whether anything awaits finalization. The clock never stops while `has_work` is true.
    pub fn set_has_work(&self, has_work: bool) {
        if self.read_state(|state| state.has_work != has_work) {
            self.state.update(|state| state.has_work = has_work);
        }
    }

    /// Records that `view` (an epoch and a view number) has ended, with a block if `has_block` is true.
    ///
    /// Returns false if that was known.
    pub fn record_view_end(&self, view: (u64, u64), has_block: bool) -> bool {
        let (is_new, dilation) = self.state.update(|state| {
            state.advance_to(self.real_clock.current());
            (state.record_view_end(view, has_block), state.dilation)
        });
        metrics::gauge!("septet_consensus_view_timeout_seconds").set(VIEW_TIMEOUT.mul_f64(dilation));
        is_new
    }

    /// Advances the engine's time by `duration` at once.
    pub fn skip_time(&self, duration: Duration) {
        self.state.update(|state| state.engine_time += duration);
    }

    /// Waits until the engine's time reaches `deadline`.
    pub async fn sleep_until(self: Arc<Self>, deadline: SystemTime) {
        while let Some((delay, rate)) =
            self.read_state(|state| Some((state.compute_delay(deadline)?, state.get_rate())))
        {
            let change = self
                .state
                .wait_until(|state| (state.get_rate() != rate || state.engine_time >= deadline).then_some(()));
            run_with_timeout(&self.real_clock, delay, change).await;
        }
    }

    fn read_state<T>(&self, read: impl FnOnce(&ClockState) -> T) -> T {
        let mut state = self.state.lock();
        state.advance_to(self.real_clock.current());
        read(&state)
    }
}

struct ClockState {
    real_time: SystemTime,
    engine_time: SystemTime,
    dilation: f64,
    has_work: bool,
    remaining_idle_time: Duration,
    last_ended_view: (u64, u64),
    /// Real time for which the clock has run in the current view.
    view_duration: Duration,
    recent_view_durations: VecDeque<Duration>,
}

impl ClockState {
    fn new(real_time: SystemTime) -> Self {
        Self {
            real_time,
            engine_time: real_time,
            dilation: 1.0,
            has_work: false,
            remaining_idle_time: Duration::ZERO,
            last_ended_view: (0, 0),
            view_duration: Duration::ZERO,
            recent_view_durations: [Duration::ZERO; BANK_COUNT].into(),
        }
    }

    fn get_rate(&self) -> (bool, f64) {
        (self.has_work, self.dilation)
    }

    /// A backward step of the real clock counts as no elapsed time.
    fn advance_to(&mut self, real_time: SystemTime) {
        let elapsed = real_time.duration_since(self.real_time).unwrap_or_default();
        let running_time = if self.has_work { elapsed } else { elapsed.saturating_sub(self.remaining_idle_time) };
        self.real_time = real_time;
        self.remaining_idle_time = self.remaining_idle_time.saturating_sub(elapsed);
        self.view_duration += running_time;
        self.engine_time += running_time.div_f64(self.dilation);
    }

    /// Returns the real time until `deadline` at the current rate, or `None` if `deadline` has passed.
    fn compute_delay(&self, deadline: SystemTime) -> Option<Duration> {
        let remaining = deadline.duration_since(self.engine_time).ok().filter(|remaining| !remaining.is_zero())?;
        let idle_time = if self.has_work { Duration::ZERO } else { self.remaining_idle_time };
        Some(idle_time + remaining.mul_f64(self.dilation))
    }

    /// Derives the dilation from the third longest of the last seven views, which two leaders cannot lengthen. Three
    /// long views at most double it, so that a view that spans an outage does not slow the recovery.
    fn record_view_end(&mut self, view: (u64, u64), has_block: bool) -> bool {
        if view <= self.last_ended_view {
            return false;
        }
        self.last_ended_view = view;
        if has_block {
            self.remaining_idle_time = IDLE_BLOCK_INTERVAL;
        }
        let max_duration = VIEW_TIMEOUT.mul_f64(2.0 * self.dilation / TIMEOUT_MARGIN);
        self.recent_view_durations.pop_front();
        self.recent_view_durations.push_back(std::mem::take(&mut self.view_duration).min(max_duration));
        let mut durations = Vec::from(self.recent_view_durations.clone());
        durations.sort_unstable();
        let ratio = durations[BANK_COUNT - 1 - MAX_FAULTY_BANKS].div_duration_f64(VIEW_TIMEOUT);
        self.dilation = (ratio * TIMEOUT_MARGIN).clamp(1.0, MAX_DILATION);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_views(state: &mut ClockState, durations_ms: &[u64]) {
        state.has_work = true;
        for &duration_ms in durations_ms {
            state.advance_to(state.real_time + Duration::from_millis(duration_ms));
            state.record_view_end((0, state.last_ended_view.1 + 1), true);
        }
    }

    #[test]
    fn ignores_two_slow_leaders() {
        let mut state = ClockState::new(SystemTime::UNIX_EPOCH);
        run_views(&mut state, &[30, 30, 30, 30, 30, 9_000, 9_000].repeat(3));
        assert_eq!(state.dilation, 1.0);
    }

    #[test]
    fn converges_when_wasted_turns_lengthen_the_next_view() {
        let mut state = ClockState::new(SystemTime::UNIX_EPOCH);
        run_views(&mut state, &[60_000; 9]);
        for _ in 0..10 {
            let timeout_ms = VIEW_TIMEOUT.mul_f64(state.dilation).as_millis() as u64;
            run_views(&mut state, &[timeout_ms, timeout_ms, 30 + timeout_ms / 4, 30, 30, 30, 30]);
        }
        assert_eq!(state.dilation, 1.0);
    }

    #[test]
    fn backs_off_after_three_timeouts_and_recovers() {
        let mut state = ClockState::new(SystemTime::UNIX_EPOCH);
        run_views(&mut state, &[200; 3]);
        assert_eq!(state.compute_delay(state.engine_time + VIEW_TIMEOUT), Some(Duration::from_millis(400)));
        run_views(&mut state, &[60_000; 12]);
        assert_eq!(state.dilation, MAX_DILATION);
        run_views(&mut state, &[30; 5]);
        assert_eq!(state.dilation, 1.0);
    }

    #[test]
    fn stops_for_at_most_one_idle_interval() {
        let mut state = ClockState::new(SystemTime::UNIX_EPOCH);
        state.record_view_end((0, 1), true);
        state.advance_to(SystemTime::UNIX_EPOCH + Duration::from_millis(900));
        assert_eq!(state.engine_time, SystemTime::UNIX_EPOCH);
        state.advance_to(SystemTime::UNIX_EPOCH + Duration::from_millis(1_250));
        assert_eq!(state.engine_time, SystemTime::UNIX_EPOCH + Duration::from_millis(250));
    }

    #[test]
    fn keeps_running_after_backward_step() {
        let start = SystemTime::UNIX_EPOCH + Duration::from_secs(3_600);
        let mut state = ClockState::new(start);
        state.advance_to(SystemTime::UNIX_EPOCH);
        state.advance_to(SystemTime::UNIX_EPOCH + Duration::from_millis(5));
        assert_eq!(state.engine_time, start + Duration::from_millis(5));
    }
}
