//! One gateway server and two relays, of which the first can be a mock.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
    time::Duration,
};

use axum::{
    Extension, Router,
    extract::{Path, Request},
    http::{HeaderMap, Response},
    middleware::map_request,
    routing::{get, post},
};
use bytes::Bytes;
use parking_lot::Mutex;
use septet_api::ClientError;
use septet_crypto::{BankId, SigningKey};
use septet_http::{HttpServer, TlsIdentity};
use septet_ledger::{
    BankEntry, DirectoryProof, GatewayId, GenesisContent, HostEntry, KEY_PERIOD_MS, NetworkFile, RelayEntry,
    ServiceDirectory,
};
use septet_oblivious::{
    Destination, Discovery, Gateway, GatewaySecret, MinResponseSize, ObliviousClient, RelayOptions, get_time_ms,
    resources::GATEWAY_PATH,
};
use septet_relay::{ClientLimits, HTTP_LIMITS, Relay};
use tokio::runtime::Handle;

pub const WORKER: Destination = Destination::Worker { bank: BankId::ALL[0], worker_index: 0 };

/// Returns a server with TLS, and its certificate.
pub fn bind_tls_server() -> (HttpServer, String) {
    let (certificate, key) = septet_config::generate_certificate(vec!["127.0.0.1".into()], &mut rand::rng()).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let [certificate_path, key_path] = ["certificate", "key"].map(|name| directory.path().join(name));
    std::fs::write(&certificate_path, &certificate).and_then(|()| std::fs::write(&key_path, &*key)).unwrap();
    let tls = TlsIdentity::load(&certificate_path, &key_path).unwrap();
    (HttpServer::bind(SocketAddr::from(([127, 0, 0, 1], 0)), Some(tls), HTTP_LIMITS).unwrap(), certificate)
}

fn bind_server(runtime: &Handle) -> (HttpServer, String, String) {
    let _guard = runtime.enter();
    let (server, certificate) = bind_tls_server();
    let url = format!("https://{}", server.get_address());
    (server, url, certificate)
}

/// The response to `/sized/{size}` has a body of that size.
fn create_target() -> Router {
    Router::new()
        .route("/echo", post(async |body: Bytes| body))
        .route("/sized/{size}", get(async |Path(size): Path<usize>| vec![1; size]))
        .route("/padded", get(async || (Extension(MinResponseSize(5_000)), "")))
}

pub struct Network {
    pub file: NetworkFile,
    pub directory: ServiceDirectory,
    pub gateway: Gateway,
    /// The gateway's clock minus the real one.
    pub gateway_offset_ms: Arc<AtomicI64>,
    /// The headers of the last encapsulated request that has reached the gateway.
    pub last_headers: Arc<Mutex<HeaderMap>>,
    /// The socket of the relay `first`, which no relay serves. `second` is a real relay.
    pub first_server: Option<HttpServer>,
}

impl Network {
    pub async fn start() -> Self {
        Self::start_on(&Handle::current(), &Handle::current(), ClientLimits::default()).await
    }

