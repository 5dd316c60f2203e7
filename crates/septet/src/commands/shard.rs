//! `septet shard`: spread a bank's key index over several machines.

use super::bank::DirectoryOption;
use crate::output::Output;
use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use septet_config::PeerAddress;
use septet_process::{ServiceProcess, lock_directory};
use septet_shard::{SHARD_COUNT, ShardSettings, ShardStatus, run_shard_machine};
use serde_json::json;
use std::{
    net::SocketAddr,
    path::PathBuf,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Subcommand)]
pub enum ShardCommand {
    /// Create the secret that the validator shares with its shard machines
    Init(DirectoryOption),
    /// Run a shard machine
    Run(RunOptions),
    /// Add running machines, and wait until they hold their shards
    Add {
        #[command(flatten)]
        options: ChangeOptions,
        /// HOST:PORT of each machine. The first call needs at least two
        #[arg(required = true, value_name = "ADDRESS")]
        machines: Vec<PeerAddress>,
    },
    /// Replace a machine, which may be lost, and wait until the bank no longer needs it
    Replace {
        #[command(flatten)]
        options: ChangeOptions,
        /// HOST:PORT of the machine that leaves, and of the running machine that joins
        #[arg(required = true, num_args = 2, action = clap::ArgAction::Set, value_names = ["OLD", "NEW"])]
        machines: Vec<PeerAddress>,
    },
    /// Remove machines, and wait until the bank no longer needs them. Removing all moves the keys back to the validator
    Remove {
        #[command(flatten)]
        options: ChangeOptions,
        /// HOST:PORT of each machine
        #[arg(required = true, value_name = "ADDRESS")]
        machines: Vec<PeerAddress>,
    },
    /// Show the machines, and whether every shard has its two copies
    Status(DirectoryOption),
}

#[derive(Args)]
pub struct RunOptions {
    /// The directory of the machine's shards
    #[arg(long, env = "SEPTET_SHARD_DIRECTORY")]
    directory: PathBuf,
    /// A copy of the secret from `septet shard init` [default: shard.key in the directory]
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// The socket for the validator
    #[arg(long, env = "SEPTET_SHARD_LISTEN", default_value = "[::]:7800")]
    listen: SocketAddr,
    /// The socket of /metrics, /health and /ready
    #[arg(long, env = "SEPTET_SHARD_METRICS_LISTEN", default_value = "127.0.0.1:7801")]
    metrics_listen: SocketAddr,
    /// Stop when standard input closes, as it does when the parent process dies
    #[arg(long, hide = true)]
    exit_with_stdin: bool,
}

#[derive(Args)]
pub struct ChangeOptions {
    #[command(flatten)]
    bank: DirectoryOption,
    /// Return once the list of machines is changed. `septet shard status` then shows the progress
    #[arg(long)]
    no_wait: bool,
}

impl ShardCommand {
    pub fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Init(bank) => create_key(&ShardSettings::new(&bank.open()?), output),
            Self::Run(options) => options.run_machine(),
            Self::Add { options, machines } => options.change_machines(&[], &machines, output),
            Self::Replace { options, machines } => options.change_machines(&machines[..1], &machines[1..], output),
            Self::Remove { options, machines } => options.change_machines(&machines, &[], output),
            Self::Status(bank) => print_status(&ShardSettings::new(&bank.open()?), output),
        }
    }
}

fn create_key(settings: &ShardSettings, output: Output) -> Result<()> {
    lock_directory(settings.get_directory())?;
    settings.create_key()?;
    let path = settings.get_key_path();
    output.print(
        &json!({ "key_file": path }),
        format_args!(
            "Copy {} to the directory of each shard machine, start `septet shard run` there, and then run `septet shard add` here.",
            path.display()
        ),
    )
}

impl RunOptions {
    fn run_machine(self) -> Result<()> {
        let Self { directory, key_file, listen, metrics_listen, exit_with_stdin } = self;
        lock_directory(&directory)?;
        let process =
            ServiceProcess { role: "shard", name: &listen.to_string(), directory: &directory, exit_with_stdin };
        process.prepare(metrics_listen, None)?;
        let key_file = key_file.unwrap_or_else(|| directory.join("shard.key"));
        run_shard_machine(&directory, &key_file, listen, || process.report_start())
    }
}

impl ChangeOptions {
    fn change_machines(self, removed: &[PeerAddress], added: &[PeerAddress], output: Output) -> Result<()> {
        let settings = ShardSettings::new(&self.bank.open()?);
        let key_path = settings.get_key_path();
        ensure!(key_path.try_exists()?, "{} is missing; run `septet shard init`", key_path.display());
        lock_directory(settings.get_directory())?;
        let mut machines = settings.read_machines()?.unwrap_or_default();
        for machine in removed {
            ensure!(machines.contains(machine), "{machine} is no shard machine of this bank");
        }
        machines.retain(|machine| !removed.contains(machine));
        machines.extend(added);
        settings.write_machines(&machines)?;
        if !self.no_wait {
            wait_until_complete(&settings, &machines, output);
        }
        print_status(&settings, output)
    }
}

fn get_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// Returns the validator's report, unless that is of another list than `machines`.
fn read_current_status(settings: &ShardSettings, machines: &[PeerAddress]) -> Option<ShardStatus> {
    settings.read_status().filter(|status| status.machines.iter().cloned().eq(machines.iter().map(ToString::to_string)))
}

fn wait_until_complete(settings: &ShardSettings, machines: &[PeerAddress], output: Output) {
    let (start_time_ms, log_progress, mut last_problems) = (get_time_ms(), output.start_progress_log(), Vec::new());
    log_progress("Waiting for the validator to move the shards. It continues if this command is interrupted.");
    loop {
        match read_current_status(settings, machines).filter(|status| status.time_ms > start_time_ms) {
            Some(ShardStatus { incomplete_shard_count: 0, .. }) => return,
            Some(ShardStatus { problems, .. }) if problems != last_problems => {
                problems.iter().for_each(|problem| log_progress(problem));
                last_problems = problems;
            }
            _ => {}
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn print_status(settings: &ShardSettings, output: Output) -> Result<()> {
    let Some(machines) = settings.read_machines()? else {
        return output.print(&json!({ "machines": [], "report": null }), "The bank has no list of shard machines.");
    };
    let names = Vec::from_iter(machines.iter().map(ToString::to_string));
    let mut text = format!("Shard machines: {}\n", if names.is_empty() { "none".into() } else { names.join(", ") });
    let status = read_current_status(settings, &machines);
    text += &match &status {
        None => "The validator has not finished a pass with this list. Keep all earlier machines running.".into(),
        Some(status) => format!(
            "The validator reported {} s ago: {} keys are on shard machines, and {} on its own disk.\n{}\n{}",
            get_time_ms().saturating_sub(status.time_ms) / 1_000,
            status.sharded_key_count,
            status.local_key_count,
            match status.incomplete_shard_count {
                0 => "All shards are complete. The bank needs no machine outside this list.".into(),
                count => format!("{count} of {SHARD_COUNT} shards are incomplete. Keep all earlier machines running."),
            },
            status.problems.join("\n")
        ),
    };
    output.print(&json!({ "machines": machines, "report": status }), text)
}
