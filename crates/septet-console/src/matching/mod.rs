//! The rules by which typed text matches stored text, on every page and in every command.

#![allow(dead_code, reason = "the searches adopt these rules one by one")]

mod keys;
mod pattern;
mod words;

pub(crate) use keys::{derive_identity_key, derive_reference_key};
#[allow(unused_imports, reason = "the searches adopt these rules one by one")]
pub(crate) use pattern::SearchPattern;
pub(crate) use words::{format_identity_terms, format_text_terms};
