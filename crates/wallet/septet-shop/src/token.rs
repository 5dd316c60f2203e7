//! The main bearer token of the API, and the secrets of the scoped tokens.

use std::path::Path;

use anyhow::{Result, ensure};
use septet_config::files;
use sha2::{Digest as _, Sha256};
use subtle::ConstantTimeEq as _;
use zeroize::Zeroizing;

/// The file in the wallet's directory that holds the main token. If it is missing, the next start creates a new token.
pub const TOKEN_FILE_NAME: &str = "shop-token";
const MIN_TOKEN_BYTES: usize = 32;

/// The SHA-256 hash of a token. A token has too much entropy to need a password hash.
#[derive(Clone, Copy)]
pub(crate) struct TokenHash(pub [u8; 32]);

pub(crate) fn generate_token() -> Zeroizing<String> {
    Zeroizing::new(hex::encode(rand::random::<[u8; 32]>()))
}

/// Returns the trimmed content of the private file `path`. If it is missing, `generate_secret` supplies it.
pub(crate) fn open_secret_file(path: &Path, generate_secret: fn() -> Zeroizing<String>) -> Result<Zeroizing<Vec<u8>>> {
    if !path.try_exists()? {
        files::write_private_file(path, generate_secret().as_bytes())?;
    }
    files::check_private_file(path)?;
    Ok(Zeroizing::new(Zeroizing::new(files::read_file(path)?).trim_ascii().to_vec()))
}

impl TokenHash {
    pub fn from_token(token: &[u8]) -> Self {
        Self(Sha256::digest(token).into())
    }

    /// Returns the hash of the main token of the shop in `directory`.
    pub fn open_main_token(directory: &Path) -> Result<Self> {
        let path = directory.join(TOKEN_FILE_NAME);
        let token = open_secret_file(&path, generate_token)?;
        ensure!(token.len() >= MIN_TOKEN_BYTES, "{} has fewer than {MIN_TOKEN_BYTES} characters", path.display());
        Ok(Self::from_token(&token))
    }

    /// Returns the hash of the bearer token in `authorization`, the value of that header.
    pub fn from_header(authorization: &[u8]) -> Option<Self> {
        let (scheme, token) = authorization.split_at_checked("Bearer ".len())?;
        scheme.eq_ignore_ascii_case(b"Bearer ").then(|| Self::from_token(token))
    }

    pub fn is_equal(&self, other: &Self) -> bool {
        self.0.ct_eq(&other.0).into()
    }
}
