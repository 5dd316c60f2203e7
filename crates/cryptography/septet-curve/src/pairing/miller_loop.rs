//! The Miller loop of many pairs, with one accumulator per lane.

use std::ops::BitAnd;

use septet_simd::{BaseLanes, Lanes, Mask, Quadratic, fuse};

use super::{
    affine_lines::{AffineLine, AffineLineGenerator, LineArgument},
    fp12::{Fp12, Line},
};
use crate::bls::{
    constants::{FROBENIUS_COEFFICIENTS, iterate_parameter_bits},
    curve::{G1, G2},
    point::Projective,
};
use crate::curve::{Affine, PointSum};

/// The arguments of one pairing per lane.
pub type PointPair<F> = (Affine<G1<F>>, Affine<G2<F>>);

type PreparedPair<'a, F> = (Affine<G1<F>>, &'a PreparedLines<F>);

#[derive(Clone, Copy, PartialEq)]
pub enum Step {
    Double,
    Add,
}

fn iterate_steps() -> impl Iterator<Item = Step> {
    iterate_parameter_bits().flat_map(|is_set| [Some(Step::Double), is_set.then_some(Step::Add)]).flatten()
}

/// Computes `[|z|] base` and the line of each step, without inversions.
struct LineGenerator<'a, F: BaseLanes> {
    base: &'a Affine<G2<F>>,
    multiple: Projective<G2<F>>,
}

impl<'a, F: BaseLanes> LineGenerator<'a, F> {
    fn new(base: &'a Affine<G2<F>>) -> Self {
        Self { base, multiple: Projective::from_affine(base) }
    }

    fn advance(&mut self, step: Step) -> Line<F> {
        match step {
            Step::Double => self.double(),
            Step::Add => self.add_base(),
        }
    }

    fn double(&mut self) -> Line<F> {
        fuse!(F, {
            let terms = self.multiple.compute_doubling_terms();
            let x_squared = self.multiple.x.square();
            self.multiple = self.multiple.finish_doubling(&terms);
            Line {
                constant: terms.scaled_z_squared - terms.y_squared,
                x_factor: x_squared + x_squared + x_squared,
                y_factor: -terms.double_yz,
            }
        })
    }

    fn add_base(&mut self) -> Line<F> {
        let (base, multiple) = (self.base, &mut self.multiple);
        fuse!(F, {
            let (y_difference, x_difference) = (multiple.y - base.y * multiple.z, multiple.x - base.x * multiple.z);
            *multiple = multiple.add_finite(base);
            let constant = y_difference * base.x - x_difference * base.y;
            Line { constant, x_factor: -y_difference, y_factor: x_difference }
        })
    }
}

/// Returns the lanes where `base` is in G2, given `multiple = [|z|] base`, by the test that `blst` uses:
/// `psi(Q) = [z] Q`.
fn is_in_subgroup<F: BaseLanes>(base: &Affine<G2<F>>, multiple: &Projective<G2<F>>) -> Mask {
    let [x_factor, y_factor] = [2, 3].map(|power| Quadratic::splat(FROBENIUS_COEFFICIENTS[power]));
    let Projective { x, y, z } = *multiple;
    (x * x_factor - base.x.conjugate() * z).is_zero() & (y * y_factor + base.y.conjugate() * z).is_zero()
}

/// The lines of fixed G2 points.
pub struct PreparedLines<F>(Vec<AffineLine<F>>);

impl<F: BaseLanes> PreparedLines<F> {
    /// Every lane of `point` must be in G2 and not the identity.
    pub fn new(point: &Affine<G2<F>>) -> Self {
        let mut generator = AffineLineGenerator::new(vec![*point]);
        let mut lines = Vec::new();
        iterate_steps().for_each(|step| generator.advance(step, |_, line| lines.push(*line)));
        Self(lines)
    }
}

/// Returns each lane's product of the Miller functions of all pairs, and the lanes where every second point of `pairs`
/// is in G2. The sign of `z` is ignored, which inverts the pairing value.
///
/// All points must be on their curves, and no second point the identity. The final exponentiation removes the part of a
/// first point that is outside G1, and the factor in `Fp4` that a first point leaves if it is the identity.
pub fn run_miller_loop<F: BaseLanes>(pairs: &[PointPair<F>], prepared_pairs: &[PreparedPair<F>]) -> (Fp12<F>, Mask) {
    // One inversion of all lanes costs about as much as affine steps save in `LANE_COUNT` items of `pairs`.
    if pairs.len() > F::LANE_COUNT {
        run_affine_steps(pairs, prepared_pairs)
    } else {
        run_projective_steps(pairs, prepared_pairs)
    }
}

