//! The steps in which a maker enters an order: the form, the preview and the draft.

mod form_page;
mod preview_page;
mod store;
mod upload;

use std::{collections::BTreeSet, sync::Arc};

use axum::{
    Extension,
    extract::{DefaultBodyLimit, Request},
    response::{IntoResponse, Redirect, Response},
    routing::{get, post},
};
use septet_crypto::{AccountId, OrderId};
use septet_ledger::OrderKind;

use self::{
    form_page::{render_form, render_kind_selection},
    store::{Intake, IntakeStore, UploadedFile},
};
use super::{
    Routes,
    form::{Fields, Submission},
    session::Session,
};
use crate::{
    Result,
    http::{MAX_UPLOAD_BYTES, Path},
    model::has_result,
    service::Permission,
};

/// A larger selection of a result's accounts enters the form as a file.
const MAX_PASTED_ACCOUNTS: usize = 1000;

type Store = Extension<Arc<IntakeStore>>;

pub(super) fn create_routes() -> Routes {
    Routes::new()
        .route("/orders/new", get(start_intake).post(check_intake).layer(DefaultBodyLimit::max(MAX_UPLOAD_BYTES)))
        .route("/orders/{order_id}/follow-up", post(start_follow_up))
        .route("/orders/new/{intake_id}", get(preview_page::show_preview).post(store_draft))
        .route("/orders/new/{intake_id}/edit", get(edit_intake))
        .route("/orders/new/{intake_id}/rows", get(preview_page::export_reported_rows))
        .layer(Extension(Arc::new(IntakeStore::default())))
}

/// Fills `intake` with the case and the recipients of an earlier order.
fn copy_case(session: &Session, intake: &mut Intake, order_id: OrderId) -> Result<()> {
    let order = session.console.get_order(&session.officer, order_id)?.order;
    intake.fields.set_text("court", order.court);
    intake.fields.set_text("case_number", order.case_number);
    if let Some(recipients) = order.recipients.filter(|_| intake.get_kind().is_ok_and(has_result)) {
        intake.fields.0.extend(recipients.banks.iter().map(|bank| ("recipient".into(), bank.to_string())));
        intake.fields.0.extend(recipients.court_key.map(|key| ("court_key".into(), key.to_string())));
    }
    Ok(())
}

fn format_accounts(accounts: BTreeSet<AccountId>) -> String {
    accounts.iter().map(|account_id| format!("{account_id}\n")).collect()
}

async fn start_intake(session: Session) -> Result<Response> {
    session.officer.check_permission(Permission::EnterOrders)?;
    let (parameters, mut intake) = (Fields::from_query(&session.uri), Intake::default());
    intake.fields.set_text("kind", parameters.get_text("kind"));
    match intake.get_kind() {
        Err(_) => return Ok(render_kind_selection(&session).into_response()),
        Ok(OrderKind::Unfreeze) => {
            copy_case(&session, &mut intake, parameters.parse_field("source")?)?;
            intake.fields.set_text("targets", parameters.get_text("source"));
        }
        Ok(OrderKind::Freeze) if parameters.is_checked("customer") => {
            let account = session.console.get_customer(&session.officer, parameters.parse_field("customer")?)?;
            let accounts = session.console.list_owner_accounts(&session.officer, &account)?;
            intake
                .fields
                .set_text("targets", format_accounts(accounts.iter().map(|account| account.account_id).collect()));
        }
        Ok(OrderKind::Freeze) => {}
        Ok(OrderKind::Reveal | OrderKind::Identify) => intake.fields.set_text("recipient", session.console.bank),
    }
    render_form(&session, &intake, None)
}

/// Starts an order on the selected accounts of a result.
async fn start_follow_up(
    Extension(store): Store,
    Path(order_id): Path<OrderId>,
    Submission(session, fields): Submission,
) -> Result<Redirect> {
    session.officer.check_permission(Permission::EnterOrders)?;
    let mut intake = Intake::default();
    intake.fields.set_text("kind", fields.get_text("kind"));
    copy_case(&session, &mut intake, order_id)?;
    let accounts = super::results::selection::read_selected_accounts(&session, order_id, &fields)?;
    if accounts.len() > MAX_PASTED_ACCOUNTS {
        let name = format!("{} accounts of the result", accounts.len());
        intake.targets_file = Some(UploadedFile { name, bytes: format_accounts(accounts).into() });
    } else {
        intake.fields.set_text("targets", format_accounts(accounts));
    }
    Ok(Redirect::to(&format!("/orders/new/{}/edit", store.insert_intake(&session.officer, intake).intake_id)))
}

async fn check_intake(Extension(store): Store, session: Session, request: Request) -> Result<Response> {
    session.officer.check_permission(Permission::EnterOrders)?;
    let mut intake = upload::read_upload(&session, &store, request).await?;
    let result =
        async { session.console.prepare_order(&session.officer, &upload::build_request(&intake)?).await }.await;
    let error = result.as_ref().err().cloned();
    intake.prepared = result.ok();
    let intake = store.insert_intake(&session.officer, intake);
    match error {
        Some(error) => render_form(&session, &intake, Some(&error)),
        None => Ok(Redirect::to(&format!("/orders/new/{}", intake.intake_id)).into_response()),
    }
}

async fn edit_intake(Extension(store): Store, session: Session, Path(intake_id): Path<String>) -> Result<Response> {
    render_form(&session, &*store.get_intake(&session.officer, &intake_id)?, None)
}

async fn store_draft(
    Extension(store): Store,
    Path(intake_id): Path<String>,
    Submission(session, fields): Submission,
) -> Result<Redirect> {
    let intake = store.get_intake(&session.officer, &intake_id)?;
    let order = session.console.store_draft(
        &session.officer,
        intake.get_prepared()?,
        fields.is_checked("exclude_invalid_rows"),
    )?;
    Ok(Redirect::to(&format!("/orders/{}", order.order_id)))
}
