//! What this bank checks itself before it approves an order with rows.
//!
//! Execution cannot check that an account has the money that a seizure takes. The honest approvers' check here is all
//! that keeps a seizure from creating money (`docs/protocol/accounts.md`).

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::ensure;
use septet_crypto::{AccountId, Amount, OrderId};
use septet_escrow::ResultPublicKey;
use septet_evidence::holds::{RowStatus, SignedBatch, list_order_rows};
use septet_ledger::{HoldId, OrderAction, OrderKind, view::GetInquiryId};
use septet_messages::console::Proposal;
use tokio::{task::block_in_place, time::Instant};

use super::{
    Holds, RowConflicts,
    balances::{HeldAccount, HeldAccounts, MAX_BALANCE_WAIT},
};
use crate::{
    ErrorCode, Result,
    error::require,
    model::{CaughtAmount, OrderRecord, has_rows},
    service::order_store::load_order,
};

/// Returns whether an approval of `order` needs [`Holds::check_orders`].
pub(crate) fn needs_check(order: &OrderRecord) -> bool {
    order.kind == OrderKind::Seize || order.batch_key.is_some()
}

/// Fails if a seizure would pay the debtor, which would release its hold.
pub(super) fn check_court_account(account: AccountId, court_account: AccountId) -> Result<(), String> {
    if account == court_account { Err("the court's account is the debtor's own account".into()) } else { Ok(()) }
}

/// Fails while a balance of `accounts` is not decrypted.
pub(super) fn check_decrypted(accounts: &HeldAccounts) -> Result<()> {
    let is_pending = |held: &&HeldAccount| {
        held.holds.holds.first().is_some_and(|hold| held.find_caught_amount(&hold.id) == Some(CaughtAmount::Pending))
    };
    let pending_count = accounts.values().filter(is_pending).count();
    require!(
        pending_count == 0,
        Unavailable,
        "this bank is still decrypting the balances of {pending_count} of the {} accounts, which needs five banks' \
         custodians; repeat the request",
        accounts.len()
    );
    Ok(())
}

impl Holds {
    /// Returns the amount that a seizure of `amount`, or of all that is caught, takes, and the account's version.
    pub(super) fn check_seizure_row(
        &self,
        accounts: &HeldAccounts,
        (account, hold_id): (AccountId, HoldId),
        amount: Option<Amount>,
    ) -> Result<(Amount, u64), String> {
        let state =
            accounts.get(&account).and_then(|held| Some((held.find_caught_amount(&hold_id)?, held.holds.version)));
        let (caught, version) = state.ok_or("the hold is not an active hold on this account")?;
        let CaughtAmount::Known { amount: caught_amount, .. } = caught else {
            return Err(
                "no order has disclosed the balance to this bank's operator since the account's last hold, lift, \
                 expiry or seizure; enter a balance order first"
                    .into(),
            );
        };
        let amount = amount.unwrap_or(caught_amount);
        if amount > caught_amount || amount == Amount::ZERO {
            return Err(format!(
                "the hold has caught {}; if money has arrived since, enter a balance order first",
                self.genesis.currency.format_amount(caught_amount)
            ));
        }
        Ok((amount, version))
    }

