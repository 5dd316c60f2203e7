//! A relay that is down, stalls or lies.

use std::{sync::Arc, time::Duration};

use axum::{Router, http::StatusCode, routing::post};
use bytes::Bytes;
use futures::{StreamExt as _, stream::FuturesUnordered};
use septet_oblivious::{
    ObliviousClient, RelayOptions, RequestOptions, message::MAX_RESPONSE_BYTES, resources::REQUEST_MEDIA_TYPE,
};
use tokio::sync::OnceCell;

use crate::network::{Network, bind_tls_server, send_echo};

/// Returns a client that has all keys and prefers the relay `first`.
async fn create_informed_client(network: &Network, hedge_delay: Duration) -> ObliviousClient {
    let options = RelayOptions { hedge_delay, timeout: Duration::from_hours(1), ..RelayOptions::new(None).unwrap() };
    let client = ObliviousClient::new(network.fetch_discovery().await, options);
    client.prefer_relay("first");
    client
}

async fn assert_fails_over(client: &ObliviousClient) {
    assert_eq!(client.list_relays(), ["first", "second"]);
    assert_eq!(send_echo(client, "new").await.unwrap(), "new");
    assert_eq!(client.list_relays(), ["second", "first"]);
}

#[tokio::test]
async fn fails_over_from_a_relay_that_is_down() {
    let mut network = Network::start().await;
    network.first_server = None;
    assert_fails_over(&network.create_client("first")).await;
}

/// With its own schedule of retries, a request ends at the first failure that the gateway can have caused.
#[tokio::test]
async fn blames_no_gateway_for_a_relay_without_a_discovery_document() {
    let mut network = Network::start().await;
    network.serve_first_relay(Router::new());
    let options = septet_oblivious::RequestOptions { relay_index: Some(0), ..Default::default() };
    assert_fails_over(&network.create_client("first").with_request_options(options)).await;
}

#[tokio::test]
async fn fails_over_from_a_relay_that_invents_responses() {
    for (status, size) in [(200, 0), (200, 4_128), (200, 8 << 20), (307, 0), (400, 0), (429, 100)] {
        let mut network = Network::start().await;
        let status = StatusCode::from_u16(status).unwrap();
        network.serve_first_relay(Router::new().fallback(async move || (status, vec![0; size])));
        assert_fails_over(&network.create_client("first")).await;
        assert_fails_over(&create_informed_client(&network, Duration::from_hours(1)).await).await;
    }
}

#[tokio::test]
async fn fails_over_from_a_relay_that_replays_a_response() {
    let mut network = Network::start().await;
    let ((http_client, url), first_response) = (network.create_http_client(), Arc::new(OnceCell::new()));
    let forward_once = async move |body: Bytes| {
        let request = http_client.post(format!("{url}/v1/banks/1/0")).header("content-type", REQUEST_MEDIA_TYPE);
        let fetch_response = async || request.body(body).send().await.unwrap().bytes().await.unwrap();
        first_response.get_or_init(fetch_response).await.clone()
    };
    network.serve_first_relay(Router::new().fallback(post(forward_once)));
    let client = create_informed_client(&network, Duration::from_hours(1)).await;
    assert_eq!(send_echo(&client, "old").await.unwrap(), "old");
    assert_fails_over(&client).await;
}

#[tokio::test]
async fn hedges_a_relay_that_stalls() {
    let mut network = Network::start().await;
    network.serve_first_relay(Router::new().fallback(std::future::pending::<()>));
    assert_fails_over(&create_informed_client(&network, Duration::from_millis(50)).await).await;
}

#[tokio::test]
async fn hedges_a_relay_that_streams_bytes_without_end() {
    let mut network = Network::start().await;
    let stream_bytes = async || {
        axum::body::Body::from_stream(futures::stream::repeat(()).then(async |()| {
            tokio::time::sleep(Duration::from_millis(50)).await;
            Ok::<_, std::convert::Infallible>(vec![0; 4_096])
        }))
    };
    network.serve_first_relay(Router::new().fallback(stream_bytes));
    let received_size = Arc::new(std::sync::atomic::AtomicUsize::new(0));
    let options = RequestOptions { received_size: Some(received_size.clone()), ..RequestOptions::default() };
    let client = create_informed_client(&network, Duration::from_secs(1)).await;
    assert_fails_over(&client.with_request_options(options)).await;
    let received_size = received_size.load(std::sync::atomic::Ordering::Relaxed);
    assert!(received_size < MAX_RESPONSE_BYTES / 2, "the client has waited for {received_size} bytes");
}

