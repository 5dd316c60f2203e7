//! What an officer has typed into a search field.

use jiff::civil::Date;
use septet_crypto::{AccountId, Amount};
use septet_ledger::{AmountError, Currency, PaymentReference, TargetLabel};

use super::{
    identifiers::{Identifier, MIN_ID_PREFIX_LENGTH, MIN_UNMISTAKABLE_ID_LENGTH, join_id_groups, read_identifier},
    words::{MAX_TERM_LENGTH, Spelling, list_spellings, spell_identity},
};
use crate::{
    ErrorCode, Result,
    model::{IdentityRecord, Page},
};

const DATE_FORMATS: [&str; 6] = ["%Y %m %d", "%d %m %Y", "%d %B %Y", "%d %b %Y", "%B %d %Y", "%b %d %Y"];
const MONTH_FIRST_FORMAT: &str = "%m %d %Y";
/// The number of words in `4th of March 1985`.
const MAX_DATE_WORDS: usize = 4;
/// Each amount among the words needs its own pattern, so the work is quadratic in their number.
const MAX_WORDS_WITH_AMOUNT: usize = 32;
const CURRENCY_SIGNS: [char; 12] = ['€', '$', '£', '¥', '₹', '₩', '₺', '₪', '₽', '₴', '₦', '฿'];
/// These separate words like a space, except between the digits of an amount or a time.
const WORD_SEPARATORS: [char; 8] = [',', ';', ':', '，', '；', '：', '、', '،'];

/// The readings of one search word, any of which may match.
type Prefixes = Vec<String>;

/// Parsed search text. Every search of the console interprets its text with this type.
///
/// A record matches if each search word starts one of its words, or if the whole search text does. Letter case,
/// diacritics, script and punctuation make no difference, and a search word may continue into the record's next word.
pub(crate) struct SearchPattern {
    words: Vec<Prefixes>,
    whole_text: Prefixes,
    amounts: Vec<Amount>,
    /// Each amount that one or two of several words can mean, with the pattern of the other words.
    partial_amounts: Vec<(Amount, SearchPattern)>,
    /// The words as they were typed, in lower case. An id or an address is replaced by the digits of the id.
    literal_words: Vec<String>,
    identifiers: Vec<Identifier>,
    /// Why an empty result would not show that the record is absent.
    defect: Option<String>,
}

fn split_words(search: &str) -> Vec<&str> {
    let mut words = Vec::new();
    let mut start = 0;
    for (index, character) in search.char_indices() {
        let end = index + character.len_utf8();
        let is_in_number = search[..index].ends_with(char::is_numeric) && search[end..].starts_with(char::is_numeric);
        if character.is_whitespace() || (WORD_SEPARATORS.contains(&character) && !is_in_number) {
            words.push(&search[start..index]);
            start = end;
        }
    }
    words.push(&search[start..]);
    words.retain(|word| !word.is_empty());
    words
}

/// Returns the identifiers in `search`, and any cause for which it cannot be interpreted.
fn list_identifiers(search: &str) -> (Vec<Identifier>, Option<String>) {
    let whole_reading = read_identifier(search);
    if let Some(Ok(identifier)) = whole_reading {
        return (vec![identifier], None);
    }
    let words = search.split(|character: char| character.is_whitespace() || WORD_SEPARATORS.contains(&character));
    let words = join_id_groups(&Vec::from_iter(words.filter(|word| !word.is_empty())));
    let readings: Vec<_> = words.iter().filter_map(|word| read_identifier(word)).collect();
    let identifiers: Vec<_> = readings.iter().flatten().cloned().collect();
    let defect = match identifiers.iter().filter(|identifier| identifier.is_whole()).count() {
        0 if !search.contains(char::is_alphanumeric) => Some("the search text has no letter or digit".into()),
        0 => whole_reading.into_iter().chain(readings).find_map(Result::err),
        1 => readings.into_iter().find_map(Result::err),
        _ => Some("the search text has several ids or references; search for one at a time".into()),
    };
    (identifiers, defect)
}

