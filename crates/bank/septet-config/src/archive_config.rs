//! The `[archive]` table of `bank.toml`, and the credentials of an S3-compatible service.

use crate::files;
use anyhow::{Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use std::{
    ops::RangeInclusive,
    path::{Path, PathBuf},
};
use zeroize::Zeroizing;

const DEFAULT_DIRECTORY: &str = "data/archive";
const SEGMENT_SIZES: RangeInclusive<u64> = 4 << 10..=256 << 20;

/// Where the validator keeps history after the retention period. Relative paths start at the bank's directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ArchiveConfig {
    /// How long a block stays on the validator's disk.
    pub retention_seconds: u64,
    /// The size in bytes from which consecutive blocks form one object. Only a test network uses another than the default.
    pub segment_size: u64,
    /// The directory of the objects, unless `s3` is set.
    pub directory: Option<PathBuf>,
    /// The service that stores the objects.
    pub s3: Option<S3Config>,
}

/// A bucket of an S3-compatible service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct S3Config {
    /// The service's URL, without the bucket.
    pub endpoint: String,
    /// The region for which requests are signed.
    pub region: String,
    /// The bucket, which must exist.
    pub bucket: String,
    /// The TOML file with the [`S3Credentials`].
    pub credentials: PathBuf,
}

/// The key that signs requests.
#[derive(Deserialize, zeroize::ZeroizeOnDrop)]
#[serde(deny_unknown_fields)]
pub struct S3Credentials {
    /// The key's name.
    pub access_key_id: String,
    /// The key.
    pub secret_access_key: String,
}

impl Default for ArchiveConfig {
    fn default() -> Self {
        Self { retention_seconds: 7 * 86_400, segment_size: 16 << 20, directory: None, s3: None }
    }
}

impl ArchiveConfig {
    /// Returns the directory of the objects of the bank in `bank_directory`, which is used unless `s3` is set.
    pub fn get_directory(&self, bank_directory: &Path) -> PathBuf {
        bank_directory.join(self.directory.as_deref().unwrap_or(Path::new(DEFAULT_DIRECTORY)))
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let (size, min_size, max_size) = (self.segment_size, SEGMENT_SIZES.start(), SEGMENT_SIZES.end());
        ensure!(SEGMENT_SIZES.contains(&size), "segment_size is {size}, expected {min_size} to {max_size}");
        let Some(S3Config { endpoint, bucket, .. }) = &self.s3 else { return Ok(()) };
        ensure!(self.directory.is_none(), "[archive] has both directory and s3, expected at most one");
        let has_scheme = endpoint.starts_with("https://") || endpoint.starts_with("http://");
        ensure!(has_scheme, "endpoint is {endpoint:?}, expected a URL that starts with https:// or http://");
        let is_name = |character: char| character.is_ascii_alphanumeric() || "-._".contains(character);
        let is_bucket_valid = !bucket.is_empty() && bucket.chars().all(is_name);
        ensure!(is_bucket_valid, "bucket is {bucket:?}, expected letters, digits, hyphens, periods and underscores");
        Ok(())
    }
}

impl S3Config {
    /// Reads the credentials of the bank in `bank_directory`. It refuses a file that other users can access.
    pub fn read_credentials(&self, bank_directory: &Path) -> Result<S3Credentials> {
        let path = bank_directory.join(&self.credentials);
        files::check_private_file(&path)?;
        // The parser's error quotes the file.
        toml::from_slice(&Zeroizing::new(files::read_file(&path)?)).map_err(|_| {
            anyhow!("{} is invalid, expected TOML with the strings access_key_id and secret_access_key", path.display())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_each_invalid_setting() {
        let s3 = "[s3]\nendpoint = 'https://s3.example'\nregion = 'a'\nbucket = 'ledger'\ncredentials = 'key.toml'";
        let validate = |text: &str| toml::from_str::<ArchiveConfig>(text).unwrap().validate();
        assert!(validate("").is_ok() && validate(s3).is_ok());
        for (text, expected) in [
            ("segment_size = 16".to_owned(), "segment_size is 16,"),
            (format!("directory = 'a'\n{s3}"), "both directory and s3"),
            (s3.replace("https://", ""), "endpoint is \"s3.example\""),
            (s3.replace("ledger", "a/b?"), "bucket is \"a/b?\""),
        ] {
            assert!(validate(&text).unwrap_err().to_string().contains(expected), "{text}");
        }
    }

    #[test]
    fn never_quotes_invalid_credentials() {
        let directory = tempfile::tempdir().unwrap();
        files::write_private_file(&directory.path().join("key.toml"), b"secret_access_key = hunter2").unwrap();
        let [endpoint, region, bucket] = Default::default();
        let config = S3Config { endpoint, region, bucket, credentials: "key.toml".into() };
        let message = format!("{:#}", config.read_credentials(directory.path()).err().unwrap());
        assert!(message.contains("key.toml is invalid") && !message.contains("hunter2"), "{message}");
    }
}
