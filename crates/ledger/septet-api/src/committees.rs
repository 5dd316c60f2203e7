//! How a client learns the committee of a checkpoint.

use septet_ledger::{CertifiedCheckpoint, ChainLink, CommitteeChain, CommitteeEpoch, view::GetCommitteeChanges};

use crate::ClientError;

/// Extends `chain` with the answers of one bank to `send_query`, until it has the links that lead to `certified`.
///
/// The links verify from genesis, so the bank needs no trust. It must have them if it sent `certified`. Fails if
/// `certified` is invalid with all of the bank's links.
pub async fn fetch_committees<F: Future<Output = Result<Vec<ChainLink>, ClientError>>>(
    mut chain: CommitteeChain,
    certified: &CertifiedCheckpoint,
    send_query: impl Fn(GetCommitteeChanges) -> F,
) -> Result<CommitteeChain, ClientError> {
    while let Err(cause) = certified.verify(&chain) {
        // A restart that has lost committee changes can be in an earlier page than the newest known epoch.
        let mut first_epochs = (0..=chain.get_newest().get_epoch().0).step_by(GetCommitteeChanges::MAX_COUNT).rev();
        let mut error = cause;
        loop {
            let first_epoch = first_epochs.next().map(CommitteeEpoch);
            let first_epoch = first_epoch.ok_or_else(|| ClientError::InvalidResponse(error.to_string()))?;
            match chain.extend(send_query(GetCommitteeChanges { first_epoch }).await?) {
                Ok(true) => break,
                Ok(false) => {}
                Err(link_error) => error = link_error,
            }
        }
    }
    Ok(chain)
}
