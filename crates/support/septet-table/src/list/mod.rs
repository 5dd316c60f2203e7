//! Finds a list of values by its content, with or without a header.

mod ambiguity;
mod format;
mod margins;

use std::collections::{BTreeMap, BTreeSet};

pub use self::format::ListFormat;
use self::{
    ambiguity::{DESCRIPTIVE_HEADINGS, Shift, ShiftCheck, can_limit_row},
    format::split_words,
    margins::{Extent, is_neutral_heading},
};
use crate::{
    Exclusion, ReportedRow, RowLocation, Table, TableError,
    remarks::{is_plain_heading, report_commented_rows, report_ignored_cells},
    table::{Row, format_column_letters, truncate_text},
};

/// The column selection that takes every column with at least one valid item.
pub const ALL_COLUMNS: &str = "all";
const MAX_LISTED_CANDIDATES: usize = 20;
/// The number of rows without items among which a header is searched.
const MAX_TITLE_ROWS: usize = 100;
const EXCESS_CELLS_CAUSE: &str = "the row has more cells than the header, so its columns may be shifted; put \
    quotation marks around values that contain the delimiter, and give each row as many cells as the header";
const POSSIBLE_SHIFT_CAUSE: &str =
    "if a value of the row contains the delimiter, another column's content has moved into the selected column";
const OUTSIDE_TEXT_CAUSE: &str =
    "the row is ignored as a title, total or note, although it can limit the list or stand for a missing entry";

/// The classification of every non-blank row of a file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct List<T> {
    /// The valid items in file order, duplicates included.
    pub items: Vec<(RowLocation, T)>,
    /// Rows that should contain an item but do not, the invalid cells of rows that also have valid items, and items
    /// that are hidden or struck through.
    pub invalid_rows: Vec<ReportedRow>,
    /// Headers, hidden rows without an item, and one report for each other column whose cells resemble items.
    pub skipped_rows: Vec<ReportedRow>,
    /// The reasons why the file can mean something other than `items`: each row with ignored cells that can limit or
    /// cancel its items, each title, total, note and annotation, and each row whose cells can have shifted. A person must decide them.
    pub ambiguities: Vec<ReportedRow>,
}

/// A column with at least one valid item.
struct Candidate<'a> {
    first_row: Row<'a>,
    last_row: Row<'a>,
    header: Option<Row<'a>>,
    row_count: usize,
    /// The number of rows whose cell has several items in one line.
    unseparated_row_count: usize,
}

/// Keyed by sheet index and column index.
type Candidates<'a> = BTreeMap<(u32, u32), Candidate<'a>>;

impl Candidate<'_> {
    /// Returns the column's spreadsheet address, such as `B` or `Annex!B`, its heading, and both together.
    fn get_names(&self, column_index: u32) -> [String; 3] {
        let sheet_prefix = self.first_row.get_location().sheet_name.map(|name| format!("{name}!")).unwrap_or_default();
        let address = sheet_prefix + &format_column_letters(column_index);
        let heading = self.header.map_or("", |header| header.get_cell(column_index));
        let heading = truncate_text(heading.trim_end_matches([';', '|']).chars());
        let description = if heading.is_empty() { address.clone() } else { format!("{address} ({heading})") };
        [address, heading, description]
    }

    /// Returns whether so many cells have several items that they could be several columns.
    fn is_unseparated(&self) -> bool {
        let count = self.unseparated_row_count;
        count == self.row_count || count > 1 && 2 * count >= self.row_count
    }

    fn has_name(&self, column_index: u32, name: &str) -> bool {
        self.get_names(column_index).iter().any(|own_name| own_name.to_lowercase() == name.trim().to_lowercase())
    }
}

fn describe_candidates<'a>(candidates: impl Iterator<Item = (&'a (u32, u32), &'a Candidate<'a>)>) -> Vec<String> {
    let names = candidates.take(MAX_LISTED_CANDIDATES).map(|(key, candidate)| candidate.get_names(key.1));
    names.map(|[_, _, description]| description).collect()
}

