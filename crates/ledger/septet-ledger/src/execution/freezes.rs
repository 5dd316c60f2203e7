//! Active and queued freezes, and the freeze roots that payments may use.
//!
//! Invariant: every accepted root restricts each account at least as much as its active freezes and holds do. A freeze
//! or hold of an account that is not frozen keeps it by discarding all accepted roots. No other change discards any.

use super::{HoldState, state::require};
use crate::{AccountEffect, ApprovedOrder, Order, OrderAction, OrderKind, Rejection, RuleVersion, Sequence};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{
    AccountId, FREEZE_SHARD_COUNT, FREEZE_TREE_CAPACITY, FreezeChange, FreezeRoot, FreezeTree, HeldAmounts, OrderId,
    Restriction, get_freeze_shard_index,
};
use serde::Serialize;
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

/// A freeze that no unfreeze has lifted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ActiveFreeze {
    /// The freeze order.
    pub order_id: OrderId,
    /// The order's sequence number. No payment from its accounts has a higher one while the freeze is active.
    pub cutoff: Sequence,
    /// Number of accounts that the order names.
    pub account_count: u32,
}

/// The freeze list with the orders behind it.
#[derive(Clone, Debug)]
pub struct FreezeState {
    orders: FreezeOrders,
    tree: FreezeTree,
    /// The restrictions that differ from those in `tree`, which is hashed once, at the end of the block.
    pending: BTreeMap<AccountId, Restriction>,
    /// For each shard, its restricted accounts plus the accounts of each queued freeze.
    slot_counts: [usize; FREEZE_SHARD_COUNT],
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
struct FreezeOrders {
    interval_ms: u64,
    active: BTreeMap<OrderId, (Sequence, Arc<BTreeSet<AccountId>>)>,
    /// The queued orders, each with its index in the queue.
    queue: BTreeMap<OrderId, (u64, Arc<ApprovedOrder>)>,
    queued_account_count: u64,
    /// The freezes whose unfreeze is queued, here or behind the routine holds.
    lifted_in_queue: BTreeSet<OrderId>,
    accepted_roots: BTreeSet<FreezeRoot>,
    /// Time of the last block in which a freeze or an urgent hold discarded the accepted roots.
    invalidation_time_ms: Option<u64>,
}

impl FreezeState {
    pub(super) fn new(interval_ms: u64) -> Self {
        let tree = FreezeTree::default();
        let orders = FreezeOrders { interval_ms, accepted_roots: [tree.root()].into(), ..FreezeOrders::default() };
        Self::from_parts(orders, tree)
    }

    fn from_parts(orders: FreezeOrders, tree: FreezeTree) -> Self {
        let mut slot_counts = [0; FREEZE_SHARD_COUNT];
        slot_counts.iter_mut().zip(tree.list_shards()).for_each(|(count, shard)| *count = shard.account_count());
        let reserved_shards = orders.queue.values().flat_map(|(_, order)| list_reserved_shards(&order.content.action));
        reserved_shards.for_each(|shard| slot_counts[shard] += 1);
        Self { orders, tree, pending: BTreeMap::new(), slot_counts }
    }

    /// Returns the tree of the frozen and held accounts.
    pub fn get_tree(&self) -> &FreezeTree {
        &self.tree
    }

    /// Returns the active freezes in ledger order.
    pub fn list_active(&self) -> Vec<ActiveFreeze> {
        let mut freezes = Vec::new();
        for (&order_id, &(cutoff, ref accounts)) in &self.orders.active {
            freezes.push(ActiveFreeze { order_id, cutoff, account_count: accounts.len() as u32 });
        }
        freezes.sort_unstable_by_key(|freeze| freeze.cutoff);
        freezes
    }

    /// Returns each pair of one of `accounts` and an active freeze that covers it.
    pub fn find_coverage<'a>(
        &'a self,
        accounts: &'a BTreeSet<AccountId>,
    ) -> impl Iterator<Item = (AccountId, OrderId)> {
        let active = self.orders.active.iter();
        active.flat_map(|(&id, (_, covered))| covered.intersection(accounts).map(move |&account| (account, id)))
    }

