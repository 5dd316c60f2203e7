//! The Oblivious HTTP relay. It hides wallets' addresses from banks and mailbox hosts, and cannot read their requests.
//!
//! It has no key except that of TLS, stores nothing, and logs no client and no request.

mod clients;
mod config;
mod gateways;
mod routes;
mod upstream;

use std::{
    convert::Infallible,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use septet_config::{set_readiness_check, set_ready};
use septet_http::{HttpLimits, HttpServer, TlsIdentity};
use septet_ledger::NetworkFile;
use septet_oblivious::DiscoveryDocument;
use septet_process::{ServiceProcess, classify_configuration_error, read_service_network, wait_for_stop_signal};

use self::{clients::ClientTable, gateways::GatewayTable, upstream::FORWARDING_TIMEOUT};
pub use config::{ClientLimits, RelayConfig};

const CLEANUP_INTERVAL: Duration = Duration::from_secs(5);
/// The limits of all clients together.
pub const HTTP_LIMITS: HttpLimits = HttpLimits {
    max_connections: 65_536,
    // The limit of a client decides, because its refusal names the cause.
    max_streams_per_connection: 32_768,
    max_buffered_bytes: 1 << 30,
    idle_timeout: Duration::from_secs(60),
    request_timeout: Duration::from_secs(60),
    drain_timeout: FORWARDING_TIMEOUT,
};

/// One relay.
pub struct Relay {
    name: String,
    clients: ClientTable,
    gateways: GatewayTable,
}

impl Relay {
    /// Creates the relay with `name` for the ledger of `network`.
    pub fn new(name: String, network: NetworkFile, limits: ClientLimits) -> Result<Arc<Self>> {
        Ok(Arc::new(Self { name, clients: ClientTable::new(limits), gateways: GatewayTable::new(network)? }))
    }

    /// Returns why wallets cannot pay through the relay, if they cannot.
    pub fn find_problem(&self) -> Option<String> {
        self.gateways.find_problem(&self.name)
    }

    /// Returns what the relay tells clients of the directory and the keys, if it knows a directory.
    pub fn get_document(&self) -> Option<DiscoveryDocument> {
        self.gateways.get_document()
    }

    /// Answers the clients of `server`, and follows the directory and the gateways' keys.
    pub async fn serve(self: Arc<Self>, server: HttpServer) -> Infallible {
        let admit_client = |address| self.clients.admit_connection(address, Instant::now()).map(Arc::new);
        let remove_idle_clients = async {
            loop {
                tokio::time::sleep(CLEANUP_INTERVAL).await;
                self.clients.remove_idle_clients(Instant::now());
            }
        };
        tokio::select! {
            never = server.serve_admitted_clients(routes::create_router(self.clone()), admit_client) => never,
            never = self.gateways.follow_gateways() => never,
            never = remove_idle_clients => never,
        }
    }
}

/// Runs the relay in `directory` until a stop signal. With `exit_with_stdin`, it also stops when standard input closes.
pub fn run(directory: &Path, exit_with_stdin: bool) -> Result<()> {
    let load_relay = || {
        let config = RelayConfig::read(directory)?;
        let tls = config.tls.as_ref().map(|tls| TlsIdentity::load(&tls.certificate, &tls.private_key)).transpose()?;
        let network = read_service_network(directory, &config.network_file)?;
        let relay = Relay::new(config.name.clone(), network, config.client_limits)?;
        anyhow::Ok((config, tls, relay))
    };
    let (config, tls, relay) = load_relay().map_err(classify_configuration_error)?;
    let thread_count = config.thread_count.map_or_else(std::thread::available_parallelism, Ok)?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count.get()).enable_all().build()?;
    runtime.block_on(async {
        let stop_signal = wait_for_stop_signal()?;
        let process = ServiceProcess { role: "relay", name: &config.name, directory, exit_with_stdin };
        tokio::task::block_in_place(|| process.prepare(config.metrics_listen, config.tls.as_ref()))?;
        let server = HttpServer::bind(config.listen, tls, HTTP_LIMITS)?;
        let checked_relay = relay.clone();
        set_readiness_check("gateways", move || checked_relay.find_problem());
        set_ready(true);
        process.report_start()?;
        tokio::select! {
            never = relay.clone().serve(server) => match never {},
            never = process.save_committees(|| relay.gateways.get_committees()) => match never {},
            () = stop_signal => Ok(()),
        }
    })
}
