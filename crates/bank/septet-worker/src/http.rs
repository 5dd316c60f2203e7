//! The wallet API. It keeps no state about clients and logs no request.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc};

use axum::{
    Router,
    body::{Body, Bytes, HttpBody as _},
    extract::FromRequestParts,
    http::{HeaderValue, StatusCode, Uri, header, request::Parts},
    response::Response,
    routing::{MethodRouter, get, post},
};
use futures::StreamExt as _;
use metrics::{Counter, counter};
use septet_api::{
    ApiError, ErrorCode, HEALTHY_BANKS_HEADER, WalletQuery, encode_response,
    endpoint::{self, BINARY_MEDIA_TYPE, JSON_MEDIA_TYPE},
    parse_hold,
    reads::{MAX_REQUEST_BYTES, ReadRequest, Share},
};
use septet_config::BankDirectory;
use septet_crypto::Digest;
use septet_http::{ConnectionHandle, SharedBody};
use septet_ledger::{ProvenOperation, view};
use septet_link::Environment;
use tokio::sync::{Mutex, Semaphore};

use super::Worker;

/// Limits the submissions that await a result, over all connections.
const MAX_OPEN_SUBMISSIONS: usize = 1 << 16;
const INCOMPLETE_BODY_MESSAGE: &str = "the request body is incomplete";
const UNCACHEABLE: &str = "no-store";
const IMMUTABLE: &str = "public, max-age=31536000, immutable";

struct Api<E: Environment> {
    worker: Arc<Worker<E>>,
    submission_permits: Semaphore,
    proving_keys: Mutex<BTreeMap<Digest, Bytes>>,
    error_counters: BTreeMap<ErrorCode, Counter>,
    cancellation_counter: Counter,
}

/// The context of one request.
struct Call<E: Environment> {
    api: Arc<Api<E>>,
    connection: ConnectionHandle,
}

impl<E: Environment> FromRequestParts<Arc<Api<E>>> for Call<E> {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, api: &Arc<Api<E>>) -> Result<Self, Infallible> {
        let connection = parts.extensions.remove().expect("the server gives each request its connection");
        Ok(Self { api: api.clone(), connection })
    }
}

/// Returns the routes of the wallet API of `worker`.
pub fn create_router<E: Environment>(worker: Arc<Worker<E>>, directory: &BankDirectory) -> Router {
    let create_counter =
        |&code: &ErrorCode| (code, counter!("septet_worker_api_errors_total", "code" => code.to_string()));
    let api = Api {
        worker,
        submission_permits: Semaphore::new(MAX_OPEN_SUBMISSIONS),
        proving_keys: Mutex::default(),
        error_counters: ErrorCode::ALL.iter().map(create_counter).collect(),
        cancellation_counter: counter!("septet_worker_api_cancellations_total"),
    };
    let submit_payment =
        async |call: Call<E>, uri: Uri, body: Body| call.finish_response(call.submit_payment(uri, body).await);
    let answer_reads = async |call: Call<E>, body: Body| {
        let response = call.finish_response(call.answer_reads(body).await);
        ([(HEALTHY_BANKS_HEADER, call.api.worker.list_healthy_banks().to_string())], response)
    };
    let wait_for_tag = async |call: Call<E>, uri: Uri| call.finish_response(call.wait_for_tag(uri.path()).await);
    let get_proving_key = async |call: Call<E>, uri: Uri| call.finish_response(call.get_proving_key(uri.path()).await);
    let get_proving_key_part =
        async |call: Call<E>, uri: Uri| call.finish_response(call.get_proving_key_part(uri.path()).await);
    let get_parameters = async |call: Call<E>, uri: Uri| call.finish_response(call.get_parameters(uri.path()).await);
    let get_status = async |call: Call<E>| {
        let response = call.finish_response(call.get_status(BINARY_MEDIA_TYPE, encode_response));
        ([(HEALTHY_BANKS_HEADER, call.api.worker.list_healthy_banks().to_string())], response)
    };
    let get_checkpoint = async |call: Call<E>| {
        call.finish_response(call.get_status(JSON_MEDIA_TYPE, |status| encode_json(&status.certified_checkpoint)))
    };
    let query_routes = [
        create_query_route::<E, view::FindPayment>(UNCACHEABLE),
        create_query_route::<E, view::GetWalletOperation>(UNCACHEABLE),
        create_query_route::<E, view::GetCommitteeChanges>(UNCACHEABLE),
        create_query_route::<E, view::GetDirectory>(UNCACHEABLE),
        create_query_route::<E, view::GetTile>(IMMUTABLE),
        create_query_route::<E, view::GetBucket>(IMMUTABLE),
        create_query_route::<E, view::GetFreezeUpdate>(UNCACHEABLE),
        create_query_route::<E, view::ListFreezeChanges>(UNCACHEABLE),
        create_query_route::<E, view::GetFreezeExcerpt>(UNCACHEABLE),
    ];
    query_routes
        .into_iter()
        .fold(Router::new(), Router::merge)
        .route(endpoint::PAYMENTS.path, post(submit_payment))
        .route(endpoint::READS.path, post(answer_reads))
        .route(endpoint::TAG.path, get(wait_for_tag))
        .route(endpoint::STATUS.path, get(get_status))
        .route(endpoint::PARAMETERS.path, get(get_parameters))
        .route(endpoint::CHECKPOINT.path, get(get_checkpoint))
        .route(endpoint::PROVING_KEY.path, get(get_proving_key))
        .route(endpoint::PROVING_KEY_PART.path, get(get_proving_key_part))
        .route(endpoint::GENESIS.path, create_document_route(&directory.genesis))
        .route(endpoint::OPENAPI.path, create_document_route(&septet_api::generate_openapi_document()))
        .fallback(async |call: Call<E>| call.finish_response(Err(ErrorCode::NotFound.into())))
        .method_not_allowed_fallback(async |call: Call<E>| {
            call.finish_response(Err(ErrorCode::MethodNotAllowed.into()))
        })
        .with_state(Arc::new(api))
}

