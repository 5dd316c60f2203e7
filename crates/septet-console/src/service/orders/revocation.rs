//! Records the withdrawal of a published order on the ledger, after which no bank can commit the order.

use std::time::Duration;

use septet_crypto::{BankId, OrderId};
use septet_ledger::{
    BankAction, Rejection, RuleVersion, compute_revocation_id,
    view::{FindOperations, GetRules, OperationStatus},
};
use septet_messages::worker::SubmitError;

use crate::{
    ErrorCode, Result,
    service::{Console, operations::SUBMIT_TIMEOUT},
};

const RULES_POLL_INTERVAL: Duration = Duration::from_secs(10);

impl Console {
    /// Returns whether the ledger has revocations and registered court keys.
    pub(super) async fn has_second_rule_version(&self) -> Result<bool> {
        Ok(self.query_ledger(GetRules).await?.current >= RuleVersion::V2)
    }

    /// Returns the sequence number of the revocation of `order_id` by its `proposer`, if it is committed.
    pub(super) async fn find_revocation(&self, proposer: BankId, order_id: OrderId) -> Result<Option<u64>> {
        let revocation_id = compute_revocation_id(&self.genesis.get_ledger_id(), proposer, order_id);
        Ok(match self.query_ledger(FindOperations(vec![revocation_id])).await?.pop() {
            Some(OperationStatus::Committed(certificate)) => Some(certificate.entry.sequence.0),
            Some(OperationStatus::Absent | OperationStatus::Queued) | None => None,
        })
    }

    /// Succeeds if the ledger has the revocation, or if its rule version has no revocations.
    pub(super) async fn submit_revocation(&self, order_id: OrderId) -> Result<()> {
        let operation = self.sign_action(BankAction::RevokeOrder(order_id))?;
        match self.workers.submit_operation(operation, SUBMIT_TIMEOUT).await {
            Ok(_) | Err(SubmitError::Rejected(Rejection::InactiveRule)) => Ok(()),
            Err(SubmitError::Rejected(Rejection::CommittedOrder)) => Err(ErrorCode::LedgerRejected.with_message(
                "the ledger accepted the order with five approvals before the withdrawal, so the order takes effect",
            )),
            Err(error) => Err(ErrorCode::Unavailable.with_message(format_args!(
                "the withdrawal is stored, and is final once the ledger records it; the console keeps submitting it; \
                 {error}"
            ))),
        }
    }

    /// The job that completes a withdrawal after a timeout, a restart or the activation of rule version 2.
    pub(in crate::service) async fn revoke_order(&self, order_id: OrderId) -> Result<()> {
        while !self.has_second_rule_version().await? {
            tokio::time::sleep(RULES_POLL_INTERVAL).await;
        }
        if self.find_revocation(self.bank, order_id).await?.is_some() {
            return Ok(());
        }
        self.submit_revocation(order_id).await
    }
}
