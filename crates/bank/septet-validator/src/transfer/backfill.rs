//! Downloads the blocks that an installed snapshot has skipped, while the bank votes and signs.

use std::{convert::Infallible, sync::Arc, time::Duration};

use anyhow::{Context as _, Result};
use rayon::{ThreadPool, ThreadPoolBuilder};
use septet_ledger::view::GapPartKind;
use septet_link::{Environment, run_blocking};
use septet_store::{AdoptionStatus, ArchiveError, ArchiveOptions, Backfill, Reader};

use super::{RETRY_DELAY, downloads::ChunkDownloads, gap_parts::PartDownloads, parts::fetch_equal_parts};
use crate::{Services, background::run_in_background};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const THREAD_COUNT: usize = 4;
/// A peer may have to read the chunk from its archive.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// History can be far larger than the disk, so the backfill waits while more segments than this are due for the archive.
const MAX_DUE_SEGMENT_COUNT: u64 = 32;
/// A segment ends with a whole block, which can exceed a small `segment_size` many times.
const MIN_DUE_SIZE_LIMIT: u64 = 512 << 20;
/// While neither the peers nor the archive have the next block, the archive is searched this often.
const ARCHIVE_SEARCH_INTERVAL: Duration = Duration::from_secs(30);
/// While no three peers offer the next archived segment, they are asked this often.
const ADOPTION_RETRY_INTERVAL: Duration = Duration::from_secs(30);
/// While no three peers agree on the recent tiles, they are asked this often.
const TILE_RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// Returns why the bank has no whole copy of the history, so that no other bank may discard its own.
fn describe_missing_history(reader: &Reader) -> Option<String> {
    let activity = match (reader.has_gap(), reader.is_refilling_archive()) {
        (true, _) => "restoring its history",
        (false, true) => "refilling its archive",
        (false, false) if reader.is_archive_unconfirmed() => "waiting for its archive to be mounted or refilled",
        (false, false) => return None,
    };
    Some(format!("it settles payments, but is still {activity}; until then, replace no other bank's disk or archive"))
}

/// Fills each gap that an install leaves in the store of `reader`.
pub(super) async fn fill_gaps<E: Environment>(
    context: &E,
    services: &Services<E>,
    reader: &Reader,
) -> Result<Infallible> {
    let own_reader = reader.clone();
    septet_config::set_readiness_check("history", move || describe_missing_history(&own_reader));
    loop {
        // Catching up comes first, since the bank counts as faulty until it has.
        if reader.has_gap() && services.progress.read().is_ready {
            let reader = reader.clone();
            if let Some(backfill) = run_blocking(context, move || reader.start_backfill()).await? {
                fill_gap(context, services, backfill).await?;
            }
        }
        context.sleep(POLL_INTERVAL).await;
    }
}

async fn fill_gap<E: Environment>(context: &E, services: &Services<E>, mut backfill: Backfill) -> Result<()> {
    let heights = backfill.get_missing_heights();
    tracing::info!(start_height = %heights.start, end_height = %heights.end, "restoring skipped blocks");
    // In the global pool, new blocks would wait behind these.
    let build_pool = || ThreadPoolBuilder::new().num_threads(THREAD_COUNT).build();
    let pool = Arc::new(run_in_background(context, build_pool).await.context("cannot start the backfill's threads")?);
    let mut downloads = ChunkDownloads::new(context, services, HEDGE_DELAY);
    let (mut next_search_time, mut next_tile_time) = (context.current(), context.current());
    let (mut parts, mut next_adoption_time) = (PartDownloads::new(context, services), context.current());
    while let Some(query) = backfill.get_query() {
        if backfill.get_missing_heights().is_empty() {
            let result;
            (result, backfill) = run_step(context, &pool, backfill, Backfill::index_next_tags).await;
            if !result? {
                // The notes are in an unreachable archive, or await repair.
                context.sleep(POLL_INTERVAL).await;
            }
            continue;
        }
        if context.current() >= next_tile_time {
            backfill = fetch_recent_tiles(context, services, backfill).await?;
            next_tile_time = context.current() + TILE_RETRY_INTERVAL;
        }
        if let Some(archive) = &services.config.archive
            && context.current() >= next_adoption_time
        {
            let has_next_step;
            (has_next_step, backfill) = adopt_segments(context, &mut parts, backfill, archive.options).await?;
            if !has_next_step {
                next_adoption_time = context.current() + ADOPTION_RETRY_INTERVAL;
            }
            continue;
        }
        if services.config.archive.as_ref().is_some_and(|archive| must_wait_for_archive(&backfill, archive.options)) {
            context.sleep(RETRY_DELAY).await;
            continue;
        }
        if backfill.is_copying() {
            downloads.cancel_all();
            let has_next_step;
            (has_next_step, backfill) = parts.import_parts(GapPartKind::Blocks, backfill).await?;
            if !has_next_step {
                context.sleep(POLL_INTERVAL).await;
            }
            continue;
        }
        let Some((bank, chunk)) = downloads.take_chunk(query).await?.filter(|(_, chunk)| !chunk.blocks.is_empty())
        else {
            if context.current() < next_search_time {
                context.sleep(RETRY_DELAY).await;
                continue;
            }
            let result;
            (result, backfill) = run_step(context, &pool, backfill, Backfill::import_archived_blocks).await;
            match result {
                Ok(()) => {}
                Err(ArchiveError::Store(error)) => return Err(error.into()),
                Err(error) => {
                    tracing::warn!(%error, "no other bank supplies the next skipped block");
                    next_search_time = context.current() + ARCHIVE_SEARCH_INTERVAL;
                }
            }
            continue;
        };
        let result;
        (result, backfill) = run_step(context, &pool, backfill, |backfill| backfill.import_chunk(chunk)).await;
        downloads.record_import(bank, query.first_height - 1, result.map(|()| true)).await?;
    }
    tracing::info!("restored all skipped blocks");
    Ok(())
}

