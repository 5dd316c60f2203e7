//! Rate limits that delay a caller instead of refusing it.

use std::time::{Duration, SystemTime};

use borsh::BorshSerialize;
use commonware_runtime::Clock;

use crate::CallerLimits;

/// A caller may send at once what its rates permit in this time.
const RECORD_BURST: Duration = Duration::from_millis(250);
/// The same for reads.
const READ_BURST: Duration = Duration::from_millis(50);

/// A leaky bucket: the time that the work so far still takes at the permitted rate.
#[derive(Default)]
struct Backlog {
    duration: Duration,
    updated_at: Option<SystemTime>,
}

impl Backlog {
    /// Returns the new backlog. A backward step of the clock counts as no elapsed time.
    fn add_cost(&mut self, cost: Duration, now: SystemTime) -> Duration {
        let elapsed = self.updated_at.replace(now).and_then(|time| now.duration_since(time).ok());
        self.duration = self.duration.saturating_sub(elapsed.unwrap_or_default()) + cost;
        self.duration
    }
}

fn compute_cost(count: usize, rate_per_s: u32) -> Duration {
    Duration::from_secs(count as u64) / rate_per_s
}

/// Delays reading from a connection, so the transport's flow control slows the caller and no request is lost.
pub(crate) struct RateLimiter {
    pub limits: CallerLimits,
    backlog: parking_lot::Mutex<Backlog>,
}

impl RateLimiter {
    pub fn new(limits: CallerLimits) -> Self {
        Self { limits, backlog: Default::default() }
    }

    /// Counts a record of `size` bytes, and waits until it may be processed.
    pub async fn charge_record(&self, clock: &impl Clock, size: usize) {
        let cost = compute_cost(size, self.limits.bytes_per_s) + compute_cost(1, self.limits.records_per_s);
        let delay = self.backlog.lock().add_cost(cost, clock.current()).saturating_sub(RECORD_BURST);
        if !delay.is_zero() {
            metrics::counter!("septet_link_delayed_records_total").increment(1);
            clock.sleep(delay).await;
        }
    }
}

/// Serializes the reads for one caller and limits their output, since a short request can cause a large response.
#[derive(Default)]
pub struct ReadLimiter<const BYTES_PER_S: u32>(tokio::sync::Mutex<Backlog>);

impl<const BYTES_PER_S: u32> ReadLimiter<BYTES_PER_S> {
    /// Awaits `read` once the rate has covered the output of the earlier reads.
    pub async fn run_read<T: BorshSerialize, E>(
        &self,
        clock: &impl Clock,
        read: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let mut backlog = self.0.lock().await;
        let delay = backlog.add_cost(Duration::ZERO, clock.current());
        if delay > READ_BURST {
            clock.sleep(delay).await;
        }
        let output = read.await?;
        let size = borsh::object_length(&output).expect("a response has an encoding");
        backlog.add_cost(compute_cost(size, BYTES_PER_S), clock.current());
        Ok(output)
    }
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner as _, deterministic};

    use super::*;

    #[test]
    fn delays_concurrent_reads_by_output_size() {
        deterministic::Runner::default().start(|context| async move {
            let (limiter, start_time) = (ReadLimiter::<8>::default(), context.current());
            let reads = (0..3).map(|_| limiter.run_read(&context, async { Ok::<_, ()>(0u64) }));
            futures::future::try_join_all(reads).await.unwrap();
            assert_eq!(context.current().duration_since(start_time).unwrap().as_secs(), 2);
        });
    }
}
