//! Refuses a text file in which an unquoted delimiter may have moved another column's number into the amount.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use anyhow::{Result, bail, ensure};
use septet_ledger::Currency;
use septet_table::Records;

use super::amount::resembles_amount;
use super::payroll::{PayrollRecord, resembles_payee};

/// The words that a column of numbers has instead of a missing value.
const PLACEHOLDERS: [&str; 4] = ["n/a", "n.a.", "none", "null"];

/// The content of a column in some of the rows.
#[derive(Clone, Copy, Default)]
struct ColumnCounts {
    number_count: usize,
    word_count: usize,
    leading_group_count: usize,
    padded_decimal_count: usize,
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

fn find_narrowest_row<'a>(rows: &[&'a PayrollRecord<'a>]) -> Option<&'a PayrollRecord<'a>> {
    rows.iter().copied().reduce(|first, row| if first.is_wider_than(row) { row } else { first })
}

/// Refuses a row that a shift may have made wider, in a file in which `ragged_row` has another width than `header`.
fn check_extra_cells(
    header: &PayrollRecord<'_>,
    rows: &[&PayrollRecord<'_>],
    ragged_row: &PayrollRecord<'_>,
    amount_index: u32,
    currency: &Currency,
) -> Result<()> {
    let narrowest_row = find_narrowest_row(rows);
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

/// Returns whether `text` has only the digits that can precede a thousands separator.
fn is_leading_group(text: &str) -> bool {
    (1..=3).contains(&text.len()) && text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Returns whether `text` has two decimals that end in a zero, which only a fixed number format writes.
fn has_padded_decimals(text: &str) -> bool {
    matches!(text.as_bytes(), [.., b'.', b'0'..=b'9', b'0'])
}

/// Returns whether the comma before `column_index` could be a thousands separator.
fn has_digit_groups(row: &PayrollRecord<'_>, column_index: u32) -> bool {
    let integer = row.get_cell(column_index).split('.').next().unwrap_or_default();
    row.is_comma_separated()
        && integer.len() == 3
        && is_leading_group(integer)
        && is_leading_group(row.get_cell(column_index - 1))
        && !row.has_leading_space(column_index)
}

/// Counts the content of the columns `columns` in `rows`.
fn count_columns<'a>(
    rows: impl Iterator<Item = &'a PayrollRecord<'a>>,
    columns: Range<u32>,
    currency: &Currency,
) -> HashMap<u32, ColumnCounts> {
    let mut counts = HashMap::<_, ColumnCounts>::new();
    for (index, text) in rows.flat_map(PayrollRecord::iter_cells).filter(|(index, _)| columns.contains(index)) {
        let counts = counts.entry(index).or_default();
        counts.number_count += usize::from(resembles_amount(text, currency));
        counts.word_count += usize::from(is_word(text));
        counts.leading_group_count += usize::from(is_leading_group(text));
        counts.padded_decimal_count += usize::from(has_padded_decimals(text));
    }
    counts
}

/// Refuses a shifted row that an omitted cell has left no wider than the others, such as `Doe, John,3000`.
///
/// `columns` are those before the amount in which the second part of a text can be. A row is compared with the rows in
/// which no delimiter looks like part of a value. Valid files have each of these properties, so a refusal takes two:
/// - A delimiter looks like part of a value: a word follows it and a space, or it separates groups of digits.
/// - A word is in a column of numbers.
/// - The cell after the amount may be the row's own amount: it is a number in a column that has no others, or it is no
///   memo and the file `is_ragged`, so no spreadsheet wrote it.
fn check_divided_values(
    header: &PayrollRecord<'_>,
    rows: &[&PayrollRecord<'_>],
    columns: Range<u32>,
    is_ragged: bool,
    currency: &Currency,
) -> Result<()> {
    let (amount_index, next_index) = (columns.end, columns.end + 1);
    let is_candidate = |&(index, text): &(u32, &str)| columns.contains(&index) && is_word(text);
    let padded_columns: HashSet<_> = rows
        .iter()
        .flat_map(|row| row.iter_cells().filter(|(index, _)| columns.contains(index)).map(move |cell| (row, cell)))
        .filter(|&(row, (index, text))| resembles_amount(text, currency) && row.has_leading_space(index))
        .map(|(_, (index, _))| index)
        .collect();
    let find_spaced_index = |row: &PayrollRecord<'_>| {
        let mut indexes = row.iter_spaced_cells().filter(is_candidate).map(|(index, _)| index);
        indexes.find(|&index| {
            let is_padded = padded_columns.contains(&index) || header.has_leading_space(index);
            !(is_padded && row.has_leading_space(amount_index))
        })
    };
    let find_group_index = |row: &PayrollRecord<'_>| {
        let indexes = row.iter_cells().map(|(index, _)| index);
        indexes.filter(|index| (columns.start..next_index).contains(index)).find(|&index| has_digit_groups(row, index))
    };
    let counted_columns = columns.start - 1..next_index + 1;
    let unspaced_rows = rows.iter().copied().filter(|row| find_spaced_index(row).is_none());
    let ungrouped_rows = unspaced_rows.clone().filter(|row| find_group_index(row).is_none());
    let ungrouped_counts = count_columns(ungrouped_rows, counted_columns.clone(), currency);
    let counts = count_columns(unspaced_rows, counted_columns, currency);
    let get_counts = |index| counts.get(&index).copied().unwrap_or_default();
    let get_ungrouped_counts = |index| ungrouped_counts.get(&index).copied().unwrap_or_default();
    let is_numeric = |index| get_counts(index).number_count >= get_counts(index).word_count.max(1);
    let narrowest_row = find_narrowest_row(rows);
    for row in rows {
        let next_text = row.get_cell(next_index);
        let is_wide = narrowest_row.is_some_and(|other| row.is_wider_than(other));
        let may_hide_amount = is_ragged && !resembles_memo(next_text);
        let has_displaced_number =
            resembles_amount(next_text, currency) && get_ungrouped_counts(next_index).number_count == 0;
        // A shift adds a cell. Without that cell or a space, only a comma in a row that omits cells is suspect.
        let has_regular_width =
            !is_wide && next_text.is_empty() && (row.is_wider_than(header) || !row.is_comma_separated());
        let misplaced_index =
            row.iter_cells().filter(is_candidate).map(|(index, _)| index).find(|&index| is_numeric(index));
        let word_index = match (find_spaced_index(row), misplaced_index) {
            (Some(index), Some(_)) => Some(index),
            (None, Some(index)) if may_hide_amount && !has_regular_width => Some(index),
            (Some(index), None) if get_counts(index).word_count == 0 => {
                // Only a comma divides the name of every row. Another delimiter needs a row without the space.
                let may_be_divided = row.is_comma_separated() || !counts.is_empty();
                (may_hide_amount || has_displaced_number && may_be_divided).then_some(index)
            }
            _ => None,
        };
        let group_index = find_group_index(row).filter(|index| {
            let counts = get_ungrouped_counts(index - 1);
            // A spreadsheet saves whole numbers of any size in one column, unless their format has decimals.
            let is_misplaced = counts.number_count > 0
                && counts.leading_group_count == 0
                && (is_ragged || counts.padded_decimal_count > 0);
            is_misplaced && (has_displaced_number || is_wide && next_text.is_empty())
        });
        if let Some(index) = word_index.or(group_index) {
            let text = row.get_cell(index);
            let remedy = match word_index {
                Some(_) => format!("remove any space before {text:?}"),
                None => format!("write {:?} with decimals", row.get_cell(index - 1)),
            };
            bail!(
                "{text:?} in {} may belong to the cell before it, so an unquoted delimiter may have shifted the amount; \
                 put quotation marks around values that contain the delimiter. If the row is correct, {remedy} and give \
                 each row as many cells as the header, or save the file as XLSX",
                row.get_location()
            );
        }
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
    check_divided_values(header, &rows, payee_index + 2..*amount_index, ragged_row.is_some(), currency)
}
