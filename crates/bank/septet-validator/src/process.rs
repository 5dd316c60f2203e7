//! The validator as a process on a bank directory, and the commands that change its log while it is stopped.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, bail, ensure};
use commonware_runtime::Supervisor as _;
use commonware_utils::SystemTimeExt as _;
use septet_archive::ArchiveStorage;
use septet_config::{ArchiveConfig, BankDirectory};
use septet_consensus::{LogStatus, LogWriter, VoteState};
use septet_crypto::BankId;
use septet_ledger::{CertifiedCheckpoint, CommitteeEpoch, Genesis, Height, Role};
use septet_link::{Environment, TokioContext, count_runtime_threads, run_process, run_without_signals};
use septet_messages::validator::{LogReport, RestartConsent, RestartEpoch, SignedRestart, View};
use septet_shard::{NetworkShardLink, ShardSettings};
use septet_store::{
    ArchiveOptions, Disk, LocalDisk, Store, StoreError, StoreOptions, attach_shard_link, run_with_low_priority,
};
use tokio::sync::{mpsc, oneshot};

use super::{
    ArchiveSettings, Handover, Hooks, ValidatorConfig, archive::refill_after_disk_loss, faults::HaltError,
    log_identity::check_log_identity,
};

/// Only blocks below the store's snapshot are archived, so small segments need frequent snapshots.
const MAX_SEGMENTS_PER_SNAPSHOT: u64 = 6;

const NOT_SEALED_MESSAGE: &str = "the consensus log is not sealed; run `septet recovery restart` first";

/// The state of a validator's consensus log.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogSummary {
    /// Whether the log permits voting.
    pub status: LogStatus,
    /// The epoch, which only an all-bank restart changes.
    pub epoch: RestartEpoch,
    /// The highest finalized view of the epoch.
    pub finalized_view: View,
}

impl From<LogReport> for LogSummary {
    fn from(LogReport { epoch, finalized_view, is_complete, restart_consent }: LogReport) -> Self {
        let status = match restart_consent {
            Some(consent) => LogStatus::Sealed(consent),
            None if is_complete => LogStatus::Complete { after_view: finalized_view },
            None => LogStatus::Incomplete,
        };
        Self { status, epoch, finalized_view }
    }
}

/// Applies `change` to the consensus log of a stopped validator, in `min_committee_epoch` or a later one.
async fn change_log(
    context: impl Environment,
    min_committee_epoch: CommitteeEpoch,
    change: impl FnOnce(&mut VoteState) -> Result<()>,
) -> Result<()> {
    let (mut writer, _) = LogWriter::open(context).await?;
    _ = writer.get_log().enter_committee(min_committee_epoch);
    let mut state = writer.get_log().read_state(VoteState::clone);
    change(&mut state)?;
    writer.get_log().change_state(|old_state| *old_state = state);
    writer.write_records().await?;
    writer.close().await;
    Ok(())
}

/// Declares that the consensus key has never voted. Only a log that began this way can vote on a new ledger.
pub async fn initialize_log(context: impl Environment) -> Result<()> {
    change_log(context, CommitteeEpoch::default(), |state| {
        ensure!(state.is_unused(), "the validator already has a consensus log");
        state.status = LogStatus::Complete { after_view: View::ZERO };
        Ok(())
    })
    .await
}

/// Ends the validator's voting in the current epoch and agrees to an all-bank restart in `epoch`.
///
/// A consent ends with its committee, so a log from before `committee_epoch` enters that one first.
pub async fn seal_log(context: impl Environment, committee_epoch: CommitteeEpoch, epoch: RestartEpoch) -> Result<()> {
    let time_ms = context.current().epoch_millis();
    change_log(context, committee_epoch, |state| {
        let last_epoch = match &state.status {
            LogStatus::Halted { reason } => bail!(HaltError(reason.clone())),
            LogStatus::Sealed(consent) if consent.epoch == epoch => return Ok(()),
            LogStatus::Sealed(consent) => consent.epoch,
            LogStatus::Incomplete | LogStatus::Complete { .. } => state.get_epoch(),
        };
        ensure!(epoch > last_epoch, "epoch is {epoch}, expected more than {last_epoch}");
        // A log that has only heard of a restart lacks its root, which no bank may have any longer.
        if state.status == LogStatus::Incomplete && state.find_highest_block_certificate().is_none() {
            state.restart = None;
        }
        state.status = LogStatus::Sealed(RestartConsent { epoch, time_ms, ..Default::default() });
        Ok(())
    })
    .await
}

