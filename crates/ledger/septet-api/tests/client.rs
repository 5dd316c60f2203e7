//! The client against mock banks and a mock SOCKS5 proxy on loopback.

use std::{
    collections::BTreeSet,
    net::SocketAddr,
    sync::{Arc, Mutex},
};

use axum::{Router, http::StatusCode, response::Redirect, routing::get};
use septet_api::{ApiClient, ApiError, ClientError, ClientOptions, ErrorCode, encode_response};
use septet_crypto::{AccountId, FREEZE_TREE_CAPACITY, FieldElement, FreezeExcerpt, FreezeSummary, ShardEntry, TileId};
use septet_http::{HttpLimits, HttpServer, TlsIdentity};
use septet_ledger::{
    Sequence,
    view::{GetFreezeExcerpt, GetStatus, GetTile, GetWalletOperation},
};
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _},
    net::{TcpListener, TcpStream},
};

/// Serves `router`, and answers every other path with `unavailable`.
fn start_bank(router: Router, tls: Option<TlsIdentity>) -> SocketAddr {
    let server = HttpServer::bind(([127, 0, 0, 1], 0).into(), tls, HttpLimits::default()).unwrap();
    let address = server.get_address();
    let fallback = async || (StatusCode::SERVICE_UNAVAILABLE, axum::Json(ApiError::from(ErrorCode::Unavailable)));
    tokio::spawn(server.serve(router.fallback(fallback)));
    address
}

async fn get_status_error(url: &str, options: &ClientOptions) -> ClientError {
    ApiClient::new(url, options).unwrap().send_query(&GetStatus).await.unwrap_err()
}

/// Skips `skipped_count` bytes and reads a field with a one-byte length.
async fn read_field(stream: &mut TcpStream, skipped_count: usize) -> Vec<u8> {
    stream.read_exact(&mut vec![0; skipped_count]).await.unwrap();
    let mut field = vec![0; stream.read_u8().await.unwrap().into()];
    stream.read_exact(&mut field).await.unwrap();
    field
}

/// Performs the server's side of a SOCKS5 handshake, and returns the user name and the requested host name.
async fn accept_socks_request(stream: &mut TcpStream) -> (Vec<u8>, Vec<u8>) {
    assert!(read_field(stream, 1).await.contains(&2));
    stream.write_all(&[5, 2]).await.unwrap();
    let (user_name, _password) = (read_field(stream, 1).await, read_field(stream, 0).await);
    stream.write_all(&[1, 0]).await.unwrap();
    let (host_name, _port) = (read_field(stream, 4).await, stream.read_u16().await.unwrap());
    stream.write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0]).await.unwrap();
    (user_name, host_name)
}

#[tokio::test]
async fn isolates_clients_through_proxy() {
    let bank_address = start_bank(Router::new(), None);
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let options = ClientOptions { proxy_address: Some(proxy.local_addr().unwrap().to_string()), ..Default::default() };
    let user_names = Arc::new(Mutex::new(BTreeSet::new()));
    let recorded_names = user_names.clone();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = proxy.accept().await {
            let (user_name, host_name) = accept_socks_request(&mut stream).await;
            assert_eq!(host_name, b"localhost");
            recorded_names.lock().unwrap().insert(user_name);
            let mut bank = TcpStream::connect(bank_address).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut stream, &mut bank).await });
        }
    });

    for expected_circuit_count in [1, 2] {
        let client = ApiClient::new(&format!("http://localhost:{}", bank_address.port()), &options).unwrap();
        let errors = [
            client.send_query(&GetStatus).await.unwrap_err(),
            client.send_query(&GetTile(TileId { level: 0, index: 0, width: 1 })).await.unwrap_err(),
            client.send_query(&GetWalletOperation(Sequence(0))).await.unwrap_err(),
        ];
        assert_eq!(errors.map(|error| error.get_code()), [Some(ErrorCode::Unavailable); 3]);
        assert_eq!(user_names.lock().unwrap().len(), expected_circuit_count);
    }
}

