//! The two kinds of events that the committee chain records.

use super::{CertifiedRestart, CommitteeChange, CommitteeEpoch, Restart};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io::{self, Read as _};

/// A change starts with the ledger id, which is a hash, so these bytes can mark a restart.
const RESTART_MARKER: [u8; 32] = [0; 32];

/// One element of a [`CommitteeChain`](super::CommitteeChain).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ChainLink {
    /// The end of a committee's epoch.
    Change(Box<CommitteeChange>),
    /// An all-bank restart.
    Restart(Box<CertifiedRestart>),
}

impl ChainLink {
    /// Returns the epoch whose committee has signed the link.
    pub fn get_epoch(&self) -> CommitteeEpoch {
        match self {
            Self::Change(change) => change.get_checkpoint().committee_epoch,
            Self::Restart(certified) => certified.restart.committee_epoch,
        }
    }

    /// Returns the time of the event in Unix milliseconds.
    pub fn get_time_ms(&self) -> u64 {
        match self {
            Self::Change(change) => change.get_checkpoint().time_ms,
            Self::Restart(certified) => certified.restart.time_ms,
        }
    }

    /// Returns the change, if the link is one.
    pub fn get_change(&self) -> Option<&CommitteeChange> {
        if let Self::Change(change) = self { Some(change) } else { None }
    }

    /// Returns the restart, if the link is one.
    pub fn get_restart(&self) -> Option<&Restart> {
        if let Self::Restart(certified) = self { Some(&certified.restart) } else { None }
    }

    /// Returns whether `other` proves the same event, possibly with other signatures.
    pub fn is_same_event(&self, other: &Self) -> bool {
        let [own, other] =
            [self, other].map(|link| (link.get_change().map(CommitteeChange::get_checkpoint), link.get_restart()));
        own == other
    }
}

impl From<CommitteeChange> for ChainLink {
    fn from(change: CommitteeChange) -> Self {
        Self::Change(Box::new(change))
    }
}

impl From<CertifiedRestart> for ChainLink {
    fn from(certified: CertifiedRestart) -> Self {
        Self::Restart(Box::new(certified))
    }
}

impl BorshSerialize for ChainLink {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Change(change) => change.serialize(writer),
            Self::Restart(certified) => (RESTART_MARKER, certified).serialize(writer),
        }
    }
}

impl BorshDeserialize for ChainLink {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match <[u8; 32]>::deserialize_reader(reader)? {
            RESTART_MARKER => CertifiedRestart::deserialize_reader(reader)?.into(),
            ledger_id => CommitteeChange::deserialize_reader(&mut ledger_id.as_slice().chain(reader))?.into(),
        })
    }
}
