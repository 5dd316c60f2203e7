//! Power loss, lost and outdated disks, and the all-bank restart.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use commonware_runtime::Clock as _;
use futures::future::BoxFuture;
use septet_api::ErrorCode;
use septet_crypto::{BankId, Digest, SigningKey};
use septet_ledger::{
    CommitteeEpoch, Sequence,
    view::{GetWalletOperation, QueryResult},
};
use septet_messages::validator::{PeerMessage, Response, RestartEpoch, VotingMode};
use septet_simulation::{Cluster, CrashKind, DiskImages, ProcessId, measure_latency};
use septet_validator as validator;

use crate::{BANKS, assert_within, run_scenario, settle_payments};

/// More than the writes and syncs that one validator makes for two blocks.
const WRITE_BOUNDARY_COUNT: u64 = 16;

#[test]
fn preserves_votes_after_power_loss() {
    for banks in [&BANKS[..1], &BANKS[..]] {
        run_scenario(0, async |cluster, clients| {
            // With two banks stopped, the ledger needs the votes of the bank that loses power.
            cluster.crash_banks(&BANKS[banks.len().max(5)..], CrashKind::Kill);
            for write_count in 0..WRITE_BOUNDARY_COUNT {
                banks.iter().for_each(|&bank| cluster.fail_writes_after(ProcessId::Validator(bank), write_count));
                clients.start_payments(1);
                let take_error =
                    async || banks.iter().filter_map(|&bank| cluster.take_exit_error(ProcessId::Validator(bank))).max();
                let error = cluster.wait_for("a failed write", take_error).await?;
                assert!(error.contains("full") || error.contains("no storage space"), "{error}");
                cluster.crash_banks(banks, CrashKind::PowerLoss);
                cluster.start_banks(banks);
                cluster.wait_until_ready(banks).await?;
            }
            Ok(())
        });
    }
}

async fn assert_observing(cluster: &Arc<Cluster>, bank: BankId) {
    let view_count = cluster.count_voted_views(bank);
    cluster.start_banks(&[bank]);
    cluster.context.sleep(Duration::from_secs(10)).await;
    let status = cluster.get_status(bank).await.unwrap();
    assert_eq!((status.mode, status.is_ready), (VotingMode::Observing, false));
    assert_eq!(cluster.count_voted_views(bank), view_count);
}

#[test]
fn withholds_votes_during_recovery() {
    for is_empty in [true, false] {
        run_scenario(0, async |cluster, clients| {
            let disks = if is_empty { DiskImages::default() } else { cluster.copy_disks() };
            settle_payments(clients, 3).await?;
            cluster.crash_banks(&BANKS[5..], CrashKind::Kill);
            cluster.replace_disks(&BANKS[..1], &disks);
            assert_observing(cluster, BANKS[0]).await;

            cluster.crash_banks(&BANKS, CrashKind::PowerLoss);
            cluster.start_banks(&BANKS[1..5]);
            assert_observing(cluster, BANKS[0]).await;
            Ok(())
        });
    }
}

#[test]
fn detects_outdated_disk_after_all_banks_lose_power() {
    run_scenario(0, async |cluster, clients| {
        let backup = cluster.copy_disks();
        settle_payments(clients, 3).await?;
        cluster.crash_banks(&BANKS, CrashKind::PowerLoss);
        cluster.replace_disks(&BANKS[..1], &backup);
        cluster.start_banks(&BANKS[1..5]);
        assert_observing(cluster, BANKS[0]).await;
        Ok(())
    });
}

#[test]
fn withholds_votes_after_rejoin_although_four_peers_confirm_the_log() {
    run_scenario(0, async |cluster, _| {
        cluster.crash_banks(&BANKS, CrashKind::PowerLoss);
        validator::mark_log_incomplete(cluster.create_operator_context(BANKS[0])).await?;
        cluster.start_banks(&BANKS[1..5]);
        assert_observing(cluster, BANKS[0]).await;
        Ok(())
    });
}

/// Sends no messages, and reports none of the caller's votes.
struct HiddenVotes;

impl validator::Hooks for HiddenVotes {
    fn edit_messages(&self, _: BankId, messages: &mut Vec<PeerMessage>) {
        messages.clear();
    }

    fn edit_response<'a>(&'a self, _: BankId, response: &'a mut Response) -> BoxFuture<'a, ()> {
        if let Response::VoteReport(report) = response {
            report.caller_votes.clear();
        }
        Box::pin(async {})
    }
}

