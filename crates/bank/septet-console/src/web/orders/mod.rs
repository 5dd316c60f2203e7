//! The pages of stored orders.

mod approval;
mod decision;
pub(super) mod detail;
mod queue;
pub(super) mod review;
pub(super) mod summary;
pub(super) mod targets;

use axum::routing::{get, post};
use septet_crypto::OrderId;

use super::{Routes, session::Session};
use crate::{Result, http::Path, model::OrderFile, service::ExportedFile};

pub(super) fn create_routes() -> Routes {
    Routes::new()
        .route("/orders", get(queue::show_queue))
        .route("/freezes", get(queue::show_freezes))
        .route("/orders/selection", get(approval::show_selection).post(approval::select_orders))
        .route("/orders/approve", post(approval::approve_orders))
        .route("/orders/{order_id}", get(detail::show_order))
        .route("/orders/{order_id}/targets", get(targets::show_targets))
        .route("/orders/{order_id}/reject", post(decision::reject_order))
        .route("/orders/{order_id}/withdraw", post(decision::withdraw_order))
        .route("/orders/{order_id}/files/{file}", get(download_file))
}

async fn download_file(session: Session, Path((order_id, file)): Path<(OrderId, OrderFile)>) -> Result<ExportedFile> {
    session.console.results.export_order_file(&session.officer, order_id, file).await
}
