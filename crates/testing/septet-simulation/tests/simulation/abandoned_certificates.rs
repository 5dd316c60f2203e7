//! Certificates of blocks that an all-bank restart has lost.

use std::{sync::Arc, time::Duration};

use anyhow::{Context as _, Result};
use commonware_runtime::Clock as _;
use futures::future::BoxFuture;
use septet_crypto::BankId;
use septet_ledger::{
    CertificateError, CertifiedCheckpoint, CommitteeEpoch, Height,
    view::{GetBlocks, GetStatus, QueryError, QueryResult},
};
use septet_messages::validator::{Response, RestartEpoch};
use septet_simulation::{Cluster, CrashKind, DiskImages, ProcessId};
use septet_store::Reader;
use septet_validator::{self as validator, Hooks};

use crate::{
    BANKS, archived_snapshots::settle_until_certified, ledger_copies::open_store, restart_roots::erase_and_seal_logs,
    run_scenario, snapshots::MIN_TRANSFER_LAG,
};

/// Replaces the certificate that a bank shows to its peers.
struct FixedCertificate(Option<Arc<CertifiedCheckpoint>>);

impl Hooks for FixedCertificate {
    fn edit_response<'a>(&'a self, _: BankId, response: &'a mut Response) -> BoxFuture<'a, ()> {
        match response {
            Response::CertifiedCheckpoint(certified) => certified.clone_from(&self.0),
            Response::StoreReport(report) => report.certificates[1].clone_from(&self.0),
            _ => {}
        }
        Box::pin(async {})
    }
}

/// Shows peers this certificate, and no finalization.
struct ForkCertificate(Arc<CertifiedCheckpoint>);

impl Hooks for ForkCertificate {
    fn edit_response<'a>(&'a self, _: BankId, response: &'a mut Response) -> BoxFuture<'a, ()> {
        match response {
            Response::CertifiedCheckpoint(certified) => *certified = Some(self.0.clone()),
            Response::VoteReport(report) => report.finalization = None,
            _ => {}
        }
        Box::pin(async {})
    }
}

/// Supplies the blocks of another ledger store in state transfer.
struct ReplacedBlocks(Reader);

impl Hooks for ReplacedBlocks {
    fn edit_response<'a>(&'a self, _: BankId, response: &'a mut Response) -> BoxFuture<'a, ()> {
        if let Response::Query(Ok(QueryResult::GetBlocks(chunk))) = response
            && let Some(first) = chunk.blocks.first()
        {
            **chunk = self.0.run_query(GetBlocks { first_height: first.height }).unwrap();
        }
        Box::pin(async {})
    }
}

/// Refuses the chunks that start at or below this height.
struct UnavailableBlocks(Height);

impl Hooks for UnavailableBlocks {
    fn edit_response<'a>(&'a self, _: BankId, response: &'a mut Response) -> BoxFuture<'a, ()> {
        if let Response::Query(Ok(QueryResult::GetBlocks(chunk))) = response
            && chunk.blocks.first().is_some_and(|block| block.height <= self.0)
        {
            *response = Response::Query(Err(QueryError::HistoryUnavailable));
        }
        Box::pin(async {})
    }
}

/// Lets banks 1 to 5 certify blocks for `duration` with `clock_offset_ms`, and restarts all banks without those blocks.
///
/// Returns a copy of the lost ledger store of bank 1, and its certificate.
async fn abandon_blocks(
    cluster: &Arc<Cluster>,
    duration: Duration,
    clock_offset_ms: i64,
) -> Result<(DiskImages, Arc<CertifiedCheckpoint>)> {
    cluster.crash_banks(&BANKS[5..], CrashKind::Kill);
    BANKS.iter().for_each(|&bank| cluster.set_clock_offset(bank, clock_offset_ms));
    cluster.context.sleep(duration).await;
    cluster.crash_banks(&BANKS, CrashKind::Kill);
    let mut images = cluster.copy_disks();
    images.retain_ledgers(&BANKS[..1]);
    let abandoned = open_store(cluster, BANKS[0])?.get_reader().get_certified().context("bank 1 has no certificate")?;
    // These banks lose their disks, and so may sign a second block at the heights of the lost ones.
    BANKS[..5].iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(())));
    erase_and_seal_logs(cluster, 0).await?;
    cluster.reset_served_height();
    cluster.start_banks(&BANKS);
    cluster.wait_until_ready(&BANKS).await?;
    let height = abandoned.checkpoint.height;
    assert!(get_certified_height(cluster).await < height);
    assert_eq!(abandoned.verify(&cluster.get_committees()), Err(CertificateError::LostBlock { height }));
    Ok((images, Arc::new(abandoned)))
}

