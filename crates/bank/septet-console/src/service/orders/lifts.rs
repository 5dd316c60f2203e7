//! Keeps each release behind the approved restrictions of its accounts, which would otherwise be free in between.
//!
//! The ledger does not know an order before it is submitted, and any bank can submit a release that has five approvals.
//! A bank therefore neither signs nor submits a release while such a restriction may be waiting.

use std::{
    collections::{BTreeSet, HashMap},
    time::Duration,
};

use septet_crypto::{AccountId, BankId, MAX_FAULTY_BANKS, OrderId, QUORUM};
use septet_ledger::{
    AccountEffect, Order, OrderAction, Rejection, RuleVersion,
    view::{FindOperations, GetOrder, GetRules, OperationStatus},
};
use tokio::time::{Instant, sleep};

use super::Orders;
use crate::{
    ConsoleError, ErrorCode, Result,
    error::require,
    model::ORDER_KINDS,
    storage::{RowExt as _, query_rows},
    time::get_block_time_ms,
};

/// A checker's request waits this long for the restrictions that precede its releases.
const RESTRICTION_WAIT_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// Each id of a query can cost a certificate in its result.
const IDS_PER_QUERY: usize = 256;
/// A freeze of accounts that are all frozen needs no capacity.
const FULL_LIST_ADVICE: &str = "; the freeze list is full, so lift another freeze first, or have the proposer withdraw \
                                that freeze and enter its frozen accounts and its other accounts as two orders";

/// The number of banks that have approved the row `candidate`, or that are among the `?2` banks of the bit mask `?1` and
/// so may have. A rejection lowers no count, because a bank can still approve after it.
const POSSIBLE_APPROVAL_COUNT: &str = "(
    SELECT ?2 + count(approval) FILTER (WHERE (?1 >> bank) & 1 = 0) FROM statements WHERE order_id = candidate.order_id
)";

/// Returns the kinds of orders that have `effect`, as a JSON array for `json_each`.
pub(super) fn format_kinds(effect: AccountEffect) -> String {
    let kinds = ORDER_KINDS.iter().filter(|kind| kind.get_account_effect() == Some(effect));
    serde_json::json!(Vec::from_iter(kinds)).to_string()
}

/// The last attempt to read all feeds to their ends.
pub(super) struct FeedReading {
    start_time: Instant,
    unread_banks: Vec<BankId>,
}

impl Orders {
    /// Waits until this bank may sign the releases `lift_ids`. Returns those that it may not sign.
    pub(super) async fn find_blocked_lifts(&self, lift_ids: &BTreeSet<OrderId>) -> HashMap<OrderId, ConsoleError> {
        let deadline = Instant::now() + RESTRICTION_WAIT_TIMEOUT;
        let mut errors = HashMap::new();
        while !lift_ids.is_empty() {
            let unread_banks = self.read_all_feeds().await;
            let restrictions = self.list_waiting_restrictions(&unread_banks, QUORUM).await;
            errors.clear();
            for &lift_id in lift_ids {
                let result = match &restrictions {
                    Ok(restrictions) => self.check_lift_order(lift_id, restrictions, &unread_banks).await,
                    Err(error) => Err(error.clone()),
                };
                errors.extend(result.err().map(|error| (lift_id, error)));
            }
            if errors.is_empty() || Instant::now() >= deadline {
                break;
            }
            sleep(RETRY_DELAY).await;
        }
        errors
    }

    /// Fails while this bank must not submit the approved release `lift_id`.
    pub(super) async fn check_lift_submission(&self, lift_id: OrderId) -> Result<()> {
        let unread_banks = self.read_all_feeds().await;
        // More than MAX_FAULTY_BANKS of the release's approvers have approved an earlier restriction too. Faulty banks
        // alone cannot reach that count.
        let restrictions = self.list_waiting_restrictions(&unread_banks, MAX_FAULTY_BANKS + 1).await?;
        self.check_lift_order(lift_id, &restrictions, &unread_banks).await
    }

    /// Like [`Self::list_unread_banks`], but concurrent callers share the requests of one that began after them.
    async fn read_all_feeds(&self) -> Vec<BankId> {
        let call_time = Instant::now();
        let mut last_reading = self.feed_reading.lock().await;
        if let Some(reading) = last_reading.as_ref().filter(|reading| reading.start_time > call_time) {
            return reading.unread_banks.clone();
        }
        let (start_time, unread_banks) = (Instant::now(), self.list_unread_banks().await);
        last_reading.insert(FeedReading { start_time, unread_banks }).unread_banks.clone()
    }

