//! A worker whose wallet API gives false answers.

use super::count_faulty_action;
use anyhow::Result;
use axum::{
    body::{Bytes, to_bytes},
    extract::{MatchedPath, Request, State},
    http::StatusCode,
    middleware::{Next, from_fn_with_state},
};
use parking_lot::Mutex;
use rand::{RngExt, seq::IndexedMutRandom};
use septet_api::{ApiError, ErrorCode};
use septet_config::BankDirectory;
use septet_worker::{WorkerConfig, create_router, run_with_services};
use std::{collections::HashMap, sync::Arc};

const FALSE_ERROR_CODES: [ErrorCode; 4] =
    [ErrorCode::SpentNullifier, ErrorCode::StaleFreezeRoot, ErrorCode::ExpiredAnchor, ErrorCode::InvalidProof];

/// The first successful answer of each route.
type FirstAnswers = Arc<Mutex<HashMap<String, Bytes>>>;

pub(super) fn run_worker(directory: &BankDirectory, worker_index: usize) -> Result<()> {
    let config = WorkerConfig::from_directory(directory, worker_index)?;
    run_with_services(directory, worker_index, config, |_, worker| {
        let layer = from_fn_with_state(FirstAnswers::default(), falsify_answer);
        (create_router(worker.clone(), directory).route_layer(layer), async move { worker.run().await })
    })
}

/// Serves `request`, so that a payment commits, and then reports a rejection, an earlier answer or a corrupted one.
async fn falsify_answer(
    State(first_answers): State<FirstAnswers>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> (StatusCode, Bytes) {
    let response = next.run(request).await;
    let (status, body) = (response.status(), to_bytes(response.into_body(), usize::MAX).await.unwrap_or_default());
    if status != StatusCode::OK {
        return (status, body);
    }
    count_faulty_action();
    let first_answer = first_answers.lock().entry(route.as_str().into()).or_insert_with(|| body.clone()).clone();
    let mut rng = rand::rng();
    match rng.random_range(0..3) {
        0 => (status, first_answer),
        1 => {
            let mut bytes = body.to_vec();
            bytes.choose_mut(&mut rng).into_iter().for_each(|byte| *byte ^= 1);
            (status, bytes.into())
        }
        _ => {
            let error = ApiError::from(FALSE_ERROR_CODES[rng.random_range(0..FALSE_ERROR_CODES.len())]);
            let status = StatusCode::from_u16(error.code.get_status()).expect("every code has a valid status");
            (status, serde_json::to_vec(&error).expect("an error has a JSON form").into())
        }
    }
}
