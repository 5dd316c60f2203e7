//! Finds records by the names in a header row.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use crate::{
    Exclusion, Field, ReportedRow, RowLocation, Table, TableError,
    remarks::{has_remark, is_plain_heading, report_commented_rows, report_ignored_cells},
    table::{Row, format_column_letters, truncate_text},
};

/// This alias is a postal address if the header has another heading for its column.
const POSTAL_HEADING: &str = "address";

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
    /// The latest header above this row, if its columns differ from those of the first.
    other_header: Option<Row<'a>>,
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

    /// Returns the column index and the text of every displayed cell of the row.
    pub fn iter_cells(&self) -> impl Iterator<Item = (u32, &'a str)> {
        self.row.iter_cells()
    }

    /// Returns the text in the column `column_index`, which is empty if the row has none.
    pub fn get_cell(&self, column_index: u32) -> &'a str {
        self.row.get_cell(column_index)
    }

    /// Returns whether commas delimit the row's cells.
    pub fn is_comma_separated(&self) -> bool {
        self.row.is_comma_separated()
    }

    /// Returns whether a comma without quotation marks on either side follows the cell in `column_index`.
    pub fn precedes_unquoted_comma(&self, column_index: u32) -> bool {
        self.is_comma_separated() && !self.row.is_quoted(column_index) && !self.row.is_quoted(column_index + 1)
    }

    /// Returns the position of a header above this row whose columns differ from those by which the row is read.
    pub fn find_other_header(&self) -> Option<RowLocation> {
        self.other_header.map(Row::get_location)
    }

    /// Returns whether both rows are of a text file, and this one has more cells, counting empty ones.
    pub fn is_wider_than(&self, other: &Self) -> bool {
        self.row.is_wider_than(other.row)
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
    /// The index in the file of each requested column that the header has.
    pub column_indexes: [Option<u32>; N],
    /// The displayed rows below the header, without repetitions of the header.
    pub records: Vec<Record<'a, N>>,
    /// Each hidden row of the header's sheet, and the first row of every other sheet.
    pub skipped_rows: Vec<ReportedRow>,
    /// Those of `column_indexes` whose column is optional.
    optional_indexes: [Option<u32>; N],
}

/// A column that has content, and that the caller has not requested.
pub struct UnreadColumn<'a> {
    index: u32,
    heading: &'a str,
    /// The column's non-empty cells, hidden ones included. There is at least one.
    pub cells: Vec<(RowLocation, &'a str)>,
}

impl UnreadColumn<'_> {
    /// Returns whether the heading is one of `names`, regardless of letter case, spaces and punctuation.
    pub fn has_heading(&self, names: &[&str]) -> bool {
        matches_heading(self.heading, names)
    }
}

impl fmt::Display for UnreadColumn<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format_column(self.index, self.heading))
    }
}

fn iter_all_cells(row: Row<'_>) -> impl Iterator<Item = (u32, &str)> {
    row.iter_cells().chain(row.iter_excluded_cells().map(|(index, text, _)| (index, text)))
}

impl<'a, const N: usize> Records<'a, N> {
    /// Gives each record the optional values that are merged over it from an earlier record.
    ///
    /// A required value stays empty: an amount beside two rows can mean each of them or their sum.
    pub fn fill_merged_cells(&mut self) {
        let header_order = self.header.row.get_order();
        for Record { fields, row, .. } in &mut self.records {
            for (field, index) in fields.iter_mut().zip(self.optional_indexes) {
                let source = index.and_then(|index| row.find_merge_source(index));
                if let Some((index, source)) = index.zip(source.filter(|source| source.get_order() > header_order)) {
                    *field = source.get_field(index);
                }
            }
        }
    }

