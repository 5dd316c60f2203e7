//! Decryption shares with one batched Chaum-Pedersen proof per chunk, and evidence of bad ones.

use crate::curve::{
    COFACTOR, GENERATOR, convert_integer, derive_weights, multiply_cleared_points, sum_products, sum_small_products,
};
use crate::linear_proof::{Equation, LinearProof, Statement};
use crate::polynomial::LAGRANGE_DENOMINATOR;
use crate::{EscrowKeySet, KeyShare};
use borsh::{BorshDeserialize, BorshSerialize};
use jubjub::{AffinePoint, ExtendedPoint, Fr};
use septet_crypto::{
    BankId, DecodeError, Digest, EscrowPoint, KeyEpoch, LedgerId, OrderId, PublicKey, Signature, SigningKey, decode,
    hash_value,
};
use std::io;
use zeroize::Zeroizing;

/// Number of targets in each chunk of an order. Only the last chunk may have fewer.
pub const CHUNK_SIZE: usize = 1024;

/// A share is `(x_i / SHARE_DIVISOR) * R`. Multiplying by the divisor turns every Lagrange coefficient into a small
/// multiple of the cofactor, so that combining five shares needs no full scalar multiplication.
pub(crate) const SHARE_DIVISOR: i64 = COFACTOR * LAGRANGE_DENOMINATOR;

/// The ciphertexts of one chunk of a reveal or identify order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct ChunkTargets {
    label_digest: Digest,
    points: Vec<EscrowPoint>,
}

impl ChunkTargets {
    /// Creates a chunk from the digest of its payment references or account ids, and their 1 to [`CHUNK_SIZE`]
    /// ephemeral keys `R`.
    pub fn new(label_digest: Digest, points: Vec<EscrowPoint>) -> Result<Self, DecodeError> {
        if !(1..=CHUNK_SIZE).contains(&points.len()) {
            return Err(DecodeError::new(format!("chunk has {} targets, expected 1 to {CHUNK_SIZE}", points.len())));
        }
        Ok(Self { label_digest, points })
    }

    /// Returns the targets' ephemeral keys.
    pub fn get_points(&self) -> &[EscrowPoint] {
        &self.points
    }

    /// Returns the digest by which an order commits to this chunk.
    pub fn compute_digest(&self) -> Digest {
        hash_value("septet/chunk-targets/v1", self)
    }

    fn to_affine_points(&self) -> Vec<AffinePoint> {
        self.points.iter().map(EscrowPoint::to_affine).collect()
    }
}

impl BorshDeserialize for ChunkTargets {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (label_digest, points) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::new(label_digest, points)?)
    }
}

/// What a chunk of shares answers. The weights, the challenge and the signature all bind it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkHeader {
    /// The ledger that committed the order.
    pub ledger_id: LedgerId,
    /// The order that authorizes the decryption.
    pub order_id: OrderId,
    /// The epoch of the key share.
    pub epoch: KeyEpoch,
    /// The bank that computed the shares.
    pub bank: BankId,
    /// The chunk's index in the order, from 0.
    pub chunk_index: u32,
    /// The result of [`ChunkTargets::compute_digest`].
    pub chunk_digest: Digest,
}

/// A share as two affine coordinates, not yet validated: a signed chunk with a malformed share is evidence too.
pub type DecryptionShare = [u8; 64];

/// One bank's decryption shares for one chunk, with a proof that covers them all.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShareChunk {
    /// What the shares answer.
    pub header: ChunkHeader,
    /// One share for each target.
    pub shares: Vec<DecryptionShare>,
    proof: LinearProof<1>,
}

impl std::fmt::Debug for ShareChunk {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("ShareChunk").field("header", &self.header).finish_non_exhaustive()
    }
}

