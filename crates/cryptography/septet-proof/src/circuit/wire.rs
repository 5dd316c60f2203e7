//! Linear combinations of the circuit's variables.

use ff::Field;
use septet_crypto::Scalar;
use std::ops::{Add, Mul, Sub};

/// What a wire records about its variables: a [`LinearCombination`] for setup, and nothing for proving.
pub(super) trait Terms: Clone + Default {
    fn from_variable(index: usize) -> Self;

    /// Returns `self + other * factor`.
    fn add_scaled(&self, other: &Self, factor: &Scalar) -> Self;
}

impl Terms for () {
    fn from_variable(_: usize) {}

    fn add_scaled(&self, _: &(), _: &Scalar) {}
}

/// Pairs of a variable index and its nonzero coefficient, sorted by index.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LinearCombination(pub Vec<(usize, Scalar)>);

impl LinearCombination {
    /// Returns the combination's value.
    pub fn evaluate(&self, variables: &[Scalar]) -> Scalar {
        self.0.iter().map(|&(index, coefficient)| variables[index] * coefficient).sum()
    }
}

impl Terms for LinearCombination {
    fn from_variable(index: usize) -> Self {
        Self(vec![(index, Scalar::ONE)])
    }

    fn add_scaled(&self, other: &Self, factor: &Scalar) -> Self {
        let mut terms = self.0.clone();
        for &(index, coefficient) in &other.0 {
            match terms.binary_search_by_key(&index, |term| term.0) {
                Ok(offset) => terms[offset].1 += coefficient * factor,
                Err(offset) => terms.insert(offset, (index, coefficient * factor)),
            }
        }
        terms.retain(|term| term.1 != Scalar::ZERO);
        Self(terms)
    }
}

/// A linear combination with its value. Linear operations on wires cost no constraint.
#[derive(Clone)]
pub(super) struct Wire<T> {
    pub value: Scalar,
    pub terms: T,
    /// Whether the wire depends on no variable. This follows from the circuit's structure, never from a value.
    pub is_constant: bool,
}

impl<T: Terms> Wire<T> {
    /// Returns variable 0, which is always 1.
    pub fn one() -> Self {
        Self { value: Scalar::ONE, terms: T::from_variable(0), is_constant: true }
    }

    pub fn zero() -> Self {
        Self::from_constant(Scalar::ZERO)
    }

    /// Returns `1 - self`.
    pub fn negate_bit(&self) -> Self {
        &Self::one() - self
    }

    pub fn from_constant(value: Scalar) -> Self {
        Self { value, terms: T::default().add_scaled(&T::from_variable(0), &value), is_constant: true }
    }

    /// Returns `self + other * factor`.
    pub fn add_scaled(&self, other: &Self, factor: &Scalar) -> Self {
        self.combine_terms(other, factor, self.value + other.value * factor)
    }

    fn combine_terms(&self, other: &Self, factor: &Scalar, value: Scalar) -> Self {
        Self {
            value,
            terms: self.terms.add_scaled(&other.terms, factor),
            is_constant: self.is_constant && other.is_constant,
        }
    }
}

impl<T: Terms> Add for &Wire<T> {
    type Output = Wire<T>;

    fn add(self, other: Self) -> Wire<T> {
        self.combine_terms(other, &Scalar::ONE, self.value + other.value)
    }
}

impl<T: Terms> Sub for &Wire<T> {
    type Output = Wire<T>;

    fn sub(self, other: Self) -> Wire<T> {
        self.combine_terms(other, &-Scalar::ONE, self.value - other.value)
    }
}

impl<T: Terms> Mul<Scalar> for &Wire<T> {
    type Output = Wire<T>;

    fn mul(self, factor: Scalar) -> Wire<T> {
        Wire {
            value: self.value * factor,
            terms: T::default().add_scaled(&self.terms, &factor),
            is_constant: self.is_constant,
        }
    }
}
