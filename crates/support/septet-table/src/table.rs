//! A compact, format-independent representation of a file's non-empty cells.

use std::{collections::BTreeMap, fmt, fs::File, io::Read as _, ops::Range, path::Path, sync::Arc};

use crate::{TableError, delimited, workbook};

/// Maximum size of an input file.
pub const MAX_FILE_BYTES: usize = 128 << 20;
/// Maximum number of non-blank rows in a file, which is also the limit of a spreadsheet.
pub const MAX_ROW_COUNT: usize = 1 << 20;
const MAX_CELL_COUNT: usize = 16 << 20;
const MAX_TEXT_BYTES: usize = 256 << 20;
const MAX_QUOTED_CHARACTERS: usize = 120;
/// The end of a remark can decide its meaning, so a report quotes more of it.
const MAX_REMARK_CHARACTERS: usize = 1000;

/// The position of a row, as a spreadsheet shows it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowLocation {
    /// The sheet's name, if the file has several sheets.
    pub sheet_name: Option<Arc<str>>,
    /// The row's number, from 1. In a text file it is the number of the row's first line.
    pub row_number: u32,
}

impl fmt::Display for RowLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(sheet_name) = &self.sheet_name {
            write!(formatter, "sheet {sheet_name:?}, ")?;
        }
        write!(formatter, "row {}", self.row_number)
    }
}

/// The reason why a cell's content does not count as part of the table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Exclusion {
    /// The sheet is hidden.
    HiddenSheet,
    /// The row is hidden, by hand, by a filter or in a collapsed group.
    HiddenRow,
    /// The column is hidden.
    HiddenColumn,
    /// A merged range covers the cell, or its format displays nothing.
    HiddenCell,
    /// The cell's text, or a part of it, is struck through.
    Strikethrough,
    /// The cell has a formula whose result is missing from the file, or marked there as out of date.
    Uncalculated,
    /// A conditional format may strike the cell through.
    ConditionalStrikethrough,
    /// A conditional format may display the cell in another number format.
    ConditionalNumberFormat,
}

impl fmt::Display for Exclusion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::HiddenSheet => "the sheet is hidden",
            Self::HiddenRow => "the row is hidden or filtered out",
            Self::HiddenColumn => "the column is hidden",
            Self::HiddenCell => "the cell is hidden by its format or by merged cells",
            Self::Strikethrough => "the cell is struck through",
            Self::ConditionalStrikethrough => {
                "a conditional format can show the cell struck through; delete the struck rows and remove that rule"
            }
            Self::ConditionalNumberFormat => {
                "a conditional format can change the cell's number format; remove that rule"
            }
            Self::Uncalculated => "the formula has no stored result that is up to date; recalculate and save the file in a spreadsheet, or replace the formula with its value",
        })
    }
}

/// A row that is not used, or a part of one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReportedRow {
    /// The row's position.
    pub location: RowLocation,
    /// The start of the row's text.
    pub text: String,
    /// Why the row is not used.
    pub cause: String,
}

impl fmt::Display for ReportedRow {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {:?}: {}", self.location, self.text, self.cause)
    }
}

/// The kind of an [`Annotation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AnnotationKind {
    /// A cell's comment.
    Comment,
    /// A shape with text.
    TextBox,
    /// An image, a chart or a shape without text, which ends in `last_row_number`.
    Graphic { last_row_number: u32 },
    /// A formula whose stored result differs from what its inputs give.
    OutdatedFormula,
}

/// What a workbook has beside the values of its cells, and can limit or cancel a row.
#[derive(Clone, Debug)]
pub struct Annotation {
    /// What it is.
    pub kind: AnnotationKind,
    /// Its position and its text.
    pub report: ReportedRow,
}

/// The content of a cell.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Field<'a> {
    /// The text that a spreadsheet displays, with a decimal point for a number.
    pub text: &'a str,
    /// The value behind `text`, if the cell is a workbook's number or date. Its format can round or scale it.
    pub number: Option<f64>,
}

struct StoredCell {
    column_index: u32,
    text: Range<u32>,
    exclusion: Option<Exclusion>,
    /// Whether the text had one before it was trimmed.
    has_line_break: bool,
    /// Whether a text file has the cell in quotation marks.
    is_quoted: bool,
}

