//! State transfer: a bank that is far behind installs a certified snapshot, then executes the blocks that follow it.
//!
//! The store verifies every answer of a peer against five banks' signatures.

mod archived;
mod backfill;
mod block_times;
mod chunks;
mod downloads;
mod gap_parts;
mod index_repair;
mod install;
mod parts;
mod peer_history;
mod snapshots;
mod sources;

use std::{convert::Infallible, time::Duration};

use futures::{Stream, StreamExt as _};
use septet_crypto::BankId;
use septet_ledger::{
    Height,
    view::{GetSnapshotStatus, SnapshotStatus, TypedQuery},
};
use septet_link::Environment;
use septet_messages::validator::{Request, Response};
use septet_store::{Reader, Store};

use self::downloads::ChunkDownloads;
pub(super) use self::{
    index_repair::open_store,
    install::{install_base, resume_install},
    parts::{fetch_equal_parts, fetch_part},
    peer_history::answer_from_peers,
    snapshots::certify_snapshots,
};
use super::{Services, background::run_in_background, certifier::Certifier, ordering::FinalizedChain};

const HEDGE_DELAY: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The wait after no copy of a shard of the key index has answered.
const SHARD_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Transfer stops this many blocks below the highest certified checkpoint if the next block is at hand.
const HANDOVER_LAG: u64 = 32;
/// Transfer ends after this many consecutive chunks without blocks. A peer serves a block one sync after its certificate,
/// but a power loss can remove that certificate, and a new one may need this bank's signature.
const MAX_EMPTY_CHUNK_COUNT: u32 = 3;
/// The peers are asked for a snapshot again after this many chunks.
const CHUNKS_PER_SNAPSHOT_SEARCH: u64 = 32;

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
        let mut downloads = ChunkDownloads::new(self.context, self.services, HEDGE_DELAY);
        let mut empty_chunk_count = 0;
        for chunk_index in 0.. {
            if chunk_index % CHUNKS_PER_SNAPSHOT_SEARCH == 0 {
                let height = store.get_checkpoint().height;
                store = install::install_snapshots(self.context, self.services, store).await?;
                if store.get_checkpoint().height != height {
                    downloads.cancel_all();
                    self.certifier.publish_store_state(&store);
                }
            }
            let Some((bank, chunk)) = downloads.take_chunk(store.get_transfer_query()).await? else { break };
            let has_blocks = !chunk.blocks.is_empty();
            let result;
            let previous_height = store.get_checkpoint().height;
            (result, store) = run_in_background(self.context, move || (store.import_chunk(chunk), store)).await;
            let (height, is_imported) = (store.get_checkpoint().height, result.is_ok());
            // An unavailable shard can end an import after some of its blocks.
            if is_imported || height != previous_height {
                self.certifier.publish_store_state(&store);
                empty_chunk_count = if has_blocks { 0 } else { empty_chunk_count + 1 };
            }
            downloads.record_import(bank, height, result.map(|_| has_blocks)).await?;
            if is_imported && self.can_resume_execution(height) {
                break;
            } else if empty_chunk_count == MAX_EMPTY_CHUNK_COUNT {
                tracing::warn!(%height, "no peer serves the certified blocks above this height; executing them instead");
                break;
            } else if empty_chunk_count > 0 {
                self.context.sleep(RETRY_DELAY).await;
            }
        }
        tracing::info!(height = %store.get_checkpoint().height, "ending state transfer");
        Ok(store)
    }

    fn can_resume_execution(&self, executed_height: Height) -> bool {
        let lag = self.services.progress.read().get_highest_certified_height().count_blocks_above(executed_height);
        lag == 0 || (lag <= HANDOVER_LAG && self.chain.has_block(executed_height + 1))
    }
}