async fn get_certified_height(cluster: &Cluster) -> Height {
    cluster.get_status(BANKS[1]).await.map_or(Height::ZERO, |status| status.certified_height)
}

async fn wait_until_certified(cluster: &Cluster, height: Height) -> Result<()> {
    let is_certified = async || (get_certified_height(cluster).await >= height).then_some(());
    cluster.wait_for(&format!("a certificate of height {height}"), is_certified).await
}

/// Restores `images` at `bank`, expects that it halts without becoming ready, and erases its disks.
async fn check_copy_halts(cluster: &Arc<Cluster>, bank: BankId, images: &DiskImages) -> Result<()> {
    let id = ProcessId::Validator(bank);
    cluster.replace_disks(&[bank], images);
    cluster.start_banks(&[bank]);
    cluster.permit_exit(id);
    let find_error = async || {
        let is_ready = cluster.get_status(bank).await.is_some_and(|status| status.is_ready);
        assert!(!is_ready, "bank {bank} serves abandoned blocks");
        cluster.take_exit_error(id)
    };
    let error = cluster.wait_for(&format!("bank {bank} to halt"), find_error).await?;
    assert!(error.starts_with("the validator has halted"), "{error}");
    cluster.replace_disks(&[bank], &DiskImages::default());
    Ok(())
}

fn check_only_holder_halts(clock_offset_ms: i64) {
    run_scenario(0, async |cluster, _| {
        let (images, abandoned) = abandon_blocks(cluster, Duration::from_secs(15), clock_offset_ms).await?;
        let height = abandoned.checkpoint.height;
        wait_until_certified(cluster, height + 2).await?;
        // The peers receive the copy's certificate before bank 1 receives theirs.
        cluster.set_hooks(BANKS[0], Arc::new(FixedCertificate(Some(abandoned))));
        cluster.context.sleep(Duration::from_secs(2)).await;
        cluster.set_hooks(BANKS[0], Arc::new(()));
        check_copy_halts(cluster, BANKS[0], &images).await
    });
}

#[test]
fn halts_only_the_bank_that_restores_abandoned_blocks() {
    check_only_holder_halts(0);
}

#[test]
fn halts_only_the_bank_that_restores_abandoned_blocks_with_future_times() {
    check_only_holder_halts(600_000);
}

#[test]
fn never_serves_restored_abandoned_blocks_above_the_ledger() {
    for clock_offset_ms in [0, 600_000] {
        run_scenario(0, async |cluster, _| {
            let (images, _) = abandon_blocks(cluster, Duration::from_secs(40), clock_offset_ms).await?;
            cluster.set_hooks(BANKS[0], Arc::new(FixedCertificate(None)));
            check_copy_halts(cluster, BANKS[0], &images).await
        });
    }
}

#[test]
fn halts_instead_of_installing_a_snapshot_above_abandoned_blocks() {
    run_scenario(0, async |cluster, clients| {
        let (images, abandoned) = abandon_blocks(cluster, Duration::from_secs(15), 0).await?;
        settle_until_certified(cluster, clients, abandoned.checkpoint.height + MIN_TRANSFER_LAG).await?;
        check_copy_halts(cluster, BANKS[0], &images).await
    });
}

