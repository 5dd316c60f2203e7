//! Finds strikethrough that applies to a part of a cell's text, and so is not in the cell's style.

use std::collections::HashSet;

use quick_xml::events::{BytesStart, Event};

use super::xml::{Archive, find_part, get_attribute, scan_part};
use crate::TableError;

/// Returns whether `element` is a font's property that turns strikethrough on.
pub(super) fn is_strikethrough(element: &BytesStart<'_>) -> bool {
    element.local_name().as_ref() == "strike"
        && !matches!(get_attribute(element, "val").as_deref(), Some("0" | "false"))
}

/// Reads the runs of one string.
#[derive(Default)]
pub(super) struct RunScanner {
    is_run_struck: bool,
    pub has_struck_text: bool,
}

impl RunScanner {
    pub fn visit_event(&mut self, event: &Event<'_>) {
        match event {
            Event::Start(element) => self.is_run_struck |= is_strikethrough(element),
            Event::End(element) if element.local_name().as_ref() == "r" => self.is_run_struck = false,
            Event::Text(text) => self.has_struck_text |= self.is_run_struck && !text.trim().is_empty(),
            Event::CData(_) | Event::GeneralRef(_) => self.has_struck_text |= self.is_run_struck,
            _ => {}
        }
    }
}

/// Returns the indexes of the strings with a struck run in the shared string table at `path`, which is optional.
pub(super) fn find_struck_strings(archive: &mut Archive<'_>, path: &str) -> Result<HashSet<usize>, TableError> {
    let (mut indexes, mut string_count, mut runs) = (HashSet::new(), 0, RunScanner::default());
    if find_part(archive, path).is_some() {
        scan_part(archive, path, |event| match event {
            Event::End(element) if element.local_name().as_ref() == "si" => {
                indexes.extend(std::mem::take(&mut runs).has_struck_text.then_some(string_count));
                string_count += 1;
            }
            _ => runs.visit_event(event),
        })?;
    }
    Ok(indexes)
}
