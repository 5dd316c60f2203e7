//! Checks that no formula exceeds the term counts that [`Lanes`] allows.
//!
//! An excess might corrupt only rare values, so differential tests could miss it. Term counts do not depend on values,
//! so running each formula once on lanes that count them covers all inputs.

use std::ops::{Add, Mul, Neg, Sub};

use blstrs::{G1Affine, G2Affine, Scalar};
use group::CurveAffine;
use septet_simd::{Backend, BackendKind, BaseLanes, Fp, Lanes, MAX_TERM_COUNT, Mask, PrimeLanes, Quadratic, dispatch};

use crate::{
    BatchItem, BatchVerifier,
    bls::{
        buckets::sum_with_buckets,
        curve::{G1, G2},
    },
};

#[derive(Clone, Copy)]
struct Counted<F>(F, u32);

impl<F> Counted<F> {
    fn new(value: F, term_count: u32) -> Self {
        assert!(term_count <= MAX_TERM_COUNT / 2, "term count is {term_count}");
        Self(value, term_count)
    }
}

macro_rules! implement_operator {
    ($operator:ident, $method:ident, $combine_counts:expr) => {
        impl<F: Lanes> $operator for Counted<F> {
            type Output = Self;

            fn $method(self, other: Self) -> Self {
                Self::new(self.0.$method(other.0), $combine_counts(self.1, other.1))
            }
        }
    };
}

implement_operator!(Add, add, u32::add);
implement_operator!(Sub, sub, u32::add);
implement_operator!(Mul, mul, |_, _| 1);

impl<F: Lanes> Neg for Counted<F> {
    type Output = Self;

    fn neg(self) -> Self {
        Self(-self.0, self.1)
    }
}

impl<F: BaseLanes> Lanes for Counted<F> {
    const LANE_COUNT: usize = F::LANE_COUNT;
    type Element = Fp;
    type Packed = (F::Packed, u32);
    type Factor = Self;

    fn zero() -> Self {
        Self(F::zero(), 1)
    }
    fn one() -> Self {
        Self(F::one(), 1)
    }
    fn from_fn(get_element: impl Fn(usize) -> Fp) -> Self {
        Self(F::from_fn(get_element), 1)
    }
    fn to_elements(self) -> impl Iterator<Item = Fp> {
        self.0.to_elements()
    }
    fn gather<'a>(get_packed: impl Fn(usize) -> &'a Self::Packed) -> Self {
        Self(F::gather(|lane| &get_packed(lane).0), (0..F::LANE_COUNT).map(|lane| get_packed(lane).1).fold(1, u32::max))
    }
    fn scatter<T>(self, output: &mut [T], get_packed: impl Fn(&mut T) -> &mut Self::Packed) {
        self.0.scatter(output, |item| &mut get_packed(item).0);
        output.iter_mut().for_each(|item| get_packed(item).1 = self.1);
    }
    fn permute(self, sources: [u8; 8]) -> Self {
        Self(self.0.permute(sources), self.1)
    }
    fn select(mask: Mask, if_set: Self, if_clear: Self) -> Self {
        Self(F::select(mask, if_set.0, if_clear.0), if_set.1.max(if_clear.1))
    }
    fn is_zero(self) -> Mask {
        self.0.is_zero()
    }
    fn normalize(self) -> Self {
        Self(self.0.normalize(), 1)
    }
    fn square(&self) -> Self {
        *self * *self
    }
    fn scale(self, factor: u32) -> Self {
        Self::new(self.0.scale(factor), self.1 * factor)
    }
    fn to_factor(&self) -> Self {
        *self
    }
    fn sum_products(pairs: &[[&Self; 2]]) -> Self {
        pairs.iter().fold(Self::zero(), |sum, &[left, right]| sum + *left * *right).normalize()
    }
    fn invert(self) -> Self {
        Self(self.0.invert(), 1)
    }
}

impl<F: BaseLanes> PrimeLanes for Counted<F> {
    type Integer = [u64; 6];

    fn from_integers(get_integer: impl Fn(usize) -> [u64; 6]) -> Self {
        Self(F::from_integers(get_integer), 1)
    }
    fn to_integers(self) -> impl Iterator<Item = [u64; 6]> {
        self.0.to_integers()
    }
}

impl<F: BaseLanes> BaseLanes for Counted<F> {
    type QuadraticFactor = Quadratic<F>;

    fn to_quadratic_factor(value: &Quadratic<Self>) -> Quadratic<F> {
        Quadratic::new(value.real.0, value.imaginary.0)
    }
    fn sum_quadratic_products(pairs: &[[&Quadratic<F>; 2]]) -> Quadratic<Self> {
        let sum = pairs.iter().fold(Quadratic::zero(), |sum, &[left, right]| sum + *left * *right).normalize();
        Quadratic::new(Self(sum.real, 1), Self(sum.imaginary, 1))
    }
    fn square_quadratic(value: &Quadratic<Self>) -> Quadratic<Self> {
        *value * *value
    }
}

fn run_all_formulas<F: BaseLanes>() {
    let (g1, g2) = (G1Affine::generator(), G2Affine::generator());
    let (alpha_g1, beta_g1, delta_g1, beta_g2, gamma_g2, delta_g2) = (g1, g1, g1, g2, g2, g2);
    let key = groth16::VerifyingKey { alpha_g1, beta_g1, beta_g2, gamma_g2, delta_g1, delta_g2, ic: vec![g1; 2] };
    let proof = [&g1.to_compressed()[..], &g2.to_compressed(), &g1.to_compressed()].concat().try_into().unwrap();
    // With every point a generator, the equation is 1 = 1 + (1 + input) + 1.
    let inputs = [[-Scalar::from(2)], [Scalar::from(2)]];
    let items = inputs.each_ref().map(|inputs| BatchItem { proof: &proof, inputs });
    assert_eq!(BatchVerifier::with_lanes::<F>(&key).find_invalid_items(&items, &mut rand::rng()), [1]);
    // This many proofs take the affine steps.
    let valid_items = vec![items[0]; 9 * F::LANE_COUNT];
    let verifier = BatchVerifier::with_lanes::<F>(&key);
    assert!(verifier.verify_batch(&valid_items, &mut rand::rng()));
    let hints = verifier.verify_each_item(&items, &mut rand::rng())[0].unwrap();
    assert!(verifier.verify_relayed_batch(&valid_items, &vec![&hints; valid_items.len()], &mut rand::rng()));

    let (scalars, total) = ([Scalar::from(3); 1_000], Scalar::from(3_000));
    assert_eq!(sum_with_buckets::<G1<F>>(&[g1; 1_000], &scalars), g1 * total);
    assert_eq!(sum_with_buckets::<G2<F>>(&[g2; 1_000], &scalars), g2 * total);
}

#[test]
fn keeps_term_counts_within_the_limit() {
    for &kind in BackendKind::list_supported() {
        dispatch!(kind, B => run_all_formulas::<Counted<<B as Backend>::Fp>>());
    }
}
