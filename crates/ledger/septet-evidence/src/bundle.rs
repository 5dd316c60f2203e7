//! The evidence bundle: an order's result with everything that a court needs to check it offline.
//!
//! Both directions stream. They hold one chunk per thread in memory, whatever the size of the order.

use crate::chunk::{JudgedChunk, decrypt_rows};
use crate::frame::{CHAINED_EVIDENCE_SIGNATURE, EVIDENCE_SIGNATURE, check_signature, encode_frame, read_frame};
use crate::sealed_bundle::{RecordKey, SealedBundle};
use crate::summary::Verdict;
use crate::{Row, Summary, VerifiedOrder};
use anyhow::{Context, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use septet_crypto::{BANK_COUNT, BankId, QUORUM, decode, encode};
use septet_escrow::{BadShareEvidence, CHUNK_SIZE, ChunkError, ResultSecretKey, SignedShareChunk};
use septet_ledger::view::{CertifiedKeyState, KeyState, ProvenEntries};
use septet_ledger::{ChainLink, CommitteeChain};
use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::{ops::Range, path::Path};

/// The first frame of an evidence bundle.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BundleHeader {
    /// The replacements of approval keys that precede the order, and the order with its approvals.
    pub order_proof: ProvenEntries,
    /// The public shares of every key epoch.
    pub key_state: CertifiedKeyState,
}

/// The frame of one chunk.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ChunkEvidence {
    /// The targets' ciphertexts with their inclusion paths.
    pub entries: ProvenEntries,
    /// Five banks' valid shares of one key epoch.
    pub valid_shares: [SignedShareChunk; QUORUM],
    /// Every chunk of bad shares that a bank signed.
    pub bad_shares: Vec<SignedShareChunk>,
    /// The plaintext of each target.
    pub rows: Vec<Row>,
}

/// What a valid evidence bundle proves besides its rows.
#[derive(Clone, Debug)]
pub struct BundleReport {
    /// The order.
    pub order: VerifiedOrder,
    /// For each bank that signed bad shares, the first such chunk.
    pub bad_share_evidence: BTreeMap<BankId, BadShareEvidence>,
}

impl BundleHeader {
    fn verify(&self, committees: &CommitteeChain) -> Result<(VerifiedOrder, &KeyState)> {
        let order = VerifiedOrder::verify(committees, &self.order_proof)?;
        self.key_state.verify(committees).context("the key state is not certified")?;
        Ok((order, &self.key_state.key_state))
    }
}

pub(crate) fn extend_committees(mut committees: CommitteeChain, changes: Vec<ChainLink>) -> Result<CommitteeChain> {
    committees.extend(changes).context("a committee change in the bundle is invalid")?;
    Ok(committees)
}

/// Splits the order's chunk indexes into groups that are processed in parallel.
fn group_chunks(order: &VerifiedOrder) -> impl Iterator<Item = Range<u32>> {
    let (chunk_count, group_size) = (order.count_chunks(), rayon::current_num_threads());
    (0..chunk_count).step_by(group_size).map(move |start| start..chunk_count.min(start + group_size as u32))
}

/// Opens the sealed bundle at `sealed_path` with a recipient's `result_key`, and writes the evidence bundle.
///
/// It checks every bank's response. After an error, what `output` has received is not a valid bundle.
pub fn open_bundle(
    committees: &CommitteeChain,
    result_key: &ResultSecretKey,
    sealed_path: &Path,
    output: &mut impl Write,
) -> Result<Summary> {
    let sealed = SealedBundle::open(sealed_path)?;
    let committees = extend_committees(committees.clone(), sealed.read_committee_changes()?)?;
    let header = BundleHeader {
        order_proof: sealed.read_entries(RecordKey::OrderProof, result_key)?,
        key_state: sealed.read_record(RecordKey::KeyState)?,
    };
    let (order, key_state) = header.verify(&committees)?;
    order.check_recipient(&result_key.get_public_key())?;
    if committees.get_links().is_empty() {
        output.write_all(EVIDENCE_SIGNATURE)?;
    } else {
        output.write_all(CHAINED_EVIDENCE_SIGNATURE)?;
        output.write_all(&encode_frame(&encode(&committees.get_links()))?)?;
    }
    output.write_all(&encode_frame(&encode(&header))?)?;
    let mut summary = Summary::new(&order);
    for group in group_chunks(&order) {
        let open = |index| {
            open_chunk(&order, key_state, &sealed, result_key, index).context(format!("cannot open chunk {index}"))
        };
        for (frame, responses) in group.into_par_iter().map(open).collect::<Result<Vec<_>>>()? {
            output.write_all(&frame)?;
            let mut verdicts = [None; BANK_COUNT];
            responses.into_iter().for_each(|(bank, verdict)| summary.record_verdict(&mut verdicts, bank, verdict));
        }
    }
    output.flush()?;
    Ok(Summary { completed_target_count: summary.target_count, ..summary })
}

/// A chunk's encoded frame, and the verdict on each signed response.
type OpenedChunk = (Vec<u8>, Vec<(BankId, Verdict)>);

