//! Finds records by the names in a header row.

use std::ops::Range;

use crate::{
    Exclusion, Field, ReportedRow, RowLocation, Table, TableError,
    table::{Row, format_column_letters},
};

/// The number of cells in which a row is compared with another.
const MAX_COMPARED_CELLS: usize = 64;

/// A column that the caller expects. Headings match regardless of letter case, spaces and punctuation.
#[derive(Clone, Copy, Debug)]
pub struct Column<'a> {
    /// The documented heading.
    pub name: &'static str,
    /// Other accepted headings.
    pub aliases: &'a [&'a str],
    /// Whether the header must have the column.
    pub is_required: bool,
}

/// One displayed row below the header.
#[derive(Clone)]
pub struct Record<'a, const N: usize> {
    /// The content of each requested column, which is empty if the row or the header lacks it.
    pub fields: [Field<'a>; N],
    row: Row<'a>,
}

impl<'a, const N: usize> Record<'a, N> {
    /// Returns the row's position.
    pub fn get_location(&self) -> RowLocation {
        self.row.get_location()
    }

    /// Returns the text of every displayed cell of the row, in any column.
    pub fn iter_texts(&self) -> impl Iterator<Item = &'a str> {
        self.row.iter_cells().map(|(_, text)| text)
    }

    /// Reports that the caller does not use the row.
    pub fn create_report(&self, cause: &str) -> ReportedRow {
        self.row.create_report(cause)
    }
}

/// The classification of every non-blank row of a file that has a header.
pub struct Records<'a, const N: usize> {
    /// The displayed rows above the header in its sheet, which are normally titles.
    pub titles: Vec<Record<'a, N>>,
    /// The header row.
    pub header: Record<'a, N>,
    /// The displayed rows below the header, without repetitions of the header.
    pub records: Vec<Record<'a, N>>,
    /// Each hidden row of the header's sheet, and the first row of every other sheet.
    pub skipped_rows: Vec<ReportedRow>,
}

fn normalize_heading(heading: &str) -> impl Iterator<Item = char> {
    heading.chars().filter(|character| character.is_alphanumeric()).flat_map(char::to_lowercase)
}

impl Column<'_> {
    fn has_heading(&self, text: &str) -> bool {
        self.aliases.iter().chain([&self.name]).any(|name| normalize_heading(name).eq(normalize_heading(text)))
    }

    fn find_headings<'a>(&self, row: Row<'a>) -> impl Iterator<Item = (u32, &'a str)> {
        row.iter_cells().filter(|(_, text)| self.has_heading(text))
    }

    fn find_excluded_heading(&self, row: Row<'_>) -> Option<TableError> {
        let (column_index, _, exclusion) = row.iter_excluded_cells().find(|(_, text, _)| self.has_heading(text))?;
        Some(create_exclusion_error(row, column_index, exclusion))
    }

    fn find_index(&self, header: Row<'_>) -> Result<Option<u32>, TableError> {
        let mut headings = self.find_headings(header);
        match (headings.next(), headings.next()) {
            (Some((_, first)), Some((_, second))) => Err(TableError::DuplicateColumn {
                location: header.get_location(),
                name: self.name,
                first: first.to_owned(),
                second: second.to_owned(),
            }),
            (Some((column_index, _)), None) => Ok(Some(column_index)),
            // Reading a hidden column and ignoring it could both differ from what the user expects.
            (None, _) => self.find_excluded_heading(header).map_or(Ok(None), Err),
        }
    }
}

fn create_exclusion_error(row: Row<'_>, column_index: u32, exclusion: Exclusion) -> TableError {
    TableError::ExcludedCell { location: row.get_location(), column: format_column_letters(column_index), exclusion }
}