#[test]
fn halts_with_abandoned_blocks_that_no_peer_can_compare() {
    run_scenario(0, async |cluster, clients| {
        let (images, abandoned) = abandon_blocks(cluster, Duration::from_secs(15), 0).await?;
        let height = abandoned.checkpoint.height;
        settle_until_certified(cluster, clients, height + MIN_TRANSFER_LAG).await?;
        BANKS[1..].iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(UnavailableBlocks(height + 10))));
        check_copy_halts(cluster, BANKS[0], &images).await?;
        BANKS[1..].iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(())));
        assert_eq!(cluster.list_accused_banks(), [].into());
        Ok(())
    });
}

#[test]
fn ignores_an_abandoned_certificate_above_the_ledger() {
    run_scenario(0, async |cluster, clients| {
        let (_, abandoned) = abandon_blocks(cluster, Duration::from_secs(40), 0).await?;
        let height = abandoned.checkpoint.height;
        cluster.set_hooks(BANKS[0], Arc::new(FixedCertificate(Some(abandoned))));
        // A bank without a store has no checkpoint with which to compare the certificate.
        cluster.replace_disks(&BANKS[6..], &DiskImages::default());
        cluster.start_banks(&BANKS[6..]);
        cluster.context.sleep(Duration::from_secs(2)).await;
        cluster.wait_until_ready(&BANKS).await?;
        clients.settle_payment().await?;
        assert!(get_certified_height(cluster).await < height, "the banks waited for the abandoned height");
        wait_until_certified(cluster, height + 2).await
    });
}

#[test]
fn ignores_an_abandoned_certificate_in_a_later_restart() {
    run_scenario(0, async |cluster, _| {
        let (images, abandoned) = abandon_blocks(cluster, Duration::from_secs(40), 0).await?;
        cluster.context.sleep(Duration::from_secs(1)).await;
        cluster.crash_banks(&BANKS, CrashKind::Kill);
        cluster.replace_disks(&BANKS[..1], &images);
        let seal_log =
            |bank| validator::seal_log(cluster.create_operator_context(bank), CommitteeEpoch(0), RestartEpoch(2));
        for bank in BANKS {
            seal_log(bank).await?;
        }
        // Bank 1 reports the store's blocks, and has not yet compared them with a peer's certificate.
        BANKS[1..].iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(FixedCertificate(None))));
        cluster.set_hooks(BANKS[0], Arc::new(FixedCertificate(Some(abandoned))));
        cluster.start_banks(&BANKS);
        let id = ProcessId::Validator(BANKS[0]);
        cluster.permit_exit(id);
        let error = cluster.wait_for("bank 1 to halt", async || cluster.take_exit_error(id)).await?;
        assert!(error.starts_with("the validator has halted"), "{error}");
        BANKS.iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(())));
        cluster.replace_disks(&BANKS[..1], &DiskImages::default());
        seal_log(BANKS[0]).await
    });
}

/// Returns a reader of lost blocks, once only state transfer can supply the blocks from before the restart.
async fn abandon_old_blocks(cluster: &Arc<Cluster>, clock_offset_ms: i64) -> Result<Reader> {
    let (images, _) = abandon_blocks(cluster, Duration::from_secs(150), clock_offset_ms).await?;
    let current_images = cluster.copy_disks();
    cluster.replace_disks(&BANKS[..1], &images);
    let reader = open_store(cluster, BANKS[0])?.get_reader();
    cluster.replace_disks(&BANKS[..1], &current_images);
    cluster.start_banks(&BANKS[..1]);
    // The peers prune the consensus blocks from before the restart.
    cluster.context.sleep(Duration::from_secs(100)).await;
    Ok(reader)
}