impl KeyShare {
    /// Computes and proves this bank's shares for `targets`. The result is deterministic.
    ///
    /// The caller must have checked that a committed order covers `targets`.
    pub fn compute_chunk(
        &self,
        ledger_id: LedgerId,
        order_id: OrderId,
        chunk_index: u32,
        targets: &ChunkTargets,
    ) -> ShareChunk {
        let (bank, key_set, chunk_digest) = (self.get_bank(), self.get_key_set(), targets.compute_digest());
        let header = ChunkHeader { ledger_id, order_id, epoch: key_set.epoch, bank, chunk_index, chunk_digest };
        let inverse = convert_integer(SHARE_DIVISOR * COFACTOR).invert().expect("the divisor is not zero");
        let points = targets.to_affine_points();
        let products = multiply_cleared_points(&points, &Zeroizing::new(inverse * *self.secret));
        self.prove_shares(header, &points, products.iter().map(encode_share).collect())
    }

    pub(crate) fn prove_shares(
        &self,
        header: ChunkHeader,
        points: &[AffinePoint],
        shares: Vec<DecryptionShare>,
    ) -> ShareChunk {
        let digest = hash_shares(&header, &shares);
        let weights = derive_share_weights(digest, self.get_key_set(), header.bank, points.len());
        let target_sum = sum_products(points, &weights);
        let image = target_sum * *self.secret;
        let statement = build_statement(digest, self.get_key_set(), header.bank, target_sum, image);
        ShareChunk { header, shares, proof: statement.prove(std::array::from_ref(&self.secret)) }
    }
}

impl ShareChunk {
    /// Signs the chunk with the bank's custodian key.
    pub fn sign(self, key: &SigningKey) -> SignedShareChunk {
        let signature = key.sign(&self.compute_signed_digest(hash_shares(&self.header, &self.shares)));
        SignedShareChunk { chunk: self, signature }
    }

    fn compute_signed_digest(&self, share_digest: Digest) -> Digest {
        hash_value("septet/share-signature/v1", &(share_digest, &self.proof))
    }
}

/// The reason why a chunk of shares is not used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChunkError {
    /// The chunk answers another request. Anyone could have replayed it.
    #[error("share chunk is for another ledger, order, key epoch, bank or chunk")]
    WrongHeader,
    /// The bank did not sign the chunk. Anyone could have made it.
    #[error("signature of the share chunk is invalid")]
    InvalidSignature,
    /// The bank signed shares that are wrong, malformed, too few or too many.
    #[error("share chunk is signed but its proof is invalid")]
    BadShares,
}

/// A chunk of shares for which its bank is accountable.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedShareChunk {
    /// The signed content.
    pub chunk: ShareChunk,
    /// A signature by the bank's custodian key.
    pub signature: Signature,
}

/// One bank's shares for one chunk, after verification.
#[derive(Clone)]
pub struct VerifiedShares {
    pub(crate) header: ChunkHeader,
    pub(crate) points: Vec<AffinePoint>,
}

impl SignedShareChunk {
    /// Returns whether `signer` signed the chunk, whose shares may be bad.
    #[must_use]
    pub fn is_signed_by(&self, signer: &PublicKey) -> bool {
        let digest = hash_shares(&self.chunk.header, &self.chunk.shares);
        signer.verify(&self.chunk.compute_signed_digest(digest), &self.signature)
    }

    /// Checks that the chunk has `expected_header`, that `signer` signed it, and that its shares are correct.
    ///
    /// `signer` is the custodian key of the header's bank.
    pub fn verify(
        &self,
        expected_header: &ChunkHeader,
        targets: &ChunkTargets,
        key_set: &EscrowKeySet,
        signer: &PublicKey,
    ) -> Result<VerifiedShares, ChunkError> {
        let ShareChunk { header, shares, proof } = &self.chunk;
        if header != expected_header || header.epoch != key_set.epoch || header.chunk_digest != targets.compute_digest()
        {
            return Err(ChunkError::WrongHeader);
        }
        let digest = hash_shares(header, shares);
        if !signer.verify(&self.chunk.compute_signed_digest(digest), &self.signature) {
            return Err(ChunkError::InvalidSignature);
        }
        let points: Option<Vec<_>> = shares.iter().map(decode_share).collect();
        let points = points.filter(|points| points.len() == targets.points.len()).ok_or(ChunkError::BadShares)?;
        let weights = derive_share_weights(digest, key_set, header.bank, points.len());
        let target_sum = sum_products(&targets.to_affine_points(), &weights);
        let image = sum_small_products(&[(SHARE_DIVISOR, sum_products(&points, &weights))]);
        if build_statement(digest, key_set, header.bank, target_sum, image).verify(proof) {
            Ok(VerifiedShares { header: *header, points })
        } else {
            Err(ChunkError::BadShares)
        }
    }
}

