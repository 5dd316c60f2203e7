//! Finds the seizures from a statement's accounts. They are public, and have no tracing tag.

use super::Tracer;
use super::trace::TracedSeizure;
use crate::LedgerSource;
use anyhow::{Result, bail};
use septet_ledger::view::{ListOrders, MAX_QUERY_ITEMS};
use septet_ledger::{
    Approved, Operation, Order, OrderAction, OrderEffect, OrderKind, RowOutcome, Sequence, StatementScope,
};
use septet_link::Environment;

impl<E: Environment, L: LedgerSource> Tracer<'_, E, L> {
    /// Returns the applied rows of the seizure orders before `end` that name an account of `scope`.
    pub(super) async fn read_seizures(&self, scope: &StatementScope, end: Sequence) -> Result<Vec<TracedSeizure>> {
        let mut seizures = Vec::new();
        for first_index in (0..).step_by(MAX_QUERY_ITEMS) {
            let orders = self.query(ListOrders { first_index }).await?;
            for order in &orders {
                if order.kind == OrderKind::Seize && order.sequence < end {
                    seizures.extend(self.read_seizure_order(scope, order.sequence).await?);
                }
            }
            if orders.get(MAX_QUERY_ITEMS - 1).is_none_or(|last| last.sequence >= end) {
                break;
            }
        }
        Ok(seizures)
    }

    async fn read_seizure_order(&self, scope: &StatementScope, sequence: Sequence) -> Result<Vec<TracedSeizure>> {
        let items = vec![(sequence, ()), (Sequence(sequence.0 + 1), ())];
        let entries = self.read_page(items, |(), proven| Ok(Some(proven))).await?;
        let (
            Operation::Order(Approved {
                content: Order { action: OrderAction::Seize { recipient, rows, .. }, .. },
                ..
            }),
            Operation::Effect(OrderEffect::Outcomes { outcomes, .. }),
        ) = (&entries[0].operation, &entries[1].operation)
        else {
            bail!("entry {sequence} is not a seizure order");
        };
        let (reference, time_ms) = (entries[0].entry.to_reference(), entries[0].entry.time_ms);
        let own_rows = rows.iter().zip(outcomes).filter(|(row, _)| scope.accounts.contains(&row.account));
        let seizures = own_rows.filter_map(|(row, outcome)| {
            let &RowOutcome::Applied { amount } = outcome else { return None };
            Some(TracedSeizure { reference, time_ms, account: row.account, recipient: *recipient, amount })
        });
        Ok(seizures.collect())
    }
}
