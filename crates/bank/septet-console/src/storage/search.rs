//! Paged queries with optional conditions. SQL fragments are static, and every value is a bound parameter.

use std::ops::Range;

use rusqlite::{Connection, Row, params_from_iter};
use septet_crypto::OrderId;

use super::query_rows;
use crate::{
    Result,
    error::require,
    matching::SearchPattern,
    model::{Page, PageQuery},
};

const MAX_SEARCH_WORDS: usize = 32;

#[derive(Clone)]
pub(crate) struct Search {
    source: &'static str,
    conditions: Vec<&'static str>,
    parameters: Vec<String>,
}

impl Search {
    /// Selects every row of the table or join `source`.
    pub fn new(source: &'static str) -> Self {
        Self { source, conditions: Vec::new(), parameters: Vec::new() }
    }

    pub fn add_condition(&mut self, condition: &'static str) -> &mut Self {
        self.conditions.push(condition);
        self
    }

    /// Adds `condition`, which has one placeholder, if `value` is present.
    pub fn add_filter(&mut self, condition: &'static str, value: Option<impl ToString>) -> &mut Self {
        if let Some(value) = value {
            self.conditions.push(condition);
            self.parameters.push(value.to_string());
        }
        self
    }

    /// Requires the column `search_text` to match `text` as a [`SearchPattern`], or to contain its words.
    pub fn add_words(&mut self, text: &str) -> Result<&mut Self> {
        Self::check_word_count(text)?;
        Ok(self.add_filter("matches_search(search_text, ?)", Some(text.trim()).filter(|text| !text.is_empty())))
    }

    /// Like [`Self::add_words`], but also accepts a row whose column `order_id` is one of `order_ids`.
    pub fn add_words_or_orders(&mut self, text: &str, order_ids: &[OrderId]) -> Result<&mut Self> {
        if order_ids.is_empty() || text.trim().is_empty() {
            return self.add_words(text);
        }
        Self::check_word_count(text)?;
        self.conditions.push("(order_id IN (SELECT value FROM json_each(?)) OR matches_search(search_text, ?))");
        self.parameters.extend([serde_json::json!(order_ids).to_string(), text.trim().into()]);
        Ok(self)
    }

    fn check_word_count(text: &str) -> Result<()> {
        require!(
            text.split_whitespace().count() <= MAX_SEARCH_WORDS,
            InvalidInput,
            "search has more than {MAX_SEARCH_WORDS} words"
        );
        Ok(())
    }

    /// Omits an empty `WHERE`, with which SQLite would count row by row.
    fn format_selection(&self) -> String {
        let keyword = if self.conditions.is_empty() { "" } else { "WHERE" };
        format!("FROM {} {keyword} {}", self.source, self.conditions.join(" AND "))
    }

    pub fn count_rows(&self, connection: &Connection) -> Result<usize> {
        let sql = format!("SELECT count(*) {}", self.format_selection());
        Ok(connection.prepare_cached(&sql)?.query_one(params_from_iter(&self.parameters), |row| row.get(0))?)
    }

    /// Returns the rows whose indexes under `ordering` are in `range`.
    pub fn read_range<T>(
        &self,
        connection: &Connection,
        ordering: &str,
        range: Range<usize>,
        read_row: impl FnMut(&Row<'_>) -> rusqlite::Result<T>,
    ) -> Result<Vec<T>> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
        let (selection, limit, offset) = (self.format_selection(), range.len(), range.start);
        let sql = format!("SELECT * {selection} ORDER BY {ordering} LIMIT {limit} OFFSET {offset}");
        query_rows(connection, &sql, params_from_iter(&self.parameters), read_row)
    }

    pub fn read_page<T>(
        &self,
        connection: &Connection,
        ordering: &str,
        query: &PageQuery,
        read_row: impl FnMut(&Row<'_>) -> rusqlite::Result<T>,
    ) -> Result<Page<T>> {
        let total_count = self.count_rows(connection)?;
        let items = self.read_range(connection, ordering, query.to_range(total_count), read_row)?;
        SearchPattern::from_text(&query.search).check_page(Page { items, total_count })
    }
}
