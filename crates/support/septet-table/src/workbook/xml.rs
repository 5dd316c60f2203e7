//! Scans the XML parts of a workbook's archive.

use std::io::{BufReader, Cursor};

use quick_xml::{
    Reader, XmlVersion,
    events::{BytesStart, Event},
};

use super::to_error;
use crate::TableError;

pub(super) type Archive<'a> = zip::ZipArchive<Cursor<&'a [u8]>>;

/// The number of columns of a worksheet, from A to XFD.
pub(super) const COLUMN_COUNT: usize = 1 << 14;

pub(super) fn find_part(archive: &Archive<'_>, path: &str) -> Option<usize> {
    // Part names are case-insensitive, and some writers separate them with backslashes.
    let is_match = |name: &str| name.replace('\\', "/").eq_ignore_ascii_case(path);
    (0..archive.len())
        .find(|&index| archive.name_for_index(index).is_some_and(|name| name.is_ok_and(|name| is_match(&name))))
}

/// Passes each XML event of the archive's entry `path` to `visit_event`.
pub(super) fn scan_part(
    archive: &mut Archive<'_>,
    path: &str,
    mut visit_event: impl FnMut(&Event<'_>),
) -> Result<(), TableError> {
    let index = find_part(archive, path).ok_or_else(|| to_error(format_args!("{path} is missing")))?;
    let mut reader = Reader::from_reader(BufReader::new(archive.by_index(index).map_err(to_error)?));
    reader.config_mut().expand_empty_elements = true;
    let mut buffer = Vec::new();
    loop {
        match reader.read_event_into(&mut buffer).map_err(to_error)? {
            Event::Eof => return Ok(()),
            event => visit_event(&event),
        }
        buffer.clear();
    }
}

pub(super) fn scan_elements(
    archive: &mut Archive<'_>,
    path: &str,
    mut visit_element: impl FnMut(&str, &BytesStart<'_>),
) -> Result<(), TableError> {
    scan_part(archive, path, |event| {
        if let Event::Start(element) = event {
            visit_element(element.local_name().as_ref(), element);
        }
    })
}

pub(super) fn get_attribute(element: &BytesStart<'_>, name: &str) -> Option<String> {
    let mut attributes = element.attributes();
    let attribute = attributes.with_checks(false).flatten().find(|entry| entry.key.local_name().as_ref() == name)?;
    Some(attribute.normalized_value(XmlVersion::Implicit1_0).ok()?.into_owned())
}

pub(super) fn parse_attribute<T: std::str::FromStr>(element: &BytesStart<'_>, name: &str) -> Option<T> {
    get_attribute(element, name)?.parse().ok()
}

pub(super) fn has_flag(element: &BytesStart<'_>, name: &str) -> bool {
    get_attribute(element, name).is_some_and(|value| value == "1" || value == "true")
}

/// Parses a reference such as `B7` into its row and column index.
pub(super) fn parse_reference(reference: &str) -> Option<(u32, u32)> {
    let (letters, digits) = reference.split_at(reference.bytes().take_while(u8::is_ascii_alphabetic).count());
    let add_letter = |number: u32, letter: u8| number.checked_mul(26)?.checked_add((letter & 0x1f).into());
    Some((digits.parse::<u32>().ok()?.checked_sub(1)?, letters.bytes().try_fold(0, add_letter)?.checked_sub(1)?))
}
