//! Copies of the databases, taken while the console runs, and their installation.
//!
//! Results are left out, because a console decrypts missing ones again.

use std::{
    fs::{self, File},
    io::ErrorKind,
    os::unix::fs::{MetadataExt as _, PermissionsExt as _},
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result, bail, ensure};
use septet_config::{BankDirectory, files};
use septet_crypto::{BankId, LedgerId};
use septet_ledger::Role;
use serde::{Deserialize, Serialize};

use super::{
    DATABASES, RECORDS_FILE_NAME,
    database::{Database, DatabaseKey, describe_key_mismatch, open_existing},
    storage_key::{list_database_keys, select_database_key},
};
use crate::time::get_time_ms;

const MANIFEST_FILE_NAME: &str = "backup.json";
/// While this directory exists in `console/`, the databases there may belong to two different states.
pub(super) const RESTORE_MARKER_NAME: &str = "restoring";
/// Holds the copies of a restore or a key rotation. Each removes those that a killed one has left.
const STAGING_DIRECTORY_NAME: &str = "rotating";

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

    fn new(directory: &BankDirectory, created_ms: u64) -> Self {
        let (ledger_id, bank) = (directory.genesis.get_ledger_id(), directory.get_bank());
        Self { format_version: Self::FORMAT_VERSION, ledger_id, bank, created_ms }
    }
}

pub(super) fn sync_path(path: &Path) -> Result<()> {
    File::open(path).and_then(|file| file.sync_all()).with_context(|| format!("cannot sync {}", path.display()))
}

pub(super) fn remove_directory(path: &Path) -> Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot remove {}", path.display())),
    }
}

/// The caller must hold the lock on `console_path`.
pub(super) fn create_staging_directory(console_path: &Path) -> Result<tempfile::TempDir> {
    remove_directory(&console_path.join(STAGING_DIRECTORY_NAME))?;
    let mut builder = tempfile::Builder::new();
    builder.prefix(STAGING_DIRECTORY_NAME).rand_bytes(0).permissions(fs::Permissions::from_mode(0o700));
    Ok(builder.tempdir_in(console_path)?)
}

/// Copies one snapshot of `source_path`. Reading a page authenticates it, so a damaged source fails.
pub(super) fn copy_database(
    (source_path, key): (&Path, &DatabaseKey),
    (copy_path, copy_key): (&Path, &DatabaseKey),
) -> Result<()> {
    open_existing(source_path, key)
        .and_then(|source| septet_database::copy_database(&source, copy_path, copy_key))
        .with_context(|| format!("cannot copy {}", source_path.display()))
}

/// Records come first, because they refer to content, which is only ever added.
fn copy_databases(source_directory: &Path, copy_directory: &Path, keys: &[DatabaseKey]) -> Result<()> {
    DATABASES.iter().try_for_each(|(name, _)| {
        let source_path = source_directory.join(name);
        let key = select_database_key(&source_path, keys);
        // A console that starts during the copy finds the database open, and starts no log generation. A full disk must
        // not prevent a backup, and the copy reports a damaged file.
        if let Err(error) = septet_database::prepare_database(&source_path, key) {
            tracing::debug!("cannot start a log generation of {}: {error:#}", source_path.display());
        }
        copy_database((&source_path, key), (&copy_directory.join(name), key))
    })
}

/// Writes a backup of the console of `directory` to the new directory `output_path`, which appears only when complete.
///
/// The console may be running. The backup is encrypted under the same key as the console's own files.
pub fn create_backup(directory: &BankDirectory, output_path: &Path) -> Result<BackupManifest> {
    ensure!(!output_path.exists(), "{} already exists", output_path.display());
    let output_path = std::path::absolute(output_path)?;
    let parent = output_path.parent().context("the output path has no parent directory")?;
    let staging = tempfile::TempDir::with_prefix_in("incomplete-backup-", parent)
        .with_context(|| format!("cannot write to {}", parent.display()))?;
    let manifest = BackupManifest::new(directory, get_time_ms());
    let console_path = directory.get_data_directory(Role::Console, 0);
    super::check_no_restore(&console_path)?;
    copy_databases(&console_path, staging.path(), &list_database_keys(&directory.secrets)?)?;
    files::write_json(&staging.path().join(MANIFEST_FILE_NAME), &manifest)?;
    fs::rename(staging.path(), &output_path).with_context(|| format!("cannot create {}", output_path.display()))?;
    sync_path(parent).map(|()| manifest)
}

