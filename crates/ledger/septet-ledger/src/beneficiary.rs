//! The bank account outside the ledger to which a withdrawal is paid.

use iban::{BaseIban, Iban, IbanLike as _, ParseBaseIbanError, ParseIbanError};
use std::{fmt, str::FromStr};

/// The length of the longest account number that a payment message can carry.
const MAX_ACCOUNT_NUMBER_BYTES: usize = 34;
/// The length of a Norwegian IBAN, which is the shortest.
const MIN_IBAN_BYTES: usize = 15;

/// An IBAN, or `BIC/ACCOUNT` for a bank in a country without IBANs.
///
/// A withdrawal commits to the text as it was typed, which `Display` returns.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Beneficiary {
    text: String,
    canonical_form: String,
}

/// The reason why text is not a [`Beneficiary`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BeneficiaryError {
    /// The text exceeds [`Beneficiary::MAX_BYTES`].
    #[error("the beneficiary has {0} bytes, expected at most {max}", max = Beneficiary::MAX_BYTES)]
    TooLong(usize),
    /// The text has a character that no account number has.
    #[error("the beneficiary has the character {0:?} (U+{code:04X}), which no account number has", code = u32::from(*.0))]
    InvalidCharacter(char),
    /// The text has neither form.
    #[error(
        "the beneficiary {0:?} is not a bank account; expected only an IBAN, such as DE02 1203 0000 0000 2020 51, or \
         BIC/ACCOUNT in a country without IBANs"
    )]
    Malformed(String),
    /// The check digits do not match the rest of the IBAN.
    #[error("the check digits of the IBAN {0} do not match, so a character is wrong, missing or extra")]
    WrongCheckDigits(String),
    /// The IBAN's country has IBANs of another length or form.
    #[error("the IBAN {0} does not have the length and form of its country's IBANs")]
    WrongNationalForm(String),
    /// The text has the form of an IBAN, in a country that has none.
    #[error("the country {0} has no IBANs; write the beneficiary as BIC/ACCOUNT")]
    CountryWithoutIbans(String),
    /// The BIC is in a country that has IBANs, whose check digits detect typing errors.
    #[error("the BIC's country {0} has IBANs; write only the account's IBAN")]
    IbanRequired(String),
}

impl Beneficiary {
    /// The largest length of the typed text, in UTF-8 bytes.
    pub const MAX_BYTES: usize = 64;

    /// Returns the text as it was typed.
    pub fn as_str(&self) -> &str {
        &self.text
    }

    /// Returns the form that a payment system takes: upper case, and for an IBAN without separators.
    pub fn get_canonical_form(&self) -> &str {
        &self.canonical_form
    }

    /// Returns the two parts of the canonical form, unless it is an IBAN.
    pub fn get_bic_and_account(&self) -> Option<(&str, &str)> {
        self.canonical_form.split_once('/')
    }
}

/// Returns `text` in upper-case ASCII, without the invisible characters that mail and chat programs insert.
///
/// The right-to-left override U+202E is an error, because it displays the following digits in reverse order.
fn to_ascii(text: &str) -> Result<String, BeneficiaryError> {
    let convert_character = |character: char| match character {
        '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202d}' | '\u{2060}'..='\u{2069}' | '\u{feff}' => None,
        '\u{2010}'..='\u{2015}' => Some(Ok('-')),
        _ if character.is_whitespace() => Some(Ok(' ')),
        _ if character.is_ascii_graphic() => Some(Ok(character.to_ascii_uppercase())),
        _ => Some(Err(BeneficiaryError::InvalidCharacter(character))),
    };
    text.chars().filter_map(convert_character).collect()
}

/// The registry answers only for text with valid check digits, so this asks with each of them.
fn has_ibans(country: &str) -> bool {
    let mut candidates = (2..=98).filter_map(|digits| format!("{country}{digits:02}0").parse::<BaseIban>().ok());
    candidates.any(|candidate| !matches!(Iban::try_from(candidate), Err(ParseIbanError::UnknownCountry(_))))
}

/// The IBAN registry has two countries that the table of `iban` lacks. Their IBANs have a bank code of four letters.
/// Returns the length of the account number that follows, and whether it has only digits.
fn get_unlisted_account_length(country: &str) -> Option<(usize, bool)> {
    match country {
        "HN" => Some((20, true)),
        "PK" => Some((16, false)),
        _ => None,
    }
}

/// Returns `None` if `text` does not have the form of an IBAN.
fn parse_iban(text: &str) -> Option<Result<String, BeneficiaryError>> {
    let text = text.trim_start().trim_start_matches("IBAN").trim_start_matches([' ', ':']).replace([' ', '-', '.'], "");
    Some(match text.parse::<Iban>() {
        Ok(iban) => Ok(iban.electronic_str().to_owned()),
        Err(ParseIbanError::InvalidBaseIban { source: ParseBaseIbanError::InvalidFormat }) => return None,
        Err(ParseIbanError::InvalidBaseIban { .. }) => Err(BeneficiaryError::WrongCheckDigits(text)),
        Err(ParseIbanError::InvalidBban(_)) => Err(BeneficiaryError::WrongNationalForm(text)),
        Err(ParseIbanError::UnknownCountry(iban)) => match get_unlisted_account_length(iban.country_code()) {
            Some((length, is_numeric)) => {
                let (bank_code, account) = iban.bban_unchecked().split_at_checked(4).unwrap_or_default();
                let is_valid = bank_code.bytes().all(|byte| byte.is_ascii_alphabetic())
                    && account.len() == length
                    && (!is_numeric || account.bytes().all(|byte| byte.is_ascii_digit()));
                if is_valid { Ok(text) } else { Err(BeneficiaryError::WrongNationalForm(text)) }
            }
            None => Err(BeneficiaryError::CountryWithoutIbans(iban.country_code().to_owned())),
        },
    })
}

