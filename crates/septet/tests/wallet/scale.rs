//! Large ledgers and large wallets.

use crate::network::Network;
use crate::traffic::{create_output, simulate_proof};
use crate::user::{SYNC_WITHOUT_SCAN, User, select_after};
use septet_api::endpoint::{BUCKET, PAYMENTS, TILE};
use septet_proof::circuit::synthesize_assignment;

const SYNC_BUDGET_BYTES: usize = 1_000_000;

/// The wallet's hashing and decryption are proportional to what it downloads, so the budget bounds its CPU time too.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bounds_wallet_sync_cost() {
    let network = Network::start().await;
    let user = User::create(&network, 0).await;
    for (unrelated_count, expected) in [(100, "10.00"), (10_000, "20.00")] {
        let mut outputs = Vec::new();
        for request in user.create_requests(10).await {
            outputs.push(Some(create_output(&request, 100, 100)));
            outputs.extend(vec![None; unrelated_count / 10]);
        }
        network.commit_outputs(&outputs).await;
        user.gateways.take_exchanges();
        assert!(user.interrupt_command(&SYNC_WITHOUT_SCAN, select_after(0, TILE.get_prefix())).await);
        let first_exchanges = user.gateways.take_exchanges();
        assert_eq!(user.run_command(&SYNC_WITHOUT_SCAN).await["balance"]["available"], expected);
        let second_exchanges = user.gateways.take_exchanges();
        assert!(
            !second_exchanges.iter().any(|exchange| exchange.path.starts_with(BUCKET.get_prefix())),
            "the sync restarted"
        );
        let byte_count: usize =
            first_exchanges.iter().chain(&second_exchanges).map(|exchange| exchange.response_size).sum();
        assert!(byte_count < SYNC_BUDGET_BYTES, "{byte_count} bytes after {unrelated_count} payments");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn spends_fragmented_balance() {
    let network = Network::start().await;
    let (merchant, supplier) = tokio::join!(User::create(&network, 0), User::create(&network, 0));
    network.pay_new_requests(&merchant, 1_000, 5).await;
    assert_eq!(merchant.sync_balance().await, "50.00");
    let request = supplier.create_request("50", "").await;
    assert!(merchant.interrupt_command(&["pay", &request], select_after(110, PAYMENTS.path)).await);

    let (mut wallet, (sender, receiver)) = (merchant.open_wallet(), std::sync::mpsc::channel());
    wallet.set_progress_handler(Box::new(move |progress| sender.send(progress).unwrap()));
    // The payments above had real proofs. Each remaining witness must satisfy every constraint of the circuit, and only
    // the prover's group arithmetic is replaced.
    wallet.set_prover(|_, inputs, witness| {
        Ok(synthesize_assignment(inputs, witness).map(|_| simulate_proof(inputs.clone()))?)
    });
    wallet.pay(&septet_wallet::Instruction::for_request(&request.parse().unwrap(), None).unwrap()).await.unwrap();
    assert_eq!(wallet.get_balance().available, 0);
    let reports: Vec<_> = receiver.try_iter().collect();
    assert!(reports.len() > 20 && reports.is_sorted_by_key(|report| report.completed), "{reports:?}");
    assert!(reports.iter().all(|report| (850..1000).contains(&report.total)), "the merge restarted: {reports:?}");
    network.wait_for_all_banks().await;
    assert_eq!(supplier.sync_balance().await, "50.00");
}
