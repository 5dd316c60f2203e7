//! Encrypts the console's disk again when the committee lists a new result key.
//!
//! The key file changes last and every step can be repeated, so the next start completes an interrupted rotation.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context as _, Result, ensure};
use rusqlite::Connection;
use septet_config::{BankDirectory, SecretName, Seed};
use septet_crypto::hash_value;
use septet_escrow::ResultSecretKey;
use septet_ledger::Role;

use super::{
    DATABASES, RECORDS_FILE_NAME, RESULTS_DIRECTORY_NAME, StorageKey,
    backup::{copy_database, create_staging_directory, remove_directory, sync_path},
    check_no_restore,
    database::{Database, DatabaseKey, open_existing},
    previous_databases::import_previous_databases,
    storage_key::{list_database_keys, select_database_key},
};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
#[error("another process has {} open", .0.display())]
struct DatabaseInUse(PathBuf);

/// Installs the committee's result key if it is staged. Call it before the storage is opened.
///
/// It waits while another process, such as a backup, has a database open.
pub(crate) async fn install_result_key(directory: &BankDirectory) -> Result<()> {
    loop {
        match try_install_result_key(directory) {
            Err(error) if error.is::<DatabaseInUse>() => tracing::warn!("waiting for a database: {error:#}"),
            result => return result,
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

fn try_install_result_key(directory: &BankDirectory) -> Result<()> {
    let secrets = &directory.secrets;
    let expected = directory.get_committee().get_bank(directory.get_bank()).result_key;
    let mut seeds = secrets.list_seeds(SecretName::Result)?.into_iter();
    let seed = seeds
        .find(|seed| ResultSecretKey::from_seed(seed).get_public_key() == expected)
        .context("this machine lacks the result key that the committee lists; restore it with `septet key restore`")?;
    let path = directory.get_data_directory(Role::Console, 0);
    if !secrets.get_path(SecretName::Result).exists() {
        let key = StorageKey::derive(&seed).database_key;
        for path in DATABASES.map(|(name, _)| path.join(name)).iter().filter(|path| path.exists()) {
            open_existing(path, &key).with_context(|| {
                format!(
                    "{} needs the former result key; restore that with `septet key restore`, or move console/ away to \
                     start without its records",
                    path.display()
                )
            })?;
        }
    } else if seed != secrets.read_seed(SecretName::Result)? {
        tracing::info!("encrypting the databases under the new result key");
        StorageKey::read(secrets)?.save_ledger_keys(secrets)?;
        let listed_keys = directory.committees.list_keys_since(directory.get_bank(), 0, |member| member.result_key);
        let mut former_seeds = secrets.list_seeds(SecretName::Result)?;
        former_seeds.retain(|other_seed| {
            *other_seed != seed && listed_keys.contains(&ResultSecretKey::from_seed(other_seed).get_public_key())
        });
        let former_keys: Vec<_> = former_seeds.iter().map(|seed| StorageKey::derive(seed).database_key).collect();
        rotate_files(&path, &list_database_keys(secrets)?, &former_keys, &StorageKey::derive(&seed).database_key)
            .with_context(|| format!("cannot encrypt {} under the new result key", path.display()))?;
        // Installing the keys that were replaced while the console was down removes their staged files.
        for former_seed in former_seeds {
            secrets.install_seed(SecretName::Result, &former_seed)?;
            StorageKey::read(secrets)?.save_ledger_keys(secrets)?;
        }
    }
    secrets.install_seed(SecretName::Result, &seed)
}

/// Sets the identity secret of `new_key`, and stores those of `former_keys`, which a restored database may lack.
///
/// Each derives from the database's root secret and its key, so an older backup yields it only with that result key.
fn renew_identity_secret(connection: &Connection, former_keys: &[DatabaseKey], new_key: &DatabaseKey) -> Result<()> {
    let sql = "UPDATE console_state SET identity_root_secret = coalesce(identity_root_secret, identity_secret)
               RETURNING identity_root_secret";
    let root_secret = connection.query_one(sql, (), |row| Ok(row.get::<_, Option<[u8; 32]>>(0)?.map(Seed::new)))?;
    // A database without any secret gets a random one at the start.
    let Some(root_secret) = root_secret else { return Ok(()) };
    for key in former_keys.iter().chain([new_key]) {
        let secret = Seed::new(hash_value("septet/console/identity-secret/v1", &(&*root_secret, &**key)).0);
        // A trigger copies each value to identity_secrets.
        connection.execute("UPDATE console_state SET identity_secret = ?", [&*secret])?;
    }
    Ok(())
}

/// `former_keys` are those of `keys` that the committee has listed before `new_key`.
///
/// The results are removed, because the console collects missing ones again.
fn rotate_files(
    directory: &Path,
    keys: &[DatabaseKey],
    former_keys: &[DatabaseKey],
    new_key: &DatabaseKey,
) -> Result<()> {
    check_no_restore(directory)?;
    remove_directory(&directory.join(RESULTS_DIRECTORY_NAME))?;
    let staging_directory = create_staging_directory(directory)?;
    for (name, steps) in DATABASES {
        let (path, copy_path) = (directory.join(name), staging_directory.path().join(name));
        if !path.exists() {
            continue;
        }
        let old_key = select_database_key(&path, keys);
        open_existing(&path, old_key).with_context(|| format!("cannot open {}", path.display()))?;
        if old_key == new_key {
            continue;
        }
        // Closing the last connection removes the log. One that remains would be applied to the new file.
        let is_closed = || !directory.join(format!("{name}-wal")).exists();
        ensure!(is_closed(), DatabaseInUse(path.clone()));
        copy_database((&path, old_key), (&copy_path, new_key))?;
        if name == RECORDS_FILE_NAME {
            // The console must not take the copy for a restore, and must still detect an actual one.
            let identities = (
                septet_config::files::read_file_identity(&copy_path)?,
                septet_config::files::read_file_identity(&path)?,
            );
            let sql = "UPDATE console_state SET file_identity = iif(file_identity = ?2, ?1, file_identity)";
            let copy = Database::open(copy_path.clone(), new_key, steps)?;
            copy.write(|connection| {
                import_previous_databases(connection, directory, keys)?;
                renew_identity_secret(connection, former_keys, new_key)?;
                Ok(connection.execute(sql, identities)?)
            })?;
            copy.close()?;
        } else {
            // A replacement is also the remedy for a lost hashing key, so the database accepts the next one.
            let copy = Database::open(copy_path.clone(), new_key, steps)?;
            copy.write(|connection| Ok(connection.execute("DELETE FROM target_index_key", ())?))?;
            copy.close()?;
        }
        ensure!(is_closed(), DatabaseInUse(path.clone()));
        fs::rename(&copy_path, &path)?;
    }
    staging_directory.close()?;
    sync_path(directory)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn completes_an_interrupted_rotation_and_waits_for_other_processes() {
        let directory = tempfile::tempdir().unwrap();
        let keys = [1, 2, 3].map(|byte| DatabaseKey::new([byte; 32]));
        let [old_key, skipped_key, new_key] = keys.clone();
        let open_database = |index: usize, key| {
            let (name, steps) = DATABASES[index];
            Database::open(directory.path().join(name), key, steps)
        };
        drop(open_database(0, &old_key).unwrap());
        let other_process = open_database(1, &old_key).unwrap();
        let error = rotate_files(directory.path(), &keys, &[], &skipped_key).unwrap_err();
        assert!(error.to_string().contains("another process has"), "{error:#}");
        assert!(open_database(0, &old_key).is_err());
        rotate_files(directory.path(), &keys, &[], &new_key).unwrap_err();

        drop(other_process);
        rotate_files(directory.path(), &keys, &[], &new_key).unwrap();
        for index in [0, 1] {
            assert_eq!([&old_key, &new_key].map(|key| open_database(index, key).is_ok()), [false, true]);
        }
    }
}
