//! `septet directory`: the relays, the mailbox hosts and the gateway keys that the ledger certifies.

use super::{bank::DirectoryOption, block_on};
use crate::output::Output;
use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use futures::future::join_all;
use septet_api::{ApiClient, ClientOptions};
use septet_config::{BankDirectory, SecretStore, files};
use septet_crypto::{BankId, MAX_FAULTY_BANKS, QUORUM, hash_value};
use septet_ledger::{BankEntry, DirectoryEntry, KeySchedule, NetworkFile, ServiceDirectory, VerifiedDirectory};
use septet_oblivious::{Discovery, KeyFile, fetch_directory, get_time_ms};
use serde_json::json;
use std::path::{Path, PathBuf};

#[derive(Subcommand)]
pub enum DirectoryCommand {
    /// Ask the banks for the newest directory, and print it. The banks see this machine's address
    Show(NetworkOption),
    /// Write the newest directory to a network.json, for new wallets
    Export(NetworkOption),
    /// Generate this bank's gateway keys unless they exist, and write its entry. Run it on a worker's machine
    BankEntry(DirectoryOption),
}

#[derive(Args)]
pub struct NetworkOption {
    /// The ledger's network.json
    #[arg(long, env = "SEPTET_NETWORK", value_name = "FILE")]
    network: PathBuf,
}

/// The differences of a proposed directory from the ledger's.
#[derive(Args)]
pub struct DirectoryChanges {
    #[command(flatten)]
    network: NetworkOption,
    /// The entry file of a bank, a relay or a host. It replaces the entry of the same bank or name
    #[arg(long = "entry", value_name = "FILE", num_args = 1.., required_unless_present = "removed_names")]
    entry_paths: Vec<PathBuf>,
    /// The name of a relay or a host to remove
    #[arg(long = "remove", value_name = "NAME", num_args = 1..)]
    removed_names: Vec<String>,
}

impl NetworkOption {
    /// Returns the network file with the newest committee and directory of which any bank knows.
    fn fetch_network(&self) -> Result<(NetworkFile, Option<VerifiedDirectory>)> {
        let mut network: NetworkFile = files::read_json(&self.network)?;
        let mut committees = network.verify_committees()?;
        let ask_bank = async |bank: BankId| {
            let root_certificates = network.tls_certificates[bank.to_index()].clone().map(String::into_bytes);
            let options = ClientOptions { allow_direct_connection: true, root_certificates, ..Default::default() };
            let client = ApiClient::new(network.wallet_urls[bank.to_index()].first().context("no URL")?, &options)?;
            anyhow::Ok(fetch_directory(committees.clone(), &client).await?)
        };
        let mut answers = Vec::new();
        block_on(async {
            answers.extend(join_all(BankId::ALL.map(ask_bank)).await.into_iter().flatten());
            Ok(())
        })?;
        let count = answers.len();
        ensure!(
            count >= QUORUM - MAX_FAULTY_BANKS,
            "{count} banks answer, expected at least 3; is the network running?"
        );
        answers.iter().try_for_each(|(chain, _)| committees.extend(chain.get_links().iter().cloned()).map(drop))?;
        network.apply_changes(&committees)?;
        let known = network.verify_directory(&committees)?;
        let proofs =
            answers.into_iter().filter_map(|(_, proof)| Discovery::from_proof(committees.clone(), proof?).ok());
        let directories = known.into_iter().chain(proofs.map(|discovery| discovery.get_directory().clone()));
        let newest = directories.max_by_key(|directory| directory.version);
        network.directory = newest.as_ref().map(|directory| directory.get_proof().clone());
        Ok((network, newest))
    }
}

impl DirectoryChanges {
    /// Returns the next version of the directory of the ledger of `bank`.
    pub fn create_directory(&self, bank: &BankDirectory) -> Result<ServiceDirectory> {
        let (network, current) = self.network.fetch_network()?;
        ensure!(network.genesis == bank.genesis, "{} is of another ledger", self.network.network.display());
        let mut entries = Vec::from_iter(current.iter().flat_map(|directory| directory.list_entries()));
        for name in &self.removed_names {
            let count = entries.extract_if(.., |entry| entry.get_name() == Some(name)).count();
            ensure!(count > 0, "--remove is {name:?}, but the directory has no relay or host with this name");
        }
        let added = read_entries(&self.entry_paths)?;
        entries.retain(|entry| added.iter().all(|other| identify_entry(other) != identify_entry(entry)));
        let version = current.map_or(0, |directory| directory.version).checked_add(1).context("no version is left")?;
        Ok(ServiceDirectory::from_entries(version, entries.into_iter().chain(added))?)
    }
}

