//! Requests for bytes that every honest bank has, with which a store is repaired.

use std::time::Duration;

use futures::{StreamExt as _, stream::FuturesUnordered};
use septet_crypto::{BANK_COUNT, BankId, QUORUM};
use septet_ledger::view::{GetSnapshotPart, TypedQuery as _};
use septet_messages::validator::{Request, Response};

use crate::validator::peers::Peers;

const QUERY_TIMEOUT: Duration = Duration::from_secs(10);
/// One of this many banks is honest.
pub(super) const MIN_EQUAL_ANSWER_COUNT: usize = BANK_COUNT - QUORUM + 1;

/// Returns the unverified answer of `bank`.
pub async fn fetch_part(peers: &Peers, bank: BankId, query: GetSnapshotPart) -> Option<Vec<u8>> {
    match peers.call_peer(bank, Request::Query(Box::new(query.into())), QUERY_TIMEOUT).await? {
        Response::Query(Ok(result)) => GetSnapshotPart::extract_output(result).ok(),
        _ => None,
    }
}

/// Asks all peers once, and returns the answer that three of them give.
pub async fn fetch_equal_parts(peers: &Peers, query: GetSnapshotPart) -> Option<Vec<u8>> {
    let mut responses = FuturesUnordered::from_iter(BankId::ALL.map(|bank| fetch_part(peers, bank, query.clone())));
    let mut answers = Vec::new();
    while let Some(response) = responses.next().await {
        let Some(answer) = response else { continue };
        if answers.iter().filter(|other| **other == answer).count() + 1 == MIN_EQUAL_ANSWER_COUNT {
            return Some(answer);
        }
        answers.push(answer);
    }
    None
}
