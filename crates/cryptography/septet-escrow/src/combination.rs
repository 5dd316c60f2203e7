//! Interpolation of five banks' decryption shares.

use crate::curve::{COFACTOR, combine_columns};
use crate::polynomial::compute_lagrange_numerators;
use crate::{ChunkHeader, VerifiedShares};
use septet_crypto::{EscrowPoint, QUORUM};
use std::collections::BTreeSet;

/// Returns the shared secret `S = x * R` of each target of a chunk.
///
/// Returns `None` unless `shares` come from five distinct banks and answer the same chunk in the same key epoch.
pub fn combine_shares(shares: [&VerifiedShares; QUORUM]) -> Option<Vec<EscrowPoint>> {
    let banks = shares.map(|shares| shares.header.bank);
    let has_same_request = |other: &&VerifiedShares| ChunkHeader { bank: banks[0], ..other.header } == shares[0].header;
    if BTreeSet::from(banks).len() < QUORUM || !shares.iter().all(has_same_request) {
        return None;
    }
    let factors = compute_lagrange_numerators(&banks).map(|numerator| COFACTOR * numerator);
    let secrets = combine_columns(&shares.map(|shares| shares.points.as_slice()), &factors);
    secrets.into_iter().map(|point| point.try_into().ok()).collect()
}
