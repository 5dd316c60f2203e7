//! Deposits, payouts, returns and the requests for a checker.

use axum::{Json, extract::DefaultBodyLimit};
use septet_ledger::PaymentReference;

use super::{
    Body, Caller, Routes,
    routes::{get, post},
};
use crate::{
    Result,
    http::{Path, Query},
    model::*,
};

/// Fits the most deposits with the longest references.
const MAX_BATCH_BYTES: usize = 512 * MAX_BATCH_DEPOSITS;

pub(super) fn create_routes() -> Routes {
    Routes::new()
        .route("/deposits", post(make_deposit))
        .route("/deposit-batches", post(make_deposit_batch).layer(DefaultBodyLimit::max(MAX_BATCH_BYTES)))
        .route("/payouts", get(list_payouts).post(pay_out_withdrawal))
        .route("/returns", get(list_returns).post(request_return))
        .route("/open-payouts", get(list_open_payouts))
        .route("/open-payouts/{reference}/complete", post(complete_payout))
        .route("/transfer-requests", get(list_transfer_requests))
        .route("/transfer-requests/{request_number}/deposits", get(list_batch_deposits))
        .route("/transfer-requests/{request_number}/approve", post(approve_transfer))
        .route("/transfer-requests/{request_number}/reject", post(reject_transfer))
}

async fn make_deposit(
    caller: Caller,
    Query(options): Query<DepositOptions>,
    Body(request): Body<DepositRequest>,
) -> Result<Json<DepositRecord>> {
    caller.console.transfers.make_deposit(&caller.officer, &request, options).await.map(Json)
}

async fn make_deposit_batch(caller: Caller, Body(batch): Body<DepositBatch>) -> Result<Json<DepositBatchRecord>> {
    caller.console.transfers.make_deposit_batch(&caller.officer, &batch).await.map(Json)
}

async fn list_batch_deposits(
    caller: Caller,
    Path(request_number): Path<u64>,
    Query(query): Query<PageQuery>,
) -> Result<Json<Page<DepositRequest>>> {
    caller.console.transfers.list_batch_deposits(&caller.officer, request_number, &query).map(Json)
}

async fn list_payouts(caller: Caller, Query(query): Query<PageQuery>) -> Result<Json<Page<Payout>>> {
    caller.console.transfers.list_payouts(&caller.officer, &query).map(Json)
}

async fn pay_out_withdrawal(caller: Caller, Body(request): Body<PayoutRequest>) -> Result<Json<Payout>> {
    caller.console.transfers.pay_out_withdrawal(&caller.officer, &request.claim).await.map(Json)
}

async fn list_returns(caller: Caller, Query(query): Query<PageQuery>) -> Result<Json<Page<ReturnRecord>>> {
    caller.console.transfers.list_returns(&caller.officer, &query).map(Json)
}

async fn request_return(caller: Caller, Body(request): Body<ReturnRequest>) -> Result<Json<TransferRequest>> {
    caller.console.transfers.request_return(&caller.officer, &request).await.map(Json)
}

async fn list_open_payouts(caller: Caller, Query(query): Query<PageQuery>) -> Result<Json<Page<OpenPayout>>> {
    caller.console.transfers.list_open_payouts(&caller.officer, &query).map(Json)
}

async fn complete_payout(
    caller: Caller,
    Path(reference): Path<PaymentReference>,
    Body(request): Body<PayoutCompletion>,
) -> Result<Json<Payout>> {
    caller.console.transfers.complete_payout(&caller.officer, reference, request).await.map(Json)
}

async fn list_transfer_requests(caller: Caller, Query(query): Query<PageQuery>) -> Result<Json<Page<TransferRequest>>> {
    caller.console.transfers.list_transfer_requests(&caller.officer, &query).map(Json)
}

async fn approve_transfer(caller: Caller, Path(request_number): Path<u64>) -> Result<Json<TransferApproval>> {
    caller.console.transfers.approve_transfer(&caller.officer, request_number).await.map(Json)
}

async fn reject_transfer(caller: Caller, Path(request_number): Path<u64>) -> Result<Json<()>> {
    caller.console.transfers.reject_transfer(&caller.officer, request_number).await.map(Json)
}
