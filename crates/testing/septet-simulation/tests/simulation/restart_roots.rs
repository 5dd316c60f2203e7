//! The root of an all-bank restart after the five banks that ran last have lost their consensus logs.

use std::{io, sync::Arc, time::Duration};

use anyhow::{Context as _, Result};
use commonware_codec::DecodeExt as _;
use commonware_consensus::simplex::{scheme::ed25519::Scheme, types::Vote};
use commonware_cryptography::sha256;
use commonware_runtime::{Clock as _, Supervisor as _, deterministic};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use septet_crypto::BankId;
use septet_ledger::{CommitteeEpoch, view::GetEntries};
use septet_messages::validator::{EngineChannel, PeerMessage, Response, RestartEpoch};
use septet_simulation::{Clients, Cluster, CrashKind, DiskImages, ProcessId};
use septet_store::StoreError;
use septet_validator::{self as validator, Hooks};

use crate::{
    BANKS,
    ledger_copies::{open_store, wait_for_refusal},
    run_scenario, settle_payments,
};

/// Erases the disks of banks 1 to 5, except the first `store_count` ledger stores, and seals all seven logs.
pub async fn erase_and_seal_logs(cluster: &Cluster, store_count: usize) -> Result<()> {
    cluster.crash_banks(&BANKS, CrashKind::Kill);
    let mut images = cluster.copy_disks();
    images.retain_ledgers(&BANKS[..store_count]);
    cluster.replace_disks(&BANKS[..5], &images);
    cluster.reset_conditions();
    for bank in BANKS {
        validator::seal_log(cluster.create_operator_context(bank), CommitteeEpoch(0), RestartEpoch(1)).await?;
    }
    Ok(())
}

/// Settles a payment that banks 1 to 5 store and only bank 5 certifies. Returns the resulting `entry_count`.
async fn settle_payment_with_one_certificate(cluster: &Cluster, clients: &Clients) -> Result<u64> {
    cluster.crash_banks(&BANKS[5..], CrashKind::Kill);
    clients.select_banks(&BANKS[4..5]);
    settle_payments(clients, 3).await?;
    cluster.filter_messages(|_, recipient, message| {
        recipient == BANKS[4] || !matches!(message, PeerMessage::CheckpointSignature { .. })
    });
    clients.settle_payment().await?;
    let entry_count = cluster.get_status(BANKS[4]).await.unwrap().entry_count;
    cluster.crash_banks(&BANKS, CrashKind::Kill);
    Ok(entry_count)
}

async fn assert_entry_count(cluster: &Cluster, expected_count: u64) -> Result<()> {
    cluster.wait_until_ready(&BANKS).await?;
    let entry_count = cluster.get_status(BANKS[0]).await.unwrap().entry_count;
    assert_eq!(entry_count, expected_count, "the restart discarded an acknowledged payment");
    Ok(())
}

fn check_restart_keeps_payment(store_count: usize) {
    run_scenario(0, async |cluster, clients| {
        let expected_count = settle_payment_with_one_certificate(cluster, clients).await?;
        erase_and_seal_logs(cluster, store_count).await?;
        cluster.start_banks(&BANKS);
        assert_entry_count(cluster, expected_count).await
    });
}

#[test]
fn keeps_a_payment_that_three_or_four_stores_hold() {
    [3, 4].into_iter().for_each(check_restart_keeps_payment);
}

#[test]
#[should_panic(expected = "no consensus log, certificate or three stores prove them")]
fn known_issue_keeps_a_payment_that_two_stores_hold_without_its_certificate() {
    run_scenario(0, async |cluster, clients| {
        let expected_count = settle_payment_with_one_certificate(cluster, clients).await?;
        erase_and_seal_logs(cluster, 2).await?;
        cluster.start_banks(&BANKS);
        let result = assert_entry_count(cluster, expected_count).await;
        result.with_context(|| cluster.take_exit_error(ProcessId::Validator(BANKS[0])).unwrap_or_default())
    });
}

#[test]
fn stops_at_an_unproven_payment_and_keeps_it_with_its_certificate() {
    run_scenario(0, async |cluster, clients| {
        let expected_count = settle_payment_with_one_certificate(cluster, clients).await?;
        erase_and_seal_logs(cluster, 2).await?;
        cluster.start_banks(&BANKS);
        let error = wait_for_refusal(cluster, &BANKS[..2]).await?;
        assert!(error.contains(&format!("sequence numbers {0} to {0} ", expected_count - 1)), "{error}");

        cluster.crash_banks(&BANKS, CrashKind::Kill);
        open_store(cluster, BANKS[0])?
            .import_certificate(clients.get_last_certificate().unwrap().certified_checkpoint)?;
        for bank in BANKS {
            validator::seal_log(cluster.create_operator_context(bank), CommitteeEpoch(0), RestartEpoch(2)).await?;
        }
        cluster.start_banks(&BANKS);
        assert_entry_count(cluster, expected_count).await
    });
}

