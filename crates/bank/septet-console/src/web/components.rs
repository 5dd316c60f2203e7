//! Text formats and markup that several pages use.

use std::fmt::Display;

use maud::{Markup, Render, html};
use septet_ledger::Currency;

use super::{form::Fields, session::Session};
use crate::{
    ConsoleError,
    matching::SearchPattern,
    model::{Page, PageQuery},
};

/// Turns a message or a snake-case name into the start of a sentence.
pub(super) fn capitalize(text: impl Display) -> String {
    let text = text.to_string();
    let mut text = if text.contains(' ') { text } else { text.replace('_', " ") };
    if let Some(first_letter) = text.get_mut(..1) {
        first_letter.make_ascii_uppercase();
    }
    text
}

/// Separates the thousands of a non-negative decimal number with commas.
pub(super) fn group_digits(number: impl Display) -> String {
    let mut text = number.to_string();
    let integer_length = text.find('.').unwrap_or(text.len());
    for index in (1..integer_length).rev().skip(2).step_by(3) {
        text.insert(index, ',');
    }
    text
}

pub(super) fn format_money(currency: &Currency, amount: impl Into<u128>) -> String {
    // Without decimals, `1,250` would be ambiguous to its reader and to `Currency::parse_amount`.
    let separator = if currency.decimals == 0 { "\u{202f}" } else { "," };
    format!("{}\u{a0}{}", group_digits(currency.format_number(amount)).replace(',', separator), currency.code)
}

/// Formats `count` with `noun`, whose plural must end in `s`.
pub(super) fn format_count(count: usize, noun: &str) -> String {
    format!("{} {noun}{}", group_digits(count), if count == 1 { "" } else { "s" })
}

/// Returns the start of a hexadecimal identifier, which searches accept.
pub(super) fn abbreviate_id(identifier: impl Display) -> String {
    identifier.to_string().chars().take(12).collect()
}

pub(super) fn render_error(error: Option<&ConsoleError>) -> Markup {
    html! { @if let Some(error) = error { p.notice.error role="alert" { (capitalize(error)) "." } } }
}

pub(super) fn render_badge(class: &str, text: impl Render) -> Markup {
    html! { span.badge.(class) { (text) } }
}

pub(super) fn render_statistic(label: &str, value: impl Render) -> Markup {
    html! { div { dt { (label) } dd { (value) } } }
}

/// Renders a table. A heading that starts with `>` is aligned to the right.
pub(super) fn render_table(headings: &[&str], rows: Markup) -> Markup {
    html! {
        .table-frame { table {
            thead { tr {
                @for heading in headings {
                    th.number[heading.starts_with('>')] scope="col" { (heading.trim_start_matches('>')) }
                }
            } }
            tbody { (rows) }
        } }
    }
}

/// Renders one page of a list as a table with links to the adjacent pages, or `empty_text` if there is no item.
pub(super) fn render_paged_table<T>(
    session: &Session,
    (query, page): (&PageQuery, &Page<T>),
    empty_text: &str,
    headings: &[&str],
    render_cells: impl Fn(&T) -> Markup,
) -> Markup {
    if page.items.is_empty() {
        let is_filtered = !query.search.is_empty() || query.offset > 0;
        return html! { p.empty {
            @if is_filtered { "Nothing matches the search." } @else { (empty_text) }
            @if SearchPattern::from_text(&query.search).is_date() {
                " A date matches only the time of an audit entry or a date of birth."
            }
        } };
    }
    html! {
        (render_table(headings, html! { @for item in &page.items { tr { (render_cells(item)) } } }))
        (render_pager(session, query, page))
    }
}

/// Renders the links to the pages before and after `page`, if the list has several.
pub(super) fn render_pager<T>(session: &Session, query: &PageQuery, page: &Page<T>) -> Markup {
    let format_link = |offset: usize| {
        let mut parameters = Fields::from_query(&session.uri);
        parameters.set_text("offset", offset);
        format!("?{}", parameters.to_query())
    };
    let (start, end) = (query.offset as usize, query.offset as usize + page.items.len());
    html! {
        @if page.items.len() < page.total_count {
            nav.pager aria-label="Pages" {
                span { (group_digits(start + 1)) "–" (group_digits(end)) " of " (group_digits(page.total_count)) }
                @if start > 0 {
                    a.button rel="prev" href=(format_link(start.saturating_sub(query.get_limit()))) { "Previous" }
                }
                @if end < page.total_count { a.button rel="next" href=(format_link(end)) { "Next" } }
            }
        }
    }
}

/// Renders a search form for the current page. `filters` are further inputs of the form.
pub(super) fn render_search(query: &PageQuery, label: &str, filters: Markup) -> Markup {
    html! {
        form.search role="search" {
            input type="search" name="search" value=(query.search) aria-label=(label) placeholder=(label)
                autocomplete="off" spellcheck="false";
            (filters)
            button { "Search" }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_integer_digits_only() {
        let numbers = ["0", "999", "1000", "123456.7891", "1234567.50"];
        assert_eq!(numbers.map(group_digits), ["0", "999", "1,000", "123,456.7891", "1,234,567.50"]);
    }
}
