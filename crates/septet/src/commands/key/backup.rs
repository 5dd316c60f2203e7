//! `septet key backup` and `septet key restore`.

use super::damage::{find_damaged_approval_key, find_damaged_decryption_key};
use crate::commands::bank::DirectoryOption;
use crate::{output::Output, passphrase::PassphraseSource};
use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use clap::Args;
use septet_config::{BankDirectory, DescriptorFile, SecretName, SecretStore, files};
use septet_crypto::{PassphraseKey, SealedBytes, SigningKey, decode, encode};
use septet_escrow::{DecryptionKey, EncryptionKey, ResultSecretKey};
use septet_ledger::{Member, Role};
use septet_oblivious::GatewaySecret;
use std::path::{Path, PathBuf};
use zeroize::{ZeroizeOnDrop, Zeroizing};

const FILE_HEADER: &[u8] = b"septet-key-backup-v1\n";
const SEALING_DOMAIN: &str = "septet/key-backup/v1";
const PASSPHRASE_VARIABLE: &str = "SEPTET_BACKUP_PASSPHRASE";
const MAX_FILE_BYTES: usize = 1 << 20;
/// A stolen backup can be attacked offline.
const MIN_PASSPHRASE_LENGTH: usize = 12;

/// The file `secrets/<role_name>/<file_name>`: a seed, a TLS private key or gateway keys.
#[derive(BorshSerialize, BorshDeserialize, ZeroizeOnDrop)]
struct SavedKey {
    role_name: String,
    file_name: String,
    content: Vec<u8>,
}

