//! Tells plain values and headings from remarks, and reports the remarks, for every kind of list.

use crate::{
    ReportedRow,
    columns::{format_column, matches_heading},
    table::{Row, truncate_remark},
};

/// A report names this many columns of its row, and counts the others.
const MAX_NAMED_COLUMNS: usize = 3;
/// Words that cancel, limit or defer an entry, and that are not common in names.
const REMARK_WORDS: &str = "\
    already annulled blocked cancel canceled cancelled closed deceased delete deleted dont duplicate except exclude \
    excluded exempt expired ignore inactive lifted limit maximum not only paid pending release released remove removed \
    resigned revoked skip stop suspended terminated unfreeze unfrozen unpaid until void withdrawn wrong \
    annulé aufgehoben ausgeschieden bezahlt erledigt freigegeben gekündigt gelöscht gesperrt levé nicht payé \
    storniert zurückgezogen";
/// Words that are also names, and count only in lowercase among other words.
const LOWERCASE_REMARK_WORDS: &str = "hold leave left nur up";
/// The lowercase words of the names of people and companies.
const NAME_PARTICLES: &str = "\
    af al and ap ben bin bint binti co da das de dei del della den der des di do dos du e el en et for het i ibn inc la \
    las le les llc los ltd mbh nee née of op plc ten ter the und van vom von y z zu zum zur";
/// The ends of the headings of columns with names.
const NAME_HEADINGS: [&str; 5] = ["name", "holder", "owner", "company", "employee"];
/// Parentheses can enclose a code of this length, as in `Acme (UK)`, or one word inside a name, as in
/// `Acme (Holding) AG`.
const MAX_CODE_LENGTH: usize = 3;

fn is_listed(word: &str, list: &str) -> bool {
    list.split(' ').any(|entry| entry == word)
}

/// Returns whether `text` has punctuation that no name, number, date or email address has.
fn has_remark_punctuation(text: &str) -> bool {
    let is_name_part = |(content, rest): (&str, &str)| {
        let is_word = content.starts_with(char::is_uppercase) && content.chars().all(char::is_alphabetic);
        content.chars().count() <= MAX_CODE_LENGTH
            || is_word && !text.starts_with('(') && rest.contains(char::is_alphabetic)
    };
    let is_code = |rest: &str| rest.split_once(')').is_some_and(is_name_part);
    text.contains(['!', '?', '*', '[', '{', '<', '>', '=', '†', '\n'])
        || text.contains(['%', '$', '€', '£', '¥']) && text.contains(char::is_alphabetic)
        || [": ", "; ", " - ", " – ", "—", "--"].iter().any(|separator| text.contains(separator))
        || !text.split('(').skip(1).all(is_code)
}

/// Returns whether `text`, a cell of the descriptive column with `heading`, says more than what that heading names.
///
/// A remark that has the form of a name, and none of the known words, cannot be told from one.
pub(crate) fn has_remark(heading: &str, text: &str) -> bool {
    let is_remark_word = |word: &str| {
        is_listed(&word.to_lowercase(), REMARK_WORDS)
            || text.contains(' ') && is_listed(word, LOWERCASE_REMARK_WORDS)
            || word.eq_ignore_ascii_case("nur") && text.contains(char::is_numeric)
    };
    let heading = heading.trim_end_matches(|character: char| !character.is_alphabetic()).to_lowercase();
    let is_capitalized_name =
        NAME_HEADINGS.iter().any(|end| heading.ends_with(end)) && text.contains(char::is_uppercase);
    let is_prose = |word: &str| word.chars().all(char::is_lowercase) && !is_listed(word, NAME_PARTICLES);
    has_remark_punctuation(text)
        || text.replace(['\'', '’'], "").split(|character: char| !character.is_alphabetic()).any(is_remark_word)
        || is_capitalized_name && text.split([' ', ',']).filter(|word| !word.is_empty()).any(is_prose)
}

/// Returns whether `heading` can stand above an empty column. Other text beside the headings is a remark.
pub(crate) fn is_plain_heading(heading: &str, descriptive_headings: &[&str]) -> bool {
    heading.trim_end_matches(['.', ':']).chars().all(char::is_alphabetic)
        || matches_heading(heading, descriptive_headings)
}

/// Reports the ignored `cells` of `row`, each with its column index, its heading and its text, if there are any.
pub(crate) fn report_ignored_cells(row: Row<'_>, cells: &[(u32, &str, &str)]) -> Option<ReportedRow> {
    let quote_cell = |&(index, _, text): &(u32, &str, &str)| match row.find_last_merged_row(index) {
        Some(row_number) => format!("{} (merged down to row {row_number})", truncate_remark(text)),
        None => truncate_remark(text),
    };
    let (named_cells, other_cells) = cells.split_at(cells.len().min(MAX_NAMED_COLUMNS));
    let mut names = Vec::from_iter(named_cells.iter().map(|&(index, heading, _)| format_column(index, heading)));
    names.extend((!other_cells.is_empty()).then(|| format!("{} more", other_cells.len())));
    let cause = match &names[..] {
        [] => return None,
        [name] => format!("{name} is ignored, although it can limit the list"),
        _ => format!("{} are ignored, although they can limit the list", names.join(" and ")),
    };
    Some(ReportedRow {
        location: row.get_location(),
        text: Vec::from_iter(cells.iter().map(quote_cell)).join(" | "),
        cause,
    })
}

/// Reports those of `rows` that start with a comment sign. If all start like `#1001`, the sign is part of a number.
pub(crate) fn report_commented_rows<'a>(rows: impl Iterator<Item = Row<'a>> + Clone) -> Vec<ReportedRow> {
    let get_start = |row: Row<'a>| row.iter_cells().next().map_or("", |(_, text)| text);
    let is_number = |row| {
        get_start(row)
            .strip_prefix('#')
            .is_some_and(|rest| rest.starts_with(char::is_alphanumeric) && rest.contains(char::is_numeric))
    };
    let is_marked = |&row: &Row<'a>| ["#", "//"].iter().any(|sign| get_start(row).starts_with(sign));
    let has_plain_row = rows.clone().any(|row| !is_marked(&row));
    let is_comment = |&row: &Row<'a>| has_plain_row || !is_number(row);
    let cause = "the row counts, although it starts with a comment sign; delete the row or the sign";
    rows.filter(is_marked).filter(is_comment).map(|row| row.create_report(cause)).collect()
}
