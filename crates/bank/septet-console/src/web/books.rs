//! The treasurer's page: positions, the day's settlement, and the downloads.

use axum::{
    response::{IntoResponse as _, Response},
    routing::get,
};
use jiff::{Timestamp, tz::TimeZone};
use maud::{Markup, html};
use septet_ledger::Currency;

use super::{
    Routes,
    components::{format_count, format_money, render_badge, render_error, render_statistic, render_table},
    form::{Fields, respond_with_form, to_field_error},
    layout::render_page,
    session::Session,
};
use crate::{
    Result,
    http::Path,
    model::{BookReport, Day, MomentQuery, PayoutFileQuery, StatementFormat},
    service::{ExportedFile, Permission},
    time::{format_time_with_seconds, get_time_zone_name, parse_time},
};

pub(super) fn create_routes() -> Routes {
    Routes::new()
        .route("/books", get(show_books))
        .route("/books/statements/{day}/{format}", get(export_statement))
        .route("/books/payout-file", get(export_payouts))
}

fn format_signed_money(currency: &Currency, amount: i128) -> String {
    format!("{}{}", if amount < 0 { "\u{2212}" } else { "" }, format_money(currency, amount.unsigned_abs()))
}

fn render_bank(session: &Session, bank: septet_crypto::BankId) -> Markup {
    let name = session.console.banks.get_bank_name(bank);
    html! { @if bank == session.console.bank { strong { (name) } } @else { (name) } }
}

fn render_settlement(session: &Session, report: &BookReport) -> Markup {
    let currency = &session.console.genesis.currency;
    html! {
        h2 {
            "Settlement of " (report.day) " "
            @if report.is_final { (render_badge("success", "Final")) } @else { (render_badge("warning", "Not due yet")) }
        }
        @if report.settlement.transfers.is_empty() { p.empty { "No bank owes another for this day." } } @else {
            (render_table(&["Paying bank", "Receiving bank", ">Amount"], html! {
                @for transfer in &report.settlement.transfers { tr {
                    td { (render_bank(session, transfer.payer)) }
                    td { (render_bank(session, transfer.payee)) }
                    td.number { (format_money(currency, transfer.amount)) }
                } }
            }))
        }
        p.hint { "After these transfers, each bank holds its backing: its share of the supply, in proportion to its limit." }
        (render_table(&["Bank", ">Deposits", ">Withdrawals", ">Change of backing", ">Net payment"], html! {
            @for bank in report.settlement.banks { tr {
                td { (render_bank(session, bank.bank)) }
                @for amount in [bank.deposited, bank.withdrawn] { td.number { (format_money(currency, amount)) } }
                @for amount in [bank.backing_change, bank.net_payment] {
                    td.number { (format_signed_money(currency, amount)) }
                }
            } }
        }))
    }
}

/// Returns the form with the submitted `fields`, or else with the end of the last file as its start.
fn render_payout_form(session: &Session, fields: &Fields) -> Result<Markup> {
    let status = session.console.books.get_payout_file_status(&session.officer)?;
    let mut fields = fields.clone();
    if let Some(end_ms) = status.last_end_ms.filter(|_| !fields.is_checked("start")) {
        fields.set_text("start", format_exact_time(end_ms));
    }
    let start_hint = format!("Such as 2027-01-31 09:00, in {}", get_time_zone_name());
    Ok(html! {
        form.card action="/books/payout-file" {
            h2 { "Payouts for the payment system" }
            p {
                @if let Some(end_ms) = status.last_end_ms { "The last file ended at " (format_time_with_seconds(end_ms)) ". " }
                "Start where your payment system's last file ends. Waiting for a file: "
                (format_count(status.waiting_count, "payout")) "."
            }
            .columns {
                (fields.create_input("start", "From").with_hint(&start_hint))
                (fields.create_input("end", "Until").with_hint("A time that has passed"))
                (fields.create_input("debtor_account", "Account to debit").with_hint("An IBAN, or BIC/ACCOUNT"))
            }
            button { "Download pain.001" }
            p.hint { "To replace a file that was rejected, use " code { "septet books payout-file --replace" } "." }
        }
    })
}

/// Formats `time_ms` so that [`parse_time`] returns exactly that time.
fn format_exact_time(time_ms: u64) -> String {
    let timestamp = Timestamp::from_millisecond(time_ms.cast_signed()).unwrap_or(Timestamp::MAX);
    timestamp.display_with_offset(TimeZone::system().to_offset(timestamp)).to_string()
}

async fn show_books(session: Session) -> Result<Markup> {
    let fields = Fields::from_query(&session.uri);
    let day = fields.is_checked("day").then(|| fields.parse_field("day")).transpose()?;
    let report = session.console.books.get_report(&session.officer, MomentQuery { day, height: None }).await?;
    let (currency, positions) = (&session.console.genesis.currency, &report.positions);
    let content = html! {
        p.lead { "The ledger up to " (format_time_with_seconds(report.time_ms)) ". All seven banks get the same figures." }
        form.search {
            input type="date" name="day" value=(report.day) aria-label="Day in UTC" required;
            button { "Show day" }
        }
        dl.statistics {
            (render_statistic("Supply", format_signed_money(currency, positions.supply)))
            (render_statistic("Seized by courts", format_money(currency, positions.seized)))
            (render_statistic("Of that, burned", format_money(currency, positions.burned)))
        }
        h2 { "Positions" }
        (render_table(&["Bank", ">Deposits", ">Withdrawals", ">Unpaid", ">Remaining limit", ">Backing"], html! {
            @for bank in positions.banks { tr {
                td { (render_bank(&session, bank.bank)) }
                @for amount in [bank.deposited, bank.withdrawn, bank.unpaid, bank.remaining_limit] {
                    td.number { (format_money(currency, amount)) }
                }
                td.number { (format_signed_money(currency, bank.backing)) }
            } }
        }))
        (render_settlement(&session, &report))
        @if session.console.directory.config.console.pays_by_file && session.officer.has_permission(Permission::ExportPayouts) {
            (render_payout_form(&session, &Fields::default())?)
        }
    };
    let actions = html! {
        @if session.officer.has_permission(Permission::ExportStatements) {
            a.button href={ "/books/statements/" (report.day) "/csv" } { "Statement as CSV" }
            a.button href={ "/books/statements/" (report.day) "/camt053" } { "Statement as camt.053" }
        }
    };
    Ok(render_page(&session, "Books", actions, content))
}

async fn export_statement(session: Session, Path((day, format)): Path<(Day, StatementFormat)>) -> Result<ExportedFile> {
    session.console.books.export_statement(&session.officer, day, format).await
}

async fn export_payouts(session: Session) -> Result<Response> {
    let fields = Fields::from_query(&session.uri);
    let parse_field = |name| parse_time(fields.get_text(name)).map_err(|error| to_field_error(name, error));
    let export = async {
        let (start_ms, end_ms) = (parse_field("start")?, parse_field("end")?);
        let debtor_account = fields.get_text("debtor_account").into();
        let query = PayoutFileQuery { start_ms, end_ms, debtor_account, replace: None };
        session.console.books.export_payouts(&session.officer, &query).await
    };
    let error = match export.await {
        Ok(file) => return Ok(file.into_response()),
        Err(error) => error,
    };
    let content = html! { (render_error(Some(&error))) (render_payout_form(&session, &fields)?) };
    Ok(respond_with_form(render_page(&session, "Books", html! {}, content), Some(&error)))
}
