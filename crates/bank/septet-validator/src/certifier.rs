//! Signs checkpoints and collects five signatures for them.
//!
//! A validator signs the checkpoint of a block only once it knows the block to be final, so a certificate of an abandoned
//! block takes five stolen keys. A checkpoint's roots are cumulative, so a height whose signatures are
//! lost is covered by any later one. The exception is the last checkpoint of a committee's epoch, whose certificate
//! is the committee change.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context as _, bail};
use futures::StreamExt as _;
use septet_crypto::{BANK_COUNT, BankId, Digest, QUORUM, Signature, encoding::encode_hex};
use septet_ledger::{
    BankSignatures, BlockPosition, CertifiedCheckpoint, CertifiedRestart, Checkpoint, Height, RuleVersion,
};
use septet_link::{Environment, PublicList, Watched, run_blocking};
use septet_messages::{
    committees::{create_change_list, publish_changes},
    validator::{PeerMessage, Request, Response, VotingMode},
};
use septet_store::{Reader, Store};

use super::{
    Services,
    faults::HaltError,
    timers::{get_elapsed_time, record_stage},
};

/// Number of uncertified blocks for which checkpoints, and each bank's signatures, are kept.
const MAX_PENDING_BLOCKS: usize = 1_024;
const RESEND_INTERVAL: Duration = Duration::from_millis(200);
const PEER_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// A block's height and digest. Until a height is final, a validator can execute several of its blocks.
type BlockId = (Height, Digest);

/// What this validator knows of an uncertified block.
#[derive(Default)]
struct Candidate {
    checkpoint: Option<Checkpoint>,
    /// When execution learned of the block, if it has batches.
    arrival_time: Option<SystemTime>,
    /// When the block became known as final.
    permission_time: Option<SystemTime>,
    signing_time: Option<SystemTime>,
}

#[derive(Default)]
struct PendingSignatures {
    candidates: BTreeMap<BlockId, Candidate>,
    /// Unverified. `None` replaces an invalid signature, so that a bank causes one verification per block at most.
    signatures: [BTreeMap<BlockId, Option<Signature>>; BANK_COUNT],
    /// Nothing below this height is kept.
    first_height: Height,
}

/// Removes the lowest block from `map` if it is full and lacks `id`.
fn reserve_entry<T>(map: &mut BTreeMap<BlockId, T>, id: &BlockId) {
    if map.len() >= MAX_PENDING_BLOCKS && !map.contains_key(id) {
        map.pop_first();
    }
}

impl PendingSignatures {
    fn add_signature(&mut self, bank: BankId, id: BlockId, signature: Signature) {
        if id.0 >= self.first_height {
            let signatures = &mut self.signatures[bank.to_index()];
            reserve_entry(signatures, &id);
            signatures.entry(id).or_insert(Some(signature));
        }
    }

    fn list_signatures(&self, id: BlockId) -> impl Iterator<Item = (BankId, Signature)> {
        BankId::ALL.into_iter().filter_map(move |bank| Some((bank, (*self.signatures[bank.to_index()].get(&id)?)?)))
    }

    /// Returns the own checkpoint of the block `id` if five banks claim to have signed it.
    fn find_claimed_checkpoint(&self, id: BlockId) -> Option<Checkpoint> {
        self.candidates.get(&id)?.checkpoint.filter(|_| self.list_signatures(id).count() >= QUORUM)
    }

    fn remove_certified(&mut self, certified_height: Height) {
        self.first_height = self.first_height.max(certified_height + 1);
        let first_id = (self.first_height, Digest::default());
        self.candidates = self.candidates.split_off(&first_id);
        for signatures in &mut self.signatures {
            *signatures = signatures.split_off(&first_id);
        }
    }
}

pub(super) struct Certifier<E> {
    context: E,
    services: Services<E>,
    reader: Reader,
    pending: Watched<PendingSignatures>,
    published_changes: Arc<PublicList>,
}

impl<E: Environment> Certifier<E> {
    pub fn new(context: E, services: Services<E>, reader: Reader) -> Self {
        let published_changes = Arc::new(create_change_list(&services.config.committees));
        Self { context, services, reader, pending: Default::default(), published_changes }
    }

