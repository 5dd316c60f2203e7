//! The interval between two invalidations of all proofs, which grows during a run of freezes under rule versions 2 to 4.

use borsh::{BorshDeserialize, BorshSerialize};

/// The longest interval, as a multiple of the genesis's `freeze_interval_ms`. A wallet that learns of a freeze only
/// when its proof is complete needs twice its proving time.
const MAX_INTERVAL_FACTOR: u64 = 8;

/// Blocks that invalidated all proofs, each less than the longest interval after the previous one.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct FreezeRun {
    first_time_ms: u64,
    last_time_ms: u64,
}

impl FreezeRun {
    /// Returns the run that an invalidation at `time_ms` continues or starts.
    pub fn extend(run: Option<Self>, time_ms: u64, base_interval_ms: u64) -> Self {
        let run = run.filter(|run| time_ms - run.last_time_ms < MAX_INTERVAL_FACTOR * base_interval_ms);
        Self { first_time_ms: run.map_or(time_ms, |run| run.first_time_ms), last_time_ms: time_ms }
    }

    /// Returns the interval after the last invalidation: half the run's duration, within its limits.
    ///
    /// The longest interval ends the run. However freezes are timed, one therefore starts within 24 base intervals.
    pub fn get_interval_ms(self, base_interval_ms: u64) -> u64 {
        ((self.last_time_ms - self.first_time_ms) / 2).clamp(base_interval_ms, MAX_INTERVAL_FACTOR * base_interval_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    const BASE_INTERVAL_MS: u64 = 3_000;

    proptest! {
        #[test]
        fn leaves_the_longest_interval_however_freezes_are_timed(delays_ms in prop::array::uniform32(0..22_000_u64)) {
            let mut run = FreezeRun::extend(None, 0, BASE_INTERVAL_MS);
            for delay_ms in delays_ms {
                let gap_ms = delay_ms.max(run.get_interval_ms(BASE_INTERVAL_MS));
                if gap_ms >= 24_000 {
                    return Ok(());
                }
                run = FreezeRun::extend(Some(run), run.last_time_ms + gap_ms, BASE_INTERVAL_MS);
                prop_assert!(run.last_time_ms < 72_000);
            }
            prop_assert!(false, "no gap has 24 s");
        }
    }
}
