//! The content of `bank.toml`.

use crate::ArchiveConfig;
use anyhow::{Result, ensure};
use septet_address::PeerAddress;
use septet_crypto::{Amount, BANK_COUNT, BankId};
use septet_ledger::{CommitteeEpoch, Endpoints, Role};
use serde::{Deserialize, Serialize};
use std::{net::SocketAddr, num::NonZeroUsize, path::PathBuf};

/// Most workers of one bank.
pub const MAX_WORKER_COUNT: usize = 32;

/// A certificate chain and its private key, as PEM files. Relative paths start at the bank's directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// The chain, leaf first.
    pub certificate: PathBuf,
    /// The leaf's private key.
    pub private_key: PathBuf,
}

/// Settings of the validator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorConfig {
    /// The socket for bank processes.
    pub listen: SocketAddr,
    /// The socket for `/metrics`, `/health` and `/ready`.
    pub metrics_listen: SocketAddr,
    /// Number of threads for computation. The default is one per core.
    pub thread_count: Option<NonZeroUsize>,
}

/// Settings of one worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WorkerConfig {
    /// The socket for bank processes.
    pub listen: SocketAddr,
    /// The socket of the wallet API.
    pub wallet_listen: SocketAddr,
    /// The socket for `/metrics`, `/health` and `/ready`.
    pub metrics_listen: SocketAddr,
    /// Number of threads for computation. The default is one per core.
    pub thread_count: Option<NonZeroUsize>,
    /// Memory for the recent ledger data from which wallets are answered, in MiB. The default is 1,024.
    pub read_cache_mib: Option<NonZeroUsize>,
    /// The wallet API's certificate.
    pub tls: Option<TlsConfig>,
}

/// Settings of the custodian, which are those of the validator.
pub type CustodianConfig = ValidatorConfig;

/// Settings of the console.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConsoleConfig {
    /// The socket for bank processes.
    pub listen: SocketAddr,
    /// The socket of the web application and the operator API.
    pub web_listen: SocketAddr,
    /// The socket for `/metrics`, `/health` and `/ready`.
    pub metrics_listen: SocketAddr,
    /// Number of threads for computation. The default is one per core.
    pub thread_count: Option<NonZeroUsize>,
    /// The sum, in minor units, that each maker may deposit and pay out per UTC day without a checker. The default is 0.
    pub maker_daily_limit: Option<Amount>,
    /// Whether each new payout goes into a pain.001 file. By default, the officer who records it is told to pay.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub pays_by_file: bool,
    /// The web application's certificate.
    pub tls: Option<TlsConfig>,
}

/// The addresses at which a bank's processes accept connections from other processes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BankAddresses {
    /// The bank that listens.
    pub bank: BankId,
    /// Its validator.
    pub validator: PeerAddress,
    /// Its workers, by worker index.
    pub workers: Vec<PeerAddress>,
    /// Its custodian.
    pub custodian: PeerAddress,
    /// Its console.
    pub console: PeerAddress,
    /// The addresses of another bank yield to those that a resolution publishes for a later epoch than this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub committee_epoch: Option<CommitteeEpoch>,
}

impl BankAddresses {
    /// Parses the addresses that a resolution has published for `bank` from `committee_epoch` on.
    pub fn from_endpoints(bank: BankId, endpoints: &Endpoints, committee_epoch: CommitteeEpoch) -> Result<Self> {
        Ok(Self {
            bank,
            validator: endpoints.validator.parse()?,
            workers: endpoints.workers.iter().map(|address| address.parse()).collect::<Result<_, _>>()?,
            custodian: endpoints.custodian.parse()?,
            console: endpoints.console.parse()?,
            committee_epoch: Some(committee_epoch),
        })
    }
}

/// One bank's settings, which all of its machines share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BankConfig {
    /// Always [`BankConfig::FORMAT_VERSION`].
    pub format_version: u8,
    /// This bank.
    pub bank: BankId,
    /// Settings of the validator.
    pub validator: ValidatorConfig,
    /// Settings of the validator's archive.
    #[serde(default)]
    pub archive: ArchiveConfig,
    /// Settings of the workers, by worker index.
    #[serde(rename = "worker")]
    pub workers: Vec<WorkerConfig>,
    /// Settings of the custodian.
    pub custodian: CustodianConfig,
    /// Settings of the console.
    pub console: ConsoleConfig,
    /// Where this bank reaches all seven banks, itself included. Empty until the bank joins a consortium.
    #[serde(rename = "member", default, skip_serializing_if = "Vec::is_empty")]
    pub members: Vec<BankAddresses>,
}

