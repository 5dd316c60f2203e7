//! Dealerless 5-of-7 key generation and threshold decryption on Jubjub. This crate does no I/O.
//!
//! Each bank posts a [`Dealing`]. [`KeyGeneration`] verifies them and turns the first five valid ones into an
//! [`EscrowKeySet`], and each bank decrypts its [`KeyShare`] from the same five. To execute an order, a bank answers
//! each [`ChunkTargets`] with a signed [`ShareChunk`], sealed to a recipient's [`ResultPublicKey`]. The recipient
//! combines five verified chunks, and a signed chunk that fails verification is [`BadShareEvidence`].
//!
//! `docs/protocol/keys.md` and `docs/protocol/disclosure.md` specify both protocols.

#![warn(missing_docs)]

mod combination;
mod curve;
mod dealing;
mod encryption_key;
mod identity;
mod key_generation;
mod key_set;
mod linear_proof;
mod polynomial;
mod result_key;
mod share_chunk;
#[cfg(test)]
mod tests;

pub use combination::combine_shares;
pub use dealing::{Dealing, DealingContext, DealingError};
pub use encryption_key::{DecryptionKey, EncryptionKey};
pub use identity::{IdentityCiphertext, IdentityRecord, IdentityRecordError};
pub use key_generation::KeyGeneration;
pub use key_set::{EscrowKeySet, KeyShare, RecoveryError};
pub use result_key::{
    OpenError, ResultPublicKey, ResultSecretKey, ResultSignature, SEALING_OVERHEAD, SealedChunk, SealedRecord,
};
pub use share_chunk::{
    BadShareEvidence, CHUNK_SIZE, ChunkError, ChunkHeader, ChunkTargets, DecryptionShare, EvidenceError, ShareChunk,
    SignedShareChunk, VerifiedShares,
};
