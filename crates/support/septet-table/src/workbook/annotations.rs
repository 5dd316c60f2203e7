//! Reads the comments and the drawings of a workbook's sheets.

use std::{collections::HashSet, sync::Arc};

use quick_xml::{escape::resolve_predefined_entity, events::Event};

use super::xml::{Archive, find_part, get_attribute, parse_attribute, parse_reference, scan_elements, scan_part};
use crate::{
    Annotation, AnnotationKind, ReportedRow, RowLocation, TableError,
    table::{format_column_letters, truncate_remark},
};

/// The most comments, and the most drawings, that are reported. This bounds the memory.
const MAX_ANNOTATION_COUNT: usize = 30_000;
/// The default height of a row, 15 points, in the unit of drawings.
const ROW_HEIGHT_EMU: u64 = 190_500;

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

/// Collects the text of the `t` elements of a comment or a drawing.
#[derive(Default)]
struct TextScanner {
    text: String,
    is_in_text: bool,
}

impl TextScanner {
    fn visit_event(&mut self, event: &Event<'_>) {
        match event {
            Event::Start(element) => self.is_in_text = element.local_name().as_ref() == "t",
            Event::Text(content) if self.is_in_text => self.text.push_str(content),
            Event::GeneralRef(name) if self.is_in_text => {
                self.text.push_str(resolve_predefined_entity(name).unwrap_or(" "))
            }
            Event::End(element) => {
                self.is_in_text = false;
                self.text.extend((element.local_name().as_ref() == "p").then_some(' '));
            }
            _ => {}
        }
    }

    fn take_text(&mut self) -> String {
        truncate_remark(std::mem::take(&mut self.text).trim())
    }
}

#[derive(Default)]
pub(super) struct AnnotationReader {
    pub annotations: Vec<Annotation>,
    /// A part is scanned once, however many sheets refer to it.
    scanned_indexes: HashSet<Option<usize>>,
    sheet_name: Option<Arc<str>>,
    /// The number of comments and that of drawings.
    counts: [usize; 2],
}

impl AnnotationReader {
    /// Adds the annotations of the sheet at `sheet_path`. A threaded comment is stored as a plain one too.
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
        self.sheet_name = sheet_name;
        let (mut comments_path, mut drawing_path) = (None, None);
        scan_elements(archive, &relationships_path, |_, element| {
            let path = get_attribute(element, "Target").map(|target| resolve_target(directory, &target));
            match get_attribute(element, "Type").unwrap_or_default().rsplit_once("/relationships/") {
                Some((_, "comments")) => comments_path = path,
                Some((_, "drawing")) => drawing_path = path,
                _ => {}
            }
        })?;
        if let Some(path) = comments_path.filter(|path| self.scanned_indexes.insert(find_part(archive, path))) {
            self.read_comments(archive, &path)?;
        }
        // A damaged drawing is an annotation and no error, because the cells stay readable.
        if let Some(path) = drawing_path.filter(|path| self.scanned_indexes.insert(find_part(archive, path)))
            && let Err(error) = self.read_drawing(archive, &path)
        {
            self.push_annotation(
                AnnotationKind::TextBox,
                1,
                String::new(),
                format!("a drawing is unreadable: {error}"),
            );
        }
        Ok(())
    }

    fn push_annotation(&mut self, kind: AnnotationKind, row_number: u32, text: String, cause: String) {
        let count = &mut self.counts[usize::from(kind != AnnotationKind::Comment)];
        *count += 1;
        if *count <= MAX_ANNOTATION_COUNT {
            let location = RowLocation { sheet_name: self.sheet_name.clone(), row_number };
            self.annotations.push(Annotation { kind, report: ReportedRow { location, text, cause } });
        }
    }

    fn read_comments(&mut self, archive: &mut Archive<'_>, path: &str) -> Result<(), TableError> {
        let (mut position, mut scanner) = ((0, 0), TextScanner::default());
        scan_part(archive, path, |event| {
            scanner.visit_event(event);
            match event {
                Event::Start(element) if element.local_name().as_ref() == "comment" => {
                    position =
                        get_attribute(element, "ref").and_then(|text| parse_reference(&text)).unwrap_or_default();
                }
                Event::End(element) if element.local_name().as_ref() == "comment" => {
                    let (row_number, letters) = (position.0 + 1, format_column_letters(position.1));
                    let cause = format!(
                        "the comment of cell {letters}{row_number} is ignored, although it can limit or cancel a row"
                    );
                    self.push_annotation(AnnotationKind::Comment, row_number, scanner.take_text(), cause);
                }
                _ => {}
            }
        })
    }

    /// Each anchor of a drawing has one object. It has the row index of one corner or of two, or else only a position.
    fn read_drawing(&mut self, archive: &mut Archive<'_>, path: &str) -> Result<(), TableError> {
        let (mut row_indexes, mut is_in_row, mut scanner) = (Vec::new(), false, TextScanner::default());
        let mut height_in_rows = None;
        scan_part(archive, path, |event| {
            scanner.visit_event(event);
            match event {
                Event::Start(element) => {
                    is_in_row = element.local_name().as_ref() == "row";
                    let convert_length =
                        |name| parse_attribute(element, name).map(|length: u64| (length / ROW_HEIGHT_EMU) as u32);
                    match element.local_name().as_ref() {
                        "pos" if row_indexes.is_empty() => row_indexes.extend(convert_length("y")),
                        "ext" => height_in_rows = height_in_rows.or(convert_length("cy")),
                        _ => {}
                    }
                }
                Event::Text(text) if is_in_row && row_indexes.len() < 2 => {
                    row_indexes.extend(text.trim().parse::<u32>().ok())
                }
                Event::End(element) if element.local_name().as_ref().ends_with("Anchor") => {
                    let first_index = row_indexes.first().copied().unwrap_or(0);
                    let last_index =
                        row_indexes.get(1).copied().unwrap_or(first_index.saturating_add(height_in_rows.unwrap_or(0)));
                    let [row_number, last_row_number] = [first_index, last_index].map(|index| index.saturating_add(1));
                    let text = scanner.take_text();
                    let (kind, name) = match text.is_empty() {
                        true => (AnnotationKind::Graphic { last_row_number }, "an image or a shape"),
                        false => (AnnotationKind::TextBox, "a text box"),
                    };
                    let cause = format!(
                        "{name} over rows {row_number} to {last_row_number} is ignored, although it can cancel a row"
                    );
                    self.push_annotation(kind, row_number, text, cause);
                    (row_indexes, height_in_rows) = (Vec::new(), None);
                }
                Event::End(_) => is_in_row = false,
                _ => {}
            }
        })
    }
}
