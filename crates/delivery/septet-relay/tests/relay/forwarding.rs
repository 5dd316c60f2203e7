//! What an honest relay passes on, and what it refuses.

use std::{sync::Arc, time::Duration};

use axum::http::{Request, Response};
use bytes::Bytes;
use fast_socks5::server::Socks5ServerProtocol;
use parking_lot::Mutex;
use septet_api::ClientError;
use septet_oblivious::{
    Destination, Discovery, ObliviousClient, RelayOptions, encapsulate_request, get_time_ms,
    message::MAX_ENCAPSULATED_REQUEST_BYTES, resources::REQUEST_MEDIA_TYPE,
};
use septet_relay::ClientLimits;
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
};

use crate::network::{Network, WORKER, create_echo_request, send_echo};

fn create_get_request(path: &str) -> Request<Bytes> {
    Request::get(path).body(Bytes::new()).unwrap()
}

/// Returns the sizes that the relay sees of `request` and its response, and that response.
async fn send_with_identifying_headers(network: &Network, request: Request<Bytes>) -> ([usize; 2], Response<Bytes>) {
    let (discovery, (client, url)) = (network.fetch_discovery().await, network.create_http_client());
    let key = discovery.find_key(&WORKER.get_gateway(), get_time_ms()).unwrap();
    let (ciphertext, decapsulator) = encapsulate_request(key, &request).unwrap();
    let request_size = ciphertext.len();
    let request = client.post(format!("{url}/v1/banks/1/5?user=a")).header("content-type", REQUEST_MEDIA_TYPE);
    let request =
        ["cookie", "user-agent", "x-forwarded-for"].iter().fold(request, |request, name| request.header(*name, "a"));
    let response = request.body(ciphertext).send().await.unwrap();
    assert_eq!(
        (response.status().as_u16(), &response.headers()["content-type"]),
        (200, &"message/ohttp-res".try_into().unwrap())
    );
    let ciphertext = response.bytes().await.unwrap();
    ([request_size, ciphertext.len()], decapsulator.decapsulate_response(&ciphertext).unwrap())
}

#[tokio::test]
async fn forwards_only_a_body_of_a_fixed_size() {
    let network = Network::start().await;
    for (request, expected_status, expected_response_size) in [
        (create_echo_request(vec![7; 1_500]), 200, 4_128),
        (create_get_request("/missing"), 404, 4_128),
        (create_get_request("/sized/9000000"), 502, 4_128),
        (create_get_request("/padded"), 200, 16_416),
    ] {
        let (sizes, response) = send_with_identifying_headers(&network, request).await;
        assert_eq!((response.status().as_u16(), sizes), (expected_status, [2_103, expected_response_size]));
        let mut names = Vec::from_iter(network.last_headers.lock().keys().map(ToString::to_string));
        names.sort();
        assert_eq!(names, ["content-length", "content-type"]);
    }
}

#[tokio::test]
async fn carries_the_largest_messages_to_a_host() {
    let (network, host) = (Network::start().await, Destination::Host("b".into()));
    let client = network.create_client("second");
    let body = Bytes::from_iter((0..500_000).map(|index| index as u8));
    assert_eq!(client.send_request(&host, &create_echo_request(body.clone())).await.unwrap().body(), &body);
    assert_eq!(
        client.send_request(&host, &create_get_request("/sized/1000000")).await.unwrap().body().len(),
        1_000_000
    );
    let error = client.send_request(&host, &create_echo_request(vec![0; 512 << 10])).await.unwrap_err();
    assert!(matches!(&error, ClientError::Configuration(cause) if cause.contains("at most 524288")), "{error}");
}

async fn read_refusal(request: reqwest::RequestBuilder) -> (u16, String) {
    let response = request.send().await.unwrap();
    let status = response.status().as_u16();
    let error: serde_json::Value = serde_json::from_slice(&response.bytes().await.unwrap()).unwrap();
    (status, error["code"].as_str().unwrap().to_owned())
}

