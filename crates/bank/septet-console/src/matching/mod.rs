//! The rules by which typed text matches stored text, on every page and in every command.

mod identifiers;
mod keys;
mod pattern;
mod person;
mod words;

pub(crate) use keys::{
    derive_identity_key, derive_reference_key, fold_scripts, format_digit_groups, is_same_reference,
    is_transliteration, list_characters,
};
pub(crate) use pattern::SearchPattern;
pub(crate) use person::{has_same_name_and_birth, has_same_number, parse_birth_date, to_identity};
pub(crate) use words::{format_identity_terms, format_text_terms};