/// Permits the restart for which the log is sealed to lose the blocks above `height`.
pub async fn permit_block_loss(context: impl Environment, height: Height) -> Result<()> {
    change_log(context, CommitteeEpoch::default(), |state| {
        let LogStatus::Sealed(consent) = &mut state.status else { bail!(NOT_SEALED_MESSAGE) };
        consent.discard_height = Some(height);
        Ok(())
    })
    .await
}

/// Declares that the log may lack votes, so that the validator votes only once five other banks finalize its nonce.
///
/// During the upgrade it keeps the consent to the restart, without which no bank could vote.
pub async fn mark_log_incomplete(context: impl Environment) -> Result<()> {
    let is_upgrading = LogWriter::open(context.child("reader")).await?.0.is_upgrading();
    change_log(context, CommitteeEpoch::default(), |state| {
        match &state.status {
            LogStatus::Halted { reason } => bail!(HaltError(reason.clone())),
            LogStatus::Sealed(_) if is_upgrading => state.mark_outdated(),
            _ => state.status = LogStatus::Incomplete,
        }
        Ok(())
    })
    .await
}

fn get_data_directory(directory: &BankDirectory) -> PathBuf {
    directory.get_data_directory(Role::Validator, 0)
}

/// Returns the directory of the validator's ledger store. Its lock also protects the consensus log.
pub fn get_store_directory(directory: &BankDirectory) -> PathBuf {
    get_data_directory(directory).join("ledger")
}

/// Locks the store's directory. It must precede the opening of the consensus log, whose absence shows a lost disk.
fn open_disk(directory: &BankDirectory) -> Result<LocalDisk> {
    let disk = LocalDisk::open(&get_store_directory(directory))?;
    if !disk.list_files()?.is_empty() && !get_data_directory(directory).join("consensus").try_exists()? {
        refill_after_disk_loss(directory)?;
    }
    Ok(disk)
}

/// Lets a store on `disk` reach the bank's shard machines, for as long as `context` runs.
fn connect_shards(context: &TokioContext, directory: &BankDirectory, disk: Arc<LocalDisk>) -> Arc<dyn Disk> {
    attach_shard_link(disk, Arc::new(NetworkShardLink::new(context.child("shards"), ShardSettings::new(directory))))
}

/// Returns whether `error` reports that another process holds the lock of the validator's storage.
pub fn is_lock_error(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(StoreError::Locked { .. }))
}

/// Runs `task` on the validator's storage. Unlike `run_process`, it installs no signal handlers.
fn run_offline<Fut: Future<Output = Result<()>>>(
    directory: &BankDirectory,
    task: impl FnOnce(TokioContext) -> Fut,
) -> Result<()> {
    let _lock = open_disk(directory)?;
    run_without_signals(&get_data_directory(directory), 1, task)
}

/// Creates the consensus log of a new bank. See [`initialize_log`].
pub fn initialize(directory: &BankDirectory) -> Result<()> {
    run_offline(directory, initialize_log)
}

/// Returns the epoch that the committee's last restart began, which the bank's directory has even after a lost disk.
fn get_chain_epoch(directory: &BankDirectory) -> RestartEpoch {
    SignedRestart::find_newest(&directory.committees).map(|restart| restart.plan.epoch).unwrap_or_default()
}

/// Agrees to an all-bank restart in `epoch`. See [`seal_log`].
pub fn agree_to_restart(directory: &BankDirectory, epoch: RestartEpoch) -> Result<()> {
    let last_epoch = get_chain_epoch(directory);
    ensure!(epoch > last_epoch, "epoch is {epoch}, expected more than {last_epoch}");
    run_offline(directory, |context| seal_log(context, directory.committees.get_newest().get_epoch(), epoch))
}

