//! `septet key`: backup, restore and replacement of a bank's secret keys.

mod backup;
mod damage;
mod status;

use super::{bank::DirectoryOption, resolution::ProposalOptions};
use crate::{output::Output, passphrase::PassphraseSource};
use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use septet_config::{SecretName, SecretStore};
use septet_ledger::{Resolution, ResolutionAction, Role};
use std::path::{Path, PathBuf};

#[derive(Subcommand)]
pub enum KeyCommand {
    /// Show the escrow key's epochs and this bank's decryption keys. Run it on the custodian's machine
    Status(DirectoryOption),
    /// Write the secret keys on this machine to one encrypted file. It omits a decryption key that is being replaced
    Backup(backup::BackupOptions),
    /// Restore missing secret keys from a backup. No existing key is overwritten
    Restore(backup::RestoreOptions),
    /// Generate a new decryption key. Then run `key backup` and `key propose`
    Generate(DirectoryOption),
    /// Write the resolution that makes the next resharing use this bank's newest decryption key
    Propose {
        #[command(flatten)]
        options: ProposalOptions,
        /// A backup that contains the new key
        #[arg(long, value_name = "FILE")]
        backup: PathBuf,
        #[command(flatten)]
        passphrase: PassphraseSource,
    },
}

impl KeyCommand {
    pub fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Status(bank) => status::print_status(&bank.open()?, output),
            Self::Backup(options) => options.run(output),
            Self::Restore(options) => options.run(output),
            Self::Generate(bank) => generate_key(&bank, output),
            Self::Propose { options, backup, passphrase } => propose_key(&options, &backup, &passphrase, output),
        }
    }
}

fn generate_key(bank: &DirectoryOption, output: Output) -> Result<()> {
    let directory = bank.open()?;
    let seed = SecretStore::generate_owned_seed(SecretName::Decryption, Some(directory.get_bank()), &mut rand::rng());
    let file = directory.secrets.add_decryption_key(&seed)?;
    output.print(
        &serde_json::json!({ "path": file.path, "encryption_key": file.key.get_encryption_key() }),
        format!("Created {}. Next run `septet key backup`, then `septet key propose`.", file.path.display()),
    )
}

/// The custodian destroys the old key after the resharing, so the new one is proposed only if a backup holds it.
fn propose_key(
    options: &ProposalOptions,
    backup_path: &Path,
    passphrase: &PassphraseSource,
    output: Output,
) -> Result<()> {
    let directory = options.bank.open()?;
    let (bank, state) = (directory.get_bank(), status::read_keys(&directory)?.epochs.key_state);
    let open_context = state.open.as_ref().map(|open| open.generation.get_context());
    let contexts = state.completed.iter().map(|epoch| &epoch.context).chain(open_context);
    let ledger_keys = contexts.map(|context| &context.encryption_keys).chain([&state.encryption_keys]);
    let is_new = |key| ledger_keys.clone().all(|keys| keys[bank.to_index()] != key);
    let newest = directory.secrets.list_decryption_keys()?.pop().filter(|file| is_new(file.key.get_encryption_key()));
    let newest = newest.context("this bank has no new decryption key; `septet key generate` creates one")?;
    let encryption_key = newest.key.get_encryption_key();
    ensure!(
        backup::Backup::read(backup_path, passphrase)?.contains_key(&encryption_key),
        "{} does not contain {}; run `septet key backup` again",
        backup_path.display(),
        newest.path.display()
    );
    let (ledger_id, custodian_key) = (directory.genesis.get_ledger_id(), directory.read_signing_key(Role::Custodian)?);
    let create_action = |approval_deadline_ms| {
        let digest = Resolution::compute_owner_digest(&ledger_id, approval_deadline_ms, bank, &encryption_key);
        ResolutionAction::ReplaceEncryptionKey { bank, encryption_key, owner_signature: custodian_key.sign(&digest) }
    };
    options.write_proposal(&directory, create_action, output)
}
