//! What a customer gives the paying bank to have a withdrawal paid out.

use crate::PaymentReference;
use septet_crypto::{DecodeError, Digest, decode_bech32, encode_bech32, hash_value};
use std::{fmt, str::FromStr};

const CLAIM_PREFIX: &str = "septetclaim";

/// The opening of a withdrawal's beneficiary commitment, written `septetclaim1...`. Whoever presents it, the bank
/// pays `beneficiary`, so a stolen claim is worth nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WithdrawalClaim {
    /// The payment that made the withdrawal.
    pub reference: PaymentReference,
    /// The destination outside the ledger, such as an IBAN. At most 500 bytes.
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
