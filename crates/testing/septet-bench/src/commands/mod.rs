//! The subcommands.

mod check;
mod prepare;

use anyhow::{Context, Result, anyhow};
use septet_bench::{
    faulty::{Behavior, CeremonyFault, cheat_in_ceremony},
    run::{Run, RunOptions, join_run},
    workload::{Scale, Workload},
};
use septet_config::BankDirectory;
use septet_process::ProcessOptions;
use septet_proof::circuit::Circuit;
use std::{fs::File, io::Write, path::PathBuf, process::ExitCode};

/// Threads that send payments. More would only add wake-ups; use more generators instead.
const MAX_RUNTIME_THREADS: usize = 6;

/// Load generation, fault injection and history checking for Septet
#[derive(clap::Parser)]
#[command(name = "septet-bench", version)]
pub enum Command {
    /// Run a workload, check its history, and exit with 1 if a promise was broken
    Run {
        #[command(flatten)]
        workload: WorkloadArguments,
        /// Write the full report to this JSON file
        #[arg(long, value_name = "FILE")]
        report: Option<PathBuf>,
        #[command(flatten)]
        options: RunOptions,
    },
    /// Write the seven bank directories of a workload for banks on other machines
    Prepare(prepare::PrepareCommand),
    /// Check a run on other machines against the faults that were injected, and exit with 1 if a promise was broken
    Check(check::CheckCommand),
    /// Generate a share of the load of a `run --generator-count` on another machine
    Join {
        /// HOST:PORT of that run's --listen socket
        address: String,
    },
    /// Run one process of a Byzantine bank
    FaultyBank {
        behavior: Behavior,
        /// The role that the behavior replaces
        #[arg(long)]
        role: String,
        #[command(flatten)]
        options: ProcessOptions,
    },
    /// Cheat in the proof ceremony, instead of `septet ceremony run`
    FaultyCeremony {
        /// What the bank posts in phase 1
        phase_1_fault: CeremonyFault,
        /// What the bank posts in phase 2
        phase_2_fault: CeremonyFault,
        /// The bank's directory
        #[arg(long, env = "SEPTET_BANK_DIRECTORY")]
        directory: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct WorkloadArguments {
    /// The workload's TOML file
    workload: PathBuf,
    #[command(flatten)]
    scale: Scale,
    /// Replace the workload's round_trip_ms and round_trip_matrix_ms
    #[arg(long, value_name = "MS")]
    round_trip_ms: Option<u16>,
    /// Replace the workload's wallet_round_trip_ms
    #[arg(long, value_name = "MS")]
    wallet_round_trip_ms: Option<u16>,
}

impl WorkloadArguments {
    fn load_workload(&self) -> Result<Workload> {
        let mut workload = Workload::load(&self.workload)?;
        if let Some(round_trip_ms) = self.round_trip_ms {
            workload.round_trip_ms = round_trip_ms.into();
            workload.round_trip_matrix_ms = None;
        }
        workload.wallet_round_trip_ms = self.wallet_round_trip_ms.map_or(workload.wallet_round_trip_ms, f64::from);
        workload.apply_scale(self.scale).context("the scaled workload is invalid")
    }
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Self::Run { workload, report, options } => {
                return run_workload(workload.load_workload()?, report, &options);
            }
            Self::Check(command) => return command.run(),
            Self::Prepare(command) => command.run(),
            Self::Join { address } => block_on(join_run(&address)),
            Self::FaultyBank { behavior, role, options } => behavior.run_process(&role, &options),
            Self::FaultyCeremony { phase_1_fault, phase_2_fault, directory } => {
                let directory = BankDirectory::open(&directory)?;
                cheat_in_ceremony(&directory, Circuit::SUPPORTED, [phase_1_fault, phase_2_fault])
            }
        }?;
        Ok(ExitCode::SUCCESS)
    }
}

fn run_workload(workload: Workload, report_path: Option<PathBuf>, options: &RunOptions) -> Result<ExitCode> {
    // Opened first, so that a wrong path does not waste a run.
    let open_report = |path: PathBuf| {
        File::options()
            .create(true)
            .append(true)
            .open(&path)
            .with_context(|| format!("cannot write {}", path.display()))
    };
    let report_file = report_path.map(open_report).transpose()?;
    let report = block_on(async {
        let run = Run::prepare(workload, options).await?;
        run.execute().await?;
        run.finish().await
    })?;
    if let Some(mut file) = report_file {
        file.set_len(0)?;
        writeln!(file, "{}", serde_json::to_string_pretty(&report)?)?;
    }
    writeln!(std::io::stdout(), "{report}")?;
    Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Runs `future` until it completes or a signal stops it, which drops it and so removes its banks.
fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    // Each emulated link takes two descriptors, and each wallet's session three.
    rlimit::increase_nofile_limit(u64::MAX)?;
    let thread_count = rayon::current_num_threads().min(MAX_RUNTIME_THREADS);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?;
    let result = runtime.block_on(async {
        tokio::select! {
            () = septet_process::wait_for_stop_signal()? => Err(anyhow!("interrupted")),
            result = Box::pin(future) => result,
        }
    });
    runtime.shutdown_background();
    result
}
