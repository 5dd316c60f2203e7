//! Failover among equivalent calls, which does not multiply the load of a slow link.

use std::{collections::VecDeque, pin::Pin, sync::Arc, task::Poll};

use parking_lot::Mutex;

use crate::frame::Fragment;

/// After this many silent attempts, one is with an honest bank, so the link is probably slow and the delay doubles.
const PROMPT_ATTEMPT_COUNT: usize = 3;
/// A transfer is first compared with another source after this many delays, and then after twice as many each time.
const FIRST_PROBE_TICK: u64 = 4;

#[derive(Clone, Copy, Default)]
pub(crate) struct ByteCounts {
    /// The bytes of the call's own request and response that have crossed the link.
    pub own: u64,
    /// The same, with the bytes of the earlier calls behind which it has waited.
    pub total: u64,
    /// The bytes that its current message lacks.
    pub remaining: u64,
}

/// How far the calls that [report to it](crate::EncodedRequest::report_to) have come. Clones share the counts.
#[derive(Clone, Default)]
pub struct TransferProgress(Arc<Mutex<ByteCounts>>);

impl TransferProgress {
    /// Returns the bytes of the calls, and of the earlier calls behind which they have waited.
    pub fn count_bytes(&self) -> u64 {
        self.0.lock().total
    }

    pub(crate) fn get_counts(&self) -> ByteCounts {
        *self.0.lock()
    }

    pub(crate) fn add_fragment(&self, fragment: &Fragment, is_own: bool) {
        let mut counts = self.0.lock();
        counts.total += fragment.size as u64;
        if is_own {
            counts.own += fragment.size as u64;
            counts.remaining = fragment.remaining_size as u64;
        }
    }
}

struct Attempt<Source, Fut> {
    source: Source,
    future: Pin<Box<Fut>>,
    progress: TransferProgress,
    /// The counts at the previous tick.
    counts: ByteCounts,
    /// The tick by which it must end, which is twice the estimate with which it first displaced another attempt.
    due_tick: Option<u64>,
}

/// Returns the first value that `start_attempt` yields for one of `sources`, or `None` if it fails for all.
///
/// Attempts start in order. The next one starts when any fails, or when none has moved a byte while the future from
/// `start_delay` was pending. If several receive data, all but the one that will end first are cancelled, and their
/// sources are tried again last. A long transfer is compared in that way with another source at doubling intervals, so
/// that a slow or faulty source cannot hold it up.
pub async fn find_first_success<Source: Clone, T, Fut: Future<Output = Option<T>>, Delay: Future<Output = ()>>(
    sources: impl IntoIterator<Item = Source>,
    start_attempt: impl Fn(Source, TransferProgress) -> Fut,
    start_delay: impl Fn() -> Delay,
) -> Option<T> {
    find_first_success_with_retries(sources, start_attempt, start_delay, None).await
}

/// Like [`find_first_success`]. While silent attempts keep the search open, the sources that have failed are tried
/// again after each `retry_tick_count` delays.
pub async fn find_first_success_with_retries<
    Source: Clone,
    T,
    Fut: Future<Output = Option<T>>,
    Delay: Future<Output = ()>,
>(
    sources: impl IntoIterator<Item = Source>,
    start_attempt: impl Fn(Source, TransferProgress) -> Fut,
    start_delay: impl Fn() -> Delay,
    retry_tick_count: Option<u64>,
) -> Option<T> {
    let (mut waiting, mut running) = (VecDeque::from_iter(sources), Vec::<Attempt<Source, Fut>>::new());
    let (mut tick_count, mut probe_tick, mut silent_tick_count) = (0_u64, FIRST_PROBE_TICK, 0_usize);
    let (mut failed, mut must_start) = (Vec::new(), true);
    loop {
        if must_start && let Some(source) = waiting.pop_front() {
            let progress = TransferProgress::default();
            let future = Box::pin(start_attempt(source.clone(), progress.clone()));
            running.push(Attempt { source, future, progress, counts: ByteCounts::default(), due_tick: None });
            silent_tick_count = 0;
        }
        if running.is_empty() {
            return None;
        }
        let has_alternative = waiting.len() + running.len() + failed.len() > 1;
        tokio::select! {
            biased;
            (source, result) = wait_for_any(&mut running) => {
                if result.is_some() {
                    return result;
                }
                failed.extend(retry_tick_count.map(|_| source));
                must_start = !running.iter().any(|attempt| attempt.progress.get_counts().remaining > 0);
            }
            () = async { start_delay().await }, if has_alternative => {
                tick_count += 1;
                if retry_tick_count.is_some_and(|count| tick_count.is_multiple_of(count)) {
                    waiting.extend(failed.drain(..));
                }
                must_start = match cancel_slower_attempts(&mut running, &mut waiting, tick_count) {
                    None => {
                        silent_tick_count += 1;
                        silent_tick_count >> (running.len() + 1).saturating_sub(PROMPT_ATTEMPT_COUNT).min(8) > 0
                    }
                    Some(remaining_tick_count) => {
                        let is_probe_due = tick_count >= probe_tick && remaining_tick_count > FIRST_PROBE_TICK;
                        probe_tick = if is_probe_due { 2 * tick_count } else { probe_tick };
                        is_probe_due
                    }
                };
            }
        }
    }
}

/// Removes the first of `attempts` that ends, and returns its source and result.
async fn wait_for_any<Source, Fut: Future>(attempts: &mut Vec<Attempt<Source, Fut>>) -> (Source, Fut::Output) {
    std::future::poll_fn(|context| {
        for index in 0..attempts.len() {
            if let Poll::Ready(result) = attempts[index].future.as_mut().poll(context) {
                return Poll::Ready((attempts.remove(index).source, result));
            }
        }
        Poll::Pending
    })
    .await
}

