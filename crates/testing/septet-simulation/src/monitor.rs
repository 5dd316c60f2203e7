//! Checks everything that the validators sign, propose and serve, at the moment they send it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use commonware_codec::DecodeExt as _;
use commonware_consensus::{
    Viewable as _,
    simplex::{scheme::ed25519::Scheme, types::Vote},
};
use commonware_cryptography::sha256;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand_chacha::ChaCha8Rng;
use rand_core::SeedableRng as _;
use septet_consensus::Voters;
use septet_crypto::{BANK_COUNT, BankId, Digest, QUORUM, Signature};
use septet_ledger::{Committee, CommitteeEpoch, Height};
use septet_messages::validator::{Block, EngineChannel, PeerMessage, Response, RestartEpoch};
use septet_validator::Hooks;

/// What one bank has signed in one view.
#[derive(Clone, Default)]
struct ViewVotes {
    block_digest: Option<sha256::Digest>,
    /// `Some(true)` after a finalize vote and `Some(false)` after a nullify vote.
    is_finalize: Option<bool>,
    /// The votes whose signatures were checked. Each is sent to six peers.
    encoded_votes: BTreeSet<Bytes>,
}

/// The record of one run. It outlives every process and disk.
#[derive(Clone, Default)]
pub struct Monitor {
    /// Keyed by bank, committee, restart epoch and view.
    votes: BTreeMap<(BankId, CommitteeEpoch, u64, u64), ViewVotes>,
    /// Keyed by height and block digest.
    checkpoint_signatures: BTreeMap<Height, BTreeMap<Digest, BTreeMap<BankId, Signature>>>,
    parent_digests: BTreeMap<Digest, Digest>,
    /// The proposed blocks that list each batch.
    batch_blocks: BTreeMap<Digest, Vec<Digest>>,
    /// The last block that any validator built, and its bank.
    pub last_proposal: Option<(BankId, Block)>,
    /// The highest checkpoint that any validator has served to its own bank.
    pub served_height: Height,
    /// Banks whose output a test alters.
    pub faulty_banks: BTreeSet<BankId>,
    pub accused_banks: BTreeSet<BankId>,
    pub has_seen_equivocation: bool,
    pub violations: Vec<String>,
}

impl Monitor {
    pub fn count_voted_views(&self, bank: BankId) -> usize {
        self.votes.range((bank, CommitteeEpoch(0), 0, 0)..=(bank, CommitteeEpoch(u16::MAX), u64::MAX, u64::MAX)).count()
    }

    /// Lets honest banks sign and serve other blocks than before, after a restart that may have lost certified ones.
    pub fn forget_checkpoints(&mut self) {
        self.checkpoint_signatures.clear();
        self.served_height = Height::ZERO;
    }

    /// The signature must be valid in `committee`, or a vote could avoid the comparison with that committee's votes.
    fn record_vote(&mut self, bank: BankId, committee: &Committee, epoch: RestartEpoch, bytes: &Bytes) {
        let vote = Vote::<Scheme, sha256::Digest>::decode(bytes.clone()).expect("a validator sends only valid votes");
        let (view, committee_epoch) = (vote.view().get(), committee.get_epoch());
        let votes = self.votes.entry((bank, committee_epoch, epoch.0, view)).or_default();
        if votes.encoded_votes.insert(bytes.clone())
            && Voters::new(committee, epoch).verify_vote(&mut ChaCha8Rng::seed_from_u64(0), bank, bytes).is_none()
        {
            self.violations
                .push(format!("bank {bank} sent a vote in view {view} that is invalid in committee {committee_epoch}"));
        }
        let is_consistent = match vote {
            Vote::Notarize(vote) => *votes.block_digest.get_or_insert(vote.proposal.payload) == vote.proposal.payload,
            Vote::Nullify(_) => !*votes.is_finalize.get_or_insert(false),
            Vote::Finalize(_) => *votes.is_finalize.get_or_insert(true),
        };
        self.has_seen_equivocation |= !is_consistent;
        if !is_consistent && !self.faulty_banks.contains(&bank) {
            self.violations.push(format!("bank {bank} signed conflicting votes in view {view} of epoch {}", epoch.0));
        }
    }

    /// Two faulty banks could complete a certificate from three honest signatures, so one block per height may have them.
    fn record_signature(&mut self, bank: BankId, height: Height, block_digest: Digest, signature: Signature) {
        let blocks = self.checkpoint_signatures.entry(height).or_default();
        if *blocks.entry(block_digest).or_default().entry(bank).or_insert(signature) != signature {
            self.violations.push(format!("bank {bank} signed two checkpoints for one block at height {height}"));
        }
        let is_certifiable = |signatures: &&BTreeMap<BankId, Signature>| {
            signatures.keys().filter(|signer| !self.faulty_banks.contains(signer)).count() > BANK_COUNT - QUORUM
        };
        if blocks.values().filter(is_certifiable).count() > 1 {
            self.violations.push(format!("two blocks at height {height} have three honest signatures each"));
        }
    }

