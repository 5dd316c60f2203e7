//! `septet audit court-key`, `open` and `verify`: the court's offline steps.

use super::{GenesisOption, describe_network, format_banks};
use crate::output::{CodedError, Output};
use anyhow::{Context, Result, ensure};
use clap::Args;
use septet_config::{SecretName, SecretStore};
use septet_crypto::BankId;
use septet_escrow::ResultSecretKey;
use septet_evidence::format_time;
use septet_evidence::{
    BundleReport, Row, SealedStatement, Statement, StatementBundle, VerifiedOrder, VerifiedStatement, has_signature,
    open_bundle, verify_bundle,
};
use septet_ledger::{CommitteeChain, Currency, Genesis};
use std::fs::File;
use std::io::{BufReader, Seek, Write};
use std::path::{Path, PathBuf};

/// Creates `path`, readable by its owner only, if and when `write_content` succeeds.
pub(super) fn create_result_file<T>(path: &Path, write_content: impl FnOnce(&mut File) -> Result<T>) -> Result<T> {
    ensure!(!path.exists(), "{} exists; choose another path or delete it", path.display());
    let describe_failure = || format!("cannot write {}", path.display());
    let directory = std::path::absolute(path)?.parent().with_context(describe_failure)?.to_owned();
    let mut file = tempfile::NamedTempFile::new_in(directory).with_context(describe_failure)?;
    let result = write_content(file.as_file_mut())?;
    file.as_file().sync_all().with_context(describe_failure)?;
    file.persist_noclobber(path).with_context(describe_failure)?;
    Ok(result)
}

pub(super) fn create_evidence_error(path: &Path) -> CodedError {
    CodedError { code: "invalid_evidence".into(), message: format!("{} is not valid evidence", path.display()) }
}

pub(super) fn read_result_key(path: &Path) -> Result<ResultSecretKey> {
    Ok(ResultSecretKey::from_seed(&*SecretStore::read_seed_file(path)?))
}

#[derive(Args)]
pub struct CourtKeyOptions {
    /// The secret key file; it is created unless it exists
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
}

impl CourtKeyOptions {
    pub fn run(self, output: Output) -> Result<()> {
        let is_new = !self.key.exists();
        if is_new {
            let seed = SecretStore::generate_owned_seed(SecretName::Result, None, &mut rand::rng());
            SecretStore::write_seed_file(&self.key, &seed)?;
        }
        let public_key = read_result_key(&self.key)?.get_public_key();
        let (action, path) = (if is_new { "Created" } else { "Read" }, self.key.display());
        output.print(
            &serde_json::json!({ "court_key": public_key, "is_new": is_new }),
            format!("{action} the secret key {path}. State this public key in the order:\n{public_key}"),
        )
    }
}

#[derive(Args)]
pub struct OpenOptions {
    /// The sealed bundle that a bank's console collected
    sealed_bundle: PathBuf,
    #[command(flatten)]
    genesis: GenesisOption,
    /// The secret key file from `septet audit court-key`
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The evidence bundle to create, which holds the plaintext
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

impl OpenOptions {
    pub fn run(self, output: Output) -> Result<()> {
        let (committees, key) = (self.genesis.read_committees()?, read_result_key(&self.key)?);
        if super::person::is_person_file(&self.sealed_bundle)? {
            return super::person::open_bundle(&self.sealed_bundle, &committees, &key, &self.output, output);
        }
        let progress = output.start_progress("Checking shares and decrypting", None);
        let is_statement =
            has_signature(&self.sealed_bundle, &[SealedStatement::SIGNATURE, StatementBundle::SIGNATURE])?;
        let summary = create_result_file(&self.output, |file| {
            if !is_statement {
                return open_bundle(&committees, &key, &self.sealed_bundle, file);
            }
            let (bundle, summary) =
                SealedStatement::from_bytes(&std::fs::read(&self.sealed_bundle)?)?.open(&committees, &key)?;
            Ok(file.write_all(&bundle.to_bytes()).map(|()| summary)?)
        })?;
        drop(progress);
        let silent_banks = summary.banks.iter().filter(|bank| bank.missing_chunk_count > 0).map(|bank| bank.bank);
        let text = format!(
            "Wrote {} with {} {}. `septet audit verify --rows FILE` checks and exports them.\n\
             Banks that signed bad shares:          {}\n\
             Banks that did not answer every chunk: {}",
            self.output.display(),
            summary.target_count,
            if is_statement { "accounts' statements" } else { "rows" },
            format_banks(&summary.list_cheating_banks()),
            format_banks(&silent_banks.collect::<Vec<_>>()),
        );
        output.print(&summary, text)
    }
}

#[derive(Args)]
pub struct VerifyOptions {
    /// The evidence bundle
    bundle: PathBuf,
    #[command(flatten)]
    genesis: GenesisOption,
    /// Write the verified rows to this CSV file
    #[arg(long, value_name = "FILE")]
    rows: Option<PathBuf>,
    /// Compare the evidence of a hold, lift or seizure with this signed batch, and report the rows that it leaves out
    #[arg(long, value_name = "FILE")]
    batch: Option<PathBuf>,
}

impl VerifyOptions {
    pub fn run(self, output: Output) -> Result<()> {
        let (committees, path) = (self.genesis.read_committees()?, self.bundle.display());
        if has_signature(&self.bundle, &[septet_evidence::holds::HoldBundle::SIGNATURE])? {
            let paths = (self.rows.as_deref(), self.batch.as_deref());
            return super::holds::verify_bundle(&self.bundle, &committees, paths, output);
        }
        ensure!(self.batch.is_none(), "--batch applies only to the evidence of a hold, lift or seizure");
        if super::person::is_person_file(&self.bundle)? {
            return super::person::verify_bundle(&self.bundle, &committees, self.rows.as_deref(), output);
        }
        if has_signature(&self.bundle, &[StatementBundle::SIGNATURE, SealedStatement::SIGNATURE])? {
            return self.verify_statement(&committees, output);
        }
        let genesis = committees.get_genesis();
        let file = File::open(&self.bundle).with_context(|| format!("cannot read {path}"))?;
        let progress = output.start_progress("Verifying bytes", Some(file.metadata()?.len()));
        let mut input = BufReader::new(progress.wrap_read(file));
        let mut verify = |mut csv_file: Option<&mut File>| {
            // A failure to write the rows is kept apart, because it says nothing about the evidence.
            let mut write_result = Ok(());
            let report = verify_bundle(&committees, &mut input, |rows| {
                if let (Some(file), Ok(())) = (&mut csv_file, &write_result) {
                    write_result = append_csv_rows(file, &rows, &genesis.currency);
                }
            });
            report
                .context(create_evidence_error(&self.bundle))
                .and_then(|report| write_result.context("cannot write the rows").map(|()| report))
        };
        let report = match &self.rows {
            Some(path) => create_result_file(path, |file| verify(Some(file)))?,
            None => verify(None)?,
        };
        progress.finish_and_clear();
        let BundleReport { order, bad_share_evidence } = report;
        let row_count = order.get_order().content.count_targets();
        let (details, value) = describe_order(genesis, &order, row_count, bad_share_evidence.into_keys().collect());
        let claim = format!("all {row_count} rows are the correct decryptions of the order's targets");
        output.print(&value, format!("The evidence is valid: {claim}.{details}"))
    }

