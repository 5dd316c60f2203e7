//! What the paying bank needs to have a withdrawal paid out or returned.

use crate::{NOTE_CIPHERTEXT_SIZE, NoteCiphertext, OutputNote, PaymentReference, Withdrawal};
use borsh::{BorshDeserialize, BorshSerialize};
use rand_core::CryptoRng;
use septet_crypto::{
    AccountId, Amount, DecodeError, Digest, FieldElement, Note, decode, decode_bech32, encode, encode_bech32,
    hash_value,
};
use septet_escrow::{ResultPublicKey, ResultSecretKey, SEALING_OVERHEAD};
use std::{fmt, str::FromStr};

const CLAIM_PREFIX: &str = "septetclaim";
const RETURN_CLAIM_PREFIX: &str = "septetreturn";
const SEALED_CLAIM_VERSION: u8 = 1;
/// Starts the id of a return's deposit. The withdrawal's sequence number follows, and ends the id's unique prefix.
const RETURN_ID_PREFIX: &[u8; 8] = b"return/1";
const RETURN_ID_PADDING: [u8; 12] = [0; 12];

/// The version, the blinding and the beneficiary of a claim, padded with zeros.
type ClaimPlaintext = [u8; NOTE_CIPHERTEXT_SIZE - SEALING_OVERHEAD];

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

    /// Returns the ciphertext of a withdrawal's empty output, from which the owner of `result_key` reads the claim.
    ///
    /// Returns `None` if `beneficiary` is too long, which no [`crate::Beneficiary`] is.
    pub fn seal(
        beneficiary: &str,
        blinding: &[u8; 32],
        result_key: &ResultPublicKey,
        rng: &mut impl CryptoRng,
    ) -> Option<NoteCiphertext> {
        let mut plaintext: ClaimPlaintext = [0; _];
        (SEALED_CLAIM_VERSION, blinding, beneficiary).serialize(&mut &mut plaintext[..]).ok()?;
        result_key.seal_claim(&plaintext, rng).try_into().ok().map(NoteCiphertext)
    }

    /// Returns the claim that [`Self::seal`] has encrypted to `result_key`, if it opens the commitment of `terms`.
    pub fn open(
        reference: PaymentReference,
        terms: &Withdrawal,
        sealed_claim: &NoteCiphertext,
        result_key: &ResultSecretKey,
    ) -> Option<Self> {
        let plaintext: ClaimPlaintext = result_key.open_claim(&sealed_claim.0).ok()?;
        let (blinding, beneficiary) =
            BorshDeserialize::deserialize(&mut plaintext.strip_prefix(&[SEALED_CLAIM_VERSION])?).ok()?;
        let claim = Self { reference, beneficiary, blinding };
        (claim.compute_commitment() == terms.beneficiary_commitment).then_some(claim)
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
    /// Returns the id of the deposit that returns the withdrawal `reference`. The ledger accepts it once.
    pub fn derive_deposit_id(reference: PaymentReference) -> Digest {
        let bytes = encode(&(RETURN_ID_PREFIX, reference, RETURN_ID_PADDING));
        Digest(bytes.try_into().expect("the fields have 32 bytes"))
    }

    /// Reverses [`Self::derive_deposit_id`]. Returns `None` for the id of an ordinary deposit.
    pub fn parse_deposit_id(deposit_id: &Digest) -> Option<PaymentReference> {
        let (reference, padding): (_, [u8; 12]) = decode(deposit_id.0.strip_prefix(RETURN_ID_PREFIX)?).ok()?;
        (padding == RETURN_ID_PADDING).then_some(reference)
    }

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
