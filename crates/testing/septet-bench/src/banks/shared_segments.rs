//! One directory for the archive segments of all local banks, which write equal objects under equal names.

use anyhow::{Context, Result};
use septet_config::BankDirectory;
use std::{fs, os::unix::fs::symlink, path::Path};
use tempfile::TempDir;

/// The group of the segments that start below height 1,000,000, which a run takes hours to reach.
const FIRST_GROUP: &str = "00000000";

/// The directory is deleted on drop.
pub(super) struct SharedSegments(TempDir);

impl SharedSegments {
    pub fn create(parent: &Path) -> Result<Self> {
        let directory = fs::create_dir_all(parent).and_then(|()| TempDir::with_prefix_in("segments-", parent));
        directory.map(Self).with_context(|| format!("cannot create a directory in {}", parent.display()))
    }

    /// Directs the segments of `bank` here. Its snapshots stay in its own archive.
    pub fn link_archive(&self, bank: &BankDirectory) -> Result<()> {
        let path = bank.config.archive.get_directory(&bank.path).join(bank.genesis.get_ledger_id().to_string());
        let result = fs::create_dir_all(&path).and_then(|()| symlink(self.0.path(), path.join(FIRST_GROUP)));
        result.with_context(|| format!("cannot link the segments of {}", path.display()))
    }
}
