//! Proves the core's tasks, with proving keys that are cached in the wallet's directory.

use crate::{Result, WalletError, run_blocking};
use futures::future::BoxFuture;
use septet_account::ProofTask;
use septet_config::files;
use septet_crypto::{Digest, encode};
use septet_ledger::CircuitParameters;
use septet_proof::{Proof, ProvingKey};
use septet_wallet_network::SharedNetwork;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use tokio::sync::{Mutex, Semaphore, oneshot};

/// The files of the account circuit's key and of the sweep circuit's.
const KEY_FILE_NAMES: [&str; 2] = ["proving-key.bin", "sweep-proving-key.bin"];
/// One proof uses all cores, except in its serial parts, which this many proofs overlap. More would only age the anchors.
const CORES_PER_PROOF: usize = 2;

/// Added to the niceness of the threads that prove sweeps. Any other thread then gets three quarters of a shared core.
const SWEEP_NICENESS: i32 = 5;

/// Sweeps can occupy all cores for as long as a shop sells. In the global pool, a payment's proof would wait for them.
static SWEEP_THREADS: LazyLock<rayon::ThreadPool> = LazyLock::new(|| {
    // Only Linux has a niceness for each thread. A failure leaves the priority unchanged.
    let lower_priority = |_| _ = cfg!(target_os = "linux").then(|| rustix::process::nice(SWEEP_NICENESS));
    let builder = rayon::ThreadPoolBuilder::new().thread_name(|index| format!("sweep-{index}"));
    builder.start_handler(lower_priority).build().expect("the process can start threads")
});

/// A replacement for the wallet's own prover, which then loads no proving key.
pub trait Prover: Send + Sync {
    /// Returns the proof of `task`, or the cause of a failure. The wallet asks again after a failure.
    fn prove(&self, task: ProofTask) -> BoxFuture<'static, Result<Proof, String>>;
}

/// A key with its certified hash.
type LoadedKey = (Digest, Arc<ProvingKey>);

/// Proves account operations on the global `rayon` pool, and sweeps on [`SWEEP_THREADS`].
pub(crate) struct LocalProver {
    network: SharedNetwork,
    /// Without one, the keys are kept only in memory.
    directory: Option<PathBuf>,
    /// The loaded keys, in the order of [`KEY_FILE_NAMES`].
    keys: [Mutex<Option<LoadedKey>>; 2],
    /// The limits on the concurrent proofs, in the same order.
    permits: [Arc<Semaphore>; 2],
}

fn check_key(key: ProvingKey, circuit: &CircuitParameters) -> Result<Arc<ProvingKey>> {
    if circuit.verifying_key != encode(key.verifying_key()) {
        return Err(WalletError::Proof("the certified proving key has another verifying key".to_owned()));
    }
    Ok(Arc::new(key))
}

impl LocalProver {
    pub fn new(network: SharedNetwork, directory: Option<PathBuf>) -> Self {
        let permits = [(); 2].map(|()| Arc::new(Semaphore::new(crate::count_cores().div_ceil(CORES_PER_PROOF))));
        Self { network, directory, keys: Default::default(), permits }
    }

    async fn read_key(&self, is_sweep: bool, hash: Digest) -> Option<ProvingKey> {
        let path = self.directory.as_ref()?.join(KEY_FILE_NAMES[usize::from(is_sweep)]);
        run_blocking(move || ProvingKey::from_bytes(&std::fs::read(path).ok()?, &hash).ok()).await
    }

    /// Downloads a key. A failure keeps the received part, from which the next download continues.
    async fn download_key(
        &self,
        is_sweep: bool,
        hash: Digest,
        report_progress: impl Fn(u64, u64) + Sync,
    ) -> Result<ProvingKey> {
        let path = self.directory.as_ref().map(|directory| directory.join(KEY_FILE_NAMES[usize::from(is_sweep)]));
        let partial_path = path.as_ref().map(|path| path.with_extension(format!("{hash:.16}.part")));
        let mut bytes = partial_path.as_ref().and_then(|path| std::fs::read(path).ok()).unwrap_or_default();
        let result = self.network.download_proving_key(&hash, &mut bytes, report_progress).await;
        run_blocking(move || {
            if let (Some(path), Some(partial_path)) = (path, partial_path) {
                std::fs::remove_file(&partial_path).ok();
                if !bytes.is_empty() {
                    files::write_public_file(if result.is_ok() { &path } else { &partial_path }, &bytes)?;
                }
            }
            result?;
            ProvingKey::from_bytes(&bytes, &hash).map_err(|error| WalletError::Proof(error.to_string()))
        })
        .await
    }

    /// Returns the key of `circuit` from memory, from its file unless that is outdated or damaged, or from the banks.
    pub async fn load_key(
        &self,
        is_sweep: bool,
        circuit: &CircuitParameters,
        report_progress: impl Fn(u64, u64) + Sync,
    ) -> Result<Arc<ProvingKey>> {
        let hash = circuit.proving_key_hash;
        let mut loaded = self.keys[usize::from(is_sweep)].lock().await;
        if let Some((_, key)) = loaded.as_ref().filter(|(loaded_hash, _)| *loaded_hash == hash) {
            return Ok(key.clone());
        }
        let key = match self.read_key(is_sweep, hash).await {
            Some(key) => key,
            None => self.download_key(is_sweep, hash, report_progress).await?,
        };
        Ok(loaded.insert((hash, check_key(key, circuit)?)).1.clone())
    }

    /// Like [`Self::load_key`] for the account circuit, and downloads nothing.
    pub async fn preload_key(&self, circuit: &CircuitParameters) {
        if let Ok(mut loaded) = self.keys[0].try_lock()
            && loaded.is_none()
            && let Some(key) = self.read_key(false, circuit.proving_key_hash).await
        {
            *loaded = check_key(key, circuit).ok().map(|key| (circuit.proving_key_hash, key));
        }
    }

    pub async fn prove(&self, key: Arc<ProvingKey>, task: ProofTask) -> Result<Proof> {
        let is_sweep = matches!(task, ProofTask::Sweep(_));
        let permit =
            self.permits[usize::from(is_sweep)].clone().acquire_owned().await.expect("the semaphore is never closed");
        let (sender, receiver) = oneshot::channel();
        let prove = move || {
            let rng = &mut rand::rng();
            let result = match &task {
                ProofTask::Account(task) => septet_proof::prove(&key, &task.0, &task.1, rng),
                ProofTask::Sweep(task) => septet_proof::prove(&key, &task.0, &task.1, rng),
            };
            drop(permit);
            sender.send(result).ok();
        };
        if is_sweep {
            SWEEP_THREADS.spawn(prove)
        } else {
            rayon::spawn(prove)
        }
        receiver.await.expect("the prover does not panic").map_err(|error| WalletError::Proof(error.to_string()))
    }
}
