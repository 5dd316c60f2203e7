//! The live page of one order, and its target list.

use maud::{Markup, html};
use septet_crypto::{OrderId, QUORUM};
use septet_ledger::OrderKind;

use super::{
    decision::render_decision_card,
    review::{render_overlaps, render_warnings},
    summary::{
        describe_scope, get_awaited_role, get_target_noun, render_case_link, render_excluded_rows,
        render_pending_lifts, render_recipients, render_stale_warning, render_status,
    },
};
use crate::{
    Result,
    http::Path,
    model::{BankParticipation, Decision, OrderDetail, OrderFile, OrderRecord, OrderStatus, ShareStatus, has_rows},
    service::Permission,
    time::{format_time, format_time_with_seconds},
    web::{
        components::{capitalize, format_count, group_digits, render_badge, render_table},
        holds::summary::{describe_effect, render_summary},
        layout::render_page,
        session::Session,
    },
};

pub fn format_file_path(order: &OrderRecord, file: OrderFile) -> String {
    format!("/orders/{}/files/{file}", order.order_id)
}

pub fn render_document_link(order: &OrderRecord) -> Markup {
    match &order.document_name {
        Some(name) => html! { a href=(format_file_path(order, OrderFile::Document)) { (name) } },
        None => html! { "Not received from the other banks yet" },
    }
}

fn describe_status(session: &Session, order: &OrderRecord) -> String {
    let (sequence, time) =
        (order.sequence.unwrap_or(0), order.committed_ms.map(format_time_with_seconds).unwrap_or_default());
    let missing_approvals = format_count(QUORUM.saturating_sub(order.approval_count), "more bank");
    match (order.status, order.kind) {
        (OrderStatus::Draft, _) => "The other banks receive this order when a checker at this bank approves it.".into(),
        (OrderStatus::Pending, _) => {
            format!("The order needs the approval of {missing_approvals}. Until then it has no effect.")
        }
        (OrderStatus::Approved, _) if order.ledger_rejection.is_some() => format!(
            "Five banks have approved, but the order has no effect yet: {}. It is submitted again until {}, unless its \
             proposer withdraws it.",
            order.ledger_rejection.as_deref().unwrap_or_default(),
            format_time(order.approval_deadline_ms)
        ),
        (OrderStatus::Approved, OrderKind::Freeze) => {
            "Five banks have approved. The freeze is being entered in the ledger, which takes up to 3 seconds during \
             a run of other freezes."
                .into()
        }
        (OrderStatus::Approved, OrderKind::Hold) => {
            "Five banks have approved. An urgent hold takes effect within seconds, and a routine one within ten minutes.".into()
        }
        (OrderStatus::Approved, OrderKind::Unfreeze | OrderKind::LiftHold) => {
            "Five banks have approved. The lift is being entered in the ledger, where it waits up to ten minutes for a \
             routine hold of one of its accounts."
                .into()
        }
        (OrderStatus::Approved, _) => "Five banks have approved. The order is being entered in the ledger.".into(),
        (OrderStatus::Collecting, OrderKind::FindPerson) => {
            "The order is in the ledger. The result needs the answers of at least five banks.".into()
        }
        (OrderStatus::Collecting, _) => {
            "The order is in the ledger. Decryption needs valid shares from five banks.".into()
        }
        (OrderStatus::Committed, _) if order.lifted_by.is_some() => {
            format!("The freeze took effect at {time} and has since been lifted.")
        }
        (OrderStatus::Committed, OrderKind::Freeze) => {
            format!(
                "In force since {time}. No bank accepts a payment from these accounts after ledger entry {sequence}."
            )
        }
        (OrderStatus::Committed, OrderKind::Unfreeze) => {
            format!("The freeze was lifted at {time}. Accounts that another freeze covers stay frozen.")
        }
        (OrderStatus::Committed, OrderKind::Balances | OrderKind::Hold | OrderKind::LiftHold | OrderKind::Seize) => {
            describe_effect(order)
        }
        (OrderStatus::Committed, _) if !session.console.banks.is_recipient(order) => {
            "The order is in the ledger. This bank is not a recipient of its result.".into()
        }
        (OrderStatus::Committed, OrderKind::FindPerson) => "The result has the verified answers, and names any bank without one.".into(),
        (OrderStatus::Committed, OrderKind::Reveal | OrderKind::Identify | OrderKind::Statement) => {
            "Every row has been decrypted and verified.".into()
        }
        (OrderStatus::Rejected, _) => format!(
            "{} have rejected the order. A bank can replace its rejection with an approval until {}, and the order \
             still takes effect with the approval of {missing_approvals}.",
            format_count(order.rejection_count, "bank"),
            format_time(order.approval_deadline_ms)
        ),
        (OrderStatus::Withdrawn, _) => {
            format!("The proposer has withdrawn the order: {}", order.withdrawal_reason.as_deref().unwrap_or_default())
        }
        (OrderStatus::Expired, _) => {
            "The approval period ended before five banks approved. Enter the order again.".into()
        }
        (OrderStatus::Failed, _) => {
            format!("The ledger cannot accept the order: {}.", order.ledger_rejection.as_deref().unwrap_or_default())
        }
    }
}

