//! Finds a list of values by its content, with or without a header.

mod margins;

use std::collections::BTreeMap;

use self::margins::Extent;
use crate::{
    Exclusion, ReportedRow, RowLocation, Table, TableError,
    table::{Row, format_column_letters, truncate_text},
};

/// The column selection that takes every column with at least one valid item.
pub const ALL_COLUMNS: &str = "all";
const MAX_LISTED_CANDIDATES: usize = 20;
/// The number of rows without items among which a header is searched.
const MAX_TITLE_ROWS: usize = 100;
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
}

/// The classification of every non-blank row of a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct List<T> {
    /// The valid items in file order, duplicates included.
    pub items: Vec<(RowLocation, T)>,
    /// Rows that should contain an item but do not, the invalid cells of rows that also have valid items, and items
    /// that are hidden or struck through.
    pub invalid_rows: Vec<ReportedRow>,
    /// Titles, headers and notes above and below the list, and hidden rows without an item.
    pub skipped_rows: Vec<ReportedRow>,
}

/// A column with at least one valid item.
struct Candidate<'a> {
    first_row: Row<'a>,
    last_row: Row<'a>,
    header: Option<Row<'a>>,
}

/// Keyed by sheet index and column index.
type Candidates<'a> = BTreeMap<(u32, u32), Candidate<'a>>;

fn split_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| character.is_whitespace() || ",;|".contains(character)).filter(|word| !word.is_empty())
}

/// Removes the number or bullet before an item of a document's list, and the full stop after it.
fn strip_list_punctuation(text: &str) -> &str {
    let is_marker = |word: &str| {
        let number = word.trim_start_matches('(').strip_suffix(['.', ')']);
        number.is_some_and(|number| number.parse::<u32>().is_ok()) || ["-", "*", "\u{2013}", "\u{2022}"].contains(&word)
    };
    let marked_item = text.split_once(char::is_whitespace).filter(|(word, _)| is_marker(word));
    let item = marked_item.map_or(text, |(_, item)| item.trim_start());
    item.strip_suffix('.').unwrap_or(item)
}

impl<T> ListFormat<T> {
    /// Parses a cell that holds one item, or several and nothing else.
    fn parse_cell(&self, text: &str) -> Result<Vec<T>, String> {
        let text = strip_list_punctuation(text);
        (self.parse_item)(text).map(|item| vec![item]).or_else(|cause| {
            let items = split_words(text).map(self.parse_item).collect::<Result<Vec<_>, _>>();
            items.ok().filter(|items| !items.is_empty()).ok_or(cause)
        })
    }

    /// Returns the syntax error of a cell outside the list's columns that was probably meant to hold items, such as a
    /// mistyped item in a comma-separated line. Several values that resemble items are a column of other identifiers.
    fn check_other_cell(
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
        has_items.then(|| self.parse_cell(text).err()).flatten()
    }

    fn resembles_data(&self, row: Row<'_>) -> bool {
        row.iter_cells()
            .any(|(_, text)| split_words(text).any(self.resembles_item) || margins::is_grouped_identifier(text))
    }
}

impl Candidate<'_> {
    /// Returns the column's spreadsheet address, such as `B` or `Annex!B`, and its heading.
    fn get_names(&self, column_index: u32) -> [String; 2] {
        let sheet_prefix = self.first_row.get_location().sheet_name.map(|name| format!("{name}!")).unwrap_or_default();
        let heading = self.header.map_or("", |header| header.get_cell(column_index));
        [sheet_prefix + &format_column_letters(column_index), truncate_text(heading.chars())]
    }
}

fn describe_candidates(candidates: &Candidates<'_>) -> Vec<String> {
    let names = candidates.iter().take(MAX_LISTED_CANDIDATES).map(|(key, candidate)| candidate.get_names(key.1));
    names
        .map(|[address, heading]| if heading.is_empty() { address } else { format!("{address} ({heading})") })
        .collect()
}

