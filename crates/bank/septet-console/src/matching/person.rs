//! The rules by which two records are of one person.

use jiff::civil::Date;

use super::{SearchPattern, derive_identity_key, is_transliteration, pattern::list_dates};
use crate::{
    ErrorCode, Result,
    model::{IdentityRecord, Person},
};

/// These count only at the start of a name, because some are also family names.
const TITLES: [&str; 21] = [
    "dame", "dipl", "dott", "dr", "frau", "herr", "herrn", "ing", "mag", "med", "miss", "mlle", "mme", "mr", "mrs",
    "ms", "prof", "rev", "sig", "sir", "sra",
];
const NAME_SUFFIXES: [&str; 4] = ["esq", "jr", "phd", "sr"];

/// Returns the record that `person` would have, without an address.
pub(crate) fn to_identity(person: &Person) -> IdentityRecord {
    let Person { name, date_of_birth, identity_number } = person.clone();
    IdentityRecord { name, date_of_birth, identity_number, address: String::new() }
}

/// A transliteration can equal another person's number, so it counts only with the same date of birth.
pub(crate) fn has_same_number(first: &IdentityRecord, second: &IdentityRecord) -> bool {
    let first_key = derive_identity_key(&first.identity_number);
    !first_key.is_empty()
        && (first_key == derive_identity_key(&second.identity_number)
            || (first.date_of_birth == second.date_of_birth
                && is_transliteration(&first.identity_number, &second.identity_number)))
}

/// Returns the words of `name` without titles, unless fewer than two are left. Any punctuation separates words.
///
/// Words that hyphens join are titles only if each of them is one, so `Dipl.-Ing.` is removed and `Ing-Marie` is not.
fn remove_titles(name: &str) -> Option<String> {
    let name = name.to_lowercase();
    let is_hyphen = |character: char| matches!(character, '-' | '\u{2010}'..='\u{2015}');
    let is_separator =
        |character: char| character.is_whitespace() || (character.is_ascii_punctuation() && character != '-');
    let is_word = |word: &&str| !word.is_empty() && !NAME_SUFFIXES.contains(word);
    let compounds = name.split(is_separator).map(|compound| Vec::from_iter(compound.split(is_hyphen).filter(is_word)));
    let words = Vec::from_iter(compounds.skip_while(|words| words.iter().all(|word| TITLES.contains(word))).flatten());
    (words.len() > 1).then(|| words.join(" "))
}

/// Either name may have a middle name that the other lacks, and both may have titles.
pub(crate) fn has_same_name_and_birth(first: &IdentityRecord, second: &IdentityRecord) -> bool {
    let contains_name = |text: &str, name: &str| {
        let is_match = |name: &str| SearchPattern::from_text(name).matches_text(text);
        is_match(name) || remove_titles(name).is_some_and(|name| is_match(&name))
    };
    !first.date_of_birth.is_empty()
        && first.date_of_birth == second.date_of_birth
        && (contains_name(&first.name, &second.name) || contains_name(&second.name, &first.name))
}

/// Returns the one date that `text` can mean, in the form of identity records.
pub(crate) fn parse_birth_date(text: &str) -> Result<String> {
    let mut dates = Vec::from_iter(list_dates(text).iter().filter_map(|digits| digits.parse::<Date>().ok()));
    dates.dedup();
    let cause = match dates[..] {
        [date] => return Ok(date.to_string()),
        [] => "expected a date such as 1990-01-31".to_owned(),
        [first, second, ..] => format!("which can mean {first} or {second}; enter one of these"),
    };
    Err(ErrorCode::InvalidInput.with_message(format_args!("the date of birth is {text:?}, {cause}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_record([name, date_of_birth, identity_number]: [&str; 3]) -> IdentityRecord {
        to_identity(&Person {
            name: name.into(),
            date_of_birth: date_of_birth.into(),
            identity_number: identity_number.into(),
        })
    }

    #[test]
    fn matches_a_person_by_number_or_by_name_and_birth() {
        let record = create_record(["Anna Maria Müller", "1985-03-04", "T22 000-129"]);
        for (fields, expected) in [
            (["MUELLER, Anna", "1985-03-04", ""], [false, true]),
            (["Anna Maria Luise Muller", "1985-03-04", "X1"], [false, true]),
            (["Frau Prof. Dr. Anna Müller", "1985-03-04", ""], [false, true]),
            (["MUELLER<<ANNA", "1985-03-04", ""], [false, true]),
            (["Müller/Anna", "1985-03-04", ""], [false, true]),
            (["Anna Herr", "1985-03-04", ""], [false, false]),
            (["Maria-Anna Müller-Schmidt", "1985-03-04", ""], [false, true]),
            (["Dr. Berta Müller", "1985-03-04", ""], [false, false]),
            (["Dr.", "1985-03-04", ""], [false, false]),
            (["Anna Müller", "1985-04-03", ""], [false, false]),
            (["Berta Müller", "1985-03-04", ""], [false, false]),
            (["", "", "t22000129"], [true, false]),
            (["", "", "T22"], [false, false]),
        ] {
            let actual =
                [has_same_number, has_same_name_and_birth].map(|is_match| is_match(&record, &create_record(fields)));
            assert_eq!(actual, expected, "{fields:?}");
        }
        let lost_record = IdentityRecord::default();
        assert!(!has_same_number(&lost_record, &create_record(["Anna", "1985-03-04", ""])));
        assert!(!has_same_name_and_birth(&lost_record, &create_record(["", "", "T22"])));
    }

    #[test]
    fn removes_titles_but_no_part_of_a_hyphenated_name() {
        for (name, expected) in [
            ("Dr.-Ing. Anna Berg", "anna berg"),
            ("Dipl-Ing Anna Berg-Lund Jr.", "anna berg lund"),
            ("Ing-Marie Berg", "ing marie berg"),
            ("Dr. Ing\u{2010}Marie Berg", "ing marie berg"),
        ] {
            assert_eq!(remove_titles(name).as_deref(), Some(expected), "{name}");
        }
    }

    #[test]
    fn accepts_only_an_unambiguous_date_of_birth() {
        for text in ["1985-03-04", "04.03.1985", "4 March 1985", "March 4th, 1985"] {
            assert_eq!(parse_birth_date(text).unwrap(), "1985-03-04", "{text}");
        }
        assert_eq!(parse_birth_date("03/03/1985").unwrap(), "1985-03-03");
        for (text, cause) in
            [("04/03/1985", "1985-03-04 or 1985-04-03"), ("1985", "expected a date"), ("04.03.85", "expected a date")]
        {
            assert!(parse_birth_date(text).unwrap_err().message.contains(cause), "{text}");
        }
    }
}
