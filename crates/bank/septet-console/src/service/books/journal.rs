//! The stored postings. Reading a period costs a search by time and a scan of that period's pages.

use std::{io, ops::RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, OptionalExtension as _, Row};
use septet_books::{Posting, StatementLine, Totals, UnpaidWithdrawal};
use septet_crypto::{BankId, encode};
use septet_escrow::ResultSecretKey;
use septet_ledger::{
    BankAction, Genesis, Sequence, WithdrawalClaim,
    view::{BookAction, BookEntry, BookPage},
};

use crate::{
    Result,
    storage::{Database, RowExt as _, query_rows},
};

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct StoredPosting {
    pub posting: Posting,
    /// The reference of one of this bank's deposits.
    pub deposit_reference: Option<String>,
}

/// The books of the console of `bank`.
#[derive(Clone, Copy)]
pub(super) struct Journal<'a> {
    pub connection: &'a Connection,
    pub genesis: &'a Genesis,
    pub bank: BankId,
}

fn find_unpaid(connection: &Connection, sequence: Sequence) -> Result<Option<UnpaidWithdrawal>> {
    // A deposit's id can name a number that SQLite cannot hold.
    let Ok(sequence) = i64::try_from(sequence.0) else { return Ok(None) };
    let sql = "SELECT reference, bank, amount FROM withdrawals WHERE sequence = ? AND closing_sequence IS NULL";
    let read_row = |row: &Row<'_>| {
        let (reference, amount) = (row.parse_column("reference")?, row.parse_column("amount")?);
        Ok(UnpaidWithdrawal { reference, bank: row.get_bank("bank")?, amount })
    };
    Ok(connection.prepare_cached(sql)?.query_one([sequence], read_row).optional()?)
}

/// Removes the entries from `first_sequence` on, which a restart of the ledger may have lost. They are then read again.
pub(crate) fn discard_book_entries(connection: &Connection, first_sequence: u64) -> Result<()> {
    let sql = "UPDATE book_state SET next_sequence = first_sequence, totals = opening_totals
               FROM (SELECT * FROM book_pages WHERE last_sequence >= ? ORDER BY first_sequence LIMIT 1)";
    connection.execute(sql, [first_sequence])?;
    connection.execute("UPDATE book_state SET next_sequence = min(next_sequence, ?)", [first_sequence])?;
    Ok(connection.execute_batch(
        "DELETE FROM book_pages WHERE first_sequence >= (SELECT next_sequence FROM book_state);
         DELETE FROM withdrawals WHERE sequence >= (SELECT next_sequence FROM book_state);
         UPDATE withdrawals SET closing_sequence = NULL WHERE closing_sequence >= (SELECT next_sequence FROM book_state)",
    )?)
}

/// Returns the first page whose number is at least `page_number`, with that number, which is its first sequence number.
pub(super) fn find_page(connection: &Connection, page_number: u64) -> Result<Option<(u64, Vec<StoredPosting>)>> {
    let sql = "SELECT first_sequence, postings FROM book_pages WHERE first_sequence >= ? ORDER BY 1 LIMIT 1";
    Ok(query_rows(connection, sql, [page_number], |row| Ok((row.get(0)?, row.decode_column("postings")?)))?.pop())
}

/// Lists the movements of `bank` in the period `times_ms`. It holds one page, and no transaction between pages.
pub(super) fn list_statement_lines(
    database: &Database,
    bank: BankId,
    times_ms: RangeInclusive<u64>,
) -> Result<impl Iterator<Item = io::Result<StatementLine>>> {
    let sql = "SELECT first_sequence FROM book_pages WHERE first_time_ms < ?
               ORDER BY first_time_ms DESC, first_sequence DESC LIMIT 1";
    let first_numbers =
        database.read(|connection| query_rows(connection, sql, [times_ms.start()], |row| row.get(0)))?;
    let (mut page_number, last_time_ms) = (first_numbers.first().copied().unwrap_or(0), *times_ms.end());
    let pages = std::iter::from_fn(move || {
        let page = database.read(|connection| find_page(connection, page_number)).transpose()?;
        Some(page.map(|(number, postings)| {
            page_number = number + 1;
            postings
        }))
    });
    let pages = pages.take_while(move |page| !page.as_ref().is_ok_and(|page| page[0].posting.time_ms > last_time_ms));
    Ok(pages.flat_map(move |page| {
        let to_line = |StoredPosting { posting, deposit_reference }| {
            let Posting { sequence, time_ms, .. } = posting;
            let movement = posting.get_movement().filter(|item| item.bank == bank && times_ms.contains(&time_ms))?;
            Some(Ok(StatementLine { sequence, time_ms, movement, deposit_reference }))
        };
        match page {
            Ok(postings) => postings.into_iter().filter_map(to_line).collect(),
            Err(error) => vec![Err(io::Error::other(error))],
        }
    }))
}

