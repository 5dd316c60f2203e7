//! The gateway: it decrypts a request, passes it to a router, and encrypts the response.

use std::sync::Arc;

use axum::{
    Router,
    body::Body,
    extract::Request,
    http::{StatusCode, header},
    response::{IntoResponse as _, Response},
    routing::get,
};
use bytes::Bytes;
use metrics::counter;
use parking_lot::Mutex;
use septet_api::{encode_response, endpoint::BINARY_MEDIA_TYPE};
use septet_ledger::{KEY_PERIOD_MS, KeySchedule, ScheduledKey};
use tower::ServiceExt as _;

use crate::{
    GatewaySecret, Refusal, encapsulation::get_key_id, encode_key_config, message, read_body,
    read_encapsulated_request, resources,
};

/// The problem type of section 5.3 of RFC 9458.
const KEY_PROBLEM: &str =
    r#"{"type":"https://iana.org/assignments/http-problem-types#ohttp-key","title":"key identifier unknown"}"#;

/// A response extension: the response is padded to at least this size, so that the relay cannot tell it from larger ones.
#[derive(Clone, Copy, Debug)]
pub struct MinResponseSize(pub usize);

/// The keys that a gateway accepts on one day, in order of index.
struct AcceptedKeys {
    day: u64,
    current_index: u32,
    keys: Vec<(ScheduledKey, ohttp::Server)>,
}

#[derive(Default)]
struct KeyState {
    secret: Option<GatewaySecret>,
    accepted_keys: Option<Arc<AcceptedKeys>>,
}

/// An Oblivious HTTP gateway. Clones share the keys.
#[derive(Clone)]
pub struct Gateway {
    state: Arc<Mutex<KeyState>>,
    get_time_ms: Arc<dyn Fn() -> u64 + Send + Sync>,
}

impl Gateway {
    /// Returns a gateway without keys. `get_time_ms` returns the Unix time by which it selects them.
    pub fn new(get_time_ms: impl Fn() -> u64 + Send + Sync + 'static) -> Self {
        Self { state: Arc::default(), get_time_ms: Arc::new(get_time_ms) }
    }

    /// Replaces the keys. A [`KeyFile`](crate::KeyFile) calls it.
    pub fn set_secret(&self, secret: GatewaySecret) {
        *self.state.lock() = KeyState { secret: Some(secret), accepted_keys: None };
    }

    /// Returns the commitment to the keys, if the gateway has any.
    pub fn get_schedule(&self) -> Option<KeySchedule> {
        self.state.lock().secret.as_ref().map(GatewaySecret::get_schedule)
    }

    /// Returns the gateway's two routes, for a `septet_http::HttpServer`. `target` answers the decrypted requests.
    ///
    /// Those requests have the extensions of the outer request, and none of its headers. Anyone can replay one for up to
    /// three days, so every route of `target` must be idempotent.
    pub fn create_router(&self, target: Router) -> Router {
        let target = target.with_state(());
        let [gateway, config_gateway, keys_gateway] = [(); 3].map(|()| self.clone());
        let answer_request = async move |request| {
            let result = gateway.answer_request(target, request).await;
            let code = result.as_ref().map_or_else(|refusal| refusal.code, |_| "answered");
            counter!("septet_gateway_requests_total", "result" => code).increment(1);
            result.unwrap_or_else(|refusal| match refusal.code {
                "unknown_key" => {
                    (refusal.status, [(header::CONTENT_TYPE, "application/problem+json")], KEY_PROBLEM).into_response()
                }
                _ => refusal.into_response(),
            })
        };
        Router::new()
            .route(resources::GATEWAY_PATH, get(async move || config_gateway.get_key_config()).post(answer_request))
            .route(resources::GATEWAY_KEYS_PATH, get(async move || keys_gateway.list_scheduled_keys()))
    }