/// Prepares a validator whose disk was restored from a copy. See [`mark_log_incomplete`].
pub fn prepare_rejoin(directory: &BankDirectory) -> Result<()> {
    run_offline(directory, async |context| {
        // The operator has restored the disk, and the archive may be older or lost.
        if get_store_directory(directory).join("archive").try_exists()? {
            refill_after_disk_loss(directory)?;
        }
        mark_log_incomplete(context).await
    })
}

/// Reads the consensus log of a stopped validator.
pub fn read_log_summary(directory: &BankDirectory) -> Result<LogSummary> {
    let mut summary = LogSummary::default();
    run_offline(directory, |context| async {
        let state = LogWriter::open(context).await?.0.get_log().read_state(VoteState::clone);
        summary = LogSummary {
            epoch: state.get_epoch().max(get_chain_epoch(directory)),
            finalized_view: state.get_finalized_view(),
            status: state.status,
        };
        Ok(())
    })?;
    Ok(summary)
}

/// Applies `change` to the ledger store of a stopped validator that has agreed to a restart.
fn change_sealed_store(directory: &BankDirectory, change: impl FnOnce(Store) -> Result<(), StoreError>) -> Result<()> {
    let is_sealed = matches!(read_log_summary(directory)?.status, LogStatus::Sealed(_));
    ensure!(is_sealed, NOT_SEALED_MESSAGE);
    let disk = Arc::new(open_disk(directory)?);
    ensure!(!disk.list_files()?.is_empty(), "{} has no ledger store", get_store_directory(directory).display());
    run_without_signals(&get_data_directory(directory), 1, async |context| {
        let (disk, genesis) =
            (connect_shards(&context, directory, disk), Genesis::clone(directory.committees.get_genesis()));
        // This blocks the main thread only, and the link's tasks run on the runtime's own.
        Ok(change(Store::open_on(disk, genesis, StoreOptions::default())?)?)
    })
}

/// Saves the verified `certified` in the ledger store, so that an all-bank restart keeps the blocks up to it.
pub fn import_certificate(directory: &BankDirectory, certified: CertifiedCheckpoint) -> Result<()> {
    change_sealed_store(directory, |store| store.import_certificate(certified))
}

/// Lets an all-bank restart continue without the blocks above `height`, and removes them from the ledger store.
pub fn discard_blocks_above(directory: &BankDirectory, height: Height) -> Result<()> {
    if !open_disk(directory)?.list_files()?.is_empty() {
        change_sealed_store(directory, |store| store.discard_blocks_above(height).map(drop))?;
    }
    run_offline(directory, |context| permit_block_loss(context, height))
}

/// Runs the validator of the bank in `directory` until SIGTERM or a fatal error.
pub fn run(directory: &BankDirectory) -> Result<()> {
    run_with_hooks(directory, Arc::new(()))
}

/// Returns the committee changes after which this process, which has started on `directory`, may keep its store open.
fn accept_handovers(directory: &BankDirectory) -> mpsc::Receiver<Handover> {
    let get_own_addresses = |directory: &BankDirectory| {
        (directory.config.validator.listen, directory.config.get_addresses(directory.get_bank()).workers.clone())
    };
    let ((sender, handovers), own_addresses) = (mpsc::channel(1), get_own_addresses(directory));
    septet_config::set_handover_handler(move |next| {
        let (completion, is_complete) = oneshot::channel();
        let validator_addresses = BankId::ALL.map(|bank| next.config.get_addresses(bank).validator);
        let handover = Handover { committees: next.committees.clone(), validator_addresses, completion };
        get_own_addresses(next) == own_addresses
            && sender.try_send(handover).is_ok()
            && futures::executor::block_on(is_complete).is_ok()
    });
    handovers
}

/// A new store adopts only segments that three banks have cut alike, so only a test network chooses their size.
fn select_archive_options(config: &ArchiveConfig, is_test_network: bool) -> ArchiveOptions {
    let segment_size = if is_test_network { config.segment_size } else { ArchiveConfig::default().segment_size };
    if segment_size != config.segment_size {
        tracing::warn!(
            config.segment_size,
            segment_size,
            "ignoring segment_size in bank.toml, which applies only to a test network"
        );
    }
    ArchiveOptions { retention: Duration::from_secs(config.retention_seconds), segment_size }
}

