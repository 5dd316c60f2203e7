//! What an order would propose: its scope, its reported rows and its overlap with earlier orders.

use axum::{
    Extension,
    response::{IntoResponse as _, Response},
};
use maud::{Markup, html};
use septet_ledger::OrderKind;
use septet_messages::console::Proposal;
use septet_table::{Cell, write_csv};

use super::{Store, find_published_repetition, form_page::render_lifted_freeze, store::Intake};
use crate::{
    Result,
    http::Path,
    model::{OrderPreview, OrderRecord, Repetition, RowReport},
    service::ExportedFile,
    time::format_time,
    web::{
        components::{capitalize, format_count, group_digits, render_statistic, render_table},
        holds::summary::render_summary,
        layout::render_page,
        orders::{
            review::{render_overlaps, render_repetition_warning},
            summary::{describe_scope, get_target_noun, render_recipients, render_status},
            targets::render_target,
        },
        session::Session,
    },
};

const MAX_LISTED_ROWS: usize = 100;

fn list_reports(preview: &OrderPreview) -> [(&'static str, &[RowReport]); 4] {
    [
        ("Invalid", &preview.invalid_rows),
        ("Ambiguous", &preview.ambiguities),
        ("Duplicate", &preview.duplicate_rows),
        ("Skipped", &preview.skipped_rows),
    ]
}

fn render_download_link(intake: &Intake, listed_count: usize, total_count: usize) -> Markup {
    html! { @if total_count > listed_count { p {
        "These are the first " (listed_count) " of " (group_digits(total_count)) ". "
        a href={ "/orders/new/" (intake.intake_id) "/rows" } { "Download every row as CSV" } "."
    } } }
}

fn render_reported_rows(intake: &Intake, label: &str, rows: &[RowReport]) -> Markup {
    html! {
        h2 { (label) " rows" }
        (render_table(&["Row", "Content", "Cause"], html! {
            @for row in rows.iter().take(MAX_LISTED_ROWS) {
                tr { td.nowrap { (capitalize(&row.location)) } td { (row.text) } td { (capitalize(&row.cause)) } }
            }
        }))
        (render_download_link(intake, MAX_LISTED_ROWS, rows.len()))
    }
}

fn render_valid_rows(intake: &Intake, preview: &OrderPreview) -> Markup {
    html! {
        h2 { "Valid targets" }
        (render_table(&["Row", "Target"], html! {
            @for row in &preview.first_targets {
                tr { td.nowrap { (capitalize(&row.location)) } td { (render_target(&row.target)) } }
            }
        }))
        (render_download_link(intake, preview.first_targets.len(), preview.target_count))
    }
}

fn render_proposal(session: &Session, intake: &Intake, proposal: &Proposal) -> Result<Markup> {
    let Proposal { order, details, person } = proposal;
    Ok(html! {
        dl.card.details {
            dt { "Case" } dd { (order.case.case_number) " · " (order.case.court) }
            dt { "Legal basis" } dd { (details.legal_basis) }
            dt { "Served" } dd { (format_time(details.served_ms)) }
            dt { "Deadline" } dd { (format_time(details.deadline_ms)) }
            dt { "Document" } dd {
                (details.document_name)
                @if intake.is_batch() { small { "Signed with a key that five banks have registered for this court." } }
            }
            @if let Some(file) = &intake.targets_file { dt { "Targets from" } dd { (file.name) } }
            @if order.get_kind() == OrderKind::Unfreeze {
                dt { "Freeze to lift" } dd { (render_lifted_freeze(session, &intake.fields)?) }
            }
            @if let Some(salted) = person { dt { "Person" } dd { (salted.person) } }
            @if let Some(period) = crate::model::Period::from_order(order) { dt { "Period" } dd { (period) } }
            @if let Some(recipients) = order.get_recipients() {
                dt { "Result for" } dd { (render_recipients(&session.console, recipients, None)) }
            }
        }
    })
}

fn render_draft_choice(drafts: &[OrderRecord]) -> Markup {
    html! { fieldset {
        legend { "This bank already has a draft for this case or document" }
        @for draft in drafts { p { label.inline {
            input type="radio" name="earlier_draft" value=(draft.order_id) required;
            span {
                "Replace the draft " a href={ "/orders/" (draft.order_id) } { (draft.case_number) } " · " (describe_scope(draft.kind, draft.target_count))
                @if let Some(maker) = &draft.maker { " · entered by " (maker) }
            }
        } } }
        p { label.inline { input type="radio" name="earlier_draft" value="keep" required; "Add this as a further order" } }
    } }
}

fn render_confirmation(
    session: &Session,
    intake: &Intake,
    preview: &OrderPreview,
    drafts: &[OrderRecord],
    overlap_count: usize,
) -> Markup {
    let is_freeze = intake.get_kind().is_ok_and(|kind| kind == OrderKind::Freeze);
    html! {
        form.card method="post" {
            (session.render_csrf_field())
            input type="hidden" name="overlap_count" value=(overlap_count);
            @if preview.target_count > 0 && !preview.invalid_rows.is_empty() { p { label.inline {
                input type="checkbox" name="exclude_invalid_rows" required;
                "Leave out " (format_count(preview.invalid_rows.len(), "invalid row")) ". The audit log records this."
            } } }
            @if preview.target_count > 0 && !preview.ambiguities.is_empty() { p { label.inline {
                input type="checkbox" name="accept_ambiguities" required;
                @if is_freeze { "Freeze the whole balance of each valid account" } @else { "Use every valid target" }
                ", despite " (format_count(preview.ambiguities.len(), "ambiguous row"))
                ". The reviewers of all banks see these rows."
            } } }
            @if preview.target_count > 0 && !drafts.is_empty() { (render_draft_choice(drafts)) }
            .actions {
                @if preview.target_count > 0 { button.primary { "Send to a checker" } }
                a.button href={ "/orders/new/" (intake.intake_id) "/edit" } { "Change the order" }
            }
        }
    }
}

fn render_repetition_notice(session: &Session, Repetition { order, difference, .. }: &Repetition) -> Markup {
    html! { p.notice.warning role="alert" {
        strong { "This order has already been entered" @if let Some(name) = difference { ", with another " (name) } "." }
        " " (session.console.banks.get_bank_name_at(order.proposer, order.committed_ms)) " entered it as "
        a href={ "/orders/" (order.order_id) } { (order.case_number) } " " (render_status(session, order))
        @if let Some(time_ms) = order.committed_ms { ", which the ledger executed at " (format_time(time_ms)) }
        ". Nothing new is stored."
    } }
}

fn render_repetition_choice(session: &Session, intake: &Intake, repetition: &Repetition) -> Markup {
    let is_repeatable = !intake.is_batch() && repetition.order.kind != OrderKind::Unfreeze;
    html! { form.card method="post" action={ "/orders/new/" (intake.intake_id) "/repeat" } {
        (session.render_csrf_field())
        input type="hidden" name="repeats" value=(repetition.last_order_id);
        @if is_repeatable { p { label.inline {
            input type="checkbox" required;
            "The court wants this order to be executed once more, in addition to the earlier one."
        } } }
        .actions {
            a.button.primary href={ "/orders/" (repetition.order.order_id) } { "Open the earlier order" }
            @if is_repeatable { button { "Execute it again" } }
            a.button href={ "/orders/new/" (intake.intake_id) "/edit" } { "Change the order" }
        }
    } }
}

pub async fn show_preview(
    Extension(store): Store,
    session: Session,
    Path(intake_id): Path<String>,
) -> Result<Response> {
    let intake = store.get_intake(&session.officer, &intake_id)?;
    let Some(prepared) = &intake.prepared else { return Ok(super::redirect_to_form(&intake).into_response()) };
    let (preview, kind) = (&prepared.preview, prepared.get_proposal().order.get_kind());
    let overlaps = session.console.intake.find_preview_overlaps(prepared)?;
    let drafts = session.console.intake.list_similar_drafts(prepared)?;
    let repetition = find_published_repetition(&session, prepared)?;
    let content = html! {
        @if let Some(earlier_id) = prepared.get_proposal().details.repeats { (render_repetition_warning(earlier_id)) }
        @if let Some(repetition) = &repetition {
            (render_repetition_notice(&session, repetition))
        } @else if preview.target_count == 0 {
            p.notice.error role="alert" { "The list has no valid " (get_target_noun(kind)) "." }
        } @else if !preview.invalid_rows.is_empty() {
            p.notice.warning role="alert" {
                "The list has " (format_count(preview.invalid_rows.len(), "invalid row"))
                ". Correct the list, or confirm below that the order goes ahead with the valid rows only."
            }
        }
        @if preview.target_count > 0 && !preview.ambiguities.is_empty() { p.notice.warning role="alert" {
            "The list can be read in more than one way. Compare its ambiguous rows with the court's document."
            @if kind == OrderKind::Freeze {
                " A freeze holds an account's whole balance, whatever amount the list names."
                " To block only an amount, " a href="/orders/new?kind=hold" { "enter a hold" } " instead."
            }
        } }
        @if preview.unregistered_count > 0 { p.notice.warning {
            "The freeze includes " (format_count(preview.unregistered_count, "account")) " that no bank has registered."
        } }
        @if !matches!(kind, OrderKind::Unfreeze | OrderKind::FindPerson) { dl.statistics {
            (render_statistic(&format!("Valid {}s", get_target_noun(kind)), group_digits(preview.target_count)))
            @for (label, rows) in list_reports(preview) {
                (render_statistic(&format!("{label} rows"), group_digits(rows.len())))
            }
            (render_statistic("Overlapping orders", group_digits(overlaps.total_count)))
        } }
        (render_proposal(&session, &intake, prepared.get_proposal())?)
        @for (label, rows) in list_reports(preview) {
            @if !rows.is_empty() { (render_reported_rows(&intake, label, rows)) }
        }
        @if overlaps.total_count > 0 { h2 { "Overlap with earlier orders" } (render_overlaps(&session, &overlaps)) }
        @if repetition.is_some() {
            // The earlier order's page has the rows with their outcomes.
        } @else if let Some(summary) = preview.rows.as_ref().filter(|_| preview.target_count > 0) {
            h2 { "Valid rows" }
            (render_summary(&session, summary))
            (render_download_link(&intake, summary.first_rows.len(), preview.target_count))
        } @else if !preview.first_targets.is_empty() {
            (render_valid_rows(&intake, preview))
        }
        @match &repetition {
            Some(repetition) => (render_repetition_choice(&session, &intake, repetition)),
            None => (render_confirmation(&session, &intake, preview, &drafts, overlaps.total_count)),
        }
    };
    Ok(render_page(&session, &format!("Preview: {}", describe_scope(kind, preview.target_count)), html! {}, content)
        .into_response())
}

pub async fn export_reported_rows(
    Extension(store): Store,
    session: Session,
    Path(intake_id): Path<String>,
) -> Result<ExportedFile> {
    let intake = store.get_intake(&session.officer, &intake_id)?;
    let prepared = intake.get_prepared()?;
    let rows = list_reports(&prepared.preview).into_iter().flat_map(|(label, rows)| {
        rows.iter().map(move |row| [label, &row.location, &row.text, &row.cause].map(Cell::from_text).into())
    });
    let rows = rows.chain(
        prepared
            .list_valid_rows()
            .map(|row| ["Valid", &row.location, &row.target.to_string(), ""].map(Cell::from_text).into()),
    );
    let bytes = tokio::task::block_in_place(|| write_csv(&["Class", "Row", "Content", "Cause"], rows))?;
    session.console.audit_log.log_export(&session.officer, "export_reported_rows", "", "")?;
    Ok(ExportedFile {
        name: "reported-rows.csv".into(),
        media_type: "text/csv",
        write_content: Box::new(move |output| Ok(output.write_all(&bytes)?)),
    })
}
