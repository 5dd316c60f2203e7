//! Requests and their payments.

use std::time::Duration;

use axum::{Json, extract::State};
use septet_first_circuit::Memo;
use serde::Deserialize;
use utoipa::IntoParams;

use super::{
    ShopState,
    input::{Body, Id, Query, Wait, check_amount, check_range, create_input_error, to_timeout},
};
use crate::{
    error::{ApiError, ErrorCode, Result},
    model::{MAX_LIFETIME_SECONDS, NewRequest, PaymentPage, Request, RequestStatus},
    records::{payments, requests},
    state::Topic,
};

/// How long a new request waits for an empty pool to be refilled. On a busy ledger, the random delays of the sync and
/// the payments that precede a refill can add up to 30 s.
const POOL_TIMEOUT: Duration = Duration::from_secs(45);
const MAX_PAGE_SIZE: u32 = 1000;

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
    let insert_request = || {
        let input = (shop.clone(), id.clone(), terms.clone(), memo.clone());
        shop.database.run_operation(move |connection| {
            let (shop, id, terms, memo) = input;
            let request = requests::insert_request(connection, &id, &terms, shop.get_synced_time_ms(), || {
                let time_ms = shop.estimate_ledger_time_ms()?;
                let mut pool = shop.pool.lock();
                if pool.count_missing_requests(time_ms / 1000) > 0 {
                    shop.spender_signal.notify_one();
                }
                pool.issue_request(&terms, memo, time_ms)
            })?;
            request.map(|request| shop.committed_refunds.lock().complete_sum(connection, request, None)).transpose()
        })
    };
    let request = shop.wait_for_value(Topic::Pool, POOL_TIMEOUT, insert_request, Option::is_some).await?;
    request.map(Json).ok_or_else(|| {
        let cause = shop.get_status().describe_delay();
        ErrorCode::Unavailable.with_message(format_args!("no request is reserved: {cause}"))
    })
}

/// Returns a request, and optionally waits until it is paid.
#[utoipa::path(
    get, path = "/v1/requests/{id}", params(Id, Wait),
    responses((status = 200, description = "Success", body = Request), ApiError)
)]
pub async fn get_request(State(shop): ShopState, Id { id }: Id, Query(wait): Query<Wait>) -> Result<Json<Request>> {
    let load_request = || {
        let (state, id) = (shop.clone(), id.clone());
        let time_ms = shop.get_synced_time_ms();
        shop.database.run_operation(move |connection| {
            let request = requests::load_request(connection, &id, time_ms)?;
            state.committed_refunds.lock().complete_sum(connection, request, None)
        })
    };
    let is_final = |request: &Request| matches!(request.status, RequestStatus::Paid | RequestStatus::Expired);
    shop.wait_for_value(Topic::Request(id.clone()), to_timeout(wait.wait_seconds)?, load_request, is_final)
        .await
        .map(Json)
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
    let load_page = || {
        let after = query.after.clone().filter(|reference| !reference.is_empty());
        let start_delay = (shop.get_synced_time_ms() == 0).then(|| shop.get_status().describe_delay());
        shop.database.run_operation(move |connection| {
            match (payments::list_payments(connection, after.as_deref(), MAX_PAGE_SIZE), start_delay) {
                (Err(error), Some(cause)) if error.code == ErrorCode::NotFound => Err(ErrorCode::Unavailable
                    .with_message(format_args!("the shop has yet to look for the payment in `after`: {cause}"))),
                (result, _) => result,
            }
        })
    };
    let timeout = to_timeout(query.wait_seconds)?;
    let payments = shop.wait_for_value(Topic::Payments, timeout, load_page, |payments| !payments.is_empty()).await?;
    Ok(Json(PaymentPage { payments }))
}
