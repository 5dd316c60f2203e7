//! `septet customer`.

use std::path::PathBuf;

use anyhow::{Context as _, Result};
use clap::{Args, Subcommand};
use septet_console::{
    model::{
        DepositOptions, DepositRequest, IdentityRecord, PayoutCompletion, PayoutFinding, RegistrationOptions,
        RegistrationRequest, ReturnRequest, Transfer, TransferKind, UNKNOWN_TEXT,
    },
    parse_account,
    time::format_time,
};
use septet_crypto::{AccountId, AccountKey, Address, Amount, DecodeError};
use septet_ledger::{PaymentReference, ReturnClaim, WithdrawalClaim};

use super::{
    console_access::{CredentialsOption, PageOptions, create_enum_parser, format_page},
    deposit_batch_file::read_deposit_batch,
};
use crate::output::Output;

#[derive(Args)]
pub struct CustomerCommand {
    #[command(flatten)]
    credentials: CredentialsOption,
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Register a customer's wallet, and escrow the customer's identity record
    Register {
        /// The account key that the customer's wallet shows
        #[arg(long)]
        account_key: AccountKey,
        /// The wallet's address, to which the receipts of deposits are then delivered
        #[arg(long, value_name = "ADDRESS")]
        wallet_address: Option<Address>,
        /// The customer's full name
        #[arg(long)]
        name: String,
        /// The date of birth or of incorporation, such as 1990-01-31
        #[arg(long)]
        date_of_birth: String,
        /// A national identity, passport or company registration number
        #[arg(long)]
        identity_number: String,
        /// The postal address
        #[arg(long)]
        address: String,
        /// Open the account although the identity number has a frozen one; no freeze covers the new account
        #[arg(long)]
        allow_frozen_owner: bool,
        /// For a registered account whose identity record the console has lost: these are its first details
        #[arg(long)]
        reenter_identity: bool,
    },
    /// List accounts, or find them by name, date of birth, identity number or account
    List(PageOptions),
    /// Issue money to a customer's account
    Deposit {
        /// The wallet's address, to which the receipt is then delivered, or the account id
        #[arg(long, value_parser = parse_payee)]
        account: (AccountId, Option<Address>),
        /// The amount in currency units, such as 12.50
        #[arg(long)]
        amount: String,
        /// The bank's unique reference; repeating a deposit with the same reference credits the account once
        #[arg(long)]
        reference: String,
        /// Credit it although it may repeat a deposit whose reference the console cannot know
        #[arg(long)]
        confirm_new_deposit: bool,
    },
    /// Make up to 10000 deposits; repeating the command credits each once
    DepositBatch {
        /// A JSON file such as {"deposits": [{"reference": "T-1", "account_id": "...", "amount": 1250}]}, with amounts in
        /// minor units
        file: PathBuf,
    },
    /// List the deposits of a batch that needs a checker
    ShowBatch {
        /// The number that `customer requests` lists
        request_number: u64,
        #[command(flatten)]
        page: PageOptions,
    },
    /// List the withdrawals that this bank owes, or find them by payment reference
    Withdrawals(PageOptions),
    /// Record the payout of a withdrawal; pay the beneficiary only if this command says so
    PayOut {
        /// The payment reference that `customer withdrawals` lists, or the claim that the customer's wallet shows
        #[arg(value_parser = parse_withdrawal)]
        withdrawal: NamedWithdrawal,
    },
    /// List recorded payouts, or find them by payment reference, beneficiary or amount
    Payouts(PageOptions),
    /// List the payouts that a timeout, a restart or a restore has interrupted
    OpenPayouts(PageOptions),
    /// Complete an open payout; pay the beneficiary only if this command says so
    CompletePayout {
        /// The withdrawal's payment reference
        reference: PaymentReference,
        /// For an uncertain payout: what the bank's own accounts show (checker)
        #[arg(long, value_parser = create_enum_parser(PayoutFinding::ALL))]
        finding: Option<PayoutFinding>,
        /// Confirm that this many earlier settlements, which a refusal has reported, led to no payment
        #[arg(long, value_name = "COUNT", requires = "finding")]
        earlier_settlement_count: Option<u8>,
        /// Confirm that the payout file with this MsgId, which a refusal has named, will never pay it
        #[arg(long, value_name = "MSGID")]
        unpaid_file: Option<String>,
    },
    /// Ask a checker to return a withdrawal that cannot be paid out to the account that made it
    Return {
        /// The claim that the customer's `septet wallet return-claim` prints
        claim: ReturnClaim,
        /// If a payout was recorded: the bank's accounts show that its money was not sent, or has come back
        #[arg(long)]
        confirm_unpaid: bool,
        /// Confirm that the payout file with this MsgId, which a refusal has named, will never pay it
        #[arg(long, value_name = "MSGID")]
        unpaid_file: Option<String>,
    },
    /// List the returned withdrawals, or find them by payment reference
    Returns(PageOptions),
    /// List the deposits, payouts and returns that wait for a checker, or find them by reference
    Requests(PageOptions),
    /// Make a requested deposit or return, or record a requested payout (checker)
    Approve {
        /// The number that `customer requests` lists
        request_number: u64,
    },
    /// Reject a request; any later attempt with its reference needs a checker
    Reject {
        /// The number that `customer requests` lists
        request_number: u64,
    },
}

