//! The treasurer's page: positions, the day's settlement, and the downloads.

use axum::routing::get;
use maud::{Markup, html};
use septet_ledger::Currency;

use super::{
    Routes,
    components::{format_money, render_badge, render_statistic, render_table},
    form::{Fields, to_field_error},
    layout::render_page,
    session::Session,
};
use crate::{
    Result,
    http::Path,
    model::{BookReport, Day, MomentQuery, PayoutFileQuery, StatementFormat},
    service::{ExportedFile, Permission},
    time::{format_time_with_seconds, parse_time},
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

fn render_payout_form() -> Markup {
    let fields = Fields::default();
    html! {
        form.card action="/books/payout-file" {
            h2 { "Payouts for the payment system" }
            p { "Start where the previous file ended." }
            .columns {
                (fields.create_input("start", "From").with_hint("Such as 2027-01-31 09:00"))
                (fields.create_input("end", "Until").with_hint("A time that has passed"))
                (fields.create_input("debtor_account", "Account to debit").with_hint("An IBAN, or BIC/ACCOUNT"))
            }
            button { "Download pain.001" }
        }
    }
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
            (render_payout_form())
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

async fn export_payouts(session: Session) -> Result<ExportedFile> {
    let fields = Fields::from_query(&session.uri);
    let parse_field = |name| parse_time(fields.get_text(name)).map_err(|error| to_field_error(name, error));
    let debtor_account = fields.get_text("debtor_account").into();
    let query = PayoutFileQuery { start_ms: parse_field("start")?, end_ms: parse_field("end")?, debtor_account };
    session.console.books.export_payouts(&session.officer, &query).await
}
