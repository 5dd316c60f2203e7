//! False claims of lost blocks, and the recovery of a wallet. `tests/cases` has restarts that really lose blocks.

use crate::common::{TIMEOUT, commit_order, wait_until};
use crate::gateway::Behavior;
use crate::network::Network;
use crate::user::{User, select_after};
use septet_api::endpoint::PAYMENTS;
use septet_api::reads::ReadResponse;
use septet_console::model::OrderRequest;
use septet_crypto::OrderId;
use septet_ledger::{Height, OrderKind, Payment};
use serde_json::json;

/// Makes the first `bank_count` banks answer with a checkpoint that is later and lower than any true one.
///
/// No bank receives `withheld_payment`, whose requests can outlive the command that was killed after sending them.
fn claim_lost_blocks(user: &User, bank_count: usize, withheld_payment: &[u8]) {
    let withheld_payment = withheld_payment.to_vec();
    let edit_response = |response: &mut ReadResponse| {
        if let Some(context) = &mut response.context {
            let checkpoint = &mut context.certified_checkpoint.checkpoint;
            (checkpoint.height, checkpoint.time_ms) = (Height(1), checkpoint.time_ms + 60_000);
        }
    };
    user.gateways.set_policy(move |exchange| {
        if exchange.is_submission() && exchange.body == withheld_payment {
            return Behavior::DropRequest;
        }
        let is_false = exchange.bank.to_index() < bank_count && exchange.is_context();
        if is_false { Behavior::EditReads(Box::new(edit_response)) } else { Behavior::Forward }
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ignores_uncertified_claims_and_continues_an_interrupted_recovery() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 1_000), User::create(&network, 0));
    let address = payee.get_address().to_string();
    claim_lost_blocks(&payer, 2, &[]);
    payer.run_command(&["pay", &address, "--amount", "1", "--id", "first"]).await;
    for _ in 0..10 {
        payer.open_first_circuit_wallet().sync(Default::default()).await.unwrap();
    }

    // A bank keeps this payment.
    let arguments = ["pay", &address, "--amount", "2", "--id", "second"];
    assert!(payer.interrupt_command(&arguments, select_after(0, PAYMENTS.path)).await);
    let submission = payer.gateways.take_exchanges().into_iter().rfind(|exchange| exchange.is_submission()).unwrap();
    claim_lost_blocks(&payer, 7, &submission.body);
    payer.set_connection(None, 3);
    assert_eq!(payer.get_error_code(&["sync"]).await, "unavailable");
    payer.set_connection(None, TIMEOUT.as_secs() as u32);
    claim_lost_blocks(&payer, 0, &submission.body);
    payer.open_first_circuit_wallet().record_lost_blocks();
    assert_eq!(payer.get_error_code(&arguments).await, "lost_blocks");
    assert_eq!(payer.get_error_code(&["pay", &address, "--amount", "1", "--id", "first"]).await, "lost_blocks");

    // The recovery continues after a kill, and reports the discarded payment only once it cannot commit.
    assert!(payer.interrupt_command(&["sync"], select_after(0, PAYMENTS.path)).await);
    assert_eq!(payer.run_command(&["balance"]).await["is_restoring"], true);
    let report = payer.run_command(&["sync"]).await;
    assert_eq!((&report["new_entries"], &report["lost_entries"]), (&json!([]), &json!([])));
    assert_eq!(report["expired_payments"][0]["minor_units"], 200);
    assert_eq!(report["balance"]["available"], "9.00");
    let payment = Payment::from_bytes(&submission.body).unwrap();
    let banks = septet_first_circuit::Banks::new(network.devnet.network.clone().into(), Default::default()).unwrap();
    assert_eq!(banks.submit_payment(&payment).await.unwrap().unwrap_err().code, septet_api::ErrorCode::SpentNullifier);
    assert_eq!(payer.run_command(&arguments).await["balance"]["available"], "7.00");
}

/// Returns a frozen user whose recovery has discarded a withdrawal of 2.00, that withdrawal, and the freeze.
async fn discard_payment_while_frozen(network: &Network) -> (User, Payment, OrderId) {
    let payer = User::create(network, 1_000).await;
    let arguments = ["withdraw", "--amount", "2", "--beneficiary", "DE02120300000000202051", "--id", "first"];
    assert!(payer.interrupt_command(&arguments, select_after(0, PAYMENTS.path)).await);
    let submission = payer.gateways.take_exchanges().into_iter().rfind(|exchange| exchange.is_submission()).unwrap();
    let freeze = OrderRequest::new_sample(OrderKind::Freeze, "F-1", [payer.get_address().account_id]);
    let order_id = commit_order(&network.devnet, &freeze).await;
    network.wait_for_all_banks().await;
    claim_lost_blocks(&payer, 0, &submission.body);
    payer.open_first_circuit_wallet().record_lost_blocks();
    assert_eq!(payer.get_error_code(&arguments).await, "lost_blocks");
    payer.gateways.set_policy(|_| Behavior::Forward);
    let report = payer.run_command(&["sync"]).await;
    assert_eq!((&report["expired_payments"], &report["balance"]["pending"]), (&json!([]), &json!("2.00")));
    assert_eq!(payer.get_error_code(&arguments).await, "pending");
    (payer, Payment::from_bytes(&submission.body).unwrap(), order_id)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_the_commit_of_a_payment_that_a_frozen_recovery_has_discarded() {
    let network = Network::start().await;
    let (payer, payment, order_id) = discard_payment_while_frozen(&network).await;
    commit_order(&network.devnet, &OrderRequest::new_sample(OrderKind::Unfreeze, "U-1", [order_id])).await;
    network.wait_for_all_banks().await;
    let banks = septet_first_circuit::Banks::new(network.devnet.network.clone().into(), Default::default()).unwrap();
    // The unfreeze has restored the root of the proof.
    banks.submit_payment(&payment).await.unwrap().unwrap();
    network.wait_for_anchor().await;
    let report = payer.run_command(&["sync"]).await;
    assert_eq!((&report["expired_payments"], &report["new_entries"][0]["amount"]), (&json!([]), &json!("-2.00")));
    assert_eq!((&report["balance"]["available"], &report["balance"]["pending"]), (&json!("8.00"), &json!("0.00")));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reports_the_expiry_of_a_payment_that_a_frozen_recovery_has_discarded() {
    const ANCHOR_LIFETIME_MS: u64 = 40_000;
    let network = Network::start_with_anchor_lifetime(ANCHOR_LIFETIME_MS).await;
    let (payer, payment, _) = discard_payment_while_frozen(&network).await;
    let expiry_ms = network.get_checkpoint().await.time_ms + ANCHOR_LIFETIME_MS;
    assert!(payment.body.anchor_time_ms + ANCHOR_LIFETIME_MS <= expiry_ms);
    wait_until("the payment expires", async || network.get_checkpoint().await.time_ms >= expiry_ms).await;
    network.wait_for_all_banks().await;
    let report = payer.run_command(&["sync"]).await;
    assert_eq!(report["expired_payments"][0]["minor_units"], 200);
    assert_eq!((&report["balance"]["available"], &report["balance"]["pending"]), (&json!("10.00"), &json!("0.00")));
}
