//! Amounts as people read and type them. The ledger itself counts minor units.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::Amount;
use serde::{Deserialize, Serialize};

/// The ledger's currency.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Currency {
    /// ISO 4217 code, such as `EUR`.
    pub code: String,
    /// Number of digits after the decimal separator, at most 4.
    pub decimals: u8,
}

/// The reason why text is not an amount.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AmountError {
    /// The text is not a non-negative decimal number in this currency.
    #[error("amount {text:?} is not a non-negative number of {code}, such as {example}")]
    Malformed { text: String, code: String, example: String },
    /// The only separator may mark either thousands or decimals.
    #[error(
        "amount {text:?} is ambiguous: {separator:?} may separate thousands or decimals; omit thousands separators, as in {example}"
    )]
    Ambiguous { text: String, separator: char, example: String },
    /// The amount is not a whole number of minor units.
    #[error("amount {text:?} has more than {decimals} decimals")]
    TooPrecise { text: String, decimals: u8 },
    /// The amount does not fit in 64 bits.
    #[error("amount {text:?} exceeds the maximum of 2^64 - 1 minor units")]
    TooLarge { text: String },
}

const GROUP_SEPARATORS: [char; 7] = ['.', ',', ' ', '\'', '\u{a0}', '\u{202f}', '\u{2019}'];

/// Returns the digits of `integer`, which is either plain or grouped in thousands by one kind of separator.
fn remove_group_separators(integer: &str) -> Option<String> {
    let Some(separator) = integer.chars().find(|character| !character.is_ascii_digit()) else {
        return Some(integer.to_owned());
    };
    let groups: Vec<&str> = integer.split(separator).collect();
    let is_grouped = GROUP_SEPARATORS.contains(&separator)
        && (1..=3).contains(&groups[0].len())
        && !integer.starts_with('0')
        && groups[1..].iter().all(|group| group.len() == 3 && group.bytes().all(|byte| byte.is_ascii_digit()));
    is_grouped.then(|| groups.concat())
}

impl Currency {
    /// Largest number of decimals in ISO 4217.
    pub const MAX_DECIMALS: u8 = 4;

    /// Writes `minor_units` in currency units without the code, such as `1234.50`.
    pub fn format_number(&self, minor_units: impl Into<u128>) -> String {
        let decimals = usize::from(self.decimals);
        let mut digits = format!("{:0width$}", minor_units.into(), width = decimals + 1);
        if decimals > 0 {
            digits.insert(digits.len() - decimals, '.');
        }
        digits
    }

    /// Like [`Self::format_number`], with a minus sign if `minor_units` is negative.
    pub fn format_signed_number(&self, minor_units: i128) -> String {
        format!("{}{}", if minor_units < 0 { "-" } else { "" }, self.format_number(minor_units.unsigned_abs()))
    }

    /// Writes `minor_units` in currency units with the code, such as `1234.50 EUR`.
    pub fn format_amount(&self, minor_units: impl Into<u128>) -> String {
        format!("{} {}", self.format_number(minor_units), self.code)
    }

    /// Returns a number in this currency's notation, such as `1250.00`, for hints and error messages.
    pub fn format_example(&self) -> String {
        self.format_number(1250 * 10u128.pow(self.decimals.min(Self::MAX_DECIMALS).into()))
    }