/// Returns `None` unless `bic` has the form of ISO 9362, and `account` that of an account number.
fn parse_national_account(bic: &str, account: &str) -> Option<Result<String, BeneficiaryError>> {
    let (bic, account) = (bic.trim(), account.split_whitespace().collect::<Vec<_>>().join(" "));
    let country = bic.get(4..6)?;
    let is_valid = matches!(bic.len(), 8 | 11)
        && bic.bytes().all(|byte| byte.is_ascii_alphanumeric())
        && country.bytes().all(|byte| byte.is_ascii_alphabetic())
        && account.len() <= MAX_ACCOUNT_NUMBER_BYTES
        && account.bytes().any(|byte| byte.is_ascii_digit())
        && account.bytes().all(|byte| byte.is_ascii_alphanumeric() || b" -".contains(&byte));
    is_valid.then(|| {
        if has_ibans(country) {
            return Err(BeneficiaryError::IbanRequired(country.to_owned()));
        }
        // A bank in Pakistan, or in a territory such as Jersey, gives its customers IBANs, which they write here.
        let is_iban_country = |country| has_ibans(country) || get_unlisted_account_length(country).is_some();
        if account.len() >= MIN_IBAN_BYTES && is_iban_country(&account[..2]) {
            parse_iban(&account).transpose()?;
        }
        Ok(format!("{bic}/{account}"))
    })
}

impl FromStr for Beneficiary {
    type Err = BeneficiaryError;

    fn from_str(text: &str) -> Result<Self, BeneficiaryError> {
        if text.len() > Self::MAX_BYTES {
            return Err(BeneficiaryError::TooLong(text.len()));
        }
        let ascii_text = to_ascii(text)?;
        let result = match ascii_text.split_once('/') {
            Some((bic, account)) => parse_national_account(bic, account),
            None => parse_iban(&ascii_text),
        };
        let canonical_form = result.ok_or_else(|| BeneficiaryError::Malformed(text.to_owned()))??;
        Ok(Self { text: text.to_owned(), canonical_form })
    }
}

impl fmt::Display for Beneficiary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const IBAN: &str = "DE02120300000000202051";

    #[test]
    fn understands_accounts_as_people_type_them() {
        for (text, expected) in [
            (IBAN, IBAN),
            (" de02 1203 0000 0000 2020 51\n", IBAN),
            ("IBAN: DE02\u{a0}12030000\u{202f}0000202051", IBAN),
            ("\u{202a}DE02-1203\u{2011}0000\u{200b}.0000.2020.51\u{202c}", IBAN),
            ("gb82 west 1234 5698 7654 32", "GB82WEST12345698765432"),
            ("pk36 scbl 0000 0011 2345 6702", "PK36SCBL0000001123456702"),
            ("HN88CABF00000000000250005469", "HN88CABF00000000000250005469"),
            ("SCBLPKKX/PK36SCBL0000001123456702", "SCBLPKKX/PK36SCBL0000001123456702"),
            ("testjpjt / 001  1234567", "TESTJPJT/001 1234567"),
            ("TESTUS33XXX/0123-456", "TESTUS33XXX/0123-456"),
        ] {
            let beneficiary: Beneficiary = text.parse().unwrap();
            assert_eq!((beneficiary.as_str(), beneficiary.get_canonical_form()), (text, expected));
        }
    }

    #[test]
    fn names_the_cause_of_each_refusal() {
        for (text, expected) in [
            ("", "is not a bank account"),
            ("not an IBAN", "is not a bank account"),
            ("Anna DE02120300000000202051", "is not a bank account"),
            ("TESTUS33/savings", "is not a bank account"),
            ("TEST/123", "is not a bank account"),
            ("DE02120300000000202015", "check digits"),
            ("DE0212030000000020205", "check digits"),
            ("D\u{415}02120300000000202051", "U+0415"),
            ("TESTUS33/\u{202e}12345", "U+202E"),
            ("DE360", "length and form"),
            ("SCBLPKKX/PK36SCBL0000001123456720", "check digits"),
            ("TESTJESH/GB82WEST12345698765423", "check digits"),
            ("US350", "US has no IBANs"),
            ("TESTDEFF/0000202051", "DE has IBANs"),
            (&"1".repeat(65), "65 bytes"),
        ] {
            let error = text.parse::<Beneficiary>().unwrap_err().to_string();
            assert!(error.contains(expected), "{text:?}: {error}");
        }
    }

    #[test]
    fn refuses_every_wrong_digit() {
        for (index, digit) in (2..IBAN.len()).flat_map(|index| (0..10).map(move |digit| (index, digit))) {
            let text = format!("{}{digit}{}", &IBAN[..index], &IBAN[index + 1..]);
            assert_eq!(text.parse::<Beneficiary>().is_ok(), text == IBAN, "{text}");
        }
    }
}
