//! The entry of orders, and decisions on them.

use axum::{Json, extract::DefaultBodyLimit};
use septet_crypto::OrderId;

use super::{
    Body, Caller, OrderBody, Routes,
    routes::{get, post},
};
use crate::{
    Result,
    http::{MAX_UPLOAD_BYTES, Path, Query},
    model::*,
    service::intake::ListConfirmations,
};

pub(super) fn create_routes() -> Routes {
    let upload_limit = DefaultBodyLimit::max(MAX_UPLOAD_BYTES);
    Routes::new()
        .route("/order-previews", post(preview_order).layer(upload_limit))
        .route("/orders", get(list_orders).post(propose_order).layer(upload_limit))
        .route("/orders/{order_id}", get(get_order))
        .route("/orders/{order_id}/review", get(review_order))
        .route("/approvals", post(approve_orders))
        .route("/orders/{order_id}/reject", post(reject_order))
        .route("/orders/{order_id}/withdraw", post(withdraw_order))
}

async fn preview_order(caller: Caller, OrderBody(request): OrderBody<OrderRequest>) -> Result<Json<OrderPreview>> {
    Ok(Json(caller.console.intake.preview_order(&caller.officer, &request).await?.preview))
}

async fn propose_order(caller: Caller, OrderBody(request): OrderBody<OrderRequest>) -> Result<Json<OrderRecord>> {
    let prepared = caller.console.intake.prepare_order(&caller.officer, &request).await?;
    let OrderRequest { exclude_invalid_rows, accept_ambiguities, .. } = request;
    let confirmations = ListConfirmations { exclude_invalid_rows, accept_ambiguities };
    caller.console.intake.store_draft(&caller.officer, &prepared, confirmations).map(Json)
}

async fn list_orders(
    caller: Caller,
    Query(filter): Query<OrderFilter>,
    Query(query): Query<PageQuery>,
) -> Result<Json<Page<OrderRecord>>> {
    caller.console.queue.search_orders(&caller.officer, &filter, &query).await.map(Json)
}

async fn get_order(caller: Caller, Path(order_id): Path<OrderId>) -> Result<Json<OrderDetail>> {
    caller.console.queue.get_order(&caller.officer, order_id).map(Json)
}

async fn review_order(caller: Caller, Path(order_id): Path<OrderId>) -> Result<Json<OrderReview>> {
    caller.console.queue.review_order(&caller.officer, order_id).await.map(Json)
}

async fn approve_orders(caller: Caller, Body(request): Body<ApprovalRequest>) -> Result<Json<Vec<ApprovalOutcome>>> {
    caller.console.orders.approve_orders(&caller.officer, &request.order_ids).await.map(Json)
}

async fn reject_order(
    caller: Caller,
    Path(order_id): Path<OrderId>,
    Body(request): Body<ReasonRequest>,
) -> Result<Json<()>> {
    caller.console.orders.reject_order(&caller.officer, order_id, &request.reason).await.map(Json)
}

async fn withdraw_order(
    caller: Caller,
    Path(order_id): Path<OrderId>,
    Body(request): Body<ReasonRequest>,
) -> Result<Json<()>> {
    caller.console.orders.withdraw_order(&caller.officer, order_id, &request.reason).await.map(Json)
}
