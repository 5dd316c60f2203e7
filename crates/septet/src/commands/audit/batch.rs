//! `septet audit invalid-batches` and `septet audit batch`.

use super::GenesisOption;
use crate::commands::bank::DirectoryOption;
use crate::output::{CodedError, Output};
use anyhow::{Context, Result, bail};
use clap::Args;
use septet_config::files;
use septet_crypto::{BankId, Digest};
use septet_evidence::{LedgerSource, format_time};
use septet_ledger::{
    CommitteeChain, Role,
    batch::Batch,
    view::{GetMonthSchedule, GetStatus},
};
use septet_messages::worker::{WorkerPool, WorkerRequest, WorkerResponse};
use septet_process::BankConnection;
use septet_worker::BatchEvidence;
use serde::Serialize;
use std::{collections::BTreeMap, fmt, path::PathBuf, time::Duration};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// What verified evidence proves.
#[derive(Serialize)]
struct Finding {
    bank: BankId,
    batch_digest: Digest,
    created_at_ms: u64,
    defect: String,
    file: Option<PathBuf>,
}

impl Finding {
    fn from_evidence(evidence: &BatchEvidence, committees: &CommitteeChain, file: Option<PathBuf>) -> Result<Self> {
        let (header, defect) = (evidence.batch.header, evidence.verify(committees, &mut rand::rng())?.to_string());
        let (bank, batch_digest, created_at_ms) = (header.origin, header.compute_digest(), header.created_at_ms);
        Ok(Self { bank, batch_digest, created_at_ms, defect, file })
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Bank {} signed an invalid batch: {}.", self.bank, self.defect)?;
        writeln!(formatter, "Batch: {}\nDated: {}", self.batch_digest, format_time(self.created_at_ms))?;
        self.file.iter().try_for_each(|file| writeln!(formatter, "File:  {}", file.display()))
    }
}

#[derive(Args)]
pub struct ListOptions {
    #[command(flatten)]
    bank: DirectoryOption,
    /// Also write each batch to a file in this directory, for `septet audit batch`
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: Option<PathBuf>,
}

impl ListOptions {
    pub fn run(self, output: Output) -> Result<()> {
        let directory = self.bank.open()?;
        let (status, month_schedule, batches) = BankConnection::run(&directory, Role::Console, async |connection| {
            let status = connection.validator.query(GetStatus).await?;
            let needs_months = status.parameters.needs_month_keys();
            let month_schedule =
                if needs_months { Some(connection.validator.query(GetMonthSchedule).await?) } else { None };
            Ok((status, month_schedule, fetch_batches(&connection.workers).await?))
        })?;
        self.output_directory.as_deref().map(files::create_private_directory).transpose()?;
        let (mut findings, mut unverified, mut notes) = (Vec::new(), Vec::new(), Vec::new());
        for ((bank, digest), batch) in batches {
            let evidence = BatchEvidence { status: status.clone(), batch, month_schedule: month_schedule.clone() };
            let file = self.output_directory.as_ref().map(|path| path.join(format!("bank-{bank}-{digest}.batch")));
            let finding = match Finding::from_evidence(&evidence, &directory.committees, file) {
                Ok(finding) => finding,
                Err(error) => {
                    let cause = format!("{error:#}");
                    notes.push(format!("The stored batch {digest} proves nothing against bank {bank}: {cause}.\n"));
                    unverified.push(serde_json::json!({ "bank": bank, "batch_digest": digest, "cause": cause }));
                    continue;
                }
            };
            if let Some(file) = &finding.file {
                files::write_public_file(file, &evidence.to_bytes())?;
            }
            findings.push(finding);
        }
        let text = findings.iter().map(Finding::to_string).chain(notes).collect::<Vec<_>>().join("\n");
        let text = if text.is_empty() { "No worker holds an invalid batch." } else { &text };
        output.print(&serde_json::json!({ "batches": findings, "unverified": unverified }), text)
    }
}

/// Returns the distinct invalid batches of all `workers`, by origin and digest.
async fn fetch_batches(workers: &WorkerPool) -> Result<BTreeMap<(BankId, Digest), Batch>> {
    let mut batches = BTreeMap::new();
    for (worker_index, worker) in workers.get_clients().iter().enumerate() {
        for origin in BankId::ALL {
            let response = worker.call(WorkerRequest::GetEvidence(origin), CALL_TIMEOUT).await;
            let response = response.with_context(|| format!("worker {worker_index} does not answer"))?;
            let WorkerResponse::Evidence(batch) = response else {
                bail!("worker {worker_index} cannot read its evidence against bank {origin}");
            };
            batches.extend(batch.map(|batch| ((origin, batch.header.compute_digest()), *batch)));
        }
    }
    Ok(batches)
}

#[derive(Args)]
pub struct VerifyOptions {
    /// A file that `septet audit invalid-batches` wrote
    file: PathBuf,
    #[command(flatten)]
    genesis: GenesisOption,
}

impl VerifyOptions {
    pub fn run(self, output: Output) -> Result<()> {
        let (committees, bytes) = (self.genesis.read_committees()?, files::read_file(&self.file)?);
        let message = format!("{} is not evidence of an invalid batch", self.file.display());
        let verify_file = || Finding::from_evidence(&BatchEvidence::from_bytes(&bytes)?, &committees, Some(self.file));
        let finding = verify_file().context(CodedError { code: "invalid_evidence".into(), message })?;
        output.print(&finding, &finding)
    }
}
