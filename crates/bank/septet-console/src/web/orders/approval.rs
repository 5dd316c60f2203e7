//! Review and approval of one order or of a selection.

use axum::response::{IntoResponse, Redirect, Response};
use maud::{Markup, html};
use septet_crypto::OrderId;

use super::{
    decision::render_approval_form,
    detail::render_document_link,
    review::render_warnings,
    summary::{
        describe_scope, get_awaited_role, render_case_link, render_excluded_rows, render_recipients, render_status,
    },
};
use crate::{
    ErrorCode, Result,
    error::require,
    model::{Decision, OfficerRole, OrderRecord},
    service::Permission,
    web::{
        components::{abbreviate_id, capitalize, format_count, render_table},
        form::{Fields, Submission},
        holds::summary::render_totals,
        layout::render_page,
        session::Session,
    },
};

/// The numbers of this many orders fit into a URL of 8 kB, which proxies accept.
const MAX_SELECTED_ORDERS: usize = 1000;

/// Redirects to the page of `order_ids`, to which the browser's history can return without sending a form again.
fn redirect_to_selection(session: &Session, order_ids: &[OrderId]) -> Result<Redirect> {
    let numbers = session.console.queue.list_order_numbers(&session.officer, order_ids)?;
    let list = Vec::from_iter(numbers.iter().map(u64::to_string)).join("-");
    Ok(Redirect::to(&format!("/orders/selection?orders={list}")))
}

fn check_selection_size(order_count: usize) -> Result<()> {
    require!(
        (1..=MAX_SELECTED_ORDERS).contains(&order_count),
        InvalidInput,
        "select 1 to {MAX_SELECTED_ORDERS} orders in the queue first"
    );
    Ok(())
}

pub async fn select_orders(Submission(session, fields): Submission) -> Result<Redirect> {
    session.officer.check_permission(Permission::DecideOrders)?;
    let order_ids: Vec<OrderId> = fields.parse_all("order_id")?;
    check_selection_size(order_ids.len())?;
    redirect_to_selection(&session, &order_ids)
}

fn format_outcome(session: &Session, decided_count: usize, order_count: usize) -> String {
    let verb = if session.officer.role == OfficerRole::Maker { "Reviewed" } else { "Approved" };
    format!("{verb} {decided_count} of {}", format_count(order_count, "order"))
}

/// Shows the selected orders in their current state, and offers to approve those that wait for the officer's role.
pub async fn show_selection(session: Session) -> Result<Markup> {
    session.officer.check_permission(Permission::DecideOrders)?;
    let parameters = Fields::from_query(&session.uri);
    let numbers: Vec<u64> = parameters.get_text("orders").split('-').filter_map(|number| number.parse().ok()).collect();
    let order_ids = session.console.queue.list_order_ids(&session.officer, &numbers)?;
    check_selection_size(order_ids.len())?;
    let mut orders = Vec::new();
    for &order_id in &order_ids {
        let order = session.console.queue.get_order(&session.officer, order_id)?.order;
        let mut warnings = html! {};
        if get_awaited_role(&order) == Some(session.officer.role) {
            let review = session.console.queue.review_order(&session.officer, order_id).await?;
            // Each further order would wait for the same timeout.
            if let Some(error) = &review.ledger_error {
                return Err(ErrorCode::Unavailable.with_message(error));
            }
            warnings = html! {
                @if let Some(summary) = &review.rows { (render_totals(&session, summary)) }
                (render_warnings(&order, &review))
            };
        }
        orders.push((order, warnings));
    }
    let role = session.officer.role;
    let waiting_orders =
        Vec::from_iter(orders.iter().map(|(order, _)| order).filter(|order| get_awaited_role(order) == Some(role)));
    let is_decided = |order: &OrderRecord| {
        order.own_decision == Some(Decision::Approved) || (role == OfficerRole::Maker && order.maker.is_some())
    };
    let decided_count = orders.iter().filter(|(order, _)| is_decided(order)).count();
    let content = html! {
        @if decided_count == orders.len() {
            p.notice.success role="status" { "The decision is recorded for every selected order." }
        }
        (render_table(&["Case", "Order", "Legal basis", "Document", "Status"], html! {
            @for (order, warnings) in &orders {
                tr {
                    td { (render_case_link(order)) }
                    td {
                        (describe_scope(order.kind, order.target_count))
                        small { "From " (session.console.banks.get_bank_name(order.proposer)) }
                        @if let Some(person) = &order.person { small { (person) } }
                        @if let Some(period) = order.period { small { "Period: " (period) } }
                        (render_excluded_rows(order))
                        (warnings)
                        @if let Some(recipients) = &order.recipients {
                            small { "Result for " (render_recipients(&session.console, recipients, None)) }
                        }
                    }
                    td { (order.legal_basis) }
                    td { (render_document_link(order)) }
                    td { (render_status(&session, order)) }
                }
            }
        }))
        @if !waiting_orders.is_empty() { section.card { (render_approval_form(&session, &waiting_orders)) } }
    };
    let (title, link_text) = match waiting_orders.len() {
        0 => (format_outcome(&session, decided_count, order_ids.len()), "Back to the queue"),
        count => (format!("Confirm {}", format_count(count, "order")), "Cancel"),
    };
    Ok(render_page(&session, &title, html! { a.button href="/orders" { (link_text) } }, content))
}

pub async fn approve_orders(Submission(session, fields): Submission) -> Result<Response> {
    let order_ids: Vec<OrderId> = fields.parse_all("order_id")?;
    let outcomes = session.console.orders.approve_orders(&session.officer, &order_ids).await?;
    if let [outcome] = &outcomes[..] {
        let redirect = Redirect::to(&format!("/orders/{}", outcome.order_id));
        return outcome.error.clone().map_or(Ok(redirect.into_response()), Err);
    }
    let failures: Vec<_> =
        outcomes.iter().filter_map(|outcome| Some((outcome.order_id, outcome.error.as_ref()?))).collect();
    if failures.is_empty() {
        return Ok(redirect_to_selection(&session, &order_ids)?.into_response());
    }
    let title = format_outcome(&session, outcomes.len() - failures.len(), outcomes.len());
    // The causes are not stored, so the links leave this page open.
    let content = render_table(
        &["Order", "Why it was left out"],
        html! {
            @for (order_id, error) in failures { tr {
                td { a href={ "/orders/" (order_id) } target="_blank" { code { (abbreviate_id(order_id)) } } }
                td { (capitalize(error)) }
            } }
        },
    );
    let actions = html! { a.button href="/orders" { "Back to the queue" } };
    Ok(render_page(&session, &title, actions, content).into_response())
}