/// Of the `running` attempts that have moved own bytes since the previous tick, keeps the one that will end first.
///
/// Returns the number of ticks until then, or `None` if all are silent. That number is `u64::MAX` for an attempt that
/// waits its turn, and for an overdue one, whose source could otherwise win every comparison with a short burst.
fn cancel_slower_attempts<Source: Clone, Fut>(
    running: &mut Vec<Attempt<Source, Fut>>,
    waiting: &mut VecDeque<Source>,
    tick_count: u64,
) -> Option<u64> {
    let estimate_tick_count = |attempt: &mut Attempt<Source, Fut>| {
        let counts = attempt.progress.get_counts();
        let previous = std::mem::replace(&mut attempt.counts, counts);
        let is_overdue = attempt.due_tick.is_some_and(|due_tick| tick_count > due_tick);
        let estimate = counts.remaining.checked_div(counts.own - previous.own).filter(|_| !is_overdue);
        (counts.total > previous.total).then_some(estimate.unwrap_or(u64::MAX))
    };
    let estimates = Vec::from_iter(running.iter_mut().map(estimate_tick_count));
    let best_estimate = *estimates.iter().flatten().min()?;
    let best_index = estimates.iter().position(|estimate| *estimate == Some(best_estimate))?;
    let is_slower = |&index: &usize| index != best_index && estimates[index].is_some_and(|count| count < u64::MAX);
    let slower_indexes = Vec::from_iter((0..running.len()).filter(is_slower));
    if !slower_indexes.is_empty() {
        running[best_index].due_tick.get_or_insert(tick_count + 2 * (best_estimate + 1));
    }
    waiting.extend(slower_indexes.into_iter().rev().map(|index| running.remove(index).source));
    Some(best_estimate)
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, time::Duration};

    use commonware_runtime::{Clock as _, Runner as _, deterministic};

    use super::*;
    use crate::Priority;

    const DELAY: Duration = Duration::from_millis(250);
    const STEP: Duration = Duration::from_millis(10);
    const SIZE: usize = 4 << 20;

    /// Downloads `SIZE` bytes from sources that each have a latency in ms, a size per step, and a valid answer or not.
    ///
    /// Returns the downloaded bytes as a multiple of `SIZE`, and the duration in seconds.
    fn simulate_download(sources: &[(u64, usize, bool)]) -> (f64, f64) {
        deterministic::Runner::default().start(|clock| async move {
            let (byte_count, start_time) = (Cell::new(0), clock.current());
            let download = async |&(latency_ms, step_size, is_valid): &(u64, usize, bool),
                                  progress: TransferProgress| {
                clock.sleep(Duration::from_millis(latency_ms)).await;
                for remaining_size in (0..SIZE).step_by(step_size).rev() {
                    clock.sleep(STEP).await;
                    let fragment =
                        Fragment { priority: Priority::CatchUp, call_id: 0, size: step_size, remaining_size };
                    progress.add_fragment(&fragment, true);
                    byte_count.set(byte_count.get() + step_size);
                }
                is_valid.then_some(())
            };
            find_first_success(sources, download, || clock.sleep(DELAY)).await.unwrap();
            (byte_count.get() as f64 / SIZE as f64, clock.current().duration_since(start_time).unwrap().as_secs_f64())
        })
    }

    #[test]
    fn downloads_one_copy_from_equally_slow_sources() {
        for latency_ms in [30, 600] {
            let (copy_count, _) = simulate_download(&[(latency_ms, 4 << 10, true); 6]);
            assert!(copy_count < 1.15, "{copy_count} copies with a latency of {latency_ms} ms");
        }
    }

    #[test]
    fn replaces_sources_that_are_silent_or_send_slowly() {
        for faulty_source in [(1_000_000, SIZE, true), (0, 16, true)] {
            let (_, duration_s) = simulate_download(&[faulty_source, faulty_source, (30, 64 << 10, true)]);
            assert!(duration_s < 3.0, "{duration_s} s with {faulty_source:?}");
        }
    }

    /// The faulty source sends a quarter of its remaining bytes in the delay of each comparison, and little otherwise.
    #[test]
    fn replaces_a_source_that_is_fast_only_during_comparisons() {
        deterministic::Runner::timed(Duration::from_secs(3_600)).start(|clock| async move {
            let (honest_start_time, start_time) = (Cell::new(None), clock.current());
            let download = async |is_faulty: bool, progress: TransferProgress| {
                if !is_faulty {
                    honest_start_time.set(Some(clock.current()));
                }
                let mut remaining_size = SIZE;
                while remaining_size > 0 {
                    clock.sleep(STEP).await;
                    let size = if !is_faulty {
                        SIZE / 200
                    } else if honest_start_time.take().is_some() {
                        remaining_size / 4
                    } else {
                        100
                    };
                    remaining_size = remaining_size.saturating_sub(size);
                    let fragment = Fragment { priority: Priority::CatchUp, call_id: 0, size, remaining_size };
                    progress.add_fragment(&fragment, true);
                }
                Some(())
            };
            find_first_success([true, false], download, || clock.sleep(DELAY)).await.unwrap();
            let duration = clock.current().duration_since(start_time).unwrap();
            assert!(duration < Duration::from_secs(10), "{duration:?} for a download of 2 s");
        });
    }

    #[test]
    fn returns_to_a_cancelled_source_after_an_invalid_answer() {
        let (copy_count, _) = simulate_download(&[(0, 4 << 10, true), (0, 64 << 10, false)]);
        assert!(copy_count > 2.0, "{copy_count} copies");
    }
}
