//! Keeps a form that was sent after its session had expired, through the sign-in, and offers to send it again.
//!
//! The sign-in page holds the form encrypted for its author, because the next person at the browser can be anybody.

use axum::{
    extract::{FromRequest as _, Request, State},
    http::{Method, header},
    middleware::Next,
    response::Response,
};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine as _};
use maud::{Markup, html};

use super::{
    components::capitalize,
    form::Fields,
    layout::render_page,
    session::{CSRF_FIELD, Session, get_form_author},
    sign_in::{render_sign_in, restrict_destination},
};
use crate::{
    ErrorCode, Result,
    http::{ConsoleState, get_header},
};

/// The field of the sign-in form that holds the kept form's encrypted path and fields.
pub(super) const KEPT_FORM_FIELD: &str = "kept_form";
/// These forms need no session, or have secrets, which no page may repeat.
const EXCLUDED_PATHS: [&str; 4] = ["/sign-in", "/sign-out", "/enroll/", "/password"];

pub(super) async fn keep_expired_form(State(console): ConsoleState, request: Request, next: Next) -> Result<Response> {
    let media_type = get_header(request.headers(), header::CONTENT_TYPE).unwrap_or_default();
    let is_session_form = request.method() == Method::POST
        && media_type.starts_with("application/x-www-form-urlencoded")
        && !EXCLUDED_PATHS.iter().any(|path| request.uri().path().starts_with(path));
    let session = is_session_form.then(|| Session::authenticate(&console, request.headers(), request.uri()));
    if !session.is_some_and(|session| session.is_err_and(|error| error.code == ErrorCode::Unauthenticated)) {
        return Ok(next.run(request).await);
    }
    let path = request.uri().path_and_query().map_or("/", |path| path.as_str()).to_owned();
    let mut fields = Fields::from_request(request, &()).await?;
    let author = get_form_author(fields.get_text(CSRF_FIELD)).to_owned();
    fields.0.retain(|(name, _)| name != CSRF_FIELD);
    let sealed = console.officers.seal_for_officer(&author, &(path, fields))?;
    let mut sign_in_fields = Fields::default();
    sign_in_fields.set_text(KEPT_FORM_FIELD, BASE64_URL_SAFE_NO_PAD.encode(sealed));
    let message = "your session has expired, so the form had no effect; sign in to send it again";
    Ok(render_sign_in(&console, &sign_in_fields, Some(&ErrorCode::Unauthenticated.with_message(message))))
}

/// Shows the form that `sign_in_fields` have kept, if the officer of `session` is its author.
///
/// The officer must send it, because someone else may have filled it at the unattended browser.
pub(super) fn render_kept_form(session: &Session, sign_in_fields: &Fields) -> Result<Option<Markup>> {
    let sealed = BASE64_URL_SAFE_NO_PAD.decode(sign_in_fields.get_text(KEPT_FORM_FIELD)).unwrap_or_default();
    let Some((path, fields)) = session.console.officers.open_for_officer::<(String, Fields)>(&session.officer, &sealed)
    else {
        return Ok(None);
    };
    let path = restrict_destination(&path);
    session.console.audit_log.log_export(&session.officer, "view_kept_form", "", "")?;
    let content = html! {
        p.lead { "Your session had expired when you sent this form, so it had no effect." }
        dl.card.details {
            dt { "Form" } dd { code { (path) } }
            @for (name, value) in &fields.0 { dt { (capitalize(name)) } dd { (value) } }
        }
        form.actions method="post" action=(path) {
            (session.render_csrf_field())
            @for (name, value) in &fields.0 { input type="hidden" name=(name) value=(value); }
            button.primary { "Send again" }
            a.button href="/" { "Discard" }
        }
    };
    Ok(Some(render_page(session, "Send the form again", html! {}, content)))
}