struct StoredRow {
    sheet_index: u32,
    row_number: u32,
    cells: Range<u32>,
    /// The number of delimiters in a text file's row, including those of empty cells.
    delimiter_count: u32,
    follows_blank_row: bool,
}

/// The trimmed, non-empty cells of a file.
#[derive(Default)]
pub struct Table {
    /// Empty for a text file.
    pub(crate) sheet_names: Vec<Arc<str>>,
    pub(crate) is_comma_separated: bool,
    pub(crate) has_guessed_encoding: bool,
    pub(crate) annotations: Vec<Annotation>,
    /// The last row number of each merged range of several rows, by sheet index, column index and first row number.
    pub(crate) merged_ranges: BTreeMap<(u32, u32, u32), u32>,
    text: String,
    cells: Vec<StoredCell>,
    /// The values of the numeric cells, in the order of their keys, which are indexes into `cells`.
    numbers: Vec<(u32, f64)>,
    rows: Vec<StoredRow>,
    /// The number of the last row that has a cell. In a text file, a quoted cell can span several.
    last_row_number: u32,
}

pub(crate) fn truncate_text(characters: impl Iterator<Item = char>) -> String {
    characters.take(MAX_QUOTED_CHARACTERS).collect()
}

pub(crate) fn truncate_remark(text: &str) -> String {
    match text.char_indices().nth(MAX_REMARK_CHARACTERS) {
        Some((offset, _)) => format!("{}…", &text[..offset]),
        None => text.into(),
    }
}

pub(crate) fn format_column_letters(column_index: u32) -> String {
    let prefix = (column_index / 26).checked_sub(1).map(format_column_letters).unwrap_or_default();
    format!("{prefix}{}", char::from(b'A' + (column_index % 26) as u8))
}

pub(crate) fn check_limit(value: usize, limit: usize, unit: &'static str) -> Result<(), TableError> {
    if value > limit { Err(TableError::LimitExceeded { limit, unit }) } else { Ok(()) }
}

/// Reads the file at `path`, and refuses one of more than `max_bytes` without reading it all.
pub fn read_bounded_file(path: &Path, max_bytes: usize) -> Result<Vec<u8>, TableError> {
    let to_error = |cause| TableError::Io { path: path.to_owned(), cause };
    let file = File::open(path).map_err(to_error)?;
    check_limit(file.metadata().map_err(to_error)?.len() as usize, max_bytes, "bytes")?;
    let mut bytes = Vec::new();
    file.take(max_bytes as u64 + 1).read_to_end(&mut bytes).map_err(to_error)?;
    check_limit(bytes.len(), max_bytes, "bytes")?;
    Ok(bytes)
}

/// White space, and the invisible characters that copying from documents and web pages adds.
fn is_padding(character: char) -> bool {
    character.is_whitespace()
        || matches!(character, '\u{1a}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202c}' | '\u{2060}' | '\u{feff}')
}

impl Table {
    /// Decodes an XLSX workbook, or text with commas, semicolons, tabs or vertical bars as delimiters.
    pub fn read(bytes: &[u8]) -> Result<Self, TableError> {
        check_limit(bytes.len(), MAX_FILE_BYTES, "bytes")?;
        if bytes.starts_with(b"PK\x03\x04") { workbook::read_workbook(bytes) } else { delimited::read_text(bytes) }
    }

    /// Like [`Table::read`], for the file at `path`.
    pub fn read_file(path: &Path) -> Result<Self, TableError> {
        Self::read(&read_bounded_file(path, MAX_FILE_BYTES)?)
    }

    /// Returns the comments and drawings of a workbook's displayed sheets, and its outdated formulas.
    pub fn get_annotations(&self) -> &[Annotation] {
        &self.annotations
    }

    /// Returns whether the file is text in a legacy code page, in which any character outside ASCII is a guess.
    pub fn has_guessed_encoding(&self) -> bool {
        self.has_guessed_encoding
    }