    pub async fn start_on(gateway_runtime: &Handle, relay_runtime: &Handle, limits: ClientLimits) -> Self {
        let (gateway_offset_ms, last_headers) = (Arc::<AtomicI64>::default(), Arc::<Mutex<HeaderMap>>::default());
        let (offset_ms, headers) = (gateway_offset_ms.clone(), last_headers.clone());
        let gateway = Gateway::new(move || get_time_ms().saturating_add_signed(offset_ms.load(Ordering::Relaxed)));
        let secret = GatewaySecret::generate(get_time_ms() - 10 * KEY_PERIOD_MS, 32, &mut rand::rng());
        let key_schedule = secret.get_schedule();
        gateway.set_secret(secret);
        let record_headers = move |request: Request| {
            if request.uri().path() == GATEWAY_PATH {
                headers.lock().clone_from(request.headers());
            }
            std::future::ready(request)
        };
        let (server, url, certificate) = bind_server(gateway_runtime);
        gateway_runtime.spawn(server.serve(gateway.create_router(create_target()).layer(map_request(record_headers))));

        let [(first_server, first), (second_server, second)] = ["first", "second"].map(|name| {
            let (server, url, certificate) = bind_server(relay_runtime);
            (server, RelayEntry { name: name.into(), url, tls_certificate: Some(certificate) })
        });
        let (tls_certificate, signing_key) = (Some(certificate), SigningKey::from_seed(&[1; 32]).get_public_key());
        let create_host = |name: &str| {
            let (name, url, tls_certificate) = (name.into(), url.clone(), tls_certificate.clone());
            HostEntry { name, url, tls_certificate, signing_key, key_schedule }
        };
        let directory = ServiceDirectory {
            version: 0,
            banks: BankId::ALL.map(|bank| BankEntry { bank, key_schedule }).into(),
            relays: vec![first, second],
            hosts: ["a", "b"].map(create_host).into(),
        };
        let directory_hash = Some(directory.compute_hash());
        let file = NetworkFile {
            wallet_urls: BankId::ALL.map(|_| vec![url.clone()]),
            tls_certificates: BankId::ALL.map(|_| tls_certificate.clone()),
            genesis: GenesisContent { directory_hash, ..septet_fixtures::create_genesis_content() }.try_into().unwrap(),
            directory: Some(DirectoryProof::Genesis(directory.clone())),
            committee_changes: Vec::new(),
        };
        let relay = Relay::new("second".into(), file.clone(), limits).unwrap();
        relay_runtime.spawn(relay.clone().serve(second_server));
        let has_all_keys = || {
            let keys = relay.get_document().unwrap().keys;
            directory.list_gateways().all(|(gateway, _)| keys.iter().any(|(owner, _)| *owner == gateway))
        };
        while relay.find_problem().is_some() || !has_all_keys() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        Self { file, directory, gateway, gateway_offset_ms, last_headers, first_server: Some(first_server) }
    }

    /// Serves `router` as the relay `first`.
    pub fn serve_first_relay(&mut self, router: Router) {
        tokio::spawn(self.first_server.take().unwrap().serve(router));
    }

    /// Returns a client that prefers the relay with `name`, and tries the other only after a failure.
    pub fn create_client(&self, name: &str) -> ObliviousClient {
        let options = RelayOptions { hedge_delay: Duration::from_hours(1), ..RelayOptions::new(None).unwrap() };
        let client = ObliviousClient::new(Discovery::from_network(&self.file).unwrap().unwrap(), options);
        client.prefer_relay(name);
        client
    }

    /// Returns what a client knows after a request through the relay `second`.
    pub async fn fetch_discovery(&self) -> Discovery {
        let client = self.create_client("second");
        send_echo(&client, "keys").await.unwrap();
        assert!(client.get_discovery().find_key(&GatewayId::Host("a".into()), get_time_ms()).is_some());
        client.get_discovery()
    }

    /// Returns an ordinary HTTP client of the relay `second`, and its URL.
    pub fn create_http_client(&self) -> (reqwest::Client, String) {
        let RelayEntry { url, tls_certificate, .. } = &self.directory.relays[1];
        let certificate = reqwest::Certificate::from_pem(tls_certificate.as_ref().unwrap().as_bytes()).unwrap();
        (reqwest::Client::builder().no_proxy().tls_certs_only([certificate]).build().unwrap(), url.clone())
    }
}

pub fn create_echo_request(body: impl Into<Bytes>) -> Request<Bytes> {
    Request::post("/echo").body(body.into()).unwrap()
}

pub async fn send_echo(client: &ObliviousClient, text: &'static str) -> Result<Bytes, ClientError> {
    client.send_request(&WORKER, &create_echo_request(text)).await.map(Response::into_body)
}
