//! The keys under which directories list notes.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_ledger::view::{BucketKey, NullifierPrefix, PaymentKey, TagPrefix};

const NULLIFIER_BITS: u32 = 40;
const TAG_BITS: u32 = 40;

/// The notes that a directory lists. A routine sync needs no change, so that has directories of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum DirectoryKind {
    /// Output 0 of each payment, under its [`NullifierPrefix`].
    Change,
    /// Output 1 of each payment, under its [`PaymentKey`].
    Payee,
    /// The registrations and deposits of one bucket, under their [`BucketKey`].
    Public,
}

impl DirectoryKind {
    pub(super) fn count_key_bits(self) -> u32 {
        match self {
            Self::Change => NULLIFIER_BITS,
            Self::Payee => NULLIFIER_BITS + TAG_BITS,
            Self::Public => u32::BITS,
        }
    }
}

/// The key of any [`DirectoryKind`], as a big-endian integer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DirectoryKey(pub(super) u128);

impl From<BucketKey> for DirectoryKey {
    fn from(key: BucketKey) -> Self {
        Self(key.0.into())
    }
}

impl From<NullifierPrefix> for DirectoryKey {
    fn from(prefix: NullifierPrefix) -> Self {
        Self(prefix.0.iter().fold(0, |value, &byte| value << 8 | u128::from(byte)))
    }
}

impl From<TagPrefix> for DirectoryKey {
    /// Returns the last bits of the keys with this prefix, which select their row.
    fn from(TagPrefix(key, next_byte): TagPrefix) -> Self {
        Self(u128::from(key.0) << 8 | u128::from(next_byte))
    }
}

impl From<PaymentKey> for DirectoryKey {
    fn from(key: PaymentKey) -> Self {
        Self(Self::from(key.nullifier_prefix).0 << TAG_BITS | Self::from(key.tag_prefix).0)
    }
}

impl DirectoryKey {
    /// Returns the key's row among `2^slot_bits`.
    pub fn get_slot_index(self, slot_bits: u8) -> usize {
        self.0 as usize % (1 << slot_bits)
    }

    /// Converts a key of [`DirectoryKind::Public`].
    pub fn to_bucket_key(self) -> BucketKey {
        BucketKey(self.0 as u32)
    }

    /// Converts a key of [`DirectoryKind::Payee`].
    pub fn to_payment_key(self) -> PaymentKey {
        let [_, _, _, nullifier_bytes @ ..] = ((self.0 >> TAG_BITS) as u64).to_be_bytes();
        PaymentKey {
            nullifier_prefix: NullifierPrefix(nullifier_bytes),
            tag_prefix: TagPrefix(BucketKey((self.0 >> 8) as u32), self.0 as u8),
        }
    }
}