    /// Appends a cell to the last sheet. Cells must arrive row by row.
    pub(crate) fn push_cell(
        &mut self,
        row_number: u32,
        column_index: u32,
        field: Field<'_>,
        exclusion: Option<Exclusion>,
    ) -> Result<(), TableError> {
        let text = field.text.trim_matches(is_padding);
        if text.is_empty() {
            return Ok(());
        }
        check_limit(self.text.len() + text.len(), MAX_TEXT_BYTES, "bytes of text")?;
        let text_start = self.text.len() as u32;
        let cell_index = self.cells.len() as u32;
        self.text.push_str(text);
        self.cells.push(StoredCell {
            column_index,
            text: text_start..self.text.len() as u32,
            exclusion,
            has_line_break: field.text.contains('\n'),
            is_quoted: false,
        });
        self.numbers.extend(field.number.map(|number| (cell_index, number)));
        let sheet_index = self.sheet_names.len().saturating_sub(1) as u32;
        match self.rows.last_mut() {
            Some(row) if (row.sheet_index, row.row_number) == (sheet_index, row_number) => row.cells.end += 1,
            _ => {
                let follows_blank_row = row_number - 1 > self.last_row_number;
                let cells = cell_index..cell_index + 1;
                self.rows.push(StoredRow { sheet_index, row_number, cells, delimiter_count: 0, follows_blank_row });
                self.last_row_number = row_number;
            }
        }
        if self.sheet_names.is_empty() {
            self.last_row_number += field.text.matches('\n').count() as u32;
        }
        check_limit(self.cells.len(), MAX_CELL_COUNT, "cells")?;
        check_limit(self.rows.len(), MAX_ROW_COUNT, "rows")
    }

    /// Completes the row of a text file that was just read, unless it is blank. `quote_flags` has a flag for each cell.
    pub(crate) fn set_row_syntax(&mut self, row_number: u32, delimiter_count: u32, quote_flags: &[bool]) {
        if let Some(row) = self.rows.last_mut().filter(|row| row.row_number == row_number) {
            row.delimiter_count = delimiter_count;
            for cell in &mut self.cells[row.cells.start as usize..] {
                cell.is_quoted = quote_flags.get(cell.column_index as usize) == Some(&true);
            }
        }
    }

    /// Returns the rows that display at least one cell.
    pub(crate) fn iter_rows(&self) -> impl Iterator<Item = Row<'_>> + Clone {
        self.iter_all_rows().filter(|row| row.iter_cells().next().is_some())
    }

    /// Like [`Self::iter_rows`], with the rows whose cells are all excluded.
    pub(crate) fn iter_all_rows(&self) -> impl Iterator<Item = Row<'_>> + Clone {
        self.rows.iter().map(|stored| Row { table: self, stored })
    }
}

/// A row with at least one non-empty cell.
#[derive(Clone, Copy)]
pub(crate) struct Row<'a> {
    table: &'a Table,
    stored: &'a StoredRow,
}

impl<'a> Row<'a> {
    pub fn get_sheet_index(self) -> u32 {
        self.stored.sheet_index
    }

    pub fn is_comma_separated(self) -> bool {
        self.table.is_comma_separated
    }

    /// Returns whether both rows are of a text file, and this one has more cells, counting empty ones.
    pub fn is_wider_than(self, other: Row<'_>) -> bool {
        self.stored.delimiter_count > other.stored.delimiter_count
    }

    pub fn get_location(self) -> RowLocation {
        let sheet_names = &self.table.sheet_names;
        let sheet_name = (sheet_names.len() > 1).then(|| sheet_names[self.stored.sheet_index as usize].clone());
        RowLocation { sheet_name, row_number: self.stored.row_number }
    }

    pub fn follows_blank_row(self) -> bool {
        self.stored.follows_blank_row
    }

    /// Returns a key that orders the rows as the file does.
    pub fn get_order(self) -> u32 {
        self.stored.cells.start
    }

    fn iter_stored_cells(self) -> impl DoubleEndedIterator<Item = (u32, &'a StoredCell, &'a str)> {
        self.stored.cells.clone().map(move |cell_index| {
            let cell = &self.table.cells[cell_index as usize];
            (cell_index, cell, &self.table.text[cell.text.start as usize..cell.text.end as usize])
        })
    }

