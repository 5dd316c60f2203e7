//! The pooled connections to one gateway server.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use axum::http::{Request, Response, StatusCode, header::CONTENT_TYPE};
use borsh::BorshDeserialize;
use bytes::Bytes;
use futures::future::join_all;
use septet_api::{
    ClientError, ClientOptions, WalletQuery, decode_response,
    transport::{Connection, Route, create_dialer},
};
use septet_ledger::ScheduledKey;
use septet_oblivious::{
    QuerySender, Refusal,
    message::{MAX_ENCAPSULATED_RESPONSE_BYTES, RESPONSE_SIZES},
    resources, send_bounded_request,
};
use tokio::sync::Semaphore;

/// A server handles the requests of one connection on one thread, and a worker has up to four such threads.
const CONNECTION_COUNT: usize = 4;
/// With this limit and the next, a gateway that withholds its responses cannot take the memory that the others need.
const MAX_REQUESTS_IN_FLIGHT: usize = 16_384;
const MAX_INCOMPLETE_RESPONSE_BYTES: usize = 64 << 20;
/// A response of the smallest size needs no part of that budget, so large reads never displace a payment.
const SMALL_RESPONSE_BYTES: usize = RESPONSE_SIZES[0] + 32;
/// It exceeds a worker's limit for a request, and is below that of a wallet.
pub(crate) const FORWARDING_TIMEOUT: Duration = Duration::from_secs(18);
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_KEY_LIST_BYTES: usize = 4 << 10;

/// Where a gateway server is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct ServerAddress {
    pub url: String,
    pub tls_certificate: Option<String>,
}

pub(crate) struct Upstream {
    pub address: ServerAddress,
    /// An unusable URL or certificate makes only this gateway fail.
    connections: Result<[Connection; CONNECTION_COUNT], ClientError>,
    /// Requests take the connections in turn, so a connection tells the gateway nothing about a client.
    request_count: AtomicUsize,
    request_permits: Semaphore,
    response_byte_permits: Semaphore,
}

impl Upstream {
    pub fn new(address: ServerAddress) -> Self {
        let root_certificates = address.tls_certificate.clone().map(String::into_bytes);
        let options = ClientOptions { allow_direct_connection: true, root_certificates, ..Default::default() };
        let route = create_dialer(None).and_then(|dialer| Route::new(&address.url, &options, dialer)).map(Arc::new);
        Self {
            address,
            connections: route.map(|route| std::array::from_fn(|_| Connection::new(route.clone()))),
            request_count: AtomicUsize::new(0),
            request_permits: Semaphore::new(MAX_REQUESTS_IN_FLIGHT),
            response_byte_permits: Semaphore::new(MAX_INCOMPLETE_RESPONSE_BYTES),
        }
    }

    fn select_connection(&self) -> Result<&Connection, ClientError> {
        let connections = self.connections.as_ref().map_err(Clone::clone)?;
        Ok(&connections[self.request_count.fetch_add(1, Ordering::Relaxed) % CONNECTION_COUNT])
    }

    /// Sends `ciphertext` in a new request that has nothing else from the client.
    pub async fn forward_request(&self, ciphertext: Bytes) -> Result<Response<Bytes>, Refusal> {
        let _permit = self.request_permits.try_acquire().map_err(|_| {
            let message = format!("the gateway has {MAX_REQUESTS_IN_FLIGHT} requests in flight, which is the limit");
            Refusal::new(StatusCode::SERVICE_UNAVAILABLE, "gateway_overloaded", message)
        })?;
        let request = Request::post(resources::GATEWAY_PATH).header(CONTENT_TYPE, resources::REQUEST_MEDIA_TYPE);
        let request = request.body(ciphertext).expect("the path and the header are valid");
        let reserve_body = |size: usize| {
            let permit_count = if size > SMALL_RESPONSE_BYTES { size as u32 } else { 0 };
            let permits = self.response_byte_permits.try_acquire_many(permit_count);
            permits.map_err(|_| ClientError::Transport("too many large responses are incomplete".into()))
        };
        let exchange = async {
            let (connection, max_size) = (self.select_connection()?, MAX_ENCAPSULATED_RESPONSE_BYTES);
            send_bounded_request(connection, request, max_size, FORWARDING_TIMEOUT, reserve_body).await
        };
        exchange.await.map_err(|error| {
            let code =
                if matches!(error, ClientError::Connection(_)) { resources::UNREACHABLE_CODE } else { "gateway_error" };
            Refusal::new(StatusCode::BAD_GATEWAY, code, format!("the gateway fails: {error}"))
        })
    }

    /// Asks for the unverified keys on every connection. That also opens each, and replaces one that has broken silently.
    pub async fn fetch_keys(&self) -> Result<Vec<ScheduledKey>, ClientError> {
        let connections = self.connections.as_ref().map_err(Clone::clone)?;
        let fetch_keys = |connection| fetch_on_connection(connection, resources::GATEWAY_KEYS_PATH, MAX_KEY_LIST_BYTES);
        let results = join_all(connections.iter().map(fetch_keys)).await;
        results.into_iter().reduce(Result::or).expect("there is a connection")
    }
}

impl QuerySender for Upstream {
    async fn send_query<Q: WalletQuery>(&self, query: Q) -> Result<Q::Output, ClientError> {
        fetch_on_connection(self.select_connection()?, &query.to_path(), Q::ENDPOINT.max_response_bytes).await
    }
}

async fn fetch_on_connection<T: BorshDeserialize>(
    connection: &Connection,
    path: &str,
    max_size: usize,
) -> Result<T, ClientError> {
    let request = Request::get(path).body(Bytes::new()).expect("the path is valid");
    let response = send_bounded_request(connection, request, max_size, QUERY_TIMEOUT, |_| Ok(())).await?;
    decode_response(response.status().as_u16(), response.body())
}
