//! The table of a statement's CSV and XLSX files.

use super::{AccountStatement, Statement};
use crate::format_time;
use septet_crypto::AccountId;
use septet_ledger::Currency;
use septet_table::Cell;

fn create_text_cell(text: Option<impl ToString>) -> Cell {
    Cell::Text(text.map(|text| text.to_string()).unwrap_or_default())
}

fn create_amount_cell(currency: &Currency, amount: Option<u128>) -> Cell {
    amount.map_or(Cell::Text(String::new()), |amount| Cell::Number(currency.format_number(amount)))
}

/// Returns a row that records no movement.
fn create_remark_row(account: Option<AccountId>, kind: &str, balance: Cell, note: &str) -> Vec<Cell> {
    let mut cells = vec![Cell::from_text(""); Statement::COLUMN_NAMES.len()];
    (cells[0], cells[3], cells[8], cells[10]) =
        (create_text_cell(account), Cell::from_text(kind), balance, Cell::from_text(note));
    cells
}

impl AccountStatement {
    fn list_cells(&self, currency: &Currency) -> impl Iterator<Item = Vec<Cell>> {
        let create_balance_row = |name, balance| {
            let kind = format!("{name} balance ({})", self.describe_balances());
            create_remark_row(Some(self.account), &kind, create_amount_cell(currency, balance), "")
        };
        let rows = self.rows.iter().map(|row| {
            let [credit, debit, other] = [1, -1, 0].map(|sign| {
                create_amount_cell(currency, (row.compute_change().signum() == sign).then_some(row.amount.into()))
            });
            vec![
                Cell::from_text(self.account),
                Cell::Text(format_time(row.time_ms)),
                Cell::from_text(row.reference),
                Cell::from_text(row.kind.get_label()),
                create_text_cell(row.counterparty),
                create_text_cell(row.bank),
                credit,
                debit,
                create_amount_cell(currency, row.balance),
                other,
                create_text_cell(row.describe_missing_effect().or(row.balance.map(|_| self.describe_balances()))),
            ]
        });
        let gaps = self.list_gaps().into_iter();
        let gaps = gaps.map(|gap| create_remark_row(Some(self.account), "Gap", Cell::from_text(""), &gap));
        let (opening, closing) =
            (create_balance_row("Opening", self.opening_balance), create_balance_row("Closing", self.closing_balance));
        [opening].into_iter().chain(rows).chain([closing]).chain(gaps)
    }
}

impl Statement {
    /// The header of the table of [`Self::list_cells`].
    pub const COLUMN_NAMES: &[&str] = &[
        "Account",
        "Time (UTC)",
        "Reference",
        "Kind",
        "Counterparty",
        "Bank",
        "Credit",
        "Debit",
        "Balance",
        "Other amount",
        "Note",
    ];

    /// Lists each account's opening balance, rows, closing balance and gaps, and then what all accounts can lack. Amounts
    /// are in units of `currency`, and a row that changes no balance has neither a credit nor a debit.
    pub fn list_cells(&self, currency: &Currency) -> impl Iterator<Item = Vec<Cell>> {
        let create_row = |kind, note: &str| create_remark_row(None, kind, Cell::from_text(""), note);
        let gaps = self.list_common_gaps().into_iter().map(move |gap| create_row("Gap", &gap));
        let limits = Self::LIMITS.iter().map(move |limit| create_row("Limit", limit));
        self.accounts.iter().flat_map(|statement| statement.list_cells(currency)).chain(gaps).chain(limits)
    }
}
