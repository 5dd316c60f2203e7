//! Gathers what a proof needs, and proves.

use super::{Progress, Wallet};
use crate::account::{PaymentContext, UnprovedPayment};
use crate::banks::reject_response;
use crate::freeze::FreezeView;
use crate::state::PendingPayment;
use crate::{Instruction, Result, WalletError};
use futures::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use septet_api::ApiClient;
use septet_config::files;
use septet_crypto::{Digest, encode};
use septet_ledger::CircuitParameters;
use septet_proof::ProvingKey;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{path::PathBuf, sync::Arc};

/// Each proof uses all cores, so a few at once suffice to fill its serial phases.
const MAX_CONCURRENT_PROOFS: usize = 8;

/// An instruction with the positions of its inputs.
pub(super) type FundedInstruction = (Instruction, (u64, Option<u64>));

async fn run_blocking<T: Send + 'static>(task: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(task).await.expect("the task does not panic")
}

impl Wallet {
    /// Proves `instructions` and saves them as pending, in place of earlier attempts with the same inputs.
    pub(super) async fn prove_payments(&mut self, instructions: Vec<FundedInstruction>) -> Result<()> {
        self.prove_with_progress(instructions, None).await
    }

    /// Like [`Self::prove_payments`], and advances `progress` by one step for each proof.
    pub(super) async fn prove_with_progress(
        &mut self,
        instructions: Vec<FundedInstruction>,
        mut progress: Option<Progress>,
    ) -> Result<()> {
        let (payments, key) = self.prepare_attempts(instructions).await?;
        let prover = self.prover;
        let prove = move |payment: UnprovedPayment| {
            let key = key.clone();
            run_blocking(move || payment.prove(prover, &key))
        };
        let (mut proofs, mut proved) = (stream::iter(payments).map(prove).buffered(MAX_CONCURRENT_PROOFS), Vec::new());
        while let Some(payment) = proofs.try_next().await? {
            proved.push(payment);
            if let Some(Progress { activity, completed, total }) = &mut progress {
                *completed += 1;
                self.report_progress(activity, *completed, (*total).max(*completed));
            }
        }
        self.save_attempts(proved)
    }

    /// Assembles `instructions` against the anchor of the current round, or of a new one.
    pub(super) async fn prepare_attempts(
        &mut self,
        instructions: Vec<FundedInstruction>,
    ) -> Result<(Vec<UnprovedPayment>, Arc<ProvingKey>)> {
        let status = self.take_round_status().await?;
        let Some(FreezeView { root, gap: Some(gap), .. }) = self.state.freeze_view.clone() else {
            self.save_state()?;
            return Err(WalletError::Frozen);
        };
        let anchor = *self.last_anchor.insert(status.certified_checkpoint.checkpoint.anchor);
        let escrow_key =
            status.parameters.escrow_key.expect("a registration is under the anchor, so the escrow key exists");
        let circuit_version = self.select_circuit()?.circuit_version;
        let context = PaymentContext { circuit_version, anchor, escrow_key, freeze_root: root, gap };
        let assemble = |(instruction, inputs)| self.assemble_payment(&context, instruction, inputs);
        let payments = instructions.into_par_iter().map(assemble).collect::<Result<Vec<_>>>()?;
        Ok((payments, self.load_proving_key().await?))
    }

    /// Saves `attempts` as pending, in place of earlier attempts with the same inputs.
    pub(super) fn save_attempts(&mut self, attempts: Vec<PendingPayment>) -> Result<()> {
        let pending = &mut self.account.state.pending;
        pending.retain(|previous| !attempts.iter().any(|attempt| attempt.has_input(previous.inputs.0)));
        pending.extend(attempts);
        self.save_state()
    }

    /// Returns the certified proving key from memory or from the wallet's directory, unless it is missing or damaged.
    ///
    /// The work starts at once, and does not borrow the wallet.
    pub(super) fn read_proving_key(&self) -> impl Future<Output = Option<Arc<ProvingKey>>> + use<> {
        let key = self.proving_key.clone().filter(|key| self.is_current_key(key));
        let hash = self.get_proving_key_hash();
        let path = self.get_proving_key_path();
        let read_key = move || ProvingKey::from_bytes(&std::fs::read(path).ok()?, &hash?).ok().map(Arc::new);
        let task = tokio::task::spawn_blocking(|| key.or_else(read_key));
        async { task.await.expect("the task does not panic") }
    }

    /// Returns the proving key, which it downloads if [`Self::read_proving_key`] has none.
    pub(super) async fn load_proving_key(&mut self) -> Result<Arc<ProvingKey>> {
        let hash = self.select_circuit()?.proving_key_hash;
        let key = match self.read_proving_key().await {
            Some(key) => key,
            None => {
                let key = self.download_proving_key(&hash).await?;
                self.delay_next_payment();
                Arc::new(key)
            }
        };
        if !self.is_current_key(&key) {
            return Err(WalletError::Proof("the certified proving key has another verifying key".to_owned()));
        }
        Ok(self.proving_key.insert(key).clone())
    }

    pub(super) fn get_proving_key_hash(&self) -> Option<Digest> {
        Some(self.select_circuit().ok()?.proving_key_hash)
    }

    /// Returns whether `key` is that of the circuit which the wallet's latest parameters select.
    pub(super) fn is_current_key(&self, key: &ProvingKey) -> bool {
        self.select_circuit().is_ok_and(|circuit| circuit.verifying_key == encode(key.verifying_key()))
    }

    /// Returns the newest accepted circuit that the prover has.
    fn select_circuit(&self) -> Result<&CircuitParameters> {
        let circuits = self.state.parameters.as_ref().map_or(&[][..], |parameters| &parameters.circuits);
        let newest = circuits.last();
        let newest =
            newest.ok_or_else(|| WalletError::Unavailable("the ledger has no proof parameters yet".to_owned()))?;
        let is_supported = |circuit: &&CircuitParameters| {
            circuit.get_circuit_hash().is_some_and(|hash| self.circuit_hashes.contains(&hash))
        };
        let selected = circuits.iter().rfind(is_supported);
        selected.ok_or(WalletError::UnsupportedCircuit { circuit_version: newest.circuit_version })
    }

    async fn download_proving_key(&self, hash: &Digest) -> Result<ProvingKey> {
        let max_size = &AtomicU64::new(0);
        let download = |client: ApiClient| async move {
            let report_progress = |size, total: Option<u64>| {
                if max_size.fetch_max(size, Ordering::Relaxed) < size {
                    self.report_progress("Downloading the proving key", size, total.unwrap_or(size));
                }
            };
            let bytes = client.download_proving_key(hash, report_progress).await?;
            Ok((ProvingKey::from_bytes(&bytes, hash).map_err(reject_response)?, bytes))
        };
        let (key, bytes) = self.banks.isolate_connections().download_verified(download).await?;
        files::write_public_file(&self.get_proving_key_path(), &bytes)?;
        Ok(key)
    }

    fn get_proving_key_path(&self) -> PathBuf {
        self.storage.directory.join("proving-key.bin")
    }
}