#[tokio::test]
async fn names_the_cause_of_each_refusal() {
    let network = Network::start().await;
    let (client, url) = network.create_http_client();
    let post = |path: &str, size| {
        client.post(format!("{url}{path}")).header("content-type", REQUEST_MEDIA_TYPE).body(vec![0; size])
    };
    for (request, expected_status, expected_code) in [
        (post("/v1/banks/8/0", 1), 404, "unknown_gateway"),
        (post("/v1/banks/1/-1", 1), 404, "unknown_gateway"),
        (post("/v1/hosts/c", 1), 404, "unknown_gateway"),
        (post("/v1/payments", 1), 404, "not_found"),
        (client.get(format!("{url}/v1/hosts/a")), 405, "method_not_allowed"),
        (client.post(format!("{url}/v1/hosts/a")), 415, "unsupported_media_type"),
        (post("/v1/hosts/a", MAX_ENCAPSULATED_REQUEST_BYTES + 1), 413, "request_too_large"),
        (post("/v1/hosts/a", 0), 400, "undecryptable_request"),
        (post("/v1/hosts/a", 2_103), 400, "undecryptable_request"),
    ] {
        assert_eq!(read_refusal(request).await, (expected_status, expected_code.to_owned()));
    }
}

#[tokio::test]
async fn limits_the_rate_of_an_address_over_all_its_connections() {
    let [requests_per_second, burst_size] = [1, 20].map(|limit: u32| limit.try_into().unwrap());
    let limits = ClientLimits { requests_per_second, burst_size, ..ClientLimits::default() };
    let mut network = Network::start_on(&Handle::current(), &Handle::current(), limits).await;
    network.first_server = None;
    // Each of these responses costs the tokens of 64 seconds.
    let options = RelayOptions { timeout: Duration::from_secs(5), ..RelayOptions::new(None).unwrap() };
    let client = ObliviousClient::new(network.fetch_discovery().await, options);
    let error = loop {
        if let Err(error) = client.send_request(&WORKER, &create_get_request("/sized/1000000")).await {
            break error.to_string();
        }
    };
    assert!(error.contains("relay second: HTTP status 429: this address has exceeded the limit of 1 req"), "{error}");
    let (other_client, url) = network.create_http_client();
    assert_eq!(read_refusal(other_client.get(format!("{url}/v1/discovery"))).await, (429, "rate_limited".to_owned()));
}

#[tokio::test]
async fn completes_every_request_of_a_client_that_exceeds_its_rate() {
    let [requests_per_second, burst_size] = [100, 20].map(|limit: u32| limit.try_into().unwrap());
    let limits = ClientLimits { requests_per_second, burst_size, ..ClientLimits::default() };
    let mut network = Network::start_on(&Handle::current(), &Handle::current(), limits).await;
    network.first_server = None;
    let client = network.create_client("second");
    let send_echoes = async |_| {
        for _ in 0..10 {
            assert_eq!(send_echo(&client, "a").await.unwrap(), "a");
        }
    };
    futures::future::join_all((0..50).map(send_echoes)).await;
    let request_count = client.get_statistics().sum_traffic("").request_count;
    assert!(request_count < 1_000, "500 echoes took {request_count} requests");
}

#[tokio::test]
async fn reaches_the_relay_through_a_socks_proxy() {
    let (network, listener) = (Network::start().await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let options = RelayOptions::new(Some(&listener.local_addr().unwrap().to_string())).unwrap();
    let destination = Arc::new(Mutex::new(String::new()));
    let recorded_destination = destination.clone();
    tokio::spawn(async move {
        let socket = listener.accept().await?.0;
        let (protocol, _) = Socks5ServerProtocol::accept_password_auth(socket, |username, _| Some(username)).await?;
        let (protocol, _, address) = protocol.read_command().await?;
        *recorded_destination.lock() = format!("https://{address}");
        let mut target = TcpStream::connect(address.to_string()).await?;
        tokio::io::copy_bidirectional(&mut protocol.reply_success(target.local_addr()?).await?, &mut target).await?;
        anyhow::Ok(())
    });
    let client = ObliviousClient::new(Discovery::from_network(&network.file).unwrap().unwrap(), options);
    client.prefer_relay("second");
    assert_eq!(send_echo(&client, "a").await.unwrap(), "a");
    assert_eq!(*destination.lock(), network.directory.relays[1].url);
}
