//! One attempt through one relay: the gateway's key, the encapsulation and the exchange.

use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
    time::Duration,
};

use axum::{
    body::Body,
    http::{Request, Response, StatusCode, header::CONTENT_TYPE},
};
use bytes::Bytes;
use futures::TryStreamExt as _;
use parking_lot::Mutex;
use septet_api::{
    ClientError, ClientOptions, MIN_PROGRESS_BYTES, compute_upload_time, decode_response,
    transport::{Connection, Dialer, Route},
};
use septet_ledger::{GatewayId, RelayEntry, ScheduledKey};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

use crate::{
    Destination, DiscoveryDocument, ObliviousClient, ObliviousError, Traffic, encapsulate_request,
    exchange::{create_timeout_error, to_absolute_request},
    get_time_ms,
    message::MAX_ENCAPSULATED_RESPONSE_BYTES,
    pacing::Pacer,
    resources,
};

/// Covers the largest directory, the keys of all its gateways, and hundreds of committee changes.
const MAX_DOCUMENT_BYTES: usize = 4 << 20;
const MAX_REFUSAL_CHARACTERS: usize = 200;
/// A relay's document is fetched at most this often, since a gateway that is down has no key in any of them.
const MIN_DOCUMENT_INTERVAL: Duration = Duration::from_secs(1);
/// The handshakes may take this part of [`RelayOptions::timeout`](crate::RelayOptions::timeout).
const CONNECTION_TIMEOUT_DIVISOR: u32 = 4;
/// The default limit of a relay for one address. Further requests would queue in the connection, behind their own retries.
const MAX_REQUESTS_IN_FLIGHT: usize = 512;
/// A further request waits for this part of the timeout, before it is encrypted, and then fails.
const QUEUE_TIMEOUT_DIVISOR: u32 = 8;

pub(crate) struct Relay {
    pub entry: RelayEntry,
    pub pacer: Pacer,
    request_permits: Semaphore,
    /// An unusable URL or certificate makes only this relay fail.
    connection: Result<Connection, ClientError>,
    /// The relay's clock minus this machine's. With it, all clients of a relay change keys at the same instant.
    clock_offset_ms: AtomicI64,
    /// When the document last arrived. It is locked during a fetch, so that concurrent requests share one.
    document_time: tokio::sync::Mutex<Option<Instant>>,
    /// When the relay last delivered a gateway's response.
    delivery_time: Mutex<Option<Instant>>,
}

impl Relay {
    pub fn new(entry: &RelayEntry, dialer: Arc<dyn Dialer>) -> Self {
        let root_certificates = entry.tls_certificate.clone().map(String::into_bytes);
        let options = ClientOptions { allow_direct_connection: true, root_certificates, ..Default::default() };
        Self {
            entry: entry.clone(),
            pacer: Pacer::default(),
            request_permits: Semaphore::new(MAX_REQUESTS_IN_FLIGHT),
            connection: Route::new(&entry.url, &options, dialer).map(|route| Connection::new(route.into())),
            clock_offset_ms: 0.into(),
            document_time: Default::default(),
            delivery_time: Mutex::default(),
        }
    }

    pub fn get_time_ms(&self) -> u64 {
        get_time_ms().saturating_add_signed(self.clock_offset_ms.load(Ordering::Relaxed))
    }

    pub fn is_connected(&self) -> bool {
        self.connection.as_ref().is_ok_and(Connection::is_open)
    }

    pub fn record_delivery(&self) {
        *self.delivery_time.lock() = Some(Instant::now());
    }

    pub fn has_delivered_within(&self, duration: Duration) -> bool {
        self.delivery_time.lock().is_some_and(|time| time.elapsed() < duration)
    }

    /// Connects, unless the connection is open or the relay needs one for each request.
    pub async fn open_connection(&self, client: &ObliviousClient) -> Result<&Connection, ClientError> {
        let connection = self.connection.as_ref().map_err(Clone::clone)?;
        if self.delivery_time.lock().is_none() || connection.has_used_http2() {
            let result = timeout(client.options.timeout / CONNECTION_TIMEOUT_DIVISOR, connection.open()).await;
            result.unwrap_or_else(|_| Err(ClientError::Connection("operation timed out".into())))?;
        }
        Ok(connection)
    }

