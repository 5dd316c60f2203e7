//! Gathers what a proof needs, and proves.

use super::{Progress, Wallet};
use crate::account::{PaymentContext, UnprovedPayment};
use crate::banks::reject_response;
use crate::freeze::FreezeView;
use crate::routing::Subject;
use crate::{Instruction, Result, WalletError};
use futures::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use septet_api::ApiClient;
use septet_config::files;
use septet_crypto::{Digest, PartialNoteTree};
use septet_ledger::Checkpoint;
use septet_ledger::view::LedgerStatus;
use septet_proof::{CIRCUIT_VERSION, ProvingKey};
use std::sync::atomic::{AtomicU64, Ordering};
use std::{path::PathBuf, sync::Arc};
use tokio::task::JoinHandle;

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
        let positions: Vec<_> =
            instructions.iter().flat_map(|(_, inputs)| [Some(inputs.0), inputs.1]).flatten().collect();
        let status = self.refresh_status().await?;
        let cached_key = self.start_reading_proving_key(&status);
        let status = self.wait_for_anchor(status, positions.iter().max().map_or(0, |position| position + 1)).await?;
        if positions.iter().any(|position| self.state.cohort.unfetched_positions.contains_key(position)) {
            self.sync_cohort_paths(&status, PartialNoteTree::default()).await?;
        }
        // A bank that has delayed the cohort's tiles would recognize their anchor in the payment.
        let status = self.refresh_status().await?;
        let checkpoint = &status.certified_checkpoint.checkpoint;
        self.import_public_paths(&checkpoint.anchor, &positions).await?;
        self.update_witnesses(checkpoint, &positions).await?;
        let Some(FreezeView { root, gap: Some(gap), .. }) = self.state.freeze_view.clone() else {
            self.save_state()?;
            return Err(WalletError::Frozen);
        };
        let escrow_key =
            status.parameters.escrow_key.expect("a registration is under the anchor, so the escrow key exists");
        let context = PaymentContext { anchor: checkpoint.anchor, escrow_key, freeze_root: root, gap };
        let assemble = |(instruction, inputs)| self.assemble_payment(&context, instruction, inputs);
        let payments = instructions.into_par_iter().map(assemble).collect::<Result<Vec<_>>>()?;

        let key = self.load_proving_key(&status, cached_key).await?;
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
        self.account.state.pending.retain(|pending| !positions.contains(&pending.inputs.0));
        self.account.state.pending.extend(proved);
        self.save_state()
    }

    /// Updates the freeze gap and the Merkle paths of `positions` to `checkpoint`.
    pub(super) async fn update_witnesses(&mut self, checkpoint: &Checkpoint, positions: &[u64]) -> Result<()> {
        let fetch_freeze_view = async {
            match &self.state.freeze_view {
                Some(view) if view.root == checkpoint.freeze_root => Ok(view.clone()),
                view => {
                    let banks = self.banks.isolate_connections(Subject::Ledger)?;
                    FreezeView::fetch(&banks, &self.keys.address.account_id, view.as_ref()).await
                }
            }
        };
        let tree = self.state.note_tree.extract_paths(positions, checkpoint.anchor.note_count);
        let fetch_paths = self.fetch_paths(Subject::Payments, tree, &checkpoint.anchor, positions);
        let (freeze_view, nodes) = tokio::try_join!(fetch_freeze_view, fetch_paths)?;
        self.account.state.freeze_view = Some(freeze_view);
        self.account.state.note_tree.merge_nodes(nodes);
        Ok(())
    }

    /// Starts reading the certified proving key from the wallet's directory, unless it is in memory.
    pub(super) fn start_reading_proving_key(&self, status: &LedgerStatus) -> JoinHandle<Option<Arc<ProvingKey>>> {
        let hash = status.parameters.get_circuit(CIRCUIT_VERSION).map(|circuit| circuit.proving_key_hash);
        let (key, path) = (self.proving_key.clone(), self.get_proving_key_path());
        let read_key = move || ProvingKey::from_bytes(&std::fs::read(path).ok()?, &hash?).ok().map(Arc::new);
        tokio::task::spawn_blocking(|| key.or_else(read_key))
    }

    /// Returns `cached_key`, or downloads the proving key if that is missing or damaged.
    pub(super) async fn load_proving_key(
        &mut self,
        status: &LedgerStatus,
        cached_key: JoinHandle<Option<Arc<ProvingKey>>>,
    ) -> Result<Arc<ProvingKey>> {
        let circuit = status.parameters.get_circuit(CIRCUIT_VERSION);
        let circuit =
            circuit.ok_or_else(|| WalletError::Unavailable("the ledger has no proof parameters yet".to_owned()))?;
        let key = match cached_key.await.expect("the task does not panic") {
            Some(key) => key,
            None => Arc::new(self.download_proving_key(&circuit.proving_key_hash).await?),
        };
        Ok(self.proving_key.insert(key).clone())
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
