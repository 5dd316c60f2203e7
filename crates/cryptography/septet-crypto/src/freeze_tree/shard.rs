//! The frozen accounts that share an 8-bit prefix, and the subtree of their gaps.

use super::{
    EMPTY_ROOTS, FREEZE_SHARD_BITS, FREEZE_TREE_CAPACITY, FreezeChange, FreezeSummary, GapWitness, SHARD_DEPTH,
    ShardSlots, get_freeze_shard_index,
};
use crate::merkle::{get_ancestor_index, get_children};
use crate::poseidon::{Domain, hash_many};
use crate::{AccountId, DecodeError, FieldElement, MerklePath, Scalar, TREE_ARITY};
use ff::Field;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

/// One shard of the freeze tree.
#[derive(Clone, Debug)]
pub struct FreezeShard {
    index: usize,
    /// The frozen account that precedes each slot's gap. It is `None` in slot 0 and in free slots.
    accounts: Vec<Option<AccountId>>,
    slots: BTreeMap<AccountId, u32>,
    free_slots: BTreeSet<usize>,
    /// The nodes at each height, without the empty subtrees at the end.
    levels: [Vec<FieldElement>; SHARD_DEPTH + 1],
}

impl FreezeShard {
    /// Builds shard `index` from its accounts and their slots.
    pub fn restore(index: usize, slots: &[(AccountId, u32)]) -> Result<Self, DecodeError> {
        let last_slot = slots.iter().map(|&(_, slot)| slot as usize).max().unwrap_or(0);
        let mut accounts = vec![None; last_slot.min(FREEZE_TREE_CAPACITY) + 1];
        let mut slot_map = BTreeMap::new();
        for &(account, slot) in slots {
            let is_slot_free = slot > 0 && accounts.get(slot as usize) == Some(&None);
            if !is_slot_free || get_freeze_shard_index(&account) != index || slot_map.insert(account, slot).is_some() {
                return Err(DecodeError::new(format!(
                    "account {account} cannot have slot {slot} of freeze shard {index}"
                )));
            }
            accounts[slot as usize] = Some(account);
        }
        let free_slots = (1..=last_slot).filter(|&slot| accounts[slot].is_none()).collect();
        let mut shard = Self { index, accounts, slots: slot_map, free_slots, levels: Default::default() };
        shard.rehash_slots(slots.iter().map(|&(_, slot)| slot as usize).chain([0]).collect());
        Ok(shard)
    }

    /// Returns the root of the shard's subtree.
    pub fn root(&self) -> FieldElement {
        self.levels[SHARD_DEPTH][0]
    }

    /// Returns the number of frozen accounts.
    pub fn account_count(&self) -> usize {
        self.slots.len()
    }

    /// Returns the slot of `account` if it is frozen.
    pub fn get_slot(&self, account: &AccountId) -> Option<u32> {
        self.slots.get(account).copied()
    }

    /// Returns the input of [`Self::restore`], sorted by account.
    pub fn list_slots(&self) -> ShardSlots {
        self.slots.iter().map(|(&account, &slot)| (account, slot)).collect()
    }

    /// Applies, in order, those `changes` that belong to this shard. A change that is already in effect does nothing.
    ///
    /// # Panics
    ///
    /// If the shard would hold more than [`FREEZE_TREE_CAPACITY`] accounts.
    pub fn apply(&mut self, changes: &[FreezeChange]) {
        let index = self.index;
        let mut changed_slots = Vec::new();
        for change in changes.iter().filter(|change| change.get_shard_index() == index) {
            let (account, slot) = match change {
                FreezeChange::Freeze(account) => (account, self.insert_account(account)),
                FreezeChange::Unfreeze(account) => (account, self.remove_account(account)),
            };
            changed_slots.extend(slot.into_iter().flat_map(|slot| [slot, self.find_preceding_slot(account)]));
        }
        self.rehash_slots(changed_slots);
    }

