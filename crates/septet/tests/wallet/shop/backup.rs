//! `serve --backup-directory`.

use super::Shop;
use crate::common::wait_until;
use crate::network::Network;
use crate::user::{User, get_text};
use serde_json::json;
use std::fs;

const SERVE: [&str; 5] = ["serve", "--listen", "127.0.0.1:0", "--backup-directory", "backup"];

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn knows_every_sale_after_the_loss_of_its_directory() {
    let network = Network::start().await;
    let (merchant, customer) = tokio::join!(User::create(&network, 0), User::create(&network, 10_000));
    let initial_files = merchant.create_backup();
    let mut command = Shop::create_command(&merchant, "DE02120300000000202051");
    command.args(&SERVE[3..]);
    let shop = Shop::start_command(command).await;
    shop.complete_sale("paid", 1_000, &customer).await;
    let withdrawal = shop.run_transfer("withdrawals/1", &json!({ "minor_units": 100 })).await;
    let open_request = shop.issue_request("open", 500).await;
    // Each update replaces the records, so the second from now on follows a complete copy.
    for _ in 0..2 {
        let read_file = || fs::read(merchant.get_path("backup/records.sqlite")).unwrap();
        let previous_content = read_file();
        wait_until("the backup is updated", async || read_file() != previous_content).await;
    }
    shop.kill_process().await;
    customer.run_command(&["pay", &open_request]).await;

    // A shop that lacks these sales must not overwrite their backup.
    merchant.restore_backup(&initial_files);
    let message = get_text(&merchant.try_command(&SERVE).await.unwrap_err()["message"]);
    assert!(message.contains("it has 2 requests and 1 transfers"), "{message}");
    // Neither may one that has since made more sales, even under the same ids.
    let shop = Shop::start(&merchant).await;
    for id in ["paid", "second", "third"] {
        shop.issue_request(id, 1_000).await;
    }
    shop.run_transfer("withdrawals/2", &json!({ "minor_units": 1_000_000 })).await;
    shop.kill_process().await;
    let message = get_text(&merchant.try_command(&SERVE).await.unwrap_err()["message"]);
    assert!(message.contains("it has 2 requests and 1 transfers"), "{message}");

    fs::remove_dir_all(merchant.get_path("septet-wallet")).unwrap();
    fs::rename(merchant.get_path("backup"), merchant.get_path("septet-wallet")).unwrap();
    let history = merchant.run_command(&["history"]).await;
    assert!(history.as_array().unwrap().iter().any(|row| row["reference"] == withdrawal["reference"]), "{history}");
    let shop = Shop::start(&merchant).await;
    assert_eq!(shop.get_object("requests/paid").await["status"], "paid");
    assert_eq!(shop.get_object("withdrawals/1").await, withdrawal);
    assert_eq!(shop.wait_for_status("requests/open").await["status"], "paid");
    // The original shop must not write to the copy that has replaced it.
    fs::create_dir(merchant.get_path("original")).unwrap();
    for name in ["wallet.bin", "network.json", "connection.json"] {
        fs::copy(merchant.get_path(&format!("septet-wallet/{name}")), merchant.get_path(&format!("original/{name}")))
            .unwrap();
    }
    let arguments = [&SERVE[..4], &["septet-wallet", "--wallet", "original"]].concat();
    let message = get_text(&merchant.try_command(&arguments).await.unwrap_err()["message"]);
    assert!(message.contains("is using"), "{message}");
    shop.kill_process().await;

    for (directory, expected) in
        [(merchant.get_path("septet-wallet"), "own directory"), (customer.get_path("septet-wallet"), "holds a wallet")]
    {
        let error = merchant.try_command(&[&SERVE[..4], &[directory.to_str().unwrap()]].concat()).await.unwrap_err();
        assert!(get_text(&error["message"]).contains(expected), "{error}");
    }
}
