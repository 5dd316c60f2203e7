//! The form in which a maker enters an order.

use axum::response::Response;
use maud::{Markup, html};
use septet_evidence::holds::MAX_LIST_BYTES;
use septet_ledger::{MAX_DISCLOSURE_TARGETS, MAX_FREEZE_ACCOUNTS, OrderKind};
use septet_table::MAX_FILE_BYTES;

use super::{
    store::{BATCH_KIND, Intake, IntakeStore, UploadedFile},
    ticket::Ticket,
};
use crate::{
    Result,
    model::{MAX_DOCUMENT_BYTES, has_result, has_rows},
    time::get_time_zone_name,
    web::{
        components::{format_count, render_error},
        form::{Fields, respond_with_form},
        holds::inputs::render_row_inputs,
        layout::render_page,
        orders::summary::{get_target_noun, render_case_link, render_pending_lifts},
        session::Session,
    },
};

const BATCH_TITLE: &str = "Enter a signed batch";
const BATCH_EFFECT: &str = "Holds, lifts or seizures that a court's system has signed as one file.";

/// Returns the title and the effect of `kind`.
fn describe_kind(kind: OrderKind) -> (&'static str, &'static str) {
    match kind {
        OrderKind::Reveal => ("Reveal payments", "Decrypts the sender, recipient and amount of each listed payment."),
        OrderKind::Identify => ("Identify account holders", "Decrypts the identity record of each listed account."),
        OrderKind::Freeze => ("Freeze accounts", "Stops the listed accounts from paying. They can still receive."),
        OrderKind::Unfreeze => ("Lift a freeze", "Ends one earlier freeze order."),
        OrderKind::Statement => {
            ("Disclose account statements", "Finds and decrypts the payments of the listed accounts in a period.")
        }
        OrderKind::Balances => {
            ("Disclose balances", "Decrypts the balances of held accounts, to find what their holds have caught.")
        }
        OrderKind::FindPerson => ("Find a person's accounts", "Asks all seven banks for the accounts of one person."),
        OrderKind::Hold => ("Hold amounts", "Stops each listed account from spending an amount."),
        OrderKind::LiftHold => ("Lift holds", "Releases held amounts, wholly or in part."),
        OrderKind::Seize => ("Seize amounts", "Moves held amounts to the court's account."),
    }
}

pub fn render_kind_selection(session: &Session) -> Markup {
    let content = html! {
        p.lead { "What does the court order?" }
        .columns {
            @for kind in [OrderKind::FindPerson, OrderKind::Statement, OrderKind::Reveal, OrderKind::Identify,
                OrderKind::Freeze, OrderKind::Unfreeze, OrderKind::Hold, OrderKind::LiftHold, OrderKind::Seize, OrderKind::Balances] {
                @let (title, effect) = describe_kind(kind);
                a.card.tile href={ @if kind == OrderKind::Unfreeze { "/freezes" } @else { "?kind=" (kind) } } {
                    strong { (title) } small { (effect) }
                }
            }
            a.card.tile href={ "?kind=" (BATCH_KIND) } { strong { (BATCH_TITLE) } small { (BATCH_EFFECT) } }
        }
    };
    render_page(session, "Enter an order", html! {}, content)
}

fn render_file_input(
    name: &str,
    label: &str,
    max_bytes: usize,
    previous_file: Option<&UploadedFile>,
    is_required: bool,
) -> Markup {
    let hint = match previous_file {
        Some(file) => format!("Using {}. Choose a file only to replace it.", file.name),
        None => format!("Up to {} MiB.", max_bytes >> 20),
    };
    let fields = Fields::default();
    let input = fields.create_input(name, label).with_type("file").with_hint(&hint);
    html! { div data-max-bytes=(max_bytes) { (input.with_required(is_required && previous_file.is_none())) } }
}

fn render_case_inputs(intake: &Intake) -> Markup {
    let (fields, time_hint) = (&intake.fields, format!("Time zone: {}.", get_time_zone_name()));
    html! {
        .columns {
            (fields.create_input("court", "Court"))
            (fields.create_input("case_number", "Case number"))
            (fields.create_input("served", "Time of service").with_type("datetime-local").with_hint(&time_hint))
            (fields.create_input("deadline", "Deadline").with_type("datetime-local").with_hint(&time_hint))
            (fields.create_input("legal_basis", "Legal basis").with_hint("The provision that the order cites."))
            (render_file_input("document", "Court's document", MAX_DOCUMENT_BYTES, intake.document.as_ref(), true))
        }
    }
}

fn render_list_input(intake: &Intake, label: &str, max_bytes: usize) -> Markup {
    html! {
        (render_file_input("targets_file", label, max_bytes, intake.targets_file.as_ref(), false))
        @if let Some(file) = &intake.targets_file { p { label.inline {
            input type="checkbox" name="remove_targets_file"; "Remove " (file.name)
        } } }
    }
}

fn render_batch_inputs(intake: &Intake) -> Markup {
    let time_hint = format!("Time zone: {}.", get_time_zone_name());
    html! {
        section.card {
            .columns {
                (render_file_input("document", "Signed batch", MAX_DOCUMENT_BYTES, intake.document.as_ref(), true))
                (intake.fields.create_input("served", "Time of service").with_type("datetime-local").with_hint(&time_hint))
            }
            p.hint { "The file states the court, the legal basis, the deadline and the rows." }
        }
    }
}

