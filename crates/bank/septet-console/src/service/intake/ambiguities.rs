//! Orders and describes the ambiguities of a list, so that a long column hides no rare remark.

use std::collections::HashMap;

use septet_table::ReportedRow;

use super::targets::convert_report;
use crate::{
    model::RowReport,
    service::{
        is_control_character,
        orders::{MAX_AMBIGUITY_BYTES, MAX_DESCRIBED_AMBIGUITIES},
    },
};

/// Sorts `rows` by position. If they are too many to read, those with the rarest words come first.
pub(super) fn convert_ambiguities(mut rows: Vec<ReportedRow>) -> Vec<RowReport> {
    rows.sort_by(|first, second| first.location.cmp(&second.location));
    if rows.len() > MAX_DESCRIBED_AMBIGUITIES {
        let derive_key = |row: &ReportedRow| -> String {
            row.text.chars().chain(row.cause.chars()).filter(|character| character.is_alphabetic()).collect()
        };
        let mut counts = HashMap::<_, usize>::new();
        rows.iter().for_each(|row| *counts.entry(derive_key(row)).or_default() += 1);
        rows.sort_by_cached_key(|row| counts[&derive_key(row)]);
    }
    rows.into_iter().map(convert_report).collect()
}

/// Returns the lines that reviewers read. If a proposal has too few lines, rows with the same cause share one.
pub(super) fn describe_ambiguities(ambiguities: &[RowReport]) -> Vec<String> {
    let can_share_line = ambiguities.len() > MAX_DESCRIBED_AMBIGUITIES;
    let (mut lines, mut rows) = (Vec::new(), ambiguities.iter().peekable());
    while let Some(first) = rows.next_if(|_| lines.len() < MAX_DESCRIBED_AMBIGUITIES) {
        let quote_row = |row: &RowReport| format!("{}, \"{}\"", row.location, row.text);
        let mut quotes = quote_row(first);
        while let Some(row) = rows.next_if(|row| {
            let size = quotes.len() + quote_row(row).len() + first.cause.len() + "; : ".len();
            can_share_line && row.cause == first.cause && size <= MAX_AMBIGUITY_BYTES
        }) {
            quotes += &format!("; {}", quote_row(row));
        }
        let line = format!("{quotes}: {}", first.cause).replace(is_control_character, " ");
        lines.push(line[..line.floor_char_boundary(MAX_AMBIGUITY_BYTES)].to_owned());
    }
    lines.extend((rows.len() > 0).then(|| format!("further ambiguous rows: {}", rows.len())));
    lines
}

#[cfg(test)]
mod tests {
    use septet_crypto::AccountId;
    use septet_ledger::OrderKind;

    use super::*;
    use crate::{model::OrderRequest, service::intake::targets::TargetList};

    fn describe_remarks(remarks: impl Iterator<Item = String>) -> Vec<String> {
        let rows = (1_u64..).zip(remarks).map(|(number, remark)| format!("{};{remark}", AccountId(number.into())));
        let request =
            OrderRequest::new_sample(OrderKind::Freeze, "1", ["Account;Remark".into()].into_iter().chain(rows));
        describe_ambiguities(&convert_ambiguities(TargetList::read(&request).unwrap().ambiguities))
    }

    #[test]
    fn describes_every_remark_of_a_column() {
        let text = describe_remarks((0..500).map(|index| format!("see page {index}"))).concat();
        assert!((0..500).all(|index| text.contains(&format!("row {}, \"see page {index}\"", index + 2))), "{text}");
    }

    #[test]
    fn describes_a_rare_remark_before_a_long_column() {
        let lines = describe_remarks((0..20_000).map(|index| format!("up to {index}")).chain(["do not freeze".into()]));
        assert!(lines[0].starts_with("row 20002, \"do not freeze\""), "{}", lines[0]);
        assert!(lines[MAX_DESCRIBED_AMBIGUITIES].starts_with("further ambiguous rows"));
    }
}