/// Imports the certificate that a client fetched a few blocks after the end of the only store with its payment.
fn import_later_certificate(check_result: impl FnOnce(Result<(), StoreError>)) {
    run_scenario(0, async |cluster, clients| {
        clients.settle_payment().await?;
        cluster.context.sleep(Duration::from_millis(200)).await;
        let images = cluster.copy_disks();
        cluster.context.sleep(Duration::from_secs(3)).await;
        let sequences = vec![clients.get_last_certificate().unwrap().entry.sequence];
        let query = GetEntries { sequences, certified_checkpoint: None };
        let proven = cluster.get_validator(BANKS[1]).run_query(query, Duration::from_secs(1)).await?;
        cluster.replace_disks(&BANKS[..1], &images);
        check_result(open_store(cluster, BANKS[0])?.import_certificate(proven.certified_checkpoint));
        cluster.replace_disks(&BANKS[..1], &DiskImages::default());
        Ok(())
    });
}

#[test]
fn names_the_certificates_that_can_replace_one_above_the_store() {
    import_later_certificate(|result| {
        let error = result.unwrap_err().to_string();
        assert!(error.contains("such as the one that the payer received"), "{error}");
    });
}

#[test]
#[should_panic(expected = "but this store ends at height")]
fn known_issue_imports_a_certificate_whose_checkpoint_is_above_the_store() {
    import_later_certificate(Result::unwrap);
}

/// Answers no request for a store report.
struct MissingStoreReports;

impl Hooks for MissingStoreReports {
    fn edit_response<'a>(&'a self, _: BankId, response: &'a mut Response) -> BoxFuture<'a, ()> {
        if matches!(response, Response::StoreReport(_)) { Box::pin(std::future::pending()) } else { Box::pin(async {}) }
    }
}

#[derive(Clone, Default)]
struct LogBuffer(Arc<Mutex<Vec<u8>>>);

impl io::Write for LogBuffer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn names_the_bank_whose_store_report_is_missing_and_continues_when_it_arrives() {
    run_scenario(0, async |cluster, _| {
        let log = LogBuffer::default();
        let writer = log.clone();
        let subscriber = tracing_subscriber::fmt().with_ansi(false).with_max_level(tracing::Level::WARN);
        let _guard = tracing::subscriber::set_default(subscriber.with_writer(move || writer.clone()).finish());
        cluster.set_hooks(BANKS[6], Arc::new(MissingStoreReports));
        erase_and_seal_logs(cluster, 5).await?;
        cluster.start_banks(&BANKS);
        let expected = "the restart waits for the store reports of these banks, which must be running banks=[7]";
        let is_logged = async || String::from_utf8_lossy(&log.0.lock()).contains(expected).then_some(());
        cluster.wait_for("a warning that names bank 7", is_logged).await?;
        cluster.set_hooks(BANKS[6], Arc::new(()));
        cluster.crash_banks(&BANKS[6..], CrashKind::Kill);
        cluster.start_banks(&BANKS[6..]);
        cluster.wait_until_ready(&BANKS).await
    });
}

/// Delays each store report of a bank by 4 s, and each that contains signatures by 9 s.
struct LateStoreReports(deterministic::Context);

impl Hooks for LateStoreReports {
    fn edit_response<'a>(&'a self, _: BankId, response: &'a mut Response) -> BoxFuture<'a, ()> {
        Box::pin(async move {
            if let Response::StoreReport(report) = response {
                self.0.sleep(Duration::from_secs(if report.signed_checkpoints.is_empty() { 4 } else { 9 })).await;
            }
        })
    }
}

#[test]
fn keeps_a_payment_whose_three_holders_report_late() {
    run_scenario(0, async |cluster, clients| {
        let expected_count = settle_payment_with_one_certificate(cluster, clients).await?;
        erase_and_seal_logs(cluster, 3).await?;
        for &bank in &BANKS[..3] {
            cluster.set_hooks(bank, Arc::new(LateStoreReports(cluster.context.child("delay"))));
        }
        cluster.start_banks(&BANKS);
        assert_entry_count(cluster, expected_count).await
    });
}

