//! The record from which anyone can verify a ceremony.

use crate::Contribution;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{BankId, DecodeError, Digest, QUORUM, encoding};
use septet_proof::{CIRCUIT_VERSION, circuit::Circuit};

/// Holds only the contributions to a ledger's first ceremony.
const FIRST_FORMAT_VERSION: u8 = 1;
const FORMAT_VERSION: u8 = 2;

/// The accepted contributions to one ceremony.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transcript {
    /// The version that the parameters get.
    pub circuit_version: u8,
    /// The hash of the constraint system.
    pub circuit_hash: Digest,
    /// The contributions in order.
    pub contributions: Vec<Contribution>,
}

impl Transcript {
    /// Returns the versioned encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        encoding::encode_versioned(FORMAT_VERSION, self)
    }

    /// Decodes the output of [`Self::to_bytes`], or a transcript of the first format.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        if bytes.first() != Some(&FIRST_FORMAT_VERSION) {
            return encoding::decode_versioned(FORMAT_VERSION, bytes);
        }
        let contributions = encoding::decode_versioned(FIRST_FORMAT_VERSION, bytes)?;
        Ok(Self { circuit_version: CIRCUIT_VERSION, circuit_hash: Circuit::FIRST.hash, contributions })
    }

    /// Returns the contributors of each phase.
    pub fn list_contributors(&self) -> [Vec<BankId>; 2] {
        let banks = self.contributions.iter().map(|contribution| contribution.bank);
        [0, QUORUM].map(|start| banks.clone().skip(start).take(QUORUM).collect())
    }
}
