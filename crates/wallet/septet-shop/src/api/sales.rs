//! Requests and their payments.

use std::time::Duration;

use axum::{Json, extract::State};
use septet_crypto::Amount;
use septet_wallet::Memo;
use serde::Deserialize;
use tokio::time::Instant;
use utoipa::IntoParams;

use super::{
    ShopState,
    input::{Body, Id, Query, Wait, check_amount, check_range, create_input_error, to_timeout},
};
use crate::{
    error::{ApiError, ErrorCode, Result},
    feed::MAX_ROWS_PER_OPERATION,
    model::{MAX_LIFETIME_SECONDS, NewRequest, PaymentPage, Request, RequestPage, RequestStatus},
    records::{payments, requests},
    state::Shop,
    topics::Topic,
};

/// The longest time for which a call waits until the payments that were stored before it are listed.
const LISTING_TIMEOUT: Duration = Duration::from_secs(15);
/// A call that waits for an open request reads it at this interval once it is due to expire.
const EXPIRY_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PAGE_SIZE: usize = 1000;

/// Issues a payment request. Repeating the call returns the same request.
#[utoipa::path(
    put, path = "/v1/requests/{id}", params(Id), request_body = NewRequest,
    responses((status = 200, description = "Success", body = Request), ApiError)
)]
pub async fn put_request(
    State(shop): ShopState,
    Id { id }: Id,
    Body(terms): Body<NewRequest>,
) -> Result<Json<Request>> {
    check_amount(terms.minor_units)?;
    check_range("expires_in_seconds", terms.expires_in_seconds, 1..=MAX_LIFETIME_SECONDS)?;
    let memo: Memo = terms.memo.parse().map_err(|error| create_input_error(format_args!("invalid memo: {error}")))?;
    let state = shop.clone();
    let insert_request = move |connection: &_| {
        requests::insert_request(connection, &id, &terms, state.get_synced_time_ms(), || {
            let expiry_seconds = state.estimate_ledger_time_ms() / 1000 + terms.expires_in_seconds;
            state.wallet.generate_request(Some(Amount(terms.minor_units)), memo, expiry_seconds)
        })
    };
    shop.database.run_operation(insert_request).await.map(Json)
}

/// Returns a request, and optionally waits until it is paid.
#[utoipa::path(
    get, path = "/v1/requests/{id}", params(Id, Wait),
    responses((status = 200, description = "Success", body = Request), ApiError)
)]
pub async fn get_request(State(shop): ShopState, Id { id }: Id, Query(wait): Query<Wait>) -> Result<Json<Request>> {
    wait_for_request(&shop, &id, to_timeout(wait.wait_seconds)?).await.map(Json)
}

/// Returns the request `id` when it is paid, expired or cancelled, or after `timeout`.
pub async fn wait_for_request(shop: &Shop, id: &str, timeout: Duration) -> Result<Request> {
    let mut subscription = shop.topics.subscribe(Topic::Request(id.to_owned()), timeout);
    loop {
        let (id, time_ms) = (id.to_owned(), shop.get_synced_time_ms());
        let request = shop.database.run_operation(move |connection| requests::load_request(connection, &id, time_ms));
        let request = request.await?;
        let has_ended = request.is_cancelled || matches!(request.status, RequestStatus::Paid | RequestStatus::Expired);
        if has_ended || subscription.has_expired() {
            return Ok(request);
        }
        // No topic announces an expiry, which follows the first search at the banks after that time.
        let expiry_delay = match request.status {
            RequestStatus::Open => {
                Duration::from_millis(request.expiry_time_ms.saturating_sub(shop.estimate_ledger_time_ms()))
            }
            _ => timeout,
        };
        let change = tokio::time::timeout(expiry_delay + EXPIRY_POLL_INTERVAL, subscription.wait_for_change());
        if let Some(paid_request) = change.await.unwrap_or(Ok(None))? {
            return Ok(paid_request);
        }
    }
}