#[test]
fn stops_voting_when_a_late_peer_shows_that_its_log_is_outdated() {
    run_scenario(0, async |cluster, clients| {
        let backup = cluster.copy_disks();
        settle_payments(clients, 3).await?;
        cluster.crash_banks(&BANKS, CrashKind::PowerLoss);
        cluster.replace_disks(&BANKS[..1], &backup);
        cluster.set_hooks(BANKS[0], Arc::new(()));
        BANKS[1..5].iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(HiddenVotes)));
        for (started_banks, mode) in [(&BANKS[..5], VotingMode::Voting), (&BANKS[5..], VotingMode::Observing)] {
            cluster.start_banks(started_banks);
            let has_mode = async || cluster.get_status(BANKS[0]).await.filter(|status| status.mode == mode);
            cluster.wait_for(&format!("mode {mode:?} at bank 1"), has_mode).await?;
        }
        BANKS[1..5].iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(())));
        cluster.crash_banks(&BANKS[1..5], CrashKind::Kill);
        Ok(())
    });
}

/// The peers and the restored disk are in the same state as after an earlier crash, from which five banks must resume.
#[test]
#[should_panic(expected = "bank 1 votes from a restored log")]
fn known_issue_withholds_votes_of_a_restored_log_that_no_peer_contradicts() {
    run_scenario(0, async |cluster, clients| {
        let backup = cluster.copy_disks();
        settle_payments(clients, 3).await?;
        cluster.crash_banks(&BANKS, CrashKind::PowerLoss);
        cluster.replace_disks(&BANKS[..1], &backup);
        cluster.set_hooks(BANKS[0], Arc::new(()));
        BANKS[1..5].iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(HiddenVotes)));
        cluster.start_banks(&BANKS[..5]);
        cluster.context.sleep(Duration::from_secs(30)).await;
        let mode = cluster.get_status(BANKS[0]).await.unwrap().mode;
        assert_eq!(mode, VotingMode::Observing, "bank 1 votes from a restored log");
        BANKS[1..5].iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(())));
        Ok(())
    });
}

#[test]
fn checks_its_log_again_after_losing_its_connections() {
    run_scenario(0, async |cluster, clients| {
        // A process that resumes from a snapshot of its memory finds all its connections broken, as bank 1 does here.
        cluster.partition_banks(&BANKS[..1], false);
        let is_observing =
            async || cluster.get_status(BANKS[0]).await.filter(|status| status.mode == VotingMode::Observing);
        cluster.wait_for("bank 1 to stop voting", is_observing).await?;
        cluster.reset_conditions();
        cluster.crash_banks(&BANKS[5..], CrashKind::Kill);
        clients.select_banks(&BANKS[..5]);
        assert_within("latency once bank 1 is needed again", clients.settle_payment().await?, 3_000);
        Ok(())
    });
}

#[test]
fn restarts_after_three_lost_disks() {
    run_scenario(0, async |cluster, clients| {
        for epoch in [1, 2] {
            clients.start_payments(1);
            settle_payments(clients, 3).await?;
            cluster.crash_banks(&BANKS, CrashKind::PowerLoss);
            cluster.replace_disks(&BANKS[epoch as usize..][..3], &DiskImages::default());
            cluster.start_banks(&BANKS);
            assert_observing(cluster, BANKS[3]).await;

            for bank in BANKS {
                assert!(!cluster.get_status(BANKS[3]).await.unwrap().is_ready);
                cluster.crash_process(ProcessId::Validator(bank), CrashKind::Kill);
                validator::seal_log(cluster.create_operator_context(bank), CommitteeEpoch(0), RestartEpoch(epoch))
                    .await?;
                cluster.start_banks(&[bank]);
                cluster.context.sleep(Duration::from_secs(2)).await;
            }
            cluster.wait_until_ready(&BANKS).await?;
        }
        // A bank that loses its disk later learns the epoch from its peers, even if its operator repeats the command.
        cluster.replace_disks(&BANKS[5..], &DiskImages::default());
        validator::seal_log(cluster.create_operator_context(BANKS[6]), CommitteeEpoch(0), RestartEpoch(2)).await
    });
}

