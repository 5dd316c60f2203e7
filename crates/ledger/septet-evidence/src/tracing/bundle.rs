//! The files in which a court receives a statement, and their offline verification.
//!
//! A tracing key finds all operations of its month, also those outside the period, and a balance cannot be decrypted
//! without it. An evidence bundle therefore has no such key, and instead the signatures of those who have decrypted the balances.

use super::Statement;
use super::trace::{Secrets, Trace, TraceChunk, TraceV1};
use crate::bundle::extend_committees;
use crate::chunk::combine_quorum;
use crate::frame::decode_file;
use crate::summary::Verdict;
use crate::{Summary, VerifiedOrder};
use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use septet_crypto::{Amount, BANK_COUNT, BankId, Digest, MAX_FAULTY_BANKS, QUORUM, Signature, encode, hash_value};
use septet_escrow::{ChunkError, ResultSecretKey, ResultSignature, SealedChunk, SealedRecord, SignedShareChunk};
use septet_ledger::view::{CertifiedMonthKeys, ProvenEntries};
use septet_ledger::{ChainLink, CommitteeChain};
use septet_messages::custodian::TraceChunkId;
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
    /// For each chunk in the order of their ids, all bad shares, and five banks' valid ones unless `balances` replaces them.
    pub shares: Vec<Vec<SignedShareChunk>>,
    /// What the balances rest on.
    pub balances: BalanceProof,
}

/// The balances of each chunk of a trace, and who has decrypted them.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum BalanceProof {
    /// The bundle has the shares of the tracing keys and the balances. It is sealed to the court, or of release 0.4.0.
    Shares,
    /// The custodians of recipient banks have each signed every chunk. One of any three is honest.
    Banks(Vec<Vec<Amount>>, BTreeMap<BankId, Vec<Signature>>),
    /// The order's court key has signed what it has decrypted.
    Court(Vec<Vec<Amount>>, Box<ResultSignature>),
}

/// A [`StatementBundle`] of release 0.4.0.
#[derive(BorshDeserialize)]
struct BundleV1 {
    changes: Vec<ChainLink>,
    order_proof: ProvenEntries,
    keys: CertifiedMonthKeys,
    trace: TraceV1,
    attestations: BTreeMap<BankId, Signature>,
    shares: Vec<Vec<SignedShareChunk>>,
}

impl From<BundleV1> for StatementBundle {
    fn from(BundleV1 { changes, order_proof, keys, trace, attestations, shares }: BundleV1) -> Self {
        let (trace, balances) = (Trace::from_version_1(trace), BalanceProof::Shares);
        Self { changes, order_proof, keys, trace, attestations, shares, balances }
    }
}

/// What follows the signature in a file of release 0.4.0, and in a current one.
const VERSION_1: &[u8] = b"1\n";
const VERSION_2: &[u8] = b"2\n";

fn is_version_1(bytes: &[u8], signature: &[u8]) -> bool {
    bytes.starts_with(&[signature, VERSION_1].concat())
}

fn compute_court_digest(trace_digest: Digest, balances: &[Vec<Amount>]) -> Digest {
    hash_value("septet/opened-balances/v1", &(trace_digest, balances))
}

/// A [`StatementBundle`] that only the court's key opens.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SealedStatement {
    /// The bundle with only the shares of the tracing points.
    pub(super) bundle: SealedRecord,
    /// The custodians' responses for each further chunk.
    pub(super) responses: Vec<BTreeMap<BankId, SealedChunk>>,
    /// Whether `bundle` is a [`BundleV1`].
    #[borsh(skip)]
    pub(super) is_version_1: bool,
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
    /// The banks that attest the balances, unless the court or the verifier has decrypted them.
    pub balance_attesting_banks: Option<Vec<BankId>>,
    /// The banks that signed bad shares.
    pub cheating_banks: BTreeSet<BankId>,
}

impl VerifiedOrder {
    pub(super) fn is_attestation(&self, bank: BankId, digest: &Digest, signature: &Signature) -> bool {
        self.list_keys(bank, |member| member.custodian_key).iter().any(|key| key.verify(digest, signature))
    }
}

impl StatementBundle {
    /// The first bytes of the file, which its version follows.
    pub const SIGNATURE: &[u8] = b"septet-statement-v";

    /// Returns the file.
    pub fn to_bytes(&self) -> Vec<u8> {
        [Self::SIGNATURE, VERSION_2, &encode(self)].concat()
    }

