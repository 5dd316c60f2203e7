//! Reads the amount that a cell displays.

use anyhow::{Result, bail, ensure};
use septet_ledger::Currency;
use septet_table::Field;

/// The largest difference from a whole number of minor units that counts as the rounding error of a formula.
const MAX_ROUNDING_ERROR: f64 = 1e-4;
/// A spreadsheet keeps 15 significant digits.
const MAX_MINOR_UNITS: f64 = 1e15;

/// Returns the symbol of `currency`, or its code if it has no well-known symbol.
pub(super) fn get_symbol(currency: &Currency) -> &str {
    match currency.code.as_str() {
        "EUR" => "€",
        "GBP" => "£",
        "JPY" => "¥",
        "USD" => "$",
        code => code,
    }
}

/// Refuses a heading such as `Amount ($)` or `Amount %` that gives its column another unit than `currency`.
pub(super) fn check_heading(heading: &str, currency: &Currency) -> Result<()> {
    let is_unit = |character: char| matches!(character, '$' | '%' | '¢'..='¥' | '‰' | '\u{20a0}'..='\u{20cf}');
    ensure!(
        !heading.replace(get_symbol(currency), "").contains(is_unit),
        "the heading {heading:?} has another unit than {}",
        currency.code
    );
    Ok(())
}

/// Returns the minor units of `field`. A number must be displayed as it is stored, and in no other unit.
pub(super) fn parse_amount(field: Field<'_>, currency: &Currency) -> Result<u64> {
    let symbol = get_symbol(currency);
    let text = field.text.strip_prefix(symbol).or_else(|| field.text.strip_suffix(symbol)).unwrap_or(field.text);
    let Some(number) = field.number else { return Ok(currency.parse_amount(text)?) };

    let digits = text.replace(&currency.code, "").replace(|c: char| c.is_whitespace() || ",'’".contains(c), "");
    let is_decimal = digits.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.');
    let Some(displayed_number) = digits.parse::<f64>().ok().filter(|_| is_decimal && number >= 0.0) else {
        bail!("the cell displays {:?}, which is not a positive amount in {}", field.text, currency.code);
    };
    let scale = 10f64.powi(currency.decimals.into());
    let minor_units = (number * scale).round();
    ensure!(
        minor_units < MAX_MINOR_UNITS,
        "the number {number} has more digits than a spreadsheet keeps; enter it as text"
    );
    let is_equal =
        |value: f64| (value * scale - minor_units).abs() <= MAX_ROUNDING_ERROR.max(minor_units * f64::EPSILON);
    ensure!(
        is_equal(number),
        "the cell's value {number} has more than {0} decimals; round it, for example with ROUND(..., {0})",
        currency.decimals
    );
    ensure!(
        is_equal(displayed_number),
        "the cell displays {:?}, but its value is {number}; change its number format or its value",
        field.text
    );
    Ok(minor_units as u64)
}
