//! The results and files of orders.

use axum::Json;
use septet_crypto::OrderId;

use super::{
    Caller, Routes,
    routes::{get, post},
};
use crate::{
    Result,
    http::{Path, Query},
    model::*,
    service::ExportedFile,
};

pub(super) fn create_routes() -> Routes {
    Routes::new()
        .route("/orders/{order_id}/rows", get(get_result_rows))
        .route("/orders/{order_id}/totals", get(get_result_totals))
        .route("/orders/{order_id}/statement", get(get_statement))
        .route("/orders/{order_id}/accounts", get(get_person_accounts))
        .route("/orders/{order_id}/ask-again", post(request_missing_answers))
        .route("/orders/{order_id}/files/{file}", get(export_order_file))
}

async fn get_result_rows(
    caller: Caller,
    Path(order_id): Path<OrderId>,
    Query(query): Query<PageQuery>,
) -> Result<Json<Page<ResultRow>>> {
    let result = caller.console.results.view_result(&caller.officer, order_id, "view_result", &query)?;
    result.search_rows(&query, &caller.console.genesis.currency).map(Json)
}

async fn get_result_totals(
    caller: Caller,
    Path(order_id): Path<OrderId>,
    Query(query): Query<PageQuery>,
) -> Result<Json<Page<CounterpartyTotal>>> {
    let result = caller.console.results.view_result(&caller.officer, order_id, "view_totals", &query)?;
    result.search_totals(&query, &caller.console.genesis.currency).map(Json)
}

async fn get_statement(
    caller: Caller,
    Path(order_id): Path<OrderId>,
    Query(query): Query<PageQuery>,
) -> Result<Json<StatementPage>> {
    let result = caller.console.results.view_statement(&caller.officer, order_id, "view_result", &query)?;
    result.search_rows(&query, &caller.console.genesis.currency).map(Json)
}

async fn get_person_accounts(caller: Caller, Path(order_id): Path<OrderId>) -> Result<Json<PersonResult>> {
    caller.console.results.view_person(&caller.officer, order_id, "view_result").map(Json)
}

async fn request_missing_answers(caller: Caller, Path(order_id): Path<OrderId>) -> Result<Json<PersonResult>> {
    caller.console.results.request_missing_answers(&caller.officer, order_id).await.map(Json)
}

async fn export_order_file(caller: Caller, Path((order_id, file)): Path<(OrderId, OrderFile)>) -> Result<ExportedFile> {
    caller.console.results.export_order_file(&caller.officer, order_id, file).await
}