fn has_sent_bad_shares(bank: &BankParticipation) -> bool {
    bank.blame_sequence.is_some() || bank.shares == Some(ShareStatus::Invalid)
}

pub fn render_blames(detail: &OrderDetail) -> Markup {
    html! {
        @for bank in detail.banks.iter().filter(|bank| has_sent_bad_shares(bank)) {
            p.notice.error {
                strong { (bank.blamed_name.as_ref().unwrap_or(&bank.name)) " sent false decryption shares." }
                " They were detected and are not used, so they cannot change the result. "
                @match bank.blame_sequence {
                    Some(sequence) => { "The evidence, signed by that bank, is in ledger entry " (sequence) "." }
                    None => { "The evidence, signed by that bank, is in the evidence bundle. The ledger has not recorded it." }
                }
            }
        }
    }
}

fn render_outcome_links(session: &Session, OrderDetail { order, progress, .. }: &OrderDetail) -> Markup {
    let can_view_result = session.officer.has_permission(Permission::ViewResults);
    let result_page = match order.kind {
        OrderKind::Statement => "statement",
        OrderKind::FindPerson => "accounts",
        _ => "result",
    };
    let has_court_key = order.get_court_key().is_some();
    html! {
        .actions {
            @if can_view_result && progress.as_ref().is_some_and(|progress| progress.decrypted_ms.is_some()) {
                a.button.primary href={ "/orders/" (order.order_id) "/" (result_page) } { "Open the result" }
            }
            @if has_rows(order.kind) {
                a.button.primary href={ "/orders/" (order.order_id) "/outcomes" } { "Open the rows" }
                @if can_view_result { a.button href=(format_file_path(order, OrderFile::Evidence)) { "Evidence bundle" } }
            } @else if order.kind == OrderKind::Balances {
                a.button.primary href={ "/holds?order_id=" (order.order_id) } { "Open the holds" }
            }
            @if can_view_result && has_court_key {
                a.button href=(format_file_path(order, OrderFile::CourtPackage)) { "Download the court's package" }
            }
            a.button href=(format_file_path(order, OrderFile::Certificate)) { "Download the certificate" }
            @if order.status == OrderStatus::Committed {
                a.button href={ "/orders/" (order.order_id) "/report" } { "Report for the court" }
            }
            @if let Some(unfreeze_id) = order.lifted_by {
                a.button href={ "/orders/" (unfreeze_id) } { "Open the order that lifted it" }
            } @else if order.kind == OrderKind::Freeze && session.officer.has_permission(Permission::EnterOrders) {
                a.button href={ "/orders/new?kind=unfreeze&source=" (order.order_id) } { "Lift this freeze" }
            }
        }
    }
}

fn render_status_card(session: &Session, detail: &OrderDetail) -> Markup {
    let order = &detail.order;
    let row_count = detail.progress.as_ref().map_or(0, |progress| progress.row_count);
    html! {
        section.card {
            @if let Some(failure) = detail.progress.as_ref().and_then(|progress| progress.failure.as_ref()) {
                p.notice.error { strong { "The order has no result. " } (capitalize(failure)) "." }
            } @else {
                p.status { (render_status(session, order)) span { (describe_status(session, order)) } }
            }
            @if order.status == OrderStatus::Collecting && matches!(order.kind, OrderKind::Reveal | OrderKind::Identify) { p {
                progress value=(row_count) max=(order.target_count) aria-label="Decrypted rows" {}
                (group_digits(row_count)) " of " (format_count(order.target_count, "row")) " decrypted"
            } }
            @if order.sequence.is_some() { (render_outcome_links(session, detail)) }
            @if get_awaited_role(order) == Some(session.officer.role) {
                p { "Read the document and the targets, then " a href="#decision" { "record your decision" } "." }
            }
        }
        @if let Some(target_error) = &order.target_error {
            p.notice.error { strong { "This bank cannot approve the order. " } (capitalize(target_error)) "." }
        }
        (render_blames(detail))
    }
}

pub fn render_banks(session: &Session, detail: &OrderDetail) -> Markup {
    let order = &detail.order;
    let headings = &["Bank", "Decision", "Decryption shares"]
        [..2 + usize::from(detail.banks.iter().any(|bank| bank.shares.is_some()))];
    let render_bank = |bank: &BankParticipation| {
        html! {
            th scope="row" { (bank.name) @if bank.bank == session.console.bank { small { "This bank" } } }
            td {
                @match bank.decision {
                    Some(Decision::Approved) => (render_badge("success", "Approved")),
                    Some(Decision::Rejected) => (render_badge("error", "Rejected")),
                    None => (render_badge("neutral", "No decision")),
                }
                @if let Some(time_ms) = bank.decided_ms { " " span.hint.nowrap { "by " (format_time(time_ms)) } }
                @if let Some(reason) = &bank.reason { small { (reason) } }
                @if let Some(maker) = order.maker.as_ref().filter(|_| bank.bank == session.console.bank) {
                    small { "Reviewed by " (maker) }
                    @if let Some(checker) = &order.checker { small { "Approved by " (checker) } }
                }
            }
            @if let Some(shares) = bank.shares { td { @match shares {
                ShareStatus::Missing => (render_badge("neutral", "None received")),
                ShareStatus::Partial => (render_badge("information", "Some received")),
                ShareStatus::Valid => (render_badge("success", "Valid")),
                ShareStatus::Invalid => (render_badge("error", "False")),
            } } }
        }
    };
    render_table(headings, html! { @for bank in &detail.banks { tr { (render_bank(bank)) } } })
}

