//! Finds the header of a list, and the rows between which it has its items.
//!
//! Text outside those rows is not interpreted. It is reported as an ambiguity, and the user decides.

use super::Candidate;
use crate::table::Row;

/// The starts of the words in the heading of a column of identifiers.
const HEADING_WORDS: [&str; 14] = [
    "account", "address", "adresse", "compte", "conto", "cuenta", "id", "item", "konto", "payment", "refer", "référ",
    "target", "wallet",
];
/// The other words of such a heading that neither limit nor cancel the items, as in "Account number".
const NEUTRAL_WORDS: [&str; 6] = ["further", "no", "nr", "number", "recipient", "sender"];
/// The values that stand for a missing item, and are never a heading.
const PLACEHOLDERS: [&str; 10] = ["-", "?", "inconnu", "missing", "n/a", "none", "tbc", "tbd", "unbekannt", "unknown"];
/// The words with which a remark says that an item is missing, as in "not known".
const NEGATIONS: [&str; 7] = ["inconnu", "keine", "missing", "nicht", "not", "unbekannt", "unknown"];
/// The largest number of words in a heading, or in a remark that replaces an item.
const MAX_LABEL_WORDS: usize = 4;
const MIN_GROUPED_DIGITS: usize = 24;

fn split_alphanumeric(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty())
}

fn count_cells(row: Row<'_>) -> usize {
    row.iter_cells().count()
}

/// Returns the number of hexadecimal digits in `text`, if it consists mostly of them and is not a date.
fn count_identifier_digits(text: &str) -> Option<usize> {
    let is_short_number = |word: &str| word.len() <= 4 && word.bytes().all(|byte| byte.is_ascii_digit());
    let is_date = split_alphanumeric(text).count() == 3 && split_alphanumeric(text).all(is_short_number);
    let is_plain_word = |word: &str| {
        word.len() > 2 && !word.contains(char::is_numeric) && !word.bytes().all(|byte| byte.is_ascii_hexdigit())
    };
    let digit_count = text.bytes().filter(u8::is_ascii_hexdigit).count();
    let is_mostly_digits = 4 * digit_count >= 3 * split_alphanumeric(text).map(str::len).sum::<usize>();
    (is_mostly_digits && text.contains(char::is_numeric) && !is_date && !split_alphanumeric(text).any(is_plain_word))
        .then_some(digit_count)
}

/// Returns whether `text` is a long identifier, even if spaces divide it into groups.
pub(super) fn is_grouped_identifier(text: &str) -> bool {
    text.len() >= MIN_GROUPED_DIGITS && count_identifier_digits(text).is_some_and(|count| count >= MIN_GROUPED_DIGITS)
}

pub(super) fn is_placeholder(text: &str) -> bool {
    let text = text.to_lowercase();
    let is_negated = || split_alphanumeric(&text).any(|word| NEGATIONS.contains(&word)) && !is_known_heading(&text);
    PLACEHOLDERS.contains(&&*text) || split_alphanumeric(&text).count() <= MAX_LABEL_WORDS && is_negated()
}

fn is_heading_word(word: &str) -> bool {
    HEADING_WORDS.iter().any(|start| word.starts_with(start))
}

fn is_known_heading(text: &str) -> bool {
    let text = text.to_lowercase();
    split_alphanumeric(&text).count() <= MAX_LABEL_WORDS && split_alphanumeric(&text).any(is_heading_word)
}

/// Returns whether the heading `text` only names the kind of its items. "Released accounts" says more.
pub(super) fn is_neutral_heading(text: &str) -> bool {
    split_alphanumeric(&text.to_lowercase()).all(|word| is_heading_word(word) || NEUTRAL_WORDS.contains(&word))
}

/// Returns the header of the column `column_index`, whose first item is in `first_row`, among the `text_rows` above.
pub(super) fn find_header<'a>(text_rows: &[Row<'a>], first_row: Row<'_>, column_index: u32) -> Option<Row<'a>> {
    let has_heading = |row: &Row<'_>| {
        let text = row.get_cell(column_index);
        !text.is_empty() && count_identifier_digits(text).is_none() && !is_placeholder(text)
    };
    let has_known_heading = |row: &Row<'_>| is_known_heading(row.get_cell(column_index));
    let candidates = || text_rows.iter().copied().filter(has_heading);
    // A later row of the same width is a record with a placeholder, such as "no account".
    let is_full_width = |&row: &Row<'_>| count_cells(row) >= count_cells(first_row).max(2);
    let block_start = text_rows.iter().rfind(|row| row.follows_blank_row()).map_or(0, |row| row.get_order());
    let block = || candidates().filter(|row| row.get_order() >= block_start);
    // A title, such as "Accounts to freeze", can have the words of a heading.
    let is_title = |row: &Row<'_>| count_cells(*row) == 1 && split_alphanumeric(row.get_cell(column_index)).count() > 2;
    (block().filter(is_full_width).find(has_known_heading))
        .or_else(|| candidates().rfind(|row| has_known_heading(row) && !is_title(row)))
        .or_else(|| block().find(is_full_width))
        .or_else(|| candidates().next_back())
}

/// The part of a sheet in which the selected columns have items.
pub(super) struct Extent<'a> {
    pub column_indexes: Vec<u32>,
    pub header: Option<Row<'a>>,
    first_row: Row<'a>,
    last_row: Row<'a>,
}

impl<'a> Extent<'a> {
    pub fn new(column: &Candidate<'a>) -> Self {
        let Candidate { first_row, last_row, header, .. } = *column;
        Self { column_indexes: Vec::new(), header, first_row, last_row }
    }

    pub fn include_column(&mut self, column_index: u32, column: &Candidate<'a>) {
        self.column_indexes.push(column_index);
        self.first_row = std::cmp::min_by_key(self.first_row, column.first_row, |row| row.get_order());
        self.last_row = std::cmp::max_by_key(self.last_row, column.last_row, |row| row.get_order());
    }

    /// Returns whether `row` is the header, or repeats it.
    pub fn is_header(&self, row: Row<'_>) -> bool {
        self.header.is_some_and(|header| row.has_same_cells(header))
    }

    /// Returns whether `row` should have an item, because it is below the header and not below the last item.
    pub fn contains_row(&self, row: Row<'_>) -> bool {
        let first_order = self.header.unwrap_or(self.first_row).get_order().min(self.first_row.get_order());
        (first_order..=self.last_row.get_order()).contains(&row.get_order()) && !self.is_header(row)
    }
}
