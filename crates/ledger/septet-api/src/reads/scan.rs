//! Applies many shares to a table in one pass over its rows.
//!
//! It is the method of Arlazarov, Dinic, Kronrod and Faradzev (1970): the 16 sums of each four rows are computed once,
//! so a share costs one XOR for four rows. Rows are cut into stripes, whose sums fit the processor's first cache.

use super::share::xor_bytes;
use septet_simd::{Backend, BackendKind, dispatch, fuse};
use std::{hint::black_box, ops::BitXor as _};

/// Number of rows in one call of [`Scan::add_rows`].
pub(super) const BLOCK_SIZE: usize = u32::BITS as usize;
const STRIPE_BYTES: usize = 256;
const CACHE_LINE_BYTES: usize = 64;
const GROUP_SIZE: usize = 4;
const SUBSET_COUNT: usize = 1 << GROUP_SIZE;

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Stripe([u8; STRIPE_BYTES]);

impl Stripe {
    const ZERO: Self = Self([0; STRIPE_BYTES]);

    #[inline(always)]
    fn compute_sum(mut self, other: &Self) -> Self {
        xor_bytes(&mut self.0, &other.0);
        self
    }
}

/// The sums of the rows that each share has selected so far.
pub(super) struct Scan {
    /// For each stripe, the sum of each share.
    sums: Vec<Vec<Stripe>>,
    /// For each group of rows, the sum of each subset.
    subset_sums: Box<[[Stripe; SUBSET_COUNT]; BLOCK_SIZE / GROUP_SIZE]>,
    backend: BackendKind,
}

impl Scan {
    pub fn new(backend: BackendKind) -> Self {
        Self { sums: Vec::new(), subset_sums: Box::new([[Stripe::ZERO; _]; _]), backend }
    }

    /// Adds row `i` of `rows` to the sum of each share whose element of `selections` has bit `i`.
    pub fn add_rows(&mut self, rows: &[&[u8]; BLOCK_SIZE], selections: &[u32]) {
        dispatch!(self.backend, B => fuse!(<B as Backend>::Fr, self.add_rows_inline(rows, selections)));
    }

    /// Returns the sum of the share with `share_index`, with trailing zeros.
    pub fn get_sum(&self, share_index: usize) -> Vec<u8> {
        Vec::from_iter(self.sums.iter().map(|sums| sums[share_index].0)).into_flattened()
    }

    #[inline(always)]
    fn add_rows_inline(&mut self, rows: &[&[u8]; BLOCK_SIZE], selections: &[u32]) {
        let stripe_count = rows.iter().map(|row| row.len()).fold(0, usize::max).div_ceil(STRIPE_BYTES);
        self.sums.resize_with(stripe_count.max(self.sums.len()), || vec![Stripe::ZERO; selections.len()]);
        // The processor overlaps these loads from memory, whereas those of the stripes would wait for each other.
        black_box(
            rows.iter()
                .map(|row| row.iter().step_by(CACHE_LINE_BYTES).copied().fold(0, u8::bitxor))
                .fold(0, u8::bitxor),
        );
        for (stripe_index, sums) in self.sums[..stripe_count].iter_mut().enumerate() {
            for (subset_sums, rows) in self.subset_sums.iter_mut().zip(rows.as_chunks::<GROUP_SIZE>().0) {
                for (index, row) in rows.iter().enumerate() {
                    let stripe = load_stripe(row.get(stripe_index * STRIPE_BYTES..).unwrap_or_default());
                    for subset in 0..1 << index {
                        subset_sums[subset + (1 << index)] = stripe.compute_sum(&subset_sums[subset]);
                    }
                }
            }
            for (target, &selection) in sums.iter_mut().zip(selections) {
                let mut sum = *target;
                for (index, subset_sums) in self.subset_sums.iter().enumerate() {
                    sum = sum.compute_sum(&subset_sums[(selection >> (GROUP_SIZE * index)) as usize % SUBSET_COUNT]);
                }
                *target = sum;
            }
        }
    }
}

#[inline(always)]
fn load_stripe(bytes: &[u8]) -> Stripe {
    if let Some(&bytes) = bytes.first_chunk() {
        return Stripe(bytes);
    }
    let mut stripe = Stripe::ZERO;
    stripe.0[..bytes.len()].copy_from_slice(bytes);
    stripe
}
