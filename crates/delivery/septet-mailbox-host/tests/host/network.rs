//! The servers of one test.

use std::{
    net::SocketAddr,
    num::NonZeroU32,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use axum::{
    Router,
    body::{Body, to_bytes},
    extract::Request,
    middleware::{Next, from_fn},
    response::Response,
};
use bytes::Bytes;
use septet_crypto::BankId;
use septet_http::HttpServer;
use septet_ledger::{BankEntry, DirectoryProof, GenesisContent, HostEntry, NetworkFile, RelayEntry, ServiceDirectory};
use septet_mailbox::{Context, GetContext, HostRequest, OwnerCommand, OwnerRequest};
use septet_mailbox_client::MailboxClient;
use septet_mailbox_host::{HTTP_LIMITS, Host, HostConfig};
use septet_oblivious::{Discovery, Gateway, KeyFile, ObliviousClient, RelayOptions, get_time_ms};
use septet_relay::{ClientLimits, Relay};
use tempfile::TempDir;
use tokio::{runtime::Handle, sync::watch, time::timeout};

use crate::bank::{MockLedger, create_bank_router};

pub const HOST_NAMES: [&str; 2] = ["first", "second"];
pub const TIMEOUT: Duration = Duration::from_secs(300);

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(TIMEOUT, wait).await.unwrap();
}

fn bind_server() -> (HttpServer, String) {
    let server = HttpServer::bind(SocketAddr::from(([127, 0, 0, 1], 0)), None, HTTP_LIMITS).unwrap();
    let url = format!("http://{}", server.get_address());
    (server, url)
}

/// Changes the body of a response to a request with the given path.
pub type Forgery = Arc<dyn Fn(&str, &mut Vec<u8>) + Send + Sync>;

pub struct Network {
    pub directory: TempDir,
    pub file: NetworkFile,
    pub ledger: Arc<watch::Sender<MockLedger>>,
    pub client: MailboxClient,
    /// The bytes of all bodies between the client and its relay.
    pub transferred_size: Arc<AtomicUsize>,
    /// The owners' commands that the hosts with a forgery have answered.
    pub owner_commands: watch::Receiver<Vec<OwnerCommand>>,
}

/// Returns a server that passes each request to `url`, and each request's and response's body to `inspect_bodies`.
fn create_proxy(
    url: &str,
    inspect_bodies: impl Fn(&str, &Bytes, &mut Vec<u8>) + Clone + Send + Sync + 'static,
) -> Router {
    let route = septet_api::transport::Route::new(url, &Default::default(), RelayOptions::new(None).unwrap().dialer);
    let connection = Arc::new(septet_api::transport::Connection::new(route.unwrap().into()));
    Router::new().fallback(async || ()).layer(from_fn(move |request: Request, _: Next| {
        let (connection, inspect_bodies) = (connection.clone(), inspect_bodies.clone());
        async move {
            let (mut head, body) = request.into_parts();
            let (path, body) = (head.uri.path().to_owned(), to_bytes(body, usize::MAX).await.unwrap_or_default());
            head.uri = path.parse().unwrap();
            let request = Request::from_parts(head, body.clone());
            let response =
                septet_oblivious::send_bounded_request(&connection, request, usize::MAX, TIMEOUT, |_| Ok(()));
            let (mut head, response_body) = response.await.unwrap().into_parts();
            let mut response_body = response_body.to_vec();
            inspect_bodies(&path, &body, &mut response_body);
            head.headers.remove("content-length");
            Response::from_parts(head, Body::from(response_body))
        }
    }))
}

impl Network {
    pub async fn start() -> Self {
        Self::start_with(&Handle::current(), None, |_| {}).await
    }

