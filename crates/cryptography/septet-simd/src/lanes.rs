//! The interface that every backend implements.

use std::{
    ops::{Add, Deref, Mul, Neg, Sub},
    sync::LazyLock,
};

use crate::{Fp, Fr, Quadratic, macros::unroll};

/// The largest [`Lanes::LANE_COUNT`] of any backend.
pub const MAX_LANE_COUNT: usize = 8;

/// The largest term count of a base field value; see [`Lanes`].
pub const MAX_TERM_COUNT: u32 = 512;

/// The largest number of products in one call of [`Lanes::sum_products`].
pub const MAX_PRODUCT_COUNT: usize = 16;

/// Panics unless one call of [`Lanes::sum_products`] may have `product_count` products.
#[cfg(target_arch = "x86_64")]
#[inline]
pub(crate) fn assert_product_count(product_count: usize) {
    assert!((1..=MAX_PRODUCT_COUNT).contains(&product_count), "product count is outside 1..=MAX_PRODUCT_COUNT");
}

/// The largest number of terms in one call of [`Lanes::combine_terms`].
pub const MAX_COMBINED_TERM_COUNT: usize = 5;

/// The largest sum of the factors' magnitudes in one call of [`Lanes::combine_terms`].
pub const MAX_COMBINED_FACTOR: u32 = 12;

/// Panics unless [`Lanes::combine_terms`] accepts `terms`. For constant factors, the compiler removes the check.
#[inline(always)]
pub(crate) fn assert_combination<F>(terms: &[(i8, &F)]) {
    assert!((1..=MAX_COMBINED_TERM_COUNT).contains(&terms.len()), "term count is outside 1..=MAX_COMBINED_TERM_COUNT");
    let mut factor_sum = 0;
    unroll!(index < terms.len(), {
        assert!(terms[index].0 != 0, "a factor of the combination is zero");
        factor_sum += u32::from(terms[index].0.unsigned_abs());
    }, 0 1 2 3 4);
    assert!(factor_sum <= MAX_COMBINED_FACTOR, "the factors' magnitudes exceed MAX_COMBINED_FACTOR in total");
}

/// The result of [`Lanes::borrow_factor`] in a backend that has to convert the value.
struct ConvertedFactor<T>(T);

impl<T> Deref for ConvertedFactor<T> {
    type Target = T;

    #[inline(always)]
    fn deref(&self) -> &T {
        &self.0
    }
}

/// One bit per lane, with lane 0 in the least significant bit. Operations ignore the bits above the lane count.
pub type Mask = u8;

/// Returns the mask whose lane `i` is item `i` of `flags`, which has at most [`MAX_LANE_COUNT`] items.
#[inline]
pub fn build_mask(flags: impl IntoIterator<Item = bool>) -> Mask {
    flags.into_iter().enumerate().fold(0, |mask, (lane, flag)| mask | Mask::from(flag) << lane)
}

/// Returns whether `mask` contains `lane`.
#[inline]
pub fn is_lane_set(mask: Mask, lane: usize) -> bool {
    mask >> lane & 1 == 1
}

