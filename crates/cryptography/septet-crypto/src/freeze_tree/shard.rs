//! The frozen and held accounts that share an 8-bit prefix, and the subtree of their gaps and floors.

use super::{
    EMPTY_ROOTS, FREEZE_SHARD_BITS, FREEZE_TREE_CAPACITY, FreezeChange, FreezeSummary, GapWitness, HeldAmounts,
    HoldWitness, MAX_HOLD_SLOT, Restriction, SHARD_DEPTH, ShardEntry, ShardSlots, chunks::ChunkedArray,
    get_freeze_shard_index,
};
use crate::merkle::{get_ancestor_index, get_children};
use crate::poseidon::{Domain, hash, hash_many};
use crate::{AccountId, Children, DecodeError, FREEZE_TREE_DEPTH, FieldElement, MerklePath, Scalar, TREE_ARITY};
use ff::Field;
use rpds::RedBlackTreeMapSync;
use std::ops::Bound;

/// The first leaf of a shard's upper half, which has two leaves for each held account.
const FIRST_HOLD_LEAF: usize = 1 << (2 * SHARD_DEPTH - 1);

/// One shard of the freeze tree. A clone shares all that does not change.
#[derive(Clone, Debug)]
pub struct FreezeShard {
    index: usize,
    entries: RedBlackTreeMapSync<AccountId, (u32, Option<HeldAmounts>)>,
    /// The account that precedes each slot's gap. It is `None` in slot 0 and in free slots.
    accounts: ChunkedArray<Option<AccountId>>,
    /// The start and the end of each range of free slots. Those above all slots that were ever used are left out.
    free_slots: RedBlackTreeMapSync<usize, usize>,
    held_count: usize,
    gap_levels: Levels,
    /// Its leaf 0 is the shard's [`FIRST_HOLD_LEAF`].
    hold_levels: Levels,
    root: FieldElement,
}

impl FreezeShard {
    /// Builds shard `index` from its entries.
    pub fn restore(index: usize, entries: &[ShardEntry]) -> Result<Self, DecodeError> {
        let mut shard = Self {
            index,
            entries: RedBlackTreeMapSync::new_sync(),
            accounts: ChunkedArray::new(None),
            free_slots: RedBlackTreeMapSync::new_sync(),
            held_count: entries.iter().filter(|entry| entry.held.is_some()).count(),
            gap_levels: Levels::new(),
            hold_levels: Levels::new(),
            root: FieldElement::ZERO,
        };
        for &ShardEntry { account, slot, held } in entries {
            let is_slot_free =
                (1..=FREEZE_TREE_CAPACITY).contains(&(slot as usize)) && shard.accounts.get(slot as usize).is_none();
            if !is_slot_free || get_freeze_shard_index(&account) != index || shard.entries.contains_key(&account) {
                return Err(DecodeError::new(format!(
                    "account {account} cannot have slot {slot} of freeze shard {index}"
                )));
            }
            shard.accounts.set(slot as usize, Some(account));
            shard.entries.insert_mut(account, (slot, held));
        }
        let to_slot = |entry: &ShardEntry| entry.slot as usize;
        let mut slots = Vec::from_iter(entries.iter().map(to_slot).chain([0]));
        slots.sort_unstable();
        let ranges = slots.array_windows().map(|&[used, next]| (used + 1, next));
        shard.free_slots = ranges.filter(|(start, end)| start < end).collect();
        let hold_slots = entries.iter().filter(|entry| entry.held.is_some()).map(to_slot).collect();
        shard.rehash_slots(slots, hold_slots);
        Ok(shard)
    }

    /// Returns the root of the shard's subtree.
    pub fn root(&self) -> FieldElement {
        self.root
    }

    /// Returns the number of frozen or held accounts.
    pub fn account_count(&self) -> usize {
        self.entries.size()
    }

    /// Returns the number of accounts that are held and not frozen.
    pub fn held_count(&self) -> usize {
        self.held_count
    }

    /// Returns the slot of `account` if it is frozen or held.
    pub fn get_slot(&self, account: &AccountId) -> Option<u32> {
        self.entries.get(account).map(|&(slot, _)| slot)
    }

    /// Returns what the shard records of `account`.
    pub fn get_restriction(&self, account: &AccountId) -> Restriction {
        self.entries
            .get(account)
            .map_or(Restriction::None, |(_, held)| held.map_or(Restriction::Frozen, Restriction::Held))
    }

    /// Returns the input of [`Self::restore`], sorted by account.
    pub fn list_slots(&self) -> ShardSlots {
        self.entries.iter().map(|(&account, &(slot, held))| ShardEntry { account, slot, held }).collect()
    }

