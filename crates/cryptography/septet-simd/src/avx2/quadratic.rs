//! Products in the quadratic extension, by Karatsuba's method with one reduction per coefficient.

use std::{arch::x86_64::*, marker::PhantomData, ops::Deref};

use super::{
    define_outlined_kernels,
    linear::{add_digits, subtract_digits},
    product::{add_product, multiply, reduce_sum},
    vector::Vector,
};
use crate::{BaseLanes, Quadratic, lanes::assert_product_count, modulus::BaseModulus};

type BaseVector = Vector<BaseModulus, 8>;

define_outlined_kernels! {
    /// `pairs` must not be empty.
    fn sum_products[](pairs: &[[&Quadratic<BaseVector>; 2]]) -> Quadratic<BaseVector> {
        let add_parts = |value: &Quadratic<BaseVector>| add_digits(&value.real.0, &value.imaginary.0);
        let [left, right] = pairs[0];
        let mut reals = multiply(&left.real.0, &right.real.0);
        let mut imaginaries = multiply(&left.imaginary.0, &right.imaginary.0);
        let mut sums = multiply(&add_parts(left), &add_parts(right));
        for [left, right] in &pairs[1..] {
            add_product(&mut reals, &left.real.0, &right.real.0);
            add_product(&mut imaginaries, &left.imaginary.0, &right.imaginary.0);
            add_product(&mut sums, &add_parts(left), &add_parts(right));
        }
        let columns = reals.as_flattened_mut().iter_mut().zip(imaginaries.as_flattened());
        for ((real, imaginary), sum) in columns.zip(sums.as_flattened_mut()) {
            *sum = _mm256_sub_epi64(*sum, _mm256_add_epi64(*real, *imaginary));
            *real = _mm256_sub_epi64(*real, *imaginary);
        }
        Quadratic::new(
            Vector(reduce_sum::<BaseModulus, 8>(&reals, 2 * pairs.len()), PhantomData),
            Vector(reduce_sum::<BaseModulus, 8>(&sums, 2 * pairs.len()), PhantomData),
        )
    }

    fn square[](value: &Quadratic<BaseVector>) -> Quadratic<BaseVector> {
        let (real, imaginary) = (&value.real.0, &value.imaginary.0);
        let doubled_product = multiply(&add_digits(real, real), imaginary);
        let difference_of_squares = multiply(&add_digits(real, imaginary), &subtract_digits(real, imaginary));
        Quadratic::new(
            Vector(reduce_sum::<BaseModulus, 8>(&difference_of_squares, 1), PhantomData),
            Vector(reduce_sum::<BaseModulus, 8>(&doubled_product, 2), PhantomData),
        )
    }
}

impl BaseLanes for BaseVector {
    type QuadraticFactor = Quadratic<Self>;

    #[inline(always)]
    fn to_quadratic_factor(value: &Quadratic<Self>) -> Quadratic<Self> {
        *value
    }

    #[inline(always)]
    fn borrow_quadratic_factor(value: &Quadratic<Self>) -> impl Deref<Target = Quadratic<Self>> {
        value
    }

    #[inline(always)]
    fn sum_quadratic_products(pairs: &[[&Quadratic<Self>; 2]]) -> Quadratic<Self> {
        assert_product_count(pairs.len());
        // SAFETY: `pairs` is not empty, so a `Vector` exists.
        unsafe { sum_products(pairs) }
    }

    #[inline(always)]
    fn square_quadratic(value: &Quadratic<Self>) -> Quadratic<Self> {
        // SAFETY: `value` exists.
        unsafe { square(value) }
    }
}
