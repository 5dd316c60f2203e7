//! A hold, a lift and a seizure, from the committed orders to the debtor's and the court's wallets.

use crate::common::{TIMEOUT, run_on_connection, wait_until};
use crate::network::Network;
use crate::user::User;
use septet_config::BankDirectory;
use septet_crypto::{Digest, OrderId};
use septet_fixtures::{create_hold_row, create_lift_row, create_seizure_row};
use septet_ledger::{
    Approvable as _, Approved, CaseReference, HoldId, Operation, Order, OrderAction, RowOutcome,
    view::{FindHolds, GetHoldTotals, GetInquiryId, GetOrderOutcomes, HoldTotals, TypedQuery},
};
use septet_process::BankConnection;
use serde_json::{Value, json};

fn run_query<Q: TypedQuery<Output: Send> + Send>(network: &Network, query: Q) -> Q::Output {
    let send_query = async |connection: BankConnection| Ok(connection.validator.run_query(query, TIMEOUT).await?);
    run_on_connection(&network.devnet.banks[0], send_query)
}

/// Commits an order with the approvals of five banks, and checks that every row has applied.
async fn commit_action(network: &Network, action: OrderAction) -> OrderId {
    let banks = &network.devnet.banks;
    let content = Order {
        ledger_id: banks[0].genesis.get_ledger_id(),
        proposer: banks[0].get_bank(),
        case: CaseReference { court: "Sample Court".into(), case_number: "H-1".into() },
        document_hash: Digest::default(),
        details_hash: Digest::default(),
        approval_deadline_ms: u64::MAX,
        action,
    };
    let sign_order =
        |bank: &BankDirectory| (bank.get_bank(), content.sign_approval(&bank.secrets.read_approval_key().unwrap()));
    let (order_id, approvals) = (content.compute_id(), banks[..5].iter().map(sign_order).collect());
    let order = Operation::Order(Approved { content, approvals });
    let submit_order =
        async |connection: BankConnection| Ok(connection.workers.submit_operation(order, TIMEOUT).await?);
    run_on_connection(&banks[0], submit_order);
    let committed = run_query(network, GetOrderOutcomes(order_id)).unwrap();
    committed.verify(&network.devnet.network.verify_committees().unwrap()).unwrap();
    assert!(committed.outcomes.iter().all(|outcome| matches!(outcome, RowOutcome::Applied { .. })), "{committed:?}");
    network.wait_for_all_banks().await;
    network.wait_for_freeze_root().await;
    order_id
}

async fn wait_for_balance(user: &User, available: &str, held: Value) {
    let has_balance = async || {
        let balance = user.run_command(&["sync"]).await["balance"].take();
        (&balance["available"], &balance["held"], &balance["seized"]) == (&json!(available), &held, &Value::Null)
    };
    wait_until(&format!("{available} is available, and {held} is held"), has_balance).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pays_above_a_hold_and_burns_what_the_court_has_received() {
    let network = Network::start().await;
    let (debtor, court) = tokio::join!(User::create(&network, 1_000), User::create(&network, 0));
    let (account, court_address) = (debtor.get_address().account_id, court.get_address());
    let pay_court = async |amount, id| {
        debtor.try_command(&["pay", &court_address.to_string(), "--amount", amount, "--id", id]).await
    };

    // The other rows are more changes than one response has, so hosts page through them and wallets download a shard.
    let other_accounts =
        (0..9_000).map(|index| septet_crypto::AccountId(septet_fixtures::derive_element("debtor", index)));
    let rows = [account].into_iter().chain(other_accounts).map(|account| create_hold_row(account, 600)).collect();
    let hold_id =
        HoldId { order_id: commit_action(&network, OrderAction::Hold { is_urgent: true, rows }).await, row_index: 0 };
    let error = pay_court("4.01", "first").await.unwrap_err();
    assert_eq!(error["code"], "insufficient_funds");
    assert!(
        error["message"].as_str().unwrap().contains("4.00 EUR beyond the 6.00 EUR that a court order holds"),
        "{error}"
    );
    pay_court("4", "second").await.unwrap();
    network.make_deposit(account, 50).await;
    wait_for_balance(&debtor, "0.50", json!("6.00")).await;
    assert_eq!(debtor.open_wallet().get_status().note_count, 0, "the held account has not absorbed the deposit");

    let holds = run_query(&network, FindHolds(vec![account])).accounts.remove(0).unwrap();
    let inquiry = run_query(&network, GetInquiryId(holds.held_since)).unwrap();
    let rows = vec![create_seizure_row(account, hold_id, holds.version, 450)];
    commit_action(&network, OrderAction::Seize { recipient: court_address.account_id, inquiry, rows }).await;
    wait_for_balance(&debtor, "0.50", json!("1.50")).await;
    let history = debtor.run_command(&["history"]).await;
    let seizures = history.as_array().unwrap().iter().filter(|row| row["kind"] == "seizure");
    assert_eq!(Vec::from_iter(seizures.map(|row| &row["amount"])), ["-4.50"]);
    wait_for_balance(&court, "8.50", Value::Null).await;
    court.run_command(&["pay", &debtor.get_address().to_string(), "--amount", "8.50"]).await;

    commit_action(&network, OrderAction::LiftHold { rows: vec![create_lift_row(account, hold_id, None)] }).await;
    wait_for_balance(&debtor, "10.50", Value::Null).await;
    let expected = HoldTotals { account_count: 9_000, held: 9_000 * 600, seized: 450, burned: 450 };
    assert_eq!(run_query(&network, GetHoldTotals), expected);

    // A listening wallet, such as a shop's, learns of a hold that follows its first sync.
    let (wallet, first_sync) = (debtor.open_wallet(), tokio::sync::Notify::new());
    let place_hold = async {
        first_sync.notified().await;
        assert_eq!(wallet.get_status().note_count, 1);
        let rows = vec![create_hold_row(account, 700)];
        commit_action(&network, OrderAction::Hold { is_urgent: true, rows }).await;
        let has_absorbed = async || (wallet.get_status().held, wallet.get_status().note_count) == (700, 0);
        wait_until("the listening wallet absorbs its note", has_absorbed).await;
    };
    tokio::select! {
        () = place_hold => {}
        result = wallet.listen(false, |result| _ = result.map(|()| first_sync.notify_one())) => panic!("{result:?}"),
    }
}
