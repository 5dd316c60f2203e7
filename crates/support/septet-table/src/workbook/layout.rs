//! The parts of a worksheet that `calamine` does not expose: hidden rows and columns, merged ranges, struck parts of a
//! text, conditional formats, and formulas without a result.

use std::collections::{BTreeMap, HashMap, HashSet};

use quick_xml::events::{BytesStart, Event};

use super::{
    conditional::{ConditionalRanges, RuleScanner, read_differential_formats},
    rich_text::{RunScanner, find_struck_strings},
    to_error,
    xml::{Archive, COLUMN_COUNT, get_attribute, has_flag, parse_attribute, parse_reference, scan_elements, scan_part},
};
use crate::{Exclusion, TableError};

/// Returns whether a row or column is marked as hidden, or has a size of zero.
fn is_hidden(element: &BytesStart<'_>, size_name: &str) -> bool {
    has_flag(element, "hidden") || parse_attribute(element, size_name) == Some(0.0)
}

/// Returns whether the `calcPr` or `sheetCalcPr` element says that the stored results can be out of date.
fn has_pending_calculation(element: &BytesStart<'_>) -> bool {
    let is_cleared = |name| get_attribute(element, name).is_some() && !has_flag(element, name);
    let is_manual = get_attribute(element, "calcMode").is_some_and(|mode| mode == "manual");
    has_flag(element, "fullCalcOnLoad") || is_cleared("calcCompleted") || is_manual && is_cleared("calcOnSave")
}

/// The locations of a workbook's sheets in its archive.
pub(super) struct Package {
    sheet_paths: HashMap<String, String>,
    /// Whether the writer says that it has not calculated the formulas. It stores 0 or earlier values as their results.
    needs_calculation: bool,
    /// Whether each result is stored as its format rounds it, and so differs from what its formula gives.
    pub has_rounded_results: bool,
    /// The change below which the calculation of circular formulas stops, or 0 if the workbook allows none.
    pub iteration_tolerance: f64,
    /// The indexes of the shared strings that have a struck part.
    struck_strings: HashSet<usize>,
    /// The effect of each format that a conditional rule can apply.
    differential_formats: Vec<Option<Exclusion>>,
}

impl Package {
    pub fn read(archive: &mut Archive<'_>) -> Result<Self, TableError> {
        let mut workbook_path = String::new();
        scan_elements(archive, "_rels/.rels", |_, element| {
            if get_attribute(element, "Type").is_some_and(|kind| kind.ends_with("/relationships/officeDocument")) {
                workbook_path = get_attribute(element, "Target").unwrap_or_default().trim_start_matches('/').into();
            }
        })?;
        let (directory, file_name) = workbook_path.split_at(workbook_path.rfind('/').map_or(0, |index| index + 1));
        let mut targets = HashMap::new();
        scan_elements(archive, &format!("{directory}_rels/{file_name}.rels"), |_, element| {
            targets.extend(get_attribute(element, "Id").zip(get_attribute(element, "Target")));
        })?;
        let resolve_target =
            |target: &String| target.strip_prefix('/').map_or_else(|| format!("{directory}{target}"), String::from);
        let mut package = Self {
            sheet_paths: HashMap::new(),
            needs_calculation: false,
            has_rounded_results: false,
            iteration_tolerance: 0.0,
            struck_strings: find_struck_strings(archive, &format!("{directory}sharedStrings.xml"))?,
            differential_formats: read_differential_formats(archive, &format!("{directory}styles.xml"))?,
        };
        scan_elements(archive, &workbook_path, |name, element| match name {
            "sheet" => {
                let path = get_attribute(element, "id").and_then(|id| targets.get(&id)).map(resolve_target);
                package.sheet_paths.extend(get_attribute(element, "name").zip(path));
            }
            "calcPr" => {
                package.needs_calculation = has_pending_calculation(element);
                package.has_rounded_results =
                    get_attribute(element, "fullPrecision").is_some() && !has_flag(element, "fullPrecision");
                if has_flag(element, "iterate") {
                    package.iteration_tolerance = parse_attribute(element, "iterateDelta").unwrap_or(0.001);
                }
            }
            _ => {}
        })?;
        Ok(package)
    }

    pub fn get_sheet_path(&self, sheet_name: &str) -> Result<&str, TableError> {
        let path = self.sheet_paths.get(sheet_name).map(String::as_str);
        path.ok_or_else(|| to_error(format_args!("sheet {sheet_name:?} is missing")))
    }

