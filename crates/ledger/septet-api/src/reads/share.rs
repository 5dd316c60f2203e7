//! The selection of one row, split so that any two shares are independent of it.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha20Rng;
use septet_crypto::MAX_FAULTY_BANKS;
use std::slice::ChunksExactMut;

/// Number of shares of a selection, and of banks that a read needs.
pub const SHARE_COUNT: usize = MAX_FAULTY_BANKS + 1;

/// One bit for each row, least significant first.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Share {
    /// The bits themselves. Missing bits are zero.
    Bits(Vec<u8>),
    /// The ChaCha20 keystream of this key, with a zero nonce.
    Seed([u8; 32]),
}

impl Share {
    pub(super) fn to_bits(&self, row_count: usize) -> Vec<u8> {
        let mut bits = vec![0; row_count.div_ceil(8)];
        match self {
            Self::Bits(source) => bits.iter_mut().zip(source).for_each(|(byte, source)| *byte = *source),
            Self::Seed(seed) => ChaCha20Rng::from_seed(*seed).fill_bytes(&mut bits),
        }
        bits
    }

    /// Returns the indexes of the selected rows among `row_count`, in ascending order.
    pub fn list_rows(&self, row_count: usize) -> Vec<u64> {
        list_set_bits(&self.to_bits(row_count), row_count)
    }
}

/// Returns the ascending indexes of the ones among the first `bit_count` of `bits`.
pub(super) fn list_set_bits(bits: &[u8], bit_count: usize) -> Vec<u64> {
    let mut indexes = Vec::with_capacity(bit_count);
    for (word_index, bytes) in (0..).zip(bits[..bit_count.div_ceil(8)].chunks(8)) {
        let mut word = bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
        while word != 0 {
            indexes.push(64 * word_index + u64::from(word.trailing_zeros()));
            word &= word - 1;
        }
    }
    indexes.truncate(indexes.partition_point(|&index| index < bit_count as u64));
    indexes
}

/// Returns fresh shares whose XOR selects `row_index`. A table of one row has nothing to hide, so one bank sends it.
pub fn split_selection(row_index: usize, row_count: usize) -> [Share; SHARE_COUNT] {
    if row_count == 1 {
        return [Share::Bits(vec![1]), Share::Bits(Vec::new()), Share::Bits(Vec::new())];
    }
    let [second, third] = [(); 2].map(|()| Share::Seed(rand::random()));
    let mut bits = second.to_bits(row_count);
    xor_bytes(&mut bits, &third.to_bits(row_count));
    bits[row_index / 8] ^= 1 << (row_index % 8);
    [Share::Bits(bits), second, third]
}

/// Returns the XOR of the banks' `results`, without trailing zeros.
pub fn combine_results(results: [&[u8]; SHARE_COUNT]) -> Vec<u8> {
    let mut combined = vec![0; results.iter().map(|result| result.len()).fold(0, usize::max)];
    results.iter().for_each(|result| xor_bytes(&mut combined, result));
    trim_zeros(combined)
}

/// Applies `source` to the start of `target`.
#[inline(always)]
pub(super) fn xor_bytes(target: &mut [u8], source: &[u8]) {
    let size = target.len().min(source.len());
    for index in 0..size {
        target[index] ^= source[index];
    }
}

/// Results are sent without their trailing zeros.
pub(super) fn trim_zeros(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1));
    bytes
}

/// Size of four sibling nodes of the note tree.
pub(super) const GROUP_BYTES: usize = 4 * 32;

/// Returns the parents that have an odd number of children among the ascending `indexes`.
pub(super) fn list_odd_parents<const ARITY: u64>(indexes: &[u64]) -> Vec<u64> {
    // A stack, whose first element no parent equals. A second child removes its parent again, without a branch.
    let (mut parents, mut top) = (vec![u64::MAX; indexes.len() + 1], 0);
    for parent in indexes.iter().map(|index| index / ARITY) {
        let is_repeated = parents[top] == parent;
        parents[top + 1] = parent;
        top = top + 1 - 2 * usize::from(is_repeated);
    }
    parents[1..=top].to_vec()
}

/// Computes the XOR of the paths of the leaves at the ascending `indexes`, with one group of siblings for each of
/// `targets`. `xor_group(target, height, parent_index)` applies one group.
///
/// A group that an even number of those paths contain cancels out, so each group is read at most once.
pub(super) fn xor_paths<const ARITY: u64>(
    mut indexes: Vec<u64>,
    targets: ChunksExactMut<u8>,
    mut xor_group: impl FnMut(&mut [u8], usize, u64),
) {
    for (height, target) in targets.enumerate() {
        indexes = list_odd_parents::<ARITY>(&indexes);
        indexes.iter().for_each(|&parent_index| xor_group(target, height, parent_index));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// RFC 8439, appendix A.1, test vector 1.
    #[test]
    fn expands_a_seed_with_chacha20() {
        assert_eq!(Share::Seed([0; 32]).to_bits(48), [0x76, 0xb8, 0xe0, 0xad, 0xa0, 0xf1]);
    }

    #[test]
    fn hides_the_row_from_any_two_shares() {
        const TRIAL_COUNT: usize = 2_000;
        let mut odd_counts = [0; SHARE_COUNT];
        for _ in 0..TRIAL_COUNT {
            let bits = split_selection(9, 20).map(|share| share.list_rows(20).contains(&9));
            assert!(bits[0] ^ bits[1] ^ bits[2]);
            (0..SHARE_COUNT).for_each(|index| odd_counts[index] += usize::from(bits[index] ^ bits[(index + 1) % 3]));
        }
        // The bounds are nine standard deviations from the mean.
        assert!(odd_counts.iter().all(|count| (800..1_200).contains(count)), "{odd_counts:?}");
    }
}
