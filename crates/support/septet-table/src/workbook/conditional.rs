//! Finds the cells whose meaning a conditional format can change.
//!
//! A file stores no result of a rule's formula, so it does not say what such a cell displays. Colors change no meaning.

use std::collections::BTreeMap;

use quick_xml::events::{BytesStart, Event};

use super::{
    rich_text::is_strikethrough,
    xml::{Archive, COLUMN_COUNT, find_part, get_attribute, parse_attribute, parse_reference, scan_elements},
};
use crate::{Exclusion, TableError, table::check_limit};

const MAX_RANGE_COUNT: usize = 1 << 14;

/// Returns the effect of `element`, which is a part of a differential format.
fn find_effect(element: &BytesStart<'_>) -> Option<Exclusion> {
    if is_strikethrough(element) {
        return Some(Exclusion::ConditionalStrikethrough);
    }
    let code = (element.local_name().as_ref() == "numFmt").then(|| get_attribute(element, "formatCode"))?;
    (!code.is_some_and(|code| code.eq_ignore_ascii_case("general"))).then_some(Exclusion::ConditionalNumberFormat)
}

/// Returns the effect of each differential format in the style sheet at `path`, which is optional.
pub(super) fn read_differential_formats(
    archive: &mut Archive<'_>,
    path: &str,
) -> Result<Vec<Option<Exclusion>>, TableError> {
    let mut effects: Vec<Option<Exclusion>> = Vec::new();
    if find_part(archive, path).is_some() {
        // The fonts and number formats of cells precede the first `dxf`.
        scan_elements(archive, path, |name, element| {
            effects.extend((name == "dxf").then_some(None));
            if let Some(effect) = effects.last_mut() {
                *effect = effect.or(find_effect(element));
            }
        })?;
    }
    Ok(effects)
}

/// The row and column indexes of the corners of a rule's range.
struct RuleRange {
    first: (u32, u32),
    last: (u32, u32),
    effect: Exclusion,
}

impl RuleRange {
    /// Parses `B7`, `B7:C9`, `B:C` or `7:9`. Anything else covers the sheet.
    fn parse(reference: &str, effect: Exclusion) -> Self {
        let reference = reference.replace('$', "");
        let (first, last) = reference.split_once(':').unwrap_or((&reference, &reference));
        let parse_corner = |text: &str, letters: &str, number: u32| {
            let references = [text.into(), format!("{text}{number}"), format!("{letters}{text}")];
            references.iter().find_map(|reference| parse_reference(reference))
        };
        let corners = parse_corner(first, "A", 1).zip(parse_corner(last, "XFD", u32::MAX));
        let (start, end) = corners.unwrap_or(((0, 0), (u32::MAX, u32::MAX)));
        Self { first: (start.0.min(end.0), start.1.min(end.1)), last: (start.0.max(end.0), start.1.max(end.1)), effect }
    }
}

/// Reads a worksheet's rules. Those in its extension list contain their format, and end with their ranges.
pub(super) struct RuleScanner<'a> {
    differential_formats: &'a [Option<Exclusion>],
    references: String,
    is_in_references: bool,
    effect: Option<Exclusion>,
    ranges: Vec<RuleRange>,
}

impl<'a> RuleScanner<'a> {
    pub fn new(differential_formats: &'a [Option<Exclusion>]) -> Self {
        Self {
            differential_formats,
            references: String::new(),
            is_in_references: false,
            effect: None,
            ranges: Vec::new(),
        }
    }

    fn add_effect(&mut self, effect: Option<Exclusion>) {
        self.effect = self.effect.into_iter().chain(effect).min();
    }

    pub fn visit_event(&mut self, event: &Event<'_>) {
        match event {
            Event::Start(element) => match element.local_name().as_ref() {
                "conditionalFormatting" => {
                    (self.references, self.effect) = (get_attribute(element, "sqref").unwrap_or_default(), None);
                }
                "cfRule" => {
                    let index = parse_attribute::<usize>(element, "dxfId");
                    self.add_effect(index.and_then(|index| *self.differential_formats.get(index)?));
                }
                "sqref" => self.is_in_references = true,
                _ => self.add_effect(find_effect(element)),
            },
            Event::Text(text) if self.is_in_references => self.references.push_str(text),
            Event::End(element) => {
                self.is_in_references = false;
                if element.local_name().as_ref() == "conditionalFormatting"
                    && let Some(effect) = self.effect
                {
                    let references = self.references.split_whitespace().take(MAX_RANGE_COUNT + 1 - self.ranges.len());
                    self.ranges.extend(references.map(|reference| RuleRange::parse(reference, effect)));
                }
            }
            _ => {}
        }
    }

    pub fn into_ranges(mut self) -> Result<ConditionalRanges, TableError> {
        check_limit(self.ranges.len(), MAX_RANGE_COUNT, "ranges with a conditional strikethrough or number format")?;
        self.ranges.sort_by_key(|range| std::cmp::Reverse(range.first));
        Ok(ConditionalRanges { later_ranges: self.ranges, last_rows: BTreeMap::new() })
    }
}

/// The ranges of a worksheet's rules that have an effect.
#[derive(Default)]
pub(super) struct ConditionalRanges {
    /// The ranges that start below the current row, the topmost last.
    later_ranges: Vec<RuleRange>,
    /// For each effect and column index, the last row index of the other ranges.
    last_rows: BTreeMap<Exclusion, Vec<Option<u32>>>,
}

impl ConditionalRanges {
    /// Returns the effect on the cell at `position`, a row and a column index. Rows must ascend between calls.
    pub fn find_exclusion(&mut self, position: (u32, u32)) -> Option<Exclusion> {
        while let Some(range) = self.later_ranges.pop_if(|range| range.first.0 <= position.0) {
            let last_rows = self.last_rows.entry(range.effect).or_insert_with(|| vec![None; COLUMN_COUNT]);
            for last_row in last_rows.iter_mut().take(range.last.1 as usize + 1).skip(range.first.1 as usize) {
                *last_row = Some(range.last.0).max(*last_row);
            }
        }
        let is_covered = |last_rows: &[Option<u32>]| last_rows.get(position.1 as usize) >= Some(&Some(position.0));
        self.last_rows.iter().find(|(_, last_rows)| is_covered(last_rows)).map(|(&effect, _)| effect)
    }
}