/// The reason why evidence proves nothing against a bank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvidenceError {
    /// The bank did not sign this chunk for these targets, this ledger and this key epoch.
    #[error("evidence is not attributable to the bank: {0}")]
    NotAttributable(ChunkError),
    /// The bank's shares are correct.
    #[error("shares in the evidence are valid")]
    ValidShares,
}

/// Proof that a bank signed bad shares, which anyone can verify from the bank's public keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BadShareEvidence {
    /// The ciphertexts that the bank was asked to decrypt.
    pub targets: ChunkTargets,
    /// The bank's answer.
    pub signed_chunk: SignedShareChunk,
}

impl BadShareEvidence {
    /// Returns the header, which names the accused bank, the order and the key epoch.
    pub fn get_header(&self) -> &ChunkHeader {
        &self.signed_chunk.chunk.header
    }

    /// Checks the accusation. `key_set` is that of the header's epoch, and `signer` is the custodian key of the
    /// header's bank. No evidence against an honest bank passes, because its signature covers every input of the proof.
    pub fn verify(&self, ledger_id: LedgerId, key_set: &EscrowKeySet, signer: &PublicKey) -> Result<(), EvidenceError> {
        let expected_header = ChunkHeader { ledger_id, ..*self.get_header() };
        match self.signed_chunk.verify(&expected_header, &self.targets, key_set, signer) {
            Err(ChunkError::BadShares) => Ok(()),
            Err(error) => Err(EvidenceError::NotAttributable(error)),
            Ok(_) => Err(EvidenceError::ValidShares),
        }
    }
}

pub(crate) fn encode_share(point: &AffinePoint) -> DecryptionShare {
    let coordinates = [point.get_u().to_bytes(), point.get_v().to_bytes()];
    coordinates.as_flattened().try_into().expect("two coordinates have 64 bytes")
}

pub(crate) fn decode_share(share: &DecryptionShare) -> Option<AffinePoint> {
    decode(share).ok().as_ref().map(EscrowPoint::to_affine)
}

pub(crate) fn hash_shares(header: &ChunkHeader, shares: &[DecryptionShare]) -> Digest {
    hash_value("septet/share-chunk/v1", &(header, shares))
}

/// Derives the weights that combine a chunk's shares. They depend on `X_bank`, because the last dealer of a resharing
/// chooses its own key share, and could otherwise choose the one for which wrong shares have the correct sum.
pub(crate) fn derive_share_weights(
    share_digest: Digest,
    key_set: &EscrowKeySet,
    bank: BankId,
    count: usize,
) -> Vec<Fr> {
    derive_weights(hash_value("septet/share-weights/v1", &(share_digest, key_set.get_public_share(bank))), count)
}

/// Returns the Chaum-Pedersen statement that `X_bank = x * G` and `image = x * target_sum`.
pub(crate) fn build_statement(
    context: Digest,
    key_set: &EscrowKeySet,
    bank: BankId,
    target_sum: ExtendedPoint,
    image: ExtendedPoint,
) -> Statement {
    let key_equation = Equation::new(key_set.get_public_share(bank).to_extended(), 0, *GENERATOR);
    Statement { context, equations: vec![key_equation, Equation::new(image, 0, target_sum)] }
}