    /// Returns the committee changes, including the one that ends this validator's epoch once it is certified.
    pub fn get_published_changes(&self) -> Arc<PublicList> {
        self.published_changes.clone()
    }

    /// Returns what validators sign for `checkpoint`. The store has every restart that precedes one of its blocks, even
    /// if the bank's directory has lost it.
    pub fn compute_signed_digest(&self, checkpoint: &Checkpoint) -> Digest {
        checkpoint.compute_signed_digest(&self.reader.get_committees())
    }

    /// Offers `restart` to every process, so that each starts again with it.
    pub fn publish_restart(&self, restart: CertifiedRestart) -> anyhow::Result<()> {
        publish_changes(&self.published_changes, &self.services.config.committees.to_extended(&[restart.into()])?);
        Ok(())
    }

    /// Gives `store` the configured links of the committee chain, and makes the certificates of the last change and of
    /// the store's missing blocks known. Fails if a restart that is new to the store has lost its last block.
    pub fn load_committees(&self, store: &Store) -> anyhow::Result<()> {
        let committees = &self.services.config.committees;
        let position = BlockPosition::new(&store.get_checkpoint(), &self.reader.get_committees());
        if position.is_lost(committees) {
            let height = position.height;
            bail!(HaltError(format!(
                "a restart of the ledger has lost the ledger store's last block, at height {height}"
            )));
        }
        self.reader.add_committee_changes(committees.get_links().to_vec())?;
        publish_changes(&self.published_changes, &self.reader.get_committees());
        let current = self.services.config.get_current_committee();
        if let Some(unreached) = self.reader.read_unreached_certificate()?
            && unreached.checkpoint.height > position.height
            && unreached.verify(&current).is_ok()
        {
            self.services.progress.raise_peer_certified(Arc::new(unreached));
        }
        let changes = committees.get_changes();
        match changes.last().map(|change| &change.certificate.certified_checkpoint) {
            Some(last) if last.checkpoint.height <= store.get_checkpoint().height => {
                record_certificate(&self.reader, last)?;
            }
            Some(last) => self.services.progress.raise_peer_certified(Arc::new(last.clone())),
            None => {}
        }
        Ok(())
    }

    pub fn get_reader(&self) -> &Reader {
        &self.reader
    }

    pub fn receive_signature(&self, bank: BankId, height: Height, block_digest: Digest, signature: Signature) {
        let id = (height, block_digest);
        self.pending.lock_silently().add_signature(bank, id, signature);
        self.wake_if_claimed(id);
    }

    /// Adds the result of executing the block `block_digest`, which may never become final.
    pub fn add_checkpoint(&self, block_digest: Digest, checkpoint: Checkpoint, arrival_time: Option<SystemTime>) {
        self.send_signature(self.update_candidate((checkpoint.height, block_digest), |candidate| {
            candidate.checkpoint = Some(checkpoint);
            candidate.arrival_time = arrival_time;
        }));
    }

    /// Signs the checkpoint of the final block `block_digest`, unless it is signed or certified already.
    pub fn sign_final_checkpoint(&self, block_digest: Digest, checkpoint: Checkpoint) {
        self.send_signature(self.update_candidate((checkpoint.height, block_digest), |candidate| {
            candidate.checkpoint = Some(checkpoint);
            candidate.permission_time.get_or_insert(self.context.current());
        }));
    }

    /// Forgets the own checkpoints above `height`.
    pub fn discard_blocks_above(&self, height: Height) {
        self.pending.lock_silently().candidates.retain(|id, _| id.0 <= height);
    }

    /// Applies `change`, and returns a new signature if the candidate now has a checkpoint that may be signed.
    fn update_candidate(&self, id: BlockId, change: impl FnOnce(&mut Candidate)) -> Option<PeerMessage> {
        let mut pending = self.pending.lock_silently();
        if id.0 < pending.first_height {
            return None;
        }
        reserve_entry(&mut pending.candidates, &id);
        let candidate = pending.candidates.entry(id).or_default();
        change(candidate);
        let is_due = candidate.permission_time.is_some() && candidate.signing_time.is_none();
        let is_own_epoch =
            |checkpoint: &Checkpoint| checkpoint.committee_epoch == self.services.config.get_committee_epoch();
        let signature =
            candidate.checkpoint.filter(|checkpoint| is_due && is_own_epoch(checkpoint)).map(|checkpoint| {
                candidate.signing_time = Some(self.context.current());
                self.services.config.signing_key.sign(&self.compute_signed_digest(&checkpoint))
            });
        signature.into_iter().for_each(|signature| pending.add_signature(self.services.config.bank, id, signature));
        drop(pending);
        self.wake_if_claimed(id);
        signature.map(|signature| create_message(id, signature))
    }

