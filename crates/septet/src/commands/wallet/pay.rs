//! Single payments and withdrawals.

use super::report::{BalanceReport, HistoryRow, find_sent_payment};
use super::{Context, batch, create_input_error, receipt};
use anyhow::{Context as _, Result};
use clap::{Args, builder::NonEmptyStringValueParser};
use septet_crypto::BankId;
use septet_ledger::{Beneficiary, PaymentReference};
use septet_wallet::{
    Destination, HistoryEntry, Instruction, Memo, Options, Paid, Payee, PaymentId, Wallet, WalletError,
};
use serde_json::json;
use std::fmt::Write;
use std::path::{Path, PathBuf};
use tokio::signal::unix::{SignalKind, signal};

#[derive(Args)]
pub struct Pay {
    /// A payment request in quotes ('septet:septet1...') or an address (septet1...)
    #[arg(required_unless_present = "batch")]
    payee: Option<String>,
    /// The amount in currency units, such as 12.50, unless the request has one
    #[arg(long)]
    amount: Option<String>,
    /// Up to 64 bytes of text for the owner of an address, which no bank sees
    #[arg(long, value_name = "TEXT")]
    memo: Option<Memo>,
    /// Pay each row of a CSV or XLSX file with the columns payee, amount and optionally memo
    #[arg(long, value_name = "FILE", requires = "id", conflicts_with_all = ["payee", "amount", "memo"])]
    batch: Option<PathBuf>,
    /// The sum of all rows of the batch, from your books. A file that can be read in more than one way needs it
    #[arg(long, value_name = "AMOUNT", requires = "batch")]
    expected_total: Option<String>,
    /// Your name for the payment or the batch, such as 2027-01. Each name is paid once, even with a reissued request
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    id: Option<String>,
    /// Write each payment's receipt into this directory
    #[arg(long, value_name = "DIRECTORY")]
    receipts: Option<PathBuf>,
    /// Pay a row although version 0.1.0 may have paid that payee the same amount with the same memo
    #[arg(long, requires = "batch")]
    confirm_new: bool,
}

fn choose_payment_id(name: Option<&str>) -> PaymentId {
    name.map_or_else(PaymentId::generate, PaymentId::from_name)
}

impl Pay {
    pub(super) async fn run(self, context: &Context) -> Result<()> {
        if let Some(path) = &self.batch {
            let batch_name = self.id.as_deref().unwrap_or_default();
            return batch::pay_file(
                context,
                path,
                batch_name,
                self.expected_total.as_deref(),
                self.receipts.as_deref(),
                self.confirm_new,
            )
            .await;
        }
        let payee = self.payee.unwrap_or_default().parse()?;
        let wallet = context.open_wallet(Options::default())?;
        let (currency, id) = (&wallet.get_genesis().currency, choose_payment_id(self.id.as_deref()));
        let amount = self.amount.map(|text| currency.parse_amount(&text)).transpose()?;
        let mut instruction =
            Instruction::for_payee(&payee, amount, self.memo.unwrap_or_default(), id).map_err(create_input_error)?;
        if self.id.is_some() {
            instruction = instruction.with_id(id);
        }
        let is_unnamed = self.id.is_none() && matches!(payee, Payee::Address(_));
        pay_instruction(context, &wallet, instruction, is_unnamed, self.receipts.as_deref()).await
    }
}

#[derive(Args)]
pub struct Withdraw {
    /// The amount in currency units, such as 12.50, which all banks see
    #[arg(long)]
    amount: String,
    /// Where the bank sends the money: an IBAN, or BIC/ACCOUNT in a country without IBANs
    #[arg(long, value_name = "ACCOUNT")]
    beneficiary: String,
    /// The bank that pays out [default: the home bank]
    #[arg(long)]
    bank: Option<BankId>,
    /// Your name for this withdrawal. Each name is paid once
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    id: Option<String>,
    /// Withdraw although banks could attribute the withdrawal to this account, as they can soon after a freeze
    #[arg(long)]
    allow_linking: bool,
}

impl Withdraw {
    pub(super) async fn run(self, context: &Context) -> Result<()> {
        let beneficiary = self.beneficiary.parse::<Beneficiary>().map_err(create_input_error)?;
        let wallet = context.open_wallet(Options::default())?;
        let amount = wallet.get_genesis().currency.parse_amount(&self.amount)?;
        let (bank, id) = (self.bank.unwrap_or(wallet.get_home_bank()), choose_payment_id(self.id.as_deref()));
        let instruction = Instruction::for_withdrawal(bank, amount, beneficiary, id).with_linking(self.allow_linking);
        pay_instruction(context, &wallet, instruction, self.id.is_none(), None).await
    }
}

#[derive(Args)]
pub struct CreateReturnClaim {
    /// The withdrawal's reference in the history, such as P1042-7F3A9C2B
    reference: PaymentReference,
}

