//! Cookies, the session and the CSRF token.

use std::sync::Arc;

use axum::{
    extract::FromRequestParts,
    http::{HeaderMap, HeaderName, Uri, header, request::Parts},
};
use maud::{Markup, html};
use septet_crypto::hash_value;
use subtle::ConstantTimeEq as _;

use crate::{
    ConsoleError, Result,
    error::require,
    http::{get_header, requires_https},
    model::Secret,
    service::{
        Console, Officer,
        officers::{TOKEN_BYTES, TokenKind},
    },
};

pub(super) const CSRF_FIELD: &str = "csrf_token";
/// Marks a page's own refresh requests, which must not keep an unattended session alive.
const REFRESH_HEADER: &str = "x-background-refresh";

/// A request of a signed-in officer.
pub(super) struct Session {
    pub console: Arc<Console>,
    pub officer: Officer,
    pub uri: Uri,
    pub token: Secret,
    /// Whether the page's script sent the request to refresh only the live regions that are quick to render.
    pub is_quick_refresh: bool,
}

#[derive(Clone, Copy)]
pub(crate) enum Cookie {
    Session,
    /// The seed of the authenticator key that an invitation's page shows.
    Enrollment,
}

impl Cookie {
    /// The name has the bank's number because cookies ignore ports, and a test network's consoles share one host.
    fn format_name(self, console: &Console) -> String {
        let prefix = if requires_https(console) { "__Host-" } else { "" };
        let purpose = match self {
            Self::Session => "session",
            Self::Enrollment => "enrollment",
        };
        format!("{prefix}septet_{purpose}_{}", console.bank)
    }

    /// Returns the header that sets the cookie to `value`, or deletes it. [`crate::http::add_security_headers`] adds `Secure`.
    pub fn create_header(self, console: &Console, value: Option<&Secret>) -> [(HeaderName, String); 1] {
        let value = value.map_or("; Max-Age=0", Secret::expose);
        let policy = match self {
            Self::Session => "Strict",
            // An invitation is opened from another site, such as the officer's mail.
            Self::Enrollment => "Lax",
        };
        let name = self.format_name(console);
        [(header::SET_COOKIE, format!("{name}={value}; Path=/; HttpOnly; SameSite={policy}"))]
    }

    pub fn read_value(self, console: &Console, headers: &HeaderMap) -> Option<Secret> {
        let prefix = self.format_name(console) + "=";
        let values = headers.get_all(header::COOKIE).into_iter().filter_map(|value| value.to_str().ok());
        let value = values.flat_map(|value| value.split(';')).find_map(|cookie| cookie.trim().strip_prefix(&prefix));
        value.filter(|value| value.len() == 2 * TOKEN_BYTES).map(|value| value.to_owned().into())
    }
}

/// Returns the officer to whom the form with `csrf_token` was shown.
pub(super) fn get_form_author(csrf_token: &str) -> &str {
    csrf_token.rsplit_once(':').map_or("", |(username, _)| username)
}

impl Session {
    pub fn authenticate(console: &Arc<Console>, headers: &HeaderMap, uri: &Uri) -> Result<Self> {
        let token = Cookie::Session.read_value(console, headers).unwrap_or_default();
        let refresh = get_header(headers, REFRESH_HEADER);
        let officer = if refresh.is_some() {
            console.officers.authenticate_token(TokenKind::Session, &token)?
        } else {
            console.officers.extend_session(&token)?
        };
        Ok(Self {
            console: console.clone(),
            officer,
            uri: uri.clone(),
            token,
            is_quick_refresh: refresh == Some("quick"),
        })
    }

    /// The token starts with the username, so that a form names its author after the session has ended.
    fn derive_csrf_token(&self) -> String {
        format!("{}:{}", self.officer.username, hash_value("septet/console/csrf-token/v1", self.token.expose()))
    }

    pub fn render_csrf_field(&self) -> Markup {
        html! { input type="hidden" name=(CSRF_FIELD) value=(self.derive_csrf_token()); }
    }

    pub fn check_csrf_token(&self, token: &str) -> Result<()> {
        let is_valid: bool = self.derive_csrf_token().as_bytes().ct_eq(token.as_bytes()).into();
        require!(is_valid, Forbidden, "the form belongs to another session; reload the page and send it again");
        Ok(())
    }
}

impl FromRequestParts<Arc<Console>> for Session {
    type Rejection = ConsoleError;

    async fn from_request_parts(parts: &mut Parts, console: &Arc<Console>) -> Result<Self> {
        Self::authenticate(console, &parts.headers, &parts.uri)
    }
}
