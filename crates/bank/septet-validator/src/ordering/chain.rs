//! The recent blocks, and which of them are finalized.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
};

use septet_crypto::Digest;
use septet_ledger::{
    Height,
    batch::{BATCH_LIFETIME_MS, BatchHeader},
};

use super::block::{HashedBlock, MAX_BATCH_LEAD_MS};

/// Two blocks that are further apart than this cannot both list one batch.
const DUPLICATE_WINDOW_MS: u64 = BATCH_LIFETIME_MS + MAX_BATCH_LEAD_MS;
/// The margin lets a joining validator fetch its window while its peers prune.
const RETENTION_MS: u64 = DUPLICATE_WINDOW_MS + 15_000;
/// Retention starts this far below the certified height, so that the first block after an outage prunes nothing recent.
const RETENTION_BLOCK_COUNT: u64 = 32;

/// The chain that ends at the parent of a new block.
pub struct Ancestry {
    pub parent: Arc<HashedBlock>,
    /// The batch digests and nonces of the unfinalized ancestors.
    pub unfinalized_content: HashSet<Digest>,
    /// Height of the highest finalized ancestor.
    finalized_height: Height,
}

/// Two different blocks were finalized at `height`.
#[derive(Debug)]
pub struct ForkError {
    pub height: Height,
}

#[derive(Default)]
pub struct Chain {
    /// Height of the block that this committee's blocks extend, or of a later restart root. Nothing below it is needed.
    root_height: Height,
    blocks: BTreeMap<Digest, Arc<HashedBlock>>,
    /// May have gaps below `contiguous_height`.
    finalized: BTreeMap<Height, Arc<HashedBlock>>,
    /// The lowest height from which `finalized` has no gap.
    contiguous_height: Height,
    lowest_retained_height: Height,
    batch_heights: HashMap<Digest, Height>,
    /// The digest of the last finalization whose block was missing.
    missing_tip: Option<Digest>,
}

impl Chain {
    pub fn new(root_height: Height) -> Self {
        Self { root_height, lowest_retained_height: root_height, ..Self::default() }
    }

    pub fn get_block(&self, digest: &Digest) -> Option<&Arc<HashedBlock>> {
        self.blocks.get(digest)
    }

    /// Returns the finalized block at `height`, unless that is the root.
    pub fn get_executable_block(&self, height: Height) -> Option<&Arc<HashedBlock>> {
        self.finalized.get(&height).filter(|_| height > self.root_height)
    }

    pub fn get_finalized_tip(&self) -> Option<&Arc<HashedBlock>> {
        self.finalized.values().next_back()
    }

    pub fn get_finalized_height(&self) -> Height {
        self.finalized.last_key_value().map_or(Height::ZERO, |(&height, _)| height)
    }

    pub fn get_finalized_time_ms(&self) -> u64 {
        self.finalized.last_key_value().map_or(0, |(_, block)| block.time_ms)
    }

    pub fn is_batch_finalized(&self, digest: &Digest) -> bool {
        self.batch_heights.contains_key(digest)
    }

    /// Returns whether `block` is new.
    pub fn insert_block(&mut self, block: Arc<HashedBlock>) -> bool {
        self.blocks.insert(block.digest, block).is_none()
    }

    /// Marks the block `digest` and its known ancestors as finalized, and returns those that were not yet marked.
    pub fn finalize_block(&mut self, digest: Digest) -> Result<Vec<Arc<HashedBlock>>, ForkError> {
        let mut next_block = self.blocks.get(&digest).cloned();
        if next_block.is_none() {
            self.missing_tip = Some(digest);
        } else if self.missing_tip == Some(digest) {
            self.missing_tip = None;
        }
        let mut new_blocks = Vec::new();
        while let Some(block) = next_block {
            match self.finalized.get(&block.height) {
                Some(known) if known.digest == block.digest => break,
                Some(_) => return Err(ForkError { height: block.height }),
                None => {}
            }
            if self.finalized.is_empty() || block.height > self.get_finalized_height() + 1 {
                self.contiguous_height = block.height;
            }
            self.batch_heights.extend(block.batch_digests.iter().map(|&digest| (digest, block.height)));
            self.finalized.insert(block.height, block.clone());
            next_block = self.blocks.get(&block.parent).cloned();
            new_blocks.push(block);
        }
        if let Some(root) = new_blocks.last().filter(|block| block.is_restart_root()) {
            self.root_height = root.height;
            self.remove_blocks_below(root.height);
        }
        while self.contiguous_height > Height::ZERO && self.finalized.contains_key(&(self.contiguous_height - 1)) {
            self.contiguous_height = self.contiguous_height - 1;
        }
        Ok(new_blocks)
    }

