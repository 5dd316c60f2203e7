//! Files that verify offline from genesis, whatever the epoch of their certificate.

use super::{CommitteeChain, CommitteeChange, CommitteeEpoch};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{DecodeError, encoding};

/// The format of a value alone, which is that of the first release.
const BARE_FORMAT_VERSION: u8 = 1;
const FORMAT_VERSION: u8 = 2;

/// A certified value with the committee changes that lead to its epoch.
#[derive(Clone, Debug)]
pub struct WithChanges<T> {
    /// A certificate, or something that contains one.
    pub value: T,
    /// The unverified changes, from epoch 0.
    pub changes: Vec<CommitteeChange>,
}

impl CommitteeChain {
    /// Returns the known changes that lead from genesis to `epoch`.
    pub fn get_changes_before(&self, epoch: CommitteeEpoch) -> &[CommitteeChange] {
        self.get_changes().get(..epoch.0.into()).unwrap_or(self.get_changes())
    }

    /// Returns `value` with the changes that precede `epoch`.
    pub fn attach_changes<T>(&self, value: T, epoch: CommitteeEpoch) -> WithChanges<T> {
        WithChanges { value, changes: self.get_changes_before(epoch).to_vec() }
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
