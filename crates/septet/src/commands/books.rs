//! `septet books`.

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand};
use septet_console::{
    model::{Day, Event, EventContent, EventCursor, EventQuery, MomentQuery, PayoutFileQuery, StatementFormat},
    time::{format_time, parse_time},
};
use septet_ledger::Currency;

use super::{
    audit::books::MomentOptions,
    book_report::format_book_report,
    console_access::{CredentialsOption, create_enum_parser, format_table, save_download},
};
use crate::output::Output;

#[derive(Args)]
pub struct BooksCommand {
    #[command(flatten)]
    credentials: CredentialsOption,
    #[command(subcommand)]
    action: Action,
}

#[derive(Subcommand)]
enum Action {
    /// Show every bank's position, the supply, and the transfers that settle a day
    Positions(MomentOptions),
    /// Download this bank's statement of one day
    Statement {
        /// The UTC day, such as 2027-01-31. Until it has ended, the statement is an interim one
        day: Day,
        /// The file's format
        #[arg(long, default_value = "csv", value_parser = create_enum_parser(StatementFormat::ALL))]
        format: StatementFormat,
        /// The file to write
        #[arg(long = "output", value_name = "FILE")]
        output_path: PathBuf,
    },
    /// Download the payouts that no file has yet, or an earlier file again, as ISO 20022 pain.001
    PayoutFile {
        /// The start of the period, such as "2027-01-31 09:00". Use the --until of the previous file
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        from: u64,
        /// The end of the period, which must have passed
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        until: u64,
        /// The bank's account that pays, as an IBAN or as BIC/ACCOUNT
        #[arg(long, value_name = "ACCOUNT")]
        debtor_account: String,
        /// The MsgId of an earlier file that your payment system will never execute; the new file takes over its payouts
        #[arg(long, value_name = "MSGID")]
        replace: Option<String>,
        /// The file to write
        #[arg(long = "output", value_name = "FILE")]
        output_path: PathBuf,
    },
    /// List this bank's deposits, withdrawals, payouts and returns, and all committed orders, in ledger order
    Events {
        /// Continue after the event or the page with this cursor [default: genesis]
        #[arg(long)]
        cursor: Option<EventCursor>,
        /// Maximum number of events, at most 10000
        #[arg(long, default_value_t = 100)]
        limit: usize,
    },
}

fn format_event(event: &Event, currency: &Currency) -> [String; 5] {
    let (kind, amount, subject) = match &event.content {
        EventContent::Deposit { reference, amount, .. } => {
            ("deposit", Some(*amount), reference.clone().unwrap_or_default())
        }
        EventContent::Withdrawal { reference, amount, .. } => ("withdrawal", Some(*amount), reference.to_string()),
        EventContent::Payout { reference, amount } => ("payout", Some(*amount), reference.to_string()),
        EventContent::Return { reference, amount, .. } => ("return", Some(*amount), reference.to_string()),
        EventContent::Order { order_id, order_kind } => ("order", None, format!("{order_id} ({order_kind})")),
    };
    let amount = amount.map(|amount| currency.format_amount(amount)).unwrap_or_default();
    [format_time(event.time_ms), event.sequence.to_string(), kind.into(), amount, subject]
}

impl BooksCommand {
    pub async fn run(self, output: Output) -> Result<()> {
        let client = self.credentials.create_client()?;
        let currency = client.get_profile().await?.currency;
        match self.action {
            Action::Positions(MomentOptions { day, height }) => {
                let report = client.get_positions(MomentQuery { day, height }).await?;
                output.print(&report, format_book_report(&report, &currency))
            }
            Action::Statement { day, format, output_path } => {
                save_download(&output_path, output, async |file| {
                    client.download_daily_statement(day, format, file).await
                })
                .await
            }
            Action::PayoutFile { from, until, debtor_account, replace, output_path } => {
                let query = PayoutFileQuery { start_ms: from, end_ms: until, debtor_account, replace };
                save_download(&output_path, output, async |file| client.download_payouts(&query, file).await).await
            }
            Action::Events { cursor, limit } => {
                let page = client.list_events(EventQuery { cursor, limit: Some(limit) }).await?;
                let rows = page.events.iter().map(|event| format_event(event, &currency));
                let table = format_table(["TIME", "SEQUENCE", "KIND", "AMOUNT", "REFERENCE"], rows);
                let state = if page.has_more { "More events may follow" } else { "There is no later event yet" };
                output.print(&page, format_args!("{table}{state}. Continue with --cursor {}", page.cursor))
            }
        }
    }
}
