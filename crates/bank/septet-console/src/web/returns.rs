//! The page that returns withdrawals to their customers.

use axum::{response::Response, routing::get};
use maud::html;
use septet_ledger::ReturnClaim;

use super::{
    Routes,
    components::{abbreviate_id, format_money, render_badge, render_error, render_paged_table, render_search},
    form::{Fields, Submission, respond_with_form},
    layout::render_page,
    open_payouts::{read_file_confirmation, render_file_confirmation},
    session::Session,
    transfers::{render_officers, render_request_page},
};
use crate::{
    ConsoleError, ErrorCode, Result,
    http::Query,
    model::{PageQuery, ReturnRecord, ReturnRequest},
    service::{Permission, transfers::UNPAID_CONFIRMATION_ADVICE},
    time::format_time,
};

pub(super) const RETURNS_PATH: &str = "/payouts/returns";

pub(super) fn create_routes() -> Routes {
    Routes::new().route(RETURNS_PATH, get(show_returns).post(request_return))
}

fn render_returns(
    session: &Session,
    query: &PageQuery,
    fields: &Fields,
    error: Option<&ConsoleError>,
) -> Result<Response> {
    let page = session.console.transfers.list_returns(&session.officer, query)?;
    let render_cells = |record: &ReturnRecord| {
        html! {
            td.nowrap { (format_time(record.created_ms)) }
            td.nowrap { code { (record.reference) } }
            td.number { (format_money(&session.console.genesis.currency, record.amount)) }
            td { code { (abbreviate_id(record.account_id)) } }
            td { (render_officers(&record.maker, Some(&record.checker))) }
            td {
                @if record.sequence.is_some() { (render_badge("success", "Credited")) }
                @else { (render_badge("warning", "Pending")) }
            }
        }
    };
    let headings = ["Time", "Withdrawal", ">Amount", "Account", "Officer", "Status"];
    let claim = fields.parse_field::<ReturnClaim>("return_claim").ok();
    let claim = claim.filter(|_| error.is_some_and(|error| error.code == ErrorCode::Conflict));
    let files = claim.map(|claim| session.console.transfers.read_paying_files(claim.reference)).transpose()?.flatten();
    let content = html! {
        p.lead { "If a withdrawal cannot be paid out, a checker can return it to the account that made it." }
        (render_error(error))
        @if session.officer.has_permission(Permission::RequestReturns) {
            form.card method="post" action=(RETURNS_PATH) {
                h2 { "Return a withdrawal" }
                (session.render_csrf_field())
                (fields.create_input("return_claim", "Return claim")
                    .with_hint("The customer prints it with “septet wallet return-claim”. It starts with septetreturn1."))
                @if error.is_some_and(|error| error.message.ends_with(UNPAID_CONFIRMATION_ADVICE)) {
                    p { label.inline {
                        input type="checkbox" name="confirm_unpaid"; "The money was not sent, or has come back"
                    } }
                }
                @if let Some(files) = &files { (render_file_confirmation(files)) }
                button.primary { "Send to a checker" }
            }
        }
        h2 { "Returned withdrawals" }
        (render_search(query, "Payment reference", html! {}))
        (render_paged_table(session, (query, &page), "No withdrawal has been returned.", &headings, render_cells))
    };
    Ok(respond_with_form(render_page(session, "Returns", html! {}, content), error))
}

async fn show_returns(session: Session, Query(query): Query<PageQuery>) -> Result<Response> {
    render_returns(&session, &query, &Fields::default(), None)
}

async fn request_return(Submission(session, fields): Submission) -> Result<Response> {
    let result = async {
        let (claim, confirm_unpaid) = (fields.parse_field("return_claim")?, fields.is_checked("confirm_unpaid"));
        let request = ReturnRequest { claim, confirm_unpaid, unpaid_file: read_file_confirmation(&fields) };
        session.console.transfers.request_return(&session.officer, &request).await
    };
    match result.await {
        Ok(request) => Ok(render_request_page(&session, &request.describe_wait())),
        Err(error) => render_returns(&session, &PageQuery::default(), &fields, Some(&error)),
    }
}
