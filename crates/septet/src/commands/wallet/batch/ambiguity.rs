//! Finds the reasons why a payroll can mean something other than the payments that the wallet reads from it.

use anyhow::{Result, bail, ensure};
use septet_ledger::{AmountError, Currency};
use septet_table::{Records, ReportedRow, UnreadColumn, matches_heading};

use super::payroll::{PayrollRecord, resembles_payee};
use super::readings::{can_errors_cancel, list_other_amounts};
use septet_table::amount::{AmountNotation, get_symbol, parse_amount, strip_symbol};

/// The headings of columns that have text, and never an amount.
const TEXT_HEADINGS: [&str; 6] = ["name", "first name", "last name", "full name", "employee name", "email"];
/// The further headings of columns that describe a payment, and neither change nor cancel it.
const DESCRIPTIVE_HEADINGS: [&str; 7] =
    ["employee", "employee id", "employee number", "no", "department", "team", "hours"];
/// The headings of columns with money, each with the heading which shows that the amount is calculated from that
/// column. Without it, the column can as well be meant to change the amount, as a deduction or an exchange rate does.
const MONEY_HEADINGS: [(&str, &str); 4] =
    [("gross", "gross"), ("deductions", "gross"), ("tax", "gross"), ("rate", "hours")];
/// Among more doubtful rows, some combination of errors cancels out by chance.
const MAX_COMBINED_COMPLETE_ROWS: usize = 8;
const CURRENCY_SYMBOLS: [&str; 4] = ["$", "€", "£", "¥"];

fn is_currency(text: &str) -> bool {
    CURRENCY_SYMBOLS.contains(&text) || iso_currency::Currency::from_code(text).is_some()
}

fn is_other_currency(text: &str, currency: &Currency) -> bool {
    is_currency(text) && text != currency.code && text != get_symbol(currency)
}

/// Refuses a column that has only currencies under an unknown heading, if one of them is not the ledger's. No total
/// could decide that, since a spreadsheet adds the numbers of all currencies.
fn check_currencies(column: &UnreadColumn<'_>, currency: &Currency) -> Result<()> {
    let texts = || column.cells.iter().map(|(location, text)| (location, text.to_uppercase()));
    if texts().all(|(_, text)| is_currency(&text))
        && let Some((location, text)) = texts().find(|(_, text)| is_other_currency(text, currency))
    {
        bail!("{location} has the currency {text} in {column}, expected {}", currency.code);
    }
    Ok(())
}

/// Returns whether `text` has the syntax of an amount, whether or not the ledger can pay it.
fn is_number(text: &str, currency: &Currency) -> bool {
    !matches!(currency.parse_amount(strip_symbol(text, currency)), Err(AmountError::Malformed { .. }))
}

/// Returns whether a comma between the end of `left` and `digits` can be a decimal or thousands separator.
fn can_join_numbers(left: &str, digits: &str, currency: &Currency) -> bool {
    let integer = left.rsplit(|character: char| !character.is_ascii_digit() && character != '.').next();
    let integer = integer.unwrap_or_default().trim_start_matches('.');
    !integer.is_empty() && !digits.is_empty() && is_number(&format!("{integer},{digits}"), currency)
}

/// Returns how `row` of a text file has another amount if one of its delimiters belongs to a value.
///
/// Such a delimiter before the payee makes the payee invalid, and one after the amount's next cell changes no amount.
/// `can_push_number` says whether it can move a whole cell with a number into the amount's column.
fn find_other_reading(
    row: &PayrollRecord<'_>,
    indexes: [u32; 2],
    can_push_number: bool,
    currency: &Currency,
) -> Option<String> {
    let [payee_index, amount_index] = indexes;
    let amount = row.get_cell(amount_index);
    let previous_index = amount_index.checked_sub(1).filter(|&index| index != payee_index);
    let next_index = Some(amount_index + 1).filter(|&index| index != payee_index);
    let [previous, next] = [previous_index, next_index].map(|index| index.map_or("", |index| row.get_cell(index)));
    let next_digits = next.split(|character: char| !character.is_ascii_digit()).next().unwrap_or_default();
    for (left_index, left, right, digits) in [
        (amount_index, amount, next, next_digits),
        (amount_index.saturating_sub(1), previous, amount, strip_symbol(amount, currency)),
    ] {
        if row.precedes_unquoted_comma(left_index) && can_join_numbers(left, digits, currency) {
            return Some(format!("\"{left},{right}\" can be one value or two cells"));
        }
    }
    // A part of a divided cell can be any text, and then displaces the amount to the right.
    let can_be_displaced = amount_index > payee_index + 1
        && row.iter_cells().any(|(index, text)| index > amount_index && is_number(text, currency));
    let can_shift = can_be_displaced || can_push_number && !amount.is_empty();
    can_shift
        .then(|| format!("a delimiter in a value after the payee can have moved {amount:?} into the amount's column"))
}

