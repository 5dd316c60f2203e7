//! Displays a cell's value in its number format.

use std::{borrow::Cow, collections::HashMap};

use calamine::{Data, DataRef, Style};
use ssfmt::{DateSystem, FormatOptions, NumberFormat, ast::FormatPart};

use crate::Exclusion;

/// The longest format code that a spreadsheet accepts.
const MAX_FORMAT_BYTES: usize = 255;
/// The magnitude from which a number has digits that a spreadsheet does not keep.
const MAX_FORMATTED_NUMBER: f64 = 1e15;

enum Format {
    General,
    Parsed(NumberFormat),
    Unknown,
}

impl Format {
    fn parse(style: &Style) -> Self {
        let Some(format) = &style.number_format else { return Self::General };
        let code = match format.format_id {
            // These dates follow the reader's locale.
            Some(14 | 27..=36 | 50..=58) => "yyyy-mm-dd",
            Some(22) => "yyyy-mm-dd hh:mm",
            // These are currencies and other formats of a locale, which the library takes for `General`.
            Some(5..=8 | 42 | 44 | 59..=81) if format.format_code == "General" => return Self::Unknown,
            _ => &format.format_code,
        };
        if code.is_empty() || code == "@" || code.eq_ignore_ascii_case("general") {
            return Self::General;
        }
        // The library drops, or panics on, the text around `General`.
        let mut code = code.to_owned();
        if let Some((index, _)) =
            code.match_indices(';').nth(2).filter(|&(index, _)| code[index..].eq_ignore_ascii_case(";general"))
        {
            code.replace_range(index.., ";@");
        }
        while let Some(index) = code.to_ascii_lowercase().find("general").filter(|_| code.len() <= MAX_FORMAT_BYTES) {
            code.replace_range(index..index + "general".len(), "0.##########");
        }
        let format = (code.len() <= MAX_FORMAT_BYTES).then(|| NumberFormat::parse(&code).ok());
        // The library displays a number for which a condition selects an empty section.
        let has_empty_section = code
            .split(';')
            .any(|section| section.is_empty() || section.ends_with(']') && !section.contains(['0', '#']));
        let is_supported = |format: &NumberFormat| {
            !has_empty_section || format.sections().iter().all(|section| section.condition.is_none())
        };
        format.flatten().filter(is_supported).map_or(Self::Unknown, Self::Parsed)
    }
}

/// Returns what `format` displays for `text`, if it has a section for text. The library uses only a fourth section.
fn apply_text_section(format: &NumberFormat, text: &str) -> Option<String> {
    let sections = format.sections();
    let last_section = sections.last().filter(|section| section.parts.contains(&FormatPart::TextPlaceholder));
    let parts = sections.get(3).or(last_section)?.parts.iter().map(|part| match part {
        FormatPart::TextPlaceholder => text,
        FormatPart::Literal(literal) | FormatPart::EscapedLiteral(literal) => literal,
        FormatPart::Locale(locale) => locale.currency.as_deref().unwrap_or_default(),
        FormatPart::Skip(_) | FormatPart::Fill(_) => "",
        _ => " in an unsupported format ",
    });
    Some(parts.collect())
}

/// The number formats of a workbook, by style index.
pub(super) struct CellStyles {
    formats: HashMap<usize, Format>,
    options: FormatOptions,
}

impl CellStyles {
    pub fn new(has_1904_epoch: bool) -> Self {
        let date_system = if has_1904_epoch { DateSystem::Date1904 } else { DateSystem::Date1900 };
        Self { formats: HashMap::new(), options: FormatOptions { date_system, ..FormatOptions::default() } }
    }

    /// Returns the text of a cell, its value if it is numeric, and the exclusion that its style causes.
    pub fn format_cell<'a>(
        &mut self,
        value: &'a DataRef<'_>,
        style_index: usize,
        styles: &[Style],
    ) -> (Cow<'a, str>, Option<f64>, Option<Exclusion>) {
        let style = styles.get(style_index);
        let format = style
            .map_or(&Format::General, |style| self.formats.entry(style_index).or_insert_with(|| Format::parse(style)));
        let number = match value {
            DataRef::Int(number) => Some(*number as f64),
            DataRef::Float(number) => Some(*number),
            DataRef::DateTime(time) => Some(time.as_f64()),
            _ => None,
        };
        // A spreadsheet keeps 15 significant digits, so that 0.1 + 0.2 is 0.3.
        let number = number.map(|number| format!("{number:.14e}").parse().unwrap_or(number));
        let mut text: Cow<'a, str> = match (value, number) {
            (_, Some(number)) => number.to_string().into(),
            (DataRef::String(text), _) => text.into(),
            (DataRef::SharedString(text), _) => (*text).into(),
            _ => Data::from(value.clone()).to_string().into(),
        };
        let mut is_hidden = false;
        match (format, number) {
            (Format::General, _) | (Format::Unknown, None) => {}
            (Format::Parsed(_), None) if text.is_empty() => {}
            (Format::Parsed(format), None) => match apply_text_section(format, &text) {
                Some(displayed_text) if displayed_text.trim().is_empty() => is_hidden = true,
                Some(displayed_text) => text = displayed_text.into(),
                None => {}
            },
            (Format::Parsed(format), Some(number)) if number.abs() < MAX_FORMATTED_NUMBER => {
                let displayed_text = format.format(number, &self.options);
                // For an empty section, as in `;;;`, the library displays the number and a spreadsheet displays nothing.
                let is_empty_section =
                    number > 0.0 && format.sections().first().is_some_and(|section| section.parts.is_empty());
                is_hidden = is_empty_section || displayed_text.trim().is_empty();
                if !is_hidden {
                    text = displayed_text.into();
                }
            }
            _ => text = format!("{text} in an unsupported format").into(),
        }
        let has_strikethrough =
            style.and_then(|style| style.font.as_ref()).is_some_and(|font| font.has_strikethrough());
        (
            text,
            number,
            is_hidden.then_some(Exclusion::HiddenCell).or(has_strikethrough.then_some(Exclusion::Strikethrough)),
        )
    }
}
