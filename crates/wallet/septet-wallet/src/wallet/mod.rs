//! The handle of an open wallet.

mod events;
mod paying;
mod preloaded;
mod receipts;
mod requests;
mod serving;
mod syncing;

pub use paying::{BatchError, BatchReport, Paid};
pub use receipts::ImportedReceipt;
pub use requests::RequestWatcher;
pub use serving::{Backlog, RequestSearch};
pub use syncing::SyncOptions;

use crate::directory::{Directory, Lock, NETWORK_FILE_NAME, SETTINGS_FILE_NAME};
use crate::engine::{Engine, Store};
use crate::profile::Seed;
use crate::records::{Partition, Records, Write};
use crate::state::DriverState;
use crate::{Profile, ProgressHandler, Prover, Result, Status, WalletError, import, reader};
use septet_account::{HistoryEntry, Mnemonic, Settings};
use septet_config::files;
use septet_crypto::{BankId, Subaccount};
use septet_ledger::{CommitteeChain, Genesis, NetworkFile};
use septet_wallet_network::{ConnectionSettings, DelayHandler, Network, SharedNetwork};
use std::sync::atomic::{AtomicBool, Ordering};
use std::{ops::Deref, path::Path, sync::Arc};
use tokio::sync::watch;

/// How one process uses a wallet. The default suits a person.
#[derive(Clone, Default)]
pub struct Options {
    /// The number of subaccounts, the use of sweeps and the delays.
    pub settings: Settings,
    /// Replaces the wallet's own prover.
    pub prover: Option<Arc<dyn Prover>>,
}

impl Options {
    /// Returns the options of a payroll, which pays from all subaccounts at once.
    pub fn for_batch() -> Self {
        Self { settings: Settings { subaccount_count: Subaccount::COUNT, ..Settings::default() }, prover: None }
    }

    /// Returns the options of a shop, which also absorbs its sales in sweeps, with a second and larger proving key.
    pub fn for_shop() -> Self {
        Self { settings: Settings { can_sweep: true, ..Self::for_batch().settings }, prover: None }
    }
}

/// Closes the wallet when the last handle is dropped.
struct CloseGuard {
    engine: Arc<Engine>,
    /// Whether a handle has closed the wallet on purpose.
    is_closed: AtomicBool,
}

impl Drop for CloseGuard {
    fn drop(&mut self) {
        // Only hints of the network layer are unsaved.
        self.engine.close().ok();
    }
}

/// An open wallet, which holds its directory's lock. Clones share it, and may be used concurrently.
///
/// It saves every change before the change has an effect elsewhere, so the process may end, or a future may be dropped,
/// at any time. Once a method has used the network, the wallet continues its pending work until it is closed.
#[derive(Clone)]
pub struct Wallet {
    engine: Arc<Engine>,
    guard: Arc<CloseGuard>,
}

impl Deref for Wallet {
    type Target = Profile;

    fn deref(&self) -> &Profile {
        &self.engine.profile
    }
}

/// Returns the records of a seed that has just been generated.
fn create_records(genesis: &Genesis) -> Vec<Write> {
    let state = DriverState { is_complete: true, ..DriverState::default() };
    [state.to_write()].into_iter().chain(import::write_new_importer(genesis)).collect()
}

impl Wallet {
    /// Creates a wallet for a new `mnemonic` in `directory`, without using the network.
    ///
    /// A restore must be told `home_bank`, unless `mnemonic` comes from [`crate::generate_mnemonic_for_bank`].
    pub fn create(
        directory: &Path,
        passphrase: &str,
        network: &NetworkFile,
        settings: &ConnectionSettings,
        mnemonic: &Mnemonic,
        home_bank: BankId,
        options: Options,
    ) -> Result<Self> {
        let seed = Seed::from_mnemonic(mnemonic, network.genesis.get_ledger_id(), home_bank);
        Self::create_files(directory, passphrase, (network, settings), seed, create_records(&network.genesis), options)
            .inspect(|wallet| wallet.engine.network.record_new_account())
    }

