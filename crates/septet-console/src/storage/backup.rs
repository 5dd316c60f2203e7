//! Copies of the databases, taken while the console runs, and their installation.
//!
//! Results are left out, because a console decrypts missing ones again.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result, bail, ensure};
use rusqlite::backup::{Backup, StepResult};
use septet_config::{BankDirectory, files};
use septet_crypto::{BankId, LedgerId};
use septet_ledger::Role;
use serde::{Deserialize, Serialize};

use super::{
    DATABASES, RECORDS_FILE_NAME, StorageKey,
    database::{Database, DatabaseKey, open_existing},
};
use crate::time::get_time_ms;

const MANIFEST_FILE_NAME: &str = "backup.json";
/// While this directory exists in `console/`, the databases there may belong to two different states.
pub(super) const RESTORE_MARKER_NAME: &str = "restoring";

/// The description of a backup.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackupManifest {
    format_version: u8,
    ledger_id: LedgerId,
    /// The bank whose console it holds.
    pub bank: BankId,
    /// The time at which the backup began.
    pub created_ms: u64,
}

impl BackupManifest {
    const FORMAT_VERSION: u8 = 1;
}

pub(super) fn sync_path(path: &Path) -> Result<()> {
    File::open(path).and_then(|file| file.sync_all()).with_context(|| format!("cannot sync {}", path.display()))
}

/// Copies one snapshot of `source_path`. Reading a page authenticates it, so a damaged source fails.
pub(super) fn copy_database(
    (source_path, key): (&Path, &DatabaseKey),
    (copy_path, copy_key): (&Path, &DatabaseKey),
) -> Result<()> {
    let copy_pages = || {
        let source = open_existing(source_path, key)?;
        let page_count: u64 = source.pragma_query_value(None, "page_count", |row| row.get(0))?;
        ensure!(page_count > 1, "the database is empty");
        files::write_private_file(copy_path, &[])?;
        let mut copy = open_existing(copy_path, copy_key)?;
        // A copy in several steps would start again after each write of the console.
        let result = Backup::new(&source, &mut copy)?.step(-1).context("the file is damaged, or a disk has failed")?;
        ensure!(result == StepResult::Done, "the database is locked");
        let verdict: String = copy.pragma_query_value(None, "quick_check", |row| row.get(0))?;
        ensure!(verdict == "ok", "the file is damaged: {verdict}");
        // Closing merges the write-ahead log into the file.
        copy.close().map_err(|(_, error)| error)?;
        sync_path(copy_path)
    };
    copy_pages().with_context(|| format!("cannot copy {}", source_path.display()))
}

/// Records come first, because they refer to content, which is only ever added.
fn copy_databases(source_directory: &Path, copy_directory: &Path, key: &DatabaseKey) -> Result<()> {
    DATABASES
        .iter()
        .try_for_each(|(name, _)| copy_database((&source_directory.join(name), key), (&copy_directory.join(name), key)))
}

/// Writes a backup of the console of `directory` to the new directory `output_path`, which appears only when complete.
///
/// The console may be running. The backup is encrypted under the same key as the console's own files.
pub fn create_backup(directory: &BankDirectory, output_path: &Path) -> Result<BackupManifest> {
    ensure!(!output_path.exists(), "{} already exists", output_path.display());
    let output_path = std::path::absolute(output_path)?;
    let parent = output_path.parent().context("the output path has no parent directory")?;
    let staging = tempfile::tempdir_in(parent).with_context(|| format!("cannot write to {}", parent.display()))?;
    let manifest = BackupManifest {
        format_version: BackupManifest::FORMAT_VERSION,
        ledger_id: directory.genesis.get_ledger_id(),
        bank: directory.get_bank(),
        created_ms: get_time_ms(),
    };
    let console_path = directory.get_data_directory(Role::Console, 0);
    super::check_no_restore(&console_path)?;
    copy_databases(&console_path, staging.path(), &StorageKey::read(&directory.secrets)?.database_key)?;
    files::write_json(&staging.path().join(MANIFEST_FILE_NAME), &manifest)?;
    fs::rename(staging.path(), &output_path).with_context(|| format!("cannot create {}", output_path.display()))?;
    sync_path(parent).map(|()| manifest)
}

fn read_manifest(directory: &BankDirectory, backup_path: &Path) -> Result<BackupManifest> {
    let manifest: BackupManifest = files::read_json(&backup_path.join(MANIFEST_FILE_NAME))?;
    let BackupManifest { format_version, ledger_id, bank, .. } = manifest;
    let expected = BackupManifest::FORMAT_VERSION;
    ensure!(format_version == expected, "the backup has format_version {format_version}, expected {expected}");
    if (ledger_id, bank) != (directory.genesis.get_ledger_id(), directory.get_bank()) {
        bail!(
            "the backup is of bank {bank} on ledger {ledger_id}, expected bank {} on ledger {}",
            directory.get_bank(),
            directory.genesis.get_ledger_id()
        );
    }
    Ok(manifest)
}

/// Replaces the databases of the stopped console of `directory` with the backup in `backup_path`.
///
/// The caller must hold the lock on the console's directory. Returns the backup's manifest,
/// and the directory to which the previous databases were moved.
pub fn restore_backup(directory: &BankDirectory, backup_path: &Path) -> Result<(BackupManifest, PathBuf)> {
    let manifest = read_manifest(directory, backup_path)?;
    let console_path = directory.get_data_directory(Role::Console, 0);
    let key = StorageKey::read(&directory.secrets)?.database_key;
    // Opening a database creates files beside it, and the backup may be on a read-only medium.
    let [source, copy] = [tempfile::tempdir_in(&console_path)?, tempfile::tempdir_in(&console_path)?];
    for (name, _) in DATABASES {
        let path = backup_path.join(name);
        files::write_private_file(&source.path().join(name), &[])?;
        let mut input = File::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
        std::io::copy(&mut input, &mut File::create(source.path().join(name))?)?;
    }
    copy_databases(source.path(), copy.path(), &key)
        .with_context(|| format!("{} is not a usable backup; nothing was changed", backup_path.display()))?;
    for (name, steps) in DATABASES {
        let database = Database::open(copy.path().join(name), &key, steps)?;
        if name == RECORDS_FILE_NAME {
            database.write(|connection| Ok(connection.execute("UPDATE console_state SET file_identity = ''", ())?))?;
        }
    }

    let marker_path = console_path.join(RESTORE_MARKER_NAME);
    files::create_private_directory(&marker_path)?;
    let previous_path = console_path.join(format!("before-restore-{}", get_time_ms()));
    files::create_private_directory(&previous_path)?;
    sync_path(&console_path)?;
    for (name, _) in DATABASES {
        for name in ["", "-wal", "-shm"].map(|suffix| format!("{name}{suffix}")) {
            if console_path.join(&name).exists() {
                fs::rename(console_path.join(&name), previous_path.join(&name))?;
            }
        }
        fs::rename(copy.path().join(name), console_path.join(name))?;
    }
    sync_path(&previous_path)?;
    sync_path(&console_path)?;
    fs::remove_dir(&marker_path)?;
    sync_path(&console_path).map(|()| (manifest, previous_path))
}