    /// Returns whether the order waits for the end of the freeze interval.
    pub(super) fn is_queued(&self, order_id: &OrderId) -> bool {
        self.orders.queue.contains_key(order_id)
    }

    pub(super) fn list_queued_orders(&self) -> impl Iterator<Item = (OrderId, &Order)> {
        self.orders.queue.iter().map(|(&order_id, (_, order))| (order_id, &order.content))
    }

    /// Returns the accounts that `order` releases. Those of an unfreeze are the accounts of its active or queued freeze.
    pub(super) fn list_released_accounts(&self, order: &Order) -> Arc<BTreeSet<AccountId>> {
        let source = match &order.action {
            OrderAction::Unfreeze { freeze_order_id: id } if let Some((_, accounts)) = self.orders.active.get(id) => {
                return accounts.clone();
            }
            OrderAction::Unfreeze { freeze_order_id: id } => self.orders.queue.get(id).map(|(_, order)| &order.content),
            _ => Some(order).filter(|order| order.get_kind().get_account_effect() == Some(AccountEffect::Release)),
        };
        Arc::new(source.into_iter().flat_map(Order::list_affected_accounts).copied().collect())
    }

    /// Returns whether a queued freeze or urgent hold names an account that `order` releases.
    pub(super) fn delays_release(&self, order: &Order) -> bool {
        let accounts = self.list_released_accounts(order);
        let mut restricted = self.orders.queue.values().flat_map(|(_, order)| order.content.list_restricted_accounts());
        !accounts.is_empty() && restricted.any(|account| accounts.contains(account))
    }

    /// Makes a queued unfreeze the only one of its freeze.
    pub(super) fn reserve_unfreeze(&mut self, freeze_order_id: OrderId) {
        self.orders.lifted_in_queue.insert(freeze_order_id);
    }

    pub(super) fn accepts_root(&self, root: &FreezeRoot) -> bool {
        self.orders.accepted_roots.contains(root)
    }

    /// Checks `order`, and returns whether it must wait for the end of the freeze interval.
    ///
    /// A freeze that adds an account is queued during the interval after another did. An unfreeze is queued behind
    /// its own freeze and, from version 3, behind any freeze that names one of its accounts. A queued freeze reserves
    /// capacity for all its accounts, so it cannot fail later. An urgent hold is queued and delays unfreezes like a
    /// freeze, and the lift of a hold waits like an unfreeze.
    pub(super) fn check_order(
        &self,
        order: &Order,
        time_ms: u64,
        rule_version: RuleVersion,
    ) -> Result<bool, Rejection> {
        let orders = &self.orders;
        match &order.action {
            OrderAction::Freeze { accounts } => {
                let new_count = accounts.iter().filter(|account| !self.is_frozen(account)).count();
                let must_queue = new_count > 0 && self.is_within_interval(time_ms);
                if rule_version >= RuleVersion::V4 {
                    let added =
                        accounts.iter().filter(|id| must_queue || self.get_restriction(id) == Restriction::None);
                    return self.has_slots_for(added).then_some(must_queue).ok_or(Rejection::FreezeListFull);
                }
                let added_count = if must_queue { accounts.len() } else { new_count } + self.pending.len();
                let account_count = self.tree.account_count() + orders.queued_account_count + added_count as u64;
                let capacity = FREEZE_TREE_CAPACITY as u64;
                // `account_count` includes each account that this block has removed twice: in the tree and as pending.
                let has_capacity = new_count == 0
                    || account_count <= capacity
                    || (rule_version >= RuleVersion::V3 && account_count - 2 * self.count_removals() <= capacity);
                has_capacity.then_some(must_queue).ok_or(Rejection::FreezeListFull)
            }
            OrderAction::Unfreeze { freeze_order_id: id } if orders.active.contains_key(id) => {
                require(!orders.lifted_in_queue.contains(id), Rejection::UnknownFreeze)?;
                Ok(rule_version >= RuleVersion::V3 && self.delays_release(order))
            }
            OrderAction::Hold { is_urgent, rows } => Ok(*is_urgent
                && self.is_within_interval(time_ms)
                && !rows.iter().all(|row| self.is_frozen(&row.account))),
            OrderAction::LiftHold { .. } => Ok(self.delays_release(order)),
            OrderAction::Unfreeze { freeze_order_id: id } => {
                // Version 1 also queues an unfreeze that names a queued unfreeze. It lifts nothing.
                let is_liftable =
                    |order: &Order| order.get_kind() == OrderKind::Freeze || rule_version == RuleVersion::V1;
                let is_queued = orders.queue.get(id).is_some_and(|(_, order)| is_liftable(&order.content));
                (is_queued && !orders.lifted_in_queue.contains(id)).then_some(true).ok_or(Rejection::UnknownFreeze)
            }
            OrderAction::Reveal(_)
            | OrderAction::Identify(_)
            | OrderAction::Statement(_)
            | OrderAction::FindPerson { .. }
            | OrderAction::Seize { .. }
            | OrderAction::Balances { .. } => Ok(false),
        }
    }

