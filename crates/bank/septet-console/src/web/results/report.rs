//! The printable report on a committed order.

use std::collections::{BTreeMap, BTreeSet};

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
    model::{OrderRecord, OrderStatus, PageQuery, has_rows},
    service::Permission,
    time::{format_time, get_time_ms},
    web::{
        components::{abbreviate_id, format_count, group_digits, render_table},
        health::GENESIS_PATH,
        holds::summary::render_report,
        layout::render_page,
        orders::{
            detail::{render_banks, render_blames, render_particulars},
            summary::{describe_scope, render_case_link},
            targets::render_target,
        },
        session::Session,
    },
};

/// About 40 printed pages.
const MAX_PRINTED_ROWS: usize = 1000;
const MAX_PRINTED_TOTALS: usize = 50;

pub fn render_excerpt<T>(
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
    if order.kind == OrderKind::Statement {
        return super::statement::render_report_section(session, order, query);
    }
    if order.kind == OrderKind::FindPerson {
        return super::person::render_report_section(session, order);
    }
    let result = session.console.results.view_result(&session.officer, order.order_id, "view_report", query)?;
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

/// Lists the accounts of the lifted freeze `freeze_id`, by whether another freeze covers them now.
async fn render_lifted_accounts(session: &Session, freeze_id: OrderId) -> Result<Markup> {
    let accounts = session.console.queue.list_covering_freezes(&session.officer, freeze_id).await?;
    let (free, frozen): (Vec<_>, Vec<_>) = accounts.iter().partition(|(_, freeze_ids)| freeze_ids.is_empty());
    let [printed_free, printed_frozen] =
        [&free, &frozen].map(|accounts| &accounts[..accounts.len().min(MAX_PRINTED_ROWS)]);
    let freeze_ids = BTreeSet::from_iter(printed_frozen.iter().flat_map(|(_, freeze_ids)| freeze_ids));
    // The ledger can have a freeze that this console has not recorded yet.
    let find_freeze = |order_id: &OrderId| {
        Some((*order_id, session.console.queue.get_order(&session.officer, *order_id).ok()?.order))
    };
    let freezes = BTreeMap::from_iter(freeze_ids.into_iter().filter_map(find_freeze));
    Ok(html! {
        h2 { "Effect of the lift" }
        p {
            "The freeze covered " (format_count(accounts.len(), "account")) ". At the time of this report, other freezes "
            "cover " (group_digits(frozen.len())) " of them."
        }
        @if !frozen.is_empty() {
            (render_excerpt("Accounts that are still frozen", &["Account", "Frozen by"], printed_frozen, frozen.len(), |(label, freeze_ids)| html! {
                td { (render_target(label)) }
                td { @for freeze_id in freeze_ids { div {
                    @if let Some(freeze) = freezes.get(freeze_id) { (render_case_link(freeze)) }
                    small { "Order " (abbreviate_id(freeze_id)) }
                } } }
            }))
        }
        @if !free.is_empty() {
            (render_excerpt("Accounts that can pay again", &["Account"], printed_free, free.len(), |(label, _)| html! {
                td { (render_target(label)) }
            }))
        }
    })
}

pub async fn show_report(session: Session, Path(order_id): Path<OrderId>) -> Result<Markup> {
    let (console, detail) = (&session.console, session.console.queue.get_order(&session.officer, order_id)?);
    let (order, query) = (&detail.order, PageQuery { limit: MAX_PRINTED_ROWS, ..PageQuery::default() });
    require!(
        order.status == OrderStatus::Committed,
        Conflict,
        "the report is available when the order has been executed"
    );
    let has_result = console.banks.is_recipient(order) && session.officer.has_permission(Permission::ViewResults);
    let (file, command) = if has_result || has_rows(order.kind) {
        ("evidence bundle", "audit")
    } else {
        ("order's certificate", "order")
    };
    let lifted_accounts = match order.lifts.or(order.lifted_by.map(|_| order_id)) {
        Some(freeze_id) => Some(render_lifted_accounts(&session, freeze_id).await?),
        None => None,
    };
    // A later order changes what the report on a freeze, a lift or a hold says, but not a result.
    let refresh = matches!(order.kind, OrderKind::Freeze | OrderKind::Unfreeze | OrderKind::Hold | OrderKind::Balances)
        .then_some("slow");
    let content = html! {
        article #report .report data-live=[refresh] {
            // A browser repeats the header of a table on each printed page.
            .running-header aria-hidden="true" {
                p { "Case " (order.case_number) " · " (order.court) " · Order " (abbreviate_id(order_id)) }
            }
            .report-body {
                p.lead {
                    (describe_scope(order.kind, order.target_count)) ". Prepared by " (session.officer.username) " at "
                    (console.banks.get_bank_name(console.bank)) ", " (format_time(get_time_ms())) "."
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
                } @else if has_rows(order.kind) || order.kind == OrderKind::Balances {
                    (render_report(&session, order, &query).await?)
                } @else if let Some(lifted_accounts) = lifted_accounts {
                    (lifted_accounts)
                } @else if order.kind != OrderKind::FindPerson {
                    @let targets = console.queue.list_targets(&session.officer, order_id, &query)?;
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
