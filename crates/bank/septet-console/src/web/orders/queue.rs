//! The queue of orders and the list of active freezes.

use std::collections::HashMap;

use axum::response::Response;
use maud::{Markup, html};
use septet_crypto::QUORUM;
use septet_ledger::OrderKind;

use super::summary::{
    describe_scope, get_awaited_role, render_case_link, render_pending_lifts, render_stale_warning, render_status,
};
use crate::{
    ErrorCode, Result,
    http::Query,
    matching::SearchPattern,
    model::{ORDER_KINDS, OfficerRole, OrderFilter, OrderRecord, OrderStatus, OrderView, Page, PageQuery},
    service::Permission,
    time::{DAY_MS, format_time, format_time_with_seconds, get_time_ms},
    web::{
        components::{capitalize, format_count, group_digits, render_error, render_paged_table, render_search},
        form::{Fields, respond_with_form, to_field_error},
        layout::render_page,
        session::Session,
    },
};

fn render_tabs(session: &Session, current_view: OrderView) -> Result<Markup> {
    let own_view = match session.officer.role {
        OfficerRole::Maker => Some((OrderView::NeedsMaker, "Needs your review")),
        OfficerRole::Checker => Some((OrderView::NeedsChecker, "Needs your approval")),
        OfficerRole::Auditor | OfficerRole::Administrator | OfficerRole::Service => None,
    };
    let views = [(OrderView::All, "All"), (OrderView::InProgress, "In progress")].into_iter().chain(own_view);
    Ok(html! {
        nav #views .tabs aria-label="Views" data-live {
            @for (view, label) in views {
                a href={ "/orders?view=" (view) } aria-current=[(view == current_view).then_some("page")] {
                    (label) " " span.count { (group_digits(session.console.queue.count_orders(&session.officer, view)?)) }
                }
            }
        }
    })
}

/// Names a kind or a status as the queue's rows do.
fn format_option(option: impl std::fmt::Display) -> String {
    capitalize(match option.to_string().as_str() {
        "unfreeze" => "lift",
        "approved" => "committing",
        "collecting" => "decrypting",
        name => name,
    })
}

fn render_filter<T: PartialEq + std::fmt::Display>(name: &str, options: &[T], selection: Option<T>) -> Markup {
    html! {
        select name=(name) aria-label=(capitalize(name)) {
            option value="" { "Any " (name) }
            @for option in options {
                option value=(option) selected[selection.as_ref() == Some(option)] { (format_option(option)) }
            }
        }
    }
}

fn render_queue_cells(session: &Session, order: &OrderRecord) -> Markup {
    let is_unfinished = order.status.is_in_progress();
    html! {
        td { (render_case_link(order)) }
        td {
            (describe_scope(order.kind, order.target_count))
            small { "From " (session.console.banks.get_bank_name_at(order.proposer, order.committed_ms)) }
        }
        td.nowrap {
            (format_time(order.deadline_ms))
            @if is_unfinished && order.deadline_ms < get_time_ms() { small.urgent { "Overdue" } }
            @else if is_unfinished && order.deadline_ms < get_time_ms() + DAY_MS { small { "Within 24 hours" } }
        }
        td.nowrap {
            (order.approval_count) @if order.approval_count <= QUORUM { " of " (QUORUM) }
            @if order.rejection_count > 0 { small { (format_count(order.rejection_count, "rejection")) } }
        }
        td { (render_status(session, order)) }
    }
}

fn render_queue(session: &Session, query: &PageQuery, page: &Page<OrderRecord>, stale_warning: Markup) -> Markup {
    let is_selectable = |order: &OrderRecord| get_awaited_role(order) == Some(session.officer.role);
    let has_selection = page.items.iter().any(is_selectable);
    let render_cells = |order: &OrderRecord| {
        html! {
            @if has_selection { td.selection { @if is_selectable(order) {
                input type="checkbox" name="order_id" value=(order.order_id)
                    aria-label={ "Select " (order.kind) " " (order.case_number) };
            } } }
            (render_queue_cells(session, order))
        }
    };
    let headings = &["Select", "Case", "Order", "Deadline", "Approvals", "Status"][usize::from(!has_selection)..];
    html! {
        form #queue method="post" action="/orders/selection" data-live {
            (session.render_csrf_field())
            (stale_warning)
            (render_paged_table(session, (query, page), "There are no orders in this view.", headings, render_cells))
            @if has_selection { .actions.selection-bar {
                label.inline { input type="checkbox" data-select-all; "Select all on this page" }
                button.primary {
                    @if session.officer.role == OfficerRole::Maker { "Review selected" } @else { "Approve selected" }
                }
            } }
        }
    }
}