    fn get_accepted_keys(&self) -> Result<Arc<AcceptedKeys>, Refusal> {
        let time_ms = (self.get_time_ms)();
        let day = time_ms / KEY_PERIOD_MS;
        let KeyState { secret, accepted_keys } = &mut *self.state.lock();
        let secret = secret.as_ref().ok_or_else(create_missing_key_refusal)?;
        accepted_keys.take_if(|keys| keys.day != day);
        let derive_keys = || {
            let keys = secret.derive_accepted_keys(time_ms).into_iter();
            let keys = keys.map(|(key, config)| (key, ohttp::Server::new(config).expect("the key pair is complete")));
            Arc::new(AcceptedKeys {
                day,
                current_index: secret.get_schedule().get_key_index(time_ms),
                keys: keys.collect(),
            })
        };
        Ok(accepted_keys.get_or_insert_with(derive_keys).clone())
    }

    fn get_key_config(&self) -> Result<Response, Refusal> {
        let accepted = self.get_accepted_keys()?;
        let key = accepted.keys.iter().find(|(key, _)| key.index == accepted.current_index);
        let config = encode_key_config(&key.ok_or_else(create_missing_key_refusal)?.0);
        Ok(create_response(resources::KEYS_MEDIA_TYPE, [&(config.len() as u16).to_be_bytes()[..], &config].concat()))
    }

    fn list_scheduled_keys(&self) -> Result<Response, Refusal> {
        let accepted = self.get_accepted_keys()?;
        let keys = Vec::from_iter(accepted.keys.iter().map(|(key, _)| key));
        Ok(create_response(BINARY_MEDIA_TYPE, encode_response(&keys)))
    }

    fn decapsulate_request(&self, ciphertext: &[u8]) -> Result<(Vec<u8>, ohttp::ServerResponse), Refusal> {
        let accepted = self.get_accepted_keys()?;
        let key = accepted.keys.iter().find(|(key, _)| ciphertext.first() == Some(&get_key_id(key.index)));
        let (_, server) = key.ok_or_else(|| Refusal::new(StatusCode::BAD_REQUEST, "unknown_key", ""))?;
        server.decapsulate(ciphertext).map_err(|error| {
            Refusal::new(StatusCode::BAD_REQUEST, "undecryptable_request", format!("cannot decrypt: {error}"))
        })
    }

    async fn answer_request(&self, target: Router, request: Request) -> Result<Response, Refusal> {
        let (head, body) = request.into_parts();
        let (ciphertext, _reservation) = read_encapsulated_request(&head, body).await?;
        let (plaintext, context) = self.decapsulate_request(&ciphertext)?;
        let request = message::decode_request(&plaintext);
        drop((ciphertext, plaintext));
        // From here on every error is encrypted, so that the relay cannot tell it from a success.
        let Ok(response) = match request {
            Ok(mut request) => {
                *request.extensions_mut() = head.extensions;
                target.oneshot(request.map(Body::from)).await
            }
            Err(error) => Ok(Refusal::new(StatusCode::BAD_REQUEST, "malformed_request", error).into_response()),
        };
        let plaintext = match encode_target_response(response).await {
            Ok(plaintext) => plaintext,
            Err(error) => {
                let refusal = Refusal::new(StatusCode::BAD_GATEWAY, "response_too_large", error);
                encode_target_response(refusal.into_response()).await.expect("a refusal has the smallest size")
            }
        };
        let ciphertext = context.encapsulate(&plaintext).expect("a padded response is within the cipher's limit");
        Ok(create_response(resources::RESPONSE_MEDIA_TYPE, ciphertext))
    }
}

async fn encode_target_response(response: Response) -> anyhow::Result<Vec<u8>> {
    let (head, body) = response.into_parts();
    let min_size = head.extensions.get().map_or(0, |MinResponseSize(size)| *size);
    let body = read_body(body, message::MAX_RESPONSE_BYTES).await?;
    Ok(message::encode_response(&Response::<Bytes>::from_parts(head, body), min_size)?)
}

fn create_missing_key_refusal() -> Refusal {
    Refusal::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", "this server has no gateway key for today")
}

fn create_response(media_type: &'static str, body: Vec<u8>) -> Response {
    ([(header::CONTENT_TYPE, media_type), (header::CACHE_CONTROL, "no-store")], body).into_response()
}
