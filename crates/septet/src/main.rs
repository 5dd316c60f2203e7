//! The `septet` command.

mod commands;
mod export;
mod output;
mod passphrase;
mod prompt;

use anyhow::Context as _;
use clap::Parser;
use output::{CodedError, Output};
use rustix::process::{DumpableBehavior, Resource, Rlimit, set_dumpable_behavior, setrlimit};
use septet_process::{ConfigurationError, wait_for_log};
use septet_proof::BackendKind;
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A private payment ledger run by seven banks.
///
/// No bank sees who paid whom. Five of the seven can freeze an account or reveal a payment under a court order.
/// Start with `septet demo`.
#[derive(Parser)]
#[command(name = "septet", version)]
struct Cli {
    /// Print results and errors as JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: commands::Command,
}

/// A core dump would contain a bank's or wallet's keys, or the secrets of a ceremony contribution.
fn disable_core_dumps() -> anyhow::Result<()> {
    // Linux ignores the limit for a piped core dump.
    set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    Ok(setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?)
}

fn run_command(command: commands::Command, output: Output) -> anyhow::Result<()> {
    disable_core_dumps()?;
    BackendKind::read_environment().context(ConfigurationError)?;
    command.run(output)
}

fn main() -> ExitCode {
    let cli = match Cli::try_parse() {
        Ok(cli) => cli,
        Err(error) if error.use_stderr() && std::env::args_os().any(|argument| argument == "--json") => {
            let message = error.to_string().trim_start_matches("error: ").trim_end().to_owned();
            Output::new(true).print_error(&CodedError { code: "invalid_usage".to_owned(), message }.into());
            return ExitCode::from(error.exit_code() as u8);
        }
        Err(error) => error.exit(),
    };
    let output = Output::new(cli.json);
    match run_command(cli.command, output) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            if wait_for_log() {
                output.print_error(&error);
            }
            let is_permanent = error.is::<ConfigurationError>() || septet_validator::requires_operator(&error);
            if is_permanent { ConfigurationError::EXIT_CODE.into() } else { ExitCode::FAILURE }
        }
    }
}