/// Refuses a row with an excluded cell in one of `column_indexes`. A strikethrough in any column can cancel the row.
fn check_exclusions(row: Row<'_>, column_indexes: &[Option<u32>]) -> Result<(), TableError> {
    let mut cells = row.iter_excluded_cells();
    let is_struck = |exclusion| matches!(exclusion, Exclusion::Strikethrough | Exclusion::ConditionalStrikethrough);
    match cells.find(|&(index, _, exclusion)| is_struck(exclusion) || column_indexes.contains(&Some(index))) {
        Some((column_index, _, exclusion)) => Err(create_exclusion_error(row, column_index, exclusion)),
        None => Ok(()),
    }
}

fn find_first_exclusion(row: Row<'_>) -> Option<Exclusion> {
    row.iter_excluded_cells().map(|(_, _, exclusion)| exclusion).min()
}

/// Returns whether `text` could follow the digits of an amount. A date or an ordinal number is a memo.
fn could_end_amount(text: &str) -> bool {
    !text.contains(char::is_numeric) && !["st", "nd", "rd", "th", "e", "er", "º", "ª"].contains(&text)
}

/// Returns whether a comma between `left` and `right` could be a decimal or thousands separator.
fn could_be_one_number(left: &str, right: &str) -> bool {
    let count_digits = |text: &str| text.bytes().take_while(u8::is_ascii_digit).count();
    let left = left.trim_start_matches(|character: char| !character.is_ascii_digit());
    let has_decimals = left.rsplit_once('.').is_some_and(|(_, digits)| digits.len() != 3);
    let first_word = right.split(char::is_whitespace).next().unwrap_or_default();
    left.chars().all(|character| character.is_ascii_digit() || character.is_whitespace() || ".'’".contains(character))
        && count_digits(left) > 0
        && !has_decimals
        && (1..=3).contains(&count_digits(right))
        && could_end_amount(
            first_word.trim_start_matches(|character: char| character.is_ascii_digit() || character == '.'),
        )
}

/// Refuses an unquoted `1,234.50` whose second part fills an empty or omitted column. A row as wide as the header is
/// taken as written, unless the second part is in one of `column_indexes` or `text_indexes`, or is three digits with
/// decimals.
fn check_split_numbers(
    row: Row<'_>,
    header: Row<'_>,
    column_indexes: &[Option<u32>],
    text_indexes: &[u32],
) -> Result<(), TableError> {
    for &index in column_indexes.iter().flatten() {
        let (left, right) = (row.get_cell(index), row.get_cell(index.saturating_add(1)));
        let is_group = left.matches(char::is_numeric).count() <= 3 && right.find('.') == Some(3);
        if row.get_comma_count() > 0
            && could_be_one_number(left, right)
            && (is_group
                || row.get_comma_count() != header.get_comma_count()
                || column_indexes.contains(&Some(index + 1))
                || text_indexes.contains(&(index + 1)))
        {
            return Err(TableError::AmbiguousNumber { location: row.get_location(), text: format!("{left},{right}") });
        }
    }
    Ok(())
}

/// Returns whether `text` is a number with at most a currency's symbol or code, and no date or reference. Without a
/// separator, the code must be that of `other_amount`, since `MAY 2027` has the same form.
fn resembles_amount(text: &str, other_amount: &str) -> bool {
    let is_numeral =
        |character: char| character.is_ascii_digit() || character.is_whitespace() || ".,'’".contains(character);
    let unit = text.trim_matches(is_numeral);
    let is_symbol =
        unit.chars().count() <= 1 && (unit == "$" || !unit.contains(|character: char| character.is_ascii()));
    let is_code = unit.len() == 3 && unit.bytes().all(|byte| byte.is_ascii_alphabetic());
    let is_year = |end: &str| end.len() == 4 && end.parse::<u16>().is_ok_and(|year| year % 100 != 0);
    let has_year = text.rsplit_once(['.', ',']).is_some_and(|(_, end)| is_year(end));
    text.contains(char::is_numeric)
        && !has_year
        && (is_symbol || is_code && (has_separator(text) || other_amount.contains(unit)))
}

fn has_separator(text: &str) -> bool {
    text.contains(['.', ','])
}

