//! The rules for holds, lifts, expiries, seizures and burns. Each change of an account's holds reaches the freeze tree at
//! the end of its block.

use super::{LedgerState, state::require};
use crate::{
    HoldId, HoldRow, InquiryId, LiftRow, Order, OrderAction, OrderEffect, Rejection, RowOutcome, RowRefusal,
    RuleVersion, SeizureRow,
};
use septet_crypto::{AccountId, Amount, OrderId, hash_value};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// Most holds that expire in one block. The others follow in the next blocks.
const MAX_BLOCK_EXPIRIES: usize = 2_048;

impl LedgerState {
    /// Returns whether the order has been queued, and not sequenced yet.
    pub fn is_order_queued(&self, order_id: &OrderId) -> bool {
        self.freezes.is_queued(order_id) || self.extension.holds.is_queued(order_id)
    }

    /// Lists the orders that have been queued, and not sequenced yet.
    pub fn list_queued_orders(&self) -> impl Iterator<Item = (OrderId, &Order)> {
        self.freezes.list_queued_orders().chain(self.extension.holds.list_queued_orders())
    }

    /// From version 5, returns the holds of `rows` that a queued lift names, or that a queued hold will outrank.
    fn select_stale_holds(&self, rows: &[SeizureRow]) -> BTreeSet<(HoldId, AccountId)> {
        if self.get_rule_version() < RuleVersion::V5 {
            return BTreeSet::new();
        }
        let seized_holds = BTreeSet::from_iter(rows.iter().map(|row| (row.hold_id, row.account)));
        let lift_rows = self.list_queued_orders().flat_map(|(_, order)| order.get_lift_rows());
        let lifted_holds = lift_rows.map(|row| (row.hold_id, row.account)).filter(|hold| seized_holds.contains(hold));

        let mut min_queued_priorities = BTreeMap::from_iter(rows.iter().map(|row| (row.account, u16::MAX)));
        for row in self.list_queued_orders().flat_map(|(_, order)| order.get_hold_rows()) {
            min_queued_priorities.entry(row.account).and_modify(|priority| *priority = row.priority.min(*priority));
        }
        let outranked_holds = seized_holds.iter().copied().filter(|(hold_id, account)| {
            let mut holds = self.extension.holds.get_account(account).into_iter().flat_map(|holds| &holds.holds);
            holds.find(|hold| hold.id == *hold_id).is_some_and(|hold| min_queued_priorities[account] < hold.priority)
        });
        lifted_holds.chain(outranked_holds).collect()
    }

    /// Rejects a lift or seizure that would be sequenced before one of its holds. It can be submitted again.
    pub(super) fn check_named_holds(&self, order: &Order) -> Result<(), Rejection> {
        let is_early = match &order.action {
            // The lift of a queued urgent hold is queued behind it, and from version 5 that of a routine hold too.
            OrderAction::LiftHold { rows } if self.get_rule_version() < RuleVersion::V5 => {
                rows.iter().any(|row| self.extension.holds.is_queued(&row.hold_id.order_id))
            }
            OrderAction::Seize { rows, .. } => rows.iter().any(|row| self.is_order_queued(&row.hold_id.order_id)),
            _ => false,
        };
        require(!is_early, Rejection::QueuedHold)
    }

    /// Rejects a seizure whose approvers have counted balances that this ledger may never have had.
    pub(super) fn check_inquiry(&self, order: &Order) -> Result<(), Rejection> {
        let OrderAction::Seize { inquiry, .. } = order.action else { return Ok(()) };
        require(self.extension.holds.get_inquiry_id(inquiry.sequence) == Some(inquiry), Rejection::UnknownInquiry)
    }

    /// Records the next entry, which is the hold or balance order `order_id`.
    pub(super) fn record_inquiry(&mut self, order_id: OrderId) {
        // For a queued order, `ledger` lacks the entries of this block, which follow from `block_hash` and the time.
        let history = (self.block_hash, self.checkpoint.time_ms, self.ledger.compute_root(), order_id);
        let history_hash = hash_value("septet/inquiry-history/v1", &history);
        self.extension.holds.add_inquiry(InquiryId { sequence: self.get_next_sequence(), history_hash });
    }

