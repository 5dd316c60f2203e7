//! The provers of the wallets. Both tell the recorder what each operation does.

use super::WalletRecorder;
use crate::{
    history::ProofSource,
    simulator::{ACCOUNT_SIMULATOR, PartialProof, SWEEP_SIMULATOR},
};
use anyhow::{Context, Result};
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use septet_crypto::{AccountId, Digest};
use septet_proof::{Proof, ProvingKey};
use septet_wallet::{ProofTask, Prover, SharedNetwork};
use std::{
    cell::RefCell,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep, sleep_until},
};

/// The ratio of the proving times of a sweep and of an account operation.
const SWEEP_TIME_FACTOR: f64 = 4.5;
/// The points of this many proofs are computed together, in vector lanes.
const PARTIAL_PROOF_BATCH_SIZE: usize = 32;
/// How long a real wallet holds a proved payment before it submits it. A freeze in that time makes the proof stale.
const HOLD_TIME: Duration = Duration::from_secs(3);

thread_local! {
    static PARTIAL_PROOFS: RefCell<Vec<PartialProof>> = const { RefCell::new(Vec::new()) };
}

fn take_partial_proof() -> PartialProof {
    PARTIAL_PROOFS.with_borrow_mut(|proofs| {
        if proofs.is_empty() {
            *proofs = ACCOUNT_SIMULATOR.start_proofs(PARTIAL_PROOF_BATCH_SIZE, &mut rand::rng());
        }
        proofs.pop().expect("the batch is not empty")
    })
}

/// Returns a simulated proof after the modelled proving time.
pub(super) struct SimulatedProver {
    pub recorder: Arc<WalletRecorder>,
    pub network: SharedNetwork,
    pub account: AccountId,
    /// When the wallet last started to prove a payment.
    pub start_us: AtomicU64,
}

impl Prover for SimulatedProver {
    fn prove(&self, task: ProofTask) -> BoxFuture<'static, Result<Proof, String>> {
        if self.recorder.record_proof(self.account, ProofSource::Simulated, &task) {
            self.start_us.store(self.recorder.read_time_us(), Ordering::Relaxed);
        }
        let (is_sweep, time) = (matches!(task, ProofTask::Sweep(_)), self.recorder.generator.assignment.proving_time);
        let timer = sleep(if is_sweep { time.mul_f64(SWEEP_TIME_FACTOR) } else { time });
        let circuit = self.network.get_circuit(is_sweep);
        let simulate_proof = async move {
            let (version, partial) =
                (circuit.ok_or("the wallet knows no circuit")?.circuit_version, take_partial_proof());
            let proof = match task {
                ProofTask::Account(task) => ACCOUNT_SIMULATOR.finish_proofs(version, &[(&partial, task.0)])[0],
                ProofTask::Sweep(task) => SWEEP_SIMULATOR.finish_proofs(version, &[(&partial, task.0)])[0],
            };
            timer.await;
            Ok(proof)
        };
        simulate_proof.boxed()
    }
}

/// What the real wallets' provers share.
pub(super) struct RealProving {
    pub recorder: Arc<WalletRecorder>,
    /// No payment is held beyond this time.
    pub hold_end: Mutex<Instant>,
    /// The account circuit's key, with its hash.
    pub key: tokio::sync::Mutex<Option<(Digest, Arc<ProvingKey>)>>,
}

/// Proves account operations with the key that the banks serve.
#[derive(Clone)]
pub(super) struct RealProver {
    pub shared: Arc<RealProving>,
    pub network: SharedNetwork,
    pub account: AccountId,
}

impl RealProver {
    async fn load_key(&self) -> Result<Arc<ProvingKey>> {
        let hash = self.network.get_circuit(false).context("the wallet knows no circuit")?.proving_key_hash;
        let mut loaded = self.shared.key.lock().await;
        if let Some((_, key)) = loaded.as_ref().filter(|(loaded_hash, _)| *loaded_hash == hash) {
            return Ok(key.clone());
        }
        let mut bytes = Vec::new();
        self.network.download_proving_key(&hash, &mut bytes, |_, _| {}).await?;
        let key = spawn_blocking(move || ProvingKey::from_bytes(&bytes, &hash)).await??;
        Ok(loaded.insert((hash, key.into())).1.clone())
    }

    async fn create_proof(self, task: ProofTask) -> Result<Proof> {
        let is_payment = self.shared.recorder.record_proof(self.account, ProofSource::Real, &task);
        let ProofTask::Account(task) = task else { anyhow::bail!("a real wallet makes no sweep") };
        let key = self.load_key().await?;
        let proof = spawn_blocking(move || septet_proof::prove(&key, &task.0, &task.1, &mut rand::rng())).await??;
        if is_payment {
            let hold_end = *self.shared.hold_end.lock();
            sleep_until(hold_end.min(Instant::now() + HOLD_TIME)).await;
        }
        Ok(proof)
    }
}

impl Prover for RealProver {
    fn prove(&self, task: ProofTask) -> BoxFuture<'static, Result<Proof, String>> {
        self.clone().create_proof(task).map(|result| result.map_err(|error| format!("{error:#}"))).boxed()
    }
}
