//! What a reviewer must know of other orders and of the ledger before deciding.

use maud::{Markup, html};
use septet_crypto::OrderId;
use septet_ledger::OrderKind;

use super::summary::{describe_scope, render_case_link, render_status};
use crate::{
    model::{COURT_KEY_WARNING, OrderRecord, OrderReview, Overlap, Page},
    web::{
        components::{capitalize, format_count, group_digits, render_table},
        session::Session,
    },
};

pub fn render_repetition_warning(earlier_id: OrderId) -> Markup {
    html! { p.notice.warning {
        strong { "This order executes the court's document once more" } ", in addition to "
        a href={ "/orders/" (earlier_id) } { "an earlier order" } "."
    } }
}

pub fn render_warnings(order: &OrderRecord, review: &OrderReview) -> Markup {
    let freeze_path = format!("/orders/{}/targets", order.lifts.unwrap_or(order.order_id));
    let is_lift = order.kind == OrderKind::Unfreeze;
    html! {
        @if let Some(earlier_id) = order.repeats { (render_repetition_warning(earlier_id)) }
        @if let Some(error) = &review.ledger_error {
            p.notice.warning { "The order was not compared with the ledger. " (capitalize(error)) "." }
        }
        @if !review.ambiguities.is_empty() { div.notice.warning {
            strong { "The proposer has accepted an ambiguous list." }
            " Compare these parts, which the order ignores, with the court's document."
            @if order.kind == OrderKind::Freeze { " The freeze holds the whole balance of each account. An amount needs a hold." }
            ul { @for ambiguity in &review.ambiguities { li { (capitalize(ambiguity)) } } }
        } }
        @if let Some(error) = &review.court_key_error {
            @let verdict = if order.batch_key.is_some() { "This bank cannot approve the batch. " } else { "The ledger will refuse this order. " };
            p.notice.error { strong { (verdict) } (capitalize(error)) "." }
        } @else if review.is_court_key_registered && order.batch_key.is_some() {
            p.notice.success { "The batch is signed with a registered key of " (order.court) ", and each row of the order is one of its rows." }
        } @else if review.is_court_key_registered {
            p.notice.success { "Five banks have registered the court key for " (order.court) "." }
        } @else if let Some(court_key) = order.get_court_key().filter(|_| order.is_open()) {
            p.notice.warning { (COURT_KEY_WARNING) br; code { (court_key) } }
        }
        @if let Some(error) = &review.seizure_error {
            p.notice.error { strong { "The seizure is not confirmed. " } (capitalize(error)) "." }
        } @else if review.is_seizure_confirmed {
            p.notice.success { "This bank has decrypted the balances itself: each hold has caught the amount to seize." }
        }
        @if let Some(sequence) = review.revocation_sequence {
            p.notice.success { "The withdrawal is final: ledger entry " (sequence) " revokes the order." }
        } @else if review.needs_revocation {
            p.notice.warning {
                "The ledger has not recorded the withdrawal yet. Until it does, five approvals can still commit the order."
            }
        }
        @if !is_lift && review.unregistered_count > 0 { p.notice.warning {
            "The " (order.kind) " names " a href=(freeze_path) { (format_count(review.unregistered_count, "account")) }
            " that no bank has registered. A mistyped id leaves the intended account free."
        } }
        @if (is_lift || order.lifted_by.is_some()) && review.still_frozen_count > 0 { p.notice.warning {
            strong { "Still frozen after the lift: " (format_count(review.still_frozen_count, "account")) "." }
            " Another freeze covers them, and needs a lift of its own. "
            a href=(freeze_path) { "Show the accounts" }
        } }
        @if order.is_open() && review.overlaps.total_count > 0 { p.notice.warning {
            "This order overlaps "
            a href={ "/orders/" (order.order_id) "#overlaps" } {
                (format_count(review.overlaps.total_count, "other order"))
            }
            ". Check that it was not entered twice."
        } }
    }
}

pub fn render_overlaps(session: &Session, overlaps: &Page<Overlap>) -> Markup {
    html! {
        (render_table(&["Case", "Order", "Proposed by", "In common", "Status"], html! {
            @for Overlap { order, shared_target_count, has_same_document } in &overlaps.items { tr {
                td { (render_case_link(order)) }
                td { (describe_scope(order.kind, order.target_count)) }
                td { (session.console.banks.get_bank_name_at(order.proposer, order.committed_ms)) }
                td {
                    (format_count(*shared_target_count, "target"))
                    @if *has_same_document { small.urgent { "Same document" } }
                }
                td { (render_status(session, order)) }
            } }
        }))
        @if overlaps.total_count > overlaps.items.len() {
            p { "These are the latest " (overlaps.items.len()) " of " (group_digits(overlaps.total_count)) "." }
        }
    }
}