    /// Creates a wallet for a `mnemonic` that has been used before. [`Self::sync`] then recovers its money and history.
    pub fn restore(
        directory: &Path,
        passphrase: &str,
        network: &NetworkFile,
        settings: &ConnectionSettings,
        mnemonic: &Mnemonic,
        home_bank: BankId,
        options: Options,
    ) -> Result<Self> {
        let seed = Seed::from_mnemonic(mnemonic, network.genesis.get_ledger_id(), home_bank);
        Self::create_files(directory, passphrase, (network, settings), seed, Vec::new(), options)
    }

    /// Opens the wallet in `directory`. It blocks for the passphrase's hash, and for up to ten seconds while another
    /// process has the wallet open.
    pub fn open(directory: &Path, passphrase: &str, options: Options) -> Result<Self> {
        let directory = Directory::find(directory)?;
        let lock = directory.acquire_lock()?;
        let connect = || -> Result<_> {
            let network_file = Arc::new(files::read_json(&directory.path.join(NETWORK_FILE_NAME))?);
            let settings = files::read_json(&directory.path.join(SETTINGS_FILE_NAME))?;
            Ok((SharedNetwork::new(Arc::clone(&network_file), settings)?, network_file))
        };
        let (seed, connection) = std::thread::scope(|scope| {
            let thread = scope.spawn(connect);
            (directory.read_seed(passphrase), thread.join().expect("the thread does not panic"))
        });
        let ((seed, file_records), (shared, network_file)) = (seed?, connection?);
        let profile = Profile::new(seed, network_file)?;
        if let Some(writes) = file_records {
            directory.convert_wallet(&lock, passphrase, &profile, writes)?;
        }
        let records = directory.open_writer(&lock, &profile)?;
        Self::from_parts(profile, shared, records, Some((directory, lock)), options)
    }

    /// Creates a wallet without files for the new BIP-39 `seed`. While it is idle it has no task and no timer.
    pub fn create_in_memory(
        shared: &SharedNetwork,
        seed: &[u8; 64],
        home_bank: BankId,
        options: Options,
    ) -> Result<Self> {
        let network_file = shared.get_network_file();
        let ledger_id = network_file.genesis.get_ledger_id();
        let profile = Profile::new(Seed { phrase: String::new(), bytes: *seed, ledger_id, home_bank }, network_file)?;
        let mut records = Records::default();
        records.write_records(create_records(profile.get_genesis()))?;
        Self::from_parts(profile, shared.omit_shared_records(), records, None, options)
    }

    fn create_files(
        path: &Path,
        passphrase: &str,
        (network, settings): (&NetworkFile, &ConnectionSettings),
        seed: Seed,
        writes: Vec<Write>,
        options: Options,
    ) -> Result<Self> {
        if passphrase.is_empty() {
            return Err(WalletError::from_invalid_input("the passphrase is empty"));
        }
        let profile = Profile::new(seed, Arc::new(network.clone()))?;
        let shared = SharedNetwork::new(profile.network_file.clone(), settings.clone())?;
        let (directory, lock) = Directory::create(path)?;
        files::write_json(&path.join(NETWORK_FILE_NAME), network)?;
        files::write_json(&path.join(SETTINGS_FILE_NAME), settings)?;
        directory.write_wallet(&lock, passphrase, &profile, writes)?;
        let records = directory.open_writer(&lock, &profile)?;
        Self::from_parts(profile, shared, records, Some((directory, lock)), options)
    }

