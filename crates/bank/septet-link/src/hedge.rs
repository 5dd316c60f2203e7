//! Failover among equivalent calls.

use futures::{StreamExt as _, stream::FuturesUnordered};

/// Returns the first value that one of `attempts` yields, or `None` if all fail.
///
/// Attempts start in order: the next one when any fails, or when the future from `start_delay` completes.
pub async fn find_first_success<T, Delay: Future<Output = ()>>(
    attempts: Vec<impl Future<Output = Option<T>>>,
    start_delay: impl Fn() -> Delay,
) -> Option<T> {
    let (mut remaining, mut running) = (attempts.into_iter(), FuturesUnordered::new());
    loop {
        running.extend(remaining.next());
        tokio::select! {
            biased;
            result = running.next() => if let Some(output) = result? { return Some(output) },
            () = async { start_delay().await }, if remaining.len() > 0 => {}
        }
    }
}
