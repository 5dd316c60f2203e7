//! Signs checkpoints and collects five signatures for them.
//!
//! A checkpoint's roots are cumulative, so a height whose signatures are lost is covered by any later one.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use anyhow::Context as _;
use futures::StreamExt as _;
use septet_crypto::{BANK_COUNT, BankId, QUORUM, Signature, encoding::encode_hex};
use septet_ledger::{BankSignatures, CertifiedCheckpoint, Checkpoint, Height};
use septet_link::{Environment, Watched, run_blocking, run_with_timeout};
use septet_messages::validator::{PeerMessage, Request, Response};
use septet_store::{Reader, Store};

use super::Services;

/// Number of uncertified heights for which checkpoints, and each bank's signatures, are kept.
const MAX_PENDING_HEIGHTS: usize = 512;
const RESEND_INTERVAL: Duration = Duration::from_millis(250);
const PEER_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// This validator's uncertified checkpoints, and the unverified signatures of all banks.
#[derive(Default)]
struct PendingSignatures {
    checkpoints: BTreeMap<Height, Checkpoint>,
    /// `None` replaces an invalid signature, so that a bank causes one verification per height at most.
    signatures: [BTreeMap<Height, Option<Signature>>; BANK_COUNT],
}

fn insert_bounded<T>(map: &mut BTreeMap<Height, T>, height: Height, value: T) {
    map.entry(height).or_insert(value);
    if map.len() > MAX_PENDING_HEIGHTS {
        map.pop_first();
    }
}

impl PendingSignatures {
    fn add_signature(&mut self, bank: BankId, height: Height, signature: Signature) {
        insert_bounded(&mut self.signatures[bank.to_index()], height, Some(signature));
    }

    fn list_signatures(&self, height: Height) -> impl Iterator<Item = (BankId, Signature)> {
        BankId::ALL.into_iter().filter_map(move |bank| Some((bank, (*self.signatures[bank.to_index()].get(&height)?)?)))
    }

    /// Returns the highest checkpoint that five banks claim to have signed.
    fn find_candidate(&self) -> Option<(Checkpoint, Vec<(BankId, Signature)>)> {
        let (&height, checkpoint) =
            self.checkpoints.iter().rfind(|(height, _)| self.list_signatures(**height).count() >= QUORUM)?;
        Some((*checkpoint, self.list_signatures(height).collect()))
    }

    fn remove_certified(&mut self, certified_height: Height) {
        self.checkpoints = self.checkpoints.split_off(&(certified_height + 1));
        for signatures in &mut self.signatures {
            *signatures = signatures.split_off(&(certified_height + 1));
        }
    }
}

pub(super) struct Certifier<E> {
    context: E,
    services: Services<E>,
    reader: Reader,
    pending_signatures: Watched<PendingSignatures>,
}

impl<E: Environment> Certifier<E> {
    pub fn new(context: E, services: Services<E>, reader: Reader) -> Self {
        Self { context, services, reader, pending_signatures: Default::default() }
    }

    pub fn receive_signature(&self, bank: BankId, height: Height, signature: Signature) {
        self.pending_signatures.update(|pending| pending.add_signature(bank, height, signature));
    }

    /// Publishes a state that did not come from execution in this process: at startup and after an import.
    pub fn publish_store_state(&self, store: &Store) {
        let checkpoint = store.get_checkpoint();
        let progress = &self.services.progress;
        progress.set_executed_height(checkpoint.height);
        if let Some(certified) = self.reader.get_certified() {
            progress.raise_certified(Arc::new(certified));
        }
        if progress.read().get_certified_height() != checkpoint.height {
            self.sign_checkpoints(vec![checkpoint]);
        }
    }

    /// Signs `checkpoints`, whose blocks are finalized, executed and durable. Execution is deterministic, so these
    /// signatures never conflict, whatever the state of the consensus log.
    pub fn sign_checkpoints(&self, checkpoints: Vec<Checkpoint>) {
        let sign = |checkpoint: Checkpoint| {
            (checkpoint.height, self.services.config.signing_key.sign(&checkpoint.compute_hash()), checkpoint)
        };
        let signed: Vec<_> = checkpoints.into_iter().map(sign).collect();
        self.services.peers.broadcast_messages(
            signed.iter().map(|&(height, signature, _)| PeerMessage::CheckpointSignature { height, signature }),
        );
        self.pending_signatures.update(|pending| {
            for (height, signature, checkpoint) in signed {
                insert_bounded(&mut pending.checkpoints, height, checkpoint);
                pending.add_signature(self.services.config.bank, height, signature);
            }
        });
    }

