//! A payment that reaches a bank both from its wallet and in another bank's batch.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use commonware_runtime::Clock as _;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use septet_api::ErrorCode;
use septet_crypto::{BankId, Digest};
use septet_fixtures::derive_link_key;
use septet_ledger::{
    Role,
    batch::{BatchBuilder, BatchKind},
    view::{FindPayment, NullifierStatus},
};
use septet_messages::{
    validator::Block,
    worker::{WorkerRequest, WorkerResponse},
};
use septet_simulation::{Cluster, CrashKind, ProcessId};
use septet_validator::Hooks;

use crate::{BANKS, assert_within, run_scenario, settle_payments};

#[derive(Default)]
struct ProposedOrigins(Mutex<BTreeSet<(BankId, Digest)>>);

impl ProposedOrigins {
    /// Lists the origin of each distinct batch.
    fn list_origins(&self) -> Vec<BankId> {
        self.0.lock().iter().map(|(origin, _)| *origin).collect()
    }
}

impl Hooks for ProposedOrigins {
    fn edit_proposal<'a>(&'a self, block: &'a mut Block) -> BoxFuture<'a, ()> {
        self.0.lock().extend(block.batches.iter().map(|batch| (batch.origin, batch.compute_digest())));
        Box::pin(async {})
    }
}

fn record_proposed_origins(cluster: &Cluster) -> Arc<ProposedOrigins> {
    let origins = Arc::new(ProposedOrigins::default());
    BANKS.into_iter().for_each(|bank| cluster.set_hooks(bank, origins.clone()));
    origins
}

#[test]
fn orders_one_copy_when_consensus_takes_seconds() {
    run_scenario(0, async |cluster, clients| {
        let origins = record_proposed_origins(cluster);
        cluster.set_round_trip(Duration::from_millis(500));
        clients.select_banks(&BANKS[6..]);
        settle_payments(clients, 4).await?;
        origins.0.lock().clear();

        // Bank 6 would correctly answer `unavailable` to an anchor that only bank 7 has certified yet.
        clients.select_banks(&BANKS[5..6]);
        let payment = clients.create_payment().await;
        let submit_payment = async |bank, delay_ms| {
            cluster.context.sleep(Duration::from_millis(delay_ms)).await;
            let worker = cluster.find_worker(ProcessId::Worker(bank, 0)).unwrap();
            worker.submit_payment(payment.clone()).await.unwrap().entry
        };
        let (first_entry, second_entry) = futures::join!(submit_payment(BANKS[5], 0), submit_payment(BANKS[6], 400));
        assert_eq!(first_entry, second_entry);
        cluster.context.sleep(Duration::from_secs(3)).await;
        assert_eq!(origins.list_origins(), [BANKS[5]]);
        Ok(())
    });
}

#[test]
fn orders_one_copy_after_a_stall() {
    run_scenario(0, async |cluster, clients| {
        let origins = record_proposed_origins(cluster);
        let (payment, other_payment) = (clients.create_payment().await, clients.create_payment().await);
        cluster.context.sleep(Duration::from_secs(1)).await;
        BANKS[..3].iter().for_each(|&bank| cluster.crash_process(ProcessId::Validator(bank), CrashKind::Kill));
        origins.0.lock().clear();

        // `other_payment` shows bank 7 that batches are slow.
        for (bank, payment) in [(BANKS[6], other_payment), (BANKS[5], payment.clone()), (BANKS[6], payment)] {
            let worker = cluster.find_worker(ProcessId::Worker(bank, 0)).unwrap();
            assert_eq!(worker.submit_payment(payment).await.err(), Some(ErrorCode::Pending.into()));
        }
        cluster.start_banks(&BANKS[..3]);
        cluster.wait_until_ready(&BANKS).await?;
        cluster.context.sleep(Duration::from_secs(3)).await;
        assert_eq!(origins.list_origins(), BANKS[5..]);
        Ok(())
    });
}

#[test]
fn seals_fewer_batches_during_a_stall() {
    run_scenario(0, async |cluster, clients| {
        let origins = record_proposed_origins(cluster);
        clients.select_banks(&BANKS[6..]);
        clients.settle_payment().await?;
        BANKS[..3].iter().for_each(|&bank| cluster.crash_process(ProcessId::Validator(bank), CrashKind::Kill));
        for _ in 0..300 {
            clients.start_payments(1);
            cluster.context.sleep(Duration::from_millis(15)).await;
        }
        cluster.start_banks(&BANKS[..3]);
        settle_payments(clients, 7).await?;
        let batch_count = origins.list_origins().len();
        assert!((50..120).contains(&batch_count), "batch_count is {batch_count}");
        Ok(())
    });
}

#[test]
fn answers_copy_of_a_committed_payment_without_admission() {
    run_scenario(0, async |cluster, clients| {
        let get_worker = |bank| cluster.find_worker(ProcessId::Worker(bank, 0)).unwrap();
        let payment = clients.create_payment().await;
        let entry = get_worker(BANKS[5]).submit_payment(payment.clone()).await?.entry;
        cluster.context.sleep(Duration::from_millis(100)).await;
        for bank in [BANKS[6], BANKS[5]] {
            let start_time = cluster.context.current();
            for _ in 0..10 {
                assert_eq!(get_worker(bank).submit_payment(payment.clone()).await?.entry, entry);
            }
            // Each admitted copy would wait for a 10 ms seal interval.
            assert_within("ten copies", cluster.context.current().duration_since(start_time)?, 50);
        }
        Ok(())
    });
}

