//! Writing, importing and verifying receipts.

use super::Context;
use super::report::{BalanceReport, HistoryRow};
use crate::output::CodedError;
use anyhow::{Context as _, Result};
use clap::Args;
use septet_config::files;
use septet_crypto::EscrowPlaintext;
use septet_evidence::format_time;
use septet_first_circuit::{Destination, Event, Instruction, Receipt, SyncOptions, Wallet};
use septet_ledger::{CommitteeChain, NetworkFile, PaymentReference};
use septet_table::read_bounded_file;
use serde::Serialize;
use serde_json::json;
use std::path::{Path, PathBuf};
use std::{collections::BTreeMap, fmt};

const MAX_RECEIPT_BYTES: usize = (16 << 10) + CommitteeChain::MAX_BYTES;

fn read_receipt(path: &Path) -> Result<Receipt> {
    Ok(Receipt::from_bytes(&read_bounded_file(path, MAX_RECEIPT_BYTES)?)?)
}

fn get_file_name(reference: PaymentReference) -> PathBuf {
    format!("{reference}.receipt").into()
}

async fn write_receipt(wallet: &mut Wallet, reference: PaymentReference, path: &Path) -> Result<()> {
    path.parent().map(files::create_private_directory).transpose()?;
    crate::export::write_export(path, &wallet.create_receipt(reference).await?.to_bytes())
}

/// The paths of the receipts without which payees do not find their payments.
#[derive(Default, Serialize)]
pub(super) struct RequiredReceipts(Vec<String>);

impl fmt::Display for RequiredReceipts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|path| writeln!(formatter, "Send {path} to the payee, who needs this receipt."))
    }
}

/// Writes the receipts of the committed `instructions`, whose ids are resolved, and all that are due into `directory`.
/// Without one it writes only those that payees need, into the wallet's directory.
pub(super) async fn write_receipts(
    context: &Context,
    wallet: &mut Wallet,
    directory: Option<&Path>,
    instructions: &[Instruction],
) -> Result<RequiredReceipts> {
    let select_payment = |instruction: &Instruction| {
        let (transfer, is_required) = (instruction.transfer(), wallet.needs_receipt(instruction));
        let is_requested = directory.is_some() && matches!(transfer.destination, Destination::Account { .. });
        (is_required || is_requested).then_some((wallet.find_payment(&transfer.id)?.reference, is_required))
    };
    let due_payments = wallet.list_due_receipts().into_iter().map(|reference| (reference, true));
    let payments: BTreeMap<_, _> = instructions.iter().filter_map(select_payment).chain(due_payments).collect();
    let directory = directory.map_or_else(|| context.directory.join("receipts"), Path::to_owned);
    let progress = context.output.start_progress("Writing receipts", Some(payments.len() as u64));
    let mut required_paths = Vec::new();
    for (reference, is_required) in progress.wrap_iter(payments.into_iter()) {
        let path = directory.join(get_file_name(reference));
        write_receipt(wallet, reference, &path)
            .await
            .with_context(|| format!("the receipt of {reference} is missing"))?;
        required_paths.extend(is_required.then(|| path.display().to_string()));
    }
    Ok(RequiredReceipts(required_paths))
}

/// Replaces the code of an `error` of [`write_receipts`], which could suggest that nothing was paid.
pub(super) fn create_receipt_error(result: &str, error: &anyhow::Error) -> CodedError {
    CodedError { code: "receipt_missing".to_owned(), message: format!("{result}, but {error:#}") }
}

#[derive(Args)]
pub struct CreateReceipt {
    /// The payment's reference in the history, such as P1042-7F3A9C2B
    reference: PaymentReference,
    /// The file to write [default: REFERENCE.receipt]
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

impl CreateReceipt {
    pub(super) async fn run(self, context: &Context) -> Result<()> {
        let path = self.output.unwrap_or_else(|| get_file_name(self.reference));
        write_receipt(&mut context.open_wallet()?, self.reference, &path).await?;
        let text = format!(
            "Wrote {}. It shows this payment's sender, recipient and amount to whoever has it.",
            path.display()
        );
        context.output.print(&json!({ "path": path.to_string_lossy() }), text)
    }
}

#[derive(Args)]
pub struct Receive {
    /// The receipt from the payer
    file: PathBuf,
}

/// Returns whether the payment of `receipt` was received before. An old copy first restores the history of the newer one.
async fn check_earlier_receipt(wallet: &mut Wallet, receipt: &Receipt) -> Result<bool> {
    receipt.verify(&wallet.get_committees())?;
    let reference = receipt.certificate.entry.to_reference();
    let is_received = |wallet: &Wallet| {
        wallet.list_history().any(|entry| entry.reference == reference && matches!(entry.event, Event::Received { .. }))
    };
    if !is_received(wallet) {
        wallet.sync_unacknowledged(SyncOptions { max_scan_count: Some(0) }).await?;
    }
    Ok(is_received(wallet) && !wallet.is_unreported_receipt(receipt))
}

impl Receive {
    pub(super) async fn run(self, context: &Context) -> Result<()> {
        let receipt = read_receipt(&self.file)?;
        let mut wallet = context.open_wallet()?;
        let progress = context.show_progress(&mut wallet, "Receiving");
        let was_already_received = check_earlier_receipt(&mut wallet, &receipt).await?;
        let entry = wallet.import_receipt(&receipt).await?;
        let merge = wallet.merge_note(Some(receipt.position)).await;
        drop(progress);

        let (row, balance) = (HistoryRow::new(&wallet, &entry), BalanceReport::new(&wallet));
        let mut value = json!(row);
        value["was_already_received"] = was_already_received.into();
        value["is_restorable"] = merge.is_ok().into();
        value["balance"] = json!(balance);
        let warning = merge.err().map(|error| format!("Keep the receipt, since a restore may need it: {error}."));
        let heading = if was_already_received {
            "This payment was already received. The receipt adds nothing."
        } else {
            "Received."
        };
        context.output.print(&value, format!("{heading}\n{row}{balance}{}", warning.unwrap_or_default()))
    }
}

#[derive(Args)]
pub struct VerifyReceipt {
    /// The receipt from the payer
    file: PathBuf,
    /// The consortium's network.json
    #[arg(long, env = "SEPTET_NETWORK", value_name = "FILE")]
    network: PathBuf,
}

impl VerifyReceipt {
    pub(super) fn run(self, context: &Context) -> Result<()> {
        let (receipt, network): (_, NetworkFile) = (read_receipt(&self.file)?, files::read_json(&self.network)?);
        let (genesis, committees) = (&network.genesis, network.verify_committees().context("--network is invalid")?);
        let EscrowPlaintext { sender, recipient, amount } = receipt.verify(&committees)?;
        let (reference, time) =
            (receipt.certificate.entry.to_reference(), format_time(receipt.certificate.entry.time_ms));
        let (amount, currency) = (genesis.currency.format_number(amount), &genesis.currency.code);
        let value = json!({
            "reference": reference, "time": time, "sender": sender, "recipient": recipient, "amount": amount, "currency": currency,
        });
        let text = format!(
            "The receipt is valid.\nReference: {reference}\nTime:      {time}\nSender:    {sender}\n\
             Recipient: {recipient}\nAmount:    {amount} {currency}"
        );
        context.output.print(&value, text)
    }
}