    /// Decodes the file.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        ensure!(
            !bytes.starts_with(SealedStatement::SIGNATURE),
            "the file is a sealed bundle; `septet audit open` turns it into an evidence bundle"
        );
        if is_version_1(bytes, Self::SIGNATURE) {
            return decode_file::<BundleV1>(bytes, &[Self::SIGNATURE, VERSION_1].concat()).map(Self::from);
        }
        decode_file(bytes, &[Self::SIGNATURE, VERSION_2].concat())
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
        let (secrets, cheating_banks) = self.verify_shares(&order)?;
        let (balances, balance_attesting_banks) = match &self.balances {
            BalanceProof::Shares => (&self.trace.decrypt_balances(&secrets)?, None),
            BalanceProof::Banks(balances, signatures) => {
                self.verify_balance_attestations((&order, digest), balances, signatures)?;
                (balances, Some(Vec::from_iter(signatures.keys().copied())))
            }
            BalanceProof::Court(balances, signature) => {
                let signer = signature.find_signer(&compute_court_digest(digest, balances));
                let is_valid = signer.is_some() && signer == scope.recipients.court_key;
                ensure!(is_valid, "the court's signature of the balances is invalid");
                (balances, None)
            }
        };
        let mut statement = Statement::decrypt((scope, order.get_entry().time_ms), &self.trace, balances, &secrets)?;
        if self.balances.is_unconfirmed() {
            statement.accounts.iter_mut().for_each(|account| account.has_confirmed_balances = false);
        }
        Ok(VerifiedStatement {
            statement,
            attesting_banks: self.attestations.keys().copied().collect(),
            balance_attesting_banks,
            cheating_banks: cheating_banks.into_iter().flatten().collect(),
            order,
        })
    }

    /// Returns the secrets that the bundle has shares of, and the banks with bad shares of each chunk.
    fn verify_shares(&self, order: &VerifiedOrder) -> Result<(Secrets, Vec<Vec<BankId>>)> {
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
                match chunk.verify_shares((order, &self.keys), bank, signed) {
                    Err(ChunkError::BadShares) => cheating_banks.push(bank),
                    result => valid_shares
                        .push(result.with_context(|| format!("chunk {:?} of bank {bank} is invalid", chunk.id))?),
                }
            }
            if !self.balances.needs_shares(chunk.id) {
                return Ok((None, cheating_banks));
            }
            let secrets = combine_quorum(&valid_shares).with_context(|| format!("chunk {:?} is invalid", chunk.id))?;
            Ok((Some((chunk.id, secrets)), cheating_banks))
        };
        let results = chunks.par_iter().zip(&self.shares).map(verify_chunk).collect::<Result<Vec<_>>>()?;
        let (secrets, cheating_banks): (Vec<_>, Vec<_>) = results.into_iter().unzip();
        Ok((secrets.into_iter().flatten().collect(), cheating_banks))
    }

    fn verify_balance_attestations(
        &self,
        (order, trace_digest): (&VerifiedOrder, Digest),
        balances: &[Vec<Amount>],
        signatures: &BTreeMap<BankId, Vec<Signature>>,
    ) -> Result<()> {
        let chunks = self.trace.list_balance_chunks();
        let digests = chunks.iter().zip(balances);
        let digests =
            Vec::from_iter(digests.map(|(chunk, balances)| chunk.compute_attestation_digest(trace_digest, balances)));
        for (&bank, signatures) in signatures {
            let is_valid = signatures.len() == digests.len()
                && digests
                    .iter()
                    .zip(signatures)
                    .all(|(digest, signature)| order.is_attestation(bank, digest, signature));
            ensure!(is_valid, "bank {bank}'s attestation of the balances is invalid");
        }
        Ok(())
    }

    /// Replaces the valid shares of the tracing keys and the balances by the balances, which `court_key` signs.
    fn sign_balances(&mut self, order: &VerifiedOrder, court_key: &ResultSecretKey) -> Result<()> {
        let (secrets, cheating_banks) = self.verify_shares(order)?;
        let (balances, chunks) = (self.trace.decrypt_balances(&secrets)?, self.list_chunks());
        let digest = compute_court_digest(self.trace.compute_attestation_digest(order.get_id()), &balances);
        self.balances = BalanceProof::Court(balances, court_key.sign(&digest).into());
        for ((chunk, shares), banks) in chunks.iter().zip(&mut self.shares).zip(cheating_banks) {
            shares.retain(|signed| self.balances.needs_shares(chunk.id) || banks.contains(&signed.chunk.header.bank));
        }
        Ok(())
    }
}

impl BalanceProof {
    /// Returns whether faulty banks alone could have signed the balances.
    pub fn is_unconfirmed(&self) -> bool {
        matches!(self, Self::Banks(balances, signatures) if !balances.is_empty() && signatures.len() <= MAX_FAULTY_BANKS)
    }

    /// Returns whether a bundle with this proof has valid shares of the chunk `id`.
    pub(super) fn needs_shares(&self, id: TraceChunkId) -> bool {
        matches!(self, Self::Shares) || matches!(id, TraceChunkId::Escrows(_))
    }
}

impl SealedStatement {
    /// The first bytes of the file, which its version follows.
    pub const SIGNATURE: &[u8] = b"septet-unopened-statement-v";

    /// Returns the file.
    pub fn to_bytes(&self) -> Vec<u8> {
        [Self::SIGNATURE, if self.is_version_1 { VERSION_1 } else { VERSION_2 }, &encode(self)].concat()
    }

    /// Decodes the file.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        ensure!(
            !bytes.starts_with(StatementBundle::SIGNATURE),
            "the file is an evidence bundle, which is already open; `septet audit verify` checks it"
        );
        let is_version_1 = is_version_1(bytes, Self::SIGNATURE);
        let signature = [Self::SIGNATURE, if is_version_1 { VERSION_1 } else { VERSION_2 }].concat();
        Ok(Self { is_version_1, ..decode_file(bytes, &signature)? })
    }

    /// Returns the banks whose response to any chunk of balances or escrows is missing.
    pub fn list_silent_banks(&self) -> Vec<BankId> {
        let is_silent = |bank: &BankId| self.responses.iter().any(|responses| !responses.contains_key(bank));
        BankId::ALL.into_iter().filter(is_silent).collect()
    }

    /// Opens every response with `court_key`, and returns the bundle with each bank's verdicts on those responses.
    pub fn open(&self, committees: &CommitteeChain, court_key: &ResultSecretKey) -> Result<(StatementBundle, Summary)> {
        let bundle = if self.is_version_1 {
            court_key.open_record::<BundleV1>(&self.bundle).map(StatementBundle::from)
        } else {
            court_key.open_record(&self.bundle)
        };
        let mut bundle = bundle.ok().with_context(|| {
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
        ensure!(matches!(bundle.balances, BalanceProof::Shares), "the sealed bundle lacks the shares of its balances");
        bundle.sign_balances(&order, court_key)?;
        Ok((bundle, Summary { completed_target_count: summary.target_count, ..summary }))
    }
}
