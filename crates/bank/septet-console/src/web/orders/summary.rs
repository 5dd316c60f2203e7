//! The short descriptions of an order that lists and headings use.

use maud::{Markup, html};
use septet_crypto::MAX_FAULTY_BANKS;
use septet_ledger::OrderKind;

use crate::{
    Result,
    model::{Decision, OfficerRole, OrderRecord, OrderStatus, has_rows},
    service::Console,
    web::{
        components::{format_count, render_badge},
        holds::summary::count_omitted_rows,
        session::Session,
    },
};

pub fn get_target_noun(kind: OrderKind) -> &'static str {
    match kind {
        OrderKind::Freeze | OrderKind::Identify | OrderKind::Statement | OrderKind::Balances => "account",
        OrderKind::Hold | OrderKind::Seize => "amount",
        OrderKind::LiftHold => "hold",
        OrderKind::Unfreeze => "freeze",
        OrderKind::Reveal => "payment",
        OrderKind::FindPerson => "person",
    }
}

/// Describes what an order does, such as `Reveal 1,200 payments`.
pub fn describe_scope(kind: OrderKind, target_count: usize) -> String {
    let verb = match kind {
        OrderKind::Freeze => "Freeze",
        OrderKind::Unfreeze => "Lift",
        OrderKind::Reveal => "Reveal",
        OrderKind::Identify => "Identify",
        OrderKind::Statement => "Disclose the payments of",
        OrderKind::Balances => "Disclose the balances of",
        OrderKind::Hold => "Hold",
        OrderKind::LiftHold => "Lift",
        OrderKind::Seize => "Seize",
        OrderKind::FindPerson => "Find the accounts of",
    };
    format!("{verb} {}", format_count(target_count, get_target_noun(kind)))
}

pub fn render_recipients(
    console: &Console,
    recipients: &septet_ledger::Recipients,
    committed_ms: Option<u64>,
) -> Markup {
    let names = recipients.banks.iter().map(|&bank| console.banks.get_bank_name_at(bank, committed_ms));
    let names: Vec<_> = names.chain(recipients.court_key.map(|_| "the holder of this court key:")).collect();
    html! { (names.join(", ")) @if let Some(key) = recipients.court_key { br; code { (key) } } }
}

pub fn render_excluded_rows(order: &OrderRecord) -> Markup {
    let count = order.excluded_row_count;
    html! { @if count > 0 { small.urgent { "The proposer left out " (format_count(count, "invalid row")) "." } } }
}

pub async fn render_stale_warning(session: &Session) -> Result<Markup> {
    if !session.console.orders.has_stale_orders() {
        return Ok(html! {});
    }
    let banks = session.console.health.get_health().await?.banks;
    let names = Vec::from_iter(banks.iter().filter(|bank| bank.validator.is_none()).map(|bank| bank.name.as_str()));
    Ok(html! { p.notice.error {
        @if names.len() > MAX_FAULTY_BANKS {
            "The ledger needs five banks, and this console cannot reach the validators of " (names.join(", ")) ". "
            "Orders wait for them. If only this bank is cut off, recent commits may be missing here. "
        } @else {
            "This bank's ledger shows no recent block, so recent freezes, lifts and other commits may be missing here. "
        }
        "Tell your operator."
    } })
}

pub fn render_case_link(order: &OrderRecord) -> Markup {
    html! { a href={ "/orders/" (order.order_id) } { (order.case_number) } small { (order.court) } }
}

/// Names the lifts of `freeze` that are under way, wherever an officer can start another.
pub fn render_pending_lifts(session: &Session, freeze: &OrderRecord) -> Result<Markup> {
    Ok(html! {
        @if freeze.kind == OrderKind::Freeze && freeze.lifted_by.is_none() {
            @for lift in session.console.queue.list_pending_lifts(&session.officer, freeze.order_id)? {
                p.notice.warning {
                    (session.console.banks.get_bank_name(lift.proposer)) " has already entered a lift of this freeze: "
                    a href={ "/orders/" (lift.order_id) } { (lift.case_number) } " " (render_status(session, &lift))
                }
            }
        }
    })
}

/// Returns the role whose approval the order needs next at this bank.
pub fn get_awaited_role(order: &OrderRecord) -> Option<OfficerRole> {
    let is_approvable =
        order.is_open() && order.target_error.is_none() && order.own_decision != Some(Decision::Approved);
    is_approvable.then_some(if order.maker.is_some() { OfficerRole::Checker } else { OfficerRole::Maker })
}

pub fn render_status(session: &Session, order: &OrderRecord) -> Markup {
    let (class, label) = match order.status {
        OrderStatus::Draft | OrderStatus::Pending => match (get_awaited_role(order), order.own_decision) {
            (Some(OfficerRole::Checker), _) => ("warning", "Needs checker"),
            (_, Some(Decision::Approved)) => ("information", "With other banks"),
            (_, Some(Decision::Rejected)) => ("neutral", "Rejected here"),
            (Some(_), None) => ("warning", "Needs maker"),
            (None, None) => ("error", "Invalid targets"),
        },
        OrderStatus::Approved => ("information", "Committing"),
        OrderStatus::Collecting if order.kind == OrderKind::FindPerson => ("information", "Searching"),
        OrderStatus::Collecting => ("information", "Decrypting"),
        OrderStatus::Committed if order.refused_row_count == order.target_count => ("error", "Not applied"),
        OrderStatus::Committed if has_rows(order.kind) && count_omitted_rows(order) > 0 => {
            ("warning", "Partly applied")
        }
        OrderStatus::Committed if has_rows(order.kind) => ("success", "Applied"),
        OrderStatus::Committed if order.lifted_by.is_some() => ("neutral", "Lifted"),
        OrderStatus::Committed if order.kind == OrderKind::Freeze => ("success", "In force"),
        OrderStatus::Committed if session.console.banks.is_recipient(order) => ("success", "Result ready"),
        OrderStatus::Committed => ("success", "Committed"),
        OrderStatus::Rejected => ("error", "Rejected"),
        OrderStatus::Withdrawn => ("neutral", "Withdrawn"),
        OrderStatus::Expired => ("error", "Expired"),
        OrderStatus::Failed => ("error", "Failed"),
    };
    render_badge(class, label)
}
