//! Ledger stores that the consensus logs do not match.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use commonware_runtime::Clock as _;
use septet_crypto::BankId;
use septet_ledger::{CommitteeEpoch, Genesis, Operation, execution::Block};
use septet_messages::validator::{PeerMessage, RestartEpoch};
use septet_simulation::{Cluster, CrashKind, DiskImages, GENESIS, ProcessId};
use septet_store::{Disk as _, Store, StoreOptions};
use septet_validator as validator;

use crate::{BANKS, restart_roots::erase_and_seal_logs, run_scenario, settle_payments};

/// Opens the ledger store of the stopped validator of `bank`.
pub fn open_store(cluster: &Cluster, bank: BankId) -> Result<Store> {
    Ok(Store::open_on(
        Arc::new(cluster.get_ledger_disk(bank)),
        Genesis::clone(&GENESIS),
        StoreOptions::deterministic(),
    )?)
}

/// Waits until the validator of one of `banks` exits because the restart would discard entries, and returns its error.
pub async fn wait_for_refusal(cluster: &Cluster, banks: &[BankId]) -> Result<String> {
    banks.iter().for_each(|&bank| cluster.permit_exit(ProcessId::Validator(bank)));
    let find_error = async || banks.iter().find_map(|&bank| cluster.take_exit_error(ProcessId::Validator(bank)));
    let error = cluster.wait_for("a refusal", find_error).await?;
    assert!(error.starts_with("cannot restart: this ledger store holds sequence numbers"), "{error}");
    Ok(error)
}

/// Waits for the next snapshot of the store of `bank`, which can then discard any of the blocks until the following one.
async fn wait_for_store_snapshot(cluster: &Cluster, bank: BankId) -> Result<()> {
    let read_manifest = || {
        let file = cluster.get_ledger_disk(bank).open_file("manifest").ok()?;
        let mut bytes = vec![0; file.get_size().ok()? as usize];
        file.read_at(0, &mut bytes).ok().map(|_| bytes)
    };
    let manifest = read_manifest();
    cluster.wait_for("a snapshot of the store", async || (read_manifest() != manifest).then_some(())).await
}

/// Erases the disks of the first `lost_count` banks, restores the ledger of bank 1, and restarts all in `epoch`.
async fn restart_with_ledger_copy(cluster: &Arc<Cluster>, lost_count: usize, epoch: u64) -> Result<()> {
    let mut images = cluster.copy_disks();
    images.retain_ledgers(&BANKS[..1]);
    cluster.crash_banks(&BANKS, CrashKind::Kill);
    cluster.replace_disks(&BANKS[..lost_count], &images);
    for bank in BANKS {
        validator::seal_log(cluster.create_operator_context(bank), CommitteeEpoch(0), RestartEpoch(epoch)).await?;
        cluster.start_banks(&[bank]);
    }
    Ok(())
}

#[test]
fn restarts_from_a_ledger_copy_above_every_consensus_log() {
    run_scenario(0, async |cluster, clients| {
        for (epoch, lost_count) in [(1, 5), (2, 7)] {
            cluster.crash_banks(&BANKS[5..], CrashKind::Kill);
            clients.select_banks(&BANKS[..5]);
            settle_payments(clients, 3).await?;
            // Without proposals, bank 1 saves the certificate of its last block.
            cluster.filter_messages(|_, _, message| !matches!(message, PeerMessage::Engine { .. }));
            cluster.context.sleep(Duration::from_secs(2)).await;
            cluster.crash_banks(&BANKS, CrashKind::Kill);
            cluster.reset_conditions();
            restart_with_ledger_copy(cluster, lost_count, epoch).await?;
            cluster.wait_until_ready(&BANKS).await?;
            clients.settle_payment().await?;
        }
        // The root must also work from the logs, and for a bank that fetches it.
        cluster.crash_banks(&BANKS, CrashKind::PowerLoss);
        cluster.replace_disks(&BANKS[6..], &DiskImages::default());
        Ok(())
    });
}

#[test]
fn restarts_from_a_ledger_copy_that_ends_with_uncertified_blocks() {
    run_scenario(0, async |cluster, clients| {
        wait_for_store_snapshot(cluster, BANKS[0]).await?;
        // These banks lose their disks, and so may sign a second block at the heights of the uncertified ones.
        BANKS[..5].iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(())));
        cluster.crash_banks(&BANKS[5..], CrashKind::Kill);
        clients.select_banks(&BANKS[..5]);
        settle_payments(clients, 3).await?;
        cluster.filter_messages(|_, _, message| !matches!(message, PeerMessage::CheckpointSignature { .. }));
        clients.start_payments(1);
        cluster.context.sleep(Duration::from_secs(1)).await;
        let status = cluster.get_status(BANKS[0]).await.unwrap();
        assert!(status.executed_height > status.certified_height);
        cluster.reset_conditions();
        restart_with_ledger_copy(cluster, 5, 1).await?;
        let error = wait_for_refusal(cluster, &BANKS[..1]).await?;
        assert!(error.ends_with(&format!("--above-height {}`", status.certified_height)), "{error}");
        open_store(cluster, BANKS[0])?.discard_blocks_above(status.certified_height)?;
        cluster.start_banks(&BANKS[..1]);
        cluster.wait_until_ready(&BANKS).await
    });
}

