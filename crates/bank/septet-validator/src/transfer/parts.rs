//! Queries that every honest bank answers alike, with which a store is repaired or its missing history replaced.

use std::time::Duration;

use futures::{StreamExt as _, stream::FuturesUnordered};
use septet_crypto::{BANK_COUNT, BankId, QUORUM};
use septet_ledger::view::TypedQuery;
use septet_messages::validator::{Request, Response};

use crate::peers::Peers;

const QUERY_TIMEOUT: Duration = Duration::from_secs(10);
/// One of this many banks is honest.
pub(super) const MIN_EQUAL_ANSWER_COUNT: usize = BANK_COUNT - QUORUM + 1;

/// Returns the unverified answer of `bank`.
pub async fn fetch_part<Q: TypedQuery>(peers: &Peers, bank: BankId, query: Q) -> Option<Q::Output> {
    match peers.call_peer(bank, &Request::Query(Box::new(query.into())), QUERY_TIMEOUT, Default::default()).await? {
        Response::Query(Ok(result)) => Q::extract_output(result).ok(),
        _ => None,
    }
}

/// Asks all peers once, and returns the answer that three of them give.
pub async fn fetch_equal_parts<Q: TypedQuery<Output: PartialEq> + Clone>(peers: &Peers, query: Q) -> Option<Q::Output> {
    let mut responses = FuturesUnordered::from_iter(BankId::ALL.map(|bank| fetch_part(peers, bank, query.clone())));
    let mut answers = Vec::new();
    // A silent peer does not delay the result once the others have refused.
    while answers.len() + responses.len() >= MIN_EQUAL_ANSWER_COUNT
        && let Some(response) = responses.next().await
    {
        let Some(answer) = response else { continue };
        if answers.iter().filter(|other| **other == answer).count() + 1 == MIN_EQUAL_ANSWER_COUNT {
            return Some(answer);
        }
        answers.push(answer);
    }
    None
}
