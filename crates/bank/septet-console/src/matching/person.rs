//! The rules by which two records are of one person.

use jiff::civil::Date;

use super::{MatchLevel, derive_identity_key, is_transliteration, names::Name, pattern::list_dates};
use crate::{
    ErrorCode, Result,
    model::{IdentityRecord, Person},
};

/// The keys of texts that stand for a missing identity number.
const PLACEHOLDER_KEYS: &str = "\
    desconocido inconnu ka keine missing na nd nil none notapplicable notavailable notknown null nv onbekend pending sn \
    tbc tbd unbekannt unknown";

/// Returns the record that `person` would have, without an address.
pub(crate) fn to_identity(person: &Person) -> IdentityRecord {
    let Person { name, date_of_birth, identity_number } = person.clone();
    IdentityRecord { name, date_of_birth, identity_number, address: String::new() }
}

/// Returns whether `identity_number` identifies nobody, as `N/A`, `000` and an empty one do.
pub(crate) fn is_placeholder_number(identity_number: &str) -> bool {
    let key = derive_identity_key(identity_number);
    key.chars().all(|character| matches!(character, '0' | 'x')) || PLACEHOLDER_KEYS.split(' ').any(|entry| entry == key)
}

/// A transliteration can equal another person's number, so it counts only with the same date of birth.
pub(crate) fn has_same_number(first: &IdentityRecord, second: &IdentityRecord) -> bool {
    let first_key = derive_identity_key(&first.identity_number);
    !is_placeholder_number(&first.identity_number)
        && (first_key == derive_identity_key(&second.identity_number)
            || (first.date_of_birth == second.date_of_birth
                && is_transliteration(&first.identity_number, &second.identity_number)))
}

/// Compares the names of two records with the same date of birth.
pub(crate) fn compare_name_and_birth(first: &IdentityRecord, second: &IdentityRecord) -> MatchLevel {
    if first.date_of_birth.is_empty() || first.date_of_birth != second.date_of_birth {
        return MatchLevel::None;
    }
    Name::new(&first.name).compare(&Name::new(&second.name))
}

/// Compares a customer's `record` with the `person` of an order. A detail that contradicts another leaves a possible
/// match: two registers can issue one number, and one person can have two documents.
pub(crate) fn compare_records(record: &IdentityRecord, person: &IdentityRecord) -> MatchLevel {
    let name_level = compare_name_and_birth(record, person);
    if has_same_number(record, person) {
        let is_contradicted = !person.name.is_empty() && name_level == MatchLevel::None;
        if is_contradicted { MatchLevel::Possible } else { MatchLevel::Certain }
    } else if [record, person].iter().any(|identity| is_placeholder_number(&identity.identity_number)) {
        name_level
    } else {
        name_level.min(MatchLevel::Possible)
    }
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
    fn is_certain_only_without_a_contradicting_detail() {
        let record = create_record(["Anna Maria Müller", "1985-03-04", "T22 000-129"]);
        for (fields, expected) in [
            (["MUELLER, Anna", "1985-03-04", ""], MatchLevel::Certain),
            (["Anna Maria Luise Muller", "1985-03-04", "N/A"], MatchLevel::Certain),
            (["Müller/Anna", "1985-03-04", ""], MatchLevel::Certain),
            (["Ana Miller", "1985-03-04", "t22000129"], MatchLevel::Certain),
            (["", "", "t22000129"], MatchLevel::Certain),
            (["Anna Maria Luise Muller", "1985-03-04", "X1"], MatchLevel::Possible),
            (["Ana Miller", "1985-03-04", ""], MatchLevel::Possible),
            (["Maria-Anna Müller-Schmidt", "1985-03-04", ""], MatchLevel::Possible),
            (["Anna Müller", "1985-04-03", "t22000129"], MatchLevel::Possible),
            (["Other Person", "1985-03-04", "t22000129"], MatchLevel::Possible),
            (["Other Person", "1955-06-07", "t22000129"], MatchLevel::Possible),
            (["Dr. Berta Müller", "1985-03-04", ""], MatchLevel::None),
            (["Anna Müller", "1985-04-03", ""], MatchLevel::None),
            (["", "", "T22"], MatchLevel::None),
        ] {
            assert_eq!(compare_records(&record, &create_record(fields)), expected, "{fields:?}");
        }
        for fields in [["Anna", "1985-03-04", ""], ["", "", "T22"]] {
            assert_eq!(compare_records(&IdentityRecord::default(), &create_record(fields)), MatchLevel::None);
        }
    }

    #[test]
    fn takes_a_placeholder_for_no_number() {
        for number in ["N/A", "unknown", "000-000", "XXX"] {
            let [record, person] = [["Test Alpha", "1980-01-01", number], ["Other Person", "1955-06-07", number]];
            assert_eq!(compare_records(&create_record(record), &create_record(person)), MatchLevel::None, "{number}");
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