    /// Forgets the last finalization whose block was missing, because a newer one supersedes it.
    pub fn clear_missing_tip(&mut self) {
        self.missing_tip = None;
    }

    /// Returns the highest missing finalized block that execution or the duplicate check needs, and the number of
    /// blocks that are missing from there down.
    pub fn find_missing_blocks(&self, executed_height: Height) -> Option<(Digest, u64)> {
        if let Some(digest) = self.missing_tip {
            return Some((digest, 1));
        }
        let oldest = self.finalized.get(&self.contiguous_height)?;
        let is_in_window = oldest.time_ms + DUPLICATE_WINDOW_MS >= self.get_finalized_time_ms();
        let is_needed =
            oldest.height > self.lowest_retained_height && (is_in_window || oldest.height > executed_height + 1);
        let gap_start =
            self.finalized.range(..oldest.height).next_back().map_or(self.root_height, |(&height, _)| height + 1);
        is_needed.then_some((oldest.parent, oldest.height - gap_start))
    }

    /// Returns the chain that ends at `parent_digest`, or the digest of its highest missing block.
    pub fn get_ancestry(&self, parent_digest: Digest) -> Result<Ancestry, Digest> {
        let parent = self.blocks.get(&parent_digest).ok_or(parent_digest)?;
        let (mut block, mut unfinalized_content) = (parent, HashSet::new());
        while self.finalized.get(&block.height).is_none_or(|finalized| finalized.digest != block.digest) {
            unfinalized_content.extend(block.batch_digests.iter().chain(&block.nonces));
            block = self.blocks.get(&block.parent).ok_or(block.parent)?;
        }
        Ok(Ancestry { parent: parent.clone(), unfinalized_content, finalized_height: block.height })
    }

    /// Returns whether `ancestry` lists the batch, or `None` if an ancestor that could list it is missing.
    pub fn is_batch_ordered(&self, ancestry: &Ancestry, digest: Digest, header: &BatchHeader) -> Option<bool> {
        let is_finalized = self.batch_heights.get(&digest).is_some_and(|&height| height <= ancestry.finalized_height);
        if is_finalized || ancestry.unfinalized_content.contains(&digest) {
            return Some(true);
        }
        let oldest = self.finalized.get(&self.contiguous_height)?;
        let is_covered = oldest.height == self.root_height || oldest.time_ms + MAX_BATCH_LEAD_MS < header.created_at_ms;
        (is_covered && oldest.height <= ancestry.finalized_height).then_some(false)
    }

    /// Removes the blocks that neither the duplicate check nor a peer needs, and returns the lowest retained height.
    ///
    /// A validator that has not executed them reaches `certified_height` by state transfer.
    pub fn prune_blocks(&mut self, certified_height: Height) -> Height {
        let mut candidates = self.finalized.range(..=certified_height.saturating_sub(RETENTION_BLOCK_COUNT)).rev();
        let cutoff_ms = candidates.next().map_or(0, |(_, block)| block.time_ms.saturating_sub(RETENTION_MS));
        if let Some((&height, _)) = candidates.find(|(_, block)| block.time_ms < cutoff_ms) {
            self.remove_blocks_below(height);
        }
        self.lowest_retained_height
    }

    fn remove_blocks_below(&mut self, height: Height) {
        self.lowest_retained_height = height;
        self.contiguous_height = self.contiguous_height.max(height);
        self.blocks.retain(|_, block| block.height >= height);
        for (_, block) in self.finalized.extract_if(..height, |_, _| true) {
            block.batch_digests.iter().for_each(|digest| _ = self.batch_heights.remove(digest));
        }
    }
}

