//! The pages of holds, and of the rows of hold, lift and seizure orders.

pub(super) mod inputs;
pub(super) mod summary;
mod tables;

use axum::routing::get;
use maud::{Markup, html};
use septet_crypto::OrderId;

use self::tables::{HOLD_HEADINGS, list_row_headings, render_hold, render_row};
use super::{
    Routes,
    components::{render_error, render_paged_table, render_search},
    layout::render_page,
    orders::{detail::format_file_path, summary::describe_scope},
    session::Session,
};
use crate::{
    ErrorCode, Result,
    http::{Path, Query},
    model::{HoldFilter, OrderFile, PageQuery},
    parse_account,
    service::Permission,
};

pub(super) fn create_routes() -> Routes {
    Routes::new().route("/holds", get(show_holds)).route("/orders/{order_id}/outcomes", get(show_rows))
}

async fn show_rows(session: Session, Path(order_id): Path<OrderId>, Query(query): Query<PageQuery>) -> Result<Markup> {
    let order = session.console.queue.get_order(&session.officer, order_id)?.order;
    let page = session.console.holds.list_rows(&session.officer, order_id, &query).await?;
    let actions = html! {
        @if session.officer.has_permission(Permission::ViewResults) {
            a.button href=(format_file_path(&order, OrderFile::Csv)) { "CSV" }
            a.button href=(format_file_path(&order, OrderFile::Xlsx)) { "XLSX" }
            @if order.sequence.is_some() { a.button href=(format_file_path(&order, OrderFile::Evidence)) { "Evidence bundle" } }
        }
        a.button href={ "/orders/" (order_id) } { "Back to the order" }
    };
    let headings = list_row_headings(order.kind, order.sequence.is_some());
    let content = html! {
        p.lead { (order.case_number) " · " (describe_scope(order.kind, order.target_count)) }
        (render_search(&query, "Account, case, or a status such as refused", html! {}))
        div #rows data-live="slow" {
            (render_paged_table(&session, (&query, &page), "The order has no rows.", &headings, |result| {
                render_row(&session, order.kind, &result.row, order.sequence.map(|_| result))
            }))
        }
    };
    Ok(render_page(&session, "Rows", actions, content))
}

async fn show_holds(
    session: Session,
    Query(filter): Query<HoldFilter>,
    Query(query): Query<PageQuery>,
) -> Result<Markup> {
    session.officer.check_permission(Permission::ViewOrders)?;
    let filter = match query.search.trim() {
        "" => filter.order_id.map(|_| Ok(filter)),
        text => Some(match parse_account(text) {
            Ok(account) => Ok(HoldFilter { account: Some(account), order_id: None }),
            Err(cause) => Err(ErrorCode::InvalidInput.with_message(cause)),
        }),
    };
    let page = match filter {
        Some(filter) => Some(async { session.console.holds.list_holds(&session.officer, filter?, &query).await }.await),
        None => None,
    };
    let content = html! {
        p.lead {
            "A held account can receive, and can pay what exceeds its holds. A payment from another account counts as caught "
            "once the debtor's wallet has absorbed it."
        }
        (render_search(&query, "Account id or address", html! {}))
        div #holds data-live="slow" {
            @match &page {
                None => p.empty { "Enter an account, or open a " a href="/orders?kind=hold" { "hold order" } "." },
                Some(Err(error)) => (render_error(Some(error))),
                Some(Ok(page)) if page.total_count == 0 => p.empty { "No hold is active." },
                Some(Ok(page)) => (render_paged_table(&session, (&query, page), "", HOLD_HEADINGS, |hold| render_hold(&session, hold))),
            }
        }
    };
    Ok(render_page(&session, "Active holds", html! {}, content))
}
