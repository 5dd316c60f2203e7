//! `septet wallet`.

mod batch;
mod pay;
mod receipt;
mod report;
mod request;
mod serve;
mod setup;
mod sync;

use crate::output::{CodedError, Output};
use crate::passphrase::PassphraseSource;
use anyhow::Result;
use clap::{Args, Subcommand};
use indicatif::ProgressBar;
use septet_crypto::DecodeError;
use septet_ledger::AmountError;
use septet_table::TableError;
use septet_wallet::{DelayHandler, Options, Wallet, WalletError, WalletReader};
use std::sync::{Arc, Once};
use std::{fmt::Display, path::PathBuf};
use zeroize::Zeroizing;

const PASSPHRASE_VARIABLE: &str = "SEPTET_WALLET_PASSPHRASE";

#[derive(Args)]
#[command(after_help = "The passphrase can also be given in the environment variable SEPTET_WALLET_PASSPHRASE.")]
pub struct WalletCommand {
    /// The wallet's directory
    #[arg(long, global = true, env = "SEPTET_WALLET", default_value = "septet-wallet", value_name = "DIRECTORY")]
    wallet: PathBuf,
    #[command(flatten)]
    passphrase: PassphraseSource,
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Create a wallet and print its seed phrase
    Init(setup::Init),
    /// Wait for the home bank to register the account
    Register(setup::Register),
    /// Recover a wallet's balance and history from its seed phrase
    Restore(setup::Restore),
    /// Print the address, the account id and the account key
    Show(setup::Show),
    /// Create a payment request as a URI and a QR code
    Request(request::Request),
    /// Pay a request, an address, or every row of a file
    Pay(pay::Pay),
    /// Move money out of the ledger through a bank
    Withdraw(pay::Withdraw),
    /// Print the claim with which a bank returns a withdrawal that it cannot pay out
    ReturnClaim(pay::CreateReturnClaim),
    /// Find incoming payments and complete pending ones
    Sync(sync::SyncCommand),
    /// Run the wallet for a shop, with a local HTTP API for requests, payments and refunds
    Serve(serve::Serve),
    /// Print the balance as of the last sync or payment
    Balance,
    /// Print or export the committed operations
    History(report::History),
    /// Write the proof of one payment, for its payee or a third party
    Receipt(receipt::CreateReceipt),
    /// Credit a payment from its receipt, if no mailbox has delivered it
    Receive(receipt::Receive),
    /// Check a receipt offline, without a wallet
    VerifyReceipt(receipt::VerifyReceipt),
}

/// What every action needs.
struct Context {
    directory: PathBuf,
    passphrase: PassphraseSource,
    output: Output,
}

impl Context {
    fn read_passphrase(&self) -> Result<Zeroizing<String>> {
        self.passphrase.read_passphrase(PASSPHRASE_VARIABLE)
    }

    /// Opens the wallet for a command that uses the network.
    fn open_wallet(&self, options: Options) -> Result<Wallet> {
        std::thread::scope(|scope| {
            // This takes about as long as opening the wallet, and would otherwise delay the first handshake.
            scope.spawn(septet_api::transport::seed_tls_generator);
            self.open_wallet_offline(options)
        })
    }

    fn open_wallet_offline(&self, options: Options) -> Result<Wallet> {
        Ok(Wallet::open(&self.directory, &self.read_passphrase()?, options)?)
    }

    fn open_reader(&self) -> Result<WalletReader> {
        Ok(WalletReader::open(&self.directory, &self.read_passphrase()?)?)
    }

    /// Returns a handler that prints the first delay above `bar`.
    fn create_delay_handler(&self, bar: &ProgressBar) -> DelayHandler {
        let (output, weak_bar, once) = (self.output, bar.downgrade(), Once::new());
        Arc::new(move |message| {
            let bar = weak_bar.upgrade().unwrap_or_else(ProgressBar::hidden);
            once.call_once(|| bar.suspend(|| output.print_notice(message)));
        })
    }

    /// Shows the wallet's progress until the result is dropped.
    fn show_progress(&self, wallet: &Wallet, activity: &str) -> ProgressBar {
        let bar = self.output.start_progress(activity, Some(1));
        wallet.set_delay_handler(self.create_delay_handler(&bar));
        let weak_bar = bar.downgrade();
        wallet.set_progress_handler(Arc::new(move |progress| {
            if let Some(bar) = weak_bar.upgrade() {
                bar.set_message(progress.activity);
                bar.set_length(progress.total);
                bar.set_position(progress.completed);
            }
        }));
        bar
    }
}

impl WalletCommand {
    pub fn run(self, output: Output) -> Result<()> {
        // The allocator requests huge pages, and zeroing them can take longer than a proof. See journal/wallet-latency.md.
        #[cfg(target_os = "linux")]
        rustix::thread::disable_transparent_huge_pages(true).ok();
        super::block_on(self.run_action(output))
    }

    async fn run_action(self, output: Output) -> Result<()> {
        let context = &Context { directory: self.wallet, passphrase: self.passphrase, output };
        let result = match self.action {
            Action::Init(action) => action.run(context),
            Action::Register(action) => action.run(context).await,
            Action::Restore(action) => action.run(context).await,
            Action::Show(action) => action.run(context),
            Action::Request(action) => action.run(context).await,
            Action::Pay(action) => action.run(context).await,
            Action::Withdraw(action) => action.run(context).await,
            Action::ReturnClaim(action) => action.run(context),
            Action::Sync(action) => action.run(context).await,
            Action::Serve(action) => action.run(context).await,
            Action::Balance => report::print_balance(context),
            Action::History(action) => action.run(context),
            Action::Receipt(action) => action.run(context).await,
            Action::Receive(action) => action.run(context).await,
            Action::VerifyReceipt(action) => action.run(context),
        };
        result.map_err(attach_error_code)
    }
}

fn create_input_error(cause: impl Display) -> WalletError {
    WalletError::InvalidInput(format!("{cause:#}"))
}

fn attach_error_code(error: anyhow::Error) -> anyhow::Error {
    let code = match error.downcast_ref::<WalletError>().map(WalletError::get_code) {
        Some(code) => code,
        None if error.is::<DecodeError>() || error.is::<AmountError>() || error.is::<TableError>() => "invalid_input",
        None => return error,
    };
    CodedError { code: code.to_owned(), message: format!("{error:#}") }.into()
}