#[test]
fn signs_no_root_while_a_bank_has_withdrawn_its_consent() {
    run_scenario(0, async |cluster, clients| {
        let change_consent = async |banks: &[BankId], has_consent| {
            for &bank in banks {
                cluster.crash_process(ProcessId::Validator(bank), CrashKind::Kill);
                let context = cluster.create_operator_context(bank);
                match has_consent {
                    true => validator::seal_log(context, CommitteeEpoch(0), RestartEpoch(1)).await?,
                    false => validator::mark_log_incomplete(context).await?,
                }
            }
            cluster.start_banks(banks);
            cluster.context.sleep(Duration::from_secs(5)).await;
            anyhow::Ok(())
        };
        // Bank 1 sees the consent of every peer once, while the ledger continues.
        change_consent(&BANKS[..1], true).await?;
        for bank in BANKS[1..].chunks(1) {
            change_consent(bank, true).await?;
            change_consent(bank, false).await?;
            cluster.wait_until_ready(bank).await?;
        }
        clients.settle_payment().await?;
        change_consent(&BANKS[1..], true).await
    });
}

#[test]
fn refuses_to_initialize_used_log() {
    run_scenario(0, async |cluster, _| {
        cluster.crash_banks(&BANKS[..1], CrashKind::Kill);
        let error = validator::initialize_log(cluster.create_operator_context(BANKS[0])).await.unwrap_err();
        assert_eq!(error.to_string(), "the validator already has a consensus log");
        Ok(())
    });
}

#[test]
fn keeps_log_size_across_repeated_starts() {
    run_scenario(0, async |cluster, _| {
        cluster.crash_banks(&BANKS[..1], CrashKind::Kill);
        let initial_size = cluster.get_consensus_log_size(BANKS[0])?;
        for duration_ms in [50, 50, 50, 300, 300, 300] {
            cluster.start_banks(&BANKS[..1]);
            cluster.context.sleep(Duration::from_millis(duration_ms)).await;
            cluster.crash_banks(&BANKS[..1], CrashKind::Kill);
        }
        let size = cluster.get_consensus_log_size(BANKS[0])?;
        assert!(size <= initial_size + (1 << 20), "the log grew from {initial_size} to {size} bytes");
        Ok(())
    });
}

#[test]
fn tolerates_two_duplicate_validators() {
    run_scenario(0, async |cluster, clients| {
        let banks = cluster.wait_for_next_term().await?;
        let twin_banks = &banks[1..3];
        cluster.crash_banks(&BANKS, CrashKind::Kill);
        twin_banks.iter().for_each(|&bank| cluster.start_duplicate_validator(bank));
        cluster.start_banks(&BANKS);
        clients.select_banks(&banks[3..]);
        // The two banks lead the next terms.
        for _ in 0..30 {
            clients.start_payments(2);
            settle_payments(clients, 2).await?;
        }
        assert!(cluster.has_seen_equivocation());
        twin_banks.iter().for_each(|&bank| cluster.crash_process(ProcessId::DuplicateValidator(bank), CrashKind::Kill));
        cluster.crash_banks(twin_banks, CrashKind::Kill);
        Ok(())
    });
}

/// Leaves the listed banks with only the certified checkpoints that they poll for.
struct LostSignatures(&'static [BankId]);

impl validator::Hooks for LostSignatures {
    fn edit_messages(&self, recipient: BankId, messages: &mut Vec<PeerMessage>) {
        messages.retain(|message| {
            !self.0.contains(&recipient) || !matches!(message, PeerMessage::CheckpointSignature { .. })
        });
    }
}

#[test]
fn answers_from_a_current_checkpoint_after_restart() {
    run_scenario(0, async |cluster, clients| {
        BANKS[1..].iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(LostSignatures(&BANKS[..1]))));
        cluster.crash_banks(&BANKS, CrashKind::Kill);
        cluster.start_banks(&BANKS[1..]);
        cluster.wait_until_ready(&BANKS[1..]).await?;
        settle_payments(clients, 10).await?;
        let min_height = cluster.get_status(BANKS[1]).await.unwrap().certified_height;
        settle_payments(clients, 10).await?;

        cluster.start_banks(&BANKS[..1]);
        cluster.wait_until_ready(&BANKS[..1]).await?;
        let height = cluster.get_status(BANKS[0]).await.unwrap().certified_height;
        assert!(height >= min_height, "bank 1 is ready at height {height}, expected at least {min_height}");
        Ok(())
    });
}

