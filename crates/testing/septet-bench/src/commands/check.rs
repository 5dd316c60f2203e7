//! `septet-bench check`.

use anyhow::Result;
use septet_bench::{banks::FaultLog, run::Recording};
use septet_devnet::Devnet;
use std::{io::Write, path::PathBuf, process::ExitCode, time::Duration};

#[derive(clap::Args)]
pub struct CheckCommand {
    /// The file that `run --history` wrote
    history: PathBuf,
    /// The directory that `prepare` wrote. Its banks must still run
    #[arg(long, value_name = "DIRECTORY")]
    network: PathBuf,
    /// The TOML file of the faults that were injected during the run
    #[arg(long, value_name = "FILE")]
    fault_log: PathBuf,
    /// How long five connected honest banks may certify nothing
    #[arg(long, default_value_t = 10, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    stall_timeout: u32,
    /// How long a bank may take to serve the next page of its ledger
    #[arg(long, default_value_t = 300, value_name = "SECONDS")]
    catch_up_timeout: u32,
}

impl CheckCommand {
    pub fn run(self) -> Result<ExitCode> {
        let (fault_log, devnet) = (FaultLog::load(&self.fault_log)?, Devnet::open(&self.network)?);
        let [stall_timeout, catch_up_timeout] =
            [self.stall_timeout, self.catch_up_timeout].map(|seconds| Duration::from_secs(seconds.into()));
        let recording = Recording::read_file(&self.history)?;
        let result = recording.check_with_faults(&devnet, &fault_log, stall_timeout, catch_up_timeout)?;
        writeln!(std::io::stdout(), "{}", serde_json::to_string_pretty(&result)?)?;
        Ok(if result.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}
