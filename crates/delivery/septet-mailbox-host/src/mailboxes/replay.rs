//! Accepts each request of an owner once, in bounded memory.

use std::collections::BTreeSet;

use septet_mailbox::{Refusal, RefusalCode};

const MAX_AGE_MS: u64 = 60_000;
/// How far a request's time may be ahead of the host's.
const MAX_LEAD_MS: u64 = 5_000;
const MAX_REQUEST_COUNT: usize = 1 << 21;

pub struct ReplayFilter {
    /// The filter knows every accepted request with at least this time, and refuses all earlier ones.
    min_time_ms: u64,
    requests: BTreeSet<(u64, [u8; 16])>,
}

impl ReplayFilter {
    /// Returns the filter of a process that starts at `time_ms`. It refuses all that an earlier process has accepted.
    pub fn new(time_ms: u64) -> Self {
        Self { min_time_ms: time_ms + MAX_LEAD_MS + 1, requests: BTreeSet::new() }
    }

    /// Returns whether the request is new, or refuses it if the filter cannot tell.
    pub fn record_request(&mut self, time_ms: u64, nonce: [u8; 16], host_time_ms: u64) -> Result<bool, Refusal> {
        self.min_time_ms = self.min_time_ms.max(host_time_ms.saturating_sub(MAX_AGE_MS));
        while let Some(&(oldest_ms, _)) = self.requests.first()
            && (oldest_ms < self.min_time_ms || self.requests.len() >= MAX_REQUEST_COUNT)
        {
            self.requests.pop_first();
            self.min_time_ms = self.min_time_ms.max(oldest_ms + 1);
        }
        // The range is never empty, even if the host's clock has been set back.
        let accepted = self.min_time_ms..=self.min_time_ms.max(host_time_ms + MAX_LEAD_MS);
        if !accepted.contains(&time_ms) {
            let message =
                format!("the request has time_ms {time_ms}, expected {} to {}", accepted.start(), accepted.end());
            let time_ms = Some(self.min_time_ms.max(host_time_ms));
            return Err(Refusal { time_ms, ..Refusal::new(RefusalCode::StaleRequest, message) });
        }
        Ok(self.requests.insert((time_ms, nonce)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: u64 = 1_000_000;

    fn get_offered_time(result: Result<bool, Refusal>) -> u64 {
        result.unwrap_err().time_ms.unwrap()
    }

    #[test]
    fn accepts_a_request_once_at_any_time_and_across_a_restart() {
        let (mut filter, time_ms) = (ReplayFilter::new(0), START_MS + MAX_LEAD_MS);
        assert_eq!(get_offered_time(filter.record_request(time_ms + 1, [1; 16], START_MS)), START_MS);
        assert_eq!(filter.record_request(time_ms, [1; 16], START_MS), Ok(true));
        assert_eq!(filter.record_request(time_ms, [2; 16], START_MS), Ok(true));
        for delay_ms in [0, MAX_AGE_MS + MAX_LEAD_MS, 2 * MAX_AGE_MS, 0] {
            assert_ne!(filter.record_request(time_ms, [1; 16], START_MS + delay_ms), Ok(true));
            assert_ne!(
                ReplayFilter::new(START_MS + delay_ms).record_request(time_ms, [1; 16], START_MS + delay_ms),
                Ok(true)
            );
        }
        assert!(filter.requests.is_empty());
    }

    #[test]
    fn accepts_the_offered_time_after_a_start_and_after_a_clock_step() {
        for host_time_ms in [START_MS, START_MS + 10 * MAX_AGE_MS, 0] {
            let mut filter = ReplayFilter::new(START_MS);
            let time_ms = get_offered_time(filter.record_request(1, [1; 16], host_time_ms));
            assert_eq!(filter.record_request(time_ms, [1; 16], host_time_ms + 1), Ok(true));
        }
    }
}
