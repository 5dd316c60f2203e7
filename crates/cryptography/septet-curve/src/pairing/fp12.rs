//! The extension `Fp12 = Fp2[w] / (w^6 - (1 + u))`.
//!
//! Each coefficient of a product is one sum of products, which stays in registers. A Karatsuba tower needs fewer
//! multiplications but is slower in lanes; see `journal/lane-arithmetic.md`.

use std::array;

use septet_simd::{BaseLanes, Lanes, Quadratic, fuse};

pub const COEFFICIENT_COUNT: usize = 6;

/// A line of the Miller loop: the function `constant + x_factor * x * w^2 + y_factor * y * w^3` of a G1 point.
#[derive(Clone, Copy)]
pub struct Line<F> {
    pub constant: Quadratic<F>,
    pub x_factor: Quadratic<F>,
    pub y_factor: Quadratic<F>,
}

/// The value `2 * half_constant + 2 * half_quadratic * w^2 + w^3` of a line.
pub struct MonicLine<F> {
    pub half_constant: Quadratic<F>,
    pub half_quadratic: Quadratic<F>,
}

/// The coefficient of each power of `w`.
#[derive(Clone, Copy)]
pub struct Fp12<F>(pub [Quadratic<F>; COEFFICIENT_COUNT]);

/// Returns the factor for a product whose power of `w` wraps around: `coefficient * w^6`.
#[inline(never)]
fn to_wrapped_factor<F: BaseLanes>(coefficient: &Quadratic<F>) -> F::QuadraticFactor {
    fuse!(F, coefficient.multiply_by_nonresidue().to_factor())
}

#[inline(never)]
fn to_doubled_factor<F: BaseLanes>(coefficient: &Quadratic<F>) -> F::QuadraticFactor {
    fuse!(F, coefficient.scale(2).to_factor())
}

/// The values of the product of a polynomial of degree 2 in `w^2` and the even part of a [`MonicLine`].
struct LineProducts<F> {
    at_zero: Quadratic<F>,
    half_at_one: Quadratic<F>,
    half_at_minus_one: Quadratic<F>,
    at_infinity: Quadratic<F>,
}

impl<F: BaseLanes> LineProducts<F> {
    /// `line_values` are in the order of the fields.
    #[inline(always)]
    fn compute([low, middle, high]: [&Quadratic<F>; 3], line_values: [&F::QuadraticFactor; 4]) -> Self {
        let sum = Quadratic::combine_terms([(1, low), (1, high), (1, middle)]);
        let alternating_sum = Quadratic::combine_terms([(1, low), (1, high), (-1, middle)]);
        Self {
            at_zero: Quadratic::sum_products(&[[&*low.borrow_factor(), line_values[0]]]),
            half_at_one: Quadratic::sum_products(&[[&*sum.borrow_factor(), line_values[1]]]),
            half_at_minus_one: Quadratic::sum_products(&[[&*alternating_sum.borrow_factor(), line_values[2]]]),
            at_infinity: Quadratic::sum_products(&[[&*high.borrow_factor(), line_values[3]]]),
        }
    }

    /// Returns the constant coefficient plus `wrapped * w^6`.
    #[inline(always)]
    fn interpolate_low(&self, wrapped: &Quadratic<F>) -> Quadratic<F> {
        let (Quadratic { real, imaginary }, top, low) = (wrapped, &self.at_infinity, &self.at_zero);
        Quadratic::new(
            F::combine_terms([(1, real), (1, &top.real), (-1, imaginary), (-1, &top.imaginary), (1, &low.real)]),
            F::combine_terms([(1, real), (1, &top.real), (1, imaginary), (1, &top.imaginary), (1, &low.imaginary)]),
        )
        .normalize()
    }

    /// Returns the coefficient of `w^2` plus `summand`.
    #[inline(always)]
    fn interpolate_middle(&self, summand: &Quadratic<F>) -> Quadratic<F> {
        let Self { half_at_one, half_at_minus_one, at_infinity, .. } = self;
        Quadratic::combine_terms([(1, summand), (1, half_at_one), (-1, half_at_minus_one), (-1, at_infinity)])
            .normalize()
    }

