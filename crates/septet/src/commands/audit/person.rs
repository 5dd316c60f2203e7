//! `septet audit open` and `verify` for a search for a person.

use super::bundle::{create_evidence_error, create_result_file, describe_order};
use super::format_banks;
use crate::commands::console_access::sanitize_cell;
use crate::output::Output;
use anyhow::{Context, Result};
use septet_escrow::ResultSecretKey;
use septet_evidence::has_signature;
use septet_evidence::person::{LIMITS, PersonBundle, SealedPersonBundle};
use septet_ledger::CommitteeChain;
use septet_table::{read_bounded_file, write_csv};
use serde_json::json;
use std::{io::Write, path::Path};

/// Seven answers of the largest size that a console accepts from another, and the longest committee chain.
const MAX_BUNDLE_BYTES: usize = 7 * (40 << 20) + CommitteeChain::MAX_BYTES;

pub(super) fn is_person_file(path: &Path) -> Result<bool> {
    has_signature(path, &[PersonBundle::SIGNATURE, SealedPersonBundle::SIGNATURE])
}

pub(super) fn open_bundle(
    path: &Path,
    committees: &CommitteeChain,
    court_key: &ResultSecretKey,
    output_path: &Path,
    output: Output,
) -> Result<()> {
    let bundle =
        SealedPersonBundle::from_bytes(&read_bounded_file(path, MAX_BUNDLE_BYTES)?)?.open(committees, court_key)?;
    create_result_file(output_path, |file| Ok(file.write_all(&bundle.to_bytes())?))?;
    let (row_count, silent_banks) = (bundle.list_accounts().count(), bundle.list_silent_banks());
    let text = format!(
        "Wrote {}. `septet audit verify --rows FILE` checks and exports it.\n\
         Accounts found:               {row_count}\n\
         Banks without a valid answer: {}",
        output_path.display(),
        format_banks(&silent_banks)
    );
    output.print(&json!({ "row_count": row_count, "silent_banks": silent_banks }), text)
}

pub(super) fn verify_bundle(
    path: &Path,
    committees: &CommitteeChain,
    rows_path: Option<&Path>,
    output: Output,
) -> Result<()> {
    let bundle =
        PersonBundle::from_bytes(&read_bounded_file(path, MAX_BUNDLE_BYTES)?).context(create_evidence_error(path))?;
    let order = bundle.verify(committees).context(create_evidence_error(path))?;
    if let Some(rows_path) = rows_path {
        let rows = write_csv(PersonBundle::COLUMN_NAMES, bundle.list_cells())?;
        create_result_file(rows_path, |file| Ok(file.write_all(&rows)?))?;
    }
    let (row_count, gaps) = (bundle.list_accounts().count(), bundle.list_gaps());
    let possible_count = bundle.count_possible_matches();
    let answering_banks = Vec::from_iter(bundle.answers.keys().copied());
    let (details, mut value) = describe_order(committees.get_genesis(), &order, row_count, Vec::new());
    let text = format!(
        "The evidence is valid: each answer is signed, and lists only accounts that its bank has registered.{details}\n\
         Person:                {}\n\
         Answers from banks:    {}\n\
         Accounts found:        {row_count}\n\
         Of which possible:     {possible_count}\n\
         What the result does not prove:\n- {}",
        sanitize_cell(&bundle.person.person.to_string()),
        format_banks(&answering_banks),
        Vec::from_iter(gaps.iter().map(String::as_str).chain(LIMITS.iter().copied())).join("\n- "),
    );
    (value["person"], value["answering_banks"], value["gaps"]) =
        (json!(bundle.person.person), json!(answering_banks), json!(gaps));
    value["possible_match_count"] = json!(possible_count);
    output.print(&value, text)
}
