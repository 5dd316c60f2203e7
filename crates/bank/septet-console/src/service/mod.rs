//! The console's logic. Every method that takes an [`Officer`] checks the officer's permission itself.

mod anchors;
mod approval_notes;
mod audit_log;
mod current_ledger;
mod customers;
mod deposit_references;
mod deposits;
mod failures;
mod former_operator;
mod health;
mod identity_escrow;
mod jobs;
mod lost_blocks;
mod officers;
mod open_payouts;
mod operations;
pub(crate) mod orders;
mod payout_notes;
mod payouts;
mod permissions;
pub(crate) mod provisioning;
mod receipts;
mod reconciliation;
mod registration;
mod rejections;
mod request_states;
mod restored_access;
pub(crate) mod results;
mod returns;
mod revocations;
mod rule_version;
mod sign_in;
mod sign_in_limiter;
pub(crate) mod tokens;
pub(crate) mod totp;
mod transfers;

use std::{
    collections::{BTreeMap, VecDeque},
    fmt::Display,
    sync::Arc,
    time::Duration,
};

use commonware_runtime::{Spawner as _, Supervisor as _};
pub(crate) use deposit_references::CONFIRMATION_ADVICE;
pub(crate) use former_operator::FORMER_OPERATOR;
use parking_lot::Mutex;
pub(crate) use permissions::{Officer, Permission};
pub(crate) use returns::UNPAID_CONFIRMATION_ADVICE;
use septet_config::BankDirectory;
use septet_crypto::{BANK_COUNT, BankId, Digest, PublicKey, SigningKey};
pub use septet_evidence::is_control_character;
use septet_ledger::{
    Genesis, OutdatedRulesError, Role,
    view::{GetStatus, LedgerStatus, TypedQuery},
};
use septet_link::{Client, TokioContext};
use septet_messages::{
    console::ConsoleProtocol, custodian::CustodianProtocol, validator::ValidatorClient, worker::WorkerPool,
};
use tokio::sync::Notify;

use crate::{ConsoleError, ErrorCode, Result, error::require, storage::Storage};

const QUERY_TIMEOUT: Duration = Duration::from_secs(30);

/// The state of one bank's console.
pub(crate) struct Console {
    pub bank: BankId,
    pub genesis: Genesis,
    pub directory: BankDirectory,
    /// Set once the database agrees with the ledger.
    pub reconciliation: tokio::sync::SetOnce<()>,
    outdated_rules: Mutex<Option<OutdatedRulesError>>,
    context: TokioContext,
    console_key: SigningKey,
    /// Distinguishes this process's signatures on the ledger from those of another console of the bank.
    signature_salt: [u8; 32],
    /// The hashes of the newest submitted operations, which a replaced approval key can no longer sign again.
    submitted_hashes: Mutex<VecDeque<Digest>>,
    storage: Storage,
    validators: [ValidatorClient; BANK_COUNT],
    custodians: [Client<CustodianProtocol>; BANK_COUNT],
    workers: WorkerPool,
    peers: BTreeMap<BankId, Client<ConsoleProtocol>>,
    /// The banks' approval keys in the newest checkpoint that this console has seen.
    approval_keys: Mutex<Option<[PublicKey; BANK_COUNT]>>,
    /// For each bank, wakes the consoles that wait for its statements.
    feeds_extended: [Notify; BANK_COUNT],
    /// Held while the console reads its bank's actions from the ledger.
    own_actions_lock: tokio::sync::Mutex<()>,
    orders: orders::OrderState,
    jobs: jobs::JobTable,
    anchors: anchors::AnchorState,
    receipts: receipts::ReceiptState,
    sign_in_limiter: sign_in_limiter::SignInLimiter,
    recent_views: audit_log::RecentViews,
    checkpoint_samples: health::CheckpointSamples,
    results: results::ResultState,
}

