//! A worker that works for other banks, and refuses every wallet request as `overloaded`.

use super::count_faulty_action;
use anyhow::Result;
use axum::{
    extract::Request,
    http::StatusCode,
    middleware::{Next, from_fn},
};
use septet_api::{ApiError, ErrorCode};
use septet_config::BankDirectory;
use septet_worker::{WorkerConfig, create_router, run_with_services};

pub(super) fn run_worker(directory: &BankDirectory, worker_index: usize) -> Result<()> {
    let config = WorkerConfig::from_directory(directory, worker_index)?;
    run_with_services(directory, worker_index, config, |_, worker| {
        (create_router(worker.clone(), directory).layer(from_fn(refuse_request)), async move { worker.run().await })
    })
}

async fn refuse_request(request: Request, _: Next) -> (StatusCode, Vec<u8>) {
    count_faulty_action();
    _ = axum::body::to_bytes(request.into_body(), usize::MAX).await;
    let error = ApiError::from(ErrorCode::Overloaded);
    let status = StatusCode::from_u16(error.code.get_status()).expect("every code has a valid status");
    (status, serde_json::to_vec(&error).expect("an error has a JSON form"))
}
