//! The server's protocols and limits, over loopback sockets.

use std::{net::SocketAddr, time::Duration};

use axum::{
    Extension, Router,
    routing::{get, post},
};
use reqwest::{Certificate, Client, Version};
use septet_http::{ConnectionHandle, HttpLimits, HttpServer, TlsIdentity};
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _},
    net::{TcpListener, TcpSocket, TcpStream},
    task::JoinSet,
};

const TEST_TIMEOUT: Duration = Duration::from_secs(20);
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;

async fn answer_slowly() -> &'static str {
    tokio::time::sleep(Duration::from_millis(200)).await;
    "text"
}

fn start_echo_server(tls: Option<TlsIdentity>, limits: HttpLimits) -> SocketAddr {
    let server = HttpServer::bind(([127, 0, 0, 1], 0).into(), tls, limits).unwrap();
    let address = server.get_address();
    tokio::spawn(server.serve(
        Router::new().route("/", post(async |body: String| body).get("text")).route("/slow", get(answer_slowly)),
    ));
    address
}

async fn read_until_closed(mut stream: TcpStream) -> String {
    let mut response = String::new();
    tokio::time::timeout(TEST_TIMEOUT, stream.read_to_string(&mut response)).await.unwrap().unwrap();
    response
}

async fn assert_echo(client: reqwest::ClientBuilder, url: &str, expected_version: Version) {
    let response = client.no_proxy().build().unwrap().post(url).body("text").send().await.unwrap();
    assert_eq!(response.version(), expected_version);
    assert_eq!(response.text().await.unwrap(), "text");
}

#[tokio::test]
async fn serves_both_versions_without_tls() {
    let url = format!("http://{}", start_echo_server(None, HttpLimits::default()));
    assert_echo(Client::builder(), &url, Version::HTTP_11).await;
    assert_echo(Client::builder().http2_prior_knowledge(), &url, Version::HTTP_2).await;
}

#[tokio::test]
async fn serves_both_versions_with_tls_and_rejects_mismatched_key() {
    let directory = tempfile::tempdir().unwrap();
    let (certificate_path, key_path) = (directory.path().join("certificate.pem"), directory.path().join("key.pem"));
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    std::fs::write(&certificate_path, identity.cert.pem()).unwrap();
    std::fs::write(&key_path, rcgen::KeyPair::generate().unwrap().serialize_pem()).unwrap();
    let error = TlsIdentity::load(&certificate_path, &key_path).err().unwrap();
    assert!(error.to_string().contains("is not a certificate for the key"), "{error}");

    std::fs::write(&key_path, identity.signing_key.serialize_pem()).unwrap();
    let tls = TlsIdentity::load(&certificate_path, &key_path).unwrap();
    let url = format!("https://{}", start_echo_server(Some(tls), HttpLimits::default()));
    let create_builder = || Client::builder().tls_certs_only([Certificate::from_der(identity.cert.der()).unwrap()]);
    assert_echo(create_builder().http1_only(), &url, Version::HTTP_11).await;
    assert_echo(create_builder(), &url, Version::HTTP_2).await;
}

#[test]
fn loads_pem_files_with_byte_order_marks_and_names_other_formats() {
    let directory = tempfile::tempdir().unwrap();
    let (certificate_path, key_path) = (directory.path().join("certificate.pem"), directory.path().join("key.pem"));
    let load_identity = |certificate: &[u8], key: &[u8]| {
        std::fs::write(&certificate_path, certificate).unwrap();
        std::fs::write(&key_path, key).unwrap();
        TlsIdentity::load(&certificate_path, &key_path)
    };
    let leaf = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (certificate, key) = (leaf.cert.pem(), leaf.signing_key.serialize_pem());
    let mut issuer = rcgen::CertificateParams::default();
    issuer.not_after = rcgen::date_time_ymd(2038, 1, 1);
    let issuer_pem = issuer.self_signed(&leaf.signing_key).unwrap().pem();
    let chain = format!("\u{feff}{certificate}\u{feff}{issuer_pem}").replace('\n', "\r\n");
    let identity = load_identity(chain.as_bytes(), format!("\u{feff}{key}").as_bytes()).unwrap();
    assert_eq!(*identity.get_validity().end(), issuer.not_after.unix_timestamp());

    let utf16 = Vec::from_iter(format!("\u{feff}{certificate}").encode_utf16().flat_map(u16::to_le_bytes));
    let (certificate, key) = (certificate.as_bytes(), key.as_bytes());
    for (certificate, key, expected) in [
        (&b"\n"[..], key, "certificate.pem: the file is empty"),
        (leaf.cert.der(), key, "certificate.pem: the file is not UTF-8 text"),
        (&utf16, key, "certificate.pem: the file is not UTF-8 text"),
        (key, key, "certificate.pem: the file has no PEM certificate"),
        (certificate, b"", "key.pem: the file is empty"),
        (certificate, &leaf.signing_key.serialize_der(), "key.pem: the file is not UTF-8 text"),
        (certificate, certificate, "key.pem: the file has no unencrypted PEM private key"),
    ] {
        let message = format!("{:#}", load_identity(certificate, key).err().unwrap());
        assert!(message.contains(expected), "expected {expected:?} in {message:?}");
    }
}