fn run_projective_steps<F: BaseLanes>(pairs: &[PointPair<F>], prepared_pairs: &[PreparedPair<F>]) -> (Fp12<F>, Mask) {
    let mut generators: Vec<_> = pairs.iter().map(|(point, base)| (point, LineGenerator::new(base))).collect();
    let product = accumulate_lines(prepared_pairs, |product, step| {
        for (point, generator) in &mut generators {
            product.multiply_by_line(&generator.advance(step), &point.x, &point.y);
        }
    });
    let masks = generators.iter().map(|(_, generator)| is_in_subgroup(generator.base, &generator.multiple));
    (product, masks.fold(F::ALL_LANES, Mask::bitand))
}

fn run_affine_steps<F: BaseLanes>(pairs: &[PointPair<F>], prepared_pairs: &[PreparedPair<F>]) -> (Fp12<F>, Mask) {
    let arguments = LineArgument::convert_all(pairs.iter().map(|(point, _)| point));
    let mut generator = AffineLineGenerator::new(pairs.iter().map(|(_, base)| *base).collect());
    let product = accumulate_lines(prepared_pairs, |product, step| {
        generator.advance(step, |index, line| product.multiply_by_monic_line(&line.evaluate(&arguments[index])));
    });
    let masks = pairs
        .iter()
        .zip(generator.multiples)
        .map(|((_, base), Affine { x, y })| is_in_subgroup(base, &Projective { x, y, z: Quadratic::one() }));
    (product, masks.chain(generator.is_defined).fold(F::ALL_LANES, Mask::bitand))
}

/// Runs the loop. `multiply_by_lines` multiplies by one step's lines of the pairs that are not prepared.
fn accumulate_lines<F: BaseLanes>(
    prepared_pairs: &[PreparedPair<F>],
    mut multiply_by_lines: impl FnMut(&mut Fp12<F>, Step),
) -> Fp12<F> {
    let arguments = LineArgument::convert_all(prepared_pairs.iter().map(|(point, _)| point));
    let mut product = Fp12::one();
    for (step_index, step) in iterate_steps().enumerate() {
        if step == Step::Double && step_index > 0 {
            product.square_in_place();
        }
        multiply_by_lines(&mut product, step);
        for ((_, lines), argument) in prepared_pairs.iter().zip(&arguments) {
            product.multiply_by_monic_line(&lines.0[step_index].evaluate(argument));
        }
    }
    product
}

#[cfg(test)]
mod tests {
    use blstrs::{G2Affine, G2Projective};
    use group::Group;
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use septet_simd::{Backend, BackendKind, build_mask, dispatch};

    use super::*;

    fn check_subgroup_mask<F: BaseLanes>(points: &[G2Affine]) {
        for group in points.chunks_exact(F::LANE_COUNT) {
            let pairs = [(Affine::load(&[]), Affine::load(group))];
            let expected = build_mask(group.iter().map(|point| point.is_torsion_free().into()));
            assert_eq!(run_projective_steps::<F>(&pairs, &[]).1, expected);
            assert_eq!(run_affine_steps::<F>(&pairs, &[]).1, expected);
        }
    }

    /// A point outside G2 also fails the pairing equation, so tests of whole proofs cannot detect a missing check.
    #[test]
    fn matches_subgroup_check_of_blst() {
        let mut rng = StdRng::seed_from_u64(1);
        let generate = || match rng.random_bool(0.02) {
            true => Some(G2Projective::random(&mut rng).into()),
            false => G2Affine::from_compressed_unchecked(&rng.random()).into_option(),
        };
        let points: Vec<_> = std::iter::repeat_with(generate).flatten().take(64).collect();
        assert!((16..56).contains(&points.iter().filter(|point| point.is_torsion_free().into()).count()));
        for &kind in BackendKind::list_supported() {
            dispatch!(kind, B => check_subgroup_mask::<<B as Backend>::Fp>(&points));
        }
    }
}
