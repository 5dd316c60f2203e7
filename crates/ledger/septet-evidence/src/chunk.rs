//! The recipient's rules for one chunk: check its ciphertexts, judge each bank's shares, and decrypt.

use crate::order::verify_entries;
use crate::{Row, VerifiedOrder};
use anyhow::{Context, Result, ensure};
use septet_crypto::{BankId, EscrowPoint, QUORUM};
use septet_escrow::{
    CHUNK_SIZE, ChunkError, ChunkHeader, ChunkTargets, EscrowKeySet, ResultSecretKey, SealedChunk, SignedShareChunk,
    VerifiedShares, combine_shares,
};
use septet_ledger::view::{ProvenEntries, ProvenEntry};
use septet_ledger::{DisclosureTarget, OrderKind, TargetLabel};

/// A chunk that its bank has provably signed for this request.
pub(crate) struct JudgedChunk {
    pub signed: SignedShareChunk,
    /// The shares, or `None` if they are bad.
    pub verified: Option<VerifiedShares>,
}

/// Returns whether an order of `kind` decrypts targets such as `label`.
pub fn is_target_of(kind: OrderKind, label: &TargetLabel) -> bool {
    match kind {
        OrderKind::Reveal => matches!(label, TargetLabel::Payment(_)),
        OrderKind::Identify => matches!(label, TargetLabel::Account(_)),
        _ => false,
    }
}

impl VerifiedOrder {
    /// Checks that `proven` holds exactly the committed operations that chunk `chunk_index` of the order names.
    pub(crate) fn verify_targets(&self, chunk_index: u32, proven: &ProvenEntries) -> Result<ChunkTargets> {
        let (disclosure, kind) = (self.get_disclosure(), self.get_order().content.get_kind());
        let actual = proven.entries.len();
        let expected = CHUNK_SIZE.min(disclosure.target_count as usize - chunk_index as usize * CHUNK_SIZE);
        ensure!(actual == expected, "the chunk has {actual} ledger entries, expected {expected}");
        verify_entries(&self.committees, proven)?;
        let convert_entry = |ProvenEntry { entry, operation, .. }: &ProvenEntry| {
            DisclosureTarget::from_operation(entry, operation)
                .filter(|target| is_target_of(kind, &target.label))
                .with_context(|| format!("entry {} cannot be a target of an order of kind {kind}", entry.sequence))
        };
        let targets =
            DisclosureTarget::build_chunk(&proven.entries.iter().map(convert_entry).collect::<Result<Vec<_>>>()?)?;
        let is_committed = targets.compute_digest() == disclosure.chunk_digests[chunk_index as usize];
        ensure!(is_committed, "the ledger entries are not the targets that the order commits to");
        Ok(targets)
    }

    /// Verifies that `signed` holds the correct shares of `bank` for chunk `chunk_index` under `key_set`.
    pub(crate) fn verify_shares(
        &self,
        (chunk_index, targets): (u32, &ChunkTargets),
        key_set: &EscrowKeySet,
        bank: BankId,
        signed: &SignedShareChunk,
    ) -> Result<VerifiedShares, ChunkError> {
        let expected_header = ChunkHeader {
            ledger_id: self.committees.get_genesis().get_ledger_id(),
            order_id: self.get_id(),
            epoch: key_set.epoch,
            bank,
            chunk_index,
            chunk_digest: self.get_disclosure().chunk_digests[chunk_index as usize],
        };
        self.verify_signed_chunk(&expected_header, targets, key_set, signed)
    }

    /// Verifies `signed` under each custodian key that the bank of `expected_header` has had since the order.
    pub(crate) fn verify_signed_chunk(
        &self,
        expected_header: &ChunkHeader,
        targets: &ChunkTargets,
        key_set: &EscrowKeySet,
        signed: &SignedShareChunk,
    ) -> Result<VerifiedShares, ChunkError> {
        let signers = self.list_keys(expected_header.bank, |member| member.custodian_key);
        let mut results = signers.iter().rev().map(|signer| signed.verify(expected_header, targets, key_set, signer));
        let is_signed = |result: &Result<_, _>| !matches!(result, Err(ChunkError::InvalidSignature));
        results.find(is_signed).unwrap_or(Err(ChunkError::InvalidSignature))
    }

    /// Opens and verifies the response of `bank`. A response that the bank has not provably signed for this request
    /// gives `None`: it counts as silence, never as a bad share.
    pub(crate) fn judge_response(
        &self,
        chunk: (u32, &ChunkTargets),
        key_set: &EscrowKeySet,
        bank: BankId,
        sealed: &SealedChunk,
        result_key: &ResultSecretKey,
    ) -> Option<JudgedChunk> {
        JudgedChunk::open(sealed, result_key, |signed| self.verify_shares(chunk, key_set, bank, signed))
    }
}

impl JudgedChunk {
    /// Opens `sealed`, and returns it with the result of `verify` if its bank has provably signed it.
    pub fn open(
        sealed: &SealedChunk,
        result_key: &ResultSecretKey,
        verify: impl FnOnce(&SignedShareChunk) -> Result<VerifiedShares, ChunkError>,
    ) -> Option<Self> {
        let signed = result_key.open_chunk(sealed).ok()?;
        match verify(&signed) {
            Ok(shares) => Some(JudgedChunk { signed, verified: Some(shares) }),
            Err(ChunkError::BadShares) => Some(JudgedChunk { signed, verified: None }),
            Err(ChunkError::WrongHeader | ChunkError::InvalidSignature) => None,
        }
    }
}

/// Decrypts the verified `entries` of a chunk with the first five of `shares`.
pub(crate) fn decrypt_rows(entries: &[ProvenEntry], shares: &[VerifiedShares]) -> Result<Vec<Row>> {
    Row::decrypt_targets(entries, &combine_quorum(shares)?)
}

/// Returns the secret of each target from the first five of `shares`.
pub(crate) fn combine_quorum(shares: &[VerifiedShares]) -> Result<Vec<EscrowPoint>> {
    let quorum = shares.first_chunk::<QUORUM>();
    let quorum = quorum.with_context(|| format!("{} banks sent valid shares, expected {QUORUM}", shares.len()))?;
    combine_shares(quorum.each_ref()).context("the shares are not of five banks in one key epoch")
}
