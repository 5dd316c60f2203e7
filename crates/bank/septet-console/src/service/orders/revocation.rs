//! Records the withdrawal of an order on the ledger, after which no bank can commit the order.

use std::{sync::Arc, time::Duration};

use rusqlite::Connection;
use septet_crypto::{BankId, Digest, OrderId};
use septet_ledger::{
    BankAction, Rejection, compute_revocation_id,
    view::{FindOperations, MAX_QUERY_ITEMS, OperationStatus},
};
use septet_messages::{
    console::{Statement, StatementKind},
    worker::SubmitError,
};

use super::{Orders, decisions::insert_statement};
use crate::{
    ConsoleError, ErrorCode, Result,
    service::{ledger::SUBMIT_TIMEOUT, tasks::FailureTracker},
    storage::{RowExt as _, query_rows},
    time::get_time_ms,
};

/// Normally the proposer's feed announces a withdrawal much sooner, and with its reason.
const REVOCATION_POLL_INTERVAL: Duration = Duration::from_secs(10);
const DISCARDED_DRAFT_DOMAIN: &str = "septet/console/discarded-draft/v1";
const DISCARDED_DRAFT_REASON: &str = "the draft was discarded after the backup";

pub(super) fn create_late_withdrawal_error() -> ConsoleError {
    ErrorCode::LedgerRejected.with_message(
        "the ledger accepted the order with five approvals before the withdrawal, so the order takes effect",
    )
}

impl Orders {
    /// Returns the sequence number of the revocation of `order_id` by its `proposer`, if it is committed.
    pub async fn find_revocation(&self, proposer: BankId, order_id: OrderId) -> Result<Option<u64>> {
        let revocation_id = compute_revocation_id(&self.genesis.get_ledger_id(), proposer, order_id);
        Ok(match self.ledger.query_ledger(FindOperations(vec![revocation_id])).await?.pop() {
            Some(OperationStatus::Committed(certificate)) => Some(certificate.entry.sequence.0),
            Some(OperationStatus::Absent | OperationStatus::Queued) | None => None,
        })
    }

    /// Marks an order as withdrawn because the ledger has its revocation.
    pub(super) fn record_revocation(&self, proposer: BankId, order_id: OrderId) -> Result<()> {
        self.storage.records.write(|connection| {
            let kind = StatementKind::Withdrawal("the ledger has its revocation".into());
            insert_statement(connection, proposer, &Statement { order_id, kind })?;
            self.tally_statements(connection, order_id).map(drop)
        })
    }

    /// Withdraws the draft that an anchor's `encoding` names, which this copy of the database may have published.
    ///
    /// Release 0.3.0 wrote such anchors, and revoked no draft that they name. The console does that when it starts.
    pub fn apply_discarded_draft(&self, connection: &Connection, encoding: Digest) -> Result<()> {
        let sql = "SELECT order_id, is_draft FROM orders
                   WHERE sequence IS NULL AND proposer = ? AND withdrawal_reason IS NULL";
        let orders: Vec<(OrderId, bool)> = query_rows(connection, sql, [self.bank.get()], |row| {
            Ok((row.parse_column("order_id")?, row.get("is_draft")?))
        })?;
        for (order_id, is_draft) in orders {
            if self.storage.key.list_hashes(DISCARDED_DRAFT_DOMAIN, &order_id).contains(&encoding) {
                let reason = DISCARDED_DRAFT_REASON;
                self.audit_log.get_audit_writer().log_console_action(connection, "withdraw_order", order_id, reason)?;
                let statement = Statement { order_id, kind: StatementKind::Withdrawal(reason.into()) };
                self.record_own_withdrawal(connection, &statement, !is_draft)?;
            }
        }
        Ok(())
    }

    /// Finds the revocations whose statements no console can supply.
    pub(super) async fn follow_revocations(self: Arc<Self>) {
        let mut failures = FailureTracker::new("follow_revocations", "this bank's validator");
        loop {
            tokio::time::sleep(REVOCATION_POLL_INTERVAL).await;
            failures.record_result(&self.read_revocations(false).await);
        }
    }

    /// With `is_drafts_only`, published orders are skipped, so that their feeds can still supply the reasons.
    pub async fn read_revocations(&self, is_drafts_only: bool) -> Result<()> {
        let sql = "SELECT proposer, order_id FROM orders
                   WHERE sequence IS NULL AND approval_deadline_ms >= ? AND is_open(unexpired_status)
                       AND (is_draft OR NOT ?)";
        let orders: Vec<(BankId, OrderId)> = self.storage.records.read(|connection| {
            query_rows(connection, sql, (get_time_ms(), is_drafts_only), |row| {
                Ok((row.get_bank("proposer")?, row.parse_column("order_id")?))
            })
        })?;
        let ledger_id = self.genesis.get_ledger_id();
        for chunk in orders.chunks(MAX_QUERY_ITEMS) {
            let ids = chunk
                .iter()
                .map(|&(proposer, order_id)| compute_revocation_id(&ledger_id, proposer, order_id))
                .collect();
            for (status, &(proposer, order_id)) in
                self.ledger.query_ledger(FindOperations(ids)).await?.into_iter().zip(chunk)
            {
                if let OperationStatus::Committed(_) = status {
                    self.record_revocation(proposer, order_id)?;
                }
            }
        }
        Ok(())
    }

    /// Succeeds once the ledger has the revocation.
    pub(super) async fn submit_revocation(&self, order_id: OrderId) -> Result<()> {
        let operation = self.ledger.sign_action(BankAction::RevokeOrder(order_id))?;
        match self.ledger.workers.submit_operation(operation, SUBMIT_TIMEOUT).await {
            Ok(_) => Ok(()),
            Err(SubmitError::Rejected(Rejection::CommittedOrder)) => {
                // After a failure, `follow_ledger` records it.
                let _ = self.record_queued_orders().await;
                Err(create_late_withdrawal_error())
            }
            Err(error) => Err(ErrorCode::Unavailable.with_message(format_args!(
                "the withdrawal is stored, and is final once the ledger records it; the console keeps submitting it; \
                 {error}"
            ))),
        }
    }

    /// The job that completes a withdrawal after a timeout or a restart.
    pub(super) async fn revoke_order(&self, order_id: OrderId) -> Result<()> {
        if self.find_revocation(self.bank, order_id).await?.is_some() {
            return Ok(());
        }
        self.submit_revocation(order_id).await
    }
}
