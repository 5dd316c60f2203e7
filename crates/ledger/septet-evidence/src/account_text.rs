//! Accounts as courts and officers write them.

use septet_crypto::{AccountId, Address, DecodeError, parse_pasted_text};

/// The length from which a code is taken for an account id of 64 digits. An IBAN has at most 34 characters.
pub const MIN_ACCOUNT_DIGITS: usize = 48;

/// Parses an account id or a wallet's address, in either letter case and as pasted text.
pub fn parse_account(text: &str) -> Result<AccountId, String> {
    let parse_text = |text: &str| {
        if text.get(..6).is_some_and(|prefix| prefix.eq_ignore_ascii_case("septet")) {
            return text.parse::<Address>().map(|address| address.account_id);
        }
        text.parse().map_err(|_| DecodeError::new(describe_invalid_account(text)))
    };
    parse_pasted_text(text, "", parse_text).map_err(|error| error.to_string())
}

/// Returns why `text` is no account id.
fn describe_invalid_account(text: &str) -> String {
    let digit_count = text.chars().filter(char::is_ascii_hexdigit).count();
    let other_character = (1..).zip(text.chars()).find(|(_, character)| !character.is_ascii_hexdigit());
    match other_character {
        _ if digit_count < MIN_ACCOUNT_DIGITS => {
            "expected an account id of 64 hexadecimal digits, or an address that starts with septet1".into()
        }
        Some((number, character)) => {
            format!("character {number} of the account id is {character:?}, expected a digit or a letter from a to f")
        }
        None if digit_count != 64 => format!("the account id has {digit_count} digits, expected 64"),
        None => "no account can have these 64 digits as its id, so one of them is mistyped".into(),
    }
}
