//! A bank's other worker takes over from one that has failed.

use std::time::Duration;

use commonware_runtime::Clock as _;
use septet_fixtures::derive_link_key;
use septet_ledger::Role;
use septet_messages::worker::{WorkerRequest, WorkerResponse};
use septet_simulation::{CrashKind, ProcessId, create_batch, send_batch};

use crate::{BANKS, assert_within, run_scenario, settle_payments};

#[test]
fn keeps_an_acknowledged_batch_at_a_second_worker() {
    run_scenario(0, async |cluster, clients| {
        let batch = create_batch(cluster, clients, BANKS[6], true).await;
        // Without consensus, no worker fetches the batch.
        BANKS.into_iter().for_each(|bank| cluster.crash_process(ProcessId::Validator(bank), CrashKind::Kill));
        assert!(matches!(send_batch(cluster, &batch, BANKS[0]).await, WorkerResponse::Acknowledged(_)));
        cluster.crash_banks(&BANKS, CrashKind::PowerLoss);
        cluster.start_banks(&BANKS[..1]);

        let worker = cluster.wait_for("worker 1", async || cluster.find_worker(ProcessId::Worker(BANKS[0], 1))).await?;
        let key = derive_link_key(BANKS[2], Role::Worker).get_public_key();
        let response = worker.handle_request(&key, WorkerRequest::GetBodies(batch.header.compute_digest())).await;
        assert!(response == WorkerResponse::Bodies(batch.bodies), "the response is {response:?}");
        Ok(())
    });
}

#[test]
fn replaces_a_worker_whose_disk_is_blocked() {
    run_scenario(0, async |cluster, clients| {
        cluster.crash_banks(&BANKS[5..], CrashKind::Kill);
        clients.select_banks(&BANKS[2..5]);
        cluster.block_syncs(ProcessId::Worker(BANKS[0], 0));
        assert_within("latency as a disk blocks", settle_payments(clients, 10).await?, 5_000);
        cluster.context.sleep(Duration::from_secs(30)).await;
        assert_within("latency with a blocked disk", settle_payments(clients, 20).await?, 600);
        cluster.crash_banks(&BANKS[..1], CrashKind::PowerLoss);
        Ok(())
    });
}

#[test]
fn asks_a_returning_holder_again_while_another_bank_is_silent() {
    run_scenario(0, async |cluster, clients| {
        let [_, _, holder, fetcher, _, silent_bank, origin] = BANKS;
        let batch = create_batch(cluster, clients, origin, true).await;
        BANKS.into_iter().for_each(|bank| cluster.crash_process(ProcessId::Validator(bank), CrashKind::Kill));
        assert!(matches!(send_batch(cluster, &batch, holder).await, WorkerResponse::Acknowledged(_)));
        cluster.crash_banks(&[holder], CrashKind::Kill);
        cluster.crash_banks(&[silent_bank], CrashKind::PowerLoss);

        let start_time = cluster.context.current();
        let worker = cluster.find_worker(ProcessId::Worker(fetcher, 0)).unwrap();
        let key = derive_link_key(fetcher, Role::Validator).get_public_key();
        let start_holder = async {
            cluster.context.sleep(Duration::from_millis(500)).await;
            cluster.start_banks(&[holder]);
        };
        let fetch = worker.handle_request(&key, WorkerRequest::FetchBodies(vec![batch.header]));
        assert!(matches!(futures::join!(fetch, start_holder).0, WorkerResponse::BodiesList(_)));
        assert_within("fetch from a returning holder", cluster.context.current().duration_since(start_time)?, 3_000);
        Ok(())
    });
}