/// Returns each date that `text` can mean, as `19850304`. `04/03/1985` has two readings, and `04.03.1985` has one.
pub(super) fn list_dates(text: &str) -> Prefixes {
    let parts = text.split(|character: char| !character.is_alphanumeric()).filter(|part| !matches!(*part, "" | "of"));
    let parts = parts.map(|part| match part.trim_end_matches(char::is_alphabetic) {
        "" => part,
        number => number,
    });
    let spaced_text = deunicode::deunicode(&parts.collect::<Vec<_>>().join(" "));
    let parse_date = |format| Date::strptime(format, &spaced_text).ok().filter(|date| date.year() >= 1000);
    let mut dates: Vec<_> = DATE_FORMATS.into_iter().filter_map(parse_date).collect();
    if dates.is_empty() || !text.trim_end_matches('.').contains('.') {
        dates.extend(parse_date(MONTH_FIRST_FORMAT));
    }
    dates.iter().map(|date| date.strftime("%Y%m%d").to_string()).collect()
}

/// Returns the readings of each word. A date that spans several words is a reading of each of them.
fn list_word_prefixes(words: &[String]) -> Vec<Prefixes> {
    let mut readings: Vec<_> = words.iter().map(|word| list_prefixes(word)).collect();
    for word_count in 2..=MAX_DATE_WORDS {
        for (index, window) in words.windows(word_count).enumerate() {
            let dates = list_dates(&window.join(" "));
            for prefixes in readings[index..][..word_count].iter_mut().filter(|prefixes| !prefixes.is_empty()) {
                prefixes.extend_from_slice(&dates);
            }
        }
    }
    readings.retain(|prefixes| !prefixes.is_empty());
    readings
}

fn list_prefixes(text: &str) -> Prefixes {
    let mut prefixes: Prefixes =
        list_spellings(text).into_iter().map(|spelling| spelling.letters).chain(list_dates(text)).collect();
    prefixes.retain(|prefix| !prefix.is_empty());
    prefixes.iter_mut().for_each(|prefix| prefix.truncate(MAX_TERM_LENGTH));
    prefixes.dedup();
    prefixes
}

/// Returns each amount that `text` can mean: `1,250` is 1250.00 in some countries and 1.25 in others.
fn list_amounts(text: &str, currency: &Currency) -> Vec<Amount> {
    let number = text.trim_matches(CURRENCY_SIGNS);
    match currency.parse_amount(number) {
        Err(AmountError::Ambiguous { separator, .. }) => {
            let digits = number.trim_matches(|character: char| !character.is_ascii_digit());
            // After a leading zero, the separator can only mark decimals.
            let readings = [digits.replace(separator, ""), format!("0{digits}")];
            readings.iter().filter_map(|reading| currency.parse_amount(reading).ok()).collect()
        }
        amount => amount.into_iter().collect(),
    }
}

fn is_account_prefix(prefix: &str) -> bool {
    prefix.len() >= MIN_ID_PREFIX_LENGTH && prefix.bytes().all(|byte| byte.is_ascii_hexdigit())
}

fn starts_account(account_id: &AccountId, prefix: &str) -> bool {
    let digits = account_id.0.as_bytes().iter().flat_map(|byte| [byte >> 4, byte & 15]).map(u32::from);
    prefix.len() >= MIN_ID_PREFIX_LENGTH
        && prefix.chars().map(|character| character.to_digit(16)).eq(digits.map(Some).take(prefix.len()))
}

fn starts_word(spellings: &[Spelling], prefix: &str) -> bool {
    spellings.iter().flat_map(Spelling::list_terms).any(|term| term.starts_with(prefix))
}

