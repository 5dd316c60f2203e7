//! Gathers what a proof needs, and proves.

use super::{Progress, Wallet};
use crate::account::{PaymentContext, UnprovedPayment};
use crate::freeze::FreezeView;
use crate::state::PendingPayment;
use crate::{Instruction, Result, WalletError};
use septet_api::ApiClient;
use septet_config::files;
use septet_crypto::{Digest, encode};
use septet_ledger::{Anchor, CircuitParameters};
use septet_proof::ProvingKey;
use septet_wallet_network::reject_response;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{path::PathBuf, sync::Arc};

/// An instruction with the positions of its inputs.
pub(super) type FundedInstruction = (Instruction, (u64, Option<u64>));

async fn run_blocking<T: Send + 'static>(task: impl FnOnce() -> T + Send + 'static) -> T {
    tokio::task::spawn_blocking(task).await.expect("the task does not panic")
}

impl Wallet {
    /// Proves `instructions` and saves them as pending, in place of earlier attempts with the same inputs.
    ///
    /// If there are several, it also submits each as soon as it is saved, and can omit any but the first.
    pub(super) async fn prove_payments(&mut self, instructions: Vec<FundedInstruction>) -> Result<()> {
        self.prove_with_progress(instructions, None).await
    }

    /// Like [`Self::prove_payments`], and advances `progress` by one step for each proof.
    pub(super) async fn prove_with_progress(
        &mut self,
        mut instructions: Vec<FundedInstruction>,
        progress: Option<Progress>,
    ) -> Result<()> {
        let first = instructions.remove(0);
        if !instructions.is_empty() {
            return Box::pin(self.run_parallel_round(first, instructions, progress)).await;
        }
        let (payment, _) = self.prepare_attempt(first).await?;
        let attempt = self.prove_attempt(payment).await?;
        if let Some(Progress { activity, completed, total }) = progress {
            self.report_progress(activity, completed + 1, total.max(completed + 1));
        }
        self.save_attempt(attempt)
    }

    /// Assembles `funded` against the anchor of the current round, or of a new one.
    pub(super) async fn prepare_attempt(&mut self, funded: FundedInstruction) -> Result<(UnprovedPayment, Anchor)> {
        let status = self.take_round_status().await?;
        let anchor = *self.last_anchor.insert(status.certified_checkpoint.checkpoint.anchor);
        if self.is_frozen() {
            self.close_session();
            self.save_state()?;
        }
        Ok((self.assemble_attempt(anchor, funded)?, anchor))
    }

    /// Assembles a payment with the parameters and the freeze gap of the current round.
    pub(super) fn assemble_attempt(
        &self,
        anchor: Anchor,
        (instruction, inputs): FundedInstruction,
    ) -> Result<UnprovedPayment> {
        let Some(FreezeView { root, gap: Some(gap), .. }) = self.state.freeze_view.clone() else {
            return Err(WalletError::Frozen);
        };
        let escrow_key = self.get_escrow_key().expect("a registration is under the anchor, so the escrow key exists");
        let circuit_version = self.select_circuit()?.circuit_version;
        let context = PaymentContext { circuit_version, anchor, escrow_key, freeze_root: root, gap };
        self.assemble_payment(&context, instruction, inputs)
    }

    /// Proves `payment` with the key of the current round, without borrowing the wallet.
    pub(super) fn prove_attempt(
        &self,
        payment: UnprovedPayment,
    ) -> impl Future<Output = Result<PendingPayment>> + use<> {
        let (prover, key) = (self.prover, self.proving_key.clone().expect("a round has started"));
        run_blocking(move || payment.prove(prover, &key))
    }

    /// Saves `attempt` as pending, in place of an earlier attempt with the same inputs.
    pub(super) fn save_attempt(&mut self, attempt: PendingPayment) -> Result<()> {
        let pending = &mut self.account.state.pending;
        pending.retain(|previous| !attempt.has_input(previous.inputs.0));
        pending.push(attempt);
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
                self.open_session().await;
                let key = self.download_proving_key(&hash).await;
                self.close_session();
                Arc::new(key?)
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
        let (key, bytes) = self.banks.download_verified(download).await?;
        files::write_public_file(&self.get_proving_key_path(), &bytes)?;
        Ok(key)
    }

    fn get_proving_key_path(&self) -> PathBuf {
        self.storage.directory.join("proving-key.bin")
    }
}
