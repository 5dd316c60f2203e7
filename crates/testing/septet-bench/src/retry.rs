//! Repeats a step that a fault may interrupt.

use anyhow::{Result, anyhow};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout_at};

const MIN_INTERVAL: Duration = Duration::from_millis(5);
const MAX_INTERVAL: Duration = Duration::from_secs(1);

/// Repeats `step` until it succeeds, or returns its last error at `deadline`.
///
/// The pause between attempts is 2% of the elapsed time, which bounds the error of a duration measured by polling.
pub async fn retry_until<T>(deadline: Instant, mut step: impl AsyncFnMut() -> Result<T>) -> Result<T> {
    let (start, mut last_error) = (Instant::now(), None);
    let attempts = async {
        loop {
            match step().await {
                Ok(value) => return value,
                Err(error) => last_error = Some(error),
            }
            sleep((start.elapsed() / 50).clamp(MIN_INTERVAL, MAX_INTERVAL)).await;
        }
    };
    let result = timeout_at(deadline, attempts).await;
    result.map_err(|_| last_error.unwrap_or_else(|| anyhow!("no result after {:?}", start.elapsed())))
}
