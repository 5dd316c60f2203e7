//! Generation and resharing of the monthly keys, from rule version 4, as `docs/protocol/monthly-keys.md` specifies them.
//!
//! At most one sharing accepts dealings at a time. A resharing deals every monthly key before the escrow key, and all
//! new shares replace the old ones together. Every monthly key is therefore always shared in the current key epoch.

use super::{CompletedEpoch, KeyState, LedgerState, MonthSchedule, OpenEpoch, state::require};
use crate::{Height, Rejection, Sequence, compute_month, derive_month_id};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{BankId, Digest, KeyEpoch, LedgerId, Month, MonthKey, hash_value};
use septet_escrow::{DealingContext, EscrowKeySet};
use std::sync::Arc;

/// The number of months after the current one for which keys are generated.
pub const MONTHS_AHEAD: u16 = 12;
/// Least block time between the completion of a key and the first dealing for a month that has not started.
pub const MONTH_GENERATION_INTERVAL_MS: u64 = 3_600_000;

/// One month's secret, as five dealings have shared it in one key epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MonthSharing {
    /// The month.
    pub month: Month,
    /// The month's public key and the banks' public shares.
    pub key_set: EscrowKeySet,
    /// The key set that the dealings reshared, unless they generated the key.
    previous_key_set: Option<EscrowKeySet>,
    dealing_sequences: Vec<Sequence>,
}

/// The part of [`MonthKeys`] that only custodians need.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Sharings {
    /// One for each month of the schedule.
    current: Vec<MonthSharing>,
    /// The sharings in the open epoch of a prefix of `current`.
    reshared: Vec<MonthSharing>,
    /// The last sharing that received a dealing, unless it is complete. It is abandoned if another one is open.
    incomplete: Option<OpenEpoch>,
    last_generation_time_ms: u64,
    /// The last block in which execution verified a dealing of a monthly key.
    last_dealing_height: Height,
}

/// The monthly keys and their sharings.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MonthKeys {
    /// The public keys.
    pub schedule: MonthSchedule,
    sharings: Sharings,
}

impl MonthKeys {
    /// Returns the digest by which `key_state_hash` commits to this state, or `None` before the first dealing.
    pub fn compute_hash(&self) -> Option<Digest> {
        (*self != Self::default()).then(|| combine_month_hashes(&self.schedule, &self.compute_sharings_hash()))
    }

    /// Returns the digest of everything except the schedule.
    pub fn compute_sharings_hash(&self) -> Digest {
        hash_value("septet/month-sharings/v1", &self.sharings)
    }

    /// Returns the sharings of the current key epoch, oldest month first.
    pub fn get_sharings(&self) -> &[MonthSharing] {
        &self.sharings.current
    }

    /// Returns the number of keys that the open resharing has yet to deal. It is 0 if `keys` has no such resharing.
    pub fn count_keys_to_reshare(&self, keys: &KeyState) -> usize {
        let Sharings { current, reshared, .. } = &self.sharings;
        if keys.is_resharing() { current.len().saturating_sub(reshared.len()) } else { 0 }
    }

    /// Returns all that a bank needs to recover its share of `month` in the current epoch of `keys`.
    pub fn find_sharing(&self, keys: &KeyState, month: Month) -> Option<CompletedEpoch> {
        let sharing = self.sharings.current.iter().find(|sharing| sharing.month == month)?.clone();
        let context = derive_context(&keys.get_current()?.context, month, sharing.previous_key_set);
        Some(CompletedEpoch { key_set: sharing.key_set, context, dealing_sequences: sharing.dealing_sequences })
    }

    /// Returns the month that accepts dealings in a block at `time_ms`, and its dealings so far.
    pub fn find_open_sharing(&self, keys: &KeyState, time_ms: u64) -> Option<(Month, OpenEpoch)> {
        let Sharings { current, reshared, incomplete, .. } = &self.sharings;
        let (month, previous_key_set) = if keys.is_resharing() {
            current.get(reshared.len()).map(|sharing| (sharing.month, Some(sharing.key_set.clone())))?
        } else {
            (self.find_month_to_generate(time_ms)?, None)
        };
        let context = derive_context(keys.get_newest_context()?, month, previous_key_set);
        let open = incomplete.clone().filter(|open| *open.generation.get_context() == context);
        Some((month, open.or_else(|| OpenEpoch::new(context))?))
    }

    /// A month that has ended without a key never gets one, so keys are generated in ascending order.
    fn find_month_to_generate(&self, time_ms: u64) -> Option<Month> {
        let current_month = compute_month(time_ms);
        let Some(newest) = self.sharings.current.last().filter(|newest| newest.month >= current_month) else {
            return Some(current_month);
        };
        let is_due = newest.month.0 - current_month.0 < MONTHS_AHEAD
            && time_ms.saturating_sub(self.sharings.last_generation_time_ms) >= MONTH_GENERATION_INTERVAL_MS;
        newest.month.0.checked_add(1).filter(|_| is_due).map(Month)
    }
}

