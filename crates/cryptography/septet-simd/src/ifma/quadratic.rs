//! Products in the quadratic extension, without passing intermediate values through memory.

use std::marker::PhantomData;

use super::{
    kernel::{self, Limbs},
    vector::{Vector, define_outlined_operations},
};
use crate::{BaseLanes, Quadratic, lanes::assert_product_count, modulus::BaseModulus};

type BaseVector = Vector<BaseModulus, 8>;

/// The prepared real part, imaginary part and sum of both, for Karatsuba's method.
#[derive(Clone, Copy)]
pub struct QuadraticFactor([Limbs<8>; 3]);

impl BaseVector {
    define_outlined_operations! {
        fn to_quadratic_factor_outlined(value: &Quadratic<Self>) -> QuadraticFactor {
            QuadraticFactor([
                kernel::prepare_factor::<BaseModulus, 8>(&value.real.0),
                kernel::prepare_factor::<BaseModulus, 8>(&value.imaginary.0),
                kernel::prepare_factor::<BaseModulus, 8>(&kernel::add(&value.real.0, &value.imaginary.0)),
            ])
        }

        fn sum_quadratic_products_outlined(pairs: &[[&QuadraticFactor; 2]]) -> Quadratic<Self> {
            let [mut reals, mut imaginaries] = [[kernel::splat(&[0; 8]); 2]; 2];
            for [left, right] in pairs {
                kernel::add_product(&mut imaginaries, &left.0[1], &right.0[1]);
            }
            let negated = [kernel::subtract(&reals[0], &imaginaries[0]), kernel::subtract(&reals[1], &imaginaries[1])];
            for [left, right] in pairs {
                kernel::add_product(&mut reals, &left.0[0], &right.0[0]);
            }
            let real = [kernel::add(&negated[0], &reals[0]), kernel::add(&negated[1], &reals[1])];
            let mut imaginary = [kernel::subtract(&negated[0], &reals[0]), kernel::subtract(&negated[1], &reals[1])];
            for [left, right] in pairs {
                kernel::add_product(&mut imaginary, &left.0[2], &right.0[2]);
            }
            let imaginary = Self(kernel::reduce_sum::<BaseModulus, 8>(imaginary), PhantomData);
            Quadratic::new(Self(kernel::reduce_sum::<BaseModulus, 8>(real), PhantomData), imaginary)
        }

        fn square_quadratic_outlined(value: &Quadratic<Self>) -> Quadratic<Self> {
            let (real, imaginary) = (&value.real.0, &value.imaginary.0);
            let (sum, difference) = (kernel::add(real, imaginary), kernel::subtract(real, imaginary));
            Quadratic::new(
                Self(kernel::multiply::<BaseModulus, 8>(&sum, &difference), PhantomData),
                Self(kernel::multiply::<BaseModulus, 8>(&kernel::add(real, real), imaginary), PhantomData),
            )
        }
    }
}

impl BaseLanes for BaseVector {
    type QuadraticFactor = QuadraticFactor;

    #[inline(always)]
    fn to_quadratic_factor(value: &Quadratic<Self>) -> QuadraticFactor {
        // SAFETY: `value` exists.
        unsafe { Self::to_quadratic_factor_outlined(value) }
    }

    #[inline(always)]
    fn sum_quadratic_products(pairs: &[[&QuadraticFactor; 2]]) -> Quadratic<Self> {
        assert_product_count(pairs.len());
        // SAFETY: `pairs` is not empty, and a factor only results from a `Vector`.
        unsafe { Self::sum_quadratic_products_outlined(pairs) }
    }

    #[inline(always)]
    fn square_quadratic(value: &Quadratic<Self>) -> Quadratic<Self> {
        // SAFETY: `value` exists.
        unsafe { Self::square_quadratic_outlined(value) }
    }
}