/// Keeps the columns that `selection` names. Without a selection, the items must be in one column or in one row
/// that has no header.
fn select_candidates(
    candidates: &mut Candidates<'_>,
    first_row: Option<Row<'_>>,
    selection: Option<&str>,
    item_name: &'static str,
) -> Result<(), TableError> {
    let descriptions = describe_candidates(candidates);
    let mut rows = candidates.values().flat_map(|candidate| [candidate.first_row, candidate.last_row]);
    let is_one_line = rows.all(|row| Some(row.get_order()) == first_row.map(Row::get_order));
    match selection {
        None if candidates.len() > 1 && !is_one_line => {
            Err(TableError::AmbiguousColumn { item_name, candidates: descriptions })
        }
        Some(selection) if !candidates.is_empty() && !selection.eq_ignore_ascii_case(ALL_COLUMNS) => {
            let is_selected = |name: &String| name.to_lowercase() == selection.to_lowercase();
            candidates.retain(|key, candidate| candidate.get_names(key.1).iter().any(is_selected));
            if candidates.is_empty() {
                return Err(TableError::UnknownColumn {
                    selection: selection.into(),
                    item_name,
                    candidates: descriptions,
                });
            }
            Ok(())
        }
        _ => Ok(()),
    }
}

impl Table {
    /// Extracts the items of the column that contains them, and reports every other non-blank row.
    ///
    /// If several columns contain items, `column` must be a heading, an address such as `B` or `Annex!B`, or
    /// [`ALL_COLUMNS`].
    pub fn extract_list<T>(&self, format: &ListFormat<T>, column: Option<&str>) -> Result<List<T>, TableError> {
        let mut columns = self.find_candidates(format);
        select_candidates(&mut columns, self.iter_rows().next(), column, format.item_name)?;
        let mut extents = BTreeMap::new();
        for (&(sheet_index, column_index), column) in &columns {
            extents.entry(sheet_index).or_insert_with(|| Extent::new(column)).include_column(column_index, column);
        }
        let mut cell_counts = BTreeMap::<_, usize>::new();
        for row in self.iter_rows() {
            row.iter_cells()
                .for_each(|(index, _)| *cell_counts.entry((row.get_sheet_index(), index)).or_default() += 1);
        }
        let mut list = List { items: Vec::new(), invalid_rows: Vec::new(), skipped_rows: Vec::new() };
        let mut follows_list_row = false;
        for row in self.iter_all_rows() {
            let extent = extents.get(&row.get_sheet_index());
            if list.report_excluded_cells(row, extent, format) {
                continue;
            }
            let is_adjacent = follows_list_row && !row.follows_blank_row();
            follows_list_row =
                format.resembles_data(row) || extent.is_some_and(|extent| extent.contains_row(row, is_adjacent));
            if follows_list_row {
                let header = extent.and_then(|extent| extent.header);
                let check_other_cell = |column_index, text: &str| {
                    let has_heading = header.is_some_and(|header| !header.get_cell(column_index).is_empty());
                    let cell_count = cell_counts[&(row.get_sheet_index(), column_index)];
                    format.check_other_cell(row, text, has_heading, cell_count)
                };
                list.push_row(row, &columns, format, check_other_cell);
            } else {
                list.skipped_rows.push(row.create_report("title, header or note"));
            }
        }
        Ok(list)
    }

    fn find_candidates<T>(&self, format: &ListFormat<T>) -> Candidates<'_> {
        let mut candidates = Candidates::new();
        // The first rows of the sheet that contain nothing like an item.
        let mut text_rows: Vec<Row<'_>> = Vec::new();
        for row in self.iter_rows() {
            if text_rows.last().is_some_and(|previous| previous.get_sheet_index() != row.get_sheet_index()) {
                text_rows.clear();
            }
            let mut has_item = false;
            for (column_index, _) in row.iter_cells().filter(|(_, text)| format.parse_cell(text).is_ok()) {
                has_item = true;
                let create_candidate = || {
                    let header = margins::find_header(&text_rows, row, column_index);
                    Candidate { first_row: row, last_row: row, header }
                };
                candidates.entry((row.get_sheet_index(), column_index)).or_insert_with(create_candidate).last_row = row;
            }
            if !has_item && !format.resembles_data(row) && text_rows.len() < MAX_TITLE_ROWS {
                text_rows.push(row);
            }
        }
        candidates
    }
}