/// Returns the context of the dealings of `month` in the epoch of `epoch_context`. The derived id keeps a dealing from
/// being valid for the escrow key or for another month.
fn derive_context(
    epoch_context: &DealingContext,
    month: Month,
    previous_key_set: Option<EscrowKeySet>,
) -> DealingContext {
    let ledger_id = derive_month_id(epoch_context.ledger_id, month);
    DealingContext { ledger_id, previous_key_set, ..*epoch_context }
}

/// Returns the result of [`MonthKeys::compute_hash`] from its two parts.
pub(crate) fn combine_month_hashes(schedule: &MonthSchedule, sharings_hash: &Digest) -> Digest {
    hash_value("septet/month-keys/v1", &(schedule, sharings_hash))
}

/// Returns the `key_state_hash` of the results of [`KeyState::compute_hash`] and [`MonthKeys::compute_hash`].
pub fn combine_key_hashes(epochs_hash: Digest, month_keys_hash: Option<Digest>) -> Digest {
    month_keys_hash.map_or(epochs_hash, |hash| hash_value("septet/key-state/v2", &(epochs_hash, hash)))
}

impl LedgerState {
    /// Returns the month and the public key of the anchor at `anchor_time_ms`, unless it precedes the first key.
    ///
    /// Once the anchor exists, the result never changes.
    pub fn find_month_key(&self, anchor_time_ms: u64) -> Option<(Month, &MonthKey)> {
        self.extension.month_keys.schedule.find_month_key(anchor_time_ms)
    }

    /// Returns the key set in `epoch` of the key that a share chunk names by `key_id`: the escrow key by the ledger's id,
    /// or a monthly key by [`derive_month_id`]. The state has the monthly key sets of the current epoch only.
    pub(super) fn find_key_set(&self, key_id: LedgerId, epoch: KeyEpoch) -> Option<&EscrowKeySet> {
        let ledger_id = self.checkpoint.ledger_id;
        if key_id == ledger_id {
            return self.keys.get_key_set(epoch);
        }
        let mut sharings = self.extension.month_keys.get_sharings().iter();
        let sharing = sharings.find(|sharing| derive_month_id(ledger_id, sharing.month) == key_id)?;
        (sharing.key_set.epoch == epoch).then_some(&sharing.key_set)
    }

    /// Applies a dealing of the key of `month`. [`Rejection::InvalidDealing`] is the only rejection that changes state.
    pub(super) fn add_month_dealing(
        &mut self,
        month: Month,
        (bank, epoch, dealing): (BankId, KeyEpoch, &[u8]),
    ) -> Result<(), Rejection> {
        let (checkpoint, sequence) = (self.checkpoint, self.get_next_sequence());
        let month_keys = &mut self.extension.month_keys;
        let (_, mut open) = month_keys
            .find_open_sharing(&self.keys, checkpoint.time_ms)
            .filter(|(open_month, open)| *open_month == month && open.accepts_dealing(&self.keys, bank, epoch))
            .ok_or(Rejection::UnexpectedDealing)?;
        // Verification delays the block's payments, and there are none before the escrow key exists.
        let is_first_in_block = month_keys.sharings.last_dealing_height < checkpoint.height;
        require(is_first_in_block || self.keys.get_current().is_none(), Rejection::DeferredDealing)?;

        let MonthKeys { schedule, sharings } = Arc::make_mut(month_keys);
        sharings.last_dealing_height = checkpoint.height;
        let bad_dealers = &mut Arc::make_mut(&mut self.keys).bad_dealers;
        let result = open.add_dealing((bank, dealing), checkpoint.height, sequence, bad_dealers).map(|completed| {
            sharings.incomplete = completed.is_none().then_some(open);
            let Some(CompletedEpoch { key_set, context, dealing_sequences }) = completed else { return };
            let sharing =
                MonthSharing { month, key_set, previous_key_set: context.previous_key_set, dealing_sequences };
            if sharing.previous_key_set.is_some() {
                sharings.reshared.push(sharing);
            } else {
                schedule.add_key(month, sharing.key_set.public_key, checkpoint.anchor.time_ms);
                sharings.last_generation_time_ms = checkpoint.time_ms;
                sharings.current.push(sharing);
            }
        });
        self.update_key_parameters();
        result
    }

    /// Installs the reshared monthly keys if their epoch is complete, and discards them if another has superseded it.
    pub(super) fn update_month_sharings(&mut self) {
        let month_keys = &mut self.extension.month_keys;
        let Some(epoch) = month_keys.sharings.reshared.first().map(|sharing| sharing.key_set.epoch) else { return };
        if self.keys.open.as_ref().is_none_or(|open| open.generation.get_context().epoch != epoch) {
            let sharings = &mut Arc::make_mut(month_keys).sharings;
            let reshared = std::mem::take(&mut sharings.reshared);
            if self.keys.get_key_set(epoch).is_some() {
                sharings.current = reshared;
            }
        }
    }
}
