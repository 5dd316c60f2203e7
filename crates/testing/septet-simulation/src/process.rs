//! Runs one production process in a simulated environment.

use std::{
    net::SocketAddr,
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;
use septet_crypto::{BANK_COUNT, BankId};
use septet_custodian::{self as custodian, CustodianSettings};
use septet_fixtures::{derive_decryption_key, derive_link_key};
use septet_ledger::{CommitteeChain, Role};
use septet_link::PeerAddress;
use septet_store::{Disk, StoreOptions};
use septet_validator::{self as validator, ArchiveSettings, Hooks, ValidatorConfig};
use septet_worker::{Worker, WorkerConfig};

use crate::environment::SimulatedContext;

/// One process of one bank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProcessId {
    /// The validator of a bank.
    Validator(BankId),
    /// A second validator with the same key and address.
    DuplicateValidator(BankId),
    /// The custodian of a bank.
    Custodian(BankId),
    /// A worker of a bank, with its index.
    Worker(BankId, u8),
}

/// Holds the worker of a process once it has started.
pub type WorkerSlot = Arc<OnceLock<Arc<Worker<SimulatedContext>>>>;

/// What only a validator's process uses.
pub(crate) struct ValidatorInputs {
    pub ledger_disk: Arc<dyn Disk>,
    pub archive: Option<ArchiveSettings>,
    pub hooks: Arc<dyn Hooks>,
    pub handovers: tokio::sync::mpsc::Receiver<validator::Handover>,
}

impl ProcessId {
    /// Returns the workers of `bank`. Banks 1 and 2 have two, and the others one.
    pub fn list_workers(bank: BankId) -> impl Iterator<Item = Self> {
        (0..if bank.get() <= 2 { 2 } else { 1 }).map(move |index| Self::Worker(bank, index))
    }

    /// Returns all processes of `banks`.
    pub fn list_processes(banks: &[BankId]) -> Vec<Self> {
        banks
            .iter()
            .flat_map(|&bank| Self::list_workers(bank).chain([Self::Validator(bank), Self::Custodian(bank)]))
            .collect()
    }

    /// Returns the bank of the process.
    pub fn get_bank(self) -> BankId {
        let (Self::Validator(bank) | Self::DuplicateValidator(bank) | Self::Custodian(bank) | Self::Worker(bank, _)) =
            self;
        bank
    }

    /// The address exists only in the simulated network.
    pub(crate) fn get_address(self) -> SocketAddr {
        let port = match self {
            Self::Validator(_) | Self::DuplicateValidator(_) => 1,
            Self::Custodian(_) => 2,
            Self::Worker(_, index) => 3 + u16::from(index),
        };
        ([127, 0, 0, self.get_bank().get()], port).into()
    }

    /// Runs the process until it fails.
    pub(crate) async fn run(
        self,
        context: SimulatedContext,
        committees: CommitteeChain,
        ValidatorInputs { ledger_disk, archive, hooks, handovers }: ValidatorInputs,
        worker_slot: WorkerSlot,
    ) -> anyhow::Result<()> {
        let (bank, listen_address) = (self.get_bank(), self.get_address());
        let validator_addresses = BankId::ALL.map(|bank| Self::Validator(bank).get_address().into());
        match self {
            Self::Validator(_) | Self::DuplicateValidator(_) => {
                let (signing_key, worker_addresses) =
                    (derive_link_key(bank, Role::Validator), list_worker_addresses(bank));
                let config = ValidatorConfig {
                    committees,
                    bank,
                    signing_key,
                    listen_address,
                    validator_addresses,
                    worker_addresses,
                    archive,
                    hooks,
                };
                match validator::start_with_handovers(
                    context,
                    config,
                    ledger_disk,
                    StoreOptions::deterministic(),
                    handovers,
                )
                .await? {}
            }
            Self::Worker(_, worker_index) => {
                let signing_key = derive_link_key(bank, Role::Worker);
                let worker_addresses: [_; BANK_COUNT] = BankId::ALL.map(list_worker_addresses);
                let config = WorkerConfig {
                    worker_index: worker_index.into(),
                    committees,
                    bank,
                    signing_key,
                    listen_address,
                    validator_addresses,
                    worker_addresses,
                    thread_count: 1,
                };
                let worker = Worker::open(context, config).await?;
                match worker_slot.get_or_init(|| worker).run().await? {}
            }
            Self::Custodian(_) => {
                let settings = CustodianSettings {
                    committees,
                    bank,
                    signing_key: derive_link_key(bank, Role::Custodian),
                    listen_address,
                    validator_address: validator_addresses[bank.to_index()],
                    worker_addresses: list_worker_addresses(bank),
                    thread_count: 1,
                };
                custodian::start(context, settings, Arc::new(Mutex::new(vec![derive_decryption_key(bank)])), |_| {})
                    .await
            }
        }
    }
}

pub fn list_worker_addresses(bank: BankId) -> Vec<PeerAddress> {
    ProcessId::list_workers(bank).map(|worker| worker.get_address().into()).collect()
}