fn render_target_inputs(intake: &Intake, kind: OrderKind) -> Markup {
    let fields = &intake.fields;
    let (limit, syntax) = match kind {
        OrderKind::Reveal => (MAX_DISCLOSURE_TARGETS, "References such as P1042-7F3A9C2B"),
        OrderKind::Identify => (MAX_DISCLOSURE_TARGETS, "Account ids or addresses"),
        OrderKind::Statement => (septet_ledger::MAX_STATEMENT_ACCOUNTS, "Account ids or addresses"),
        _ => (MAX_FREEZE_ACCOUNTS, "Account ids or addresses"),
    };
    html! {
        .columns {
            div {
                (render_list_input(intake, "Upload a text, CSV or XLSX file", MAX_FILE_BYTES))
                (fields.create_input("column", "Column (optional)").with_required(false)
                    .with_hint("A heading or letter, if several columns contain targets."))
            }
            .field {
                label for="targets" { "Or paste the list" }
                textarea #targets name="targets" rows="6" spellcheck="false" aria-describedby="targets-hint" {
                    (fields.get_text("targets"))
                }
                p #targets-hint .hint { (syntax) ". Up to " (format_count(limit, get_target_noun(kind))) "." }
            }
        }
        @if kind == OrderKind::Freeze { label.inline {
            input type="checkbox" name="allow_unregistered" checked[fields.is_checked("allow_unregistered")];
            "Also freeze accounts that no bank has registered, instead of reporting them as mistyped"
        } }
    }
}

fn render_period_inputs(fields: &Fields) -> Markup {
    let hint = format!("The whole day is included. Time zone: {}.", get_time_zone_name());
    html! { .columns {
        (fields.create_input("first_day", "First day").with_type("date").with_hint(&hint))
        (fields.create_input("last_day", "Last day").with_type("date").with_hint(&hint))
    } }
}

fn render_person_inputs(fields: &Fields) -> Markup {
    let create_input = |name, label| fields.create_input(name, label).with_required(false).with_autocomplete("off");
    html! {
        .columns {
            (create_input("name", "Name"))
            (create_input("date_of_birth", "Date of birth").with_hint("Such as 1985-03-04, 04.03.1985 or 4 March 1985."))
            (create_input("identity_number", "Identity number"))
        }
        p.hint { "Enter the name with the date of birth, or the identity number. With all three, an account matches by either." }
    }
}

fn render_recipient_inputs(session: &Session, fields: &Fields) -> Markup {
    html! {
        fieldset { legend { "Banks that may read the result" }
            .choices {
                @for bank in session.console.directory.get_committee().get_members() { label.choice {
                    input type="checkbox" name="recipient" value=(bank.bank)
                        checked[fields.has_value("recipient", bank.bank)];
                    (bank.name)
                } }
            }
            p.hint { "Select at least three unless the court has its own key, so that no two banks can withhold it." }
        }
        (fields.create_input("court_key", "Court's key (optional)").with_required(false)
            .with_hint("If the court has given you a key, it receives a package that only it can open."))
    }
}

pub fn render_lifted_freeze(session: &Session, fields: &Fields) -> Result<Markup> {
    let freeze = session.console.queue.get_order(&session.officer, fields.parse_field("targets")?)?.order;
    Ok(html! { (format_count(freeze.target_count, "account")) " frozen in case " (render_case_link(&freeze)) })
}

fn render_order_inputs(session: &Session, intake: &Intake) -> Result<Markup> {
    let (kind, fields) = (intake.get_kind()?, &intake.fields);
    Ok(html! {
        section.card { h2 { "Case" } (render_case_inputs(intake)) }
        @if kind == OrderKind::Unfreeze {
            input type="hidden" name="targets" value=(fields.get_text("targets"));
            @let freeze = session.console.queue.get_order(&session.officer, fields.parse_field("targets")?)?.order;
            section.card {
                h2 { "Freeze to lift" }
                p { (render_lifted_freeze(session, fields)?) }
                (render_pending_lifts(session, &freeze)?)
            }
        } @else if kind == OrderKind::FindPerson {
            section.card { h2 { "Person" } (render_person_inputs(fields)) }
        } @else if has_rows(kind) {
            @let file_input = render_list_input(intake, "Or upload a CSV, XLSX or JSON list", MAX_LIST_BYTES);
            section.card { h2 { "Amount" } (render_row_inputs(fields, kind, &session.console.genesis.currency, file_input)) }
        } @else {
            section.card { h2 { "Targets" } (render_target_inputs(intake, kind)) }
        }
        @if kind == OrderKind::Statement { section.card { h2 { "Period" } (render_period_inputs(fields)) } }
        @if has_result(kind) { section.card { h2 { "Recipients" } (render_recipient_inputs(session, fields)) } }
    })
}

pub fn render_form(session: &Session, store: &IntakeStore, intake: &Intake) -> Result<Response> {
    let ((title, effect), inputs) = if intake.is_batch() {
        ((BATCH_TITLE, BATCH_EFFECT), render_batch_inputs(intake))
    } else {
        (describe_kind(intake.get_kind()?), render_order_inputs(session, intake)?)
    };
    let error = intake.error.as_ref();
    let ticket = Ticket { username: session.officer.username.clone(), form_id: intake.form_id.clone() };
    let content = html! {
        p.lead { (effect) }
        (render_error(error))
        form method="post" action={ "/orders/new?" (store.ticket_key.encode_ticket(&ticket)) } enctype="multipart/form-data" {
            (session.render_csrf_field())
            input type="hidden" name="intake_id" value=(intake.intake_id);
            input type="hidden" name="kind" value=(intake.fields.get_text("kind"));
            (inputs)
            .actions { button.primary { "Preview" } span.hint { "Nothing is sent to other banks yet." } }
        }
    };
    Ok(respond_with_form(render_page(session, title, html! {}, content), error))
}