    pub(super) fn enqueue_order(&mut self, order_id: OrderId, order: &ApprovedOrder) {
        let orders = &mut self.orders;
        match &order.content.action {
            OrderAction::Freeze { accounts } => orders.queued_account_count += accounts.len() as u64,
            OrderAction::Unfreeze { freeze_order_id } => _ = orders.lifted_in_queue.insert(*freeze_order_id),
            _ => {}
        }
        list_reserved_shards(&order.content.action).for_each(|shard| self.slot_counts[shard] += 1);
        orders.queue.insert(order_id, (orders.queue.len() as u64, Arc::new(order.clone())));
    }

    pub(super) fn has_due_orders(&self, time_ms: u64) -> bool {
        !self.orders.queue.is_empty() && !self.is_within_interval(time_ms)
    }

    /// Removes all queued orders and returns them in their order of arrival. Each keeps its slots until
    /// [`Self::release_slots`], so that an earlier hold cannot take them.
    pub(super) fn drain_queue(&mut self) -> Vec<(OrderId, ApprovedOrder)> {
        self.orders.queued_account_count = 0;
        let mut queue = Vec::from_iter(std::mem::take(&mut self.orders.queue));
        queue.sort_unstable_by_key(|&(_, (index, _))| index);
        queue.into_iter().map(|(order_id, (_, order))| (order_id, Arc::unwrap_or_clone(order))).collect()
    }

    pub(super) fn release_slots(&mut self, action: &OrderAction) {
        list_reserved_shards(action).for_each(|shard| self.slot_counts[shard] -= 1);
    }

    pub(super) fn add_freeze(&mut self, id: OrderId, accounts: &BTreeSet<AccountId>, cutoff: Sequence, time_ms: u64) {
        for account in accounts {
            if !self.is_frozen(account) {
                self.set_restriction(*account, Restriction::Frozen);
                self.discard_roots(Some(time_ms));
            }
        }
        self.orders.active.insert(id, (cutoff, Arc::new(accounts.clone())));
    }

    pub(super) fn lift_freeze(&mut self, id: &OrderId, holds: &HoldState) {
        self.orders.lifted_in_queue.remove(id);
        let Some((_, accounts)) = self.orders.active.remove(id) else { return };
        let still_covered = self.find_coverage(&accounts).map(|(account, _)| account).collect();
        for account in accounts.difference(&still_covered) {
            self.set_restriction(*account, holds.get_amounts(account).map_or(Restriction::None, Restriction::Held));
        }
    }

    /// Gives `account` the leaf of `held`, or a gap if that is `None`. Returns `false` and does nothing if it is frozen.
    pub(super) fn set_held_amounts(&mut self, account: AccountId, held: Option<HeldAmounts>) -> bool {
        let has_leaf = !self.is_frozen(&account);
        if has_leaf {
            self.set_restriction(account, held.map_or(Restriction::None, Restriction::Held));
        }
        has_leaf
    }

