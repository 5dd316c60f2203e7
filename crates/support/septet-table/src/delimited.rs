//! Reads plain and delimited text.

use std::collections::BTreeSet;

use chardetng::{EncodingDetector, Iso2022JpDetection, Utf8Detection};
use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE};

use crate::{Field, Table, TableError};

/// In ascending priority: a comma is the most likely to occur inside a value.
const DELIMITERS: [u8; 4] = *b",|;\t";
const SAMPLE_ROW_COUNT: usize = 1000;

/// Guesses the encoding of text without a byte order mark. In mostly Latin UTF-16, most high bytes are zero.
fn detect_encoding(bytes: &[u8]) -> &'static Encoding {
    let (code_units, _) = bytes.as_chunks::<2>();
    for (encoding, high_index) in [(UTF_16LE, 1), (UTF_16BE, 0)] {
        let latin_units = code_units.iter().filter(|unit| unit[high_index] == 0 && unit[1 - high_index] != 0);
        if latin_units.count() > code_units.len() / 2 {
            return encoding;
        }
    }
    let mut detector = EncodingDetector::new(Iso2022JpDetection::Deny);
    detector.feed(bytes, true);
    detector.guess(None, Utf8Detection::Allow)
}

pub(crate) fn read_text(bytes: &[u8]) -> Result<Table, TableError> {
    let (text, encoding, _) = detect_encoding(bytes).decode(bytes);
    if text.contains('\0') || text.starts_with("%PDF-") {
        return Err(TableError::UnsupportedFormat);
    }
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let delimiter = select_delimiter(&text);
    let mut reader = create_reader(&text, delimiter);
    let (mut table, mut record) = (Table::default(), csv::StringRecord::new());
    table.is_comma_separated = delimiter == b',';
    table.has_guessed_encoding = ![UTF_8, UTF_16LE, UTF_16BE].contains(&encoding);
    loop {
        let start = reader.position().clone();
        if !reader.read_record(&mut record).map_err(|_| TableError::UnsupportedFormat)? {
            return Ok(table);
        }
        // The reader's position precedes the empty lines that it skips.
        let source = &text[start.byte() as usize..reader.position().byte() as usize];
        let row_number = start.line() as u32 + source.bytes().take_while(|&byte| byte == b'\n').count() as u32;
        if !are_quotes_closed(source, &record) {
            return Err(TableError::UnclosedQuote { row_number });
        }
        for (column_index, cell) in (0..).zip(&record) {
            table.push_cell(row_number, column_index, Field { text: strip_quotes(cell), number: None }, None)?;
        }
        table.set_row_syntax(row_number, record.len().saturating_sub(1) as u32, &list_quote_flags(source, delimiter));
    }
}

/// Returns whether each cell of the row `source` starts with a quotation mark.
fn list_quote_flags(source: &str, delimiter: u8) -> Vec<bool> {
    let (mut flags, mut is_in_quotes) = (Vec::new(), false);
    for part in source.trim_start_matches('\n').split(char::from(delimiter)) {
        flags.extend((!is_in_quotes).then(|| part.starts_with('"')));
        is_in_quotes ^= flags.last() == Some(&true) && part.matches('"').count() % 2 == 1;
    }
    flags
}

fn create_reader(text: &str, delimiter: u8) -> csv::Reader<&[u8]> {
    csv::ReaderBuilder::new().has_headers(false).flexible(true).delimiter(delimiter).from_reader(text.as_bytes())
}

/// The first rows of a text under one delimiter.
struct Split {
    /// Whether it separates two values of any row.
    has_two_values: bool,
    /// The line numbers of all rows.
    rows: BTreeSet<u64>,
    /// Those of the rows that it splits.
    split_rows: BTreeSet<u64>,
}

impl Split {
    fn new(text: &str, delimiter: u8) -> Self {
        let mut split = Self { has_two_values: false, rows: BTreeSet::new(), split_rows: BTreeSet::new() };
        for record in create_reader(text, delimiter).into_byte_records().take(SAMPLE_ROW_COUNT).flatten() {
            let line_number = record.position().map(csv::Position::line);
            split.has_two_values |= record.iter().filter(|cell| !cell.is_empty()).count() > 1;
            split.rows.extend(line_number);
            split.split_rows.extend(line_number.filter(|_| record.len() > 1));
        }
        split
    }

    /// Returns whether this delimiter alone splits the header above the rows that both split, and those are most rows
    /// of `other` below it. The other delimiter then occurs in values, and in a few titles.
    fn has_own_header(&self, other: &Self) -> bool {
        let shared_rows = &self.split_rows & &other.split_rows;
        let header = shared_rows.first().and_then(|first_row| other.rows.range(..first_row).next_back());
        let Some(header) = header.filter(|header| self.split_rows.contains(header)) else { return false };
        let title_count = other.split_rows.range(..header).count();
        self.has_two_values
            && 2 * shared_rows.len() > other.split_rows.len() - title_count
            && title_count <= 2 * self.split_rows.len()
    }
}

/// Returns the delimiter that splits the most rows, unless one of a higher priority has its own header. One that only
/// splits off empty cells comes last.
fn select_delimiter(text: &str) -> u8 {
    let splits = DELIMITERS.map(|delimiter| Split::new(text, delimiter));
    let get_rank = |&index: &usize| (splits[index].has_two_values, splits[index].split_rows.len());
    let best_index = (0..splits.len()).max_by_key(get_rank).unwrap_or(0);
    let is_better = |&index: &usize| splits[index].has_own_header(&splits[best_index]);
    DELIMITERS[(best_index + 1..splits.len()).rfind(is_better).unwrap_or(best_index)]
}

/// Returns whether every multi-line cell of `record` is quoted in `source` as RFC 4180 requires. The `csv` crate also
/// accepts a stray quotation mark, and then reads the following rows as one cell.
fn are_quotes_closed(mut source: &str, record: &csv::StringRecord) -> bool {
    record.iter().filter(|cell| cell.contains('\n')).all(|cell| {
        let quoted_cell = format!("\"{}\"", cell.replace('"', "\"\""));
        source.split_once(&quoted_cell).map(|(_, remainder)| source = remainder).is_some()
    })
}

/// Removes quotation marks that follow a space, and the `="text"` wrapper with which exports force a text cell.
fn strip_quotes(cell: &str) -> &str {
    let quoted_text = cell.strip_prefix([' ', '=']).and_then(|text| text.trim().strip_prefix('"')?.strip_suffix('"'));
    quoted_text.filter(|text| !text.contains('"')).unwrap_or(cell)
}
