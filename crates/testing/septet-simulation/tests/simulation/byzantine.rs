//! Banks that alter their proposals and responses, or sign invalid batches.

use std::{sync::Arc, time::Duration};

use commonware_runtime::Clock as _;
use futures::future::BoxFuture;
use septet_api::ErrorCode;
use septet_bench::faulty::{FaultyLeader, FaultySource, LeaderFault, WithheldFinalization, create_certificate_request};
use septet_crypto::BankId;
use septet_fixtures::derive_link_key;
use septet_ledger::{
    Role,
    batch::{BatchBuilder, BatchKind},
};
use septet_messages::{
    validator::{PeerMessage, Response},
    worker::{WorkerRequest, WorkerResponse},
};
use septet_simulation::{Cluster, CrashKind, DiskImages, ProcessId};
use septet_validator::Hooks;

use crate::{BANKS, assert_within, run_scenario, settle_payments};

const FAULTY_BANKS: [BankId; 2] = [BANKS[1], BANKS[2]];
const HONEST_BANKS: [BankId; 5] = [BANKS[0], BANKS[3], BANKS[4], BANKS[5], BANKS[6]];

fn set_hooks(cluster: &Cluster, hooks: [impl Hooks + 'static; 2]) {
    FAULTY_BANKS.into_iter().zip(hooks).for_each(|(bank, hooks)| cluster.set_hooks(bank, Arc::new(hooks)));
}

#[test]
fn fetches_block_from_another_bank() {
    run_scenario(0, async |cluster, clients| {
        set_hooks(cluster, [false, true].map(|is_silent| FaultySource { is_silent }));
        // The second absence is longer than validators keep blocks.
        for (absence_s, loses_disks) in [(5, false), (150, false), (5, true)] {
            cluster.crash_banks(&BANKS[..1], CrashKind::Kill);
            if loses_disks {
                cluster.replace_disks(&BANKS[..1], &DiskImages::default());
            }
            settle_payments(clients, 3).await?;
            cluster.context.sleep(Duration::from_secs(absence_s)).await;
            let start_time = cluster.context.current();
            cluster.start_banks(&BANKS[..1]);
            cluster.wait_until_ready(&BANKS[..1]).await?;
            let description = format!("catch-up after {absence_s} s, loses_disks = {loses_disks}");
            assert_within(&description, cluster.context.current().duration_since(start_time)?, 10_000);
        }
        assert_eq!(cluster.list_accused_banks(), [FAULTY_BANKS[0]].into());
        Ok(())
    });
}

#[test]
fn resumes_after_faulty_banks_raise_timeouts_in_a_partition() {
    check_resumption_after_partitions(0);
}

/// Whether three leaders finalize a block between two partitions depends on the schedule.
#[test]
fn resumes_after_partitions_with_other_schedules() {
    [1, 8].into_iter().for_each(check_resumption_after_partitions);
}

fn check_resumption_after_partitions(seed: u64) {
    run_scenario(seed, async |cluster, clients| {
        set_hooks(cluster, [LeaderFault::FutureTime; 2].map(FaultyLeader::from));
        let (majority, minority) = HONEST_BANKS.split_at(3);
        clients.select_banks(majority);
        // The durations end the partition in different leaders' views.
        for duration_s in [40, 43, 46] {
            settle_payments(clients, 7).await?;
            cluster.block_routes(|source, destination| {
                [majority, minority].iter().all(|side| side.contains(source) || side.contains(destination))
            });
            cluster.set_sync_duration(&FAULTY_BANKS, Duration::from_millis(900));
            for _ in 0..duration_s {
                clients.start_payments(1);
                cluster.context.sleep(Duration::from_secs(1)).await;
            }
            cluster.reset_conditions();
            assert_within("latency after a partition with faulty banks", settle_payments(clients, 7).await?, 3_000);
        }
        Ok(())
    });
}

#[test]
fn bounds_unfinalized_views_while_finalize_votes_are_withheld() {
    run_scenario(0, async |cluster, clients| {
        set_hooks(cluster, [WithheldFinalization, WithheldFinalization]);
        cluster.crash_banks(&BANKS[6..], CrashKind::Kill);
        clients.select_banks(&BANKS[..1]);
        let first_view_count = cluster.count_voted_views(BANKS[0]);
        // The faulty banks still sign checkpoints, so these payments settle and keep the leaders busy.
        for _ in 0..200 {
            clients.start_payments(1);
            cluster.context.sleep(Duration::from_millis(100)).await;
        }
        let view_count = cluster.count_voted_views(BANKS[0]) - first_view_count;
        assert!(view_count <= 110, "{view_count} views have no finalization, expected at most 110");
        cluster.crash_banks(&BANKS[..1], CrashKind::PowerLoss);
        Ok(())
    });
}

/// Sends no votes, and sends bank 1 more certificate requests than its log queues messages during one sync.
struct CertificateRequestFlood;

impl Hooks for CertificateRequestFlood {
    fn edit_messages(&self, recipient: BankId, messages: &mut Vec<PeerMessage>) {
        let message_count = messages.extract_if(.., |message| matches!(message, PeerMessage::Engine { .. })).count();
        if recipient == BANKS[0] && message_count > 0 {
            messages.extend((0..20_000).map(create_certificate_request));
        }
    }
}

#[test]
fn sends_own_votes_during_certificate_request_flood() {
    run_scenario(0, async |cluster, clients| {
        set_hooks(cluster, [CertificateRequestFlood, CertificateRequestFlood]);
        clients.select_banks(&HONEST_BANKS[1..]);
        cluster.set_sync_duration(&BANKS[..1], Duration::from_millis(100));
        // The timeouts first have to adapt to the slow disk.
        settle_payments(clients, 4).await?;
        assert_within("latency during a request flood", settle_payments(clients, 10).await?, 1_000);
        set_hooks(cluster, [(), ()]);
        Ok(())
    });
}

/// Shows bank 1 a checkpoint of another history, which takes the keys of five banks.
struct ForkedCheckpoints;

impl Hooks for ForkedCheckpoints {
    fn edit_response<'a>(&'a self, caller: BankId, response: &'a mut Response) -> BoxFuture<'a, ()> {
        if let (true, Response::CertifiedCheckpoint(Some(certified))) = (caller == BANKS[0], response) {
            let certified = Arc::make_mut(certified);
            certified.checkpoint.ledger_root.0[0] ^= 1;
            let hash = certified.checkpoint.compute_hash();
            certified.signatures =
                BANKS[2..].iter().map(|&bank| (bank, derive_link_key(bank, Role::Validator).sign(&hash))).collect();
        }
        Box::pin(async {})
    }
}

#[test]
fn halts_on_conflicting_certified_checkpoint() {
    run_scenario(0, async |cluster, _| {
        let validator = ProcessId::Validator(BANKS[0]);
        cluster.set_hooks(BANKS[1], Arc::new(ForkedCheckpoints));
        cluster.crash_banks(&BANKS[1..2], CrashKind::Kill);
        // The second start shows that the halt is durable: by then no peer has the conflicting checkpoint.
        for _ in 0..2 {
            cluster.start_banks(&BANKS);
            cluster.permit_exit(validator);
            let error = cluster.wait_for("the halt", async || cluster.take_exit_error(validator)).await?;
            assert!(error.starts_with("the validator has halted"), "{error}");
            cluster.set_hooks(BANKS[1], Arc::new(()));
            cluster.crash_banks(&BANKS[1..2], CrashKind::Kill);
        }
        cluster.replace_disks(&BANKS[..1], &DiskImages::default());
        Ok(())
    });
}

#[test]
fn answers_unavailable_while_three_banks_suspend_it() {
    run_scenario(0, async |cluster, clients| {
        let get_worker = |bank| cluster.find_worker(ProcessId::Worker(bank, 0)).unwrap();
        let (origin, ledger_id) = (BANKS[6], clients.create_payment().await.get_body().get_context().ledger_id);
        let submit_payment = async || get_worker(origin).submit_payment(clients.create_payment().await).await.err();
        let send_empty_batch = async |bank| {
            let key = derive_link_key(origin, Role::Worker);
            let time_ms = cluster.get_status(bank).await.unwrap().certified_time_ms;
            let batch = BatchBuilder::new(BatchKind::Payments).seal(&ledger_id, origin, time_ms, &key);
            let request = WorkerRequest::StoreBatch(batch.into());
            let response = get_worker(bank).handle_request(&key.get_public_key(), request).await;
            assert!(matches!(response, WorkerResponse::InvalidBatch(_)), "{response:?}");
        };
        for &bank in &BANKS[2..5] {
            assert_eq!([submit_payment().await, submit_payment().await], [None, None]);
            send_empty_batch(bank).await;
        }
        // The second round begins after the first refused batch has expired.
        for _ in 0..2 {
            // This payment commits if the leader has its batch, because voters then verify that batch all the same.
            assert!([None, Some(ErrorCode::Pending.into())].contains(&submit_payment().await));
            let start_time = cluster.context.current();
            assert_eq!(submit_payment().await, Some(ErrorCode::Unavailable.into()));
            assert_within("refusal by a suspended bank", cluster.context.current().duration_since(start_time)?, 10);
            cluster.context.sleep(Duration::from_secs(29)).await;
        }
        assert_eq!(submit_payment().await, None);
        Ok(())
    });
}