impl SearchPattern {
    /// Parses `search`. A whole account id or address selects that account, whatever label stands beside it.
    pub fn new(search: &str, currency: &Currency) -> Self {
        let pattern = Self::from_text(search);
        if let [identifier @ Identifier::Id(digits)] = &pattern.identifiers[..]
            && identifier.is_whole()
            && pattern.literal_words.len() > 1
            && pattern.defect.is_none()
        {
            return Self::from_text(digits);
        }
        let words = split_words(search);
        let mut partial_amounts = Vec::new();
        for word_count in (1..=2).filter(|&word_count| (word_count + 1..=MAX_WORDS_WITH_AMOUNT).contains(&words.len()))
        {
            for (index, window) in words.windows(word_count).enumerate() {
                let rest = [&words[..index], &words[index + word_count..]].concat().join(" ");
                let amounts = list_amounts(&window.join(" "), currency);
                partial_amounts.extend(amounts.into_iter().map(|amount| (amount, Self::from_text(&rest))));
            }
        }
        Self { amounts: list_amounts(search.trim(), currency), partial_amounts, ..pattern }
    }

    /// Like [`Self::new`], for records without amounts, of which every word must match.
    pub fn from_text(search: &str) -> Self {
        let normalize_word = |word: &str| match read_identifier(word) {
            Some(Ok(Identifier::Id(digits))) => digits,
            _ => word.to_lowercase(),
        };
        let literal_words = match read_identifier(search) {
            // An id can be written in groups, but short words of hexadecimal letters can be a name.
            Some(Ok(Identifier::Id(digits))) if digits.len() >= MIN_UNMISTAKABLE_ID_LENGTH => vec![digits],
            _ => join_id_groups(&split_words(search)).iter().map(|word| normalize_word(word)).collect(),
        };
        let mut whole_text = [list_prefixes(&literal_words.join(" ")), list_prefixes(&search.to_lowercase())].concat();
        whole_text.sort_unstable();
        whole_text.dedup();
        let (identifiers, defect) = list_identifiers(search);
        Self {
            words: list_word_prefixes(&literal_words),
            whole_text,
            amounts: Vec::new(),
            partial_amounts: Vec::new(),
            literal_words,
            identifiers,
            defect: defect.filter(|_| !search.trim().is_empty()),
        }
    }

    /// Returns `page`, unless it is empty and the text could not be interpreted, such as a mistyped address.
    pub fn check_page<T>(&self, page: Page<T>) -> Result<Page<T>> {
        match &self.defect {
            Some(defect) if page.total_count == 0 => Err(ErrorCode::InvalidInput.with_message(defect)),
            _ => Ok(page),
        }
    }

    /// Returns the accounts and payments that the whole identifiers in the text can name.
    pub fn list_targets(&self) -> Vec<TargetLabel> {
        self.identifiers.iter().flat_map(Identifier::list_targets).collect()
    }

    /// Returns whether the text may have the whole or the start of an account id or an order id.
    pub fn has_id(&self) -> bool {
        self.identifiers.iter().any(|identifier| matches!(identifier, Identifier::Id(_)))
    }

    /// Returns whether the text may have only the start of an identifier, which an index of targets cannot find.
    pub fn has_partial_identifier(&self) -> bool {
        !self.identifiers.is_empty() && !self.identifiers.iter().any(Identifier::is_exact)
    }

    /// Returns whether the whole text is a date.
    pub fn is_date(&self) -> bool {
        !list_dates(&self.literal_words.join(" ")).is_empty()
    }

    /// Returns whether `text` contains each word as it was typed, in any letter case.
    pub fn is_contained_in(&self, text: &str) -> bool {
        let text = text.to_lowercase();
        !self.literal_words.is_empty() && self.literal_words.iter().all(|word| text.contains(word))
    }

    /// Returns whether nothing was typed, in which case a list shows every item.
    pub fn is_empty(&self) -> bool {
        self.literal_words.is_empty() && self.defect.is_none()
    }

    /// Returns the amounts, in minor units, that the whole text can mean.
    pub fn get_amounts(&self) -> &[Amount] {
        &self.amounts
    }

    /// Returns the amounts that some of the words can mean, each with the pattern that the rest must match.
    pub fn get_partial_amounts(&self) -> &[(Amount, Self)] {
        &self.partial_amounts
    }

    fn matches_prefixes(&self, is_match: impl Fn(&str) -> bool) -> bool {
        let matches_any = |prefixes: &Prefixes| prefixes.iter().any(|prefix| is_match(prefix));
        matches_any(&self.whole_text) || (self.words.len() > 1 && self.words.iter().all(matches_any))
    }

