//! How a client knows that the ledger certifies a directory.

use super::ServiceDirectory;
use crate::{
    CommitteeChain, CommitteeSource, Genesis, NetworkFile, Operation, ResolutionAction,
    view::{AnswerError, CommittedOperation},
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::{ops::Deref, sync::Arc};

/// An unverified directory with the evidence that the ledger has had it. A later version may exist.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DirectoryProof {
    /// The directory whose hash the genesis has.
    Genesis(ServiceDirectory),
    /// The resolution that set a directory.
    Resolution(Box<CommittedOperation>),
}

septet_crypto::impl_hex_format!(DirectoryProof);

impl DirectoryProof {
    fn get_directory(&self) -> Option<&ServiceDirectory> {
        match self {
            Self::Genesis(directory) => Some(directory),
            Self::Resolution(committed) => match &committed.operation {
                Operation::Resolution(resolution) => match &resolution.content.action {
                    ResolutionAction::SetDirectory(directory) => Some(directory),
                    _ => None,
                },
                _ => None,
            },
        }
    }

    /// Checks the proof against `genesis` and its `committees`.
    ///
    /// For a proof from the network, pass a [`CurrentCommittee`](crate::CurrentCommittee), which refuses replaced keys.
    pub fn verify(
        self,
        genesis: &Genesis,
        committees: &impl CommitteeSource,
    ) -> Result<VerifiedDirectory, AnswerError> {
        let is_certified = match &self {
            Self::Genesis(directory) => {
                genesis.directory_hash == Some(directory.compute_hash()) && directory.version == 0
            }
            Self::Resolution(committed) => committed.verify(committees).map(|()| true)?,
        };
        if is_certified && self.get_directory().is_some_and(|directory| directory.validate().is_ok()) {
            Ok(VerifiedDirectory(Arc::new(self)))
        } else {
            Err(AnswerError::NotCommitted("service directory"))
        }
    }
}

impl NetworkFile {
    /// Verifies `directory` with the file's `committees`.
    pub fn verify_directory(&self, committees: &CommitteeChain) -> Result<Option<VerifiedDirectory>, AnswerError> {
        self.directory.clone().map(|proof| proof.verify(&self.genesis, committees)).transpose()
    }
}

/// A valid directory that the genesis or five banks have certified. Clones share the content.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedDirectory(Arc<DirectoryProof>);

impl VerifiedDirectory {
    /// Returns the proof, for storage or for another client.
    pub fn get_proof(&self) -> &DirectoryProof {
        &self.0
    }
}

impl Deref for VerifiedDirectory {
    type Target = ServiceDirectory;

    fn deref(&self) -> &ServiceDirectory {
        self.0.get_directory().expect("verification has found a directory")
    }
}
