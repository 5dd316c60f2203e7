//! Finds the reasons why a payroll can mean something other than the payments that the wallet reads from it.

use anyhow::{Result, bail};
use septet_ledger::{AmountError, Currency};
use septet_table::{Records, UnreadColumn};

use super::amount::{get_symbol, strip_symbol};
use super::payroll::{PayrollRecord, resembles_payee};

/// The headings of columns that describe a payment, and neither change nor cancel it.
const DESCRIPTIVE_HEADINGS: [&str; 17] = [
    "name",
    "first name",
    "last name",
    "full name",
    "employee",
    "employee name",
    "employee id",
    "employee number",
    "no",
    "department",
    "team",
    "email",
    "gross",
    "deductions",
    "tax",
    "hours",
    "rate",
];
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
fn find_other_reading(row: &PayrollRecord<'_>, indexes: [u32; 2], currency: &Currency) -> Option<String> {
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
    let can_shift = match amount_index.saturating_sub(payee_index + 1) {
        0 => false,
        // The only cell between the payee and the amount can displace the amount to the right.
        1 => row.iter_cells().any(|(index, text)| index > amount_index && is_number(text, currency)),
        // One cell can also push another into the amount's column.
        _ => !amount.is_empty(),
    };
    can_shift
        .then(|| format!("a delimiter in a value after the payee can have moved {amount:?} into the amount's column"))
}

/// Returns a currency other than `currency` that `row` mentions, as in "All amounts in USD".
fn find_other_currency<'a>(row: &PayrollRecord<'a>, currency: &Currency) -> Option<&'a str> {
    let words = row.iter_texts().flat_map(|text| text.split(|character: char| !character.is_alphabetic()));
    let symbols = CURRENCY_SYMBOLS.into_iter().filter(|symbol| row.iter_texts().any(|text| text.contains(symbol)));
    words.chain(symbols).find(|text| is_other_currency(text, currency))
}

/// Returns a description of each ambiguity of `selection`.
pub(super) fn list_ambiguities(selection: &Records<'_, 4>, is_text: bool, currency: &Currency) -> Result<Vec<String>> {
    let Records { titles, records, column_indexes: [Some(payee_index), Some(amount_index), ..], .. } = selection else {
        unreachable!("the payee and the amount are required columns")
    };
    let (payments, notes): (Vec<_>, Vec<_>) = records.iter().partition(|row| row.iter_texts().any(resembles_payee));
    let mut ambiguities = Vec::new();
    for column in selection.list_unread_columns(&payments) {
        if !column.has_heading(&DESCRIPTIVE_HEADINGS) {
            check_currencies(&column, currency)?;
            let (location, text) = &column.cells[0];
            ambiguities.push(format!("the wallet ignores {column}, which has {text:?} in {location}"));
        }
    }
    for row in titles.iter().chain(notes) {
        let code = find_other_currency(row, currency);
        ambiguities.extend(code.map(|code| format!("{} mentions the currency {code}", row.get_location())));
    }
    let has_decimal_commas = payments.iter().any(|row| {
        let amount = row.fields[1].text;
        amount.rfind(',') > amount.rfind('.')
    });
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
            find_other_reading(row, [*payee_index, *amount_index], currency).filter(|_| is_text)
        };
        ambiguities.extend(cause.map(|cause| format!("{}: {cause}", row.get_location())));
    }
    Ok(ambiguities)
}
