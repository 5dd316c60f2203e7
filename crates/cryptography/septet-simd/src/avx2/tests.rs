//! Runs the kernels on the extreme digits that the invariant of [`Vector`] allows, against integers of any size.

use std::{arch::asm, array, marker::PhantomData};

use num_bigint::BigInt;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::{
    is_supported,
    linear::{MAX_SMALL_FACTOR, Row},
    modulus::{DIGIT_BITS, HALF_RADIX, Modulus},
    vector::Vector,
};
use crate::{
    Lanes, MAX_PRODUCT_COUNT, Quadratic, is_lane_set,
    modulus::{BaseModulus, ScalarModulus},
};

const MAX_DIGIT: i64 = HALF_RADIX + (1 << 12);
/// The largest magnitude of a value, in multiples of the modulus.
const MAX_VALUE: f64 = 1.6;
const CASE_COUNT: usize = 4_000;

fn join_digits(digits: &[f64]) -> BigInt {
    assert!(digits.iter().all(|digit| digit.fract() == 0.0 && digit.abs() <= MAX_DIGIT as f64), "{digits:?}");
    digits.iter().rfold(BigInt::ZERO, |sum, &digit| (sum << DIGIT_BITS) + digit as i64)
}

/// Reads and builds values without their arithmetic.
struct Reference<M, const N: usize> {
    modulus: BigInt,
    field: PhantomData<M>,
}

impl<M: Modulus<N>, const N: usize> Reference<M, N> {
    fn new() -> Self {
        let modulus = M::WORDS.iter().rfold(BigInt::ZERO, |sum, &word| (sum << 64) + word);
        Self { modulus, field: PhantomData }
    }

    /// Returns each lane's integer, and checks the invariant.
    fn read_lanes(&self, value: Vector<M, N>) -> [BigInt; 4] {
        let mut rows = [Row::default(); 4];
        value.scatter(&mut rows, |row| row);
        let integers = rows.map(|row| join_digits(&row.0.as_flattened()[..N]));
        assert!(integers.iter().all(|integer| integer.magnitude() * 10u8 <= self.modulus.magnitude() * 16u8));
        integers
    }

    /// Equal signs give the largest columns, and digits next to 2^47 give the largest rounding errors and ties.
    fn generate_value(&self, rng: &mut StdRng) -> Vector<M, N> {
        let max_top_digit = (MAX_VALUE * M::DIGITS[N - 1]) as i64 - 3;
        let rows: [Row; 4] = array::from_fn(|_| {
            let (sign, pattern) = (if rng.random() { 1 } else { -1 }, rng.random_range(0..6));
            let mut row = Row::default();
            if pattern == 0 {
                let factor = f64::from(rng.random_range(-1..=1));
                row.0.as_flattened_mut()[..N].copy_from_slice(&M::DIGITS.map(|digit| digit * factor));
                return row;
            }
            for (index, digit) in row.0.as_flattened_mut()[..N].iter_mut().enumerate() {
                let limit = if index == N - 1 { max_top_digit } else { MAX_DIGIT };
                *digit = match pattern {
                    1 => sign * limit,
                    2 => sign * (limit - rng.random_range(0..1 << 13)),
                    3 => [-limit, limit][rng.random_range(0..2)],
                    4 => [0, 1, -1, HALF_RADIX, 1 - HALF_RADIX][rng.random_range(0..5)].clamp(-limit, limit),
                    _ => rng.random_range(-limit..=limit),
                } as f64;
            }
            row
        });
        Vector::gather(|lane| &rows[lane])
    }

    /// Checks that each lane of `actual`, times `2^shift`, is congruent to `get_expected(lane)`.
    fn assert_congruent(&self, actual: Vector<M, N>, shift: usize, get_expected: impl Fn(usize) -> BigInt) {
        for (lane, integer) in self.read_lanes(actual).into_iter().enumerate() {
            assert_eq!(((integer << shift) - get_expected(lane)) % &self.modulus, BigInt::ZERO);
        }
    }
}

fn check_prime_field<M: Modulus<N>, const N: usize>() {
    let (reference, mut rng, radix_bits) = (Reference::<M, N>::new(), StdRng::seed_from_u64(1), DIGIT_BITS * N);
    for _ in 0..CASE_COUNT {
        let [left, right] = [(); 2].map(|()| reference.generate_value(&mut rng));
        let [a, b] = [left, right].map(|value| reference.read_lanes(value));
        reference.assert_congruent(left + right, 0, |lane| &a[lane] + &b[lane]);
        reference.assert_congruent(left - right, 0, |lane| &a[lane] - &b[lane]);
        reference.assert_congruent(left.scale(MAX_SMALL_FACTOR), 0, |lane| &a[lane] * MAX_SMALL_FACTOR);
        for factors in [[4, 3, 2, 2, 1], [-8, 1, -1, 1, -1], [1, -1, 1, -1, 8]] {
            let terms = array::from_fn::<_, 5, _>(|index| (factors[index], [&left, &right][index % 2]));
            let get_term = |lane: usize, index: usize| &[&a, &b][index % 2][lane] * factors[index];
            let get_expected = |lane| (0..factors.len()).map(|index| get_term(lane, index)).sum();
            reference.assert_congruent(Vector::combine_terms(terms), 0, get_expected);
        }
        reference.assert_congruent(left * right, radix_bits, |lane| &a[lane] * &b[lane]);
        reference.assert_congruent(left.square(), radix_bits, |lane| &a[lane] * &a[lane]);
        for count in [3, 4, 5, MAX_PRODUCT_COUNT] {
            let sum = Vector::sum_products(&vec![[&left, &right]; count]);
            reference.assert_congruent(sum, radix_bits, |lane| &a[lane] * &b[lane] * count);
        }
        let elements: Vec<_> = left.to_elements().collect();
        reference.assert_congruent(Vector::from_fn(|lane| elements[lane]), 0, |lane| a[lane].clone());
        for (lane, integer) in a.iter().enumerate() {
            assert_eq!(is_lane_set(left.is_zero(), lane), integer % &reference.modulus == BigInt::ZERO);
        }
    }
}

