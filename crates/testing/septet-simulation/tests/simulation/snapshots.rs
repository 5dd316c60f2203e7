//! Recovery from a certified snapshot, and from a damaged index.
//!
//! The checks at the end of a run read every bank's restored history.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use commonware_runtime::Clock as _;
use futures::future::BoxFuture;
use septet_bench::faulty::FaultySource;
use septet_crypto::BankId;
use septet_ledger::{
    Operation, Sequence,
    view::{GetEntries, ListBankActions, ListEntries, QueryError, QueryResult, ResolveReferences},
};
use septet_messages::validator::Response;
use septet_simulation::{CrashKind, DiskImages, check_reveal};
use septet_store::Disk as _;
use septet_validator::Hooks;

use crate::{BANKS, run_scenario};

/// A validator that is behind by fewer blocks executes them instead of starting state transfer.
pub const MIN_TRANSFER_LAG: u64 = 300;

/// Answers for the bank that recovers.
#[derive(Default)]
struct Peer {
    /// Alters or withholds the parts of snapshots, and nothing else.
    fault: Option<FaultySource>,
    part_count: AtomicUsize,
    /// Until it is set, the blocks before the snapshot are refused.
    serves_history: Arc<AtomicBool>,
}

impl Hooks for Peer {
    fn edit_response<'a>(&'a self, caller: BankId, response: &'a mut Response) -> BoxFuture<'a, ()> {
        match (&*response, &self.fault) {
            (Response::Query(Ok(QueryResult::GetSnapshotPart(_))), Some(fault)) => {
                self.part_count.fetch_add(1, Ordering::Relaxed);
                return fault.edit_response(caller, response);
            }
            (Response::Query(Ok(QueryResult::GetBlocks(chunk))), _)
                if !self.serves_history.load(Ordering::Relaxed)
                    && chunk.blocks.first().is_some_and(|block| block.height.0 < MIN_TRANSFER_LAG / 2) =>
            {
                *response = Response::Query(Err(QueryError::HistoryUnavailable));
            }
            _ => {}
        }
        Box::pin(async {})
    }
}

#[test]
fn installs_snapshot_while_one_bank_lies_and_one_stalls() {
    run_scenario(0, async |cluster, clients| {
        let serves_history = Arc::new(AtomicBool::new(false));
        let create_peer = |fault| Arc::new(Peer { fault, serves_history: serves_history.clone(), ..Peer::default() });
        let staller = create_peer(Some(FaultySource { is_silent: true }));
        BANKS[1..5].iter().for_each(|&bank| cluster.set_hooks(bank, create_peer(None)));
        cluster.set_hooks(BANKS[5], create_peer(Some(FaultySource { is_silent: false })));
        cluster.set_hooks(BANKS[6], staller.clone());
        cluster.crash_banks(&BANKS[1..], CrashKind::Kill);
        cluster.start_banks(&BANKS[1..]);
        let outdated_disks = cluster.copy_disks();
        while cluster.get_status(BANKS[0]).await.is_none_or(|status| status.certified_height.0 < MIN_TRANSFER_LAG) {
            clients.settle_payment().await?;
        }

        for disks in [outdated_disks, DiskImages::default()] {
            cluster.replace_disks(&BANKS[..1], &disks);
            staller.part_count.store(0, Ordering::Relaxed);
            cluster.start_banks(&BANKS[..1]);
            let has_stalled = async || (staller.part_count.load(Ordering::Relaxed) > 0).then_some(());
            cluster.wait_for("a request for a part of a snapshot", has_stalled).await?;
            cluster.crash_banks(&BANKS[..1], CrashKind::PowerLoss);
            cluster.start_banks(&BANKS[..1]);
            cluster.wait_until_ready(&BANKS).await?;
        }
        assert_eq!(Vec::from_iter(cluster.list_accused_banks()), [BANKS[5]]);

        // Without its history, the recovered bank decrypts, and gives the vote and the signature that this payment needs.
        check_reveal(clients).await?;
        cluster.crash_banks(&BANKS[5..], CrashKind::Kill);
        clients.settle_payment().await?;
        serves_history.store(true, Ordering::Relaxed);
        Ok(())
    });
}

