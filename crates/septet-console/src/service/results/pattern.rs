//! The search text of a result, and the rows that it matches.

use septet_crypto::AccountId;
use septet_ledger::{AmountError, Currency};

use crate::{model::ResultRow, service::orders::parse_account};

/// Shorter text would match unrelated accounts when an officer searches for an amount.
const MIN_ACCOUNT_PREFIX_LENGTH: usize = 6;

pub(super) struct Pattern {
    /// The lower-case text, in which an address is replaced by its account id.
    text: String,
    amounts: Vec<u64>,
}

/// Returns each amount that `text` can mean. A search moves no money, so it accepts both readings of `1,250`.
fn parse_amounts(text: &str, currency: &Currency) -> Vec<u64> {
    let is_symbol = |character: char| matches!(character, '$' | '¢'..='¥' | '\u{20a0}'..='\u{20cf}');
    let number = text.trim().trim_matches(is_symbol);
    match currency.parse_amount(number) {
        Ok(amount) => vec![amount],
        Err(AmountError::Ambiguous { separator, .. }) => {
            let digits = number.trim_matches(|character: char| !character.is_ascii_digit());
            let readings = [digits.replace(separator, ""), format!("{digits}0")];
            readings.iter().filter_map(|reading| currency.parse_amount(reading).ok()).collect()
        }
        Err(AmountError::Malformed { .. } | AmountError::TooPrecise { .. } | AmountError::TooLarge { .. }) => {
            Vec::new()
        }
    }
}

impl Pattern {
    pub fn new(search: &str, currency: &Currency) -> Self {
        let text = parse_account(search).map_or_else(|_| search.trim().to_lowercase(), |id| id.to_string());
        Self { text, amounts: parse_amounts(search, currency) }
    }

    pub fn is_empty(&self) -> bool {
        self.text.is_empty()
    }

    pub fn matches_account(&self, account_id: &AccountId) -> bool {
        let digits =
            account_id.0.as_bytes().iter().flat_map(|byte| [byte >> 4, byte & 15]).map(|digit| Some(u32::from(digit)));
        self.text.len() >= MIN_ACCOUNT_PREFIX_LENGTH
            && self.text.chars().map(|character| character.to_digit(16)).eq(digits.take(self.text.len()))
    }

    pub fn matches_amount(&self, amount: u128) -> bool {
        self.amounts.iter().any(|&searched_amount| u128::from(searched_amount) == amount)
    }

    pub fn matches_row(&self, row: &ResultRow) -> bool {
        match row {
            ResultRow::Payment { reference, sender, recipient, amount, withdrawal_amount, .. } => {
                self.matches_amount((*amount).into())
                    || (*withdrawal_amount > 0 && self.matches_amount((*withdrawal_amount).into()))
                    || [sender, recipient].into_iter().any(|account_id| self.matches_account(account_id))
                    || (self.text.starts_with('p') && reference.to_string().to_lowercase().starts_with(&self.text))
            }
            ResultRow::Identity { account, record, .. } => {
                let mut fields = record
                    .iter()
                    .flat_map(|record| [&record.name, &record.date_of_birth, &record.identity_number, &record.address]);
                self.matches_account(account) || fields.any(|field| field.to_lowercase().contains(&self.text))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_every_reading_of_an_amount() {
        let currency = Currency { code: "EUR".into(), decimals: 2 };
        for (text, expected) in [
            ("1,250", &[125_000, 125][..]),
            ("1.251 EUR", &[125_100]),
            ("€12.50", &[1250]),
            ("12,50 €", &[1250]),
            ("1,250.00\u{a0}EUR", &[125_000]),
            ("Muller", &[]),
        ] {
            assert_eq!(parse_amounts(text, &currency), expected, "{text}");
        }
    }
}
