//! The officers' web pages. They are rendered on the server, and work without JavaScript except for live updates.

mod audit_log;
mod books;
mod components;
mod customers;
mod deposit_batches;
mod deposits;
mod enrollment;
mod form;
mod health;
mod holds;
mod intake;
mod layout;
mod officers;
mod open_payouts;
mod orders;
mod password;
mod payouts;
mod registration;
mod resubmission;
mod results;
mod returns;
mod session;
mod sign_in;
mod transfers;
mod withdrawals;

use std::sync::Arc;

use axum::{
    Router,
    extract::{Request, State},
    http::{Method, header},
    middleware::{Next, from_fn, from_fn_with_state},
    response::{IntoResponse, Redirect, Response},
    routing::get,
};
use maud::html;

pub(crate) use self::session::Cookie;
use self::{
    components::{capitalize, render_error},
    layout::{list_sections, render_page, render_public_page},
    session::Session,
};
use crate::{
    ConsoleError, ErrorCode, Result,
    error::require,
    http::{ConsoleState, get_header},
    service::Console,
};

type Routes = Router<Arc<Console>>;

const ASSETS: [(&str, &str, &str); 3] = [
    ("/assets/console.css", "text/css", include_str!("assets/console.css")),
    ("/assets/console.js", "text/javascript", include_str!("assets/console.js")),
    ("/assets/icon.svg", "image/svg+xml", include_str!("assets/icon.svg")),
];

pub(crate) fn create_router(console: Arc<Console>) -> Routes {
    let mut router = Router::new().route("/", get(show_first_section));
    for (path, media_type, content) in ASSETS {
        router = router.route(path, get(([(header::CONTENT_TYPE, media_type)], content)));
    }
    router
        .merge(sign_in::create_routes())
        .merge(enrollment::create_routes())
        .merge(password::create_routes())
        .merge(orders::create_routes())
        .merge(intake::create_routes(console.clone()))
        .merge(holds::create_routes())
        .merge(results::create_routes())
        .merge(customers::create_routes())
        .merge(registration::create_routes())
        .merge(payouts::create_routes())
        .merge(open_payouts::create_routes())
        .merge(returns::create_routes())
        .merge(transfers::create_routes())
        .merge(deposit_batches::create_routes())
        .merge(withdrawals::create_routes())
        .merge(books::create_routes())
        .merge(health::create_routes())
        .merge(audit_log::create_routes())
        .merge(officers::create_routes())
        .fallback(async || ErrorCode::NotFound.with_message("there is no page at this address"))
        .method_not_allowed_fallback(async || Redirect::to("/"))
        .layer(from_fn_with_state(console.clone(), resubmission::keep_expired_form))
        .layer(from_fn(refuse_cross_origin_forms))
        .layer(from_fn_with_state(console, render_error_page))
}

/// Explains why a console that has just started does not serve yet.
pub(crate) fn render_startup_page(console: &Console, error: &ConsoleError) -> Response {
    let content = html! { (render_error(Some(error))) a.button href="/" { "Try again" } };
    form::respond_with_form(render_public_page(console, "Starting", content), Some(error))
}

async fn show_first_section(session: Session) -> Redirect {
    Redirect::to(list_sections(&session.officer).next().map_or("/consortium", |(path, _)| path))
}

/// Protects the sign-in form, which has no session and so no CSRF token, and is a second defense for the other forms.
async fn refuse_cross_origin_forms(request: Request, next: Next) -> Result<Response> {
    let is_same_origin = matches!(get_header(request.headers(), "sec-fetch-site"), None | Some("same-origin" | "none"));
    require!(is_same_origin || request.method().is_safe(), Forbidden, "the form was sent from another site");
    Ok(next.run(request).await)
}

/// Replaces the JSON form of an error that a handler returns with a page.
async fn render_error_page(State(console): ConsoleState, request: Request, next: Next) -> Response {
    let (headers, uri, method) = (request.headers().clone(), request.uri().clone(), request.method().clone());
    let mut response = next.run(request).await;
    let Some(error) = response.extensions_mut().remove::<ConsoleError>() else {
        return response;
    };
    if error.code == ErrorCode::Unauthenticated && !uri.path().starts_with("/enroll/") {
        return sign_in::redirect_to_sign_in((method == Method::GET).then_some(&uri)).into_response();
    }
    let title = match error.code {
        ErrorCode::Forbidden => "Not permitted".to_owned(),
        ErrorCode::AlreadyPaidOut => "The payout is already recorded".to_owned(),
        ErrorCode::Internal => "The request may have taken effect".to_owned(),
        ErrorCode::Unavailable => "Temporarily unavailable".to_owned(),
        ErrorCode::NotFound | ErrorCode::TooLarge => capitalize(error.code),
        _ => "The request was not completed".to_owned(),
    };
    let content = html! {
        (render_error(Some(&error)))
        .actions { button type="button" data-back hidden { "Go back" } a.button href="/" { "Go to the start page" } }
    };
    let page = match Session::authenticate(&console, &headers, &uri) {
        Ok(session) => render_page(&session, &title, html! {}, content),
        Err(_) => render_public_page(&console, &title, content),
    };
    (response.status(), page).into_response()
}