    fn record_message(&mut self, bank: BankId, committee: &Committee, message: &PeerMessage) {
        match *message {
            PeerMessage::Engine { epoch, channel: EngineChannel::Votes, ref bytes } => {
                self.record_vote(bank, committee, epoch, bytes);
            }
            PeerMessage::CheckpointSignature { height, block_digest, signature } => {
                self.record_signature(bank, height, block_digest, signature);
            }
            _ => {}
        }
    }

    fn record_response(&mut self, bank: BankId, min_height: Height, response: &Response) {
        let height = match response {
            Response::Results(Some(results)) => results.checkpoint.checkpoint.height,
            Response::Status(status) if status.is_ready => status.certified_height,
            _ => return,
        };
        self.served_height = self.served_height.max(height);
        if height < min_height {
            self.violations.push(format!("bank {bank} served height {height}, expected at least {min_height}"));
        }
    }

    fn record_proposal(&mut self, bank: BankId, block: &Block) {
        let digest = block.compute_digest();
        self.last_proposal = Some((bank, block.clone()));
        self.parent_digests.insert(digest, block.parent);
        for batch in &block.batches {
            let blocks = self.batch_blocks.entry(batch.compute_digest()).or_default();
            let mut ancestors = std::iter::successors(Some(&block.parent), |digest| self.parent_digests.get(digest));
            if !blocks.is_empty() && ancestors.any(|ancestor| blocks.contains(ancestor)) {
                self.violations.push(format!("bank {bank} repeated a batch at height {}", block.height));
            }
            blocks.push(digest);
        }
    }
}

/// Decides from sender, recipient and message whether a message between validators is delivered.
pub type MessageFilter = Box<dyn FnMut(BankId, BankId, &PeerMessage) -> bool + Send>;

/// Reports one validator's unaltered output to the monitor, and then applies its bank's faulty hooks.
pub struct MonitoringHooks {
    pub resources: Arc<crate::environment::ProcessResources>,
    pub bank: BankId,
    /// The committee in which the validator votes. A handover replaces it.
    pub committee: Mutex<Committee>,
    /// [`Monitor::served_height`] when the process started.
    pub min_served_height: Height,
    pub monitor: Arc<Mutex<Monitor>>,
    pub faulty_hooks: Arc<Mutex<BTreeMap<BankId, Arc<dyn Hooks>>>>,
    pub message_filter: Arc<Mutex<Option<MessageFilter>>>,
}

impl MonitoringHooks {
    fn get_faulty_hooks(&self) -> Arc<dyn Hooks> {
        self.faulty_hooks.lock().get(&self.bank).cloned().unwrap_or_else(|| Arc::new(()))
    }
}

impl Hooks for MonitoringHooks {
    fn edit_proposal<'a>(&'a self, block: &'a mut Block) -> BoxFuture<'a, ()> {
        self.monitor.lock().record_proposal(self.bank, block);
        Box::pin(async { self.get_faulty_hooks().edit_proposal(block).await })
    }

    fn edit_messages(&self, recipient: BankId, messages: &mut Vec<PeerMessage>) {
        // A task can run once more between a simulated crash and its abort. Its disk writes are lost and the network
        // drops what it sends, so those messages never existed.
        if self.resources.crash.lock().is_none() {
            messages
                .iter()
                .for_each(|message| self.monitor.lock().record_message(self.bank, &self.committee.lock(), message));
        }
        self.get_faulty_hooks().edit_messages(recipient, messages);
        if let Some(is_delivered) = &mut *self.message_filter.lock() {
            messages.retain(|message| is_delivered(self.bank, recipient, message));
        }
    }

    fn edit_response<'a>(&'a self, caller: BankId, response: &'a mut Response) -> BoxFuture<'a, ()> {
        if self.resources.crash.lock().is_none() {
            self.monitor.lock().record_response(self.bank, self.min_served_height, response);
        }
        Box::pin(async move { self.get_faulty_hooks().edit_response(caller, response).await })
    }

    fn record_misbehavior(&self, bank: BankId, cause: &str) {
        let mut monitor = self.monitor.lock();
        monitor.accused_banks.insert(bank);
        if !monitor.faulty_banks.contains(&bank) && !monitor.faulty_banks.contains(&self.bank) {
            monitor.violations.push(format!("bank {} accused the honest bank {bank}: {cause}", self.bank));
        }
    }
}
