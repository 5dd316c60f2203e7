//! Customer identity records, encrypted to the escrow key at registration.

use crate::curve::GroupElement;
use crate::linear_proof::{LinearProof, Statement};
use borsh::{BorshDeserialize, BorshSerialize};
use ff::Field;
use jubjub::{AffinePoint, Fr};
use rand::CryptoRng;
use septet_crypto::{AccountId, EscrowPoint, LedgerId, encode, hash_value};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

/// Size of a padded record. It is fixed so that a ciphertext does not reveal the length of a name.
const PADDED_SIZE: usize = 384;
/// Size of the four fields' length prefixes.
const PREFIX_SIZE: usize = 4 * size_of::<u32>();

/// What an identify order discloses about an account's owner.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema
)]
pub struct IdentityRecord {
    /// The legal name of the person or company.
    pub name: String,
    /// The date of birth or of incorporation.
    pub date_of_birth: String,
    /// A national identity, passport or company registration number.
    pub identity_number: String,
    /// The postal address.
    pub address: String,
}

impl IdentityRecord {
    /// Largest total length of the four fields, in bytes of UTF-8.
    pub const MAX_TEXT_SIZE: usize = PADDED_SIZE - PREFIX_SIZE;
}

/// The reason why an identity record cannot be encrypted or read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IdentityRecordError {
    /// The fields do not fit the fixed-size ciphertext.
    #[error("the identity fields have {0} bytes in total, limit is {limit}", limit = IdentityRecord::MAX_TEXT_SIZE)]
    TooLong(usize),
    /// The home bank encrypted something else than a record.
    #[error("plaintext is not an identity record")]
    Malformed,
}

/// An identity record under signed ElGamal encryption.
///
/// The proof of knowledge of `r` binds the ledger, the account and the ciphertext. Without it, a bank could register an
/// account with the `R` of someone else's payment, and have an identify order decrypt that payment.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IdentityCiphertext {
    /// `R = r * G`.
    pub ephemeral_key: EscrowPoint,
    pub(crate) ciphertext: [u8; PADDED_SIZE],
    proof: LinearProof<1>,
}

impl IdentityCiphertext {
    /// Encrypts the `record` of `account` to `escrow_key`.
    pub fn encrypt(
        record: &IdentityRecord,
        escrow_key: &EscrowPoint,
        ledger_id: LedgerId,
        account: AccountId,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, IdentityRecordError> {
        let mut recovery_key = Zeroizing::new([0; 32]);
        rng.fill_bytes(&mut *recovery_key);
        Self::encrypt_recoverably(record, escrow_key, ledger_id, account, &recovery_key, rng)
    }

    /// Like [`Self::encrypt`], and the holder of the secret `recovery_key` can call [`Self::recover_record`].
    ///
    /// `r` is fresh, and only the proof's nonce derives from the key, so one key serves any number of records.
    pub fn encrypt_recoverably(
        record: &IdentityRecord,
        escrow_key: &EscrowPoint,
        ledger_id: LedgerId,
        account: AccountId,
        recovery_key: &[u8; 32],
        rng: &mut impl CryptoRng,
    ) -> Result<Self, IdentityRecordError> {
        let encoded = encode(record);
        let mut padded = [0; PADDED_SIZE];
        let too_long = IdentityRecordError::TooLong(encoded.len() - PREFIX_SIZE);
        padded.get_mut(..encoded.len()).ok_or(too_long)?.copy_from_slice(&encoded);

        let randomness = Zeroizing::new([Fr::random(rng)]);
        let shared_secret = AffinePoint::from(escrow_key.to_affine() * randomness[0]);
        let [ephemeral_key, shared_secret] = [GroupElement::from_secret(&randomness[0]).0, shared_secret]
            .map(|point| EscrowPoint::try_from(point).expect("a random scalar is not zero"));
        let ciphertext = apply_keystream(padded, &ephemeral_key, &shared_secret);
        let proof = build_statement(ledger_id, account, &ephemeral_key, &ciphertext)
            .prove_recoverably(&randomness, recovery_key);
        Ok(Self { ephemeral_key, ciphertext, proof })
    }

    /// Returns whether the ciphertext was made for `account` on this ledger, by someone who knows its randomness.
    #[must_use]
    pub fn verify(&self, ledger_id: LedgerId, account: AccountId) -> bool {
        build_statement(ledger_id, account, &self.ephemeral_key, &self.ciphertext).verify(&self.proof)
    }

    /// Returns the record if [`Self::encrypt_recoverably`] made the ciphertext with `recovery_key`.
    pub fn recover_record(
        &self,
        escrow_key: &EscrowPoint,
        ledger_id: LedgerId,
        account: AccountId,
        recovery_key: &[u8; 32],
    ) -> Option<IdentityRecord> {
        let statement = build_statement(ledger_id, account, &self.ephemeral_key, &self.ciphertext);
        let randomness = statement.recover_witness(&self.proof, recovery_key)?;
        if GroupElement::from_secret(&randomness).0 != self.ephemeral_key.to_affine() {
            return None;
        }
        let shared_secret = EscrowPoint::try_from(AffinePoint::from(escrow_key.to_affine() * *randomness)).ok()?;
        self.decrypt(&shared_secret).ok()
    }

    /// Decrypts the record with `shared_secret`, the result of [`crate::combine_shares`] for this ciphertext.
    pub fn decrypt(&self, shared_secret: &EscrowPoint) -> Result<IdentityRecord, IdentityRecordError> {
        let padded = apply_keystream(self.ciphertext, &self.ephemeral_key, shared_secret);
        let mut remainder = padded.as_slice();
        let record = BorshDeserialize::deserialize(&mut remainder).ok();
        record.filter(|_| remainder.iter().all(|&byte| byte == 0)).ok_or(IdentityRecordError::Malformed)
    }
}

fn apply_keystream(
    mut text: [u8; PADDED_SIZE],
    ephemeral_key: &EscrowPoint,
    shared_secret: &EscrowPoint,
) -> [u8; PADDED_SIZE] {
    for (index, block) in (0u8..).zip(text.chunks_mut(32)) {
        let keystream = hash_value("septet/identity-keystream/v1", &(ephemeral_key, shared_secret, index));
        block.iter_mut().zip(keystream.0).for_each(|(byte, key_byte)| *byte ^= key_byte);
    }
    text
}

pub(crate) fn build_statement(
    ledger_id: LedgerId,
    account: AccountId,
    ephemeral_key: &EscrowPoint,
    ciphertext: &[u8; PADDED_SIZE],
) -> Statement {
    let context = hash_value("septet/identity-ciphertext/v1", &(ledger_id, account, ephemeral_key, ciphertext));
    Statement::new_discrete_logarithm(context, ephemeral_key.to_affine().into())
}
