//! The public and the secret result of a key generation.

use crate::curve::GroupElement;
use crate::polynomial::compute_lagrange_coefficients;
use crate::{Dealing, DealingContext, DealingError, DecryptionKey, KeyGeneration};
use borsh::{BorshDeserialize, BorshSerialize};
use jubjub::Fr;
use septet_crypto::{BANK_COUNT, BankId, EscrowPoint, KeyEpoch, QUORUM};
use serde::{Deserialize, Serialize};
use std::fmt;
use zeroize::Zeroizing;

/// The escrow public key and the seven public shares of one epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct EscrowKeySet {
    /// The sharing that the public shares belong to.
    pub epoch: KeyEpoch,
    /// `PK = x * G`, which is the same in every epoch.
    pub public_key: EscrowPoint,
    /// `X_i = x_i * G`, in bank order.
    pub(crate) public_shares: [GroupElement; BANK_COUNT],
}

impl EscrowKeySet {
    pub(crate) fn get_public_share(&self, bank: BankId) -> GroupElement {
        self.public_shares[bank.to_index()]
    }
}

/// The reason why a key share cannot be recovered.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecoveryError {
    /// The dealings were encrypted to another key.
    #[error("decryption key is not the one that bank {0} has in key epoch {1}")]
    WrongDecryptionKey(BankId, KeyEpoch),
    /// The dealings are not exactly five.
    #[error("dealing count is {0}, expected {QUORUM}")]
    WrongDealingCount(usize),
    /// A dealing is invalid or repeated.
    #[error(transparent)]
    Dealing(#[from] DealingError),
}

/// One bank's share `x_i` of the escrow secret key. It has no encoding and is zeroized on drop: a custodian recovers
/// it from the ledger whenever it starts.
#[derive(Clone)]
pub struct KeyShare {
    bank: BankId,
    key_set: EscrowKeySet,
    pub(crate) secret: Zeroizing<Fr>,
}

impl KeyShare {
    /// Verifies the five encoded `dealings` of an epoch, and decrypts the share of `bank` from them.
    ///
    /// The caller must compare [`Self::get_key_set`] with the certified key set.
    pub fn recover(
        context: &DealingContext,
        dealings: &[(BankId, impl AsRef<[u8]>)],
        bank: BankId,
        key: &DecryptionKey,
    ) -> Result<Self, RecoveryError> {
        if context.encryption_keys[bank.to_index()] != key.get_encryption_key() {
            return Err(RecoveryError::WrongDecryptionKey(bank, context.epoch));
        }
        let mut generation = KeyGeneration::new(context.clone())?;
        let mut key_set = None;
        for (dealer, dealing) in dealings {
            key_set = generation.add_dealing(*dealer, dealing.as_ref())?;
        }
        let key_set = key_set.ok_or(RecoveryError::WrongDealingCount(dealings.len()))?;
        let weights = compute_lagrange_coefficients(&std::array::from_fn(|index| dealings[index].0));
        let mut secret = Zeroizing::new(Fr::zero());
        for ((_, dealing), weight) in dealings.iter().zip(weights) {
            let dealing = Dealing::from_bytes(dealing.as_ref()).map_err(DealingError::from)?;
            *secret += weight * *dealing.decrypt_share(bank, key).ok_or(DealingError::InvalidProof)?;
        }
        if GroupElement::from_secret(&secret) != key_set.get_public_share(bank) {
            return Err(DealingError::InvalidProof.into());
        }
        Ok(Self { bank, key_set, secret })
    }

    /// Returns the bank that owns the share.
    pub fn get_bank(&self) -> BankId {
        self.bank
    }

    /// Returns the key set that the share belongs to.
    pub fn get_key_set(&self) -> &EscrowKeySet {
        &self.key_set
    }
}

impl fmt::Debug for KeyShare {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("KeyShare");
        fields.field("bank", &self.bank).field("epoch", &self.key_set.epoch).finish_non_exhaustive()
    }
}
