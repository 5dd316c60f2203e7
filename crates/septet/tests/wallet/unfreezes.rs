//! Payments while the banks lift the freezes of other accounts.

use crate::common::commit_order;
use crate::gateway::Behavior;
use crate::network::Network;
use crate::sessions::WITHDRAW;
use crate::user::User;
use septet_api::reads::Table;
use septet_console::model::OrderRequest;
use septet_crypto::AccountId;
use septet_ledger::OrderKind;
use tokio::sync::{mpsc, oneshot};

/// An unfreeze commits between each update of the wallet's freeze list and its next context.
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
    let (context_sender, mut contexts) = mpsc::unbounded_channel();
    user.gateways.set_policy(move |exchange| {
        let is_update = exchange.list_tables().iter().any(|table| matches!(table, Table::FreezeUpdate { .. }));
        let (sender, receiver) = oneshot::channel();
        if exchange.is_context() {
            context_sender.send((is_update, sender)).ok();
            return Behavior::ForwardAfter(receiver);
        }
        Behavior::Forward
    });
    let lift_freezes = async {
        let mut was_update = false;
        while let Some((is_update, _sender)) = contexts.recv().await {
            if std::mem::replace(&mut was_update, is_update) && !is_update {
                let freeze_id = freeze_ids.pop().expect("the wallet pays before the unfreezes end");
                let unfreeze =
                    OrderRequest::new_sample(OrderKind::Unfreeze, &format!("U-{}", freeze_ids.len()), [freeze_id]);
                commit_order(&network.devnet, &unfreeze).await;
                network.wait_for_all_banks().await;
            }
        }
    };
    tokio::select! {
        withdrawal = user.run_command(&WITHDRAW) => assert_eq!(withdrawal["balance"]["available"], "9.00"),
        () = lift_freezes => unreachable!("the policy keeps the sender"),
    }
    assert!(freeze_ids.len() < 8, "no unfreeze has overtaken the wallet");
}