/// Each pair of peers in turn supplies the lost blocks to bank 7, which has an empty disk.
fn check_transfer_avoids_abandoned_blocks(clock_offset_ms: i64) {
    run_scenario(0, async |cluster, _| {
        let reader = abandon_old_blocks(cluster, clock_offset_ms).await?;
        for faulty_banks in BANKS[..6].chunks(2) {
            faulty_banks.iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(ReplacedBlocks(reader.clone()))));
            cluster.replace_disks(&BANKS[6..], &DiskImages::default());
            cluster.start_banks(&BANKS[6..]);
            cluster.wait_until_ready(&BANKS[6..]).await?;
            faulty_banks.iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(())));
        }
        Ok(())
    });
}

#[test]
fn imports_no_abandoned_blocks_from_faulty_banks() {
    check_transfer_avoids_abandoned_blocks(0);
}

#[test]
fn imports_no_abandoned_blocks_with_future_times_from_faulty_banks() {
    check_transfer_avoids_abandoned_blocks(600_000);
}

#[test]
fn imports_no_abandoned_blocks_although_every_peer_supplies_them() {
    for clock_offset_ms in [0, 600_000] {
        run_scenario(0, async |cluster, _| {
            let reader = abandon_old_blocks(cluster, clock_offset_ms).await?;
            BANKS[..6].iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(ReplacedBlocks(reader.clone()))));
            cluster.replace_disks(&BANKS[6..], &DiskImages::default());
            cluster.start_banks(&BANKS[6..]);
            cluster.context.sleep(Duration::from_secs(20)).await;
            let status = cluster.get_status(BANKS[6]).await.context("bank 7 does not answer")?;
            assert_eq!((status.is_ready, status.executed_height), (false, Height::ZERO));
            BANKS[..6].iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(())));
            Ok(())
        });
    }
}

#[test]
fn halts_at_a_fork_within_the_epoch_of_a_restart() {
    check_fork_halts(false);
}

#[test]
fn halts_at_a_fork_that_finalizations_show() {
    check_fork_halts(true);
}

/// Banks 1 to 5 return to earlier disks of the same epoch, and certify other blocks than banks 6 and 7 have.
///
/// They show those two their finalizations if `shows_finalizations` is true, and otherwise a conflicting certificate.
fn check_fork_halts(shows_finalizations: bool) {
    run_scenario(0, async |cluster, _| {
        abandon_blocks(cluster, Duration::from_secs(15), 0).await?;
        cluster.context.sleep(Duration::from_secs(2)).await;
        let images = cluster.copy_disks();
        cluster.context.sleep(Duration::from_secs(5)).await;
        let height = get_certified_height(cluster).await;
        cluster.crash_banks(&BANKS, CrashKind::Kill);
        cluster.replace_disks(&BANKS[..5], &images);
        cluster.reset_served_height();
        cluster.start_banks(&BANKS[..5]);
        wait_until_certified(cluster, height - 2).await?;
        let status = cluster.get_validator(BANKS[1]).run_query(GetStatus, Duration::from_secs(1)).await?;
        let certified = Arc::new(status.certified_checkpoint);
        wait_until_certified(cluster, height + 10).await?;
        // The finalizations and certificates of banks 6 and 7 would halt the others too.
        cluster.filter_messages(move |sender, recipient, _| {
            !BANKS[5..].contains(&sender) && (shows_finalizations || !BANKS[5..].contains(&recipient))
        });
        BANKS[5..].iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(FixedCertificate(None))));
        let hooks: Arc<dyn Hooks> =
            if shows_finalizations { Arc::new(FixedCertificate(None)) } else { Arc::new(ForkCertificate(certified)) };
        BANKS[..5].iter().for_each(|&bank| cluster.set_hooks(bank, hooks.clone()));
        cluster.start_banks(&BANKS[5..]);
        let ids = [BANKS[5], BANKS[6]].map(ProcessId::Validator);
        ids.into_iter().for_each(|id| cluster.permit_exit(id));
        for id in ids {
            let error = cluster.wait_for(&format!("{id:?} to halt"), async || cluster.take_exit_error(id)).await?;
            assert!(error.starts_with("the validator has halted"), "{error}");
        }
        cluster.replace_disks(&BANKS[5..], &DiskImages::default());
        BANKS.iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(())));
        Ok(())
    });
}