    /// Certifies checkpoints as their signatures arrive, and repeats the last own signature while it is uncertified.
    pub async fn certify_checkpoints(self: Arc<Self>) -> anyhow::Result<Infallible> {
        loop {
            let candidate = self.pending_signatures.wait_until(|pending| pending.find_candidate());
            let Some((checkpoint, claims)) = run_with_timeout(&self.context, RESEND_INTERVAL, candidate).await else {
                self.resend_last_signature();
                continue;
            };
            let signatures = self.verify_signatures(&checkpoint, claims);
            if signatures.has_quorum() {
                self.record_certified(Arc::new(CertifiedCheckpoint { checkpoint, signatures })).await?;
            }
        }
    }

    fn resend_last_signature(&self) {
        let pending = self.pending_signatures.lock();
        if let Some((&height, &Some(signature))) =
            pending.signatures[self.services.config.bank.to_index()].last_key_value()
        {
            self.services.peers.broadcast_messages([PeerMessage::CheckpointSignature { height, signature }]);
        }
    }

    /// Returns up to five valid signatures among `claims`, and discards the invalid ones that it encounters.
    fn verify_signatures(&self, checkpoint: &Checkpoint, claims: Vec<(BankId, Signature)>) -> BankSignatures {
        let hash = checkpoint.compute_hash();
        let is_valid = |&(bank, signature): &(BankId, Signature)| {
            let is_valid = bank == self.services.config.bank
                || self.services.config.genesis.get_bank(bank).consensus_key.verify(&hash, &signature);
            if !is_valid {
                self.pending_signatures
                    .update(|pending| pending.signatures[bank.to_index()].insert(checkpoint.height, None));
                self.services.faults.report_misbehavior(bank, "its signature does not match this bank's checkpoint");
            }
            is_valid
        };
        claims.into_iter().filter(is_valid).take(QUORUM).collect()
    }

    /// Publishes a verified checkpoint of an executed height, or fails if this validator's own checkpoint differs.
    async fn record_certified(&self, certified: Arc<CertifiedCheckpoint>) -> anyhow::Result<()> {
        let (reader, copy) = (self.reader.clone(), CertifiedCheckpoint::clone(&certified));
        let result = run_blocking(&self.context, move || reader.record_certified(copy)).await;
        result.with_context(|| format!("cannot record the certified checkpoint {}", encode_hex(&certified)))?;
        self.pending_signatures.lock_silently().remove_certified(certified.checkpoint.height);
        self.services.progress.raise_certified(certified);
        Ok(())
    }

    /// Compares the peers' certified checkpoints with this validator's, to detect lag, lost signatures and forks.
    pub async fn poll_peer_checkpoints(self: Arc<Self>) -> anyhow::Result<Infallible> {
        let mut responses =
            self.services.peers.poll_peers(&self.context, Request::GetCertifiedCheckpoint, PEER_POLL_INTERVAL);
        loop {
            let Some((bank, Response::CertifiedCheckpoint(Some(certified)))) = responses.next().await else { continue };
            let height = certified.checkpoint.height;
            let is_same = |known: &Option<Arc<CertifiedCheckpoint>>| {
                known.as_ref().is_some_and(|known| known.checkpoint == certified.checkpoint)
            };
            let (is_executed, is_known) = {
                let progress = self.services.progress.read();
                let is_executed = height <= progress.executed_height;
                (is_executed, is_same(if is_executed { &progress.certified } else { &progress.peer_certified }))
            };
            if is_known {
                continue;
            }
            if certified.verify(&self.services.config.genesis).is_err() {
                self.services.faults.report_misbehavior(bank, "its certified checkpoint is invalid");
            } else if is_executed {
                self.record_certified(certified).await?;
            } else {
                self.services.progress.raise_peer_certified(certified);
            }
        }
    }
}