/// A saved certificate is not synced, so after this power loss all banks have an equally old one.
#[test]
fn serves_no_older_checkpoint_after_all_banks_lose_power() {
    run_scenario(0, async |cluster, clients| {
        // A store discards a certificate below its snapshot, so a round with a snapshot shows nothing.
        for _ in 0..4 {
            cluster.write_back_ledgers()?;
            settle_payments(clients, 2).await?;
            let min_height = cluster.get_status(BANKS[0]).await.unwrap().certified_height;
            cluster.crash_banks(&BANKS, CrashKind::PowerLoss);
            BANKS.iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(LostSignatures(&BANKS))));
            cluster.start_banks(&BANKS);
            // Meanwhile the monitor checks every height that the workers are served.
            cluster.context.sleep(Duration::from_secs(2)).await;
            let status = cluster.wait_for("the status of bank 1", async || cluster.get_status(BANKS[0]).await).await?;
            if status.certified_height < min_height {
                let worker = cluster.find_worker(ProcessId::list_workers(BANKS[0]).next().unwrap()).unwrap();
                let error = worker.answer_query(GetWalletOperation(Sequence(0))).await.unwrap_err();
                assert_eq!(error.code, ErrorCode::Unavailable);
            }

            BANKS.iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(())));
            cluster.crash_banks(&BANKS, CrashKind::PowerLoss);
            cluster.start_banks(&BANKS);
            cluster.wait_until_ready(&BANKS).await?;
            if status.mode == VotingMode::Voting && (1..min_height.0).contains(&status.certified_height.0) {
                return Ok(());
            }
        }
        anyhow::bail!("bank 1 never restarted with an old certificate")
    });
}

/// A ready bank no longer counts as faulty, so its log must be complete after a power loss.
#[test]
fn keeps_a_complete_log_when_power_fails_right_after_recovery() {
    run_scenario(0, async |cluster, clients| {
        let bank = BANKS[6];
        // The sync must outlast the reconnection of the link on which the status is read.
        cluster.set_sync_duration(&[bank], Duration::from_secs(2));
        cluster.replace_disks(&[bank], &Default::default());
        cluster.start_banks(&[bank]);
        while !cluster.get_status(bank).await.is_some_and(|status| status.is_ready) {
            cluster.context.sleep(Duration::from_millis(1)).await;
        }
        cluster.crash_banks(&BANKS[4..], CrashKind::PowerLoss);
        cluster.reset_conditions();
        cluster.start_banks(&[bank]);
        cluster.wait_until_ready(&[bank]).await?;
        clients.settle_payment().await.map(drop)
    });
}

/// Serves blocks whose signatures verify for no restart that the caller knows, and counts those responses.
#[derive(Default)]
struct ForeignSignatures(AtomicUsize);

impl validator::Hooks for ForeignSignatures {
    fn edit_response<'a>(&'a self, caller: BankId, response: &'a mut Response) -> BoxFuture<'a, ()> {
        match response {
            _ if caller != BANKS[6] => {}
            Response::Query(Ok(QueryResult::GetSnapshotStatus(_))) => *response = Response::Unavailable,
            Response::Query(Ok(QueryResult::GetBlocks(chunk))) => {
                let signature = SigningKey::from_seed(&[0; 32]).sign(&Digest::default());
                chunk.certified_checkpoint.signatures.0.values_mut().for_each(|item| *item = signature);
                self.0.fetch_add(1, Ordering::Relaxed);
            }
            _ => {}
        }
        Box::pin(async {})
    }
}

/// A validator that does not vote yet may lack the link of a restart, to which the signatures of later blocks are bound.
#[test]
fn accuses_no_bank_of_signatures_that_follow_an_unknown_restart() {
    run_scenario(0, async |cluster, clients| {
        cluster.crash_banks(&BANKS[6..], CrashKind::Kill);
        clients.select_banks(&BANKS[..6]);
        measure_latency(clients, Duration::from_millis(15), Duration::from_secs(11)).await?;
        cluster.replace_disks(&BANKS[6..], &DiskImages::default());
        let hooks = Arc::new(ForeignSignatures::default());
        BANKS[..6].iter().for_each(|&bank| cluster.set_hooks(bank, hooks.clone()));
        // Without a log and without messages, bank 7 remains an observer.
        cluster.filter_messages(|sender, recipient, _| sender != BANKS[6] && recipient != BANKS[6]);
        cluster.start_banks(&BANKS[6..]);
        cluster.wait_for("three chunks", async || (hooks.0.load(Ordering::Relaxed) >= 3).then_some(())).await?;
        cluster.context.sleep(Duration::from_millis(500)).await;
        assert_eq!(cluster.get_status(BANKS[6]).await.map(|status| status.mode), Some(VotingMode::Observing));
        assert_eq!(cluster.list_accused_banks(), [].into());
        BANKS[..6].iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(())));
        cluster.reset_conditions();
        cluster.wait_until_ready(&BANKS).await
    });
}
