//! The auditor's pages.

use axum::routing::{get, post};
use maud::{Markup, html};

use super::{
    Routes,
    components::{capitalize, group_digits, render_paged_table, render_search},
    form::{Fields, Submission},
    layout::render_page,
    session::Session,
};
use crate::{
    Result,
    http::Query,
    model::{AuditEntry, AuditVerification, PageQuery},
    time::format_time_with_seconds,
};

pub(super) fn create_routes() -> Routes {
    Routes::new().route("/audit-log", get(show_log)).route("/audit-log/verify", post(verify_log)).route(
        "/audit-log/export",
        get(async |session: Session| session.console.audit_log.export_audit_log(&session.officer).await),
    )
}

fn render_entry(entry: &AuditEntry) -> Markup {
    html! {
        td.number { (entry.number) }
        td { (format_time_with_seconds(entry.time_ms)) }
        td.nowrap { (entry.officer) }
        td { (capitalize(&entry.action)) }
        td { code.truncated title=(entry.subject) { (entry.subject) } }
        td { (entry.detail) }
    }
}

async fn show_log(mut session: Session, Query(query): Query<PageQuery>) -> Result<Markup> {
    let mut parameters = Fields::from_query(&session.uri);
    let (page, last_number) = session.console.audit_log.list_audit_entries(
        &session.officer,
        &query,
        parameters.parse_field("last_entry").ok(),
        &session.console.order_store.find_indexed_orders(&query.search)?,
    )?;
    // Each view adds an entry, which would shift the other pages unless their links name the end of this list.
    parameters.set_text("last_entry", last_number);
    session.uri = format!("/audit-log?{}", parameters.to_query()).parse().map_err(anyhow::Error::from)?;
    let actions = html! {
        a.button href="/audit-log/export" { "Export" }
        form method="post" action="/audit-log/verify" { (session.render_csrf_field()) button.primary { "Verify log" } }
    };
    let headings = [">No.", "Time", "Officer", "Action", "Subject", "Detail"];
    let content = html! {
        (render_search(&query, "Date, officer, action, order id or account", html! {}))
        (render_paged_table(&session, (&query, &page), "The log is empty.", &headings, render_entry))
    };
    Ok(render_page(&session, "Audit log", actions, content))
}

async fn verify_log(Submission(session, _): Submission) -> Result<Markup> {
    let AuditVerification { head, anchor, gaps } = session.console.audit_log.verify_audit_log(&session.officer).await?;
    let content = html! {
        @for gap in &gaps {
            p.notice.error role="alert" {
                "Entries were removed, or lost in a restore, before entry " (group_digits(gap.number)) ": " (gap.detail) "."
            }
        }
        p.notice.(if gaps.is_empty() { "success" } else { "neutral" }) role="status" {
            "All " (group_digits(head.entry_count)) " stored entries are unchanged, in order and signed by this console."
        }
        section.card {
            h2 { "Comparison with the ledger" }
            @if let Some(anchor) = anchor {
                p { (capitalize(anchor)) ", and the log has them all. It fixes newer entries within a minute." }
            } @else {
                p { "No anchor on the ledger matches the log yet. The console adds one every minute." }
            }
        }
        section.card {
            h2 { "Hash of the last entry" }
            p { code { (head.hash) } }
            p.hint {
                "To check a later export without trusting this console, keep the hash and run "
                code { "septet officer verify-log --expected-hash" } "."
            }
        }
    };
    let actions = html! { a.button href="/audit-log" { "Back to the log" } };
    Ok(render_page(&session, "Audit log verification", actions, content))
}
