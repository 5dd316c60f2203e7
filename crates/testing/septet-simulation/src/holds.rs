//! A court's holds, seizures and lifts, and the check that all banks account for them alike.

use std::{collections::BTreeMap, num::NonZeroU64, sync::Arc};

use anyhow::{Context as _, Result, bail, ensure};
use commonware_runtime::Clock as _;
use septet_crypto::{AccountId, AccountKey, BankId};
use septet_fixtures::{create_hold_row, create_lift_row, create_seizure_row};
use septet_ledger::{
    AccountKind, HoldId, LedgerEntry, Operation, OrderAction, OrderEffect, RowOutcome,
    view::{FindHolds, GetHoldTotals, GetInquiryId, HoldTotals},
};

use crate::{Clients, Cluster, clients::RETRY_DELAY, cluster::QUERY_TIMEOUT, operations::OperationKind};

const HELD_AMOUNT: u64 = 100;
const SEIZED_AMOUNT: NonZeroU64 = NonZeroU64::new(30).unwrap();

impl Clients {
    /// Starts the hold of a random account, two competing seizures, the burn and the lift. All must commit before the
    /// simulation ends.
    pub fn start_seizure(self: &Arc<Self>, is_urgent: bool) {
        let clients = self.clone();
        self.start_task(async move {
            if let Err(error) = clients.run_seizure(is_urgent).await {
                clients.cluster.monitor.lock().violations.push(format!("{error:#}"));
            }
        });
    }

    async fn run_seizure(&self, is_urgent: bool) -> Result<()> {
        let burn = self.draft_payment().await;
        let (account, recipient) =
            (AccountId(burn.id_nullifier.0), self.register_account(AccountKey(burn.id_nullifier.0)).await);
        let hold =
            self.create_order(OrderAction::Hold { is_urgent, rows: vec![create_hold_row(account, HELD_AMOUNT)] });
        let hold_id = HoldId { order_id: hold.compute_id(), row_index: 0 };
        self.commit_order(hold).await;
        let (version, inquiry) = loop {
            let validator = &self.cluster.validators[self.draw_bank().to_index()];
            let status = validator.run_query(FindHolds(vec![account]), QUERY_TIMEOUT).await;
            if let Some(holds) = status.ok().and_then(|mut status| status.accounts.pop()?)
                && let Ok(Some(inquiry)) = validator.run_query(GetInquiryId(holds.held_since), QUERY_TIMEOUT).await
            {
                break (holds.version, inquiry);
            }
            self.cluster.context.sleep(RETRY_DELAY).await;
        };
        let rows = vec![create_seizure_row(account, hold_id, version, SEIZED_AMOUNT.get())];
        let seize =
            || self.commit_order(self.create_order(OrderAction::Seize { recipient, inquiry, rows: rows.clone() }));
        futures::join!(seize(), seize());
        let lift = self.create_order(OrderAction::LiftHold { rows: vec![create_lift_row(account, hold_id, Some(1))] });
        let settle_burn = self.settle_draft(burn, OperationKind::Burn(account, SEIZED_AMOUNT));
        let (is_burned, ()) = futures::join!(settle_burn, self.commit_order(lift));
        ensure!(is_burned, "the burn of {account} has a spent nullifier");
        Ok(())
    }
}

impl Cluster {
    /// Returns the totals at the certified checkpoint of `bank`, if it answers.
    pub async fn fetch_hold_totals(&self, bank: BankId) -> Option<HoldTotals> {
        self.validators[bank.to_index()].run_query(GetHoldTotals, QUERY_TIMEOUT).await.ok()
    }
}

/// Checks that each seizure of `ledger` applies once and is credited, that no burn exceeds it, and that every bank has the
/// totals that follow. `ledger` must have all orders with rows, and the entries of their effects.
pub async fn check_holds(cluster: &Cluster, ledger: &[(LedgerEntry, Operation)]) -> Result<()> {
    let (mut totals, mut credited, mut unburned) = (HoldTotals::default(), 0, BTreeMap::new());
    for (index, (LedgerEntry { sequence, .. }, operation)) in ledger.iter().enumerate() {
        match operation {
            Operation::Effect(OrderEffect::Credit { amount, .. }) => credited += u128::from(*amount),
            Operation::Effect(OrderEffect::Outcomes { outcomes, .. }) => {
                let Operation::Order(order) = &ledger[index - 1].1 else { bail!("entry {sequence} follows no order") };
                let [RowOutcome::Applied { amount }] = outcomes[..] else { continue };
                if let OrderAction::Hold { .. } = order.content.action {
                    (totals.account_count, totals.held) = (totals.account_count + 1, totals.held + u128::from(amount));
                    continue;
                }
                totals.held -= u128::from(amount);
                if let OrderAction::Seize { rows, .. } = &order.content.action {
                    ensure!(unburned.insert(rows[0].account, amount.0).is_none(), "entry {sequence} repeats a seizure");
                    totals.seized += u128::from(amount);
                }
            }
            Operation::Account(body) if let AccountKind::Burn { account, amount } = body.kind => {
                let seized = unburned.entry(account).or_default();
                *seized =
                    seized.checked_sub(amount.get()).with_context(|| format!("burn {sequence} exceeds the seizure"))?;
                totals.burned += u128::from(amount.get());
            }
            _ => {}
        }
    }
    ensure!(credited == totals.seized, "courts have received {credited}, and seized {}", totals.seized);
    for bank in BankId::ALL {
        let actual =
            cluster.wait_for("the totals of the holds", async || cluster.fetch_hold_totals(bank).await).await?;
        ensure!(actual == totals, "bank {bank} has {actual:?}, expected {totals:?}");
    }
    Ok(())
}
