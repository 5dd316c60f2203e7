//! An account's leaf in the freeze list, obtained from a host without naming the account.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{
    AccountId, FREEZE_TREE_CAPACITY, FreezeExcerpt, FreezeRoot, FreezeShard, FreezeSummary, FreezeUpdate,
    FreezeWitness, HeldAmounts, MAX_HOLD_SLOT, Restriction, ShardSlots, get_freeze_shard_index,
};

use crate::MailboxError;

/// The most bytes of shards that a host sends, which fit a response of 1 MiB. The banks serve larger ones.
pub const MAX_SERVED_BYTES: usize = 1_010_000;
/// The expected number of accounts in a group of shards, which then fits a response of 256 KiB.
const GROUP_ACCOUNT_COUNT: u64 = 4_096;

/// Asks for the summary of the freeze list with `root`, and for its changes after `since_version`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetFreezeChanges {
    /// The freeze root of a recent checkpoint.
    pub root: FreezeRoot,
    /// The version of the list that the wallet has.
    pub since_version: u64,
}

/// Asks for consecutive shards of the freeze list with `root`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetFreezeShards {
    /// The freeze root of a recent checkpoint.
    pub root: FreezeRoot,
    /// The index of the first shard.
    pub first_shard: u8,
    /// The number of shards.
    pub shard_count: u8,
}

impl GetFreezeShards {
    /// Returns the request for the aligned group of shards that covers `account`, in a list of `account_count` accounts.
    pub fn for_account(root: FreezeRoot, account: &AccountId, account_count: u64) -> Self {
        let group_size = 256 / account_count.div_ceil(GROUP_ACCOUNT_COUNT).min(256).next_power_of_two() as usize;
        let first_shard = (get_freeze_shard_index(account) / group_size * group_size) as u8;
        Self { root, first_shard, shard_count: group_size.min(255) as u8 }
    }
}

/// An account's verified shard of the freeze list. A wallet stores it, so that an update needs only the changes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FreezeView {
    /// The root under which the shard lies.
    pub root: FreezeRoot,
    /// The account's gap or hold leaf, or `None` if the account is frozen.
    pub witness: Option<FreezeWitness>,
    /// The account's floor and seized amount, if it has a hold leaf.
    pub held: Option<HeldAmounts>,
    /// The host's claim of the list's version. A false one makes the next update download the shard, and would
    /// identify the wallet to that host.
    pub version: u64,
    slots: ShardSlots,
}

impl FreezeView {
    /// Applies `update` to `previous`, or to the empty list. Returns `None` unless that gives the shard under `root`.
    pub fn from_update(
        root: FreezeRoot,
        account: &AccountId,
        previous: Option<&Self>,
        update: &FreezeUpdate,
    ) -> Option<Self> {
        let slots = previous.map_or(&[][..], |view| &view.slots);
        let changes = update.changes.as_ref().filter(|changes| slots.len() + changes.len() <= FREEZE_TREE_CAPACITY)?;
        let mut shard = FreezeShard::restore(get_freeze_shard_index(account), slots).ok()?;
        shard.apply(changes);
        Self::verify_shard(root, account, &update.summary, &shard).ok()
    }

    /// Checks that the answer to `request` has the shard of `account` under the request's root.
    pub fn from_excerpt(
        request: &GetFreezeShards,
        account: &AccountId,
        excerpt: &FreezeExcerpt,
    ) -> Result<Self, MailboxError> {
        let index = get_freeze_shard_index(account);
        let slots = index.checked_sub(request.first_shard.into()).and_then(|offset| excerpt.shards.get(offset));
        // The memory of a shard grows with its highest slot.
        let slots = slots.filter(|slots| slots.iter().all(|entry| entry.slot as usize <= MAX_HOLD_SLOT));
        let shard = FreezeShard::restore(index, slots.ok_or(MailboxError::Uncertified("freeze shard"))?)?;
        Self::verify_shard(request.root, account, &excerpt.summary, &shard)
    }

    fn verify_shard(
        root: FreezeRoot,
        account: &AccountId,
        summary: &FreezeSummary,
        shard: &FreezeShard,
    ) -> Result<Self, MailboxError> {
        if summary.compute_root() != root || summary.shard_roots[get_freeze_shard_index(account)] != shard.root() {
            return Err(MailboxError::Uncertified("freeze shard"));
        }
        let hold = shard.find_hold(account, summary);
        // Without a hold leaf, the root does not commit to the amounts.
        let held = match shard.get_restriction(account) {
            Restriction::Held(held) if hold.is_some() => Some(held),
            _ => None,
        };
        let witness =
            hold.map(FreezeWitness::Hold).or_else(|| shard.find_gap(account, summary).map(FreezeWitness::Gap));
        Ok(Self { root, witness, held, version: summary.version, slots: shard.list_slots() })
    }
}
