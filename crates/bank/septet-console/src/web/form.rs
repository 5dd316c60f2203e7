//! Submitted form fields, and the inputs that show them again.

use std::{fmt::Display, str::FromStr, sync::Arc};

use axum::{
    extract::{FromRequest, Request},
    http::{StatusCode, Uri},
    response::{IntoResponse, Response},
};
use maud::{Markup, Render, html};

use super::session::{CSRF_FIELD, Session};
use crate::{ConsoleError, ErrorCode, Result, model::Secret, service::Console};

/// The fields of a form or of a query string. A name may repeat.
#[derive(Clone, Default, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(super) struct Fields(pub Vec<(String, String)>);

impl Fields {
    pub fn from_query(uri: &Uri) -> Self {
        Self::parse_query(uri.query().unwrap_or_default())
    }

    pub fn parse_query(query: &str) -> Self {
        Self(serde_urlencoded::from_str(query).unwrap_or_default())
    }

    pub fn to_query(&self) -> String {
        serde_urlencoded::to_string(&self.0).unwrap_or_default()
    }

    pub fn get_all<'a>(&'a self, name: &str) -> impl Iterator<Item = &'a str> {
        self.0.iter().filter(move |(field_name, _)| field_name == name).map(|(_, value)| value.as_str())
    }

    /// Returns the first value of the field, or an empty string.
    pub fn get_text(&self, name: &str) -> &str {
        self.get_all(name).next().unwrap_or_default()
    }

    pub fn get_secret(&self, name: &str) -> Secret {
        self.get_text(name).to_owned().into()
    }

    pub fn has_value(&self, name: &str, value: impl ToString) -> bool {
        self.get_all(name).any(|text| text == value.to_string())
    }

    pub fn is_checked(&self, name: &str) -> bool {
        !self.get_text(name).is_empty()
    }

    pub fn set_text(&mut self, name: &str, value: impl ToString) {
        self.0.retain(|(field_name, _)| field_name != name);
        self.0.push((name.to_owned(), value.to_string()));
    }

    /// Parses every value of the field.
    pub fn parse_all<T: FromStr<Err: Display>, C: FromIterator<T>>(&self, name: &str) -> Result<C> {
        self.get_all(name).map(|text| text.parse().map_err(|error| to_field_error(name, error))).collect()
    }

    pub fn parse_field<T: FromStr<Err: Display>>(&self, name: &str) -> Result<T> {
        self.get_text(name).trim().parse().map_err(|error| to_field_error(name, error))
    }

    /// Returns a required text input that shows the field's value.
    pub fn create_input<'a>(&'a self, name: &'a str, label: &'a str) -> Input<'a> {
        Input {
            name,
            label,
            value: self.get_text(name),
            input_type: "text",
            autocomplete: "off",
            hint: None,
            is_required: true,
        }
    }
}

pub(super) fn to_field_error(name: &str, cause: impl Display) -> ConsoleError {
    ErrorCode::InvalidInput.with_message(format_args!("invalid {}: {cause}", name.replace('_', " ")))
}

impl<S: Send + Sync> FromRequest<S> for Fields {
    type Rejection = ConsoleError;

    async fn from_request(request: Request, state: &S) -> Result<Self> {
        Ok(Self(axum::Form::from_request(request, state).await?.0))
    }
}

/// A form that a signed-in officer has sent with a valid CSRF token.
pub(super) struct Submission(pub Session, pub Fields);

impl FromRequest<Arc<Console>> for Submission {
    type Rejection = ConsoleError;

    async fn from_request(request: Request, console: &Arc<Console>) -> Result<Self> {
        let session = Session::authenticate(console, request.headers(), request.uri())?;
        let fields = Fields::from_request(request, console).await?;
        session.check_csrf_token(fields.get_text(CSRF_FIELD))?;
        Ok(Self(session, fields))
    }
}

/// Responds with a form page, under the status of the error that the page shows.
pub(super) fn respond_with_form(page: Markup, error: Option<&ConsoleError>) -> Response {
    (error.map_or(StatusCode::OK, |error| error.code.to_http_status()), page).into_response()
}

/// A labelled input.
pub(super) struct Input<'a> {
    name: &'a str,
    label: &'a str,
    value: &'a str,
    input_type: &'a str,
    autocomplete: &'a str,
    hint: Option<&'a str>,
    is_required: bool,
}

impl<'a> Input<'a> {
    pub fn with_type(self, input_type: &'a str) -> Self {
        Self { input_type, ..self }
    }

    pub fn with_autocomplete(self, autocomplete: &'a str) -> Self {
        Self { autocomplete, ..self }
    }

    pub fn with_hint(self, hint: &'a str) -> Self {
        Self { hint: Some(hint), ..self }
    }

    pub fn with_required(self, is_required: bool) -> Self {
        Self { is_required, ..self }
    }
}

impl Render for Input<'_> {
    fn render(&self) -> Markup {
        let hint_id = self.hint.map(|_| format!("{}-hint", self.name));
        let value = Some(self.value).filter(|value| !value.is_empty());
        html! {
            .field {
                label for=(self.name) { (self.label) }
                input id=(self.name) name=(self.name) type=(self.input_type) value=[value] required[self.is_required]
                    autocomplete=(self.autocomplete) spellcheck="false" aria-describedby=[&hint_id];
                @if let Some(hint) = self.hint { p.hint id=[&hint_id] { (hint) } }
            }
        }
    }
}
