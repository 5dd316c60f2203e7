//! Active and queued freezes, and the freeze roots that payments may use.
//!
//! Invariant: every account that an active freeze covers is frozen under every accepted root. A freeze that adds an
//! account keeps it by discarding all accepted roots. An unfreeze keeps it without discarding any.

use super::state::require;
use crate::{ApprovedOrder, Order, OrderAction, OrderKind, Rejection, RuleVersion, Sequence};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{AccountId, FREEZE_TREE_CAPACITY, FreezeChange, FreezeRoot, FreezeTree, OrderId};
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
    /// Accounts whose state the current block has inverted. The tree is hashed once, at the end of the block.
    inverted_accounts: BTreeSet<AccountId>,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
struct FreezeOrders {
    interval_ms: u64,
    active: BTreeMap<OrderId, (Sequence, Arc<BTreeSet<AccountId>>)>,
    /// The queued orders, each with its index in the queue.
    queue: BTreeMap<OrderId, (u64, Arc<ApprovedOrder>)>,
    queued_account_count: u64,
    /// The queued freezes whose unfreeze is queued too.
    lifted_in_queue: BTreeSet<OrderId>,
    accepted_roots: BTreeSet<FreezeRoot>,
    /// Time of the last block that discarded the accepted roots.
    invalidation_time_ms: Option<u64>,
}

impl FreezeState {
    pub(super) fn new(interval_ms: u64) -> Self {
        let tree = FreezeTree::default();
        let orders = FreezeOrders { interval_ms, accepted_roots: [tree.root()].into(), ..FreezeOrders::default() };
        Self { orders, tree, inverted_accounts: BTreeSet::new() }
    }

    /// Returns the tree of the frozen accounts.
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
    pub fn is_queued(&self, order_id: &OrderId) -> bool {
        self.orders.queue.contains_key(order_id)
    }

    pub(super) fn accepts_root(&self, root: &FreezeRoot) -> bool {
        self.orders.accepted_roots.contains(root)
    }

    /// Checks `action`, and returns whether it must be queued.
    ///
    /// A freeze that adds an account is queued during the interval after another did. An unfreeze is queued behind
    /// its own freeze and, from version 3, behind any freeze that names one of its accounts. A queued freeze reserves
    /// capacity for all its accounts, so it cannot fail later.
    pub(super) fn check_action(
        &self,
        action: &OrderAction,
        time_ms: u64,
        rule_version: RuleVersion,
    ) -> Result<bool, Rejection> {
        let orders = &self.orders;
        match action {
            OrderAction::Freeze { accounts } => {
                let new_count = accounts.iter().filter(|account| !self.is_frozen(account)).count();
                let must_queue = new_count > 0 && self.is_within_interval(time_ms);
                let added_count = if must_queue { accounts.len() } else { new_count } + self.inverted_accounts.len();
                let account_count = self.tree.account_count() + orders.queued_account_count + added_count as u64;
                let capacity = FREEZE_TREE_CAPACITY as u64;
                // `account_count` includes each account that this block has removed twice: in the tree and as inverted.
                let has_capacity = new_count == 0
                    || account_count <= capacity
                    || (rule_version >= RuleVersion::V3 && account_count - 2 * self.count_removals() <= capacity);
                has_capacity.then_some(must_queue).ok_or(Rejection::FreezeListFull)
            }
            OrderAction::Unfreeze { freeze_order_id: id } if orders.active.contains_key(id) => {
                require(!orders.lifted_in_queue.contains(id), Rejection::UnknownFreeze)?;
                Ok(rule_version >= RuleVersion::V3 && self.has_queued_freeze_of(&orders.active[id].1))
            }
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
            | OrderAction::Balances { .. } => Ok(false),
        }
    }

    pub(super) fn enqueue_order(&mut self, order_id: OrderId, order: &ApprovedOrder) {
        let orders = &mut self.orders;
        match &order.content.action {
            OrderAction::Freeze { accounts } => orders.queued_account_count += accounts.len() as u64,
            OrderAction::Unfreeze { freeze_order_id } => _ = orders.lifted_in_queue.insert(*freeze_order_id),
            OrderAction::Reveal(_)
            | OrderAction::Identify(_)
            | OrderAction::Statement(_)
            | OrderAction::Balances { .. } => {}
        }
        orders.queue.insert(order_id, (orders.queue.len() as u64, Arc::new(order.clone())));
    }

    pub(super) fn has_due_orders(&self, time_ms: u64) -> bool {
        !self.orders.queue.is_empty() && !self.is_within_interval(time_ms)
    }

