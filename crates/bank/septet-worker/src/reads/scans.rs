//! Answers all wallets that wait for one large directory with one pass over its rows.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use septet_api::reads::{RowTable, Share};
use tokio::sync::oneshot;

/// Bounds the duration and the memory of one pass.
const MAX_SHARES_PER_PASS: usize = 512;

type Results = Vec<Vec<u8>>;

/// A table with the shares that wait for its next pass.
pub struct SharedTable {
    pub rows: RowTable,
    waiting: Mutex<VecDeque<(Vec<Share>, oneshot::Sender<Results>)>>,
    /// Held by the request that runs the next pass.
    pass_lock: tokio::sync::Mutex<()>,
}

impl SharedTable {
    pub fn new(rows: RowTable) -> Arc<Self> {
        Arc::new(Self { rows, waiting: Mutex::default(), pass_lock: Default::default() })
    }

    /// Returns the results of `shares`. `schedule_pass` must make a thread call [`Self::run_pass`], and wait for it.
    pub async fn compute_results<F: Future>(&self, shares: Vec<Share>, schedule_pass: impl Fn() -> F) -> Results {
        let (sender, receiver) = oneshot::channel();
        self.waiting.lock().push_back((shares, sender));
        let run_passes = async {
            let _guard = self.pass_lock.lock().await;
            // The pass of a cancelled request may still be computing these shares.
            while !self.waiting.lock().is_empty() {
                schedule_pass().await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            results = receiver => results.expect("a pass answers each request that it takes"),
            results = run_passes => results,
        }
    }

    /// Answers the oldest requests that are not cancelled.
    pub fn run_pass(&self) {
        let (mut shares, mut senders) = (Vec::new(), Vec::new());
        while shares.len() < MAX_SHARES_PER_PASS
            && let Some((request_shares, sender)) = self.waiting.lock().pop_front()
        {
            if !sender.is_closed() {
                senders.push((sender, request_shares.len()));
                shares.extend(request_shares);
            }
        }
        let mut results = self.rows.compute_results(&shares).into_iter();
        for (sender, share_count) in senders {
            let _ = sender.send(results.by_ref().take(share_count).collect());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::{FutureExt as _, future::join_all};

    use super::*;

    #[tokio::test]
    async fn answers_concurrent_requests_in_few_passes() {
        let (table, pass_count) = (SharedTable::new(RowTable::from_rows((0..=255).map(|row| vec![row]))), Cell::new(0));
        let schedule_pass = || async {
            tokio::task::yield_now().await;
            pass_count.set(pass_count.get() + 1);
            table.run_pass();
        };
        let create_shares =
            |index: u8| [Share::Seed([index; 32]), Share::Bits(vec![index])].map(|share| vec![share; 2]).concat();
        // A request that is cancelled before its pass blocks no other, and takes no part of a pass.
        assert!(table.compute_results(create_shares(0), schedule_pass).now_or_never().is_none());
        let results = join_all((0..=255).map(|index| table.compute_results(create_shares(index), schedule_pass))).await;
        assert!((0..=255).map(|index| table.rows.compute_results(&create_shares(index))).eq(results));
        assert_eq!(pass_count.get(), 2);
    }
}
