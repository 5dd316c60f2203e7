//! Writing, importing and verifying receipts.

use super::report::{BalanceReport, HistoryRow, find_sent_payment};
use super::{Context, create_input_error};
use crate::output::CodedError;
use anyhow::{Context as _, Result};
use clap::Args;
use septet_config::files;
use septet_crypto::EscrowPlaintext;
use septet_evidence::format_time;
use septet_ledger::{CommitteeChain, NetworkFile, PaymentReference};
use septet_table::read_bounded_file;
use septet_wallet::{HistoryEntry, ImportedReceipt, Options, Paid, Receipt, Wallet};
use serde_json::json;
use std::path::{Path, PathBuf};

const MAX_RECEIPT_BYTES: usize = (16 << 10) + CommitteeChain::MAX_BYTES;

fn read_receipt(path: &Path) -> Result<Receipt> {
    Ok(Receipt::from_bytes(&read_bounded_file(path, MAX_RECEIPT_BYTES)?).map_err(create_input_error)?)
}

fn get_file_name(reference: PaymentReference) -> PathBuf {
    format!("{reference}.receipt").into()
}

fn write_receipt(receipt: &Receipt, path: &Path) -> Result<()> {
    path.parent().map(files::create_private_directory).transpose()?;
    crate::export::write_export(path, &receipt.to_bytes())
}

/// Writes the receipts of `payments` into `directory`, if there is one.
pub(super) async fn write_receipts(
    context: &Context,
    wallet: &Wallet,
    directory: Option<&Path>,
    payments: &[&Paid],
) -> Result<()> {
    let Some(directory) = directory else { return Ok(()) };
    let progress = context.output.start_progress("Writing receipts", Some(payments.len() as u64));
    for Paid { payment, committed, .. } in progress.wrap_iter(payments.iter()) {
        let path = directory.join(get_file_name(payment.reference));
        let write = async { write_receipt(&wallet.create_receipt(payment, committed.clone()).await?, &path) };
        write.await.with_context(|| format!("the receipt of {} is missing", payment.reference))?;
    }
    Ok(())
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
        let wallet = context.open_wallet(Options::default())?;
        let payment = find_sent_payment(wallet.list_history().await?, self.reference);
        let payment =
            payment.ok_or_else(|| create_input_error(format!("{} is not a payment of this wallet", self.reference)))?;
        write_receipt(&wallet.create_receipt(&payment, None).await?, &path)?;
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

impl Receive {
    pub(super) async fn run(self, context: &Context) -> Result<()> {
        let receipt = read_receipt(&self.file)?;
        let wallet = &context.open_wallet(Options::default())?;
        let progress = context.show_progress(wallet, "Receiving");
        let ImportedReceipt { payment, was_already_received } = wallet.import_receipt(receipt).await?;
        // A restore finds a note through the snapshot, or in the state that absorbs it if its ciphertext is unreadable.
        let (snapshot, is_idle) = tokio::join!(wallet.store_snapshot(), wallet.wait_for_operations());
        let cause = snapshot.err().map(|error| error.to_string());
        let cause = cause.or_else(|| (!is_idle).then(|| "an operation of the wallet is unfinished".to_owned()));
        drop(progress);

        let entry = HistoryEntry::Received(payment);
        let (row, balance) = (HistoryRow::new(wallet, &entry), BalanceReport::new(wallet, wallet.get_status()));
        let mut value = json!(row);
        value["was_already_received"] = was_already_received.into();
        value["is_restorable"] = cause.is_none().into();
        value["balance"] = json!(balance);
        let warning = cause.map(|cause| format!("Keep the receipt, since a restore may need it: {cause}."));
        let heading = if was_already_received {
            "This payment was already received. The receipt adds nothing."
        } else {
            "Received."
        };
        context.output.print(&value, format!("{heading}\n{row}{balance}{}", warning.unwrap_or_default()))?;
        Ok(wallet.mark_entries_reported(std::slice::from_ref(&entry)).await?)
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
        let EscrowPlaintext { sender, recipient, amount } = receipt.verify(&committees).map_err(create_input_error)?;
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