/// Finds the rows of a text file in which an unquoted delimiter could have moved another number into the last required
/// column, and the amount after it. A shift before the first required column makes that column's value invalid.
struct AmountShiftDetector<'a> {
    /// The columns between the first and the last required one.
    inner_indexes: Range<u32>,
    header: Row<'a>,
    /// The narrowest record that has numbers in the last inner column and in the next, or else the header.
    sample: Row<'a>,
}

impl<'a> AmountShiftDetector<'a> {
    fn new(table: &'a Table, header: Row<'a>, required_indexes: &[u32]) -> Option<Self> {
        let inner_indexes = required_indexes.iter().min()? + 1..*required_indexes.iter().max()?;
        if inner_indexes.is_empty() || !table.sheet_names.is_empty() {
            return None;
        }
        let has_numbers = |row: &Row<'_>| {
            let texts = [inner_indexes.end - 1, inner_indexes.end].map(|index| row.get_cell(index));
            row.get_order() > header.get_order() && texts.iter().all(|text| resembles_amount(text, texts[1]))
        };
        let select_narrower = |first: Row<'a>, second| if first.is_wider_than(second) { second } else { first };
        let sample = table.iter_rows().filter(has_numbers).reduce(select_narrower).unwrap_or(header);
        Some(Self { inner_indexes, header, sample })
    }

    /// A shifted row need not be wider than the header, because rows may omit their empty last cells.
    fn could_be_shifted(&self, row: Row<'_>, column_indexes: &[Option<u32>]) -> bool {
        let Range { start, end } = self.inner_indexes;
        let amount = row.get_cell(end);
        if amount.matches(char::is_alphabetic).count() > 3 {
            return false;
        }
        let is_number = |text: &str| resembles_amount(text, amount);
        let iter_later_numbers = || row.iter_cells().filter(|&(index, text)| index > end && is_number(text));
        let is_wider_than_header = row.is_wider_than(self.header);
        // Spaces also align numbers with decimals.
        let has_divided_text = row
            .iter_spaced_cells()
            .any(|(index, text)| index > start && index <= end && !(is_number(text) && has_separator(text)));
        if iter_later_numbers().next().is_none() {
            return has_divided_text && is_wider_than_header;
        }

        let inner_cells =
            || row.iter_cells().filter(|(index, _)| self.inner_indexes.contains(index)).take(MAX_COMPARED_CELLS);
        let lacks_number =
            inner_cells().any(|(index, text)| !is_number(text) && is_number(self.sample.get_cell(index)));
        let has_divided_number = row.get_comma_count() > 0
            && inner_cells().any(|(index, left)| {
                let right = row.get_cell(index + 1);
                could_be_one_number(left, right) && right.find('.').is_none_or(|digit_count| digit_count == 3)
            });
        // A number with decimals can otherwise only be the whole value of a preceding column.
        let fits_inner_columns = end - start > 1 || has_divided_number || !has_separator(amount);
        let has_amount_as_text =
            iter_later_numbers().any(|(index, text)| column_indexes.contains(&Some(index)) && has_separator(text));
        has_divided_text
            || is_wider_than_header && fits_inner_columns
            || (lacks_number || has_divided_number) && (row.is_wider_than(self.sample) || has_amount_as_text)
    }
}

