//! What an order would propose: its scope, its reported rows and its overlap with earlier orders.

use axum::Extension;
use maud::{Markup, html};
use septet_ledger::OrderKind;
use septet_messages::console::Proposal;
use septet_table::{Cell, write_csv};

use super::{Store, form_page::render_lifted_freeze, store::Intake};
use crate::{
    Result,
    http::Path,
    model::{OrderPreview, Overlap, Page, RowReport},
    service::results::ExportedFile,
    time::format_time,
    web::{
        components::{capitalize, format_count, group_digits, render_statistic, render_table},
        layout::render_page,
        orders::summary::{describe_scope, get_target_noun, render_case_link, render_recipients, render_status},
        session::Session,
    },
};

const MAX_LISTED_ROWS: usize = 100;

fn list_reports(preview: &OrderPreview) -> [(&'static str, &[RowReport]); 3] {
    [("Invalid", &preview.invalid_rows), ("Duplicate", &preview.duplicate_rows), ("Skipped", &preview.skipped_rows)]
}

fn render_reported_rows(intake: &Intake, label: &str, rows: &[RowReport]) -> Markup {
    html! {
        h2 { (label) " rows" }
        (render_table(&["Row", "Content", "Cause"], html! {
            @for row in rows.iter().take(MAX_LISTED_ROWS) {
                tr { td.nowrap { (capitalize(&row.location)) } td { (row.text) } td { (capitalize(&row.cause)) } }
            }
        }))
        @if rows.len() > MAX_LISTED_ROWS { p {
            "These are the first " (MAX_LISTED_ROWS) " of " (group_digits(rows.len())) ". "
            a href={ "/orders/new/" (intake.intake_id) "/rows" } { "Download every reported row as CSV" } "."
        } }
    }
}

fn render_overlaps(session: &Session, overlaps: &Page<Overlap>) -> Markup {
    html! {
        h2 { "Overlap with earlier orders" }
        (render_table(&["Case", "Order", "Proposed by", "In common", "Status"], html! {
            @for Overlap { order, shared_target_count, has_same_document } in &overlaps.items { tr {
                td { (render_case_link(order)) }
                td { (describe_scope(order.kind, order.target_count)) }
                td { (session.console.get_bank_name(order.proposer)) }
                td {
                    (format_count(*shared_target_count, "target"))
                    @if *has_same_document { small.urgent { "Same document" } }
                }
                td { (render_status(session, order)) }
            } }
        }))
        @if overlaps.total_count > overlaps.items.len() {
            p { "These are the latest " (overlaps.items.len()) " of " (group_digits(overlaps.total_count)) "." }
        }
    }
}

fn render_proposal(session: &Session, intake: &Intake, proposal: &Proposal) -> Result<Markup> {
    let Proposal { order, details } = proposal;
    Ok(html! {
        dl.card.details {
            dt { "Case" } dd { (order.case.case_number) " · " (order.case.court) }
            dt { "Legal basis" } dd { (details.legal_basis) }
            dt { "Served" } dd { (format_time(details.served_ms)) }
            dt { "Deadline" } dd { (format_time(details.deadline_ms)) }
            dt { "Document" } dd { (details.document_name) }
            @if let Some(file) = &intake.targets_file { dt { "Targets from" } dd { (file.name) } }
            @if order.get_kind() == OrderKind::Unfreeze {
                dt { "Freeze to lift" } dd { (render_lifted_freeze(session, &intake.fields)?) }
            }
            @if let Some(disclosure) = order.get_disclosure() {
                dt { "Result for" } dd { (render_recipients(&session.console, &disclosure.recipients)) }
            }
        }
    })
}

fn render_confirmation(session: &Session, intake: &Intake, preview: &OrderPreview) -> Markup {
    html! {
        form.card method="post" {
            (session.render_csrf_field())
            @if preview.target_count > 0 && !preview.invalid_rows.is_empty() { p { label.inline {
                input type="checkbox" name="exclude_invalid_rows" required;
                "Leave out " (format_count(preview.invalid_rows.len(), "invalid row")) ". The audit log records this."
            } } }
            .actions {
                @if preview.target_count > 0 { button.primary { "Send to a checker" } }
                a.button href={ "/orders/new/" (intake.intake_id) "/edit" } { "Change the order" }
            }
        }
    }
}

pub async fn show_preview(Extension(store): Store, session: Session, Path(intake_id): Path<String>) -> Result<Markup> {
    let intake = store.get_intake(&session.officer, &intake_id)?;
    let prepared = intake.get_prepared()?;
    let (preview, kind) = (&prepared.preview, intake.get_kind()?);
    let content = html! {
        @if preview.target_count == 0 {
            p.notice.error role="alert" { "The list has no valid " (get_target_noun(kind)) "." }
        } @else if !preview.invalid_rows.is_empty() {
            p.notice.warning role="alert" {
                "The list has " (format_count(preview.invalid_rows.len(), "invalid row"))
                ". Correct the list, or confirm below that the order goes ahead with the valid rows only."
            }
        }
        @if preview.unregistered_count > 0 { p.notice.warning {
            "The freeze includes " (format_count(preview.unregistered_count, "account")) " that no bank has registered."
        } }
        @if kind != OrderKind::Unfreeze { dl.statistics {
            (render_statistic(&format!("Valid {}s", get_target_noun(kind)), group_digits(preview.target_count)))
            @for (label, rows) in list_reports(preview) {
                (render_statistic(&format!("{label} rows"), group_digits(rows.len())))
            }
            (render_statistic("Overlapping orders", group_digits(preview.overlaps.total_count)))
        } }
        (render_proposal(&session, &intake, prepared.get_proposal())?)
        @for (label, rows) in list_reports(preview) {
            @if !rows.is_empty() { (render_reported_rows(&intake, label, rows)) }
        }
        @if preview.overlaps.total_count > 0 { (render_overlaps(&session, &preview.overlaps)) }
        (render_confirmation(&session, &intake, preview))
    };
    Ok(render_page(&session, &format!("Preview: {}", describe_scope(kind, preview.target_count)), html! {}, content))
}

pub async fn export_reported_rows(
    Extension(store): Store,
    session: Session,
    Path(intake_id): Path<String>,
) -> Result<ExportedFile> {
    let intake = store.get_intake(&session.officer, &intake_id)?;
    let rows = list_reports(&intake.get_prepared()?.preview).into_iter().flat_map(|(label, rows)| {
        rows.iter().map(move |row| [label, &row.location, &row.text, &row.cause].map(Cell::from_text).into())
    });
    let bytes = tokio::task::block_in_place(|| write_csv(&["Class", "Row", "Content", "Cause"], rows))?;
    session.console.log_export(&session.officer, "export_reported_rows", "", "")?;
    Ok(ExportedFile {
        name: "reported-rows.csv".into(),
        media_type: "text/csv",
        write_content: Box::new(move |output| Ok(output.write_all(&bytes)?)),
    })
}
