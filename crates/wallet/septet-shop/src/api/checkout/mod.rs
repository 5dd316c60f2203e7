//! The page on which a customer pays one request. Its random id is its only credential, so it shows only that request.

use std::{sync::Arc, time::Duration};

use axum::{
    Json, Router,
    extract::State,
    http::{StatusCode, header},
    middleware::map_response,
    response::{IntoResponse, Response},
    routing::get,
};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use qrcode::{EcLevel, QrCode, render::svg};
use septet_ledger::Currency;
use serde::Serialize;

use super::{ShopState, input::Id, sales::wait_for_request};
use crate::{
    error::{ErrorCode, Result},
    model::{Request, RequestStatus},
    records::requests::find_checkout_request_id,
    state::Shop,
};

/// The longest wait of a status call, and so the delay until an open page shows a partial payment.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

#[derive(Serialize)]
struct CheckoutStatus {
    status: RequestStatus,
    message: String,
    /// Whether the page offers the request for payment.
    is_payable: bool,
}

/// All links are relative, so a reverse proxy can serve `/checkout/` under any prefix.
pub fn create_router() -> Router<Arc<Shop>> {
    let serve_asset = |content_type, content| get(async move || ([(header::CONTENT_TYPE, content_type)], content));
    let add_headers = async |response: Response| {
        let headers = [
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::REFERRER_POLICY, "no-referrer"),
            (header::CACHE_CONTROL, "no-store"),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        ];
        (headers, response)
    };
    Router::new()
        .route("/checkout/checkout.css", serve_asset("text/css", include_str!("checkout.css")))
        .route("/checkout/checkout.js", serve_asset("text/javascript", include_str!("checkout.js")))
        .route("/checkout/{id}", get(show_page))
        .route("/checkout/{id}/status", get(get_status))
        .route_layer(map_response(add_headers))
}

fn describe_status(request: &Request, currency: &Currency) -> CheckoutStatus {
    let message = match request.status {
        RequestStatus::Open => "Waiting for your payment".to_owned(),
        RequestStatus::Paid if request.is_cancelled => {
            "Your payment arrived after this request was cancelled. Please contact the shop.".to_owned()
        }
        RequestStatus::Paid => "Paid. Thank you.".to_owned(),
        RequestStatus::Underpaid => {
            format!(
                "Only {} has arrived. Please contact the shop.",
                currency.format_amount(request.received_minor_units)
            )
        }
        RequestStatus::Expired => "This request has expired.".to_owned(),
        RequestStatus::Cancelled => "The shop has cancelled this request. Do not pay it.".to_owned(),
    };
    CheckoutStatus { status: request.status, message, is_payable: request.status == RequestStatus::Open }
}

fn render_page(content: Markup) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta name="robots" content="noindex";
                title { "Pay with Septet" }
                link rel="stylesheet" href="checkout.css";
            }
            body { main { h1 { "Pay with Septet" } (content) } }
        }
    }
}

fn render_request(request: &Request, currency: &Currency) -> Markup {
    let CheckoutStatus { status, message, is_payable } = describe_status(request, currency);
    let render_code = || {
        let code = QrCode::with_error_correction_level(&request.uri, EcLevel::L).expect("a request fits a QR code");
        let image = code.render::<svg::Color>().build();
        // The image has no text of the request. HTML does not allow the XML declaration that precedes it.
        PreEscaped(image[image.find("<svg").unwrap_or(0)..].to_owned())
    };
    html! {
        p.amount { (currency.format_amount(request.minor_units)) }
        p.memo { bdi { (request.memo) } }
        p #status role="status" data-status=[serde_json::json!(status).as_str()] { (message) }
        @if is_payable {
            section #payment aria-label="Payment request" {
                div role="img" aria-label="QR code of the payment request" { (render_code()) }
                a href=(request.uri) { "Open in your wallet" }
                details { summary { "Show the request as text" } code { (request.uri) } }
            }
        }
        script type="module" src="checkout.js" {}
    }
}

async fn load_request(shop: &Shop, checkout_id: String, timeout: Duration) -> Result<Request> {
    let id = shop.database.run_operation(move |connection| find_checkout_request_id(connection, &checkout_id)).await?;
    let id = id.ok_or_else(|| ErrorCode::NotFound.with_message("there is no such payment request"))?;
    wait_for_request(shop, &id, timeout).await
}

async fn show_page(State(shop): ShopState, Id { id }: Id) -> Response {
    let (status, message) = match load_request(&shop, id, Duration::ZERO).await {
        Ok(request) => {
            return render_page(render_request(&request, &shop.wallet.get_genesis().currency)).into_response();
        }
        Err(error) if error.code == ErrorCode::NotFound => (StatusCode::NOT_FOUND, "There is no such payment request."),
        Err(_) => (StatusCode::SERVICE_UNAVAILABLE, "The shop is unavailable. Please try again."),
    };
    (status, render_page(html! { p #status { (message) } })).into_response()
}

async fn get_status(State(shop): ShopState, Id { id }: Id) -> Result<Json<CheckoutStatus>, StatusCode> {
    let permit = shop.checkout_permits.try_acquire();
    let timeout = if permit.is_ok() { STATUS_TIMEOUT } else { Duration::ZERO };
    match load_request(&shop, id, timeout).await {
        Ok(request) => Ok(Json(describe_status(&request, &shop.wallet.get_genesis().currency))),
        Err(error) => Err(error.into_response().status()),
    }
}
