//! The selection of one row, split so that any two shares are independent of it.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{Rng as _, SeedableRng as _};
use rand_chacha::ChaCha20Rng;
use septet_crypto::MAX_FAULTY_BANKS;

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
    fn to_bits(&self, row_count: usize) -> Vec<u8> {
        let mut bits = vec![0; row_count.div_ceil(8)];
        match self {
            Self::Bits(source) => bits.iter_mut().zip(source).for_each(|(byte, source)| *byte = *source),
            Self::Seed(seed) => ChaCha20Rng::from_seed(*seed).fill_bytes(&mut bits),
        }
        bits
    }

    /// Returns the indexes of the selected rows among `row_count`, in ascending order.
    pub fn list_rows(&self, row_count: usize) -> Vec<u64> {
        let (mut indexes, mut count) = (vec![0; row_count], 0);
        let bits = self.to_bits(row_count);
        // The bits are random, so a branch on each would be mispredicted half of the time.
        for index in 0..row_count {
            indexes[count] = index as u64;
            count += usize::from(bits[index / 8] >> (index % 8) & 1);
        }
        indexes.truncate(count);
        indexes
    }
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
pub(super) fn xor_bytes(target: &mut [u8], source: &[u8]) {
    target.iter_mut().zip(source).for_each(|(byte, source)| *byte ^= source);
}

/// Results are sent without their trailing zeros.
pub(super) fn trim_zeros(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).map_or(0, |index| index + 1));
    bytes
}

/// Size of four sibling nodes, in the note tree and in a table's hash tree.
pub(super) const GROUP_BYTES: usize = 4 * 32;

/// Computes the XOR of the paths of the leaves at the ascending `indexes`, with one group of siblings for each height
/// that `output` holds. `xor_group(target, height, parent_index)` applies one group.
///
/// A group that an even number of those paths contain cancels out, so each group is read at most once.
pub(super) fn xor_paths(mut indexes: Vec<u64>, output: &mut [u8], xor_group: impl Fn(&mut [u8], usize, u64)) {
    for (height, target) in output.chunks_exact_mut(GROUP_BYTES).enumerate() {
        let siblings = indexes.chunk_by(|index, next| index / 4 == next / 4);
        indexes = siblings.filter(|siblings| siblings.len() % 2 == 1).map(|siblings| siblings[0] / 4).collect();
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