/// Adopts the next segments that three peers have archived, and returns whether more may follow.
async fn adopt_segments<E: Environment>(
    context: &E,
    parts: &mut PartDownloads<'_, E>,
    backfill: Backfill,
    options: ArchiveOptions,
) -> Result<(bool, Backfill)> {
    let (status, backfill) = run_blocking(context, move || (backfill.get_adoption_status(options), backfill)).await;
    match status {
        AdoptionStatus::Permitted => parts.import_parts(GapPartKind::Segments, backfill).await,
        AdoptionStatus::WaitingForArchive => {
            context.sleep(RETRY_DELAY).await;
            Ok((true, backfill))
        }
        AdoptionStatus::Forbidden => Ok((false, backfill)),
    }
}

/// Imports the tiles that new payments need, up to the first that no three peers agree on.
async fn fetch_recent_tiles<E: Environment>(
    context: &E,
    services: &Services<E>,
    mut backfill: Backfill,
) -> Result<Backfill> {
    while let Some(query) = backfill.get_tile_query()
        && let Some(answer) = fetch_equal_parts(&services.peers, query).await
    {
        backfill = run_blocking(context, move || backfill.import_tiles(&answer).map(|()| backfill)).await?;
    }
    Ok(backfill)
}

async fn run_step<T: Send + 'static>(
    context: &impl Environment,
    pool: &Arc<ThreadPool>,
    mut backfill: Backfill,
    step: impl FnOnce(&mut Backfill) -> T + Send + 'static,
) -> (T, Backfill) {
    let pool = pool.clone();
    run_in_background(context, move || pool.install(|| (step(&mut backfill), backfill))).await
}

fn must_wait_for_archive(backfill: &Backfill, ArchiveOptions { retention, segment_size }: ArchiveOptions) -> bool {
    backfill.is_ahead_of_archive(retention, MIN_DUE_SIZE_LIMIT.max(MAX_DUE_SEGMENT_COUNT * segment_size))
}

#[cfg(test)]
mod tests {
    use septet_crypto::BankId;
    use septet_fixtures::{certify_checkpoint, create_genesis, create_initial_dealings, derive_link_key};
    use septet_ledger::{CertifiedSnapshot, Height, Role, execution::Block, view::GetSnapshotPart};
    use septet_store::{MemoryDisk, Store, StoreOptions};

    use super::*;

    #[test]
    fn reports_missing_history_from_an_install_until_the_gap_is_filled() -> Result<()> {
        let options = StoreOptions { certified_snapshot_interval: 4, ..StoreOptions::deterministic() };
        let open_store = || Store::open_on(Arc::new(MemoryDisk::default()), create_genesis(None), options);
        let (mut peer_store, mut store) = (open_store()?, open_store()?);
        let (peer, reader) = (peer_store.get_reader(), store.get_reader());
        for (height, operations) in
            [(1, create_initial_dealings(peer_store.get_state())), (2, vec![]), (3, vec![]), (4, vec![])]
        {
            peer_store.execute_blocks(vec![Block {
                height: Height(height),
                time_ms: height,
                operations,
                ..Block::default()
            }])?;
        }
        peer.record_certified(certify_checkpoint(peer_store.get_checkpoint()))?;
        let mut builder = peer.start_snapshot()?.unwrap();
        let id = std::iter::repeat_with(|| builder.run_step().unwrap()).flatten().next().unwrap();
        let sign_snapshot = |bank| (bank, derive_link_key(bank, Role::Validator).sign(&id.compute_hash()));
        let certified =
            CertifiedSnapshot { id, signatures: BankId::ALL.into_iter().take(5).map(sign_snapshot).collect() };
        let frame = peer.run_query(GetSnapshotPart::Description { height: id.checkpoint.height, offset: 0 })?;
        for mut task in store.start_install(certified, &frame)?.tasks {
            task.import_answer(&peer.run_query(task.get_query().unwrap())?)?;
        }
        let mut store = store.finish_install()?;
        store.import_chunk(peer.run_query(store.get_transfer_query())?)?;
        assert!(describe_missing_history(&reader).is_some_and(|problem| problem.contains("restoring its history")));

        let mut backfill = reader.start_backfill()?.unwrap();
        backfill.import_chunk(peer.run_query(backfill.get_query().unwrap())?)?;
        assert_eq!(describe_missing_history(&reader), None);
        Ok(())
    }
}
