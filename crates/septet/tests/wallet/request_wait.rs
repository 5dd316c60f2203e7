//! The payments that `request --wait` cannot learn from a long poll.

use crate::common::TIMEOUT;
use crate::gateway::Behavior;
use crate::network::Network;
use crate::traffic::create_output;
use crate::user::User;
use septet_api::{encode_response, endpoint::TAG};
use septet_first_circuit::PaymentRequest;
use septet_ledger::view::CommittedOperation;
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
    // Workers give this answer once they have forgotten the payment.
    users.0.gateways.set_policy(|exchange| {
        let response = Behavior::Respond(encode_response(&Vec::<CommittedOperation>::new()));
        if exchange.path.starts_with(TAG.get_prefix()) { response } else { Behavior::Forward }
    });
    let pay_amount = async |request: &PaymentRequest, amount, payment_count| {
        network.commit_outputs(&vec![Some(create_output(request, amount, amount)); payment_count]).await;
    };
    tokio::join!(
        assert_reported_payment(users.0, async |request| pay_amount(&request, 1_000, 1).await),
        assert_reported_payment(users.1, async |request| {
            pay_amount(&request, 1, 4).await;
            pay_amount(&request, 1_000, 1).await;
        }),
        // Version 0.1.0 pays with the request's unchanged tag.
        assert_reported_payment(users.2, async |request| {
            let outputs = [create_output(&request, 1_000, 1_000)];
            network.commit_payments(&outputs, |body, output| body.outputs[1] = *output).await;
        }),
    );
}
