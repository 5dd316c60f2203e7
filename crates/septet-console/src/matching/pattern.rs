//! What an officer has typed into a search field.

use jiff::civil::Date;
use septet_crypto::{AccountId, Amount};
use septet_ledger::{AmountError, Currency};

use super::words::{MAX_TERM_LENGTH, Spelling, list_spellings, spell_identity};
use crate::{model::IdentityRecord, service::orders::parse_account};

/// Shorter text, such as a year or the name Ada, would match unrelated accounts.
const MIN_ACCOUNT_PREFIX_LENGTH: usize = 6;
/// `04/03/1985` has two readings, and matches both.
const DATE_FORMATS: [&str; 11] = [
    "%Y-%m-%d",
    "%Y/%m/%d",
    "%Y.%m.%d",
    "%d.%m.%Y",
    "%d-%m-%Y",
    "%d/%m/%Y",
    "%m/%d/%Y",
    "%d %B %Y",
    "%d %b %Y",
    "%B %d, %Y",
    "%b %d, %Y",
];
const CURRENCY_SIGNS: [char; 12] = ['€', '$', '£', '¥', '₹', '₩', '₺', '₪', '₽', '₴', '₦', '฿'];

/// The readings of one search word, any of which may match.
type Prefixes = Vec<String>;

/// Parsed search text.
///
/// A record matches if each search word starts one of its words, or if the whole search text does. Letter case,
/// diacritics, script and punctuation make no difference, and a search word may continue into the record's next word.
pub(crate) struct SearchPattern {
    words: Vec<Prefixes>,
    whole_text: Prefixes,
    amounts: Vec<Amount>,
    is_empty: bool,
}

fn list_prefixes(text: &str) -> Prefixes {
    let dates = DATE_FORMATS.iter().filter_map(|format| Date::strptime(format, text).ok());
    let dates = dates.filter(|date| date.year() >= 1000).map(|date| date.strftime("%Y%m%d").to_string());
    let mut prefixes: Prefixes =
        list_spellings(text).into_iter().map(|spelling| spelling.letters).chain(dates).collect();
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
    prefix.len() >= MIN_ACCOUNT_PREFIX_LENGTH && prefix.bytes().all(|byte| byte.is_ascii_hexdigit())
}

fn starts_account(account_id: &AccountId, prefix: &str) -> bool {
    let digits = account_id.0.as_bytes().iter().flat_map(|byte| [byte >> 4, byte & 15]).map(u32::from);
    prefix.len() >= MIN_ACCOUNT_PREFIX_LENGTH
        && prefix.chars().map(|character| character.to_digit(16)).eq(digits.map(Some).take(prefix.len()))
}

fn starts_word(spellings: &[Spelling], prefix: &str) -> bool {
    spellings.iter().flat_map(Spelling::list_terms).any(|term| term.starts_with(prefix))
}

impl SearchPattern {
    /// Parses `search`. A wallet address stands for its account id.
    pub fn new(search: &str, currency: &Currency) -> Self {
        let text = parse_account(search).map_or_else(|_| search.trim().to_owned(), |account_id| account_id.to_string());
        Self {
            words: text.split_whitespace().map(list_prefixes).filter(|prefixes| !prefixes.is_empty()).collect(),
            whole_text: list_prefixes(&text),
            amounts: list_amounts(&text, currency),
            is_empty: text.is_empty(),
        }
    }

    /// Returns whether nothing was typed, in which case a list shows every item.
    pub fn is_empty(&self) -> bool {
        self.is_empty
    }

    /// Returns the amounts, in minor units, that the whole text can mean.
    pub fn get_amounts(&self) -> &[Amount] {
        &self.amounts
    }

    fn matches_prefixes(&self, is_match: impl Fn(&str) -> bool) -> bool {
        let matches_any = |prefixes: &Prefixes| prefixes.iter().any(|prefix| is_match(prefix));
        matches_any(&self.whole_text) || (self.words.len() > 1 && self.words.iter().all(matches_any))
    }

    /// Returns whether the text is the start of `account_id`.
    pub fn matches_account(&self, account_id: &AccountId) -> bool {
        self.whole_text.iter().any(|prefix| starts_account(account_id, prefix))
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
            ("Ирина 王小明 Workshop", "2001-01-01", "77"),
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
            (&["Muller", "weiss ANN", "müllerweiss", "t22000129", "T22-000129", "anna 4.3.1985"][..], &[0][..]),
            (&["1985-03-04", "1985 03 04", "04.03.1985", "4 March 1985", "Mar 4, 1985", "1985-03"], &[0]),
            (&["Müller", "Mu\u{308}ller", "Mueller", "t22"], &[0, 2]),
            (&["Lukasz", "OBrien", "o'brien", "O Brien", "brien", "hrb5", &create_account(1).to_string()[..8]], &[1]),
            (&["1985", "04/03/1985"], &[0, 1]),
            (&["José", "T22 000130", "12/31/1990", &create_account(2).to_string()], &[2]),
            (&["ирина", "Irina", "小明", "王小明"], &[3]),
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