    /// Removes all queued orders and returns them in their order of arrival.
    pub(super) fn drain_queue(&mut self) -> Vec<(OrderId, ApprovedOrder)> {
        self.orders.queued_account_count = 0;
        self.orders.lifted_in_queue.clear();
        let mut queue = Vec::from_iter(std::mem::take(&mut self.orders.queue));
        queue.sort_unstable_by_key(|&(_, (index, _))| index);
        queue.into_iter().map(|(order_id, (_, order))| (order_id, Arc::unwrap_or_clone(order))).collect()
    }

    pub(super) fn add_freeze(&mut self, id: OrderId, accounts: &BTreeSet<AccountId>, cutoff: Sequence, time_ms: u64) {
        for account in accounts {
            if !self.is_frozen(account) {
                self.invert_account(account);
                self.orders.accepted_roots.clear();
                self.orders.invalidation_time_ms = Some(time_ms);
            }
        }
        self.orders.active.insert(id, (cutoff, Arc::new(accounts.clone())));
    }

    pub(super) fn lift_freeze(&mut self, id: &OrderId) {
        let Some((_, accounts)) = self.orders.active.remove(id) else { return };
        let still_covered = self.find_coverage(&accounts).map(|(account, _)| account).collect();
        accounts.difference(&still_covered).for_each(|account| self.invert_account(account));
    }

    /// Returns whether the block at `time_ms` has discarded the accepted roots.
    pub(super) fn is_invalidated_at(&self, time_ms: u64) -> bool {
        self.orders.invalidation_time_ms == Some(time_ms)
    }

    pub(super) fn set_interval(&mut self, interval_ms: u64) {
        self.orders.interval_ms = interval_ms;
    }

    pub(super) fn needs_root(&self) -> bool {
        !self.inverted_accounts.is_empty() || self.orders.accepted_roots.is_empty()
    }

    /// Applies the block's net changes to the tree, removals first, and accepts the resulting root.
    pub(super) fn update_root(&mut self) {
        let accounts = std::mem::take(&mut self.inverted_accounts).into_iter();
        let (removed, added): (Vec<_>, Vec<_>) = accounts.partition(|account| self.tree.get_slot(account).is_some());
        let removals = removed.into_iter().map(FreezeChange::Unfreeze);
        self.tree.apply(&Vec::from_iter(removals.chain(added.into_iter().map(FreezeChange::Freeze))));
        self.orders.accepted_roots.insert(self.tree.root());
    }

    /// Returns the number of accounts that the current block has removed from the list.
    fn count_removals(&self) -> u64 {
        self.inverted_accounts.iter().filter(|account| self.tree.get_slot(account).is_some()).count() as u64
    }

    /// Returns whether a queued freeze names any of `accounts`.
    fn has_queued_freeze_of(&self, accounts: &BTreeSet<AccountId>) -> bool {
        self.orders.queue.values().any(|(_, order)| {
            matches!(&order.content.action, OrderAction::Freeze { accounts: queued } if !queued.is_disjoint(accounts))
        })
    }

    fn is_frozen(&self, account: &AccountId) -> bool {
        self.tree.get_slot(account).is_some() != self.inverted_accounts.contains(account)
    }

    fn invert_account(&mut self, account: &AccountId) {
        if !self.inverted_accounts.remove(account) {
            self.inverted_accounts.insert(*account);
        }
    }

    /// Further freezes in the block that starts an interval invalidate no more proofs, so they need not wait.
    fn is_within_interval(&self, time_ms: u64) -> bool {
        let FreezeOrders { invalidation_time_ms, interval_ms, .. } = self.orders;
        invalidation_time_ms.is_some_and(|start_ms| (1..interval_ms).contains(&(time_ms - start_ms)))
    }
}

/// Encodes the tree as its accounts' slots. Decoding hashes it again.
impl BorshSerialize for FreezeState {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let accounts = self.orders.active.values().flat_map(|(_, accounts)| accounts.iter());
        let slots: BTreeMap<_, _> = accounts.filter_map(|id| Some((*id, self.tree.get_slot(id)?))).collect();
        BorshSerialize::serialize(&(&self.orders, self.tree.version(), slots), writer)
    }
}

impl BorshDeserialize for FreezeState {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (orders, version, slots): (_, _, Vec<_>) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { orders, tree: FreezeTree::restore(version, slots)?, inverted_accounts: BTreeSet::new() })
    }
}
