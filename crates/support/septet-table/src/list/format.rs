//! Reads the items of one cell.

use super::margins;
use crate::table::Row;

/// The largest difference in length between an item and a value that is taken for a mistyped item.
const MAX_MISTYPED_BYTES: usize = 3;

/// The syntax of a list's items.
pub struct ListFormat<T> {
    /// The items' name in the plural, for error messages.
    pub item_name: &'static str,
    /// Parses one item, or returns the cause of the failure.
    pub parse_item: fn(&str) -> Result<T, String>,
    /// Returns whether a word could be an item or a mistyped item. A row with such a word is never taken for a title.
    pub resembles_item: fn(&str) -> bool,
    /// Returns whether a text has an item of this very kind anywhere in it, even a slightly mistyped one.
    pub contains_item: fn(&str) -> bool,
}

pub(super) fn split_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| character.is_whitespace() || ",;|".contains(character)).filter(|word| !word.is_empty())
}

/// A cross, an empty box, a question mark or a comment sign is no bullet: it can mean that the item does not count.
fn is_bullet(character: char) -> bool {
    // The last three are the bullets of the fonts Symbol and Wingdings.
    "-*o·•‣⁃∙●◦▪■◆►▸→⇒❖➔➢➤\u{f0a7}\u{f0b7}\u{f0d8}".contains(character) || matches!(character, '\u{2010}'..='\u{2015}')
}

/// Returns whether `word` is a bullet, or a list number such as `1.`, `1.1`, `a)` or `(iv)`.
pub(super) fn is_marker(word: &str) -> bool {
    let is_number = |text: &str| text.split('.').all(|part| part.parse::<u32>().is_ok());
    // An amount such as `500.00` is no list number.
    let is_section_number = |text: &str| {
        text.contains('.') && is_number(text) && text.split('.').all(|part| part.len() <= 2 && !part.starts_with('0'))
    };
    let is_letter = |text: &str| text.parse().is_ok_and(char::is_alphabetic);
    let is_numeral = |text: &str| !text.is_empty() && text.chars().all(|character| "ivxlcIVXLC".contains(character));
    match word.trim_start_matches(['(', '[']).strip_suffix(['.', ')', ']']).map(|label| label.trim_end_matches('.')) {
        Some(label) => is_number(label) || is_letter(label) || is_numeral(label),
        None => is_section_number(word) || word.parse().is_ok_and(is_bullet),
    }
}

/// Removes the number or bullet before an item of a document's list, and the full stop after it.
fn strip_list_punctuation(text: &str) -> &str {
    let marked_item = text.split_once(char::is_whitespace).filter(|(word, _)| is_marker(word));
    let item = marked_item.map_or(text, |(_, item)| item.trim_start());
    item.strip_suffix('.').unwrap_or(item)
}

impl<T> ListFormat<T> {
    /// Parses a cell that holds one item, or several and nothing else.
    pub(super) fn parse_cell(&self, text: &str) -> Result<Vec<T>, String> {
        let text = strip_list_punctuation(text);
        (self.parse_item)(text).map(|item| vec![item]).or_else(|cause| {
            let words: Vec<_> = split_words(text).collect();
            let results: Vec<_> = words.iter().map(|word| (self.parse_item)(word)).collect();
            // An item in brackets beside another one can be a remark on that.
            let has_brackets = words.iter().any(|word| word.starts_with(['(', '[']));
            let valid_count = results.iter().flatten().count();
            if valid_count == words.len().max(1) && !has_brackets {
                return results.into_iter().collect();
            }
            let mut item_results = words.iter().zip(results).filter(|(word, _)| (self.contains_item)(word));
            Err(match item_results.find_map(|(_, result)| result.err()) {
                Some(word_cause) => word_cause,
                None if valid_count == 0 => cause,
                None => {
                    format!("the cell has other text beside its {}; remove it, or give it a column", self.item_name)
                }
            })
        })
    }

    /// Returns the syntax error of a cell outside the list's columns that was probably meant to hold items, such as a
    /// mistyped item in a comma-separated line. Several values that resemble items are a column of other identifiers.
    pub(super) fn check_other_cell(
        &self,
        row: Row<'_>,
        text: &str,
        has_heading: bool,
        column_cell_count: usize,
    ) -> Option<String> {
        let is_only_value = column_cell_count == 1 + usize::from(has_heading);
        let has_items = if has_heading {
            let is_similar_item = |(_, cell): (_, &str)| {
                cell.len().abs_diff(text.len()) <= MAX_MISTYPED_BYTES && (self.parse_item)(cell).is_ok()
            };
            is_only_value && (self.resembles_item)(text) && row.iter_cells().any(is_similar_item)
        } else {
            split_words(text)
                .any(|word| (self.resembles_item)(word) && (is_only_value || (self.parse_item)(word).is_ok()))
        };
        (has_items || (self.contains_item)(text)).then(|| self.parse_cell(text).err()).flatten()
    }

    /// Two ditto marks in consecutive rows of a CSV file form one quoted cell, which contains the second row.
    pub(super) fn check_merged_rows(&self, row: Row<'_>, column_index: u32, text: &str) -> Option<String> {
        (row.has_line_break(column_index) && (self.contains_item)(text))
            .then(|| format!("a multi-line cell in another column contains {}", self.item_name))
    }

    pub(super) fn resembles_cell(&self, text: &str) -> bool {
        split_words(text).any(self.resembles_item) || margins::is_grouped_identifier(text) || (self.contains_item)(text)
    }

    pub(super) fn resembles_data(&self, row: Row<'_>) -> bool {
        row.iter_cells().any(|(_, text)| self.resembles_cell(text))
    }
}
