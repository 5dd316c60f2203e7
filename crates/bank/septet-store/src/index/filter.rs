//! A split-block Bloom filter for uniformly random keys. A probe reads one cache line.

use super::{Key, Partition};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;

/// Gives a false-positive rate of about 0.4%, and of 0.6% for nullifiers, whose keys all have the same lowest bit.
const BITS_PER_KEY: u64 = 12;

#[derive(Clone, Copy, Default, BorshSerialize)]
#[repr(align(64))]
struct FilterBlock([u64; 8]);

/// The high half of a key selects a block, so sorted keys fill the filter sequentially. The low half selects one
/// bit in each word of that block.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Filter {
    /// Number of leading bits that all keys share.
    prefix_bits: u32,
    #[borsh(deserialize_with = "deserialize_blocks")]
    blocks: Vec<FilterBlock>,
}

/// Allocates once, where Borsh would copy the growing vector many times. The frame's checksum covers the count.
fn deserialize_blocks(reader: &mut impl io::Read) -> io::Result<Vec<FilterBlock>> {
    let block_count = u32::deserialize_reader(reader)? as usize;
    let (mut blocks, mut bytes) = (Vec::with_capacity(block_count), [0; size_of::<FilterBlock>()]);
    for _ in 0..block_count {
        reader.read_exact(&mut bytes)?;
        blocks.push(FilterBlock(std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]))));
    }
    Ok(blocks)
}

impl Filter {
    pub fn new(partition: Partition, expected_key_count: u64) -> Self {
        let block_count = (expected_key_count * BITS_PER_KEY).div_ceil(512).max(1);
        Self { prefix_bits: partition.get_prefix_bits(), blocks: vec![FilterBlock::default(); block_count as usize] }
    }

    pub fn insert(&mut self, key: Key) {
        let block_index = self.get_block_index(key);
        for (word_index, word) in self.blocks[block_index].0.iter_mut().enumerate() {
            *word |= get_mask(key, word_index);
        }
    }

    pub fn may_contain(&self, key: Key) -> bool {
        let words = self.blocks[self.get_block_index(key)].0.iter().enumerate();
        words.fold(0, |missing_bits, (word_index, word)| missing_bits | (get_mask(key, word_index) & !word)) == 0
    }

    fn get_block_index(&self, key: Key) -> usize {
        ((((key << self.prefix_bits) >> 64) * self.blocks.len() as u128) >> 64) as usize
    }
}

fn get_mask(key: Key, word_index: usize) -> u64 {
    1 << ((key as u64 >> (6 * word_index)) % 64)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng};

    #[test]
    fn has_no_false_negative_and_few_false_positives() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let partition = Partition::for_key(6, 0);
        let keys: Vec<Key> = (0..200_000).map(|_| rng.random::<Key>() >> partition.get_prefix_bits()).collect();
        let (inserted, absent) = keys.split_at(100_000);
        let mut filter = Filter::new(partition, 100_000);
        inserted.iter().for_each(|&key| filter.insert(key));
        assert!(inserted.iter().all(|&key| filter.may_contain(key)));
        assert!(absent.iter().filter(|&&key| filter.may_contain(key)).count() < 500);
    }
}
