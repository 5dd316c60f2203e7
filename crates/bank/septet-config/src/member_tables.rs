//! Keeps the `[[member]]` tables of `bank.toml` equal to the addresses that the bank uses.

use crate::{
    BankDirectory,
    committees::apply_published_addresses,
    directory::{CONFIG_FILE, read_config},
    files,
};
use anyhow::{Context, Result};
use septet_address::PeerAddress;
use std::os::unix::fs::MetadataExt as _;
use toml_edit::{DocumentMut, ser::to_document};

impl BankDirectory {
    /// Reads the validators' addresses that `bank.toml` has now, whatever a resolution has published.
    pub fn read_configured_validators(&self) -> Result<Vec<PeerAddress>> {
        Ok(read_config(&self.path)?.members.iter().map(|member| member.validator).collect())
    }

    /// Writes each published change of addresses to `bank.toml` once, so that a later edit of that file applies.
    pub fn save_published_addresses(&self) -> Result<()> {
        let _lock = self.lock_public_files()?;
        let configured = read_config(&self.path)?;
        configured.validate(self.genesis.test_network.is_some())?;
        let mut published = configured.clone();
        apply_published_addresses(&mut published, &self.committees);
        if published.members == configured.members {
            return Ok(());
        }
        let path = self.path.join(CONFIG_FILE).canonicalize()?;
        let mut document: DocumentMut = String::from_utf8(files::read_file(&path)?)?.parse()?;
        for member in published.members.iter().filter(|member| !configured.members.contains(member)) {
            for (key, value) in to_document(member)?.iter() {
                document["member"][member.bank.to_index()][key] = value.clone();
            }
        }
        files::replace_file(&path, document.to_string().as_bytes(), path.metadata()?.mode())
            .context("until the published addresses are saved, they override the [[member]] tables")
    }
}
