//! The page of an invitation, on which an officer sets a password and an authenticator app.

use axum::{
    extract::State,
    http::{HeaderMap, Uri},
    response::{IntoResponse, Redirect, Response},
    routing::get,
};
use maud::{Markup, html};
use qrcode::{Color, QrCode};

use super::{
    Routes,
    components::render_error,
    form::{Fields, respond_with_form},
    layout::render_public_page,
    password::{read_new_password, render_new_password_inputs},
    session::Cookie,
    sign_in::render_code_input,
};
use crate::{
    ConsoleError, Result,
    error::require,
    http::{ConsoleState, Path},
    model::Secret,
    service::{
        Console,
        officers::{TOKEN_BYTES, TokenKind, totp},
    },
};

const QR_MARGIN: usize = 4;

pub(super) fn create_routes() -> Routes {
    Routes::new().route("/enroll/{invitation}", get(show_enrollment).post(enroll_officer))
}

fn render_qr_code(text: &str) -> Result<Markup> {
    let code = QrCode::new(text).map_err(anyhow::Error::from)?;
    let width = code.width();
    let size = width + 2 * QR_MARGIN;
    let dark_modules = code.into_colors().into_iter().enumerate().filter(|&(_, color)| color == Color::Dark);
    let path: String = dark_modules
        .map(|(index, _)| format!("M{} {}h1v1h-1z", QR_MARGIN + index % width, QR_MARGIN + index / width))
        .collect();
    Ok(html! {
        svg.qr-code viewBox={ "0 0 " (size) " " (size) } role="img" aria-label="QR code of the key" { path d=(path) {} }
    })
}

fn render_enrollment_code(console: &Console, enrollment_code: &str) -> Response {
    let content = html! {
        p.notice.success role="status" { "Your enrollment code is " code #enrollment-code { (enrollment_code) } }
        p { "Ask an auditor in person to confirm your account with it. Until then, signing in shows it again." }
        a.button href="/sign-in" { "Continue to sign-in" }
    };
    render_public_page(console, "Confirm your account", content).into_response()
}

/// Shows the form, or the enrollment code to the browser that has sent the form.
fn render_enrollment(
    console: &Console,
    invitation: &Secret,
    totp_secret: &Secret,
    error: Option<&ConsoleError>,
) -> Result<Response> {
    if let Some(enrollment_code) = console.officers.find_enrollment_code(totp_secret)? {
        return Ok(render_enrollment_code(console, &enrollment_code));
    }
    let officer = console.officers.authenticate_token(TokenKind::Invitation, invitation)?;
    let url = totp::format_url(totp_secret, console.banks.get_bank_name(console.bank), &officer.username)?;
    let content = html! {
        (render_error(error))
        p { "Your username is " strong { (officer.username) } " and your role is " strong { (officer.role) } "." }
        form method="post" {
            (render_new_password_inputs())
            p { "Scan this with an authenticator app, or enter the key " code #totp-secret { (totp_secret.expose()) } }
            (render_qr_code(&url)?)
            (render_code_input())
            button.primary { "Set up account" }
        }
    };
    Ok(respond_with_form(render_public_page(console, "Set up your account", content), error))
}

/// The key depends on a cookie, so a reload shows the same key, and the administrator who knows the link sees another.
async fn show_enrollment(
    State(console): ConsoleState,
    Path(invitation): Path<String>,
    headers: HeaderMap,
) -> Result<Response> {
    let invitation = invitation.into();
    let seed = Cookie::Enrollment.read_value(&console, &headers).unwrap_or_else(|| Secret::generate(TOKEN_BYTES));
    let page = render_enrollment(&console, &invitation, &totp::derive_secret(&seed, &invitation), None)?;
    Ok((Cookie::Enrollment.create_header(&console, Some(&seed)), page).into_response())
}

async fn enroll_officer(
    State(console): ConsoleState,
    Path(invitation): Path<String>,
    uri: Uri,
    headers: HeaderMap,
    fields: Fields,
) -> Result<Response> {
    let invitation = invitation.into();
    let seed = Cookie::Enrollment.read_value(&console, &headers);
    require!(seed.is_some(), InvalidInput, "the browser sent no cookie; allow cookies, and open the link again");
    let totp_secret = totp::derive_secret(&seed.unwrap_or_default(), &invitation);
    let result = read_new_password(&fields).and_then(|password| {
        console.officers.enroll_officer(&invitation, &password, &totp_secret, &fields.get_secret("code"))
    });
    match result {
        Ok(()) => Ok(Redirect::to(uri.path()).into_response()),
        Err(error) => render_enrollment(&console, &invitation, &totp_secret, Some(&error)),
    }
}