impl SavedKey {
    fn find_location(&self, secrets: &SecretStore) -> Result<(Role, PathBuf)> {
        let is_plain_name = Path::new(&self.file_name).file_name() == Some(self.file_name.as_ref());
        let role = self.role_name.parse().ok().filter(|_| is_plain_name);
        let role =
            role.with_context(|| format!("{}/{} is not the name of a key file", self.role_name, self.file_name))?;
        Ok((role, secrets.get_role_directory(role).join(&self.file_name)))
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Backup(Vec<SavedKey>);

impl Backup {
    fn collect_keys(secrets: &SecretStore) -> Result<Self> {
        let mut keys = Vec::new();
        for role in Role::ALL.into_iter().filter(|role| secrets.get_role_directory(*role).exists()) {
            for path in SecretStore::list_key_files(&secrets.get_role_directory(role))? {
                let file_name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
                let saved = SavedKey { role_name: role.to_string(), file_name, content: files::read_file(&path)? };
                let is_seed = ["signing", "approval", "decryption", "result", "hashing", "anchor"]
                    .iter()
                    .any(|name| saved.file_name.starts_with(name));
                ensure!(!is_seed || SecretStore::decode_seed(&saved.content).is_some(), describe_damage(&path));
                let is_gateway_file = path == secrets.get_gateway_keys_path();
                ensure!(!is_gateway_file || GatewaySecret::from_bytes(&saved.content).is_ok(), describe_damage(&path));
                if saved.file_name == "wallet-api.key" {
                    septet_http::check_private_key(&path).with_context(|| describe_damage(&path))?;
                }
                keys.push(saved);
            }
        }
        Ok(Self(keys))
    }

    /// Removes all decryption keys but the newest, which a resharing is to make useless, and returns their paths.
    fn remove_outgoing_keys(&mut self, secrets: &SecretStore) -> Result<Vec<PathBuf>> {
        if !secrets.get_role_directory(Role::Custodian).exists() {
            return Ok(Vec::new());
        }
        let paths = Vec::from_iter(secrets.list_decryption_keys()?.into_iter().rev().skip(1).map(|file| file.path));
        self.0.retain(|saved| !saved.find_location(secrets).is_ok_and(|(_, path)| paths.contains(&path)));
        Ok(paths)
    }

    pub fn read(path: &Path, passphrase: &PassphraseSource) -> Result<Self> {
        let (bytes, path) = (septet_table::read_bounded_file(path, MAX_FILE_BYTES)?, path.display());
        let sealed = bytes.strip_prefix(FILE_HEADER).and_then(|content| decode::<SealedBytes>(content).ok());
        let sealed = sealed.with_context(|| format!("{path} is not a complete key backup of format version 1"))?;
        let opened = sealed.open(SEALING_DOMAIN, &passphrase.read_passphrase(PASSPHRASE_VARIABLE)?);
        Ok(decode(&opened.with_context(|| format!("the passphrase is wrong, or {path} is damaged"))?.1)?)
    }

    pub fn contains_key(&self, encryption_key: &EncryptionKey) -> bool {
        let mut seeds = self.0.iter().filter_map(|saved| SecretStore::decode_seed(&saved.content));
        seeds.any(|seed| DecryptionKey::from_seed(&seed).get_encryption_key() == *encryption_key)
    }
}

fn describe_damage(path: &Path) -> String {
    format!(
        "{} is damaged, replaced, or newer than committees.bin; keep the earlier backups, and restore the wrong file",
        path.display()
    )
}

/// Lists the bank as each known committee has it, and as its own descriptor does, which a successor's ledger lacks.
fn list_own_members(bank: &DirectoryOption) -> Result<Vec<Member>> {
    let descriptor_path = bank.directory.join(DescriptorFile::FILE_NAME);
    let descriptor = descriptor_path.exists().then(|| DescriptorFile::read(&descriptor_path)).transpose()?;
    let mut members = Vec::from_iter(descriptor.map(|file| Member::from_founder(&file.descriptor)));
    if let Ok(directory) = bank.open() {
        let committees = directory.committees.get_committees().iter();
        members.extend(committees.map(|committee| committee.get_bank(directory.get_bank()).clone()));
    }
    Ok(members)
}

fn is_listed_key(members: &[Member], name: SecretName, content: &[u8]) -> bool {
    let Some(seed) = SecretStore::decode_seed(content) else { return false };
    members.iter().any(|member| match name {
        SecretName::Link(role) => SigningKey::from_seed(&seed).get_public_key() == *member.get_link_key(role),
        _ => ResultSecretKey::from_seed(&seed).get_public_key() == member.result_key,
    })
}

/// Compares the keys with their public halves, and returns false if that needed a validator that did not answer.
fn check_installed_keys(bank: &DirectoryOption, secrets: &SecretStore) -> Result<bool> {
    let members = list_own_members(bank)?;
    for name in Role::ALL.map(SecretName::Link).into_iter().chain([SecretName::Result]) {
        let path = secrets.get_path(name);
        if path.exists() && !members.is_empty() {
            ensure!(is_listed_key(&members, name, &Zeroizing::new(files::read_file(&path)?)), describe_damage(&path));
        }
    }
    let Ok(directory) = bank.open() else { return Ok(true) };
    let results = [find_damaged_approval_key(&directory), find_damaged_decryption_key(&directory)];
    if let Some(path) = results.iter().flatten().flatten().next() {
        bail!(describe_damage(path));
    }
    Ok(results.iter().all(Result::is_ok))
}

/// Prints `paths` as the field `keys` of `report`, or below `heading`.
fn print_paths(heading: String, mut paths: Vec<PathBuf>, mut report: serde_json::Value, output: Output) -> Result<()> {
    paths.sort();
    let lines = [heading].into_iter().chain(paths.iter().map(|path| path.display().to_string()));
    report["keys"] = serde_json::json!(paths);
    output.print(&report, lines.collect::<Vec<_>>().join("\n  "))
}

#[derive(Args)]
pub struct BackupOptions {
    #[command(flatten)]
    bank: DirectoryOption,
    /// The backup file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    passphrase: PassphraseSource,
}

impl BackupOptions {
    /// It needs no genesis, so that a bank can back up its keys before it publishes its descriptor.
    pub fn run(self, output: Output) -> Result<()> {
        ensure!(!self.output.exists(), "{} exists; select another --output", self.output.display());
        let secrets = SecretStore::new(&self.bank.directory);
        let mut backup = Backup::collect_keys(&secrets)?;
        let omitted_paths = backup.remove_outgoing_keys(&secrets)?;
        let is_checked = check_installed_keys(&self.bank, &secrets)?;
        let paths = backup.0.iter().map(|saved| Ok(saved.find_location(&secrets)?.1)).collect::<Result<Vec<_>>>()?;
        ensure!(!paths.is_empty(), "{} has no secret keys", self.bank.directory.display());
        let passphrase = self.passphrase.read_new_passphrase(PASSPHRASE_VARIABLE)?;
        let length = passphrase.chars().count();
        ensure!(
            length >= MIN_PASSPHRASE_LENGTH,
            "the passphrase has {length} characters, expected at least {MIN_PASSPHRASE_LENGTH}"
        );
        let rng = &mut rand::rng();
        let sealed =
            PassphraseKey::generate(&passphrase, rng).seal_bytes(SEALING_DOMAIN, &Zeroizing::new(encode(&backup)), rng);
        files::write_private_file(&self.output, &[FILE_HEADER, &encode(&sealed)].concat())?;
        let mut heading = format!("Wrote {} keys to {}", paths.len(), self.output.display());
        for path in &omitted_paths {
            heading += &format!(
                "\nIt omits the outgoing key {}, so keep the earlier backup until the resharing has deleted that key. \
                 Then destroy that backup.",
                path.display()
            );
        }
        if !is_checked {
            heading += "\nThe validator did not confirm the keys that have no checksum. Keep the earlier backups.";
        }
        print_paths(heading, paths, serde_json::json!({ "omitted_keys": omitted_paths }), output)
    }
}

#[derive(Args)]
pub struct RestoreOptions {
    #[command(flatten)]
    bank: DirectoryOption,
    /// The backup file
    backup: PathBuf,
    /// Restore only the keys of this role
    #[arg(long, value_parser = ["validator", "worker", "custodian", "console"])]
    role: Option<String>,
    #[command(flatten)]
    passphrase: PassphraseSource,
}

impl RestoreOptions {
    /// Checks every key before it writes any.
    pub fn run(self, output: Output) -> Result<()> {
        let directory = self
            .bank
            .open()
            .context("copy bank.toml, genesis.json and any committees.bin to the bank's directory first")?;
        let mut backup = Backup::read(&self.backup, &self.passphrase)?;
        backup.0.retain(|saved| self.role.as_ref().is_none_or(|role| *role == saved.role_name));
        backup.0.retain(|saved| !files::is_temporary_file(saved.file_name.as_ref()));
        ensure!(!backup.0.is_empty(), "{} has no key of the selected role", self.backup.display());
        let members = list_own_members(&self.bank)?;
        let paths =
            backup.0.iter().map(|saved| check_saved_key(&directory, &members, saved)).collect::<Result<Vec<_>>>()?;
        let mut restored_paths = Vec::new();
        for (saved, path) in backup.0.iter().zip(paths).filter(|(_, path)| !path.exists()) {
            files::create_private_directory(&path.with_file_name(""))?;
            files::write_private_file(&path, &saved.content)?;
            restored_paths.push(path);
        }
        let heading = format!("Restored {} missing keys of the backup's {}", restored_paths.len(), backup.0.len());
        print_paths(heading, restored_paths, serde_json::json!({}), output)
    }
}

/// Returns the path of `saved`, unless the key is of another bank or a different key is there.
fn check_saved_key(directory: &BankDirectory, members: &[Member], saved: &SavedKey) -> Result<PathBuf> {
    let ((role, path), bank) = (saved.find_location(&directory.secrets)?, directory.get_bank());
    if path == directory.secrets.get_path(SecretName::Link(role)) {
        ensure!(
            is_listed_key(members, SecretName::Link(role), &saved.content),
            "the backup is not of bank {bank} of this ledger, or committees.bin is older than the backup"
        );
    }
    // One seed can be in files of two versions.
    let normalize = |content: &[u8]| {
        Zeroizing::new(SecretStore::decode_seed(content).as_deref().map_or(content, |seed| seed).to_vec())
    };
    // A worker erases expired keys from its file, so two copies of one schedule can differ.
    let read_schedule = |content: &[u8]| GatewaySecret::from_bytes(content).ok().map(|secret| secret.get_schedule());
    let is_same_key = |content: &[u8]| {
        normalize(content) == normalize(&saved.content)
            || read_schedule(content).is_some_and(|schedule| read_schedule(&saved.content) == Some(schedule))
    };
    let is_conflict = path.exists() && !is_same_key(&Zeroizing::new(files::read_file(&path)?));
    ensure!(!is_conflict, "{} differs from the backup; select a --role, or move that file away", path.display());
    Ok(path)
}
