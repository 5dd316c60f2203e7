//! What this bank's ledger and other orders add to an order that an officer reviews.

use std::time::Duration;

use septet_crypto::OrderId;
use septet_ledger::{OrderKind, TargetLabel, view::AccountStatus};

use super::OrderQueue;
use crate::{
    ErrorCode, Result,
    model::{OrderRecord, OrderReview, OrderStatus, has_rows},
    service::{
        Officer, Permission,
        ledger::INTERACTIVE_QUERY_TIMEOUT,
        order_store::{load_order, read_order},
        to_ledger_error,
    },
    storage::query_rows,
    time::get_time_ms,
};

const MAX_LISTED_LIFTS: usize = 20;
const SEIZURE_CHECK_WAIT: Duration = Duration::from_secs(2);

async fn limit_query_time<T>(query: impl Future<Output = Result<T>>) -> Result<T> {
    let result = tokio::time::timeout(INTERACTIVE_QUERY_TIMEOUT, query).await;
    result.map_err(|_| to_ledger_error(format_args!("no answer within {INTERACTIVE_QUERY_TIMEOUT:?}")))?
}

impl OrderQueue {
    /// Compares an order with the other orders and with the ledger.
    pub async fn review_order(&self, officer: &Officer, order_id: OrderId) -> Result<OrderReview> {
        officer.check_permission(Permission::ViewOrders)?;
        let order = self.storage.records.read(|connection| load_order(connection, order_id))?;
        self.audit_log.log_view(officer, "view_order", order_id, "")?;
        // A lift is compared by the accounts of its freeze.
        let labels = self.order_store.find_targets(order.lifts.unwrap_or(order_id))?;
        let mut review = OrderReview {
            ambiguities: self.order_store.find_ambiguities(order_id)?,
            overlaps: self.order_store.find_overlaps(&labels, order.document_hash, Some(&order))?,
            unregistered_count: 0,
            still_frozen_count: 0,
            is_court_key_registered: false,
            court_key_error: None,
            needs_revocation: order.status == OrderStatus::Withdrawn && order.approval_deadline_ms >= get_time_ms(),
            revocation_sequence: None,
            ledger_error: None,
            rows: None,
            is_seizure_confirmed: false,
            seizure_error: None,
        };
        let result = limit_query_time(self.compare_with_ledger(officer, &order, &labels, &mut review)).await;
        review.ledger_error = result.err().map(|error| error.message);
        Ok(review)
    }

    async fn compare_with_ledger(
        &self,
        officer: &Officer,
        order: &OrderRecord,
        labels: &[TargetLabel],
        review: &mut OrderReview,
    ) -> Result<()> {
        if order.status == OrderStatus::Withdrawn {
            review.revocation_sequence = self.orders.find_revocation(order.proposer, order.order_id).await?;
        }
        if has_rows(order.kind) && order.document_name.is_some() {
            review.rows = Some(self.holds.summarize_rows(officer, order).await?);
        }
        if let Some(court_key) = order.get_court_key().or(order.batch_key).filter(|_| order.is_open()) {
            match self.ledger.check_court_key(&order.court, court_key).await {
                Err(error) if error.code == ErrorCode::InvalidInput => review.court_key_error = Some(error.message),
                result => review.is_court_key_registered = result.map(|()| true)?,
            }
        }
        match order.kind {
            OrderKind::Freeze | OrderKind::Unfreeze | OrderKind::Hold => {
                let mut statuses = self.query_target_accounts(labels).await?;
                if statuses.iter().any(|status| !status.is_registered) {
                    self.ledger.confirm_current_ledger().await?;
                    statuses = self.query_target_accounts(labels).await?;
                }
                let freeze_id = order.lifts.unwrap_or(order.order_id);
                let has_other_freeze =
                    |status: &&AccountStatus| status.freeze_order_ids.iter().any(|id| *id != freeze_id);
                review.unregistered_count = statuses.iter().filter(|status| !status.is_registered).count();
                review.still_frozen_count = statuses.iter().filter(has_other_freeze).count();
            }
            // The outcome of the check tells what the holds have caught.
            OrderKind::Seize
                if order.is_open()
                    && order.target_error.is_none()
                    && officer.has_permission(Permission::ViewResults) =>
            {
                let result = self.holds.check_seizure(order.order_id, SEIZURE_CHECK_WAIT).await;
                (review.is_seizure_confirmed, review.seizure_error) =
                    (result.is_ok(), result.err().map(|error| error.message));
            }
            _ => {}
        }
        Ok(())
    }

    /// Lists the lifts of `freeze_id` that can still take effect.
    pub fn list_pending_lifts(&self, officer: &Officer, freeze_id: OrderId) -> Result<Vec<OrderRecord>> {
        officer.check_permission(Permission::ViewOrders)?;
        let sql = "SELECT * FROM order_states WHERE lifts = ? AND (is_open(status) OR status = 'approved')
                   ORDER BY order_number LIMIT ?";
        self.storage
            .records
            .read(|connection| query_rows(connection, sql, (freeze_id.to_string(), MAX_LISTED_LIFTS), read_order))
    }

    /// Returns each account of `freeze_id` with the freezes that cover it now. It fails unless the ledger is current.
    pub async fn list_covering_freezes(
        &self,
        officer: &Officer,
        freeze_id: OrderId,
    ) -> Result<Vec<(TargetLabel, Vec<OrderId>)>> {
        officer.check_permission(Permission::ViewOrders)?;
        self.orders.wait_for_synchronization().await?;
        let labels = self.order_store.load_targets(freeze_id)?;
        let statuses = self.query_target_accounts(&labels).await?;
        self.audit_log.log_view(officer, "view_targets", freeze_id, "")?;
        Ok(labels.into_iter().zip(statuses.into_iter().map(|status| status.freeze_order_ids)).collect())
    }

    /// Returns the ledger's state of each account among `labels`. It fails quickly, because an officer waits.
    pub async fn query_target_accounts(&self, labels: &[TargetLabel]) -> Result<Vec<AccountStatus>> {
        let get_account = |label: &TargetLabel| match label {
            TargetLabel::Account(account_id) => Some(*account_id),
            TargetLabel::Payment(_) => None,
        };
        let account_ids: Vec<_> = labels.iter().filter_map(get_account).collect();
        limit_query_time(self.ledger.query_accounts(&account_ids)).await
    }
}
