//! `septet key backup` and `septet key restore`.

use crate::commands::bank::DirectoryOption;
use crate::{output::Output, passphrase::PassphraseSource};
use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use clap::Args;
use septet_config::{BankDirectory, SecretName, SecretStore, files};
use septet_crypto::{PassphraseKey, SealedBytes, SigningKey, decode, encode};
use septet_escrow::{DecryptionKey, EncryptionKey};
use septet_ledger::Role;
use std::path::{Path, PathBuf};
use zeroize::{ZeroizeOnDrop, Zeroizing};

const FILE_HEADER: &[u8] = b"septet-key-backup-v1\n";
const SEALING_DOMAIN: &str = "septet/key-backup/v1";
const PASSPHRASE_VARIABLE: &str = "SEPTET_BACKUP_PASSPHRASE";
const MAX_FILE_BYTES: usize = 1 << 20;
/// A stolen backup can be attacked offline.
const MIN_PASSPHRASE_LENGTH: usize = 12;

/// The file `secrets/<role_name>/<file_name>`: a seed, or a TLS private key.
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
            let directory = secrets.get_role_directory(role);
            for entry in directory.read_dir().with_context(|| format!("cannot list {}", directory.display()))? {
                let entry = entry?;
                let file_name = entry.file_name().to_string_lossy().into_owned();
                keys.push(SavedKey {
                    role_name: role.to_string(),
                    file_name,
                    content: files::read_file(&entry.path())?,
                });
            }
        }
        Ok(Self(keys))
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

fn print_paths(heading: String, mut paths: Vec<PathBuf>, output: Output) -> Result<()> {
    paths.sort();
    let lines = [heading].into_iter().chain(paths.iter().map(|path| path.display().to_string()));
    output.print(&serde_json::json!({ "keys": paths }), lines.collect::<Vec<_>>().join("\n  "))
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
        let backup = Backup::collect_keys(&secrets)?;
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
        if secrets.list_decryption_keys().is_ok_and(|keys| keys.len() > 1) {
            heading +=
                "\nIt has an older decryption key too. After the resharing, make a new backup and destroy this one.";
        }
        print_paths(heading, paths, output)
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
        ensure!(!backup.0.is_empty(), "{} has no key of the selected role", self.backup.display());
        let paths = backup.0.iter().map(|saved| check_saved_key(&directory, saved)).collect::<Result<Vec<_>>>()?;
        let mut restored_paths = Vec::new();
        for (saved, path) in backup.0.iter().zip(paths).filter(|(_, path)| !path.exists()) {
            files::create_private_directory(&path.with_file_name(""))?;
            files::write_private_file(&path, &saved.content)?;
            restored_paths.push(path);
        }
        let heading = format!("Restored {} missing keys of the backup's {}", restored_paths.len(), backup.0.len());
        print_paths(heading, restored_paths, output)
    }
}

/// Returns the path of `saved`, unless the key is of another bank or a different key is there.
fn check_saved_key(directory: &BankDirectory, saved: &SavedKey) -> Result<PathBuf> {
    let ((role, path), bank) = (saved.find_location(&directory.secrets)?, directory.get_bank());
    if path == directory.secrets.get_path(SecretName::Link(role)) {
        let key = SecretStore::decode_seed(&saved.content).map(|seed| SigningKey::from_seed(&seed).get_public_key());
        let mut members = directory.committees.get_committees().iter().map(|committee| committee.get_bank(bank));
        let is_listed = members.any(|member| key.as_ref() == Some(member.get_link_key(role)));
        ensure!(is_listed, "the backup is not of bank {bank} of this ledger");
    }
    let is_conflict = path.exists() && *Zeroizing::new(files::read_file(&path)?) != saved.content;
    ensure!(!is_conflict, "{} differs from the backup; select a --role, or move that file away", path.display());
    Ok(path)
}
