//! The printable report on a committed order.

use maud::{Markup, html};
use septet_crypto::OrderId;
use septet_ledger::OrderKind;

use super::{
    flow_diagram::render_flows,
    render_statistics,
    tables::{AccountStyle, ResultTable, TOTAL_HEADINGS, get_row_headings},
};
use crate::{
    Result,
    error::require,
    http::Path,
    model::{OrderRecord, OrderStatus, PageQuery},
    service::Permission,
    time::{format_time, get_time_ms},
    web::{
        components::{abbreviate_id, group_digits, render_table},
        health::GENESIS_PATH,
        layout::render_page,
        orders::{
            detail::{render_banks, render_blames, render_particulars},
            summary::describe_scope,
            targets::render_target,
        },
        session::Session,
    },
};

/// About 40 printed pages.
const MAX_PRINTED_ROWS: usize = 1000;
const MAX_PRINTED_TOTALS: usize = 50;

fn render_excerpt<T>(
    title: &str,
    headings: &[&str],
    items: &[T],
    total_count: usize,
    render_cells: impl Fn(&T) -> Markup,
) -> Markup {
    html! {
        h2 { (title) }
        @if items.len() < total_count { p {
            "This report prints the first " (group_digits(items.len())) " of " (group_digits(total_count))
            ". The exported files are complete."
        } }
        (render_table(headings, html! { @for item in items { tr { (render_cells(item)) } } }))
    }
}

fn render_result(session: &Session, order: &OrderRecord, query: &PageQuery) -> Result<Markup> {
    let result = session.console.view_result(&session.officer, order.order_id, "view_report", query)?;
    let table = ResultTable { console: &session.console, account_style: AccountStyle::Complete };
    let (rows, totals) = (query.select_page(&result.rows), result.get_totals());
    let largest_totals = &totals[..totals.len().min(MAX_PRINTED_TOTALS)];
    let headings = get_row_headings(order.kind);
    Ok(html! {
        @if order.kind == OrderKind::Reveal {
            h2 { "Summary" }
            (render_statistics(session, &result))
            (render_flows(&result, &session.console.genesis.currency))
            (render_excerpt("Totals by account, largest first", TOTAL_HEADINGS, largest_totals, totals.len(), |total| {
                table.render_total(total)
            }))
        }
        (render_excerpt("Result", headings, &rows.items, rows.total_count, |row| table.render_row(row)))
    })
}

pub async fn show_report(session: Session, Path(order_id): Path<OrderId>) -> Result<Markup> {
    let (console, detail) = (&session.console, session.console.get_order(&session.officer, order_id)?);
    let (order, query) = (&detail.order, PageQuery { limit: MAX_PRINTED_ROWS, ..PageQuery::default() });
    require!(
        order.status == OrderStatus::Committed,
        Conflict,
        "the report is available when the order has been executed"
    );
    let has_result = console.is_recipient(order) && session.officer.has_permission(Permission::ViewResults);
    let (file, command) = if has_result { ("evidence bundle", "audit") } else { ("order's certificate", "order") };
    let content = html! {
        article.report {
            // A browser repeats the header of a table on each printed page.
            .running-header aria-hidden="true" {
                p { "Case " (order.case_number) " · " (order.court) " · Order " (abbreviate_id(order_id)) }
            }
            .report-body {
                p.lead {
                    (describe_scope(order.kind, order.target_count)) ". Prepared by " (session.officer.username) " at "
                    (console.get_bank_name(console.bank)) ", " (format_time(get_time_ms())) "."
                    @if console.genesis.test_network.is_some() { strong { " This is a test network." } }
                }
                @if let Some(unfreeze_id) = order.lifted_by {
                    p.notice.warning { "The freeze has been lifted by order " code { (unfreeze_id) } "." }
                }
                h2 { "Order" } (render_particulars(&session, order))
                h2 { "Banks" } (render_blames(&detail)) (render_banks(&session, &detail))
                h2 { "Independent verification" }
                p {
                    "Anyone can check the " (file) " without access to a bank, with "
                    code { "septet " (command) " verify FILE --genesis genesis.json" }
                    ". Every bank's console offers " a href=(GENESIS_PATH) { "genesis.json" } " under Consortium. It "
                    "must be that of ledger " code { (console.genesis.get_ledger_id()) } "."
                }
                @if has_result {
                    (render_result(&session, order, &query)?)
                } @else if order.lifts.is_none() {
                    @let targets = console.list_targets(&session.officer, order_id, &query)?;
                    (render_excerpt("Targets", &["Target"], &targets.items, targets.total_count, |label| html! {
                        td { (render_target(label)) }
                    }))
                }
            }
        }
    };
    let actions = html! {
        a.button href={ "/orders/" (order_id) } { "Back to the order" }
        button.primary type="button" data-print { "Print or save as PDF" }
    };
    Ok(render_page(&session, "Report on the execution of a court order", actions, content))
}