#[tokio::test]
async fn closes_idle_and_incomplete_requests() {
    let timeout = Duration::from_millis(500);
    let limits = HttpLimits { idle_timeout: 4 * timeout, request_timeout: timeout, ..HttpLimits::default() };
    let address = start_echo_server(None, limits);
    let exchange_text = async |request: &str| {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(request.as_bytes()).await.unwrap();
        read_until_closed(stream).await
    };
    let (idle, partial_header, partial_body) = tokio::join!(
        exchange_text(""),
        exchange_text("POST / HTTP/1.1\r\nHost"),
        exchange_text("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\nabc"),
    );
    assert_eq!((idle.as_str(), partial_header.as_str()), ("", ""));
    assert!(partial_body.starts_with("HTTP/1.1 408"), "{partial_body}");
}

#[tokio::test]
async fn evicts_idle_connection_at_limit() {
    let idle_timeout = 10 * TEST_TIMEOUT;
    let address = start_echo_server(None, HttpLimits { max_connections: 2, idle_timeout, ..HttpLimits::default() });
    let oldest_stream = TcpStream::connect(address).await.unwrap();
    let _second_stream = TcpStream::connect(address).await.unwrap();
    assert_echo(Client::builder(), &format!("http://{address}"), Version::HTTP_11).await;
    assert_eq!(read_until_closed(oldest_stream).await, "");
}

#[tokio::test]
async fn completes_every_request_of_more_clients_than_the_limit() {
    let address = start_echo_server(None, HttpLimits { max_connections: 8, ..HttpLimits::default() });
    let mut clients = JoinSet::new();
    for index in 0..32 {
        let builder = Client::builder().no_proxy().timeout(TEST_TIMEOUT);
        let client = if index % 2 == 0 { builder.http2_prior_knowledge() } else { builder }.build().unwrap();
        clients.spawn(async move {
            let text = client.get(format!("http://{address}/slow")).send().await.unwrap().text().await.unwrap();
            (text, client)
        });
    }
    assert!(clients.join_all().await.iter().all(|(text, _)| text == "text"));
}

#[tokio::test]
async fn admits_a_client_while_incomplete_requests_hold_every_connection() {
    let address = start_echo_server(None, HttpLimits { max_connections: 1, ..HttpLimits::default() });
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(b"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\nabc").await.unwrap();
    assert_echo(Client::builder().timeout(TEST_TIMEOUT), &format!("http://{address}"), Version::HTTP_11).await;
}

#[tokio::test]
async fn serves_clients_after_a_handler_panics_on_a_closed_connection() {
    const BUDGET: usize = 1 << 20;
    async fn exceed_budget_and_panic(Extension(connection): Extension<ConnectionHandle>) {
        let _reservation = connection.reserve_bytes(2 * BUDGET);
        panic!("a fault in the handler");
    }
    let limits = HttpLimits { max_buffered_bytes: BUDGET, ..HttpLimits::default() };
    let server = HttpServer::bind(([127, 0, 0, 1], 0).into(), None, limits).unwrap();
    let url = format!("http://{}", server.get_address());
    tokio::spawn(server.serve(Router::new().route("/", get(exceed_budget_and_panic).post(async |body: String| body))));
    assert!(Client::builder().no_proxy().build().unwrap().get(&url).send().await.is_err());
    assert_echo(Client::builder().timeout(TEST_TIMEOUT), &url, Version::HTTP_11).await;
}

fn encode_frame(frame_type: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[frame_type, flags], &stream_id.to_be_bytes(), payload].concat()
}

const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