fn create_query_route<E: Environment, Q: WalletQuery>(cache_control: &'static str) -> Router<Arc<Api<E>>> {
    let handler = move |call: Call<E>, uri: Uri| async move {
        let body = call.answer_query::<Q>(uri.path()).await;
        call.finish_response(body.map(|body| create_response(BINARY_MEDIA_TYPE, cache_control, body)))
    };
    Router::new().route(Q::ENDPOINT.path, get(handler))
}

fn create_document_route<E: Environment>(document: &impl serde::Serialize) -> MethodRouter<Arc<Api<E>>> {
    let body = Bytes::from(encode_json(document));
    get(
        move |call: Call<E>| async move { call.finish_response(Ok(create_response(JSON_MEDIA_TYPE, UNCACHEABLE, body))) },
    )
}

fn encode_json(value: &impl serde::Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("every response type has a JSON form")
}

fn create_response(media_type: &'static str, cache_control: &'static str, body: impl Into<Bytes>) -> Response<Bytes> {
    let mut response = Response::new(body.into());
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(media_type));
    response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static(cache_control));
    response
}

impl<E: Environment> Call<E> {
    fn finish_response(&self, result: Result<Response<Bytes>, ApiError>) -> Response {
        let mut response = result.unwrap_or_else(|error| {
            // A wallet cancels its other requests as soon as it has a result, possibly before their bodies are sent.
            let is_cancelled = error.message == INCOMPLETE_BODY_MESSAGE;
            if is_cancelled { &self.api.cancellation_counter } else { &self.api.error_counters[&error.code] }
                .increment(1);
            let mut response = create_response(JSON_MEDIA_TYPE, UNCACHEABLE, encode_json(&error));
            *response.status_mut() =
                StatusCode::from_u16(error.code.get_status()).expect("every code has a valid status");
            if error.code.is_transient() {
                response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
            }
            response
        });
        // A document or a proving key is shared, so another response with it takes no more memory.
        if !response.body().is_unique() {
            response.extensions_mut().insert(SharedBody);
        }
        response.map(Body::from)
    }

    async fn submit_payment(&self, uri: Uri, body: Body) -> Result<Response<Bytes>, ApiError> {
        let hold = parse_hold(uri.query())?;
        let reservation = self.connection.reserve_bytes(ProvenOperation::MAX_WIRE_SIZE);
        let payment = read_payment(body).await?;
        drop(reservation);
        let _permit = self.api.submission_permits.try_acquire().map_err(|_| ErrorCode::Overloaded)?;
        let certificate = self.api.worker.submit_with_hold(payment, hold).await?;
        Ok(create_response(BINARY_MEDIA_TYPE, UNCACHEABLE, encode_response(&certificate)))
    }

    async fn answer_reads(&self, body: Body) -> Result<Response<Bytes>, ApiError> {
        let size_limit =
            body.size_hint().upper().map_or(MAX_REQUEST_BYTES, |size| MAX_REQUEST_BYTES.min(size as usize));
        let _reservation = self.connection.reserve_bytes(size_limit);
        let bytes = read_body(body, size_limit, ErrorCode::InvalidQuery).await?;
        let request = ReadRequest::from_bytes(&bytes).map_err(|error| ApiError::new(ErrorCode::InvalidQuery, error))?;
        drop(bytes);
        // Decoding has copied the shares to each table that repeats them.
        let _share_reservation = self.connection.reserve_bytes(count_share_bytes(&request).saturating_sub(size_limit));
        let response = self.api.worker.answer_reads(request, |size| self.connection.reserve_bytes(size)).await?;
        Ok(create_response(BINARY_MEDIA_TYPE, UNCACHEABLE, encode_response(&response)))
    }