    fn verify_statement(&self, committees: &CommitteeChain, output: Output) -> Result<()> {
        let (genesis, progress) = (committees.get_genesis(), output.start_progress("Verifying", None));
        let verified =
            StatementBundle::from_bytes(&std::fs::read(&self.bundle)?).and_then(|bundle| bundle.verify(committees));
        let VerifiedStatement { order, statement, attesting_banks, balance_attesting_banks, cheating_banks } =
            verified.context(create_evidence_error(&self.bundle))?;
        drop(progress);
        if let Some(path) = &self.rows {
            let rows = septet_table::write_csv(Statement::COLUMN_NAMES, statement.list_cells(&genesis.currency))?;
            create_result_file(path, |file| Ok(file.write_all(&rows)?))?;
        }
        let (scope, row_count) = (order.get_statement_scope().expect("the bundle is verified"), statement.count_rows());
        let (details, mut value) = describe_order(genesis, &order, row_count, cheating_banks.into_iter().collect());
        let gaps = statement.list_gaps();
        let text = format!(
            "The evidence is valid: it decrypts to {row_count} rows of {} accounts.{details}\n\
             Period:                from {} until {}\n\
             Operations attested:   by banks {}\n\
             Balances decrypted:    {}\n\
             What the statement can lack:\n- {}",
            statement.accounts.len(),
            format_time(scope.start_ms),
            format_time(scope.end_ms),
            format_banks(&attesting_banks),
            balance_attesting_banks.as_ref().map_or("by the court's key or from this file's shares".into(), |banks| {
                format!("by banks {}", format_banks(banks))
            }),
            gaps.iter().map(String::as_str).chain(Statement::LIMITS.iter().copied()).collect::<Vec<_>>().join("\n- "),
        );
        (value["start_ms"], value["end_ms"]) = (scope.start_ms.into(), scope.end_ms.into());
        value["attesting_banks"] = serde_json::json!(attesting_banks);
        value["balance_attesting_banks"] = serde_json::json!(balance_attesting_banks);
        value["gaps"] = gaps.into();
        output.print(&value, text)
    }
}

/// Appends `rows` to `file`, preceded by the header if the file is empty.
fn append_csv_rows(file: &mut File, rows: &[Row], currency: &Currency) -> Result<()> {
    let header = rows.first().context("a chunk has no rows")?.list_column_names();
    let start = if file.stream_position()? == 0 { 0 } else { septet_table::write_csv(header, [])?.len() };
    Ok(file.write_all(&septet_table::write_csv(header, rows.iter().map(|row| row.to_cells(currency)))?[start..])?)
}

/// Returns the lines and the JSON fields that the reports of all kinds of order have.
pub(super) fn describe_order(
    genesis: &Genesis,
    order: &VerifiedOrder,
    row_count: usize,
    cheating_banks: Vec<BankId>,
) -> (String, serde_json::Value) {
    let (content, entry) = (&order.get_order().content, order.get_entry());
    let (ledger_id, order_id) = (genesis.get_ledger_id(), order.get_id());
    let network_note = describe_network(genesis);
    let approving_banks = order.get_order().approvals.list_banks();
    let text = format!(
        "{network_note}\n\
         Ledger:                {ledger_id}\n\
         Order:                 {order_id} ({})\n\
         Case:                  {:?} at {:?}\n\
         Document SHA-256:      {}\n\
         Committed:             {} (sequence {})\n\
         Approved by banks:     {}\n\
         Bad shares from banks: {}",
        content.get_kind(),
        content.case.case_number,
        content.case.court,
        content.document_hash,
        format_time(entry.time_ms),
        entry.sequence,
        format_banks(&approving_banks),
        format_banks(&cheating_banks),
    );
    let value = serde_json::json!({
        "ledger_id": ledger_id,
        "order_id": order_id,
        "kind": content.get_kind(),
        "case": content.case,
        "document_hash": content.document_hash,
        "sequence": entry.sequence,
        "time_ms": entry.time_ms,
        "is_test_network": genesis.test_network.is_some(),
        "row_count": row_count,
        "approving_banks": approving_banks,
        "cheating_banks": cheating_banks,
    });
    (text, value)
}
