//! Reads text, CSV and XLSX files as people save them, and writes spreadsheets in which text stays text.
//!
//! [`Table::read`] decodes a file. [`Table::select_columns`] then finds records by their header, and
//! [`Table::extract_list`] finds a list of values by its content. Both read what a spreadsheet displays, and report
//! every row that they do not use.

pub mod amount;
mod columns;
mod delimited;
mod list;
mod remarks;
mod table;
mod workbook;
mod writer;

use std::path::PathBuf;

pub use columns::{Column, Record, Records, UnreadColumn, matches_heading};
pub use list::{ALL_COLUMNS, List, ListFormat};
pub use table::{
    Annotation, AnnotationKind, Exclusion, Field, MAX_FILE_BYTES, MAX_ROW_COUNT, ReportedRow, RowLocation, Table,
    read_bounded_file,
};
pub use writer::{Cell, CsvWriter, write_csv, write_xlsx};

/// The reason why a file cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum TableError {
    /// The file cannot be opened or read.
    #[error("cannot read {}: {cause}", path.display())]
    Io { path: PathBuf, cause: std::io::Error },
    /// The file is past a stated limit.
    #[error("the file exceeds the limit of {limit} {unit}")]
    LimitExceeded { limit: usize, unit: &'static str },
    /// The file is not a table.
    #[error("the file is not text, CSV or XLSX; save it as CSV, or as XLSX without a password")]
    UnsupportedFormat,
    /// The ZIP archive is damaged or is not a workbook.
    #[error("the file is not a valid XLSX workbook ({0}); save it again as XLSX or CSV")]
    InvalidWorkbook(String),
    /// A quoted cell would absorb the following rows.
    #[error("row {row_number} has a quotation mark that is not closed")]
    UnclosedQuote { row_number: u32 },
    /// No row names all required columns.
    #[error("no visible header row names the columns {}", expected.join(", "))]
    MissingHeader { expected: Vec<&'static str> },
    /// A cell that the caller needs is not displayed as a plain value.
    #[error("{location}, column {column}: {exclusion}")]
    ExcludedCell { location: RowLocation, column: String, exclusion: Exclusion },
    /// A header has two cells for one column.
    #[error("{location}: the headings {first:?} and {second:?} both denote the column {name}; rename or remove one")]
    DuplicateColumn { location: RowLocation, name: &'static str, first: String, second: String },
    /// Several sheets have the required columns.
    #[error("{first} and {second} are both header rows; remove one of the sheets")]
    AmbiguousSheet { first: RowLocation, second: RowLocation },
    /// A row of a delimited file is wider than the header.
    #[error("{0} has more cells than the header; put quotation marks around values that contain the delimiter")]
    ExcessCells(RowLocation),
    /// Several columns contain values of the list.
    #[error("several columns contain {item_name}: {}; select one column, or \"all\"", candidates.join(", "))]
    AmbiguousColumn { item_name: &'static str, candidates: Vec<String> },
    /// The list's lines could have columns that no delimiter separates.
    #[error(
        "the rows have several {item_name} each, which could be columns such as senders and recipients; separate the columns with tabs or commas, or select the column \"all\""
    )]
    UnseparatedColumns { item_name: &'static str },
    /// The selected column contains no value of the list.
    #[error("column {selection:?} does not contain {item_name}; these columns do: {}", candidates.join(", "))]
    UnknownColumn { selection: String, item_name: &'static str, candidates: Vec<String> },
    /// The rows do not fit the output format.
    #[error("cannot write the table: {0}")]
    Write(String),
}
