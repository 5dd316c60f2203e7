//! Downloads consecutive chunks of blocks from different peers, ahead of their import.

use std::{collections::BTreeMap, time::Duration};

use commonware_runtime::AbortOnDrop;
use septet_crypto::{BankId, MAX_FAULTY_BANKS};
use septet_ledger::{
    Height,
    view::{AnswerError, BlockChunk, GetBlocks},
};
use septet_link::Environment;
use septet_messages::validator::VotingMode;
use septet_store::{ImportError, StoreError};

use super::chunks::fetch_chunk;
use crate::{Services, timers::get_elapsed_time};

/// Number of chunks of blocks that are downloaded ahead of the one being imported.
const PREFETCH_COUNT: usize = 5;
/// After a longer wait for a chunk, the link is the bottleneck, and overlapping downloads would only waste it.
const MAX_PREFETCH_WAIT: Duration = Duration::from_secs(1);

/// Dropping it cancels the download.
type ChunkDownload = AbortOnDrop<Option<(BankId, BlockChunk)>>;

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

pub(super) struct ChunkDownloads<'a, E> {
    context: &'a E,
    services: &'a Services<E>,
    hedge_delay: Duration,
    faulty_banks: Vec<BankId>,
    /// Until a chunk extends the store, a mismatch can be the fault of either side.
    mismatches: Vec<(BankId, ImportError)>,
    is_store_confirmed: bool,
    /// By first height.
    downloads: BTreeMap<Height, ChunkDownload>,
}

impl<'a, E: Environment> ChunkDownloads<'a, E> {
    /// Another peer is asked for a chunk after each `hedge_delay` without progress.
    pub fn new(context: &'a E, services: &'a Services<E>, hedge_delay: Duration) -> Self {
        Self {
            context,
            services,
            hedge_delay,
            faulty_banks: Vec::new(),
            mismatches: Vec::new(),
            is_store_confirmed: false,
            downloads: BTreeMap::new(),
        }
    }

    /// Returns an unverified answer to `query`, or `None` if no peer gives one, and prefetches the chunks after it.
    pub async fn take_chunk(&mut self, query: GetBlocks) -> anyhow::Result<Option<(BankId, BlockChunk)>> {
        let (next_height, start_time) = (query.first_height, self.context.current());
        loop {
            let prefetch = self.downloads.extract_if(..=next_height, |_, _| true).last();
            let (first_height, download) =
                prefetch.unwrap_or_else(|| (next_height, self.start_download(next_height, 0)));
            let Some((bank, mut chunk)) = download.join().await? else { return Ok(None) };
            let (block_count, imported_count) = (chunk.blocks.len() as u64, next_height - first_height);
            if imported_count == 0 || imported_count < block_count {
                chunk.blocks.drain(..imported_count as usize);
                let is_link_slow = get_elapsed_time(self.context, start_time) > MAX_PREFETCH_WAIT;
                self.prefetch_chunks(first_height, block_count, is_link_slow);
                return Ok(Some((bank, chunk)));
            }
        }
    }

    /// Handles the `result` of importing a chunk of `bank` above `height`, which is `Ok(true)` if it has added blocks.
    ///
    /// Halts this bank if the chunks of three banks do not extend its store, and none has.
    pub async fn record_import(
        &mut self,
        bank: BankId,
        height: Height,
        result: Result<bool, ImportError>,
    ) -> anyhow::Result<()> {
        match result {
            Ok(has_blocks) => self.is_store_confirmed |= has_blocks,
            Err(ImportError::Store(error @ StoreError::ShardUnavailable { .. })) => {
                tracing::warn!(%error, "cannot import blocks yet");
                self.cancel_all();
                self.context.sleep(super::SHARD_RETRY_DELAY).await;
            }
            Err(ImportError::Store(error)) => return Err(error.into()),
            Err(error @ ImportError::InvalidChunk(AnswerError::NotCommitted(_))) if height > Height::ZERO => {
                self.ignore_bank(bank);
                self.mismatches.push((bank, error));
            }
            // Until it votes, this validator may lack the restart to which the signatures are bound.
            Err(ImportError::InvalidChunk(AnswerError::Certificate(_)))
                if self.services.progress.read().mode != VotingMode::Voting =>
            {
                self.ignore_bank(bank);
            }
            Err(error) => self.exclude_bank(bank, &error),
        }
        if self.is_store_confirmed {
            std::mem::take(&mut self.mismatches).into_iter().for_each(|(bank, error)| self.exclude_bank(bank, &error));
        } else if self.mismatches.len() > MAX_FAULTY_BANKS {
            let reason =
                format!("the certified blocks of three banks do not extend the executed ledger at height {height}");
            self.services.faults.halt_bank(reason);
            return std::future::pending().await;
        }
        Ok(())
    }

    /// Reports `bank`, whose chunk is false, and ignores its later answers.
    fn exclude_bank(&mut self, bank: BankId, error: &ImportError) {
        self.services.faults.report_misbehavior(bank, &format!("its state transfer chunk is invalid: {error}"));
        self.ignore_bank(bank);
    }

    /// Ignores the later answers of `bank`.
    fn ignore_bank(&mut self, bank: BankId) {
        self.faulty_banks.push(bank);
        self.cancel_all();
    }

    pub fn cancel_all(&mut self) {
        self.downloads.clear();
    }

    /// Keeps or starts the downloads that [`plan_prefetches`] selects, and cancels the others.
    ///
    /// If `is_link_slow` is true, the only new download is the one that exactly follows the chunk.
    fn prefetch_chunks(&mut self, first_height: Height, block_count: u64, is_link_slow: bool) {
        let certified_height = self.services.progress.read().get_highest_certified_height();
        let mut started = std::mem::take(&mut self.downloads);
        let mut heights = plan_prefetches(&started, first_height, block_count);
        if is_link_slow && !heights.is_empty() {
            heights.truncate(heights.iter().take_while(|height| started.contains_key(height)).count());
            heights.extend(heights.is_empty().then_some(first_height + block_count));
        }
        // After the last chunk, a download would only repeat its end.
        let has_missing_blocks = first_height + block_count <= certified_height;
        heights.retain(|&height| has_missing_blocks && height <= certified_height);
        let take_download = |(height, queue_index)| {
            (height, started.remove(&height).unwrap_or_else(|| self.start_download(height, queue_index)))
        };
        self.downloads = heights.into_iter().zip(0..).map(take_download).collect();
    }

    /// The download shares the link with `queue_index` earlier ones, so it is hedged that much later.
    fn start_download(&self, first_height: Height, queue_index: u32) -> ChunkDownload {
        let (services, faulty_banks) = (self.services.clone(), self.faulty_banks.clone());
        let (query, hedge_delay) = (GetBlocks { first_height }, self.hedge_delay * (queue_index + 1));
        let download =
            move |context: E| async move { fetch_chunk(&context, &services, query, hedge_delay, &faulty_banks).await };
        self.context.child("download").spawn(download).abort_on_drop()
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
