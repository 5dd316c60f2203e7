//! The cells of rows and of active holds.

use maud::{Markup, html};
use septet_crypto::{AccountId, Amount};
use septet_ledger::{HoldId, OrderKind};

use crate::{
    model::{CaughtAmount, EndedHold, HoldState, OrderRow, RowResult, RowStatus},
    service::Permission,
    time::format_time,
    web::{
        components::{capitalize, format_money, render_badge},
        orders::summary::render_case_link,
        session::Session,
    },
};

pub(super) const HOLD_HEADINGS: &[&str] = &["Account and hold", "Case", "Terms", "Now"];

pub(super) fn list_row_headings(kind: OrderKind, is_committed: bool) -> Vec<&'static str> {
    let state_heading = (kind == OrderKind::Hold && is_committed).then_some("Now");
    ["Case", "Account and hold", ">Amount", "Status"].into_iter().chain(state_heading).collect()
}

fn format_amount(session: &Session, amount: Amount) -> String {
    format_money(&session.console.genesis.currency, amount)
}

fn render_hold_id(hold_id: HoldId) -> Markup {
    html! { small { "Hold " code { (hold_id) } } }
}

fn render_terms(priority: Option<u16>, expiry_ms: Option<u64>) -> Markup {
    html! {
        @if let Some(priority) = priority { small.nowrap { "Priority " (priority) } }
        @if let Some(expiry_ms) = expiry_ms { small { "Expires " (format_time(expiry_ms)) } }
    }
}

/// Renders what remains of `hold` and what it has caught, with the orders that a maker can start from it.
fn render_state(session: &Session, hold: &HoldState) -> Markup {
    let format_path = |kind| format!("/orders/new?kind={kind}&account={}&hold={}", hold.account, hold.hold_id);
    html! {
        span.nowrap { "Holds " (format_amount(session, hold.remaining_amount)) }
        @match hold.caught {
            Some(CaughtAmount::Known { amount, time_ms }) => {
                div.nowrap { strong { "Caught " (format_amount(session, amount)) } }
                small { "as of " (format_time(time_ms)) }
                @if amount < hold.remaining_amount { small { "It also blocks payments that the wallet has not absorbed." } }
            }
            Some(CaughtAmount::Pending) => small { "The balance is being decrypted." },
            Some(CaughtAmount::Outdated) => small { "What it has caught needs a balance order." },
            None => {}
        }
        @if session.officer.has_permission(Permission::EnterOrders) { small.row-actions {
            @if hold.caught != Some(CaughtAmount::Outdated) { a href=(format_path(OrderKind::Seize)) { "Seize" } }
            a href=(format_path(OrderKind::LiftHold)) { "Lift" }
            a href=(format_path(OrderKind::Balances)) { "Check the balance" }
        } }
    }
}

pub(super) fn render_hold(session: &Session, hold: &HoldState) -> Markup {
    let order = session.console.queue.get_order(&session.officer, hold.hold_id.order_id);
    html! {
        td { code { (hold.account) } (render_hold_id(hold.hold_id)) }
        td { @if let Ok(detail) = order { (render_case_link(&detail.order)) } }
        td { (render_terms(Some(hold.priority), hold.expiry_ms)) }
        td { (render_state(session, hold)) }
    }
}

fn render_ended_hold(session: &Session, hold: &EndedHold) -> Markup {
    html! {
        @match hold.end_ms {
            Some(end_ms) => { "The hold ended at " (format_time(end_ms)) "." }
            None => "The hold has ended.",
        }
        @if let Some(CaughtAmount::Known { amount, time_ms }) = hold.caught {
            small { "It had caught " (format_amount(session, amount)) " as of " (format_time(time_ms)) "." }
        }
        @if hold.end_ms.is_some() { small { "Seizures took " (format_amount(session, hold.seized_amount)) "." } }
    }
}

pub(super) fn render_caught_amount(
    session: &Session,
    (account, hold_id, caught): &(AccountId, HoldId, CaughtAmount),
) -> Markup {
    html! {
        td { code { (account) } (render_hold_id(*hold_id)) }
        td.number { @if let CaughtAmount::Known { amount, .. } = caught { (format_amount(session, *amount)) } }
    }
}

/// `result` is present if the table has the column of present states.
pub(super) fn render_row(session: &Session, kind: OrderKind, row: &OrderRow, result: Option<&RowResult>) -> Markup {
    let (class, label) = match row.status {
        RowStatus::Pending => ("neutral", "No effect yet"),
        RowStatus::Applied => ("success", "Applied"),
        RowStatus::Refused => ("error", "Refused"),
        RowStatus::Excluded => ("error", "Excluded"),
    };
    // The id of a new hold changes with its order, until that is committed.
    let hold_id = row.hold_id.filter(|_| kind != OrderKind::Hold || row.status == RowStatus::Applied);
    html! {
        td {
            @if let Some(case_number) = &row.case_number { (case_number) }
            @if let Some(number) = row.row_number { small.nowrap { "Row " (number) } }
        }
        td {
            @if let Some(account) = row.account { code { (account) } }
            @if let Some(hold_id) = hold_id { (render_hold_id(hold_id)) }
        }
        td.number {
            @match row.applied_amount.or(row.amount) {
                Some(amount) => (format_amount(session, amount)),
                None if row.is_amount_hidden => "Hidden",
                None => { @if row.hold_id.is_some() { "All" } }
            }
            (render_terms(row.priority, row.expiry_ms))
        }
        td { (render_badge(class, label)) @if let Some(cause) = &row.cause { small { (capitalize(cause)) "." } } }
        @if let Some(result) = result.filter(|_| kind == OrderKind::Hold) { td {
            @if let Some(hold) = &result.hold { (render_state(session, hold)) }
            @if let Some(hold) = &result.ended_hold { (render_ended_hold(session, hold)) }
        } }
    }
}