    pub async fn send_request(
        &self,
        client: &ObliviousClient,
        destination: &Destination,
        request: &Request<Bytes>,
    ) -> Result<Response<Bytes>, AttemptError> {
        let permit = timeout(client.options.timeout / QUEUE_TIMEOUT_DIVISOR, self.request_permits.acquire()).await;
        let _permit = permit.map_err(|_| RelayFailure::QueueTimeout)?;
        let gateway = destination.get_gateway();
        let key = self.acquire_key(client, &gateway, None).await?;
        match self.send_with_key(client, destination, &key, request).await {
            // The gateway refuses a key of another day, or of a schedule that a newer directory has replaced.
            Err(AttemptError::Relay(RelayFailure::Refusal { status: StatusCode::BAD_REQUEST, .. })) => {
                let new_key = self.acquire_key(client, &gateway, Some(&key)).await?;
                self.send_with_key(client, destination, &new_key, request).await
            }
            result => result,
        }
    }

    /// Returns the key of `gateway` by the relay's clock. It fetches the relay's document if that is `refused_key`.
    async fn acquire_key(
        &self,
        client: &ObliviousClient,
        gateway: &GatewayId,
        refused_key: Option<&ScheduledKey>,
    ) -> Result<ScheduledKey, RelayFailure> {
        let find_key = || {
            let key = client.read_discovery(|discovery| discovery.find_key(gateway, self.get_time_ms()).cloned());
            key.filter(|key| Some(key) != refused_key)
        };
        if let Some(key) = find_key() {
            return Ok(key);
        }
        let fetch_key = async {
            let mut document_time = self.document_time.lock().await;
            let is_recent = document_time.is_some_and(|time| time.elapsed() < MIN_DOCUMENT_INTERVAL);
            if find_key().is_none() && (refused_key.is_some() || !is_recent) {
                self.fetch_document(client).await?;
                *document_time = Some(Instant::now());
            }
            find_key().ok_or_else(|| RelayFailure::MissingKey(gateway.clone()))
        };
        timeout(client.options.timeout, fetch_key).await.unwrap_or_else(|_| Err(create_timeout_error().into()))
    }

    async fn fetch_document(&self, client: &ObliviousClient) -> Result<(), RelayFailure> {
        let request = Request::get(resources::DISCOVERY_PATH).body(Bytes::new()).expect("the path is valid");
        let record_traffic = |traffic| client.record_traffic(None, resources::DISCOVERY_PATH, traffic);
        let body = self.call_relay(client, request, MAX_DOCUMENT_BYTES, record_traffic).await;
        let body = body.map_err(|failure| match failure {
            RelayFailure::Refusal { status, .. } if !failure.is_rate_limit() => RelayFailure::MissingDocument(status),
            failure => failure,
        })?;
        let document: DiscoveryDocument = decode_response(200, &body)?;
        let clock_offset_ms = document.time_ms.checked_signed_diff(get_time_ms()).unwrap_or_default();
        self.clock_offset_ms.store(clock_offset_ms, Ordering::Relaxed);
        // A relay whose directory is outdated can still have the keys, and the caller reports a missing one.
        let _ = client.update_discovery(|discovery| discovery.add_document(document));
        Ok(())
    }

    async fn send_with_key(
        &self,
        client: &ObliviousClient,
        destination: &Destination,
        key: &ScheduledKey,
        request: &Request<Bytes>,
    ) -> Result<Response<Bytes>, AttemptError> {
        let (ciphertext, decapsulator) = encapsulate_request(key, request).map_err(AttemptError::Request)?;
        let outer = Request::post(destination.format_relay_path()).header(CONTENT_TYPE, resources::REQUEST_MEDIA_TYPE);
        let outer = outer.body(ciphertext.into()).expect("the directory lists the destination, so its path is valid");
        let record_traffic = |traffic| client.record_traffic(Some(destination), request.uri().path(), traffic);
        let ciphertext = self.call_relay(client, outer, MAX_ENCAPSULATED_RESPONSE_BYTES, record_traffic).await?;
        Ok(decapsulator.decapsulate_response(&ciphertext).map_err(RelayFailure::InvalidResponse)?)
    }

