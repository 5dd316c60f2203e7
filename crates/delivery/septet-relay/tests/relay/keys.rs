//! All clients use one key of a gateway on each day, whatever a gateway or a relay offers them.

use std::sync::{Arc, atomic::Ordering};

use axum::{Router, http::StatusCode, routing::get};
use bytes::Bytes;
use parking_lot::Mutex;
use septet_api::encode_response;
use septet_ledger::{DirectoryProof, KEY_PERIOD_MS, KeyTree};
use septet_oblivious::{
    Discovery, DiscoveryDocument, Gateway, GatewaySecret, KeyFile, get_time_ms, resources::DISCOVERY_PATH,
};

use crate::network::{Network, WORKER, send_echo};

/// Serves `document` as the relay `first`, and returns the key identifiers of the requests that it gets.
fn serve_document(network: &mut Network, document: DiscoveryDocument) -> Arc<Mutex<Vec<u8>>> {
    let key_ids = Arc::<Mutex<Vec<u8>>>::default();
    let recorded_ids = key_ids.clone();
    let record_key_id = async move |body: Bytes| {
        recorded_ids.lock().push(body[0]);
        StatusCode::BAD_GATEWAY
    };
    let router = Router::new().route(DISCOVERY_PATH, get(async move || encode_response(&document)));
    network.serve_first_relay(router.fallback(record_key_id));
    key_ids
}

#[tokio::test]
async fn encrypts_to_no_key_outside_the_certified_schedule() {
    for replaces_directory in [false, true] {
        let mut network = Network::start().await;
        let mut document = network.fetch_discovery().await.to_document(get_time_ms());
        let own_tree = KeyTree::new(network.directory.banks[0].key_schedule.first_day, vec![[9; 32]; 32]);
        document.keys.iter_mut().for_each(|(_, key)| *key = own_tree.prove_key(key.index).unwrap());
        if replaces_directory {
            let mut directory = network.directory.clone();
            directory.banks[0].key_schedule = own_tree.get_schedule();
            document.directory = DirectoryProof::Genesis(directory);
        }
        let key_ids = serve_document(&mut network, document);
        assert_eq!(send_echo(&network.create_client("first"), "a").await.unwrap(), "a");
        assert_eq!(*key_ids.lock(), [0; 0]);
    }
}

#[tokio::test]
async fn uses_a_false_time_only_with_the_relay_that_reports_it() {
    let mut network = Network::start().await;
    let tomorrow_ms = get_time_ms() + KEY_PERIOD_MS;
    let document = network.fetch_discovery().await.to_document(tomorrow_ms);
    let key_ids = serve_document(&mut network, document);
    // The gateway now refuses tomorrow's key, so a success shows that the second relay has carried today's.
    network.gateway_offset_ms.store(-(KEY_PERIOD_MS as i64), Ordering::Relaxed);
    assert_eq!(send_echo(&network.create_client("first"), "a").await.unwrap(), "a");
    assert_eq!(*key_ids.lock(), [11]);
}

#[tokio::test]
async fn accepts_a_key_only_within_one_day_of_its_own() {
    let mut network = Network::start().await;
    network.first_server = None;
    let client = network.create_client("second");
    for (day_count, is_accepted) in [(-2, false), (-1, true), (0, true), (1, true), (2, false)] {
        network.gateway_offset_ms.store(day_count * KEY_PERIOD_MS as i64, Ordering::Relaxed);
        match send_echo(&client, "a").await {
            Ok(body) => assert!(is_accepted && body == "a"),
            Err(error) => assert!(!is_accepted && error.to_string().contains("no certified key that bank 1 accepts")),
        }
    }
}

#[tokio::test]
async fn knows_the_next_key_before_its_day_starts() {
    let network = Network::start().await;
    let discovery = network.fetch_discovery().await;
    let find_index =
        |day_count| Some(discovery.find_key(&WORKER.get_gateway(), get_time_ms() + day_count * KEY_PERIOD_MS)?.index);
    assert_eq!([0, 1, 2].map(find_index), [Some(10), Some(11), None]);

    let mut restored = Discovery::from_network(&network.file).unwrap().unwrap();
    let document = discovery.to_document(get_time_ms());
    restored.add_document(document.clone()).unwrap();
    assert_eq!(restored.to_document(document.time_ms), document);
}

#[tokio::test]
async fn fails_at_a_gateway_with_other_keys() {
    let mut network = Network::start().await;
    network.first_server = None;
    network.gateway.set_secret(GatewaySecret::generate(get_time_ms() - 10 * KEY_PERIOD_MS, 32, &mut rand::rng()));
    let error = send_echo(&network.create_client("second"), "a").await.unwrap_err().to_string();
    assert!(error.contains("no certified key that bank 1 accepts"), "{error}");
}

#[test]
fn erases_expired_keys_from_the_key_file() {
    let directory = tempfile::tempdir().unwrap();
    let (file, gateway) = (KeyFile(directory.path().join("gateway.keys")), Gateway::new(get_time_ms));
    file.update_gateway(&gateway, 0).unwrap();
    assert_eq!(gateway.get_schedule(), None);
    let schedule = file.create_if_absent(0, &mut rand::rng()).unwrap();
    let has_expired_key = [KEY_PERIOD_MS, 2 * KEY_PERIOD_MS].map(|time_ms| {
        file.update_gateway(&gateway, time_ms).unwrap();
        let mut secret = GatewaySecret::from_bytes(&std::fs::read(&file.0).unwrap()).unwrap();
        secret.erase_expired_keys(2 * KEY_PERIOD_MS)
    });
    assert_eq!((has_expired_key, gateway.get_schedule()), ([true, false], Some(schedule)));
    assert_eq!(file.create_if_absent(get_time_ms(), &mut rand::rng()).unwrap(), schedule);
}
