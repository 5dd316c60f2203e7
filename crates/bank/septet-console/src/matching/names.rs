//! Compares two names of persons or companies as whole words.

use std::{collections::BTreeSet, ops::Range};

use unicode_normalization::{UnicodeNormalization as _, char::is_combining_mark};

use super::{keys::fold_case, words::list_spellings};

/// These count only at the start of a name, because some are also family names.
const TITLES: &str = "\
    dame dhr dipl dott dr frau herr herrn ing madame mag med meneer mevr mevrouw miss mlle mme monsieur mr mrs ms prof \
    rev sig signor signora sir sra";
const NAME_SUFFIXES: &str = "esq jr phd sr";
/// Many unrelated names have these words inside them. At either end, they can be a family name, such as `Le` or `Das`.
const PARTICLES: &str = "al bin bint da das de del den der di do dos du el la las le los of ten ter the van von y";
/// The words of the legal forms that follow a company's name, written out and abbreviated.
const LEGAL_FORM_WORDS: &str = "\
    ab ag aktiebolag aktiengesellschaft anonima anonyme aps azioni beschrankter besloten bv cie co company compagnie \
    corp corporation eingetragener ev gbr gesellschaft gmbh haftung inc incorporated kft kg kommanditgesellschaft lda \
    liability limitada limitata limited limitee llc llp ltd ltda mbh naamloze nv odpowiedzialnoscia ograniczona ohg oo \
    osakeyhtio oy oyj plc public responsabilidad responsabilita responsabilite sa sarl sas se sl sociedad societa \
    societe sp spa spolka srl sro ug vennootschap verein zoo";
/// The further words that can stand inside a legal form.
const LEGAL_FORM_CONNECTORS: &str = "a and de mit o per s und z";
/// The words of the legal forms that can precede a company's name.
const LEADING_LEGAL_FORM_WORDS: &str = "\
    aktsionernoe ao obshchestvo ogranichennoi ogranichennoy ooo otvetstvennostiu otvetstvennostyu sarl societe tov uab";
/// Only this many words of a name are compared for similarity, which bounds the time of a comparison.
const MAX_COMPARED_WORDS: usize = 16;
/// This many words of one name can be one word of the other, as in `Abd al Rahman` and `Abdalrahman`.
const MAX_JOINED_WORDS: usize = 3;

/// How well two names, or two records, agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum MatchLevel {
    None,
    /// Only an officer can decide.
    Possible,
    Certain,
}

fn is_listed(word: &str, list: &str) -> bool {
    list.split(' ').any(|entry| entry == word)
}

fn is_ideograph(character: char) -> bool {
    matches!(character, '\u{3400}'..='\u{9fff}' | '\u{f900}'..='\u{faff}' | '\u{20000}'..='\u{323af}')
}

/// Returns whether `character` is of a script that does not separate the parts of a name.
fn is_unspaced(character: char) -> bool {
    is_ideograph(character) || matches!(character, '\u{3041}'..='\u{30ff}' | '\u{ac00}'..='\u{d7a3}')
}

/// Returns whether `character` is an accent, or a vowel sign that Arabic and Hebrew normally omit.
fn is_optional_mark(character: char) -> bool {
    is_combining_mark(character) && character < '\u{900}'
}

/// Returns the consonants of `letters`, with one symbol for those that transliterations exchange.
fn derive_consonant_key(letters: &str) -> String {
    let letters = letters.replace("ph", "f").replace("dj", "d").replace("dzh", "j").replace('x', "ks");
    let to_symbol = |letter| match letter {
        'a' | 'e' | 'i' | 'o' | 'u' | 'y' | 'h' | 'j' | 'w' | 'v' => None,
        'c' | 'g' | 'q' => Some('k'),
        'd' => Some('t'),
        'p' => Some('b'),
        'z' => Some('s'),
        letter => Some(letter),
    };
    let mut symbols = Vec::from_iter(letters.chars().map(to_symbol));
    symbols.dedup();
    symbols.into_iter().flatten().collect()
}