    async fn call_relay(
        &self,
        client: &ObliviousClient,
        request: Request<Bytes>,
        max_size: usize,
        record_traffic: impl Fn(Traffic),
    ) -> Result<Bytes, RelayFailure> {
        let connection = self.open_connection(client).await?;
        record_traffic(Traffic::from_request(request.body().len()));
        let (status, body) = exchange_bodies(client, connection, request, max_size).await?;
        record_traffic(Traffic::from_response(body.len()));
        if status == StatusCode::OK {
            return Ok(body.into());
        }
        // Wallets print the message, so it is shortened and limited to printable ASCII.
        let error: serde_json::Value = serde_json::from_slice(&body).unwrap_or_default();
        let characters = error["message"].as_str().unwrap_or("no message").chars();
        let message = characters.filter(|character| matches!(character, ' '..='~')).take(MAX_REFUSAL_CHARACTERS);
        let is_unreachable = error["code"] == resources::UNREACHABLE_CODE;
        Err(RelayFailure::Refusal { status, message: message.collect(), is_unreachable })
    }
}

/// Returns the response to `request`. The timeout restarts with each [`MIN_PROGRESS_BYTES`] that arrive.
async fn exchange_bodies(
    client: &ObliviousClient,
    connection: &Connection,
    request: Request<Bytes>,
    max_size: usize,
) -> Result<(StatusCode, Vec<u8>), ClientError> {
    let mut deadline = Instant::now() + client.options.timeout + compute_upload_time(request.body().len());
    // The connection may have broken silently.
    let discard_connection = |_| {
        connection.discard();
        create_timeout_error()
    };
    let response = connection.send_request(to_absolute_request(connection, request)?.map(Into::into));
    let (head, body) = tokio::time::timeout_at(deadline, response).await.map_err(discard_connection)??.into_parts();
    let (mut frames, mut bytes) = (Body::new(body).into_data_stream(), Vec::new());
    loop {
        let frame = tokio::time::timeout_at(deadline, frames.try_next()).await.map_err(discard_connection)?;
        let Some(frame) = frame.map_err(|_| ClientError::Transport("the body is incomplete".into()))? else {
            return Ok((head.status, bytes));
        };
        if bytes.len() + frame.len() > max_size {
            return Err(ClientError::InvalidResponse(format!("the body exceeds {max_size} bytes")));
        }
        if bytes.len() % MIN_PROGRESS_BYTES + frame.len() >= MIN_PROGRESS_BYTES {
            deadline = Instant::now() + client.options.timeout;
        }
        if let Some(received_size) = &client.request_options.received_size {
            received_size.fetch_add(frame.len(), Ordering::Relaxed);
        }
        bytes.extend_from_slice(&frame);
    }
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum RelayFailure {
    #[error(transparent)]
    Exchange(#[from] ClientError),
    #[error("HTTP status {}: {message}", status.as_u16())]
    Refusal { status: StatusCode, message: String, is_unreachable: bool },
    /// A relay need only forward requests, so this says nothing of the gateway.
    #[error("it serves no discovery document (HTTP status {})", .0.as_u16())]
    MissingDocument(StatusCode),
    #[error("it has no certified key that {0} accepts")]
    MissingKey(GatewayId),
    #[error("the response is not the gateway's: {0}")]
    InvalidResponse(ObliviousError),
    #[error("it has not answered {MAX_REQUESTS_IN_FLIGHT} earlier requests")]
    QueueTimeout,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum AttemptError {
    /// The request cannot be encapsulated, so no relay can carry it.
    #[error(transparent)]
    Request(ObliviousError),
    #[error(transparent)]
    Relay(#[from] RelayFailure),
}

impl RelayFailure {
    pub fn is_rate_limit(&self) -> bool {
        matches!(self, Self::Refusal { status: StatusCode::TOO_MANY_REQUESTS, .. })
    }

    /// Returns whether the relay claims that it has no connection to the gateway, without which it also gets no key.
    pub fn is_gateway_unreachable(&self) -> bool {
        matches!(self, Self::Refusal { is_unreachable: true, .. } | Self::MissingKey(_))
    }

    /// Returns false if an honest relay reports the same of a gateway that is down or hung.
    pub fn is_caused_by_relay(&self) -> bool {
        match self {
            Self::Exchange(error) => !matches!(error, ClientError::Transport(_)),
            Self::Refusal { .. } => self.is_rate_limit(),
            Self::QueueTimeout | Self::MissingDocument(_) => true,
            Self::MissingKey(_) | Self::InvalidResponse(_) => false,
        }
    }
}
