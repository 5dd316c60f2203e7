//! The delays before a request is repeated.

use septet_api::ErrorCode;
use std::time::Duration;

/// The first and the longest delay before a bank is asked again.
const REPEAT_DELAYS: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(1)];
/// The first and the longest mean delay while three banks, and so an honest one, are busy.
const BACKOFF_DELAYS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(4)];

/// Returns the delay before a bank's next attempt, given the delay before its last one.
pub(crate) fn increase_repeat_delay(delay: Duration) -> Duration {
    (delay * 2).clamp(REPEAT_DELAYS[0], REPEAT_DELAYS[1])
}

/// Returns whether `code` counts toward a backoff. `not_certified` does not, since it usually ends with the next block.
pub(crate) fn is_busy(code: ErrorCode) -> bool {
    matches!(code, ErrorCode::Overloaded | ErrorCode::Pending | ErrorCode::Unavailable)
}

/// The mean of the next delay of an exponential backoff with jitter.
pub(crate) struct Backoff(Duration);

impl Default for Backoff {
    fn default() -> Self {
        Self(BACKOFF_DELAYS[0])
    }
}

impl Backoff {
    pub fn draw_delay(&mut self) -> Duration {
        let delay = self.0.mul_f64(rand::random_range(0.5..1.5));
        self.0 = (self.0 * 2).min(BACKOFF_DELAYS[1]);
        delay
    }
}
