//! A payment as banks see it. Every payment has the same size.

use crate::operation::{OPERATION_DOMAIN, PAYMENT_VARIANT};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{
    Amount, BankId, DecodeError, Digest, EscrowCiphertext, EscrowPoint, FreezeRoot, LedgerId, NoteCommitment, NoteRoot,
    Nullifier, encoding, hash_value, impl_hex_format,
};
use septet_proof::{Proof, PublicInputs};
use serde::Serialize;
use std::{io, num::NonZeroU64};

const FORMAT_VERSION: u8 = 1;

/// Size of an output's encrypted note in bytes.
pub const NOTE_CIPHERTEXT_SIZE: usize = 176;

/// The pseudorandom value by which an owner finds an output. Anyone can copy a tag.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct NoteTag(pub [u8; 16]);

impl_hex_format!(NoteTag);

impl NoteTag {
    /// The number of leading bytes in which the tags of one request's payments differ.
    pub const AUTHENTICATOR_BYTES: usize = 3;

    /// Returns the tag with zeros in those bytes.
    #[must_use]
    pub fn remove_authenticator(mut self) -> Self {
        self.0[..Self::AUTHENTICATOR_BYTES].fill(0);
        self
    }
}

/// A note encrypted to its owner. Banks store it without interpreting it.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NoteCiphertext(pub [u8; NOTE_CIPHERTEXT_SIZE]);

impl_hex_format!(NoteCiphertext);

/// One of a payment's two outputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct OutputNote {
    /// The new leaf of the note tree.
    pub commitment: NoteCommitment,
    /// The key under which banks index the output.
    pub tag: NoteTag,
    /// The opening of `commitment`, for its owner.
    pub ciphertext: NoteCiphertext,
}

/// The public part of a payment that leaves the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Withdrawal {
    /// The amount in minor units.
    pub amount: NonZeroU64,
    /// The bank that pays the amount out.
    pub paying_bank: BankId,
    /// A hiding commitment to the beneficiary, which a claim opens to the paying bank.
    pub beneficiary_commitment: Digest,
}

/// An absent withdrawal is encoded as zeros, so that it has the size of a present one.
pub(crate) const NO_WITHDRAWAL: [u8; 41] = [0; 41];

pub(crate) fn write_withdrawal<W: io::Write>(withdrawal: &Option<Withdrawal>, writer: &mut W) -> io::Result<()> {
    match withdrawal {
        Some(withdrawal) => BorshSerialize::serialize(withdrawal, writer),
        None => writer.write_all(&NO_WITHDRAWAL),
    }
}

pub(crate) fn read_withdrawal<R: io::Read>(reader: &mut R) -> io::Result<Option<Withdrawal>> {
    let bytes = <[u8; NO_WITHDRAWAL.len()]>::deserialize_reader(reader)?;
    (bytes != NO_WITHDRAWAL).then(|| borsh::from_slice(&bytes)).transpose()
}

/// All of a payment except its proof: what the ledger keeps.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct PaymentBody {
    /// The only ledger on which the payment is valid.
    pub ledger_id: LedgerId,
    /// Selects the verifying key.
    pub circuit_version: u8,
    /// Time of the anchor. An idle ledger repeats a root, so only the time makes a payment's expiry final.
    pub anchor_time_ms: u64,
    /// Root of the anchor.
    pub anchor: NoteRoot,
    /// The freeze root under which the sender is not frozen.
    pub freeze_root: FreezeRoot,
    /// The nullifiers of both inputs.
    pub nullifiers: [Nullifier; 2],
    /// The change, then the recipient's note.
    pub outputs: [OutputNote; 2],
    /// Sender, recipient and amount, encrypted to the escrow key.
    pub escrow: EscrowCiphertext,
    /// Present if part of the inputs leaves the ledger.
    #[borsh(serialize_with = "write_withdrawal", deserialize_with = "read_withdrawal")]
    pub withdrawal: Option<Withdrawal>,
}

impl PaymentBody {
    /// Size of every encoded body in bytes.
    pub const ENCODED_SIZE: usize = 818;

    /// Returns the body hash, which is also the hash of the payment's operation. It excludes the malleable proof.
    pub fn compute_hash(&self) -> Digest {
        hash_value(OPERATION_DOMAIN, &(PAYMENT_VARIANT, self))
    }

    /// Returns the statement that the payment's proof must prove. `body_hash` is [`Self::compute_hash`].
    pub fn to_public_inputs(&self, body_hash: Digest, escrow_key: EscrowPoint) -> PublicInputs {
        PublicInputs {
            anchor: self.anchor,
            freeze_root: self.freeze_root,
            nullifiers: self.nullifiers,
            commitments: self.outputs.each_ref().map(|output| output.commitment),
            withdrawal_amount: self.withdrawal.map_or(Amount::ZERO, |withdrawal| withdrawal.amount.into()),
            escrow_key,
            escrow: self.escrow,
            binding: body_hash,
        }
    }
}

/// What a wallet submits.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payment {
    /// The part that the ledger keeps.
    pub body: PaymentBody,
    /// The Groth16 proof, which workers verify.
    pub proof: Proof,
}

impl Payment {
    /// Size of [`Self::to_bytes`] for every payment: the format version, the body and the proof.
    pub const WIRE_SIZE: usize = 1 + PaymentBody::ENCODED_SIZE + size_of::<Proof>();

    /// Returns the versioned encoding that the wallet API takes.
    pub fn to_bytes(&self) -> Vec<u8> {
        encoding::encode_versioned(FORMAT_VERSION, self)
    }

    /// Decodes the output of [`Self::to_bytes`]. The proof's points are decoded during verification.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        if bytes.first() == Some(&FORMAT_VERSION) && bytes.len() != Self::WIRE_SIZE {
            return Err(DecodeError::new(format!("payment has {} bytes, expected {}", bytes.len(), Self::WIRE_SIZE)));
        }
        encoding::decode_versioned(FORMAT_VERSION, bytes)
    }
}
