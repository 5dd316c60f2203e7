//! The operator API, as `docs/operator-api.md` describes it. It takes bearer tokens only, never cookies.

mod audit_log;
mod books;
mod customers;
mod health;
mod holds;
mod officers;
mod openapi;
mod orders;
mod results;
mod routes;
mod transfers;

use std::sync::Arc;

use axum::{
    Json, Router,
    body::Bytes,
    extract::{FromRequest, FromRequestParts, Request},
    http::{HeaderMap, Method, StatusCode, header, request::Parts},
};
use serde::de::DeserializeOwned;

use self::routes::Routes;
use crate::{
    ConsoleError, ErrorCode, Result,
    http::{check_upload_size, get_header},
    model::*,
    service::{Console, Officer, Permission, officers::TokenKind},
};

const PREFIX: &str = "/api/v1";

fn create_routes() -> Routes {
    Routes::new()
        .merge(audit_log::create_routes())
        .merge(books::create_routes())
        .merge(customers::create_routes())
        .merge(health::create_routes())
        .merge(holds::create_routes())
        .merge(officers::create_routes())
        .merge(orders::create_routes())
        .merge(results::create_routes())
        .merge(transfers::create_routes())
}

pub(crate) fn create_router() -> Router<Arc<Console>> {
    let Routes { router, operations } = create_routes();
    let document = Bytes::from(openapi::generate_document(PREFIX, &operations).to_string());
    let routes = router
        .route("/openapi.json", axum::routing::get(([(header::CONTENT_TYPE, "application/json")], document)))
        .fallback(async || ErrorCode::NotFound.with_message("the operator API has no such path"))
        .method_not_allowed_fallback(async |method: Method| {
            let error =
                ErrorCode::InvalidInput.with_message(format_args!("this path does not take the method {method}"));
            (StatusCode::METHOD_NOT_ALLOWED, error)
        });
    Router::new().nest(PREFIX, routes)
}

#[derive(FromRequest)]
#[from_request(via(Json), rejection(ConsoleError))]
struct Body<T>(T);

pub(crate) fn get_bearer_token(headers: &HeaderMap) -> Secret {
    let token = get_header(headers, header::AUTHORIZATION).and_then(|value| value.strip_prefix("Bearer "));
    token.unwrap_or_default().to_owned().into()
}

/// An authenticated request.
struct Caller {
    console: Arc<Console>,
    officer: Officer,
}

impl FromRequestParts<Arc<Console>> for Caller {
    type Rejection = ConsoleError;

    async fn from_request_parts(parts: &mut Parts, console: &Arc<Console>) -> Result<Self> {
        let officer = console.officers.authenticate_token(TokenKind::Api, &get_bearer_token(&parts.headers))?;
        Ok(Self { console: console.clone(), officer })
    }
}

/// A body that can be large, and is therefore read only after the permission and the declared size are checked.
struct OrderBody<T>(T);

impl<T: DeserializeOwned> FromRequest<Arc<Console>> for OrderBody<T> {
    type Rejection = ConsoleError;

    async fn from_request(request: Request, console: &Arc<Console>) -> Result<Self> {
        let (mut parts, body) = request.into_parts();
        Caller::from_request_parts(&mut parts, console).await?.officer.check_permission(Permission::EnterOrders)?;
        check_upload_size(&parts.headers)?;
        Ok(Self(Body::from_request(Request::from_parts(parts, body), &()).await?.0))
    }
}
