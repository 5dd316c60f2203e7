//! `septet audit certificate`.

use super::{GenesisOption, describe_network, format_banks};
use crate::output::{CodedError, Output};
use anyhow::{Context, Result, ensure};
use clap::Args;
use septet_crypto::Digest;
use septet_evidence::format_time;
use septet_ledger::{CommitCertificate, CommitteeChain, PaymentReference, WithChanges};
use std::{
    fs::File,
    io::Read,
    path::{Path, PathBuf},
};

/// A certificate with the longest possible path has less than 8 KiB in hexadecimal, without its committee changes.
const MAX_CERTIFICATE_SIZE: u64 = 8192 + 2 * CommitteeChain::MAX_BYTES as u64;

#[derive(Args)]
pub struct CertificateOptions {
    /// The certificate, as the wallet API returns it or in hexadecimal
    certificate: PathBuf,
    #[command(flatten)]
    genesis: GenesisOption,
    /// Also require that the certificate is for the payment with this reference
    #[arg(long)]
    reference: Option<PaymentReference>,
    /// Also require that the certificate is for the operation with this hash
    #[arg(long, value_name = "HASH")]
    operation_hash: Option<Digest>,
}

impl CertificateOptions {
    pub fn run(self, output: Output) -> Result<()> {
        let committees = self.genesis.read_committees()?;
        let CommitCertificate { entry, certified_checkpoint, .. } =
            read_certificate(&self.certificate, &committees, self.operation_hash, self.reference)?;

        let (ledger_id, signing_banks) =
            (committees.get_genesis().get_ledger_id(), certified_checkpoint.signatures.list_banks());
        let (reference, height) = (entry.to_reference(), certified_checkpoint.checkpoint.height);
        let epoch = certified_checkpoint.checkpoint.committee_epoch;
        let network_note = describe_network(committees.get_genesis());
        let text = format!(
            "The certificate is valid.{network_note}\n\
             Ledger:          {ledger_id}\n\
             Sequence:        {} (reference {reference} if it is a payment)\n\
             Operation hash:  {}\n\
             Committed at:    {}\n\
             Signed by banks: {} (checkpoint {height}, committee epoch {epoch})",
            entry.sequence,
            entry.operation_hash,
            format_time(entry.time_ms),
            format_banks(&signing_banks),
        );
        let value = serde_json::json!({
            "ledger_id": ledger_id, "entry": entry, "reference": reference, "height": height, "signing_banks": signing_banks,
            "committee_epoch": epoch, "is_test_network": committees.get_genesis().test_network.is_some(),
        });
        output.print(&value, text)
    }
}

/// Reads and verifies the certificate at `path`. It must match `operation_hash` and `reference` if they are present.
pub fn read_certificate(
    path: &Path,
    committees: &CommitteeChain,
    operation_hash: Option<Digest>,
    reference: Option<PaymentReference>,
) -> Result<CommitCertificate> {
    let mut bytes = Vec::new();
    let read_result = File::open(path).and_then(|file| file.take(MAX_CERTIFICATE_SIZE).read_to_end(&mut bytes));
    let path = path.display();
    read_result.with_context(|| format!("cannot read {path}"))?;
    let invalid =
        CodedError { code: "invalid_certificate".into(), message: format!("{path} is not a valid certificate") };
    verify_certificate(&bytes, committees, operation_hash, reference).context(invalid)
}

fn verify_certificate(
    bytes: &[u8],
    committees: &CommitteeChain,
    operation_hash: Option<Digest>,
    reference: Option<PaymentReference>,
) -> Result<CommitCertificate> {
    // The binary form starts with its version byte, which is not a hexadecimal digit.
    let text = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes).trim_ascii();
    let bytes = if text.first().is_some_and(u8::is_ascii_hexdigit) { &hex::decode(text)? } else { bytes };
    let WithChanges::<CommitCertificate> { value: certificate, changes } = WithChanges::from_bytes(bytes)?;
    let committees =
        committees.to_extended(&changes).context("a committee change or a restart in the file is invalid or lost")?;
    let epoch = certificate.get_epoch();
    ensure!(
        committees.get_committee(epoch).is_some(),
        "the file lacks the changes that lead to committee epoch {epoch}; supply them with --committees"
    );
    certificate.verify(&committees, &operation_hash.unwrap_or(certificate.entry.operation_hash))?;
    let actual = certificate.entry.to_reference();
    let expected = reference.unwrap_or(actual);
    ensure!(actual == expected, "the certificate is for {actual}, expected {expected}");
    Ok(certificate)
}