    fn send_signature(&self, message: Option<PeerMessage>) {
        if let Some(message) = message {
            self.services.peers.broadcast_messages([message]);
        }
    }

    fn wake_if_claimed(&self, id: BlockId) {
        if self.pending.lock().find_claimed_checkpoint(id).is_some() {
            self.pending.update(|_| ());
        }
    }

    /// Repeats the signature of the highest final block, if it has been uncertified for [`RESEND_INTERVAL`].
    pub fn resend_final_signature(&self) {
        let pending = self.pending.lock();
        let is_overdue = |time| get_elapsed_time(&self.context, time) >= RESEND_INTERVAL;
        let last_final = pending.candidates.iter().rfind(|(_, candidate)| candidate.permission_time.is_some());
        let message =
            last_final.filter(|(_, candidate)| candidate.signing_time.is_some_and(is_overdue)).and_then(|(&id, _)| {
                Some(create_message(id, (*pending.signatures[self.services.config.bank.to_index()].get(&id)?)?))
            });
        drop(pending);
        self.send_signature(message);
    }

    /// Returns the next certificate that five signatures form. Cancellation loses none.
    pub async fn wait_for_certificate(&self) -> Arc<CertifiedCheckpoint> {
        let find_claims = |pending: &mut PendingSignatures| {
            let (id, checkpoint) =
                pending.candidates.keys().rev().find_map(|&id| Some((id, pending.find_claimed_checkpoint(id)?)))?;
            Some((id, checkpoint, pending.list_signatures(id).collect()))
        };
        loop {
            let (id, checkpoint, claims) = self.pending.wait_until(find_claims).await;
            let signatures = self.verify_signatures(id, &checkpoint, claims);
            if signatures.has_quorum() {
                // Another bank may lack one of these five signatures.
                self.sign_final_checkpoint(id.1, checkpoint);
                self.record_durations(id);
                self.pending.lock_silently().remove_certified(checkpoint.height);
                return Arc::new(CertifiedCheckpoint { checkpoint, signatures });
            }
        }
    }

    fn record_durations(&self, id: BlockId) {
        if let Some(&Candidate { arrival_time: Some(arrival_time), signing_time: Some(signing_time), .. }) =
            self.pending.lock().candidates.get(&id)
        {
            record_stage("voting", signing_time.duration_since(arrival_time).unwrap_or_default());
            record_stage("certification", get_elapsed_time(&self.context, signing_time));
        }
    }

    /// Returns up to five valid signatures among `claims`, and discards the invalid ones that it encounters.
    fn verify_signatures(
        &self,
        id: BlockId,
        checkpoint: &Checkpoint,
        mut claims: Vec<(BankId, Signature)>,
    ) -> BankSignatures {
        let Services { config, faults, .. } = &self.services;
        let hash = self.compute_signed_digest(checkpoint);
        let is_valid = |&(bank, signature): &(BankId, Signature)| {
            let is_valid =
                bank == config.bank || config.get_committee().get_bank(bank).consensus_key.verify(&hash, &signature);
            if !is_valid {
                self.pending.lock_silently().signatures[bank.to_index()].insert(id, None);
                faults.report_misbehavior(bank, "its signature does not match this bank's checkpoint");
            }
            is_valid
        };
        claims.sort_by_key(|&(bank, _)| bank != config.bank);
        claims.into_iter().filter(is_valid).take(QUORUM).collect()
    }

    /// Publishes a certificate that has passed [`record_certificate`].
    pub fn publish_recorded(&self, certified: Arc<CertifiedCheckpoint>) {
        self.pending.lock_silently().remove_certified(certified.checkpoint.height);
        self.services.progress.raise_readable(certified);
        let committees = self.reader.get_committees();
        if committees.get_newest().get_epoch() > self.services.config.get_committee_epoch() {
            publish_changes(&self.published_changes, &committees);
        }
    }

