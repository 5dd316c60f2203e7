//! Finds the reasons why a payroll can mean something other than the payments that the wallet reads from it.

use anyhow::{Result, bail};
use septet_ledger::{AmountError, Currency};
use septet_table::{Records, UnreadColumn, matches_heading};

use super::payroll::{PayrollRecord, resembles_payee};
use septet_table::amount::{get_symbol, strip_symbol};

/// The headings of columns that have text, and never an amount.
const TEXT_HEADINGS: [&str; 6] = ["name", "first name", "last name", "full name", "employee name", "email"];
/// The further headings of columns that describe a payment, and neither change nor cancel it.
const DESCRIPTIVE_HEADINGS: [&str; 7] =
    ["employee", "employee id", "employee number", "no", "department", "team", "hours"];
/// The headings of columns with money, each with the heading which shows that the amount is calculated from that
/// column. Without it, the column can as well be meant to change the amount, as a deduction or an exchange rate does.
const MONEY_HEADINGS: [(&str, &str); 4] =
    [("gross", "gross"), ("deductions", "gross"), ("tax", "gross"), ("rate", "hours")];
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
    for (left, right, digits) in [(amount, next, next_digits), (previous, amount, strip_symbol(amount, currency))] {
        // A cell that contains a comma was quoted.
        let is_quoted = left.contains(',') || right.contains(',');
        if row.is_comma_separated() && !is_quoted && can_join_numbers(left, digits, currency) {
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

/// Returns a description of each ambiguity of `selection`.
pub(super) fn list_ambiguities(selection: &Records<'_, 4>, is_text: bool, currency: &Currency) -> Result<Vec<String>> {
    let Records { titles, header, records, column_indexes: [Some(payee_index), Some(amount_index), ..], .. } =
        selection
    else {
        unreachable!("the payee and the amount are required columns")
    };
    let (payments, notes): (Vec<_>, Vec<_>) = records.iter().partition(|row| row.iter_texts().any(resembles_payee));
    let mut ambiguities = Vec::new();
    let columns = selection.list_unread_columns(&payments);
    for column in &columns {
        let cell = if is_descriptive(column, &columns, currency) {
            column.find_remark()
        } else {
            check_currencies(column, currency)?;
            column.cells.first()
        };
        if let Some((location, text)) = cell {
            ambiguities.push(format!("the wallet ignores {column}, which has {text:?} in {location}"));
        }
    }
    for row in titles.iter().chain([header]).chain(notes) {
        let code = row.iter_texts().find_map(|text| find_other_currency(text, currency));
        ambiguities.extend(code.map(|code| format!("{} mentions the currency {code}", row.get_location())));
    }
    let has_decimal_commas = payments.iter().any(|row| {
        let amount = row.fields[1].text;
        amount.rfind(',') > amount.rfind('.')
    });
    // No delimiter after the payee can move the cell that directly follows it.
    let can_push_number =
        (payee_index + 2..*amount_index).any(|index| !matches_heading(header.get_cell(index), &TEXT_HEADINGS));
    for row in payments {
        let [_, amount, memo, _] = row.fields;
        let is_grouped = amount.text.rsplit_once('.').is_some_and(|(_, digits)| {
            currency.decimals == 3 && !digits.contains(',') && digits.matches(char::is_numeric).count() == 3
        });
        let cause = if is_other_currency(memo.text, currency) {
            Some(format!("the memo is the currency {}", memo.text))
        } else if is_grouped && has_decimal_commas {
            Some(format!("the point in {:?} can separate thousands, since other rows have decimal commas", amount.text))
        } else {
            find_other_reading(row, [*payee_index, *amount_index], can_push_number, currency).filter(|_| is_text)
        };
        ambiguities.extend(cause.map(|cause| format!("{}: {cause}", row.get_location())));
    }
    Ok(ambiguities)
}
