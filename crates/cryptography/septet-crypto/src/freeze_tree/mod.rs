//! The tree of gaps between frozen or held accounts. A payer proves that its account id lies in a gap, or that it keeps
//! the floor of its hold leaf.
//!
//! The top 8 bits of an account id select one of 232 shards, each a subtree. Within a shard, slot 0 holds the gap
//! that starts the shard, and each listed account owns the slot of the gap that follows it. Slots never move, so one
//! change rewrites two leaves. A wallet needs the shard roots and its own shard only, and no gap is longer than a shard,
//! which makes the circuit's comparison two range checks.
//!
//! A held account in slot `s` also owns leaves `2s` and `2s + 1` of the shard's upper half: its hold leaf and its seized
//! amount.

mod chunks;
mod entry;
mod shard;
#[cfg(test)]
mod tests;
mod tree;
mod view;

pub use entry::{HeldAmounts, Restriction, ShardEntry};
pub use shard::FreezeShard;
pub use tree::FreezeTree;
pub use view::{FreezeExcerpt, FreezeSummary, FreezeUpdate, ShardSlots};

use crate::merkle::compute_empty_roots;
use crate::poseidon::{Domain, hash};
use crate::{AccountId, Amount, FieldElement, FreezeRoot, MerklePath};
use borsh::{BorshDeserialize, BorshSerialize};
use std::sync::LazyLock;

/// Number of hashes between a gap's leaf and its shard's root.
const SHARD_DEPTH: usize = 10;
/// Number of hashes between a gap's leaf and the root.
pub const FREEZE_TREE_DEPTH: usize = SHARD_DEPTH + 4;
/// A shard covers `2^FREEZE_SHARD_BITS` account ids.
pub const FREEZE_SHARD_BITS: usize = 247;
/// Number of shards that cover the field.
pub const FREEZE_SHARD_COUNT: usize = 232;
/// Largest number of frozen or held accounts in one shard.
pub const FREEZE_TREE_CAPACITY: usize = (1 << (2 * SHARD_DEPTH)) - 1;
/// The highest slot that has a hold leaf.
pub const MAX_HOLD_SLOT: usize = (1 << (2 * SHARD_DEPTH - 2)) - 1;
/// Number of accounts at which a [`FreezeExcerpt`] is cut.
pub const MAX_EXCERPT_ACCOUNTS: usize = 32_768;

static EMPTY_ROOTS: LazyLock<[FieldElement; FREEZE_TREE_DEPTH]> =
    LazyLock::new(|| compute_empty_roots(Domain::FreezeNode));

/// Returns the index of the shard that covers `account`.
pub fn get_freeze_shard_index(account: &AccountId) -> usize {
    let [.., low, high] = *account.0.as_bytes();
    usize::from(u16::from_le_bytes([low, high]) >> (FREEZE_SHARD_BITS % 16))
}

/// The new restriction of one account. An account that had none gets the lowest free slot of its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FreezeChange {
    /// Leaves the account without a gap or a hold leaf.
    Freeze(AccountId),
    /// Removes the account and frees its slot.
    Unfreeze(AccountId),
    /// Gives the account a hold leaf in place of a gap.
    Hold(AccountId, HeldAmounts),
}

impl FreezeChange {
    /// Returns the change that gives `account` this `restriction`.
    pub fn new(account: AccountId, restriction: Restriction) -> Self {
        match restriction {
            Restriction::None => Self::Unfreeze(account),
            Restriction::Held(held) => Self::Hold(account, held),
            Restriction::Frozen => Self::Freeze(account),
        }
    }

    /// Returns the account that the change affects.
    pub fn get_account(&self) -> AccountId {
        let (Self::Freeze(account) | Self::Unfreeze(account) | Self::Hold(account, _)) = self;
        *account
    }

    /// Returns the index of the shard that the change affects.
    pub fn get_shard_index(&self) -> usize {
        get_freeze_shard_index(&self.get_account())
    }
}

/// The evidence that an account is neither frozen nor held.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GapWitness {
    /// The first and last account id of the gap, inclusive.
    pub bounds: [FieldElement; 2],
    /// The path of the gap's leaf.
    pub path: MerklePath<FREEZE_TREE_DEPTH>,
}

impl GapWitness {
    /// Returns the root under which the gap lies, or `None` if the path is inconsistent.
    pub fn compute_root(&self) -> Option<FreezeRoot> {
        self.path.compute_root(Domain::FreezeNode, hash(Domain::FreezeGap, &self.bounds)).map(FreezeRoot)
    }
}

/// The evidence that an account is held, and not frozen. `docs/protocol/accounts.md` specifies holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HoldWitness {
    /// The held account, which is in no gap.
    pub account: AccountId,
    /// The balance that a payment must leave in subaccount 0.
    pub floor: Amount,
    /// The path of the hold's leaf.
    pub path: MerklePath<FREEZE_TREE_DEPTH>,
}

impl HoldWitness {
    /// Returns the leaf of a hold on `account` with `floor`.
    pub fn compute_leaf(account: AccountId, floor: Amount) -> FieldElement {
        hash(Domain::HoldLeaf, &[account.0, floor.into()])
    }

    /// Returns the root under which the hold lies, or `None` if the path is inconsistent.
    pub fn compute_root(&self) -> Option<FreezeRoot> {
        self.path.compute_root(Domain::FreezeNode, Self::compute_leaf(self.account, self.floor)).map(FreezeRoot)
    }
}

/// The leaf of the freeze tree that permits an account's private operation.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FreezeWitness {
    /// The account is neither frozen nor held.
    Gap(GapWitness),
    /// The account is held.
    Hold(HoldWitness),
}

impl FreezeWitness {
    /// Returns the root under which the leaf lies, or `None` if the path is inconsistent.
    pub fn compute_root(&self) -> Option<FreezeRoot> {
        match self {
            Self::Gap(gap) => gap.compute_root(),
            Self::Hold(hold) => hold.compute_root(),
        }
    }
}
