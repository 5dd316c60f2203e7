//! The page on which a checker reads the deposits of a batch.

use axum::routing::get;
use maud::{Markup, html};

use super::{
    Routes,
    components::{abbreviate_id, capitalize, format_money, render_paged_table, render_search},
    layout::render_page,
    session::Session,
};
use crate::{
    Result,
    http::{Path, Query},
    model::{DepositRequest, PageQuery},
    time::format_time,
};

pub(super) fn create_routes() -> Routes {
    Routes::new().route("/transfer-requests/{request_number}/deposits", get(show_batch))
}

async fn show_batch(session: Session, Path(number): Path<u64>, Query(query): Query<PageQuery>) -> Result<Markup> {
    let page = session.console.transfers.list_batch_deposits(&session.officer, number, &query)?;
    let render_cells = |deposit: &DepositRequest| {
        html! {
            td { (deposit.reference) }
            td { a href={ "/customers/" (deposit.account_id) } { code { (abbreviate_id(deposit.account_id)) } } }
            td.number { (format_money(&session.console.genesis.currency, deposit.amount)) }
        }
    };
    let (request, decision) = session.console.transfers.get_transfer_request(&session.officer, number)?;
    let content = html! {
        dl.card.details {
            dt { "Total" } dd {
                strong { (format_money(&session.console.genesis.currency, request.transfer.amount)) }
                " in " (request.transfer.payee)
            }
            dt { "Entered by" } dd { (request.maker) ", " (format_time(request.created_ms)) }
            dt { "Status" } dd { (decision.map_or_else(|| "Waits for a checker".into(), capitalize)) }
        }
        (render_search(&query, "Reference or account", html! {}))
        (render_paged_table(&session, (&query, &page), "", &["Reference", "Account", ">Amount"], render_cells))
    };
    let actions = html! { a.button href="/transfer-requests" { "Back to the requests" } };
    Ok(render_page(&session, &format!("Deposits of request {number}"), actions, content))
}
