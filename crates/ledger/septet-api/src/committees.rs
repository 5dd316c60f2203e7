//! How a client learns the committee of a checkpoint.

use septet_ledger::{CommitteeChain, CommitteeChange, CommitteeEpoch, view::GetCommitteeChanges};

use crate::ClientError;

/// Extends `chain` to at least `epoch` with the answers of one bank to `send_query`.
///
/// The changes verify from genesis, so the bank needs no trust. It must have them if it sent a checkpoint of `epoch`.
pub async fn fetch_committees<F: Future<Output = Result<Vec<CommitteeChange>, ClientError>>>(
    mut chain: CommitteeChain,
    epoch: CommitteeEpoch,
    send_query: impl Fn(GetCommitteeChanges) -> F,
) -> Result<CommitteeChain, ClientError> {
    while let known_epoch = chain.get_newest().get_epoch()
        && known_epoch < epoch
    {
        let changes = send_query(GetCommitteeChanges::for_page_of(known_epoch)).await?;
        let cause = match chain.extend(changes) {
            Ok(true) => continue,
            Ok(false) => format!("the bank names committee epoch {epoch}, but has no change of epoch {known_epoch}"),
            Err(error) => format!("a committee change is invalid: {error}"),
        };
        return Err(ClientError::InvalidResponse(cause));
    }
    Ok(chain)
}
