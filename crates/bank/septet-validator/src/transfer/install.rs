//! Downloads a snapshot from the archive, or from all peers at once. The store verifies each part before it writes it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::Result;
use futures::{StreamExt as _, TryStreamExt as _, stream};
use septet_crypto::{BankId, MAX_FAULTY_BANKS};
use septet_ledger::{
    CertifiedSnapshot, CommitteeEpoch, Height, SnapshotId,
    view::{AnswerError, GetSnapshotPart, RESULT_SIZE_TARGET},
};
use septet_link::{Environment, run_blocking, run_with_timeout};
use septet_store::{Disk, ImportError, Install, InstallTask, Store, StoreError};

use super::{
    SHARD_RETRY_DELAY,
    archived::{ArchiveSource, lacks_most_entries},
    block_times::check_last_block,
    index_repair::repair_indexes,
    poll_snapshot_statuses,
    sources::Sources,
};
use crate::{Services, background::run_in_background};

/// Three requests for each peer keep a connection busy while the answers are verified.
const TASK_CONCURRENCY: usize = 18;
/// The newest snapshot is chosen among the answers that arrive within this time.
const OFFER_TIMEOUT: Duration = Duration::from_millis(500);
/// Peers keep only their newest description, so after this many failures a newer snapshot may exist.
const MAX_DESCRIPTION_ATTEMPTS: usize = 6;

/// Installs the base state that a test network's genesis names, which the store needs before it can open.
pub(crate) async fn install_base<E: Environment>(
    context: &E,
    services: &Services<E>,
    disk: &Arc<dyn Disk>,
) -> Result<()> {
    if !Install::needs_base(disk.clone(), services.config.get_genesis())? {
        return Ok(());
    }
    let sources = Sources::new(services);
    loop {
        let query = GetSnapshotPart::Description { height: Height::ZERO, offset: 0 };
        let Some((bank, frame)) = sources.fetch_answer(context, query, None).await else { continue };
        let disk = disk.clone();
        let genesis = services.config.get_genesis().clone();
        match run_blocking(context, move || Install::start_base(disk, &genesis, &frame)).await {
            Ok(install) => return run_tasks(context, &sources, None, install).await,
            Err(ImportError::Store(error)) => return Err(error.into()),
            Err(error) => sources.exclude_bank(bank, &error)?,
        }
    }
}

/// Completes an install that a crash has interrupted. Executing a block first would discard its progress.
///
/// A damaged index page, which would stop both, is repaired before.
pub(crate) async fn resume_install<E: Environment>(
    context: &E,
    services: &Services<E>,
    mut store: Store,
) -> Result<Store> {
    repair_indexes(context, services, &store.get_reader()).await?;
    let install = loop {
        let result;
        (result, store) = run_blocking(context, move || (store.resume_install(), store)).await;
        match result {
            Err(error @ StoreError::ShardUnavailable { .. }) => tracing::warn!(%error, "cannot resume the install yet"),
            result => break result?,
        }
        context.sleep(SHARD_RETRY_DELAY).await;
    };
    let archive = if install.is_some() { ArchiveSource::open(context, services).await } else { None };
    finish_install(context, &Sources::new(services), archive.as_ref(), store, install).await
}

/// Installs the archive's snapshot and then the peers' newest ones, as long as that is faster than executing blocks.
pub(super) async fn install_snapshots<E: Environment>(
    context: &E,
    services: &Services<E>,
    mut store: Store,
) -> Result<Store> {
    let get_peer_checkpoint = || services.progress.read().peer_certified.as_ref().map(|certified| certified.checkpoint);
    let sources = Sources::new(services);
    if get_peer_checkpoint().is_some_and(|checkpoint| lacks_most_entries(&store, &checkpoint))
        && let Some(archive) = ArchiveSource::open(context, services).await
    {
        let install;
        (install, store) = archive.start_install(context, services, store).await?;
        store = finish_install(context, &sources, Some(&archive), store, install).await?;
    }
    // The ledger grows during an install. Each further one must halve the lag, or this would never end.
    let mut max_skipped_count = u64::MAX;
    while get_peer_checkpoint().is_some_and(|checkpoint| store.should_install(&checkpoint))
        && let Some(certified) = find_newest_snapshot(context, services).await
        && store.should_install(&certified.id.checkpoint)
        && let skipped_count = certified.id.checkpoint.entry_count - store.get_checkpoint().entry_count
        && skipped_count <= max_skipped_count
    {
        max_skipped_count = skipped_count / 2;
        check_last_block(context, services, store.get_checkpoint()).await;
        let install;
        (install, store) = start_install(context, &sources, store, certified).await?;
        store = finish_install(context, &sources, None, store, install).await?;
    }
    Ok(store)
}

async fn finish_install<E: Environment>(
    context: &E,
    sources: &Sources<E>,
    archive: Option<&ArchiveSource>,
    store: Store,
    install: Option<Install>,
) -> Result<Store> {
    let Some(install) = install else { return Ok(store) };
    run_tasks(context, sources, archive.filter(|archive| archive.get_height() == install.height), install).await?;
    Ok(run_blocking(context, move || store.finish_install()).await?)
}

async fn find_newest_snapshot<E: Environment>(context: &E, services: &Services<E>) -> Option<CertifiedSnapshot> {
    let mut offers = BTreeMap::new();
    let statuses = poll_snapshot_statuses(context, services, OFFER_TIMEOUT);
    let collect_offers = statuses.for_each(|(bank, status)| {
        offers.extend(status.certified.map(|offer| (bank, offer)));
        async {}
    });
    run_with_timeout(context, OFFER_TIMEOUT, collect_offers).await;
    let offers = list_credible_offers(&offers, services.config.get_committee_epoch());
    offers.into_iter().rfind(|offer| offer.verify(&services.config.committees).is_ok()).cloned()
}

