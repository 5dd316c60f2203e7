//! The bearer token of the API.

use std::path::Path;

use anyhow::{Result, ensure};
use septet_config::files;
use subtle::ConstantTimeEq as _;
use zeroize::Zeroizing;

/// The file in the wallet's directory that holds the token. If it is missing, the next start creates a new token.
pub const TOKEN_FILE_NAME: &str = "shop-token";
const MIN_TOKEN_BYTES: usize = 32;

pub(crate) struct Token(Zeroizing<Vec<u8>>);

impl Token {
    pub fn open(directory: &Path) -> Result<Self> {
        let path = directory.join(TOKEN_FILE_NAME);
        if !path.try_exists()? {
            files::write_private_file(&path, Zeroizing::new(hex::encode(rand::random::<[u8; 32]>())).as_bytes())?;
        }
        files::check_private_file(&path)?;
        let token = Zeroizing::new(Zeroizing::new(files::read_file(&path)?).trim_ascii().to_vec());
        ensure!(token.len() >= MIN_TOKEN_BYTES, "{} has fewer than {MIN_TOKEN_BYTES} characters", path.display());
        Ok(Self(token))
    }

    /// Returns whether `authorization`, the value of that header, has this token.
    pub fn is_presented(&self, authorization: &[u8]) -> bool {
        let parts = authorization.split_at_checked("Bearer ".len());
        parts.is_some_and(|(scheme, token)| scheme.eq_ignore_ascii_case(b"Bearer ") && token.ct_eq(&self.0).into())
    }
}
