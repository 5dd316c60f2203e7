//! Which entries of a directory a wallet acts on. Banks see the reads that follow, so they must be unable to cause one.

use septet_account::RequestTag;
use septet_api::reads::{DirectoryKey, DirectoryKind};
use septet_ledger::view::{NullifierPrefix, TagPrefix};

/// What a wallet looks for among payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LookupKey {
    /// Output 0 of the payment that spends one of the wallet's notes as input 0.
    Change(NullifierPrefix),
    /// Output 1 of each payment of a request.
    Request(RequestTag),
}

/// An output that a directory lists for `key`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyMatch {
    /// The output's position.
    pub position: u64,
    /// What the wallet looked for.
    pub key: LookupKey,
    /// That of the output's payment. Among the matches of one key with one prefix, all but one are copies.
    pub nullifier_prefix: NullifierPrefix,
}

impl LookupKey {
    pub(super) fn get_kind(&self) -> DirectoryKind {
        match self {
            Self::Change(_) => DirectoryKind::Change,
            Self::Request(_) => DirectoryKind::Payee,
        }
    }

    /// Returns the row of the key's matches among `2^slot_bits`.
    pub(super) fn get_slot_index(&self, slot_bits: u8) -> usize {
        let key: DirectoryKey = match *self {
            Self::Change(prefix) => prefix.into(),
            Self::Request(RequestTag(tag)) => TagPrefix::from(&tag).into(),
        };
        key.get_slot_index(slot_bits)
    }

    /// Checks the entry at `position` of a directory of the key's kind.
    pub(super) fn match_entry(self, directory_key: DirectoryKey, position: u64) -> Option<KeyMatch> {
        let nullifier_prefix = match self {
            Self::Change(prefix) => (directory_key == prefix.into()).then_some(prefix)?,
            Self::Request(tag) => {
                Some(directory_key.to_payment_key()).filter(|key| tag.is_authentic(key))?.nullifier_prefix
            }
        };
        Some(KeyMatch { position, key: self, nullifier_prefix })
    }
}