    /// Returns the gap of `account`, which must belong to this shard, or `None` if the account is frozen.
    pub fn find_gap(&self, account: &AccountId, summary: &FreezeSummary) -> Option<GapWitness> {
        assert_eq!(get_freeze_shard_index(account), self.index, "account belongs to another freeze shard");
        if self.slots.contains_key(account) {
            return None;
        }
        let slot = self.find_preceding_slot(account);
        let position = (self.index << (2 * SHARD_DEPTH) | slot) as u64;
        let upper_levels = summary.compute_levels();
        let levels = std::array::from_fn(|height| {
            let (level, leaf_index) = match height.checked_sub(SHARD_DEPTH) {
                None => (&self.levels[height], slot as u64),
                Some(upper_height) => (&upper_levels[upper_height], position),
            };
            get_children(level, get_ancestor_index(leaf_index, height + 1) as usize, EMPTY_ROOTS[height])
        });
        Some(GapWitness { bounds: self.compute_bounds(slot), path: MerklePath { position, levels } })
    }

    fn insert_account(&mut self, account: &AccountId) -> Option<usize> {
        if self.slots.contains_key(account) {
            return None;
        }
        let slot = self.free_slots.pop_first().unwrap_or(self.accounts.len());
        assert!(slot <= FREEZE_TREE_CAPACITY, "freeze shard {} is full", self.index);
        set_element(&mut self.accounts, slot, Some(*account), None);
        self.slots.insert(*account, slot as u32);
        Some(slot)
    }

    fn remove_account(&mut self, account: &AccountId) -> Option<usize> {
        let slot = self.slots.remove(account)? as usize;
        self.accounts[slot] = None;
        self.free_slots.insert(slot);
        Some(slot)
    }

    /// Returns the slot of the gap that contains `account`, or that ends just below it if it is frozen.
    fn find_preceding_slot(&self, account: &AccountId) -> usize {
        self.slots.range(..account).next_back().map_or(0, |(_, &slot)| slot as usize)
    }

    /// Returns the inclusive bounds of the gap in `slot`. An empty gap has `last = first - 1`.
    fn compute_bounds(&self, slot: usize) -> [FieldElement; 2] {
        let (first, lower_bound) = match self.accounts[slot] {
            Some(account) => (account.0.to_scalar() + Scalar::ONE, Bound::Excluded(account)),
            None => (compute_shard_start(self.index), Bound::Unbounded),
        };
        let end = match self.slots.range((lower_bound, Bound::Unbounded)).next() {
            Some((successor, _)) => successor.0.to_scalar(),
            None => compute_shard_start(self.index + 1),
        };
        [first.into(), (end - Scalar::ONE).into()]
    }

    /// Recomputes the leaves at `indexes` and their ancestors, one height at a time.
    fn rehash_slots(&mut self, mut indexes: Vec<usize>) {
        indexes.sort_unstable();
        indexes.dedup();
        let bounds: Vec<_> = indexes.iter().map(|&slot| self.compute_bounds(slot)).collect();
        for (&slot, leaf) in indexes.iter().zip(hash_many(Domain::FreezeGap, &bounds)) {
            let leaf = if self.free_slots.contains(&slot) { FieldElement::ZERO } else { leaf };
            set_element(&mut self.levels[0], slot, leaf, FieldElement::ZERO);
        }
        for height in 0..SHARD_DEPTH {
            indexes.iter_mut().for_each(|index| *index /= TREE_ARITY);
            indexes.dedup();
            let children: Vec<_> =
                indexes.iter().map(|&index| get_children(&self.levels[height], index, EMPTY_ROOTS[height])).collect();
            for (&index, node) in indexes.iter().zip(hash_many(Domain::FreezeNode, &children)) {
                set_element(&mut self.levels[height + 1], index, node, EMPTY_ROOTS[height + 1]);
            }
        }
    }
}

/// Returns the first account id of shard `index`. Past the last shard this is the modulus, which is zero.
fn compute_shard_start(index: usize) -> Scalar {
    Scalar::from_u64s_le(&[0, 0, 0, (index as u64) << (FREEZE_SHARD_BITS % 64)]).unwrap_or(Scalar::ZERO)
}

/// Sets `elements[index]`, extending `elements` with `padding` if necessary.
fn set_element<T: Clone>(elements: &mut Vec<T>, index: usize, value: T, padding: T) {
    elements.resize(elements.len().max(index + 1), padding);
    elements[index] = value;
}
