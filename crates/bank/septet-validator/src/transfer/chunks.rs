//! Downloads one chunk of blocks from the peer that first supplies a useful one.

use std::time::Duration;

use parking_lot::Mutex;
use septet_crypto::{BankId, MAX_FAULTY_BANKS};
use septet_ledger::view::{BlockChunk, GetBlocks, MAX_QUERY_ITEMS, RESULT_SIZE_TARGET, TypedQuery as _};
use septet_link::Environment;
use septet_messages::validator::{Request, Response};

use super::{HANDOVER_LAG, RETRY_DELAY};
use crate::{Services, peers::Search};

/// Returns an unverified chunk from a peer outside `faulty_banks`, or `None` after a delay if there is none.
pub(super) async fn fetch_chunk<E: Environment>(
    context: &E,
    services: &Services<E>,
    query: GetBlocks,
    hedge_delay: Duration,
    faulty_banks: &[BankId],
) -> Option<(BankId, BlockChunk)> {
    let height = services.progress.read().get_highest_certified_height();
    let selection = Mutex::new(ChunkSelection::new((height + 1).count_blocks_above(query.first_height)));
    let accept_response = |bank, response| match response {
        Response::Query(Ok(result)) => {
            selection.lock().add_chunk(bank, GetBlocks::extract_output(result).ok()?).then_some(())
        }
        _ => None,
    };
    let request = Request::Query(Box::new(query.into()));
    let search = Search { hedge_delay, retry_tick_count: None, excluded_banks: faulty_banks };
    services.peers.find_response(context, request, search, accept_response).await;
    let chunk = selection.into_inner().longest;
    if chunk.is_none() {
        context.sleep(RETRY_DELAY).await;
    }
    chunk
}

/// The longest of the answers to one query.
///
/// A short chunk is valid and arrives first, so accepting any would let faulty peers displace every full one.
struct ChunkSelection {
    /// The number of blocks up to the highest known certificate.
    missing_block_count: u64,
    nonempty_count: usize,
    longest: Option<(BankId, BlockChunk)>,
}

impl ChunkSelection {
    fn new(missing_block_count: u64) -> Self {
        Self { missing_block_count, nonempty_count: 0, longest: None }
    }

    /// Returns whether the search can end: `chunk` is as long as can be expected, or an honest peer has sent blocks.
    fn add_chunk(&mut self, bank: BankId, chunk: BlockChunk) -> bool {
        let block_count = chunk.blocks.len();
        // A peer serves a block one sync after its certificate, so the last chunk can lack a few.
        let tolerance = HANDOVER_LAG.min(self.missing_block_count / 2);
        // The size target counts the frames of the sender's log, which are larger than the blocks.
        let is_full = block_count as u64 >= (self.missing_block_count - tolerance).min(MAX_QUERY_ITEMS as u64)
            || borsh::object_length(&chunk.blocks).is_ok_and(|size| size >= RESULT_SIZE_TARGET / 2);
        self.nonempty_count += usize::from(block_count > 0);
        if self.longest.as_ref().is_none_or(|(_, longest)| longest.blocks.len() < block_count) {
            self.longest = Some((bank, chunk));
        }
        is_full || self.nonempty_count > MAX_FAULTY_BANKS
    }
}

#[cfg(test)]
mod tests {
    use septet_ledger::execution::{Block, Executor};

    use super::*;

    /// Returns the number of answers that end the search, and the length of the selected chunk.
    fn select_chunk(missing_block_count: u64, block_size: usize, block_counts: &[usize]) -> (Option<usize>, usize) {
        let executor = Executor::new(septet_fixtures::create_genesis(None), Default::default());
        let mut selection = ChunkSelection::new(missing_block_count);
        let last_index = BankId::ALL.into_iter().zip(block_counts).position(|(bank, &block_count)| {
            let chunk = BlockChunk {
                certified_checkpoint: septet_fixtures::certify_checkpoint(executor.get_state().checkpoint),
                blocks: vec![Block { consensus_data: vec![0; block_size], ..Block::default() }; block_count],
                path: Vec::new(),
            };
            selection.add_chunk(bank, chunk)
        });
        (last_index.map(|index| index + 1), selection.longest.unwrap().1.blocks.len())
    }

    #[test]
    fn lets_no_short_chunk_displace_an_honest_one() {
        assert_eq!(select_chunk(1_000, 1 << 20, &[0, 0, 0, 4]), (Some(4), 4));
        assert_eq!(select_chunk(1_000, 32, &[1, 0, 1, 900]), (Some(4), 900));
        assert_eq!(select_chunk(1_000, 32, &[900, 1]), (None, 900));
    }

    #[test]
    fn accepts_the_first_chunk_that_is_full_or_reaches_the_certificate() {
        assert_eq!(select_chunk(1_000, 1 << 20, &[4, 5]), (Some(1), 4));
        assert_eq!(select_chunk(3, 32, &[3, 5]), (Some(1), 3));
        assert_eq!(select_chunk(1_000, 32, &[990, 1_000]), (Some(1), 990));
        assert_eq!(select_chunk(0, 32, &[0, 5]), (Some(1), 0));
    }
}
