//! The options and subcommands of `septet order` for holds, their lifts, seizures and signed batches.

use std::path::PathBuf;

use anyhow::{Context as _, Result, bail, ensure};
use clap::Args;
use septet_console::{
    ConsoleClient,
    model::{
        BatchRequest, CaughtAmount, HoldFilter, HoldState, HoldTerms, ListEntry, MAX_DOCUMENT_BYTES, OrderRow,
        RowResult, RowSummary,
    },
    parse_account,
    time::{format_time, parse_time},
};
use septet_crypto::{AccountId, OrderId};
use septet_ledger::{Currency, OrderKind};
use septet_table::read_bounded_file;

use super::propose::submit_request;
use crate::{
    commands::console_access::{PageOptions, format_page, format_table},
    output::Output,
};

const ROW_HEADER: [&str; 10] =
    ["ROW", "CASE", "ACCOUNT", "HOLD", "AMOUNT", "PRIORITY", "EXPIRY (UTC)", "STATUS", "APPLIED", "CAUSE"];

/// The values of an order with one row.
#[derive(Args)]
#[group(conflicts_with = "targets_file")]
pub struct RowOptions {
    /// The amount, such as 500.00. In a lift or a seizure, "all" is all that remains or all that is caught
    #[arg(long)]
    amount: Option<String>,
    /// The id of the hold to lift or seize, from `order holds`
    #[arg(long, value_name = "HOLD_ID")]
    hold: Option<String>,
    /// Among an account's holds, a lower number catches money first [default: 100]
    #[arg(long)]
    priority: Option<u16>,
    /// When the hold ends by itself
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    expiry: Option<u64>,
}

impl RowOptions {
    pub fn is_empty(&self) -> bool {
        matches!(self, Self { amount: None, hold: None, priority: None, expiry: None })
    }

    pub fn to_list(&self, accounts: &[String]) -> Result<Vec<u8>> {
        let entry = ListEntry {
            amount: self.amount.clone().context("--amount is missing")?,
            hold: self.hold.clone().unwrap_or_default(),
            priority: self.priority.into(),
            expiry: self.expiry.map(ListEntry::format_expiry).unwrap_or_default(),
            ..ListEntry::default()
        };
        Ok(entry.to_list(accounts))
    }
}

/// What applies to all rows of an order.
#[derive(Args)]
pub struct TermOptions {
    /// Make a hold take effect at once. Routine holds take effect together, up to ten minutes later
    #[arg(long)]
    pub urgent: bool,
    /// The account that receives a seizure
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_account)]
    pub court_account: Option<AccountId>,
}

impl TermOptions {
    pub fn to_terms(&self, kind: OrderKind) -> Result<HoldTerms> {
        ensure!(!self.urgent || kind == OrderKind::Hold, "--urgent applies only to a hold");
        Ok(match (kind, self.court_account) {
            (OrderKind::Hold, None) => HoldTerms::Hold { is_urgent: self.urgent },
            (OrderKind::LiftHold, None) => HoldTerms::LiftHold,
            (OrderKind::Seize, Some(court_account)) => HoldTerms::Seize { court_account },
            _ => bail!("a seizure needs --court-account, and no other order takes it"),
        })
    }
}

#[derive(Args)]
pub struct BatchOptions {
    /// The court's file from `septet audit sign-batch`
    batch: PathBuf,
    /// When the batch was served on the bank [default: now]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    served: Option<u64>,
    /// Propose the valid rows although others are invalid
    #[arg(long)]
    exclude_invalid_rows: bool,
    /// Print the preview, and store nothing
    #[arg(long)]
    dry_run: bool,
}

impl BatchOptions {
    pub async fn propose_batch(self, client: &ConsoleClient, output: Output) -> Result<()> {
        let request = BatchRequest {
            file_name: self.batch.file_name().unwrap_or_default().to_string_lossy().into_owned(),
            batch: read_bounded_file(&self.batch, MAX_DOCUMENT_BYTES)?,
            served_ms: self.served,
            exclude_invalid_rows: self.exclude_invalid_rows,
        };
        submit_request(client, request.into_order_request()?, self.dry_run, output).await
    }
}

fn format_row(row: &OrderRow, currency: &Currency) -> [String; ROW_HEADER.len()] {
    let cells = row.to_cells(currency);
    std::array::from_fn(|index| cells[index].as_str().to_owned())
}

/// Describes the terms and the totals of an order or a batch, with one line for each.
pub fn format_totals(RowSummary { terms, totals, first_rows }: &RowSummary, currency: &Currency) -> String {
    let mut text = match terms {
        HoldTerms::Hold { is_urgent } => format!("Timing: {}\n", if *is_urgent { "urgent" } else { "routine" }),
        HoldTerms::LiftHold => String::new(),
        HoldTerms::Seize { court_account } => format!("Court's account: {court_account}\n"),
    };
    if !first_rows.iter().any(|row| row.is_amount_hidden) {
        text += &format!("Total of the stated amounts: {}\n", currency.format_amount(totals.ordered_amount));
    }
    if totals.applied_count + totals.refused_count > 0 {
        let applied_amount = currency.format_amount(totals.applied_amount);
        text += &format!(
            "Applied rows: {}, with {applied_amount}\nRefused rows: {}\n",
            totals.applied_count, totals.refused_count
        );
    }
    text
}

pub fn format_summary(summary: &RowSummary, currency: &Currency) -> String {
    let rows = format_table(ROW_HEADER, summary.first_rows.iter().map(|row| format_row(row, currency)));
    format!("{}First rows:\n{}\n", format_totals(summary, currency), rows.trim_end())
}

pub async fn print_outcomes(
    client: &ConsoleClient,
    order_id: OrderId,
    page: PageOptions,
    output: Output,
) -> Result<()> {
    let (page, currency) = (client.list_outcomes(order_id, &page.into()).await?, client.get_profile().await?.currency);
    output.print(&page, format_page(&page, ROW_HEADER, |RowResult { row, .. }| format_row(row, &currency)))
}

pub async fn print_holds(client: &ConsoleClient, filter: HoldFilter, page: PageOptions, output: Output) -> Result<()> {
    let (page, currency) = (client.list_holds(filter, &page.into()).await?, client.get_profile().await?.currency);
    let format_hold = |hold: &HoldState| {
        let caught = match hold.caught {
            Some(CaughtAmount::Known { amount, time_ms }) => {
                format!("{} as of {}", currency.format_amount(amount), format_time(time_ms))
            }
            Some(CaughtAmount::Pending) => "being decrypted".into(),
            Some(CaughtAmount::Outdated) => "needs `order propose balances`".into(),
            None => String::new(),
        };
        let (remaining, expiry) = (currency.format_amount(hold.remaining_amount), hold.expiry_ms.map(format_time));
        [
            hold.account.to_string(),
            hold.hold_id.to_string(),
            hold.priority.to_string(),
            expiry.unwrap_or_default(),
            remaining,
            caught,
        ]
    };
    output
        .print(&page, format_page(&page, ["ACCOUNT", "HOLD", "PRIORITY", "EXPIRY", "REMAINING", "CAUGHT"], format_hold))
}
