//! The self-shrinking Grain LFSR from which the Poseidon specification derives its constants.

use crate::Scalar;
use ff::PrimeField;

const REGISTER_BITS: u32 = 80;

/// The register, with its oldest bit at index 0.
pub(super) struct Grain(u128);

impl Grain {
    pub(super) fn new(width: usize, full_round_count: usize, partial_round_count: usize) -> Self {
        // (value, bit count): a prime field, the S-box x^alpha, the field size, the instance, and padding.
        let fields = [
            (1, 2),
            (0, 4),
            (Scalar::NUM_BITS as usize, 12),
            (width, 12),
            (full_round_count, 10),
            (partial_round_count, 10),
            ((1 << 30) - 1, 30),
        ];
        let seed = fields.iter().fold(0u128, |seed, &(value, bit_count)| seed << bit_count | value as u128);
        let mut grain = Self(seed.reverse_bits() >> (u128::BITS - REGISTER_BITS));
        for _ in 0..2 * REGISTER_BITS {
            grain.shift_register();
        }
        grain
    }

    /// Samples a round constant: integers that are not below the modulus are discarded.
    pub(super) fn sample_with_rejection(&mut self) -> Scalar {
        loop {
            if let Some(scalar) = Scalar::from_bytes_be(&self.sample_integer()).into() {
                return scalar;
            }
        }
    }

    /// Samples a matrix parameter: the integer is reduced.
    pub(super) fn sample_with_reduction(&mut self) -> Scalar {
        Scalar::from_be_bytes_mod_order(&self.sample_integer())
    }

    /// Returns 255 bits as a big-endian integer.
    fn sample_integer(&mut self) -> [u8; 32] {
        let mut bytes = [0; 32];
        for bit_index in 1..256 {
            bytes[bit_index / 8] |= self.sample_bit() << (7 - bit_index % 8);
        }
        bytes
    }

    fn sample_bit(&mut self) -> u8 {
        loop {
            if let (1, bit) = (self.shift_register(), self.shift_register()) {
                return bit;
            }
        }
    }

    fn shift_register(&mut self) -> u8 {
        let bit = [0, 13, 23, 38, 51, 62].iter().fold(0, |sum, tap| sum ^ (self.0 as u64) >> tap) & 1;
        self.0 = self.0 >> 1 | u128::from(bit) << (REGISTER_BITS - 1);
        bit as u8
    }
}
