//! The steps in which a maker enters an order: the form, the preview and the draft.

mod form_page;
mod preview_page;
mod store;
mod ticket;
mod upload;

use std::{collections::BTreeSet, sync::Arc};

use axum::{
    Extension,
    extract::{DefaultBodyLimit, Request},
    response::{IntoResponse, Redirect, Response},
    routing::{get, post},
};
use septet_crypto::{AccountId, OrderId};
use septet_ledger::{HoldId, OrderKind};

use self::{
    form_page::{render_form, render_kind_selection},
    store::{Intake, IntakeStore, UploadedFile, generate_id},
};
use super::{
    Routes,
    form::{Fields, Submission},
    session::{CSRF_FIELD, Session},
};
use crate::{
    ErrorCode, Result,
    error::require,
    http::{MAX_UPLOAD_BYTES, Path},
    model::{OrderStatus, Repetition, has_result},
    service::{
        Console, Permission,
        intake::{ListConfirmations, PreparedOrder},
    },
};

/// A larger selection of a result's accounts enters the form as a file.
const MAX_PASTED_ACCOUNTS: usize = 1000;

type Store = Extension<Arc<IntakeStore>>;

pub(super) fn create_routes(console: Arc<Console>) -> Routes {
    Routes::new()
        .route("/orders/new", get(start_intake).post(check_intake).layer(DefaultBodyLimit::max(MAX_UPLOAD_BYTES)))
        .route("/orders/{order_id}/follow-up", post(start_follow_up))
        .route("/orders/new/{intake_id}", get(preview_page::show_preview).post(store_draft))
        .route("/orders/new/{intake_id}/edit", get(edit_intake))
        .route("/orders/new/{intake_id}/repeat", post(start_repetition))
        .route("/orders/new/{intake_id}/rows", get(preview_page::export_reported_rows))
        .layer(Extension(Arc::new(IntakeStore::open(console))))
}

/// Fills `intake` with the case and the recipients of an earlier order.
fn copy_case(session: &Session, intake: &mut Intake, order_id: OrderId) -> Result<()> {
    let order = session.console.queue.get_order(&session.officer, order_id)?.order;
    intake.fields.set_text("court", order.court);
    intake.fields.set_text("case_number", order.case_number);
    if let Some(recipients) = order.recipients.filter(|_| intake.get_kind().is_ok_and(has_result)) {
        intake.fields.0.extend(recipients.banks.iter().map(|bank| ("recipient".into(), bank.to_string())));
        intake.fields.0.extend(recipients.court_key.map(|key| ("court_key".into(), key.to_string())));
    }
    Ok(())
}

fn redirect_to_form(intake: &Intake) -> Redirect {
    Redirect::to(&format!("/orders/new/{}/edit", intake.intake_id))
}

fn format_accounts(accounts: BTreeSet<AccountId>) -> String {
    accounts.iter().map(|account_id| format!("{account_id}\n")).collect()
}

/// Shows the latest submission of the form `form_id`, if it has one.
fn render_latest_form(session: &Session, store: &IntakeStore, form_id: &str) -> Option<Result<Response>> {
    let intake = store.find_intake(&session.officer.username, |intake| intake.form_id == form_id)?;
    Some(render_form(session, store, &intake))
}

