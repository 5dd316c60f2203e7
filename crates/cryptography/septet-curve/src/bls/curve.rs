//! What distinguishes the two curves `y^2 = x^3 + 4 * twist`.

use std::marker::PhantomData;

use blst::{blst_p1_affine, blst_p2_affine};
use blstrs::{G1Affine, G2Affine};
use septet_simd::{BaseLanes, Fp, Lanes, Mask, Quadratic, fuse, invert_nonzero_batch};

use super::point::Projective;
use crate::curve::{Affine, Curve};

/// One of the two curves. Its affine identity is `(0, 0)`, which is also the default packed point.
pub trait BlsCurve: Curve<Sum = Projective<Self>> {
    fn multiply_by_twist(value: Self::Field) -> Self::Field;

    /// Has the result of [`invert_nonzero_batch`].
    fn invert_denominators(values: &mut [Self::Field]) {
        invert_nonzero_batch(values);
    }
}

/// The curve over `Fp`, with `twist = 1`.
#[derive(Clone, Copy)]
pub struct G1<F>(PhantomData<F>);

impl<F: BaseLanes> BlsCurve for G1<F> {
    #[inline(always)]
    fn multiply_by_twist(value: F) -> F {
        value
    }
}

impl<F: BaseLanes> Curve for G1<F> {
    type Field = F;
    type Point = G1Affine;
    type Sum = Projective<Self>;

    #[inline(always)]
    fn negate_lanes(point: &mut Affine<Self>, mask: Mask) {
        point.y.negate_lanes(mask);
    }

    fn get_coordinates(point: &G1Affine) -> [Fp; 2] {
        [Fp(point.as_ref().x), Fp(point.as_ref().y)]
    }

    fn build_point(x: Fp, y: Fp) -> G1Affine {
        let mut point = G1Affine::default();
        *point.as_mut() = blst_p1_affine { x: x.0, y: y.0 };
        point
    }
}

/// The curve over `Fp2`, with `twist = 1 + u`.
#[derive(Clone, Copy)]
pub struct G2<F>(PhantomData<F>);

impl<F: BaseLanes> BlsCurve for G2<F> {
    #[inline(always)]
    fn multiply_by_twist(value: Quadratic<F>) -> Quadratic<F> {
        value.multiply_by_nonresidue()
    }

    // Inverting the norms takes 7 products in `Fp` per value instead of 3 in `Fp2`.
    fn invert_denominators(values: &mut [Quadratic<F>]) {
        let mut inverses: Vec<_> = values.iter().map(|value| fuse!(F, value.compute_norm())).collect();
        invert_nonzero_batch(&mut inverses);
        for (value, inverse) in values.iter_mut().zip(inverses) {
            *value = fuse!(F, value.conjugate().multiply_by_base(&inverse));
        }
    }
}

impl<F: BaseLanes> Curve for G2<F> {
    type Field = Quadratic<F>;
    type Point = G2Affine;
    type Sum = Projective<Self>;

    #[inline(always)]
    fn negate_lanes(point: &mut Affine<Self>, mask: Mask) {
        point.y.negate_lanes(mask);
    }

    fn get_coordinates(point: &G2Affine) -> [Quadratic<Fp>; 2] {
        [point.as_ref().x.into(), point.as_ref().y.into()]
    }

    fn build_point(x: Quadratic<Fp>, y: Quadratic<Fp>) -> G2Affine {
        let mut point = G2Affine::default();
        *point.as_mut() = blst_p2_affine { x: x.into(), y: y.into() };
        point
    }
}
