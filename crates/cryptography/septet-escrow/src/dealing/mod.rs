//! Publicly verifiable secret sharing, after Groth, "Non-interactive distributed key generation and key resharing".
//!
//! A dealer splits each bank's share into 32 base-256 digits and encrypts each digit with exponent ElGamal. One proof
//! shows that the digits add up to the committed shares, and that every digit is small enough to be found by a search.
//! A valid dealing therefore gives every bank a correct share, whether or not that bank was online to complain.

mod creation;
mod decryption;
mod statement;
#[cfg(test)]
pub(crate) mod tests;

use crate::curve::{CompressedPoint, GroupElement};
use crate::linear_proof::LinearProof;
use crate::polynomial::Commitment;
use crate::{EncryptionKey, EscrowKeySet};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::encoding::{decode_versioned, encode_versioned};
use septet_crypto::{BANK_COUNT, BankId, DecodeError, KeyEpoch, LedgerId, QUORUM};

const FORMAT_VERSION: u8 = 1;
/// Number of base-256 digits in a share.
const DIGIT_COUNT: usize = 32;
/// Number of masked subset sums in the range proof. A digit that is out of range passes each with probability 1/2.
const REPETITION_COUNT: usize = u128::BITS as usize;
/// Exclusive upper bound of a masked sum. The range proof bounds each digit's magnitude by the same number.
const MASKED_SUM_BOUND: u32 = 1 << 24;

/// What the dealings of one key epoch are made for. A dealing is valid in one context only.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DealingContext {
    /// The ledger on which the dealings are posted.
    pub ledger_id: LedgerId,
    /// The epoch of the key set that the dealings create.
    pub epoch: KeyEpoch,
    /// The seven receivers' keys, in bank order. They must be distinct.
    pub encryption_keys: [EncryptionKey; BANK_COUNT],
    /// The key set that is reshared, or `None` for the first sharing.
    pub previous_key_set: Option<EscrowKeySet>,
}

impl DealingContext {
    /// Checks that no two banks have the same encryption key.
    pub fn check_encryption_keys(&self) -> Result<(), DealingError> {
        let is_duplicate = |bank: &BankId| {
            let (earlier_keys, later_keys) = self.encryption_keys.split_at(bank.to_index());
            earlier_keys.contains(&later_keys[0])
        };
        BankId::ALL.into_iter().find(is_duplicate).map_or(Ok(()), |bank| Err(DealingError::DuplicateKey(bank)))
    }
}

/// The reason why a dealing cannot be created or accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DealingError {
    /// The bytes do not encode a dealing.
    #[error("dealing is malformed: {0}")]
    Malformed(#[from] DecodeError),
    /// The polynomial has another degree than 4.
    #[error("commitment has {0} coefficients, expected {QUORUM}")]
    WrongCommitmentLength(usize),
    /// A ciphertext is not on the curve, or a coefficient is not in the subgroup.
    #[error("dealing contains an invalid point")]
    InvalidPoint,
    /// A resharing dealing shares something else than the dealer's key share.
    #[error("constant term differs from the dealer's public share")]
    WrongSecret,
    /// The proof does not verify for this context and dealer.
    #[error("proof of the dealing is invalid")]
    InvalidProof,
    /// The context is unsafe to deal in. This is no fault of the dealer.
    #[error("encryption key of bank {0} equals that of another bank")]
    DuplicateKey(BankId),
    /// The dealer already has an accepted dealing, or five banks have. This is no fault of the dealer.
    #[error("dealing is not needed")]
    NotNeeded,
}

/// One bank's contribution to a key epoch: a committed polynomial, its seven encrypted shares, and a proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dealing {
    shares: Box<EncryptedShares>,
    masks: Box<EncryptedMasks>,
    /// For each repetition, its mask plus the digits that the challenge selects.
    masked_sums: [u32; REPETITION_COUNT],
    proof: LinearProof<{ statement::WITNESS_COUNT }>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct EncryptedShares {
    /// `A_k = a_k * G` for each coefficient.
    commitment: Vec<CompressedPoint>,
    /// `R_j = r_j * G` for each digit position, common to all receivers.
    ephemeral_keys: [CompressedPoint; DIGIT_COUNT],
    /// `C_ij = digit_ij * G + r_j * encryption_key_i`.
    ciphertexts: [[CompressedPoint; DIGIT_COUNT]; BANK_COUNT],
}

/// The range proof's masks, encrypted under a key of the dealer's choice.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct EncryptedMasks {
    encryption_key: CompressedPoint,
    ephemeral_keys: [CompressedPoint; REPETITION_COUNT],
    ciphertexts: [CompressedPoint; REPETITION_COUNT],
}

impl Dealing {
    /// Returns the form in which the ledger carries the dealing.
    pub fn to_bytes(&self) -> Vec<u8> {
        encode_versioned(FORMAT_VERSION, self)
    }

    /// Decodes the output of [`Self::to_bytes`], without verifying it.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_versioned(FORMAT_VERSION, bytes)
    }

    /// Takes constant time, because the sums of a rejected attempt depend on the digits.
    fn has_masked_sums_in_range(&self) -> bool {
        self.masked_sums.iter().fold(0, |bits, sum| bits | sum) < MASKED_SUM_BOUND
    }

    /// Verifies the dealing and returns its commitment.
    pub(crate) fn verify(&self, context: &DealingContext, dealer: BankId) -> Result<Commitment, DealingError> {
        let commitment = self.shares.decode_commitment()?;
        let previous_share = context.previous_key_set.as_ref().map(|key_set| key_set.get_public_share(dealer));
        if previous_share.is_some_and(|share| share != commitment.0[0]) {
            return Err(DealingError::WrongSecret);
        }
        let challenges = statement::SubsetChallenge::derive(context, dealer, &self.shares, &self.masks);
        let statement =
            challenges.derive_weights(&self.masked_sums).build_statement(&commitment, &self.shares, &self.masks)?;
        if self.has_masked_sums_in_range() && statement.verify(&self.proof) {
            Ok(commitment)
        } else {
            Err(DealingError::InvalidProof)
        }
    }
}

impl EncryptedShares {
    fn decode_commitment(&self) -> Result<Commitment, DealingError> {
        if self.commitment.len() != QUORUM {
            return Err(DealingError::WrongCommitmentLength(self.commitment.len()));
        }
        let points: Vec<_> = self.commitment.iter().copied().map_while(GroupElement::decompress).collect();
        points.try_into().map(Commitment).map_err(|_| DealingError::InvalidPoint)
    }
}
