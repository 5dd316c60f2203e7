//! Spaces the requests to a relay that has refused one for its rate limit, whose value the client does not know.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// The interval between two requests after the first refusal, and its upper bound.
const INTERVALS: [Duration; 2] = [Duration::from_millis(1), Duration::from_secs(1)];
/// A refusal doubles the interval, and a response removes at most this fraction of it.
const MAX_RECOVERY_FRACTION: f64 = 1.0 / 64.0;
/// The rate grows by at most the factor e in this time, so that it changes little before a refusal can arrive.
const RECOVERY_TIME: Duration = Duration::from_secs(1);
/// The pacing ends once no request has been refused or delayed for this long.
const PACING_TIME: Duration = Duration::from_secs(3);
/// A timer can fire this much too late, for which the following requests make up.
const TIMER_RESOLUTION: Duration = Duration::from_millis(2);

#[derive(Clone, Copy)]
struct Limit {
    interval: Duration,
    refusal_time: Instant,
    /// When a request was last refused or delayed.
    delay_time: Instant,
}

#[derive(Default)]
pub(crate) struct Pacer {
    limit: Mutex<Option<Limit>>,
    /// When the last paced request was due. Requests wait for the lock in order, so a cancelled one delays no other.
    send_time: tokio::sync::Mutex<Option<Instant>>,
}

impl Pacer {
    fn get_interval(&self) -> Option<Duration> {
        self.limit.lock().filter(|limit| limit.delay_time.elapsed() < PACING_TIME).map(|limit| limit.interval)
    }

    pub fn is_active(&self) -> bool {
        self.get_interval().is_some()
    }

    /// Returns the current time once the next request may leave.
    pub async fn wait_for_turn(&self) -> Instant {
        if self.is_active() {
            let mut send_time = self.send_time.lock().await;
            let due_time = send_time.zip(self.get_interval()).map(|(time, interval)| time + interval);
            let due_time = due_time.filter(|time| time.elapsed() < TIMER_RESOLUTION).unwrap_or_else(Instant::now);
            if let Some(limit) = self.limit.lock().as_mut().filter(|_| due_time > Instant::now()) {
                limit.delay_time = due_time;
            }
            sleep_until(due_time).await;
            *send_time = Some(due_time);
        }
        Instant::now()
    }

    /// Records the refusal of a request that left at `send_time`. Those that were in flight together count once.
    pub fn record_refusal(&self, send_time: Instant) {
        let interval = (2 * self.get_interval().unwrap_or_default()).clamp(INTERVALS[0], INTERVALS[1]);
        let limit = &mut *self.limit.lock();
        if limit.is_none_or(|limit| limit.refusal_time <= send_time) {
            *limit = Some(Limit { interval, refusal_time: Instant::now(), delay_time: Instant::now() });
        }
    }

    pub fn record_response(&self) {
        if let Some(limit) = &mut *self.limit.lock() {
            let fraction = limit.interval.div_duration_f64(RECOVERY_TIME).min(MAX_RECOVERY_FRACTION);
            limit.interval = limit.interval.mul_f64(1.0 - fraction);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends 10,000 requests, 200 at a time, to a token bucket that is 15 ms away.
    #[tokio::test(start_paused = true)]
    async fn uses_most_of_a_limit_with_few_refusals() {
        for rate_per_s in [20, 100, 1_000] {
            let (pacer, start, cost) = (Pacer::default(), Instant::now(), Duration::from_secs(1) / rate_per_s);
            let (refill_time, refusal_count) = (Mutex::new(start), Mutex::new(0));
            let admit_request = || {
                let (refill_time, now) = (&mut *refill_time.lock(), Instant::now());
                let is_admitted = *refill_time < now + Duration::from_secs(1);
                *refill_time = now.max(*refill_time) + cost * u32::from(is_admitted);
                is_admitted
            };
            let send_requests = async |_| {
                let mut remaining_count = 50;
                while remaining_count > 0 {
                    let send_time = pacer.wait_for_turn().await;
                    let is_admitted = admit_request();
                    tokio::time::sleep(Duration::from_millis(30)).await;
                    if is_admitted {
                        pacer.record_response();
                        remaining_count -= 1;
                    } else {
                        pacer.record_refusal(send_time);
                        *refusal_count.lock() += 1;
                    }
                }
            };
            futures::future::join_all((0..200).map(send_requests)).await;
            let (refusal_count, duration) = (*refusal_count.lock(), start.elapsed());
            assert!(refusal_count < 2_000 && duration < 12_500 * cost, "{refusal_count} refusals in {duration:?}");
        }
    }
}