#[tokio::test]
async fn limits_the_requests_in_flight_at_one_relay() {
    let mut network = Network::start().await;
    network.serve_first_relay(Router::new().fallback(std::future::pending::<()>));
    let (hedge_delay, timeout) = (Duration::from_hours(1), Duration::from_secs(60));
    let options = RelayOptions { hedge_delay, timeout, ..RelayOptions::new(None).unwrap() };
    let client = ObliviousClient::new(network.fetch_discovery().await, options);
    client.prefer_relay("first");
    let echoes = FuturesUnordered::from_iter((0..520).map(|_| send_echo(&client, "a")));
    assert!(echoes.take(8).all(async |result| result.is_ok()).await);
    // Only the last 8 have failed over, and they have never been sent to the first relay.
    assert_eq!(client.get_statistics().sum_traffic("").request_count, 520);
}

#[tokio::test]
async fn refuses_a_relay_with_another_certificate() {
    let mut network = Network::start().await;
    network.first_server = None;
    network.directory.relays[1].tls_certificate = Some(bind_tls_server().1);
    let mut content = (*network.file.genesis).clone();
    content.directory_hash = Some(network.directory.compute_hash());
    network.file.genesis = content.try_into().unwrap();
    network.file.directory = Some(septet_ledger::DirectoryProof::Genesis(network.directory.clone()));
    let error = send_echo(&network.create_client("first"), "a").await.unwrap_err().to_string();
    assert!(error.contains("relay first: cannot connect") && error.contains("invalid peer certificate"), "{error}");
}

/// Returns a client whose preferred relay accepts every request and answers none.
async fn create_stalled_client(network: &mut Network) -> ObliviousClient {
    let discovery = network.fetch_discovery().await;
    network.serve_first_relay(Router::new().fallback(std::future::pending::<()>));
    let (hedge_delay, initial_latency) = (Duration::from_millis(20), Duration::ZERO);
    let options = RelayOptions { hedge_delay, initial_latency, ..RelayOptions::new(None).unwrap() };
    let client = ObliviousClient::new(discovery, options);
    client.prefer_relay("first");
    client
}

#[tokio::test]
async fn avoids_a_stalled_relay_in_the_next_process() {
    let mut network = Network::start().await;
    let client = create_stalled_client(&mut network).await;
    assert_fails_over(&client).await;
    let next_client = create_informed_client(&network, Duration::from_hours(1)).await;
    next_client.restore_health(client.get_health());
    next_client.shuffle_relays(Duration::ZERO);
    assert_eq!(send_echo(&next_client, "new").await.unwrap(), "new");
    assert_eq!(next_client.get_statistics().sum_traffic("").request_count, 1);
}

#[tokio::test]
async fn draws_a_relay_that_does_not_depend_on_earlier_requests() {
    let network = Network::start().await;
    let client = network.create_client("second");
    send_echo(&client, "new").await.unwrap();
    let discovery = client.get_discovery();
    let start_process = |_| {
        let next_client = ObliviousClient::new(discovery.clone(), RelayOptions::new(None).unwrap());
        next_client.restore_health(client.get_health());
        next_client.list_relays()
    };
    assert_eq!(std::collections::BTreeSet::from_iter((0..64).map(start_process)).len(), 2);
    let start_payment = |_| {
        client.shuffle_relays(Duration::ZERO);
        client.list_relays()
    };
    assert_eq!(std::collections::BTreeSet::from_iter((0..64).map(start_payment)).len(), 2);
}

#[tokio::test]
async fn moves_all_concurrent_requests_off_a_stalled_relay_despite_the_hedge_budget() {
    let mut network = Network::start().await;
    let client = create_stalled_client(&mut network).await;
    for result in futures::future::join_all((0..100).map(|_| send_echo(&client, "new"))).await {
        assert_eq!(result.unwrap(), "new");
    }
    assert!(client.get_statistics().sum_traffic("").request_count <= 200);
}
