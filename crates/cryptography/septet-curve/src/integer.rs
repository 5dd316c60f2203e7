//! Multi-word integers, least significant word first, as exponents and scalars.

use std::array;

use ff::PrimeField;
use septet_simd::{Lanes, MAX_LANE_COUNT};
use zeroize::Zeroizing;

/// The largest bit length of a scalar of any curve.
pub const SCALAR_BITS: usize = 255;

/// One scalar per lane.
pub type LaneIntegers = Zeroizing<[[u64; 4]; MAX_LANE_COUNT]>;

/// Returns the canonical integer of a field element whose encoding is little-endian.
pub fn convert_scalar(scalar: &impl PrimeField<Repr = [u8; 32]>) -> [u64; 4] {
    let bytes = scalar.to_repr();
    array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]))
}

/// Converts up to one scalar per lane. The remaining lanes are zero.
pub fn convert_scalars<'a>(scalars: impl IntoIterator<Item = &'a impl PrimeField<Repr = [u8; 32]>>) -> LaneIntegers {
    let mut integers = LaneIntegers::default();
    for (integer, scalar) in integers.iter_mut().zip(scalars) {
        *integer = convert_scalar(scalar);
    }
    integers
}

/// Returns `bit_count` bits, at most 32, from `start` on. Bits beyond the last word are zero.
#[inline]
pub fn get_bits(words: &[u64], start: usize, bit_count: usize) -> u32 {
    let get_word = |index| u128::from(words.get(index).copied().unwrap_or(0u64));
    let pair = get_word(start / 64) | get_word(start / 64 + 1) << 64;
    (pair >> (start % 64) & ((1 << bit_count) - 1)) as u32
}

/// Returns the bit length of the largest integer, in variable time.
pub fn count_bits<'a>(integers: impl IntoIterator<Item = &'a [u64; 4]>) -> usize {
    let union =
        integers.into_iter().fold([0; 4], |union, integer| array::from_fn(|index| union[index] | integer[index]));
    union.iter().rposition(|&word| word != 0).map_or(0, |index| 64 * index + union[index].ilog2() as usize + 1)
}

/// Returns the number of signed digits of an integer of `bit_count` bits.
pub const fn get_digit_count(bit_count: usize, window_bits: usize) -> usize {
    bit_count / window_bits + 1
}

/// Returns one digit of Booth's recoding in radix `2^window_bits`, in constant time. Its magnitude is at most half of
/// the radix.
#[inline]
pub fn get_signed_digit(words: &[u64], index: usize, window_bits: usize) -> i32 {
    let start = index * window_bits;
    let carry = if index == 0 { 0 } else { get_bits(words, start - 1, 1) };
    let window = get_bits(words, start, window_bits);
    (window + carry) as i32 - (window >> (window_bits - 1) << window_bits) as i32
}

/// Returns `words / divisor`, rounded down.
pub const fn divide_words<const N: usize>(mut words: [u64; N], divisor: u64) -> [u64; N] {
    let (mut index, mut remainder) = (N, 0u128);
    while index > 0 {
        index -= 1;
        let dividend = remainder << 64 | words[index] as u128;
        words[index] = (dividend / divisor as u128) as u64;
        remainder = dividend % divisor as u128;
    }
    words
}

/// Raises `base` to a public `exponent` with a sliding window.
pub fn raise_to_power<F: Lanes>(base: &F, exponent: &[u64]) -> F {
    const WINDOW_BITS: usize = 5;
    let square = base.square();
    let mut odd_powers = [*base; 1 << (WINDOW_BITS - 1)];
    for index in 1..odd_powers.len() {
        odd_powers[index] = odd_powers[index - 1] * square;
    }

    let mut windows = Vec::with_capacity(64 * exponent.len() / WINDOW_BITS + 1);
    let mut position = 0;
    while position < 64 * exponent.len() {
        let window = get_bits(exponent, position, WINDOW_BITS) as usize;
        if window % 2 == 1 {
            windows.push((position, &odd_powers[window / 2]));
        }
        position += if window % 2 == 1 { WINDOW_BITS } else { 1 };
    }

    let Some((mut position, &(mut power))) = windows.pop() else { return F::one() };
    for (next_position, factor) in windows.into_iter().rev() {
        power = power.square_repeatedly(position - next_position) * *factor;
        position = next_position;
    }
    power.square_repeatedly(position)
}
