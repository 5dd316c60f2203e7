//! The deposits on an account's page.

use maud::{Markup, html};
use septet_crypto::AccountId;

use super::{
    components::{format_money, render_badge, render_paged_table, render_table},
    form::Fields,
    session::Session,
    transfers::render_officers,
};
use crate::{
    ConsoleError, ErrorCode, Result,
    model::{DepositOptions, DepositRecord, DepositRequest, PageQuery},
    service::{Permission, transfers::CONFIRMATION_ADVICE},
    time::format_time,
};

const HEADINGS: &[&str] = &["Time", "Reference", ">Amount", "Officer", "Status"];

pub(super) async fn make_deposit(session: &Session, account_id: AccountId, fields: &Fields) -> Result<DepositRecord> {
    let amount = session.console.genesis.currency.parse_amount(fields.get_text("amount"));
    let amount = amount.map_err(|error| ErrorCode::InvalidInput.with_message(error))?;
    let request = DepositRequest { reference: fields.get_text("reference").into(), account_id, amount };
    let options =
        DepositOptions { confirm_new_deposit: fields.is_checked("confirm_new_deposit"), wallet_address: None };
    session.console.transfers.make_deposit(&session.officer, &request, options).await
}

pub(super) fn render_deposit_notice(session: &Session, deposit: &DepositRecord) -> Markup {
    let amount = format_money(&session.console.genesis.currency, deposit.amount);
    html! {
        @if deposit.is_repeat {
            p.notice.warning role="status" {
                "Nothing was added: " (amount) " with the reference “" (deposit.reference) "” was already deposited at "
                (format_time(deposit.created_ms)) "."
            }
        } @else {
            p.notice.success role="status" { "Credited " (amount) " with the reference “" (deposit.reference) "”." }
        }
    }
}

fn render_requests(session: &Session, account_id: AccountId) -> Result<Markup> {
    let requests = session.console.transfers.list_deposit_requests(&session.officer, account_id)?;
    let rows = html! {
        @for (request, rejection) in &requests { tr {
            td.nowrap { (format_time(request.created_ms)) }
            td { (request.transfer.reference) }
            td.number { (format_money(&session.console.genesis.currency, request.transfer.amount)) }
            td { (request.maker) @if let Some(rejection) = rejection { small { "Rejected by " (rejection.officer) } } }
            td {
                @if rejection.is_some() { (render_badge("neutral", "Rejected")) }
                @else { (render_badge("warning", "Waits for a checker")) }
            }
        } }
    };
    Ok(html! { @if !requests.is_empty() { h2 { "Requests, not credited" } (render_table(HEADINGS, rows)) } })
}

pub(super) fn render_deposits(
    session: &Session,
    account_id: AccountId,
    query: &PageQuery,
    fields: &Fields,
    error: Option<&ConsoleError>,
) -> Result<Markup> {
    let page = session.console.transfers.list_deposits(&session.officer, account_id, query)?;
    let currency = &session.console.genesis.currency;
    let render_cells = |deposit: &DepositRecord| {
        html! {
            td.nowrap { (format_time(deposit.created_ms)) }
            td { (deposit.reference) }
            td.number { (format_money(currency, deposit.amount)) }
            td { (render_officers(&deposit.maker, deposit.checker.as_deref())) }
            td {
                @if deposit.sequence.is_some() { (render_badge("success", "Credited")) }
                @else { (render_badge("warning", "Pending")) }
            }
        }
    };
    Ok(html! {
        @if session.officer.has_permission(Permission::MakeDeposits) {
            form.card method="post" {
                h2 { "Make a deposit" }
                (session.render_csrf_field())
                .columns {
                    (fields.create_input("amount", &format!("Amount in {}", currency.code))
                        .with_hint(&format!("For example {}. A deposit cannot be reversed.", session.console.genesis.currency.format_example())))
                    (fields.create_input("reference", "Reference")
                        .with_hint("From the bank's own books. Each reference is credited once, in any spelling."))
                }
                @if error.is_some_and(|error| error.message.ends_with(CONFIRMATION_ADVICE)) {
                    p { label.inline { input type="checkbox" name="confirm_new_deposit"; "This is a new deposit" } }
                }
                button.primary { "Deposit" }
            }
        }
        (render_requests(session, account_id)?)
        h2 { "Deposits" }
        (render_paged_table(session, (query, &page), "No deposit has been made.", HEADINGS, render_cells))
    })
}