    /// The hosts run on `host_runtime`, and start after `prepare_ledger`. Each applies its element of `forgeries`, if any.
    pub async fn start_with(
        host_runtime: &Handle,
        forgeries: impl IntoIterator<Item = Forgery>,
        prepare_ledger: impl FnOnce(&mut MockLedger),
    ) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let (mut forgeries, (command_sender, owner_commands)) = (forgeries.into_iter(), watch::channel(Vec::new()));
        let hosts = HOST_NAMES.map(|name| {
            let (path, (server, mut url)) = (directory.path().join(name), {
                let _guard = host_runtime.enter();
                bind_server()
            });
            let proxy = forgeries.next().map(|forgery| {
                let (proxy_server, proxy_url) = bind_server();
                let host_url = std::mem::replace(&mut url, proxy_url);
                let command_sender = command_sender.clone();
                let inspect_bodies = move |path: &str, request: &Bytes, response: &mut Vec<u8>| {
                    let request = OwnerRequest::from_bytes(request).ok().filter(|_| path == OwnerRequest::PATH);
                    command_sender.send_modify(|commands| commands.extend(request.map(|request| request.command)));
                    forgery(path, response);
                };
                (proxy_server, create_proxy(&host_url, inspect_bodies))
            });
            let mut config = HostConfig::new(name.into(), server.get_address(), server.get_address(), "".into());
            (config.limits.min_free_bytes, config.limits.max_messages) = (0, NonZeroU32::MAX);
            let entry = config.clone().create_host(&path, &url, get_time_ms(), &mut rand::rng()).unwrap();
            if let Some((proxy_server, router)) = proxy {
                let gateway = Gateway::new(get_time_ms);
                KeyFile(path.join("gateway.key")).update_gateway(&gateway, 0).unwrap();
                tokio::spawn(proxy_server.serve(gateway.create_router(router)));
            }
            (path, config, server, entry)
        });
        let [(relay_server, relay_url), (counter_server, counter_url)] = [(); 2].map(|()| bind_server());
        let create_relay =
            |name: &str, url: &str| RelayEntry { name: name.into(), url: url.into(), tls_certificate: None };
        let entries: Vec<HostEntry> = hosts.iter().map(|host| host.3.clone()).collect();
        let services = ServiceDirectory {
            version: 0,
            banks: BankId::ALL.map(|bank| BankEntry { bank, key_schedule: entries[0].key_schedule }).into(),
            relays: vec![create_relay("counted", &counter_url), create_relay("plain", &relay_url)],
            hosts: entries,
        };
        let content = GenesisContent {
            directory_hash: Some(services.compute_hash()),
            ..septet_fixtures::create_genesis_content()
        };
        let genesis = content.try_into().unwrap();
        let ledger = Arc::new(watch::Sender::new(MockLedger::new(&genesis)));
        ledger.send_modify(prepare_ledger);
        let wallet_urls = std::array::from_fn(|bank_index| {
            let (server, url) = bind_server();
            tokio::spawn(server.serve(create_bank_router(bank_index, ledger.clone())));
            vec![url]
        });
        let (tls_certificates, proof) = (Default::default(), Some(DirectoryProof::Genesis(services.clone())));
        let file =
            NetworkFile { wallet_urls, tls_certificates, genesis, directory: proof, committee_changes: Vec::new() };
        for (path, config, server, _) in hosts {
            let host = Host::open(&path, &config, file.clone()).await.unwrap();
            host_runtime.spawn(host.clone().serve(server));
            wait_until(async || host.find_problem().is_none()).await;
        }

        let limit = NonZeroU32::MAX;
        let limits = ClientLimits {
            requests_per_second: limit,
            burst_size: limit,
            max_concurrent_requests: limit,
            ..Default::default()
        };
        let relay = Relay::new("plain".into(), file.clone(), limits).unwrap();
        tokio::spawn(relay.clone().serve(relay_server));
        wait_until(async || relay.get_document().unwrap().keys.len() == 2 * HOST_NAMES.len()).await;
        let transferred_size = Arc::new(AtomicUsize::new(0));
        let counter = transferred_size.clone();
        let count_bytes = move |_: &str, request: &Bytes, response: &mut Vec<u8>| {
            _ = counter.fetch_add(request.len() + response.len(), Ordering::Relaxed)
        };
        tokio::spawn(counter_server.serve(create_proxy(&relay_url, count_bytes)));
        Self { client: create_client(&file, "counted"), directory, file, ledger, transferred_size, owner_commands }
    }

    /// Waits until both hosts have the ledger's newest checkpoint, and returns it.
    pub async fn wait_for_context(&self) -> Context {
        let expected = self.ledger.borrow().get_checkpoint();
        for host in HOST_NAMES {
            let get_context = async || self.client.send_request(host, &GetContext { min_note_count: 0 }).await.ok();
            wait_until(async || {
                get_context().await.is_some_and(|context| context.certified_checkpoint.checkpoint == expected)
            })
            .await;
        }
        self.client.fetch_context(0).await.unwrap()
    }
}

/// Returns a client that uses another relay than `relay` only after a failure.
pub fn create_client(file: &NetworkFile, relay: &str) -> MailboxClient {
    let options = RelayOptions { hedge_delay: TIMEOUT, ..RelayOptions::new(None).unwrap() };
    let relays = ObliviousClient::new(Discovery::from_network(file).unwrap().unwrap(), options);
    relays.prefer_relay(relay);
    MailboxClient::new(relays)
}

/// Applies `change` to `body` if it answers a request of type `R`.
pub fn change_response<R: HostRequest>(path: &str, body: &mut Vec<u8>, change: impl FnOnce(&mut R::Response)) {
    if let (true, Ok(mut response)) = (path == R::PATH, R::decode_response(body)) {
        change(&mut response);
        *body = R::encode_response(&response);
    }
}

/// A wallet runs the client's futures as tasks of a runtime with several threads.
pub fn require_send<F: Future + Send>(future: F) -> F {
    future
}
