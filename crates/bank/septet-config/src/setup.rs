//! Creates a bank's directory and joins it to a consortium.

use crate::wallet_tls::CERTIFICATE_PATH;
use crate::{
    BankAddresses, BankConfig, BankDirectory, BankLayout, SecretStore,
    directory::{CONFIG_FILE, GENESIS_FILE, read_config},
    files,
    template::render_config,
};
use anyhow::{Result, ensure};
use rand::CryptoRng;
use septet_ledger::{BankDescriptor, Genesis};
use serde::{Deserialize, Serialize};
use std::path::Path;

/// The public file that a bank sends to the other six.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DescriptorFile {
    /// Always [`DescriptorFile::FORMAT_VERSION`].
    pub format_version: u8,
    /// The bank's name and public keys, which enter genesis.
    pub descriptor: BankDescriptor,
    /// Where other banks reach its processes.
    pub addresses: BankAddresses,
    /// Where wallets reach its workers.
    pub wallet_urls: Vec<String>,
    /// The PEM root certificate of `wallet_urls`, unless a public authority issued their certificate.
    pub tls_certificate: Option<String>,
}

impl DescriptorFile {
    /// The version of the file's format.
    pub const FORMAT_VERSION: u8 = 1;
    /// The file's name in a bank's directory.
    pub const FILE_NAME: &str = "descriptor.json";

    /// Reads and validates the file at `path`.
    pub fn read(path: &Path) -> Result<Self> {
        let file: Self = files::read_json(path)?;
        let (version, path) = (file.format_version, path.display());
        ensure!(version == Self::FORMAT_VERSION, "{path} has format_version {version}, expected 1");
        let (key_owner, address_owner) = (file.descriptor.bank, file.addresses.bank);
        ensure!(
            key_owner == address_owner,
            "{path} has keys of bank {key_owner} and addresses of bank {address_owner}"
        );
        Ok(file)
    }
}

/// Generates a bank's keys in `path`, and writes its settings and its descriptor file.
pub fn create_bank(path: &Path, name: &str, layout: BankLayout, rng: &mut impl CryptoRng) -> Result<DescriptorFile> {
    let BankLayout { config, addresses, wallet_urls, tls_certificate } = layout;
    ensure!(BankDescriptor::is_valid_name(name), "the name is {name:?}, expected 1 to 100 bytes of printable text");
    for path in [CONFIG_FILE, DescriptorFile::FILE_NAME, CERTIFICATE_PATH].map(|name| path.join(name)) {
        ensure!(
            !path.exists(),
            "{} exists, and a bank's files are never replaced; `septet key restore` restores lost keys",
            path.display()
        );
    }
    files::create_private_directory(path)?;
    let descriptor = SecretStore::new(path).generate_keys(config.bank, name, rng)?;
    let file = DescriptorFile {
        format_version: DescriptorFile::FORMAT_VERSION,
        descriptor,
        addresses,
        wallet_urls,
        tls_certificate,
    };
    files::write_public_file(&path.join(CONFIG_FILE), render_config(&config)?.as_bytes())?;
    files::write_json(&path.join(DescriptorFile::FILE_NAME), &file)?;
    Ok(file)
}

/// Stores `genesis` and the addresses of all `members` in the bank at `path`. A bank joins once.
pub fn join_consortium(path: &Path, genesis: &Genesis, members: Vec<BankAddresses>) -> Result<BankDirectory> {
    let own = DescriptorFile::read(&path.join(DescriptorFile::FILE_NAME))?.descriptor;
    ensure!(
        own == genesis.founding_banks[own.bank.to_index()],
        "genesis lists another name or other keys for bank {}",
        own.bank
    );
    store_consortium(path, genesis, members)
}

/// Like [`join_consortium`], for a new operator of a bank. `peers` are the addresses of the other six.
pub fn join_as_successor(path: &Path, genesis: &Genesis, mut peers: Vec<BankAddresses>) -> Result<BankDirectory> {
    let own = DescriptorFile::read(&path.join(DescriptorFile::FILE_NAME))?;
    let bank = own.descriptor.bank;
    ensure!(
        own.descriptor != genesis.founding_banks[bank.to_index()],
        "genesis lists these keys, so bank {bank} is a founder"
    );
    peers.retain(|peer| peer.bank != bank);
    peers.push(own.addresses);
    peers.sort_by_key(|member| member.bank);
    store_consortium(path, genesis, peers)
}

fn store_consortium(path: &Path, genesis: &Genesis, members: Vec<BankAddresses>) -> Result<BankDirectory> {
    let (config_path, config) = (path.join(CONFIG_FILE), read_config(path)?);
    ensure!(config.members.is_empty(), "{} lists members: this bank has already joined", config_path.display());
    let config = BankConfig { members, ..config };
    config.validate(genesis.test_network.is_some())?;
    files::write_json(&path.join(GENESIS_FILE), genesis)?;
    files::write_public_file(&config_path, render_config(&config)?.as_bytes())?;
    let directory = BankDirectory::open(path)?;
    files::create_private_directory(&directory.get_parameters_directory())?;
    Ok(directory)
}
