//! The ids, addresses and payment references in search text, as people paste them and as pages abbreviate them.

use bech32::{Fe32, Fe32IterExt as _};
use septet_crypto::Address;
use septet_ledger::TargetLabel;
use unicode_normalization::UnicodeNormalization as _;

/// Shorter text, such as a year or the name Ada, would match unrelated ids.
pub(super) const MIN_ID_PREFIX_LENGTH: usize = 6;
const ID_LENGTH: usize = 64;
/// Text with this many hexadecimal digits, and no more than [`MAX_ID_TYPOS`] other letters, is meant as an id.
pub(super) const MIN_UNMISTAKABLE_ID_LENGTH: usize = 24;
const MAX_ID_TYPOS: usize = 4;
const MAX_IBAN_LENGTH: usize = 34;
/// A longer word with a digit is meant as an address, even if its start is mistyped.
const MAX_WORD_LENGTH: usize = 40;
const CHECKSUM_LENGTH: usize = 8;
const ADDRESS_START: &str = "septet1";
/// Longer text is meant as a whole address, which has 117 characters, so its checksum must be valid.
const MAX_ADDRESS_PREFIX_LENGTH: usize = 100;

/// The whole or the start of an identifier, in its canonical form.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Identifier {
    /// Lower-case hexadecimal digits of an account id or an order id.
    Id(String),
    /// A payment reference such as `P1042-7F3A9C2B`.
    Reference(String),
}

/// An identifier, or the cause for which text that is meant as one is invalid.
pub(super) type Reading = Result<Identifier, String>;

impl Identifier {
    /// Returns whether nothing is missing that [`Self::list_targets`] cannot supply.
    pub fn is_whole(&self) -> bool {
        match self {
            Self::Id(digits) => digits.len() >= ID_LENGTH - 1,
            Self::Reference(text) => text.split_once('-').is_some_and(|parts| parts.1.len() == CHECKSUM_LENGTH),
        }
    }

    /// Returns whether no character is missing. An id that lacks one may lack it anywhere.
    pub fn is_exact(&self) -> bool {
        self.is_whole() && !matches!(self, Self::Id(digits) if digits.len() < ID_LENGTH)
    }

    /// Returns the targets that it can name. The start of an address that pages print lacks the id's last digit.
    pub fn list_targets(&self) -> Vec<TargetLabel> {
        match self {
            Self::Id(digits) if digits.len() == ID_LENGTH => Vec::from_iter(digits.parse().map(TargetLabel::Account)),
            Self::Id(digits) => (0..16)
                .filter_map(|digit| format!("{digits}{digit:x}").parse().ok())
                .map(TargetLabel::Account)
                .collect(),
            Self::Reference(text) => Vec::from_iter(text.parse().map(TargetLabel::Payment)),
        }
    }
}

fn is_separator(character: char) -> bool {
    !character.is_alphanumeric()
}

fn is_hexadecimal(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_hexdigit())
}

/// Returns as many digits of the account id as the whole or the start of an address determines.
fn read_address(address: &str) -> Reading {
    if address.len() > MAX_ADDRESS_PREFIX_LENGTH {
        let address = address.parse::<Address>().map_err(|error| error.to_string())?;
        return Ok(Identifier::Id(address.account_id.to_string()));
    }
    let groups = address[ADDRESS_START.len()..].chars().map(Fe32::from_char).collect::<Result<Vec<_>, _>>();
    let groups =
        groups.map_err(|_| format!("invalid address: no 1, b, i, o or accented letter can follow {ADDRESS_START}"))?;
    // Each character has 5 bits, and the padding completes the last byte. The first byte is the format version.
    let bytes: Vec<_> = groups.iter().copied().chain([Fe32::Q; 2]).fes_to_bytes().skip(1).collect();
    let mut digits = hex::encode(bytes);
    digits.truncate(ID_LENGTH.min((groups.len() * 5).saturating_sub(8) / 4));
    if digits.len() < MIN_ID_PREFIX_LENGTH {
        return Err("the start of the address is too short to tell accounts apart; enter more of it".into());
    }
    Ok(Identifier::Id(digits))
}

fn read_reference(text: &str) -> Option<Reading> {
    let text = text.strip_prefix('p')?.trim_start();
    let (sequence, rest) = text.split_at(text.find(is_separator).unwrap_or(text.len()));
    let sequence: u64 = sequence.parse().ok()?;
    let checksum = rest.replace(is_separator, "").to_uppercase();
    if is_hexadecimal(&checksum) && checksum.len() <= CHECKSUM_LENGTH {
        let hyphen = if rest.is_empty() { "" } else { "-" };
        return Some(Ok(Identifier::Reference(format!("P{sequence}{hyphen}{checksum}"))));
    }
    let cause = "the payment reference is mistyped: 8 characters from 0-9 and A-F must follow its hyphen";
    (checksum.len().abs_diff(CHECKSUM_LENGTH) <= 1).then(|| Err(cause.into()))
}

