//! State transfer: a bank that is far behind installs a certified snapshot, then executes the blocks that follow it.
//!
//! The store verifies every answer of a peer against five banks' signatures.

mod archived;
mod backfill;
mod chunks;
mod dealings;
mod index_repair;
mod install;
mod parts;
mod snapshots;
mod sources;

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use commonware_runtime::AbortOnDrop;
use futures::{Stream, StreamExt as _};
use septet_crypto::BankId;
use septet_ledger::{
    Height,
    view::{BlockChunk, GetBlocks, GetSnapshotStatus, SnapshotStatus, TypedQuery},
};
use septet_link::{Environment, run_blocking};
use septet_messages::validator::{Request, Response};
use septet_store::{ImportError, Reader, Store};

use self::chunks::fetch_chunk;
pub(super) use self::{
    dealings::fetch_dealings,
    index_repair::open_store,
    install::{install_base, resume_install},
    parts::{fetch_equal_parts, fetch_part},
    snapshots::certify_snapshots,
};
use super::{Services, certifier::Certifier, ordering::FinalizedChain};

const HEDGE_DELAY: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Transfer stops this many blocks below the highest certified checkpoint if the next block is at hand.
const HANDOVER_LAG: u64 = 32;
/// The peers are asked for a snapshot again after this many chunks.
const CHUNKS_PER_SNAPSHOT_SEARCH: u64 = 32;
/// Number of chunks of blocks that are downloaded ahead of the one being imported.
const PREFETCH_COUNT: usize = 5;

/// Dropping it cancels the download.
type ChunkDownload = AbortOnDrop<Option<(BankId, BlockChunk)>>;

/// Restores what the store of `reader` lacks: the blocks that an install has skipped, and damaged index pages.
pub(super) async fn restore_history<E: Environment>(
    context: E,
    services: Services<E>,
    reader: Reader,
) -> anyhow::Result<Infallible> {
    tokio::select! {
        biased;
        result = backfill::fill_gaps(&context, &services, &reader) => result,
        result = index_repair::check_indexes(&context, &services, &reader) => result,
    }
}

/// Yields each peer's unverified snapshot status, again `interval` after each answer.
fn poll_snapshot_statuses<'a, E: Environment>(
    context: &'a E,
    services: &'a Services<E>,
    interval: Duration,
) -> impl Stream<Item = (BankId, SnapshotStatus)> + Unpin {
    let responses = services.peers.poll_peers(context, Request::Query(Box::new(GetSnapshotStatus.into())), interval);
    responses.filter_map(|(bank, response)| {
        std::future::ready(match response {
            Response::Query(Ok(result)) => GetSnapshotStatus::extract_output(result).ok().map(|status| (bank, status)),
            _ => None,
        })
    })
}

/// Returns the first heights of the chunks to download after one of `block_count` blocks from `first_height`.
///
/// A chunk's length is known only when it arrives, so each is expected to have `block_count` blocks too, and to overlap
/// the next by an eighth. Heights in `downloads` are kept where they leave no gap.
fn plan_prefetches<T>(downloads: &BTreeMap<Height, T>, first_height: Height, block_count: u64) -> Vec<Height> {
    let get_next_height = |&height: &Height| {
        let started_height = downloads.range(height + 1..=height + block_count).next_back().map(|(height, _)| *height);
        Some(started_height.unwrap_or(height + block_count - block_count / 8))
    };
    let heights = std::iter::successors((block_count > 0).then_some(first_height), get_next_height);
    heights.skip(1).take(PREFETCH_COUNT).collect()
}

/// Brings a store that is far behind up to the certified checkpoint of the peers.
pub(super) struct StateTransfer<'a, E> {
    pub context: &'a E,
    pub services: &'a Services<E>,
    pub chain: &'a FinalizedChain,
    pub certifier: &'a Certifier<E>,
}