async fn start_intake(Extension(store): Store, session: Session) -> Result<Response> {
    session.officer.check_permission(Permission::EnterOrders)?;
    let mut parameters = Fields::from_query(&session.uri);
    // The id in the address lets the browser's history return to this form's input.
    if parameters.is_checked("kind") && !parameters.is_checked("form") {
        parameters.set_text("form", generate_id());
        return Ok(Redirect::to(&format!("/orders/new?{}", parameters.to_query())).into_response());
    }
    let mut intake = Intake { form_id: parameters.get_text("form").into(), ..Intake::default() };
    if let Some(response) = render_latest_form(&session, &store, &intake.form_id) {
        return response;
    }
    intake.fields.set_text("kind", parameters.get_text("kind"));
    match intake.get_kind() {
        Err(_) if intake.is_batch() => {}
        Err(_) => return Ok(render_kind_selection(&session).into_response()),
        Ok(OrderKind::Unfreeze) => {
            copy_case(&session, &mut intake, parameters.parse_field("source")?)?;
            intake.fields.set_text("targets", parameters.get_text("source"));
        }
        Ok(OrderKind::Identify) if parameters.is_checked("statement") => {
            let (order_id, query) = (parameters.parse_field("statement")?, Default::default());
            let result = session.console.results.view_statement(&session.officer, order_id, "copy_accounts", &query)?;
            copy_case(&session, &mut intake, order_id)?;
            intake.fields.set_text("targets", format_accounts(result.list_counterparties().collect()));
        }
        Ok(OrderKind::Freeze) if parameters.is_checked("customer") => {
            let account =
                session.console.customers.get_customer(&session.officer, parameters.parse_field("customer")?)?;
            let accounts = session.console.customers.list_owner_accounts(&session.officer, &account)?;
            intake
                .fields
                .set_text("targets", format_accounts(accounts.iter().map(|account| account.account_id).collect()));
        }
        Ok(kind @ (OrderKind::Balances | OrderKind::LiftHold | OrderKind::Seize)) if parameters.is_checked("hold") => {
            copy_case(&session, &mut intake, parameters.parse_field::<HoldId>("hold")?.order_id)?;
            let account_field = if kind == OrderKind::Balances { "targets" } else { "account" };
            intake.fields.set_text(account_field, parameters.get_text("account"));
            intake.fields.set_text("hold", parameters.get_text("hold"));
        }
        Ok(OrderKind::Freeze | OrderKind::Balances | OrderKind::Hold | OrderKind::LiftHold | OrderKind::Seize) => {}
        Ok(OrderKind::Reveal | OrderKind::Identify | OrderKind::Statement | OrderKind::FindPerson) => {
            intake.fields.set_text("recipient", session.console.bank)
        }
    }
    render_form(&session, &store, &intake)
}

/// Starts an order on the selected accounts of a result.
async fn start_follow_up(
    Extension(store): Store,
    Path(order_id): Path<OrderId>,
    Submission(session, fields): Submission,
) -> Result<Redirect> {
    session.officer.check_permission(Permission::EnterOrders)?;
    let mut intake = Intake { form_id: generate_id(), ..Intake::default() };
    intake.fields.set_text("kind", fields.get_text("kind"));
    copy_case(&session, &mut intake, order_id)?;
    let accounts = match session.console.queue.get_order(&session.officer, order_id)?.order.kind {
        OrderKind::FindPerson => super::results::person::read_selected_accounts(&session, order_id, &fields)?,
        _ => super::results::selection::read_selected_accounts(&session, order_id, &fields)?,
    };
    if intake.get_kind()? == OrderKind::Hold {
        intake.fields.set_text("account", Vec::from_iter(accounts.iter().map(AccountId::to_string)).join(", "));
    } else if accounts.len() > MAX_PASTED_ACCOUNTS {
        let name = format!("{} accounts of the result", accounts.len());
        intake.targets_file = Some(UploadedFile { name, bytes: format_accounts(accounts).into() });
    } else {
        intake.fields.set_text("targets", format_accounts(accounts));
    }
    store.insert_intake(&session.officer.username, intake).map(|intake| redirect_to_form(&intake))
}

/// Stores a submission, and redirects to its preview or its error. One with a ticket survives the end of its session.
async fn check_intake(Extension(store): Store, session: Result<Session>, request: Request) -> Result<Redirect> {
    let ticket = store.ticket_key.verify_ticket(&Fields::from_query(request.uri()));
    let username = match &ticket {
        Some(ticket) => ticket.username.clone(),
        None => {
            let officer = &session.as_ref().map_err(Clone::clone)?.officer;
            officer.check_permission(Permission::EnterOrders)?;
            officer.username.clone()
        }
    };
    let mut intake = upload::read_upload(&username, &store, request).await?;
    let session =
        session.and_then(|session| session.check_csrf_token(intake.fields.get_text(CSRF_FIELD)).map(|()| session));
    match session {
        Ok(session) if session.officer.username == username => prepare_intake(&session, &mut intake).await,
        Err(error) if ticket.is_none() => return Err(error),
        _ => {
            let message = "your session had ended; check the order and choose Preview again";
            intake.error = Some(ErrorCode::Conflict.with_message(message));
        }
    }
    intake.form_id = ticket.map_or_else(generate_id, |ticket| ticket.form_id);
    store.insert_intake(&username, intake).map(|intake| redirect_to_preview(&intake))
}

/// Gives `intake` its preview or its error.
async fn prepare_intake(session: &Session, intake: &mut Intake) {
    let request = upload::build_request(intake);
    match async { session.console.intake.prepare_order(&session.officer, &request?).await }.await {
        Ok(prepared) => intake.prepared = Some(prepared),
        Err(error) => intake.error = Some(error),
    }
}