#[test]
fn restarts_from_a_ledger_copy_that_ends_with_uncertified_empty_blocks() {
    run_scenario(0, async |cluster, _| {
        BANKS[..5].iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(())));
        cluster.context.sleep(Duration::from_secs(1)).await;
        cluster.crash_banks(&BANKS[5..], CrashKind::Kill);
        cluster.filter_messages(|_, _, message| !matches!(message, PeerMessage::CheckpointSignature { .. }));
        cluster.context.sleep(Duration::from_secs(5)).await;
        let status = cluster.get_status(BANKS[0]).await.unwrap();
        assert!(status.executed_height > status.certified_height + 1);
        cluster.reset_conditions();
        restart_with_ledger_copy(cluster, 5, 1).await?;
        cluster.wait_until_ready(&BANKS).await
    });
}

/// A copy of a running store can have the block log from before its certificate.
#[test]
fn drops_the_certified_blocks_that_a_truncated_copy_lacks_only_on_command() {
    run_scenario(0, async |cluster, clients| {
        cluster.filter_messages(|_, _, message| !matches!(message, PeerMessage::Engine { .. }));
        cluster.context.sleep(Duration::from_secs(2)).await;
        let mut images = cluster.copy_disks();
        images.retain_ledgers(&BANKS[..3]);
        cluster.reset_conditions();
        settle_payments(clients, 2).await?;
        cluster.context.sleep(Duration::from_secs(1)).await;
        let file = cluster.get_ledger_disk(BANKS[0]).open_file("certificate")?;
        let mut certificate = vec![0; file.get_size()? as usize];
        file.read_at(0, &mut certificate)?;
        // These banks lose their disks, and so may sign a second block at the heights of the lost ones.
        BANKS.iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(())));
        cluster.replace_disks(&BANKS, &images);
        let file = cluster.get_ledger_disk(BANKS[0]).open_file("certificate")?;
        file.set_size(0)?;
        file.write_at(0, &certificate)?;
        cluster.reset_served_height();
        cluster.seal_logs().await?;
        // The evidence must survive the first opening of the store.
        drop(open_store(cluster, BANKS[0])?);
        let errors = cluster.restart_with_discards().await?;
        assert_eq!(errors.len(), BANKS.len(), "{errors:?}");
        assert!(errors.iter().all(|error| error.contains("five banks have certified height")), "{errors:?}");
        assert_eq!(clients.discard_lost_acknowledgements()?, 2);
        Ok(())
    });
}

#[test]
fn keeps_the_uncertified_payment_of_a_copy_that_three_banks_restore() {
    run_scenario(0, async |cluster, clients| {
        cluster.crash_banks(&BANKS[5..], CrashKind::Kill);
        clients.select_banks(&BANKS[4..5]);
        settle_payments(clients, 3).await?;
        cluster.filter_messages(|_, recipient, message| {
            recipient == BANKS[4] || !matches!(message, PeerMessage::CheckpointSignature { .. })
        });
        clients.settle_payment().await?;
        let expected_count = cluster.get_status(BANKS[4]).await.unwrap().entry_count;
        erase_and_seal_logs(cluster, 1).await?;
        let source = cluster.get_ledger_disk(BANKS[0]);
        for name in source.list_files()? {
            let file = source.open_file(&name)?;
            let mut content = vec![0; file.get_size()? as usize];
            file.read_at(0, &mut content)?;
            for &bank in &BANKS[1..3] {
                cluster.get_ledger_disk(bank).create_file(&name)?.write_at(0, &content)?;
            }
        }
        cluster.write_back_ledgers()?;
        cluster.start_banks(&BANKS);
        cluster.wait_until_ready(&BANKS).await?;
        assert_eq!(cluster.get_status(BANKS[6]).await.unwrap().entry_count, expected_count);
        Ok(())
    });
}

#[test]
fn keeps_no_payment_that_two_banks_add_to_their_stores() {
    run_scenario(0, async |cluster, _| {
        cluster.filter_messages(|_, _, message| !matches!(message, PeerMessage::Engine { .. }));
        cluster.context.sleep(Duration::from_secs(2)).await;
        erase_and_seal_logs(cluster, 2).await?;
        let certified_height = open_store(cluster, BANKS[0])?.get_checkpoint().height;
        for &bank in &BANKS[..2] {
            let mut store = open_store(cluster, bank)?;
            let (height, time_ms) = (certified_height + 1, store.get_checkpoint().time_ms + 1);
            let operations =
                vec![Operation::Account(septet_fixtures::create_account_body(store.get_state(), 1 << 40).into())];
            store.execute_blocks(vec![Block { height, time_ms, consensus_data: vec![1; 32], operations }])?;
        }
        cluster.start_banks(&BANKS);
        wait_for_refusal(cluster, &BANKS[..2]).await?;
        cluster.crash_banks(&BANKS[..2], CrashKind::Kill);
        for &bank in &BANKS[..2] {
            open_store(cluster, bank)?.discard_blocks_above(certified_height)?;
        }
        Ok(())
    });
}

#[test]
fn halts_with_a_diverged_store_that_is_also_behind() {
    run_scenario(0, async |cluster, _| {
        let id = ProcessId::Validator(BANKS[6]);
        let mut images = cluster.copy_disks();
        images.retain_ledgers(&BANKS[6..]);
        cluster.replace_disks(&BANKS[6..], &images);
        let mut store = open_store(cluster, BANKS[6])?;
        let last = store.get_checkpoint();
        store.execute_blocks(vec![Block { height: last.height + 1, time_ms: last.time_ms + 1, ..Block::default() }])?;
        drop(store);

        // The peers prune the blocks that follow the diverged one.
        cluster.context.sleep(Duration::from_secs(120)).await;
        cluster.start_banks(&BANKS[6..]);
        cluster.permit_exit(id);
        let error = cluster.wait_for("bank 7 to halt", async || cluster.take_exit_error(id)).await?;
        assert!(error.starts_with("the validator has halted"), "{error}");
        cluster.replace_disks(&BANKS[6..], &DiskImages::default());
        Ok(())
    });
}