impl Console {
    /// Opens the storage and starts connecting to the other processes.
    pub fn open(context: TokioContext, directory: &BankDirectory) -> anyhow::Result<Self> {
        let (own_bank, genesis) = (directory.get_bank(), directory.genesis.clone());
        let key = directory.read_signing_key(Role::Console)?;
        let committee = directory.get_committee();
        let members = BankId::ALL.map(|bank| (directory.config.get_addresses(bank), committee.get_bank(bank)));
        let (own_addresses, own_keys) = members[own_bank.to_index()];
        let peers = members.iter().filter(|(_, keys)| keys.bank != own_bank).map(|(addresses, keys)| {
            (keys.bank, Client::new(context.child("peer"), key.clone(), addresses.console, keys.console_key))
        });
        Ok(Self {
            storage: Storage::open(directory)?,
            validators: septet_process::connect_validators(&context, directory, &key),
            custodians: members.map(|(addresses, keys)| {
                Client::new(context.child("custodian"), key.clone(), addresses.custodian, keys.custodian_key)
            }),
            workers: WorkerPool::new(
                context.child("workers"),
                key.clone(),
                &own_addresses.workers,
                own_keys.worker_key,
            ),
            peers: peers.collect(),
            approval_keys: Mutex::default(),
            feeds_extended: Default::default(),
            own_actions_lock: Default::default(),
            orders: Default::default(),
            jobs: Default::default(),
            reconciliation: Default::default(),
            outdated_rules: Mutex::default(),
            anchors: Default::default(),
            receipts: Default::default(),
            sign_in_limiter: Default::default(),
            recent_views: Default::default(),
            checkpoint_samples: Default::default(),
            results: Default::default(),
            bank: own_bank,
            directory: directory.clone(),
            console_key: key,
            signature_salt: rand::random(),
            submitted_hashes: Mutex::default(),
            genesis,
            context,
        })
    }

    /// Starts following the ledger and the other consoles, and resumes the jobs that a restart interrupted.
    pub fn start_background_tasks(self: &Arc<Self>, anchor_delay: Duration) -> Result<()> {
        self.spawn_task(self.clone().follow_ledger());
        self.spawn_task(self.clone().sample_checkpoints());
        self.spawn_task(self.clone().export_order_metrics());
        failures::register_metrics();
        let console = Arc::downgrade(self);
        septet_config::set_readiness_check("approval_key", move || {
            Some(console.upgrade()?.read_approval_key().err()?.message)
        });
        self.follow_feeds();
        self.spawn_task(self.clone().run_anchor_loop(anchor_delay));
        self.spawn_task(self.clone().follow_revocations());
        self.spawn_task(self.clone().follow_token_times());
        self.spawn_task(self.clone().run_receipt_loop());
        self.reset_missing_results()?;
        self.resume_jobs()
    }

    /// Runs `task` until the process stops. The runtime ends it before the timers, which would panic in a later poll.
    fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.context.child("task").spawn(|_| task);
    }

    pub fn get_bank_name(&self, bank: BankId) -> &str {
        &self.directory.get_committee().get_bank(bank).name
    }

    fn get_validator(&self) -> &ValidatorClient {
        &self.validators[self.bank.to_index()]
    }

    async fn query_ledger<Q: TypedQuery>(&self, query: Q) -> Result<Q::Output> {
        self.get_validator().run_query(query, QUERY_TIMEOUT).await.map_err(to_ledger_error)
    }

    async fn query_status(&self) -> Result<LedgerStatus> {
        self.query_ledger(GetStatus).await
    }

    fn get_approval_key(&self, bank: BankId) -> Option<PublicKey> {
        Some(self.approval_keys.lock().as_ref()?[bank.to_index()])
    }

    /// Reads the approval key for each use, so that a replaced key needs no restart.
    fn read_approval_key(&self) -> Result<SigningKey> {
        let key = self.directory.secrets.read_approval_key()?;
        let is_current = self.get_approval_key(self.bank) == Some(key.get_public_key());
        require!(is_current, Conflict, "the bank's approval key file does not match its approval key on the ledger");
        Ok(key)
    }
}

fn to_ledger_error(error: impl Display) -> ConsoleError {
    ErrorCode::Unavailable.with_message(format_args!("this bank's ledger is unavailable: {error:#}"))
}

/// Returns `text` with its white space collapsed, or an error if it is empty, longer than `max_bytes`, or has
/// characters that control a terminal or reorder displayed text.
fn normalize_text(field: &str, text: &str, max_bytes: usize) -> Result<String> {
    let text = text.trim();
    require!(!text.is_empty(), InvalidInput, "{field} is empty");
    require!(text.len() <= max_bytes, InvalidInput, "{field} has {} bytes, and the limit is {max_bytes}", text.len());
    let text = text.split_whitespace().collect::<Vec<_>>().join(" ");
    require!(!text.contains(is_control_character), InvalidInput, "{field} contains a control character");
    Ok(text)
}
