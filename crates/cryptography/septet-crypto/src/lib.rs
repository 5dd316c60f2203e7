//! Hashes, keys, signatures and notes. This crate does no I/O.

mod account_state;
mod address;
mod amount;
mod digest;
pub mod encoding;
mod escrow_encryption;
mod escrow_point;
mod field;
mod freeze_tree;
mod identifier;
mod memo;
mod merkle;
mod note;
mod note_tree;
mod passphrase;
mod pasted_text;
pub mod poseidon;
mod signature;
mod tracing;

pub use account_state::{AccountState, Month, PaymentId, Subaccount};
pub use address::{Address, decode_bech32, encode_bech32};
pub use amount::Amount;
pub use digest::{Digest, Hasher, hash_value};
pub use encoding::{DecodeError, decode, encode};
pub use escrow_encryption::{EscrowKeystream, EscrowPlaintext, EscrowRandomness, get_escrow_generator};
pub use escrow_point::{EscrowCiphertext, EscrowPoint};
pub use field::{
    AccountId, AccountKey, FieldElement, FreezeRoot, NoteCommitment, NoteRoot, Nullifier, Scalar, TracingTag,
};
pub use freeze_tree::*;
pub use identifier::{BANK_COUNT, BankId, KeyEpoch, LedgerId, MAX_FAULTY_BANKS, OrderId, QUORUM};
pub use merkle::{Children, MerklePath, TREE_ARITY};
pub use note::{Note, SpendingKey, derive_account_tag};
pub use note_tree::*;
pub use passphrase::{PassphraseKey, SealedBytes};
pub use pasted_text::parse_pasted_text;
pub use signature::{PublicKey, Signature, SigningKey};
pub use tracing::{DUMMY_POSITION, MonthKey, POSITION_BITS, POSITIONS_PER_ELEMENT, TracingKey, TracingSecret};