    fn from_parts(
        profile: Profile,
        shared: SharedNetwork,
        records: Records,
        files: Option<(Directory, Lock)>,
        options: Options,
    ) -> Result<Self> {
        let (directory, lock) = files.unzip();
        let network = Network::new(shared, profile.keys.clone(), records.list_records(Partition::NETWORK)?);
        let store = Store::load(&profile, options.settings, records, lock)?;
        let engine = Arc::new(Engine::new(profile, network, options, directory, store));
        Ok(Self { guard: Arc::new(CloseGuard { engine: engine.clone(), is_closed: false.into() }), engine })
    }

    /// Stops all work, and releases the files and the lock, for every clone. Dropping the last clone does the same.
    pub fn close(&self) -> Result<()> {
        self.guard.is_closed.store(true, Ordering::Release);
        self.engine.close()
    }

    /// Returns whether a failed write has closed the wallet, and nobody has called [`Self::close`] since. It blocks
    /// during a write.
    pub fn has_failed(&self) -> bool {
        !self.guard.is_closed.load(Ordering::Acquire) && self.engine.is_stopped()
    }

    /// Opens the directory of a wallet that [`Self::has_failed`] again, with the keys in memory.
    pub fn reopen(&self) -> Result<Self> {
        let directory = self.engine.directory.clone();
        let directory = directory.ok_or_else(|| WalletError::from_invalid_input("a wallet in memory has no files"))?;
        let (lock, profile) =
            (directory.acquire_lock()?, Profile::new(self.get_seed().clone(), self.network_file.clone())?);
        let (records, options) = (directory.open_writer(&lock, &profile)?, self.engine.options.clone());
        Self::from_parts(profile, self.get_shared_network().clone(), records, Some((directory, lock)), options)
    }

    /// Closes the wallet and deletes it, so that the directory can take another. Only the seed phrase restores this one.
    pub fn delete(&self) -> Result<()> {
        self.guard.is_closed.store(true, Ordering::Release);
        self.engine.delete_wallet()
    }

    /// Returns when the wallet is closed or a write has failed.
    pub async fn wait_for_stop(&self) -> WalletError {
        self.engine.wait_for_failure(u64::MAX).await
    }

    /// Sets the function that receives the progress of long operations.
    pub fn set_progress_handler(&self, handler: ProgressHandler) {
        *self.engine.progress_handler.lock() = Some(handler);
    }

    /// Sets the function that is told about slow requests.
    pub fn set_delay_handler(&self, handler: DelayHandler) {
        self.get_shared_network().set_delay_handler(handler);
    }

    /// Returns the part of the network layer that is common to all wallets of a ledger.
    pub fn get_shared_network(&self) -> &SharedNetwork {
        self.engine.network.get_shared()
    }

    /// Returns the committees that the wallet has verified, which include that of every certificate it has returned.
    pub fn get_committees(&self) -> CommitteeChain {
        self.get_shared_network().get_committees()
    }

    /// Returns the balance as of the last saved step.
    pub fn get_status(&self) -> Status {
        *self.engine.status.borrow()
    }

    /// Returns a receiver of each change of [`Self::get_status`].
    pub fn watch_status(&self) -> watch::Receiver<Status> {
        self.engine.status.subscribe()
    }

    /// Returns why the wallet's own work last failed, unless it has made progress since.
    pub fn get_last_failure(&self) -> Option<WalletError> {
        self.engine.activity.borrow().last_failure.clone()
    }

    /// Returns the account's committed operations, oldest first.
    pub async fn list_history(&self) -> Result<Vec<HistoryEntry>> {
        self.engine.read_store(|store| reader::list_history(&store.records)).await
    }

    /// Writes a consistent copy of the records to the new file `path`, without delaying the wallet's work.
    ///
    /// Under the name [`crate::RECORDS_FILE_NAME`], beside the directory's other files, it is a valid old copy.
    pub fn copy_records(&self, path: &Path) -> Result<()> {
        let directory = self.engine.directory.as_ref();
        let directory = directory.ok_or_else(|| WalletError::from_invalid_input("a wallet in memory has no files"))?;
        Ok(directory.copy_records(self, path)?)
    }
}
