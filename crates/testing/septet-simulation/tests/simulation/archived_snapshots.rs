//! Recovery of an empty bank from archived snapshots and segments.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use anyhow::{Context as _, Result};
use bytes::Bytes;
use commonware_runtime::Clock as _;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use septet_crypto::BankId;
use septet_ledger::{CommitteeEpoch, Height, view::QueryResult};
use septet_messages::validator::Response;
use septet_simulation::{Clients, Cluster, CrashKind, DiskImages};
use septet_store::{ArchiveOptions, Archiver, ObjectStorage};
use septet_validator::{ArchiveSettings, Hooks};

use crate::{
    BANKS, restart_roots::erase_and_seal_logs, run_scenario, run_seeds, settle_payments, snapshots::MIN_TRANSFER_LAG,
};

#[derive(Default)]
struct MemoryStorage {
    objects: Mutex<BTreeMap<String, Bytes>>,
    has_served_keys: AtomicBool,
}

impl ObjectStorage for MemoryStorage {
    fn write_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.objects.lock().insert(name.to_owned(), bytes);
        Ok(())
    }

    fn start_read(&self, name: &str, range: Range<u64>) -> BoxFuture<'static, io::Result<Bytes>> {
        self.has_served_keys.fetch_or(name.ends_with(".keys"), Ordering::Relaxed);
        let slice_object =
            |object: &Bytes| object.slice(object.len().min(range.start as usize)..object.len().min(range.end as usize));
        let bytes = self.objects.lock().get(name).map(slice_object);
        Box::pin(async { bytes.ok_or(io::ErrorKind::NotFound.into()) })
    }

    fn list_objects(&self, directory: &str) -> io::Result<Vec<String>> {
        Ok(self.objects.lock().keys().filter(|name| name.starts_with(&format!("{directory}/"))).cloned().collect())
    }
}

/// Restarts bank 1 with an archive, and waits until that has a snapshot.
async fn archive_snapshot(cluster: &Arc<Cluster>) -> Result<Arc<MemoryStorage>> {
    let storage = Arc::new(MemoryStorage::default());
    let options = ArchiveOptions { retention: Duration::from_secs(1), segment_size: 16 << 10 };
    cluster.set_archive(BANKS[0], ArchiveSettings { storage: storage.clone(), options });
    cluster.crash_banks(&BANKS[..1], CrashKind::Kill);
    cluster.start_banks(&BANKS[..1]);
    let has_header = async || storage.objects.lock().keys().any(|name| name.ends_with("/header")).then_some(());
    cluster.wait_for("a snapshot in the archive", has_header).await?;
    cluster.wait_until_ready(&BANKS[..1]).await?;
    Ok(storage)
}

pub async fn settle_until_certified(cluster: &Cluster, clients: &Clients, height: Height) -> Result<()> {
    while cluster.get_status(BANKS[0]).await.is_none_or(|status| status.certified_height < height) {
        clients.settle_payment().await?;
    }
    Ok(())
}

#[test]
fn installs_the_archived_snapshot_although_two_banks_are_down() {
    run_scenario(0, async |cluster, clients| {
        settle_payments(clients, 100).await?;
        settle_until_certified(cluster, clients, Height(MIN_TRANSFER_LAG)).await?;
        let storage = archive_snapshot(cluster).await?;
        cluster.replace_disks(&BANKS[..1], &DiskImages::default());
        cluster.crash_banks(&BANKS[5..], CrashKind::Kill);
        storage.has_served_keys.store(false, Ordering::Relaxed);
        cluster.start_banks(&BANKS[..1]);
        let has_served_keys = async || storage.has_served_keys.load(Ordering::Relaxed).then_some(());
        cluster.wait_for("a read of the archived keys", has_served_keys).await?;
        cluster.start_banks(&BANKS);
        cluster.wait_until_ready(&BANKS).await
    });
}

#[test]
fn ignores_an_archived_snapshot_of_lost_blocks_during_and_after_the_restart() {
    run_scenario(0, async |cluster, clients| {
        settle_payments(clients, 100).await?;
        cluster.context.sleep(Duration::from_secs(2)).await;
        cluster.crash_banks(&BANKS[5..], CrashKind::Kill);
        // An idle ledger certifies a snapshot every 48 s.
        cluster.context.sleep(Duration::from_secs(60)).await;
        let storage = archive_snapshot(cluster).await?;
        let objects = storage.objects.lock().clone();
        let lost_height = cluster.get_status(BANKS[0]).await.context("bank 1 has no status")?.certified_height;
        // These banks lose their disks, and so may sign a second block at the heights of the lost ones.
        BANKS[..5].iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(())));
        erase_and_seal_logs(cluster, 0).await?;
        cluster.reset_served_height();
        cluster.start_banks(&BANKS);
        cluster.wait_until_ready(&BANKS).await?;

        settle_until_certified(cluster, clients, Height(MIN_TRANSFER_LAG).max(lost_height + 1)).await?;
        cluster.replace_disks(&BANKS[..1], &DiskImages::default());
        *storage.objects.lock() = objects;
        cluster.start_banks(&BANKS[..1]);
        cluster.wait_until_ready(&BANKS).await
    });
}

