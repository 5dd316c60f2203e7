//! One wallet's own relay, which decrypts its requests with the gateways' keys and passes them to its [`Gateways`].
//!
//! The ledger certifies the relays' URLs, so the wallet reaches this one through a SOCKS5 proxy that redirects them.

use crate::gateway::{Connection, Gateways};
use axum::extract::{ConnectInfo, Path, Request};
use axum::routing::{get, post};
use axum::{Router, http::StatusCode};
use fast_socks5::{server::Socks5ServerProtocol, util::target_addr::TargetAddr};
use septet_config::SecretStore;
use septet_devnet::Devnet;
use septet_http::{HttpLimits, HttpServer};
use septet_oblivious::resources::{DISCOVERY_PATH, GATEWAY_PATH, HOST_ROUTE, WORKER_ROUTE};
use septet_oblivious::{Gateway, KeyFile, get_time_ms};
use std::{collections::BTreeMap, net::SocketAddr, sync::Arc};
use tokio::net::{TcpListener, TcpStream};
use tower::ServiceExt as _;

/// Returns a router that decrypts a request with the keys of `key_file`, and lets `target` answer it.
fn create_decrypting_router(key_file: &KeyFile, target: Router) -> Router {
    let gateway = Gateway::new(get_time_ms);
    key_file.update_gateway(&gateway, get_time_ms()).unwrap();
    gateway.create_router(target)
}

async fn redirect_connection(socket: TcpStream, relay_ports: Vec<u16>, own_relay: SocketAddr) -> anyhow::Result<()> {
    socket.set_nodelay(true)?;
    let (protocol, _) = Socks5ServerProtocol::accept_password_auth(socket, |_, _| true).await?;
    let (protocol, _, target) = protocol.read_command().await?;
    let port = match target {
        TargetAddr::Domain(_, port) => port,
        TargetAddr::Ip(address) => address.port(),
    };
    let port = if relay_ports.contains(&port) { own_relay.port() } else { port };
    let mut target = TcpStream::connect(SocketAddr::from(([127, 0, 0, 1], port))).await?;
    target.set_nodelay(true)?;
    tokio::io::copy_bidirectional(&mut protocol.reply_success(target.local_addr()?).await?, &mut target).await?;
    Ok(())
}

/// Starts the relay and its proxy, and returns the proxy's address, unless `devnet` has no relays.
pub async fn start_relay(gateways: &Arc<Gateways>, devnet: &Devnet) -> Option<String> {
    let (relays, hosts): (Vec<_>, Vec<_>) =
        devnet.list_services().unwrap().into_iter().partition(|service| service.role == "relay");
    let discovery_url = format!("http://{}{DISCOVERY_PATH}", relays.first()?.address);
    let mut routers = BTreeMap::new();
    for (bank, urls) in septet_crypto::BankId::ALL.into_iter().zip(&devnet.network.wallet_urls) {
        let key_file = KeyFile(SecretStore::new(&devnet.get_bank(bank).path).get_gateway_keys_path());
        let target = gateways.create_bank_router(bank, urls[0].clone());
        routers.insert(bank.to_string(), create_decrypting_router(&key_file, target));
    }
    for host in hosts {
        let target = gateways.create_host_router(host.name.clone(), format!("http://{}", host.address));
        routers.insert(
            host.name,
            create_decrypting_router(&septet_mailbox_host::get_gateway_key_file(&host.path), target),
        );
    }
    let routers = Arc::new(routers);
    let forward = move |Path(parameters): Path<Vec<String>>, mut request: Request| {
        *request.uri_mut() = GATEWAY_PATH.parse().unwrap();
        routers[&parameters[0]].clone().oneshot(request)
    };
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let get_discovery = async move || match client.get(discovery_url).send().await {
        Ok(response) => (response.status(), response.bytes().await.unwrap_or_default()),
        Err(_) => (StatusCode::BAD_GATEWAY, Default::default()),
    };
    let router = Router::new()
        .route(WORKER_ROUTE, post(forward.clone()))
        .route(HOST_ROUTE, post(forward))
        .route(DISCOVERY_PATH, get(get_discovery));

    let limits = HttpLimits { request_timeout: crate::common::TIMEOUT, ..HttpLimits::default() };
    let server = HttpServer::bind(([127, 0, 0, 1], 0).into(), None, limits).unwrap();
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (own_relay, proxy_address) = (server.get_address(), proxy.local_addr().unwrap());
    // The server does not tell the client's port, so a random one stands for it.
    let describe_client = |ip| Some(ConnectInfo(Connection { peer: SocketAddr::new(ip, rand::random()) }));
    tokio::spawn(server.serve_admitted_clients(router, describe_client));
    let relay_ports: Vec<_> = relays.iter().map(|relay| relay.address.port()).collect();
    tokio::spawn(async move {
        while let Ok((socket, _)) = proxy.accept().await {
            tokio::spawn(redirect_connection(socket, relay_ports.clone(), own_relay));
        }
    });
    Some(proxy_address.to_string())
}