impl Journal<'_> {
    /// Returns the first entry that the books lack, and their totals.
    pub fn read_state(self) -> Result<(u64, Totals)> {
        let mut statement = self.connection.prepare_cached("SELECT next_sequence, totals FROM book_state")?;
        let (sequence, totals) = statement.query_one((), |row| Ok((row.get(0)?, row.decode_optional("totals")?)))?;
        Ok((sequence, totals.unwrap_or_else(|| Totals::new(self.genesis))))
    }

    /// Returns the totals of the entries whose time is before `end_ms`.
    pub fn read_totals_before(self, end_ms: u64) -> Result<Totals> {
        let sql = "SELECT opening_totals, postings FROM book_pages WHERE first_time_ms < ?
                   ORDER BY first_time_ms DESC, first_sequence DESC LIMIT 1";
        let read_row = |row: &Row<'_>| Ok((row.decode_column("opening_totals")?, row.decode_column("postings")?));
        let page: Option<(Totals, Vec<StoredPosting>)> = query_rows(self.connection, sql, [end_ms], read_row)?.pop();
        let (mut totals, postings) = page.unwrap_or_else(|| (Totals::new(self.genesis), Vec::new()));
        for stored in postings.iter().take_while(|stored| stored.posting.time_ms < end_ms) {
            totals.add_posting(&stored.posting);
        }
        Ok(totals)
    }

    /// Appends `page`, which must follow the stored entries. `result_keys` open the claims of the bank's withdrawals.
    pub fn add_page(self, page: &BookPage, result_keys: &[ResultSecretKey]) -> Result<()> {
        let (_, opening_totals) = self.read_state()?;
        let (mut totals, mut postings) = (opening_totals.clone(), Vec::new());
        for entry in &page.entries {
            if let Some(posting) = totals.post_entry(entry, |sequence| find_unpaid(self.connection, sequence))? {
                self.update_withdrawals(entry, &posting, result_keys)?;
                postings.push(StoredPosting { posting, deposit_reference: self.find_deposit_reference(entry)? });
            }
        }
        totals.check_page(page).map_err(anyhow::Error::from)?;
        if let Some((StoredPosting { posting: first, .. }, last)) = postings.first().zip(postings.last()) {
            let values =
                (first.sequence.0, last.posting.sequence.0, first.time_ms, encode(&opening_totals), encode(&postings));
            self.connection.prepare_cached("INSERT INTO book_pages VALUES (?, ?, ?, ?, ?)")?.execute(values)?;
        }
        let sql = "UPDATE book_state SET next_sequence = ?, totals = ?";
        Ok(self.connection.prepare_cached(sql)?.execute((page.next_sequence.0, encode(&totals))).map(drop)?)
    }

    fn update_withdrawals(self, entry: &BookEntry, posting: &Posting, result_keys: &[ResultSecretKey]) -> Result<()> {
        if let BookAction::Withdrawal { reference, terms, sealed_claim } = &entry.action {
            let is_own = terms.paying_bank == self.bank;
            let open_claim = |key| WithdrawalClaim::open(*reference, terms, sealed_claim, key);
            let claim = is_own.then(|| result_keys.iter().find_map(open_claim)).flatten();
            self.connection.prepare_cached("INSERT INTO withdrawals VALUES (?, ?, ?, ?, ?, ?, NULL)")?.execute((
                entry.sequence.0,
                reference.to_string(),
                terms.paying_bank.get(),
                terms.amount.to_string(),
                entry.time_ms,
                claim.map(|claim| claim.to_string()),
            ))?;
        } else if let Some(sequence) = posting.get_closed_withdrawal() {
            let sql = "UPDATE withdrawals SET closing_sequence = ? WHERE sequence = ?";
            self.connection.prepare_cached(sql)?.execute((entry.sequence.0, sequence.0))?;
        }
        Ok(())
    }

    /// The console stores a deposit before it submits it, so its reference is known by now or not at all.
    fn find_deposit_reference(self, entry: &BookEntry) -> Result<Option<String>> {
        let deposit = match &entry.action {
            BookAction::Deposit { bank, deposit } if *bank == self.bank => deposit.clone(),
            _ => return Ok(None),
        };
        let operation_id = BankAction::Deposit(deposit).compute_id(&self.genesis.get_ledger_id(), self.bank);
        let sql = "SELECT reference FROM deposits WHERE operation_id = ?";
        Ok(query_rows(self.connection, sql, [operation_id.to_string()], |row| row.get(0))?.pop())
    }
}

#[cfg(test)]
mod tests;
