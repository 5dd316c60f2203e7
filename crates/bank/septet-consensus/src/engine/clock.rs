//! The clock of the consensus engine.
//!
//! The engine's timeouts are constants, so this clock adapts them by changing its own rate. It runs slower while
//! views take long, which is timeout backoff, and it stops while the ledger is idle, so that a leader can wait for a
//! batch without losing its view.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_runtime::Clock;
use septet_link::{Watched, run_with_timeout};

use super::backoff::{Backoff, MIN_VIEW_TIMEOUT};

/// Interval between the blocks of an idle ledger.
pub const IDLE_BLOCK_INTERVAL: Duration = Duration::from_secs(1);
/// The validator reads the clock more often than this, so a longer difference is a step of the clock or a pause.
const MAX_CLOCK_STEP: Duration = Duration::from_secs(1);

/// A monotonic clock on which the view timeout takes [`MIN_VIEW_TIMEOUT`], and which stops while the ledger is idle.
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

    /// Returns the real time since this clock was created. It never decreases.
    pub fn get_uptime(&self) -> Duration {
        self.read_state(|state| state.uptime)
    }

    /// Returns `duration` multiplied by the factor by which the timeouts have grown.
    pub fn scale_duration(&self, duration: Duration) -> Duration {
        duration.mul_f64(self.state.lock().compute_dilation())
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

    /// Returns the real time within which a block must be finalized.
    pub fn get_view_timeout(&self) -> Duration {
        self.state.lock().backoff.compute_timeout()
    }

    /// Returns the part of the view timeout that the measured delays of the network and the log explain.
    pub fn get_min_timeout(&self) -> Duration {
        self.state.lock().backoff.get_min_timeout()
    }

    /// Records that a view has ended with a block.
    pub fn restart_idle_time(&self) {
        let mut state = self.state.lock_silently();
        state.advance_to(self.real_clock.current());
        state.remaining_idle_time = IDLE_BLOCK_INTERVAL;
    }

    /// Applies `change`. A new timeout also applies to the rest of the current view.
    pub fn update_backoff(&self, change: impl FnOnce(&mut Backoff)) {
        let timeout = self.state.update(|state| {
            state.advance_to(self.real_clock.current());
            change(&mut state.backoff);
            state.backoff.compute_timeout()
        });
        metrics::gauge!("septet_consensus_view_timeout_seconds").set(timeout);
    }

    /// Advances the engine's time so far that its current view times out.
    pub fn skip_view_timeout(&self) {
        self.state.update(|state| state.engine_time += MIN_VIEW_TIMEOUT);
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
        let mut state = self.state.lock_silently();
        state.advance_to(self.real_clock.current());
        read(&state)
    }
}

struct ClockState {
    real_time: SystemTime,
    engine_time: SystemTime,
    backoff: Backoff,
    has_work: bool,
    remaining_idle_time: Duration,
    uptime: Duration,
}

impl ClockState {
    fn new(real_time: SystemTime) -> Self {
        Self {
            real_time,
            engine_time: real_time,
            backoff: Backoff::default(),
            has_work: false,
            remaining_idle_time: Duration::ZERO,
            uptime: Duration::ZERO,
        }
    }

    /// Returns the ratio of real time to the engine's time.
    fn compute_dilation(&self) -> f64 {
        self.backoff.compute_timeout().div_duration_f64(MIN_VIEW_TIMEOUT)
    }

    fn get_rate(&self) -> (bool, f64) {
        (self.has_work, self.compute_dilation())
    }

    /// A backward step of the real clock counts as no elapsed time, and a forward step as [`MAX_CLOCK_STEP`].
    fn advance_to(&mut self, real_time: SystemTime) {
        let elapsed = real_time.duration_since(self.real_time).unwrap_or_default().min(MAX_CLOCK_STEP);
        let running_time = if self.has_work { elapsed } else { elapsed.saturating_sub(self.remaining_idle_time) };
        self.real_time = real_time;
        self.remaining_idle_time = self.remaining_idle_time.saturating_sub(elapsed);
        self.uptime += elapsed;
        self.engine_time += running_time.div_f64(self.compute_dilation());
    }

    /// Returns the real time until `deadline` at the current rate, or `None` if `deadline` has passed.
    fn compute_delay(&self, deadline: SystemTime) -> Option<Duration> {
        let remaining = deadline.duration_since(self.engine_time).ok().filter(|remaining| !remaining.is_zero())?;
        let idle_time = if self.has_work { Duration::ZERO } else { self.remaining_idle_time };
        Some(idle_time + remaining.mul_f64(self.compute_dilation()))
    }
}

#[cfg(test)]
mod tests {
    use septet_crypto::BankId;

    use super::{super::TermOutcome, *};

    #[test]
    fn stretches_delays_to_the_view_timeout() {
        let mut state = ClockState::new(SystemTime::UNIX_EPOCH);
        for &leader in &BankId::ALL[..3] {
            state.backoff.record_term(leader, TermOutcome::Failed { last_view_duration: MIN_VIEW_TIMEOUT });
        }
        assert_eq!(state.compute_delay(state.engine_time + MIN_VIEW_TIMEOUT), Some(Duration::from_millis(300)));
    }

    #[test]
    fn stops_for_at_most_one_idle_interval() {
        let mut state = ClockState::new(SystemTime::UNIX_EPOCH);
        state.remaining_idle_time = IDLE_BLOCK_INTERVAL;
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
