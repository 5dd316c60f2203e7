//! The `septet-bench` command.

mod commands;

use clap::Parser;
use std::process::ExitCode;

/// The exit code of a run that could not be completed. A completed run with a violation exits with 1.
const ERROR_EXIT_CODE: u8 = 2;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    let command = commands::Command::parse();
    let backend = septet_curve::BackendKind::read_environment().map_err(anyhow::Error::from);
    backend.and_then(|_| command.run()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ERROR_EXIT_CODE.into()
    })
}
