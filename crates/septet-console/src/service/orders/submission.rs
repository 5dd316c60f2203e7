//! Submits the orders that have five approvals.

use std::{sync::Arc, time::Duration};

use rusqlite::Connection;
use septet_crypto::{OrderId, Signature};
use septet_ledger::{
    ApprovedOrder, Operation, Rejection,
    view::{FindOperations, OperationStatus},
};
use septet_link::EncodedRequest;
use septet_messages::{
    console::{Statement, StatementKind},
    worker::{WorkerRequest, WorkerResponse},
};

use super::{decisions::insert_statement, load_order};
use crate::{
    ErrorCode, Result,
    model::OrderStatus,
    service::{Console, jobs::Job},
    storage::{RowExt as _, query_rows},
};

const WORKER_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// The bank that knowingly gives the fifth approval submits at once. If two banks approve at the same time, neither
/// knows, so the approver with the lowest number submits after this delay.
const FIRST_BACKUP_DELAY: Duration = Duration::from_millis(100);
/// Each further bank waits this much longer, because every bank verifies every copy of a submitted order.
const BACKUP_INTERVAL: Duration = Duration::from_millis(500);

impl Console {
    /// Returns how long this bank leaves the submission of an approved order to the others.
    pub(super) fn compute_backup_delay(&self, connection: &Connection, order_id: OrderId) -> Result<Duration> {
        let sql = "SELECT iif(max(bank = ?2), sum(bank < ?2), count(*)) FROM statements
                   WHERE order_id = ?1 AND approval NOTNULL";
        let rank: u32 =
            connection.prepare_cached(sql)?.query_one((order_id.to_string(), self.bank.get()), |row| row.get(0))?;
        Ok(FIRST_BACKUP_DELAY + rank * BACKUP_INTERVAL)
    }

    pub(super) fn schedule_submission(self: &Arc<Self>, order_id: OrderId, delay: Duration) {
        let console = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            console.start_job(Job::SubmitOrder(order_id));
        });
    }

    /// Returns once the ledger has committed, queued or finally refused the order. A queued order cannot fail.
    pub(in crate::service) async fn submit_order(&self, order_id: OrderId) -> Result<()> {
        if self.query_ledger(FindOperations(vec![order_id.0])).await? != [OperationStatus::Absent] {
            return Ok(());
        }
        // An approval under a key that this console has not seen yet would be removed as invalid.
        self.refresh_ledger_status().await?;
        if let Some(order) = self.assemble_order(order_id)? {
            self.send_order(order_id, order).await?;
        }
        Ok(())
    }

    async fn send_order(&self, order_id: OrderId, order: ApprovedOrder) -> Result<()> {
        let proposer = order.content.proposer;
        let request = EncodedRequest::new(&WorkerRequest::SubmitOperation(Box::new(Operation::Order(order))));
        let request = request.map_err(anyhow::Error::from)?;
        let accept_response = |response| match response {
            WorkerResponse::Committed(_) | WorkerResponse::Queued => Some(Ok(())),
            WorkerResponse::Rejected(rejection) => Some(Err(rejection)),
            _ => None,
        };
        match self.workers.call_any_worker(&order_id.0, &request, WORKER_HEDGE_DELAY, accept_response).await {
            Some(Ok(())) => Ok(()),
            None => Err(ErrorCode::Unavailable
                .with_message("no result: this bank's workers or validator, or a quorum of banks, are unavailable")),
            Some(Err(rejection @ (Rejection::InsufficientApprovals | Rejection::KeyNotReady))) => {
                Err(ErrorCode::Unavailable.with_message(rejection))
            }
            Some(Err(Rejection::RevokedOrder)) => self.storage.records.write(|connection| {
                let kind = StatementKind::Withdrawal("the ledger has its revocation".into());
                insert_statement(connection, proposer, &Statement { order_id, kind })?;
                self.tally_statements(connection, order_id).map(drop)
            }),
            Some(Err(rejection)) => self.storage.records.write(|connection| {
                let sql = "UPDATE orders SET ledger_rejection = ? WHERE order_id = ? AND sequence IS NULL";
                Ok(connection.execute(sql, (rejection.to_string(), order_id.to_string())).map(drop)?)
            }),
        }
    }

    /// Returns the order with its approvals, if it still waits for submission.
    ///
    /// Approvals under a replaced key are removed first, so that their banks can approve again.
    fn assemble_order(&self, order_id: OrderId) -> Result<Option<ApprovedOrder>> {
        let sql = "SELECT bank, approval FROM statements WHERE order_id = ? AND approval IS NOT NULL";
        let (status, approvals) = self.storage.records.read(|connection| {
            let approvals = query_rows(connection, sql, [order_id.to_string()], |row| {
                Ok((row.get_bank("bank")?, Signature(row.get("approval")?)))
            })?;
            Ok((load_order(connection, order_id)?.status, approvals))
        })?;
        if status != OrderStatus::Approved {
            return Ok(None);
        }
        if let Some((bank, _)) =
            approvals.iter().find(|(bank, signature)| !self.is_valid_approval(*bank, order_id, signature))
        {
            self.storage.records.write(|connection| {
                connection.execute(
                    "UPDATE statements SET approval = NULL WHERE order_id = ? AND bank = ?",
                    (order_id.to_string(), bank.get()),
                )?;
                self.tally_statements(connection, order_id)
            })?;
            return self.assemble_order(order_id);
        }
        Ok(Some(ApprovedOrder {
            content: self.load_proposal(order_id)?.proposal.order,
            approvals: approvals.into_iter().collect(),
        }))
    }
}
