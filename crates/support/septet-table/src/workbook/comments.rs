//! Reads the comments that a workbook attaches to cells.

use std::{collections::HashSet, sync::Arc};

use quick_xml::{escape::resolve_predefined_entity, events::Event};

use super::xml::{Archive, find_part, get_attribute, parse_reference, scan_elements, scan_part};
use crate::{
    ReportedRow, RowLocation, TableError,
    table::{format_column_letters, truncate_text},
};

/// One comment makes a file ambiguous, so the later ones would only lengthen the report.
const MAX_COMMENT_COUNT: usize = 100;

/// Returns the path of the part that the relationship `target` of a part in `directory` names.
fn resolve_target(directory: &str, target: &str) -> String {
    let mut segments = Vec::new();
    for segment in directory.split('/').filter(|_| !target.starts_with('/')).chain(target.split('/')) {
        match segment {
            "" | "." => {}
            ".." => drop(segments.pop()),
            _ => segments.push(segment),
        }
    }
    segments.join("/")
}

#[derive(Default)]
pub(super) struct CommentReader {
    pub comments: Vec<ReportedRow>,
    /// A part is scanned once, however many sheets refer to it.
    scanned_indexes: HashSet<Option<usize>>,
}

impl CommentReader {
    /// Adds the comments of the sheet at `sheet_path`. A threaded comment is stored as a plain one too.
    pub fn read_sheet(
        &mut self,
        archive: &mut Archive<'_>,
        sheet_path: &str,
        sheet_name: Option<Arc<str>>,
    ) -> Result<(), TableError> {
        let (directory, file_name) = sheet_path.split_at(sheet_path.rfind('/').map_or(0, |index| index + 1));
        let relationships_path = format!("{directory}_rels/{file_name}.rels");
        let index = find_part(archive, &relationships_path);
        if index.is_none() || !self.scanned_indexes.insert(index) {
            return Ok(());
        }
        let mut target = None;
        scan_elements(archive, &relationships_path, |_, element| {
            if get_attribute(element, "Type").is_some_and(|kind| kind.ends_with("/relationships/comments")) {
                target = get_attribute(element, "Target");
            }
        })?;
        let path = target.map(|target| resolve_target(directory, &target));
        let Some(path) = path.filter(|path| self.scanned_indexes.insert(find_part(archive, path))) else {
            return Ok(());
        };
        let (mut position, mut text, mut is_in_text) = ((0, 0), String::new(), false);
        scan_part(archive, &path, |event| match event {
            Event::Start(element) if element.local_name().as_ref() == "comment" => {
                position = get_attribute(element, "ref").and_then(|text| parse_reference(&text)).unwrap_or_default();
                text.clear();
            }
            Event::Start(element) => is_in_text = element.local_name().as_ref() == "t",
            Event::Text(content) if is_in_text => text.push_str(content),
            Event::GeneralRef(name) if is_in_text => text.push_str(resolve_predefined_entity(name).unwrap_or(" ")),
            Event::End(element) => {
                is_in_text = false;
                if element.local_name().as_ref() == "comment" && self.comments.len() < MAX_COMMENT_COUNT {
                    let (row_number, letters) = (position.0 + 1, format_column_letters(position.1));
                    self.comments.push(ReportedRow {
                        location: RowLocation { sheet_name: sheet_name.clone(), row_number },
                        text: truncate_text(text.trim().chars()),
                        cause: format!(
                            "the comment of cell {letters}{row_number} is ignored, although it can limit or cancel a row"
                        ),
                    });
                }
            }
            _ => {}
        })
    }
}
