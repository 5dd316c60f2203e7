//! Review and approval of one order or of a selection.

use axum::response::{IntoResponse, Redirect, Response};
use maud::{Markup, html};
use septet_crypto::OrderId;

use super::{
    decision::render_approval_form,
    detail::render_document_link,
    review::render_warnings,
    summary::{describe_scope, render_case_link, render_excluded_rows, render_recipients},
};
use crate::{
    ErrorCode, Result,
    error::require,
    model::{MAX_BULK_APPROVALS, OfficerRole},
    service::Permission,
    web::{
        components::{abbreviate_id, capitalize, format_count, render_table},
        form::Submission,
        layout::render_page,
    },
};

pub async fn confirm_selection(Submission(session, fields): Submission) -> Result<Markup> {
    session.officer.check_permission(Permission::DecideOrders)?;
    let order_ids: Vec<OrderId> = fields.parse_all("order_id")?;
    require!(
        (1..=MAX_BULK_APPROVALS).contains(&order_ids.len()),
        InvalidInput,
        "select 1 to {MAX_BULK_APPROVALS} orders in the queue first"
    );
    let mut orders = Vec::new();
    for &order_id in &order_ids {
        let review = session.console.review_order(&session.officer, order_id).await?;
        // Each further order would wait for the same timeout.
        if let Some(error) = &review.ledger_error {
            return Err(ErrorCode::Unavailable.with_message(error));
        }
        orders.push((session.console.get_order(&session.officer, order_id)?.order, review));
    }
    let content = html! {
        (render_table(&["Case", "Order", "Legal basis", "Document"], html! {
            @for (order, review) in orders {
                tr {
                    td { (render_case_link(&order)) }
                    td {
                        (describe_scope(order.kind, order.target_count))
                        small { "From " (session.console.get_bank_name(order.proposer)) }
                        (render_excluded_rows(&order))
                        (render_warnings(&order, &review))
                        @if let Some(recipients) = &order.recipients {
                            small { "Result for " (render_recipients(&session.console, recipients, None)) }
                        }
                    }
                    td { (order.legal_basis) }
                    td { (render_document_link(&order)) }
                }
            }
        }))
        section.card { (render_approval_form(&session, &order_ids)) }
    };
    let title = format!("Confirm {}", format_count(order_ids.len(), "order"));
    Ok(render_page(&session, &title, html! { a.button href="/orders" { "Cancel" } }, content))
}

pub async fn approve_orders(Submission(session, fields): Submission) -> Result<Response> {
    let outcomes =
        session.console.approve_orders(&session.officer, &fields.parse_all::<_, Vec<_>>("order_id")?).await?;
    if let [outcome] = &outcomes[..] {
        let redirect = Redirect::to(&format!("/orders/{}", outcome.order_id));
        return outcome.error.clone().map_or(Ok(redirect.into_response()), Err);
    }
    let failures: Vec<_> =
        outcomes.iter().filter_map(|outcome| Some((outcome.order_id, outcome.error.as_ref()?))).collect();
    let verb = if session.officer.role == OfficerRole::Maker { "Reviewed" } else { "Approved" };
    let title = format!("{verb} {} of {}", outcomes.len() - failures.len(), format_count(outcomes.len(), "order"));
    let content = html! {
        @if failures.is_empty() {
            p.notice.success role="status" { "Your decision is recorded for every selected order." }
        } @else {
            (render_table(&["Order", "Why it was left out"], html! {
                @for (order_id, error) in failures { tr {
                    td { a href={ "/orders/" (order_id) } { code { (abbreviate_id(order_id)) } } }
                    td { (capitalize(error)) }
                } }
            }))
        }
    };
    let actions = html! { a.button href="/orders" { "Back to the queue" } };
    Ok(render_page(&session, &title, actions, content).into_response())
}
