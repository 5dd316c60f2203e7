//! The payouts that were interrupted, and the page that completes one.

use axum::{response::Response, routing::get};
use maud::{Markup, html};
use septet_ledger::{Beneficiary, PaymentReference};

use super::{
    Routes,
    components::{
        capitalize, format_count, format_money, render_badge, render_error, render_paged_table, render_search,
    },
    form::{Fields, Submission, respond_with_form},
    layout::render_page,
    session::Session,
    transfers::{render_completion_page, render_officers},
};
use crate::{
    ConsoleError, Result,
    http::{Path, Query},
    model::{OpenPayout, PageQuery, PayoutCompletion, PayoutFinding, PayoutState, UNKNOWN_TEXT},
    service::{Permission, banks::FORMER_OPERATOR, transfers::PayingFiles},
    time::format_time,
};

const LIST_PATH: &str = "/payouts/open";

pub(super) fn create_routes() -> Routes {
    Routes::new()
        .route(LIST_PATH, get(show_open_payouts))
        .route("/payouts/open/{reference}", get(show_open_payout).post(complete_payout))
}

/// Tells the officer that customers may be waiting for money.
pub(super) fn render_open_payout_notice(session: &Session) -> Result<Markup> {
    let count = session.console.transfers.count_open_payouts(&session.officer)?;
    Ok(html! { @if count > 0 {
        p.notice.warning {
            "Customers may be waiting for money: " a href=(LIST_PATH) { (format_count(count, "open payout")) }
            " must be completed."
        }
    } })
}

fn render_state(payout: &OpenPayout) -> Markup {
    match payout.state {
        PayoutState::Pending => render_badge("neutral", "Waits for the ledger"),
        PayoutState::Payable => render_badge("warning", "Not paid yet"),
        PayoutState::Uncertain => render_badge("error", "Needs a checker"),
    }
}

async fn show_open_payouts(session: Session, Query(query): Query<PageQuery>) -> Result<Markup> {
    let page = session.console.transfers.list_open_payouts(&session.officer, &query)?;
    let render_cells = |payout: &OpenPayout| {
        html! {
            td.nowrap { a href={ (LIST_PATH) "/" (payout.reference) } { code { (payout.reference) } } }
            td { (render_state(payout)) }
            td.number { (format_money(&session.console.genesis.currency, payout.amount)) }
            td { (payout.beneficiary.as_deref().unwrap_or(UNKNOWN_TEXT)) }
            td.nowrap { (format_time(payout.created_ms)) }
        }
    };
    let headings = ["Withdrawal", "Status", ">Amount", "Beneficiary", "Time"];
    let content = html! {
        p.lead { "A timeout, a restart or a restore has interrupted these payouts." }
        (render_search(&query, "Payment reference", html! {}))
        (render_paged_table(&session, (&query, &page), "No payout is open.", &headings, render_cells))
    };
    Ok(render_page(&session, "Open payouts", html! {}, content))
}

/// Returns the box by which an officer confirms that none of `files` pays.
pub(super) fn render_file_confirmation(files: &PayingFiles) -> Markup {
    html! { label.choice {
        input type="checkbox" name="unpaid_file" value=(files.message_id);
        span { "The payment system will never execute this payment from a file, or the money has come back" }
    } }
}

pub(super) fn read_file_confirmation(fields: &Fields) -> Option<String> {
    fields.get_all("unpaid_file").next().map(str::to_owned)
}

