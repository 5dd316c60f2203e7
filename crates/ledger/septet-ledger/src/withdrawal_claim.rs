//! What a customer gives the paying bank to have a withdrawal paid out or returned.

use crate::{OutputNote, PaymentReference};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{
    AccountId, Amount, DecodeError, Digest, FieldElement, Note, decode_bech32, encode_bech32, hash_value,
};
use std::{fmt, str::FromStr};

const CLAIM_PREFIX: &str = "septetclaim";
const RETURN_CLAIM_PREFIX: &str = "septetreturn";

/// The opening of a withdrawal's beneficiary commitment, written `septetclaim1...`. Whoever presents it, the bank
/// pays `beneficiary`, so a stolen claim is worth nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WithdrawalClaim {
    /// The payment that made the withdrawal.
    pub reference: PaymentReference,
    /// The destination outside the ledger, as it was typed. It is paid only if it is a [`crate::Beneficiary`].
    pub beneficiary: String,
    /// The randomness that hides `beneficiary` from the other banks.
    pub blinding: [u8; 32],
}

impl WithdrawalClaim {
    /// Returns the commitment of a withdrawal that has no reference yet.
    pub fn commit_beneficiary(beneficiary: &str, blinding: &[u8; 32]) -> Digest {
        hash_value("septet/beneficiary/v1", &(blinding, beneficiary))
    }

    /// Returns the value that the payment's `beneficiary_commitment` must equal.
    pub fn compute_commitment(&self) -> Digest {
        Self::commit_beneficiary(&self.beneficiary, &self.blinding)
    }
}

impl fmt::Display for WithdrawalClaim {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&encode_bech32(CLAIM_PREFIX, &(self.reference, self.blinding, &self.beneficiary)))
    }
}

impl FromStr for WithdrawalClaim {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let (reference, blinding, beneficiary) = decode_bech32(CLAIM_PREFIX, text)
            .map_err(|error| DecodeError::new(format!("invalid withdrawal claim: {error}")))?;
        Ok(Self { reference, beneficiary, blinding })
    }
}

septet_crypto::impl_serde_as_text!(WithdrawalClaim);

/// The opening of a withdrawal's output 1, an empty note of the account that withdrew, written `septetreturn1...`.
///
/// It proves to which account the paying bank returns the money, so nobody can have it returned to another one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReturnClaim {
    /// The payment that made the withdrawal.
    pub reference: PaymentReference,
    /// The owner of the note.
    pub account_id: AccountId,
    /// The blinding of the note.
    pub blinding: FieldElement,
}

impl ReturnClaim {
    /// Returns whether the claim opens `output`, the escrowed output of its withdrawal.
    pub fn is_opening_of(&self, output: &OutputNote) -> bool {
        let note = Note { owner: self.account_id, amount: Amount::ZERO, is_registered: false, blinding: self.blinding };
        note.commit() == output.commitment
    }
}

impl fmt::Display for ReturnClaim {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&encode_bech32(RETURN_CLAIM_PREFIX, self))
    }
}

impl FromStr for ReturnClaim {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        decode_bech32(RETURN_CLAIM_PREFIX, text)
            .map_err(|error| DecodeError::new(format!("invalid return claim: {error}")))
    }
}

septet_crypto::impl_serde_as_text!(ReturnClaim);