fn read_manifest(directory: &BankDirectory, backup_path: &Path) -> Result<BackupManifest> {
    let manifest_path = backup_path.join(MANIFEST_FILE_NAME);
    // A copy of `console/` has no manifest. Only this bank's key opens its databases.
    if let (false, Ok(metadata)) = (manifest_path.exists(), fs::metadata(backup_path.join(RECORDS_FILE_NAME))) {
        return Ok(BackupManifest::new(directory, metadata.mtime().unsigned_abs() * 1000));
    }
    let manifest: BackupManifest = files::read_json(&manifest_path)?;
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
    let keys = list_database_keys(&directory.secrets)?;
    let staging_directory = create_staging_directory(&console_path)?;
    for (name, steps) in DATABASES {
        // Opening a database creates files beside it, and the backup may be on a read-only medium.
        let log_name = format!("{name}-wal");
        for name in [name].into_iter().chain(backup_path.join(&log_name).exists().then_some(log_name.as_str())) {
            copy_file(&backup_path.join(name), &staging_directory.path().join(name))?;
        }
        let path = staging_directory.path().join(name);
        let key = select_database_key(&path, &keys);
        septet_database::verify_database(&path, key)
            .map_err(|error| describe_failed_check(error, backup_path, name))?;
        let database = Database::open(path, key, steps)?;
        if name == RECORDS_FILE_NAME {
            database.write(|connection| Ok(connection.execute("UPDATE console_state SET file_identity = ''", ())?))?;
        }
        database.close()?;
    }
    Ok((manifest, replace_databases(&console_path, staging_directory.path())?))
}

fn copy_file(source_path: &Path, copy_path: &Path) -> Result<()> {
    let mut source = File::open(source_path).with_context(|| format!("cannot read {}", source_path.display()))?;
    files::write_private_file(copy_path, &[])?;
    let mut copy = File::create(copy_path)?;
    (std::io::copy(&mut source, &mut copy).and_then(|_| copy.sync_all()))
        .with_context(|| format!("cannot copy {} to {}", source_path.display(), copy_path.display()))
}

fn describe_failed_check(error: anyhow::Error, backup_path: &Path, name: &str) -> anyhow::Error {
    let verdict = match error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code) {
        Some(rusqlite::ErrorCode::DiskFull | rusqlite::ErrorCode::SystemIoFailure) => {
            "cannot be checked, because the console's disk is full or has failed"
        }
        _ => "is not a usable backup",
    };
    describe_key_mismatch(error).context(format!("{} {verdict}; nothing was changed: {name}", backup_path.display()))
}

/// Moves the databases from `staging_path` to `console_path`, and returns the directory that has the previous ones.
fn replace_databases(console_path: &Path, staging_path: &Path) -> Result<PathBuf> {
    let marker_path = console_path.join(RESTORE_MARKER_NAME);
    // A repeated restore uses the same directory, so an interruption separates no database from its log.
    let collection_path = marker_path.join("previous");
    files::create_private_directory(&collection_path)?;
    [&marker_path, console_path].into_iter().try_for_each(sync_path)?;
    for name in DATABASES.iter().flat_map(|(name, _)| ["", "-wal", "-shm"].map(|suffix| format!("{name}{suffix}"))) {
        if console_path.join(&name).exists() {
            fs::rename(console_path.join(&name), collection_path.join(&name))?;
        }
    }
    sync_path(&collection_path)?;
    let previous_path = console_path.join(format!("before-restore-{}", get_time_ms()));
    fs::rename(&collection_path, &previous_path)?;
    sync_path(console_path)?;
    for (name, _) in DATABASES {
        fs::rename(staging_path.join(name), console_path.join(name))?;
    }
    sync_path(console_path)?;
    fs::remove_dir(&marker_path)?;
    sync_path(console_path).map(|()| previous_path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_a_database_with_its_log_after_an_interrupted_restore() {
        let directory = tempfile::tempdir().unwrap();
        let staging_directory = create_staging_directory(directory.path()).unwrap();
        let names = ["content.sqlite", "records.sqlite", "records.sqlite-wal"];
        for name in names {
            fs::write(directory.path().join(name), "previous").unwrap();
            fs::write(staging_directory.path().join(name), "restored").unwrap();
        }
        let obstacle_path = directory.path().join("restoring/previous/records.sqlite-wal");
        fs::create_dir_all(&obstacle_path).unwrap();
        replace_databases(directory.path(), staging_directory.path()).unwrap_err();
        fs::remove_dir(obstacle_path).unwrap();
        let previous_path = replace_databases(directory.path(), staging_directory.path()).unwrap();
        assert_eq!(names.map(|name| fs::read_to_string(previous_path.join(name)).unwrap()), ["previous"; 3]);
    }
}