    pub fn read_layout(&self, archive: &mut Archive<'_>, sheet_name: &str) -> Result<Layout, TableError> {
        let path = self.get_sheet_path(sheet_name)?;
        let mut layout = Layout::default();
        let mut row_index = 0u32;
        let mut cell_count = 0;
        let mut needs_calculation = self.needs_calculation;
        let mut calculated_cells = Vec::new();
        let mut is_in_sheet_data = false;
        let mut cell = ScannedCell::default();
        let mut rules = RuleScanner::new(&self.differential_formats);
        scan_part(archive, path, |event| {
            if is_in_sheet_data {
                cell.runs.visit_event(event);
            } else {
                rules.visit_event(event);
            }
            match event {
                Event::Start(element) => match (element.local_name().as_ref(), is_in_sheet_data) {
                    ("sheetData", _) => is_in_sheet_data = true,
                    ("col", false) if is_hidden(element, "width") => layout.hide_columns(element),
                    ("sheetCalcPr", false) => needs_calculation |= has_pending_calculation(element),
                    ("mergeCell", false) => layout.merged_ranges.extend(MergedRange::parse(element)),
                    ("row", true) => {
                        row_index =
                            parse_attribute(element, "r").map_or(row_index, |number: u32| number.wrapping_sub(1));
                        layout.hidden_rows.extend(is_hidden(element, "ht").then_some(row_index));
                    }
                    ("c", true) => {
                        let kind = get_attribute(element, "t").unwrap_or_default();
                        cell = ScannedCell {
                            is_text: kind == "str",
                            is_shared_string: kind == "s",
                            ..ScannedCell::default()
                        };
                    }
                    ("f", true) => cell.has_formula = true,
                    ("v" | "is", true) => {
                        cell.is_in_value = true;
                        // An empty value is a result only for a formula that returns text.
                        cell.has_result = cell.is_text;
                    }
                    _ => {}
                },
                Event::Text(text) if cell.is_in_value => {
                    cell.has_result = true;
                    cell.runs.has_struck_text |= cell.is_shared_string
                        && text.trim().parse().is_ok_and(|index| self.struck_strings.contains(&index));
                }
                Event::End(element) if is_in_sheet_data => match element.local_name().as_ref() {
                    "sheetData" => is_in_sheet_data = false,
                    "row" => row_index = row_index.wrapping_add(1),
                    "v" | "is" => cell.is_in_value = false,
                    "c" => {
                        layout.uncalculated_cells.extend((cell.has_formula && !cell.has_result).then_some(cell_count));
                        calculated_cells.extend((cell.has_formula && cell.has_result).then_some(cell_count));
                        layout.struck_cells.extend(cell.runs.has_struck_text.then_some(cell_count));
                        cell_count += 1;
                    }
                    _ => {}
                },
                _ => {}
            }
        })?;
        layout.has_formula_results = !needs_calculation && !calculated_cells.is_empty();
        if needs_calculation {
            layout.uncalculated_cells.extend(calculated_cells);
        }
        layout.conditional_ranges = rules.into_ranges()?;
        layout.merged_ranges.sort_by_key(|range| std::cmp::Reverse(range.first));
        Ok(layout)
    }
}

/// What is known of the `c` element that is being read.
#[derive(Default)]
struct ScannedCell {
    is_text: bool,
    is_shared_string: bool,
    runs: RunScanner,
    is_in_value: bool,
    has_formula: bool,
    has_result: bool,
}

/// The row and column index of the corners of a merged range, which shows only its first cell.
struct MergedRange {
    first: (u32, u32),
    last: (u32, u32),
}

impl MergedRange {
    fn parse(element: &BytesStart<'_>) -> Option<Self> {
        let reference = get_attribute(element, "ref")?;
        let (first, last) = reference.split_once(':')?;
        Some(Self { first: parse_reference(first)?, last: parse_reference(last)? })
            .filter(|range| range.first.1 <= range.last.1)
    }
}

/// What a worksheet does not display.
#[derive(Default)]
pub(super) struct Layout {
    /// Whether a formula has a stored result that the file does not mark as out of date.
    pub has_formula_results: bool,
    hidden_rows: HashSet<u32>,
    /// One flag for each column index, up to the last hidden column.
    hidden_columns: Vec<bool>,
    /// The ranges that start below the current row, the topmost last.
    merged_ranges: Vec<MergedRange>,
    /// The latest range that starts in each column, at or above the current row.
    started_ranges: BTreeMap<u32, MergedRange>,
    /// The indexes, in file order, of the cells with a formula and no current result.
    uncalculated_cells: HashSet<usize>,
    /// The indexes of the cells whose text has a struck part.
    struck_cells: HashSet<usize>,
    conditional_ranges: ConditionalRanges,
}

impl Layout {
    fn hide_columns(&mut self, element: &BytesStart<'_>) {
        let parse_number = |name| parse_attribute(element, name).unwrap_or(0usize).min(COLUMN_COUNT);
        let indexes = parse_number("min").saturating_sub(1)..parse_number("max");
        self.hidden_columns.resize(self.hidden_columns.len().max(indexes.end), false);
        self.hidden_columns.get_mut(indexes).unwrap_or_default().fill(true);
    }

    /// Returns the first column index, and the first and the last row number, of each merged range of several rows.
    /// Call it before [`Self::find_exclusion`].
    pub fn iter_vertical_merges(&self) -> impl Iterator<Item = (u32, [u32; 2])> {
        let ranges = self.merged_ranges.iter().filter(|range| range.last.0 > range.first.0);
        ranges.map(|range| (range.first.1, [range.first.0 + 1, range.last.0 + 1]))
    }

    fn is_covered(&mut self, position: (u32, u32)) -> bool {
        while let Some(range) = self.merged_ranges.pop_if(|range| range.first.0 <= position.0) {
            self.started_ranges.extract_if(range.first.1..=range.last.1, |_, _| true).for_each(drop);
            self.started_ranges.insert(range.first.1, range);
        }
        self.started_ranges.range(..=position.1).next_back().is_some_and(|(_, range)| {
            position != range.first && position.0 <= range.last.0 && position.1 <= range.last.1
        })
    }

    /// Returns whether the cell with `cell_index` in file order has a formula and no current result.
    pub fn is_uncalculated(&self, cell_index: usize) -> bool {
        self.uncalculated_cells.contains(&cell_index)
    }

    /// Returns why the cell at `position`, a row and a column index, is not displayed. Rows must ascend between calls.
    pub fn find_exclusion(&mut self, cell_index: usize, position: (u32, u32)) -> Option<Exclusion> {
        if self.hidden_rows.contains(&position.0) {
            Some(Exclusion::HiddenRow)
        } else if self.hidden_columns.get(position.1 as usize) == Some(&true) {
            Some(Exclusion::HiddenColumn)
        } else if self.is_covered(position) {
            Some(Exclusion::HiddenCell)
        } else if self.struck_cells.contains(&cell_index) {
            Some(Exclusion::Strikethrough)
        } else {
            self.conditional_ranges.find_exclusion(position)
        }
    }
}
