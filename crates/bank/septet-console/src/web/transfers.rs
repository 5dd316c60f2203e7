//! The page of the deposits, payouts and returns that wait for a checker.

use axum::{
    response::{IntoResponse as _, Redirect, Response},
    routing::{get, post},
};
use maud::{Markup, html};
use septet_crypto::Amount;

use super::{
    Routes,
    components::{abbreviate_id, capitalize, format_money, render_pager},
    customers::get_owner_name,
    form::Submission,
    layout::render_page,
    open_payouts::render_open_payout_notice,
    session::Session,
};
use crate::{
    Result,
    http::{Path, Query},
    model::{PageQuery, Transfer, TransferApproval, TransferKind, TransferRequest},
    service::Permission,
    time::format_time,
};

const LIST_PATH: &str = "/transfer-requests";
const DECIDED_TITLE: &str = "Already decided";

pub(super) fn create_routes() -> Routes {
    Routes::new()
        .route(LIST_PATH, get(show_requests))
        .route("/transfer-requests/{request_number}/approve", post(approve_transfer))
        .route("/transfer-requests/{request_number}/reject", get(show_rejection).post(reject_transfer))
}

pub(super) fn render_officers(maker: &str, checker: Option<&str>) -> Markup {
    html! { (maker) @if let Some(checker) = checker { small { "Approved by " (checker) } } }
}

fn render_payee(session: &Session, Transfer { kind, payee, .. }: &Transfer) -> Markup {
    let account_id = payee.parse().ok().filter(|_| *kind != TransferKind::Payout);
    match account_id.and_then(|account_id| session.console.customers.get_customer(&session.officer, account_id).ok()) {
        Some(account) => html! {
            a href={ "/customers/" (payee) } { (get_owner_name(&account)) } small { code { (abbreviate_id(payee)) } }
        },
        None => html! { (payee) },
    }
}

pub(super) fn render_transfer(session: &Session, transfer: &Transfer) -> Markup {
    html! {
        dl.card.details {
            dt { "Amount" } dd { strong { (format_money(&session.console.genesis.currency, transfer.amount)) } }
            dt { "Payee" } dd { (render_payee(session, transfer)) }
            dt { "Reference" } dd { (transfer.reference) }
        }
    }
}

/// Tells a maker that a transfer waits for a checker.
pub(super) fn render_request_page(session: &Session, notice: &impl std::fmt::Display) -> Response {
    let content = html! { p.notice.information role="status" { (capitalize(notice)) ". No money moves until then." } };
    let actions = html! { a.button href=(LIST_PATH) { "Open the requests" } };
    render_page(session, "Sent to a checker", actions, content).into_response()
}

pub(super) fn render_completion_page(
    session: &Session,
    transfer: &Transfer,
    is_paid_by_file: bool,
    actions: Markup,
) -> Markup {
    let (title, notice) = match transfer.kind {
        TransferKind::Deposit => ("Deposit credited", "The ledger has credited the account."),
        TransferKind::DepositBatch => ("Deposits credited", "The ledger has credited every account of the batch."),
        TransferKind::Return => ("Withdrawal returned", "The ledger has credited the account. Do not pay it out."),
        TransferKind::Payout if is_paid_by_file => {
            ("Payout recorded", "The next payout file pays the beneficiary. Do not pay it by hand.")
        }
        TransferKind::Payout => {
            ("Payout recorded", "Pay the beneficiary now. The console will not accept this claim again.")
        }
    };
    let content = html! { p.notice.success role="status" { (notice) } (render_transfer(session, transfer)) };
    render_page(session, title, actions, content)
}

fn render_decision_page(session: &Session, title: &str, transfer: &Transfer, notice: String) -> Markup {
    let content =
        html! { p.notice.warning role="status" { (capitalize(notice)) } (render_transfer(session, transfer)) };
    render_page(session, title, html! { a.button href=(LIST_PATH) { "Back to the requests" } }, content)
}

