//! Reads the amount that a cell displays.

use anyhow::{Context as _, Result, bail, ensure};
use septet_crypto::Amount;
use septet_ledger::{AmountError, Currency};

use crate::Field;

/// The largest difference from a whole number of minor units that counts as the rounding error of a formula.
const MAX_ROUNDING_ERROR: f64 = 1e-4;
/// A spreadsheet keeps 15 significant digits.
const MAX_MINOR_UNITS: f64 = 1e15;

/// The most cells into which the commas of one amount can divide it.
pub const MAX_AMOUNT_CELLS: u32 = 6;

/// Returns the symbol of `currency`, or its code if it has no well-known symbol.
pub fn get_symbol(currency: &Currency) -> &str {
    match currency.code.as_str() {
        "EUR" => "€",
        "GBP" => "£",
        "JPY" => "¥",
        "USD" => "$",
        code => code,
    }
}

/// Removes the symbol of `currency` from the start or the end of `text`.
pub fn strip_symbol<'a>(text: &'a str, currency: &Currency) -> &'a str {
    let symbol = get_symbol(currency);
    text.strip_prefix(symbol).or_else(|| text.strip_suffix(symbol)).unwrap_or(text)
}

/// Refuses a heading such as `Amount ($)` or `Amount %` that gives its column another unit than `currency`.
pub fn check_heading(heading: &str, currency: &Currency) -> Result<()> {
    let is_unit = |character: char| {
        !(character.is_alphanumeric() || character.is_whitespace() || "()[]{}<>（）_-–—/:.,*'\"".contains(character))
    };
    ensure!(
        !heading.replace(get_symbol(currency), "").contains(is_unit),
        "the heading {heading:?} has another unit than {}",
        currency.code
    );
    Ok(())
}

/// Returns the minor units of `number`, if it differs from a whole number of them by a rounding error at most.
fn round_to_minor_units(number: f64, currency: &Currency) -> Option<Amount> {
    let scaled_number = number * 10f64.powi(currency.decimals.into());
    let minor_units = scaled_number.round();
    let is_whole = (scaled_number - minor_units).abs() <= MAX_ROUNDING_ERROR.max(minor_units * f64::EPSILON);
    (is_whole && minor_units < MAX_MINOR_UNITS).then_some(Amount(minor_units as u64))
}

/// Parses a formatted number, whose decimal separator is a point. Any other separator must be followed by a whole group.
fn parse_displayed_number(text: &str, currency: &Currency) -> Option<f64> {
    let text = text.strip_prefix(&currency.code).or_else(|| text.strip_suffix(&currency.code)).unwrap_or(text).trim();
    let (integer, fraction) = text.split_once('.').unwrap_or((text, ""));
    let groups: Vec<_> =
        integer.split(|character: char| character.is_whitespace() || ",'’".contains(character)).collect();
    let is_grouped = groups[1..].last().is_none_or(|group| group.len() == 3);
    let is_decimal = groups.iter().chain([&fraction]).all(|digits| digits.bytes().all(|byte| byte.is_ascii_digit()));
    format!("{}.{fraction}", groups.concat()).parse().ok().filter(|_| is_grouped && is_decimal)
}

/// Joins the texts of adjacent cells with commas. Returns the amount that they can be, if they have the syntax of one.
///
/// The amount is `None` if the ledger cannot pay it. Any unit after the last digit is ignored, as in `12,50Euro`.
pub fn parse_joined_amount(texts: &[&str], currency: &Currency) -> Option<Option<Amount>> {
    let text = texts.join(",");
    let number = strip_symbol(&text, currency).trim_end_matches(|character: char| !character.is_ascii_digit());
    if number.matches(',').count() < text.matches(',').count() || texts.contains(&"") {
        return None;
    }
    match currency.parse_amount(number) {
        Err(AmountError::Malformed { .. }) => None,
        Err(AmountError::TooPrecise { .. }) if currency.decimals == 0 => None,
        Err(AmountError::Ambiguous { .. }) => Some(currency.parse_amount(&number.replace(',', "")).ok()),
        result => Some(result.ok()),
    }
}

/// The notation of a list's amounts, which decides whether `1.250` has one meaning in a currency with three decimals.
#[derive(Clone, Copy, Default)]
pub struct AmountNotation {
    has_ambiguous_point: bool,
}

impl AmountNotation {
    /// Looks for a decimal comma, or for points between thousands, in all `amounts` of a list.
    pub fn new<'a>(mut amounts: impl Iterator<Item = Field<'a>>, currency: &Currency) -> Self {
        let is_continental = |Field { text, number }: Field<'_>| {
            let has_decimal_comma = text.matches(',').count() == 1 && text.rfind(',') > text.rfind('.');
            number.is_none() && (has_decimal_comma || text.matches('.').count() > 1)
        };
        Self { has_ambiguous_point: currency.decimals == 3 && amounts.any(is_continental) }
    }

    /// Fails if the one point of `amount` can separate thousands in this list.
    pub fn check_point(self, amount: Field<'_>) -> Result<()> {
        let digits = amount.text.trim_matches(|character: char| !character.is_ascii_digit());
        let is_grouped = digits
            .split_once('.')
            .is_some_and(|(integer, fraction)| integer.len() <= 3 && !integer.starts_with('0') && fraction.len() == 3);
        ensure!(
            !(self.has_ambiguous_point && is_grouped && amount.number.is_none()),
            "the point in {:?} can separate thousands, since other rows have decimal commas or such points",
            amount.text
        );
        Ok(())
    }
}

/// Returns the minor units of `field`. A number must be displayed as it is stored, and in no other unit.
pub fn parse_amount(field: Field<'_>, currency: &Currency) -> Result<Amount> {
    let text = strip_symbol(field.text, currency);
    let Some(number) = field.number else {
        return match currency.parse_amount(text) {
            // A CSV export can have a formula's rounding error, as in 50.0499999999997.
            Err(error @ AmountError::TooPrecise { .. }) => {
                let number = text.replace(',', ".").parse().ok();
                Ok(number.and_then(|number| round_to_minor_units(number, currency)).ok_or(error)?)
            }
            result => Ok(result?),
        };
    };

    let Some(displayed_number) = parse_displayed_number(text, currency).filter(|_| number >= 0.0) else {
        bail!("the cell displays {:?}, which is not a positive amount in {}", field.text, currency.code);
    };
    let minor_units = round_to_minor_units(number, currency).with_context(|| {
        let decimals = currency.decimals;
        format!("the cell's value {number} has more than {decimals} decimals or 15 digits; round it with ROUND(..., {decimals})")
    })?;
    ensure!(
        round_to_minor_units(displayed_number, currency) == Some(minor_units),
        "the cell displays {:?}, but its value is {number}; change its number format or its value",
        field.text
    );
    Ok(minor_units)
}
