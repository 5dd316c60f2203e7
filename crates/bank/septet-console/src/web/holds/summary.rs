//! What the preview, the page and the report of an order say of its rows.

use maud::{Markup, html};
use septet_ledger::{OrderKind, TargetLabel};

use super::tables::{HOLD_HEADINGS, list_row_headings, render_caught_amount, render_hold, render_row};
use crate::{
    Result,
    model::{HoldFilter, HoldTerms, OrderRecord, PageQuery, RowSummary},
    service::Permission,
    time::format_time_with_seconds,
    web::{
        components::{format_count, format_money, group_digits, render_statistic, render_table},
        orders::targets::render_target,
        results::report::render_excerpt,
        session::Session,
    },
};

/// Returns the number of the court's rows that have had no effect.
pub fn count_omitted_rows(order: &OrderRecord) -> usize {
    order.refused_row_count + order.excluded_row_count
}

/// Describes the effect of a committed hold, lift, seizure or balance order.
pub fn describe_effect(order: &OrderRecord) -> String {
    let time = order.committed_ms.map(format_time_with_seconds).unwrap_or_default();
    let applied_count = order.target_count - order.refused_row_count;
    let effect = match order.kind {
        OrderKind::Balances => return format!("The banks may decrypt the balances that the accounts had at {time}."),
        _ if applied_count == 0 => {
            return format!("The ledger refused every row at {time}, so the order has no effect.");
        }
        OrderKind::Hold => format!(
            "The holds took effect at {time}. After ledger entry {}, no bank accepts a payment of held money while its hold lasts.",
            order.sequence.unwrap_or(0)
        ),
        OrderKind::LiftHold => format!("The amounts were released at {time}."),
        _ => format!("The money was credited to the court's account at {time}."),
    };
    match count_omitted_rows(order) {
        0 => effect,
        count => {
            format!("{effect} {} of {} had no effect.", group_digits(count), format_count(applied_count + count, "row"))
        }
    }
}

pub fn render_totals(session: &Session, RowSummary { terms, totals, .. }: &RowSummary) -> Markup {
    let currency = &session.console.genesis.currency;
    html! {
        dl.statistics {
            @if totals.ordered_amount > 0 {
                @let label = if *terms == HoldTerms::LiftHold { "Total of partial lifts" } else { "Ordered total" };
                (render_statistic(label, format_money(currency, totals.ordered_amount)))
            }
            @if totals.applied_count + totals.refused_count > 0 {
                (render_statistic("Applied total", format_money(currency, totals.applied_amount)))
                (render_statistic("Applied rows", group_digits(totals.applied_count)))
                (render_statistic("Refused rows", group_digits(totals.refused_count)))
            }
            @if let HoldTerms::Hold { is_urgent } = terms {
                (render_statistic("Timing", if *is_urgent { "Urgent" } else { "Routine" }))
            }
        }
        @if let HoldTerms::Seize { court_account } = terms {
            dl.card.details { dt { "Court's account" } dd { (render_target(&TargetLabel::Account(*court_account))) } }
        }
    }
}

/// Renders the totals and the first rows.
pub fn render_summary(session: &Session, summary: &RowSummary) -> Markup {
    let kind = summary.terms.get_kind();
    html! {
        (render_totals(session, summary))
        @if !summary.first_rows.is_empty() {
            (render_table(&list_row_headings(kind, false), html! {
                @for row in &summary.first_rows { tr { (render_row(session, kind, row, None)) } }
            }))
        }
    }
}

/// Renders the part of the court's report that is specific to a hold, lift, seizure or balance order.
pub async fn render_report(session: &Session, order: &OrderRecord, query: &PageQuery) -> Result<Markup> {
    let (holds, officer) = (&session.console.holds, &session.officer);
    let caught_note = html! { p {
        "What a hold has caught is this bank's own decryption of the account's balance at the stated time, from five "
        "banks' verified shares. The offline check does not cover it. It is a lower bound: payments that the debtor's "
        "wallet had not absorbed by then are blocked, but not counted."
    } };
    if order.kind == OrderKind::Balances {
        let page =
            holds.list_holds(officer, HoldFilter { account: None, order_id: Some(order.order_id) }, query).await?;
        let title = "Active holds on the accounts";
        let can_view_caught = officer.has_permission(Permission::ViewResults);
        let caught = can_view_caught.then(|| holds.list_caught_amounts(officer, order, query)).transpose()?;
        return Ok(html! {
            @if let Some(caught) = caught.filter(|caught| caught.total_count > 0) {
                (render_excerpt("Caught at this order", &["Account and hold", ">Caught"], &caught.items, caught.total_count, |item| render_caught_amount(session, item)))
            }
            (render_excerpt(title, HOLD_HEADINGS, &page.items, page.total_count, |hold| render_hold(session, hold)))
            (caught_note)
        });
    }
    let (summary, page) =
        (holds.summarize_rows(officer, order).await?, holds.list_rows(officer, order.order_id, query).await?);
    Ok(html! {
        h2 { "Effect" }
        p.notice.warning[count_omitted_rows(order) > 0] { (describe_effect(order)) }
        (render_totals(session, &summary))
        (render_excerpt("Rows", &list_row_headings(order.kind, true), &page.items, page.total_count, |result| {
            render_row(session, order.kind, &result.row, Some(result))
        }))
        @if order.kind == OrderKind::Hold { (caught_note) }
    })
}