    /// Applies, in order, those `changes` that belong to this shard. A change that is already in effect does nothing.
    ///
    /// # Panics
    ///
    /// If the shard would hold more than [`FREEZE_TREE_CAPACITY`] accounts.
    pub fn apply(&mut self, changes: &[FreezeChange]) {
        let index = self.index;
        let (mut gap_slots, mut hold_slots) = (Vec::new(), Vec::new());
        for change in changes.iter().filter(|change| change.get_shard_index() == index) {
            let (account, previous) = (change.get_account(), self.entries.get(&change.get_account()).copied());
            let is_listed = !matches!(change, FreezeChange::Unfreeze(_));
            let slot = match previous {
                Some((slot, _)) => slot as usize,
                None if is_listed => self.allocate_slot(),
                None => continue,
            };
            let held = if let FreezeChange::Hold(_, held) = change { Some(*held) } else { None };
            if is_listed {
                self.entries.insert_mut(account, (slot as u32, held));
            } else {
                self.entries.remove_mut(&account);
                self.free_slots.insert_mut(slot, slot + 1);
            }
            if is_listed != previous.is_some() {
                self.accounts.set(slot, is_listed.then_some(account));
                gap_slots.extend([slot, self.find_preceding_slot(&account)]);
            }
            let previous_held = previous.and_then(|(_, held)| held);
            self.held_count = self.held_count + usize::from(held.is_some()) - usize::from(previous_held.is_some());
            hold_slots.extend((held != previous_held).then_some(slot));
        }
        self.rehash_slots(gap_slots, hold_slots);
    }

    /// Returns the gap of `account`, which must belong to this shard, or `None` if the account is frozen or held.
    pub fn find_gap(&self, account: &AccountId, summary: &FreezeSummary) -> Option<GapWitness> {
        assert_eq!(get_freeze_shard_index(account), self.index, "account belongs to another freeze shard");
        if self.entries.contains_key(account) {
            return None;
        }
        let slot = self.find_preceding_slot(account);
        Some(GapWitness {
            bounds: self.compute_bounds(slot),
            path: self.build_path(&self.gap_levels, 0, slot, summary),
        })
    }

    /// Returns the hold leaf of `account`, or `None` unless the account is held and not frozen.
    pub fn find_hold(&self, account: &AccountId, summary: &FreezeSummary) -> Option<HoldWitness> {
        let &(slot, held) = self.entries.get(account)?;
        let floor = held.filter(|_| slot as usize <= MAX_HOLD_SLOT && self.has_hold_half())?.floor;
        let path = self.build_path(&self.hold_levels, FIRST_HOLD_LEAF, 2 * slot as usize, summary);
        Some(HoldWitness { account: *account, floor, path })
    }

    /// Returns the path of leaf `leaf_index` of `levels`, whose leaf 0 is the shard's leaf `first_leaf`.
    fn build_path(
        &self,
        levels: &Levels,
        first_leaf: usize,
        leaf_index: usize,
        summary: &FreezeSummary,
    ) -> MerklePath<FREEZE_TREE_DEPTH> {
        let position = (self.index << (2 * SHARD_DEPTH) | (first_leaf + leaf_index)) as u64;
        let upper_levels = summary.compute_levels();
        let levels = std::array::from_fn(|height| match height.checked_sub(SHARD_DEPTH) {
            None if height == SHARD_DEPTH - 1 => self.get_root_children(),
            None => levels.get_children(height, get_ancestor_index(leaf_index as u64, height + 1) as usize),
            Some(upper_height) => {
                let parent_index = get_ancestor_index(position, height + 1) as usize;
                get_children(&upper_levels[upper_height], parent_index, EMPTY_ROOTS[height])
            }
        });
        MerklePath { position, levels }
    }

    /// Returns the lowest free slot.
    fn allocate_slot(&mut self) -> usize {
        let next_slot = self.entries.size() + 1;
        let (slot, end) = self.free_slots.first().map_or((next_slot, next_slot), |(&start, &end)| (start, end));
        assert!(slot <= FREEZE_TREE_CAPACITY, "freeze shard {} is full", self.index);
        self.free_slots.remove_mut(&slot);
        if slot + 1 < end {
            self.free_slots.insert_mut(slot + 1, end);
        }
        slot
    }

    /// Returns the slot of the gap that contains `account`, or that ends just below it if it has an entry.
    fn find_preceding_slot(&self, account: &AccountId) -> usize {
        self.entries.range(..*account).next_back().map_or(0, |(_, &(slot, _))| slot as usize)
    }