/// A card keeps its buttons beside its own transfer at every width, which a row of a table does not.
fn render_request(session: &Session, request: &TransferRequest) -> Markup {
    let TransferRequest { request_number, transfer, maker, created_ms, .. } = request;
    let path = format!("{LIST_PATH}/{request_number}");
    html! {
        li.card.request {
            div {
                h2 { (capitalize(transfer.kind)) " of " (format_money(&session.console.genesis.currency, transfer.amount)) }
                small { "Request " (request_number) " by " (maker) ", " (format_time(*created_ms)) }
            }
            div {
                @if transfer.kind == TransferKind::DepositBatch {
                    a href={ (path) "/deposits" } { (transfer.payee) }
                } @else {
                    (render_payee(session, transfer)) small { "Reference: " (transfer.reference) }
                }
                @for warning in request.list_warnings() { p.notice.warning { (capitalize(warning)) "." } }
            }
            form.actions method="post" action={ (path) "/approve" } {
                (session.render_csrf_field())
                @if session.officer.has_permission(Permission::ApproveTransfers) {
                    button.primary aria-label={ "Approve request " (request_number) } { "Approve" }
                }
                a.button href={ (path) "/reject" } aria-label={ "Reject request " (request_number) } { "Reject" }
            }
        }
    }
}

/// The page is not live, because a request that moved under the pointer could get the wrong one approved.
async fn show_requests(session: Session, Query(query): Query<PageQuery>) -> Result<Markup> {
    let page = session.console.transfers.list_transfer_requests(&session.officer, &query)?;
    let content = html! {
        p.lead { "A checker compares each transfer with the bank's own books. An approval cannot be undone." }
        (render_open_payout_notice(&session)?)
        @if page.total_count == 0 { p.empty { "Nothing waits for a checker." } }
        ul.requests { @for request in &page.items { (render_request(&session, request)) } }
        (render_pager(&session, &query, &page))
        p.hint { "A maker enters many deposits at once with " code { "septet customer deposit-batch" } "." }
    };
    Ok(render_page(&session, "Transfer requests", html! {}, content))
}

async fn show_rejection(session: Session, Path(request_number): Path<u64>) -> Result<Markup> {
    let (request, decision) = session.console.transfers.get_transfer_request(&session.officer, request_number)?;
    if let Some(decision) = decision {
        return Ok(render_decision_page(&session, DECIDED_TITLE, &request.transfer, format!("{decision}.")));
    }
    let content = html! {
        p.lead { "No money moves. A maker can enter the " (capitalize(request.transfer.kind).to_lowercase()) " again, which then needs a checker." }
        (render_transfer(&session, &request.transfer))
        form.actions method="post" {
            (session.render_csrf_field())
            button.danger { "Reject request" }
            a.button href=(LIST_PATH) { "Cancel" }
        }
    };
    Ok(render_page(&session, &format!("Reject request {request_number}?"), html! {}, content))
}

async fn approve_transfer(Path(request_number): Path<u64>, Submission(session, _): Submission) -> Result<Markup> {
    let TransferApproval { transfer, earlier_approval, credited_amount, is_paid_by_file } =
        session.console.transfers.approve_transfer(&session.officer, request_number).await?;
    let is_partial = transfer.kind != TransferKind::Payout && credited_amount != transfer.amount;
    if earlier_approval.is_some() || is_partial {
        let cause = earlier_approval
            .map_or_else(|| "An earlier request had the same reference".into(), |decision| decision.to_string());
        let added = match credited_amount {
            Amount::ZERO => "nothing".into(),
            amount => format_money(&session.console.genesis.currency, amount),
        };
        let notice = format!("{cause}. The account is credited once, and this approval added {added}.");
        let title = if credited_amount == Amount::ZERO { DECIDED_TITLE } else { "Credited earlier in part" };
        return Ok(render_decision_page(&session, title, &transfer, notice));
    }
    Ok(render_completion_page(
        &session,
        &transfer,
        is_paid_by_file,
        html! { a.button href=(LIST_PATH) { "Back to the requests" } },
    ))
}

async fn reject_transfer(Path(request_number): Path<u64>, Submission(session, _): Submission) -> Result<Redirect> {
    session.console.transfers.reject_transfer(&session.officer, request_number).await.map(|()| Redirect::to(LIST_PATH))
}
