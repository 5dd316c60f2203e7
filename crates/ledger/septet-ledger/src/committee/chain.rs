//! The proof of each epoch's committee and of each all-bank restart, from genesis.

use super::{CertifiedRestart, ChainLink, Committee, CommitteeEpoch, Member, MemberReplacement, Restart};
use crate::{
    ApprovedResolution, CertificateError, Checkpoint, CommitCertificate, Genesis, Operation, ResolutionAction,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{BankId, DecodeError, Digest, MAX_FAULTY_BANKS, encoding};
use std::sync::Arc;

const FORMAT_VERSION: u8 = 1;

/// Knows whose signatures certify a checkpoint. A [`Genesis`] does not, because its keys may have been replaced.
pub trait CommitteeSource {
    /// Returns the committee of the epoch that `checkpoint` names, if that committee could have signed it.
    fn find_signers(&self, checkpoint: &Checkpoint) -> Result<&Committee, CertificateError>;

    /// Returns the chain, whose restarts determine what that committee signs.
    fn get_chain(&self) -> &CommitteeChain;
}

impl<T: CommitteeSource> CommitteeSource for Arc<T> {
    fn find_signers(&self, checkpoint: &Checkpoint) -> Result<&Committee, CertificateError> {
        (**self).find_signers(checkpoint)
    }

    fn get_chain(&self) -> &CommitteeChain {
        (**self).get_chain()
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

    /// Checks that the newest committee of `chain` ended its epoch with this change, and returns its successor.
    fn verify(&self, chain: &CommitteeChain) -> Result<Committee, CertificateError> {
        let committee = chain.get_newest();
        self.certificate.verify(chain, &Operation::Resolution(self.resolution.clone()).compute_hash())?;
        // Block times increase strictly, so the time identifies the block.
        let is_own_block = self.certificate.entry.time_ms == self.get_checkpoint().time_ms;
        let successor = match &self.resolution.content.action {
            ResolutionAction::ReplaceMember(replacement) if is_own_block => committee.replace_member(replacement),
            _ => None,
        };
        successor.ok_or(CertificateError::NotEndOfEpoch(committee.epoch))
    }
}

/// A genesis with the verified changes and restarts that follow it. Clones share the content.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommitteeChain {
    genesis: Genesis,
    links: Arc<Vec<ChainLink>>,
    /// The changes among `links`. Element `i` ends epoch `i`.
    changes: Arc<Vec<CommitteeChange>>,
    /// Element `i` is the committee of epoch `i`. There is one more than there are changes.
    committees: Arc<Vec<Committee>>,
}

impl CommitteeChain {
    /// The most that a reader of a file accepts for a chain, which is several thousand changes.
    pub const MAX_BYTES: usize = 16 << 20;

    /// Returns the chain that knows only epoch 0.
    pub fn new(genesis: Genesis) -> Self {
        Self {
            committees: Arc::new(vec![Committee::from_genesis(&genesis)]),
            links: Arc::default(),
            changes: Arc::default(),
            genesis,
        }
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

    /// Returns the changes and the restarts, oldest first.
    pub fn get_links(&self) -> &[ChainLink] {
        &self.links
    }

    /// Lists the restarts, oldest first.
    pub fn list_restarts(&self) -> impl DoubleEndedIterator<Item = &Restart> {
        self.links.iter().filter_map(ChainLink::get_restart)
    }

    /// Returns the id of the newest restart.
    pub fn get_restart_id(&self) -> Option<Digest> {
        self.list_restarts().next_back().map(Restart::compute_id)
    }

    /// Returns the `time_ms` of the newest restart, or 0. Each restart is later than the previous one.
    pub fn get_restart_time_ms(&self) -> u64 {
        self.list_restarts().next_back().map_or(0, |restart| restart.time_ms)
    }

    /// Lists the restarts that are later than `time_ms`, oldest first.
    pub fn list_restarts_after(&self, time_ms: u64) -> impl Iterator<Item = &Restart> {
        self.list_restarts().filter(move |restart| restart.time_ms > time_ms)
    }

    /// Returns whether a later restart has replaced the one with `time_ms`, and so has lost all blocks above that one's
    /// root, however high its own root is.
    pub fn has_replaced_restart(&self, time_ms: u64) -> bool {
        (1..self.get_restart_time_ms()).contains(&time_ms)
            && self.list_restarts().all(|restart| restart.time_ms != time_ms)
    }

    /// Lists the restarts that precede the present block in place of `checkpoint`, newest first. The first led to it.
    pub(crate) fn list_restarts_before(&self, checkpoint: &Checkpoint) -> impl Iterator<Item = &Restart> {
        self.list_restarts().rev().filter(|restart| restart.precedes(checkpoint))
    }

    /// Returns what validators sign to certify `digest`, the hash of `checkpoint` or of its snapshot.
    pub(crate) fn compute_signed_digest(&self, checkpoint: &Checkpoint, digest: &Digest) -> Digest {
        self.list_restarts_before(checkpoint).next().map_or(*digest, |restart| restart.bind_digest(digest))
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

    /// Verifies and adds those of `links` that are new, and returns whether there were any.
    ///
    /// A change of an epoch whose end is known is ignored. Only a restart can remove links: those that it has lost. After
    /// an error the chain has the valid links before the invalid one.
    pub fn extend(&mut self, links: impl IntoIterator<Item = ChainLink>) -> Result<bool, CertificateError> {
        let mut has_changed = false;
        for link in links {
            match &link {
                ChainLink::Change(_) if link.get_epoch() < self.get_newest().epoch => continue,
                ChainLink::Change(change) => {
                    let successor = change.verify(self)?;
                    Arc::make_mut(&mut self.committees).push(successor);
                    Arc::make_mut(&mut self.changes).push(CommitteeChange::clone(change));
                }
                ChainLink::Restart(_) if self.links.iter().any(|known| known.is_same_event(&link)) => continue,
                ChainLink::Restart(certified) => {
                    let (index, change_count) = (self.verify_restart(certified)?, usize::from(link.get_epoch().0));
                    Arc::make_mut(&mut self.links).truncate(index);
                    Arc::make_mut(&mut self.changes).truncate(change_count);
                    Arc::make_mut(&mut self.committees).truncate(change_count + 1);
                }
            }
            Arc::make_mut(&mut self.links).push(link);
            has_changed = true;
        }
        Ok(has_changed)
    }

    /// Verifies a restart that the chain lacks, and returns the number of links that precede it.
    ///
    /// Banks that restart from old backups have lost the later links. The restart replaces those if it is later than all
    /// of them, and if three of its signers, and so an honest one, still have their keys.
    fn verify_restart(&self, certified: &CertifiedRestart) -> Result<usize, CertificateError> {
        let Restart { ledger_id: actual, committee_epoch, previous_id, time_ms, .. } = certified.restart;
        let expected = self.genesis.get_ledger_id();
        if actual != expected {
            return Err(CertificateError::WrongLedger { actual, expected });
        }
        let first_position = (CommitteeEpoch(0), None);
        let positions = self.links.iter().scan(first_position, |position, link| {
            match link.get_restart() {
                Some(restart) => position.1 = Some(restart.compute_id()),
                None => position.0.0 += 1,
            }
            Some(*position)
        });
        let index = [first_position]
            .into_iter()
            .chain(positions)
            .position(|position| position == (committee_epoch, previous_id));
        let index = index.ok_or(CertificateError::UnlinkedRestart { time_ms })?;
        let signers = &self.committees[usize::from(committee_epoch.0)];
        certified.verify(signers)?;
        let is_current =
            |member: &&Member| member.consensus_key == self.get_newest().get_bank(member.bank).consensus_key;
        let has_honest_signer = signers.get_members().iter().filter(is_current).count() > MAX_FAULTY_BANKS;
        let is_newest =
            self.get_restart_time_ms() < time_ms && self.links[index..].iter().all(|link| link.get_time_ms() < time_ms);
        if has_honest_signer && is_newest { Ok(index) } else { Err(CertificateError::SupersededRestart { time_ms }) }
    }

    /// Returns a copy that is extended by `links`.
    pub fn to_extended(&self, links: &[ChainLink]) -> Result<Self, CertificateError> {
        let mut chain = self.clone();
        chain.extend(links.iter().cloned())?;
        Ok(chain)
    }

    /// Returns the versioned encoding of the links, as chain files hold it.
    pub fn to_bytes(&self) -> Vec<u8> {
        encoding::encode_versioned(FORMAT_VERSION, &*self.links)
    }

    /// Decodes and verifies the output of [`Self::to_bytes`].
    pub fn from_bytes(genesis: Genesis, bytes: &[u8]) -> Result<Self, DecodeError> {
        let links: Vec<ChainLink> = encoding::decode_versioned(FORMAT_VERSION, bytes)?;
        let mut chain = Self::new(genesis);
        match chain.extend(links) {
            Ok(_) => Ok(chain),
            Err(error) => Err(DecodeError::new(format!("a link of epoch {}: {error}", chain.get_newest().epoch))),
        }
    }
}

/// Accepts the earlier checkpoints of ended epochs, so it suits only stored files and snapshots, which honest banks
/// sign when they are final. Verify a bank's answer with a [`CurrentCommittee`].
impl CommitteeSource for CommitteeChain {
    fn find_signers(&self, checkpoint: &Checkpoint) -> Result<&Committee, CertificateError> {
        let (actual, expected) = (checkpoint.ledger_id, self.genesis.get_ledger_id());
        if actual != expected {
            return Err(CertificateError::WrongLedger { actual, expected });
        }
        let (epoch, known_epoch) = (checkpoint.committee_epoch, self.get_newest().epoch);
        let committee = self.get_committee(epoch).ok_or(CertificateError::UnknownEpoch { epoch, known_epoch })?;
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

    fn get_chain(&self) -> &CommitteeChain {
        self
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

    fn get_chain(&self) -> &CommitteeChain {
        &self.0
    }
}
