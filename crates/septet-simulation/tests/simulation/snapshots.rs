//! Recovery from a certified snapshot. The checks at the end of a run read every bank's restored history.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use futures::future::BoxFuture;
use septet_bench::faulty::FaultySource;
use septet_crypto::BankId;
use septet_ledger::view::QueryResult;
use septet_messages::validator::Response;
use septet_node::validator::Hooks;
use septet_simulation::{CrashKind, DiskImages};

use crate::{BANKS, run_scenario};

/// A validator that is behind by fewer blocks executes them instead of starting state transfer.
const MIN_TRANSFER_LAG: u64 = 300;

/// Alters or withholds the parts of snapshots and nothing else, and counts them.
struct FaultySnapshots(FaultySource, AtomicUsize);

impl Hooks for FaultySnapshots {
    fn edit_response<'a>(&'a self, caller: BankId, response: &'a mut Response) -> BoxFuture<'a, ()> {
        if !matches!(response, Response::Query(Ok(QueryResult::GetSnapshotPart(_)))) {
            return Box::pin(async {});
        }
        self.1.fetch_add(1, Ordering::Relaxed);
        self.0.edit_response(caller, response)
    }
}

#[test]
fn installs_snapshot_while_one_bank_lies_and_one_stalls() {
    run_scenario(0, async |cluster, clients| {
        let [liar, staller] =
            [false, true].map(|is_silent| Arc::new(FaultySnapshots(FaultySource { is_silent }, 0.into())));
        cluster.set_hooks(BANKS[5], liar);
        cluster.set_hooks(BANKS[6], staller.clone());
        cluster.crash_banks(&BANKS[5..], CrashKind::Kill);
        cluster.start_banks(&BANKS[5..]);
        let outdated_disks = cluster.copy_disks();
        while cluster.get_status(BANKS[0]).await.is_none_or(|status| status.certified_height.0 < MIN_TRANSFER_LAG) {
            clients.settle_payment().await?;
        }

        for disks in [DiskImages::default(), outdated_disks] {
            cluster.replace_disks(&BANKS[..1], &disks);
            staller.1.store(0, Ordering::Relaxed);
            cluster.start_banks(&BANKS[..1]);
            let has_stalled = async || (staller.1.load(Ordering::Relaxed) > 0).then_some(());
            cluster.wait_for("a request for a part of a snapshot", has_stalled).await?;
            cluster.crash_banks(&BANKS[..1], CrashKind::PowerLoss);
            cluster.start_banks(&BANKS[..1]);
            cluster.wait_until_ready(&BANKS).await?;
        }
        assert_eq!(Vec::from_iter(cluster.list_accused_banks()), [BANKS[5]]);

        // This payment needs the vote and the signature of the recovered bank.
        cluster.crash_banks(&BANKS[5..], CrashKind::Kill);
        clients.settle_payment().await.map(drop)
    });
}
