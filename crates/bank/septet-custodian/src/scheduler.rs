//! Divides the custodian's threads equally among calling banks, and a bank's part equally among its orders.
//!
//! A request passes three first-in, first-out semaphores of `thread_count` permits each: that of its order and
//! caller, that of its caller, and the global one. One order can use every thread, but has at most `thread_count`
//! requests ahead of another order's request, however many it has sent.

use septet_crypto::{BANK_COUNT, BankId};
use tokio::sync::{OnceCell, Semaphore};

/// One queue for each calling bank.
pub(super) struct CallerQueues([Semaphore; BANK_COUNT]);

impl CallerQueues {
    pub fn new(thread_count: usize) -> Self {
        Self(BankId::ALL.map(|_| Semaphore::new(thread_count)))
    }
}

pub(super) struct Scheduler {
    caller_queues: CallerQueues,
    threads: Semaphore,
}

impl Scheduler {
    pub fn new(thread_count: usize) -> Self {
        Self { caller_queues: CallerQueues::new(thread_count), threads: Semaphore::new(thread_count) }
    }

    /// Returns the content of `cell`. If it is empty, `work` fills it once the order that owns `order_queues` is next.
    /// A request that waits for another caller's work on the same cell occupies no thread.
    pub async fn compute_fairly<'a, T>(
        &self,
        order_queues: &CallerQueues,
        caller: BankId,
        cell: &'a OnceCell<T>,
        work: impl Future<Output = T>,
    ) -> &'a T {
        let _order_permit = order_queues.0[caller.to_index()].acquire().await;
        let _caller_permit = self.caller_queues.0[caller.to_index()].acquire().await;
        let run_on_thread = || async {
            let _thread_permit = self.threads.acquire().await;
            work.await
        };
        cell.get_or_init(run_on_thread).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::{StreamExt, stream::FuturesUnordered};

    /// Submits one request per (order index, caller index), and returns how many complete before the last one.
    async fn count_earlier_completions(requests: Vec<(usize, usize)>) -> usize {
        let scheduler = Scheduler::new(2);
        let orders: Vec<_> = requests.iter().map(|_| CallerQueues::new(2)).collect();
        let cells = vec![OnceCell::new(); requests.len()];
        let submit_request = |(request_index, &(order_index, caller_index)): (usize, &(usize, usize))| {
            scheduler.compute_fairly(
                &orders[order_index],
                BankId::ALL[caller_index],
                &cells[request_index],
                async move {
                    tokio::task::yield_now().await;
                    request_index
                },
            )
        };
        let completions: Vec<_> =
            FuturesUnordered::from_iter(requests.iter().enumerate().map(submit_request)).collect().await;
        completions.iter().position(|&&index| index == requests.len() - 1).unwrap()
    }

    #[tokio::test]
    async fn serves_small_order_before_large_one_completes() {
        let mut requests = vec![(0, 0); 100];
        requests.push((1, 0));
        assert!(count_earlier_completions(requests).await <= 4);
    }

    #[tokio::test]
    async fn serves_other_bank_while_one_requests_many_orders() {
        let requests = (0..50).map(|order_index| (order_index, 0)).chain([(0, 1)]);
        assert!(count_earlier_completions(requests.collect()).await <= 4);
    }
}
