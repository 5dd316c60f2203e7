//! A worker that looks healthy to wallets and to other banks, and drops every payment.

use super::count_faulty_action;
use anyhow::Result;
use axum::{
    extract::Request,
    middleware::{Next, from_fn},
    response::Response,
};
use septet_api::endpoint;
use septet_config::BankDirectory;
use septet_worker::{WorkerConfig, create_router, run_with_services};

pub(super) fn run_worker(directory: &BankDirectory, worker_index: usize) -> Result<()> {
    let config = WorkerConfig::from_directory(directory, worker_index)?;
    run_with_services(directory, worker_index, config, |_, worker| {
        (create_router(worker.clone(), directory).layer(from_fn(drop_payment)), async move { worker.run().await })
    })
}

/// Reads a submission, so that it does not block its connection, and never answers it.
async fn drop_payment(request: Request, next: Next) -> Response {
    if request.uri().path() != endpoint::PAYMENTS.path {
        return next.run(request).await;
    }
    count_faulty_action();
    _ = axum::body::to_bytes(request.into_body(), usize::MAX).await;
    std::future::pending().await
}
