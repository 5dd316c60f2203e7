//! Spending keys, accounts, notes and nullifiers.

use crate::poseidon::{Domain, hash};
use crate::{
    AccountId, AccountKey, Amount, BankId, FieldElement, NoteCommitment, Nullifier, Scalar, get_freeze_shard_index,
    hash_value,
};
use borsh::{BorshDeserialize, BorshSerialize};
use ff::Field;
use rand_core::CryptoRng;
use std::fmt;
use zeroize::ZeroizeOnDrop;

/// The secret that owns an account's notes.
#[derive(Clone, ZeroizeOnDrop)]
pub struct SpendingKey(FieldElement);

impl SpendingKey {
    /// Wraps `secret`, which must be uniformly random.
    pub fn new(secret: FieldElement) -> Self {
        Self(secret)
    }

    /// Generates a random key.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(Scalar::random(rng).into())
    }

    /// Returns the secret, which the prover needs.
    pub fn expose_secret(&self) -> &FieldElement {
        &self.0
    }

    /// Returns the value that registration publishes.
    pub fn derive_account_key(&self) -> AccountKey {
        AccountKey(hash(Domain::AccountKey, &[self.0, FieldElement::ZERO]))
    }

    /// Returns the nullifier of the note at `position`. Equal notes at different positions have different nullifiers,
    /// so a payer cannot create a note that its recipient is unable to spend.
    pub fn derive_nullifier(&self, commitment: &NoteCommitment, position: u64) -> Nullifier {
        Nullifier(hash(Domain::Nullifier, &[self.0, commitment.0, position.into(), FieldElement::ZERO]))
    }
}

impl fmt::Debug for SpendingKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SpendingKey").finish_non_exhaustive()
    }
}

impl AccountId {
    /// Returns the account that `home_bank` creates by registering `account_key`.
    pub fn derive(account_key: &AccountKey, home_bank: BankId) -> Self {
        Self(hash(Domain::AccountId, &[account_key.0, u64::from(home_bank.get()).into()]))
    }
}

/// Returns the tag under which banks index the registration and deposit notes of `account`.
///
/// It starts with the index of the account's freeze shard, so a request for that shard shows no bits beyond the tag's.
pub fn derive_account_tag(account: &AccountId) -> [u8; 16] {
    let mut tag: [u8; 16] = hash_value("septet/account-tag/v1", account).0.as_chunks().0[0];
    tag[0] = get_freeze_shard_index(account) as u8;
    tag
}

/// An amount that one account can spend once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Note {
    /// The account that can spend the note.
    pub owner: AccountId,
    /// The amount in minor currency units.
    pub amount: Amount,
    /// Whether the note descends from its owner's registration. A payment's first input must.
    pub is_registered: bool,
    /// The randomness that hides the other fields. It is zero in notes whose content is public.
    pub blinding: FieldElement,
}

impl Note {
    /// Returns the note that registering `owner` creates.
    pub fn for_registration(owner: AccountId) -> Self {
        Self { owner, amount: Amount::ZERO, is_registered: true, blinding: FieldElement::ZERO }
    }

    /// Returns the note that a deposit creates.
    pub fn for_deposit(owner: AccountId, amount: Amount) -> Self {
        Self { owner, amount, is_registered: false, blinding: FieldElement::ZERO }
    }

    /// Returns the inputs of the commitment hash.
    pub fn to_elements(&self) -> [FieldElement; 4] {
        [self.owner.0, self.amount.into(), u64::from(self.is_registered).into(), self.blinding]
    }

    /// Returns the note's leaf in the note tree.
    pub fn commit(&self) -> NoteCommitment {
        NoteCommitment(hash(Domain::NoteCommitment, &self.to_elements()))
    }
}