/// Keeps the one column that `selection` names, or the one that each of its comma-separated parts names.
fn retain_named_candidates(
    candidates: &mut Candidates<'_>,
    selection: &str,
    item_name: &'static str,
) -> Result<(), TableError> {
    let find_matches = |name| candidates.iter().filter(move |(key, candidate)| candidate.has_name(key.1, name));
    let part_count = if find_matches(selection).next().is_some() { 1 } else { MAX_LISTED_CANDIDATES };
    let mut keys = Vec::new();
    for name in selection.splitn(part_count, ',') {
        match find_matches(name).take(2).collect::<Vec<_>>()[..] {
            [(&key, _)] => keys.push(key),
            [] => {
                let candidates = describe_candidates(candidates.iter());
                return Err(TableError::UnknownColumn { selection: name.into(), item_name, candidates });
            }
            _ => {
                return Err(TableError::AmbiguousColumn {
                    item_name,
                    candidates: describe_candidates(find_matches(name)),
                });
            }
        }
    }
    candidates.retain(|key, _| keys.contains(key));
    Ok(())
}

/// Keeps the columns that `selection` names. Without a selection, the items must be in one column or in one row
/// that has no header.
fn select_candidates(
    candidates: &mut Candidates<'_>,
    first_row: Option<Row<'_>>,
    selection: Option<&str>,
    item_name: &'static str,
) -> Result<(), TableError> {
    let mut rows = candidates.values().flat_map(|candidate| [candidate.first_row, candidate.last_row]);
    let is_one_line = rows.all(|row| Some(row.get_order()) == first_row.map(Row::get_order));
    if candidates.is_empty() || selection.is_some_and(|name| name.eq_ignore_ascii_case(ALL_COLUMNS)) {
        return Ok(());
    }
    let selected = selection.map_or(Ok(()), |selection| retain_named_candidates(candidates, selection, item_name));
    // The name of a line's only cell is no decision for all of its items.
    let is_undecided = |candidate: &Candidate<'_>| selection.is_none() || candidate.first_row.iter_cells().count() == 1;
    if is_one_line {
        selected
    } else if selection.is_none() && candidates.len() > 1 {
        Err(TableError::AmbiguousColumn { item_name, candidates: describe_candidates(candidates.iter()) })
    } else if candidates.values().any(|candidate| candidate.is_unseparated() && is_undecided(candidate)) {
        Err(TableError::UnseparatedColumns { item_name })
    } else {
        selected
    }
}