    /// Reports each of `records` with content in another column. In a column for which `is_descriptive` holds, only a
    /// remark counts, such as `Doe (left)` under `Name`.
    pub fn report_unread_cells(
        &self,
        records: &[&Record<'a, N>],
        is_descriptive: impl Fn(&UnreadColumn<'a>) -> bool,
    ) -> Vec<ReportedRow> {
        let columns = self.list_unread_columns(records);
        let columns =
            BTreeMap::from_iter(columns.iter().map(|column| (column.index, (column.heading, is_descriptive(column)))));
        let select_cell = |(index, text)| {
            let &(heading, is_descriptive) = columns.get(&index)?;
            (!is_descriptive || has_remark(heading, text)).then_some((index, heading, text))
        };
        let report_record = |record: &&Record<'a, N>| {
            report_ignored_cells(record.row, &Vec::from_iter(iter_all_cells(record.row).filter_map(select_cell)))
        };
        records.iter().filter_map(report_record).collect()
    }

    /// Reports the notes in the header row, and each of `records` that is commented out.
    ///
    /// A note stands above an empty column, and is apart from the headings or is no plain one.
    pub fn report_notes(&self, records: &[&Record<'a, N>], descriptive_headings: &[&str]) -> Vec<ReportedRow> {
        let header = self.header.row;
        let used_indexes =
            BTreeSet::from_iter(records.iter().flat_map(|record| iter_all_cells(record.row)).map(|cell| cell.0));
        let heading_indexes = BTreeSet::from_iter(iter_all_cells(header).map(|cell| cell.0));
        let is_note = |&(index, text): &(u32, &str)| {
            let is_apart = heading_indexes.first() != Some(&index) && !heading_indexes.contains(&(index - 1));
            !used_indexes.contains(&index)
                && !self.column_indexes.contains(&Some(index))
                && (is_apart || !is_plain_heading(text, descriptive_headings))
        };
        let notes = Vec::from_iter(header.iter_cells().filter(is_note).map(|(index, text)| (index, "", text)));
        let commented_rows = report_commented_rows(records.iter().map(|record| record.row));
        report_ignored_cells(header, &notes).into_iter().chain(commented_rows).collect()
    }

    /// Returns the other columns in which any of `records` has content.
    pub fn list_unread_columns(&self, records: &[&Record<'a, N>]) -> Vec<UnreadColumn<'a>> {
        let headings: BTreeMap<_, _> = iter_all_cells(self.header.row).collect();
        let mut columns = BTreeMap::new();
        for record in records {
            for (index, text) in iter_all_cells(record.row).filter(|cell| !self.column_indexes.contains(&Some(cell.0)))
            {
                let heading = headings.get(&index).copied().unwrap_or_default();
                let column = columns.entry(index).or_insert_with(|| UnreadColumn { index, heading, cells: Vec::new() });
                column.cells.push((record.get_location(), text));
            }
        }
        columns.into_values().collect()
    }
}

/// Names a column in a message, such as `column B ("Amount")`.
pub(crate) fn format_column(index: u32, heading: &str) -> String {
    let letters = format_column_letters(index);
    match heading {
        "" => format!("column {letters}"),
        _ => format!("column {letters} ({:?})", truncate_text(heading.chars())),
    }
}

/// Returns whether `text` is one of `names`, regardless of letter case, spaces and punctuation.
pub fn matches_heading(text: &str, names: &[&str]) -> bool {
    names.iter().any(|name| normalize_heading(name).eq(normalize_heading(text)))
}

fn normalize_heading(heading: &str) -> impl Iterator<Item = char> {
    heading.chars().filter(|character| character.is_alphanumeric()).flat_map(char::to_lowercase)
}

impl Column<'_> {
    fn has_heading(&self, text: &str) -> bool {
        matches_heading(text, &[self.name]) || matches_heading(text, self.aliases)
    }

    fn find_headings<'a>(&self, row: Row<'a>) -> impl Iterator<Item = (u32, &'a str)> {
        row.iter_cells().filter(|(_, text)| self.has_heading(text))
    }

    fn find_excluded_heading(&self, row: Row<'_>) -> Option<TableError> {
        let (column_index, _, exclusion) = row.iter_excluded_cells().find(|(_, text, _)| self.has_heading(text))?;
        Some(create_exclusion_error(row, column_index, exclusion))
    }

    fn find_index(&self, header: Row<'_>) -> Result<Option<u32>, TableError> {
        let is_postal = |text| matches_heading(text, &[POSTAL_HEADING]);
        let has_other_heading = self.find_headings(header).any(|(_, text)| !is_postal(text));
        let mut headings = self.find_headings(header).filter(|(_, text)| !(has_other_heading && is_postal(text)));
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

impl Table {
    /// Returns whether the file is delimited text, and not a workbook.
    pub fn is_text(&self) -> bool {
        self.sheet_names.is_empty()
    }

    /// Classifies the rows by the first displayed row that names all required `columns`.
    ///
    /// The cells of a text file are those that a spreadsheet displays, so `12,50` can be two. The caller must decide
    /// whether that, or one of [`Records::list_unread_columns`], leaves a record ambiguous.
    pub fn select_columns<const N: usize>(&self, columns: &[Column<'_>; N]) -> Result<Records<'_, N>, TableError> {
        let header = self.find_header(columns)?;
        let mut column_indexes = [None; N];
        for (column_index, column) in column_indexes.iter_mut().zip(columns) {
            *column_index = column.find_index(header)?;
        }
        let get_last_index = |row: Row<'_>| row.iter_cells().next_back().map(|(column_index, _)| column_index);
        let last_header_index = get_last_index(header);
        let create_record = |row| Record {
            fields: column_indexes.map(|index| index.map_or_else(Field::default, |index| Row::get_field(row, index))),
            row,
            other_header: None,
        };
        let mut selection = Records {
            titles: Vec::new(),
            header: create_record(header),
            column_indexes,
            records: Vec::new(),
            skipped_rows: Vec::new(),
            optional_indexes: std::array::from_fn(|index| {
                column_indexes[index].filter(|_| !columns[index].is_required)
            }),
        };
        let mut other_header = None;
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
            } else if row.has_same_cells(header) {
                other_header = None;
            } else {
                // An unquoted `12,50` in a comma-separated file would otherwise be read as 12.
                if self.is_text() && get_last_index(row) > last_header_index {
                    return Err(TableError::ExcessCells(row.get_location()));
                }
                check_exclusions(row, &column_indexes)?;
                selection.records.extend((!is_blank).then(|| Record { other_header, ..create_record(row) }));
                if columns.iter().all(|column| !column.is_required || column.find_headings(row).next().is_some()) {
                    let is_same =
                        |(column, &index): (&Column<'_>, &Option<u32>)| column.find_index(row).ok() == Some(index);
                    other_header = Some(row).filter(|_| !columns.iter().zip(&column_indexes).all(is_same));
                }
            }
        }
        Ok(selection)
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
