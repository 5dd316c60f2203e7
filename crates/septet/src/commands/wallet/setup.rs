//! Creating, registering and restoring a wallet.

use super::{Context, PASSPHRASE_VARIABLE, sync};
use crate::{passphrase::read_secret_file, prompt::prompt_seed_phrase};
use anyhow::{Context as _, Result, bail};
use clap::Args;
use septet_config::files;
use septet_crypto::BankId;
use septet_ledger::NetworkFile;
use septet_wallet::{
    ConnectionSettings, HistoryEntry, Options, Profile, ReceivedKind, Wallet, derive_home_bank,
    generate_mnemonic_for_bank, parse_mnemonic,
};
use serde_json::json;
use std::{path::PathBuf, time::Duration};

#[derive(Args)]
struct NetworkOptions {
    /// The consortium's network.json
    #[arg(long, env = "SEPTET_NETWORK", value_name = "FILE")]
    network: PathBuf,
    /// Reach the network through this SOCKS5 proxy, such as Tor at 127.0.0.1:9050
    #[arg(long, value_name = "HOST:PORT")]
    proxy: Option<String>,
    /// If no relay works, reach banks outside loopback without a proxy, which shows them your network address
    #[arg(long, conflicts_with = "proxy")]
    allow_direct_connection: bool,
    /// How long this wallet waits for the network. Raise it for a slow connection or device
    #[arg(long, value_name = "SECONDS", default_value_t = ConnectionSettings::default().timeout_seconds)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    timeout_seconds: u32,
}

impl NetworkOptions {
    fn read_network(self) -> Result<(NetworkFile, ConnectionSettings)> {
        let Self { network, proxy: proxy_address, allow_direct_connection, timeout_seconds } = self;
        Ok((
            files::read_json(&network)?,
            ConnectionSettings { proxy_address, allow_direct_connection, timeout_seconds },
        ))
    }
}

#[derive(Args)]
pub struct Init {
    #[command(flatten)]
    network: NetworkOptions,
    /// The number of the bank that will register the account, from 1 to 7
    #[arg(long, value_name = "BANK")]
    home_bank: BankId,
}

impl Init {
    pub(super) fn run(self, context: &Context) -> Result<()> {
        let (network, settings) = self.network.read_network()?;
        let passphrase = context.passphrase.read_new_passphrase(PASSPHRASE_VARIABLE)?;
        let mnemonic = generate_mnemonic_for_bank(self.home_bank);
        let wallet = Wallet::create(
            &context.directory,
            &passphrase,
            &network,
            &settings,
            &mnemonic,
            self.home_bank,
            Options::default(),
        )?;
        print_account(context, &wallet, false, true)
    }
}

#[derive(Args)]
pub struct Register {
    /// How many seconds to wait for the bank
    #[arg(long, default_value_t = 60, value_name = "SECONDS")]
    timeout: u32,
}

impl Register {
    pub(super) async fn run(self, context: &Context) -> Result<()> {
        let wallet = context.open_wallet(Options::default())?;
        let message =
            format!("Waiting for bank {} to register account key {}", wallet.get_home_bank(), wallet.get_account_key());
        let progress = context.output.start_progress(message, None);
        wallet.set_delay_handler(context.create_delay_handler(&progress));
        wallet.wait_for_registration(Duration::from_secs(self.timeout.into())).await?;
        drop(progress);
        print_account(context, &wallet, wallet.get_status().is_registered, false)?;
        let mut entries = wallet.list_history().await?;
        entries.retain(
            |entry| matches!(entry, HistoryEntry::Received(payment) if payment.kind == ReceivedKind::Registration),
        );
        Ok(wallet.mark_entries_reported(&entries).await?)
    }
}

#[derive(Args)]
pub struct Restore {
    #[command(flatten)]
    network: NetworkOptions,
    /// Read the seed phrase from this file instead of asking for it
    #[arg(long, value_name = "FILE")]
    seed_file: Option<PathBuf>,
    /// The home bank, which is needed only if `septet wallet init` did not generate the seed phrase
    #[arg(long, value_name = "BANK")]
    home_bank: Option<BankId>,
    #[command(flatten)]
    scan: sync::ScanOptions,
}