/// Returns the `offers` that valid signatures would prove, by ascending height.
///
/// Any number of an ended epoch's keys may be stolen, so a snapshot from before `epoch` must come from an honest bank.
fn list_credible_offers(
    offers: &BTreeMap<BankId, CertifiedSnapshot>,
    epoch: CommitteeEpoch,
) -> Vec<&CertifiedSnapshot> {
    let is_credible = |id: &SnapshotId| {
        id.checkpoint.committee_epoch >= epoch
            || offers.values().filter(|offer| offer.id == *id).count() > MAX_FAULTY_BANKS
    };
    let mut credible_offers = Vec::from_iter(offers.values().filter(|offer| is_credible(&offer.id)));
    credible_offers.sort_by_key(|offer| offer.id.checkpoint.height);
    credible_offers
}

async fn start_install<E: Environment>(
    context: &E,
    sources: &Sources<E>,
    mut store: Store,
    certified: CertifiedSnapshot,
) -> Result<(Option<Install>, Store)> {
    for _ in 0..MAX_DESCRIPTION_ATTEMPTS {
        let Some((bank, frame)) = fetch_description(context, sources, &certified.id).await else { continue };
        let certified = certified.clone();
        let result;
        (result, store) = run_blocking(context, move || (store.start_install(certified, &frame), store)).await;
        match result {
            Ok(install) => return Ok((Some(install), store)),
            // The store may lack the restart to which the signatures are bound, and `bank` sent only the description.
            Err(ImportError::InvalidChunk(AnswerError::Certificate(_))) => break,
            Err(ImportError::Store(StoreError::ShardUnavailable { .. })) => break,
            Err(ImportError::Store(error)) => return Err(error.into()),
            Err(error) => sources.exclude_bank(bank, &error)?,
        }
    }
    Ok((None, store))
}

/// Returns the unverified description of `id`, all of it from one bank.
async fn fetch_description<E: Environment>(
    context: &E,
    sources: &Sources<E>,
    id: &SnapshotId,
) -> Option<(BankId, Vec<u8>)> {
    let mut frame = Vec::new();
    let mut source_bank = None;
    for offset in (0..id.description_size).step_by(RESULT_SIZE_TARGET) {
        let query = GetSnapshotPart::Description { height: id.checkpoint.height, offset };
        let (bank, bytes) = sources.fetch_answer(context, query, source_bank).await?;
        source_bank = Some(bank);
        frame.extend(bytes.into_iter().take(RESULT_SIZE_TARGET));
    }
    Some((source_bank?, frame))
}

async fn run_tasks<E: Environment>(
    context: &E,
    sources: &Sources<E>,
    archive: Option<&ArchiveSource>,
    Install { height, tasks }: Install,
) -> Result<()> {
    tracing::info!(%height, task_count = tasks.len(), is_archived = archive.is_some(), "installing a snapshot");
    let remaining_tasks = metrics::gauge!("septet_snapshot_install_remaining_tasks");
    remaining_tasks.set(tasks.len() as f64);
    let results =
        stream::iter(tasks).map(|task| run_task(context, sources, archive, task)).buffer_unordered(TASK_CONCURRENCY);
    results.map_ok(|()| remaining_tasks.decrement(1)).try_collect::<()>().await?;
    tracing::info!(%height, "installed a snapshot");
    Ok(())
}

async fn run_task<E: Environment>(
    context: &E,
    sources: &Sources<E>,
    archive: Option<&ArchiveSource>,
    mut task: InstallTask,
) -> Result<()> {
    if let Some(archive) = archive {
        task = archive.run_task(context, task).await?;
    }
    let mut last_bank = None;
    while let Some(query) = task.get_query() {
        let required_bank = last_bank.filter(|_| task.has_unverified_answers());
        let Some((bank, answer)) = sources.fetch_answer(context, query, required_bank).await else {
            task.discard_unverified_answers();
            continue;
        };
        last_bank = Some(bank);
        let result;
        (result, task) = run_in_background(context, move || (task.import_answer(&answer), task)).await;
        match result {
            Ok(()) => {}
            Err(ImportError::Store(error)) => return Err(error.into()),
            Err(error) => sources.exclude_bank(bank, &error)?,
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use septet_crypto::{Digest, NoteFrontier};
    use septet_ledger::execution::Executor;

    use super::*;

    #[test]
    fn requires_three_equal_offers_of_an_ended_epoch() {
        let executor = Executor::new(septet_fixtures::create_genesis(None), NoteFrontier::default());
        let count_credible_offers = |sizes: &[u64], epoch| {
            let create_offer = |&description_size| CertifiedSnapshot {
                id: SnapshotId {
                    checkpoint: executor.get_state().checkpoint,
                    digest: Digest::default(),
                    description_size,
                },
                signatures: std::iter::empty().collect(),
            };
            let offers = BankId::ALL.into_iter().zip(sizes.iter().map(create_offer)).collect();
            list_credible_offers(&offers, CommitteeEpoch(epoch)).len()
        };
        assert_eq!(count_credible_offers(&[1], 0), 1);
        assert_eq!(count_credible_offers(&[1, 1, 2, 2], 1), 0);
        assert_eq!(count_credible_offers(&[1, 1, 2, 2, 2], 1), 3);
    }
}
