//! The proof that a contributor knows the secret by which it multiplied the previous parameters.

use crate::points::{Points, has_same_ratio};
use blstrs::{G1Affine, G1Projective, G2Affine, G2Projective};
use borsh::{BorshDeserialize, BorshSerialize};
use group::Group;
use septet_crypto::{Digest, Scalar, encode};

const HASH_TO_CURVE_DOMAIN: &[u8] = b"SEPTET-CEREMONY-V1-with-BLS12381G2_XMD:SHA-256_SSWU_RO_";

/// For each secret `x`, the points `x*G` and `x*H`, where `H` is a hash of the context and of `x*G`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct UpdateProof {
    commitments: Points<G1Projective>,
    responses: Points<G2Projective>,
}

fn derive_challenges(context: &Digest, commitments: &Points<G1Projective>) -> impl Iterator<Item = G2Projective> {
    let statement = encode(&(context, commitments));
    (0..=u8::MAX).map(move |index| G2Projective::hash_to_curve(&statement, HASH_TO_CURVE_DOMAIN, &[index]))
}

impl UpdateProof {
    /// The encoded size for three secrets.
    pub const MAX_SIZE: usize = 2 * size_of::<u32>() + 3 * (G1Affine::compressed_size() + G2Affine::compressed_size());

    /// `context` binds the ledger, the circuit, every earlier contribution and the contributor.
    pub fn new(context: &Digest, secrets: &[Scalar]) -> Self {
        let commitments = Points(secrets.iter().map(|secret| G1Projective::generator() * secret).collect());
        let responses = secrets.iter().zip(derive_challenges(context, &commitments));
        Self { responses: Points(responses.map(|(secret, challenge)| challenge * secret).collect()), commitments }
    }

    /// Returns whether the prover knows, for each `[old, new]` in `updates`, the scalar that maps `old` to `new`.
    pub fn verify(&self, context: &Digest, updates: &[[G1Projective; 2]]) -> bool {
        let (commitments, responses) = (&self.commitments.0, &self.responses.0);
        let verify_update = |(index, challenge): (usize, G2Projective)| {
            let pairs = [[G1Projective::generator(), commitments[index]], updates[index]];
            pairs.into_iter().all(|pair| has_same_ratio(pair, [challenge, responses[index]]))
        };
        [commitments.len(), responses.len()] == [updates.len(); 2]
            && (0..updates.len()).zip(derive_challenges(context, &self.commitments)).all(verify_update)
    }
}
