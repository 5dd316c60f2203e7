//! What gateways, relays and their clients decode.

use std::hint::black_box;

use axum::http::{Request, Response};
use rand::RngExt as _;
use rand_chacha::ChaCha8Rng;
use septet_crypto::encode;
use septet_ledger::{CommitteeChain, DirectoryProof, ServiceDirectory};
use septet_oblivious::{Discovery, DiscoveryDocument, GatewaySecret, message};

use crate::{
    Decoder,
    binary::decode_canonical,
    generator::{generate_encoding, generate_value},
};

pub const DECODERS: &[Decoder] = &[
    Decoder { name: "binary_http_request", check_input: check_request, generate_input: generate_request },
    Decoder { name: "binary_http_response", check_input: check_response, generate_input: generate_response },
    Decoder { name: "discovery_document", check_input: check_document, generate_input: generate_document },
    Decoder {
        name: "service_directory",
        check_input: |input| {
            decode_canonical::<ServiceDirectory>(input).map(|directory| black_box(directory.validate())).is_some()
        },
        generate_input: generate_encoding::<ServiceDirectory>,
    },
    Decoder {
        name: "gateway_keys",
        check_input: |input| GatewaySecret::from_bytes(input).is_ok_and(|secret| *secret.to_bytes() == input),
        generate_input: |rng| GatewaySecret::generate(rng.random::<u32>().into(), 3, rng).to_bytes().to_vec(),
    },
];

/// A request that decodes keeps its meaning when it is encoded again.
fn check_request(input: &[u8]) -> bool {
    let Ok(request) = message::decode_request(input) else { return false };
    if let Ok(bytes) = message::encode_request(&request) {
        let copy = message::decode_request(&bytes).expect("an encoded request decodes");
        assert!(copy.method() == request.method() && copy.body() == request.body());
    }
    true
}

fn check_response(input: &[u8]) -> bool {
    message::decode_response(input).is_ok()
}

/// Most mutations of a padded message would change only its padding.
fn remove_padding(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.truncate(128);
    bytes
}

fn generate_request(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let request = Request::post("/v1/payments?hold_ms=1").header("content-type", "a");
    let request = request.body(rng.random::<[u8; 16]>().to_vec().into()).expect("the request is valid");
    remove_padding(message::encode_request(&request).expect("the request is small"))
}

fn generate_response(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let response = Response::builder().status(rng.random_range(200..600u16)).header("content-type", "a");
    let response = response.body(rng.random::<[u8; 16]>().to_vec().into()).expect("the response is valid");
    remove_padding(message::encode_response(&response, 0).expect("the response is small"))
}

/// No document that five banks have not signed gives a client a directory.
fn check_document(input: &[u8]) -> bool {
    let Some(document) = decode_canonical::<DiscoveryDocument>(input) else { return false };
    let committees = CommitteeChain::new(septet_fixtures::create_genesis(None));
    assert!(Discovery::from_proof(committees, document.directory).is_err());
    true
}

fn generate_document(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let (directory, keys) = (DirectoryProof::Genesis(generate_value(rng)), generate_value(rng));
    encode(&DiscoveryDocument { time_ms: rng.random(), committee_changes: Vec::new(), directory, keys })
}
