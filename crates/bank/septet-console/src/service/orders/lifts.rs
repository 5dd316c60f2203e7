//! Keeps the lift of a freeze behind the approved freezes of its accounts, which would otherwise be free in between.
//!
//! The ledger does not know an order before it is submitted, and any bank can submit a lift that has five approvals.
//! A bank therefore signs no lift while such a freeze may be waiting, and submits none while it knows of one.

use std::{collections::HashMap, time::Duration};

use septet_crypto::{BankId, MAX_FAULTY_BANKS, OrderId, QUORUM};
use septet_ledger::{OrderAction, Rejection, view::GetOrder};
use tokio::time::{Instant, sleep};

use super::Orders;
use crate::{
    ConsoleError, Result,
    error::require,
    storage::{RowExt as _, query_rows},
    time::get_block_time_ms,
};

/// Exceeds the longest time for which the ledger queues a freeze by default.
const FREEZE_WAIT_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// A freeze of accounts that are all frozen needs no capacity.
const FULL_LIST_ADVICE: &str = "; the freeze list is full, so lift another freeze first, or have the proposer withdraw \
                                that freeze and enter its frozen accounts and its other accounts as two orders";

/// The number of banks that have approved the row `candidate`, or that are in the bit mask `?1` and so may have.
///
/// The latter do not count once five banks have approved or rejected it, so that two banks cannot stall a lift.
const POSSIBLE_APPROVAL_COUNT: &str = "(
    SELECT iif(
        count(coalesce(approval, rejection_reason)) >= 5,
        count(approval),
        ?2 + count(approval) FILTER (WHERE (?1 >> bank) & 1 = 0)
    ) FROM statements WHERE order_id = candidate.order_id
)";

impl Orders {
    /// Waits until this bank may sign `lifts`, which maps each lift to its freeze. Returns those that it may not sign.
    pub(super) async fn find_blocked_lifts(&self, lifts: &HashMap<OrderId, OrderId>) -> HashMap<OrderId, ConsoleError> {
        let deadline = Instant::now() + FREEZE_WAIT_TIMEOUT;
        let mut errors = HashMap::new();
        while !lifts.is_empty() {
            let unread_banks = self.list_unread_banks().await;
            let waiting_freezes = self.list_waiting_freezes(&unread_banks, QUORUM);
            errors.clear();
            for (&lift_id, &lifted_id) in lifts {
                let result = match &waiting_freezes {
                    Ok(freeze_ids) => self.check_lift_order(lifted_id, freeze_ids, &unread_banks).await,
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

    /// Fails while this bank must not submit an approved lift of `lifted_id`.
    pub(super) async fn check_lift_submission(&self, lifted_id: OrderId) -> Result<()> {
        // More than MAX_FAULTY_BANKS of the lift's approvers have approved such a freeze too, and their feeds are read up
        // to the lift. Faulty banks alone cannot reach that count.
        self.check_lift_order(lifted_id, &self.list_waiting_freezes(&[], MAX_FAULTY_BANKS + 1)?, &[]).await
    }

    /// Lists the uncommitted freezes that have five approvals, or may have them with those of `unread_banks`.
    ///
    /// Fails if an unknown order may be one, or one that has `min_download_approvals` and is not downloaded yet.
    fn list_waiting_freezes(&self, unread_banks: &[BankId], min_download_approvals: usize) -> Result<Vec<OrderId>> {
        require!(
            unread_banks.len() < QUORUM,
            Unavailable,
            "the lift waits for the consoles of {}, which may have approved a freeze of its accounts",
            self.banks.format_bank_names(unread_banks)
        );
        let (mask, unread_count) = (unread_banks.iter().map(|bank| 1 << bank.get()).sum::<u32>(), unread_banks.len());
        let (is_downloading, freeze_ids): (_, Vec<OrderId>) = self.storage.records.read(|connection| {
            let sql = format!(
                "SELECT 1 FROM pending_downloads AS candidate
                 WHERE NOT EXISTS (SELECT 1 FROM orders WHERE order_id = candidate.order_id)
                     AND {POSSIBLE_APPROVAL_COUNT} >= ?3"
            );
            let is_downloading =
                connection.prepare_cached(&sql)?.exists((mask, unread_count, min_download_approvals))?;
            let sql = format!(
                "SELECT order_id FROM orders AS candidate
                 WHERE sequence IS NULL AND kind = 'freeze' AND {POSSIBLE_APPROVAL_COUNT} >= ?3
                     AND (unexpired_status = 'approved'
                         OR unexpired_status IN ('pending', 'rejected') AND approval_deadline_ms >= ?4)"
            );
            let values = (mask, unread_count, QUORUM, get_block_time_ms());
            Ok((is_downloading, query_rows(connection, &sql, values, |row| row.parse_column("order_id"))?))
        })?;
        require!(
            !is_downloading,
            Unavailable,
            "the lift waits for the download of an order that may be an approved freeze"
        );
        Ok(freeze_ids)
    }

    /// Fails while one of `freeze_ids` shares an account with `lifted_id`, and could commit after its lift.
    async fn check_lift_order(
        &self,
        lifted_id: OrderId,
        freeze_ids: &[OrderId],
        unread_banks: &[BankId],
    ) -> Result<()> {
        if freeze_ids.is_empty() {
            return Ok(());
        }
        let lifted = self.ledger.query_ledger(GetOrder(lifted_id)).await?.map(|lifted| lifted.order.content.action);
        require!(lifted.is_some(), Unavailable, "this bank's ledger does not have the freeze {lifted_id} yet");
        let Some(OrderAction::Freeze { accounts: lifted_accounts }) = lifted else { return Ok(()) };
        let state = match unread_banks {
            [] => "has five approvals".to_owned(),
            _ => format!(
                "may have five approvals, counting the unreachable consoles of {}, until five banks have approved or rejected it",
                self.banks.format_bank_names(unread_banks)
            ),
        };
        for &freeze_id in freeze_ids {
            if let OrderAction::Freeze { accounts } = self.order_store.load_proposal(freeze_id)?.proposal.order.action {
                let advice = match self.deferrals.lock().get(&freeze_id) {
                    Some(Rejection::FreezeListFull) => FULL_LIST_ADVICE,
                    _ => "",
                };
                // The ledger commits a queued freeze before any later lift of its accounts.
                require!(
                    accounts.is_disjoint(&lifted_accounts) || self.is_order_accepted(freeze_id).await?,
                    Unavailable,
                    "the lift waits for the freeze {freeze_id}, which names one of its accounts and {state}{advice}"
                );
            }
        }
        Ok(())
    }
}
