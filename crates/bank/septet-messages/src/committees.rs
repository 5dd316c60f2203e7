//! How a process learns of committee changes and restarts: validators publish them, without authentication, on their link ports.
//!
//! A change replaces keys, so a process that has missed one may be unable to open any link. Each change proves itself.
//! A change can also move the only validator that has it, so validators offer their changes to each other too.

use std::convert::Infallible;

use futures::future::select_all;
use septet_crypto::{decode, encode};
use septet_ledger::CommitteeChain;
use septet_link::{Environment, PeerAddress, PublicList, offer_public_items, wait_for_public_item};

/// Returns `committees` with the encoded `change`, if that is the valid next one.
fn apply_change(committees: &CommitteeChain, change: &[u8]) -> Option<CommitteeChain> {
    let mut extended = committees.clone();
    extended.extend([decode(change).ok()?]).ok()?.then_some(extended)
}

/// Returns a list of the changes of `committees`, to which any caller can add the next one.
pub fn create_change_list(committees: &CommitteeChain) -> PublicList {
    let known = committees.clone();
    let list = PublicList::with_verifier(move |index, change| {
        index == known.get_links().len() && apply_change(&known, change).is_some()
    });
    publish_changes(&list, committees);
    list
}

/// Keeps offering the changes of `committees` to `validators`.
pub async fn offer_changes(
    context: &impl Environment,
    committees: &CommitteeChain,
    validators: &[PeerAddress],
) -> Infallible {
    let changes = Vec::from_iter(committees.get_links().iter().map(|change| encode(change).into()));
    if changes.is_empty() || validators.is_empty() {
        return std::future::pending().await;
    }
    select_all(validators.iter().map(|address| Box::pin(offer_public_items(context, *address, &changes)))).await.0
}

/// Appends the changes of `committees` that `list` lacks.
pub fn publish_changes(list: &PublicList, committees: &CommitteeChain) {
    list.extend_to(committees.get_links().iter().map(|change| encode(change).into()));
}

/// Waits until one of the `validators` has the change that follows `committees`, and returns the extended chain.
///
/// # Panics
/// If `validators` is empty.
pub async fn wait_for_change(
    context: &impl Environment,
    committees: &CommitteeChain,
    validators: &[PeerAddress],
) -> CommitteeChain {
    let accept_item = |item: &[u8]| apply_change(committees, item);
    let index = committees.get_links().len() as u32;
    let requests =
        validators.iter().map(|address| Box::pin(wait_for_public_item(context, *address, index, accept_item)));
    select_all(requests).await.0
}
