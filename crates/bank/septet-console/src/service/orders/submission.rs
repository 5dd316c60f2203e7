//! Submits the orders that have five approvals.

use std::{sync::Arc, time::Duration};

use rusqlite::Connection;
use septet_crypto::{OrderId, Signature};
use septet_ledger::{
    AccountEffect, ApprovedOrder, Operation, Order, Rejection,
    view::{FindOperations, GetCourtKeys, OperationStatus},
};
use septet_link::EncodedRequest;
use septet_messages::worker::{WorkerRequest, WorkerResponse};

use super::{Orders, jobs::Job};
use crate::{
    ErrorCode, Result,
    model::OrderStatus,
    service::order_store::load_order,
    storage::{RowExt as _, query_rows},
    time::get_block_time_ms,
};

const WORKER_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// The bank that knowingly gives the fifth approval submits at once. If two banks approve at the same time, neither
/// knows, so the approver with the lowest number submits after this delay.
const FIRST_BACKUP_DELAY: Duration = Duration::from_millis(100);
/// Each further bank waits this much longer, because every bank verifies every copy of a submitted order.
const BACKUP_INTERVAL: Duration = Duration::from_millis(500);
/// The time until an order that the ledger refuses for a temporary cause is submitted again. It grows with the order's
/// size, to about 35 s for the largest freeze.
const MIN_DEFERRAL: Duration = Duration::from_secs(3);
const DEFERRAL_PER_BYTE: Duration = Duration::from_micros(10);

impl Orders {
    /// Returns how long this bank leaves the submission of an approved order to the others.
    pub(super) fn compute_backup_delay(&self, connection: &Connection, order_id: OrderId) -> Result<Duration> {
        let sql = "SELECT iif(max(bank = ?2), sum(bank < ?2), count(*)) FROM statements
                   WHERE order_id = ?1 AND approval NOTNULL";
        let rank: u32 =
            connection.prepare_cached(sql)?.query_one((order_id.to_string(), self.bank.get()), |row| row.get(0))?;
        Ok(FIRST_BACKUP_DELAY + rank * BACKUP_INTERVAL)
    }

    pub(super) fn schedule_submission(self: &Arc<Self>, order_id: OrderId, delay: Duration) {
        let orders = self.clone();
        self.tasks.spawn_task(async move {
            tokio::time::sleep(delay).await;
            orders.start_job(Job::SubmitOrder(order_id));
        });
    }

    /// Returns whether the ledger has committed or queued the order. A queued order cannot fail.
    pub(super) async fn is_order_accepted(&self, order_id: OrderId) -> Result<bool> {
        Ok(self.ledger.query_ledger(FindOperations(vec![order_id.0])).await? != [OperationStatus::Absent])
    }

    /// Submits the order, or passes it to the queue of releases.
    pub(super) async fn dispatch_submission(self: &Arc<Self>, order_id: OrderId) -> Result<()> {
        let kind = self.storage.records.read(|connection| load_order(connection, order_id))?.kind;
        if kind.get_account_effect() == Some(AccountEffect::Release) {
            self.release_jobs.start_job(self, order_id);
            return Ok(());
        }
        self.submit_order(order_id).await
    }

    /// Fails while the order must wait for another one. An expired order need not, because the ledger rejects it.
    async fn check_predecessors(&self, order_id: OrderId, order: &Order) -> Result<()> {
        if order.approval_deadline_ms < get_block_time_ms() {
            return Ok(());
        }
        self.check_lost_predecessors(order_id, order).await?;
        if order.get_kind().get_account_effect() == Some(AccountEffect::Release) {
            self.check_lift_submission(order_id).await?;
        }
        Ok(())
    }

    /// Returns once the ledger has accepted or refused the order. After a temporary refusal the job starts again later.
    pub(super) async fn submit_order(self: &Arc<Self>, order_id: OrderId) -> Result<()> {
        let mut deferral = None;
        if !self.is_order_accepted(order_id).await? {
            self.ledger.refresh_ledger_status().await?;
            self.remove_void_approvals(Some(order_id)).await?;
            if let Some(order) = self.assemble_order(order_id)? {
                let result = self.check_predecessors(order_id, &order.content).await;
                result.inspect_err(|error| _ = self.deferrals.lock().insert(order_id, error.message.clone()))?;
                let delay = MIN_DEFERRAL + DEFERRAL_PER_BYTE * borsh::object_length(&order)? as u32;
                deferral =
                    self.send_order(order_id, order).await?.inspect(|_| self.schedule_submission(order_id, delay));
            }
        }
        let mut deferrals = self.deferrals.lock();
        deferrals.remove(&order_id);
        deferrals.extend(deferral.map(|rejection| (order_id, rejection.to_string())));
        Ok(())
    }

    /// Returns the ledger's rejection if its cause is temporary.
    async fn send_order(&self, order_id: OrderId, order: ApprovedOrder) -> Result<Option<Rejection>> {
        let (proposer, court) = (order.content.proposer, order.content.case.court.clone());
        let court_key = order.content.get_recipients().and_then(|recipients| recipients.court_key);
        let request = EncodedRequest::new(&WorkerRequest::SubmitOperation(Box::new(Operation::Order(order))));
        let request = request.map_err(anyhow::Error::from)?;
        let accept_response = |response| match response {
            WorkerResponse::Committed(_) | WorkerResponse::Queued => Some(Ok(())),
            WorkerResponse::Rejected(rejection) => Some(Err(rejection)),
            _ => None,
        };
        match self.ledger.workers.call_any_worker(&order_id.0, &request, WORKER_HEDGE_DELAY, accept_response).await {
            Some(Ok(())) => Ok(()),
            None => Err(ErrorCode::Unavailable
                .with_message("no result: this bank's workers or validator, or a quorum of banks, are unavailable")),
            Some(Err(rejection @ (Rejection::InsufficientApprovals | Rejection::KeyNotReady))) => {
                Err(ErrorCode::Unavailable.with_message(rejection))
            }
            Some(Err(
                rejection @ (Rejection::FreezeListFull
                | Rejection::HoldQueueFull
                | Rejection::QueuedHold
                | Rejection::UnknownAccount
                | Rejection::InactiveRule),
            )) => return Ok(Some(rejection)),
            Some(Err(rejection @ Rejection::UnknownCourtKey)) => {
                let court_keys = self.ledger.query_ledger(GetCourtKeys).await?;
                if !court_key.is_some_and(|key| court_keys.is_barred(&court, &key)) {
                    return Ok(Some(rejection));
                }
                self.record_failure(order_id, "the court key was removed, or is registered for another court")
            }
            Some(Err(Rejection::RevokedOrder)) => self.record_revocation(proposer, order_id),
            Some(Err(rejection)) => self.record_failure(order_id, &rejection.to_string()),
        }?;
        Ok(None)
    }

    fn record_failure(&self, order_id: OrderId, cause: &str) -> Result<()> {
        let sql = "UPDATE orders SET ledger_rejection = ?
                   WHERE order_id = ? AND unexpired_status = 'approved' AND NOT is_queued";
        self.storage.records.write(|connection| Ok(connection.execute(sql, (cause, order_id.to_string())).map(drop)?))
    }

    /// Returns the order with its approvals, if it still waits for submission.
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
        Ok(Some(ApprovedOrder {
            content: self.order_store.load_proposal(order_id)?.proposal.order,
            approvals: approvals.into_iter().collect(),
        }))
    }

    /// Returns why an approved order waits, if the ledger has not accepted it.
    pub fn describe_deferral(&self, order_id: OrderId) -> Option<String> {
        self.deferrals.lock().get(&order_id).cloned()
    }
}
