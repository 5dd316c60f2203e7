//! This bank's reviews, approvals, rejections and withdrawals, and the tally of all banks' statements.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use rusqlite::Connection;
use septet_crypto::{BankId, OrderId, QUORUM, SigningKey};
use septet_ledger::{AccountEffect, Order};
use septet_messages::console::{Statement, StatementKind};

use super::{
    Orders, jobs::Job, lifts::format_kinds, proposal::check_approval_deadline, revocation::create_late_withdrawal_error,
};
use crate::{
    ErrorCode, Result,
    error::require,
    model::{
        ApprovalOutcome, Decision, MAX_BULK_APPROVALS, MISSING_ENTRIES_ACTION, OfficerRole, OrderRecord, OrderStatus,
    },
    service::{
        Officer, Permission,
        holds::{RowConflicts, check_single_approval, needs_check, shares_instruction},
        ledger::INTERACTIVE_QUERY_TIMEOUT,
        normalize_text,
        order_store::{find_order, load_order},
    },
    storage::{RowExt as _, query_rows},
    time::{DAY_MS, get_time_ms},
};

/// Keeps each transaction short, so that a bulk approval does not delay an urgent one.
const APPROVALS_PER_TRANSACTION: usize = 200;
const LEDGER_REFRESH_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) fn normalize_reason(reason: &str) -> Result<String> {
    normalize_text("the reason", reason, 500)
}

/// Stores what `bank` says of an order, and returns whether that is new. The caller has validated `statement`.
pub(super) fn insert_statement(connection: &Connection, bank: BankId, statement: &Statement) -> Result<bool> {
    let (approval, rejection_reason, withdrawal_reason) = match &statement.kind {
        StatementKind::Approval(signature) => (Some(signature.0), None, None),
        StatementKind::Rejection(reason) => (None, Some(reason), None),
        StatementKind::Withdrawal(reason) => (None, None, Some(reason)),
    };
    let mut upsert = connection.prepare_cached(
        "INSERT INTO statements VALUES (?1, ?2, ?3, ?4, ?5, ?6) ON CONFLICT DO UPDATE SET
             approval = coalesce(?3, approval),
             rejection_reason = coalesce(?4, rejection_reason),
             withdrawal_reason = coalesce(withdrawal_reason, ?5),
             received_ms = iif(approval IS NULL, ?6, received_ms)
         WHERE (?3 NOTNULL AND approval IS NOT ?3)
             OR (?4 NOTNULL AND rejection_reason IS NOT ?4)
             OR (?5 NOTNULL AND withdrawal_reason IS NULL)",
    )?;
    let row_count = upsert.execute((
        statement.order_id.to_string(),
        bank.get(),
        approval,
        rejection_reason,
        withdrawal_reason,
        get_time_ms(),
    ))?;
    Ok(row_count > 0)
}

/// Ends the makers' reviews of all undecided orders. After a restore, a lost rejection may have retracted any of them.
pub(crate) fn clear_open_reviews(connection: &Connection) -> Result<()> {
    let sql = "UPDATE orders SET maker = NULL
               WHERE own_decision IS NOT 'approved' AND is_open(unexpired_status)";
    Ok(connection.execute(sql, ()).map(drop)?)
}

fn check_open(order: &OrderRecord) -> Result<()> {
    require!(order.is_open(), Conflict, "the order takes no further decision, because its status is {}", order.status);
    Ok(())
}