fn check_constants<M: Modulus<N>, const N: usize>() {
    let modulus = Reference::<M, N>::new().modulus;
    assert_eq!(join_digits(&M::DIGITS), modulus);
    assert_eq!((&modulus * M::NEGATED_INVERSE as i64 + 1) % (1i64 << DIGIT_BITS), BigInt::ZERO);
    for (index, digits) in M::FOLDING_FACTORS.iter().enumerate() {
        let factor = join_digits(digits);
        assert!(factor.magnitude() * 2u8 < *modulus.magnitude());
        assert_eq!(((factor << (DIGIT_BITS * (N - 1 - index))) - 1) % &modulus, BigInt::ZERO);
    }

    // The inequalities of docs/arithmetic.md that depend on the modulus, in multiples of it.
    let folded_tops = M::FOLDING_FACTORS[..N - 1].iter().map(|digits| digits[N - 1].abs() + 1.0);
    let reduction_bound = 0.501 + folded_tops.sum::<f64>() / M::DIGITS[N - 1] / 2.0;
    let product_bound = MAX_VALUE * MAX_VALUE * (M::DIGITS[N - 1] + 1.0) / (1u64 << DIGIT_BITS) as f64;
    assert!(reduction_bound + M::MAX_SMALL_SUM_SIZE as f64 * product_bound <= MAX_VALUE, "{reduction_bound}");
    assert!(reduction_bound + 2.0 * MAX_PRODUCT_COUNT as f64 * product_bound <= 20.0);
    assert!(M::DIGITS[N - 1] > 29_000.0 && MAX_VALUE * M::DIGITS[N - 1] < 0.33 * MAX_DIGIT as f64);
}

#[test]
fn has_constants_that_satisfy_the_bounds() {
    check_constants::<BaseModulus, 8>();
    check_constants::<ScalarModulus, 6>();
}

#[test]
fn is_exact_at_extreme_digits_in_prime_fields() {
    if is_supported() {
        check_prime_field::<BaseModulus, 8>();
        check_prime_field::<ScalarModulus, 6>();
    }
}

#[test]
fn is_exact_at_extreme_digits_in_quadratic_extension() {
    if !is_supported() {
        return;
    }
    let (reference, mut rng, radix_bits) = (Reference::<BaseModulus, 8>::new(), StdRng::seed_from_u64(1), 384);
    for _ in 0..CASE_COUNT {
        let parts = [(); 4].map(|()| reference.generate_value(&mut rng));
        let [a, b, c, d] = parts.map(|value| reference.read_lanes(value));
        let [left, right] = [Quadratic::new(parts[0], parts[1]), Quadratic::new(parts[2], parts[3])];
        for count in [1, 2, 3, MAX_PRODUCT_COUNT] {
            let Quadratic { real, imaginary } = Quadratic::sum_products(&vec![[&left, &right]; count]);
            reference.assert_congruent(real, radix_bits, |lane| (&a[lane] * &c[lane] - &b[lane] * &d[lane]) * count);
            reference
                .assert_congruent(imaginary, radix_bits, |lane| (&a[lane] * &d[lane] + &b[lane] * &c[lane]) * count);
        }
        let Quadratic { real, imaginary } = left.square();
        reference.assert_congruent(real, radix_bits, |lane| &a[lane] * &a[lane] - &b[lane] * &b[lane]);
        reference.assert_congruent(imaginary, radix_bits, |lane| &a[lane] * &b[lane] * 2);
    }
}

#[test]
fn refuses_to_multiply_in_another_rounding_mode() {
    const DEFAULT_CONTROL_WORD: u32 = 0x1f80;
    if !is_supported() {
        return;
    }
    let one = Vector::<BaseModulus, 8>::one();
    for mode in 1..4 {
        let multiply = move || {
            // SAFETY: Rust forbids this, as the check exists for code that breaks that rule. The thread runs no
            // floating-point operation before the check.
            unsafe { asm!("ldmxcsr [{}]", in(reg) &(DEFAULT_CONTROL_WORD | mode << 13)) };
            (std::hint::black_box(one) * one).is_zero()
        };
        let payload = std::thread::spawn(multiply).join().expect_err("the multiplication must panic");
        assert!(payload.downcast_ref::<&str>().unwrap().contains("rounding mode"));
    }
}
