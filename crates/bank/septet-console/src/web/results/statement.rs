//! The page of a statement, and its part of the court's report.

use maud::{Markup, html};
use septet_crypto::{AccountId, OrderId};

use super::render_result_actions;
use crate::{
    Result,
    http::{Path, Query},
    model::{AccountRow, AccountSummary, OrderRecord, PageQuery, StatementPage},
    service::Permission,
    time::format_time_with_seconds,
    web::{
        components::{abbreviate_id, capitalize, format_money, render_paged_table, render_search, render_table},
        layout::render_page,
        orders::{detail::render_blames, summary::describe_scope},
        session::Session,
    },
};

const SUMMARY_HEADINGS: &[&str] =
    &["Account", ">Opening balance", ">Received", ">Paid", ">Closing balance", "Balances"];
const ROW_HEADINGS: &[&str] = &["Account", "Time", "Kind", "Counterparty", ">Amount", ">Balance, at least"];

/// The cells of a statement's tables.
struct StatementTables<'a> {
    session: &'a Session,
    /// Whether accounts have their whole id instead of a link.
    is_printed: bool,
}

impl StatementTables<'_> {
    fn render_account(&self, account: AccountId) -> Markup {
        html! {
            @if self.is_printed {
                code { (account) }
            } @else {
                a href={ "statement?search=" (account) } title=(account) { code { (abbreviate_id(account)) } }
            }
        }
    }

    fn format_amount(&self, amount: impl Into<u128>) -> String {
        format_money(&self.session.console.genesis.currency, amount)
    }

    fn render_summaries(&self, accounts: &[AccountSummary]) -> Markup {
        let render_cells = |summary: &AccountSummary| {
            html! {
                td { (self.render_account(summary.account)) }
                @for text in summary.describe_amounts(|amount| self.format_amount(amount)) {
                    td.number.wrapped { (capitalize(&text)) }
                }
                td { (capitalize(&summary.coverage)) }
            }
        };
        render_table(SUMMARY_HEADINGS, html! { @for summary in accounts { tr { (render_cells(summary)) } } })
    }

    fn render_row(&self, AccountRow { account, row }: &AccountRow) -> Markup {
        html! {
            td { (self.render_account(*account)) }
            td.time { (format_time_with_seconds(row.time_ms)) small { code.nowrap { (row.reference) } } }
            td { (row.kind.get_label()) }
            td {
                @if row.counterparty == Some(*account) {
                    "The account itself"
                } @else if let Some(counterparty) = row.counterparty {
                    (self.render_account(counterparty))
                } @else if let Some(bank) = row.bank {
                    (self.session.console.banks.get_bank_name_at(bank, Some(row.time_ms)))
                }
            }
            td.number.wrapped {
                @match row.compute_change().signum() { 1 => "+", -1 => "\u{2212}", _ => {} }
                (self.format_amount(row.amount))
                @if let Some(cause) = row.describe_missing_effect() { small { (cause) } }
            }
            td.number { @if let Some(balance) = row.balance { (self.format_amount(balance)) } }
        }
    }
}

fn render_completeness(session: &Session, order: &OrderRecord, page: &StatementPage) -> Markup {
    let names =
        page.attesting_banks.iter().map(|&bank| session.console.banks.get_bank_name_at(bank, order.committed_ms));
    html! {
        h2 { "Completeness" }
        p {
            "Each of these banks has searched its own ledger, and attests with its signature that it has "
            "exactly these traceable operations of the accounts: " strong { (Vec::from_iter(names).join(", ")) } "."
        }
        @for gap in &page.gaps { p { strong { (gap) } } }
        p { "The statement cannot contain the following." }
        ul { @for limit in &page.limits { li { (limit) } } }
    }
}

fn load_page(session: &Session, order_id: OrderId, action: &str, query: &PageQuery) -> Result<StatementPage> {
    let result = session.console.results.view_statement(&session.officer, order_id, action, query)?;
    result.search_rows(query, &session.console.genesis.currency)
}

pub fn render_report_section(session: &Session, order: &OrderRecord, query: &PageQuery) -> Result<Markup> {
    let (page, tables) =
        (load_page(session, order.order_id, "view_report", query)?, StatementTables { session, is_printed: true });
    Ok(html! {
        (render_completeness(session, order, &page))
        h2 { "Accounts" }
        (tables.render_summaries(&page.accounts))
        (super::report::render_excerpt("Statement", ROW_HEADINGS, &page.rows.items, page.rows.total_count, |row| tables.render_row(row)))
    })
}

pub async fn show_statement(
    session: Session,
    Path(order_id): Path<OrderId>,
    Query(query): Query<PageQuery>,
) -> Result<Markup> {
    let page = load_page(&session, order_id, "view_result", &query)?;
    let detail = session.console.queue.get_order(&session.officer, order_id)?;
    let (order, tables) = (&detail.order, StatementTables { session: &session, is_printed: false });
    let content = html! {
        p.lead {
            a href={ "/orders/" (order_id) } { (describe_scope(order.kind, order.target_count)) }
            " · " (order.case_number) " · " (order.court)
            @if let Some(period) = order.period { br; (period) }
        }
        (render_blames(&detail))
        section #accounts { (tables.render_summaries(&page.accounts)) }
        (render_search(&query, "Payment reference, account or exact amount", html! {}))
        section #rows {
            (render_paged_table(&session, (&query, &page.rows), "The accounts have no payment in the period.", ROW_HEADINGS, |row| tables.render_row(row)))
        }
        (render_completeness(&session, order, &page))
    };
    let actions = html! {
        @if session.officer.has_permission(Permission::EnterOrders) {
            a.button href={ "/orders/new?kind=identify&statement=" (order_id) } { "Identify the counterparties" }
        }
        (render_result_actions(order))
    };
    Ok(render_page(&session, "Statement", actions, content))
}