impl Restore {
    pub(super) async fn run(self, context: &Context) -> Result<()> {
        let (network, settings) = self.network.read_network()?;
        let mnemonic = parse_mnemonic(&match &self.seed_file {
            Some(path) => read_secret_file(path)?,
            None => prompt_seed_phrase()
                .context("cannot read the seed phrase from the terminal (--seed-file can supply it)")?,
        })?;
        let passphrase = context.passphrase.read_new_passphrase(PASSPHRASE_VARIABLE)?;
        let home_bank = self.home_bank.unwrap_or_else(|| derive_home_bank(&mnemonic));
        let wallet = &Wallet::restore(
            &context.directory,
            &passphrase,
            &network,
            &settings,
            &mnemonic,
            home_bank,
            Options::default(),
        )?;
        let incomplete_message = "the restore is incomplete; `septet wallet sync` continues it";
        sync::update_balance(context, wallet, self.scan, false).await.context(incomplete_message)?;
        // Only a bank that both the user and the phrase name is certain without a registration.
        if !wallet.get_status().is_registered && self.home_bank != Some(derive_home_bank(&mnemonic)) {
            wallet.delete()?;
            bail!(
                "bank {home_bank} of this network has not registered the seed phrase, so no wallet was created; if \
                 another bank has, name it with --home-bank; if `init` generated the phrase and the registration is \
                 still to come, give --home-bank {}",
                derive_home_bank(&mnemonic)
            );
        }
        sync::finish_sync(context, wallet, &[]).await.context(incomplete_message)
    }
}

#[derive(Args)]
pub struct Show {
    /// Also print the secret seed phrase
    #[arg(long)]
    seed_phrase: bool,
}

impl Show {
    pub(super) fn run(self, context: &Context) -> Result<()> {
        let reader = context.open_reader()?;
        // The seed phrase must be available if the records are damaged.
        let is_registered =
            reader.is_registered().or_else(|error| if self.seed_phrase { Ok(false) } else { Err(error) })?;
        print_account(context, &reader, is_registered, self.seed_phrase)
    }
}

fn print_account(context: &Context, account: &Profile, is_registered: bool, includes_seed_phrase: bool) -> Result<()> {
    let (genesis, address, home_bank) = (account.get_genesis(), account.get_address(), account.get_home_bank());
    let (account_key, is_test_network) = (account.get_account_key(), genesis.test_network.is_some());
    let mut value = json!({
        "network_name": genesis.network_name,
        "is_test_network": is_test_network,
        "ledger_id": genesis.get_ledger_id(),
        "home_bank": home_bank,
        "account_key": account_key,
        "account_id": address.account_id,
        "address": address,
        "is_registered": is_registered,
    });
    let warning = if is_test_network { " (test network: its operator can forge payments)" } else { "" };
    let registration = if is_registered {
        "yes"
    } else {
        "no; give the account key to the home bank, then run `septet wallet register`"
    };
    let mut lines = vec![
        format!("Network:     {}{warning}", genesis.network_name),
        format!("Ledger id:   {}", genesis.get_ledger_id()),
        format!("Home bank:   {home_bank} ({})", account.find_home_bank_name()?),
        format!("Account key: {account_key}"),
        format!("Account id:  {}", address.account_id),
        format!("Address:     {address}"),
        format!("Registered:  {registration}"),
    ];
    if includes_seed_phrase {
        value["seed_phrase"] = account.expose_seed_phrase().into();
        lines.push(
            "\nWrite down this seed phrase. It restores the wallet, and whoever has it can spend the money.\n"
                .to_owned(),
        );
        lines.push(account.expose_seed_phrase().to_owned());
    }
    context.output.print(&value, lines.join("\n"))
}