impl Table {
    /// Classifies the rows by the first displayed row that names all required `columns`. Other columns are ignored.
    pub fn select_columns<const N: usize>(&self, columns: &[Column<'_>; N]) -> Result<Records<'_, N>, TableError> {
        let header = self.find_header(columns)?;
        let mut column_indexes = [None; N];
        for (column_index, column) in column_indexes.iter_mut().zip(columns) {
            *column_index = column.find_index(header)?;
        }
        let required = column_indexes.iter().zip(columns).filter(|(_, column)| column.is_required);
        let required_indexes = Vec::from_iter(required.filter_map(|(index, _)| *index));
        let shift_detector = AmountShiftDetector::new(self, header, &required_indexes);
        let text_indexes = self.list_text_columns(header, &required_indexes);
        let get_last_index = |row: Row<'_>| row.iter_cells().next_back().map(|(column_index, _)| column_index);
        let last_header_index = get_last_index(header);
        let create_record = |row| Record {
            fields: column_indexes.map(|index| index.map_or_else(Field::default, |index| Row::get_field(row, index))),
            row,
        };
        let mut selection = Records {
            titles: Vec::new(),
            header: create_record(header),
            records: Vec::new(),
            skipped_rows: Vec::new(),
        };
        let mut previous_sheet_index = None;
        for row in self.iter_all_rows() {
            let starts_sheet = previous_sheet_index.replace(row.get_sheet_index()) != Some(row.get_sheet_index());
            let exclusion = find_first_exclusion(row);
            let is_blank = row.iter_cells().next().is_none();
            if row.get_sheet_index() != header.get_sheet_index() {
                let cause = match exclusion {
                    Some(Exclusion::HiddenSheet) => "the sheet is hidden, so none of its rows is read",
                    _ => "the sheet has no header row, so none of its rows is read",
                };
                selection.skipped_rows.extend(starts_sheet.then(|| row.create_report(cause)));
            } else if let Some(exclusion) = exclusion.filter(|&exclusion| {
                exclusion == Exclusion::HiddenRow || is_blank && row.get_order() < header.get_order()
            }) {
                selection.skipped_rows.push(row.create_report(exclusion));
            } else if row.get_order() < header.get_order() {
                selection.titles.push(create_record(row));
            } else if !row.has_same_cells(header) {
                // An unquoted `12,50` in a comma-separated file would otherwise be read as 12.
                if self.sheet_names.is_empty() && get_last_index(row) > last_header_index {
                    return Err(TableError::ExcessCells(row.get_location()));
                }
                check_exclusions(row, &column_indexes)?;
                check_split_numbers(row, header, &column_indexes, &text_indexes)?;
                if shift_detector.as_ref().is_some_and(|detector| detector.could_be_shifted(row, &column_indexes)) {
                    return Err(TableError::ExcessCells(row.get_location()));
                }
                selection.records.extend((!is_blank).then(|| create_record(row)));
            }
        }
        Ok(selection)
    }

    /// Returns the columns that follow one of `column_indexes`, and in which a record has a word after a number.
    fn list_text_columns(&self, header: Row<'_>, column_indexes: &[u32]) -> Vec<u32> {
        let has_text = |&index: &u32| {
            self.iter_rows().filter(|row| row.get_order() > header.get_order()).any(|row| {
                let (left, right) = (row.get_cell(index - 1), row.get_cell(index));
                resembles_amount(left, left) && right.starts_with(char::is_alphabetic)
            })
        };
        column_indexes.iter().filter_map(|index| index.checked_add(1)).filter(has_text).collect()
    }

    fn find_header(&self, columns: &[Column<'_>]) -> Result<Row<'_>, TableError> {
        let required_columns = || columns.iter().filter(|column| column.is_required);
        let is_header = |&row: &Row<'_>| {
            required_columns()
                .all(|column| column.find_headings(row).next().is_some() || column.find_excluded_heading(row).is_some())
        };
        // A rule for whole columns excludes the header too, and the error must then name that rule.
        let is_displayed = |row: &Row<'_>| {
            let exclusion = find_first_exclusion(*row);
            matches!(exclusion, Some(Exclusion::ConditionalStrikethrough | Exclusion::ConditionalNumberFormat))
                || row.iter_cells().next().is_some()
        };
        let mut headers = self.iter_all_rows().filter(is_displayed).filter(is_header);
        let Some(header) = headers.next() else {
            return Err(TableError::MissingHeader { expected: required_columns().map(|column| column.name).collect() });
        };
        match headers.find(|row| row.get_sheet_index() != header.get_sheet_index()) {
            Some(row) => Err(TableError::AmbiguousSheet { first: header.get_location(), second: row.get_location() }),
            None => Ok(header),
        }
    }
}
