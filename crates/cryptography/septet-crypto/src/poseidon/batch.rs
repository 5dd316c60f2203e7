//! Many independent hashes at once, one per lane.

use super::{Arithmetic, Domain, Permutation, WIDTH_3, WIDTH_5};
use crate::FieldElement;
use rayon::prelude::*;
use septet_simd::{Backend, BackendKind, Fr, ScalarLanes, dispatch, fuse};
use std::{array::from_fn, marker::PhantomData, sync::LazyLock};

/// Number of permutations below which another thread costs more than it saves. Each hashes one input per lane.
const PERMUTATIONS_PER_TASK: usize = 64;

static HASHER: LazyLock<Box<dyn BatchHasher>> = LazyLock::new(|| build_hasher(BackendKind::detect()));

/// Returns the hash of each element of `inputs`, in constant time. All tree hashing goes through this function.
pub fn hash_many<const N: usize>(domain: Domain, inputs: &[[FieldElement; N]]) -> Vec<FieldElement> {
    squeeze_many::<N, 1>(domain, inputs).into_flattened()
}

/// Returns the first `M` rate elements of the permutation of `[domain, input...]` for each element of `inputs`.
pub(crate) fn squeeze_many<const N: usize, const M: usize>(
    domain: Domain,
    inputs: &[[FieldElement; N]],
) -> Vec<[FieldElement; M]> {
    const { assert!((N == 2 || N == 4) && M <= N, "a hash has 2 or 4 inputs, and no more outputs than inputs") };
    let mut outputs = vec![[FieldElement::ZERO; M]; inputs.len()];
    let task_size = PERMUTATIONS_PER_TASK * HASHER.get_lane_count();
    inputs.par_chunks(task_size).zip(outputs.par_chunks_mut(task_size)).for_each(|(inputs, outputs)| {
        HASHER.squeeze(domain, inputs.len(), inputs.as_flattened(), outputs.as_flattened_mut());
    });
    outputs
}

/// Erases the backend and the widths, so that callers do not compile the permutation again.
trait BatchHasher: Send + Sync {
    fn get_lane_count(&self) -> usize;

    /// Both slices consist of `hash_count` rows.
    fn squeeze(&self, domain: Domain, hash_count: usize, inputs: &[FieldElement], outputs: &mut [FieldElement]);
}

fn build_hasher(backend: BackendKind) -> Box<dyn BatchHasher> {
    dispatch!(backend, B => Box::new(LanePermutations::<<B as Backend>::Fr>::new()))
}

struct LanePermutations<F> {
    width_3: Permutation<F, 3>,
    width_5: Permutation<F, 5>,
}

impl<F: ScalarLanes> LanePermutations<F> {
    fn new() -> Self {
        let convert = |constant| F::splat(Fr(constant));
        Self { width_3: WIDTH_3.map_constants(convert), width_5: WIDTH_5.map_constants(convert) }
    }
}

impl<F: ScalarLanes> BatchHasher for LanePermutations<F> {
    fn get_lane_count(&self) -> usize {
        F::LANE_COUNT
    }

    fn squeeze(&self, domain: Domain, hash_count: usize, inputs: &[FieldElement], outputs: &mut [FieldElement]) {
        let output_count = outputs.len() / hash_count;
        match inputs.len() / hash_count {
            2 => squeeze_in_lanes(&self.width_3, domain, inputs, outputs, output_count),
            _ => squeeze_in_lanes(&self.width_5, domain, inputs, outputs, output_count),
        }
    }
}

fn squeeze_in_lanes<F: ScalarLanes, const WIDTH: usize>(
    permutation: &Permutation<F, WIDTH>,
    domain: Domain,
    inputs: &[FieldElement],
    outputs: &mut [FieldElement],
    output_count: usize,
) {
    let (input_count, capacity) = (WIDTH - 1, F::splat(Fr(domain.to_scalar())));
    let output_groups = outputs.chunks_mut(F::LANE_COUNT * output_count);
    for (inputs, outputs) in inputs.chunks(F::LANE_COUNT * input_count).zip(output_groups) {
        let get_words = |index: usize| inputs.get(index).map(split_words).unwrap_or_default();
        let state = from_fn(|index| match index {
            0 => capacity,
            _ => F::from_integers(|lane| get_words(lane * input_count + index - 1)),
        });
        let state = fuse!(F, permutation.permute(&mut LaneArithmetic(PhantomData), state));
        for (index, element) in state[1..=output_count].iter().enumerate() {
            for (row, words) in outputs.chunks_mut(output_count).zip(element.to_integers()) {
                row[index] = join_words(words);
            }
        }
    }
}

fn split_words(element: &FieldElement) -> [u64; 4] {
    from_fn(|index| u64::from_le_bytes(element.as_bytes().as_chunks().0[index]))
}

fn join_words(words: [u64; 4]) -> FieldElement {
    let bytes = words.map(u64::to_le_bytes);
    FieldElement::from_bytes(from_fn(|index| bytes.as_flattened()[index])).expect("lanes yield canonical integers")
}

struct LaneArithmetic<F>(PhantomData<F>);

impl<F: ScalarLanes> Arithmetic for LaneArithmetic<F> {
    type Element = F;
    type Constant = F;

    #[inline(always)]
    fn add_constant(&mut self, element: &F, constant: &F) -> F {
        *element + *constant
    }

    #[inline(always)]
    fn multiply_add(&mut self, addend: &F, element: &F, constant: &F) -> F {
        *element * *constant + *addend
    }

    #[inline(always)]
    fn sum_products<const WIDTH: usize>(&mut self, elements: &[F; WIDTH], constants: &[F; WIDTH]) -> F {
        F::sum_products(&from_fn::<_, WIDTH, _>(|index| [elements[index].as_factor(), constants[index].as_factor()]))
    }

    #[inline(always)]
    fn raise_to_fifth(&mut self, element: &F) -> F {
        element.square().square() * *element
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::poseidon::hash;

    fn check_input_count<const N: usize>() {
        let mut inputs = vec![[FieldElement::ZERO; N], [(-crate::Scalar::from(1)).into(); N]];
        inputs
            .extend((0..135).map(|row| from_fn(|index| hash(Domain::AccountId, &[row.into(), (index as u64).into()]))));
        let expected: Vec<_> = inputs.iter().map(|input| hash(Domain::NoteNode, input)).collect();
        for hash_count in [0, 1, 8, 9, inputs.len()] {
            assert_eq!(hash_many(Domain::NoteNode, &inputs[..hash_count]), expected[..hash_count]);
        }
        for &backend in BackendKind::list_supported() {
            let mut outputs = vec![FieldElement::ZERO; inputs.len()];
            build_hasher(backend).squeeze(Domain::NoteNode, inputs.len(), inputs.as_flattened(), &mut outputs);
            assert_eq!(outputs, expected);
        }
    }

    #[test]
    fn matches_single_hashes() {
        check_input_count::<2>();
        check_input_count::<4>();
    }
}
