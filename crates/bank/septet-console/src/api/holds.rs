//! Signed batches, the rows of hold, lift and seizure orders, and the active holds.

use axum::{Json, extract::DefaultBodyLimit};
use septet_crypto::OrderId;

use super::{
    Caller, OrderBody, Routes,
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
        .route("/batch-previews", post(preview_batch).layer(upload_limit))
        .route("/batches", post(propose_batch).layer(upload_limit))
        .route("/orders/{order_id}/outcomes", get(list_rows))
        .route("/holds", get(list_holds))
}

async fn preview_batch(caller: Caller, OrderBody(batch): OrderBody<BatchRequest>) -> Result<Json<OrderPreview>> {
    let request = batch.into_order_request()?;
    Ok(Json(caller.console.intake.preview_order(&caller.officer, &request).await?.preview))
}

async fn propose_batch(caller: Caller, OrderBody(batch): OrderBody<BatchRequest>) -> Result<Json<OrderRecord>> {
    let request = batch.into_order_request()?;
    let prepared = caller.console.intake.prepare_order(&caller.officer, &request).await?;
    let confirmations =
        ListConfirmations { exclude_invalid_rows: request.exclude_invalid_rows, accept_ambiguities: false };
    caller.console.intake.store_draft(&caller.officer, &prepared, confirmations).map(Json)
}

async fn list_rows(
    caller: Caller,
    Path(order_id): Path<OrderId>,
    Query(query): Query<PageQuery>,
) -> Result<Json<Page<RowResult>>> {
    caller.console.holds.list_rows(&caller.officer, order_id, &query).await.map(Json)
}

async fn list_holds(
    caller: Caller,
    Query(filter): Query<HoldFilter>,
    Query(query): Query<PageQuery>,
) -> Result<Json<Page<HoldState>>> {
    caller.console.holds.list_holds(&caller.officer, filter, &query).await.map(Json)
}
