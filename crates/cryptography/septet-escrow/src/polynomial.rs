//! Shamir sharing: polynomials of degree 4, their Feldman commitments, and Lagrange interpolation at zero.

use crate::curve::{GroupElement, convert_integer, sum_small_products};
use borsh::{BorshDeserialize, BorshSerialize};
use ff::Field;
use jubjub::{ExtendedPoint, Fr};
use rand::CryptoRng;
use septet_crypto::{BankId, QUORUM};
use zeroize::Zeroizing;

/// The least common denominator of the Lagrange coefficients of all sets of five banks.
pub(crate) const LAGRANGE_DENOMINATOR: i64 = 360;

/// A secret polynomial's coefficients, constant term first.
pub(crate) struct Polynomial(pub Zeroizing<Vec<Fr>>);

impl Polynomial {
    /// Generates a uniformly random polynomial of degree at most 4 with the given constant term.
    pub fn generate(constant_term: &Fr, rng: &mut impl CryptoRng) -> Self {
        let mut coefficients = Zeroizing::new(vec![*constant_term; QUORUM]);
        coefficients[1..].fill_with(|| Fr::random(rng));
        Self(coefficients)
    }

    pub fn evaluate(&self, bank: BankId) -> Fr {
        let argument = Fr::from(u64::from(bank.get()));
        self.0.iter().rev().fold(Fr::ZERO, |value, coefficient| value * argument + coefficient)
    }
}

/// A polynomial's five coefficients, each multiplied by `G`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Commitment(pub [GroupElement; QUORUM]);

impl Commitment {
    /// Returns `polynomial(argument) * G`.
    pub fn evaluate(&self, argument: u8) -> ExtendedPoint {
        let terms = (0..).zip(self.0).map(|(degree, point)| (i64::from(argument).pow(degree), point.to_extended()));
        sum_small_products(&terms.collect::<Vec<_>>())
    }
}

/// Returns the Lagrange coefficients at zero of five distinct `banks`, multiplied by [`LAGRANGE_DENOMINATOR`].
pub(crate) fn compute_lagrange_numerators(banks: &[BankId; QUORUM]) -> [i64; QUORUM] {
    let numbers = banks.map(|bank| i64::from(bank.get()));
    numbers.map(|number| {
        let others = numbers.iter().filter(|&&other| other != number);
        LAGRANGE_DENOMINATOR * others.clone().product::<i64>() / others.map(|other| other - number).product::<i64>()
    })
}

/// Returns the Lagrange coefficients at zero of five distinct `banks`.
pub(crate) fn compute_lagrange_coefficients(banks: &[BankId; QUORUM]) -> [Fr; QUORUM] {
    let inverse = convert_integer(LAGRANGE_DENOMINATOR).invert().expect("the denominator is not zero");
    compute_lagrange_numerators(banks).map(|numerator| convert_integer(numerator) * inverse)
}