pub fn render_particulars(session: &Session, order: &OrderRecord) -> Markup {
    let lifted_freeze =
        order.lifts.and_then(|order_id| session.console.queue.get_order(&session.officer, order_id).ok());
    html! {
        dl.card.details {
            dt { "Court" } dd { (order.court) }
            dt { "Case number" } dd { (order.case_number) }
            dt { "Legal basis" } dd { (order.legal_basis) }
            dt { "Document" } dd {
                (render_document_link(order))
                @if let Some(batch_key) = order.batch_key {
                    " (" a href=(format_file_path(order, OrderFile::SignedList)) { "its list" } ")"
                    small { "A batch, signed with the key " code { (batch_key) } }
                }
            }
            @if let Some(freeze_id) = order.lifts {
                dt { "Freeze to lift" }
                dd {
                    @if let Some(OrderDetail { order: freeze, .. }) = &lifted_freeze {
                        (render_case_link(freeze))
                        @if let Some((sequence, time_ms)) = freeze.sequence.zip(freeze.committed_ms) {
                            small { "In force from " (format_time_with_seconds(time_ms)) ", ledger entry " (sequence) }
                        }
                    }
                    code { (freeze_id) }
                }
            } @else if order.kind == OrderKind::FindPerson {
                dt { "Person" }
                dd { @if let Some(person) = &order.person { (person) } @else { "Not received from the other banks yet" } }
            } @else {
                dt { "Targets" }
                dd {
                    a href={ "/orders/" (order.order_id) @if has_rows(order.kind) { "/outcomes" } @else { "/targets" } } {
                        (format_count(order.target_count, get_target_noun(order.kind)))
                    }
                    (render_excluded_rows(order))
                }
            }
            @if let Some(period) = order.period { dt { "Period" } dd { (period) } }
            @if let Some(recipients) = &order.recipients {
                dt { "Result for" } dd { (render_recipients(&session.console, recipients, order.committed_ms)) }
            }
            dt { "Proposed by" } dd { (session.console.banks.get_bank_name_at(order.proposer, order.committed_ms)) }
            @if order.document_name.is_some() {
                dt { "Served" } dd { (format_time(order.served_ms)) }
                dt { "Deadline" } dd { (format_time(order.deadline_ms)) }
            }
            @if let Some((sequence, time_ms)) = order.sequence.zip(order.committed_ms) {
                dt { "Committed" } dd { (format_time_with_seconds(time_ms)) small { "Ledger entry " (sequence) } }
            } @else {
                dt { "Approvals count until" } dd { (format_time(order.approval_deadline_ms)) }
            }
            dt { "Order id" } dd { code { (order.order_id) } }
            dt { "Document SHA-256" } dd { code { (order.document_hash) } }
        }
    }
}

pub async fn show_order(session: Session, Path(order_id): Path<OrderId>) -> Result<Markup> {
    let detail = session.console.queue.get_order(&session.officer, order_id)?;
    let order = &detail.order;
    // The review reads every target, so the page refreshes it separately.
    let review = if session.is_quick_refresh {
        None
    } else {
        Some(session.console.queue.review_order(&session.officer, order_id).await?)
    };
    let stale_warning = render_stale_warning(&session).await?;
    let content = html! {
        p.lead { (order.case_number) " · " (order.court) }
        div #status data-live aria-live="polite" {
            (stale_warning) (render_status_card(&session, &detail)) (render_pending_lifts(&session, order)?)
        }
        div #warnings data-live="slow" aria-live="polite" {
            @if let Some(review) = &review { (render_warnings(order, review)) }
        }
        .columns {
            section #particulars data-live { h2 { "Order" } (render_particulars(&session, order)) }
            section #banks data-live { h2 { "Banks" } (render_banks(&session, &detail)) }
        }
        div #rows data-live="slow" {
            @if let Some(summary) = review.as_ref().and_then(|review| review.rows.as_ref()) { section {
                h2 { @if summary.first_rows.len() < order.target_count { "Totals and first rows" } @else { "Rows" } }
                (render_summary(&session, summary))
            } }
        }
        div #overlaps data-live="slow" {
            @if let Some(review) = review.filter(|review| review.overlaps.total_count > 0) {
                section { h2 { "Overlap with other orders" } (render_overlaps(&session, &review.overlaps)) }
            }
        }
        div #decision data-live { (render_decision_card(&session, order)) }
    };
    Ok(render_page(&session, &describe_scope(order.kind, order.target_count), html! {}, content))
}