    /// Returns the coefficient of `w^4` plus `summand`.
    #[inline(always)]
    fn interpolate_high(&self, summand: &Quadratic<F>) -> Quadratic<F> {
        let Self { half_at_one, half_at_minus_one, at_zero, .. } = self;
        Quadratic::combine_terms([(1, summand), (1, half_at_one), (1, half_at_minus_one), (-1, at_zero)]).normalize()
    }
}

impl<F: BaseLanes> Fp12<F> {
    pub fn one() -> Self {
        Self(array::from_fn(|power| if power == 0 { Quadratic::one() } else { Quadratic::zero() }))
    }

    /// Returns the `p^6`-th power.
    pub fn conjugate(&self) -> Self {
        Self(array::from_fn(|power| if power % 2 == 1 { -self.0[power] } else { self.0[power] }))
    }

    pub fn multiply(&self, other: &Self) -> Self {
        let (left, right) = (self.0.each_ref().map(Lanes::to_factor), other.0.each_ref().map(Lanes::to_factor));
        let wrapped = other.0.each_ref().map(to_wrapped_factor);
        Self(array::from_fn(|power| {
            Quadratic::sum_products(&array::from_fn::<_, COEFFICIENT_COUNT, _>(|index| {
                match power.checked_sub(index) {
                    Some(difference) => [&left[index], &right[difference]],
                    None => [&left[index], &wrapped[power + COEFFICIENT_COUNT - index]],
                }
            }))
        }))
    }

    pub fn square_in_place(&mut self) {
        let [c0, c1, c2, c3, c4, c5] = &mut self.0;
        let plain = [&c0.to_factor(), &c1.to_factor(), &c2.to_factor()];
        let [wrapped_3, wrapped_4, wrapped_5] =
            [&to_wrapped_factor(c3), &to_wrapped_factor(c4), &to_wrapped_factor(c5)];
        let [double_1, double_2, double_3] = [&to_doubled_factor(c1), &to_doubled_factor(c2), &to_doubled_factor(c3)];
        let [double_4, double_5] = [&to_doubled_factor(c4), &to_doubled_factor(c5)];
        let [plain_3, plain_4, plain_5] = [&c3.to_factor(), &c4.to_factor(), &c5.to_factor()];
        let sum = Quadratic::sum_products;
        *c0 = sum(&[[plain[0]; 2], [double_1, wrapped_5], [double_2, wrapped_4], [plain_3, wrapped_3]]);
        *c1 = sum(&[[plain[0], double_1], [double_2, wrapped_5], [double_3, wrapped_4]]);
        *c2 = sum(&[[plain[0], double_2], [plain[1]; 2], [double_3, wrapped_5], [plain_4, wrapped_4]]);
        *c3 = sum(&[[plain[0], double_3], [plain[1], double_2], [double_4, wrapped_5]]);
        *c4 = sum(&[[plain[0], double_4], [plain[1], double_3], [plain[2]; 2], [plain_5, wrapped_5]]);
        *c5 = sum(&[[plain[0], double_5], [plain[1], double_4], [plain[2], double_3]]);
    }

    /// Multiplies by the value of `line` at `(x, y)`.
    #[inline(never)]
    pub fn multiply_by_line(&mut self, line: &Line<F>, x: &F, y: &F) {
        let x_term = fuse!(F, line.x_factor.multiply_by_base(x));
        let y_term = fuse!(F, line.y_factor.multiply_by_base(y));
        let [line_0, line_2, line_3] = [&line.constant.to_factor(), &x_term.to_factor(), &y_term.to_factor()];
        let [wrapped_2, wrapped_3] = [&to_wrapped_factor(&x_term), &to_wrapped_factor(&y_term)];
        let [c0, c1, c2, c3, c4, c5] = &self.0;
        let own =
            [&c0.to_factor(), &c1.to_factor(), &c2.to_factor(), &c3.to_factor(), &c4.to_factor(), &c5.to_factor()];
        for (power, coefficient) in self.0.iter_mut().enumerate() {
            *coefficient = Quadratic::sum_products(&[
                [own[power], line_0],
                [own[(power + 4) % COEFFICIENT_COUNT], if power < 2 { wrapped_2 } else { line_2 }],
                [own[(power + 3) % COEFFICIENT_COUNT], if power < 3 { wrapped_3 } else { line_3 }],
            ]);
        }
    }