/// Creating a client opens no connection.
#[test]
fn requires_proxy_for_remote_bank() {
    let default_options = ClientOptions::default();
    for url in ["http://127.0.0.1:1", "http://[::1]:1", "https://LOCALHOST"] {
        assert!(ApiClient::new(url, &default_options).is_ok(), "{url}");
    }
    for url in ["https://bank.invalid", "https://localhost.invalid", "https://127.0.0.1@bank.invalid"] {
        let error = ApiClient::new(url, &default_options).unwrap_err();
        assert!(error.to_string().contains("is not a loopback address"), "{error}");
        assert!(ApiClient::new(url, &ClientOptions { allow_direct_connection: true, ..Default::default() }).is_ok());
    }
}

#[tokio::test]
async fn trusts_only_the_given_root_certificate() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("identity.pem");
    let [identity, other] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap());
    std::fs::write(&path, identity.cert.pem() + &identity.signing_key.serialize_pem()).unwrap();
    let url = format!("https://{}", start_bank(Router::new(), Some(TlsIdentity::load(&path, &path).unwrap())));
    for (root, expected_code) in [(identity, Some(ErrorCode::Unavailable)), (other, None)] {
        let options = ClientOptions { root_certificates: Some(root.cert.pem().into()), ..Default::default() };
        assert_eq!(get_status_error(&url, &options).await.get_code(), expected_code);
    }
}

#[tokio::test]
async fn accepts_another_host_only_from_the_given_certificate_itself() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("identity.pem");
    let parameters = rcgen::CertificateParams::new(["previous.example".to_owned()]).unwrap();
    let [key, authority_key] = [(); 2].map(|()| rcgen::KeyPair::generate().unwrap());
    let mut authority_parameters = rcgen::CertificateParams::default();
    authority_parameters.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    let authority = rcgen::CertifiedIssuer::self_signed(authority_parameters, authority_key).unwrap();
    let self_signed = parameters.self_signed(&key).unwrap().pem();
    let issued = parameters.signed_by(&key, &authority).unwrap().pem();
    for (certificate, root, expected_error) in
        [(self_signed.clone(), self_signed, "unavailable"), (issued, authority.pem(), "not valid for name")]
    {
        std::fs::write(&path, certificate + &key.serialize_pem()).unwrap();
        let url = format!("https://{}", start_bank(Router::new(), Some(TlsIdentity::load(&path, &path).unwrap())));
        let options = ClientOptions { root_certificates: Some(root.into()), ..Default::default() };
        let error = format!("{:?}", get_status_error(&url, &options).await).to_lowercase();
        assert!(error.contains(expected_error), "{error}");
    }
}

#[tokio::test]
async fn accepts_a_full_freeze_shard() {
    let (slot_count, shard_roots) = (FREEZE_TREE_CAPACITY as u32, Box::new([FieldElement::ZERO; _]));
    let excerpt = FreezeExcerpt {
        summary: FreezeSummary { version: slot_count.into(), account_count: slot_count.into(), shard_roots },
        shards: vec![
            (1..=slot_count).map(|slot| ShardEntry::for_freeze(AccountId(u64::from(slot).into()), slot)).collect(),
        ],
    };
    let body = encode_response(&excerpt);
    let address = start_bank(Router::new().route("/v1/freeze-list/shards/0/1", get(async || body)), None);
    let client = ApiClient::new(&format!("http://{address}"), &ClientOptions::default()).unwrap();
    assert!(client.send_query(&GetFreezeExcerpt { first_shard: 0, shard_count: 1 }).await.unwrap() == excerpt);
}

#[tokio::test]
async fn rejects_redirect_and_oversized_response() {
    let cases = [
        (get(async || Redirect::temporary("/other")), "HTTP status 307 without a known error code"),
        (get(async || vec![1u8; 5 << 20]), "the body exceeds 4194304 bytes"),
    ];
    for (handler, expected) in cases {
        let url = format!("http://{}", start_bank(Router::new().route("/v1/status", handler), None));
        let error = get_status_error(&url, &ClientOptions::default()).await;
        assert_eq!(error, ClientError::InvalidResponse(expected.to_owned()));
    }
}
