//! Refuses a text file in which an unquoted delimiter may have moved another column's number into the amount.

use std::collections::HashMap;
use std::ops::Range;

use anyhow::{Result, bail, ensure};
use septet_ledger::Currency;
use septet_table::Records;

use super::amount::resembles_amount;
use super::payroll::{PayrollRecord, resembles_payee};

/// The words that a column of numbers has instead of a missing value.
const PLACEHOLDERS: [&str; 4] = ["n/a", "n.a.", "none", "null"];

/// The content of a column in the rows that have no space after a delimiter.
#[derive(Clone, Copy, Default)]
struct ColumnCounts {
    number_count: usize,
    word_count: usize,
}

/// Returns whether `text` could be the part of a name that follows a delimiter.
fn is_word(text: &str) -> bool {
    text.contains(char::is_alphabetic)
        && !text.contains(char::is_numeric)
        && !PLACEHOLDERS.iter().any(|placeholder| placeholder.eq_ignore_ascii_case(text))
}

/// Returns whether `text` is prose, and no invalid amount such as `#N/A`, `50 USD` or `-`.
fn resembles_memo(text: &str) -> bool {
    !text.starts_with('#') && text.contains(char::is_lowercase) && text.matches(char::is_alphabetic).count() > 2
}

/// Refuses a row that a shift may have made wider, in a file in which `ragged_row` has another width than `header`.
fn check_extra_cells(
    header: &PayrollRecord<'_>,
    rows: &[&PayrollRecord<'_>],
    ragged_row: &PayrollRecord<'_>,
    amount_index: u32,
    currency: &Currency,
) -> Result<()> {
    let narrowest_row = rows.iter().copied().reduce(|first, row| if first.is_wider_than(row) { row } else { first });
    for row in rows {
        let has_extra_cell = row.is_wider_than(header) && narrowest_row.is_some_and(|other| row.is_wider_than(other));
        ensure!(
            !has_extra_cell && !row.iter_texts_after(amount_index).any(|text| resembles_amount(text, currency)),
            "{} has another number of cells than the header, so an unquoted delimiter may have shifted the amount of {}; \
             give each row as many cells as the header, and put quotation marks around values that contain the delimiter",
            ragged_row.get_location(),
            row.get_location()
        );
    }
    Ok(())
}

/// Refuses a shifted row that an omitted cell has left no wider than the others, such as `Doe, John,3000`.
///
/// `columns` are those before the amount in which the second part of a text can be. Valid files have each of these
/// properties, so a refusal takes two:
/// - A word follows a space, as in prose.
/// - A word is in a column of numbers.
/// - The file `is_ragged`, so no spreadsheet wrote it, and the cell after the amount is no memo.
fn check_divided_texts(
    rows: &[&PayrollRecord<'_>],
    columns: Range<u32>,
    is_ragged: bool,
    currency: &Currency,
) -> Result<()> {
    let is_candidate = |&(index, text): &(u32, &str)| columns.contains(&index) && is_word(text);
    let mut counts = HashMap::<_, ColumnCounts>::new();
    for row in rows.iter().filter(|row| !row.iter_spaced_cells().any(|cell| is_candidate(&cell))) {
        for (index, text) in row.iter_cells().filter(|(index, _)| columns.contains(index)) {
            let counts = counts.entry(index).or_default();
            counts.number_count += usize::from(resembles_amount(text, currency));
            counts.word_count += usize::from(is_word(text));
        }
    }
    let get_counts = |index| counts.get(&index).copied().unwrap_or_default();
    let is_numeric = |index| get_counts(index).number_count >= get_counts(index).word_count.max(1);
    for row in rows {
        let spaced_word = row.iter_spaced_cells().find(is_candidate);
        let misplaced_word = row.iter_cells().filter(is_candidate).find(|&(index, _)| is_numeric(index));
        let may_hide_amount =
            is_ragged && !row.iter_cells().any(|(index, text)| index == columns.end + 1 && resembles_memo(text));
        let text = match (spaced_word, misplaced_word) {
            (Some((_, text)), Some(_)) => text,
            (None, Some((_, text))) if may_hide_amount => text,
            (Some((index, text)), None) if may_hide_amount && get_counts(index).word_count == 0 => text,
            _ => continue,
        };
        bail!(
            "{text:?} in {} may belong to the cell before it, so an unquoted delimiter may have shifted the amount; put \
             quotation marks around values that contain the delimiter. If the row is correct, remove any space before \
             {text:?}, and give each row as many cells as the header",
            row.get_location()
        );
    }
    Ok(())
}

/// Checks the rows of a text file. Only a column between the payee and the amount can shift the amount, since an earlier
/// shift makes the payee invalid.
pub(super) fn check_shifted_amounts(selection: &Records<'_, 4>, currency: &Currency) -> Result<()> {
    let Records { header, records, column_indexes: [Some(payee_index), Some(amount_index), ..], .. } = selection else {
        unreachable!("the payee and the amount are required columns")
    };
    if payee_index + 1 >= *amount_index {
        return Ok(());
    }
    let rows = Vec::from_iter(records.iter().filter(|record| record.iter_texts().any(resembles_payee)));
    let ragged_row = rows.iter().find(|row| row.is_wider_than(header) || header.is_wider_than(row));
    if let Some(ragged_row) = ragged_row {
        check_extra_cells(header, &rows, ragged_row, *amount_index, currency)?;
    }
    check_divided_texts(&rows, payee_index + 2..*amount_index, ragged_row.is_some(), currency)
}
