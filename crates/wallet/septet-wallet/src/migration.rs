//! Converts the content of a wallet file of an earlier format.

use crate::reads::Cohort;
use crate::state::{Identity, Paths, State};
use borsh::BorshDeserialize;
use septet_crypto::{Note, PartialNoteTree, encode};
use septet_ledger::Height;
use septet_ledger::view::PublicParameters;
use std::{collections::BTreeMap, io};
use zeroize::Zeroizing;

pub(crate) const OUTDATED_VERSIONS: [u8; 3] = [2, 3, 4];

/// The identity, and the fields of `State` up to `notes`.
type LeadingFields = (Identity, Height, u64, Option<u64>, bool, BTreeMap<u64, Note>);
type PreviousCohort = ([u32; 14], u64, Option<u64>, BTreeMap<u64, u8>, Option<u64>, Option<u64>, PartialNoteTree);
type PreviousDelay = (bool, Option<u64>);
type Plaintext = Zeroizing<Vec<u8>>;

/// Converts `plaintext` from format `version` to the current one.
pub(crate) fn upgrade_content(version: u8, plaintext: Plaintext) -> io::Result<Plaintext> {
    let version_4 = match version {
        2 => clear_committee_epoch(upgrade_version_2(&plaintext)?)?,
        3 => clear_committee_epoch(upgrade_version_3(&plaintext)?)?,
        4 => plaintext,
        _ => return Ok(plaintext),
    };
    Ok(upgrade_version_4(&version_4))
}

/// Appends the defaults of the fields that version 5 added to `State`.
fn upgrade_version_4(plaintext: &[u8]) -> Plaintext {
    let State { discarded_expiry_ms, withdrawal_delay, first_seen_entries, .. } = State::default();
    Zeroizing::new([plaintext, &encode(&(discarded_expiry_ms, withdrawal_delay, first_seen_entries))].concat())
}

/// Version 0.1.0 read a checkpoint's committee epoch as the upper two bytes of its height, and 0.2.0 kept that value.
fn clear_committee_epoch(mut plaintext: Plaintext) -> io::Result<Plaintext> {
    let mut remainder = plaintext.as_slice();
    <(Identity, Height)>::deserialize(&mut remainder)?;
    let height_end = plaintext.len() - remainder.len();
    plaintext[height_end - size_of::<u16>()..height_end].fill(0);
    Ok(plaintext)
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

#[cfg(test)]
mod tests {
    use super::*;
    use septet_crypto::{BankId, Digest, decode};

    #[test]
    fn removes_the_committee_epoch_from_the_height() {
        const EXPECTED_HEIGHT: u64 = (1 << 48) - 2;
        let ledger_id = decode(&encode(&Digest([1; 32]))).unwrap();
        let identity =
            Identity { seed_phrase: "phrase".to_owned(), seed: [2; 64], ledger_id, home_bank: BankId::ALL[0] };
        let leading_fields: LeadingFields =
            (identity, Height(0x0101 << 48 | EXPECTED_HEIGHT), 7, None, false, BTreeMap::new());
        let version_2 = encode(&(&leading_fields, PartialNoteTree::default(), PreviousCohort::default()));
        let trailing_fields = (Cohort::default(), None::<PublicParameters>, 0u64, PreviousDelay::default());
        let version_3 = encode(&(&leading_fields, Paths::default(), trailing_fields));
        for (version, plaintext) in [(2, version_2), (3, version_3)] {
            let upgraded = upgrade_content(version, Zeroizing::new(plaintext)).unwrap();
            let (_, height, synced_note_count, ..) = LeadingFields::deserialize(&mut upgraded.as_slice()).unwrap();
            assert_eq!((height, synced_note_count), (Height(EXPECTED_HEIGHT), 7), "version {version}");
        }
    }
}