#[derive(Clone)]
struct Word {
    /// The word in its own script and one letter case.
    text: String,
    /// Its spellings in ASCII. There is at least one.
    spellings: Vec<String>,
}

impl Word {
    fn new(text: &str) -> Self {
        let spellings = list_spellings(text).into_iter().chain(list_spellings(&text.replace('đ', "dj")));
        let mut spellings = Vec::from_iter(spellings.map(|spelling| spelling.letters));
        spellings.sort();
        spellings.dedup();
        Self { text: text.into(), spellings }
    }

    fn is_listed(&self, list: &str) -> bool {
        self.spellings.iter().any(|spelling| is_listed(spelling, list))
    }

    /// Returns whether `other` is this word, or this word without accents or in ASCII. `Hùng` is thus `Hung`, but not
    /// `Hưng`. Many ideographs have one transliteration, so it does not count for them.
    fn has_spelling(&self, other: &Self) -> bool {
        self.text == other.text
            || self.text.nfd().filter(|&character| !is_optional_mark(character)).eq(other.text.nfd())
            || self.spellings.contains(&other.text) && !self.text.contains(is_ideograph)
    }

    fn is_equal(&self, other: &Self) -> bool {
        self.has_spelling(other) || other.has_spelling(self)
    }

    fn is_initial(&self) -> bool {
        self.spellings[0].len() == 1
    }
}

/// Returns whether each word of `part` equals another word of `whole`.
fn contains_words(whole: &[Word], part: &[Word]) -> bool {
    let mut unused_words = Vec::from_iter(whole);
    part.iter().all(|word| {
        let index = unused_words.iter().position(|other| word.is_equal(other));
        index.map(|index| unused_words.swap_remove(index)).is_some()
    })
}

/// Returns whether `first` and `second` have the same words, in any order.
fn has_same_words(first: &[Word], second: &[Word]) -> bool {
    first.len() == second.len() && contains_words(first, second)
}

/// Adjacent words of a name, written as one.
struct Run {
    indexes: Range<usize>,
    letters: String,
    consonant_key: String,
}

impl Run {
    /// Accepts a typing error, another transliteration, a short form and an initial.
    fn is_similar(&self, other: &Self) -> bool {
        let (short, long) = if self.letters.len() <= other.letters.len() { (self, other) } else { (other, self) };
        let has_same_key =
            |min_length| short.consonant_key == long.consonant_key && short.consonant_key.len() >= min_length;
        let length = short.letters.len();
        if self.indexes.len() > 1 || other.indexes.len() > 1 {
            return short.letters == long.letters || has_same_key(3);
        }
        short.letters == long.letters
            || has_same_key(1)
            || length != 2 && long.letters.starts_with(&short.letters)
            || strsim::osa_distance(&short.letters, &long.letters) <= ((length + 1) / 4).min(2)
    }
}

/// A name as words. Any punctuation separates them, except an apostrophe and the points of `G.m.b.H.`.
pub(super) struct Name {
    words: Vec<Word>,
    title_count: usize,
    /// The number of words before the first comma, as in `Berg, Anna Maria`, or 0.
    family_word_count: usize,
}

impl Name {
    pub fn new(text: &str) -> Self {
        let family_name = text.split_once(',').or(text.split_once("<<")).map_or("", |(family_name, _)| family_name);
        Self { family_word_count: Self::parse_words(family_name).words.len(), ..Self::parse_words(text) }
    }

    fn parse_words(text: &str) -> Self {
        let text = String::from_iter(fold_case(text).filter(|character| !"'’ʼ`\u{200c}\u{200d}".contains(*character)));
        let is_letter = |character: char| character.is_alphanumeric() || is_combining_mark(character);
        let is_hyphen = |character: char| matches!(character, '-' | '\u{2010}'..='\u{2015}');
        let join_abbreviation = |part: &str| {
            let is_abbreviation = part.split('.').all(|letters| letters.chars().count() <= 1);
            part.replace('.', if is_abbreviation { "" } else { " " })
        };
        let parts = text.split(|character| !is_letter(character) && !is_hyphen(character) && character != '.');
        let text = Vec::from_iter(parts.map(join_abbreviation)).join(" ");
        let mut name = Self { words: Vec::new(), title_count: 0, family_word_count: 0 };
        // Words that hyphens join are titles only if each of them is one, as in `Dipl.-Ing.` but not `Ing-Marie`.
        for compound in text.split(' ') {
            let words = compound.split(is_hyphen).filter(|word| !word.is_empty() && !is_listed(word, NAME_SUFFIXES));
            let words = Vec::from_iter(words.map(Word::new));
            if name.title_count == name.words.len() && words.iter().all(|word| word.is_listed(TITLES)) {
                name.title_count += words.len();
            }
            name.words.extend(words);
        }
        name
    }

