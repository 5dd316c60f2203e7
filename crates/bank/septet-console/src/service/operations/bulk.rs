//! Submits many new deposits at once, and stores their outcomes in few transactions.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use futures::{StreamExt as _, stream};
use septet_crypto::Digest;
use septet_ledger::{BankAction, Deposit};
use septet_messages::worker::SubmitError;

use super::{Operations, submission::describe_pending_operation};
use crate::{ErrorCode, Result, service::ledger::SUBMIT_TIMEOUT};

/// Twice what a worker has in flight, so that it has work while the console writes. An order waits behind at most these.
const MAX_CONCURRENT_SUBMISSIONS: usize = 512;

/// Starts a job for each of its operations when dropped, which includes the cancellation of a request by its client.
struct PendingOperations<'a>(&'a Arc<Operations>, HashSet<Digest>);

impl Drop for PendingOperations<'_> {
    fn drop(&mut self) {
        self.1.iter().for_each(|&operation_id| self.0.start_submission(operation_id));
    }
}

impl Operations {
    /// Makes one attempt for each of `deposits`, which the caller has just compared with the current ledger and stored.
    ///
    /// It skips [`super::OperationHooks::review_deposit`]. A job, which does not, takes over each one that fails.
    /// Returns for each committed one whether this console was the first to submit it.
    pub async fn submit_new_deposits(
        self: &Arc<Self>,
        deposits: Vec<(Digest, Deposit)>,
    ) -> Result<HashMap<Digest, bool>> {
        let mut pending = PendingOperations(self, deposits.iter().map(|&(operation_id, _)| operation_id).collect());
        let submit_deposit = async |(operation_id, deposit)| {
            let operation = self.ledger.sign_action(BankAction::Deposit(deposit))?;
            let operation_hash = operation.compute_hash();
            match self.ledger.workers.submit_operation(operation, SUBMIT_TIMEOUT).await {
                Ok(certificate) => Ok(Some((
                    operation_id,
                    certificate.entry.sequence,
                    certificate.entry.operation_hash == operation_hash,
                ))),
                Err(error @ SubmitError::Timeout(_)) => {
                    Err(describe_pending_operation(ErrorCode::Unavailable.with_message(error)))
                }
                Err(_) => Ok(None),
            }
        };
        let outcomes = stream::iter(deposits).map(submit_deposit).buffer_unordered(MAX_CONCURRENT_SUBMISSIONS);
        let mut groups = std::pin::pin!(outcomes.ready_chunks(MAX_CONCURRENT_SUBMISSIONS));
        let mut committed = HashMap::new();
        while let Some(outcomes) = groups.next().await {
            let mut entries = Vec::new();
            for (operation_id, sequence, is_own) in
                outcomes.into_iter().collect::<Result<Vec<_>>>()?.into_iter().flatten()
            {
                entries.push((operation_id, sequence));
                committed.insert(operation_id, is_own);
            }
            self.finish_operations(&entries)?;
            entries.iter().for_each(|(operation_id, _)| _ = pending.1.remove(operation_id));
        }
        Ok(committed)
    }
}
