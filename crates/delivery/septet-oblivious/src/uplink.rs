//! Estimates until when a slow link is sending the client's requests. The socket accepts them all at once, so the client
//! cannot observe that, and would take its own queue for silent servers and lengthen it with copies.

use std::time::Duration;

use tokio::time::Instant;

use crate::{ObliviousClient, message::REQUEST_SIZES};

/// The upload of the slowest supported link, which is 24 kbit/s.
const MIN_BYTES_PER_SECOND: f64 = 3_000.0;
/// A link is fast if the smallest request and its response take less. At 64 kbit/s, that request alone takes longer.
const MIN_SLOW_LATENCY: Duration = Duration::from_millis(250);
/// The usual size of a request without its body.
const HEAD_BYTES: usize = 96;

#[derive(Default)]
pub(crate) struct Uplink {
    /// The time that the unanswered requests take on the slowest link.
    pending_time: Duration,
    end: Option<Instant>,
}

/// One unanswered request.
pub(crate) struct Upload<'a> {
    client: &'a ObliviousClient,
    time: Duration,
}

impl Uplink {
    fn add_request(&mut self, time: Duration, now: Instant, max_time: Duration) {
        self.pending_time += time;
        self.end = Some((self.end.map_or(now, |end| end.max(now)) + time).min(now + max_time));
    }

    fn remove_request(&mut self, time: Duration, now: Instant) {
        self.pending_time -= time;
        self.end = self.end.min(Some(now + self.pending_time));
    }
}

impl Drop for Upload<'_> {
    fn drop(&mut self) {
        self.client.state.lock().uplink.remove_request(self.time, Instant::now());
    }
}

impl ObliviousClient {
    pub(crate) fn start_upload(&self, body_size: usize) -> Upload<'_> {
        let size = REQUEST_SIZES.into_iter().find(|size| body_size + HEAD_BYTES <= *size).unwrap_or(body_size);
        let time = Duration::from_secs_f64(size as f64 / MIN_BYTES_PER_SECOND);
        self.state.lock().uplink.add_request(time, Instant::now(), self.options.timeout);
        Upload { client: self, time }
    }

    /// Returns whether the link is slow and may still be sending requests, so that silence says nothing of a server.
    pub fn may_be_uploading(&self) -> bool {
        let state = self.state.lock();
        state.health.get_latency() >= Some(MIN_SLOW_LATENCY) && state.uplink.end > Some(Instant::now())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queues_requests_until_they_are_answered() {
        let (mut uplink, now, second) = (Uplink::default(), Instant::now(), Duration::from_secs(1));
        (0..3).for_each(|_| uplink.add_request(4 * second, now, 10 * second));
        assert_eq!(uplink.end, Some(now + 10 * second));
        (0..2).for_each(|_| uplink.remove_request(4 * second, now + second));
        assert_eq!(uplink.end, Some(now + 5 * second));
    }
}
