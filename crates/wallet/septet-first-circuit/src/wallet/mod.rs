//! An account with its file and its connections to the banks.

mod change;
mod context;
mod lookup;
mod lost_blocks;
mod parallel_round;
mod payment;
mod proving;
mod receiving;
mod recording;
mod session;
mod shop;
mod submission;
mod sync;

pub use payment::SettledPayment;
pub use shop::{FingerprintedEntry, RequestMonitor, ReservedRequest};
pub use sync::{SyncOptions, SyncReport};

use crate::account::NETWORK_FILE_NAME;
use crate::state::{Identity, State, Watch};
use crate::storage::Storage;
use crate::{Account, ConnectionSettings, DelayHandler, Mnemonic, PaymentId, Prover, Result};
use context::ClockCheck;
use septet_api::transport::seed_tls_generator;
use septet_config::files;
use septet_crypto::{BankId, Digest};
use septet_ledger::view::LedgerStatus;
use septet_ledger::{Anchor, CommitteeChain, NetworkFile};
use septet_proof::{ProvingKey, circuit::Circuit};
use septet_wallet_network::Banks;
use session::SessionState;
use std::{collections::BTreeMap, time::Instant};
use std::{ops::Deref, path::Path, sync::Arc};

const SETTINGS_FILE_NAME: &str = "connection.json";

/// The state of a long operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// What the wallet is doing, such as "Paying".
    pub activity: &'static str,
    /// The number of finished steps.
    pub completed: u64,
    /// The estimated number of steps, which can grow.
    pub total: u64,
}

/// A receiver of [`Progress`] reports.
pub type ProgressHandler = Box<dyn Fn(Progress) + Send + Sync>;

/// A receiver of the number of outputs through which a restore has yet to follow change records, or of `None` at its end.
pub type RestoreHandler = Box<dyn Fn(Option<u64>) + Send + Sync>;

/// An open wallet. It holds its directory's lock, and saves every change before the change has an effect elsewhere,
/// so the process may end, or a future may be dropped, at any time.
pub struct Wallet {
    account: Account,
    storage: Storage,
    /// The current session. It must get no request while `session_state` is `Closed`.
    banks: Banks,
    session_state: SessionState,
    clock_check: Option<ClockCheck>,
    /// The certificates that [`Self::submit_pending_payments`] has yet to return.
    settled_payments: BTreeMap<PaymentId, SettledPayment>,
    /// The status with which the round began, and the time of its arrival, until its payments are assembled.
    round_status: Option<(LedgerStatus, Instant)>,
    /// The anchor of the latest attempts.
    last_anchor: Option<Anchor>,
    /// The payments of the latest call of [`Self::pay`] or [`Self::pay_batch`], whose receipts then need no request.
    recent_payments: BTreeMap<PaymentId, SettledPayment>,
    proving_key: Option<Arc<ProvingKey>>,
    prover: Prover,
    /// The circuits that `prover` has.
    circuit_hashes: Vec<Digest>,
    delivers_receipts: bool,
    allows_linking: bool,
    /// False for a monitor, which spends nothing.
    needs_paths: bool,
    progress_handler: ProgressHandler,
    restore_handler: RestoreHandler,
}

impl Deref for Wallet {
    type Target = Account;

    fn deref(&self) -> &Account {
        &self.account
    }
}

impl Wallet {
    /// Creates a wallet for a new `mnemonic` in `directory`, without contacting a bank.
    ///
    /// A restore must be told `home_bank`, unless `mnemonic` comes from [`crate::generate_mnemonic_for_bank`].
    pub fn create(
        directory: &Path,
        passphrase: &str,
        network: &NetworkFile,
        settings: &ConnectionSettings,
        mnemonic: &Mnemonic,
        home_bank: BankId,
    ) -> Result<Self> {
        Self::create_files(directory, passphrase, settings, create_account(network, mnemonic, home_bank)?)
    }

    /// Creates a wallet for a `mnemonic` that has been used before. [`Self::sync`] then recovers its notes and history.
    pub fn restore(
        directory: &Path,
        passphrase: &str,
        network: &NetworkFile,
        settings: &ConnectionSettings,
        mnemonic: &Mnemonic,
        home_bank: BankId,
    ) -> Result<Self> {
        let mut account = create_account(network, mnemonic, home_bank)?;
        account.watch_unknown_requests();
        account.state.restored_note_count = u64::MAX;
        Self::create_files(directory, passphrase, settings, account)
    }