/// [`Self::LANE_COUNT`] elements of a field, with every operation applied lane by lane.
///
/// # Term counts
///
/// In the base field and its extension, linear operations need not reduce. A constructed value, a product and
/// the result of [`Self::normalize`] have a term count of 1; `a + b` and `a - b` add their operands' counts, and
/// `scale` multiplies the count by its factor. A result is unspecified if a count exceeds [`MAX_TERM_COUNT`], or half
/// of that for an operand of a [`Quadratic`] product. So a loop must not carry a sum from one iteration to the next
/// without multiplying or normalizing it. The scalar field has no such limit.
pub trait Lanes:
    Copy + Send + Sync + 'static + Add<Output = Self> + Sub<Output = Self> + Neg<Output = Self> + Mul<Output = Self>
{
    /// The number of elements in a value: a power of two, at most [`MAX_LANE_COUNT`].
    const LANE_COUNT: usize;
    /// The mask that contains every lane.
    const ALL_LANES: Mask = Mask::MAX >> (MAX_LANE_COUNT - Self::LANE_COUNT);

    /// One element in the representation of `blst`. Conversion costs up to one multiplication.
    type Element: Lanes<Element = Self::Element> + Default + PartialEq;
    /// One element in this backend's representation, for tables. Conversion only moves data and keeps term counts.
    /// The default value is zero.
    type Packed: Copy + Default + Send + Sync + 'static;
    /// A value in the form that the multiplier reads.
    type Factor: Copy + Send + Sync + 'static;

    /// Returns 0 in every lane.
    fn zero() -> Self;
    /// Returns 1 in every lane.
    fn one() -> Self;
    /// Builds a value from the element of each lane index.
    fn from_fn(get_element: impl Fn(usize) -> Self::Element) -> Self;
    /// Returns the element of each lane.
    fn to_elements(self) -> impl Iterator<Item = Self::Element>;
    /// Builds a value from the packed element of each lane index.
    fn gather<'a>(get_packed: impl Fn(usize) -> &'a Self::Packed) -> Self;
    /// Writes the first `output.len()` lanes, at most [`Self::LANE_COUNT`], through `get_packed`.
    fn scatter<T>(self, output: &mut [T], get_packed: impl Fn(&mut T) -> &mut Self::Packed);
    /// Returns the value whose lane `i` is lane `sources[i] % LANE_COUNT` of `self`.
    fn permute(self, sources: [u8; MAX_LANE_COUNT]) -> Self;
    /// Takes the lanes in `mask` from `if_set` and the others from `if_clear`.
    fn select(mask: Mask, if_set: Self, if_clear: Self) -> Self;
    /// Returns the lanes that are zero.
    fn is_zero(self) -> Mask;
    /// Returns the same elements with a term count of 1.
    fn normalize(self) -> Self;
    /// Returns `self * self`.
    fn square(&self) -> Self;
    /// Multiplies by a public `factor` in `1..=MAX_TERM_COUNT`.
    fn scale(self, factor: u32) -> Self;
    /// Does the part of a multiplication that depends on one operand only.
    fn to_factor(&self) -> Self::Factor;
    /// Returns the sum of 1 to [`MAX_PRODUCT_COUNT`] products, which share one modular reduction.
    fn sum_products(pairs: &[[&Self::Factor; 2]]) -> Self;
    /// Returns the inverse of each lane, or zero for zero. Prefer [`invert_batch`] for several values.
    fn invert(self) -> Self;

    /// Runs `formula` in a function compiled for this backend's instruction set; see [`fuse!`](crate::fuse).
    #[inline(always)]
    fn run_fused<R>(formula: impl FnOnce() -> R) -> R {
        formula()
    }

    /// Returns the sum of `factor * value` over `terms`, with the term count of those operations.
    ///
    /// A backend that reduces every sum reduces this one only once. The factors are public and not zero, and
    /// [`MAX_COMBINED_TERM_COUNT`] and [`MAX_COMBINED_FACTOR`] limit them.
    #[inline(always)]
    fn combine_terms<const K: usize>(terms: [(i8, &Self); K]) -> Self {
        assert_combination(&terms);
        let mut sum = *terms[0].1;
        unroll!(index < K, {
            let (factor, &value) = terms.as_slice()[index];
            let multiple = if factor.unsigned_abs() == 1 { value } else { value.scale(factor.unsigned_abs().into()) };
            sum = match (index == 0, factor > 0) {
                (true, true) => multiple,
                (true, false) => -multiple,
                (false, true) => sum + multiple,
                (false, false) => sum - multiple,
            };
        }, 0 1 2 3 4);
        sum
    }

    /// Like [`Self::to_factor`], without a copy if the multiplier reads the value as it is.
    #[inline(always)]
    fn borrow_factor(&self) -> impl Deref<Target = Self::Factor> {
        ConvertedFactor(self.to_factor())
    }

    /// Returns `self * other`. The operator takes its operands by value, so the compiler may have to copy them.
    #[inline(always)]
    fn multiply_by(&self, other: &Self) -> Self {
        *self * *other
    }

    /// Squares `count` times. The result has a term count of 1.
    fn square_repeatedly(&self, count: usize) -> Self {
        (0..count).fold(self.normalize(), |power, _| power.square())
    }

    /// Negates the lanes in `mask`.
    #[inline(always)]
    fn negate_lanes(&mut self, mask: Mask) {
        *self = Self::select(mask, -*self, *self);
    }

    /// Returns `element` in every lane.
    fn splat(element: Self::Element) -> Self {
        Self::from_fn(|_| element)
    }

    /// Loads one element per item of a non-empty `group`. Lanes beyond its length repeat earlier items.
    fn load_group<T>(group: &[T], get_element: impl Fn(&T) -> Self::Element) -> Self {
        Self::from_fn(|lane| get_element(group.get(lane).unwrap_or(&group[0])))
    }

    /// Applies [`Self::load_group`] to each chunk of [`Self::LANE_COUNT`] items.
    fn load_groups<T>(items: &[T], get_element: impl Fn(&T) -> Self::Element) -> impl Iterator<Item = Self> {
        items.chunks(Self::LANE_COUNT).map(move |group| Self::load_group(group, &get_element))
    }
}

