//! The blocks above the store's height: a final prefix, followed by a guess that can be replaced.

use std::{collections::VecDeque, sync::Arc, time::SystemTime};

use septet_crypto::Digest;
use septet_ledger::{CertifiedCheckpoint, Height};
use septet_store::{PreparedBlock, StoreError};

use super::fetcher::OperationFetch;
use crate::ordering::HashedBlock;

/// Over a second of blocks at the highest block rate.
pub const MAX_PENDING_BLOCKS: u64 = 128;
/// No block is added once the pending ones have bodies of this size.
const MAX_PENDING_BYTES: u64 = 192 << 20;

pub enum BlockState {
    Fetching(OperationFetch),
    Preparing,
    Prepared(Arc<PreparedBlock>),
    /// The error is fatal only if the block becomes final.
    Failed(StoreError),
}

pub struct PendingBlock {
    pub block: Arc<HashedBlock>,
    pub state: BlockState,
    /// When execution learned of the block.
    pub arrival_time: SystemTime,
    pub certificate: Option<Arc<CertifiedCheckpoint>>,
}

impl PendingBlock {
    pub fn get_prepared(&self) -> Option<&Arc<PreparedBlock>> {
        if let BlockState::Prepared(prepared) = &self.state { Some(prepared) } else { None }
    }

    fn get_bodies_size(&self) -> u64 {
        self.block.batches.iter().map(|batch| u64::from(batch.bodies_size)).sum()
    }
}

/// Consecutive blocks, each the child of the one before. The prepared ones come first.
pub struct PendingChain {
    blocks: VecDeque<PendingBlock>,
    bodies_size: u64,
    committed_height: Height,
    /// The blocks up to this height are prepared and final.
    final_height: Height,
    /// Digest of the block at `final_height`.
    final_digest: Digest,
}

impl PendingChain {
    pub fn new(committed_height: Height, committed_digest: Digest) -> Self {
        Self {
            blocks: VecDeque::new(),
            bodies_size: 0,
            committed_height,
            final_height: committed_height,
            final_digest: committed_digest,
        }
    }

    pub fn get_committed_height(&self) -> Height {
        self.committed_height
    }

    /// Returns the height and the digest of the last block that is both prepared and final.
    pub fn get_last_final(&self) -> (Height, Digest) {
        (self.final_height, self.final_digest)
    }

    pub fn get_block(&mut self, height: Height) -> Option<&mut PendingBlock> {
        let index = height.0.checked_sub(self.committed_height.0 + 1)?;
        self.blocks.get_mut(usize::try_from(index).ok()?)
    }

    /// Returns the first block that is not prepared.
    pub fn get_next_block(&mut self) -> Option<&mut PendingBlock> {
        self.blocks.iter_mut().find(|pending| pending.get_prepared().is_none())
    }

    /// Returns whether the last prepared block ends the committee's epoch.
    pub fn has_last_block_of_epoch(&self) -> bool {
        let last_prepared = self.blocks.iter().map_while(PendingBlock::get_prepared).last();
        last_prepared.is_some_and(|prepared| prepared.get_state().is_epoch_ended())
    }

    pub fn list_final_blocks(&self) -> impl Iterator<Item = &PendingBlock> {
        self.blocks.range(..(self.final_height - self.committed_height) as usize)
    }

    /// Follows `chain`, which extends the last final block, as far as the limits allow. It replaces conflicting blocks.
    pub fn follow_chain(
        &mut self,
        chain: Vec<Arc<HashedBlock>>,
        mut create_block: impl FnMut(Arc<HashedBlock>) -> PendingBlock,
    ) {
        for block in chain {
            let index = (block.height - self.committed_height - 1) as usize;
            if self.blocks.get(index).is_some_and(|pending| pending.block.digest == block.digest) {
                continue;
            }
            for discarded in self.blocks.drain(index..) {
                self.bodies_size -= discarded.get_bodies_size();
                metrics::counter!("septet_execution_discarded_blocks_total").increment(1);
            }
            if self.blocks.len() as u64 >= MAX_PENDING_BLOCKS || self.bodies_size >= MAX_PENDING_BYTES {
                return;
            }
            let pending = create_block(block);
            self.bodies_size += pending.get_bodies_size();
            self.blocks.push_back(pending);
        }
    }

    /// Marks the next block as final and returns it, if it is prepared and `is_final` holds for it.
    pub fn finalize_next_block(
        &mut self,
        is_final: impl FnOnce(&HashedBlock) -> bool,
    ) -> Option<(Arc<HashedBlock>, Arc<PreparedBlock>)> {
        let pending = self.get_block(self.final_height + 1).filter(|pending| is_final(&pending.block))?;
        let prepared = pending.get_prepared()?.clone();
        let block = pending.block.clone();
        self.final_height = block.height;
        self.final_digest = block.digest;
        Some((block, prepared))
    }

    /// Removes the final blocks up to `committed_height`, and returns their highest certificate.
    pub fn remove_committed(&mut self, committed_height: Height) -> Option<Arc<CertifiedCheckpoint>> {
        let mut certificate = None;
        for pending in self.blocks.drain(..(committed_height - self.committed_height) as usize) {
            self.bodies_size -= pending.get_bodies_size();
            certificate = pending.certificate.or(certificate);
        }
        self.committed_height = committed_height;
        certificate
    }
}