fn render_finding_form(
    session: &Session,
    payout: &OpenPayout,
    earlier_count: u64,
    files: Option<PayingFiles>,
) -> Markup {
    let is_paid_by_file = session.console.directory.config.console.pays_by_file
        && payout.beneficiary.as_ref().is_none_or(|text| text.parse::<Beneficiary>().is_ok());
    let effect = if is_paid_by_file { "The next payout file pays it." } else { "You are told to pay." };
    let choices = [
        (PayoutFinding::Sent, "The money was sent", "Nothing more is paid."),
        (PayoutFinding::NotSent, "The money was not sent", effect),
    ];
    html! {
        p.notice.warning {
            @if payout.maker.as_deref() == Some(FORMER_OPERATOR) {
                "The bank's former operator recorded this payout. A checker looks it up in that operator's accounts."
            } @else {
                "The console cannot tell whether this payout was made before it last started, or at another console. "
                "A checker looks it up in the bank's own accounts."
            }
            @if session.console.directory.config.console.pays_by_file {
                " The money counts as sent if a payout file has it, even one that your payment system has yet to execute."
            }
            @if let Some(files) = &files { " " (capitalize(&files.description)) "." }
            @if payout.beneficiary.is_none() { " To pay it, a maker must first enter the customer's claim." }
        }
        @if session.officer.has_permission(Permission::ApproveTransfers) { form.card method="post" {
            (session.render_csrf_field())
            fieldset { legend { "What the bank's accounts show" } .choices {
                @for (finding, label, effect) in choices {
                    label.choice {
                        input type="radio" name="finding" value=(finding) required;
                        span { strong { (label) } small { (effect) } }
                    }
                }
            } }
            @if let Some(files) = &files { (render_file_confirmation(files)) }
            @if earlier_count > 0 { label.choice {
                input type="checkbox" name="earlier_settlement_count" value=(earlier_count);
                span { "I have asked the other checkers, and no earlier settlement led to a payment" }
            } }
            button.primary { "Settle payout" }
        } }
    }
}

fn render_open_payout(
    session: &Session,
    reference: PaymentReference,
    error: Option<&ConsoleError>,
) -> Result<Response> {
    let payout = session.console.transfers.get_open_payout(&session.officer, reference)?;
    let maker = payout.maker.as_deref().unwrap_or(UNKNOWN_TEXT);
    let content = html! {
        (render_error(error))
        @if let Some(rejection) = session.console.transfers.find_payout_rejection(reference)? {
            p.notice.error { "At another console, " (rejection) ". Ask that officer before you pay." }
        }
        dl.card.details {
            dt { "Withdrawal" } dd { code { (reference) } " " (render_state(&payout)) }
            dt { "Amount" } dd { strong { (format_money(&session.console.genesis.currency, payout.amount)) } }
            dt { "Beneficiary" } dd { (payout.beneficiary.as_deref().unwrap_or(UNKNOWN_TEXT)) }
            dt { "Entered by" } dd { (render_officers(maker, payout.checker.as_deref())) }
            dt { "Time" } dd { (format_time(payout.created_ms)) }
        }
        @if payout.state == PayoutState::Uncertain {
            @let earlier_count = session.console.transfers.count_reported_settlements(reference)?;
            (render_finding_form(session, &payout, earlier_count, session.console.transfers.read_paying_files(reference)?))
        } @else {
            form method="post" {
                (session.render_csrf_field())
                p { "Nobody has been told to pay. Complete the payout, and pay when the console confirms it." }
                button.primary { "Complete payout" }
            }
        }
    };
    Ok(respond_with_form(render_page(session, "Open payout", html! {}, content), error))
}

async fn show_open_payout(session: Session, Path(reference): Path<PaymentReference>) -> Result<Response> {
    render_open_payout(&session, reference, None)
}

async fn complete_payout(
    Path(reference): Path<PaymentReference>,
    Submission(session, fields): Submission,
) -> Result<Response> {
    let finding = fields.parse_all::<PayoutFinding, Vec<_>>("finding")?.pop();
    let earlier_settlement_count = fields.parse_all::<u8, Vec<_>>("earlier_settlement_count")?.pop();
    let completion =
        PayoutCompletion { finding, earlier_settlement_count, unpaid_file: read_file_confirmation(&fields) };
    let payout = match session.console.transfers.complete_payout(&session.officer, reference, completion).await {
        Ok(payout) => payout,
        Err(error) => return render_open_payout(&session, reference, Some(&error)).map_err(|_| error),
    };
    let actions = html! { a.button href=(LIST_PATH) { "Back to open payouts" } };
    let page = if finding == Some(PayoutFinding::Sent) {
        let notice =
            html! { p.notice.success role="status" { "Withdrawal " (reference) " is paid. Do not pay again." } };
        render_page(&session, "Payout settled", actions, notice)
    } else {
        let is_paid_by_file = payout.is_paid_by_file;
        render_completion_page(&session, &payout.into(), is_paid_by_file, actions)
    };
    Ok(respond_with_form(page, None))
}