/// Evaluates a formula over the [`Lanes`] type `$lanes` with its linear operations inlined.
///
/// Generic code is compiled for the baseline instruction set, so each vector addition in it is a function call that
/// passes its operands through memory. The result is the same with and without this macro.
#[macro_export]
macro_rules! fuse {
    ($lanes:ty, $formula:expr) => {
        <$lanes as $crate::Lanes>::run_fused(
            #[inline(always)]
            || $formula,
        )
    };
}

/// Lanes of a prime field.
pub trait PrimeLanes: Lanes {
    /// An integer as 64-bit words, least significant first.
    type Integer: Copy;

    /// Builds a value from the integer of each lane index, which must be below the modulus.
    fn from_integers(get_integer: impl Fn(usize) -> Self::Integer) -> Self;
    /// Returns the canonical integer of each lane.
    fn to_integers(self) -> impl Iterator<Item = Self::Integer>;
}

/// Lanes of the scalar field.
pub trait ScalarLanes: PrimeLanes<Element = Fr, Integer = [u64; 4]> {
    /// Like [`Lanes::to_factor`] without the copy: in this field, every value is ready for the multiplier.
    fn as_factor(&self) -> &Self::Factor;
}

/// Lanes of the base field, with the products of its extension, which [`Quadratic`] exposes as [`Lanes`].
pub trait BaseLanes: PrimeLanes<Element = Fp, Integer = [u64; 6]> {
    /// The extension's [`Lanes::Factor`].
    type QuadraticFactor: Copy + Send + Sync + 'static;

    /// Implements the extension's [`Lanes::to_factor`].
    fn to_quadratic_factor(value: &Quadratic<Self>) -> Self::QuadraticFactor;
    /// Implements the extension's [`Lanes::sum_products`].
    fn sum_quadratic_products(pairs: &[[&Self::QuadraticFactor; 2]]) -> Quadratic<Self>;
    /// Implements the extension's [`Lanes::square`].
    fn square_quadratic(value: &Quadratic<Self>) -> Quadratic<Self>;

    /// Implements the extension's [`Lanes::borrow_factor`].
    #[inline(always)]
    fn borrow_quadratic_factor(value: &Quadratic<Self>) -> impl Deref<Target = Self::QuadraticFactor> {
        ConvertedFactor(Self::to_quadratic_factor(value))
    }

    /// Returns `self / 8`, with a term count of 1.
    fn divide_by_eight(self) -> Self {
        static EIGHTH: LazyLock<Fp> = LazyLock::new(|| Fp::one().divide_by_eight());
        self * Self::splat(*EIGHTH)
    }
}

/// Inverts every lane of every value with one inversion and three multiplications per value. Zero stays zero.
pub fn invert_batch<F: Lanes>(values: &mut [F]) {
    let zero_masks: Vec<_> = values.iter().map(|value| value.is_zero()).collect();
    let replace_zeros = |values: &mut [F], replacement| {
        for (value, mask) in values.iter_mut().zip(&zero_masks) {
            *value = F::select(*mask, replacement, *value);
        }
    };
    replace_zeros(values, F::one());
    invert_nonzero_batch(values);
    replace_zeros(values, F::zero());
}

/// Like [`invert_batch`], except that a zero makes its lane zero in all values.
pub fn invert_nonzero_batch<F: Lanes>(values: &mut [F]) {
    divide_nonzero_batch(F::one(), values);
}

/// Like [`invert_nonzero_batch`], and multiplies every inverse by `numerator` with one multiplication in total.
pub fn divide_nonzero_batch<F: Lanes>(numerator: F, values: &mut [F]) {
    let Some((first, others)) = values.split_first_mut() else { return };
    let mut prefixes = Vec::with_capacity(others.len());
    fuse!(F, {
        for value in others.iter() {
            prefixes.push(*first);
            *first = *first * *value;
        }
        *first = first.invert() * numerator;
        for (value, prefix) in others.iter_mut().zip(&prefixes).rev() {
            (*first, *value) = (*first * *value, *first * *prefix);
        }
    });
}
