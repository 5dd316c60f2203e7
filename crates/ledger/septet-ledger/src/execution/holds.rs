//! The active holds and the seized amounts of all accounts, from rule version 4.
//!
//! The maps are persistent, so a clone is free and a change costs the logarithm of the number of held accounts.

use super::state::require;
use crate::{
    ApprovedOrder, HoldId, HoldRow, InquiryId, LiftRow, Order, OrderKind, Rejection, RowRefusal, SeizureRow, Sequence,
    view::{AccountHolds, ActiveHold, HoldTotals},
};
use borsh::{BorshDeserialize, BorshSerialize};
use rpds::{RedBlackTreeMapSync, RedBlackTreeSetSync};
use septet_crypto::{AccountId, Amount, Digest, FREEZE_SHARD_COUNT, HeldAmounts, OrderId, get_freeze_shard_index};
use std::{collections::BTreeSet, io, sync::Arc};

/// Most active holds on one account.
pub const MAX_ACCOUNT_HOLDS: usize = 256;
/// Most held accounts in one shard of the freeze tree.
pub const MAX_SHARD_HOLDS: u32 = 1 << 16;
/// Most rows of routine holds that wait, and most rows of the lifts behind them. One block sequences them all.
pub const MAX_QUEUED_HOLD_ROWS: u64 = 200_000;

/// Holds, seizures and the routine holds that wait.
#[derive(Clone, Debug)]
pub struct HoldState {
    accounts: RedBlackTreeMapSync<AccountId, AccountHolds>,
    /// Each hold that has an expiry, by that time.
    expiries: RedBlackTreeSetSync<(u64, AccountId, HoldId)>,
    /// The number of `accounts` in each shard.
    shard_counts: Arc<[u32; FREEZE_SHARD_COUNT]>,
    /// The queued routine holds and, from version 5, the releases of their accounts, each with its index in the queue.
    queue: RedBlackTreeMapSync<OrderId, (u64, Arc<ApprovedOrder>)>,
    /// The accounts that `queue` restricts.
    queued_accounts: RedBlackTreeSetSync<AccountId>,
    /// The number of rows of the lifts in `queue`.
    queued_lift_row_count: u64,
    /// The `history_hash` of each hold and balance order.
    inquiries: RedBlackTreeMapSync<Sequence, Digest>,
    counters: HoldCounters,
}

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
struct HoldCounters {
    totals: HoldTotals,
    last_version: u64,
    queued_row_count: u64,
    /// Time of the last block that sequenced a routine hold.
    routine_time_ms: Option<u64>,
}

impl Default for HoldState {
    fn default() -> Self {
        Self {
            accounts: RedBlackTreeMapSync::new_sync(),
            expiries: RedBlackTreeSetSync::new_sync(),
            shard_counts: Arc::new([0; FREEZE_SHARD_COUNT]),
            queue: RedBlackTreeMapSync::new_sync(),
            queued_accounts: RedBlackTreeSetSync::new_sync(),
            queued_lift_row_count: 0,
            inquiries: RedBlackTreeMapSync::new_sync(),
            counters: HoldCounters::default(),
        }
    }
}

impl HoldState {
    /// Returns the state of `account` if it is held.
    pub fn get_account(&self, account: &AccountId) -> Option<&AccountHolds> {
        self.accounts.get(account)
    }

    /// Returns the totals of all accounts.
    pub fn get_totals(&self) -> HoldTotals {
        self.counters.totals
    }

    /// Returns the id of the entry `sequence` if that is a hold or balance order.
    pub fn get_inquiry_id(&self, sequence: Sequence) -> Option<InquiryId> {
        self.inquiries.get(&sequence).map(|&history_hash| InquiryId { sequence, history_hash })
    }

    pub(super) fn add_inquiry(&mut self, InquiryId { sequence, history_hash }: InquiryId) {
        self.inquiries.insert_mut(sequence, history_hash);
    }

    pub(super) fn get_amounts(&self, account: &AccountId) -> Option<HeldAmounts> {
        self.accounts.get(account).map(|holds| HeldAmounts { floor: holds.get_floor(), seized: holds.seized })
    }

    pub(super) fn is_queued(&self, order_id: &OrderId) -> bool {
        self.queue.contains_key(order_id)
    }

    pub(super) fn list_queued_orders(&self) -> impl Iterator<Item = (OrderId, &Order)> {
        self.queue.iter().map(|(&order_id, (_, order))| (order_id, &order.content))
    }

    /// Returns whether a queued routine hold names any of `accounts`.
    pub(super) fn has_queued_hold_of(&self, accounts: &BTreeSet<AccountId>) -> bool {
        !self.queue.is_empty() && accounts.iter().any(|account| self.queued_accounts.contains(account))
    }

