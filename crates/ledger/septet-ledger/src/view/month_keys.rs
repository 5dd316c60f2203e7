//! The queries for the monthly keys.

use super::{AnswerError, CertifiedKeyState, KeyState, LedgerStatus, MonthKeys, MonthSchedule, PublicParameters};
use crate::{
    Checkpoint, CommitteeSource,
    execution::{combine_key_hashes, combine_month_hashes, require},
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Digest, Month, MonthKey};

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

/// Asks for the public monthly keys, which provers and verifiers of account operations need.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetMonthSchedule;

/// The public monthly keys, with the proof that leads from them to `key_state_hash`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommittedMonths {
    /// The keys. They give the month of every anchor up to that of the checkpoint which commits to them.
    pub schedule: MonthSchedule,
    /// The remaining inputs of that hash.
    pub proof: MonthsProof,
}

/// What `key_state_hash` covers besides the public monthly keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MonthsProof {
    /// The key epochs, whose hash is `key_state_hash` before the first monthly dealing. That hash alone would prove
    /// nothing, because a server could give any later `key_state_hash` in its place.
    Epochs(Box<KeyState>),
    /// The digests of the other state after that dealing.
    Hashes {
        /// The result of [`MonthKeys::compute_sharings_hash`].
        sharings_hash: Digest,
        /// The result of [`KeyState::compute_hash`].
        epochs_hash: Digest,
    },
}

impl CommittedMonths {
    /// Returns the public part of `month_keys`, in a state whose key epochs are `epochs`.
    pub fn new(month_keys: &MonthKeys, epochs: &KeyState) -> Self {
        let proof = match month_keys.compute_hash() {
            None => MonthsProof::Epochs(Box::new(epochs.clone())),
            Some(_) => MonthsProof::Hashes {
                sharings_hash: month_keys.compute_sharings_hash(),
                epochs_hash: epochs.compute_hash(),
            },
        };
        Self { schedule: month_keys.schedule.clone(), proof }
    }

    fn verify(&self, parameters: &PublicParameters) -> Result<(), AnswerError> {
        let key_state_hash = match &self.proof {
            MonthsProof::Epochs(epochs) => self.schedule.get_months().is_empty().then(|| epochs.compute_hash()),
            MonthsProof::Hashes { sharings_hash, epochs_hash } => {
                Some(combine_key_hashes(*epochs_hash, Some(combine_month_hashes(&self.schedule, sharings_hash))))
            }
        };
        require(key_state_hash == Some(parameters.key_state_hash), AnswerError::NotCommitted("monthly keys"))
    }
}

/// The public monthly keys with the proof that five banks agree on them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedMonthSchedule {
    /// The keys.
    pub months: CommittedMonths,
    /// The parameters that commit to them.
    pub status: LedgerStatus,
}

impl CertifiedMonthSchedule {
    /// Checks that five banks of `committees` certified the schedule and the parameters.
    pub fn verify(&self, committees: &impl CommitteeSource) -> Result<(), AnswerError> {
        self.months.verify(&self.status.parameters)?;
        self.status.verify(committees)
    }
}

/// The circuits and keys that a prover needs. A checkpoint's `parameters_hash` determines the whole value, so a wallet
/// keeps it until that hash changes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProvingParameters {
    /// The accepted circuits and the escrow key.
    pub public: PublicParameters,
    /// The monthly keys. They are present exactly if [`PublicParameters::needs_month_keys`] holds.
    pub months: Option<CommittedMonths>,
}

impl ProvingParameters {
    /// Returns the `parameters_hash` of the checkpoints to which a verified value belongs.
    pub fn compute_hash(&self) -> Digest {
        self.public.compute_hash()
    }

    /// Checks that `checkpoint`, which the caller has verified, commits to the whole value.
    pub fn verify(&self, checkpoint: &Checkpoint) -> Result<(), AnswerError> {
        require(self.compute_hash() == checkpoint.parameters_hash, AnswerError::NotCommitted("parameters"))?;
        require(self.months.is_some() == self.public.needs_month_keys(), AnswerError::NotCommitted("monthly keys"))?;
        self.months.as_ref().map_or(Ok(()), |months| months.verify(&self.public))
    }

    /// Returns the month and the key of the anchor at `anchor_time_ms`, which must not be after the checkpoint's anchor.
    pub fn find_month_key(&self, anchor_time_ms: u64) -> Option<(Month, &MonthKey)> {
        self.months.as_ref()?.schedule.find_month_key(anchor_time_ms)
    }

    /// Returns the key of `month`, if it has one.
    pub fn get_month_key(&self, month: Month) -> Option<&MonthKey> {
        self.months.as_ref()?.schedule.get_key(month)
    }
}
