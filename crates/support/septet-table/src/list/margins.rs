//! Tells a list's first and last rows from the titles and notes around it, when those rows have no valid item.
//!
//! A doubtful row counts as part of the list. It is then reported as invalid, and the user decides.

use super::Candidate;
use crate::table::Row;

/// The starts of the words in the heading of a column of identifiers.
const HEADING_WORDS: [&str; 14] = [
    "account", "address", "adresse", "compte", "conto", "cuenta", "id", "item", "konto", "payment", "refer", "référ",
    "target", "wallet",
];
/// The words that label a count or a sum.
const TOTAL_WORDS: [&str; 13] = [
    "anzahl",
    "count",
    "gesamt",
    "gesamtsumme",
    "insgesamt",
    "number",
    "subtotal",
    "sum",
    "summe",
    "totaal",
    "total",
    "totale",
    "zwischensumme",
];
/// The words that label a note below a list.
const NOTE_WORDS: [&str; 7] = ["date", "end", "ende", "fin", "note", "page", "source"];
/// The other words of such labels, as in "Grand total in EUR" and "End of the list".
const FILLER_WORDS: [&str; 30] = [
    "account",
    "accounts",
    "amount",
    "annex",
    "chf",
    "comptes",
    "de",
    "der",
    "entries",
    "eur",
    "gbp",
    "grand",
    "in",
    "items",
    "konten",
    "la",
    "list",
    "liste",
    "of",
    "one",
    "order",
    "payment",
    "payments",
    "references",
    "row",
    "rows",
    "target",
    "targets",
    "the",
    "usd",
];
/// The first words of a signature line. No name starts with them.
const SIGNATURE_WORDS: [&str; 2] = ["dated", "signed"];
/// The values that stand for a missing item, and are never a heading.
const PLACEHOLDERS: [&str; 10] = ["-", "?", "inconnu", "missing", "n/a", "none", "tbc", "tbd", "unbekannt", "unknown"];
/// The words with which a remark says that an item is missing, as in "not known".
const NEGATIONS: [&str; 7] = ["inconnu", "keine", "missing", "nicht", "not", "unbekannt", "unknown"];
/// The largest number of words in a heading, or in a remark that replaces an item.
const MAX_LABEL_WORDS: usize = 4;
/// The length from which a cell is a sentence, and not a name.
const MIN_SENTENCE_WORDS: usize = 6;
const MIN_GROUPED_DIGITS: usize = 24;

fn split_alphanumeric(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty())
}

fn count_cells(row: Row<'_>) -> usize {
    row.iter_cells().count()
}

/// Returns whether `row` is one cell of prose. Most words of a long name start with a capital letter.
fn is_sentence(row: Row<'_>) -> bool {
    let is_prose = |text: &str| {
        let word_count = text.split_whitespace().count();
        let capitalized_count = text.split_whitespace().filter(|word| word.starts_with(char::is_uppercase)).count();
        word_count >= MIN_SENTENCE_WORDS && 2 * capitalized_count <= word_count
    };
    count_cells(row) == 1 && row.iter_cells().all(|(_, text)| is_prose(text))
}

/// Returns whether `text` has one of `label_words`, and otherwise only numbers and [`FILLER_WORDS`].
fn is_label(text: &str, label_words: &[&str]) -> bool {
    let words = || text.split(|character: char| !character.is_alphabetic()).filter(|word| !word.is_empty());
    words().any(|word| label_words.contains(&word))
        && words().all(|word| label_words.contains(&word) || FILLER_WORDS.contains(&word))
}

/// Returns the displayed cells of `row` in lowercase, with spaces between them.
fn join_cells(row: Row<'_>) -> String {
    Vec::from_iter(row.iter_cells().map(|(_, text)| text.to_lowercase())).join(" ")
}

/// Returns whether `row` is the label of a total and its value. `Total Energies SE` and a lone `Total` can be names.
fn is_total(row: Row<'_>) -> bool {
    let text = join_cells(row);
    let has_value = text.trim_start_matches(|character: char| !character.is_alphabetic()).contains(char::is_numeric);
    is_label(&text, &TOTAL_WORDS)
        && (has_value || split_alphanumeric(&text).count() > 1 && !text.starts_with(char::is_numeric))
}

/// Returns whether `row` is a note by its label. `Page Group plc` and `Page, Anna` are names.
fn is_labeled_note(row: Row<'_>) -> bool {
    let text = join_cells(row);
    let label = text.split_once(':').map(|(label, _)| label);
    split_alphanumeric(&text).next().is_some_and(|word| SIGNATURE_WORDS.contains(&word))
        || is_label(&text, &NOTE_WORDS) && text != "page" && !text.starts_with(char::is_numeric)
        || label.is_some_and(|label| is_label(label, &NOTE_WORDS) || is_label(label, &TOTAL_WORDS))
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

fn is_known_heading(text: &str) -> bool {
    let text = text.to_lowercase();
    let is_known_word = |word: &str| HEADING_WORDS.iter().any(|start| word.starts_with(start));
    split_alphanumeric(&text).count() <= MAX_LABEL_WORDS && split_alphanumeric(&text).any(is_known_word)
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

    /// Returns whether `row` should have an item. `is_adjacent` says that the row directly above it should.
    pub fn contains_row(&self, row: Row<'_>, is_adjacent: bool) -> bool {
        if self.header.is_some_and(|header| row.has_same_cells(header)) || is_total(row) {
            return false;
        }
        let has_identifier = || {
            row.iter_cells()
                .any(|(index, text)| self.column_indexes.contains(&index) && count_identifier_digits(text).is_some())
        };
        if row.get_order() > self.last_row.get_order() {
            has_identifier() || (is_adjacent || count_cells(row) > 1) && self.resembles_record(row)
        } else if row.get_order() >= self.first_row.get_order() {
            true
        } else if let Some(header) = self.header {
            // Above a real header, a short identifier is the number of a case.
            let is_real_header = self.column_indexes.iter().any(|&index| is_known_heading(header.get_cell(index)));
            if row.get_order() > header.get_order() {
                has_identifier() || !is_sentence(row)
            } else {
                has_identifier() && !is_real_header
            }
        } else {
            has_identifier() || !self.first_row.follows_blank_row() && self.resembles_record(row)
        }
    }

    /// Returns whether `row` has a short remark in place of an item, or fills other columns as the list's rows do.
    fn resembles_record(&self, row: Row<'_>) -> bool {
        let is_number = |text: &str| !text.contains(char::is_alphabetic);
        let has_similar_cell = |(index, text): (u32, &str)| {
            let sample = [self.last_row, self.first_row]
                .map(|row| row.get_cell(index))
                .into_iter()
                .find(|text| !text.is_empty());
            match sample {
                Some(_) if self.column_indexes.contains(&index) => split_alphanumeric(text).count() <= MAX_LABEL_WORDS,
                Some(sample) => is_number(sample) == is_number(text),
                None => self.header.is_some_and(|header| !header.get_cell(index).is_empty()),
            }
        };
        !is_labeled_note(row) && !is_sentence(row) && row.iter_cells().any(has_similar_cell)
    }
}
