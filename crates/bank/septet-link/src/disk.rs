//! Free disk space, for metrics and for the errors of a full disk.

use std::path::{Path, PathBuf};

/// With less free space than this, a full disk is a likely cause of an error.
const MIN_AVAILABLE_BYTES: u64 = 64 << 20;

#[derive(Debug, thiserror::Error)]
#[error("the disk of {} has only {} MiB free", .directory.display(), .available_bytes >> 20)]
struct LowDiskSpace {
    directory: PathBuf,
    available_bytes: u64,
}

/// Returns the space that an unprivileged process can still use on the file system of `directory`, if it is known.
pub fn get_available_bytes(directory: &Path) -> Option<u64> {
    rustix::fs::statvfs(directory).ok().map(|statistics| statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

/// Adds the free space of `directory` to `error` if the disk is nearly full and `error` does not state it yet.
///
/// The runtime's storage reports a full disk only as `write failed`, and SQLite during opening only as an I/O error.
pub fn add_disk_context(error: anyhow::Error, directory: &Path) -> anyhow::Error {
    add_space_context(error, directory, get_available_bytes(directory))
}

fn add_space_context(error: anyhow::Error, directory: &Path, available_bytes: Option<u64>) -> anyhow::Error {
    match available_bytes {
        Some(available_bytes @ ..MIN_AVAILABLE_BYTES) if !error.is::<LowDiskSpace>() => {
            error.context(LowDiskSpace { directory: directory.to_owned(), available_bytes })
        }
        _ => error,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn states_free_space_once_and_only_for_a_nearly_full_disk() {
        for (available_bytes, expected) in [
            (Some(0), "cannot start: the disk of data has only 0 MiB free: write failed"),
            (Some(MIN_AVAILABLE_BYTES - 1), "cannot start: the disk of data has only 63 MiB free: write failed"),
            (Some(MIN_AVAILABLE_BYTES), "cannot start: write failed"),
            (None, "cannot start: write failed"),
        ] {
            let add_context = |error| add_space_context(error, Path::new("data"), available_bytes);
            let error = add_context(add_context(anyhow::anyhow!("write failed")).context("cannot start"));
            assert_eq!(format!("{error:#}"), expected);
        }
    }

    #[test]
    fn measures_only_existing_directories() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR"));
        assert!(get_available_bytes(directory) > Some(0));
        assert_eq!(get_available_bytes(&directory.join("missing")), None);
    }
}