fn redirect_to_preview(intake: &Intake) -> Redirect {
    let suffix = if intake.error.is_some() { "/edit" } else { "" };
    Redirect::to(&format!("/orders/new/{}{suffix}", intake.intake_id))
}

/// Previews the same input as a deliberate repetition. The form has no such field, so sending it again is none.
async fn start_repetition(
    Extension(store): Store,
    Path(intake_id): Path<String>,
    Submission(session, fields): Submission,
) -> Result<Redirect> {
    let earlier = store.get_intake(&session.officer, &intake_id)?;
    let mut intake = Intake {
        form_id: earlier.form_id.clone(),
        fields: Fields(earlier.fields.0.clone()),
        document: earlier.document.clone(),
        targets_file: earlier.targets_file.clone(),
        ..Intake::default()
    };
    intake.fields.set_text("repeats", fields.parse_field::<OrderId>("repeats")?);
    prepare_intake(&session, &mut intake).await;
    store.insert_intake(&session.officer.username, intake).map(|intake| redirect_to_preview(&intake))
}

async fn edit_intake(Extension(store): Store, session: Session, Path(intake_id): Path<String>) -> Result<Response> {
    let intake = store.get_intake(&session.officer, &intake_id)?;
    render_latest_form(&session, &store, &intake.form_id).unwrap_or_else(|| render_form(&session, &store, &intake))
}

/// Returns the order that `prepared` would only enter again, unless that is a draft, which a maker can still replace.
fn find_published_repetition(session: &Session, prepared: &PreparedOrder) -> Result<Option<Repetition>> {
    Ok(session.console.intake.find_repetition(prepared)?.filter(|found| found.order.status != OrderStatus::Draft))
}

/// Checks that the maker means to add `prepared` beside all existing orders, which may have changed since the preview.
fn check_further_order(session: &Session, prepared: &PreparedOrder, fields: &Fields, has_drafts: bool) -> Result<()> {
    if let Ok(draft_id) = fields.parse_field::<OrderId>("earlier_draft") {
        let status = session.console.queue.get_order(&session.officer, draft_id)?.order.status;
        return Err(ErrorCode::Conflict.with_message(format_args!(
            "nothing was stored, because order {draft_id} is no longer a draft: its status is {status}; a checker must \
             withdraw a published order before you send its correction"
        )));
    }
    let overlap_count = session.console.intake.find_preview_overlaps(prepared)?.total_count;
    require!(
        fields.has_value("overlap_count", overlap_count) && (!has_drafts || fields.has_value("earlier_draft", "keep")),
        Conflict,
        "nothing was stored, because an overlapping order has been entered since this preview was shown; go back and \
         reload the preview"
    );
    Ok(())
}

async fn store_draft(
    Extension(store): Store,
    Path(intake_id): Path<String>,
    Submission(session, fields): Submission,
) -> Result<Redirect> {
    let intake = store.get_intake(&session.officer, &intake_id)?;
    let Some(prepared) = &intake.prepared else { return Ok(redirect_to_form(&intake)) };
    // The preview may have been shown before that order existed, and now says what has happened.
    if find_published_repetition(&session, prepared)?
        .is_some_and(|found| found.order.order_id != prepared.get_order_id())
    {
        return Ok(redirect_to_preview(&intake));
    }
    let confirmations = ListConfirmations {
        exclude_invalid_rows: fields.is_checked("exclude_invalid_rows"),
        accept_ambiguities: fields.is_checked("accept_ambiguities"),
    };
    let drafts = session.console.intake.list_similar_drafts(prepared)?;
    let order = match fields.parse_field::<OrderId>("earlier_draft").ok() {
        Some(draft_id)
            if drafts.iter().any(|draft| draft.order_id == draft_id)
                || (drafts.is_empty()
                    && session.console.intake.is_replaced_draft(draft_id, prepared)?
                    && !session.console.intake.is_repeated_order(prepared)?) =>
        {
            session.console.intake.replace_draft(&session.officer, draft_id, prepared, confirmations).await?
        }
        _ => {
            if !session.console.intake.is_repeated_order(prepared)? {
                check_further_order(&session, prepared, &fields, !drafts.is_empty())?;
            }
            session.console.intake.store_draft(&session.officer, prepared, confirmations)?
        }
    };
    Ok(Redirect::to(&format!("/orders/{}", order.order_id)))
}
