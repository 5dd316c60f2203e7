//! Reads the order form and its files.

use axum::extract::{FromRequest as _, Multipart, Request};
use septet_escrow::ResultPublicKey;
use septet_ledger::OrderKind;

use super::store::{Intake, IntakeStore, UploadedFile};
use crate::{
    ErrorCode, Result,
    error::require,
    http::check_upload_size,
    model::{BatchRequest, OrderRequest, Period, Person, has_rows},
    time::parse_time,
    web::{
        form::to_field_error,
        holds::inputs::{read_court_account, read_list},
    },
};

const MAX_FIELD_COUNT: usize = 64;

/// Reads a submission of the form. A file input that is left empty keeps the file of the previous submission.
pub async fn read_upload(username: &str, store: &IntakeStore, request: Request) -> Result<Intake> {
    check_upload_size(request.headers())?;
    let (mut multipart, mut intake) = (Multipart::from_request(request, &()).await?, Intake::default());
    while let Some(field) = multipart.next_field().await? {
        require!(intake.fields.0.len() < MAX_FIELD_COUNT, TooLarge, "the form has more than {MAX_FIELD_COUNT} fields");
        let file = match field.name().unwrap_or_default() {
            "document" => &mut intake.document,
            "targets_file" => &mut intake.targets_file,
            name => {
                intake.fields.0.push((name.to_owned(), field.text().await?));
                continue;
            }
        };
        if let Some(name) = field.file_name().filter(|name| !name.is_empty()) {
            *file = Some(UploadedFile { name: name.to_owned(), bytes: field.bytes().await? });
        }
    }
    let previous_id = intake.fields.get_text("intake_id");
    if let Some(previous) = store.find_intake(username, |previous| previous.intake_id == previous_id) {
        let previous_targets =
            previous.targets_file.clone().filter(|_| !intake.fields.is_checked("remove_targets_file"));
        intake.document = intake.document.or_else(|| previous.document.clone());
        intake.targets_file = intake.targets_file.or(previous_targets);
    }
    Ok(intake)
}

/// Ignores white space, because a key that is copied from a document can span lines.
fn parse_court_key(text: &str) -> Result<Option<ResultPublicKey>> {
    let text: String = text.split_whitespace().collect();
    (!text.is_empty()).then(|| text.parse()).transpose().map_err(|_| {
        let length = text.chars().count();
        to_field_error("court_key", format_args!("it has {length} characters, and a key has 64 from 0-9 and a-f"))
    })
}

fn read_targets(intake: &Intake) -> Result<Vec<u8>> {
    let fields = &intake.fields;
    if intake.get_kind()? == OrderKind::FindPerson {
        return Ok(Vec::new());
    }
    if has_rows(intake.get_kind()?) {
        return read_list(fields, intake.targets_file.as_ref().map(|file| &*file.bytes));
    }
    match (&intake.targets_file, fields.get_text("targets").trim()) {
        (None, "") => Err("the order has no targets; upload a file or paste the list".to_owned()),
        (None, _) | (_, "") => Ok(()),
        (Some(file), _) => Err(format!(
            "the order has both the file {} and a pasted list; remove the file and paste the whole list, or clear the \
             pasted list and upload a corrected file",
            file.name
        )),
    }
    .map_err(|message| ErrorCode::InvalidInput.with_message(message))?;
    Ok(intake.targets_file.as_ref().map_or(fields.get_text("targets").as_bytes(), |file| &file.bytes).to_vec())
}

pub fn build_request(intake: &Intake) -> Result<OrderRequest> {
    let fields = &intake.fields;
    let document =
        intake.document.as_ref().ok_or_else(|| ErrorCode::InvalidInput.with_message("upload the court's document"))?;
    if intake.is_batch() {
        let (file_name, batch) = (document.name.clone(), document.bytes.to_vec());
        let served_ms = Some(parse_time(fields.get_text("served"))?);
        return BatchRequest { file_name, batch, served_ms, exclude_invalid_rows: false }.into_order_request();
    }
    let targets = read_targets(intake)?;
    Ok(OrderRequest {
        kind: intake.get_kind()?,
        court: fields.get_text("court").into(),
        case_number: fields.get_text("case_number").into(),
        legal_basis: fields.get_text("legal_basis").into(),
        served_ms: Some(parse_time(fields.get_text("served"))?),
        deadline_ms: parse_time(fields.get_text("deadline"))?,
        approval_deadline_ms: None,
        document_name: document.name.clone(),
        document: document.bytes.to_vec(),
        targets,
        column: Some(fields.get_text("column").trim().to_owned()).filter(|column| !column.is_empty()),
        exclude_invalid_rows: false,
        accept_ambiguities: false,
        allow_unregistered: fields.is_checked("allow_unregistered"),
        period: (intake.get_kind()? == OrderKind::Statement)
            .then(|| Period::from_days(fields.get_text("first_day"), fields.get_text("last_day")))
            .transpose()?,
        person: (intake.get_kind()? == OrderKind::FindPerson).then(|| Person {
            name: fields.get_text("name").into(),
            date_of_birth: fields.get_text("date_of_birth").into(),
            identity_number: fields.get_text("identity_number").into(),
        }),
        recipient_banks: fields.parse_all("recipient")?,
        court_key: parse_court_key(fields.get_text("court_key"))?,
        is_urgent: fields.is_checked("is_urgent"),
        court_account: read_court_account(fields)?,
        repeats: fields.is_checked("repeats").then(|| fields.parse_field("repeats")).transpose()?,
    })
}