    /// Multiplies by `line` with eight products in `Fp2`. The even and the odd coefficients each form a polynomial of
    /// degree 2 in `w^2`, whose product with the line's even part is interpolated from 0, 1, -1 and infinity.
    #[inline(never)]
    pub fn multiply_by_monic_line(&mut self, line: &MonicLine<F>) {
        fuse!(F, {
            let MonicLine { half_constant, half_quadratic } = line;
            let [line_at_zero, line_at_infinity] =
                [half_constant.scale(2).to_factor(), half_quadratic.scale(2).to_factor()];
            let half_line_at_one = (*half_constant + *half_quadratic).to_factor();
            let half_line_at_minus_one = (*half_constant - *half_quadratic).to_factor();
            let line_values = [&line_at_zero, &half_line_at_one, &half_line_at_minus_one, &line_at_infinity];
            let [c0, c1, c2, c3, c4, c5] = &mut self.0;
            let even = LineProducts::compute([c0, c2, c4], line_values);
            let odd = LineProducts::compute([c1, c3, c5], line_values);
            // The line's term `w^3` exchanges the two halves of the coefficients, and the upper half wraps around.
            (*c0, *c3) = (even.interpolate_low(c3), odd.interpolate_middle(c0));
            (*c1, *c4) = (odd.interpolate_low(c4), even.interpolate_high(c1));
            (*c2, *c5) = (even.interpolate_middle(&c5.multiply_by_nonresidue()), odd.interpolate_high(c2));
        });
    }

    /// Returns the inverse, or zero for zero, through the norms to `Fp6 = Fp2[w^2]` and to `Fp2`.
    pub fn invert(&self) -> Self {
        let conjugate = self.conjugate();
        let [a0, _, a1, _, a2, _] = self.multiply(&conjugate).0;
        let b0 = a0.square() - (a1 * a2).multiply_by_nonresidue();
        let b1 = a2.square().multiply_by_nonresidue() - a0 * a1;
        let b2 = a1.square() - a0 * a2;
        let norm_inverse = (a0 * b0 + (a1 * b2 + a2 * b1).multiply_by_nonresidue()).invert();
        let zero = Quadratic::zero();
        conjugate.multiply(&Self([b0 * norm_inverse, zero, b1 * norm_inverse, zero, b2 * norm_inverse, zero]))
    }

    /// Squares an element of the cyclotomic subgroup with three squarings in `Fp4 = Fp2[w^3]`, as Granger and Scott
    /// do: `(A + B w + C w^2)^2 = (3 A^2 - 2 A') + (3 w^3 C^2 + 2 B') w + (3 B^2 - 2 C') w^2`, where `'` conjugates.
    pub fn square_cyclotomic(&self) -> Self {
        let mut square = *self;
        for (source, even_target, odd_target) in [(0, 0, 3), (1, 2, 5), (2, 4, 1)] {
            fuse!(F, {
                let (low, high) = (&self.0[source], &self.0[source + 3]);
                let cross = *low * *high;
                let even =
                    (*low + *high) * (*low + high.multiply_by_nonresidue()) - cross - cross.multiply_by_nonresidue();
                let odd = if odd_target == 1 { cross.multiply_by_nonresidue() } else { cross };
                square.0[even_target] = (even.scale(3) - self.0[even_target].scale(2)).normalize();
                square.0[odd_target] = (odd.scale(6) + self.0[odd_target].scale(2)).normalize();
            });
        }
        square
    }
}
