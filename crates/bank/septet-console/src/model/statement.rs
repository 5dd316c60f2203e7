//! The period and the result of a statement order.

use std::fmt;

use septet_crypto::{AccountId, BankId};
use septet_evidence::AccountStatement;
pub use septet_evidence::{StatementRow, StatementRowKind};
use septet_ledger::{Order, OrderAction};
use serde::{Deserialize, Serialize};

use super::Page;
use crate::{
    ErrorCode, Result,
    error::require,
    time::{MAX_TIME_MS, format_time_with_seconds, parse_time},
};

/// The times of the payments that a statement discloses, in Unix milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Period {
    /// The first time of the period.
    pub start_ms: u64,
    /// The first time after the period.
    pub end_ms: u64,
}

impl Period {
    /// Returns the period from the start of `first_day` to the end of `last_day`, in the local time zone.
    pub fn from_days(first_day: &str, last_day: &str) -> Result<Self> {
        let parse_day = |name, text: &str| {
            let day = jiff::civil::Date::strptime("%Y-%m-%d", text.trim())
                .ok()
                .filter(|day| (1970..9999).contains(&day.year()));
            day.ok_or_else(|| {
                ErrorCode::InvalidInput
                    .with_message(format_args!("the {name} is {text:?}, expected a date such as 2027-01-31"))
            })
        };
        let (first_day, last_day) = (parse_day("first day", first_day)?, parse_day("last day", last_day)?);
        require!(first_day <= last_day, InvalidInput, "the last day {last_day} is before the first day {first_day}");
        let next_day = last_day.tomorrow().map_err(anyhow::Error::from)?;
        Ok(Self { start_ms: parse_time(&first_day.to_string())?, end_ms: parse_time(&next_day.to_string())? })
    }

    /// Returns the period of `order`, if it is a statement order. Later times than a console can show are capped.
    pub fn from_order(order: &Order) -> Option<Self> {
        let OrderAction::Statement(scope) = &order.action else { return None };
        Some(Self { start_ms: scope.start_ms.min(MAX_TIME_MS), end_ms: scope.end_ms.min(MAX_TIME_MS) })
    }
}

impl fmt::Display for Period {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [first, last] = [self.start_ms, self.end_ms.saturating_sub(1)].map(format_time_with_seconds);
        write!(formatter, "{first} to {last}")
    }
}

/// The balances and the totals of one account of a statement. Amounts are in minor units.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct AccountSummary {
    /// The account.
    pub account: AccountId,
    /// What the balances are: `lower bound`, `lower bound of active subaccounts`, `lower bound before earlier seizures`
    /// or `unknown`.
    pub coverage: String,
    /// A lower bound of the balance before the period, unless it is unknown.
    pub opening_balance: Option<u128>,
    /// The sum of the payments, deposits and seizures' proceeds that raised the balance. It is a lower bound.
    pub credit_total: u128,
    /// The sum of the rows of earlier funds, which raised the balance too.
    pub earlier_funds_total: u128,
    /// The sum of the payments, withdrawals and seizures.
    pub debit_total: u128,
    /// Whether `debit_total` is only a lower bound, because the account may have paid with a wallet of 0.3.0 or earlier.
    pub may_lack_debits: bool,
    /// A lower bound of the balance at the end of the period, unless it is unknown.
    pub closing_balance: Option<u128>,
    /// The further money that arrived in the period. The balances omit it, because such a wallet may have spent it.
    pub late_credit_total: u128,
    /// The number of rows.
    pub row_count: usize,
}

impl AccountSummary {
    pub(crate) fn new(statement: &AccountStatement) -> Self {
        let totals = statement.compute_totals();
        Self {
            account: statement.account,
            coverage: statement.describe_balances().into(),
            opening_balance: statement.opening_balance,
            credit_total: totals.credit,
            earlier_funds_total: totals.earlier_funds,
            debit_total: totals.debit,
            may_lack_debits: statement.may_use_first_circuit,
            closing_balance: statement.closing_balance,
            late_credit_total: totals.uncounted_credit,
            row_count: statement.rows.len(),
        }
    }

    /// Returns the opening balance, the received and the paid amount and the closing balance, each with what it can lack.
    pub fn describe_amounts(&self, format_amount: impl Fn(u128) -> String) -> [String; 4] {
        let describe_bound = |amount| format!("at least {}", format_amount(amount));
        let [opening, closing] = [self.opening_balance, self.closing_balance]
            .map(|balance| balance.map_or("unknown".into(), describe_bound));
        let mut received = describe_bound(self.credit_total);
        for (amount, label) in
            [(self.earlier_funds_total, "of earlier funds"), (self.late_credit_total, "outside the balance")]
        {
            if amount > 0 {
                received += &format!(", and {} {label}", format_amount(amount));
            }
        }
        let paid =
            if self.may_lack_debits { describe_bound(self.debit_total) } else { format_amount(self.debit_total) };
        [opening, received, paid, closing]
    }
}

/// A row of a statement, with its account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct AccountRow {
    /// The account whose statement has the row.
    pub account: AccountId,
    /// The row.
    pub row: StatementRow,
}

/// A page of a statement.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct StatementPage {
    /// Every account of the order.
    pub accounts: Vec<AccountSummary>,
    /// The banks that attest that their own ledger has exactly these operations of the accounts.
    pub attesting_banks: Vec<BankId>,
    /// What this statement can lack beyond `limits`.
    pub gaps: Vec<String>,
    /// What no statement contains.
    pub limits: Vec<String>,
    /// The matching rows, by account.
    pub rows: Page<AccountRow>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn includes_the_whole_last_day() {
        let period = Period::from_days("2028-02-01", " 2028-02-29 ").unwrap();
        assert_eq!([period.start_ms, period.end_ms], ["2028-02-01", "2028-03-01"].map(|day| parse_time(day).unwrap()));
        for (last_day, cause) in [
            ("2028-01-31", "is before the first day"),
            ("2028-02-30", "expected a date"),
            ("2028-02-02 10:00", "expected a date"),
        ] {
            assert!(Period::from_days("2028-02-01", last_day).unwrap_err().message.contains(cause), "{last_day}");
        }
    }
}
