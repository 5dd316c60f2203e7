//! The files in which a court receives a statement, and their offline verification.

use super::Statement;
use super::trace::{Secrets, Trace, TraceChunk};
use crate::bundle::extend_committees;
use crate::chunk::combine_quorum;
use crate::frame::decode_file;
use crate::summary::Verdict;
use crate::{Summary, VerifiedOrder};
use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use septet_crypto::{BANK_COUNT, BankId, Digest, QUORUM, Signature, encode};
use septet_escrow::{ChunkError, ResultSecretKey, SealedChunk, SealedRecord, SignedShareChunk};
use septet_ledger::view::{CertifiedMonthKeys, ProvenEntries};
use septet_ledger::{ChainLink, CommitteeChain};
use std::collections::{BTreeMap, BTreeSet};

/// All that proves a statement. It has no rows, because a verifier decrypts them.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct StatementBundle {
    /// The committee changes and restarts.
    pub changes: Vec<ChainLink>,
    /// The replacements of approval keys that precede the order, and the order with its approvals.
    pub order_proof: ProvenEntries,
    /// The public shares of the escrow key and the monthly keys, in the epoch of all `shares`.
    pub keys: CertifiedMonthKeys,
    /// The ciphertexts.
    pub trace: Trace,
    /// The custodians' signatures of the trace.
    pub attestations: BTreeMap<BankId, Signature>,
    /// For each chunk in the order of their ids, five banks' valid shares and all bad ones.
    pub shares: Vec<Vec<SignedShareChunk>>,
}

/// A [`StatementBundle`] that only the court's key opens.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SealedStatement {
    /// The bundle with only the shares of the tracing points.
    pub(super) bundle: SealedRecord,
    /// The custodians' responses for each further chunk.
    pub(super) responses: Vec<BTreeMap<BankId, SealedChunk>>,
}

/// What a valid [`StatementBundle`] proves.
#[derive(Clone, Debug)]
pub struct VerifiedStatement {
    /// The order.
    pub order: VerifiedOrder,
    /// The result.
    pub statement: Statement,
    /// The banks that attest that their own ledger has exactly these operations of the accounts.
    pub attesting_banks: Vec<BankId>,
    /// The banks that signed bad shares.
    pub cheating_banks: BTreeSet<BankId>,
}

impl VerifiedOrder {
    pub(super) fn is_attestation(&self, bank: BankId, digest: &Digest, signature: &Signature) -> bool {
        self.list_keys(bank, |member| member.custodian_key).iter().any(|key| key.verify(digest, signature))
    }
}

impl StatementBundle {
    /// The first bytes of the file.
    pub const SIGNATURE: &[u8] = b"septet-statement-v1\n";

    /// Returns the file.
    pub fn to_bytes(&self) -> Vec<u8> {
        [Self::SIGNATURE, &encode(self)].concat()
    }

    /// Decodes the file.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        ensure!(
            !bytes.starts_with(SealedStatement::SIGNATURE),
            "the file is a sealed bundle; `septet audit open` turns it into an evidence bundle"
        );
        decode_file(bytes, Self::SIGNATURE)
    }

    fn verify_order(&self, committees: &CommitteeChain) -> Result<VerifiedOrder> {
        let committees = extend_committees(committees.clone(), self.changes.clone())?;
        self.keys.verify(&committees).context("the key state is not certified")?;
        VerifiedOrder::verify_any_kind(&committees, &self.order_proof)
    }

    fn list_chunks(&self) -> Vec<TraceChunk> {
        [self.trace.targets.list_chunks(), self.trace.list_chunks()].concat()
    }

    /// Verifies the bundle against `committees`, a genesis or a chain, and decrypts the statement.
    pub fn verify(&self, committees: &CommitteeChain) -> Result<VerifiedStatement> {
        let order = self.verify_order(committees)?;
        let scope = order.get_statement_scope().context("the order is not a statement order")?;
        let (digest, attestation_count) =
            (self.trace.compute_attestation_digest(order.get_id()), self.attestations.len());
        ensure!(attestation_count >= QUORUM, "{attestation_count} banks attest the operations, expected {QUORUM}");
        for (&bank, signature) in &self.attestations {
            ensure!(order.is_attestation(bank, &digest, signature), "the attestation of bank {bank} is invalid");
        }
        let chunks = self.list_chunks();
        ensure!(
            self.shares.len() == chunks.len(),
            "the bundle has {} chunks, expected {}",
            self.shares.len(),
            chunks.len()
        );
        let verify_chunk = |(chunk, shares): (&TraceChunk, &Vec<SignedShareChunk>)| {
            ensure!(shares.len() <= BANK_COUNT, "chunk {:?} has shares of {} banks", chunk.id, shares.len());
            let (mut valid_shares, mut cheating_banks) = (Vec::new(), Vec::new());
            for signed in shares {
                let bank = signed.chunk.header.bank;
                match chunk.verify_shares((&order, &self.keys), bank, signed) {
                    Err(ChunkError::BadShares) => cheating_banks.push(bank),
                    result => valid_shares
                        .push(result.with_context(|| format!("chunk {:?} of bank {bank} is invalid", chunk.id))?),
                }
            }
            let secrets = combine_quorum(&valid_shares).with_context(|| format!("chunk {:?} is invalid", chunk.id))?;
            Ok(((chunk.id, secrets), cheating_banks))
        };
        let results = chunks.par_iter().zip(&self.shares).map(verify_chunk).collect::<Result<Vec<_>>>()?;
        let (secrets, cheating_banks): (Secrets, Vec<_>) = results.into_iter().unzip();
        Ok(VerifiedStatement {
            statement: Statement::decrypt(scope, &self.trace, &secrets)?,
            attesting_banks: self.attestations.keys().copied().collect(),
            cheating_banks: cheating_banks.into_iter().flatten().collect(),
            order,
        })
    }
}

