//! How a process learns of committee changes: validators publish them, without authentication, on their link ports.
//!
//! A change replaces keys, so a process that has missed one may be unable to open any link. Each change proves itself.

use futures::future::select_all;
use septet_crypto::{decode, encode};
use septet_ledger::CommitteeChain;
use septet_link::{Environment, PeerAddress, PublicList, wait_for_public_item};

/// Appends the changes of `committees` that `list` lacks.
pub fn publish_changes(list: &PublicList, committees: &CommitteeChain) {
    list.extend_to(committees.get_changes().iter().map(|change| encode(change).into()));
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
    let accept_item = |item: &[u8]| {
        let mut extended = committees.clone();
        extended.extend([decode(item).ok()?]).ok()?.then_some(extended)
    };
    let index = committees.get_newest().get_epoch().0.into();
    let requests =
        validators.iter().map(|address| Box::pin(wait_for_public_item(context, *address, index, accept_item)));
    select_all(requests).await.0
}