    /// Makes every proof stale. A `time_ms` starts a freeze interval.
    pub(super) fn discard_roots(&mut self, time_ms: Option<u64>) {
        self.orders.accepted_roots.clear();
        self.orders.invalidation_time_ms = time_ms.or(self.orders.invalidation_time_ms);
    }

    /// Returns whether `account` has a slot, or can get one.
    pub(super) fn has_slot_for(&self, account: &AccountId) -> bool {
        self.slot_counts[get_freeze_shard_index(account)] < FREEZE_TREE_CAPACITY
            || self.get_restriction(account) != Restriction::None
    }

    fn has_slots_for<'a>(&self, mut accounts: impl Iterator<Item = &'a AccountId>) -> bool {
        let mut slot_counts = self.slot_counts;
        accounts.all(|account| {
            let count = &mut slot_counts[get_freeze_shard_index(account)];
            *count += 1;
            *count <= FREEZE_TREE_CAPACITY
        })
    }

    /// Returns whether the block at `time_ms` has started a freeze interval.
    pub(super) fn is_invalidated_at(&self, time_ms: u64) -> bool {
        self.orders.invalidation_time_ms == Some(time_ms)
    }

    pub(super) fn set_interval(&mut self, interval_ms: u64) {
        self.orders.interval_ms = interval_ms;
    }

    pub(super) fn needs_root(&self) -> bool {
        !self.pending.is_empty() || self.orders.accepted_roots.is_empty()
    }

    /// Applies the block's net changes to the tree, removals first, and accepts the resulting root.
    pub(super) fn update_root(&mut self) {
        let changes =
            std::mem::take(&mut self.pending).into_iter().map(|(account, new)| FreezeChange::new(account, new));
        let (removals, others): (Vec<_>, Vec<_>) =
            changes.partition(|change| matches!(change, FreezeChange::Unfreeze(_)));
        self.tree.apply(&[removals, others].concat());
        self.orders.accepted_roots.insert(self.tree.root());
    }

    /// Returns the number of accounts that the current block has removed from the list.
    fn count_removals(&self) -> u64 {
        self.pending.values().filter(|&&restriction| restriction == Restriction::None).count() as u64
    }

    fn is_frozen(&self, account: &AccountId) -> bool {
        self.get_restriction(account) == Restriction::Frozen
    }

    fn get_restriction(&self, account: &AccountId) -> Restriction {
        self.pending.get(account).copied().unwrap_or_else(|| self.tree.get_restriction(account))
    }

    fn set_restriction(&mut self, account: AccountId, restriction: Restriction) {
        let hashed = self.tree.get_restriction(&account);
        let previous = if restriction == hashed {
            self.pending.remove(&account)
        } else {
            self.pending.insert(account, restriction)
        };
        let count = &mut self.slot_counts[get_freeze_shard_index(&account)];
        *count += usize::from(restriction != Restriction::None);
        *count -= usize::from(previous.unwrap_or(hashed) != Restriction::None);
    }

    /// Further freezes in the block that starts an interval invalidate no more proofs, so they need not wait.
    fn is_within_interval(&self, time_ms: u64) -> bool {
        let FreezeOrders { invalidation_time_ms, interval_ms, .. } = self.orders;
        invalidation_time_ms.is_some_and(|start_ms| (1..interval_ms).contains(&(time_ms - start_ms)))
    }
}

/// Returns the shard of each slot that a queued order with `action` reserves.
fn list_reserved_shards(action: &OrderAction) -> impl Iterator<Item = usize> {
    let accounts = if let OrderAction::Freeze { accounts } = action { Some(accounts) } else { None };
    accounts.into_iter().flatten().map(get_freeze_shard_index)
}

/// Encodes the tree as its entries. Decoding hashes it again.
impl BorshSerialize for FreezeState {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(&self.orders, self.tree.version(), self.tree.account_count() as u32), writer)?;
        self.tree.list_entries().try_for_each(|entry| BorshSerialize::serialize(&entry, writer))
    }
}

impl BorshDeserialize for FreezeState {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (orders, version, entries): (_, _, Vec<_>) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::from_parts(orders, FreezeTree::restore(version, entries)?))
    }
}
