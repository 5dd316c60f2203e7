//! The pages that pay out withdrawals.

use axum::{
    response::{IntoResponse, Response},
    routing::{get, post},
};
use maud::html;

use super::{
    Routes,
    components::{capitalize, format_money, render_badge, render_error, render_paged_table, render_search},
    form::{Fields, Submission, respond_with_form},
    layout::render_page,
    open_payouts::render_open_payout_notice,
    returns::RETURNS_PATH,
    session::Session,
    transfers::{render_completion_page, render_officers, render_request_page, render_transfer},
    withdrawals::UNPAID_PATH,
};
use crate::{
    ConsoleError, ErrorCode, Result,
    http::Query,
    model::{PageQuery, Payout},
    service::Permission,
    time::format_time,
};

pub(super) fn create_routes() -> Routes {
    Routes::new().route("/payouts", get(show_payouts).post(check_claim)).route("/payouts/record", post(record_payout))
}

fn render_payouts(
    session: &Session,
    query: &PageQuery,
    fields: &Fields,
    error: Option<&ConsoleError>,
) -> Result<Response> {
    let page = session.console.transfers.list_payouts(&session.officer, query)?;
    let render_cells = |payout: &Payout| {
        html! {
            td.nowrap { (format_time(payout.created_ms)) }
            td.nowrap { code { (payout.reference) } }
            td.number { (format_money(&session.console.genesis.currency, payout.amount)) }
            td {
                (payout.beneficiary)
                @if payout.is_returned { " " (render_badge("neutral", "Returned")) }
                @if payout.is_lost { " " (render_badge("error", "Withdrawal lost in a restart")) }
            }
            td {
                (render_officers(&payout.maker, payout.checker.as_deref()))
                @if let Some(settler) = &payout.settler { small { "Settled by " (settler) } }
            }
        }
    };
    let headings = ["Time", "Withdrawal", ">Amount", "Beneficiary", "Officer"];
    let content = html! {
        (render_error(error))
        (render_open_payout_notice(session)?)
        @if session.officer.has_permission(Permission::MakePayouts) {
            form.card method="post" action="/payouts" {
                h2 { "Pay out a withdrawal" }
                (session.render_csrf_field())
                (fields.create_input("claim", "Claim")
                    .with_hint("From the customer's wallet. It starts with septetclaim1."))
                button.primary { "Check claim" }
            }
        }
        h2 { "Recorded payouts" }
        (render_search(query, "Payment reference, beneficiary or amount", html! {}))
        (render_paged_table(session, (query, &page), "No payout is recorded. “Unpaid withdrawals” lists what the bank owes.", &headings, render_cells))
    };
    let actions =
        html! { a.button href=(UNPAID_PATH) { "Unpaid withdrawals" } a.button href=(RETURNS_PATH) { "Returns" } };
    Ok(respond_with_form(render_page(session, "Withdrawals", actions, content), error))
}

async fn show_payouts(session: Session, Query(query): Query<PageQuery>) -> Result<Response> {
    render_payouts(&session, &query, &Fields::default(), None)
}

async fn check_claim(Submission(session, fields): Submission) -> Result<Response> {
    let payout =
        match async { session.console.transfers.check_claim(&session.officer, &fields.parse_field("claim")?).await }
            .await
        {
            Ok(payout) => payout,
            Err(error) => return render_payouts(&session, &PageQuery::default(), &fields, Some(&error)),
        };
    let earlier_request = session.console.transfers.describe_earlier_request(&payout)?;
    let content = html! {
        @if let Some(notice) = &earlier_request {
            p.notice.warning role="status" { (capitalize(notice)) "." }
        } @else {
            p.lead { "The ledger has certified this withdrawal, and it is unpaid. Record the payout before you pay." }
        }
        (render_transfer(&session, &payout))
        form.actions method="post" action="/payouts/record" {
            (session.render_csrf_field())
            input type="hidden" name="claim" value=(fields.get_text("claim"));
            button.primary { @if earlier_request.is_some() { "Send to a checker" } @else { "Record payout" } }
            a.button href="/payouts" { "Cancel" }
        }
    };
    Ok(render_page(&session, "Confirm the payout", html! {}, content).into_response())
}

async fn record_payout(Submission(session, fields): Submission) -> Result<Response> {
    let payout =
        match session.console.transfers.pay_out_withdrawal(&session.officer, &fields.parse_field("claim")?).await {
            Ok(payout) => payout,
            Err(error) if error.code == ErrorCode::CheckerApprovalRequired => {
                return Ok(render_request_page(&session, &error));
            }
            Err(error) => return render_payouts(&session, &PageQuery::default(), &fields, Some(&error)),
        };
    let actions = html! { a.button href="/payouts" { "Back to withdrawals" } };
    let is_paid_by_file = payout.is_paid_by_file;
    Ok(render_completion_page(&session, &payout.into(), is_paid_by_file, actions).into_response())
}
