//! `septet ceremony`: produce and verify the proof parameters.

use super::{audit::read_committees, bank::DirectoryOption, block_on, circuits::CircuitReport};
use crate::output::Output;
use anyhow::{Context, Result, bail};
use clap::Subcommand;
use septet_ceremony::{Ceremony, CeremonyError, CeremonyResult, Transcript};
use septet_config::{BankDirectory, files};
use septet_crypto::BankId;
use septet_evidence::LedgerSource;
use septet_ledger::{
    Committee, CommitteeChain, Role,
    view::{GetCircuitHistory, GetStatus},
};
use septet_process::{BankConnection, Participant, list_due_ceremonies, run_with_current_keys};
use septet_proof::circuit::Circuit;
use std::{
    path::{Path, PathBuf},
    time::Duration,
};
use tokio::signal::unix::{SignalKind, signal};

#[derive(Subcommand)]
pub enum CeremonyCommand {
    /// Take part in the open ceremonies, verify and install their parameters, and approve them. Run it on the console's machine
    Run {
        #[command(flatten)]
        bank: DirectoryOption,
        /// Seconds to wait for each bank whose turn comes first [default: 60, and 240 for the sweep circuit]
        #[arg(long)]
        turn_timeout_s: Option<u32>,
        /// The ceremony's circuit version [default: the newest, or all that the genesis has planned]
        #[arg(long)]
        circuit_version: Option<u8>,
    },
    /// Print the ledger's circuits and its open ceremony. Run it on the console's machine
    Status(DirectoryOption),
    /// Check every contribution of a transcript, and derive the parameters from it
    Verify {
        /// The genesis file
        #[arg(long, default_value = "genesis.json")]
        genesis: PathBuf,
        /// A bank's committees.bin. It is required if a contributor's console key is not the one in the genesis
        #[arg(long, value_name = "FILE")]
        committees: Option<PathBuf>,
        /// A bank's parameters/ceremony-N.transcript for circuit version N, or ceremony.transcript for version 1
        transcript: PathBuf,
    },
}

impl CeremonyCommand {
    pub fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Run { bank, turn_timeout_s, circuit_version } => {
                let directory = bank.open()?;
                let turn_timeout = turn_timeout_s.map(|seconds| Duration::from_secs(seconds.into()));
                block_on(run_until_signal(move || run_participant(&directory, circuit_version, turn_timeout, output)))
            }
            Self::Status(bank) => print_status(&bank.open()?, output),
            Self::Verify { genesis, committees, transcript } => {
                verify_transcript(&read_committees(&genesis, committees.as_deref())?, &transcript, output)
            }
        }
    }
}

/// Runs `work` on its own thread, so that a signal ends the command during a computation of several minutes.
async fn run_until_signal(work: impl FnOnce() -> Result<()> + Send + 'static) -> Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let (sender, receiver) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || sender.send(work()));
    tokio::select! {
        result = receiver => return result?,
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
    bail!("interrupted by a signal")
}

fn print_status(directory: &BankDirectory, output: Output) -> Result<()> {
    let report = BankConnection::run(directory, Role::Console, async |BankConnection { ref validator, .. }| {
        let status = validator.query(GetStatus).await?;
        status.verify(&directory.committees)?;
        Ok(CircuitReport::new(&status.parameters, &validator.query(GetCircuitHistory).await?))
    })?;
    output.print(&report, &report)
}

fn run_participant(
    directory: &BankDirectory,
    circuit_version: Option<u8>,
    turn_timeout: Option<Duration>,
    output: Output,
) -> Result<()> {
    let report_progress = output.start_progress_log();
    run_with_current_keys(directory, async |context, directory| {
        let connection = BankConnection::connect(context, directory, Role::Console)?;
        let versions = match circuit_version {
            Some(version) => vec![version],
            None => list_due_ceremonies(directory, &connection).await?,
        };
        let mut summaries = Vec::new();
        for version in versions {
            let mut participant =
                Participant::join_ceremony(directory, &connection, Some(version), Circuit::SUPPORTED, &report_progress)
                    .await?;
            let result =
                participant.complete_ceremony(turn_timeout.unwrap_or(participant.get_default_turn_timeout())).await?;
            let board = participant.get_board();
            let cheating_banks = Vec::from_iter(board.get_cheating_banks().clone());
            summaries.push(summarize_result(board.get_ceremony(), &result, &cheating_banks));
        }
        let (mut values, texts): (Vec<_>, Vec<_>) = summaries.into_iter().unzip();
        let mut value = values.pop().expect("the newest ceremony is always due");
        if !values.is_empty() {
            value["earlier_ceremonies"] = values.into();
        }
        output.print(&value, texts.join("\n"))
    })
}

fn verify_transcript(committees: &CommitteeChain, path: &Path, output: Output) -> Result<()> {
    let transcript = Transcript::from_bytes(&files::read_file(path)?);
    let transcript = transcript.with_context(|| format!("{} is not a ceremony transcript", path.display()))?;
    let system = (Circuit::find_supported(&transcript.circuit_hash)?.synthesize_system)();
    let mut ceremony =
        Ceremony::new(Committee::from_genesis(committees.get_genesis()), transcript.circuit_version, system);
    let (count, report_progress) = (transcript.contributions.len(), output.start_progress_log());
    for (number, contribution) in (1..).zip(transcript.contributions) {
        report_progress(&format!("Verifying contribution {number} of {count}, of bank {}", contribution.bank));
        let context = format!("contribution {number}, of bank {}, is invalid", contribution.bank);
        let result = ceremony.append_recorded(contribution, committees, &mut rand::rng());
        let hint = if result == Err(CeremonyError::InvalidSignature) { "; a later key needs --committees" } else { "" };
        result.context(context + hint)?;
    }
    let (value, text) = summarize_result(&ceremony, &ceremony.finish()?, &[]);
    output.print(&value, text)
}

fn summarize_result(
    ceremony: &Ceremony,
    result: &CeremonyResult,
    cheating_banks: &[BankId],
) -> (serde_json::Value, String) {
    let format_banks = |banks: &[BankId]| banks.iter().map(BankId::to_string).collect::<Vec<_>>().join(", ");
    let contributors = ceremony.get_transcript().list_contributors();
    let (transcript_hash, proving_key_hash) = (result.transcript_hash, result.circuit.proving_key_hash);
    let [first, second] = contributors.each_ref().map(|banks| format_banks(banks));
    let circuit_version = result.circuit.circuit_version;
    let mut text = format!(
        "The transcript of circuit version {circuit_version} is valid.\nPhase 1 banks  {first}\nPhase 2 banks  {second}\n"
    );
    text += &format!("Transcript     {transcript_hash}\nProving key    {proving_key_hash}\n");
    if !cheating_banks.is_empty() {
        text += &format!("Banks that posted an invalid message: {}\n", format_banks(cheating_banks));
    }
    let summary = serde_json::json!({
        "circuit_version": circuit_version,
        "contributors": contributors,
        "cheating_banks": cheating_banks,
        "transcript_hash": transcript_hash,
        "proving_key_hash": proving_key_hash,
    });
    (summary, text)
}
