//! False claims of lost blocks. `tests/cases` has restarts that really lose blocks.

use crate::common::TIMEOUT;
use crate::gateway::Behavior;
use crate::network::Network;
use crate::user::User;
use septet_api::reads::ReadResponse;
use septet_ledger::Height;
use serde_json::json;

/// Makes the first `bank_count` banks answer with a checkpoint that is later and lower than any true one.
fn claim_lost_blocks(user: &User, bank_count: usize) {
    let edit_response = |response: &mut ReadResponse| {
        if let Some(context) = &mut response.context {
            let checkpoint = &mut context.certified_checkpoint.checkpoint;
            (checkpoint.height, checkpoint.time_ms) = (Height(1), checkpoint.time_ms + 60_000);
        }
    };
    user.gateways.set_policy(move |exchange| {
        let is_false = exchange.bank.to_index() < bank_count && exchange.is_context();
        if is_false { Behavior::EditReads(Box::new(edit_response)) } else { Behavior::Forward }
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ignores_uncertified_claims() {
    let network = Network::start().await;
    let (payer, payee) = tokio::join!(User::create(&network, 1_000), User::create(&network, 0));
    let address = payee.get_address().to_string();
    payer.gateways.fail_hosts();
    claim_lost_blocks(&payer, 2);
    let first_arguments = ["pay", &address, "--amount", "1", "--id", "first"];
    payer.run_command(&first_arguments).await;
    for _ in 0..10 {
        payer.open_wallet().update_balance(Default::default()).await.unwrap();
    }

    let arguments = ["pay", &address, "--amount", "2", "--id", "second"];
    payer.intercept_payment(&arguments, 0).await.unwrap();
    claim_lost_blocks(&payer, 7);
    payer.set_connection(None, 3);
    assert_eq!(payer.get_error_code(&["sync"]).await, "unavailable");
    payer.set_connection(None, TIMEOUT.as_secs() as u32);
    claim_lost_blocks(&payer, 0);
    let report = payer.run_command(&["sync"]).await;
    assert_eq!((&report["lost_entries"], &report["expired_payments"]), (&json!([]), &json!([])));
    for arguments in [first_arguments, arguments] {
        let result = payer.run_command(&arguments).await;
        assert_eq!((&result["was_already_paid"], &result["balance"]["available"]), (&json!(true), &json!("7.00")));
    }
}
