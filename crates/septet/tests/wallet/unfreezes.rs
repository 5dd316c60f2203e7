//! Payments while the banks freeze other accounts, or lift those freezes.

use crate::common::commit_order;
use crate::gateway::{Behavior, HostBehavior};
use crate::network::Network;
use crate::sessions::create_withdrawal;
use crate::user::User;
use septet_api::ErrorCode;
use septet_console::model::OrderRequest;
use septet_crypto::{AccountId, Address, Amount};
use septet_ledger::OrderKind;
use septet_wallet::{Instruction, Options, PaymentId};
use std::{collections::BTreeMap, ops::Range};
use tokio::sync::{mpsc, oneshot};

/// An unfreeze commits before each update of the wallet's freeze list, and before each submission.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pays_during_a_run_of_unfreezes() {
    let network = Network::start_with_genesis(|genesis| genesis.freeze_interval_ms = 0, |_| {}).await;
    let user = User::create(&network, 1_000).await;
    let mut freeze_ids = Vec::new();
    for index in 1..=8_u64 {
        let freeze = OrderRequest::new_sample(OrderKind::Freeze, &format!("F-{index}"), [AccountId(index.into())]);
        freeze_ids.push(commit_order(&network.devnet, &freeze).await);
    }
    network.wait_for_all_banks().await;
    let (request_sender, mut held_requests) = mpsc::unbounded_channel();
    let hold_request = move || {
        let (sender, receiver) = oneshot::channel::<()>();
        request_sender.send(sender).ok();
        receiver
    };
    let hold_host_request = hold_request.clone();
    user.gateways.set_host_policy(move |request| match request.path.starts_with("/v1/freeze") {
        true => HostBehavior::ForwardAfter(hold_host_request()),
        false => HostBehavior::Forward,
    });
    user.gateways.set_policy(move |exchange| match exchange.is_submission() || !exchange.list_tables().is_empty() {
        true => Behavior::ForwardAfter(hold_request()),
        false => Behavior::Forward,
    });
    let lift_freezes = async {
        while let Some(_sender) = held_requests.recv().await {
            let freeze_id = freeze_ids.pop().expect("the wallet pays before the unfreezes end");
            let unfreeze =
                OrderRequest::new_sample(OrderKind::Unfreeze, &format!("U-{}", freeze_ids.len()), [freeze_id]);
            commit_order(&network.devnet, &unfreeze).await;
            network.wait_for_all_banks().await;
            while held_requests.try_recv().is_ok() {}
        }
    };
    let wallet = user.open_with_options(network.create_options(Options::default()).await);
    tokio::select! {
        result = wallet.pay(create_withdrawal(100)) => drop(result.unwrap()),
        () = lift_freezes => unreachable!("the policy keeps the sender"),
    }
    assert_eq!(wallet.get_status().available, 900);
    assert!(freeze_ids.len() < 7, "no unfreeze has overtaken both the update and the submission");
}

/// A freeze of another account makes the proofs of all subaccounts stale at once.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pays_a_batch_whose_concurrent_proofs_are_all_refused() {
    const ROW_COUNT: usize = 200;
    const REFUSED_INDEXES: Range<usize> = 100..130;
    let network = Network::start().await;
    let user = User::create(&network, 100_000).await;
    let mut indexes = BTreeMap::new();
    user.gateways.set_policy(move |exchange| {
        let next_index = indexes.len();
        let index = exchange.is_submission().then(|| *indexes.entry(exchange.body.clone()).or_insert(next_index));
        match index.is_some_and(|index| REFUSED_INDEXES.contains(&index)) {
            true => Behavior::Reject(ErrorCode::StaleFreezeRoot),
            false => Behavior::Forward,
        }
    });
    let wallet = user.open_with_options(network.create_options(Options::for_batch()).await);
    let payee = Address { account_id: AccountId(3.into()), encryption_key: [9; 32] };
    let row = Instruction::for_address(&payee, Amount(1), Default::default(), PaymentId::generate());
    let report = wallet.pay_batch("first", vec![row; ROW_COUNT], false).await;
    assert!(report.error.is_none(), "{:?}", report.error);
    assert_eq!(wallet.get_status().available, 100_000 - ROW_COUNT as u128);
}
