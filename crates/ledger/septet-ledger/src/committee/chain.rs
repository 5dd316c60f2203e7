//! The proof of each epoch's committee, from genesis.

use super::{Committee, CommitteeEpoch, Member, MemberReplacement};
use crate::{
    ApprovedResolution, CertificateError, Checkpoint, CommitCertificate, Genesis, Operation, ResolutionAction,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{BankId, DecodeError, encoding};
use std::sync::Arc;

const FORMAT_VERSION: u8 = 1;

/// Knows whose signatures certify a checkpoint. A [`Genesis`] does not, because its keys may have been replaced.
pub trait CommitteeSource {
    /// Returns the committee of the epoch that `checkpoint` names, if that committee could have signed it.
    fn find_signers(&self, checkpoint: &Checkpoint) -> Result<&Committee, CertificateError>;
}

/// Accepts only the committee's own epoch, and does not know where that epoch ends.
impl CommitteeSource for Committee {
    fn find_signers(&self, checkpoint: &Checkpoint) -> Result<&Committee, CertificateError> {
        let (actual, expected) = (checkpoint.ledger_id, self.ledger_id);
        if actual != expected {
            return Err(CertificateError::WrongLedger { actual, expected });
        }
        if checkpoint.committee_epoch != self.epoch {
            return Err(CertificateError::UnknownEpoch { epoch: checkpoint.committee_epoch, known_epoch: self.epoch });
        }
        Ok(self)
    }
}

impl<T: CommitteeSource> CommitteeSource for Arc<T> {
    fn find_signers(&self, checkpoint: &Checkpoint) -> Result<&Committee, CertificateError> {
        (**self).find_signers(checkpoint)
    }
}

/// The end of one epoch, as its own committee certified it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitteeChange {
    /// The resolution that replaces a member.
    pub resolution: ApprovedResolution,
    /// The resolution's certificate under the checkpoint of its own block, which is the last of the epoch.
    pub certificate: CommitCertificate,
}

impl CommitteeChange {
    /// Returns the last checkpoint of the epoch.
    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.certificate.certified_checkpoint.checkpoint
    }

    /// Returns the resolution's replacement. Every change of a [`CommitteeChain`] has one.
    pub fn get_replacement(&self) -> Option<&MemberReplacement> {
        self.resolution.content.get_replacement()
    }

    /// Checks that `committee` ended its epoch with this change, and returns its successor.
    fn verify(&self, committee: &Committee) -> Result<Committee, CertificateError> {
        self.certificate.verify(committee, &Operation::Resolution(self.resolution.clone()).compute_hash())?;
        // Block times increase strictly, so the time identifies the block.
        let is_own_block = self.certificate.entry.time_ms == self.get_checkpoint().time_ms;
        let successor = match &self.resolution.content.action {
            ResolutionAction::ReplaceMember(replacement) if is_own_block => committee.replace_member(replacement),
            _ => None,
        };
        successor.ok_or(CertificateError::NotEndOfEpoch(committee.epoch))
    }
}

/// A genesis with the verified changes that follow it. Clones share the content.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommitteeChain {
    genesis: Genesis,
    /// Element `i` ends epoch `i`.
    changes: Arc<Vec<CommitteeChange>>,
    /// Element `i` is the committee of epoch `i`. There is one more than there are changes.
    committees: Arc<Vec<Committee>>,
}

impl CommitteeChain {
    /// The most that a reader of a file accepts for a chain, which is several thousand changes.
    pub const MAX_BYTES: usize = 16 << 20;

    /// Returns the chain that knows only epoch 0.
    pub fn new(genesis: Genesis) -> Self {
        Self { committees: Arc::new(vec![Committee::from_genesis(&genesis)]), changes: Arc::default(), genesis }
    }

    /// Returns the ledger's genesis.
    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// Returns the committee of the newest known epoch.
    pub fn get_newest(&self) -> &Committee {
        self.committees.last().expect("the committee of epoch 0 is never removed")
    }

    /// Returns the committee of `epoch`, if it is known.
    pub fn get_committee(&self, epoch: CommitteeEpoch) -> Option<&Committee> {
        self.committees.get(usize::from(epoch.0))
    }

    /// Returns the committee of the block at `time_ms`, assuming that the newest known epoch has not ended.
    pub fn get_committee_at(&self, time_ms: u64) -> &Committee {
        &self.committees[self.changes.partition_point(|change| change.get_checkpoint().time_ms < time_ms)]
    }

    /// Returns the committees of all known epochs, oldest first.
    pub fn get_committees(&self) -> &[Committee] {
        &self.committees
    }

    /// Returns the last checkpoint of `epoch`, if it is known to have ended.
    pub fn get_last_checkpoint(&self, epoch: CommitteeEpoch) -> Option<&Checkpoint> {
        self.changes.get(usize::from(epoch.0)).map(CommitteeChange::get_checkpoint)
    }

