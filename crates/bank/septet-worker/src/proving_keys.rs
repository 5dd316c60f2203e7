//! Keeps the proving key of every accepted circuit in the bank's directory, from which wallets are served.

use std::{convert::Infallible, io::SeekFrom, path::PathBuf, sync::OnceLock, time::Duration};

use parking_lot::Mutex;
use septet_config::{BankDirectory, files};
use septet_crypto::{BANK_COUNT, BankId, Digest};
use septet_link::{Environment, run_blocking, run_with_timeout};
use septet_messages::{
    proving_key::{ProvingKeyPart, download_proving_key},
    worker::WorkerResponse,
};
use septet_proof::ProvingKey;
use tokio::io::{AsyncReadExt as _, AsyncSeekExt as _};

use super::Worker;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A faulty bank delays a download by at most this much for each of its workers.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct ProvingKeyFiles {
    /// Unset in a simulation, whose workers have no bank directory.
    pub directory: OnceLock<BankDirectory>,
    /// The received parts of the latest upload.
    upload: Mutex<Vec<u8>>,
}

impl ProvingKeyFiles {
    fn get_path(&self, hash: &Digest) -> Option<PathBuf> {
        Some(self.directory.get()?.get_proving_key_path(hash))
    }

    async fn has_key(&self, hash: &Digest) -> bool {
        let Some(path) = self.get_path(hash) else { return false };
        tokio::fs::try_exists(path).await.unwrap_or(false)
    }

    async fn read_part(&self, hash: Digest, offset: u64) -> Option<ProvingKeyPart> {
        let mut file = tokio::fs::File::open(self.get_path(&hash)?).await.ok()?;
        file.seek(SeekFrom::Start(offset)).await.ok()?;
        let mut bytes = Vec::with_capacity(ProvingKeyPart::SIZE);
        file.take(ProvingKeyPart::SIZE as u64).read_to_end(&mut bytes).await.ok()?;
        Some(ProvingKeyPart { hash, offset, bytes })
    }
}

impl<E: Environment> Worker<E> {
    /// Returns a part of a stored key to a worker of `bank`.
    pub(super) async fn serve_proving_key(&self, bank: BankId, hash: Digest, offset: u64) -> Option<ProvingKeyPart> {
        let read = async { self.proving_keys.read_part(hash, offset).await.ok_or(()) };
        self.read_limits[bank.to_index()].run_read(&self.context, read).await.ok()
    }

    /// Returns a whole stored key. It removes a damaged one, which [`Self::fetch_proving_keys`] then replaces.
    pub(super) async fn read_proving_key(&self, hash: Digest) -> Option<Vec<u8>> {
        let path = self.proving_keys.get_path(&hash)?;
        let read_file = move || {
            let key = std::fs::read(&path).ok()?;
            if ProvingKey::hash_bytes(&key) != hash {
                tracing::error!(path = %path.display(), "a proving key is damaged; downloading it again");
                std::fs::remove_file(&path).ok();
                return None;
            }
            Some(key)
        };
        run_blocking(&self.context, read_file).await
    }

    /// Takes the next part of the key that the own bank's ceremony has produced.
    pub(super) async fn receive_proving_key(&self, part: ProvingKeyPart) -> Option<WorkerResponse> {
        if self.proving_keys.has_key(&part.hash).await {
            return Some(WorkerResponse::ProvingKeyStored);
        }
        let mut key = std::mem::take(&mut *self.proving_keys.upload.lock());
        if part.offset == 0 {
            key.clear();
        }
        if part.append_to(&mut key, &part.hash)? {
            return self.write_proving_key(&part.hash, key).await.map(|()| WorkerResponse::ProvingKeyStored);
        }
        *self.proving_keys.upload.lock() = key;
        Some(WorkerResponse::Pending)
    }

    /// Downloads each accepted circuit's key that is missing, as it is at a bank that took no part in its ceremony.
    pub(super) async fn fetch_proving_keys(&self) -> Infallible {
        loop {
            let view = self.ledger.wait_for_view(|_| true).await;
            for circuit in &view.status.parameters.circuits {
                if !self.proving_keys.has_key(&circuit.proving_key_hash).await {
                    self.fetch_proving_key(&circuit.proving_key_hash).await;
                }
            }
            self.context.sleep(CHECK_INTERVAL).await;
        }
    }

    /// Asks every worker once, beginning with those of the own bank.
    async fn fetch_proving_key(&self, hash: &Digest) {
        for bank in BankId::ALL.into_iter().cycle().skip(self.config.bank.to_index()).take(BANK_COUNT) {
            for worker in self.workers[bank.to_index()].get_clients() {
                let download = download_proving_key(worker, hash);
                if let Some(Some(key)) = run_with_timeout(&self.context, DOWNLOAD_TIMEOUT, download).await {
                    tracing::info!(%hash, %bank, "downloaded a proving key");
                    while self.write_proving_key(hash, key.clone()).await.is_none() {
                        self.context.sleep(CHECK_INTERVAL).await;
                    }
                    return;
                }
            }
        }
    }

    async fn write_proving_key(&self, hash: &Digest, key: Vec<u8>) -> Option<()> {
        let path = self.proving_keys.get_path(hash)?;
        let write_file = move || {
            files::create_private_directory(&path.with_file_name(""))?;
            files::write_public_file(&path, &key)
        };
        let result = run_blocking(&self.context, write_file).await;
        result.inspect_err(|error| tracing::error!(%hash, "cannot store a proving key: {error:#}")).ok()
    }
}
