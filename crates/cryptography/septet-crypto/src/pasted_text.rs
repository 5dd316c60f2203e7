//! Reads addresses, requests and other codes in the form in which mail and chat programs deliver them.

use icu_properties::{CodePointSetData, props::DefaultIgnorableCodePoint};

use crate::DecodeError;

/// The brackets, quotation marks and markup that can enclose a whole value.
const ENCLOSING_PAIRS: [(char, char); 16] = [
    ('<', '>'),
    ('(', ')'),
    ('[', ']'),
    ('"', '"'),
    ('\'', '\''),
    ('`', '`'),
    ('*', '*'),
    ('_', '_'),
    ('“', '”'),
    ('„', '“'),
    ('”', '”'),
    ('‘', '’'),
    ('«', '»'),
    ('»', '«'),
    ('（', '）'),
    ('「', '」'),
];
const SENTENCE_PUNCTUATION: [char; 5] = ['.', ',', ';', '!', '。'];
/// This invisible character displays the following ones in reverse order, so the reader has seen another value.
const RIGHT_TO_LEFT_OVERRIDE: char = '\u{202e}';

fn is_ignorable(character: char) -> bool {
    character.is_whitespace()
        || !character.is_ascii()
            && character != RIGHT_TO_LEFT_OVERRIDE
            && CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character)
}

fn strip_enclosure(mut text: &str) -> &str {
    loop {
        text = text.trim_end_matches(SENTENCE_PUNCTUATION);
        match ENCLOSING_PAIRS.iter().find_map(|&(start, end)| text.strip_prefix(start)?.strip_suffix(end)) {
            Some(content) => text = content,
            None => return text,
        }
    }
}

/// Calls `parse` on `text` without whitespace, invisible characters, the `>` that starts a quoted line of a mail,
/// enclosing brackets or quotation marks, and final punctuation.
///
/// If `parse` fails, the error also names the first character that is neither ASCII alphanumeric nor in `punctuation`.
pub fn parse_pasted_text<T>(
    text: &str,
    punctuation: &str,
    parse: impl FnOnce(&str) -> Result<T, DecodeError>,
) -> Result<T, DecodeError> {
    let lines = text.split(['\n', '\r']);
    let lines = lines.map(|line| line.trim_start_matches(|character| character == '>' || is_ignorable(character)));
    let mut visible_text = String::with_capacity(text.len());
    visible_text.extend(lines.flat_map(str::chars).filter(|&character| !is_ignorable(character)));
    let content = strip_enclosure(&visible_text);
    parse(content).map_err(|error| {
        let is_unexpected = |&character: &char| !character.is_ascii_alphanumeric() && !punctuation.contains(character);
        let Some(character) = content.chars().find(is_unexpected) else { return error };
        let suffix = format!("; found the character {character:?} (U+{:04X})", u32::from(character));
        // `parse` can call this function for a part of the value.
        DecodeError::new(format!("{}{suffix}", error.to_string().trim_end_matches(&suffix)))
    })
}

#[cfg(test)]
mod tests {
    use crate::{AccountId, Address};

    fn create_address() -> Address {
        Address { account_id: AccountId(7.into()), encryption_key: [9; 32] }
    }

    /// Parses `template` with the two halves of an address in place of `A` and `B`.
    fn parse_template(template: &str) -> Result<Address, String> {
        let text = create_address().to_string();
        template
            .replace('A', &text[..50])
            .replace('B', &text[50..])
            .parse::<Address>()
            .map_err(|error| error.to_string())
    }

    #[test]
    fn accepts_an_address_as_mail_and_chat_programs_deliver_it() {
        for template in [
            "\u{feff}A\u{200b}B\u{200e}",
            "\u{2068}A\u{ad}\u{2060}B\u{2069}",
            "> A\r\n> B",
            ">> <A\n>> B>.",
            "(A\u{a0}B)",
            "```\nAB\n```",
            "**AB**,",
            "„AB.“",
            "« AB »",
        ] {
            assert_eq!(parse_template(template), Ok(create_address()), "{template:?}");
        }
    }

    #[test]
    fn names_the_character_that_it_refuses() {
        for (template, expected) in [
            ("A-\nB", "'-' (U+002D)"),
            ("A…", "'…' (U+2026)"),
            ("~AB~", "'~' (U+007E)"),
            ("[ ] AB", "'[' (U+005B)"),
            ("A\u{430}B", "(U+0430)"),
            ("A\u{202e}B", "'\\u{202e}' (U+202E)"),
        ] {
            let message = parse_template(template).unwrap_err();
            assert!(message.ends_with(expected), "{message}");
        }
    }
}