    fn get_untitled_words(&self) -> &[Word] {
        Some(&self.words[self.title_count..]).filter(|words| !words.is_empty()).unwrap_or(&self.words)
    }

    /// Returns whether `part` is this name without some middle names. `Maria Garcia` is no such part of
    /// `Jose Maria Garcia Lopez`.
    fn is_long_form_of(&self, part: &[Word]) -> bool {
        let mut words = self.get_untitled_words().to_vec();
        let family_word_count = self.family_word_count.saturating_sub(self.title_count).min(words.len());
        words.rotate_left(family_word_count);
        let [first, .., last] = &words[..] else { return false };
        contains_words(&self.words, part) && contains_words(part, &[first.clone(), last.clone()])
    }

    /// Returns the words of the legal form, and the others.
    fn split_legal_form(&self) -> (Vec<Word>, Vec<Word>) {
        let words = self.get_untitled_words();
        let count_form_words = |words: &mut dyn Iterator<Item = &Word>, list: &str| {
            let mut words =
                words.take_while(|word| word.is_listed(list) || word.is_listed(LEGAL_FORM_CONNECTORS)).peekable();
            if words.peek().is_some_and(|word| word.is_listed(list)) { words.count() } else { 0 }
        };
        let end = (words.len() - count_form_words(&mut words.iter().rev(), LEGAL_FORM_WORDS)).max(1);
        let start = count_form_words(&mut words.iter(), LEADING_LEGAL_FORM_WORDS).min(end - 1);
        ([&words[..start], &words[end..]].concat(), words[start..end].to_vec())
    }

    fn join_words(&self) -> String {
        self.words.iter().map(|word| word.text.as_str()).collect()
    }

    fn is_equal(&self, other: &Self) -> bool {
        let (first, second) = (self.get_untitled_words(), other.get_untitled_words());
        let text = self.join_words();
        if has_same_words(first, second) || text.chars().all(is_unspaced) && text == other.join_words() {
            return true;
        }
        // A person can omit a middle name, but a further word makes another company.
        let [(first_form, first_words), (second_form, second_words)] = [self, other].map(Self::split_legal_form);
        let is_full_name =
            |words: &[Word]| words.iter().filter(|word| !word.is_initial() && !word.is_listed(PARTICLES)).count() > 1;
        if !first_form.is_empty() || !second_form.is_empty() {
            let has_one_form = first_form.is_empty() || second_form.is_empty();
            return has_one_form && is_full_name(&first_words) && has_same_words(&first_words, &second_words);
        }
        is_full_name(second) && self.is_long_form_of(second) || is_full_name(first) && other.is_long_form_of(first)
    }

