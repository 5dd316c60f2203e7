//! Keeps an export from replacing a wallet, a key, a database or a backup.

use std::{ffi::OsStr, fs::File, io::Read as _, path::Path};

use anyhow::{Context as _, Result, ensure};
use septet_config::files;
use zeroize::Zeroizing;

/// The files that make their directory a wallet or a console's backup.
const MARKER_NAMES: [&str; 2] = ["wallet.bin", "backup.json"];
/// The other files in such a directory, or at the top of a bank's.
const STATE_NAMES: [&str; 9] = [
    "bank.toml",
    "committees.bin",
    "connection.json",
    "descriptor.json",
    "genesis.json",
    "network.json",
    "shop-token",
    "wallet.lock",
    "webhook-secret",
];
const BANK_DIRECTORY_NAMES: [&str; 4] = ["console", "data", "parameters", "secrets"];
/// The starts of a key, gateway keys, a key backup and a PEM file.
const SECRET_HEADERS: [&str; 4] = ["septet-secret-", "septet-gateway-keys-", "septet-key-backup-", "-----BEGIN "];
const MAX_INSPECTED_BYTES: usize = 4096;

fn has_state_location(path: &Path) -> bool {
    let has_name = |path: &Path, names: &[&str]| names.iter().any(|name| path.file_name() == Some(OsStr::new(name)));
    let is_in_bank = |path: &Path| path.with_file_name("bank.toml").exists();
    let has_marker = MARKER_NAMES.iter().any(|name| path.with_file_name(name).exists());
    has_name(path, &MARKER_NAMES)
        || path
            .extension()
            .and_then(OsStr::to_str)
            .is_some_and(|extension| extension.starts_with("sqlite") || extension == "key")
        || has_name(path, &STATE_NAMES) && (has_marker || is_in_bank(path))
        || path.ancestors().any(|directory| has_name(directory, &BANK_DIRECTORY_NAMES) && is_in_bank(directory))
}

/// A wallet's file is a version, a salt and a nonce, and then the length of the remainder.
fn is_wallet_file(start: &[u8], file_size: u64) -> bool {
    const HEADER_SIZE: usize = 45;
    let length = start.get(..HEADER_SIZE).and_then(<[u8]>::last_chunk).map(|&bytes| u32::from_le_bytes(bytes));
    length.is_some_and(|length| u64::from(length) + HEADER_SIZE as u64 == file_size)
}

fn has_secret_content(path: &Path) -> Result<bool> {
    let file = File::open(path)?;
    let mut start = Zeroizing::new(Vec::with_capacity(MAX_INSPECTED_BYTES));
    (&file).take(MAX_INSPECTED_BYTES as u64).read_to_end(&mut start)?;
    Ok(SECRET_HEADERS.iter().any(|header| start.starts_with(header.as_bytes()))
        || serde_json::from_slice::<septet_console::Credentials>(&start).is_ok()
        || is_wallet_file(&start, file.metadata()?.len()))
}

/// Fails if writing to `path` would replace something that cannot be exported again.
pub fn check_export_path(path: &Path) -> Result<()> {
    let is_protected = || {
        let paths = [std::path::absolute(path)?, path.canonicalize()?];
        anyhow::Ok(paths.iter().any(|path| has_state_location(path)) || has_secret_content(path)?)
    };
    ensure!(
        !(path.is_file() && is_protected().with_context(|| format!("cannot read {}", path.display()))?),
        "{} is a key, credentials, or a part of a wallet, a bank or a backup; select another output path",
        path.display()
    );
    Ok(())
}

/// Writes an export that only its owner may read. It may replace an earlier one.
pub fn write_export(path: &Path, content: &[u8]) -> Result<()> {
    check_export_path(path)?;
    files::write_reproducible_file(path, content)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn replaces_only_other_exports() {
        let directory = tempfile::tempdir().unwrap();
        let credentials = r#"{"format_version": 1, "console_url": "", "username": "", "api_token": ""}"#;
        for (name, content, is_replaceable) in [
            ("wallet/wallet.bin", "", false),
            ("wallet/shop-token", "", false),
            ("wallet/history.csv", "reference", true),
            ("copy/records.sqlite-wal", "", false),
            ("bank/bank.toml", "", false),
            ("bank/data/validator/ledger/manifest", "", false),
            ("bank/audit.log", "{}", true),
            ("data/result.csv", "", true),
            ("court", "septet-secret-v1\n", false),
            ("host/signing.key", "", false),
            ("gateway.keys", "septet-gateway-keys-v1\n", false),
            ("maker.json", credentials, false),
        ] {
            let path = directory.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(&path, content)).unwrap();
            assert_eq!(write_export(&path, b"export").is_ok(), is_replaceable, "{name}");
            assert_eq!(fs::read_to_string(path).unwrap(), if is_replaceable { "export" } else { content });
        }
    }
}
