//! The page of a person's accounts, and its part of the court's report.

use std::collections::BTreeSet;

use axum::response::Redirect;
use maud::{Markup, html};
use septet_crypto::{AccountId, BankId, OrderId};
use septet_evidence::person::LIMITS;
use septet_ledger::OrderKind;

use super::render_result_actions;
use crate::{
    Result,
    error::require,
    http::Path,
    model::{AnswerStatus, FoundAccount, OrderRecord, PersonResult, SearchOutcome},
    service::Permission,
    web::{
        components::{abbreviate_id, capitalize, render_badge, render_table},
        form::{Fields, Submission},
        layout::render_page,
        session::Session,
    },
};

const HEADINGS: &[&str] = &["Account", "Holder", "Date of birth", "Identity number", "Matches by"];

fn render_outcome(result: &PersonResult) -> Markup {
    html! {
        p #outcome .notice.warning[result.outcome != SearchOutcome::OnePerson] { strong { (result.describe_outcome()) } }
        @for gap in &result.gaps { p.notice.warning { (gap) } }
    }
}

fn render_accounts(session: &Session, order: &OrderRecord, result: &PersonResult, is_selectable: bool) -> Markup {
    let render_cells = |found: &FoundAccount| {
        let FoundAccount { account, identity, .. } = found;
        html! {
            td {
                @if is_selectable { label.inline {
                    input type="checkbox" name="account" value=(account) aria-label={ "Select " (abbreviate_id(account)) }
                        checked[found.is_certain && result.outcome != SearchOutcome::SeveralPersons];
                    code { (account) }
                } } @else { code { (account) } }
                small { (session.console.banks.get_bank_name_at(found.home_bank, order.committed_ms)) }
            }
            td {
                @if identity.name.is_empty() { "Not disclosed" }
                (identity.name) small { (identity.address) }
                @if found.is_certain && result.outcome == SearchOutcome::SeveralPersons { small { "Person " (found.holder_number) } }
            }
            td.nowrap { (identity.date_of_birth) }
            td { (identity.identity_number) }
            td {
                @if found.is_certain { (capitalize(found.describe_match())) }
                @else { (render_badge("warning", capitalize(found.describe_match()))) }
            }
        }
    };
    html! { @if !result.accounts.is_empty() {
        (render_table(HEADINGS, html! { @for found in &result.accounts { tr { (render_cells(found)) } } }))
    } }
}

fn render_answers(session: &Session, order: &OrderRecord, result: &PersonResult) -> Markup {
    html! {
        h2 { "Answers" }
        (render_table(&["Bank", "Signed answer"], html! {
            @for (bank, answer) in BankId::ALL.into_iter().zip(&result.answers) { tr {
                th scope="row" { (session.console.banks.get_bank_name_at(bank, order.committed_ms)) }
                td { @match answer {
                    AnswerStatus::Match => (render_badge("success", "Match")),
                    AnswerStatus::PossibleMatch => (render_badge("warning", "Possible match")),
                    AnswerStatus::NoMatch => (render_badge("neutral", "No match")),
                    AnswerStatus::NoAnswer => (render_badge("warning", "No answer")),
                } }
            } }
        }))
        h2 { "What the result does not prove" }
        p { "The ledger confirms that each listed account was registered by the bank that has listed it." }
        ul { @for limit in LIMITS { li { (limit) } } }
    }
}

pub fn render_report_section(session: &Session, order: &OrderRecord) -> Result<Markup> {
    let result = session.console.results.view_person(&session.officer, order.order_id, "view_report")?;
    Ok(html! {
        h2 { "Accounts" }
        (render_outcome(&result))
        (render_accounts(session, order, &result, false))
        (render_answers(session, order, &result))
    })
}

pub async fn show_accounts(session: Session, Path(order_id): Path<OrderId>) -> Result<Markup> {
    let result = session.console.results.view_person(&session.officer, order_id, "view_result")?;
    let order = &session.console.queue.get_order(&session.officer, order_id)?.order;
    let is_selectable = session.officer.has_permission(Permission::EnterOrders) && !result.accounts.is_empty();
    let content = html! {
        p.lead { a href={ "/orders/" (order_id) } { (order.case_number) } " · " (order.court) br; (result.person) }
        (render_outcome(&result))
        @if result.answers.contains(&AnswerStatus::NoAnswer) {
            form.actions method="post" action="ask-again" { (session.render_csrf_field()) button { "Ask these banks again" } }
        }
        section { form #accounts method="post" action="follow-up" autocomplete="off" {
            (session.render_csrf_field())
            (render_accounts(&session, order, &result, is_selectable))
            @if is_selectable { .actions {
                button.primary name="kind" value=(OrderKind::Statement) { "Disclose statements of selected" }
                button.primary name="kind" value=(OrderKind::Hold) { "Hold an amount on selected" }
                button name="kind" value=(OrderKind::Freeze) { "Freeze selected" }
                @if result.accounts.iter().any(|found| !found.is_certain) {
                    button name="kind" value=(OrderKind::Identify) { "Identify selected" }
                }
            } }
        } }
        (render_answers(&session, order, &result))
    };
    Ok(render_page(&session, "A person's accounts", render_result_actions(order), content))
}

pub async fn request_missing_answers(
    Path(order_id): Path<OrderId>,
    Submission(session, _): Submission,
) -> Result<Redirect> {
    session.console.results.request_missing_answers(&session.officer, order_id).await?;
    Ok(Redirect::to(&format!("/orders/{order_id}/accounts")))
}

/// Returns the accounts of the result that the form `fields` selects.
pub fn read_selected_accounts(session: &Session, order_id: OrderId, fields: &Fields) -> Result<BTreeSet<AccountId>> {
    let result = session.console.results.view_person(&session.officer, order_id, "copy_accounts")?;
    let accounts = result.accounts.iter().map(|found| found.account);
    let accounts = BTreeSet::from_iter(accounts.filter(|account| fields.has_value("account", account)));
    require!(!accounts.is_empty(), InvalidInput, "select at least one account in the result first");
    Ok(accounts)
}
