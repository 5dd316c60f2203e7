//! The durations of a block's stages.

use std::time::{Duration, SystemTime};

use commonware_runtime::Clock;

pub fn record_stage(stage: &'static str, duration: Duration) {
    metrics::histogram!("septet_validator_stage_seconds", "stage" => stage).record(duration);
}

/// Returns zero if `clock` has stepped back before `start_time`.
pub fn get_elapsed_time(clock: &impl Clock, start_time: SystemTime) -> Duration {
    clock.current().duration_since(start_time).unwrap_or_default()
}
