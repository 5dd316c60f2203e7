//! Reads XLSX workbooks as a spreadsheet displays them.

mod annotations;
mod conditional;
mod expression;
mod formulas;
mod layout;
mod rich_text;
mod style;
mod xml;

use std::io::{self, Cursor, Read as _};

use calamine::{Reader as _, SheetType, SheetVisible, Xlsx};

use self::{annotations::AnnotationReader, layout::Package, style::CellStyles, xml::Archive};
use crate::{Exclusion, Field, Table, TableError, table::check_limit};

/// The text of a cell that is [`Exclusion::Uncalculated`], unless its outdated result is a text.
const FORMULA_TEXT: &str = "(formula)";
const MAX_DECOMPRESSED_BYTES: usize = 512 << 20;
const MAX_SHEET_COUNT: usize = 1024;

fn to_error(cause: impl ToString) -> TableError {
    TableError::InvalidWorkbook(cause.to_string())
}

/// Reads every worksheet. Cells are streamed, so a sparse sheet allocates no dense grid.
pub(crate) fn read_workbook(bytes: &[u8]) -> Result<Table, TableError> {
    let mut archive = Archive::new(Cursor::new(bytes)).map_err(to_error)?;
    check_decompressed_size(&mut archive)?;
    let mut workbook = Xlsx::new(Cursor::new(bytes)).map_err(to_error)?;
    let package = Package::read(&mut archive)?;
    let mut styles = CellStyles::new(workbook.has_1904_epoch());
    let mut sheets = workbook.sheets_metadata().to_vec();
    sheets.retain(|sheet| sheet.typ == SheetType::WorkSheet);
    check_limit(sheets.len(), MAX_SHEET_COUNT, "sheets")?;
    let (mut table, mut has_formula_results) = (Table::default(), false);
    let (mut annotations, has_several_sheets) = (AnnotationReader::default(), sheets.len() > 1);
    for sheet in sheets {
        table.sheet_names.push(sheet.name.as_str().into());
        let mut layout = package.read_layout(&mut archive, &sheet.name)?;
        has_formula_results |= layout.has_formula_results;
        let sheet_index = table.sheet_names.len() as u32 - 1;
        let add_sheet = |(column_index, [first, last]): (u32, [u32; 2])| ((sheet_index, column_index, first), last);
        table.merged_ranges.extend(layout.iter_vertical_merges().map(add_sheet));
        let sheet_exclusion = (sheet.visible != SheetVisible::Visible).then_some(Exclusion::HiddenSheet);
        if sheet_exclusion.is_none() {
            let sheet_name = has_several_sheets.then(|| sheet.name.as_str().into());
            annotations.read_sheet(&mut archive, package.get_sheet_path(&sheet.name)?, sheet_name)?;
        }
        let mut cells = workbook.worksheet_cells_reader(&sheet.name).map_err(to_error)?;
        for cell_index in 0.. {
            let Some((cell, style_index)) = cells.next_cell_with_style_id().map_err(to_error)? else { break };
            let (mut text, number, mut style_exclusion) =
                styles.format_cell(cell.get_value(), style_index, cells.styles());
            if layout.is_uncalculated(cell_index) {
                style_exclusion = Some(Exclusion::Uncalculated);
                if number.is_some() || text.trim().is_empty() {
                    text = FORMULA_TEXT.into();
                }
            }
            let position @ (row_index, column_index) = cell.get_position();
            let exclusion = [sheet_exclusion, layout.find_exclusion(cell_index, position), style_exclusion]
                .into_iter()
                .flatten()
                .min();
            table.push_cell(row_index.saturating_add(1), column_index, Field { text: &text, number }, exclusion)?;
        }
    }
    table.annotations = annotations.annotations;
    if has_formula_results && !package.has_rounded_results {
        let tolerance = package.iteration_tolerance;
        table.annotations.extend(formulas::find_outdated_formulas(&mut workbook, &table.sheet_names, tolerance));
    }
    Ok(table)
}

/// Counts the decompressed bytes, because the sizes in a ZIP directory can be false.
fn check_decompressed_size(archive: &mut Archive<'_>) -> Result<(), TableError> {
    let mut total_size = 0;
    for index in 0..archive.len() {
        let mut entry = archive.by_index(index).map_err(to_error)?.take(MAX_DECOMPRESSED_BYTES as u64 + 1);
        total_size += io::copy(&mut entry, &mut io::sink()).map_err(to_error)? as usize;
        check_limit(total_size, MAX_DECOMPRESSED_BYTES, "bytes after decompression")?;
    }
    Ok(())
}
