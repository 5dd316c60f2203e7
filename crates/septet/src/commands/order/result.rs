//! `septet order result`.

use std::path::PathBuf;

use anyhow::{Result, bail};
use clap::Args;
use septet_console::{
    ConsoleClient,
    model::{AccountRow, CounterpartyTotal, OrderFile, Page, PersonResult, ResultRow, StatementPage},
    time::format_time_with_seconds,
};
use septet_crypto::OrderId;
use septet_evidence::person::LIMITS;
use septet_ledger::{Currency, OrderKind};

use crate::{
    commands::console_access::{PageOptions, format_page, format_table, save_download},
    output::Output,
};

#[derive(Args)]
pub struct ResultOptions {
    /// The order
    order_id: OrderId,
    /// Print each account's totals instead of the payments
    #[arg(long)]
    totals: bool,
    /// First ask the banks that have not answered a search for a person again
    #[arg(long)]
    ask_again: bool,
    /// Export every row to a .csv or .xlsx file
    #[arg(long = "output", value_name = "FILE", conflicts_with_all = ["totals", "search", "offset", "limit"])]
    output_path: Option<PathBuf>,
    #[command(flatten)]
    page: PageOptions,
}

impl ResultOptions {
    pub async fn print_result(self, client: &ConsoleClient, output: Output) -> Result<()> {
        if self.ask_again {
            client.request_missing_answers(self.order_id).await?;
        }
        if let Some(path) = &self.output_path {
            let content = match path.extension().unwrap_or_default().to_ascii_lowercase().to_str() {
                Some("csv") => OrderFile::Csv,
                Some("xlsx") => OrderFile::Xlsx,
                _ => bail!("--output is {}, expected a name that ends in .csv or .xlsx", path.display()),
            };
            return save_download(path, output, async |file| {
                client.download_order_file(self.order_id, content, file).await
            })
            .await;
        }
        let currency = client.get_profile().await?.currency;
        let kind = client.get_order(self.order_id).await?.order.kind;
        if kind == OrderKind::FindPerson {
            let result = client.get_person_accounts(self.order_id).await?;
            return output.print(&result, format_person_result(&result));
        }
        if kind == OrderKind::Statement {
            let page = client.get_statement(self.order_id, &self.page.into()).await?;
            let rows = if self.totals { String::new() } else { format_statement_rows(&page, &currency) };
            return output.print(&page, format_summaries(&page, &currency) + &rows);
        }
        if self.totals {
            let page = client.get_result_totals(self.order_id, &self.page.into()).await?;
            return output.print(&page, format_totals(&page, &currency));
        }
        let page = client.get_result_rows(self.order_id, &self.page.into()).await?;
        output.print(&page, format_rows(&page, &currency))
    }
}

fn format_person_result(result: &PersonResult) -> String {
    let rows = result.accounts.iter().map(|found| {
        [
            found.holder_number.to_string(),
            found.account.to_string(),
            found.home_bank.to_string(),
            found.describe_match().into(),
            found.identity.identity_number.clone(),
            found.identity.date_of_birth.clone(),
            match found.identity.name.as_str() {
                "" => "not disclosed".into(),
                name => format!("{name}, {}", found.identity.address),
            },
        ]
    });
    let header = ["PERSON", "ACCOUNT", "BANK", "MATCHES BY", "IDENTITY NUMBER", "BORN", "NAME AND ADDRESS"];
    let table = if result.accounts.is_empty() { String::new() } else { format_table(header, rows) + "\n" };
    let summary = [vec![result.describe_outcome()], result.gaps.clone()].concat().join("\n");
    format!("{summary}\n\n{table}What the result does not prove:\n- {}", LIMITS.join("\n- "))
}

fn format_summaries(page: &StatementPage, currency: &Currency) -> String {
    let rows = page.accounts.iter().map(|summary| {
        let [opening, received, paid, closing] = summary.describe_amounts(|amount| currency.format_amount(amount));
        [summary.account.to_string(), opening, received, paid, closing, summary.coverage.clone()]
    });
    let table = format_table(["ACCOUNT", "OPENING", "RECEIVED", "PAID", "CLOSING", "BALANCES"], rows);
    let banks = Vec::from_iter(page.attesting_banks.iter().map(ToString::to_string)).join(", ");
    let omissions = [&page.gaps[..], &page.limits].concat().join("\n- ");
    format!(
        "{}\n\nOperations attested by banks {banks}. What the statement can lack:\n- {omissions}\n\n",
        table.trim_end()
    )
}

fn format_statement_rows(page: &StatementPage, currency: &Currency) -> String {
    let header = ["ACCOUNT", "TIME", "REFERENCE", "KIND", "COUNTERPARTY", "AMOUNT", "BALANCE, AT LEAST", "NOTE"];
    format_page(&page.rows, header, |AccountRow { account, row }| {
        let counterparty = row.counterparty.map(|id| id.to_string()).or(row.bank.map(|bank| format!("bank {bank}")));
        [
            account.to_string(),
            format_time_with_seconds(row.time_ms),
            row.reference.to_string(),
            row.kind.get_label().into(),
            counterparty.unwrap_or_default(),
            currency.format_amount(row.amount),
            row.balance.map(|balance| currency.format_amount(balance)).unwrap_or_default(),
            row.describe_missing_effect().unwrap_or_default().into(),
        ]
    })
}

fn format_totals(page: &Page<CounterpartyTotal>, currency: &Currency) -> String {
    format_page(page, ["ACCOUNT", "SENT", "RECEIVED", "WITHDRAWN"], |total| {
        let [sent, received, withdrawn] = [total.sent_amount, total.received_amount, total.withdrawn_amount]
            .map(|amount| currency.format_amount(amount));
        [total.account_id.to_string(), sent, received, withdrawn]
    })
}

fn format_rows(page: &Page<ResultRow>, currency: &Currency) -> String {
    let header = match page.items.first() {
        None => return format!("Listed 0 of {}.", page.total_count),
        Some(ResultRow::Payment { .. }) => ["REFERENCE", "SENDER", "RECIPIENT", "AMOUNT", "WITHDRAWN"],
        Some(ResultRow::Identity { .. }) => ["ACCOUNT", "BANK", "IDENTITY NUMBER", "BORN", "NAME AND ADDRESS"],
    };
    format_page(page, header, |row| match row.clone() {
        ResultRow::Payment { reference, sender, recipient, amount, withdrawal_amount, .. } => {
            let [amount, withdrawn] = [amount, withdrawal_amount].map(|amount| currency.format_amount(amount));
            [reference.to_string(), sender.to_string(), recipient.to_string(), amount, withdrawn]
        }
        ResultRow::Identity { account, home_bank, record: Some(record) } => [
            account.to_string(),
            home_bank.to_string(),
            record.identity_number,
            record.date_of_birth,
            format!("{}, {}", record.name, record.address),
        ],
        ResultRow::Identity { account, home_bank, record: None } => {
            [account.to_string(), home_bank.to_string(), "(no valid record)".into(), String::new(), String::new()]
        }
    })
}
