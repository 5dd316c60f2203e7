//! Pages of an append-only table, newest first, searched through its FTS5 index.

use rusqlite::{Connection, Row};
use septet_crypto::Amount;

use super::query_rows;
use crate::{
    Result,
    matching::SearchPattern,
    model::{Page, PageQuery},
};

/// A table whose rows are numbered from 1 without a gap.
pub(crate) struct IndexedTable {
    pub table: &'static str,
    /// The table, or a view of it with more columns.
    pub view: &'static str,
    pub number_column: &'static str,
    /// The FTS5 table, whose row ids are the rows' numbers.
    pub index: &'static str,
    pub amount_column: Option<&'static str>,
}

impl IndexedTable {
    /// Returns the page of `query` among the rows that match `pattern`.
    pub fn read_page<T>(
        &self,
        connection: &Connection,
        pattern: &SearchPattern,
        query: &PageQuery,
        read_row: impl FnMut(&Row<'_>) -> rusqlite::Result<T>,
    ) -> Result<Page<T>> {
        let Self { table, view, number_column, .. } = self;
        let Page { items: numbers, total_count } = if pattern.is_empty() {
            // Counting the rows would decrypt a whole index.
            let sql = format!("SELECT coalesce(max({number_column}), 0) FROM {table}");
            let total_count = connection.prepare_cached(&sql)?.query_one((), |row| row.get(0))?;
            Page { items: query.to_range(total_count).map(|index| total_count - index).collect(), total_count }
        } else {
            query.select_page(self.find_numbers(connection, pattern)?.iter().rev())
        };
        let sql = format!(
            "SELECT * FROM {view} WHERE {number_column} IN (SELECT value FROM json_each(?))
             ORDER BY {number_column} DESC"
        );
        pattern.check_page(Page {
            items: query_rows(connection, &sql, [serde_json::json!(numbers).to_string()], read_row)?,
            total_count,
        })
    }

    /// Returns the numbers of the matching rows in ascending order.
    fn find_numbers(&self, connection: &Connection, pattern: &SearchPattern) -> Result<Vec<usize>> {
        let Self { table, number_column, index, .. } = self;
        let sql = format!("SELECT rowid FROM {index} WHERE {index} MATCH ?");
        let find_text =
            |pattern: &SearchPattern| query_rows(connection, &sql, [pattern.format_index_query()], |row| row.get(0));
        let mut numbers: Vec<usize> = find_text(pattern)?;
        if let Some(amount_column) = self.amount_column {
            let sql = format!("SELECT {number_column} FROM {table} WHERE {amount_column} = ? ORDER BY 1");
            let find_amount =
                |amount: &Amount| query_rows(connection, &sql, [amount.to_string()], |row| row.get::<_, usize>(0));
            for amount in pattern.get_amounts() {
                numbers.extend(find_amount(amount)?);
            }
            for (amount, rest) in pattern.get_partial_amounts() {
                let candidates = find_amount(amount)?;
                numbers.extend(find_text(rest)?.into_iter().filter(|number| candidates.binary_search(number).is_ok()));
            }
        }
        numbers.sort_unstable();
        numbers.dedup();
        Ok(numbers)
    }
}