    async fn wait_for_tag(&self, path: &str) -> Result<Response<Bytes>, ApiError> {
        let operations = self.api.worker.wait_for_tag(endpoint::TAG.parse_parameter(path, "tag")?).await?;
        Ok(create_response(BINARY_MEDIA_TYPE, UNCACHEABLE, encode_response(&operations)))
    }

    /// The worker holds the status, so these requests never reach the validator.
    fn get_status(
        &self,
        media_type: &'static str,
        encode: impl Fn(&view::LedgerStatus) -> Vec<u8>,
    ) -> Result<Response<Bytes>, ApiError> {
        let view = self.api.worker.ledger.get_current_view().ok_or(ErrorCode::Unavailable)?;
        Ok(create_response(media_type, UNCACHEABLE, encode(&view.status)))
    }

    async fn get_parameters(&self, path: &str) -> Result<Response<Bytes>, ApiError> {
        let (worker, hash) = (&self.api.worker, endpoint::PARAMETERS.parse_parameter(path, "hash")?);
        let mut response = worker.ledger.get_last_view().and_then(|view| view.find_parameter_response(&hash));
        if response.is_none() {
            // The wallet's checkpoint can be from a bank that is ahead of this one.
            let view = worker.wait_for_checkpoint(|checkpoint| checkpoint.parameters_hash == hash).await?;
            response = view.find_parameter_response(&hash);
        }
        Ok(create_response(BINARY_MEDIA_TYPE, IMMUTABLE, response.ok_or(ErrorCode::NotFound)?))
    }

    async fn answer_query<Q: WalletQuery>(&self, path: &str) -> Result<Vec<u8>, ApiError> {
        Ok(encode_response(&self.api.worker.answer_query(Q::from_path(path)?).await?))
    }

    async fn get_proving_key(&self, path: &str) -> Result<Response<Bytes>, ApiError> {
        let key = self.load_proving_key(endpoint::PROVING_KEY.parse_parameter(path, "hash")?).await?;
        Ok(create_response(BINARY_MEDIA_TYPE, IMMUTABLE, key))
    }

    async fn get_proving_key_part(&self, path: &str) -> Result<Response<Bytes>, ApiError> {
        const MAX_PART_BYTES: usize = 1 << 20;
        let parse_number = |name| endpoint::PROVING_KEY_PART.parse_parameter::<usize>(path, name);
        let (offset, size) = (parse_number("offset")?, parse_number("size")?.min(MAX_PART_BYTES));
        let key = self.load_proving_key(endpoint::PROVING_KEY_PART.parse_parameter(path, "hash")?).await?;
        let part = &key[offset.min(key.len())..offset.saturating_add(size).min(key.len())];
        Ok(create_response(BINARY_MEDIA_TYPE, IMMUTABLE, encode_response(&(key.len() as u64, part))))
    }

    /// Each file is read once, and all downloads share that copy. An unknown hash never waits for the disk.
    async fn load_proving_key(&self, hash: Digest) -> Result<Bytes, ApiError> {
        let view = self.api.worker.ledger.get_last_view().ok_or(ErrorCode::Unavailable)?;
        if !view.status.parameters.circuits.iter().any(|circuit| circuit.proving_key_hash == hash) {
            return Err(ErrorCode::NotFound.into());
        }
        let mut keys = self.api.proving_keys.lock().await;
        let key = match keys.get(&hash) {
            Some(key) => key.clone(),
            None => self.api.worker.read_proving_key(hash).await.ok_or(ErrorCode::NotFound)?.into(),
        };
        keys.insert(hash, key.clone());
        Ok(key)
    }
}

fn count_share_bytes(request: &ReadRequest) -> usize {
    let count_bytes = |share: &Share| size_of::<Share>() + if let Share::Bits(bits) = share { bits.len() } else { 0 };
    request.tables.iter().flat_map(|read| &read.shares).map(count_bytes).sum()
}

async fn read_payment(body: Body) -> Result<ProvenOperation, ApiError> {
    let bytes = read_body(body, ProvenOperation::MAX_WIRE_SIZE, ErrorCode::MalformedPayment).await?;
    ProvenOperation::from_bytes(&bytes).map_err(|error| ApiError::new(ErrorCode::MalformedPayment, error))
}

/// Copies each frame, because a retained frame of one byte would keep a whole read buffer in memory.
async fn read_body(body: Body, size_limit: usize, incomplete_code: ErrorCode) -> Result<Vec<u8>, ApiError> {
    let (mut frames, mut bytes) = (body.into_data_stream(), Vec::with_capacity(size_limit));
    while let Some(frame) = frames.next().await {
        let frame = frame.map_err(|_| ApiError::new(incomplete_code, INCOMPLETE_BODY_MESSAGE))?;
        if bytes.len() + frame.len() > size_limit {
            return Err(ApiError::new(
                ErrorCode::RequestTooLarge,
                format!("the request body exceeds {size_limit} bytes"),
            ));
        }
        bytes.extend_from_slice(&frame);
    }
    Ok(bytes)
}
