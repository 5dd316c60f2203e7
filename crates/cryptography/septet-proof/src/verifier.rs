//! Batch verification.

use crate::{Instance, Proof, ProofHints, VerifyingKey};
use rand_core::CryptoRng;
use septet_curve::BatchItem;

/// Returns whether every proof is valid for its inputs. The weights of the combined check come from `rng`, which no
/// payer or other bank may be able to predict.
#[must_use]
pub fn verify_batch(key: &VerifyingKey, items: &[(impl Instance, Proof)], rng: &mut impl CryptoRng) -> bool {
    with_batch_items(items, |items| key.get_batch_verifier().verify_batch(items, rng))
}

/// Returns the ascending indexes of the invalid proofs. With none, it costs one [`verify_batch`].
pub fn find_invalid_proofs(
    key: &VerifyingKey,
    items: &[(impl Instance, Proof)],
    rng: &mut impl CryptoRng,
) -> Vec<usize> {
    with_batch_items(items, |items| key.get_batch_verifier().find_invalid_items(items, rng))
}

/// Like [`find_invalid_proofs`], but returns the hints of each valid proof and `None` for each other.
pub fn verify_each_proof(
    key: &VerifyingKey,
    items: &[(impl Instance, Proof)],
    rng: &mut impl CryptoRng,
) -> Vec<Option<ProofHints>> {
    let results = with_batch_items(items, |items| key.get_batch_verifier().verify_each_item(items, rng));
    results.into_iter().map(|hints| hints.map(ProofHints)).collect()
}

/// Like [`verify_batch`], for proofs that another bank has accepted. `hints` are those of the first items.
///
/// It also accepts a valid proof to whose `A` or `C` a point of cofactor order was added, which proves the same statement.
#[must_use]
pub fn verify_relayed_batch(
    key: &VerifyingKey,
    items: &[(impl Instance, Proof)],
    hints: &[&ProofHints],
    rng: &mut impl CryptoRng,
) -> bool {
    let hints: Vec<_> = hints.iter().map(|hints| &hints.0).collect();
    with_batch_items(items, |items| key.get_batch_verifier().verify_relayed_batch(items, &hints, rng))
}

fn with_batch_items<R>(items: &[(impl Instance, Proof)], verify: impl FnOnce(&[BatchItem]) -> R) -> R {
    let converted: Vec<_> = items.iter().map(|(inputs, proof)| (inputs.list_scalars(), &proof.0)).collect();
    verify(&converted.iter().map(|(inputs, proof)| BatchItem { proof, inputs }).collect::<Vec<_>>())
}
