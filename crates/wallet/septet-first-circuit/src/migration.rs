//! Converts the content of a wallet file of an earlier format.

use crate::reads::Cohort;
use crate::state::{Identity, Paths, PendingPayment, RecoveryPhase, Requests, SentPayment, State, Watch};
use crate::{
    HistoryEntry, PaymentId, PaymentRequest, RequestFingerprint, Transfer, freeze::FreezeView,
    payment_delay::PaymentDelay,
};
use borsh::BorshDeserialize;
use septet_crypto::{Note, PartialNoteTree, encode};
use septet_ledger::view::{NullifierPrefix, PublicParameters};
use septet_ledger::{BlockPosition, Height, PaymentReference, Sequence};
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};
use zeroize::Zeroizing;

pub(crate) const OUTDATED_VERSIONS: [u8; 3] = [2, 3, 4];

/// The identity, and the fields of `State` up to `notes`.
type LeadingFields = (Identity, Height, u64, Option<u64>, bool, BTreeMap<u64, Note>);
/// The fields of `State` from `paths` to `exposed_positions`.
type Version4Fields = (
    (Paths, Cohort, Option<PublicParameters>, PaymentDelay, BTreeSet<(u32, NullifierPrefix)>, Option<FreezeView>),
    (Vec<PendingPayment>, Vec<Transfer>, BTreeMap<(Sequence, bool), HistoryEntry>, BTreeMap<PaymentId, SentPayment>),
    (Vec<Transfer>, Requests, BTreeMap<Watch, u64>, u64, [BTreeSet<u64>; 4], u64, BTreeSet<PaymentId>),
    (BTreeMap<u32, PaymentRequest>, BTreeMap<Sequence, RequestFingerprint>, BTreeMap<PaymentId, bool>),
    (BTreeSet<(Sequence, bool)>, BTreeSet<u64>),
);
/// The height, time and note count of the newest checkpoint, and the frontier of the searched notes.
type Version4Position = (Option<(Height, u64, u64)>, (PartialNoteTree, u64, u64));
type Version4Recovery =
    (RecoveryPhase, BTreeMap<(Sequence, bool), HistoryEntry>, Vec<HistoryEntry>, Vec<PaymentReference>, Option<u64>);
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
    upgrade_version_4(&version_4)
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
        Version4Position::default(),
        Version4Recovery::default(),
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

/// Replaces the newest checkpoint and the frontier of the searched notes with the position of that checkpoint, and
/// appends the defaults of the fields that version 5 added.
fn upgrade_version_4(plaintext: &[u8]) -> io::Result<Plaintext> {
    let mut remainder = plaintext;
    let ((_, known_height, ..), _) = <(LeadingFields, Version4Fields)>::deserialize(&mut remainder)?;
    let leading_bytes = &plaintext[..plaintext.len() - remainder.len()];
    let (newest_checkpoint, _) = Version4Position::deserialize(&mut remainder)?;
    let (height, time_ms, _) = newest_checkpoint.unwrap_or((known_height, 0, 0));
    let State { recovery, discarded_expiry_ms, withdrawal_delay, first_seen_entries, .. } = State::default();
    let added_fields = encode(&(recovery.restart_time_ms, discarded_expiry_ms, withdrawal_delay, first_seen_entries));
    let position = encode(&BlockPosition { restart_time_ms: 0, height, time_ms });
    Ok(Zeroizing::new([leading_bytes, &position, remainder, &added_fields].concat()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use septet_crypto::{BankId, Digest, decode};
    use septet_ledger::CommitteeChain;

    #[test]
    fn removes_the_committee_epoch_from_the_height() {
        const EXPECTED_HEIGHT: u64 = (1 << 48) - 2;
        let ledger_id = decode(&encode(&Digest([1; 32]))).unwrap();
        let identity =
            Identity { seed_phrase: "phrase".to_owned(), seed: [2; 64], ledger_id, home_bank: BankId::ALL[0] };
        let leading_fields: LeadingFields =
            (identity, Height(0x0101 << 48 | EXPECTED_HEIGHT), 7, None, false, BTreeMap::new());
        // The fields from `freeze_view` to `restored_note_count`.
        let (
            (.., freeze_view),
            payments,
            (unacknowledged, requests, watches, scanned_count, positions, restored_count, _),
            ..,
        ) = Version4Fields::default();
        let common_fields =
            (freeze_view, payments, unacknowledged, requests, watches, scanned_count, positions, restored_count);
        let version_2 =
            encode(&(&leading_fields, PartialNoteTree::default(), PreviousCohort::default(), &common_fields));
        let trailing_fields = (Cohort::default(), None::<PublicParameters>, 0u64, PreviousDelay::default());
        let version_3 = encode(&(
            &leading_fields,
            Paths::default(),
            trailing_fields,
            State::default().request_payments,
            &common_fields,
        ));
        for (version, plaintext) in [(2, version_2), (3, version_3)] {
            let upgraded = upgrade_content(version, Zeroizing::new(plaintext)).unwrap();
            let (_, state): (Identity, State) = decode(&upgraded).unwrap();
            assert_eq!((state.height, state.synced_note_count), (Height(EXPECTED_HEIGHT), 7), "version {version}");
            assert_eq!(state.position.height, state.height, "version {version}");
        }
    }

    #[test]
    fn recognizes_a_lost_block_that_a_converted_file_has_seen() {
        let founding = CommitteeChain::new(septet_fixtures::create_genesis(None));
        let ledger_id = founding.get_genesis().get_ledger_id();
        let identity = Identity { seed_phrase: String::new(), seed: [2; 64], ledger_id, home_bank: BankId::ALL[0] };
        let leading_fields: LeadingFields = (identity, Height(10), 7, None, false, BTreeMap::new());
        let position: Version4Position = (Some((Height(10), 100, 7)), Default::default());
        let version_4 = encode(&(leading_fields, Version4Fields::default(), position, Version4Recovery::default()));
        let (_, state): (Identity, State) = decode(&upgrade_content(4, Zeroizing::new(version_4)).unwrap()).unwrap();
        for (root_height, expected) in [(9, true), (10, false)] {
            let restart = septet_fixtures::create_restart(&founding, Height(root_height), 500);
            let chain = founding.to_extended(&[septet_fixtures::certify_restart(restart)]).unwrap();
            assert_eq!(state.position.is_lost(&chain), expected, "root_height {root_height}");
        }
    }
}
