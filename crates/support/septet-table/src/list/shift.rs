//! Finds the rows of a text file in which an unquoted delimiter has moved another column's item into a selected one.

use std::collections::BTreeMap;

use super::{Candidates, ListFormat, margins::is_placeholder};
use crate::table::Row;

pub(super) const SHIFTED_ROW_CAUSE: &str = "the row has more cells than expected, so its columns may be shifted; put \
    quotation marks around values that contain the delimiter, and give each row as many cells as the header";

/// The number of columns of items before the selected one that each row is compared with.
const MAX_PRECEDING_COLUMNS: usize = 8;

/// The layout of a file with several columns of items, up to the last selected one.
pub(super) struct ShiftDetector<'a> {
    selected_index: u32,
    /// The columns of items that are not selected and precede it, each with a row that has such an item.
    preceding_columns: Vec<(u32, Row<'a>)>,
    /// Present if the user has trusted a heading to name the column.
    header: Option<Row<'a>>,
}

impl<'a> ShiftDetector<'a> {
    /// `first_rows` has the first row with an item for each column, also for those that `selection` has left out.
    pub fn new(first_rows: &BTreeMap<u32, Row<'a>>, selected: &Candidates<'a>, selection: &str) -> Option<Self> {
        let (&(sheet_index, selected_index), column) = selected.last_key_value()?;
        let preceding = first_rows.range(..selected_index).map(|(&index, &row)| (index, row));
        let preceding = preceding.filter(|&(index, _)| !selected.contains_key(&(sheet_index, index)));
        let [_, heading, _] = column.get_names(selected_index);
        let is_named = selection.split(',').any(|name| name.trim().to_lowercase() == heading.to_lowercase());
        Some(Self {
            selected_index,
            preceding_columns: preceding.take(MAX_PRECEDING_COLUMNS).collect(),
            header: column.header.filter(|_| is_named),
        })
    }

    pub fn is_shifted<T>(&self, row: Row<'_>, format: &ListFormat<T>) -> bool {
        let is_item = |text| format.parse_cell(text).is_ok();
        let exceeds_header = self.header.is_some_and(|header| row.is_wider_than(header));
        let has_later_item = || row.iter_cells().any(|(index, text)| index > self.selected_index && is_item(text));
        let has_divided_text = || row.iter_spaced_cells().any(|(index, _)| index <= self.selected_index);
        let is_shifted = if self.preceding_columns.is_empty() {
            // Every row may be shifted. That takes a divided cell and another column before the selected one.
            exceeds_header && self.selected_index >= 2 && (has_later_item() || has_divided_text())
        } else {
            // Rows may omit their empty last cells, so a shifted one can be as wide as the others.
            let is_wide =
                |sample: Row<'_>| exceeds_header || row.is_wider_than(sample) || has_divided_text() && has_later_item();
            let last_heading = self.header.and_then(|header| header.iter_cells().next_back());
            let is_displaced = |(index, text)| {
                index > self.selected_index && format.resembles_cell(text)
                    || last_heading.is_some_and(|(last_index, _)| index > last_index)
            };
            let lacks_item = |&(index, sample): &(u32, Row<'_>)| {
                let text = row.get_cell(index);
                !is_item(text)
                    && if has_divided_text() || has_later_item() || row.iter_cells().any(is_displaced) {
                        is_wide(sample)
                    } else {
                        // Only `text` could then be the rest of a divided value.
                        row.is_wider_than(sample) && !text.is_empty() && !is_placeholder(text)
                    }
            };
            self.preceding_columns.iter().any(lacks_item) || exceeds_header && has_divided_text()
        };
        is_shifted && is_item(row.get_cell(self.selected_index))
    }
}
