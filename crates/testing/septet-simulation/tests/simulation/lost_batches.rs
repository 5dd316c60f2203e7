//! All-bank restarts from consensus logs that list batches of the lost disks.

use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use commonware_runtime::Clock as _;
use septet_crypto::BankId;
use septet_ledger::{CommitteeEpoch, Sequence, view::GetEntries};
use septet_messages::validator::{PeerMessage, RestartEpoch, VotingMode};
use septet_simulation::{Clients, Cluster, CrashKind, ProcessId};
use septet_store::Disk as _;
use septet_validator as validator;

use crate::{BANKS, restart_roots::erase_and_seal_logs, run_scenario};

fn stop_workers(cluster: &Cluster, banks: &[BankId]) {
    let workers = banks.iter().flat_map(|&bank| ProcessId::list_workers(bank));
    workers.for_each(|id| cluster.crash_process(id, CrashKind::Kill));
}

/// Finalizes a payment without the workers of `excluded_banks`, and lets no bank certify it.
///
/// Returns the `entry_count` before that payment.
async fn finalize_payment(cluster: &Arc<Cluster>, clients: &Arc<Clients>, excluded_banks: &[BankId]) -> u64 {
    cluster.context.sleep(Duration::from_secs(1)).await;
    let entry_count = cluster.get_status(BANKS[0]).await.unwrap().entry_count;
    // These banks lose their disks, and so may sign a second block at the heights of the lost ones.
    BANKS[..5].iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(())));
    stop_workers(cluster, excluded_banks);
    clients.select_banks(&BANKS[..5]);
    cluster.filter_messages(|_, _, message| !matches!(message, PeerMessage::CheckpointSignature { .. }));
    clients.start_payments(1);
    cluster.context.sleep(Duration::from_secs(2)).await;
    entry_count
}

/// Starts all processes except the workers of bank 7, and checks that no validator signs a root.
async fn start_without_last_workers(cluster: &Arc<Cluster>) {
    cluster.start_banks(&BANKS);
    stop_workers(cluster, &BANKS[6..]);
    cluster.context.sleep(Duration::from_secs(15)).await;
    for bank in BANKS {
        assert_eq!(cluster.get_status(bank).await.unwrap().mode, VotingMode::Restarting, "bank {bank}");
    }
}

async fn assert_entry_precedes(cluster: &Cluster, sequence: Sequence, restart_time_ms: u64) -> anyhow::Result<()> {
    let query = GetEntries { sequences: vec![sequence], certified_checkpoint: None };
    let proven = cluster.get_validator(BANKS[0]).run_query(query, Duration::from_secs(1)).await?;
    assert!(proven.entries[0].entry.time_ms < restart_time_ms, "the restart dropped the block");
    Ok(())
}

#[test]
fn drops_a_logged_block_without_its_batch_only_on_command() {
    for seed in 0..3 {
        run_scenario(seed, async |cluster, clients| {
            finalize_payment(cluster, clients, &BANKS[5..]).await;
            erase_and_seal_logs(cluster, 0).await?;
            let errors = cluster.restart_with_discards().await?;
            assert_eq!(errors.len(), BANKS.len(), "{errors:?}");
            assert!(errors.iter().all(|error| error.contains("no worker has a batch")), "{errors:?}");
            // The logs of banks 6 and 7 still have the dropped blocks.
            cluster.crash_banks(&BANKS, CrashKind::PowerLoss);
            Ok(())
        });
    }
}

#[test]
fn keeps_a_logged_block_whose_batch_only_a_stopped_worker_has() {
    run_scenario(0, async |cluster, clients| {
        let entry_count = finalize_payment(cluster, clients, &BANKS[5..6]).await;
        let restart_time_ms = cluster.context.current().duration_since(UNIX_EPOCH)?.as_millis() as u64;
        erase_and_seal_logs(cluster, 0).await?;
        // Without a store that has the block, its batch is the only source of the payment.
        for name in cluster.get_ledger_disk(BANKS[6]).list_files()? {
            cluster.get_ledger_disk(BANKS[6]).remove_file(&name)?;
        }
        start_without_last_workers(cluster).await;
        cluster.start_banks(&BANKS);
        cluster.wait_until_ready(&BANKS).await?;
        assert_entry_precedes(cluster, Sequence(entry_count), restart_time_ms).await
    });
}

#[test]
fn keeps_a_logged_block_without_the_workers_of_two_banks() {
    for seed in 0..3 {
        run_scenario(seed, async |cluster, clients| {
            let entry_count = finalize_payment(cluster, clients, &BANKS[5..]).await;
            let restart_time_ms = cluster.context.current().duration_since(UNIX_EPOCH)?.as_millis() as u64;
            cluster.crash_banks(&BANKS, CrashKind::Kill);
            let mut images = cluster.copy_disks();
            images.retain_ledgers(&[]);
            // Two stores cannot certify the block, so it is executed again from the batch at banks 4 and 5.
            cluster.replace_disks(&BANKS[..3], &images);
            cluster.reset_conditions();
            for bank in BANKS {
                validator::seal_log(cluster.create_operator_context(bank), CommitteeEpoch(0), RestartEpoch(1)).await?;
            }
            cluster.start_banks(&BANKS);
            stop_workers(cluster, &BANKS[5..]);
            cluster.wait_until_ready(&BANKS[..5]).await?;
            assert_entry_precedes(cluster, Sequence(entry_count), restart_time_ms).await
        });
    }
}

#[test]
fn resumes_without_a_worker_once_all_consensus_logs_are_deleted() {
    run_scenario(0, async |cluster, clients| {
        finalize_payment(cluster, clients, &BANKS[5..]).await;
        erase_and_seal_logs(cluster, 0).await?;
        start_without_last_workers(cluster).await;
        let executed_height = cluster.get_status(BANKS[5]).await.unwrap().executed_height;
        let mut images = cluster.copy_disks();
        images.retain_ledgers(&BANKS);
        cluster.replace_disks(&BANKS, &images);
        for bank in BANKS {
            validator::seal_log(cluster.create_operator_context(bank), CommitteeEpoch(0), RestartEpoch(2)).await?;
        }
        cluster.start_banks(&BANKS);
        stop_workers(cluster, &BANKS[6..]);
        cluster.wait_until_ready(&BANKS[..6]).await?;
        assert!(cluster.get_status(BANKS[0]).await.unwrap().certified_height > executed_height);
        Ok(())
    });
}