impl<T> List<T> {
    /// Reports the excluded cells that could be items, and returns whether that leaves nothing of the row to read.
    fn report_excluded_cells(&mut self, row: Row<'_>, extent: Option<&Extent<'_>>, format: &ListFormat<T>) -> bool {
        let Some((_, _, first_exclusion)) = row.iter_excluded_cells().next() else { return false };
        let is_list_column = |index| extent.is_none_or(|extent| extent.column_indexes.contains(&index));
        let mut cells = row.iter_excluded_cells().filter(|&(index, text, exclusion)| match exclusion {
            Exclusion::Uncalculated => is_list_column(index),
            _ => {
                format.parse_cell(text).is_ok() || is_list_column(index) && split_words(text).any(format.resembles_item)
            }
        });
        let report = cells.next().map(|(_, text, exclusion)| ReportedRow {
            text: truncate_text(text.chars()),
            ..row.create_report(exclusion)
        });
        let is_blank = row.iter_cells().next().is_none();
        let has_list_cell = row.iter_cells().any(|(index, _)| is_list_column(index));
        let is_complete = is_blank || report.is_some() && !has_list_cell && !format.resembles_data(row);
        match report {
            Some(report) => self.invalid_rows.push(report),
            None => self.skipped_rows.extend(is_blank.then(|| row.create_report(first_exclusion))),
        }
        is_complete
    }

    fn push_row(
        &mut self,
        row: Row<'_>,
        columns: &Candidates<'_>,
        format: &ListFormat<T>,
        check_other_cell: impl Fn(u32, &str) -> Option<String>,
    ) {
        let is_selected =
            |&(column_index, _): &(u32, &str)| columns.contains_key(&(row.get_sheet_index(), column_index));
        let mut cells = row.iter_cells().filter(is_selected).peekable();
        let mut cause = cells.peek().is_none().then(|| {
            let mut words = row.iter_cells().flat_map(|(_, text)| split_words(text));
            let syntax_error =
                words.find(|word| (format.resembles_item)(word)).and_then(|word| (format.parse_item)(word).err());
            syntax_error.unwrap_or_else(|| format!("the row has no value in the column of {}", format.item_name))
        });
        let (previous_item_count, mut invalid_cells) = (self.items.len(), Vec::new());
        for (_, text) in cells {
            match format.parse_cell(text) {
                Ok(items) => self.items.extend(items.into_iter().map(|item| (row.get_location(), item))),
                Err(syntax_error) => invalid_cells.push((text, syntax_error)),
            }
        }
        let other_cells = || row.iter_cells().filter(|cell| !is_selected(cell));
        invalid_cells.extend(other_cells().filter_map(|(index, text)| Some((text, check_other_cell(index, text)?))));
        if self.items.len() > previous_item_count && !invalid_cells.is_empty() {
            // The row's valid items stay in the list, so each report shows only the cell that is left out.
            return self.invalid_rows.extend(invalid_cells.into_iter().map(|(text, cause)| ReportedRow {
                location: row.get_location(),
                text: truncate_text(text.chars()),
                cause,
            }));
        }
        cause = cause.or(invalid_cells.into_iter().next().map(|(_, syntax_error)| syntax_error));
        // Two ditto marks in consecutive rows of a CSV file form one quoted cell, which contains the second row.
        let merged_rows =
            other_cells().map(|(_, text)| text).filter(|text| text.contains('\n') || text.ends_with([',', ';', '|']));
        if merged_rows.flat_map(split_words).any(|word| (format.parse_item)(word).is_ok()) {
            cause = Some(format!("a multi-line cell in another column contains {}", format.item_name));
        }
        self.invalid_rows.extend(cause.map(|cause| row.create_report(cause)));
    }
}