    pub(super) fn add_holds(&mut self, order_id: OrderId, rows: &[HoldRow], is_urgent: bool) -> Vec<OrderEffect> {
        self.record_inquiry(order_id);
        let (cutoff, time_ms) = (self.get_next_sequence(), self.checkpoint.time_ms);
        let (holds, freezes) = (&mut self.extension.holds, Arc::make_mut(&mut self.freezes));
        let add_hold = |(row, row_index): (&HoldRow, u32)| {
            require(row.expiry_ms.is_none_or(|expiry_ms| time_ms < expiry_ms), RowRefusal::Expired)?;
            require(freezes.has_slot_for(&row.account), RowRefusal::HoldListFull)?;
            let amount = holds.add_hold(HoldId { order_id, row_index }, row, cutoff)?;
            if freezes.set_held_amounts(row.account, holds.get_amounts(&row.account)) {
                // A routine hold starts no freeze interval, so no freeze waits because of it.
                freezes.discard_roots(is_urgent.then_some(time_ms));
            }
            Ok(amount)
        };
        let outcomes = rows.iter().zip(0..).map(add_hold).map(to_outcome).collect();
        if !is_urgent {
            holds.start_interval(time_ms);
        }
        vec![OrderEffect::Outcomes { order_id, outcomes }]
    }

    pub(super) fn lift_holds(&mut self, order_id: OrderId, rows: &[LiftRow]) -> Vec<OrderEffect> {
        let sequence = self.get_next_sequence();
        let lift_hold = |row: &LiftRow| {
            self.extension.holds.lift_hold(row, sequence).inspect(|_| self.publish_amounts(row.account))
        };
        vec![OrderEffect::Outcomes { order_id, outcomes: rows.iter().map(lift_hold).map(to_outcome).collect() }]
    }

    pub(super) fn seize_holds(
        &mut self,
        order_id: OrderId,
        recipient: AccountId,
        rows: &[SeizureRow],
    ) -> Vec<OrderEffect> {
        let (sequence, time_ms, initial) =
            (self.get_next_sequence(), self.checkpoint.time_ms, self.extension.holds.clone());
        let stale_holds = self.select_stale_holds(rows);
        let seize_hold = |row: &SeizureRow| {
            // No order undoes a seizure, so it must not pass the queued order, which would have changed the account's version.
            require(!stale_holds.contains(&(row.hold_id, row.account)), RowRefusal::StaleVersion)?;
            let result = self.extension.holds.seize_hold(row, &initial, sequence, time_ms);
            result.inspect(|_| self.publish_amounts(row.account))
        };
        let results = Vec::from_iter(rows.iter().map(seize_hold));
        let amount = Amount(results.iter().flatten().map(|amount| amount.0).sum());
        let outcomes = OrderEffect::Outcomes { order_id, outcomes: results.into_iter().map(to_outcome).collect() };
        let credit = (amount != Amount::ZERO).then_some(OrderEffect::Credit { order_id, recipient, amount });
        [outcomes].into_iter().chain(credit).collect()
    }

    pub(super) fn expire_holds(&mut self) {
        let (next_sequence, time_ms) = (self.get_next_sequence(), self.checkpoint.time_ms);
        for _ in 0..MAX_BLOCK_EXPIRIES {
            let Some(account) = self.extension.holds.expire_hold(time_ms, next_sequence) else { return };
            self.publish_amounts(account);
        }
    }

    pub(super) fn check_burn(&self, account: &AccountId, amount: Amount) -> Result<(), Rejection> {
        let holds = self.extension.holds.get_account(account);
        require(holds.is_some_and(|holds| amount <= holds.seized), Rejection::ExcessBurn)
    }

    pub(super) fn apply_burn(&mut self, account: AccountId, amount: Amount) {
        let sequence = self.get_next_sequence();
        self.extension.holds.burn_amount(account, amount, sequence);
        self.publish_amounts(account);
    }

    /// Passes on a change that does not raise the floor, so the accepted roots stay.
    fn publish_amounts(&mut self, account: AccountId) {
        Arc::make_mut(&mut self.freezes).set_held_amounts(account, self.extension.holds.get_amounts(&account));
    }
}

fn to_outcome(result: Result<Amount, RowRefusal>) -> RowOutcome {
    result.map_or_else(|cause| RowOutcome::Refused { cause }, |amount| RowOutcome::Applied { amount })
}