    /// Parses currency units into minor units: `1234.5`, `1,234.50`, `1.234,50` or `1 234,50 EUR`.
    ///
    /// `1,234` and `1.234` are refused, since their meaning differs between countries. The exception is `1.234` in a
    /// currency with three decimals, which is the output of [`Self::format_number`].
    pub fn parse_amount(&self, text: &str) -> Result<Amount, AmountError> {
        let uppercase = text.trim().to_uppercase();
        let without_code = uppercase.strip_suffix(&self.code).or_else(|| uppercase.strip_prefix(&self.code));
        let number = without_code.unwrap_or(&uppercase).trim();
        let text = text.to_owned();

        let last_separator = number.chars().rfind(|character| matches!(character, '.' | ','));
        let decimal_separator = last_separator.filter(|separator| number.matches(*separator).count() == 1);
        if let Some(separator) = decimal_separator
            && (separator, self.decimals) != ('.', 3)
            && remove_group_separators(number).is_some()
        {
            return Err(AmountError::Ambiguous { text, separator, example: self.format_example() });
        }
        let (integer, fraction) = decimal_separator.and_then(|mark| number.split_once(mark)).unwrap_or((number, ""));
        let is_well_formed = integer.len() + fraction.len() > 0 && fraction.bytes().all(|byte| byte.is_ascii_digit());
        let Some(integer) = remove_group_separators(integer).filter(|_| is_well_formed) else {
            return Err(AmountError::Malformed { text, code: self.code.clone(), example: self.format_example() });
        };
        let (fraction, decimals) = (fraction.trim_end_matches('0'), usize::from(self.decimals));
        if fraction.len() > decimals {
            return Err(AmountError::TooPrecise { text, decimals: self.decimals });
        }
        format!("0{integer}{fraction:0<decimals$}").parse().map(Amount).map_err(|_| AmountError::TooLarge { text })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn parse_euros(text: &str) -> Result<Amount, AmountError> {
        Currency { code: "EUR".into(), decimals: 2 }.parse_amount(text)
    }

    #[test]
    fn parses_national_notations() {
        for text in ["1234.5", "1234,50", "1,234.50", "1.234,50", "1 234,5 eur", "EUR 1'234.50", " 1234.500 "] {
            assert_eq!(parse_euros(text), Ok(Amount(123_450)), "{text:?}");
        }
        assert_eq!(parse_euros("1.234.567"), Ok(Amount(123_456_700)));
        assert_eq!(parse_euros(".05"), Ok(Amount(5)));
        assert_eq!(parse_euros("0.500"), Ok(Amount(50)));
    }

    #[test]
    fn names_the_cause_of_each_refusal() {
        for text in ["1,234", "1.234", "100.000"] {
            assert!(matches!(parse_euros(text), Err(AmountError::Ambiguous { .. })), "{text:?}");
        }
        for text in ["", ".", "-1", "1e3", "12 USD", "1,23,456", "1 2", "1.2.3", "1,234 567.00"] {
            assert!(matches!(parse_euros(text), Err(AmountError::Malformed { .. })), "{text:?}");
        }
        assert!(matches!(parse_euros("0.001"), Err(AmountError::TooPrecise { .. })));
        assert!(matches!(parse_euros("184467440737095516.16"), Err(AmountError::TooLarge { .. })));
    }

    #[test]
    fn reads_a_single_separator_by_the_decimals_of_the_currency() {
        let dinars = Currency { code: "KWD".into(), decimals: 3 };
        for text in ["12.500", "12.500 KWD", "12.5", "12,5"] {
            assert_eq!(dinars.parse_amount(text), Ok(Amount(12_500)), "{text:?}");
        }
        assert_eq!(dinars.parse_amount("1,234.500"), Ok(Amount(1_234_500)));
        assert!(dinars.parse_amount("12,500").unwrap_err().to_string().ends_with("as in 1250.000"));
        let yen = Currency { code: "JPY".into(), decimals: 0 };
        assert!(matches!(yen.parse_amount("12.500"), Err(AmountError::Ambiguous { .. })));
        assert!(matches!(yen.parse_amount("12.50"), Err(AmountError::TooPrecise { .. })));
    }

    proptest! {
        #[test]
        fn parses_its_own_output(minor_units: u64, shift in 0..64, decimals in 0..=Currency::MAX_DECIMALS) {
            let currency = Currency { code: "XTS".into(), decimals };
            let amount = Amount(minor_units >> shift);
            prop_assert_eq!(currency.parse_amount(&currency.format_amount(amount)), Ok(amount));
        }
    }
}
