//! Passphrases and other secrets. None is ever a command-line argument, which other users could read.

use anyhow::{Context, Result, ensure};
use septet_table::read_bounded_file;
use std::path::{Path, PathBuf};
use zeroize::Zeroizing;

const MAX_SECRET_FILE_BYTES: usize = 4096;

#[derive(clap::Args)]
pub struct PassphraseSource {
    /// Read the passphrase from this file instead of asking for it
    #[arg(long, global = true, value_name = "FILE")]
    passphrase_file: Option<PathBuf>,
}

impl PassphraseSource {
    /// Reads the passphrase from the file, else from the environment variable `variable_name`, else from the terminal.
    pub fn read_passphrase(&self, variable_name: &str) -> Result<Zeroizing<String>> {
        self.read_unattended(variable_name).unwrap_or_else(|| prompt_passphrase("Passphrase: ", variable_name))
    }

    /// Like [`Self::read_passphrase`], but the terminal asks twice.
    pub fn read_new_passphrase(&self, variable_name: &str) -> Result<Zeroizing<String>> {
        let passphrase = self.read_unattended(variable_name).unwrap_or_else(|| {
            let passphrase = prompt_passphrase("New passphrase: ", variable_name)?;
            ensure!(
                passphrase == prompt_passphrase("Repeat the passphrase: ", variable_name)?,
                "the passphrases differ"
            );
            Ok(passphrase)
        })?;
        ensure!(!passphrase.is_empty(), "the passphrase is empty");
        Ok(passphrase)
    }

    fn read_unattended(&self, variable_name: &str) -> Option<Result<Zeroizing<String>>> {
        let from_environment = || std::env::var(variable_name).ok().map(|passphrase| Ok(passphrase.into()));
        self.passphrase_file.as_deref().map(read_secret_file).or_else(from_environment)
    }
}

fn prompt_passphrase(prompt: &str, variable_name: &str) -> Result<Zeroizing<String>> {
    let describe_failure =
        || format!("cannot read the passphrase from the terminal (--passphrase-file or {variable_name} can supply it)");
    crate::prompt::prompt_secret(prompt).with_context(describe_failure)
}

/// Reads a short text file, without the byte-order mark and the final line break that editors add.
pub fn read_secret_file(path: &Path) -> Result<Zeroizing<String>> {
    let bytes = Zeroizing::new(read_bounded_file(path, MAX_SECRET_FILE_BYTES)?);
    let text = str::from_utf8(&bytes).ok().filter(|text| !text.contains('\0'));
    let text = text.with_context(|| format!("{} is not UTF-8 text", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']).to_owned().into())
}
