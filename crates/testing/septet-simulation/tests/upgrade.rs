//! Seven banks start from the disks that commit 0cf39a3 wrote in this simulation.
//!
//! That ledger has three payments. The first is executed. The second has a certificate, but its block is only in the
//! consensus logs, because the ledger stores were copied earlier. The third is in a notarized block, followed by more
//! notarized blocks, for which every bank has logged a finalize vote that no other bank received.

use std::{io::Read as _, sync::Arc, time::Duration};

use anyhow::{Context as _, Result};
use commonware_runtime::Clock as _;
use futures::future::BoxFuture;
use septet_crypto::BankId;
use septet_ledger::{CertifiedCheckpoint, CommitCertificate, Operation, RuleVersion, view::GetStatus};
use septet_messages::validator::{EngineChannel, PeerMessage, Response, RestartEpoch, VotingMode};
use septet_simulation::{
    CrashKind, DiskImages, FIRST_RULE_VERSION, InitialState, ProcessId, read_ledger, run_simulation,
};
use septet_validator::Hooks;

/// The payments in ledger order, and the certificates of the first two.
type Payments = (Vec<Operation>, Vec<CommitCertificate>);

fn read_archive() -> Result<(DiskImages, Payments)> {
    let (mut disks, mut payments) = (DiskImages::default(), None);
    let archive = zstd::decode_all(&include_bytes!("data/stopped-banks-v1.tar.zst")[..])?;
    for entry in tar::Archive::new(&archive[..]).entries()? {
        let (mut entry, mut content) = (entry?, Vec::new());
        entry.read_to_end(&mut content)?;
        let path = entry.path()?.display().to_string();
        let Some((process_name, path)) = path.split_once('/') else {
            payments = Some(septet_crypto::decode(&content)?);
            continue;
        };
        let has_name = |id: &ProcessId| match id {
            ProcessId::Validator(bank) => process_name == format!("validator-{bank}"),
            ProcessId::Worker(bank, index) => process_name == format!("worker-{bank}-{index}"),
            _ => false,
        };
        let id = ProcessId::list_processes(&BankId::ALL).into_iter().find(has_name).context("unknown process")?;
        disks.add_file(id, path, &content)?;
    }
    Ok((disks, payments.context("the archive has no payments")?))
}

struct NoVoteInOldEpoch;

impl Hooks for NoVoteInOldEpoch {
    fn edit_messages(&self, _: BankId, messages: &mut Vec<PeerMessage>) {
        let is_old_vote = |message: &PeerMessage| {
            matches!(message, PeerMessage::Engine { epoch: RestartEpoch(0), channel: EngineChannel::Votes, .. })
        };
        assert!(!messages.iter().any(is_old_vote), "a validator voted in the epoch from before the upgrade");
    }
}

#[test]
fn keeps_finalized_and_notarized_blocks_of_format_version_1() -> Result<()> {
    FIRST_RULE_VERSION.get_or_init(|| RuleVersion::V1);
    let (disks, (payments, certificates)) = read_archive()?;
    let summary = run_simulation(0, InitialState::Genesis, async |cluster, _| {
        cluster.replace_disks(&BankId::ALL, &disks);
        BankId::ALL.into_iter().for_each(|bank| cluster.set_hooks(bank, Arc::new(NoVoteInOldEpoch)));
        cluster.context.sleep(Duration::from_secs(60)).await;

        cluster.start_banks(&BankId::ALL[1..]);
        cluster.context.sleep(Duration::from_secs(3)).await;
        assert_eq!(cluster.get_status(BankId::ALL[1]).await.context("no status")?.mode, VotingMode::Restarting);
        cluster.crash_banks(&BankId::ALL[1..4], CrashKind::PowerLoss);
        cluster.start_banks(&BankId::ALL);
        cluster.wait_until_ready(&BankId::ALL).await?;

        let first_index = certificates[0].entry.sequence.0 as usize;
        for bank in BankId::ALL {
            let ledger = read_ledger(cluster, bank, first_index + payments.len()).await?;
            let (entries, operations): (Vec<_>, Vec<_>) = ledger.into_iter().skip(first_index).unzip();
            assert_eq!(operations, payments);
            assert_eq!(entries[..2], [certificates[0].entry, certificates[1].entry]);
        }
        // This bank fetches blocks of version 1 from its peers, and the others replay logs with both versions.
        cluster.replace_disks(&BankId::ALL[..1], &DiskImages::default());
        cluster.crash_banks(&BankId::ALL, CrashKind::PowerLoss);
        Ok(())
    });
    summary.map(drop)
}

/// Replaces the certificate that a bank shows to its peers.
struct FixedCertificate(Arc<CertifiedCheckpoint>);

impl Hooks for FixedCertificate {
    fn edit_response<'a>(&'a self, _: BankId, response: &'a mut Response) -> BoxFuture<'a, ()> {
        if let Response::CertifiedCheckpoint(certified) = response {
            *certified = Some(self.0.clone());
        }
        Box::pin(async {})
    }
}

#[test]
fn ignores_the_certificate_of_a_block_that_was_lost_without_a_link() -> Result<()> {
    show_lost_certificate(0)
}

#[test]
#[should_panic(expected = "the validator has halted: cannot record the certified checkpoint")]
fn known_issue_ignores_the_lost_certificate_of_fast_clocks() {
    show_lost_certificate(60_000).unwrap();
}

/// All banks return to earlier disks, which leaves no link, as a restart under release 0.3.0 did.
/// Their clocks are ahead by `clock_offset_ms` while they make the lost blocks.
fn show_lost_certificate(clock_offset_ms: i64) -> Result<()> {
    FIRST_RULE_VERSION.get_or_init(|| RuleVersion::V1);
    let summary = run_simulation(0, InitialState::KeyGenerated, async |cluster, _| {
        let fetch_certificate = async || {
            let status = cluster.get_validator(BankId::ALL[0]).run_query(GetStatus, Duration::from_secs(1)).await;
            status.map(|status| status.certified_checkpoint)
        };
        cluster.wait_until_ready(&BankId::ALL).await?;
        let images = cluster.copy_disks();
        BankId::ALL.into_iter().for_each(|bank| cluster.set_clock_offset(bank, clock_offset_ms));
        cluster.context.sleep(Duration::from_secs(10)).await;
        let lost = Arc::new(fetch_certificate().await?);
        cluster.crash_banks(&BankId::ALL, CrashKind::Kill);
        cluster.replace_disks(&BankId::ALL, &images);
        BankId::ALL.into_iter().for_each(|bank| cluster.set_clock_offset(bank, 0));
        cluster.reset_served_height();
        // Every bank may sign a second block at the heights of the lost ones.
        BankId::ALL.into_iter().for_each(|bank| cluster.set_hooks(bank, Arc::new(())));
        cluster.start_banks(&BankId::ALL);
        let wait_for_height = async |height| {
            let is_reached = async || fetch_certificate().await.ok().filter(|newest| newest.checkpoint.height > height);
            cluster.wait_for(&format!("a certificate above height {height}"), is_reached).await
        };
        let height = wait_for_height(lost.checkpoint.height).await?.checkpoint.height;
        lost.verify(&cluster.get_committees())?;

        cluster.set_hooks(BankId::ALL[6], Arc::new(FixedCertificate(lost)));
        cluster.context.sleep(Duration::from_secs(10)).await;
        wait_for_height(height + 5).await?;
        cluster.wait_until_ready(&BankId::ALL).await
    });
    summary.map(drop)
}
