//! The files through which an operator tells a running validator its shard machines, and sees its progress.

use anyhow::{Context as _, Result, ensure};
use septet_config::{BankDirectory, PeerAddress, SecretStore, files};
use septet_ledger::Role;
use septet_store::{SHARD_COPY_COUNT, SHARD_COUNT};
use serde::{Deserialize, Serialize};
use std::{
    fs,
    path::{Path, PathBuf},
};

/// With more machines, some would hold no copy.
pub const MAX_MACHINE_COUNT: usize = SHARD_COUNT * SHARD_COPY_COUNT;

/// The validator's report of its last pass over the shards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    /// The Unix time at which the pass ended.
    pub time_ms: u64,
    /// The list of machines that the pass has followed.
    pub machines: Vec<String>,
    /// The number of shards that are not yet, or no longer, where that list puts them.
    pub incomplete_shard_count: usize,
    /// The number of keys on the shard machines, each counted once.
    pub sharded_key_count: u64,
    /// The number of keys on the validator's disk.
    pub local_key_count: u64,
    /// Why shards are incomplete.
    pub problems: Vec<String>,
}

/// The `shards` directory of a bank, on its validator's machine.
#[derive(Clone, Debug)]
pub struct ShardSettings {
    directory: PathBuf,
    status_path: PathBuf,
}

impl ShardSettings {
    /// Returns the settings of `bank`, whose files need not exist.
    pub fn new(bank: &BankDirectory) -> Self {
        let status_path = bank.get_data_directory(Role::Validator, 0).join("shard-status.json");
        Self { directory: bank.path.join("shards"), status_path }
    }

    /// Returns the directory.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the file with the secret that the validator shares with its shard machines.
    pub fn get_key_path(&self) -> PathBuf {
        self.directory.join("shard.key")
    }

    fn get_list_path(&self) -> PathBuf {
        self.directory.join("machines.json")
    }

    /// Generates the secret unless it exists.
    pub fn create_key(&self) -> Result<()> {
        files::create_private_directory(&self.directory)?;
        if self.get_key_path().try_exists()? {
            return Ok(());
        }
        SecretStore::write_seed_file(&self.get_key_path(), &SecretStore::generate_seed(&mut rand::rng()))
    }

    /// Returns the list of machines, or `None` if the operator has never written one.
    pub fn read_machines(&self) -> Result<Option<Vec<PeerAddress>>> {
        let path = self.get_list_path();
        if !path.try_exists()? {
            return Ok(None);
        }
        let machines: Vec<PeerAddress> = files::read_json(&path)?;
        check_machines(&machines).with_context(|| format!("{} is invalid", path.display()))?;
        Ok(Some(machines))
    }

    /// Validates `machines`, and makes it the list that the validator follows from its next pass.
    pub fn write_machines(&self, machines: &[PeerAddress]) -> Result<()> {
        check_machines(machines)?;
        files::write_json(&self.get_list_path(), &machines)
    }

    /// Returns the validator's last report, if it has written one.
    pub fn read_status(&self) -> Option<ShardStatus> {
        files::read_json(&self.status_path).ok()
    }

    /// The file is written every second, and so is not synced.
    pub(crate) fn write_status(&self, status: &ShardStatus) -> Result<()> {
        let temporary_path = self.status_path.with_extension("tmp");
        fs::write(&temporary_path, serde_json::to_vec(status)?)?;
        Ok(fs::rename(temporary_path, &self.status_path)?)
    }
}

fn check_machines(machines: &[PeerAddress]) -> Result<()> {
    let count = machines.len();
    ensure!(
        count == 0 || (SHARD_COPY_COUNT..=MAX_MACHINE_COUNT).contains(&count),
        "the number of shard machines is {count}, expected none or {SHARD_COPY_COUNT} to {MAX_MACHINE_COUNT}, because each shard has {SHARD_COPY_COUNT} copies"
    );
    for (index, machine) in machines.iter().enumerate() {
        ensure!(!machines[..index].contains(machine), "{machine} is already a shard machine");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_a_list_without_two_distinct_machines() {
        let directory = tempfile::tempdir().unwrap();
        let settings = ShardSettings { directory: directory.path().into(), status_path: PathBuf::new() };
        let [first, second] = ["10.0.0.1:7800", "shard-2.bank.example:7800"].map(|text| text.parse().unwrap());
        assert_eq!(settings.read_machines().unwrap(), None);
        settings.write_machines(&[first, second]).unwrap();
        assert!(settings.write_machines(&[first]).unwrap_err().to_string().contains("is 1, expected none or 2 to 128"));
        assert!(settings.write_machines(&[first, first]).unwrap_err().to_string().contains("10.0.0.1:7800 is already"));
        assert_eq!(settings.read_machines().unwrap(), Some(vec![first, second]));
        fs::write(settings.get_list_path(), r#"["10.0.0.1:7800"]"#).unwrap();
        assert!(settings.read_machines().unwrap_err().to_string().contains("machines.json is invalid"));
    }
}
