//! The pages of an order's result.

mod flow_diagram;
pub(super) mod person;
pub(super) mod report;
pub(super) mod selection;
mod statement;
mod tables;

use axum::routing::{get, post};
use maud::{Markup, html};
use septet_crypto::OrderId;
use septet_ledger::OrderKind;

use self::tables::{AccountStyle, ResultTable, TOTAL_HEADINGS, get_row_headings};
use super::{
    Routes,
    components::{format_count, format_money, group_digits, render_paged_table, render_search, render_statistic},
    layout::render_page,
    orders::{
        detail::{format_file_path, render_blames},
        summary::describe_scope,
    },
    session::Session,
};
use crate::{
    Result,
    http::{Path, Query},
    model::{OrderDetail, OrderFile, OrderRecord, OrderStatus, PageQuery},
    service::results::ResultSet,
};

pub(super) fn create_routes() -> Routes {
    Routes::new()
        .route("/orders/{order_id}/result", get(show_rows))
        .route("/orders/{order_id}/statement", get(statement::show_statement))
        .route("/orders/{order_id}/accounts", get(person::show_accounts))
        .route("/orders/{order_id}/ask-again", post(person::request_missing_answers))
        .route("/orders/{order_id}/totals", get(show_totals))
        .route("/orders/{order_id}/flows", get(show_flows))
        .route("/orders/{order_id}/selection", post(selection::update_selection))
        .route("/orders/{order_id}/report", get(report::show_report))
}

fn render_statistics(session: &Session, result: &ResultSet) -> Markup {
    let (currency, totals) = (&session.console.genesis.currency, result.get_totals());
    let paid_amount: u128 = totals.iter().map(|total| total.sent_amount).sum();
    let withdrawn_amount: u128 = totals.iter().map(|total| total.withdrawn_amount).sum();
    let (self_payment_count, self_payment_amount) = result.sum_self_payments();
    html! {
        dl.statistics {
            (render_statistic("Payments", group_digits(result.rows.len())))
            (render_statistic("Accounts", group_digits(totals.len())))
            (render_statistic("Paid to other accounts", format_money(currency, paid_amount)))
            (render_statistic("Withdrawn", format_money(currency, withdrawn_amount)))
        }
        @if self_payment_count > 0 { p.hint {
            "The totals leave out " (format_count(self_payment_count, "payment")) " from an account to itself, with "
            "which a wallet merges, splits or withdraws its own funds. Their sum is "
            (format_money(currency, self_payment_amount)) ". With them, the rows add up to "
            (format_money(currency, paid_amount + self_payment_amount)) "."
        } }
    }
}

fn render_result_actions(order: &OrderRecord) -> Markup {
    html! {
        a.button href=(format_file_path(order, OrderFile::Csv)) { "CSV" }
        a.button href=(format_file_path(order, OrderFile::Xlsx)) { "XLSX" }
        @if order.status == OrderStatus::Committed {
            a.button href="report" { "Report for the court" }
            a.button.primary href=(format_file_path(order, OrderFile::Evidence)) { "Evidence bundle" }
        }
    }
}

fn render_result_page(session: &Session, detail: &OrderDetail, result: &ResultSet, body: Markup) -> Markup {
    let order = &detail.order;
    let tabs = [("result", "Payments"), ("totals", "Totals by account"), ("flows", "Flows")];
    let content = html! {
        p.lead {
            a href={ "/orders/" (order.order_id) } { (describe_scope(order.kind, order.target_count)) }
            " · " (order.case_number) " · " (order.court)
        }
        (render_blames(detail))
        @if order.kind == OrderKind::Reveal {
            (render_statistics(session, result))
            nav.tabs aria-label="Views" { @for (path, label) in tabs {
                a href=(path) aria-current=[session.uri.path().ends_with(path).then_some("page")] { (label) }
            } }
        }
        (body)
    };
    render_page(session, "Result", render_result_actions(order), content)
}

/// Renders the table of `render_table`, with checkboxes if the officer can enter a follow-up order.
fn render_selectable_table(
    session: &Session,
    order: &OrderRecord,
    result: &ResultSet,
    render_table: impl FnOnce(&ResultTable<'_>) -> Markup,
) -> Markup {
    let selection = selection::find_selection(session, order.order_id);
    let account_style = selection.as_ref().map_or(AccountStyle::Link, AccountStyle::Selectable);
    let table = render_table(&ResultTable { console: &session.console, account_style });
    match &selection {
        Some(selection) => selection::render_form(session, order, result, selection, table),
        None => table,
    }
}

async fn show_rows(session: Session, Path(order_id): Path<OrderId>, Query(query): Query<PageQuery>) -> Result<Markup> {
    let result = session.console.results.view_result(&session.officer, order_id, "view_result", &query)?;
    let detail = session.console.queue.get_order(&session.officer, order_id)?;
    let page = result.search_rows(&query, &session.console.genesis.currency)?;
    let label = match detail.order.kind {
        OrderKind::Reveal => "Payment reference, account or exact amount",
        OrderKind::Identify => "Name, identity number, address or account",
        _ => "Account",
    };
    let headings = get_row_headings(detail.order.kind);
    let body = html! {
        (render_search(&query, label, html! {}))
        (render_selectable_table(&session, &detail.order, &result, |table| {
            render_paged_table(&session, (&query, &page), "The result is empty.", headings, |row| table.render_row(row))
        }))
    };
    Ok(render_result_page(&session, &detail, &result, body))
}

async fn show_totals(
    session: Session,
    Path(order_id): Path<OrderId>,
    Query(query): Query<PageQuery>,
) -> Result<Markup> {
    let result = session.console.results.view_result(&session.officer, order_id, "view_totals", &query)?;
    let detail = session.console.queue.get_order(&session.officer, order_id)?;
    let page = result.search_totals(&query, &session.console.genesis.currency)?;
    let empty_text = "The result has no payments.";
    let body = html! {
        (render_search(&query, "Account, its first six characters, or an exact total", html! {}))
        (render_selectable_table(&session, &detail.order, &result, |table| {
            render_paged_table(&session, (&query, &page), empty_text, TOTAL_HEADINGS, |total| table.render_total(total))
        }))
    };
    Ok(render_result_page(&session, &detail, &result, body))
}

async fn show_flows(session: Session, Path(order_id): Path<OrderId>) -> Result<Markup> {
    let result =
        session.console.results.view_result(&session.officer, order_id, "view_flows", &PageQuery::default())?;
    let detail = session.console.queue.get_order(&session.officer, order_id)?;
    Ok(render_result_page(
        &session,
        &detail,
        &result,
        flow_diagram::render_flows(&result, &session.console.genesis.currency),
    ))
}
