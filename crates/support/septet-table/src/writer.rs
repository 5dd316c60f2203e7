//! Writes CSV and XLSX files in which no text is evaluated as a formula.

use std::io::{self, Write};

use rust_xlsxwriter::{Format, Workbook, Worksheet, XlsxError};

use crate::TableError;

/// A spreadsheet rounds numbers with more digits.
const MAX_EXACT_DIGITS: usize = 15;
const MAX_COLUMN_WIDTH: usize = 70;

/// One value of an exported row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Cell {
    /// Any text.
    Text(String),
    /// A decimal number such as `-1234.50`. Anything else is written as text.
    Number(String),
}

impl Cell {
    /// Returns a text cell with the display form of `value`.
    pub fn from_text(value: impl ToString) -> Self {
        Self::Text(value.to_string())
    }

    /// Returns the cell's content.
    pub fn as_str(&self) -> &str {
        let (Self::Text(text) | Self::Number(text)) = self;
        text
    }

    fn parse_number(&self) -> Option<f64> {
        match self {
            Self::Number(text) => text.parse().ok().filter(|number: &f64| number.is_finite()),
            Self::Text(_) => None,
        }
    }
}

/// Puts an apostrophe before each character that could start a formula. That includes characters after a semicolon,
/// a tab or a line break, where a spreadsheet that expects another delimiter starts a new cell.
fn escape_formulas(text: &str) -> String {
    let mut escaped_text = String::with_capacity(text.len());
    let mut is_cell_start = true;
    for character in text.chars() {
        if is_cell_start && "=+-@＝＋－＠".contains(character) {
            escaped_text.push('\'');
        }
        escaped_text.push(character);
        is_cell_start =
            ";\t\r\n".contains(character) || (is_cell_start && (character.is_whitespace() || character == '"'));
    }
    escaped_text
}

/// Writes a UTF-8 CSV file with a byte-order mark, from which spreadsheets recognize the encoding.
pub struct CsvWriter<W: Write>(csv::Writer<W>);

impl<W: Write> CsvWriter<W> {
    /// Starts the file with `header`.
    pub fn new(mut output: W, header: &[&str]) -> io::Result<Self> {
        output.write_all("\u{feff}".as_bytes())?;
        let mut writer = Self(csv::WriterBuilder::new().terminator(csv::Terminator::CRLF).from_writer(output));
        writer.write_row(&Vec::from_iter(header.iter().map(Cell::from_text))).map(|()| writer)
    }

    /// Appends `row`, which must have as many cells as the header.
    pub fn write_row(&mut self, row: &[Cell]) -> io::Result<()> {
        let fields = row.iter().map(|cell| match cell.parse_number() {
            Some(_) => cell.as_str().to_owned(),
            None => escape_formulas(cell.as_str()),
        });
        Ok(self.0.write_record(fields)?)
    }

    /// Flushes the output, and returns it.
    pub fn finish(self) -> io::Result<W> {
        self.0.into_inner().map_err(csv::IntoInnerError::into_error)
    }
}

/// Returns the file that a [`CsvWriter`] writes.
pub fn write_csv(header: &[&str], rows: impl IntoIterator<Item = Vec<Cell>>) -> Result<Vec<u8>, TableError> {
    let file = CsvWriter::new(Vec::new(), header).and_then(|mut writer| {
        rows.into_iter().try_for_each(|row| writer.write_row(&row))?;
        writer.finish()
    });
    file.map_err(|error| TableError::Write(error.to_string()))
}

/// Returns a workbook with one sheet. A number of more than 15 digits is written as text, so that it stays exact.
pub fn write_xlsx(header: &[&str], rows: impl IntoIterator<Item = Vec<Cell>>) -> Result<Vec<u8>, TableError> {
    let mut workbook = Workbook::new();
    fill_worksheet(workbook.add_worksheet(), header, rows)
        .and_then(|()| workbook.save_to_buffer())
        .map_err(|error| TableError::Write(error.to_string()))
}

fn fill_worksheet(
    sheet: &mut Worksheet,
    header: &[&str],
    rows: impl IntoIterator<Item = Vec<Cell>>,
) -> Result<(), XlsxError> {
    sheet.write_row_with_format(0, 0, header.iter().copied(), &Format::new().set_bold())?.set_freeze_panes(1, 0)?;
    let number_formats = ["0", "0.0", "0.00", "0.000", "0.0000"].map(|pattern| Format::new().set_num_format(pattern));
    let mut widths: Vec<usize> = header.iter().map(|heading| heading.len()).collect();
    for (row_index, row) in (1..).zip(rows) {
        for ((column_index, cell), width) in (0..).zip(&row).zip(&mut widths) {
            let text = cell.as_str();
            *width = text.len().max(*width);
            let number =
                cell.parse_number().filter(|_| text.bytes().filter(u8::is_ascii_digit).count() <= MAX_EXACT_DIGITS);
            let format = number_formats.get(text.split_once('.').map_or(0, |(_, decimals)| decimals.len()));
            match number.zip(format) {
                Some((number, format)) => sheet.write_number_with_format(row_index, column_index, number, format)?,
                None => sheet.write_string(row_index, column_index, text)?,
            };
        }
    }
    for (column_index, width) in (0..).zip(widths) {
        sheet.set_column_width(column_index, (width.min(MAX_COLUMN_WIDTH) + 2) as f64)?;
    }
    Ok(())
}