impl BankConfig {
    /// The version of the file's format.
    pub const FORMAT_VERSION: u8 = 1;

    /// Returns where this bank reaches the processes of `bank`.
    pub fn get_addresses(&self, bank: BankId) -> &BankAddresses {
        &self.members[bank.to_index()]
    }

    /// Lists the bank's processes as (role, worker index). The index is 0 for other roles.
    pub fn list_processes(&self) -> Vec<(Role, usize)> {
        let get_process_count = |role| if role == Role::Worker { self.workers.len() } else { 1 };
        Role::ALL.into_iter().flat_map(|role| (0..get_process_count(role)).map(move |index| (role, index))).collect()
    }

    /// Returns the metrics socket of a process.
    pub fn get_metrics_address(&self, role: Role, worker_index: usize) -> SocketAddr {
        match role {
            Role::Validator => self.validator.metrics_listen,
            Role::Worker => self.workers[worker_index].metrics_listen,
            Role::Custodian => self.custodian.metrics_listen,
            Role::Console => self.console.metrics_listen,
        }
    }

    /// Returns the TLS files of a process, if it has any.
    pub fn get_tls_config(&self, role: Role, worker_index: usize) -> Option<&TlsConfig> {
        match role {
            Role::Worker => self.workers[worker_index].tls.as_ref(),
            Role::Console => self.console.tls.as_ref(),
            Role::Validator | Role::Custodian => None,
        }
    }

    /// Returns the number of threads that a process uses for computation.
    pub fn get_thread_count(&self, role: Role, worker_index: usize) -> usize {
        let configured = match role {
            Role::Validator => self.validator.thread_count,
            Role::Worker => self.workers[worker_index].thread_count,
            Role::Custodian => self.custodian.thread_count,
            Role::Console => self.console.thread_count,
        };
        configured.or(std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get)
    }

    /// Gives every process `thread_count` threads for computation.
    pub fn set_thread_count(&mut self, thread_count: NonZeroUsize) {
        self.validator.thread_count = Some(thread_count);
        self.custodian.thread_count = Some(thread_count);
        self.console.thread_count = Some(thread_count);
        self.workers.iter_mut().for_each(|worker| worker.thread_count = Some(thread_count));
    }

    /// Checks the settings of a bank that has joined a consortium.
    pub(crate) fn validate(&self, is_test_network: bool) -> Result<()> {
        let version = self.format_version;
        ensure!(version == Self::FORMAT_VERSION, "format_version is {version}, expected {}", Self::FORMAT_VERSION);
        self.archive.validate()?;
        let listed: Vec<u8> = self.members.iter().map(|member| member.bank.get()).collect();
        let is_complete = listed == BankId::ALL.map(BankId::get);
        ensure!(is_complete, "the [[member]] tables list banks {listed:?}, expected 1 to {BANK_COUNT} in order");
        for BankAddresses { bank, workers, .. } in &self.members {
            let count = workers.len();
            let is_valid = (1..=MAX_WORKER_COUNT).contains(&count);
            ensure!(is_valid, "member {bank} has {count} workers, expected 1 to {MAX_WORKER_COUNT}");
        }
        let (table_count, address_count) = (self.workers.len(), self.get_addresses(self.bank).workers.len());
        ensure!(
            table_count == address_count,
            "there are {table_count} [[worker]] tables, but this bank's [[member]] table lists {address_count} workers"
        );
        let wallet_listeners = self.workers.iter().map(|worker| ("wallet_listen", worker.wallet_listen, &worker.tls));
        for (key, address, tls) in wallet_listeners.chain([("web_listen", self.console.web_listen, &self.console.tls)])
        {
            let is_protected = tls.is_some() || address.ip().is_loopback() || is_test_network;
            ensure!(is_protected, "{key} is {address}, which is not a loopback address, so its table needs tls");
        }
        Ok(())
    }
}
