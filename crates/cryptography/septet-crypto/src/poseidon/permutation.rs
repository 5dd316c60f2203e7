//! The Poseidon permutation, written once for scalars, vector lanes and circuit wires.

use super::grain::Grain;
use super::matrix::{Matrix, build_identity, invert_matrix, isolate_minor, multiply_matrices, multiply_vector};
use crate::Scalar;
use ff::Field;
use std::array::from_fn;

/// Number of full rounds before the partial rounds, and also after them.
const HALF_FULL_ROUND_COUNT: usize = 4;

/// The field operations that the permutation needs.
pub trait Arithmetic {
    /// An element of the state.
    type Element;
    /// A round constant or matrix entry.
    type Constant;

    /// Returns `element + constant`.
    fn add_constant(&mut self, element: &Self::Element, constant: &Self::Constant) -> Self::Element;

    /// Returns `addend + element * constant`.
    fn multiply_add(
        &mut self,
        addend: &Self::Element,
        element: &Self::Element,
        constant: &Self::Constant,
    ) -> Self::Element;

    /// Returns the inner product of `elements` and `constants`.
    fn sum_products<const WIDTH: usize>(
        &mut self,
        elements: &[Self::Element; WIDTH],
        constants: &[Self::Constant; WIDTH],
    ) -> Self::Element;

    /// Returns `element^5`.
    fn raise_to_fifth(&mut self, element: &Self::Element) -> Self::Element;
}

/// Constant-time arithmetic on one scalar at a time.
pub struct ScalarArithmetic;

impl Arithmetic for ScalarArithmetic {
    type Element = Scalar;
    type Constant = Scalar;

    fn add_constant(&mut self, element: &Scalar, constant: &Scalar) -> Scalar {
        element + constant
    }

    fn multiply_add(&mut self, addend: &Scalar, element: &Scalar, constant: &Scalar) -> Scalar {
        element * constant + addend
    }

    fn sum_products<const WIDTH: usize>(&mut self, elements: &[Scalar; WIDTH], constants: &[Scalar; WIDTH]) -> Scalar {
        (1..WIDTH).fold(elements[0] * constants[0], |sum, index| sum + elements[index] * constants[index])
    }

    fn raise_to_fifth(&mut self, element: &Scalar) -> Scalar {
        element.square().square() * element
    }
}

/// A partial round whose matrix is the identity except for its first row and column.
struct SparseRound<C, const WIDTH: usize> {
    constant: C,
    first_row: [C; WIDTH],
    /// Element 0 is unused: `first_row` holds that entry.
    first_column: [C; WIDTH],
}

/// The constants of one Poseidon instance, rearranged so that a partial round costs `2 * WIDTH - 1` multiplications
/// by constants instead of `WIDTH^2`.
pub struct Permutation<C, const WIDTH: usize> {
    mds_matrix: Matrix<C, WIDTH>,
    initial_constants: [[C; WIDTH]; HALF_FULL_ROUND_COUNT],
    partial_rounds: Vec<SparseRound<C, WIDTH>>,
    /// The product of the dense factors that the partial rounds left out.
    deferred_matrix: Matrix<C, WIDTH>,
    final_constants: [[C; WIDTH]; HALF_FULL_ROUND_COUNT],
}