/// Other pages abbreviate account ids, and an empty list would suggest that no order covers such an account.
fn render_partial_account_warning(query: &PageQuery, page: &Page<OrderRecord>) -> Markup {
    html! {
        @if page.total_count == 0 && SearchPattern::from_text(&query.search).has_partial_identifier() {
            p.notice.warning {
                "To find the orders on an account, enter all 64 characters of its id, or its address. For a payment, "
                "enter its whole reference."
            }
        }
    }
}

/// Lists orders. The inner error is that of the search, which the page shows below the search form.
async fn search_orders(
    session: &Session,
    filter: &OrderFilter,
    query: &PageQuery,
) -> Result<Result<Page<OrderRecord>>> {
    match session.console.queue.search_orders(&session.officer, filter, query).await {
        Err(error) if matches!(error.code, ErrorCode::Forbidden | ErrorCode::Internal) => Err(error),
        result => Ok(result),
    }
}

pub async fn show_queue(session: Session, Query(query): Query<PageQuery>) -> Result<Response> {
    let mut parameters = Fields::from_query(&session.uri);
    parameters.0.retain(|(_, value)| !value.is_empty());
    let filter: OrderFilter =
        serde_urlencoded::from_str(&parameters.to_query()).map_err(|error| to_field_error("filter", error))?;
    let page = search_orders(&session, &filter, &query).await?;
    let stale_warning = render_stale_warning(&session).await?;
    let actions = html! {
        @if session.officer.has_permission(Permission::EnterOrders) {
            a.button.primary href="/orders/new" { "Enter an order" }
        }
    };
    let content = html! {
        (render_tabs(&session, filter.view)?)
        (render_search(&query, "Case, court, account, payment reference or order id", html! {
            input type="hidden" name="view" value=(filter.view);
            (render_filter("kind", ORDER_KINDS, filter.kind))
            (render_filter("status", OrderStatus::ALL, filter.status))
        }))
        @match &page {
            Ok(page) => { (render_partial_account_warning(&query, page)) (render_queue(&session, &query, page, stale_warning)) }
            Err(error) => (render_error(Some(error))),
        }
    };
    Ok(respond_with_form(render_page(&session, "Court orders", actions, content), page.as_ref().err()))
}

pub async fn show_freezes(session: Session, Query(query): Query<PageQuery>) -> Result<Response> {
    let filter = OrderFilter { view: OrderView::ActiveFreezes, ..OrderFilter::default() };
    let page = search_orders(&session, &filter, &query).await?;
    let stale_warning = render_stale_warning(&session).await?;
    let freezes = page.iter().flat_map(|page| &page.items);
    let pending_lifts: HashMap<_, _> =
        freezes.map(|freeze| Ok((freeze.order_id, render_pending_lifts(&session, freeze)?))).collect::<Result<_>>()?;
    let can_lift = session.officer.has_permission(Permission::EnterOrders);
    let render_cells = |order: &OrderRecord| {
        html! {
            td { (render_case_link(order)) (pending_lifts[&order.order_id]) }
            td { a href={ "/orders/" (order.order_id) "/targets" } { (format_count(order.target_count, "account")) } }
            td.nowrap { @if let Some(time_ms) = order.committed_ms { (format_time_with_seconds(time_ms)) } }
            td.number { @if let Some(sequence) = order.sequence { (sequence) } }
            @if can_lift { td.number {
                a.button href={ "/orders/new?kind=" (OrderKind::Unfreeze) "&source=" (order.order_id) }
                    aria-label={ "Lift " (order.case_number) } { "Lift" }
            } }
        }
    };
    let headings = &["Case", "Covers", "In force since", ">Cutoff entry", ">Action"][..4 + usize::from(can_lift)];
    let content = html! {
        p.lead { "An account stays frozen until every order that covers it is lifted. Search for it to see them all." }
        (render_search(&query, "Whole account id or address, case or court", html! {}))
        @match &page {
            Ok(page) => div #freezes data-live="slow" {
                (stale_warning)
                (render_partial_account_warning(&query, page))
                (render_paged_table(&session, (&query, page), "No freeze is in force.", headings, render_cells))
            },
            Err(error) => (render_error(Some(error))),
        }
    };
    Ok(respond_with_form(render_page(&session, "Active freezes", html! {}, content), page.as_ref().err()))
}
