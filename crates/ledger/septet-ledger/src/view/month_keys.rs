//! The queries for the monthly keys.

use super::{AnswerError, CertifiedKeyState, LedgerStatus, MonthKeys, MonthSchedule};
use crate::{
    CommitteeSource,
    execution::{combine_key_hashes, combine_month_hashes, require},
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::Digest;

/// Asks for the state of all key generations and resharings, including those of the monthly keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetMonthKeys;

/// The monthly keys with the proof that five banks agree on them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedMonthKeys {
    /// The keys and their sharings.
    pub month_keys: MonthKeys,
    /// The key epochs at the same checkpoint.
    pub epochs: CertifiedKeyState,
}

impl CertifiedMonthKeys {
    /// Checks that five banks of `committees` certified the monthly keys and the key epochs.
    pub fn verify(&self, committees: &impl CommitteeSource) -> Result<(), AnswerError> {
        let is_committed = self.month_keys.compute_hash() == self.epochs.month_keys_hash;
        require(is_committed, AnswerError::NotCommitted("monthly keys"))?;
        self.epochs.verify(committees)
    }
}

/// Asks for the public monthly keys, which provers and verifiers of account operations need. The result is `None` before
/// the first key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetMonthSchedule;

/// The public monthly keys with the proof that five banks agree on them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedMonthSchedule {
    /// The keys. They give the month of every anchor up to that of `status`.
    pub schedule: MonthSchedule,
    /// The result of [`MonthKeys::compute_sharings_hash`].
    pub sharings_hash: Digest,
    /// The result of [`KeyState::compute_hash`](super::KeyState::compute_hash).
    pub epochs_hash: Digest,
    /// The parameters that commit to the other fields.
    pub status: LedgerStatus,
}

impl CertifiedMonthSchedule {
    /// Checks that five banks of `committees` certified the schedule and the parameters.
    pub fn verify(&self, committees: &impl CommitteeSource) -> Result<(), AnswerError> {
        let month_keys_hash = combine_month_hashes(&self.schedule, &self.sharings_hash);
        let is_committed =
            combine_key_hashes(self.epochs_hash, Some(month_keys_hash)) == self.status.parameters.key_state_hash;
        require(is_committed, AnswerError::NotCommitted("monthly keys"))?;
        self.status.verify(committees)
    }
}