    /// Opens the wallet in `directory`, waiting up to ten seconds for another process to close it.
    pub fn open(directory: &Path, passphrase: &str) -> Result<Self> {
        let (storage, content) = std::thread::scope(|scope| {
            // This takes about as long as deriving the file's key, and would otherwise delay the first handshake.
            scope.spawn(seed_tls_generator);
            Storage::open(directory, passphrase)
        })?;
        let account = Account::new(files::read_json(&directory.join(NETWORK_FILE_NAME))?, content)?;
        let settings = files::read_json(&directory.join(SETTINGS_FILE_NAME))?;
        let banks = Banks::new(account.network.clone(), settings)?;
        Ok(Self::from_parts(account, storage, banks))
    }

    /// Returns the committees that the wallet has verified, which include that of every certificate it has returned.
    pub fn get_committees(&self) -> CommitteeChain {
        self.banks.get_committees()
    }

    /// Closes the wallet, and keeps what it knows.
    pub fn into_account(self) -> Account {
        self.account
    }

    /// Deletes the wallet file, so that the directory can take another wallet. Only the seed phrase restores this one.
    pub fn delete_file(self) -> Result<()> {
        self.storage.delete_file()
    }

    /// Sets the function that receives the progress of long operations.
    pub fn set_progress_handler(&mut self, handler: ProgressHandler) {
        self.progress_handler = handler;
    }

    /// Sets the function that is told about each step of a restore, which any sync or payment can start.
    pub fn set_restore_handler(&mut self, handler: RestoreHandler) {
        self.restore_handler = handler;
    }

    /// Sets the function that is told about slow requests.
    pub fn set_delay_handler(&mut self, handler: DelayHandler) {
        self.banks.delay_handler = handler;
    }

    /// Declares that the caller sends each payee its receipt, which allows paying a bare address on a ledger of any size.
    pub fn set_receipt_delivery(&mut self, delivers_receipts: bool) {
        self.delivers_receipts = delivers_receipts;
    }

    /// Allows the withdrawals that would fail with [`WalletError::LinkableWithdrawal`](crate::WalletError::LinkableWithdrawal).
    pub fn set_withdrawal_linking(&mut self, allows_linking: bool) {
        self.allows_linking = allows_linking;
    }

    /// Replaces [`septet_proof::prove`] with another implementation.
    pub fn set_prover(&mut self, prover: Prover) {
        self.prover = prover;
    }

    /// Declares the circuits of the function given to [`Self::set_prover`], if they are not [`Circuit::FIRST`] alone.
    pub fn set_circuit_hashes(&mut self, circuit_hashes: Vec<Digest>) {
        self.circuit_hashes = circuit_hashes;
    }

    fn from_parts(account: Account, storage: Storage, banks: Banks) -> Self {
        let prover: Prover = |key, inputs, witness| septet_proof::prove(key, inputs, witness, &mut rand::rng());
        banks.add_position(account.state.position);
        Self {
            account,
            storage,
            banks,
            session_state: SessionState::Closed,
            clock_check: None,
            settled_payments: BTreeMap::new(),
            round_status: None,
            last_anchor: None,
            recent_payments: BTreeMap::new(),
            proving_key: None,
            prover,
            circuit_hashes: [Circuit::FIRST.hash].into(),
            delivers_receipts: false,
            allows_linking: false,
            needs_paths: true,
            progress_handler: Box::new(drop),
            restore_handler: Box::new(drop),
        }
    }

    fn create_files(
        directory: &Path,
        passphrase: &str,
        settings: &ConnectionSettings,
        account: Account,
    ) -> Result<Self> {
        let banks = Banks::new(account.network.clone(), settings.clone())?;
        let mut wallet = Self::from_parts(account, Storage::create(directory, passphrase)?, banks);
        files::write_json(&directory.join(NETWORK_FILE_NAME), &*wallet.network)?;
        files::write_json(&directory.join(SETTINGS_FILE_NAME), settings)?;
        wallet.save_state()?;
        Ok(wallet)
    }

    fn save_state(&mut self) -> Result<()> {
        self.account.state.position = self.banks.get_position();
        self.storage.save_committees(&self.get_committees())?;
        self.storage.save(&(&self.identity, &self.state))
    }

    fn report_progress(&self, activity: &'static str, completed: u64, total: u64) {
        (self.progress_handler)(Progress { activity, completed, total });
    }
}

fn create_account(network: &NetworkFile, mnemonic: &Mnemonic, home_bank: BankId) -> Result<Account> {
    let identity = Identity {
        seed_phrase: mnemonic.to_string(),
        seed: mnemonic.to_seed(""),
        ledger_id: network.genesis.get_ledger_id(),
        home_bank,
    };
    Account::new(network.clone(), (identity, State { watches: [(Watch::Account, 0)].into(), ..State::default() }))
}