impl SealedStatement {
    /// The first bytes of the file.
    pub const SIGNATURE: &[u8] = b"septet-unopened-statement-v1\n";

    /// Returns the file.
    pub fn to_bytes(&self) -> Vec<u8> {
        [Self::SIGNATURE, &encode(self)].concat()
    }

    /// Decodes the file.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        ensure!(
            !bytes.starts_with(StatementBundle::SIGNATURE),
            "the file is an evidence bundle, which is already open; `septet audit verify` checks it"
        );
        decode_file(bytes, Self::SIGNATURE)
    }

    /// Returns the banks whose response to any chunk of balances or escrows is missing.
    pub fn list_silent_banks(&self) -> Vec<BankId> {
        let is_silent = |bank: &BankId| self.responses.iter().any(|responses| !responses.contains_key(bank));
        BankId::ALL.into_iter().filter(is_silent).collect()
    }

    /// Opens every response with `court_key`, and returns the bundle with each bank's verdicts on those responses.
    pub fn open(&self, committees: &CommitteeChain, court_key: &ResultSecretKey) -> Result<(StatementBundle, Summary)> {
        let mut bundle: StatementBundle = court_key.open_record(&self.bundle).ok().with_context(|| {
            format!(
                "key {} is not the recipient of this sealed bundle, or the file is damaged",
                court_key.get_public_key()
            )
        })?;
        let (order, chunks) = (bundle.verify_order(committees)?, bundle.trace.list_chunks());
        ensure!(
            self.responses.len() == chunks.len(),
            "the file has {} chunks, expected {}",
            self.responses.len(),
            chunks.len()
        );
        let judge_chunk = |(chunk, responses): (&TraceChunk, &BTreeMap<BankId, SealedChunk>)| {
            let judge =
                |(&bank, sealed)| Some((bank, chunk.judge_response((&order, &bundle.keys), bank, sealed, court_key)?));
            Vec::from_iter(
                responses
                    .iter()
                    .filter_map(judge)
                    .map(|(bank, judged)| (bank, judged.signed, judged.verified.is_some())),
            )
        };
        let judged_chunks: Vec<_> = chunks.par_iter().zip(&self.responses).map(judge_chunk).collect();
        let mut summary = Summary::with_counts(order.get_traced_accounts().len() as u32, chunks.len() as u32);
        for judged in judged_chunks {
            let (mut verdicts, mut shares, mut valid_count) = ([None; BANK_COUNT], Vec::new(), 0);
            for (bank, signed, is_valid) in judged {
                summary.record_verdict(&mut verdicts, bank, if is_valid { Verdict::Valid } else { Verdict::Bad });
                valid_count += usize::from(is_valid);
                shares.extend((!is_valid || valid_count <= QUORUM).then_some(signed));
            }
            let list_banks = |verdict| {
                Vec::from_iter((1..).zip(verdicts).filter(|(_, own)| *own == verdict).map(|(bank, _): (u8, _)| bank))
            };
            ensure!(
                valid_count >= QUORUM,
                "this key opens valid shares of {valid_count} banks, expected {QUORUM}; banks {:?} signed bad shares, and \
                 banks {:?} did not answer; the bundle must be collected again",
                list_banks(Some(Verdict::Bad)),
                list_banks(None)
            );
            bundle.shares.push(shares);
        }
        Ok((bundle, Summary { completed_target_count: summary.target_count, ..summary }))
    }
}