/// Returns the account that `text` names, and its address unless `text` is an account id.
fn parse_payee(text: &str) -> Result<(AccountId, Option<Address>), String> {
    Ok((parse_account(text)?, text.parse().ok()))
}

#[derive(Clone)]
enum NamedWithdrawal {
    Reference(PaymentReference),
    Claim(WithdrawalClaim),
}

fn parse_withdrawal(text: &str) -> Result<NamedWithdrawal, DecodeError> {
    if text.to_lowercase().contains("septet") {
        return text.parse().map(NamedWithdrawal::Claim);
    }
    text.parse().map(NamedWithdrawal::Reference)
}

fn describe_deposit(reference: &str, amount: &str) -> String {
    format!("Deposit {reference:?} of {amount} is committed.")
}

fn describe_payout(reference: &str, amount: &str, beneficiary: &str, is_paid_by_file: bool) -> String {
    if is_paid_by_file {
        return format!(
            "Recorded the payout of {reference}. The next payout file pays {amount} to {beneficiary}. Do not pay it by hand."
        );
    }
    format!("Recorded the payout of {reference}. Pay {amount} to: {beneficiary}")
}

impl CustomerCommand {
    pub async fn run(self, output: Output) -> Result<()> {
        let client = self.credentials.create_client()?;
        let currency = client.get_profile().await?.currency;
        match self.action {
            Action::Register {
                account_key,
                wallet_address,
                name,
                date_of_birth,
                identity_number,
                address,
                allow_frozen_owner,
                reenter_identity,
            } => {
                let identity = IdentityRecord { name, date_of_birth, identity_number, address };
                let options = RegistrationOptions { allow_frozen_owner, reenter_identity, wallet_address };
                let account =
                    client.register_with_options(&RegistrationRequest { account_key, identity }, options).await?;
                output.print(
                    &account,
                    format_args!(
                        "Registered account {}.\nThe wallet must show the same account id.",
                        account.account_id
                    ),
                )
            }
            Action::List(options) => {
                let page = client.find_customers(&options.into()).await?;
                let table = format_page(&page, ["ACCOUNT", "IDENTITY NUMBER", "BORN", "NAME"], |account| {
                    let IdentityRecord { name, date_of_birth, identity_number, .. } = account.identity.clone();
                    [account.account_id.to_string(), identity_number, date_of_birth, name]
                });
                output.print(&page, table)
            }
            Action::Deposit { account: (account_id, wallet_address), amount, reference, confirm_new_deposit } => {
                let amount = currency.parse_amount(&amount)?;
                let request = DepositRequest { reference, account_id, amount };
                let options = DepositOptions { confirm_new_deposit, wallet_address };
                let deposit = client.deposit_with_options(&request, options).await?;
                let mut text = describe_deposit(&deposit.reference, &currency.format_amount(amount));
                if deposit.is_repeat {
                    text += &format!(" It was made at {}, and nothing was added.", format_time(deposit.created_ms));
                }
                output.print(&deposit, text)
            }
            Action::DepositBatch { file } => {
                let record = client.make_deposit_batch(&read_deposit_batch(&file)?).await?;
                let (count, repeat_count) =
                    (record.deposits.len(), record.deposits.iter().filter(|item| item.is_repeat).count());
                let total =
                    currency.format_amount(record.deposits.iter().map(|item| u128::from(item.amount)).sum::<u128>());
                let text = format!(
                    "{count} deposits of {total} in all are committed. {repeat_count} of them were made earlier."
                );
                output.print(&record, text)
            }
            Action::ShowBatch { request_number, page } => {
                let page = client.list_batch_deposits(request_number, &page.into()).await?;
                let table = format_page(&page, ["ACCOUNT", "AMOUNT", "REFERENCE"], |deposit| {
                    [deposit.account_id.to_string(), currency.format_amount(deposit.amount), deposit.reference.clone()]
                });
                output.print(&page, table)
            }
            Action::Withdrawals(options) => {
                let page = client.list_unpaid_withdrawals(&options.into()).await?;
                let table = format_page(&page, ["TIME", "WITHDRAWAL", "AMOUNT", "BENEFICIARY"], |record| {
                    let beneficiary = record.beneficiary.clone().unwrap_or_else(|| UNKNOWN_TEXT.into());
                    [
                        format_time(record.time_ms),
                        record.reference.to_string(),
                        currency.format_amount(record.amount),
                        beneficiary,
                    ]
                });
                output.print(&page, table)
            }
            Action::PayOut { withdrawal } => {
                let claim = match withdrawal {
                    NamedWithdrawal::Claim(claim) => claim,
                    NamedWithdrawal::Reference(reference) => client.get_withdrawal(reference).await?.claim.context(
                        "the withdrawal has no claim that this bank can decrypt; ask the customer for the claim",
                    )?,
                };
                let payout = client.pay_out_withdrawal(&claim).await?;
                let amount = currency.format_amount(payout.amount);
                output.print(
                    &payout,
                    describe_payout(
                        &payout.reference.to_string(),
                        &amount,
                        &payout.beneficiary,
                        payout.is_paid_by_file,
                    ),
                )
            }
            Action::Payouts(options) => {
                let page = client.list_payouts(&options.into()).await?;
                let table = format_page(&page, ["TIME", "WITHDRAWAL", "AMOUNT", "MAKER", "BENEFICIARY"], |payout| {
                    let (time, amount) = (format_time(payout.created_ms), currency.format_amount(payout.amount));
                    let beneficiary = payout.beneficiary.clone()
                        + if payout.is_returned { " (returned)" } else { "" }
                        + if payout.is_lost { " (withdrawal lost in a restart)" } else { "" };
                    [time, payout.reference.to_string(), amount, payout.maker.clone(), beneficiary]
                });
                output.print(&page, table)
            }
            Action::OpenPayouts(options) => {
                let page = client.list_open_payouts(&options.into()).await?;
                let table = format_page(&page, ["TIME", "WITHDRAWAL", "AMOUNT", "STATE", "BENEFICIARY"], |payout| {
                    [
                        format_time(payout.created_ms),
                        payout.reference.to_string(),
                        currency.format_amount(payout.amount),
                        payout.state.to_string(),
                        payout.beneficiary.clone().unwrap_or_else(|| UNKNOWN_TEXT.into()),
                    ]
                });
                output.print(&page, table)
            }
            Action::CompletePayout { reference, finding, earlier_settlement_count, unpaid_file } => {
                let payout = client
                    .complete_payout(reference, PayoutCompletion { finding, earlier_settlement_count, unpaid_file })
                    .await?;
                let text = if finding == Some(PayoutFinding::Sent) {
                    format!("Withdrawal {reference} is paid. Do not pay again.")
                } else {
                    describe_payout(
                        &reference.to_string(),
                        &currency.format_amount(payout.amount),
                        &payout.beneficiary,
                        payout.is_paid_by_file,
                    )
                };
                output.print(&payout, text)
            }
            Action::Return { claim, confirm_unpaid, unpaid_file } => {
                let request = client.request_return(&ReturnRequest { claim, confirm_unpaid, unpaid_file }).await?;
                output.print(&request, format_args!("Nothing is credited yet: {}.", request.describe_wait()))
            }
            Action::Returns(options) => {
                let page = client.list_returns(&options.into()).await?;
                let table = format_page(&page, ["TIME", "WITHDRAWAL", "AMOUNT", "STATE", "ACCOUNT"], |record| {
                    [
                        format_time(record.created_ms),
                        record.reference.to_string(),
                        currency.format_amount(record.amount),
                        if record.sequence.is_some() { "credited" } else { "pending" }.into(),
                        record.account_id.to_string(),
                    ]
                });
                output.print(&page, table)
            }
            Action::Requests(options) => {
                let page = client.list_transfer_requests(&options.into()).await?;
                let table =
                    format_page(&page, ["NUMBER", "KIND", "REFERENCE", "AMOUNT", "MAKER", "PAYEE"], |request| {
                        let Transfer { kind, reference, payee, amount } = request.transfer.clone();
                        let (number, amount) = (request.request_number.to_string(), currency.format_amount(amount));
                        [number, kind.to_string(), reference, amount, request.maker.clone(), payee]
                    });
                let warnings = page.items.iter().flat_map(|request| {
                    let format_warning = |warning| format!("\nRequest {}: {warning}.", request.request_number);
                    request.list_warnings().into_iter().map(format_warning)
                });
                output.print(&page, format_args!("{table}{}", warnings.collect::<String>()))
            }
            Action::Approve { request_number } => {
                let approval = client.approve_transfer(request_number).await?;
                let Transfer { kind, reference, payee, amount } = &approval.transfer;
                let amount = currency.format_amount(*amount);
                let mut text = match kind {
                    TransferKind::Deposit => describe_deposit(reference, &amount),
                    TransferKind::DepositBatch => format!("The batch of {payee} and {amount} is committed."),
                    TransferKind::Payout => describe_payout(reference, &amount, payee, approval.is_paid_by_file),
                    TransferKind::Return => {
                        format!("Withdrawal {reference} of {amount} is returned to account {payee}.")
                    }
                };
                let added = match approval.credited_amount {
                    Amount::ZERO => "nothing".into(),
                    amount => currency.format_amount(amount),
                };
                if let Some(decision) = &approval.earlier_approval {
                    text += &format!(" This approval added {added}: {decision}.");
                } else if *kind != TransferKind::Payout && approval.credited_amount != approval.transfer.amount {
                    text +=
                        &format!(" This approval added {added}, because of earlier deposits with the same references.");
                }
                output.print(&approval, text)
            }
            Action::Reject { request_number } => {
                client.reject_transfer(request_number).await?;
                let value = serde_json::json!({ "request_number": request_number });
                output.print(&value, format_args!("Request {request_number} is rejected."))
            }
        }
    }
}
