//! Files that verify offline from genesis, whatever the epoch of their certificate.

use super::{ChainLink, CommitteeChain};
use crate::Checkpoint;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{DecodeError, encoding};

/// The format of a value alone, which is that of the first release.
const BARE_FORMAT_VERSION: u8 = 1;
const FORMAT_VERSION: u8 = 2;

/// A certified value with the committee changes and restarts that lead to its checkpoint.
#[derive(Clone, Debug)]
pub struct WithChanges<T> {
    /// A certificate, or something that contains one.
    pub value: T,
    /// The unverified links, from epoch 0.
    pub changes: Vec<ChainLink>,
}

impl CommitteeChain {
    /// Returns the known links that lead from genesis to `checkpoint`.
    pub fn get_links_before(&self, checkpoint: &Checkpoint) -> &[ChainLink] {
        let is_required = |link: &ChainLink| match link.get_restart() {
            Some(restart) => restart.precedes(checkpoint),
            None => link.get_epoch() < checkpoint.committee_epoch,
        };
        &self.get_links()[..self.get_links().iter().rposition(is_required).map_or(0, |index| index + 1)]
    }

    /// Returns `value` with the links that lead to `checkpoint`.
    pub fn attach_changes<T>(&self, value: T, checkpoint: &Checkpoint) -> WithChanges<T> {
        WithChanges { value, changes: self.get_links_before(checkpoint).to_vec() }
    }
}

impl<T> WithChanges<T> {
    /// Returns the content of a file: format 1 without changes, and otherwise format 2.
    pub fn to_bytes(&self) -> Vec<u8>
    where
        T: BorshSerialize,
    {
        if self.changes.is_empty() {
            encoding::encode_versioned(BARE_FORMAT_VERSION, &self.value)
        } else {
            encoding::encode_versioned(FORMAT_VERSION, &(&self.changes, &self.value))
        }
    }

    /// Decodes the output of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError>
    where
        T: BorshDeserialize,
    {
        if bytes.first() == Some(&BARE_FORMAT_VERSION) {
            return Ok(Self { value: encoding::decode_versioned(BARE_FORMAT_VERSION, bytes)?, changes: Vec::new() });
        }
        let (changes, value) = encoding::decode_versioned(FORMAT_VERSION, bytes)?;
        Ok(Self { value, changes })
    }
}
