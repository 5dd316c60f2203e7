//! Crash-safe writes and JSON files, with errors that name the path.

use anyhow::{Context, Result, ensure};
use serde::{Serialize, de::DeserializeOwned};
use std::{
    fs::{self, DirBuilder, File, Permissions},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, PermissionsExt},
    path::{Path, PathBuf},
};
use zeroize::Zeroizing;

/// Replaces `path` atomically, and returns its directory, which is not synced yet.
fn write_and_rename(path: &Path, content: &[u8], mode: u32) -> io::Result<File> {
    let absolute_path = std::path::absolute(path)?;
    let parent = absolute_path.parent().ok_or(io::ErrorKind::IsADirectory)?;
    let mut file = tempfile::Builder::new().permissions(Permissions::from_mode(mode)).tempfile_in(parent)?;
    file.write_all(content)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(parent)
}

pub(crate) fn replace_file(path: &Path, content: &[u8], mode: u32) -> Result<()> {
    let result = write_and_rename(path, content, mode).and_then(|directory| directory.sync_all());
    result.with_context(|| format!("cannot write {}", path.display()))
}

/// Like [`write_private_file`], for a file that can be written again. It accepts a file system that answers the sync of
/// a directory with `EINVAL`, as some network shares do.
pub fn write_reproducible_file(path: &Path, content: &[u8]) -> Result<()> {
    let result = write_and_rename(path, content, 0o600).and_then(|directory| match directory.sync_all() {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
        result => result,
    });
    result.with_context(|| format!("cannot write {}", path.display()))
}

/// Replaces `path` atomically and durably with a file that everyone may read.
pub fn write_public_file(path: &Path, content: &[u8]) -> Result<()> {
    replace_file(path, content, 0o644)
}

/// Replaces `path` atomically and durably with a file that only its owner may read.
pub fn write_private_file(path: &Path, content: &[u8]) -> Result<()> {
    replace_file(path, content, 0o600)
}

/// Creates `path` and its missing parents, accessible to their owner only.
pub fn create_private_directory(path: &Path) -> Result<()> {
    let result = DirBuilder::new().recursive(true).mode(0o700).create(path);
    result.with_context(|| format!("cannot create the directory {}", path.display()))
}

/// Fails if users other than its owner can access `path`.
pub fn check_private_file(path: &Path) -> Result<()> {
    let metadata = fs::metadata(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mode = metadata.permissions().mode() & 0o777;
    ensure!(mode & 0o077 == 0, "{} has mode {mode:o}, so other users can access it; expected 600", path.display());
    Ok(())
}

/// Reads the whole of `path`.
pub fn read_file(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Reads and validates a JSON file.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let bytes = read_file(path)?;
    let without_byte_order_mark = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
    serde_json::from_slice(without_byte_order_mark).with_context(|| format!("{} is invalid", path.display()))
}

/// Writes `value` as an indented JSON file that everyone may read.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write_public_file(path, (serde_json::to_string_pretty(value)? + "\n").as_bytes())
}

/// Lists the entries of `directory` that are no directories.
pub(crate) fn list_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let entries = fs::read_dir(directory).and_then(Iterator::collect::<io::Result<Vec<_>>>);
    let entries = entries.with_context(|| format!("cannot list {}", directory.display()))?;
    Ok(entries.iter().map(fs::DirEntry::path).filter(|path| !path.is_dir()).collect())
}

/// Returns whether `path` has the name that a file has until its write is complete.
pub fn is_temporary_file(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(".tmp"))
}

/// Lists the copies of the secret file at `path` that interrupted writes have left beside it.
pub(crate) fn list_temporary_copies(path: &Path) -> Result<Vec<PathBuf>> {
    let Ok(content) = fs::read(path).map(Zeroizing::new) else { return Ok(Vec::new()) };
    let is_copy = |other: &PathBuf| {
        is_temporary_file(other) && fs::read(other).is_ok_and(|bytes| Zeroizing::new(bytes) == content)
    };
    Ok(list_files(&path.with_file_name(""))?.into_iter().filter(is_copy).collect())
}

/// Returns the inode number and the creation time of the file at `path`. A copy of the file has others.
pub fn read_file_identity(path: &Path) -> std::io::Result<String> {
    let metadata = std::fs::metadata(path)?;
    let age = metadata.created().ok().and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
    Ok(format!("{} {}", std::os::unix::fs::MetadataExt::ino(&metadata), age.unwrap_or_default().as_nanos()))
}
