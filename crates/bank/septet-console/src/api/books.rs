//! Positions, statements, withdrawals and events.

use axum::Json;
use septet_ledger::PaymentReference;

use super::{Caller, Routes, routes::get};
use crate::{
    Result,
    http::{Path, Query},
    model::*,
    service::ExportedFile,
};

pub(super) fn create_routes() -> Routes {
    Routes::new()
        .route("/positions", get(get_positions))
        .route("/daily-statements/{day}/{format}", get(export_daily_statement))
        .route("/withdrawals", get(list_unpaid_withdrawals))
        .route("/withdrawals/{reference}", get(get_withdrawal))
        .route("/payout-file", get(export_payouts))
        .route("/events", get(list_events))
}

async fn get_positions(caller: Caller, Query(moment): Query<MomentQuery>) -> Result<Json<BookReport>> {
    caller.console.books.get_report(&caller.officer, moment).await.map(Json)
}

async fn export_daily_statement(
    caller: Caller,
    Path((day, format)): Path<(Day, StatementFormat)>,
) -> Result<ExportedFile> {
    caller.console.books.export_statement(&caller.officer, day, format).await
}

async fn list_unpaid_withdrawals(
    caller: Caller,
    Query(query): Query<PageQuery>,
) -> Result<Json<Page<WithdrawalRecord>>> {
    caller.console.books.list_unpaid_withdrawals(&caller.officer, &query).await.map(Json)
}

async fn get_withdrawal(caller: Caller, Path(reference): Path<PaymentReference>) -> Result<Json<WithdrawalRecord>> {
    caller.console.books.get_withdrawal(&caller.officer, reference).await.map(Json)
}

async fn export_payouts(caller: Caller, Query(query): Query<PayoutFileQuery>) -> Result<ExportedFile> {
    caller.console.books.export_payouts(&caller.officer, &query).await
}

async fn list_events(caller: Caller, Query(query): Query<EventQuery>) -> Result<Json<EventPage>> {
    caller.console.books.list_events(&caller.officer, query).await.map(Json)
}