    /// Returns each spelling of each run, and the number of words. An unspaced script has one word for each character.
    fn list_runs(&self) -> (Vec<Run>, usize) {
        let split_word = |word: Word| match word.text.chars().all(is_unspaced) && !word.text.contains(is_kana) {
            true => Vec::from_iter(word.text.chars().map(|character| Word::new(&character.to_string()))),
            false => vec![word],
        };
        let words = Vec::from_iter(self.split_legal_form().1.into_iter().flat_map(split_word).take(MAX_COMPARED_WORDS));
        let mut runs = Vec::new();
        for start in 0..words.len() {
            for end in start + 1..=words.len().min(start + MAX_JOINED_WORDS) {
                let run_words = &words[start..end];
                let is_outer_word = run_words.len() == 1 && (start == 0 || end == words.len());
                let has_only_particles = run_words.iter().all(|word| word.is_listed(PARTICLES));
                if has_only_particles && !is_outer_word && run_words.len() < words.len() {
                    continue;
                }
                let spellings =
                    Word::new(&String::from_iter(run_words.iter().map(|word| word.text.as_str()))).spellings;
                // English spelling doubles the vowels that a transliteration writes as `u` and `i`.
                let fold_vowels = |letters: &String| letters.replace("woo", "u").replace("oo", "u").replace("ee", "i");
                let spellings =
                    BTreeSet::from_iter(spellings.iter().flat_map(|letters| [letters.clone(), fold_vowels(letters)]));
                runs.extend(spellings.into_iter().filter(|letters| !letters.is_empty()).map(|letters| Run {
                    indexes: start..end,
                    consonant_key: derive_consonant_key(&letters),
                    letters,
                }));
            }
        }
        (runs, words.len())
    }

    /// Two parts must be similar, or one that is a whole name. Between two scripts one part suffices.
    fn is_similar(&self, other: &Self) -> bool {
        // A word that looks like a particle or a legal form can be a name.
        let [first_words, second_words] = [self, other].map(Self::get_untitled_words);
        if contains_words(first_words, second_words) || contains_words(second_words, first_words) {
            return true;
        }
        let texts = [self, other].map(Self::join_words);
        // An ideograph's reading depends on its language, so nothing shows that a name without any is another one.
        if texts[0].contains(is_ideograph) != texts[1].contains(is_ideograph) {
            return true;
        }
        let is_latin =
            |text: &String| text.chars().all(|character| matches!(character, ..'\u{370}' | '\u{1e00}'..'\u{1f00}'));
        let has_two_scripts = is_latin(&texts[0]) != is_latin(&texts[1]);
        let [(first_runs, first_count), (second_runs, second_count)] = [self, other].map(Self::list_runs);
        let are_disjoint = |left: &Run, right: &Run| {
            left.indexes.end <= right.indexes.start || right.indexes.end <= left.indexes.start
        };
        let mut pairs: Vec<(&Run, &Run)> = Vec::new();
        for first in &first_runs {
            for second in second_runs.iter().filter(|second| first.is_similar(second)) {
                let has_words = first.letters.len() > 1 && second.letters.len() > 1;
                let is_whole_name = first.indexes.len() == first_count || second.indexes.len() == second_count;
                let is_distinctive = first.consonant_key.len() > 1 || first.letters == second.letters;
                if has_words && (is_whole_name || has_two_scripts && is_distinctive)
                    || pairs.iter().any(|pair| are_disjoint(pair.0, first) && are_disjoint(pair.1, second))
                {
                    return true;
                }
                pairs.push((first, second));
            }
        }
        false
    }

    pub fn compare(&self, other: &Self) -> MatchLevel {
        if self.words.is_empty() || other.words.is_empty() {
            MatchLevel::None
        } else if self.is_equal(other) {
            MatchLevel::Certain
        } else if self.is_similar(other) {
            MatchLevel::Possible
        } else {
            MatchLevel::None
        }
    }
}