    /// Lists the restrictions that have five approvals, or may have them with those of `unread_banks`, and that the ledger
    /// would not put before a release.
    ///
    /// Fails if an unknown order may be one, or one that has `min_download_approvals` and is not downloaded yet.
    async fn list_waiting_restrictions(
        &self,
        unread_banks: &[BankId],
        min_download_approvals: usize,
    ) -> Result<Vec<(OrderId, Order)>> {
        require!(
            unread_banks.len() < QUORUM,
            Unavailable,
            "the lift waits for the consoles of {}, which may have approved a freeze, hold or seizure of its accounts",
            self.banks.format_bank_names(unread_banks)
        );
        let (mask, unread_count) = (unread_banks.iter().map(|bank| 1 << bank.get()).sum::<u32>(), unread_banks.len());
        let (is_downloading, order_ids): (_, Vec<OrderId>) = self.storage.records.read(|connection| {
            let sql = format!(
                "SELECT 1 FROM pending_downloads AS candidate
                 WHERE NOT EXISTS (SELECT 1 FROM orders WHERE order_id = candidate.order_id)
                     AND ({POSSIBLE_APPROVAL_COUNT} >= ?3
                         OR (SELECT count(approval) FROM statements WHERE order_id = candidate.order_id) >= ?4)"
            );
            let values = (mask, unread_count, QUORUM, min_download_approvals);
            let is_downloading = connection.prepare_cached(&sql)?.exists(values)?;
            let sql = format!(
                "SELECT order_id FROM orders AS candidate
                 WHERE sequence IS NULL AND kind IN (SELECT value FROM json_each(?5)) AND (is_queued
                     OR approval_deadline_ms >= ?4 AND unexpired_status IN ('approved', 'pending', 'rejected')
                         AND {POSSIBLE_APPROVAL_COUNT} >= ?3)"
            );
            let values = (mask, unread_count, QUORUM, get_block_time_ms(), format_kinds(AccountEffect::Restriction));
            Ok((is_downloading, query_rows(connection, &sql, values, |row| row.parse_column("order_id"))?))
        })?;
        require!(
            !is_downloading,
            Unavailable,
            "the lift waits for the download of an order that may be an approved freeze, hold or seizure"
        );
        self.load_unprotected_orders(&order_ids).await
    }

    /// Loads those of the restrictions `order_ids` that the ledger would let a release pass.
    async fn load_unprotected_orders(&self, order_ids: &[OrderId]) -> Result<Vec<(OrderId, Order)>> {
        let mut orders = Vec::new();
        for chunk in order_ids.chunks(IDS_PER_QUERY) {
            let protects_routine_holds = self.ledger.query_ledger(GetRules).await?.current >= RuleVersion::V5;
            let statuses = self.ledger.query_ledger(FindOperations(chunk.iter().map(|id| id.0).collect())).await?;
            for (&order_id, status) in chunk.iter().zip(statuses) {
                let is_absent = status == OperationStatus::Absent;
                if is_absent || (status == OperationStatus::Queued && !protects_routine_holds) {
                    let order = self.order_store.load_proposal(order_id)?.proposal.order;
                    if is_absent || matches!(order.action, OrderAction::Hold { is_urgent: false, .. }) {
                        orders.push((order_id, order));
                    }
                }
            }
        }
        Ok(orders)
    }

    /// Returns the accounts that `order` restricts or releases. Those of an unfreeze are the accounts of its freeze.
    pub(super) async fn list_order_accounts(&self, order: &Order) -> Result<BTreeSet<AccountId>> {
        let OrderAction::Unfreeze { freeze_order_id } = order.action else {
            return Ok(order.list_affected_accounts().copied().collect());
        };
        let freeze = self.ledger.query_ledger(GetOrder(freeze_order_id)).await?.ok_or_else(|| {
            let message = format!("this bank's ledger does not have the freeze {freeze_order_id} yet");
            ErrorCode::Unavailable.with_message(message)
        })?;
        Ok(freeze.order.content.list_affected_accounts().copied().collect())
    }

    /// Fails if one of `restrictions` shares an account with the release `lift_id`.
    async fn check_lift_order(
        &self,
        lift_id: OrderId,
        restrictions: &[(OrderId, Order)],
        unread_banks: &[BankId],
    ) -> Result<()> {
        if restrictions.is_empty() {
            return Ok(());
        }
        let accounts = self.list_order_accounts(&self.order_store.load_proposal(lift_id)?.proposal.order).await?;
        let shares_account = |order: &Order| order.list_restricted_accounts().any(|id| accounts.contains(id));
        let Some((order_id, order)) = restrictions.iter().find(|(_, order)| shares_account(order)) else {
            return Ok(());
        };
        let state = match unread_banks {
            [] => "has five approvals".to_owned(),
            _ => format!(
                "may have five approvals, counting the unreachable consoles of {}, until it is approved or withdrawn",
                self.banks.format_bank_names(unread_banks)
            ),
        };
        let is_list_full = self.describe_deferral(*order_id) == Some(Rejection::FreezeListFull.to_string());
        Err(ErrorCode::Unavailable.with_message(format_args!(
            "the lift waits for the {} order {order_id}, which names one of its accounts and {state}{}",
            order.get_kind(),
            if is_list_full { FULL_LIST_ADVICE } else { "" }
        )))
    }
}
