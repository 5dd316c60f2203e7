//! When the verifier starts a call for other banks' batches.
//!
//! Each call has a fixed cost of about ten proofs. An idle worker pays it to answer sooner. A worker whose previous call
//! is still running is short of CPU time, so it lets the next call grow. See `journal/verifier-fixed-cost.md`.

use std::{pin::pin, time::Duration};

use commonware_runtime::Clock;
use futures::future::select;
use septet_link::{Watched, run_with_timeout};

use super::fair_queue::FairQueue;

/// A call starts as soon as this many proofs are queued, unless another call is running.
const MERGE_PROOF_COUNT: usize = 64;
/// The same while another call is running.
const BUSY_PROOF_COUNT: usize = 128;
/// The wait for more batches to merge.
const MERGE_DELAY: Duration = Duration::from_millis(2);
/// The longest further wait for the running calls to end.
const MAX_BUSY_DELAY: Duration = Duration::from_millis(16);

/// Whether an earlier call was still running when a call became due.
#[derive(Debug, PartialEq)]
pub enum Load {
    Idle,
    Busy,
}

/// Waits until the next call should start. The cost of each item of `jobs` is its number of proofs.
pub async fn wait_for_call<T>(
    clock: &impl Clock,
    jobs: &Watched<FairQueue<T>>,
    running_call_count: &Watched<usize>,
) -> Load {
    let wait_for_proofs = |count| jobs.wait_until(move |jobs| (jobs.get_total_cost() >= count).then_some(()));
    wait_for_proofs(1).await;
    run_with_timeout(clock, MERGE_DELAY, wait_for_proofs(MERGE_PROOF_COUNT)).await;
    if *running_call_count.lock() == 0 {
        return Load::Idle;
    }
    let idleness = pin!(running_call_count.wait_until(|count| (*count == 0).then_some(())));
    run_with_timeout(clock, MAX_BUSY_DELAY, select(idleness, pin!(wait_for_proofs(BUSY_PROOF_COUNT)))).await;
    Load::Busy
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner as _, deterministic};
    use septet_crypto::BankId;

    use super::*;

    type Event = fn(&Watched<FairQueue<()>>, &Watched<usize>);

    /// Returns the simulated milliseconds until the call of one queued proof starts. `event` occurs after 5 ms,
    /// and the simulated runtime takes 1 ms to wake a task.
    fn simulate_call(running_call_count: usize, event: Event) -> (u128, Load) {
        deterministic::Runner::default().start(|clock| async move {
            let (jobs, running_call_count) = (Watched::<FairQueue<()>>::default(), Watched::new(running_call_count));
            jobs.update(|jobs| jobs.push(BankId::ALL[0], 1, ()));
            let start_time = clock.current();
            let start_call = async {
                let load = wait_for_call(&clock, &jobs, &running_call_count).await;
                (clock.current().duration_since(start_time).unwrap().as_millis(), load)
            };
            let apply_event = async {
                clock.sleep(Duration::from_millis(5)).await;
                event(&jobs, &running_call_count);
            };
            futures::join!(start_call, apply_event).0
        })
    }

    #[test]
    fn delays_a_small_call_only_while_another_runs() {
        assert_eq!(simulate_call(0, |_, _| ()), (2, Load::Idle));
        assert_eq!(simulate_call(1, |_, _| ()), (18, Load::Busy));
        assert_eq!(simulate_call(1, |_, count| count.update(|count| *count = 0)), (6, Load::Busy));
        let add_proofs: Event = |jobs, _| jobs.update(|jobs| jobs.push(BankId::ALL[1], MERGE_PROOF_COUNT, ()));
        assert_eq!(simulate_call(1, add_proofs), (18, Load::Busy));
        let fill_call: Event = |jobs, _| jobs.update(|jobs| jobs.push(BankId::ALL[1], BUSY_PROOF_COUNT - 1, ()));
        assert_eq!(simulate_call(1, fill_call), (6, Load::Busy));
    }
}