fn is_kana(character: char) -> bool {
    matches!(character, '\u{3041}'..='\u{30ff}')
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_pairs(pairs: &[(&str, &str)], expected: MatchLevel) {
        let compare_names = |first: &str, second: &str| Name::new(first).compare(&Name::new(second));
        let is_wrong = |&&(first, second): &&(&str, &str)| {
            [compare_names(first, second), compare_names(second, first)] != [expected; 2]
        };
        let failures =
            pairs.iter().filter(is_wrong).map(|(first, second)| (first, second, compare_names(first, second)));
        assert_eq!(Vec::from_iter(failures), [], "expected {expected:?}");
    }

    #[test]
    fn is_certain_of_whole_equal_words() {
        let pairs = [
            ("Anna Maria Müller", "MUELLER, Anna"),
            ("Anna Maria Müller", "Frau Prof. Dr. Anna Muller"),
            ("Anna Maria Müller", "Mevrouw Anna Müller"),
            ("Anna Maria Müller", "MUELLER<<ANNA"),
            ("Müller, Anna Maria", "Anna Müller"),
            ("MUELLER<<ANNA<MARIA", "Anna Müller"),
            ("John Paul Berg, Jr.", "John Berg"),
            ("Anna Maria Berg", "Dr.-Ing. Anna Berg Jr."),
            ("Đorđe Đoković", "Djordje Djokovic"),
            ("Γιώργος Παπαδόπουλος", "ΓΙΩΡΓΟΣ ΠΑΠΑΔΟΠΟΥΛΟΣ"),
            ("Иван Петров", "Ivan Petrov"),
            ("山田 太郎", "山田太郎"),
            ("Sean O'Neil", "SEAN ONEIL"),
            ("Li An", "An Li"),
            ("Sukarno", "SUKARNO"),
            ("Sample G.m.b.H.", "Sample GmbH"),
            ("Sample Trading", "Sample Trading Ltd"),
        ];
        check_pairs(&pairs, MatchLevel::Certain);
    }

    #[test]
    fn takes_a_similar_name_for_a_possible_match() {
        let pairs = [
            ("Ann Berg", "Anna Berger"),
            ("A. Berg", "Anna Berg"),
            ("Berg", "Anna Berg"),
            ("Amit Das", "Amit Kumar Das"),
            ("Amith Das", "Amit Das"),
            ("Minh Le", "Le Van Minh"),
            ("Minh Le", "Nguyen Le Thanh Minh"),
            ("Sá, Maria", "Maria Joana Sá"),
            ("Maria Garcia", "Jose Maria Garcia Lopez"),
            ("Anna Maria", "Anna Maria Müller"),
            ("Ali Hassan", "Mohammed Ali Hassan"),
            ("Mrs Berg", "Anna Berg"),
            ("Ing-Marie Berg", "Marie Luise Berg"),
            ("Pani Anna Müller", "Anna Maria Müller"),
            ("Maria Garcia Lopez", "Maria Garcia Garcia"),
            ("Jose Muller", "Jose Mueller"),
            ("Anna Lindqvist", "Anna Lindkvist"),
            ("Nguyễn Văn Hùng", "Nguyễn Văn Hưng"),
            ("Abdul Rahman Khan", "Abdulrahman Khan"),
            ("Li Nan", "Lin An"),
            ("汪薇", "王伟"),
            ("王偉", "王伟"),
            ("Wang Wei", "王伟"),
            ("Yamada Taro", "山田太郎"),
            ("Kim Minjun", "김민준"),
            ("Jiwoo Lee", "이지우"),
            ("Georgios Papadopoulos", "Γιώργος Παπαδόπουλος"),
            ("Mohammed Ali", "محمد علي"),
            ("David Cohen", "דוד כהן"),
            ("Yuriy Shcherbakov", "Юрий Щербаков"),
            ("Sample GmbH", "Sample Gesellschaft mit beschränkter Haftung"),
            ("ООО Ромашка", "Общество с ограниченной ответственностью Ромашка"),
            ("Per Andersson", "Andersson"),
            ("Sample Ltd", "Sample Limited"),
            ("Sample sp. z o.o.", "Sample Spółka z ograniczoną odpowiedzialnością"),
            ("Sample GmbH", "Sample GmbH & Co. KG"),
            ("Sample GmbH", "Sample Logistics GmbH"),
        ];
        check_pairs(&pairs, MatchLevel::Possible);
    }

    #[test]
    fn matches_no_other_name() {
        let pairs = [
            ("Anna Lindqvist", "Li An"),
            ("Piet Jansen", "Jan Jansen"),
            ("Anna Müller", "Berta Müller"),
            ("Anna Herr", "Anna Maria Müller"),
            ("Dr.", "Anna Müller"),
            ("Jan van der Berg", "Piet van der Meer"),
            ("汪薇", "李娜"),
            ("Anna Lindqvist", "Иван Петров"),
            ("Sample GmbH", "Other GmbH"),
            ("", ""),
        ];
        check_pairs(&pairs, MatchLevel::None);
    }
}
