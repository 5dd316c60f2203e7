//! Keys that are equal for two spellings of one identifier. They are stored, so a change needs a migration.

use unicode_normalization::UnicodeNormalization as _;

/// Returns the characters of `text` in one letter case and one Unicode form.
pub(super) fn fold_case(text: &str) -> impl Iterator<Item = char> {
    text.nfkc().flat_map(char::to_uppercase).flat_map(char::to_lowercase).nfc()
}

/// The Greek and Cyrillic letters whose capitals look Latin, and those Latin letters.
const HOMOGLYPHS: [(&str, &str); 2] = [("αβεζηικμνορτυχ", "abezhikmnoptyx"), ("авекмнорстухіјѕ", "abekmhopctyxijs")];

/// Replaces the digits of all scripts and the letters of [`HOMOGLYPHS`] by ASCII.
pub(crate) fn fold_scripts(text: &str) -> String {
    let fold_character = |character: char| {
        let digit = deunicode::deunicode_char(character).and_then(|text| text.trim().parse().ok());
        let digit = digit.filter(|digit: &char| character.is_numeric() && digit.is_ascii_digit());
        let mut pairs = HOMOGLYPHS.iter().flat_map(|(letters, latin)| letters.chars().zip(latin.chars()));
        digit.or_else(|| Some(pairs.find(|pair| pair.0 == character)?.1)).unwrap_or(character)
    };
    if text.is_ascii() { text.into() } else { fold_case(text).map(fold_character).collect() }
}

/// Returns the letters and digits of `text` in their own script. The ids of deposits derive from it.
pub(crate) fn list_characters(text: &str) -> String {
    fold_case(text).filter(|character| character.is_alphanumeric()).collect()
}

/// Returns the letters and digits of `identity_number`, so that `T22 000-129` equals `t22000129`.
pub(crate) fn derive_identity_key(identity_number: &str) -> String {
    list_characters(&fold_scripts(identity_number))
}

/// Returns whether one of two identity numbers is the other one transliterated to Latin letters.
pub(crate) fn is_transliteration(first: &str, second: &str) -> bool {
    let [first, second] = [first, second].map(list_characters);
    let transliterate = |text| list_characters(&deunicode::deunicode(text));
    first.is_ascii() != second.is_ascii() && transliterate(&first) == transliterate(&second)
}

/// Returns the index, among the letters and digits of `reference`, of each one that follows any other character.
fn list_group_starts(reference: &str) -> Vec<usize> {
    let text: String = fold_case(reference).collect();
    let groups = text.split(|character: char| !character.is_alphanumeric());
    let add_length = |length: &mut usize, group: &str| {
        *length += group.chars().count();
        Some(*length)
    };
    groups.scan(0, add_length).collect()
}

/// Returns whether two spellings are one reference: they have the same letters and digits, and not each of them has
/// punctuation between two digits that the other writes together, as `1/23` and `12/3` do.
pub(crate) fn is_same_reference(first: &str, second: &str) -> bool {
    let has_groups_of = |reference: &str, other: &str| {
        let group_starts = list_group_starts(reference);
        list_group_starts(&derive_reference_key(other)).iter().all(|index| group_starts.contains(index))
    };
    derive_identity_key(first) == derive_identity_key(second)
        && (has_groups_of(first, second) || has_groups_of(second, first))
}

/// Returns `case_number` without its punctuation and ASCII letter case, which differ between banks and in pasted text.
/// The result is stored, so it must not depend on a version of Unicode, and a change needs a migration.
pub(crate) fn derive_case_key(case_number: &str) -> String {
    let is_significant = |character: &char| match character {
        // The General Punctuation block, which has the dashes and the non-breaking hyphen, and the minus sign.
        '\u{2000}'..='\u{206f}' | '\u{2212}' => false,
        _ => character.is_ascii_alphanumeric() || !character.is_ascii(),
    };
    case_number.chars().filter(is_significant).map(|character| character.to_ascii_lowercase()).collect()
}

/// Returns the result of [`format_digit_groups`] with ASCII for the characters of other scripts that equal it.
pub(crate) fn derive_reference_key(reference: &str) -> String {
    format_digit_groups(&fold_scripts(reference))
}

/// Returns the letters and digits of a deposit's `reference`, so that `CASH-1` equals `cash 1`. The ids of deposits
/// derive from it.
///
/// Punctuation between two digits becomes a hyphen, because a bank's books can have both `1/23` and `12/3`.
pub(crate) fn format_digit_groups(reference: &str) -> String {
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
    fn equates_scripts_of_identity_number() {
        for number in ["ΑΡ 123", "АР-١٢٣", "ap ۱۲۳", "AP १२३", "AP ๑๒๓"] {
            assert_eq!(derive_identity_key(number), "ap123", "{number}");
        }
        assert!(is_transliteration("ΑΡ 123", "AR-123") && is_transliteration("ZhD 1", "ЖД 1"));
        assert!(!is_transliteration("ΑΕ 123", "ΑΗ 123"));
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
