//! Finds the parts of a list that can mean something other than the items that are read from it.

use super::{Candidates, ListFormat, format::is_marker};
use crate::{columns::matches_heading, remarks::has_remark, table::Row};

/// The headings of columns that identify an item or its owner, and neither limit nor cancel it.
pub(super) const DESCRIPTIVE_HEADINGS: [&str; 19] = [
    "no",
    "nr",
    "number",
    "name",
    "first name",
    "last name",
    "full name",
    "surname",
    "holder",
    "account holder",
    "owner",
    "company",
    "date of birth",
    "birth date",
    "bank",
    "iban",
    "court",
    "case",
    "case number",
];

/// Returns whether the ignored cell with `text` can limit or cancel its row, which is number `row_count` of the list.
pub(super) fn can_limit_row(column_index: u32, heading: &str, text: &str, row_count: usize) -> bool {
    let is_list_number = || {
        text.parse().is_ok_and(|number: usize| number == row_count)
            || is_marker(text) && !text.ends_with(char::is_numeric)
    };
    !(column_index == 0 && heading.trim_matches('#').is_empty() && is_list_number()
        || matches_heading(heading, &DESCRIPTIVE_HEADINGS) && !has_remark(heading, text))
}

/// What a delimiter inside a value can have done to a row of a text file.
pub(super) enum Shift {
    /// The row is also a valid one.
    Possible,
    /// The row has a further item, and more cells than the header.
    ExcessCells,
}

/// The columns of a text file from which an unquoted delimiter can move an item into the last selected column.
pub(super) struct ShiftCheck<'a> {
    selected_index: u32,
    /// The columns of items before the selected one that are not selected.
    preceding_indexes: Vec<u32>,
    header: Option<Row<'a>>,
}

impl<'a> ShiftCheck<'a> {
    /// `item_indexes` are all columns with items, of which the user has chosen `selected`.
    pub fn new(mut item_indexes: Vec<u32>, selected: &Candidates<'a>) -> Option<Self> {
        let (&(sheet_index, selected_index), column) = selected.last_key_value()?;
        item_indexes.retain(|&index| index < selected_index && !selected.contains_key(&(sheet_index, index)));
        // A shift takes a divided cell and another column's item before the selected column.
        (selected_index >= 2 || !item_indexes.is_empty()).then_some(Self {
            selected_index,
            preceding_indexes: item_indexes,
            header: column.header,
        })
    }

    /// A shift empties a column of items before the selected one, or moves the row's own item to the right.
    pub fn find_shift<T>(&self, row: Row<'_>, format: &ListFormat<T>) -> Option<Shift> {
        let (mut preceding_item_count, mut has_selected_item, mut has_later_item) = (0, false, false);
        for (index, text) in row.iter_cells() {
            if index == self.selected_index || self.preceding_indexes.binary_search(&index).is_ok() {
                let is_item = format.parse_cell(text).is_ok();
                has_selected_item |= is_item && index == self.selected_index;
                preceding_item_count += usize::from(is_item && index != self.selected_index);
            } else {
                has_later_item |= index > self.selected_index && (format.contains_item)(text);
            }
        }
        if has_selected_item && has_later_item && self.header.is_some_and(|header| row.is_wider_than(header)) {
            return Some(Shift::ExcessCells);
        }
        (has_selected_item && (has_later_item || preceding_item_count < self.preceding_indexes.len()))
            .then_some(Shift::Possible)
    }
}
