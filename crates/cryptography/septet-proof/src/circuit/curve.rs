//! Jubjub scalar multiplication with the complete twisted Edwards addition law, which has no exceptional case.

use super::builder::Builder;
use super::wire::{Terms, Wire};
use ff::Field;
use septet_crypto::{MonthKey, Scalar};
use std::sync::LazyLock;

/// The curve is `-u^2 + v^2 = 1 + d*u^2*v^2`. Since `d` is not a square, no denominator below is zero on the curve.
pub(super) static EDWARDS_D: LazyLock<Scalar> =
    LazyLock::new(|| -Scalar::from(10240) * Scalar::from(10241).invert().expect("10241 is not zero"));

/// The affine coordinates `[u, v]` of a point that is known to be on the curve.
pub(super) type Point<T> = [Wire<T>; 2];

impl<T: Terms> Builder<T> {
    /// Multiplies a constant `base`. The tables of all windows are constants, so each costs 8 constraints.
    pub fn multiply_fixed_base(&mut self, base: &Point<T>, windows: &[[Wire<T>; 2]]) -> Point<T> {
        let mut table = self.build_table(base);
        let mut sum = self.select_point(&windows[0], &table);
        for window in &windows[1..] {
            let next_base = self.double_point(&table[2]);
            table = self.build_table(&next_base);
            let addend = self.select_point(window, &table);
            sum = self.add_points(&sum, &addend);
        }
        sum
    }

    /// Multiplies a variable `base`, at 22 constraints per window.
    pub fn multiply_variable_base(&mut self, base: &Point<T>, windows: &[[Wire<T>; 2]]) -> Point<T> {
        let table = self.build_table(base);
        let mut sum = self.select_point(&windows[windows.len() - 1], &table);
        for window in windows.iter().rev().skip(1) {
            sum = self.double_point(&sum);
            sum = self.double_point(&sum);
            let addend = self.select_point(window, &table);
            sum = self.add_points(&sum, &addend);
        }
        sum
    }

    /// Multiplies the point whose [`MonthKey::get_multiples`] are `multiples`. The four parts of the scalar share their
    /// doublings, so this costs 29 constraints per four `bits`.
    pub fn multiply_expanded_base(&mut self, multiples: &[Point<T>; 4], bits: &[Wire<T>]) -> Point<T> {
        let parts = bits.as_chunks::<{ MonthKey::PART_BITS }>().0;
        assert_eq!(bits.len(), multiples.len() * MonthKey::PART_BITS, "the scalar has one part for each multiple");
        let tables = [0, 2].map(|part| {
            let (low, high) = (&multiples[part], &multiples[part + 1]);
            (part, [[Wire::zero(), Wire::one()], low.clone(), high.clone(), self.add_points(low, high)])
        });
        let sum_column = |builder: &mut Self, bit: usize| {
            let [low, high] = tables.each_ref().map(|(part, table)| {
                builder.select_point(&[parts[*part][bit].clone(), parts[part + 1][bit].clone()], table)
            });
            builder.add_points(&low, &high)
        };
        let mut sum = sum_column(self, MonthKey::PART_BITS - 1);
        for bit in (0..MonthKey::PART_BITS - 1).rev() {
            sum = self.double_point(&sum);
            let addend = sum_column(self, bit);
            sum = self.add_points(&sum, &addend);
        }
        sum
    }

    /// Returns 0, 1, 2 and 3 times `base`.
    fn build_table(&mut self, base: &Point<T>) -> [Point<T>; 4] {
        let double = self.double_point(base);
        let triple = self.add_points(&double, base);
        [[Wire::zero(), Wire::one()], base.clone(), double, triple]
    }

    fn select_point(&mut self, window: &[Wire<T>; 2], table: &[Point<T>; 4]) -> Point<T> {
        [0, 1].map(|axis| self.select_option(window, table.each_ref().map(|point| &point[axis])))
    }

    fn add_points(&mut self, [left_u, left_v]: &Point<T>, [right_u, right_v]: &Point<T>) -> Point<T> {
        let all_products = self.multiply(&(left_u + left_v), &(right_u + right_v));
        let cross_products = [self.multiply(left_u, right_v), self.multiply(left_v, right_u)];
        self.finish_addition(&all_products, cross_products.each_ref())
    }

    fn double_point(&mut self, [u, v]: &Point<T>) -> Point<T> {
        let all_products = self.multiply(&(u + v), &(u + v));
        let cross_product = self.multiply(u, v);
        self.finish_addition(&all_products, [&cross_product; 2])
    }

    /// Completes a sum from `(u1 + v1)*(u2 + v2)`, `u1*v2` and `v1*u2`.
    fn finish_addition(&mut self, all_products: &Wire<T>, [first, second]: [&Wire<T>; 2]) -> Point<T> {
        let correction = &self.multiply(first, second) * *EDWARDS_D;
        let cross_sum = first + second;
        [
            self.divide(&cross_sum, &(&Wire::one() + &correction)),
            self.divide(&(all_products - &cross_sum), &(&Wire::one() - &correction)),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::circuit::builder::split_bits;
    use jubjub::{AffinePoint, Fr};
    use septet_crypto::{FieldElement, encoding::decode_hex};

    /// The values are Zcash's: the spending key base, and `ask` and `ak` of the first `sapling_key_components` vector.
    #[test]
    fn matches_published_jubjub_vector() {
        let [base, scalar, expected] = [
            "30b5f2aaad325630bcdddbce4d67656d05fd1cc2d037bb5375b6e96d9e01a1d7",
            "8548a14a473ea547aa2378402044f818cf1911cf5dd2054f678345f00d0e8806",
            "f344ec380fe1273e3098c2588c5d3a791fd7ba958032760777fd0efa8ef11620",
        ]
        .map(|text| decode_hex::<[u8; 32]>(text).unwrap());
        let [base, expected] = [base, expected].map(|bytes| AffinePoint::from_bytes(bytes).unwrap());
        assert_eq!(AffinePoint::from(base * Fr::from_bytes(&scalar).unwrap()), expected);

        let to_scalars =
            |point: AffinePoint| [point.get_u(), point.get_v()].map(|value| FieldElement::from(value).to_scalar());
        let mut builder = Builder::<()>::new(0);
        let bits = split_bits::<252>(&scalar).map(|bit| builder.allocate_bit(bit));
        let variable_base = to_scalars(base).map(|value| builder.allocate_variable(value));
        let multiples = (MonthKey::new(base.try_into().unwrap()).get_multiples())
            .map(|point| to_scalars(point.to_affine()).map(|value| builder.allocate_variable(value)));
        let products = [
            builder.multiply_expanded_base(&multiples, &bits),
            builder.multiply_fixed_base(&to_scalars(base).map(Wire::from_constant), bits.as_chunks().0),
            builder.multiply_variable_base(&variable_base, bits.as_chunks().0),
        ];
        assert_eq!(products.map(|point| point.map(|wire| wire.value)), [to_scalars(expected); 3]);
    }

    #[test]
    fn has_a_complete_addition_law() {
        assert!(bool::from(EDWARDS_D.sqrt().is_none() & (-Scalar::ONE).sqrt().is_some()));
    }
}