fn read_id(text: &str) -> Option<Reading> {
    let text = text.trim_end_matches(is_separator);
    let text = text.strip_prefix("0x").unwrap_or(text);
    let letters = text.replace(is_separator, "");
    // Punctuation within short text is that of an amount, a date or a case number.
    let has_id_form =
        letters.len() >= MIN_UNMISTAKABLE_ID_LENGTH || is_hexadecimal(&text.replace(char::is_whitespace, ""));
    if has_id_form && is_hexadecimal(&letters) && (MIN_ID_PREFIX_LENGTH..=ID_LENGTH).contains(&letters.len()) {
        return Some(Ok(Identifier::Id(letters)));
    }
    let digit_count = letters.chars().filter(char::is_ascii_hexdigit).count();
    let is_iban = letters.len() <= MAX_IBAN_LENGTH
        && matches!(letters.as_bytes(), [b'a'..=b'z', b'a'..=b'z', b'0'..=b'9', b'0'..=b'9', ..]);
    let is_mistyped_id =
        digit_count >= MIN_UNMISTAKABLE_ID_LENGTH && letters.chars().count() - digit_count <= MAX_ID_TYPOS && !is_iban;
    let is_mistyped_address =
        text.split(is_separator).any(|word| word.len() > MAX_WORD_LENGTH && word.contains(char::is_numeric));
    let cause =
        "the id or address is mistyped: an id has 64 characters from 0-9 and a-f, and an address starts with septet1";
    (is_mistyped_id || is_mistyped_address).then(|| Err(cause.into()))
}

/// Joins each run of `words` that is an id in groups, so that it is one word among any others.
pub(super) fn join_id_groups(words: &[&str]) -> Vec<String> {
    let read_group = |word: &str| {
        let digits = word.trim_matches(is_separator).to_lowercase();
        let digits = digits.strip_prefix("0x").unwrap_or(&digits);
        (is_hexadecimal(digits) && (1..ID_LENGTH - 1).contains(&digits.len())).then(|| digits.to_owned())
    };
    let mut joined_words = Vec::new();
    for run in words.chunk_by(|first, second| read_group(first).is_some() && read_group(second).is_some()) {
        let digits: String = run.iter().copied().filter_map(read_group).collect();
        if digits.len() > MAX_IBAN_LENGTH {
            joined_words.push(digits);
        } else {
            joined_words.extend(run.iter().map(ToString::to_string));
        }
    }
    joined_words
}

/// Reads `text` as one identifier, whatever its letter case, spaces, surrounding punctuation or abbreviated end.
///
/// Returns `None` if it is not meant as one.
pub(super) fn read_identifier(text: &str) -> Option<Reading> {
    let text = text.nfkc().collect::<String>().to_lowercase();
    let text = text.trim_start_matches(is_separator);
    let text = text.split_once("...").map_or(text, |(start, _)| start);
    let letters = text.replace(is_separator, "");
    if letters.starts_with(ADDRESS_START) {
        // Only the checksum of a whole address tells whether a further word continues it.
        let is_word_separator = |character: char| character.is_whitespace() || character.is_ascii_punctuation();
        if letters.len() <= MAX_ADDRESS_PREFIX_LENGTH && text.trim_end_matches(is_separator).contains(is_word_separator)
        {
            return Some(Err("the start of an address has spaces or other text; enter it alone, as one word".into()));
        }
        return Some(read_address(&letters));
    }
    read_reference(text).or_else(|| read_id(text))
}

#[cfg(test)]
mod tests {
    use septet_crypto::AccountId;

    use super::*;

    const ACCOUNT_ID: &str = "ddc4c038cde974faee237f628a430c42ce1ecdf4090ddb66fc5670eb0805f307";

    fn format_address() -> String {
        Address { account_id: ACCOUNT_ID.parse().unwrap(), encryption_key: [9; 32] }.to_string()
    }

    #[test]
    fn reads_an_account_in_every_form() {
        let (address, account_id) = (format_address(), ACCOUNT_ID.parse::<AccountId>().unwrap());
        for text in [
            format!("{ACCOUNT_ID}."),
            format!("(0X{})", ACCOUNT_ID.to_uppercase()),
            format!("{} \u{200b}{}", &ACCOUNT_ID[..32], &ACCOUNT_ID[32..]),
            format!("<{}\n{}>.", &address[..70], &address[70..]),
            format!("{}…", &address[..59]),
        ] {
            let identifier = read_identifier(&text).unwrap().unwrap();
            assert!(
                identifier.is_whole() && identifier.list_targets().contains(&TargetLabel::Account(account_id)),
                "{text}"
            );
        }
        for text in ["0xddc4c038", "ddc4c038…f307", &format!("{}...", &address[..15])] {
            assert_eq!(read_identifier(text), Some(Ok(Identifier::Id("ddc4c038".into()))), "{text}");
        }
    }

    #[test]
    fn distinguishes_mistyped_identifiers_from_other_text() {
        let address = format_address();
        let grouped_id = ["0a1b2c3d"; 7].join(" ") + " 0a1b2c3o";
        let mistyped_addresses = [&address[..address.len() - 1], &address.replace("septet", "setpet"), "septet1qq"];
        for text in mistyped_addresses.into_iter().chain([&grouped_id, &format!("{ACCOUNT_ID}0"), "P12-7F3A9C2O"]) {
            assert!(matches!(read_identifier(text), Some(Err(_))), "{text}");
        }
        for text in
            ["fr-2027-0031", "FR7630006000011234567890189", "0300.00", "Peter", "sample district court cr-2027-0114"]
        {
            assert_eq!(read_identifier(text), None, "{text}");
        }
    }
}
