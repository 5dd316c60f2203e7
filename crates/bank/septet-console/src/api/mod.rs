//! The operator API, as `docs/operator-api.md` describes it. It takes bearer tokens only, never cookies.

mod audit_log;
mod customers;
mod health;
mod holds;
mod officers;
mod orders;
mod results;
mod transfers;

use std::sync::Arc;

use axum::{
    Json, Router,
    extract::{FromRequest, FromRequestParts, Request},
    http::{HeaderMap, Method, StatusCode, header, request::Parts},
};
use serde::de::DeserializeOwned;

use crate::{
    ConsoleError, ErrorCode, Result,
    http::{check_upload_size, get_header},
    model::*,
    service::{Console, Officer, Permission, officers::TokenKind},
};

type Routes = Router<Arc<Console>>;

pub(crate) fn create_router() -> Routes {
    let routes = Router::new()
        .merge(audit_log::create_routes())
        .merge(customers::create_routes())
        .merge(health::create_routes())
        .merge(holds::create_routes())
        .merge(officers::create_routes())
        .merge(orders::create_routes())
        .merge(results::create_routes())
        .merge(transfers::create_routes())
        .fallback(async || ErrorCode::NotFound.with_message("the operator API has no such path"))
        .method_not_allowed_fallback(async |method: Method| {
            let error =
                ErrorCode::InvalidInput.with_message(format_args!("this path does not take the method {method}"));
            (StatusCode::METHOD_NOT_ALLOWED, error)
        });
    Router::new().nest("/api/v1", routes)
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

impl Caller {
    /// Checks the permission and the declared size before it reads the body, which can be large.
    async fn read_order_request<T: DeserializeOwned>(&self, request: Request) -> Result<T> {
        self.officer.check_permission(Permission::EnterOrders)?;
        check_upload_size(request.headers())?;
        Ok(Body::from_request(request, &()).await?.0)
    }
}
