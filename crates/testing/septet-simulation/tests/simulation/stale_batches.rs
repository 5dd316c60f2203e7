//! Batches that still wait for their acknowledgements when a freeze makes their payments stale.

use std::time::Duration;

use commonware_runtime::Clock as _;
use septet_crypto::AccountId;
use septet_ledger::{OrderAction, Rejection};
use septet_messages::worker::WorkerResponse;
use septet_simulation::{ProcessId, create_batch, send_batch};

use crate::{BANKS, assert_within, run_scenario};

#[test]
fn rejects_stale_payment_without_waiting_for_acknowledgements() {
    run_scenario(0, async |cluster, clients| {
        clients.select_banks(&BANKS[..6]);
        let payment = clients.create_payment().await;
        cluster.context.sleep(Duration::from_millis(200)).await;
        cluster.set_added_round_trip(BANKS[6], Duration::from_millis(1_600));
        clients.start_freeze();
        cluster.context.sleep(Duration::from_millis(700)).await;

        let start_time = cluster.context.current();
        let result = cluster.find_worker(ProcessId::Worker(BANKS[6], 0)).unwrap().submit_payment(payment).await;
        assert_eq!(result.err(), Some(Rejection::StaleFreezeRoot.into()));
        assert_within("rejection", cluster.context.current().duration_since(start_time)?, 1_000);
        Ok(())
    });
}

#[test]
fn drops_only_a_batch_that_becomes_stale_while_it_waits() {
    run_scenario(0, async |cluster, clients| {
        clients.select_banks(&BANKS[..6]);
        let batch = create_batch(cluster, clients, BANKS[0], true).await;
        cluster.set_sync_duration(&BANKS[6..], Duration::from_secs(1));
        clients.start_freeze();
        assert_eq!(send_batch(cluster, &batch, BANKS[6]).await, WorkerResponse::Unavailable);
        let response = send_batch(cluster, &batch, BANKS[6]).await;
        assert!(matches!(response, WorkerResponse::Acknowledged(_)), "{response:?}");
        Ok(())
    });
}

#[test]
fn keeps_a_batch_that_waits_during_an_unfreeze() {
    run_scenario(0, async |cluster, clients| {
        clients.select_banks(&BANKS[..6]);
        let freeze = clients.create_order(OrderAction::Freeze { accounts: [AccountId(1.into())].into() });
        let unfreeze = clients.create_order(OrderAction::Unfreeze { freeze_order_id: freeze.compute_id() });
        clients.commit_order(freeze).await;
        // With a second freeze, the unfreeze leads to a new root.
        clients.start_freeze();
        cluster.context.sleep(Duration::from_secs(30)).await;

        let batch = create_batch(cluster, clients, BANKS[0], true).await;
        cluster.set_sync_duration(&BANKS[6..], Duration::from_secs(2));
        let (response, ()) = futures::join!(send_batch(cluster, &batch, BANKS[6]), clients.commit_order(unfreeze));
        assert!(matches!(response, WorkerResponse::Acknowledged(_)), "{response:?}");
        Ok(())
    });
}
