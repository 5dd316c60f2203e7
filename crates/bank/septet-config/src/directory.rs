//! The layout of a bank's directory.

use crate::{
    BankConfig, SecretStore,
    committees::{apply_published_addresses, read_committees},
    files,
};
use anyhow::{Context, Result, ensure};
use septet_crypto::{BankId, Digest};
use septet_ledger::{CommitteeChain, DirectoryProof, Genesis, NetworkFile, Role};
use std::path::{Path, PathBuf};

pub(crate) const CONFIG_FILE: &str = "bank.toml";
pub(crate) const GENESIS_FILE: &str = "genesis.json";
const NETWORK_FILE: &str = "network.json";

/// The directory of a bank that has joined a consortium, with its validated settings.
#[derive(Clone, Debug)]
pub struct BankDirectory {
    /// The directory itself.
    pub path: PathBuf,
    /// The content of `bank.toml`, with TLS paths resolved against `path`, and the addresses from `committees`.
    pub config: BankConfig,
    /// The content of `genesis.json`.
    pub genesis: Genesis,
    /// The content of `committees.bin`.
    pub committees: CommitteeChain,
    /// The secret keys.
    pub secrets: SecretStore,
}

pub(crate) fn read_config(bank_directory: &Path) -> Result<BankConfig> {
    let path = bank_directory.join(CONFIG_FILE);
    toml::from_slice(&files::read_file(&path)?).with_context(|| format!("{} is invalid", path.display()))
}

impl BankDirectory {
    /// Reads and validates the settings and the genesis in `path`.
    pub fn open(path: &Path) -> Result<Self> {
        let mut config = read_config(path)?;
        ensure!(!config.members.is_empty(), "{} has not joined a consortium; run `septet bank join`", path.display());
        let genesis: Genesis = files::read_json(&path.join(GENESIS_FILE))?;
        let validation = config.validate(genesis.test_network.is_some());
        validation.with_context(|| format!("{} is invalid", path.join(CONFIG_FILE).display()))?;
        let worker_settings = config.workers.iter_mut().map(|worker| &mut worker.tls);
        for tls in worker_settings.chain([&mut config.console.tls]).flatten() {
            tls.certificate = path.join(&tls.certificate);
            tls.private_key = path.join(&tls.private_key);
        }
        let committees = read_committees(path, &genesis)?;
        apply_published_addresses(&mut config, &committees);
        Ok(Self { path: path.to_owned(), config, genesis, committees, secrets: SecretStore::new(path) })
    }

    /// Returns this bank's number.
    pub fn get_bank(&self) -> BankId {
        self.config.bank
    }

    /// Returns the directory of everything that the other banks can replace.
    pub fn get_data_root(&self) -> PathBuf {
        self.path.join("data")
    }

    /// Returns the directory in which a process keeps its state. `worker_index` is ignored for other roles.
    ///
    /// The console's directory is outside [`Self::get_data_root`], since only this bank has its records.
    pub fn get_data_directory(&self, role: Role, worker_index: usize) -> PathBuf {
        match role {
            Role::Console => self.path.join("console"),
            Role::Worker => self.get_data_root().join(format!("worker-{worker_index}")),
            Role::Validator | Role::Custodian => self.get_data_root().join(role.to_string()),
        }
    }

    /// Reads the service directory of which the genesis has only the hash. The result is unverified.
    pub fn read_first_service_directory(&self) -> Result<DirectoryProof> {
        let path = self.path.join(NETWORK_FILE);
        let proof = files::read_json::<NetworkFile>(&path)?.directory;
        proof.with_context(|| format!("{} has no service directory", path.display()))
    }

    /// Keeps `network` for [`Self::read_first_service_directory`].
    pub fn write_network_file(&self, network: &NetworkFile) -> Result<()> {
        files::write_json(&self.path.join(NETWORK_FILE), network)
    }

    /// Returns the directory of proving keys.
    pub fn get_parameters_directory(&self) -> PathBuf {
        self.path.join("parameters")
    }

    /// Returns the file of the proving key with `hash`.
    pub fn get_proving_key_path(&self, hash: &Digest) -> PathBuf {
        self.get_parameters_directory().join(format!("{hash}.proving-key"))
    }
}
