//! Keys that are equal for two spellings of one identifier. They are stored, so a change needs a migration.

use unicode_normalization::UnicodeNormalization as _;

/// Returns the characters of `text` in one letter case and one Unicode form.
fn fold_case(text: &str) -> impl Iterator<Item = char> {
    text.nfkc().flat_map(char::to_uppercase).flat_map(char::to_lowercase).nfc()
}

/// Returns the letters and digits of `identity_number`, so that `T22 000-129` equals `t22000129`.
pub(crate) fn derive_identity_key(identity_number: &str) -> String {
    fold_case(identity_number).filter(|character| character.is_alphanumeric()).collect()
}

/// Returns the letters and digits of a deposit's `reference`, so that `CASH-1` equals `cash 1`.
///
/// Punctuation between two digits becomes a hyphen, because a bank's books can have both `1/23` and `12/3`.
pub(crate) fn derive_reference_key(reference: &str) -> String {
    let mut key = String::new();
    let mut follows_punctuation = false;
    for character in fold_case(reference) {
        if character.is_alphanumeric() {
            if follows_punctuation && character.is_numeric() && key.ends_with(char::is_numeric) {
                key.push('-');
            }
            key.push(character);
            follows_punctuation = false;
        } else {
            follows_punctuation |=
                character.is_ascii_punctuation() || matches!(character, '\u{2010}'..='\u{2015}' | '−');
        }
    }
    key
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equates_spellings_of_identity_number() {
        for number in ["T22 000129", "t22 000129", "t22000129", "T22-000.129", "Ｔ２２\u{a0}000\u{200b}129"] {
            assert_eq!(derive_identity_key(number), "t22000129", "{number}");
        }
    }

    #[test]
    fn equates_spellings_of_reference() {
        for (references, expected) in [
            (&["CASH-1", "cash-1", "Cash 1", "cash1", "CASH – 1", "cash\u{200b}-1."][..], "cash1"),
            (&["RF18 5390 0754", "rf1853900754", "RF18\u{200b}53900754"], "rf1853900754"),
            (&["1/23", "1 - 23", "1\u{2011}23"], "1-23"),
            (&["12/3"], "12-3"),
            (&["Überweisung Straße", "U\u{308}BERWEISUNG STRASSE"], "überweisungstrasse"),
        ] {
            for reference in references {
                assert_eq!(derive_reference_key(reference), expected, "{reference}");
            }
        }
    }
}