#[test]
fn commits_payment_of_a_batch_that_its_origin_never_certifies() {
    run_scenario(0, async |cluster, clients| {
        clients.select_banks(&BANKS[6..]);
        clients.settle_payment().await?;
        let (payment, key) = (clients.create_payment().await, derive_link_key(BANKS[5], Role::Worker));
        let mut builder = BatchBuilder::new(BatchKind::Payments);
        builder.add_operation(payment.get_operation(), Some(payment.proof));
        let time_ms = cluster.get_status(BANKS[6]).await.unwrap().certified_time_ms;
        let request = WorkerRequest::StoreBatch(
            builder.seal(&payment.get_body().get_context().ledger_id, BANKS[5], time_ms, &key).into(),
        );
        let worker = cluster.find_worker(ProcessId::Worker(BANKS[6], 0)).unwrap();
        let response = worker.handle_request(&key.get_public_key(), request).await;
        assert!(matches!(response, WorkerResponse::Acknowledged(_)), "{response:?}");

        let start_time = cluster.context.current();
        worker.submit_payment(payment).await?;
        assert_within("latency after an uncertified copy", cluster.context.current().duration_since(start_time)?, 600);
        Ok(())
    });
}

#[test]
fn starts_a_backup_only_if_no_other_bank_has_the_payment() {
    run_scenario(0, async |cluster, clients| {
        let origins = record_proposed_origins(cluster);
        let latency = settle_payments(clients, 14).await?;
        // All three banks get the payment, then only the backups, then only the second backup.
        for first_index in 0..3 {
            origins.0.lock().clear();
            let payment = clients.create_payment().await;
            let submit_payment = |index: usize| {
                let worker = cluster.find_worker(ProcessId::Worker(BANKS[4 + index], 0)).unwrap();
                let payment = payment.clone();
                async move { worker.submit_with_hold(payment, Duration::from_millis(60 * index as u64)).await }
            };
            let start_time = cluster.context.current();
            let certificates = futures::future::try_join_all((first_index..3).map(submit_payment)).await?;
            assert!(certificates.iter().all(|certificate| certificate.entry == certificates[0].entry));
            let duration = cluster.context.current().duration_since(start_time)?;
            assert_within("time of the last backup beyond the usual latency", duration.saturating_sub(latency), 200);
            cluster.context.sleep(Duration::from_secs(1)).await;
            assert_eq!(origins.list_origins(), [BANKS[4 + first_index]]);
        }
        Ok(())
    });
}

#[test]
fn reports_unhealthy_banks_and_answers_at_once_during_a_stall() {
    run_scenario(0, async |cluster, clients| {
        let worker = cluster.find_worker(ProcessId::Worker(BANKS[6], 0)).unwrap();
        clients.select_banks(&BANKS[6..]);
        clients.settle_payment().await?;
        assert_eq!(worker.list_healthy_banks().to_string(), "1,2,3,4,5,6,7");
        cluster.crash_banks(&BANKS[..1], CrashKind::Kill);
        cluster.partition_banks(&BANKS[1..2], false);
        // Each of the two workers of bank 2 has to be sent a batch, and the digest selects the worker.
        settle_payments(clients, 16).await?;
        cluster.context.sleep(Duration::from_millis(200)).await;
        assert_eq!(worker.list_healthy_banks().to_string(), "3,4,5,6,7");

        cluster.crash_banks(&BANKS[2..3], CrashKind::Kill);
        cluster.context.sleep(Duration::from_secs(4)).await;
        assert_eq!(worker.list_healthy_banks().to_string(), "4,5,6");
        let mut payments = Vec::new();
        for _ in 0..3 {
            let payment = clients.create_payment().await;
            let start_time = cluster.context.current();
            assert_eq!(worker.submit_payment(payment.clone()).await.err(), Some(ErrorCode::Pending.into()));
            assert_within("answer during a stall", cluster.context.current().duration_since(start_time)?, 300);
            payments.push(payment);
        }

        // They were queued, so they commit without another submission, and no later than a newer payment.
        cluster.start_banks(&BANKS[2..3]);
        cluster.wait_until_ready(&BANKS[2..]).await?;
        clients.settle_payment().await?;
        for payment in payments {
            let status = worker.answer_query(FindPayment(payment.get_body().get_first_nullifier())).await?;
            assert!(matches!(status, NullifierStatus::Spent(_)));
        }
        Ok(())
    });
}

#[test]
fn commits_one_operation_of_each_conflict_between_payments_sweeps_and_openings() {
    run_scenario(0, async |cluster, clients| {
        for _ in 0..4 {
            septet_simulation::Conflict::ALL.into_iter().for_each(|conflict| clients.start_conflict(conflict));
            clients.start_freeze();
            cluster.context.sleep(Duration::from_millis(700)).await;
        }
        Ok(())
    });
}