pub fn read_entries(paths: &[PathBuf]) -> Result<Vec<DirectoryEntry>> {
    paths.iter().map(|path| files::read_json(path)).collect()
}

fn identify_entry(entry: &DirectoryEntry) -> String {
    match entry {
        DirectoryEntry::Bank(BankEntry { bank, .. }) => format!("bank {bank}"),
        DirectoryEntry::Relay(relay) => format!("relay {}", relay.name),
        DirectoryEntry::Host(host) => format!("host {}", host.name),
    }
}

/// Returns the entry with a fingerprint that its operator and the approvers can compare.
pub fn describe_entry(entry: &DirectoryEntry) -> String {
    let describe_keys = |schedule: &KeySchedule| {
        let last_day = u64::from(schedule.first_day) + u64::from(schedule.key_count.saturating_sub(1));
        format!("daily keys until {:.10}", septet_evidence::format_time(last_day * septet_ledger::KEY_PERIOD_MS))
    };
    let details = match entry {
        DirectoryEntry::Bank(bank) => describe_keys(&bank.key_schedule),
        DirectoryEntry::Relay(relay) => format!("{:?}", relay.url),
        DirectoryEntry::Host(host) => format!("{:?}, {}", host.url, describe_keys(&host.key_schedule)),
    };
    let fingerprint = hash_value("septet/directory-entry/v1", entry);
    format!("{:<16} fingerprint {fingerprint:.32}  {details}", identify_entry(entry).escape_debug().to_string())
}

pub fn describe_directory(directory: &ServiceDirectory) -> String {
    let lines: String = directory.list_entries().map(|entry| format!("\n  {}", describe_entry(&entry))).collect();
    format!("version {} of the service directory:{lines}", directory.version)
}

/// Refuses a directory that is invalid, or that lacks this bank's gateway keys.
pub fn check_directory(directory: &ServiceDirectory, bank: &BankDirectory) -> Result<()> {
    directory.validate()?;
    let path = bank.path.join(DirectoryEntry::FILE_NAME);
    let own_entry: DirectoryEntry = files::read_json(&path)
        .context("run `septet directory bank-entry` on a worker's machine, and copy its entry file to this one")?;
    ensure!(
        directory.list_entries().any(|entry| entry == own_entry),
        "the proposed directory lacks this bank's gateway keys of {}; have it proposed again with that file",
        path.display()
    );
    Ok(())
}

/// Generates the gateway keys of `bank` in the bank directory `path` unless they exist, and writes its entry file.
pub fn write_bank_entry(path: &Path, bank: BankId) -> Result<DirectoryEntry> {
    let key_file = KeyFile(SecretStore::new(path).get_gateway_keys_path());
    let key_schedule = key_file.create_if_absent(get_time_ms(), &mut rand::rng())?;
    let entry = DirectoryEntry::Bank(BankEntry { bank, key_schedule });
    files::write_json(&path.join(DirectoryEntry::FILE_NAME), &entry).map(|()| entry)
}

impl DirectoryCommand {
    pub fn run(self, output: Output) -> Result<()> {
        match &self {
            Self::Show(option) | Self::Export(option) => {
                let (network, directory) = option.fetch_network()?;
                let directory = directory.context("the ledger has no service directory")?;
                let verb = if let Self::Export(_) = self {
                    files::write_json(&option.network, &network).map(|()| "Exported")?
                } else {
                    "The ledger has"
                };
                output.print(&*directory, format_args!("{verb} {}", describe_directory(&directory)))
            }
            Self::BankEntry(option) => {
                let entry = write_bank_entry(&option.directory, option.open()?.get_bank())?;
                let entry_file = option.directory.join(DirectoryEntry::FILE_NAME);
                let text = format!(
                    "{}\nWrote {}. Copy secrets/worker/gateway.keys to every worker's machine, and run `septet key backup`.",
                    describe_entry(&entry),
                    entry_file.display()
                );
                output.print(&json!({ "entry": entry, "entry_file": entry_file }), text)
            }
        }
    }
}
