//! The forms with which an officer decides on an order.

use axum::response::{IntoResponse as _, Redirect, Response};
use maud::{Markup, html};
use septet_crypto::OrderId;

use super::summary::get_awaited_role;
use crate::{
    Result,
    http::Path,
    model::{OfficerRole, OrderRecord, OrderStatus},
    service::Permission,
    web::{
        components::render_error,
        form::{Fields, Submission, respond_with_form},
        layout::render_page,
        session::Session,
    },
};

/// A decision against an order, which needs a reason.
struct Refusal {
    /// The last segment of the form's path.
    action: &'static str,
    label: &'static str,
    hint: &'static str,
}

const DISCARD: Refusal = Refusal {
    action: "withdraw",
    label: "Discard the draft",
    hint: "The reason stays within this bank. The ledger records only the id of the draft.",
};
const WITHDRAW: Refusal = Refusal {
    action: "withdraw",
    label: "Withdraw the order",
    hint: "The other banks see it, unless the order is a draft.",
};
const REJECT: Refusal = Refusal {
    action: "reject",
    label: "Reject the order",
    hint: "The other banks will see it. Five of them can still approve the order.",
};

pub fn render_approval_form(session: &Session, orders: &[&OrderRecord]) -> Markup {
    let (label, consequence) = match session.officer.role {
        OfficerRole::Maker => ("Record my review", "A checker then gives the bank's approval."),
        _ => ("Approve for this bank", "This signs for the bank and cannot be undone."),
    };
    html! {
        form method="post" action="/orders/approve" {
            (session.render_csrf_field())
            @for order in orders { input type="hidden" name="order_id" value=(order.order_id); }
            p { label.inline {
                input type="checkbox" required;
                "I have read the court's document, and the targets and recipients match it."
            } }
            @if orders.iter().any(|order| order.repeats.is_some()) { p { label.inline {
                input type="checkbox" required;
                "The court wants its order to be executed once more, in addition to the earlier one."
            } } }
            .actions { button.primary { (label) } span.hint { (consequence) } }
        }
    }
}

fn render_reason_form(session: &Session, order_id: OrderId, refusal: &Refusal, fields: &Fields) -> Markup {
    html! {
        form method="post" action={ "/orders/" (order_id) "/" (refusal.action) } {
            (session.render_csrf_field())
            (fields.create_input("reason", "Reason").with_hint(refusal.hint))
            button.danger { (refusal.label) }
        }
    }
}

/// Renders the actions that the officer can take on `order`, if there are any.
pub fn render_decision_card(session: &Session, order: &OrderRecord) -> Markup {
    let (role, is_proposer) = (session.officer.role, order.proposer == session.console.bank);
    let refusal = match (is_proposer, order.status, order.own_decision) {
        (true, OrderStatus::Draft, _) => Some(DISCARD),
        (true, ..) if role == OfficerRole::Checker => Some(WITHDRAW),
        (false, _, decision) if decision.is_none() || get_awaited_role(order) == Some(OfficerRole::Checker) => {
            Some(REJECT)
        }
        _ => None,
    };
    let can_approve = get_awaited_role(order) == Some(role);
    let is_withdrawable = is_proposer && order.status == OrderStatus::Approved;
    let can_decide = (order.is_open() || is_withdrawable) && session.officer.has_permission(Permission::DecideOrders);
    html! {
        @if can_decide && (can_approve || refusal.is_some()) { section.card {
            h2 { "Your decision" }
            @if can_approve { (render_approval_form(session, &[order])) }
            @if let Some(refusal) = refusal { details {
                summary { (refusal.label) "…" }
                (render_reason_form(session, order.order_id, &refusal, &Fields::default()))
            } }
        } }
    }
}

/// Returns to the order, or if `result` is an error, shows the form again with the officer's text.
fn respond_to_refusal(
    Submission(session, fields): Submission,
    order_id: OrderId,
    refusal: &Refusal,
    result: Result<()>,
) -> Response {
    let order_path = format!("/orders/{order_id}");
    let Err(error) = result else {
        return Redirect::to(&order_path).into_response();
    };
    let content = html! {
        (render_error(Some(&error)))
        section.card { (render_reason_form(&session, order_id, refusal, &fields)) }
    };
    let actions = html! { a.button href=(order_path) { "Back to the order" } };
    respond_with_form(render_page(&session, refusal.label, actions, content), Some(&error))
}

pub async fn reject_order(Path(order_id): Path<OrderId>, submission: Submission) -> Response {
    let Submission(session, fields) = &submission;
    let result = session.console.orders.reject_order(&session.officer, order_id, fields.get_text("reason")).await;
    respond_to_refusal(submission, order_id, &REJECT, result)
}

pub async fn withdraw_order(Path(order_id): Path<OrderId>, submission: Submission) -> Response {
    let Submission(session, fields) = &submission;
    let result = session.console.orders.withdraw_order(&session.officer, order_id, fields.get_text("reason")).await;
    respond_to_refusal(submission, order_id, &WITHDRAW, result)
}