/// Counts the requests for the first blocks, which a bank that adopts segments does not execute.
#[derive(Default)]
struct Peer {
    is_faulty: bool,
    first_chunk_count: AtomicUsize,
}

impl Hooks for Peer {
    fn edit_response<'a>(&'a self, _caller: BankId, response: &'a mut Response) -> BoxFuture<'a, ()> {
        match response {
            // Both faulty banks alter a hash alike, and a part in its middle, where no certified root covers it.
            Response::Query(Ok(QueryResult::GetSnapshotPart(bytes))) if self.is_faulty && !bytes.is_empty() => {
                let index = bytes.len() / 2;
                bytes[index] ^= 1;
            }
            Response::Query(Ok(QueryResult::GetBlocks(chunk)))
                if chunk.blocks.first().is_some_and(|block| block.height == Height(1)) =>
            {
                self.first_chunk_count.fetch_add(1, Ordering::Relaxed);
            }
            _ => {}
        }
        Box::pin(async {})
    }
}

/// `SEPTET_ADOPTION_SEEDS` sets the number of seeds. Odd seeds also lose the archive. From seed 2 on, the committee
/// changes during the recovery, and only odd seeds have a power loss.
#[test]
fn adopts_archived_segments_despite_two_faulty_banks_and_a_power_loss() {
    run_seeds("SEPTET_ADOPTION_SEEDS", 3, adopt_segments);
}

async fn adopt_segments(cluster: &Arc<Cluster>, clients: &Arc<Clients>, seed: u64) -> Result<()> {
    let options = ArchiveOptions { retention: Duration::from_secs(5), segment_size: 16 << 10 };
    let storages = BANKS.map(|_| Arc::new(MemoryStorage::default()));
    let peers = BANKS.map(|bank| Arc::new(Peer { is_faulty: BANKS[5..].contains(&bank), ..Peer::default() }));
    for ((bank, storage), peer) in BANKS.into_iter().zip(&storages).zip(&peers) {
        cluster.set_archive(bank, ArchiveSettings { storage: storage.clone(), options });
        cluster.set_hooks(bank, peer.clone());
    }
    cluster.crash_banks(&BANKS, CrashKind::Kill);
    cluster.start_banks(&BANKS);
    cluster.wait_until_ready(&BANKS).await?;
    settle_payments(clients, 100).await?;
    settle_until_certified(cluster, clients, Height(MIN_TRANSFER_LAG)).await?;

    cluster.replace_disks(&BANKS[..1], &DiskImages::default());
    if seed % 2 == 1 {
        storages[0].objects.lock().clear();
    }
    cluster.start_banks(&BANKS[..1]);
    let is_refilling = || {
        let objects = storages[0].objects.lock();
        objects.iter().any(|(name, text)| name.ends_with("/probe") && text == Archiver::REFILL_TEXT)
    };
    cluster.wait_for("an adoption", async || is_refilling().then_some(())).await?;
    if seed >= 2 {
        let start_count = cluster.count_validator_starts(BANKS[0]);
        clients.rename_bank(BANKS[1]).await;
        cluster.wait_for_epoch(CommitteeEpoch(1)).await?;
        cluster.context.sleep(Duration::from_millis(300)).await;
        assert_eq!(cluster.count_validator_starts(BANKS[0]), start_count);
    }
    if seed < 2 || seed % 2 == 1 {
        cluster.context.sleep(Duration::from_millis(seed * 37 % 1_000)).await;
        cluster.crash_banks(&BANKS[..1], CrashKind::PowerLoss);
        cluster.start_banks(&BANKS[..1]);
    }
    settle_payments(clients, 20).await?;

    let list_segments = |storage: &MemoryStorage| {
        Vec::from_iter(storage.objects.lock().clone().into_iter().filter(|(name, _)| name.ends_with(".segment")))
    };
    let expected = list_segments(&storages[1]);
    let is_restored = async || (!is_refilling() && list_segments(&storages[0]).starts_with(&expected)).then_some(());
    cluster.wait_for("an archive that equals that of an honest bank", is_restored).await?;
    assert!(expected.len() >= 10, "only {} segments are archived", expected.len());
    assert!(peers.iter().all(|peer| peer.first_chunk_count.load(Ordering::Relaxed) == 0));
    assert!(cluster.list_accused_banks().iter().all(|bank| BANKS[5..].contains(bank)));
    Ok(())
}
