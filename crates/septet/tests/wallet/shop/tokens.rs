//! The tokens of a shop whose directory is replaced by an old copy.

use super::Shop;
use crate::common::wait_until;
use crate::gateway::Behavior;
use crate::network::Network;
use crate::user::{User, get_text};
use reqwest::Method;
use septet_api::ErrorCode;
use serde_json::{Value, json};
use std::fs;

impl Shop {
    async fn create_token(&self, id: &str) -> String {
        let body = json!({ "id": id, "scopes": ["read", "withdraw"] }).to_string();
        get_text(&self.send_call(self.create_call(Method::POST, "tokens").body(body)).await["secret"])
    }

    async fn is_accepted(&self, token: &str) -> bool {
        self.create_call(Method::GET, "status").bearer_auth(token).send().await.unwrap().status() != 401
    }

    async fn start_withdrawal(&self, id: &str, token: &str) -> Value {
        let call = self.create_call(Method::PUT, &format!("withdrawals/{id}")).body(r#"{"minor_units": 100}"#);
        serde_json::from_slice(&call.bearer_auth(token).send().await.unwrap().bytes().await.unwrap()).unwrap()
    }
}

/// Waits until every bank has more than `note_count` notes. Only the shop adds any.
async fn wait_for_operation(network: &Network, note_count: u64) {
    wait_until("the ledger has the revocation", async || network.get_checkpoint().await.note_count > note_count).await;
    network.wait_for_anchor().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keeps_tokens_revoked_in_an_old_copy() {
    let network = Network::start().await;
    let merchant = User::create(&network, 1_000).await;
    let shop = Shop::start(&merchant).await;
    let (stolen_token, till_token) = (shop.create_token("stolen").await, shop.create_token("till").await);
    shop.kill_process().await;
    let backup = merchant.create_backup();
    let shop = Shop::start(&merchant).await;
    let note_count = network.get_checkpoint().await.note_count;
    assert_eq!(shop.send_call(shop.create_call(Method::DELETE, "tokens/stolen")).await["id"], "stolen");
    wait_for_operation(&network, note_count).await;
    shop.kill_process().await;

    // Until the old copy has read the ledger, it stores the transfers of both tokens.
    merchant.restore_backup(&backup);
    merchant.gateways.set_policy(|_| Behavior::Reject(ErrorCode::Unavailable));
    let shop = Shop::start(&merchant).await;
    for (id, token) in [("stolen", &stolen_token), ("till", &till_token)] {
        assert_eq!(shop.start_withdrawal(id, token).await["status"], "pending");
    }
    merchant.gateways.set_policy(|_| Behavior::Forward);
    for id in ["stolen", "till"] {
        let path = format!("withdrawals/{id}");
        wait_until("the withdrawal ends", async || shop.wait_for_status(&path).await["status"] != "pending").await;
    }
    assert_eq!(shop.get_object("withdrawals/stolen").await["error"]["code"], "revoked_token");
    assert_eq!(shop.get_object("withdrawals/till").await["status"], "paid");
    wait_until("the token is refused", async || !shop.is_accepted(&stolen_token).await).await;
    assert!(shop.is_accepted(&till_token).await);
    shop.kill_process().await;

    // The operator replaces the main token, which the old copy has too.
    let token_path = merchant.get_path("septet-wallet/shop-token");
    fs::remove_file(&token_path).unwrap();
    network.wait_for_all_banks().await;
    let note_count = network.get_checkpoint().await.note_count;
    let shop = Shop::start(&merchant).await;
    wait_for_operation(&network, note_count).await;
    shop.kill_process().await;
    merchant.restore_backup(&backup);
    let shop = Shop::start(&merchant).await;
    wait_until("the main token is refused", async || !shop.is_accepted(&shop.token).await).await;
    assert!(!shop.is_accepted(&till_token).await);
    shop.kill_process().await;
    fs::remove_file(&token_path).unwrap();
    let shop = Shop::start(&merchant).await;
    assert_eq!(shop.run_transfer("withdrawals/new", &json!({ "minor_units": 100 })).await["status"], "paid");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn confirms_a_deletion_only_when_the_ledger_has_it() {
    let network = Network::start().await;
    let merchant = User::create(&network, 1_000).await;
    let shop = Shop::start(&merchant).await;
    let token = shop.create_token("stolen").await;
    shop.kill_process().await;
    let backup = merchant.create_backup();
    merchant.gateways.set_policy(|_| Behavior::Reject(ErrorCode::Unavailable));
    let shop = Shop::start(&merchant).await;
    assert_eq!(shop.start_withdrawal("accepted", &token).await["status"], "pending");
    let delete_token = async || shop.send_call(shop.create_call(Method::DELETE, "tokens/stolen")).await;
    assert_eq!(delete_token().await["code"], "unavailable");
    assert!(!shop.is_accepted(&token).await);
    merchant.gateways.set_policy(|_| Behavior::Forward);
    wait_until("the deletion is confirmed", async || delete_token().await["code"] != "unavailable").await;
    assert_eq!(shop.wait_for_status("withdrawals/accepted").await["error"]["code"], "revoked_token");
    shop.kill_process().await;

    merchant.restore_backup(&backup);
    merchant.gateways.fail_hosts();
    let shop = Shop::start(&merchant).await;
    wait_until("the token is refused", async || !shop.is_accepted(&token).await).await;
}

/// Without the ledger, the copy cannot be told from a shop that has crashed, and that one must sell.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the old copy accepts the deleted token")]
async fn known_issue_old_copy_refuses_a_deleted_token_without_the_banks() {
    let network = Network::start().await;
    let merchant = User::create(&network, 0).await;
    let shop = Shop::start(&merchant).await;
    let token = shop.create_token("stolen").await;
    shop.kill_process().await;
    let backup = merchant.create_backup();
    let shop = Shop::start(&merchant).await;
    let delete_token = async || shop.send_call(shop.create_call(Method::DELETE, "tokens/stolen")).await;
    wait_until("the deletion is confirmed", async || delete_token().await["code"] != "unavailable").await;
    shop.kill_process().await;
    merchant.restore_backup(&backup);
    merchant.gateways.set_policy(|_| Behavior::Reject(ErrorCode::Unavailable));
    let shop = Shop::start(&merchant).await;
    assert!(!shop.is_accepted(&token).await, "the old copy accepts the deleted token");
}