impl<const WIDTH: usize> Permutation<Scalar, WIDTH> {
    /// Derives the instance with the specification's Grain generator.
    ///
    /// A partial round's S-box touches element 0 only, so it commutes with any constant or matrix that acts on the
    /// other elements only. Each round defers those parts to the next one, and the last defers them to the full rounds.
    pub(super) fn generate(partial_round_count: usize) -> Self {
        let mut grain = Grain::new(WIDTH, 2 * HALF_FULL_ROUND_COUNT, partial_round_count);
        let mut sample_round = |_| -> [Scalar; WIDTH] { from_fn(|_| grain.sample_with_rejection()) };
        let initial_constants = from_fn(&mut sample_round);
        let partial_constants: Vec<_> = (0..partial_round_count).map(&mut sample_round).collect();
        let mut final_constants: [_; HALF_FULL_ROUND_COUNT] = from_fn(&mut sample_round);
        let mds_matrix = sample_cauchy_matrix(&mut grain);

        let inverse_minor = invert_matrix(isolate_minor(&mds_matrix));
        let mut first_column = mds_matrix.map(|row| row[0]);
        let mut deferred_matrix = build_identity();
        let mut deferred_constants = [Scalar::ZERO; WIDTH];
        let mut partial_rounds = Vec::with_capacity(partial_round_count);
        for constants in partial_constants {
            let mut constants = from_fn(|index| constants[index] + deferred_constants[index]);
            let constant = std::mem::replace(&mut constants[0], Scalar::ZERO);
            deferred_constants = multiply_vector(&mds_matrix, &constants);
            let dense_matrix = multiply_matrices(&mds_matrix, &deferred_matrix);
            deferred_matrix = isolate_minor(&dense_matrix);
            first_column = multiply_vector(&inverse_minor, &first_column);
            partial_rounds.push(SparseRound { constant, first_row: dense_matrix[0], first_column });
        }
        final_constants[0] = from_fn(|index| final_constants[0][index] + deferred_constants[index]);
        Self { mds_matrix, initial_constants, partial_rounds, deferred_matrix, final_constants }
    }

    /// Converts the constants to the representation of another [`Arithmetic`].
    pub fn map_constants<C>(&self, convert: impl Fn(Scalar) -> C) -> Permutation<C, WIDTH> {
        let convert_row = |row: [Scalar; WIDTH]| row.map(&convert);
        let convert_round = |round: &SparseRound<Scalar, WIDTH>| SparseRound {
            constant: convert(round.constant),
            first_row: convert_row(round.first_row),
            first_column: convert_row(round.first_column),
        };
        Permutation {
            mds_matrix: self.mds_matrix.map(convert_row),
            initial_constants: self.initial_constants.map(convert_row),
            partial_rounds: self.partial_rounds.iter().map(convert_round).collect(),
            deferred_matrix: self.deferred_matrix.map(convert_row),
            final_constants: self.final_constants.map(convert_row),
        }
    }
}

fn sample_cauchy_matrix<const WIDTH: usize>(grain: &mut Grain) -> Matrix<Scalar, WIDTH> {
    let [rows, columns]: [[Scalar; WIDTH]; 2] = from_fn(|_| from_fn(|_| grain.sample_with_reduction()));
    rows.map(|row| columns.map(|column| (row + column).invert().expect("sampled sums are not zero")))
}

impl<C, const WIDTH: usize> Permutation<C, WIDTH> {
    /// Applies the permutation to `state`. It is always inlined, so that it inherits the caller's target features.
    #[inline(always)]
    pub fn permute<A: Arithmetic<Constant = C>>(
        &self,
        arithmetic: &mut A,
        mut state: [A::Element; WIDTH],
    ) -> [A::Element; WIDTH] {
        state = self.apply_full_rounds(arithmetic, state, &self.initial_constants);
        for round in &self.partial_rounds {
            let sbox_input = arithmetic.add_constant(&state[0], &round.constant);
            state[0] = arithmetic.raise_to_fifth(&sbox_input);
            let first_element = arithmetic.sum_products(&state, &round.first_row);
            for index in 1..WIDTH {
                state[index] = arithmetic.multiply_add(&state[index], &state[0], &round.first_column[index]);
            }
            state[0] = first_element;
        }
        state = from_fn(|row| arithmetic.sum_products(&state, &self.deferred_matrix[row]));
        self.apply_full_rounds(arithmetic, state, &self.final_constants)
    }

    #[inline(always)]
    fn apply_full_rounds<A: Arithmetic<Constant = C>>(
        &self,
        arithmetic: &mut A,
        mut state: [A::Element; WIDTH],
        round_constants: &[[C; WIDTH]],
    ) -> [A::Element; WIDTH] {
        for constants in round_constants {
            for (element, constant) in state.iter_mut().zip(constants) {
                let sbox_input = arithmetic.add_constant(element, constant);
                *element = arithmetic.raise_to_fifth(&sbox_input);
            }
            state = from_fn(|row| arithmetic.sum_products(&state, &self.mds_matrix[row]));
        }
        state
    }
}
