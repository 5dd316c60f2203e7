//! A custodian that signs wrong decryption shares.

use anyhow::Result;
use septet_config::{BankDirectory, files};
use septet_crypto::{EscrowPoint, encode, get_escrow_generator};
use septet_escrow::ShareChunk;

const FRACTION_FILE: &str = "bad-share-fraction.json";

/// Makes the faulty custodian of `directory` corrupt `fraction` of its shares from now on, across restarts.
pub fn set_bad_share_fraction(directory: &BankDirectory, fraction: f64) -> Result<()> {
    files::write_json(&directory.path.join(FRACTION_FILE), &fraction)
}

pub(super) fn run_custodian(directory: &BankDirectory) -> Result<()> {
    let path = directory.path.join(FRACTION_FILE);
    septet_custodian::run_with(directory, move |chunk: &mut ShareChunk| {
        corrupt_shares(chunk, files::read_json(&path).unwrap_or(0.0))
    })
}

/// Replaces `fraction` of the shares, rounded up, with a point of the subgroup, so that only the proof exposes them.
fn corrupt_shares(chunk: &mut ShareChunk, fraction: f64) {
    let wrong_share = encode(&EscrowPoint::try_from(get_escrow_generator()).expect("the generator has prime order"));
    let count = (chunk.shares.len() as f64 * fraction).ceil() as usize;
    for index in rand::seq::index::sample(&mut rand::rng(), chunk.shares.len(), count) {
        chunk.shares[index].copy_from_slice(&wrong_share);
    }
}
