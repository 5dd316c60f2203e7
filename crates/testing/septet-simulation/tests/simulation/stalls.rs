//! States from which five connected banks must resume, and what a bank reports during a stall.

use std::{sync::Arc, time::Duration};

use commonware_runtime::Clock as _;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use septet_crypto::BankId;
use septet_ledger::{
    CertifiedCheckpoint,
    view::{BlockChunk, GetStatus, QueryResult},
};
use septet_messages::validator::Response;
use septet_simulation::{CrashKind, ProcessId, measure_latency};
use septet_validator::Hooks;

use crate::{BANKS, run_scenario};

/// Answers state transfer like a store whose certificate a power loss has reverted to `certified_checkpoint`.
struct RevertedCertificate {
    certified_checkpoint: CertifiedCheckpoint,
    chunk_count: Mutex<usize>,
}

impl Hooks for RevertedCertificate {
    fn edit_response<'a>(&'a self, _: BankId, response: &'a mut Response) -> BoxFuture<'a, ()> {
        if let Response::Query(Ok(QueryResult::GetBlocks(chunk))) = response {
            let BlockChunk { certified_checkpoint, blocks, path } = &mut **chunk;
            certified_checkpoint.clone_from(&self.certified_checkpoint);
            blocks.clear();
            path.clear();
            *self.chunk_count.lock() += 1;
        }
        Box::pin(async {})
    }
}

#[test]
fn resumes_execution_when_no_peer_serves_the_blocks_of_a_known_certificate() {
    // The longer load also exceeds the lag at which state transfer starts at once.
    for load_duration in [2, 12].map(Duration::from_secs) {
        run_scenario(0, async |cluster, clients| {
            let status = cluster.get_validator(BANKS[5]).run_query(GetStatus, Duration::from_secs(1)).await?;
            let certified_checkpoint = status.certified_checkpoint;
            let hooks = Arc::new(RevertedCertificate { certified_checkpoint, chunk_count: Mutex::default() });
            BANKS[..5].iter().for_each(|&bank| cluster.set_hooks(bank, hooks.clone()));
            cluster.crash_banks(&BANKS[6..], CrashKind::Kill);
            cluster.crash_process(ProcessId::Worker(BANKS[5], 0), CrashKind::Kill);
            clients.select_banks(&BANKS[..4]);
            measure_latency(clients, Duration::from_millis(35), load_duration).await?;
            cluster.wait_for("state transfer", async || (*hooks.chunk_count.lock() > 0).then_some(())).await?;

            cluster.crash_banks(&BANKS[..5], CrashKind::PowerLoss);
            cluster.start_banks(&BANKS[..4]);
            cluster.context.sleep(Duration::from_secs(20)).await;
            cluster.start_banks(&BANKS[5..6]);
            clients.settle_payment().await?;
            BANKS[..5].iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(())));
            Ok(())
        });
    }
}