    /// Further routine holds in the block that starts an interval invalidate no more proofs, so they need not wait.
    pub(super) fn is_within_interval(&self, time_ms: u64, interval_ms: u64) -> bool {
        self.counters.routine_time_ms.is_some_and(|start_ms| (1..interval_ms).contains(&(time_ms - start_ms)))
    }

    pub(super) fn start_interval(&mut self, time_ms: u64) {
        self.counters.routine_time_ms = Some(time_ms);
    }

    /// Holds and lifts each have their own limit. An unfreeze always fits, and the queue has at most one for each freeze.
    pub(super) fn enqueue_order(&mut self, order_id: OrderId, order: &ApprovedOrder) -> Result<(), Rejection> {
        let counter = match order.content.get_kind() {
            OrderKind::Hold => Some(&mut self.counters.queued_row_count),
            OrderKind::LiftHold => Some(&mut self.queued_lift_row_count),
            _ => None,
        };
        if let Some(counter) = counter {
            let row_count = *counter + order.content.count_targets() as u64;
            require(row_count <= MAX_QUEUED_HOLD_ROWS, Rejection::HoldQueueFull)?;
            *counter = row_count;
        }
        order.content.list_restricted_accounts().for_each(|&account| self.queued_accounts.insert_mut(account));
        self.queue.insert_mut(order_id, (self.queue.size() as u64, Arc::new(order.clone())));
        Ok(())
    }

    /// Removes the queued orders if their interval has ended, and returns them in their order of arrival.
    pub(super) fn take_due_orders(&mut self, time_ms: u64, interval_ms: u64) -> Vec<(OrderId, ApprovedOrder)> {
        if self.queue.is_empty() || self.is_within_interval(time_ms, interval_ms) {
            return Vec::new();
        }
        (self.counters.queued_row_count, self.queued_lift_row_count) = (0, 0);
        self.queued_accounts = RedBlackTreeSetSync::new_sync();
        let queue = std::mem::replace(&mut self.queue, RedBlackTreeMapSync::new_sync());
        let mut orders = Vec::from_iter(&queue);
        orders.sort_unstable_by_key(|(_, (index, _))| index);
        orders.into_iter().map(|(&order_id, (_, order))| (order_id, ApprovedOrder::clone(order))).collect()
    }

    /// Places the hold of `row`, whose order has the sequence number `cutoff`.
    pub(super) fn add_hold(&mut self, id: HoldId, row: &HoldRow, cutoff: Sequence) -> Result<Amount, RowRefusal> {
        let &HoldRow { account, amount, priority, expiry_ms, .. } = row;
        let mut holds = self.accounts.get(&account).cloned().unwrap_or(AccountHolds {
            version: 0,
            version_sequence: cutoff,
            held_since: cutoff,
            seized: Amount::ZERO,
            seized_at_version: Amount::ZERO,
            last_burn: None,
            holds: Vec::new(),
        });
        let has_slot = self.accounts.contains_key(&account)
            || self.shard_counts[get_freeze_shard_index(&account)] < MAX_SHARD_HOLDS;
        require(has_slot, RowRefusal::HoldListFull)?;
        require(holds.holds.len() < MAX_ACCOUNT_HOLDS, RowRefusal::TooManyHolds)?;
        require(holds.get_floor().0.checked_add(amount.0).is_some(), RowRefusal::FloorOverflow)?;
        let rank = holds.holds.partition_point(|hold| hold.priority <= priority);
        holds.holds.reserve_exact(1);
        holds.holds.insert(rank, ActiveHold { id, amount, priority, expiry_ms, cutoff });
        expiry_ms.inspect(|&expiry_ms| self.expiries.insert_mut((expiry_ms, account, id)));
        self.counters.totals.held += u128::from(amount);
        self.store_version(account, holds, cutoff);
        Ok(amount)
    }

    pub(super) fn lift_hold(&mut self, row: &LiftRow, sequence: Sequence) -> Result<Amount, RowRefusal> {
        let (holds, amount) = self.reduce_hold(&row.account, &row.hold_id, row.amount)?;
        self.store_version(row.account, holds, sequence);
        Ok(amount)
    }

    /// `initial` is the state before the order, so that its rows on one account all name the same version.
    pub(super) fn seize_hold(
        &mut self,
        row: &SeizureRow,
        initial: &Self,
        sequence: Sequence,
        time_ms: u64,
    ) -> Result<Amount, RowRefusal> {
        let (holds, rank) = initial.find_hold(&row.account, &row.hold_id)?;
        // A block removes a limited number of expired holds.
        require(holds.holds[rank].expiry_ms.is_none_or(|expiry_ms| time_ms < expiry_ms), RowRefusal::Expired)?;
        require(holds.version == row.version, RowRefusal::StaleVersion)?;
        let (mut holds, amount) = self.reduce_hold(&row.account, &row.hold_id, Some(row.amount))?;
        holds.seized.0 += amount.0;
        self.counters.totals.seized += u128::from(amount);
        self.store_version(row.account, holds, sequence);
        Ok(amount)
    }

