//! Tells the plain value of a descriptive column, such as a name, from one that has a remark.

/// Words that cancel, limit or defer an entry, and that are not common in names.
const REMARK_WORDS: &str = "\
    already annulled blocked cancel canceled cancelled closed deceased delete deleted dont duplicate except exclude \
    excluded exempt expired ignore inactive lifted limit maximum not only paid pending release released remove removed \
    resigned revoked skip stop suspended terminated unfreeze unfrozen unpaid until void withdrawn wrong \
    annulé aufgehoben ausgeschieden bezahlt erledigt freigegeben gekündigt gelöscht gesperrt levé nicht nur payé \
    storniert zurückgezogen";
/// Words that are also names, and count only in lowercase among other words.
const LOWERCASE_REMARK_WORDS: &str = "hold leave left up";
/// The lowercase words of the names of people and companies.
const NAME_PARTICLES: &str = "\
    af al and ap ben bin bint binti co da das de dei del della den der des di do dos du e el en et for het i ibn inc la \
    las le les llc los ltd mbh of op plc ten ter the und van vom von y zu zum zur";
/// The ends of the headings of columns with names.
const NAME_HEADINGS: [&str; 5] = ["name", "holder", "owner", "company", "employee"];
/// Parentheses can enclose a code of this length, as in `Acme (UK) Ltd`.
const MAX_CODE_LENGTH: usize = 3;

fn is_listed(word: &str, list: &str) -> bool {
    list.split(' ').any(|entry| entry == word)
}

/// Returns whether `text` has punctuation that no name, number, date or email address has.
fn has_remark_punctuation(text: &str) -> bool {
    let is_code = |rest: &str| rest.split_once(')').is_some_and(|(code, _)| code.chars().count() <= MAX_CODE_LENGTH);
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
        is_listed(&word.to_lowercase(), REMARK_WORDS) || text.contains(' ') && is_listed(word, LOWERCASE_REMARK_WORDS)
    };
    let heading = heading.trim_end_matches(|character: char| !character.is_alphabetic()).to_lowercase();
    let is_capitalized_name =
        NAME_HEADINGS.iter().any(|end| heading.ends_with(end)) && text.contains(char::is_uppercase);
    let is_prose = |word: &str| word.chars().all(char::is_lowercase) && !is_listed(word, NAME_PARTICLES);
    has_remark_punctuation(text)
        || text.replace(['\'', '’'], "").split(|character: char| !character.is_alphabetic()).any(is_remark_word)
        || is_capitalized_name && text.split([' ', ',']).filter(|word| !word.is_empty()).any(is_prose)
}
