//! The Poseidon hash over the BLS12-381 scalar field.
//!
//! The two permutations are the instances for which the authors publish test vectors: `poseidonperm_x5_255_3` and
//! `poseidonperm_x5_255_5`. A hash permutes `[domain, inputs...]` once and returns element 1.

mod batch;
mod grain;
mod matrix;
mod permutation;

pub use batch::hash_many;
pub(crate) use batch::squeeze_many;
pub use permutation::{Arithmetic, Permutation, ScalarArithmetic};

use crate::{FieldElement, Scalar};
use std::sync::LazyLock;

/// The permutation of two-input hashes.
pub static WIDTH_3: LazyLock<Permutation<Scalar, 3>> = LazyLock::new(|| Permutation::generate(57));
/// The permutation of four-input hashes.
pub static WIDTH_5: LazyLock<Permutation<Scalar, 5>> = LazyLock::new(|| Permutation::generate(60));

/// The purpose of a hash. Its number is the capacity element of the permutation's input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Domain {
    /// `(spending_key, 0)`.
    AccountKey = 1,
    /// `(account_key, home_bank)`.
    AccountId = 2,
    /// `(owner, amount, is_registered, blinding)`.
    NoteCommitment = 3,
    /// `(spending_key, commitment, position, 0)`.
    Nullifier = 4,
    /// Four children in the note tree.
    NoteNode = 5,
    /// `(first, last)`: a range of account ids that are not frozen.
    FreezeGap = 6,
    /// Four children in the freeze tree.
    FreezeNode = 7,
    /// `(S.u, S.v, 0, 0)`, of which all four rate elements are used.
    EscrowKeystream = 8,
    /// `(account, floor)`: a held account's leaf in the freeze tree.
    HoldLeaf = 9,
    /// `(account, tracing_secret, packed fields, blinding)`.
    StateCommitment = 10,
    /// `(spending_key, account, subaccount + 64 * counter, PK.u)`.
    StateNullifier = 11,
    /// `(spending_key, account, id, PK.u)`.
    IdNullifier = 12,
    /// `(T.u, T.v, account, month)`, where `T = a*PK_month`.
    TracingKey = 13,
    /// `(tracing_key, subaccount, index, 0)`.
    TracingTag = 14,
    /// `(tracing_key, R.u, R.v, 0)`, of which up to four rate elements are used.
    PositionPads = 15,
    /// `(tracing_key, U.u, U.v, 0)`, where `U = r*PK_month`.
    BalancePad = 16,
}

impl Domain {
    /// Returns the capacity element.
    pub fn to_scalar(self) -> Scalar {
        Scalar::from(self as u64)
    }
}

/// Hashes two or four elements in constant time.
pub fn hash<const N: usize>(domain: Domain, inputs: &[FieldElement; N]) -> FieldElement {
    const { assert!(N == 2 || N == 4, "a hash has 2 or 4 inputs") };
    if N == 2 { absorb(&WIDTH_3, domain, inputs)[1].into() } else { absorb(&WIDTH_5, domain, inputs)[1].into() }
}

/// Returns the permutation of `[domain, inputs...]`.
pub(crate) fn absorb<const WIDTH: usize>(
    permutation: &Permutation<Scalar, WIDTH>,
    domain: Domain,
    inputs: &[FieldElement],
) -> [Scalar; WIDTH] {
    let state =
        std::array::from_fn(|index| if index == 0 { domain.to_scalar() } else { inputs[index - 1].to_scalar() });
    permutation.permute(&mut ScalarArithmetic, state)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn permute_counting_sequence<const WIDTH: usize>(permutation: &Permutation<Scalar, WIDTH>) -> [String; WIDTH] {
        let state = std::array::from_fn(|index| Scalar::from(index as u64));
        permutation.permute(&mut ScalarArithmetic, state).map(|element| hex::encode(element.to_bytes_be()))
    }

    /// The expected values are the authors' vectors, from `code/test_vectors.txt` of their `hadeshash` repository.
    #[test]
    fn matches_published_vectors() {
        let expected = [
            "28ce19420fc246a05553ad1e8c98f5c9d67166be2c18e9e4cb4b4e317dd2a78a",
            "51f3e312c95343a896cfd8945ea82ba956c1118ce9b9859b6ea56637b4b1ddc4",
            "3b2b69139b235626a0bfb56c9527ae66a7bf486ad8c11c14d1da0c69bbe0f79a",
        ];
        assert_eq!(permute_counting_sequence(&WIDTH_3), expected);
        let expected = [
            "2a918b9c9f9bd7bb509331c81e297b5707f6fc7393dcee1b13901a0b22202e18",
            "65ebf8671739eeb11fb217f2d5c5bf4a0c3f210e3f3cd3b08b5db75675d797f7",
            "2cc176fc26bc70737a696a9dfd1b636ce360ee76926d182390cdb7459cf585ce",
            "4dc4e29d283afd2a491fe6aef122b9a968e74eff05341f3cc23fda1781dcb566",
            "03ff622da276830b9451b88b85e6184fd6ae15c8ab3ee25a5667be8592cce3b1",
        ];
        assert_eq!(permute_counting_sequence(&WIDTH_5), expected);
    }

    #[test]
    fn separates_domains() {
        let inputs = [1, 2, 3, 4].map(FieldElement::from);
        assert_ne!(hash(Domain::NoteNode, &inputs), hash(Domain::FreezeNode, &inputs));
    }
}
