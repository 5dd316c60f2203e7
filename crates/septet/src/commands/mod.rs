//! The subcommands: one module each, with a `run(self, Output)` method.

mod audit;
mod bank;
mod book_report;
mod books;
mod ceremony;
mod circuits;
mod committee;
mod console;
mod console_access;
mod customer;
mod demo;
mod deposit_batch_file;
mod devnet;
mod directory;
mod genesis;
mod key;
mod mailbox;
mod officer;
mod order;
mod recovery;
mod relay;
mod replacement;
mod resolution;
mod service_account;
mod shard;
mod wallet;

use crate::{Cli, output::Output};
use anyhow::Result;
use clap::{CommandFactory, Subcommand};
use console_access::run_console_command;

#[derive(Subcommand)]
pub enum Command {
    /// Start seven banks, settle a private payment, carry out court orders, and clean up
    Demo,
    /// Hold, receive and pay money
    Wallet(wallet::WalletCommand),
    /// Register a bank's customers, make deposits and pay out withdrawals
    Customer(customer::CustomerCommand),
    /// Show the banks' positions, and download statements, payout files and events
    Books(books::BooksCommand),
    /// Propose, approve and execute court orders
    Order(order::OrderCommand),
    /// Sign in to a bank's console, manage its officers and verify its audit log
    Officer(officer::OfficerCommand),
    /// Give a program, such as a core banking system, narrow access to a bank's console
    ServiceAccount(service_account::ServiceAccountCommand),
    /// Run a persistent test network of seven banks on this machine
    Devnet(devnet::DevnetCommand),
    /// Set up and run one bank
    #[command(subcommand)]
    Bank(bank::BankCommand),
    /// Spread a bank's index of nullifiers over several machines
    #[command(subcommand)]
    Shard(shard::ShardCommand),
    /// Back up and restore a bank's customers, officers and audit log
    #[command(subcommand)]
    Console(console::ConsoleCommand),
    /// Set up and run a relay, which hides wallets' addresses from the banks
    #[command(subcommand)]
    Relay(relay::RelayCommand),
    /// Set up and run a mailbox host, which delivers payments to wallets
    #[command(subcommand)]
    Mailbox(mailbox::MailboxCommand),
    /// Show and export the relays, the mailbox hosts and the gateway keys that the ledger certifies
    #[command(subcommand)]
    Directory(directory::DirectoryCommand),
    /// Create or verify a consortium's genesis
    #[command(subcommand)]
    Genesis(genesis::GenesisCommand),
    /// Show the current banks and their keys, and export the changes since genesis
    #[command(subcommand)]
    Committee(committee::CommitteeCommand),
    /// Produce or verify the proof parameters
    #[command(subcommand)]
    Ceremony(ceremony::CeremonyCommand),
    /// Propose, approve and commit changes that take five banks
    #[command(subcommand)]
    Resolution(resolution::ResolutionCommand),
    /// Check evidence, certificates and a whole ledger without trusting any bank
    #[command(subcommand)]
    Audit(audit::AuditCommand),
    /// Back up, restore and replace a bank's secret keys
    #[command(subcommand)]
    Key(key::KeyCommand),
    /// Inspect a stopped validator, or restart consensus after three lost disks
    #[command(subcommand)]
    Recovery(recovery::RecoveryCommand),
    /// Print a shell completion script
    Completions {
        /// The shell that will load the script
        shell: clap_complete::Shell,
    },
}

impl Command {
    pub fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Demo => block_on(demo::run_demo(output)),
            Self::Wallet(command) => command.run(output),
            Self::Customer(command) => run_console_command(command.run(output)),
            Self::Books(command) => run_console_command(command.run(output)),
            Self::ServiceAccount(command) => run_console_command(command.run(output)),
            Self::Order(command) => run_console_command(command.run(output)),
            Self::Officer(command) => run_console_command(command.run(output)),
            Self::Devnet(command) => block_on(command.run(output)),
            Self::Bank(command) => command.run(output),
            Self::Shard(command) => command.run(output),
            Self::Console(command) => command.run(output),
            Self::Relay(command) => command.run(output),
            Self::Mailbox(command) => command.run(output),
            Self::Directory(command) => command.run(output),
            Self::Committee(command) => command.run(output),
            Self::Genesis(command) => command.run(output),
            Self::Ceremony(command) => command.run(output),
            Self::Resolution(command) => command.run(output),
            Self::Audit(command) => command.run(output),
            Self::Key(command) => command.run(output),
            Self::Recovery(command) => command.run(output),
            Self::Completions { shell } => print_completions(shell, output),
        }
    }
}

/// How long a finished command waits for the runtime's threads. Idle ones end at once.
const SHUTDOWN_TIMEOUT: std::time::Duration = std::time::Duration::from_millis(250);

/// Runs an asynchronous command to completion.
fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
    let result = runtime.block_on(command);
    // A thread that has used SQLCipher frees its OpenSSL state when it ends, which crashes during the process's exit.
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    result
}

fn print_completions(shell: clap_complete::Shell, output: Output) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), "septet", &mut script);
    let script = String::from_utf8(script)?;
    output.print(&serde_json::json!({ "script": script }), &script)
}
