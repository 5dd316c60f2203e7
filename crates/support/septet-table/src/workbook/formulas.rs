//! Finds formulas whose stored result is outdated, because a script has changed their inputs and not calculated them.

use std::{
    collections::{BTreeMap, HashMap},
    io::Cursor,
    sync::Arc,
};

use calamine::{DataRef, Xlsx, XlsxError, XlsxFormulaMetadata, expand_shared_formula};

use super::expression::{Evaluator, Position, Value};
use crate::{
    Annotation, AnnotationKind, ReportedRow, RowLocation,
    table::{format_column_letters, truncate_text},
};

/// A workbook whose values and formulas need more memory is not checked.
const MAX_STORED_BYTES: usize = 256 << 20;
const BYTES_PER_CELL: usize = 96;
/// The most cells that all formulas read together. An operand or a text counts as several.
const MAX_READ_CELLS: usize = 32 << 20;
const MAX_REPORTED_FORMULAS: usize = 1000;
/// A sum depends on the order of its terms by less than this fraction of it, or of 100.
const MAX_RELATIVE_ERROR: f64 = 1e-8;

#[derive(Default)]
struct Workbook {
    cells: BTreeMap<Position, Value>,
    formulas: Vec<(Position, String)>,
}

/// Returns the shared `formula` of the cell `origin` for the cell `target`.
///
/// [`expand_shared_formula`] would also shift a sheet's name such as `Q1`, so each name is kept from it.
fn shift_formula(formula: &str, origin: (u32, u32), target: (u32, u32)) -> Result<String, XlsxError> {
    let shifted_formula = expand_shared_formula(formula, origin, target)?;
    let find_name_start = |part: &str| match part.strip_suffix("'!") {
        Some(rest) => rest.replace("''", "  ").rfind('\'').unwrap_or(0),
        None => part.strip_suffix('!').map_or(part.len(), |rest| {
            rest.trim_end_matches(|character: char| character.is_alphanumeric() || "._".contains(character)).len()
        }),
    };
    let parts = shifted_formula.split_inclusive('!').zip(formula.split_inclusive('!'));
    Ok(parts
        .flat_map(|(shifted, part)| [&shifted[..find_name_start(shifted)], &part[find_name_start(part)..]])
        .collect())
}

/// Returns `None` if the workbook exceeds [`MAX_STORED_BYTES`].
fn read_cells(source: &mut Xlsx<Cursor<&[u8]>>, sheet_names: &[Arc<str>]) -> Result<Option<Workbook>, XlsxError> {
    let (mut workbook, mut size) = (Workbook::default(), 0);
    for (sheet_index, name) in (0..).zip(sheet_names) {
        let (mut reader, mut shared_formulas) = (source.worksheet_cells_reader(name)?, HashMap::new());
        while let Some(cell) = reader.next_cell_with_formula_metadata()? {
            let value = match &cell.value {
                DataRef::Empty if cell.formula.is_none() => continue,
                DataRef::Int(number) => Value::Number(*number as f64),
                DataRef::Float(number) => Value::Number(*number),
                DataRef::DateTime(time) => Value::Number(time.as_f64()),
                DataRef::String(text) => Value::Text(text.clone()),
                DataRef::SharedString(text) => Value::Text((*text).into()),
                DataRef::Bool(is_true) => Value::Boolean(*is_true),
                _ => Value::Unknown,
            };
            let formula = match cell.formula {
                Some(XlsxFormulaMetadata::Normal { formula }) => Some(formula),
                Some(XlsxFormulaMetadata::Shared { shared_index, formula, .. }) => {
                    shared_formulas.insert(shared_index, (formula.clone(), cell.pos));
                    Some(formula)
                }
                Some(XlsxFormulaMetadata::SharedDerived { shared_index }) => (shared_formulas.get(&shared_index))
                    .map(|(formula, origin)| shift_formula(formula, *origin, cell.pos))
                    .transpose()?,
                _ => None,
            };
            let text_size = if let Value::Text(text) = &value { text.len() } else { 0 };
            size += BYTES_PER_CELL + text_size + formula.as_ref().map_or(0, String::len);
            if size > MAX_STORED_BYTES {
                return Ok(None);
            }
            let position = (sheet_index, cell.pos.1, cell.pos.0);
            workbook.cells.insert(position, value);
            workbook.formulas.extend(formula.map(|formula| (position, formula)));
        }
    }
    Ok(Some(workbook))
}

/// Returns the text of `calculated` if it is known to differ from `stored`, and a number by more than `tolerance`.
fn find_difference(stored: &Value, calculated: &Value, tolerance: f64) -> Option<String> {
    match (stored, calculated) {
        (Value::Number(stored), Value::Number(_) | Value::Empty) => {
            let number = calculated.to_number()?;
            ((number - stored).abs() > tolerance.max(MAX_RELATIVE_ERROR * stored.abs().max(100.0)))
                .then(|| number.to_string())
        }
        (Value::Text(stored), Value::Text(_) | Value::Empty) => {
            calculated.to_text().filter(|text| text.trim() != stored.trim())
        }
        (Value::Number(_), Value::Text(text)) => Some(text.clone()),
        // Some writers store every result as text.
        (Value::Text(stored), Value::Number(number)) if stored.parse::<f64>().is_err() => Some(number.to_string()),
        (Value::Boolean(stored), Value::Boolean(is_true)) if stored != is_true => Some(is_true.to_string()),
        (Value::Number(_) | Value::Text(_), Value::NotFound) => Some("#N/A".into()),
        _ => None,
    }
}

/// Compares each formula's stored result with what the stored values of its inputs give. If all agree, a new
/// calculation changes nothing, so no order of evaluation is needed.
pub(super) fn find_outdated_formulas(
    source: &mut Xlsx<Cursor<&[u8]>>,
    sheet_names: &[Arc<str>],
    tolerance: f64,
) -> Vec<Annotation> {
    let Ok(Some(Workbook { cells, formulas })) = read_cells(source, sheet_names) else { return Vec::new() };
    let mut evaluator = Evaluator::new(&cells, sheet_names, MAX_READ_CELLS);
    let mut annotations = Vec::new();
    for (position @ (sheet_index, column_index, row_index), formula) in &formulas {
        let calculated = evaluator.evaluate_formula(*sheet_index, formula);
        let Some(result) = calculated.and_then(|value| find_difference(&cells[position], &value, tolerance)) else {
            continue;
        };
        let sheet_name = (sheet_names.len() > 1).then(|| sheet_names[*sheet_index as usize].clone());
        let report = ReportedRow {
            location: RowLocation { sheet_name, row_number: row_index.saturating_add(1) },
            text: truncate_text("=".chars().chain(formula.chars())),
            cause: format!(
                "the stored result in column {} is outdated, and the formula now gives {:?}; recalculate all formulas \
                 in a spreadsheet, and save the file",
                format_column_letters(*column_index),
                truncate_text(result.chars())
            ),
        };
        annotations.push(Annotation { kind: AnnotationKind::OutdatedFormula, report });
        if annotations.len() == MAX_REPORTED_FORMULAS {
            break;
        }
    }
    annotations
}
