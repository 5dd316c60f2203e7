//! A bank's name and seven public keys.

use crate::Role;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{BankId, PublicKey, encode};
use septet_escrow::{EncryptionKey, ResultPublicKey};
use serde::{Deserialize, Serialize};

const MAX_NAME_BYTES: usize = 100;

/// The point of a public key of any kind, without a proof of possession, of which one key can have many.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct KeyId([u8; 32]);

impl KeyId {
    /// Returns the id of a signing, encryption or result key.
    pub fn new(key: &impl BorshSerialize) -> Self {
        Self(*encode(key).first_chunk().expect("the encoding of every public key starts with its 32-byte point"))
    }

    /// Returns the only bank that may take the key from rule version 3: the number in the point's three lowest bits.
    ///
    /// A generator draws keys until one names its bank, or no bank for a court. No other bank can then claim that key.
    pub fn get_owner(self) -> Option<BankId> {
        BankId::try_from(self.0[0] & 0b111).ok()
    }
}

/// A bank's name and public keys: all that it shares to join a consortium.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BankDescriptor {
    /// The bank's number.
    pub bank: BankId,
    /// The name that consoles and reports show.
    pub name: String,
    /// The validator's key: votes, checkpoints and connections.
    pub consensus_key: PublicKey,
    /// The workers' key: batches, acknowledgements and connections.
    pub worker_key: PublicKey,
    /// The custodian's key: dealings, share chunks and connections.
    pub custodian_key: PublicKey,
    /// The console's key for connections.
    pub console_key: PublicKey,
    /// The key for approvals, registrations, deposits and blame.
    pub approval_key: PublicKey,
    /// The key to which dealers encrypt this bank's share.
    pub encryption_key: EncryptionKey,
    /// The key to which custodians encrypt decryption shares for this bank.
    pub result_key: ResultPublicKey,
}

impl BankDescriptor {
    /// The names of the keys, in the order of the fields.
    pub const KEY_NAMES: [&str; 7] =
        ["consensus_key", "worker_key", "custodian_key", "console_key", "approval_key", "encryption_key", "result_key"];

    /// Returns the key with which the process of `role` authenticates its connections.
    pub fn get_link_key(&self, role: Role) -> &PublicKey {
        match role {
            Role::Validator => &self.consensus_key,
            Role::Worker => &self.worker_key,
            Role::Custodian => &self.custodian_key,
            Role::Console => &self.console_key,
        }
    }

    /// Returns the ids of the keys, in the order of the fields.
    pub fn list_key_ids(&self) -> [KeyId; 7] {
        let [consensus, worker, custodian, console] = Role::ALL.map(|role| KeyId::new(self.get_link_key(role)));
        let approval = KeyId::new(&self.approval_key);
        [
            consensus,
            worker,
            custodian,
            console,
            approval,
            KeyId::new(&self.encryption_key),
            KeyId::new(&self.result_key),
        ]
    }

    /// Returns whether `name` is 1 to 100 bytes of printable text.
    pub fn is_valid_name(name: &str) -> bool {
        !name.trim().is_empty() && name.len() <= MAX_NAME_BYTES && !name.contains(char::is_control)
    }
}