/// Repeats the HTTP/2 request with `header_block` and reads nothing, until the server closes the connection.
async fn send_unread_requests(address: SocketAddr, header_block: &[u8], flags: u8) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4 << 10).unwrap();
    let mut stream = socket.connect(address).await.unwrap();
    let mut bytes = [PREFACE, &encode_frame(SETTINGS, 0, 0, &[])[..]].concat();
    let mut stream_ids = (1..).step_by(2);
    while stream.write_all(&bytes).await.is_ok() {
        bytes = stream_ids.by_ref().take(100).flat_map(|id| encode_frame(HEADERS, flags, id, header_block)).collect();
        tokio::task::yield_now().await;
    }
}

#[tokio::test]
async fn closes_connection_whose_unread_responses_exceed_the_budget() {
    let limits = HttpLimits {
        max_streams_per_connection: 1 << 20,
        max_buffered_bytes: 2 << 20,
        idle_timeout: 100 * TEST_TIMEOUT,
        request_timeout: Duration::from_millis(1),
        ..HttpLimits::default()
    };
    let address = start_echo_server(None, limits);
    // HPACK blocks. 0x82, 0x83, 0x84 and 0x86 are the static entries GET, POST, / and http.
    let requests: [(&str, &[u8], u8); 4] = [
        ("GET", b"\x82\x86\x84", END_HEADERS | END_STREAM),
        ("HEAD", b"\x02\x04HEAD\x86\x84", END_HEADERS | END_STREAM),
        ("POST without its body", b"\x83\x86\x84", END_HEADERS),
        ("CONNECT with a body", b"\x02\x07CONNECT\x01\x01a\x0f\x0d\x011", END_HEADERS),
    ];
    for (name, header_block, flags) in requests {
        let result = tokio::time::timeout(3 * TEST_TIMEOUT, send_unread_requests(address, header_block, flags)).await;
        assert!(result.is_ok(), "the connection with unread responses to {name} stays open");
        let client = Client::builder().no_proxy().http2_prior_knowledge().build().unwrap();
        assert_eq!(client.head(format!("http://{address}")).send().await.unwrap().status(), 200);
    }
}

fn read_peak_memory_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

#[tokio::test]
async fn bounds_the_memory_of_many_connections_that_send_at_once() {
    const BUDGET: usize = 32 << 20;
    const ZERO_STREAM_WINDOW: &[u8] = &[0, 4, 0, 0, 0, 0];
    let limits =
        HttpLimits { max_streams_per_connection: 1 << 15, max_buffered_bytes: BUDGET, ..HttpLimits::default() };
    let address = start_echo_server(None, limits);
    let mut bytes = [PREFACE, &encode_frame(SETTINGS, 0, 0, ZERO_STREAM_WINDOW)].concat();
    let encode_request = |index: u32| encode_frame(HEADERS, END_HEADERS | END_STREAM, 2 * index + 1, b"\x82\x86\x84");
    bytes.extend((0..10_000).flat_map(encode_request));
    let start_size = read_peak_memory_bytes();
    // The requests of one connection alone exceed the budget, so the server closes each.
    let send_requests = async || {
        let mut stream = TcpStream::connect(address).await.unwrap();
        let _ = stream.write_all(&bytes).await;
        let _ = tokio::io::copy(&mut stream, &mut tokio::io::sink()).await;
    };
    let clients = futures::future::join_all((0..400).map(|_| send_requests()));
    tokio::time::timeout(3 * TEST_TIMEOUT, clients).await.unwrap();
    let growth = read_peak_memory_bytes() - start_size;
    assert!(growth < 4 * BUDGET, "memory grew by {growth} bytes with a budget of {BUDGET}");
    assert_echo(Client::builder().http2_prior_knowledge(), &format!("http://{address}"), Version::HTTP_2).await;
}

/// Forwards one connection. Like Tor, it accepts the server's output at once, and delivers the first megabyte at 40 kB/s.
async fn run_slow_proxy(listener: TcpListener, server_address: SocketAddr) {
    let (mut requests, mut download) = listener.accept().await.unwrap().0.into_split();
    let (mut responses, mut upload) = TcpStream::connect(server_address).await.unwrap().into_split();
    let (mut buffer_input, mut buffer_output) = tokio::io::duplex(16 << 20);
    tokio::spawn(async move { tokio::io::copy(&mut requests, &mut upload).await });
    tokio::spawn(async move { tokio::io::copy(&mut responses, &mut buffer_input).await });
    let (mut packet, mut delivered_size) = ([0; 4_000], 0);
    while let size @ 1.. = buffer_output.read(&mut packet).await.unwrap() {
        download.write_all(&packet[..size]).await.unwrap();
        delivered_size += size;
        if delivered_size < 1_000_000 {
            tokio::time::sleep(Duration::from_secs(size as u64) / 40_000).await;
        }
    }
}