/// Cancels a request that is not paid. A payer that has its URI can still pay it, which is reported like any payment.
#[utoipa::path(
    post, path = "/v1/requests/{id}/cancel", params(Id),
    responses((status = 200, description = "Success", body = Request), ApiError)
)]
pub async fn cancel_request(State(shop): ShopState, Id { id }: Id) -> Result<Json<Request>> {
    let state = shop.clone();
    let cancel = move |connection: &_| {
        let request = requests::cancel_request(connection, &id, state.get_synced_time_ms())?;
        state.topics.announce_change(&Topic::Request(id), None);
        Ok(request)
    };
    shop.database.run_operation(cancel).await.map(Json)
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct RequestQuery {
    /// The id of the last request of the previous page. Without it, the list starts at the first.
    after: Option<String>,
    /// Returns only the requests with this status.
    status: Option<RequestStatus>,
}

/// Returns the next 1,000 requests in the order of their issue. A shorter page is the last.
#[utoipa::path(
    get, path = "/v1/requests", params(RequestQuery),
    responses((status = 200, description = "Success", body = RequestPage), ApiError)
)]
pub async fn list_requests(State(shop): ShopState, Query(query): Query<RequestQuery>) -> Result<Json<RequestPage>> {
    let (mut after, time_ms) = (query.after.filter(|id| !id.is_empty()), shop.get_synced_time_ms());
    let mut page = Vec::new();
    loop {
        // Sales run between the operations of a long scan.
        let scan = move |connection: &_| {
            requests::scan_requests(connection, after.as_deref(), query.status, MAX_ROWS_PER_OPERATION, time_ms)
        };
        let (requests, last_id) = shop.database.run_operation(scan).await?;
        page.extend(requests.into_iter().take(MAX_PAGE_SIZE - page.len()));
        if last_id.is_none() || page.len() == MAX_PAGE_SIZE {
            return Ok(Json(RequestPage { requests: page }));
        }
        after = last_id;
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PaymentQuery {
    /// The reference of the last payment that the caller has processed. Without it, the list starts at the first.
    after: Option<String>,
    /// How long to wait while the list is empty.
    #[serde(default)]
    #[param(maximum = 120)]
    wait_seconds: u64,
}

/// Returns the next 1,000 payments, and optionally waits for one.
#[utoipa::path(
    get, path = "/v1/payments", params(PaymentQuery),
    responses((status = 200, description = "Success", body = PaymentPage), ApiError)
)]
pub async fn list_payments(State(shop): ShopState, Query(query): Query<PaymentQuery>) -> Result<Json<PaymentPage>> {
    let (start, timeout) = (Instant::now(), to_timeout(query.wait_seconds)?);
    let mut subscription = shop.topics.subscribe(Topic::Payments, timeout);
    let mut last_number = None;
    loop {
        let (after, is_complete) = (query.after.clone().filter(|reference| !reference.is_empty()), shop.is_listing());
        let load_page = move |connection: &_| {
            let page = match payments::list_payments(connection, after.as_deref(), MAX_PAGE_SIZE) {
                Err(error) if error.code == ErrorCode::NotFound && !is_complete => None,
                result => result?,
            };
            Ok((page, payments::find_unlisted_range(connection)?))
        };
        let (page, (first_unlisted_number, stored_number)) = shop.database.run_operation(load_page).await?;
        // A caller that has seen a request as paid finds its payment here, although that is listed some seconds later.
        let last_number = *last_number.get_or_insert(stored_number);
        let is_behind = first_unlisted_number.is_some_and(|number| Some(number) <= last_number);
        subscription.deadline = start + if is_behind { timeout.max(LISTING_TIMEOUT) } else { timeout };
        let is_final =
            |count| count == MAX_PAGE_SIZE || count > 0 && (!is_behind || start.elapsed() >= LISTING_TIMEOUT);
        if subscription.has_expired() || page.as_ref().is_some_and(|payments| is_final(payments.len())) {
            let Some(payments) = page else {
                let cause = shop.read_status().await?.describe_delay();
                let message = format!("the shop has yet to look for the payment in `after`: {cause}");
                return Err(ErrorCode::Unavailable.with_message(message));
            };
            return Ok(Json(PaymentPage { payments }));
        }
        if page.is_some_and(|payments| !payments.is_empty()) {
            subscription.deadline = start + LISTING_TIMEOUT;
        }
        subscription.wait_for_change().await?;
    }
}