    /// Returns whether the text has the start of `account_id`.
    pub fn matches_account(&self, account_id: &AccountId) -> bool {
        self.iter_id_prefixes().any(|prefix| starts_account(account_id, prefix))
    }

    /// Returns whether the text has the start of the hexadecimal `id`.
    pub fn matches_id(&self, id: &str) -> bool {
        self.iter_id_prefixes().any(|prefix| id.starts_with(prefix))
    }

    fn iter_id_prefixes(&self) -> impl Iterator<Item = &str> {
        self.identifiers.iter().filter_map(|identifier| match identifier {
            Identifier::Id(digits) => Some(digits.as_str()),
            Identifier::Reference(_) => None,
        })
    }

    /// Returns whether the text has the start of `reference`.
    pub fn matches_reference(&self, reference: &PaymentReference) -> bool {
        self.identifiers.iter().any(
            |identifier| matches!(identifier, Identifier::Reference(prefix) if reference.to_string().starts_with(prefix)),
        )
    }

    /// Returns whether the text matches the words of `text`.
    pub fn matches_text(&self, text: &str) -> bool {
        let spellings = list_spellings(text);
        self.matches_prefixes(|prefix| starts_word(&spellings, prefix))
    }

    /// Returns whether the text matches `account_id` and the fields of its owner's `identity`.
    pub fn matches_identity(&self, account_id: &AccountId, identity: &IdentityRecord) -> bool {
        let mut spellings = spell_identity(identity);
        spellings.extend(list_spellings(&identity.address));
        self.matches_prefixes(|prefix| starts_word(&spellings, prefix) || starts_account(account_id, prefix))
    }

