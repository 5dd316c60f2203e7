//! Sign-in and sign-out.

use axum::{
    extract::State,
    http::Uri,
    response::{IntoResponse, Redirect, Response},
    routing::{get, post},
};
use maud::{Markup, html};

use super::{
    Routes,
    components::render_error,
    form::{Fields, Submission, respond_with_form},
    layout::render_public_page,
    resubmission::{KEPT_FORM_FIELD, render_kept_form},
    session::{Cookie, Session},
};
use crate::{
    ConsoleError, Result,
    http::ConsoleState,
    model::SignInRequest,
    service::{Console, officers::TokenKind},
};

const SESSION_LIFETIME_HOURS: u32 = 12;

pub(super) fn create_routes() -> Routes {
    Routes::new().route("/sign-in", get(show_sign_in).post(sign_in)).route("/sign-out", post(sign_out))
}

/// Redirects to the sign-in page, which continues to `destination`.
pub(super) fn redirect_to_sign_in(destination: Option<&Uri>) -> Redirect {
    let mut fields = Fields::default();
    fields.set_text("next", destination.and_then(Uri::path_and_query).map_or("/", |path| path.as_str()));
    Redirect::to(&format!("/sign-in?{}", fields.to_query()))
}

/// Returns `path` if a browser resolves it within this site, and otherwise the start page.
pub(super) fn restrict_destination(path: &str) -> &str {
    let has_plain_characters = path.bytes().all(|byte| byte.is_ascii_graphic() && byte != b'\\');
    if has_plain_characters && path.starts_with('/') && !path.starts_with("//") { path } else { "/" }
}

pub(super) fn render_code_input() -> Markup {
    let hint = "The six digits that your authenticator app shows.";
    html! { (Fields::default().create_input("code", "Code").with_autocomplete("one-time-code").with_hint(hint)) }
}

pub(super) fn render_sign_in(console: &Console, fields: &Fields, error: Option<&ConsoleError>) -> Response {
    let blank = Fields::default();
    let content = html! {
        (render_error(error))
        form method="post" action="/sign-in" {
            input type="hidden" name="next" value=(fields.get_text("next"));
            input type="hidden" name=(KEPT_FORM_FIELD) value=(fields.get_text(KEPT_FORM_FIELD));
            (fields.create_input("username", "Username").with_autocomplete("username"))
            (blank.create_input("password", "Password").with_type("password").with_autocomplete("current-password"))
            (render_code_input())
            button.primary { "Sign in" }
        }
    };
    respond_with_form(render_public_page(console, "Sign in", content), error)
}

async fn show_sign_in(State(console): ConsoleState, uri: Uri) -> Response {
    // A link from another site must not supply a kept form.
    let mut fields = Fields::default();
    fields.set_text("next", Fields::from_query(&uri).get_text("next"));
    render_sign_in(&console, &fields, None)
}

async fn sign_in(State(console): ConsoleState, uri: Uri, fields: Fields) -> Result<Response> {
    let request = SignInRequest {
        username: fields.get_text("username").into(),
        password: fields.get_secret("password"),
        code: fields.get_secret("code"),
    };
    let token = match console.officers.sign_in(&request, TokenKind::Session, SESSION_LIFETIME_HOURS).await {
        Ok(issued) => issued.token,
        Err(error) => return Ok(render_sign_in(&console, &fields, Some(&error))),
    };
    let cookie = Cookie::Session.create_header(&console, Some(&token));
    let officer = console.officers.authenticate_token(TokenKind::Session, &token)?;
    Ok(match render_kept_form(&Session { console, officer, uri, token, is_quick_refresh: false }, &fields)? {
        Some(page) => (cookie, page).into_response(),
        None => (cookie, Redirect::to(restrict_destination(fields.get_text("next")))).into_response(),
    })
}

async fn sign_out(Submission(Session { console, officer, token, .. }, _): Submission) -> Response {
    let cookie = Cookie::Session.create_header(&console, None);
    match console.officers.revoke_token(&officer, &token).await {
        Ok(()) => (cookie, Redirect::to("/sign-in")).into_response(),
        Err(error) => (cookie, render_sign_in(&console, &Fields::default(), Some(&error))).into_response(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn redirects_only_within_site() {
        assert_eq!(restrict_destination("/orders?search=a%20b"), "/orders?search=a%20b");
        for path in ["", "//example.invalid", "/\\example.invalid", "/\t/example.invalid", "https://example.invalid"] {
            assert_eq!(restrict_destination(path), "/");
        }
    }
}
