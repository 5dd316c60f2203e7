//! The routes and their OpenAPI document.

mod access;
mod checkout;
mod input;
mod sales;
mod transfers;

use std::sync::Arc;

use axum::{
    Json, Router,
    extract::{DefaultBodyLimit, State},
    middleware::from_fn_with_state,
    routing::{delete, get, post},
};
use utoipa::{
    OpenApi,
    openapi::security::{Http, HttpAuthScheme, SecurityScheme},
};

pub use self::input::MAX_WAIT_SECONDS;
use crate::{
    error::{ApiError, ErrorCode, Result},
    model::{Event, Status},
    records::events::count_pending_events,
    state::Shop,
};

const MAX_BODY_BYTES: usize = 16 << 10;

type ShopState = State<Arc<Shop>>;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Septet shop API",
        version = "1",
        description = "The API of `septet wallet serve`. Amounts are in minor units, and times are the ledger's. A webhook's body is an `Event`."
    ),
    paths(
        get_status,
        sales::put_request,
        sales::get_request,
        sales::cancel_request,
        sales::list_requests,
        sales::list_payments,
        transfers::put_refund,
        transfers::get_refund,
        transfers::put_withdrawal,
        transfers::get_withdrawal,
        access::create_token,
        access::list_tokens,
        access::revoke_token
    ),
    components(schemas(ApiError, Event)),
    security(("token" = []))
)]
struct Document;

fn generate_openapi_document() -> utoipa::openapi::OpenApi {
    let mut document = Document::openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    document
}

pub fn create_router(shop: Arc<Shop>) -> Router {
    let refuse_route = async || ErrorCode::NotFound.with_message("there is no such operation; see /v1/openapi.json");
    Router::new()
        .route("/v1/status", get(get_status))
        .route("/v1/requests/{id}", get(sales::get_request).put(sales::put_request))
        .route("/v1/requests/{id}/cancel", post(sales::cancel_request))
        .route("/v1/requests", get(sales::list_requests))
        .route("/v1/payments", get(sales::list_payments))
        .route("/v1/refunds/{id}", get(transfers::get_refund).put(transfers::put_refund))
        .route("/v1/withdrawals/{id}", get(transfers::get_withdrawal).put(transfers::put_withdrawal))
        .route("/v1/tokens", get(access::list_tokens).post(access::create_token))
        .route("/v1/tokens/{id}", delete(access::revoke_token))
        .fallback(refuse_route)
        .method_not_allowed_fallback(refuse_route)
        .layer(from_fn_with_state(shop.clone(), access::check_access))
        .merge(checkout::create_router())
        .route("/v1/openapi.json", get(async || Json(generate_openapi_document())))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .with_state(shop)
}

/// Returns the balance, the backlog of unabsorbed notes and the wallet's health.
#[utoipa::path(get, path = "/v1/status", responses((status = 200, description = "Success", body = Status), ApiError))]
async fn get_status(State(shop): ShopState) -> Result<Json<Status>> {
    let pending_event_count = shop.database.run_operation(count_pending_events).await?;
    let status = shop.read_status().await?;
    Ok(Json(Status { pending_event_count, webhook_error: shop.webhooks.error.lock().clone(), ..status }))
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
