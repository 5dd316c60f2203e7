//! Converts the content of a wallet file of the previous format.
//!
//! That format kept two partial note trees and the state of a cohort. They are dropped, so the next sync or payment
//! fetches every note's path again.

use crate::state::{Identity, State};
use borsh::BorshDeserialize;
use septet_crypto::{Note, PartialNoteTree, encode};
use septet_ledger::Height;
use std::{collections::BTreeMap, io};
use zeroize::Zeroizing;

pub(crate) const PREVIOUS_FORMAT_VERSION: u8 = 2;

/// The identity, and the fields of `State` up to `notes`.
type LeadingFields = (Identity, Height, u64, Option<u64>, bool, BTreeMap<u64, Note>);
type PreviousCohort = ([u32; 14], u64, Option<u64>, BTreeMap<u64, u8>, Option<u64>, Option<u64>, PartialNoteTree);

/// Returns the plaintext of the current format.
pub(crate) fn upgrade_content(plaintext: &[u8]) -> io::Result<Zeroizing<Vec<u8>>> {
    let mut remainder = plaintext;
    let (_, _, _, synced_time_ms, ..) = LeadingFields::deserialize(&mut remainder)?;
    let leading_bytes = &plaintext[..plaintext.len() - remainder.len()];
    <(PartialNoteTree, PreviousCohort)>::deserialize(&mut remainder)?;
    // Payments of that version did not all spend the oldest flagged note, so the next sync looks up every change tag.
    let foreign_payment_deadline_ms = synced_time_ms.unwrap_or_default() + 1;
    let State { paths, cohort, parameters, payment_delay, request_payments, .. } = State::default();
    let new_fields = encode(&(paths, cohort, parameters, foreign_payment_deadline_ms, payment_delay, request_payments));
    Ok(Zeroizing::new([leading_bytes, &new_fields, remainder].concat()))
}
