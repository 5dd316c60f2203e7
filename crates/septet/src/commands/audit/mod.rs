//! `septet audit`: checks that need no trust in any bank.

mod batch;
pub(super) mod books;
mod bundle;
pub(super) mod certificate;
mod holds;
mod ledger;
mod person;

use crate::output::Output;
use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use septet_config::files;
use septet_crypto::BankId;
use septet_ledger::{CommitteeChain, Genesis};
use septet_table::read_bounded_file;
use std::path::{Path, PathBuf};

#[derive(Subcommand)]
pub enum AuditCommand {
    /// Check an evidence bundle offline, and export its rows
    Verify(bundle::VerifyOptions),
    /// Check a commit certificate offline
    Certificate(certificate::CertificateOptions),
    /// Execute a bank's whole ledger again, recompute the banks' positions, and list every order ever committed
    Ledger(ledger::LedgerOptions),
    /// Create a key with which a court receives results that no bank can read, or print its public key
    CourtKey(bundle::CourtKeyOptions),
    /// Decrypt a sealed bundle offline with a court key, and write the evidence bundle
    Open(bundle::OpenOptions),
    /// Sign a list of holds, lifts or seizures offline with a court key, for a bank to enter as one order
    SignBatch(holds::SignOptions),
    /// List the invalid batches that other banks signed and sent to this bank's workers
    InvalidBatches(batch::ListOptions),
    /// Check offline that a bank signed an invalid batch
    Batch(batch::VerifyOptions),
}

impl AuditCommand {
    pub fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Verify(options) => options.run(output),
            Self::Certificate(options) => options.run(output),
            Self::Ledger(options) => options.run(output),
            Self::CourtKey(options) => options.run(output),
            Self::Open(options) => options.run(output),
            Self::SignBatch(options) => options.run(output),
            Self::InvalidBatches(options) => options.run(output),
            Self::Batch(options) => options.run(output),
        }
    }
}

#[derive(Args)]
pub struct GenesisOption {
    /// The ledger's genesis.json, which is the only trusted input
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// A file from `septet committee export`. It exposes what a replaced committee has signed after its epoch
    #[arg(long, value_name = "FILE")]
    committees: Option<PathBuf>,
}

impl GenesisOption {
    pub fn read_committees(&self) -> Result<CommitteeChain> {
        read_committees(&self.genesis, self.committees.as_deref())
    }
}

/// Reads a genesis, and verifies the changes in `changes_path` from it.
pub fn read_committees(genesis_path: &Path, changes_path: Option<&Path>) -> Result<CommitteeChain> {
    let genesis = files::read_json(genesis_path)?;
    let Some(path) = changes_path else { return Ok(CommitteeChain::new(genesis)) };
    CommitteeChain::from_bytes(genesis, &read_bounded_file(path, CommitteeChain::MAX_BYTES)?)
        .with_context(|| format!("{} is not a committee chain of this genesis", path.display()))
}

/// Returns the sentence that follows a verdict on a file of a test network, and nothing for any other ledger.
pub fn describe_network(genesis: &Genesis) -> &'static str {
    if genesis.test_network.is_some() { " This ledger is a test network." } else { "" }
}

fn format_banks(banks: &[BankId]) -> String {
    if banks.is_empty() { "none".into() } else { banks.iter().map(BankId::to_string).collect::<Vec<_>>().join(", ") }
}