    /// Returns the changes, oldest first.
    pub fn get_changes(&self) -> &[CommitteeChange] {
        &self.changes
    }

    /// Lists the replacements of `bank`, oldest first, each with the time of its block in Unix milliseconds.
    pub fn list_replacements(&self, bank: BankId) -> impl DoubleEndedIterator<Item = (u64, &MemberReplacement)> {
        let replacements =
            self.changes.iter().filter_map(|change| Some((change.get_checkpoint().time_ms, change.get_replacement()?)));
        replacements.filter(move |(_, replacement)| replacement.bank == bank)
    }

    /// Lists the distinct values of `get_key` for `bank`, oldest first, from the block at `time_ms` on.
    pub fn list_keys_since<K: PartialEq>(&self, bank: BankId, time_ms: u64, get_key: impl Fn(&Member) -> K) -> Vec<K> {
        let committees = &self.committees[self.get_committee_at(time_ms).epoch.0.into()..];
        let mut keys = Vec::from_iter(committees.iter().map(|committee| get_key(committee.get_bank(bank))));
        keys.dedup();
        keys
    }

    /// Verifies and appends those of `changes` that are new, and returns whether there were any.
    ///
    /// A change of an epoch whose end is known is ignored, so the chain never regresses or switches to a fork. After an
    /// error the chain has the valid changes before the invalid one.
    pub fn extend(&mut self, changes: impl IntoIterator<Item = CommitteeChange>) -> Result<bool, CertificateError> {
        let previous_count = self.changes.len();
        for change in changes {
            if change.get_checkpoint().committee_epoch >= self.get_newest().epoch {
                let successor = change.verify(self.get_newest())?;
                Arc::make_mut(&mut self.committees).push(successor);
                Arc::make_mut(&mut self.changes).push(change);
            }
        }
        Ok(self.changes.len() > previous_count)
    }

    /// Returns a copy that is extended by `changes`.
    pub fn to_extended(&self, changes: &[CommitteeChange]) -> Result<Self, CertificateError> {
        let mut chain = self.clone();
        chain.extend(changes.iter().cloned())?;
        Ok(chain)
    }

    /// Returns the versioned encoding of the changes, as chain files hold it.
    pub fn to_bytes(&self) -> Vec<u8> {
        encoding::encode_versioned(FORMAT_VERSION, &*self.changes)
    }

    /// Decodes and verifies the output of [`Self::to_bytes`].
    pub fn from_bytes(genesis: Genesis, bytes: &[u8]) -> Result<Self, DecodeError> {
        let changes: Vec<CommitteeChange> = encoding::decode_versioned(FORMAT_VERSION, bytes)?;
        let mut chain = Self::new(genesis);
        match chain.extend(changes) {
            Ok(_) => Ok(chain),
            Err(error) => Err(DecodeError::new(format!("the change of epoch {}: {error}", chain.get_newest().epoch))),
        }
    }
}

/// Accepts the earlier checkpoints of ended epochs, so it suits only stored files and snapshots, which honest banks
/// sign when they are final. Verify a bank's answer with a [`CurrentCommittee`].
impl CommitteeSource for CommitteeChain {
    fn find_signers(&self, checkpoint: &Checkpoint) -> Result<&Committee, CertificateError> {
        let epoch = checkpoint.committee_epoch;
        let committee = self.get_committee(epoch).unwrap_or(self.get_newest()).find_signers(checkpoint)?;
        let Some(last) = self.get_last_checkpoint(epoch) else { return Ok(committee) };
        let is_earlier = checkpoint.height < last.height
            && checkpoint.time_ms < last.time_ms
            && checkpoint.entry_count < last.entry_count;
        if is_earlier || checkpoint == last {
            Ok(committee)
        } else {
            Err(CertificateError::EndedEpoch { epoch, height: checkpoint.height, last_height: last.height })
        }
    }
}

/// Verifies what a bank sends. It refuses every checkpoint that precedes the newest known change.
///
/// Any number of the keys of an ended epoch may have been stolen since.
pub struct CurrentCommittee(pub CommitteeChain);

impl CommitteeSource for CurrentCommittee {
    fn find_signers(&self, checkpoint: &Checkpoint) -> Result<&Committee, CertificateError> {
        let committee = self.0.find_signers(checkpoint)?;
        match self.0.changes.last().map(CommitteeChange::get_checkpoint) {
            Some(last) if checkpoint.committee_epoch <= last.committee_epoch && checkpoint != last => {
                Err(CertificateError::FormerEpoch(checkpoint.committee_epoch))
            }
            _ => Ok(committee),
        }
    }
}
