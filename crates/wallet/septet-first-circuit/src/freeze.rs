//! The wallet's gap in the freeze list, obtained without naming the account.

use crate::{Result, WalletError};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{
    AccountId, FreezeRoot, FreezeShard, FreezeSummary, FreezeUpdate, GapWitness, MAX_EXCERPT_ACCOUNTS, ShardSlots,
    get_freeze_shard_index,
};
use septet_ledger::view::GetFreezeExcerpt;
use septet_wallet_network::{Banks, reject_response};

/// The account's shard of the freeze list at one version.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct FreezeView {
    pub root: FreezeRoot,
    /// The account's gap, or `None` if the account is frozen.
    pub gap: Option<GapWitness>,
    pub version: u64,
    slots: ShardSlots,
}

impl FreezeView {
    /// Brings `previous` up to date: by the list's changes, which are the same for all wallets, or else by an excerpt.
    pub async fn apply_update(
        banks: &Banks,
        account: &AccountId,
        previous: Option<&Self>,
        update: FreezeUpdate,
    ) -> Result<Self> {
        let index = get_freeze_shard_index(account);
        let (summary, shard) = match replay_changes(index, previous.map_or(&[], |view| &view.slots), &update) {
            Some(shard) => (update.summary, shard),
            None => fetch_shard(&banks.isolate_connections(), index, update.summary.account_count).await?,
        };
        let gap = shard.find_gap(account, &summary);
        let root = gap.as_ref().and_then(GapWitness::compute_root).unwrap_or_else(|| summary.compute_root());
        Ok(Self { root, gap, version: summary.version, slots: shard.list_slots() })
    }
}

fn replay_changes(index: usize, slots: &[(AccountId, u32)], update: &FreezeUpdate) -> Option<FreezeShard> {
    let changes = update.changes.as_ref()?;
    let mut shard = FreezeShard::restore(index, slots).ok()?;
    shard.apply(changes);
    (shard.root() == update.summary.shard_roots[index]).then_some(shard)
}

/// Downloads the largest aligned group of shards around `index` that is expected to fill half an excerpt: the whole
/// list up to 16,384 accounts, and four shards at a million.
async fn fetch_shard(banks: &Banks, index: usize, account_count: u64) -> Result<(FreezeSummary, FreezeShard)> {
    let group_count = account_count.div_ceil(MAX_EXCERPT_ACCOUNTS as u64 / 2).next_power_of_two();
    let group_size = (256 / group_count as usize).max(1);
    let mut first_shard = index - index % group_size;
    loop {
        let query = GetFreezeExcerpt { first_shard: first_shard as u8, shard_count: group_size.min(255) as u8 };
        let excerpt = banks.fetch_freeze_excerpt(query).await?;
        if let Some(slots) = excerpt.shards.get(index - first_shard) {
            let shard = FreezeShard::restore(index, slots)
                .map_err(|error| WalletError::Unavailable(reject_response(error).to_string()))?;
            return Ok((excerpt.summary, shard));
        }
        // The banks cut the excerpt, because the list is uneven.
        first_shard += excerpt.shards.len();
    }
}