impl Table {
    /// Extracts the items of the column that contains them, and reports every other non-blank row.
    ///
    /// If several columns contain items, `column` must be a heading, an address such as `B` or `Annex!B`, or
    /// [`ALL_COLUMNS`].
    pub fn extract_list<T>(&self, format: &ListFormat<T>, column: Option<&str>) -> Result<List<T>, TableError> {
        let mut columns = self.find_candidates(format);
        let item_columns: BTreeSet<_> = columns.keys().copied().collect();
        select_candidates(&mut columns, self.iter_rows().next(), column, format.item_name)?;
        let item_indexes = item_columns.iter().map(|key| key.1).collect();
        let shift_check = ShiftCheck::new(item_indexes, &columns).filter(|_| column.is_some() && self.is_text());
        let mut extents = BTreeMap::new();
        for (&(sheet_index, column_index), column) in &columns {
            extents.entry(sheet_index).or_insert_with(|| Extent::new(column)).include_column(column_index, column);
        }
        let mut cell_counts = BTreeMap::<_, usize>::new();
        for row in self.iter_rows() {
            row.iter_cells()
                .for_each(|(index, _)| *cell_counts.entry((row.get_sheet_index(), index)).or_default() += 1);
        }
        let mut list =
            List { items: Vec::new(), invalid_rows: Vec::new(), skipped_rows: Vec::new(), ambiguities: Vec::new() };
        let has_named_column = column.is_some_and(|name| !name.eq_ignore_ascii_case(ALL_COLUMNS));
        let mut unread_columns = BTreeMap::new();
        let (mut remarks, mut labeled_rows) = (Vec::new(), Vec::new());
        // A title can be taken for the header, so a header must say nothing that the user has not selected.
        let is_plain_header_cell = |sheet_index, (column_index, heading): (u32, &str)| {
            let key = (sheet_index, column_index);
            if columns.contains_key(&key) {
                is_neutral_heading(heading)
                    || column.is_some_and(|names| names.to_lowercase().contains(&heading.to_lowercase()))
            } else {
                cell_counts[&key] > 1 || is_plain_heading(heading, &DESCRIPTIVE_HEADINGS)
            }
        };
        let mut row_count = 0;
        for row in self.iter_all_rows() {
            let extent = extents.get(&row.get_sheet_index());
            if list.report_excluded_cells(row, extent, format) {
                continue;
            }
            let is_list_row = format.resembles_data(row) || extent.is_some_and(|extent| extent.contains_row(row));
            row_count += usize::from(is_list_row);
            let shift = shift_check.as_ref().and_then(|check| check.find_shift(row, format));
            if let Some(Shift::ExcessCells) = shift {
                list.invalid_rows.push(row.create_report(EXCESS_CELLS_CAUSE));
            } else if is_list_row {
                list.ambiguities.extend(shift.map(|_| row.create_report(POSSIBLE_SHIFT_CAUSE)));
                let mut ignored_cells = Vec::new();
                let header = extent.and_then(|extent| extent.header);
                let check_other_cell = |column_index, text| {
                    let key = (row.get_sheet_index(), column_index);
                    let has_heading = header.is_some_and(|header| !header.get_cell(column_index).is_empty());
                    // A user who names a column has decided against those with other headings.
                    let is_deselected = has_named_column && has_heading;
                    let cause = format.check_merged_rows(row, column_index, text).or_else(|| {
                        format.check_other_cell(row, text, has_heading, cell_counts[&key]).filter(|_| !is_deselected)
                    });
                    if cause.is_none() && format.resembles_cell(text) {
                        unread_columns.entry(key).or_insert_with(|| (row.create_cell_report(text, ""), 0)).1 += 1;
                    }
                    // The user has already decided against the other columns of items.
                    ignored_cells
                        .extend((cause.is_none() && !item_columns.contains(&key)).then_some((column_index, text)));
                    cause
                };
                if list.push_row(row, &columns, format, check_other_cell) {
                    let is_uncalculated = |cell: &(_, _, Exclusion)| cell.2 == Exclusion::Uncalculated;
                    let formulas =
                        row.iter_excluded_cells().filter(is_uncalculated).map(|(index, text, _)| (index, text));
                    let starts_with_label = ignored_cells.first().copied() == row.iter_cells().next();
                    labeled_rows.extend(starts_with_label.then_some(row));
                    let add_heading = |(index, text)| (index, header.map_or("", |header| header.get_cell(index)), text);
                    let mut cells = Vec::from_iter(ignored_cells.into_iter().chain(formulas).map(add_heading));
                    cells.retain(|&(index, heading, text)| can_limit_row(index, heading, text, row_count));
                    remarks.extend(report_ignored_cells(row, &cells));
                }
            } else if extent.is_some_and(|extent| extent.is_header(row))
                && row.iter_cells().all(|cell| is_plain_header_cell(row.get_sheet_index(), cell))
            {
                list.skipped_rows.push(row.create_report("header"));
            } else {
                list.ambiguities.push(row.create_report(OUTSIDE_TEXT_CAUSE));
            }
        }
        for ((_, column_index), (report, cell_count)) in unread_columns {
            let (letters, item_name) = (format_column_letters(column_index), format.item_name);
            let cause = format!("column {letters} is left out; {cell_count} of its cells resemble {item_name}");
            list.skipped_rows.push(ReportedRow { cause, ..report });
        }
        list.ambiguities.extend(remarks.into_iter().chain(report_commented_rows(labeled_rows.into_iter())));
        list.ambiguities.extend(self.get_annotations().iter().map(|annotation| annotation.report.clone()));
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
            for (column_index, text) in row.iter_cells() {
                let Ok(items) = format.parse_cell(text) else { continue };
                has_item = true;
                let create_candidate = || {
                    let header = margins::find_header(&text_rows, row, column_index);
                    Candidate { first_row: row, last_row: row, header, row_count: 0, unseparated_row_count: 0 }
                };
                let candidate =
                    candidates.entry((row.get_sheet_index(), column_index)).or_insert_with(create_candidate);
                candidate.last_row = row;
                candidate.row_count += 1;
                candidate.unseparated_row_count += usize::from(items.len() > 1 && !text.contains('\n'));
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
        let cells = row.iter_excluded_cells().filter(|&(index, text, exclusion)| match exclusion {
            Exclusion::Uncalculated if is_list_column(index) => true,
            _ => {
                (format.contains_item)(text)
                    || format.parse_cell(text).is_ok()
                    || is_list_column(index) && format.resembles_cell(text)
            }
        });
        let previous_report_count = self.invalid_rows.len();
        self.invalid_rows.extend(cells.map(|(_, text, exclusion)| row.create_cell_report(text, exclusion)));
        let has_report = self.invalid_rows.len() > previous_report_count;
        let is_blank = row.iter_cells().next().is_none();
        let has_list_cell = row.iter_cells().any(|(index, _)| is_list_column(index));
        self.skipped_rows.extend((is_blank && !has_report).then(|| row.create_report(first_exclusion)));
        is_blank || has_report && !has_list_cell && !format.resembles_data(row)
    }

    /// Adds the items of `row` and reports its invalid cells. Returns whether it has an item.
    fn push_row<'a>(
        &mut self,
        row: Row<'a>,
        columns: &Candidates<'_>,
        format: &ListFormat<T>,
        mut check_other_cell: impl FnMut(u32, &'a str) -> Option<String>,
    ) -> bool {
        let is_selected =
            |&(column_index, _): &(u32, &str)| columns.contains_key(&(row.get_sheet_index(), column_index));
        let mut cells = row.iter_cells().filter(is_selected).peekable();
        let cause = cells.peek().is_none().then(|| {
            let mut texts = row.iter_cells().map(|(_, text)| text);
            let text = texts.find(|text| split_words(text).any(format.resembles_item));
            let syntax_error = text.and_then(|text| format.parse_cell(text).err());
            syntax_error.unwrap_or_else(|| format!("the row has no value in the column of {}", format.item_name))
        });
        let (previous_item_count, mut invalid_cells) = (self.items.len(), Vec::new());
        for (_, text) in cells {
            match format.parse_cell(text) {
                Ok(items) => self.items.extend(items.into_iter().map(|item| (row.get_location(), item))),
                Err(syntax_error) => invalid_cells.push((text, syntax_error)),
            }
        }
        let other_cells = row.iter_cells().filter(|cell| !is_selected(cell));
        invalid_cells.extend(other_cells.filter_map(|(index, text)| Some((text, check_other_cell(index, text)?))));
        let has_item = self.items.len() > previous_item_count;
        if has_item {
            // The row's valid items stay in the list, so each report shows only the cell that is left out.
            self.invalid_rows
                .extend(invalid_cells.into_iter().map(|(text, cause)| row.create_cell_report(text, cause)));
        } else {
            let cause = cause.or(invalid_cells.into_iter().next().map(|(_, syntax_error)| syntax_error));
            self.invalid_rows.extend(cause.map(|cause| row.create_report(cause)));
        }
        has_item
    }
}