fn open_chunk(
    order: &VerifiedOrder,
    key_state: &KeyState,
    sealed: &SealedBundle,
    result_key: &ResultSecretKey,
    chunk_index: u32,
) -> Result<OpenedChunk> {
    let entries = sealed.read_entries(RecordKey::Entries { chunk_index }, result_key)?;
    let targets = order.verify_targets(chunk_index, &entries)?;
    let (mut best_epoch_shares, mut bad_shares, mut verdicts) = (Vec::new(), Vec::new(), Vec::new());
    for key_set in sealed.list_epochs(chunk_index).into_iter().filter_map(|epoch| key_state.get_key_set(epoch)) {
        let mut epoch_shares = Vec::new();
        for bank in BankId::ALL {
            let response = sealed.find_record(RecordKey::Response { chunk_index, epoch: key_set.epoch, bank })?;
            let judge = |response| order.judge_response((chunk_index, &targets), key_set, bank, &response, result_key);
            let Some(JudgedChunk { signed, verified }) = response.and_then(judge) else { continue };
            verdicts.push((bank, if verified.is_some() { Verdict::Valid } else { Verdict::Bad }));
            match verified {
                Some(verified) => epoch_shares.push((signed, verified)),
                None => bad_shares.push(signed),
            }
        }
        best_epoch_shares = std::cmp::max_by_key(best_epoch_shares, epoch_shares, Vec::len);
    }
    let (signed, verified): (Vec<_>, Vec<_>) = best_epoch_shares.into_iter().take(QUORUM).unzip();
    let Ok(valid_shares) = signed.try_into() else {
        let cheating_banks = Vec::from_iter(bad_shares.iter().map(|signed| signed.chunk.header.bank.get()));
        let is_silent = |bank: &BankId| verdicts.iter().all(|(sender, _)| sender != bank);
        let silent_banks = Vec::from_iter(BankId::ALL.into_iter().filter(is_silent).map(BankId::get));
        bail!(
            "this key opens valid shares of {} banks, expected {QUORUM}; banks {cheating_banks:?} signed bad shares, and \
             banks {silent_banks:?} did not answer; the bundle was collected for another recipient, or must be collected again",
            verified.len()
        );
    };
    let rows = decrypt_rows(&entries.entries, &verified)?;
    Ok((encode_frame(&encode(&ChunkEvidence { entries, valid_shares, bad_shares, rows }))?, verdicts))
}

/// Verifies an evidence bundle against `committees`, a genesis or a chain, and passes each chunk's verified rows to
/// `consume_rows`, in order.
///
/// The rows are complete only if the result is `Ok`.
pub fn verify_bundle(
    committees: &CommitteeChain,
    input: &mut impl Read,
    mut consume_rows: impl FnMut(Vec<Row>),
) -> Result<BundleReport> {
    let mut committees = committees.clone();
    if check_signature(input, &[EVIDENCE_SIGNATURE, CHAINED_EVIDENCE_SIGNATURE])? == CHAINED_EVIDENCE_SIGNATURE {
        let changes = read_frame(input).context("the bundle is truncated or damaged in its committee changes")?;
        let changes = decode(&changes).context("the bundle's committee changes are malformed")?;
        committees = extend_committees(committees, changes)?;
    }
    let header = read_frame(input).context("the bundle is truncated or damaged in its header")?;
    let header: BundleHeader = decode(&header).context("the bundle's header is malformed")?;
    let (order, key_state) = header.verify(&committees)?;
    let mut bad_share_evidence = BTreeMap::new();
    for group in group_chunks(&order) {
        let read = |index| {
            Ok((index, read_frame(input).context(format!("the bundle is truncated or damaged at chunk {index}"))?))
        };
        let verify = |(index, frame): (u32, Vec<u8>)| {
            verify_chunk(&order, key_state, index, &frame).context(format!("chunk {index} is invalid"))
        };
        for result in group.map(read).collect::<Result<Vec<_>>>()?.into_par_iter().map(verify).collect::<Vec<_>>() {
            let (rows, accusations) = result?;
            for evidence in accusations {
                bad_share_evidence.entry(evidence.get_header().bank).or_insert(evidence);
            }
            consume_rows(rows);
        }
    }
    ensure!(input.take(1).read_to_end(&mut Vec::new())? == 0, "the bundle has data after its last chunk");
    Ok(BundleReport { order, bad_share_evidence })
}

fn verify_chunk(
    order: &VerifiedOrder,
    key_state: &KeyState,
    chunk_index: u32,
    frame: &[u8],
) -> Result<(Vec<Row>, Vec<BadShareEvidence>)> {
    let ChunkEvidence { entries, valid_shares, bad_shares, rows } = decode(frame)?;
    let targets = order.verify_targets(chunk_index, &entries)?;
    let verify_shares = |signed: &SignedShareChunk| {
        let key_set = key_state.get_key_set(signed.chunk.header.epoch).ok_or(ChunkError::WrongHeader)?;
        order.verify_shares((chunk_index, &targets), key_set, signed.chunk.header.bank, signed)
    };
    let verified = valid_shares.iter().map(verify_shares).collect::<Result<Vec<_>, _>>()?;
    let expected_rows = decrypt_rows(&entries.entries, &verified)?;
    ensure!(rows.len() == expected_rows.len(), "it has {} rows, expected {}", rows.len(), expected_rows.len());
    if let Some(offset) = rows.iter().zip(&expected_rows).position(|(row, expected)| row != expected) {
        bail!("row {} is not what the shares decrypt", chunk_index as usize * CHUNK_SIZE + offset + 1);
    }
    let verify_accusation = |signed_chunk: SignedShareChunk| {
        let is_bad = verify_shares(&signed_chunk).err() == Some(ChunkError::BadShares);
        ensure!(is_bad, "it accuses bank {} without proof", signed_chunk.chunk.header.bank);
        Ok(BadShareEvidence { targets: targets.clone(), signed_chunk })
    };
    let limit = BANK_COUNT * key_state.completed.len();
    ensure!(bad_shares.len() <= limit, "it has {} bad share chunks, limit is {limit}", bad_shares.len());
    Ok((rows, bad_shares.into_iter().map(verify_accusation).collect::<Result<_>>()?))
}