/// The three holders receive no signature for the first 8 s, as if they had paused after the seventh consent.
#[test]
fn keeps_a_payment_whose_three_holders_get_signatures_late() {
    run_scenario(0, async |cluster, clients| {
        let expected_count = settle_payment_with_one_certificate(cluster, clients).await?;
        erase_and_seal_logs(cluster, 3).await?;
        cluster.filter_messages(|_, recipient, message| {
            !BANKS[..3].contains(&recipient) || !matches!(message, PeerMessage::CheckpointSignature { .. })
        });
        cluster.start_banks(&BANKS);
        cluster.context.sleep(Duration::from_secs(8)).await;
        cluster.reset_conditions();
        assert_entry_count(cluster, expected_count).await
    });
}

/// Bank 7 receives all seven consents `delay_ms` before the banks that store the payment reach each other.
#[test]
fn signs_one_root_when_banks_connect_late() {
    for delay_ms in [1_000, 5_000] {
        run_scenario(0, async |cluster, clients| {
            let expected_count = settle_payment_with_one_certificate(cluster, clients).await?;
            erase_and_seal_logs(cluster, 4).await?;
            cluster.block_routes(|source, destination| {
                source != destination && ![*source, *destination].contains(&BANKS[6])
            });
            cluster.start_banks(&BANKS);
            cluster.context.sleep(Duration::from_millis(delay_ms)).await;
            cluster.reset_conditions();
            assert_entry_count(cluster, expected_count).await
        });
    }
}

/// Five stores end with uncertified blocks, and bank 7 receives all seven consents before they reach each other.
#[test]
fn signs_one_root_when_five_stores_certify_late() {
    run_scenario(0, async |cluster, _| {
        cluster.crash_banks(&BANKS[5..], CrashKind::Kill);
        cluster.filter_messages(|_, _, message| !matches!(message, PeerMessage::CheckpointSignature { .. }));
        cluster.context.sleep(Duration::from_secs(5)).await;
        let status = cluster.get_status(BANKS[0]).await.unwrap();
        assert!(status.executed_height > status.certified_height);
        erase_and_seal_logs(cluster, 5).await?;
        cluster
            .block_routes(|source, destination| source != destination && ![*source, *destination].contains(&BANKS[6]));
        cluster.start_banks(&BANKS);
        cluster.context.sleep(Duration::from_secs(5)).await;
        cluster.reset_conditions();
        cluster.wait_until_ready(&BANKS).await
    });
}

/// Banks 6 and 7 log notarized blocks. The others, reset to earlier disks, certify fewer blocks at the same heights,
/// with all clocks stepped by `clock_offset_ms`.
fn check_restart_ignores_abandoned_blocks(clock_offset_ms: i64) {
    run_scenario(0, async |cluster, _| {
        BANKS[..5].iter().for_each(|&bank| cluster.set_hooks(bank, Arc::new(())));
        cluster.filter_messages(|_, _, message| match message {
            PeerMessage::Engine { channel: EngineChannel::Votes, bytes, .. } => {
                !matches!(Vote::<Scheme, sha256::Digest>::decode(bytes.clone()), Ok(Vote::Finalize(_)))
            }
            _ => true,
        });
        cluster.context.sleep(Duration::from_millis(200)).await;
        let images = cluster.copy_disks();
        cluster.context.sleep(Duration::from_secs(20)).await;
        let common_height = cluster.get_status(BANKS[0]).await.unwrap().finalized_height;
        cluster.crash_banks(&BANKS, CrashKind::Kill);
        cluster.replace_disks(&BANKS[..5], &images);
        cluster.reset_conditions();
        BANKS.iter().for_each(|&bank| cluster.set_clock_offset(bank, clock_offset_ms));
        cluster.start_banks(&BANKS[..5]);
        cluster.wait_until_ready(&BANKS[..1]).await?;
        cluster.filter_messages(|_, _, message| !matches!(message, PeerMessage::Engine { .. }));
        cluster.context.sleep(Duration::from_secs(2)).await;
        assert!(cluster.get_status(BANKS[0]).await.unwrap().certified_height > common_height);

        erase_and_seal_logs(cluster, 1).await?;
        cluster.start_banks(&BANKS);
        cluster.wait_until_ready(&BANKS).await
    });
}

#[test]
fn prefers_a_certified_checkpoint_to_higher_abandoned_blocks() {
    check_restart_ignores_abandoned_blocks(0);
}

#[test]
fn prefers_a_certified_checkpoint_to_abandoned_blocks_with_later_times() {
    check_restart_ignores_abandoned_blocks(-19_000);
}