    /// Returns the same rule as an FTS5 query of the columns `terms` and `account_id`.
    ///
    /// A prefix has only ASCII letters and digits, so it needs no escaping.
    pub fn format_index_query(&self) -> String {
        let format_any = |prefixes: &Prefixes| {
            let format_prefix = |prefix: &String| {
                format!("{} : \"{prefix}\"*", if is_account_prefix(prefix) { "{terms account_id}" } else { "terms" })
            };
            format!("({})", prefixes.iter().map(format_prefix).collect::<Vec<_>>().join(" OR "))
        };
        match self.words.len() {
            // An empty phrase matches no row.
            0 => "\"\"".to_owned(),
            1 => format_any(&self.whole_text),
            _ => {
                let words: Vec<_> = self.words.iter().map(format_any).collect();
                format!("{} OR ({})", format_any(&self.whole_text), words.join(" AND "))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::matching::format_identity_terms;

    fn parse_search(search: &str) -> SearchPattern {
        SearchPattern::new(search, &Currency { code: "EUR".into(), decimals: 2 })
    }

    #[test]
    fn matches_same_identities_in_memory_and_in_index() {
        let identities = [
            ("Anna Mu\u{308}ller-Weiß", "1985-03-04", "T22 000129"),
            ("Łukasz O’Brien", "1985-04-03", "HRB-5"),
            ("Jose Mueller", "1990-12-31", "t22000130"),
            ("Ирина 王小明 ヤマダ शर्मा Workshop", "2001-01-01", "77"),
        ]
        .map(|(name, date, number)| IdentityRecord {
            name: name.into(),
            date_of_birth: date.into(),
            identity_number: number.into(),
            address: String::new(),
        });
        let create_account = |index: usize| AccountId((0x1985_ada0 + index as u64).swap_bytes().rotate_left(32).into());
        let connection = rusqlite::Connection::open_in_memory().unwrap();
        connection
            .execute_batch("CREATE VIRTUAL TABLE search USING fts5 (terms, account_id, detail = column)")
            .unwrap();
        for (index, identity) in identities.iter().enumerate() {
            let values = (index, format_identity_terms(identity), create_account(index).to_string());
            connection.execute("INSERT INTO search (rowid, terms, account_id) VALUES (?, ?, ?)", values).unwrap();
        }
        for (searches, expected) in [
            (
                &[
                    "Muller",
                    "weiss ANN",
                    "müllerweiss",
                    "t22000129",
                    "T22-000129",
                    "anna 4.3.1985",
                    "Weiß,Anna",
                    "Anna;4.3.1985",
                ][..],
                &[0][..],
            ),
            (&["1985-03-04", "1985 03 04", "04.03.1985", "4 March 1985", "Mar 4, 1985", "1985-03"], &[0]),
            (&["Müller", "Mu\u{308}ller", "Mueller", "t22"], &[0, 2]),
            (&["Lukasz", "OBrien", "o'brien", "O Brien", "brien", "hrb5", &create_account(1).to_string()[..8]], &[1]),
            (&["1985", "04/03/1985", "04-03-1985"], &[0, 1]),
            (&["Anna 4 March 1985", "4. March 1985", "04.03.1985, Anna", "4th of March, 1985 Weiss"], &[0]),
            (&["Jose 31. 12. 1990", "12.31.1990", "(Dec 31st, 1990) Jose"], &[2]),
            (
                &[
                    "José",
                    &format!("Account: 0x{}.", create_account(2)),
                    "T22 000130",
                    "12/31/1990",
                    &create_account(2).to_string(),
                ],
                &[2],
            ),
            (&["ирина", "Irina", "小明", "王小明", "Yamada", "ヤマダ", "Sharma", "शर्मा"], &[3]),
            (&["shop", "anna brien", "ada", "03", "\"", "*", "anna OR jose", "terms : NEAR("], &[]),
        ] {
            for search in searches {
                let pattern = parse_search(search);
                let is_match = |index: &usize| pattern.matches_identity(&create_account(*index), &identities[*index]);
                assert_eq!((0..identities.len()).filter(is_match).collect::<Vec<_>>(), expected, "{search}");
                let sql = "SELECT rowid FROM search WHERE search MATCH ?";
                let indexes =
                    crate::storage::query_rows(&connection, sql, [pattern.format_index_query()], |row| row.get(0));
                assert_eq!(indexes, Ok(expected.to_vec()), "{search}");
            }
        }
    }

    #[test]
    fn finds_an_account_whose_identifier_has_other_words_beside_it() {
        let id = "ddc4c038cde974faee237f628a430c42ce1ecdf4090ddb66fc5670eb0805f307";
        let account_id: AccountId = id.parse().unwrap();
        let address = septet_crypto::Address { account_id, encryption_key: [9; 32] }.to_string();
        let format_groups = |length| id.as_bytes().chunks(length).map(String::from_utf8_lossy).collect::<Vec<_>>();
        let identity = IdentityRecord {
            name: "Anna Weiss".into(),
            date_of_birth: "1985-03-04".into(),
            identity_number: "77".into(),
            address: String::new(),
        };
        for search in [
            format!("{} Anna", &address[..20]),
            format!("{},Anna", &address[..59]),
            format!("Kontonummer {}", format_groups(4).join(" ")),
            format!("Account: 0x{}.", format_groups(8).join(" ")),
            format!("({}) Weiss", format_groups(16).join("\n")),
            format!("2027 {id}"),
        ] {
            let pattern = parse_search(&search);
            assert!(
                pattern.matches_account(&account_id) && pattern.matches_identity(&account_id, &identity),
                "{search}"
            );
        }
        // The second word can be the continuation of the address.
        let pattern = parse_search(&format!("{} {}", &address[..20], &address[20..40]));
        assert!(pattern.check_page(Page::<()> { items: Vec::new(), total_count: 0 }).is_err());
    }

    #[test]
    fn reads_amounts_in_every_notation() {
        for (search, expected) in [
            ("1,250", &[125_000, 125][..]),
            ("EUR 1.250", &[125_000, 125]),
            ("1,255", &[125_500]),
            ("€12.50", &[1250]),
            ("12,50 €", &[1250]),
            ("1,250.00\u{a0}EUR", &[125_000]),
            ("Muller", &[]),
        ] {
            assert_eq!(
                Vec::from_iter(parse_search(search).get_amounts().iter().map(|amount| amount.0)),
                expected,
                "{search}"
            );
        }
    }
}