impl<E: Environment> StateTransfer<'_, E> {
    /// Imports chunks until `store` has caught up or no peer supplies one.
    pub async fn transfer_state(&self, mut store: Store) -> anyhow::Result<Store> {
        tracing::info!(height = %store.get_checkpoint().height, "starting state transfer");
        let (mut faulty_banks, mut downloads) = (Vec::new(), BTreeMap::<_, ChunkDownload>::new());
        for chunk_index in 0.. {
            if chunk_index % CHUNKS_PER_SNAPSHOT_SEARCH == 0 {
                let height = store.get_checkpoint().height;
                store = install::install_snapshots(self.context, self.services, store).await?;
                if store.get_checkpoint().height != height {
                    downloads.clear();
                    self.certifier.publish_store_state(&store);
                }
            }
            let next_height = store.get_transfer_query().first_height;
            let prefetch = downloads.extract_if(..=next_height, |_, _| true).last();
            let (first_height, download) =
                prefetch.unwrap_or_else(|| (next_height, self.start_download(next_height, 0, &faulty_banks)));
            let Some((bank, mut chunk)) = download.join().await? else { break };
            let (block_count, imported_count) = (chunk.blocks.len() as u64, next_height - first_height);
            if imported_count > 0 && imported_count >= block_count {
                continue;
            }
            chunk.blocks.drain(..imported_count as usize);
            downloads = self.prefetch_chunks(downloads, first_height, block_count, &faulty_banks);
            let result;
            (result, store) = run_blocking(self.context, move || (store.import_chunk(chunk), store)).await;
            match result {
                Ok(_) => {
                    self.certifier.publish_store_state(&store);
                    if self.can_resume_execution(store.get_checkpoint().height) {
                        break;
                    }
                }
                Err(ImportError::Store(error)) => return Err(error.into()),
                Err(error) => {
                    self.services
                        .faults
                        .report_misbehavior(bank, &format!("its state transfer chunk is invalid: {error}"));
                    faulty_banks.push(bank);
                    downloads.clear();
                }
            }
        }
        tracing::info!(height = %store.get_checkpoint().height, "ending state transfer");
        Ok(store)
    }

    /// Returns the downloads that [`plan_prefetches`] selects, by first height, and cancels the other `downloads`.
    fn prefetch_chunks(
        &self,
        mut downloads: BTreeMap<Height, ChunkDownload>,
        first_height: Height,
        block_count: u64,
        faulty_banks: &[BankId],
    ) -> BTreeMap<Height, ChunkDownload> {
        let certified_height = self.services.progress.read().get_highest_certified_height();
        let heights = plan_prefetches(&downloads, first_height, block_count);
        let take_download = |(height, queue_index)| {
            (
                height,
                downloads.remove(&height).unwrap_or_else(|| self.start_download(height, queue_index, faulty_banks)),
            )
        };
        heights.into_iter().filter(|&height| height <= certified_height).zip(0..).map(take_download).collect()
    }

    /// The download shares the link with `queue_index` earlier ones, so it is hedged that much later.
    fn start_download(&self, first_height: Height, queue_index: u32, faulty_banks: &[BankId]) -> ChunkDownload {
        let services = self.services.clone();
        let faulty_banks = faulty_banks.to_vec();
        let (query, hedge_delay) = (GetBlocks { first_height }, HEDGE_DELAY * (queue_index + 1));
        let download =
            move |context: E| async move { fetch_chunk(&context, &services, query, hedge_delay, &faulty_banks).await };
        self.context.child("download").spawn(download).abort_on_drop()
    }

    fn can_resume_execution(&self, executed_height: Height) -> bool {
        let lag = self.services.progress.read().get_highest_certified_height().count_blocks_above(executed_height);
        lag == 0 || (lag <= HANDOVER_LAG && self.chain.has_block(executed_height + 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plans_overlapping_chunks_and_adapts_to_their_length() {
        let heights = plan_prefetches(&BTreeMap::<_, ()>::new(), Height(1), 80);
        assert_eq!(heights, [71, 141, 211, 281, 351].map(Height));
        let downloads = heights.into_iter().map(|height| (height, ())).collect();
        assert_eq!(plan_prefetches(&downloads, Height(71), 72), [141, 211, 281, 351, 414].map(Height));
        assert_eq!(plan_prefetches(&downloads, Height(71), 40), [106, 141, 176, 211, 246].map(Height));
        assert_eq!(plan_prefetches(&downloads, Height(71), 160), [211, 351, 491, 631, 771].map(Height));
        assert_eq!(plan_prefetches(&downloads, Height(71), 1), [72, 73, 74, 75, 76].map(Height));
        assert!(plan_prefetches(&downloads, Height(71), 0).is_empty());
    }
}