    /// Returns the column index and the text of each non-empty cell that is not excluded.
    pub fn iter_cells(self) -> impl DoubleEndedIterator<Item = (u32, &'a str)> {
        let cells = self.iter_stored_cells().filter(|(_, cell, _)| cell.exclusion.is_none());
        cells.map(|(_, cell, text)| (cell.column_index, text))
    }

    /// Returns the column index, the text and the exclusion of each excluded non-empty cell.
    pub fn iter_excluded_cells(self) -> impl Iterator<Item = (u32, &'a str, Exclusion)> {
        self.iter_stored_cells().filter_map(|(_, cell, text)| Some((cell.column_index, text, cell.exclusion?)))
    }

    pub fn get_cell(self, column_index: u32) -> &'a str {
        self.iter_cells().find(|&(index, _)| index == column_index).map_or("", |(_, text)| text)
    }

    fn find_stored_cell(self, column_index: u32) -> Option<&'a StoredCell> {
        let cells = &self.table.cells[self.stored.cells.start as usize..self.stored.cells.end as usize];
        cells.binary_search_by_key(&column_index, |cell| cell.column_index).ok().map(|index| &cells[index])
    }

    pub fn has_line_break(self, column_index: u32) -> bool {
        self.find_stored_cell(column_index).is_some_and(|cell| cell.has_line_break)
    }

    pub fn is_quoted(self, column_index: u32) -> bool {
        self.find_stored_cell(column_index).is_some_and(|cell| cell.is_quoted)
    }

    /// Returns the number of the last row over which the cell in `column_index` is merged, if that is a later row.
    pub fn find_last_merged_row(self, column_index: u32) -> Option<u32> {
        self.table.merged_ranges.get(&(self.stored.sheet_index, column_index, self.stored.row_number)).copied()
    }

    /// Returns the earlier row whose cell in `column_index` is merged over this row.
    pub fn find_merge_source(self, column_index: u32) -> Option<Self> {
        let (table, &StoredRow { sheet_index, row_number, .. }) = (self.table, self.stored);
        let mut ranges =
            table.merged_ranges.range((sheet_index, column_index, 0)..(sheet_index, column_index, row_number));
        let (&(.., first_number), _) = ranges.next_back().filter(|&(_, &last_number)| last_number >= row_number)?;
        let index =
            table.rows.binary_search_by_key(&(sheet_index, first_number), |row| (row.sheet_index, row.row_number));
        index.ok().map(|index| Self { table, stored: &table.rows[index] })
    }

    pub fn get_field(self, column_index: u32) -> Field<'a> {
        let numbers = &self.table.numbers;
        // A merged cell stays visible beside its other rows if its own row is hidden.
        let is_displayed = |cell: &StoredCell| {
            cell.exclusion.is_none_or(|exclusion| {
                exclusion == Exclusion::HiddenRow && self.find_last_merged_row(column_index).is_some()
            })
        };
        let mut cells = self.iter_stored_cells().filter(|(_, cell, _)| is_displayed(cell));
        cells.find(|(_, cell, _)| cell.column_index == column_index).map_or_else(Field::default, |(key, _, text)| {
            let index = numbers.binary_search_by_key(&key, |&(cell_index, _)| cell_index);
            Field { text, number: index.ok().map(|index| numbers[index].1) }
        })
    }

    /// Reports the displayed cells, or the excluded ones if the row has no others.
    pub fn create_report(self, cause: impl ToString) -> ReportedRow {
        let is_excluded = self.iter_cells().next().is_none();
        let cells = self.iter_stored_cells().filter(|(_, cell, _)| cell.exclusion.is_some() == is_excluded);
        let characters = cells.flat_map(|(_, _, text)| " | ".chars().chain(text.chars())).skip(3);
        ReportedRow { location: self.get_location(), text: truncate_text(characters), cause: cause.to_string() }
    }

    /// Reports only the cell with `text`.
    pub fn create_cell_report(self, text: &str, cause: impl ToString) -> ReportedRow {
        ReportedRow { location: self.get_location(), text: truncate_text(text.chars()), cause: cause.to_string() }
    }

    pub fn has_same_cells(self, other: Self) -> bool {
        self.iter_cells().eq(other.iter_cells())
    }
}
