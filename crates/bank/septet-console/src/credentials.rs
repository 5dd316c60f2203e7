//! The file with which the CLI and other programs authenticate as an officer.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use septet_config::files;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::model::{OfficerRole, Secret};

/// An officer's access to one console.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credentials {
    /// Always [`Credentials::FORMAT_VERSION`].
    pub format_version: u8,
    /// The console's base URL.
    pub console_url: String,
    /// A PEM file with the certificate authority of the console's TLS certificate, if the system does not trust it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_certificate: Option<PathBuf>,
    /// The officer's username.
    pub username: String,
    /// The bearer token for the operator API.
    pub api_token: Secret,
    /// The password of a provisioned officer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub password: Option<Secret>,
    /// The Base32 TOTP secret of a provisioned officer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub totp_secret: Option<Secret>,
}

impl Credentials {
    /// The version of the file format.
    pub const FORMAT_VERSION: u8 = 1;

    /// Returns the file that [`provision_test_officers`](crate::provision_test_officers) writes for `role`.
    pub fn get_test_officer_path(bank_directory: &Path, role: OfficerRole) -> PathBuf {
        bank_directory.join("officers").join(format!("{role}-1.json"))
    }

    /// Reads the file at `path`.
    pub fn read(path: &Path) -> Result<Self> {
        let credentials: Self = files::read_json(path)?;
        let (actual, expected) = (credentials.format_version, Self::FORMAT_VERSION);
        ensure!(actual == expected, "{} has format_version {actual}, expected {expected}", path.display());
        Ok(credentials)
    }

    /// Writes the file at `path`, readable by its owner only.
    pub fn write(&self, path: &Path) -> Result<()> {
        files::write_private_file(path, &Zeroizing::new(serde_json::to_vec_pretty(self)?))
    }
}