/// Like [`run`], with callbacks on the validator's output.
pub fn run_with_hooks(directory: &BankDirectory, hooks: Arc<dyn Hooks>) -> Result<()> {
    let archive = &directory.config.archive;
    let archive_options = select_archive_options(archive, directory.genesis.test_network.is_some());
    let storage = Arc::new(run_with_low_priority(|| ArchiveStorage::open(archive, &directory.path))?);
    let mut options = StoreOptions::default();
    options.snapshot_interval_bytes =
        options.snapshot_interval_bytes.min(MAX_SEGMENTS_PER_SNAPSHOT * archive_options.segment_size);
    let config = ValidatorConfig {
        committees: directory.committees.clone(),
        bank: directory.get_bank(),
        signing_key: directory.read_signing_key(Role::Validator)?,
        listen_address: directory.config.validator.listen,
        validator_addresses: BankId::ALL.map(|bank| directory.config.get_addresses(bank).validator),
        worker_addresses: directory.config.get_addresses(directory.get_bank()).workers.clone(),
        archive: Some(ArchiveSettings { storage, options: archive_options }),
        hooks,
    };
    let disk = Arc::new(open_disk(directory)?);
    let handovers = accept_handovers(directory);
    let thread_count = count_runtime_threads(directory.config.get_thread_count(Role::Validator, 0));
    run_process(&get_data_directory(directory), thread_count, |context| async {
        check_log_identity(context.child("identity"), &get_data_directory(directory)).await?;
        let disk = connect_shards(&context, directory, disk);
        let Err(error) = super::start_with_handovers(context, config, disk, options, handovers).await;
        Err(error)
    })
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner as _, Supervisor as _, deterministic};

    use super::*;
    use septet_consensus::fuzzing::{Record, SegmentWriter};

    #[test]
    fn gives_all_banks_one_segment_size_except_on_a_test_network() {
        for segment_size in [4 << 10, 256 << 20] {
            let config = ArchiveConfig { segment_size, ..ArchiveConfig::default() };
            assert_eq!(select_archive_options(&config, false).segment_size, 16 << 20);
            assert_eq!(select_archive_options(&config, true).segment_size, segment_size);
        }
    }

    #[test]
    fn keeps_the_consent_of_an_empty_log_in_a_later_committee() {
        deterministic::Runner::default().start(|context| async move {
            seal_log(context.child("operator"), CommitteeEpoch(1), RestartEpoch(1)).await.unwrap();
            let log = LogWriter::open(context.child("validator")).await.unwrap().0.get_log();
            assert!(log.enter_committee(CommitteeEpoch(1)));
            assert!(log.read_state(|state| matches!(state.status, LogStatus::Sealed(_))));
        });
    }

    #[test]
    fn keeps_a_halt_in_a_later_committee() {
        deterministic::Runner::default().start(|context| async move {
            let halt_log = |state: &mut VoteState| {
                state.status = LogStatus::Halted { reason: "conflict".into() };
                Ok(())
            };
            change_log(context.child("validator"), CommitteeEpoch(0), halt_log).await.unwrap();
            let error = seal_log(context.child("operator"), CommitteeEpoch(1), RestartEpoch(1)).await.unwrap_err();
            assert!(error.is::<HaltError>(), "{error}");
        });
    }

    #[test]
    fn keeps_only_the_consent_to_the_upgrade_after_rejoin() {
        deterministic::Runner::default().start(|context| async move {
            let is_sealed_after_rejoin = async || {
                mark_log_incomplete(context.child("operator")).await.unwrap();
                let log = LogWriter::open(context.child("validator")).await.unwrap().0.get_log();
                log.read_state(|state| matches!(state.status, LogStatus::Sealed(_)))
            };
            seal_log(context.child("operator"), CommitteeEpoch(0), RestartEpoch(1)).await.unwrap();
            assert!(!is_sealed_after_rejoin().await);

            let mut segments = SegmentWriter::open(context.child("release"), |_, _| Ok(())).await.unwrap();
            segments.append_frame(&septet_crypto::encode(&vec![Record::StateV1(Box::default())])).await.unwrap();
            drop(segments);
            for _ in 0..2 {
                assert!(is_sealed_after_rejoin().await);
            }
        });
    }
}
