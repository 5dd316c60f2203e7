//! Answers the console and the custodian from the peers' history while this bank lacks its own, or cannot reach its archive.

use std::time::Duration;

use futures::future::try_join_all;
use septet_ledger::{
    Sequence,
    view::{CommittedOperation, GetEntries, ProvenEntries, Query, QueryResult, RESULT_SIZE_TARGET, TypedQuery},
};
use septet_link::{Environment, run_blocking};
use septet_messages::validator::{Request, Response};
use septet_store::Reader;

use super::parts::fetch_equal_parts;
use crate::{Services, peers::Search};

/// A peer may have to read the entries from its archive.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// The largest query then makes one request to each of six peers.
const ENTRIES_PER_REQUEST: usize = 3_000;

/// Returns the answer to `query` if peers prove the single entries that it needs, or three give the same answer.
///
/// The peers learn which entries `query` reads.
pub(crate) async fn answer_from_peers<E: Environment>(
    context: &E,
    services: &Services<E>,
    reader: Reader,
    query: Query,
) -> Option<QueryResult> {
    match query {
        Query::GetEntries(query) => fetch_entries(context, services, query).await.map(GetEntries::wrap_output),
        // No path proves that a list is complete, or where a note is.
        Query::ListBankActions(query) => fetch_equal_result(services, query).await,
        Query::CountEntriesBefore(query) => fetch_equal_result(services, query).await,
        Query::GetFirstNotePosition(query) => fetch_equal_result(services, query).await,
        Query::FindLeafOrigins(query) => fetch_equal_result(services, query).await,
        Query::GetBucket(query) => fetch_equal_result(services, query).await,
        query => {
            let (sequences, reader, query) =
                run_blocking(context, move || (reader.list_required_entries(&query), reader, query)).await;
            let sequences = sequences.ok()??;
            let mut requests = Vec::new();
            for sequences in sequences.chunks(ENTRIES_PER_REQUEST) {
                requests.push(async move { fetch_operations(context, services, sequences).await.ok_or(()) });
            }
            let entries = try_join_all(requests).await.ok()?.into_iter().flatten().collect();
            run_blocking(context, move || reader.answer_with_entries(query, entries)).await.ok()
        }
    }
}

async fn fetch_equal_result<E: Environment, Q: TypedQuery<Output: PartialEq> + Clone>(
    services: &Services<E>,
    query: Q,
) -> Option<QueryResult> {
    fetch_equal_parts(&services.peers, query).await.map(Q::wrap_output)
}

async fn fetch_operations<E: Environment>(
    context: &E,
    services: &Services<E>,
    sequences: &[Sequence],
) -> Option<Vec<CommittedOperation>> {
    let mut operations = Vec::with_capacity(sequences.len());
    while operations.len() < sequences.len() {
        let query = GetEntries { sequences: sequences[operations.len()..].to_vec(), certified_checkpoint: None };
        let ProvenEntries { certified_checkpoint, entries } = fetch_entries(context, services, query).await?;
        operations.extend(entries.into_iter().map(|proven| proven.into_committed(certified_checkpoint.clone())));
    }
    Some(operations)
}

/// Returns the first answer that five banks' signatures prove.
async fn fetch_entries<E: Environment>(
    context: &E,
    services: &Services<E>,
    query: GetEntries,
) -> Option<ProvenEntries> {
    let mut excluded_banks = Vec::new();
    loop {
        let accept_response = |bank, response| match response {
            Response::Query(Ok(result)) => Some((bank, GetEntries::extract_output(result).ok()?)),
            _ => None,
        };
        let request = Request::Query(Box::new(query.clone().into()));
        let search = Search { hedge_delay: HEDGE_DELAY, retry_tick_count: None, excluded_banks: &excluded_banks };
        let (bank, proven) = services.peers.find_response(context, request, search, accept_response).await?;
        let (config, query) = (services.config.clone(), query.clone());
        let verify_answer = move || {
            let is_valid = proven.certified_checkpoint.verify(&config.get_current_committee()).is_ok()
                && is_answer_to(&proven, &query);
            is_valid.then_some(proven)
        };
        match run_blocking(context, verify_answer).await {
            Some(proven) => return Some(proven),
            None => excluded_banks.push(bank),
        }
    }
}

/// Returns whether `proven` has the entries of `query` under its checkpoint, and omits only what an honest bank would.
fn is_answer_to(ProvenEntries { certified_checkpoint, entries }: &ProvenEntries, query: &GetEntries) -> bool {
    let sequences = Vec::from_iter(entries.iter().map(|proven| proven.entry.sequence));
    let size: usize = entries.iter().filter_map(|proven| borsh::object_length(&proven.operation).ok()).sum();
    query.sequences.starts_with(&sequences)
        && (sequences.len() == query.sequences.len() || size >= RESULT_SIZE_TARGET)
        && query.certified_checkpoint.as_ref().is_none_or(|required| **required == *certified_checkpoint)
        && entries.iter().all(|proven| proven.verify_inclusion(&certified_checkpoint.checkpoint).is_ok())
}
