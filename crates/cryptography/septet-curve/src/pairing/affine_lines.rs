//! The lines of the Miller loop from affine steps, in which all points share one inversion.

use septet_simd::{BaseLanes, Lanes, Mask, Quadratic, fuse, invert_batch};

use super::{fp12::MonicLine, miller_loop::Step};
use crate::{
    bls::{
        affine::{add_with_slope, divide_batch, get_tangent_factor},
        constants::HALF,
        curve::{G1, G2},
    },
    curve::Affine,
};

/// The line `y = slope * x - double_offset / 2` on G2's curve.
#[derive(Clone, Copy)]
pub struct AffineLine<F> {
    slope: Quadratic<F>,
    double_offset: Quadratic<F>,
}

/// A G1 point as the factors that give a line's value divided by `y`. Both are zero for the identity.
pub struct LineArgument<F> {
    /// `-x / (2 * y)`.
    slope_factor: F,
    /// `1 / (4 * y)`.
    offset_factor: F,
}

impl<F: BaseLanes> LineArgument<F> {
    pub fn convert_all<'a>(points: impl Iterator<Item = &'a Affine<G1<F>>> + Clone) -> Vec<Self> {
        let mut inverses: Vec<_> = points.clone().map(|point| point.y.scale(2)).collect();
        invert_batch(&mut inverses);
        let half = F::splat(*HALF);
        let convert = |(point, inverse): (&Affine<G1<F>>, F)| Self {
            slope_factor: -point.x * inverse,
            offset_factor: half * inverse,
        };
        points.zip(inverses).map(convert).collect()
    }
}

impl<F: BaseLanes> AffineLine<F> {
    pub fn evaluate(&self, argument: &LineArgument<F>) -> MonicLine<F> {
        fuse!(
            F,
            MonicLine {
                half_constant: self.double_offset.multiply_by_base(&argument.offset_factor),
                half_quadratic: self.slope.multiply_by_base(&argument.slope_factor),
            }
        )
    }
}

/// Computes `[|z|] base` for each base, and the line of each step.
///
/// A denominator is zero only if `[k] base` is `base` or `-base` for some `1 < k < 2^64`, so only outside G2.
pub struct AffineLineGenerator<F: BaseLanes> {
    bases: Vec<Affine<G2<F>>>,
    pub multiples: Vec<Affine<G2<F>>>,
    /// For each multiple, the lanes that derive from no zero denominator. The other lanes are arbitrary.
    pub is_defined: Vec<Mask>,
}

impl<F: BaseLanes> AffineLineGenerator<F> {
    /// Every lane of `bases` must be on the curve and not the identity.
    pub fn new(bases: Vec<Affine<G2<F>>>) -> Self {
        Self { multiples: bases.clone(), is_defined: vec![F::ALL_LANES; bases.len()], bases }
    }

    /// Performs `step` on every multiple, and passes each base's index and line to `consume_line`.
    pub fn advance(&mut self, step: Step, mut consume_line: impl FnMut(usize, &AffineLine<F>)) {
        // An inverse in `Fp2` is the conjugate divided by the norm, so the shared inversion runs in `Fp`.
        let compute_norm = |(multiple, base): (&Affine<G2<F>>, &Affine<G2<F>>)| match step {
            Step::Double => fuse!(F, multiple.y.compute_norm()),
            Step::Add => fuse!(F, (multiple.x - base.x).compute_norm()),
        };
        let mut factors: Vec<_> = self.multiples.iter().zip(&self.bases).map(compute_norm).collect();
        let numerator = if step == Step::Double { get_tangent_factor() } else { F::one() };
        divide_batch(numerator, &mut factors, &mut self.is_defined);

        for (index, ((multiple, base), factor)) in self.multiples.iter_mut().zip(&self.bases).zip(&factors).enumerate()
        {
            let line = fuse!(F, {
                let (line, other_x);
                if step == Step::Double {
                    let quotient = multiple.y.multiply_by_base(factor).conjugate();
                    // By the curve's equation, 2 * (slope * x - y) = y - 3 * b / y, with b = 4 * (1 + u).
                    let offset_terms = [(1, &multiple.y), (-8, &quotient.multiply_by_nonresidue())];
                    let double_offset = Quadratic::combine_terms(offset_terms);
                    line = AffineLine { slope: multiple.x.square().multiply_by(&quotient), double_offset };
                    other_x = &multiple.x;
                } else {
                    let slope = (multiple.y - base.y) * (multiple.x - base.x).multiply_by_base(factor).conjugate();
                    line = AffineLine { slope, double_offset: (slope * base.x - base.y).scale(2) };
                    other_x = &base.x;
                }
                *multiple = add_with_slope(multiple, other_x, &line.slope);
                line
            });
            consume_line(index, &line);
        }
    }
}