    /// Removes the hold with the earliest expiry if that is at most `time_ms`, and returns its account.
    pub(super) fn expire_hold(&mut self, time_ms: u64, next_sequence: Sequence) -> Option<AccountId> {
        let &(_, account, id) = self.expiries.first().filter(|(expiry_ms, ..)| *expiry_ms <= time_ms)?;
        let (holds, _) = self.reduce_hold(&account, &id, None).expect("only an active hold has an expiry");
        self.store_version(account, holds, next_sequence);
        Some(account)
    }

    /// Lowers the seized amount of `account`, which must be at least `amount`.
    pub(super) fn burn_amount(&mut self, account: AccountId, amount: Amount, sequence: Sequence) {
        let mut holds = self.accounts[&account].clone();
        holds.seized = holds.seized.checked_sub(amount).expect("the burn was checked");
        holds.last_burn = Some(sequence);
        self.counters.totals.burned += u128::from(amount);
        self.store_account(account, holds);
    }

    fn find_hold(&self, account: &AccountId, id: &HoldId) -> Result<(&AccountHolds, usize), RowRefusal> {
        let holds = self.accounts.get(account).ok_or(RowRefusal::UnknownHold)?;
        Ok((holds, holds.holds.iter().position(|hold| hold.id == *id).ok_or(RowRefusal::UnknownHold)?))
    }

    /// Returns the account's state without `amount` of the hold, or without all of it, and the removed amount. The caller
    /// must store that state.
    fn reduce_hold(
        &mut self,
        account: &AccountId,
        id: &HoldId,
        amount: Option<Amount>,
    ) -> Result<(AccountHolds, Amount), RowRefusal> {
        let (mut holds, rank) = self.find_hold(account, id).map(|(holds, rank)| (holds.clone(), rank))?;
        let hold = &mut holds.holds[rank];
        let amount = amount.unwrap_or(hold.amount);
        hold.amount = hold.amount.checked_sub(amount).ok_or(RowRefusal::ExcessAmount)?;
        if hold.amount == Amount::ZERO
            && let Some(expiry_ms) = holds.holds.remove(rank).expiry_ms
        {
            self.expiries.remove_mut(&(expiry_ms, *account, *id));
        }
        self.counters.totals.held -= u128::from(amount);
        Ok((holds, amount))
    }

    /// All accounts share one counter, so a version never repeats although an account that is not held has no record.
    fn store_version(&mut self, account: AccountId, holds: AccountHolds, version_sequence: Sequence) {
        self.counters.last_version += 1;
        let (version, seized_at_version) = (self.counters.last_version, holds.seized);
        self.store_account(account, AccountHolds { version, version_sequence, seized_at_version, ..holds });
    }

    fn store_account(&mut self, account: AccountId, holds: AccountHolds) {
        let previous_count = self.accounts.size();
        if holds.get_floor() == Amount::ZERO {
            self.accounts.remove_mut(&account);
        } else {
            self.accounts.insert_mut(account, holds);
        }
        if self.accounts.size() != previous_count {
            let count = &mut Arc::make_mut(&mut self.shard_counts)[get_freeze_shard_index(&account)];
            *count = if self.accounts.size() > previous_count { *count + 1 } else { *count - 1 };
            self.counters.totals.account_count = self.accounts.size() as u64;
        }
    }
}

impl BorshSerialize for HoldState {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let (queue, inquiries) = (Vec::from_iter(&self.queue), Vec::from_iter(&self.inquiries));
        (self.counters, queue, inquiries, Vec::from_iter(&self.accounts)).serialize(writer)
    }
}

impl BorshDeserialize for HoldState {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (counters, queue, inquiries, accounts): (_, Vec<_>, Vec<_>, Vec<(AccountId, AccountHolds)>) =
            BorshDeserialize::deserialize_reader(reader)?;
        let mut state =
            Self { queue: queue.into_iter().collect(), inquiries: inquiries.into_iter().collect(), ..Self::default() };
        state.queued_accounts =
            state.queue.values().flat_map(|(_, order)| order.content.list_restricted_accounts()).copied().collect();
        state.queued_lift_row_count =
            state.list_queued_orders().map(|(_, order)| order.get_lift_rows().len() as u64).sum();
        for (account, holds) in accounts {
            for hold in &holds.holds {
                hold.expiry_ms.inspect(|&expiry_ms| state.expiries.insert_mut((expiry_ms, account, hold.id)));
            }
            state.store_account(account, holds);
        }
        Ok(Self { counters, ..state })
    }
}
