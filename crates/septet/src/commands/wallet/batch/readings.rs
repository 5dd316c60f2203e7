//! Decides whether a total can tell the wallet's reading of a payroll from every other one.

use std::collections::HashSet;

use septet_ledger::Currency;
use septet_table::{
    Field,
    amount::{MAX_AMOUNT_CELLS, parse_amount, parse_joined_amount},
};

use super::payroll::PayrollRecord;

/// Bounds the search for errors that cancel out. Beyond it, they are taken to exist.
const MAX_SEARCH_STEPS: usize = 1 << 22;

/// Returns the amounts that `row` has if a delimiter beside or before its amount belongs to a value.
///
/// A divided amount can start in `first_index`.
/// `max_shift_count` is the number of later numeric cells of which each can be the displaced amount.
pub(super) fn list_other_amounts(
    row: &PayrollRecord<'_>,
    [first_index, amount_index]: [u32; 2],
    max_shift_count: usize,
    currency: &Currency,
) -> Vec<i128> {
    let later_cells = row.iter_cells().filter(|&(index, _)| index > amount_index);
    let later_amounts = later_cells.filter_map(|(_, text)| parse_amount(Field { text, number: None }, currency).ok());
    let mut amounts = Vec::from_iter(later_amounts.take(max_shift_count));
    for start in first_index..=amount_index {
        let ends = (start + 1..start + MAX_AMOUNT_CELLS).take_while(|end| row.precedes_unquoted_comma(end - 1));
        for end in ends.filter(|&end| end >= amount_index) {
            let texts = Vec::from_iter((start..=end).map(|index| row.get_cell(index)));
            amounts.extend(parse_joined_amount(&texts, currency).flatten());
        }
    }
    amounts.into_iter().map(|amount| amount.0.into()).collect()
}

/// Returns whether some rows can be misread with no effect on the total. Each row has the differences between its
/// other amounts and the one that the wallet reads.
pub(super) fn can_errors_cancel(mut rows: Vec<Vec<i128>>) -> bool {
    let get_bounds =
        |differences: &[i128]| differences.iter().fold((0, 0), |(min, max), &value| (value.min(min), value.max(max)));
    let sum_bounds = |rows: &[Vec<i128>]| {
        rows.iter().map(|row| get_bounds(row)).fold((0, 0), |sum, row| (sum.0 + row.0, sum.1 + row.1))
    };
    // An error that all others together cannot cancel is left out. The second pass drops those that only it could cancel.
    for _ in 0..2 {
        let (min_sum, max_sum) = sum_bounds(&rows);
        let can_cancel = |difference: &i128| *difference != 0 && (min_sum..=max_sum).contains(&-difference);
        rows.iter_mut().for_each(|differences| differences.retain(can_cancel));
    }
    let (mut min_rest, mut max_rest) = sum_bounds(&rows);
    // The sums of one or more errors in the rows so far, which the remaining rows can still cancel.
    let (mut sums, mut step_count) = (HashSet::<i128>::new(), 0);
    for differences in &rows {
        let (min, max) = get_bounds(differences);
        (min_rest, max_rest) = (min_rest - min, max_rest - max);
        step_count += sums.len() * (differences.len() + 1);
        if step_count > MAX_SEARCH_STEPS {
            return true;
        }
        let bases = sums.iter().copied().chain([0]);
        let new_sums = Vec::from_iter(bases.flat_map(|sum| differences.iter().map(move |difference| sum + difference)));
        if new_sums.contains(&0) {
            return true;
        }
        sums.extend(new_sums);
        sums.retain(|sum| (min_rest..=max_rest).contains(&-sum));
    }
    false
}