impl CreateReturnClaim {
    pub(super) fn run(self, context: &Context) -> Result<()> {
        let reader = context.open_reader()?;
        let payment = find_sent_payment(reader.list_history()?, self.reference);
        let claim = payment.and_then(|payment| payment.to_return_claim(reader.get_address().account_id));
        let claim = claim
            .ok_or_else(|| create_input_error(format!("{} is not a withdrawal of this wallet", self.reference)))?;
        let text = format!("Give this to the paying bank. A return shows all banks which account withdrew.\n{claim}");
        context.output.print(&json!({ "return_claim": claim }), text)
    }
}

/// Gives the receipts time to reach the payees.
///
/// If another copy had made the payment, this one may still have to replace an attempt that banks have seen.
pub(super) async fn finish_payments(context: &Context, wallet: &Wallet, has_repetition: bool) {
    if has_repetition {
        wallet.wait_for_operations().await;
    }
    wallet.wait_for_deliveries(wallet.get_delivery_timeout()).await;
    if let Some(cause) = wallet.get_delivery_failure() {
        context.output.print_notice(format!(
            "A payee may not know of its payment yet: {cause}. Each `septet wallet sync` sends the receipt again until \
             it arrives, and `septet wallet receipt` writes a file that the payee can import."
        ));
    }
}

/// Ends the command. From the acknowledgement of the payment `id` on, a repetition pays again, so neither a signal nor
/// an error may then give the process the exit status of an interruption.
async fn acknowledge_payment(context: &Context, wallet: &Wallet, id: PaymentId) -> Result<()> {
    for kind in [SignalKind::hangup(), SignalKind::interrupt(), SignalKind::terminate()] {
        // The handler stays after its receiver is dropped.
        drop(signal(kind)?);
    }
    if let Err(error) = wallet.acknowledge_payment(id).await.and(wallet.close()) {
        context.output.print_notice(format!("The payment is complete, but the wallet cannot be saved: {error}"));
    }
    Ok(())
}

async fn pay_instruction(
    context: &Context,
    wallet: &Wallet,
    instruction: Instruction,
    is_unnamed: bool,
    receipt_directory: Option<&Path>,
) -> Result<()> {
    let progress = context.show_progress(wallet, "Paying");
    let mut paid = if is_unnamed { wallet.pay_unnamed(instruction).await? } else { wallet.pay(instruction).await? };
    let reference = paid.payment.reference;
    if paid.committed.is_none() {
        let committed = wallet.fetch_operation(reference).await.map_err(|error| {
            WalletError::Pending(format!("it has committed as {reference}, but its certificate is missing: {error}"))
        })?;
        paid.committed = Some(committed);
    }
    drop(progress);
    let receipts = receipt::write_receipts(context, wallet, receipt_directory, &[&paid]).await;
    receipts.map_err(|error| receipt::create_receipt_error("everything is paid", &error))?;
    print_payment(context, wallet, &paid)
        .with_context(|| format!("{reference} is paid, but its result cannot be printed"))?;
    let (id, entries) = (paid.payment.id, [HistoryEntry::Sent(paid.payment)]);
    wallet.mark_entries_reported(&entries).await?;
    finish_payments(context, wallet, paid.was_already_paid).await;
    acknowledge_payment(context, wallet, id).await
}

fn print_payment(context: &Context, wallet: &Wallet, paid: &Paid) -> Result<()> {
    let Paid { payment, was_already_paid, committed } = paid;
    let certificate = &committed.as_ref().context("the certificate is missing")?.certificate;
    let (row, balance) = (HistoryRow::from_sent(wallet, payment), BalanceReport::new(wallet, wallet.get_status()));
    let heading = if *was_already_paid {
        "This was already paid, and nothing more was paid now.\n\
         A second payment takes a new request or --id, or, if you gave neither, this command once more."
    } else {
        "Paid. Five banks have certified it."
    };
    let mut text = format!("{heading}\n{row}{balance}");
    if let (Some(claim), Destination::Withdrawal(bank)) = (payment.to_withdrawal_claim(), payment.terms.destination) {
        write!(
            text,
            "Bank {bank} has the beneficiary and pays it. Only if the bank asks for it, give it this claim:\n{claim}"
        )?;
    }
    let mut value = json!(row);
    value["was_already_paid"] = (*was_already_paid).into();
    value["body_hash"] = json!(certificate.entry.operation_hash);
    let certificate = wallet.get_committees().attach_changes(certificate, certificate.get_checkpoint());
    value["certificate"] = hex::encode(certificate.to_bytes()).into();
    value["balance"] = json!(balance);
    value["required_receipts"] = json!([]);
    Ok(context.output.print_checked(&value, text)?)
}
