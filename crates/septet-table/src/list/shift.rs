//! Finds the rows of a text file in which an unquoted delimiter has moved another column's item into a selected one.

use std::collections::BTreeMap;

use super::{Candidates, ListFormat};
use crate::table::Row;

pub(super) const SHIFTED_ROW_CAUSE: &str = "the row has more cells than expected, so its columns may be shifted; put \
    quotation marks around values that contain the delimiter";

/// The layout of a file with several columns of items, up to the last selected one.
pub(super) struct ShiftDetector<'a> {
    selected_index: u32,
    /// The nearest column of items that is not selected and precedes it, with a row that has such an item.
    preceding_column: Option<(u32, Row<'a>)>,
    /// The index of the last heading, if the user has trusted a heading to name the column.
    last_heading_index: Option<u32>,
}

impl<'a> ShiftDetector<'a> {
    /// `first_rows` has the first row with an item for each column, also for those that `selection` has left out.
    pub fn new(first_rows: &BTreeMap<u32, Row<'a>>, selected: &Candidates<'a>, selection: &str) -> Option<Self> {
        let (&(sheet_index, selected_index), column) = selected.last_key_value()?;
        let preceding =
            first_rows.range(..selected_index).rfind(|(index, _)| !selected.contains_key(&(sheet_index, **index)));
        let [_, heading, _] = column.get_names(selected_index);
        let is_named =
            selected_index > 0 && selection.split(',').any(|name| name.trim().eq_ignore_ascii_case(&heading));
        let last_heading = column.header.filter(|_| is_named).and_then(|header| header.iter_cells().next_back());
        Some(Self {
            selected_index,
            preceding_column: preceding.map(|(&index, &row)| (index, row)),
            last_heading_index: last_heading.map(|(index, _)| index),
        })
    }

    pub fn is_shifted<T>(&self, row: Row<'_>, format: &ListFormat<T>) -> bool {
        let is_item = |text| format.parse_cell(text).is_ok();
        let is_shifted = match self.preceding_column {
            Some((index, sample)) => row.is_wider_than(sample) && !is_item(row.get_cell(index)),
            // If every row is shifted, only the header shows it.
            None => row
                .iter_cells()
                .any(|(index, text)| self.last_heading_index.is_some_and(|last| index > last) && is_item(text)),
        };
        is_shifted && is_item(row.get_cell(self.selected_index))
    }
}
