//! Moves old history to the archive, scans all history, and repairs it from the other banks. No block waits for it.

use std::{
    convert::Infallible,
    fs,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context as _, Result};
use parking_lot::Mutex;
use septet_config::{BankDirectory, files::write_private_file};
use septet_crypto::BankId;
use septet_link::Environment;
use septet_store::{ArchiveError, ArchiveOptions, Archiver, HistoryRepair, HistoryScan, ObjectStorage, Reader};

use super::{
    Services,
    background::run_in_background,
    process::get_store_directory,
    transfer::{fetch_equal_parts, fetch_part},
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A step copies 5 MB of a snapshot's keys, so a year's index takes about two days.
const UPLOAD_STEP_INTERVAL: Duration = Duration::from_millis(100);
const PROBE_INTERVAL: Duration = Duration::from_secs(60);
const FIRST_SCAN_DELAY: Duration = Duration::from_secs(600);
/// A step reads one local and one archived segment, which is 8 MiB/s of each at the default size.
const SCAN_STEP_INTERVAL: Duration = Duration::from_secs(2);
const SCAN_PASS_INTERVAL: Duration = Duration::from_secs(86_400);

/// Where and when a validator archives its history.
#[derive(Clone)]
pub struct ArchiveSettings {
    /// The storage of the objects.
    pub storage: Arc<dyn ObjectStorage>,
    /// The retention period and the size of a segment.
    pub options: ArchiveOptions,
}

struct ArchiveTask<E> {
    context: E,
    services: Services<E>,
    archiver: Arc<Mutex<Archiver>>,
    next_probe_time: SystemTime,
    scan: Option<HistoryScan>,
    next_scan_time: SystemTime,
}

/// Marks the archive of a restored store as unconfirmed, and requests a refill if the default one was lost with the disk.
/// An unmounted volume leaves its mount point.
pub(super) fn refill_after_disk_loss(directory: &BankDirectory) -> Result<()> {
    write_private_file(&get_store_directory(directory).join(Archiver::UNCONFIRMED_FILE_NAME), &[])?;
    let archive = &directory.config.archive;
    let path = archive.get_directory(&directory.path);
    let request_refill = || -> Result<()> {
        if archive.s3.is_some() || archive.directory.is_some() || path.is_symlink() || fs::exists(&path)? {
            return Ok(());
        }
        let ledger_path = path.join(directory.genesis.get_ledger_id().to_string());
        fs::create_dir_all(&ledger_path)?;
        write_private_file(&ledger_path.join("probe"), Archiver::REFILL_TEXT.as_bytes())
    };
    request_refill().with_context(|| format!("cannot create the archive {}", path.display()))
}

/// Runs the archive of the store of `reader`. A failure raises an alert, and the step is repeated.
pub(super) async fn run_archive<E: Environment>(
    context: E,
    services: Services<E>,
    reader: Reader,
) -> Result<Infallible> {
    let Some(ArchiveSettings { storage, options }) = services.config.archive.clone() else {
        return std::future::pending().await;
    };
    metrics::counter!("septet_store_history_repairs_total").increment(0);
    metrics::gauge!("septet_archive_delay_seconds").set(0);
    let mut task = ArchiveTask {
        archiver: Arc::new(Mutex::new(Archiver::new(reader, storage, options))),
        next_probe_time: context.current(),
        scan: None,
        next_scan_time: context.current() + FIRST_SCAN_DELAY,
        context,
        services,
    };
    let mut last_message = None;
    loop {
        let repair_result = task.repair_damage().await;
        let archive_result = task.archive_segment().await;
        let upload_result = task.run_step(Archiver::upload_snapshot_part).await;
        let scan_result = task.scan_segments().await;
        let refill_result = task.run_step(Archiver::run_refill_step).await;
        let has_next_step =
            matches!(archive_result, Ok(true)) || repair_result.is_ok() && matches!(refill_result, Ok(true));
        let is_uploading = upload_result.as_ref().is_ok_and(|&is_uploading| is_uploading);
        let message = repair_result
            .and(archive_result.map_err(Into::into))
            .and(upload_result.map_err(Into::into))
            .and(refill_result.map_err(Into::into))
            .and(scan_result)
            .err()
            .map(|error| format!("{error:#}"));
        metrics::gauge!("septet_archive_failing").set(u8::from(message.is_some()));
        match &message {
            Some(error) if last_message.is_none() => tracing::warn!(error, "the archive is failing"),
            None if last_message.is_some() => tracing::info!("the archive works again"),
            _ => {}
        }
        last_message = message;
        if !has_next_step {
            task.context.sleep(if is_uploading { UPLOAD_STEP_INTERVAL } else { POLL_INTERVAL }).await;
        }
    }
}

impl<E: Environment> ArchiveTask<E> {
    async fn run_step<T: Send + 'static>(&self, step: impl FnOnce(&mut Archiver) -> T + Send + 'static) -> T {
        let archiver = self.archiver.clone();
        run_in_background(&self.context, move || step(&mut archiver.lock())).await
    }

    /// The probe reveals a failed storage while no segment is due. It is repeated until it succeeds.
    async fn archive_segment(&mut self) -> Result<bool, ArchiveError> {
        if self.context.current() >= self.next_probe_time {
            self.run_step(|archiver| archiver.probe_storage()).await?;
            self.next_probe_time = self.context.current() + PROBE_INTERVAL;
        }
        self.run_step(Archiver::archive_segment).await
    }

    async fn scan_segments(&mut self) -> Result<()> {
        if self.context.current() < self.next_scan_time {
            return Ok(());
        }
        let scan = self.scan.take();
        let seed = self.context.next_u64();
        let run_scan_step = move |archiver: &mut Archiver| {
            let mut scan = scan.unwrap_or_else(|| archiver.start_scan(seed));
            (archiver.run_scan_step(&mut scan), scan)
        };
        let (result, scan) = self.run_step(run_scan_step).await;
        self.scan = Some(scan).filter(|_| !matches!(result, Ok(false)));
        let interval = if self.scan.is_some() { SCAN_STEP_INTERVAL } else { SCAN_PASS_INTERVAL };
        self.next_scan_time = self.context.current() + interval;
        Ok(result.map(drop)?)
    }

    /// Repairs the reported damage, up to the first that the other banks do not supply.
    async fn repair_damage(&self) -> Result<()> {
        while let Some(repair) = self.run_step(|archiver| archiver.start_repair()).await? {
            let (repair, answers) = self.fetch_answers(repair).await;
            let Some(answers) = answers else {
                let first_part = repair.list_queries().into_iter().next();
                self.run_step(|archiver| archiver.postpone_repair(repair)).await;
                anyhow::bail!("too few banks supply the damaged history at {first_part:?}");
            };
            self.run_step(move |archiver| archiver.finish_repair(repair, &answers)).await?;
            tracing::warn!("repaired damaged history from other banks");
        }
        Ok(())
    }

    /// Returns `repair`, with answers to its queries that its hashes prove, or else that three banks agree on.
    async fn fetch_answers(&self, mut repair: HistoryRepair) -> (HistoryRepair, Option<Vec<Vec<u8>>>) {
        if !repair.can_authenticate() {
            let answers = self.fetch_parts(&repair, None).await;
            return (repair, answers);
        }
        for bank in BankId::ALL {
            let Some(mut answers) = self.fetch_parts(&repair, Some(bank)).await else { continue };
            let is_authentic;
            (is_authentic, repair, answers) =
                run_in_background(&self.context, move || (repair.is_authentic(&answers), repair, answers)).await;
            if is_authentic {
                return (repair, Some(answers));
            }
        }
        (repair, None)
    }

    /// Returns the answers of `bank`, or if it is `None` those that three banks agree on.
    async fn fetch_parts(&self, repair: &HistoryRepair, bank: Option<BankId>) -> Option<Vec<Vec<u8>>> {
        let mut answers = Vec::new();
        for query in repair.list_queries() {
            answers.push(match bank {
                Some(bank) => fetch_part(&self.services.peers, bank, query).await?,
                None => fetch_equal_parts(&self.services.peers, query).await?,
            });
        }
        Some(answers)
    }
}