/// Returns a currency other than `currency` that `text` mentions, as in "All amounts in USD".
fn find_other_currency<'a>(text: &'a str, currency: &Currency) -> Option<&'a str> {
    let words = text.split(|character: char| !character.is_alphabetic());
    let symbols = CURRENCY_SYMBOLS.into_iter().filter(|symbol| text.contains(symbol));
    words.chain(symbols).find(|text| is_other_currency(text, currency))
}

/// Returns whether `column`, which is one of `columns`, leaves the meaning of its rows unchanged.
fn is_descriptive(column: &UnreadColumn<'_>, columns: &[UnreadColumn<'_>], currency: &Currency) -> bool {
    let Some((_, required_heading)) = MONEY_HEADINGS.iter().find(|(heading, _)| column.has_heading(&[heading])) else {
        return column.has_heading(&TEXT_HEADINGS) || column.has_heading(&DESCRIPTIVE_HEADINGS);
    };
    columns.iter().any(|other| other.has_heading(&[required_heading]))
        && column.cells.iter().all(|(_, text)| find_other_currency(text, currency).is_none())
}

/// Returns a description of each ambiguity of `selection`. Fails if no total could decide them.
pub(super) fn list_ambiguities(selection: &Records<'_, 4>, is_text: bool, currency: &Currency) -> Result<Vec<String>> {
    let Records { titles, header, records, column_indexes: [Some(payee_index), Some(amount_index), ..], .. } =
        selection
    else {
        unreachable!("the payee and the amount are required columns")
    };
    let (payments, notes): (Vec<_>, Vec<_>) = records.iter().partition(|row| row.iter_texts().any(resembles_payee));
    let columns = selection.list_unread_columns(&payments);
    for column in columns.iter().filter(|column| !is_descriptive(column, &columns, currency)) {
        check_currencies(column, currency)?;
    }
    let mut reports = selection.report_notes(&payments, &[&TEXT_HEADINGS[..], &DESCRIPTIVE_HEADINGS].concat());
    reports.extend(selection.report_unread_cells(&payments, |column| is_descriptive(column, &columns, currency)));
    let mut ambiguities = Vec::from_iter(reports.iter().map(ReportedRow::to_string));
    for row in titles.iter().chain([header]).chain(notes) {
        let code = row.iter_texts().find_map(|text| find_other_currency(text, currency));
        ambiguities.extend(code.map(|code| format!("{} mentions the currency {code}", row.get_location())));
    }
    let notation = AmountNotation::new(payments.iter().map(|row| row.fields[1]), currency);
    // No delimiter after the payee can move the cell that directly follows it.
    let can_push_number =
        (payee_index + 2..*amount_index).any(|index| !matches_heading(header.get_cell(index), &TEXT_HEADINGS));
    // A memo can have any number of delimiters, and a name or a number has one.
    let has_memo_between =
        selection.column_indexes[2].is_some_and(|index| (*payee_index..*amount_index).contains(&index));
    let max_shift_count = if has_memo_between { usize::MAX } else { usize::from(*amount_index > payee_index + 1) };
    // A number in a preceding column of text can be the start of the amount.
    let is_text_column = |&index: &u32| {
        selection.column_indexes[2] == Some(index) || matches_heading(header.get_cell(index), &TEXT_HEADINGS)
    };
    let first_index = amount_index.checked_sub(1).filter(is_text_column).unwrap_or(*amount_index);
    let (mut doubtful_rows, mut errors) = (Vec::new(), Vec::new());
    let has_short_row = payments.iter().any(|row| header.is_wider_than(row));
    for row in payments {
        let ([_, amount, memo, _], location) = (row.fields, row.get_location());
        if is_other_currency(memo.text, currency) {
            ambiguities.push(format!("{location}: the memo is the currency {}", memo.text));
        }
        let minor_units = parse_amount(amount, currency).ok().map(|amount| i128::from(amount.0));
        let (cause, other_amounts) = if let Err(error) = notation.check_point(amount) {
            (error.to_string(), minor_units.iter().map(|units| units * 1000).collect())
        } else if let Some(cause) =
            find_other_reading(row, [*payee_index, *amount_index], can_push_number, currency).filter(|_| is_text)
        {
            (cause, list_other_amounts(row, [first_index, *amount_index], max_shift_count, currency))
        } else {
            continue;
        };
        let differences = minor_units.map(|units| Vec::from_iter(other_amounts.iter().map(|other| other - units)));
        errors.extend(differences.map(|differences| (row.is_wider_than(header), differences)));
        doubtful_rows.push(format!("{location}: {cause}"));
    }
    // If the file's writer omits no cell, a delimiter in a value makes its row wider than the header.
    if !has_short_row && errors.len() > MAX_COMBINED_COMPLETE_ROWS {
        errors.retain(|&(is_wide, _)| is_wide);
    }
    ensure!(
        !can_errors_cancel(errors.into_iter().map(|(_, differences)| differences).collect()),
        "the file can be read in more than one way with the same total; save it as XLSX, or correct these rows:\n{}",
        doubtful_rows.join("\n")
    );
    ambiguities.extend(doubtful_rows);
    Ok(ambiguities)
}