    /// Returns the inclusive bounds of the gap in `slot`. An empty gap has `last = first - 1`.
    fn compute_bounds(&self, slot: usize) -> [FieldElement; 2] {
        let (first, lower_bound) = match self.accounts.get(slot) {
            Some(account) => (account.0.to_scalar() + Scalar::ONE, Bound::Excluded(account)),
            None => (compute_shard_start(self.index), Bound::Unbounded),
        };
        let end = match self.entries.range((lower_bound, Bound::Unbounded)).next() {
            Some((successor, _)) => successor.0.to_scalar(),
            None => compute_shard_start(self.index + 1),
        };
        [first.into(), (end - Scalar::ONE).into()]
    }

    /// Returns whether no gap lies in the upper half. Otherwise the shard has no hold leaves, so that its held accounts
    /// cannot pay. That takes over half a million accounts in one shard.
    fn has_hold_half(&self) -> bool {
        self.gap_levels.get_children(SHARD_DEPTH - 1, 0)[2..] == [EMPTY_ROOTS[SHARD_DEPTH - 1]; 2]
    }

    fn get_root_children(&self) -> Children {
        let mut children = self.gap_levels.get_children(SHARD_DEPTH - 1, 0);
        if self.has_hold_half() {
            children[2..].copy_from_slice(&self.hold_levels.get_children(SHARD_DEPTH - 1, 0)[..2]);
        }
        children
    }

    /// Recomputes the gaps of `gap_slots`, the hold leaves of `hold_slots`, and their ancestors.
    fn rehash_slots(&mut self, mut gap_slots: Vec<usize>, mut hold_slots: Vec<usize>) {
        for slots in [&mut gap_slots, &mut hold_slots] {
            slots.sort_unstable();
            slots.dedup();
        }
        let bounds = Vec::from_iter(gap_slots.iter().map(|&slot| self.compute_bounds(slot)));
        let gaps = gap_slots.iter().zip(hash_many(Domain::FreezeGap, &bounds));
        let is_free = |slot| slot > 0 && self.accounts.get(slot).is_none();
        let leaves = gaps.map(|(&slot, leaf)| (slot, if is_free(slot) { FieldElement::ZERO } else { leaf })).collect();
        self.gap_levels.set_leaves(leaves);

        hold_slots.retain(|&slot| slot <= MAX_HOLD_SLOT);
        let get_hold = |&slot: &usize| self.accounts.get(slot).and_then(|id| Some((id, self.entries.get(&id)?.1?)));
        let holds = Vec::from_iter(hold_slots.iter().map(get_hold));
        let inputs = Vec::from_iter(holds.iter().flatten().map(|(account, held)| [account.0, held.floor.into()]));
        let mut hold_leaves = hash_many(Domain::HoldLeaf, &inputs).into_iter();
        // The seized amount is its own leaf. Like an empty leaf, it has no known preimage.
        let mut to_leaves =
            |(_, held): (_, HeldAmounts)| [hold_leaves.next().expect("each hold has a leaf"), held.seized.into()];
        let pairs = holds.into_iter().map(|hold| hold.map_or([FieldElement::ZERO; 2], &mut to_leaves));
        let leaves = hold_slots.iter().zip(pairs).flat_map(|(&slot, pair)| (2 * slot..).zip(pair)).collect();
        self.hold_levels.set_leaves(leaves);
        self.root = hash(Domain::FreezeNode, &self.get_root_children());
    }
}

/// The nodes at each height below a shard's root.
#[derive(Clone, Debug)]
struct Levels([ChunkedArray<FieldElement>; SHARD_DEPTH]);

impl Levels {
    fn new() -> Self {
        Self(std::array::from_fn(|height| ChunkedArray::new(EMPTY_ROOTS[height])))
    }

    fn get_children(&self, height: usize, parent_index: usize) -> Children {
        std::array::from_fn(|offset| self.0[height].get(parent_index * TREE_ARITY + offset))
    }

    /// Sets `leaves`, whose indexes ascend, and recomputes their ancestors one height at a time.
    fn set_leaves(&mut self, leaves: Vec<(usize, FieldElement)>) {
        leaves.iter().for_each(|&(index, leaf)| self.0[0].set(index, leaf));
        let mut indexes = Vec::from_iter(leaves.into_iter().map(|(index, _)| index));
        for height in 1..SHARD_DEPTH {
            indexes.iter_mut().for_each(|index| *index /= TREE_ARITY);
            indexes.dedup();
            let children = Vec::from_iter(indexes.iter().map(|&index| self.get_children(height - 1, index)));
            for (&index, node) in indexes.iter().zip(hash_many(Domain::FreezeNode, &children)) {
                self.0[height].set(index, node);
            }
        }
    }
}

/// Returns the first account id of shard `index`. Past the last shard this is the modulus, which is zero.
fn compute_shard_start(index: usize) -> Scalar {
    Scalar::from_u64s_le(&[0, 0, 0, (index as u64) << (FREEZE_SHARD_BITS % 64)]).unwrap_or(Scalar::ZERO)
}
