//! The routes, their authentication and their OpenAPI document.

mod input;
mod sales;
mod transfers;

use std::sync::Arc;

use axum::{
    Json, Router,
    extract::{DefaultBodyLimit, Request, State},
    http::header::AUTHORIZATION,
    middleware::{Next, from_fn_with_state},
    response::Response,
    routing::get,
};
use utoipa::{
    OpenApi,
    openapi::security::{Http, HttpAuthScheme, SecurityScheme},
};

pub use self::input::MAX_WAIT_SECONDS;
use crate::{
    error::{ApiError, ErrorCode, Result},
    model::Status,
    state::Shop,
    token::{TOKEN_FILE_NAME, Token},
};

const MAX_BODY_BYTES: usize = 16 << 10;

type ShopState = State<Arc<Shop>>;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Septet shop API",
        version = "1",
        description = "The local API of `septet wallet serve`. Amounts are in minor units, and times are the ledger's."
    ),
    paths(
        get_status,
        sales::put_request,
        sales::get_request,
        sales::list_payments,
        transfers::put_refund,
        transfers::get_refund,
        transfers::put_withdrawal,
        transfers::get_withdrawal
    ),
    components(schemas(ApiError)),
    security(("token" = []))
)]
struct Document;

fn generate_openapi_document() -> utoipa::openapi::OpenApi {
    let mut document = Document::openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    document
}

pub fn create_router(shop: Arc<Shop>, token: Token) -> Router {
    let refuse_route = async || ErrorCode::NotFound.with_message("there is no such operation; see /v1/openapi.json");
    Router::new()
        .route("/v1/status", get(get_status))
        .route("/v1/requests/{id}", get(sales::get_request).put(sales::put_request))
        .route("/v1/payments", get(sales::list_payments))
        .route("/v1/refunds/{id}", get(transfers::get_refund).put(transfers::put_refund))
        .route("/v1/withdrawals/{id}", get(transfers::get_withdrawal).put(transfers::put_withdrawal))
        .fallback(refuse_route)
        .method_not_allowed_fallback(refuse_route)
        .layer(from_fn_with_state(Arc::new(token), check_token))
        .route("/v1/openapi.json", get(async || Json(generate_openapi_document())))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .with_state(shop)
}

async fn check_token(State(token): State<Arc<Token>>, request: Request, next: Next) -> Result<Response> {
    if !request.headers().get(AUTHORIZATION).is_some_and(|value| token.is_presented(value.as_bytes())) {
        let message = format!("send the content of the file {TOKEN_FILE_NAME} as `Authorization: Bearer TOKEN`");
        return Err(ErrorCode::Unauthenticated.with_message(message));
    }
    Ok(next.run(request).await)
}

/// Returns the balance, the backlog of unmerged notes and the wallet's health.
#[utoipa::path(get, path = "/v1/status", responses((status = 200, description = "Success", body = Status), ApiError))]
async fn get_status(State(shop): ShopState) -> Result<Json<Status>> {
    Ok(Json(shop.read_status().await?))
}

#[cfg(test)]
mod tests {
    #[test]
    fn keeps_openapi_document_current() {
        let committed: serde_json::Value =
            serde_json::from_str(include_str!("../../../../../docs/shop-openapi.json")).unwrap();
        let is_current = committed == serde_json::to_value(super::generate_openapi_document()).unwrap();
        assert!(is_current, "save /v1/openapi.json of `septet wallet serve` as docs/shop-openapi.json");
    }
}
