//! Text as searches compare it: lower-case ASCII letters and digits, with the positions at which its words start.
//!
//! The full-text indexes store these forms, so a change needs a migration that fills them again.

use unicode_normalization::{UnicodeNormalization as _, char::is_combining_mark};

use crate::model::IdentityRecord;

/// Searches compare this many characters from the start of a word. An account id has as many.
pub(super) const MAX_TERM_LENGTH: usize = 64;

/// One spelling of a text.
#[derive(Default, PartialEq)]
pub(super) struct Spelling {
    /// The text without spaces and punctuation.
    pub letters: String,
    word_offsets: Vec<usize>,
}

/// Returns the two letters that passports print for `character`.
fn expand_letter(character: char) -> Option<&'static str> {
    match character {
        'ä' | 'Ä' => Some("ae"),
        'ö' | 'Ö' | 'ø' | 'Ø' => Some("oe"),
        'ü' | 'Ü' => Some("ue"),
        'å' | 'Å' => Some("aa"),
        _ => None,
    }
}

/// Returns the Latin letters of a kana or of a letter of India's scripts, whose marks change the sound.
fn romanize_syllable(character: char, next: Option<&char>) -> Option<String> {
    // The nine blocks from Devanagari to Malayalam have one layout.
    let get_offset = |character: &char| matches!(character, '\u{900}'..='\u{d7f}').then(|| *character as u32 % 0x80);
    let letters = deunicode::deunicode_char(character)?.to_lowercase();
    match (get_offset(&character), next.and_then(get_offset)) {
        // Before another consonant or a nasal sign, a consonant has its inherent vowel.
        (Some(0x15..=0x39), Some(0x02 | 0x15..=0x39)) => Some(letters + "a"),
        (Some(_), _) => Some(letters.replace("aa", "a").replace("ii", "i").replace("uu", "u")),
        _ => matches!(character, '\u{3041}'..='\u{30fa}').then_some(letters),
    }
}

impl Spelling {
    fn new(text: &str) -> Self {
        let mut spelling = Self { letters: String::with_capacity(text.len()), ..Self::default() };
        let mut previous = ' ';
        for character in text.nfkd().filter(|&character| !is_combining_mark(character)) {
            let transliteration = character.is_alphanumeric().then(|| deunicode::deunicode_char(character)).flatten();
            for letter in transliteration.unwrap_or(" ").chars() {
                if letter.is_ascii_alphanumeric() {
                    if !previous.is_ascii_alphanumeric() || previous.is_ascii_digit() != letter.is_ascii_digit() {
                        spelling.word_offsets.push(spelling.letters.len());
                    }
                    spelling.letters.push(letter.to_ascii_lowercase());
                }
                previous = letter;
            }
        }
        spelling
    }

    /// Returns the rest of the text from each word on. A search word matches if one of them starts with it.
    pub fn list_terms(&self) -> impl Iterator<Item = &str> {
        self.word_offsets.iter().map(|&offset| &self.letters[offset..self.letters.len().min(offset + MAX_TERM_LENGTH)])
    }
}

/// Returns the spellings of `text`: `Müller` has `muller` and `mueller`.
pub(super) fn list_spellings(text: &str) -> Vec<Spelling> {
    let mut spellings = vec![Spelling::new(text)];
    if !text.is_ascii() {
        let characters: Vec<char> = text.nfc().collect();
        let expand_character = |(index, &character): (usize, &char)| {
            let letters = expand_letter(character).map(String::from);
            letters.or_else(|| romanize_syllable(character, characters.get(index + 1))).unwrap_or(character.into())
        };
        let expanded: String = characters.iter().enumerate().map(expand_character).collect();
        spellings.push(Spelling::new(&expanded));
        spellings.dedup();
    }
    spellings
}

/// Returns a date such as `1985-03-04` as one word, so that its month and day match only in their positions.
pub(super) fn spell_date(date: &str) -> Spelling {
    Spelling { word_offsets: vec![0], ..Spelling::new(date) }
}

/// Returns the spellings of the name, the identity number and the date of birth.
pub(super) fn spell_identity(identity: &IdentityRecord) -> Vec<Spelling> {
    let mut spellings = list_spellings(&identity.name);
    spellings.extend(list_spellings(&identity.identity_number));
    spellings.push(spell_date(&identity.date_of_birth));
    spellings
}

fn join_terms(spellings: &[Spelling]) -> String {
    spellings.iter().flat_map(Spelling::list_terms).collect::<Vec<_>>().join(" ")
}

/// Returns what a full-text index stores for `text`.
pub(crate) fn format_text_terms(text: &str) -> String {
    join_terms(&list_spellings(text))
}

/// Returns what a full-text index stores for `identity`.
pub(crate) fn format_identity_terms(identity: &IdentityRecord) -> String {
    join_terms(&spell_identity(identity))
}