    /// Succeeds if every row of the seizure `order_id` takes at most what its hold has caught at the row's version.
    ///
    /// A success is stored. It stays true, because the ledger refuses a row whose account has another version by then,
    /// and an order whose inquiry a restart has lost.
    pub async fn check_seizure(self: &Arc<Self>, order_id: OrderId, timeout: Duration) -> Result<()> {
        let (records, key) = (&self.storage.records, [order_id.to_string()]);
        let sql = "SELECT 1 FROM checked_seizures WHERE order_id = ?";
        if records.read(|connection| Ok(connection.prepare_cached(sql)?.exists(key.clone())?))? {
            return Ok(());
        }
        let order = self.order_store.load_proposal(order_id)?.proposal.order;
        let OrderAction::Seize { recipient, inquiry, rows } = &order.action else { return Ok(()) };
        let result = rows.iter().try_for_each(|row| check_court_account(row.account, *recipient));
        result.map_err(|cause| ErrorCode::InvalidTargets.with_message(cause))?;
        // Without the newest holds and balance orders, a valid row could be reported as invalid.
        self.ledger.confirm_current_ledger().await?;
        require!(
            self.ledger.query_ledger(GetInquiryId(inquiry.sequence)).await? == Some(*inquiry),
            InvalidTargets,
            "the ledger lacks the balance inquiry that the seizure names as entry {}",
            inquiry.sequence
        );
        let mut accounts = self.query_holds(rows.iter().map(|row| row.account).collect()).await?;
        // The order stays valid if a restart loses a later inquiry.
        accounts.values_mut().for_each(|held| held.limit_inquiries(inquiry.sequence));
        self.add_balances(&mut accounts, timeout).await?;
        check_decrypted(&accounts)?;
        let mut failures = rows.iter().filter_map(|row| {
            let cause = match self.check_seizure_row(&accounts, (row.account, row.hold_id), Some(row.amount)) {
                Ok((_, version)) if version == row.version => return None,
                Ok((_, version)) => {
                    format!("the row names version {} of the account, which has {version}", row.version)
                }
                Err(cause) => cause,
            };
            Some((row, cause))
        });
        if let Some((row, cause)) = failures.next() {
            return Err(ErrorCode::InvalidTargets.with_message(format_args!(
                "this bank cannot confirm {} of the seizure's {} rows; the first takes {} from account {}: {cause}",
                1 + failures.count(),
                rows.len(),
                self.genesis.currency.format_amount(row.amount),
                row.account
            )));
        }
        records.write(|connection| Ok(connection.execute("REPLACE INTO checked_seizures VALUES (?)", key).map(drop)?))
    }

    /// Checks a seizure as soon as it is stored, before later orders change the versions of its accounts.
    pub fn start_seizure_check(self: &Arc<Self>, order_id: OrderId) {
        self.seizure_jobs.start_job(self, order_id);
    }

    pub(super) async fn attempt_seizure_check(self: &Arc<Self>, order_id: OrderId) -> Result<()> {
        if !self.storage.records.read(|connection| load_order(connection, order_id))?.is_open() {
            return Ok(());
        }
        // An approval repeats a failed check, and reports its cause.
        let result = self.check_seizure(order_id, MAX_BALANCE_WAIT).await;
        result.or_else(|error| if error.code == ErrorCode::InvalidTargets { Ok(()) } else { Err(error) })
    }

    /// Returns whether this bank may approve each of `orders`, provided that it has approved none of its conflicts.
    pub async fn check_orders(self: &Arc<Self>, orders: &[OrderRecord]) -> HashMap<OrderId, Result<RowConflicts>> {
        let (deadline, mut indexes, mut results) = (Instant::now() + MAX_BALANCE_WAIT, HashMap::new(), HashMap::new());
        for order in orders {
            let result = async {
                self.check_seizure(order.order_id, deadline.saturating_duration_since(Instant::now())).await?;
                if let Some(batch_key) = order.batch_key {
                    // Only a current ledger has the removal of a stolen key.
                    self.ledger.confirm_current_ledger().await?;
                    self.ledger.check_court_key(&order.court, batch_key).await?;
                }
                self.find_row_conflicts(order, &mut indexes).await
            };
            results.insert(order.order_id, result.await);
        }
        results
    }

    /// Compares the rows of `proposal` with its `document`, and returns the signer's key if that is a signed batch.
    pub fn verify_rows(&self, proposal: &Proposal, document: &[u8]) -> anyhow::Result<Option<ResultPublicKey>> {
        let Proposal { order, details, .. } = proposal;
        if !has_rows(order.get_kind()) {
            return Ok(None);
        }
        block_in_place(|| {
            if !SignedBatch::has_magic(document) {
                let has_own_case = list_order_rows(order).iter().all(|(row, _)| row.case_number.is_some());
                ensure!(has_own_case, "a row has another case than the order, whose document is no signed batch");
                return Ok(None);
            }
            ensure!(details.repeats.is_none(), "a signed batch executes once; ask the court for a new batch");
            let batch = SignedBatch::from_bytes(document)?.verify(&self.genesis)?;
            let expected = batch.match_order(order)?.0.iter().filter(|row| row.status == RowStatus::Excluded).count();
            let actual = details.list_report.excluded_row_count as usize;
            ensure!(actual == expected, "the proposer reports {actual} rows as left out, but has left out {expected}");
            ensure!(
                (&details.legal_basis, details.deadline_ms) == (&batch.content.legal_basis, batch.content.deadline_ms),
                "the order's legal basis or deadline is not that of the signed batch"
            );
            Ok(Some(batch.court_key))
        })
    }
}
