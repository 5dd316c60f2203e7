//! The quadratic extension `Fp2 = Fp[u] / (u^2 + 1)`.

use std::ops::{Add, Deref, Mul, Neg, Sub};

use crate::{BaseLanes, Fp, Lanes, MAX_LANE_COUNT, Mask};

/// The element `real + imaginary * u`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct Quadratic<F> {
    /// The coefficient of 1.
    pub real: F,
    /// The coefficient of `u`.
    pub imaginary: F,
}

impl<F> Quadratic<F> {
    /// Returns `real + imaginary * u`.
    #[inline(always)]
    pub const fn new(real: F, imaginary: F) -> Self {
        Self { real, imaginary }
    }
}

impl<F: BaseLanes> Quadratic<F> {
    /// Returns the conjugate, which is the `p`-th power.
    #[inline(always)]
    pub fn conjugate(self) -> Self {
        Self::new(self.real, -self.imaginary)
    }

    /// Multiplies by `1 + u`, the non-residue that defines `Fp12` and the twisted curve.
    #[inline(always)]
    pub fn multiply_by_nonresidue(self) -> Self {
        Self::new(self.real - self.imaginary, self.real + self.imaginary)
    }

    /// Multiplies by an element of the base field.
    #[inline(always)]
    pub fn multiply_by_base(&self, factor: &F) -> Self {
        Self::new(self.real.multiply_by(factor), self.imaginary.multiply_by(factor))
    }

    /// Returns the product of the value and its conjugate.
    #[inline(always)]
    pub fn compute_norm(&self) -> F {
        let (real, imaginary) = (self.real.borrow_factor(), self.imaginary.borrow_factor());
        F::sum_products(&[[&*real; 2], [&*imaginary; 2]])
    }
}

impl<F: BaseLanes> Add for Quadratic<F> {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self::new(self.real + other.real, self.imaginary + other.imaginary)
    }
}

impl<F: BaseLanes> Sub for Quadratic<F> {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self::new(self.real - other.real, self.imaginary - other.imaginary)
    }
}

impl<F: BaseLanes> Neg for Quadratic<F> {
    type Output = Self;

    #[inline(always)]
    fn neg(self) -> Self {
        Self::new(-self.real, -self.imaginary)
    }
}

impl<F: BaseLanes> Mul for Quadratic<F> {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        self.multiply_by(&other)
    }
}

impl<F: BaseLanes> Lanes for Quadratic<F> {
    const LANE_COUNT: usize = F::LANE_COUNT;

    type Element = Quadratic<Fp>;
    type Packed = Quadratic<F::Packed>;
    type Factor = F::QuadraticFactor;

    fn zero() -> Self {
        Self::new(F::zero(), F::zero())
    }

    fn one() -> Self {
        Self::new(F::one(), F::zero())
    }

    fn from_fn(get_element: impl Fn(usize) -> Self::Element) -> Self {
        Self::new(F::from_fn(|lane| get_element(lane).real), F::from_fn(|lane| get_element(lane).imaginary))
    }

    fn to_elements(self) -> impl Iterator<Item = Self::Element> {
        let parts = self.real.to_elements().zip(self.imaginary.to_elements());
        parts.map(|(real, imaginary)| Quadratic::new(real, imaginary))
    }

    #[inline(always)]
    fn gather<'a>(get_packed: impl Fn(usize) -> &'a Self::Packed) -> Self {
        Self::new(F::gather(|lane| &get_packed(lane).real), F::gather(|lane| &get_packed(lane).imaginary))
    }

    #[inline(always)]
    fn scatter<T>(self, output: &mut [T], get_packed: impl Fn(&mut T) -> &mut Self::Packed) {
        self.real.scatter(output, |item| &mut get_packed(item).real);
        self.imaginary.scatter(output, |item| &mut get_packed(item).imaginary);
    }

    #[inline(always)]
    fn permute(self, sources: [u8; MAX_LANE_COUNT]) -> Self {
        Self::new(self.real.permute(sources), self.imaginary.permute(sources))
    }

    #[inline(always)]
    fn select(mask: Mask, if_set: Self, if_clear: Self) -> Self {
        Self::new(F::select(mask, if_set.real, if_clear.real), F::select(mask, if_set.imaginary, if_clear.imaginary))
    }

    fn is_zero(self) -> Mask {
        self.real.is_zero() & self.imaginary.is_zero()
    }

    #[inline(always)]
    fn normalize(self) -> Self {
        Self::new(self.real.normalize(), self.imaginary.normalize())
    }

    #[inline(always)]
    fn square(&self) -> Self {
        F::square_quadratic(self)
    }

    #[inline(always)]
    fn scale(self, factor: u32) -> Self {
        Self::new(self.real.scale(factor), self.imaginary.scale(factor))
    }

    #[inline(always)]
    fn to_factor(&self) -> Self::Factor {
        F::to_quadratic_factor(self)
    }

    #[inline(always)]
    fn sum_products(pairs: &[[&Self::Factor; 2]]) -> Self {
        F::sum_quadratic_products(pairs)
    }

    #[inline(always)]
    fn combine_terms<const K: usize>(terms: [(i8, &Self); K]) -> Self {
        Self::new(
            F::combine_terms(terms.map(|(factor, value)| (factor, &value.real))),
            F::combine_terms(terms.map(|(factor, value)| (factor, &value.imaginary))),
        )
    }

    #[inline(always)]
    fn borrow_factor(&self) -> impl Deref<Target = Self::Factor> {
        F::borrow_quadratic_factor(self)
    }

    #[inline(always)]
    fn multiply_by(&self, other: &Self) -> Self {
        Self::sum_products(&[[&*self.borrow_factor(), &*other.borrow_factor()]])
    }

    fn invert(self) -> Self {
        self.conjugate().multiply_by_base(&self.compute_norm().invert())
    }

    #[inline(always)]
    fn run_fused<R>(formula: impl FnOnce() -> R) -> R {
        F::run_fused(formula)
    }
}
