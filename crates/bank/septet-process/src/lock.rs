//! Keeps a second process off a directory.

use anyhow::{Context, Result, bail};
use septet_config::files;
use std::{
    fs::{File, TryLockError},
    path::Path,
};

/// Creates the directory at `path` if necessary, and holds an exclusive lock on it until this process exits.
pub fn lock_directory(path: &Path) -> Result<()> {
    files::create_private_directory(path)?;
    let directory = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    match directory.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another process is using the directory {}", path.display()),
        result => result.with_context(|| format!("cannot lock {}", path.display()))?,
    }
    std::mem::forget(directory);
    Ok(())
}
