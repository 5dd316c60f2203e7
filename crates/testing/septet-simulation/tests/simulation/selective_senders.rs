//! Faulty workers that send batches and acknowledgements to some banks only, to make an honest leader's term fail.

use std::time::Duration;

use anyhow::Result;
use commonware_runtime::Clock as _;
use septet_crypto::{BankId, Signature};
use septet_fixtures::derive_link_key;
use septet_ledger::{Role, batch::BatchAcknowledgement};
use septet_link::EncodedRequest;
use septet_messages::{validator::Request, worker::WorkerResponse};
use septet_simulation::{Cluster, GENESIS, create_batch, measure_latency, send_batch};

use crate::{assert_within, run_scenario};

async fn count_entries(cluster: &Cluster, bank: BankId) -> u64 {
    cluster.get_status(bank).await.unwrap().entry_count
}

async fn assert_term_completes(cluster: &Cluster, leader: BankId) -> Result<()> {
    cluster.wait_for_next_term().await?;
    assert!(!cluster.list_suspended_banks().contains(&leader), "the term of the honest bank {leader} failed");
    Ok(())
}

/// Three honest banks hold the batch, and both faulty ones acknowledge it to every validator but the leader.
#[test]
fn keeps_a_leader_from_which_acknowledgements_are_withheld() {
    for has_valid_signatures in [true, false] {
        run_scenario(0, async |cluster, clients| {
            let banks = cluster.wait_for_next_term().await?;
            let connect =
                |&signer| banks[1..].iter().map(move |&bank| (signer, cluster.connect_as_faulty_worker(signer, bank)));
            let connections: Vec<_> = banks[1..3].iter().flat_map(connect).collect();
            cluster.context.sleep(Duration::from_millis(300)).await;
            let first_entry_count = count_entries(cluster, banks[0]).await;
            let batch = create_batch(cluster, clients, banks[1], true).await;
            futures::future::join_all(banks[3..6].iter().map(|&bank| send_batch(cluster, &batch, bank))).await;
            for (signer, connection) in &connections {
                let signature = batch
                    .header
                    .sign_acknowledgement(&GENESIS.get_ledger_id(), &derive_link_key(*signer, Role::Worker));
                let signature = if has_valid_signatures { signature } else { Signature([1; 64]) };
                let request =
                    Request::SubmitAcknowledgements(vec![BatchAcknowledgement { header: batch.header, signature }]);
                connection.send_encoded(EncodedRequest::new(&request)?)?;
            }

            cluster.context.sleep(Duration::from_millis(250)).await;
            assert_eq!(count_entries(cluster, banks[0]).await, first_entry_count + u64::from(has_valid_signatures));
            assert_eq!(cluster.list_accused_banks().len(), if has_valid_signatures { 0 } else { 2 });
            assert_term_completes(cluster, banks[0]).await
        });
    }
}

/// The origin first has itself suspended at three banks, which must then verify its batches all the same.
#[test]
fn keeps_a_leader_that_alone_receives_the_batches_of_an_origin() {
    run_scenario(0, async |cluster, clients| {
        let banks = cluster.wait_for_next_term().await?;
        let invalid_batch = create_batch(cluster, clients, banks[1], false).await;
        for &bank in &banks[3..6] {
            assert!(matches!(send_batch(cluster, &invalid_batch, bank).await, WorkerResponse::InvalidBatch(_)));
        }
        clients.select_banks(&banks[3..]);
        let first_entry_count = count_entries(cluster, banks[0]).await;
        let send_batches = async {
            for _ in 0..50 {
                send_batch(cluster, &create_batch(cluster, clients, banks[1], true).await, banks[0]).await;
                cluster.context.sleep(Duration::from_millis(20)).await;
            }
        };
        let summary =
            futures::join!(measure_latency(clients, Duration::from_millis(20), Duration::from_secs(1)), send_batches)
                .0?;

        let listed_count = count_entries(cluster, banks[0]).await - first_entry_count - 50;
        assert!((1..=5).contains(&listed_count), "the leader listed {listed_count} such batches, expected 1 to 5");
        // A payment takes five one-way delays of 15 ms.
        assert_within("highest latency", summary.max, 5 * 15 + 115);
        assert_within("median latency", summary.p50, 5 * 15 + 40);
        assert_term_completes(cluster, banks[0]).await
    });
}

#[test]
fn orders_a_batch_with_one_recipient_only_if_that_bank_leads() {
    run_scenario(0, async |cluster, clients| {
        let banks = cluster.wait_for_next_term().await?;
        let first_entry_count = count_entries(cluster, banks[0]).await;
        for (recipient_index, expected_count) in [(1, 0), (2, 0), (3, 0), (4, 0), (5, 0), (0, 1)] {
            let batch = create_batch(cluster, clients, banks[6], true).await;
            let response = send_batch(cluster, &batch, banks[recipient_index]).await;
            assert!(matches!(response, WorkerResponse::Acknowledged(_)));
            cluster.context.sleep(Duration::from_millis(300)).await;
            assert_eq!(count_entries(cluster, banks[0]).await, first_entry_count + expected_count);
        }
        // The next leader holds the first batch, which is now too old to list without a certificate.
        assert_eq!(cluster.wait_for_next_term().await?[0], banks[1]);
        assert_term_completes(cluster, banks[1]).await?;
        assert_eq!(count_entries(cluster, banks[0]).await, first_entry_count + 1);
        Ok(())
    });
}
