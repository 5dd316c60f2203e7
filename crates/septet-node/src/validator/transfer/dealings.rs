//! Gets old dealings from peers, so that the custodian recovers its key share before the bank has restored its history.

use septet_ledger::view::{GetEntries, GetKeyState, ProvenEntries, TypedQuery as _};
use septet_link::{Environment, run_blocking};
use septet_messages::validator::{Request, Response};
use septet_store::Reader;

use super::HEDGE_DELAY;
use crate::validator::Services;

/// Returns a peer's verified answer if `query` names the dealings of a key epoch and nothing else.
///
/// Any other entries would tell the peer which payments this bank's officers are looking at.
pub(in crate::validator) async fn fetch_dealings<E: Environment>(
    context: &E,
    services: &Services<E>,
    reader: Reader,
    query: GetEntries,
) -> Option<ProvenEntries> {
    let key_state = run_blocking(context, move || reader.run_query(GetKeyState)).await.ok()?.key_state;
    let is_for_dealings = key_state.completed.iter().any(|epoch| epoch.dealing_sequences == query.sequences);
    if !is_for_dealings || query.certified_checkpoint.is_some() {
        return None;
    }
    let accept_response = |_, response| {
        let Response::Query(Ok(result)) = response else { return None };
        let proven = GetEntries::extract_output(result).ok()?;
        let ProvenEntries { certified_checkpoint, entries } = &proven;
        let is_valid = certified_checkpoint.verify(&services.config.committees).is_ok()
            && entries.iter().map(|proven| &proven.entry.sequence).eq(&query.sequences)
            && entries.iter().all(|entry| entry.verify_inclusion(&certified_checkpoint.checkpoint).is_ok());
        is_valid.then_some(proven)
    };
    let request = Request::Query(Box::new(query.clone().into()));
    services.peers.find_response(context, request, HEDGE_DELAY, accept_response).await
}