/// Omits a bank's actions, and alters or omits entries.
struct FalseHistory(Peer);

impl Hooks for FalseHistory {
    fn edit_response<'a>(&'a self, caller: BankId, response: &'a mut Response) -> BoxFuture<'a, ()> {
        match response {
            _ if caller != BANKS[0] => {}
            Response::Query(Ok(QueryResult::ListBankActions(page))) => page.actions.clear(),
            Response::Query(Ok(QueryResult::GetEntries(proven))) => match &mut proven.entries[..] {
                [only] => only.entry.time_ms += 1,
                _ => proven.entries.truncate(1),
            },
            _ => {}
        }
        self.0.edit_response(caller, response)
    }
}

#[test]
fn answers_its_own_bank_from_peers_before_the_backfill_while_two_of_them_lie() {
    run_scenario(0, async |cluster, clients| {
        let serves_history = Arc::new(AtomicBool::new(false));
        let create_peer = || Peer { serves_history: serves_history.clone(), ..Peer::default() };
        BANKS[1..3].iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(FalseHistory(create_peer()))));
        BANKS[3..].iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(create_peer())));
        cluster.crash_banks(&BANKS[1..], CrashKind::Kill);
        cluster.start_banks(&BANKS[1..]);
        while cluster.get_status(BANKS[0]).await.is_none_or(|status| status.certified_height.0 < MIN_TRANSFER_LAG) {
            clients.settle_payment().await?;
        }
        cluster.replace_disks(&BANKS[..1], &DiskImages::default());
        cluster.start_banks(&BANKS[..1]);
        cluster.wait_until_ready(&BANKS).await?;

        let [recovered, peer] = [BANKS[0], BANKS[6]].map(|bank| cluster.get_validator(bank));
        let timeout = Duration::from_secs(30);
        let entries = peer.run_query(ListEntries { first_sequence: Sequence(0), max_count: 20 }, timeout).await?;
        let references = Vec::from_iter(entries.iter().map(|(entry, _)| entry.to_reference()));
        // Successive requests start at different peers.
        for _ in 0..6 {
            let query = ResolveReferences(references.clone());
            assert_eq!(recovered.run_query(query.clone(), timeout).await?, peer.run_query(query, timeout).await?);
        }
        for (entry, _) in &entries[..6] {
            let query = GetEntries { sequences: vec![entry.sequence], certified_checkpoint: None };
            assert_eq!(recovered.run_query(query, timeout).await?.entries[0].entry, *entry);
        }
        let (_, Operation::Bank(dealing)) = &entries[0] else { panic!("the first entry is no bank's action") };
        let query = ListBankActions { bank: dealing.bank, first_sequence: Sequence(0), end_sequence: Sequence(20) };
        assert_eq!(recovered.run_query(query, timeout).await?.actions[0], (entries[0].0, dealing.action.clone()));
        let private_answer = recovered.run_private_query(ResolveReferences(references), timeout).await;
        let message = private_answer.expect_err("the entries are in the gap").to_string();
        assert!(message.contains("still lacks the entries 0 to "), "{message}");
        serves_history.store(true, Ordering::Relaxed);
        Ok(())
    });
}

#[test]
fn repairs_a_page_of_the_key_index_while_two_banks_lie() {
    run_scenario(0, async |cluster, _| {
        BANKS[1..3].iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(FaultySource { is_silent: false })));
        cluster.crash_banks(&BANKS[1..3], CrashKind::Kill);
        cluster.start_banks(&BANKS[1..3]);
        let disk = cluster.get_ledger_disk(BANKS[0]);
        let name = disk.list_files()?.into_iter().find(|name| name.starts_with("keys.")).expect("a run is written");
        let file = disk.open_file(&name)?;
        let read_page = || {
            let mut page = vec![0; 4_096];
            file.read_at(0, &mut page).map(|()| page).ok()
        };
        let expected = read_page();
        file.write_at(0, &[0; 512])?;
        // The first pass starts a minute after the validator.
        cluster.context.sleep(Duration::from_secs(30)).await;
        cluster.wait_for("the repair of the page", async || (read_page() == expected).then_some(())).await
    });
}
