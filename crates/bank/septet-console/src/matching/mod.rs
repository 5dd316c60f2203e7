//! The rules by which typed text matches stored text, on every page and in every command.

mod identifiers;
mod keys;
mod names;
mod pattern;
mod person;
mod words;

pub(crate) use keys::{
    derive_case_key, derive_identity_key, derive_reference_key, fold_scripts, format_digit_groups, is_same_reference,
    is_transliteration, list_characters,
};
pub(crate) use names::MatchLevel;
pub(crate) use pattern::SearchPattern;
pub(crate) use person::{
    compare_name_and_birth, compare_records, has_same_number, is_placeholder_number, parse_birth_date, to_identity,
};
pub(crate) use words::{format_identity_terms, format_text_terms};
