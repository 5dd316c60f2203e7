//! Converts the content of a wallet file of an earlier format.

use crate::reads::Cohort;
use crate::state::{Identity, Paths, State};
use borsh::BorshDeserialize;
use septet_crypto::{Note, PartialNoteTree, encode};
use septet_ledger::Height;
use septet_ledger::view::PublicParameters;
use std::{collections::BTreeMap, io};
use zeroize::Zeroizing;

pub(crate) const OUTDATED_VERSIONS: [u8; 2] = [2, 3];

/// The identity, and the fields of `State` up to `notes`.
type LeadingFields = (Identity, Height, u64, Option<u64>, bool, BTreeMap<u64, Note>);
type PreviousCohort = ([u32; 14], u64, Option<u64>, BTreeMap<u64, u8>, Option<u64>, Option<u64>, PartialNoteTree);
type PreviousDelay = (bool, Option<u64>);
type Plaintext = Zeroizing<Vec<u8>>;

/// Converts `plaintext` from format `version` to the current one.
pub(crate) fn upgrade_content(version: u8, plaintext: Plaintext) -> io::Result<Plaintext> {
    match version {
        2 => upgrade_version_2(&plaintext),
        3 => upgrade_version_3(&plaintext),
        _ => Ok(plaintext),
    }
}

/// Encodes the defaults of the fields that version 4 appended to `State`.
fn encode_added_fields() -> Vec<u8> {
    let state = State::default();
    let added_fields = (
        state.due_receipts,
        state.issued_requests,
        state.received_fingerprints,
        state.id_aliases,
        state.unreported_entries,
        state.exposed_positions,
        state.newest_checkpoint,
        state.searched_prefix,
        state.recovery,
    );
    encode(&added_fields)
}

/// Drops two partial note trees and the state of a cohort, so the next sync or payment fetches every note's path again.
fn upgrade_version_2(plaintext: &[u8]) -> io::Result<Plaintext> {
    let mut remainder = plaintext;
    LeadingFields::deserialize(&mut remainder)?;
    let leading_bytes = &plaintext[..plaintext.len() - remainder.len()];
    <(PartialNoteTree, PreviousCohort)>::deserialize(&mut remainder)?;
    let State { paths, cohort, parameters, payment_delay, request_payments, .. } = State::default();
    let new_fields = encode(&(paths, cohort, parameters, payment_delay, request_payments));
    Ok(Zeroizing::new([leading_bytes, &new_fields, remainder, &encode_added_fields()].concat()))
}

/// Drops the time until which syncs looked for the payments of other copies, which every sync now does. Resets the
/// state of the delays, and the size of the cohort, which one bank could have reduced.
fn upgrade_version_3(plaintext: &[u8]) -> io::Result<Plaintext> {
    let mut remainder = plaintext;
    <(LeadingFields, Paths)>::deserialize(&mut remainder)?;
    let leading_bytes = &plaintext[..plaintext.len() - remainder.len()];
    let (_, parameters, _, _) = <(Cohort, Option<PublicParameters>, u64, PreviousDelay)>::deserialize(&mut remainder)?;
    let State { cohort, payment_delay, .. } = State::default();
    let new_fields = encode(&(cohort, parameters, payment_delay));
    Ok(Zeroizing::new([leading_bytes, &new_fields, remainder, &encode_added_fields()].concat()))
}
