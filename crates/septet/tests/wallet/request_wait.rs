//! The payments that `request --wait` does not learn from one receipt.

use crate::common::TIMEOUT;
use crate::network::Network;
use crate::traffic::create_output;
use crate::user::User;
use septet_wallet::PaymentRequest;
use std::process::Stdio;
use tokio::io::{AsyncBufReadExt as _, BufReader};

async fn assert_reported_payment(user: User, pay_request: impl AsyncFnOnce(PaymentRequest)) {
    let mut command = user.create_command(&["request", "--amount", "10", "--wait"]);
    let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(process.stdout.take().unwrap()).lines();
    let mut read_line = async || tokio::time::timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap().unwrap();
    pay_request(read_line().await.parse().unwrap()).await;
    assert!(read_line().await.starts_with("Paid."));
    assert!(read_line().await.contains("10.00"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_a_payment_that_the_long_poll_misses() {
    let network = Network::start().await;
    let users = tokio::join!(User::create(&network, 0), User::create(&network, 0), User::create(&network, 0));
    users.0.gateways.fail_hosts();
    let create_outputs =
        |request: &PaymentRequest, amount, count| vec![Some(create_output(request, amount, amount)); count];
    tokio::join!(
        assert_reported_payment(users.0, async |request| network
            .commit_outputs(&create_outputs(&request, 1_000, 1))
            .await),
        assert_reported_payment(users.1, async |request| {
            network.deliver_outputs(&request.address, &create_outputs(&request, 1, 4)).await;
            network.deliver_outputs(&request.address, &create_outputs(&request, 1_000, 1)).await;
        }),
        // Version 0.1.0 pays with the request's unchanged tag.
        assert_reported_payment(users.2, async |request| {
            let outputs = [create_output(&request, 1_000, 1_000)];
            let operations = network.commit_payments(&outputs, |body, output| body.output = *output).await;
            network.deliver_receipts(&request.address, operations).await;
        }),
    );
}
