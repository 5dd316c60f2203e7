//! Checks the person that a maker or another bank has entered.

use crate::{
    Result,
    error::require,
    matching::{derive_identity_key, format_text_terms, is_placeholder_number, parse_birth_date},
    model::{IdentityRecord, Person},
    service::normalize_text,
    time::get_date,
};

/// Returns `person` as every bank searches for it, or why an empty result would not show that it has no account.
pub(crate) fn normalize_person(person: &Person) -> Result<Person> {
    let normalize_field = |field, text: &str| {
        if text.trim().is_empty() {
            Ok(String::new())
        } else {
            normalize_text(field, text, IdentityRecord::MAX_TEXT_SIZE)
        }
    };
    let name = normalize_field("the name", &person.name)?;
    let date_text = normalize_field("the date of birth", &person.date_of_birth)?;
    let identity_number = normalize_field("the identity number", &person.identity_number)?;
    require!(
        name.is_empty() == date_text.is_empty() && !(name.is_empty() && identity_number.is_empty()),
        InvalidInput,
        "enter both the name and the date of birth, or only the identity number, or all three"
    );
    require!(
        name.is_empty() || !format_text_terms(&name).is_empty(),
        InvalidInput,
        "the name {name:?} has no letter or digit that a search can compare"
    );
    require!(
        identity_number.is_empty() || !derive_identity_key(&identity_number).is_empty(),
        InvalidInput,
        "the identity number {identity_number:?} has no letter or digit"
    );
    let date_of_birth = if date_text.is_empty() { date_text } else { parse_birth_date(&date_text)? };
    Ok(Person { name, date_of_birth, identity_number })
}

/// Like [`normalize_person`], for a maker's input. Earlier orders and other banks' clocks need not pass these checks.
pub(crate) fn normalize_entered_person(person: &Person) -> Result<Person> {
    let person = normalize_person(person)?;
    let Person { name, date_of_birth, identity_number } = &person;
    let is_future = date_of_birth.parse().is_ok_and(|date: jiff::civil::Date| date > get_date());
    require!(!is_future, InvalidInput, "the date of birth {date_of_birth} is in the future");
    require!(
        !name.is_empty() || !is_placeholder_number(identity_number),
        InvalidInput,
        "the identity number {identity_number:?} is a placeholder; enter the name and the date of birth"
    );
    Ok(person)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_person([name, date_of_birth, identity_number]: [&str; 3]) -> Person {
        Person { name: name.into(), date_of_birth: date_of_birth.into(), identity_number: identity_number.into() }
    }

    #[test]
    fn refuses_text_that_it_cannot_search_for() {
        for (fields, cause) in [
            (["", " ", ""], "enter both"),
            (["Anna", "", "T1"], "enter both"),
            (["", "1985-03-04", ""], "enter both"),
            (["???", "1985-03-04", ""], "no letter or digit"),
            (["", "", "--"], "no letter or digit"),
            (["", "", "N/A"], "is a placeholder"),
            (["Anna", "2965-05-05", ""], "is in the future"),
            (["Anna\u{202e}", "1985-03-04", ""], "control character"),
        ] {
            assert!(
                normalize_entered_person(&create_person(fields)).unwrap_err().message.contains(cause),
                "{fields:?}"
            );
        }
    }

    #[test]
    fn keeps_its_own_output_unchanged() {
        let expected = create_person(["Anna Müller", "1985-03-04", ""]);
        assert_eq!(normalize_person(&create_person([" Anna\n Müller", "4.3.1985", " "])).unwrap(), expected);
        assert_eq!(normalize_person(&expected).unwrap(), expected);
    }
}
