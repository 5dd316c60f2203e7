//! Wallets' queries, which the own validator answers.

use std::{collections::VecDeque, convert::Infallible, sync::Arc, time::Duration};

use septet_api::{ApiError, ErrorCode};
use septet_ledger::view::{Query, QueryError, QueryResult, TypedQuery};
use septet_link::{Environment, Watched, run_with_timeout};
use septet_messages::validator::MAX_REQUEST_ITEMS;
use tokio::sync::{Semaphore, oneshot};

use super::Worker;

/// Time limit of any query to the own validator.
pub const QUERY_TIMEOUT: Duration = Duration::from_secs(5);
/// A flood of queries takes no more of the validator and its link than this many calls do.
const MAX_CONCURRENT_CALLS: usize = 16;
const MAX_WAITING_QUERIES: usize = 8_192;
/// A call costs far more than a lookup, so lookups wait this long to share one.
const GROUP_DELAY: Duration = Duration::from_millis(2);

type QueuedQuery = (Query, oneshot::Sender<Result<QueryResult, QueryError>>);

pub struct QueryQueue {
    waiting: Watched<VecDeque<QueuedQuery>>,
    archive_permits: Semaphore,
}

impl Default for QueryQueue {
    fn default() -> Self {
        Self { waiting: Watched::default(), archive_permits: Semaphore::new(MAX_CONCURRENT_CALLS) }
    }
}

/// Returns whether the result is at most one payment.
fn is_lookup((query, _): &QueuedQuery) -> bool {
    matches!(query, Query::FindPayment(_) | Query::GetWalletOperation(_) | Query::GetNotePosition(_))
}

/// Removes the leading lookups of a nonempty `queue`, or else one query, and returns those that a wallet still awaits.
fn take_group(queue: &mut VecDeque<QueuedQuery>) -> Vec<QueuedQuery> {
    let lookup_count = queue.iter().take(MAX_REQUEST_ITEMS).take_while(|query| is_lookup(query)).count();
    queue.drain(..lookup_count.max(1)).filter(|(_, sender)| !sender.is_closed()).collect()
}

impl<E: Environment> Worker<E> {
    /// Answers a public query as of the bank's newest certified checkpoint.
    pub async fn answer_query<Q: TypedQuery>(&self, query: Q) -> Result<Q::Output, ApiError> {
        let (sender, result) = oneshot::channel();
        let query: Query = query.into();
        self.queries
            .waiting
            .update(|queue| (queue.len() < MAX_WAITING_QUERIES).then(|| queue.push_back((query.clone(), sender))))
            .ok_or(ErrorCode::Overloaded)?;
        match run_with_timeout(&self.context, QUERY_TIMEOUT, result).await {
            Some(Ok(Err(QueryError::HistoryUnavailable))) => {
                Ok(Q::extract_output(self.answer_from_archive(query).await?)?)
            }
            Some(Ok(result)) => Ok(Q::extract_output(result?)?),
            _ => Err(ErrorCode::Unavailable.into()),
        }
    }

    /// Sends `query` in a call of its own, so that a slow archive delays no other query.
    async fn answer_from_archive(&self, query: Query) -> Result<QueryResult, ApiError> {
        let answer_query = async {
            let _permit = self.queries.archive_permits.acquire().await;
            self.get_own_validator().send_query(query, QUERY_TIMEOUT).await.ok()
        };
        Ok(run_with_timeout(&self.context, QUERY_TIMEOUT, answer_query)
            .await
            .flatten()
            .ok_or(ErrorCode::Unavailable)?)
    }

    pub(super) async fn forward_queries(self: &Arc<Self>) -> Infallible {
        let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_CALLS));
        loop {
            let permit = permits.clone().acquire_owned().await.expect("the semaphore is never closed");
            let can_grow = |queue: &mut VecDeque<_>| {
                (!queue.is_empty()).then(|| queue.len() < MAX_REQUEST_ITEMS && queue.iter().all(is_lookup))
            };
            if self.queries.waiting.wait_until(can_grow).await {
                self.context.sleep(GROUP_DELAY).await;
            }
            let (queries, senders): (Vec<_>, Vec<_>) =
                take_group(&mut self.queries.waiting.lock_silently()).into_iter().unzip();
            if queries.is_empty() {
                continue;
            }
            self.spawn_task("queries", |worker| async move {
                // The error of a failed call names internal addresses, so wallets learn only that there is no result.
                let results = worker.get_own_validator().run_wallet_queries(queries, QUERY_TIMEOUT).await;
                for (sender, result) in senders.into_iter().zip(results.unwrap_or_default()) {
                    let _ = sender.send(result);
                }
                drop(permit);
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use septet_ledger::{
        Sequence,
        view::{GetFreezeUpdate, GetWalletOperation},
    };

    use super::*;

    #[test]
    fn groups_only_awaited_lookups() {
        let (lookup, large): (Query, Query) =
            (GetWalletOperation(Sequence(0)).into(), GetFreezeUpdate { since_version: 0 }.into());
        let queries = [vec![lookup.clone(); MAX_REQUEST_ITEMS + 2], vec![large; 2], vec![lookup; 3]].concat();
        let (senders, mut receivers): (Vec<_>, Vec<_>) = queries.iter().map(|_| oneshot::channel()).unzip();
        let mut queue: VecDeque<_> = queries.into_iter().zip(senders).collect();
        receivers.pop();
        let sizes: Vec<_> = std::iter::from_fn(|| (!queue.is_empty()).then(|| take_group(&mut queue).len())).collect();
        assert_eq!(sizes, [MAX_REQUEST_ITEMS, 2, 1, 1, 2]);
    }
}