    /// Publishes a state that did not come from execution in this process: at startup and after an import.
    pub fn publish_store_state(&self, store: &Store) {
        self.services.progress.set_executed_height(store.get_checkpoint().height);
        if let Some(certified) = self.reader.get_certified() {
            self.publish_recorded(Arc::new(certified));
        }
        if store.get_checkpoint().height > Height::ZERO {
            self.sign_final_checkpoint(get_block_digest(store), store.get_checkpoint());
        }
    }

    /// Compares the peers' certified checkpoints with this validator's, to detect lag, lost signatures and forks.
    pub async fn poll_peer_checkpoints(self: Arc<Self>) -> anyhow::Result<Infallible> {
        let Services { config, peers, faults, progress } = &self.services;
        let mut responses = peers.poll_peers(&self.context, Request::GetCertifiedCheckpoint, PEER_POLL_INTERVAL);
        loop {
            let Some((bank, Response::CertifiedCheckpoint(Some(certified)))) = responses.next().await else { continue };
            let known = progress.read().clone();
            let is_executed = certified.checkpoint.height <= known.executed_height;
            let known_certified = if is_executed { known.certified } else { known.peer_certified };
            if known_certified.is_some_and(|known| known.checkpoint == certified.checkpoint) {
                continue;
            }
            if certified.verify(&config.get_current_committee()).is_ok() {
                if self.may_be_lost_without_link(&certified.checkpoint).await {
                    faults.report_misbehavior(bank, "its certificate is of a block that was lost, or of a fork");
                } else {
                    self.adopt_certificate(certified).await?;
                }
            } else if known.mode == VotingMode::Voting {
                // Until it votes, this validator may lack the restart to which the signatures are bound.
                faults.report_misbehavior(bank, "its certified checkpoint is invalid");
            }
        }
    }

    /// Returns whether `checkpoint` is older than this validator's own at that height, on a ledger of an earlier release.
    ///
    /// Those releases left no link when they lost blocks, so one faulty bank could halt all others with the certificate
    /// of such a block. In a real fork, the side with the older block still halts. See `docs/protocol/restarts.md`.
    async fn may_be_lost_without_link(&self, checkpoint: &Checkpoint) -> bool {
        let Checkpoint { height, time_ms, .. } = *checkpoint;
        if self.reader.get_committees().get_genesis().format_version >= RuleVersion::V4 {
            return false;
        }
        let reader = self.reader.clone();
        // `record_certificate` repeats this read, and handles its errors.
        let is_older = move || matches!(reader.get_checkpoint(height), Ok(Some(own)) if time_ms < own.time_ms);
        run_blocking(&self.context, is_older).await
    }

    /// Records the verified `certified` if its block is executed, and otherwise makes it the target of state transfer.
    pub async fn adopt_certificate(&self, certified: Arc<CertifiedCheckpoint>) -> anyhow::Result<()> {
        if certified.checkpoint.height > self.services.progress.read().executed_height {
            self.services.progress.raise_peer_certified(certified);
            return Ok(());
        }
        let reader = self.reader.clone();
        let record = move || record_certificate(&reader, &certified).map(|()| certified);
        self.publish_recorded(run_blocking(&self.context, record).await?);
        Ok(())
    }
}

fn create_message((height, block_digest): BlockId, signature: Signature) -> PeerMessage {
    PeerMessage::CheckpointSignature { height, block_digest, signature }
}

/// Returns the digest of the last committed block, or zeros at height 0.
pub fn get_block_digest(store: &Store) -> Digest {
    Digest(store.get_consensus_data().try_into().unwrap_or_default())
}

/// Lets `reader` answer from the verified certificate of a committed block. Fails if the own checkpoint differs.
pub fn record_certificate(reader: &Reader, certified: &CertifiedCheckpoint) -> anyhow::Result<()> {
    let result = reader.record_certified(certified.clone());
    result.with_context(|| format!("cannot record the certified checkpoint {}", encode_hex(certified)))
}