impl Orders {
    /// Updates an order's counts from the stored statements, and returns the order if this bank has it.
    ///
    /// A queued order has a quorum and no withdrawal, even if this console lacks an approval under a replaced key.
    pub(super) fn tally_statements(&self, connection: &Connection, order_id: OrderId) -> Result<Option<OrderRecord>> {
        let mut update = connection.prepare_cached(
            "UPDATE orders SET (approval_count, rejection_count, own_decision, withdrawal_reason) = (
                 SELECT
                     max(count(approval), is_queued * ?3),
                     count(rejection_reason) FILTER (WHERE approval IS NULL),
                     max(CASE WHEN approval NOTNULL THEN 'approved' WHEN rejection_reason NOTNULL THEN 'rejected' END)
                         FILTER (WHERE bank = ?2),
                     max(statements.withdrawal_reason) FILTER (WHERE bank = proposer AND NOT is_queued)
                 FROM statements WHERE order_id = ?1
             ), is_draft = is_draft AND NOT EXISTS (
                 SELECT 1 FROM statements WHERE order_id = ?1 AND bank = ?2 AND approval NOTNULL
             ) WHERE order_id = ?1",
        )?;
        update.execute((order_id.to_string(), self.bank.get(), QUORUM))?;
        find_order(connection, order_id)
    }

    /// Records a maker's review of each order, or signs each order for a checker.
    pub async fn approve_orders(
        self: &Arc<Self>,
        officer: &Officer,
        order_ids: &[OrderId],
    ) -> Result<Vec<ApprovalOutcome>> {
        officer.check_permission(Permission::DecideOrders)?;
        require!(
            order_ids.len() <= MAX_BULK_APPROVALS,
            TooLarge,
            "order_ids has more than {MAX_BULK_APPROVALS} orders"
        );
        // A key replacement that has just committed must not be missed, nor a draft that a second console has just
        // discarded. An approval needs no validator otherwise.
        let refresh = futures::future::join(self.ledger.refresh_ledger_status(), self.read_revocations(true));
        let _ = tokio::time::timeout(LEDGER_REFRESH_TIMEOUT, refresh).await;
        let read_key = || (officer.role == OfficerRole::Checker).then(|| self.ledger.read_approval_key()).transpose();
        let approval_key = read_key()?;
        let mut outcomes = Vec::from_iter(order_ids.iter().map(|&order_id| ApprovalOutcome { order_id, error: None }));
        // Releases come last, so that none is submitted before a restriction of the same request has its approval.
        let sql = "SELECT order_id FROM orders WHERE sequence IS NULL AND kind IN (SELECT value FROM json_each(?))
                       AND NOT is_queued";
        let kinds = [format_kinds(AccountEffect::Release)];
        let read_ids = |connection: &Connection| query_rows(connection, sql, kinds, |row| row.parse_column("order_id"));
        let mut lift_ids = BTreeSet::from_iter(self.storage.records.read(read_ids)?);
        lift_ids.retain(|lift_id| approval_key.is_some() && order_ids.contains(lift_id));
        // Orders whose rows need a check follow the others, so that their checks delay none of those.
        let unchecked_orders = self.list_unchecked_orders(order_ids)?;
        let (mut lift_outcomes, other_outcomes): (Vec<_>, Vec<_>) =
            outcomes.iter_mut().partition(|outcome| lift_ids.contains(&outcome.order_id));
        let (mut unchecked_outcomes, mut other_outcomes): (Vec<_>, Vec<_>) = other_outcomes
            .into_iter()
            .partition(|outcome| unchecked_orders.iter().any(|order| order.order_id == outcome.order_id));
        self.store_approvals(officer, approval_key.as_ref(), &mut other_outcomes, &HashMap::new())?;
        if !unchecked_orders.is_empty() {
            // An unrecorded balance order would make a valid seizure fail its check. Each check reports a stale ledger.
            let _ = self.wait_for_synchronization().await;
        }
        let mut checks = self.holds.check_orders(&unchecked_orders).await;
        // The bank may replace its key during either wait.
        if !unchecked_outcomes.is_empty() {
            self.store_approvals(officer, read_key()?.as_ref(), &mut unchecked_outcomes, &checks)?;
        }
        if !lift_outcomes.is_empty() {
            let errors = self.find_blocked_lifts(&lift_ids).await;
            checks.extend(errors.into_iter().map(|(lift_id, error)| (lift_id, Err(error))));
            self.store_approvals(officer, read_key()?.as_ref(), &mut lift_outcomes, &checks)?;
        }
        Ok(outcomes)
    }

    /// Lists those of `order_ids` that this bank can approve only after a check of their rows.
    fn list_unchecked_orders(&self, order_ids: &[OrderId]) -> Result<Vec<OrderRecord>> {
        self.storage.records.read(|connection| {
            let mut orders = Vec::new();
            for &order_id in order_ids {
                let is_approvable = |order: &OrderRecord| {
                    order.is_open() && order.own_decision != Some(Decision::Approved) && order.target_error.is_none()
                };
                if let Some(order) = find_order(connection, order_id)?.filter(is_approvable)
                    && (needs_check(&order) || shares_instruction(connection, &order)?)
                {
                    orders.push(order);
                }
            }
            Ok(orders)
        })
    }

    /// Approves the order of each of `outcomes`, or stores there why it does not.
    fn store_approvals(
        self: &Arc<Self>,
        officer: &Officer,
        approval_key: Option<&SigningKey>,
        outcomes: &mut [&mut ApprovalOutcome],
        checks: &HashMap<OrderId, Result<RowConflicts>>,
    ) -> Result<()> {
        for chunk in outcomes.chunks_mut(APPROVALS_PER_TRANSACTION) {
            let mut approved_ids = Vec::new();
            self.storage.records.write(|connection| {
                for outcome in chunk {
                    match self.approve_order(connection, officer, approval_key, outcome.order_id, checks) {
                        Err(error) if matches!(error.code, ErrorCode::Internal | ErrorCode::Unauthenticated) => {
                            return Err(error);
                        }
                        Ok(OrderStatus::Approved) => approved_ids.push(outcome.order_id),
                        result => outcome.error = result.err(),
                    }
                }
                Ok(())
            })?;
            approved_ids.into_iter().for_each(|order_id| self.start_job(Job::SubmitOrder(order_id)));
            self.notify_readers(self.bank);
        }
        Ok(())
    }

    /// Makes every check before it records anything, so that a refused order leaves no decision in the transaction.
    fn approve_order(
        &self,
        connection: &Connection,
        officer: &Officer,
        approval_key: Option<&SigningKey>,
        order_id: OrderId,
        checks: &HashMap<OrderId, Result<RowConflicts>>,
    ) -> Result<OrderStatus> {
        if approval_key.is_some() {
            self.remove_own_void_approval(connection, order_id)?;
        }
        let (order, username) = (load_order(connection, order_id)?, &officer.username);
        if order.own_decision == Some(Decision::Approved) {
            return Ok(order.status);
        }
        check_open(&order)?;
        check_approval_deadline(order.approval_deadline_ms)?;
        if let Some(target_error) = &order.target_error {
            return Err(ErrorCode::InvalidTargets.with_message(target_error));
        }
        require!(
            !needs_check(&order) || checks.contains_key(&order_id),
            Unavailable,
            "the order has changed during the request, so its rows are not checked; repeat the request"
        );
        let conflicts = checks.get(&order_id).cloned().transpose()?.unwrap_or_default();
        check_single_approval(connection, &order, &conflicts)?;
        let Some(approval_key) = approval_key else {
            connection
                .prepare_cached("UPDATE orders SET maker = coalesce(maker, ?) WHERE order_id = ?")?
                .execute((username, order_id.to_string()))?;
            self.audit_log.log_officer_action(connection, officer, "review_order", order_id, "")?;
            return Ok(order.status);
        };
        require!(
            order.maker.is_some(),
            MakerReviewRequired,
            "a maker at this bank must review the order before a checker approves it"
        );
        connection
            .prepare_cached("UPDATE orders SET checker = ? WHERE order_id = ?")?
            .execute((username, order_id.to_string()))?;
        let signature = approval_key.sign(&Order::derive_approval_digest(&order_id));
        self.publish_statement(connection, &Statement { order_id, kind: StatementKind::Approval(signature) })?;
        self.audit_log.log_officer_action(connection, officer, "approve_order", order_id, "")?;
        Ok(load_order(connection, order_id)?.status)
    }

    /// Rejects another bank's order. One officer suffices, because a maker and a checker can still approve it.
    pub async fn reject_order(self: &Arc<Self>, officer: &Officer, order_id: OrderId, reason: &str) -> Result<()> {
        officer.check_permission(Permission::DecideOrders)?;
        let reason = normalize_reason(reason)?;
        let silent_banks = self.read_own_statements().await;
        self.storage.records.write(|connection| {
            let order = load_order(connection, order_id)?;
            check_open(&order)?;
            require!(order.proposer != self.bank, Conflict, "this bank proposed the order; withdraw it instead");
            require!(
                order.own_decision != Some(Decision::Approved),
                Conflict,
                "this bank has approved the order, and an approval is final"
            );
            connection
                .prepare_cached("UPDATE orders SET maker = NULL WHERE order_id = ?")?
                .execute([order_id.to_string()])?;
            self.audit_log.log_officer_action(connection, officer, "reject_order", order_id, &reason)?;
            self.publish_statement(connection, &Statement { order_id, kind: StatementKind::Rejection(reason) })
        })?;
        self.notify_readers(self.bank);
        require!(
            silent_banks.is_empty() || !self.may_have_second_console(order_id).await?,
            Unavailable,
            "the rejection is stored, but not confirmed: a second console of this bank may have approved the order, and \
             the consoles of {}, which could have that approval, do not answer; repeat the rejection when they do",
            self.banks.format_bank_names(&silent_banks)
        );
        Ok(())
    }

    /// Returns whether another console may have acted for this bank since any bank could have entered `order_id`.
    ///
    /// A proposer enters an order at most a day before its time of service, which only a faulty one overstates.
    async fn may_have_second_console(&self, order_id: OrderId) -> Result<bool> {
        if !matches!(
            tokio::time::timeout(INTERACTIVE_QUERY_TIMEOUT, self.audit_log.check_newest_anchor()).await,
            Ok(Ok(_))
        ) {
            return Ok(true);
        }
        // A copy of the database logs its restore, and the console from which it came logs the copy's anchors as a gap.
        let sql = "SELECT 1 FROM audit_log WHERE action IN (?, 'detect_restore')
                       AND time_ms + ? >= (SELECT min(served_ms, coalesce(min(received_ms), 0))
                                           FROM orders LEFT JOIN statements USING (order_id) WHERE order_id = ?)";
        let values = (MISSING_ENTRIES_ACTION, DAY_MS, order_id.to_string());
        self.storage.records.read(|connection| Ok(connection.prepare(sql)?.exists(values)?))
    }

    /// Withdraws an order, and revokes its id on the ledger. Repeating a withdrawal is not an error.
    ///
    /// A draft is revoked too, because any copy of this console's database could publish it.
    pub async fn withdraw_order(self: &Arc<Self>, officer: &Officer, order_id: OrderId, reason: &str) -> Result<()> {
        officer.check_permission(Permission::DecideOrders)?;
        let reason = normalize_reason(reason)?;
        let store_withdrawal =
            |connection: &Connection| self.store_withdrawal(connection, officer, order_id, reason.clone());
        // The fifth approval can arrive at any time, so only the transaction can tell whether the ledger must be asked.
        let is_stored = self
            .storage
            .records
            .write(|connection| {
                let is_approved = load_order(connection, order_id)?.status == OrderStatus::Approved;
                (!is_approved).then(|| store_withdrawal(connection)).transpose()
            })?
            .is_some();
        if !is_stored {
            if self.is_order_accepted(order_id).await? {
                return Err(create_late_withdrawal_error());
            }
            self.storage.records.write(store_withdrawal)?;
        }
        self.notify_readers(self.bank);
        self.start_job(Job::RevokeOrder(order_id));
        self.submit_revocation(order_id).await
    }

    fn store_withdrawal(
        &self,
        connection: &Connection,
        officer: &Officer,
        order_id: OrderId,
        reason: String,
    ) -> Result<()> {
        let order = load_order(connection, order_id)?;
        require!(
            order.proposer == self.bank,
            Forbidden,
            "only {}, the proposer, may withdraw the order",
            self.banks.get_bank_name(order.proposer)
        );
        let sql = "SELECT NOT is_draft, is_queued FROM orders WHERE order_id = ?";
        let (is_published, is_queued): (bool, bool) =
            connection.prepare_cached(sql)?.query_one([order_id.to_string()], |row| row.try_into())?;
        require!(
            !is_published || officer.role == OfficerRole::Checker,
            Forbidden,
            "only a checker may withdraw an order that the other banks have received"
        );
        if order.sequence.is_some() || is_queued {
            return Err(create_late_withdrawal_error());
        }
        if order.status == OrderStatus::Withdrawn {
            return Ok(());
        }
        if order.status != OrderStatus::Approved {
            check_open(&order)?;
        }
        self.audit_log.log_officer_action(connection, officer, "withdraw_order", order_id, &reason)?;
        let statement = Statement { order_id, kind: StatementKind::Withdrawal(reason) };
        self.record_own_withdrawal(connection, &statement, is_published)
    }

    /// Stores `statement`, and appends it to the feed only if its order `is_published`.
    pub(super) fn record_own_withdrawal(
        &self,
        connection: &Connection,
        statement: &Statement,
        is_published: bool,
    ) -> Result<()> {
        if is_published {
            return self.publish_statement(connection, statement);
        }
        insert_statement(connection, self.bank, statement)?;
        self.tally_statements(connection, statement.order_id).map(drop)
    }
}