#[cfg(test)]
mod tests {
    use septet_crypto::BankId;
    use septet_ledger::batch::BatchKind;
    use septet_messages::validator::{Block, BlockFormat, Round};

    use super::*;

    fn create_header(created_at_ms: u64) -> BatchHeader {
        let (origin, kind, digest) = (BankId::ALL[0], BatchKind::Payments, Digest::default());
        BatchHeader {
            origin,
            kind,
            created_at_ms,
            operation_count: 1,
            bodies_size: 1,
            bodies_digest: digest,
            proofs_digest: digest,
        }
    }

    /// Returns one block per second, each with a batch that was created at its time.
    fn create_blocks(count: u64) -> Vec<Arc<HashedBlock>> {
        let create_child = |parent: &mut Digest, height: Height| {
            let time_ms = 1_000 * height.0;
            let format = BlockFormat::V2 { round: Round::default(), suspensions: Vec::new(), is_last_of_term: false };
            let batches = vec![create_header(time_ms)];
            let block = Block { format, height, parent: *parent, time_ms, nonces: Vec::new(), batches };
            let block = HashedBlock::new(Arc::new(block));
            *parent = block.digest;
            Some(block)
        };
        (0..count).map(Height).scan(Digest::default(), create_child).collect()
    }

    fn finalize_blocks(chain: &mut Chain, blocks: &[Arc<HashedBlock>]) {
        blocks.iter().for_each(|block| assert!(chain.insert_block(block.clone())));
        assert_eq!(chain.finalize_block(blocks.last().unwrap().digest).unwrap().len(), blocks.len());
    }

    fn is_ordered(chain: &Chain, parent: &HashedBlock, created_at_ms: u64) -> Option<bool> {
        let header = create_header(created_at_ms);
        chain.is_batch_ordered(&chain.get_ancestry(parent.digest).unwrap(), header.compute_digest(), &header)
    }

    #[test]
    fn accepts_no_batch_that_a_missing_ancestor_could_list() {
        let (mut chain, blocks) = (Chain::default(), create_blocks(201));
        finalize_blocks(&mut chain, &blocks[..=10]);
        finalize_blocks(&mut chain, &blocks[190..]);
        assert_eq!(is_ordered(&chain, &blocks[200], 180_000), None);
        assert_eq!(chain.find_missing_blocks(Height(200)), Some((blocks[189].digest, 179)));

        finalize_blocks(&mut chain, &blocks[154..190]);
        assert_eq!(is_ordered(&chain, &blocks[200], 180_000), Some(true));
        assert_eq!(is_ordered(&chain, &blocks[200], 170_001), Some(false));
        assert_eq!(chain.find_missing_blocks(Height(200)), None);
        assert_eq!(chain.find_missing_blocks(Height(10)), Some((blocks[153].digest, 143)));
    }

    #[test]
    fn prunes_only_below_certified_height_and_window() {
        let (mut chain, blocks) = (Chain::default(), create_blocks(201));
        finalize_blocks(&mut chain, &blocks);
        assert_eq!(chain.prune_blocks(Height(50)), Height::ZERO);
        assert_eq!(chain.prune_blocks(Height(200)), Height(107));
        assert_eq!([chain.blocks.len(), chain.finalized.len(), chain.batch_heights.len()], [94; 3]);
        assert_eq!(is_ordered(&chain, &blocks[200], 170_001), Some(false));
        assert_eq!(chain.find_missing_blocks(Height::ZERO), None);
    }

    #[test]
    fn reports_fork() {
        let (mut chain, blocks) = (Chain::default(), create_blocks(3));
        finalize_blocks(&mut chain, &blocks);
        let sibling = HashedBlock::new(Arc::new(Block { time_ms: 2_001, ..Block::clone(&blocks[2]) }));
        chain.insert_block(sibling.clone());
        assert!(matches!(chain.finalize_block(sibling.digest), Err(ForkError { height: Height(2) })));
    }
}