#[tokio::test]
async fn completes_a_download_that_is_buffered_beyond_the_idle_timeout() {
    const BODY_SIZE: usize = 12_000_000;
    let limits = HttpLimits { idle_timeout: Duration::from_secs(2), ..HttpLimits::default() };
    let server = HttpServer::bind(([127, 0, 0, 1], 0).into(), None, limits).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(run_slow_proxy(listener, server.get_address()));
    tokio::spawn(server.serve(Router::new().route("/", get(async || vec![0; BODY_SIZE]))));
    let client = Client::builder().no_proxy().http2_prior_knowledge().build().unwrap();
    assert_eq!(client.get(url).send().await.unwrap().bytes().await.unwrap().len(), BODY_SIZE);
}

/// The server ends the connection while the last part of the response is still in its socket's send buffer.
#[tokio::test]
async fn delivers_the_last_response_to_a_client_that_sends_window_updates() {
    const BODY_SIZE: usize = 1 << 20;
    const GO_AWAY: u8 = 7;
    const WINDOW_UPDATE: u8 = 8;
    const LARGE_STREAM_WINDOW: &[u8] = &[0, 4, 1, 0, 0, 0];
    let server = HttpServer::bind(([127, 0, 0, 1], 0).into(), None, HttpLimits::default()).unwrap();
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(16 << 10).unwrap();
    let mut stream = socket.connect(server.get_address()).await.unwrap();
    tokio::spawn(server.serve(Router::new().route("/", get(async || vec![b'a'; BODY_SIZE]))));
    let encode_window_update = |size: usize| encode_frame(WINDOW_UPDATE, 0, 0, &(size as u32).to_be_bytes());
    let request = [
        PREFACE,
        &encode_frame(SETTINGS, 0, 0, LARGE_STREAM_WINDOW),
        &encode_window_update(BODY_SIZE),
        &encode_frame(HEADERS, END_HEADERS | END_STREAM, 1, b"\x82\x86\x84"),
        &encode_frame(GO_AWAY, 0, 0, &[0; 8]),
    ];
    stream.write_all(&request.concat()).await.unwrap();
    let (mut packet, mut received_size) = ([0; 4_000], 0);
    while let size @ 1.. = stream.read(&mut packet).await.unwrap() {
        received_size += size;
        stream.write_all(&encode_window_update(size)).await.unwrap();
    }
    assert!(received_size > BODY_SIZE, "received {received_size} bytes of a body of {BODY_SIZE}");
}

#[tokio::test]
async fn accepts_an_upload_that_outlasts_the_request_timeout() {
    const BODY_SIZE: usize = 96 << 10;
    let request_timeout = Duration::from_millis(200);
    let address = start_echo_server(None, HttpLimits { request_timeout, ..HttpLimits::default() });
    let mut stream = TcpStream::connect(address).await.unwrap();
    let head = format!("POST / HTTP/1.1\r\nHost: a\r\nConnection: close\r\nContent-Length: {BODY_SIZE}\r\n\r\n");
    stream.write_all(&[head.as_bytes(), &[b'a'; BODY_SIZE / 6]].concat()).await.unwrap();
    for _ in 1..6 {
        tokio::time::sleep(request_timeout).await;
        stream.write_all(&[b'a'; BODY_SIZE / 6]).await.unwrap();
    }
    assert!(read_until_closed(stream).await.starts_with("HTTP/1.1 200"));
}

#[tokio::test]
async fn gives_no_time_for_a_body_that_is_only_announced() {
    let request_timeout = Duration::from_millis(200);
    let address = start_echo_server(None, HttpLimits { request_timeout, ..HttpLimits::default() });
    let mut stream = TcpStream::connect(address).await.unwrap();
    let head = format!("POST / HTTP/1.1\r\nHost: a\r\nConnection: close\r\nContent-Length: {}\r\n\r\n", 128 << 10);
    stream.write_all(&[head.as_bytes(), &[b'a'; 1 << 10]].concat()).await.unwrap();
    assert!(read_until_closed(stream).await.starts_with("HTTP/1.1 408"));
}
