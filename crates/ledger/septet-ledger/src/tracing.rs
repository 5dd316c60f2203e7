//! The scope of the orders that find accounts' operations by their tracing tags, as `docs/protocol/statements.md`
//! specifies them.

use crate::execution::MonthSchedule;
use crate::{Order, OrderAction, Recipients, compute_month, compute_month_start_ms};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{AccountId, LedgerId, Month, hash_value};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;

/// Most accounts in one statement. Five banks' shares of this many tracing points fit in one message to a custodian.
pub const MAX_STATEMENT_ACCOUNTS: usize = 200;
/// Most accounts in one balance order.
pub const MAX_BALANCE_ACCOUNTS: usize = 100_000;

/// The accounts, the period and the recipients of a statement order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct StatementScope {
    /// The accounts whose payments are disclosed.
    pub accounts: BTreeSet<AccountId>,
    /// The first block time of the period, in Unix milliseconds.
    pub start_ms: u64,
    /// The first block time after the period.
    pub end_ms: u64,
    /// Who may read the result.
    pub recipients: Recipients,
}

impl StatementScope {
    /// Returns the times of the anchors whose months the statement traces: the period's calendar months, the one
    /// before them for the opening balances, and the one after them for notes that are absorbed late.
    pub fn compute_traced_times(&self) -> Range<u64> {
        let first_month = Month(compute_month(self.start_ms).0.saturating_sub(1));
        let end_month = Month(compute_month(self.end_ms.saturating_sub(1)).0.saturating_add(2));
        compute_month_start_ms(first_month)..compute_month_start_ms(end_month)
    }
}

impl Order {
    /// Returns the accounts that banks may trace once the order is committed.
    pub fn list_traced_accounts(&self) -> Option<BTreeSet<AccountId>> {
        match &self.action {
            OrderAction::Statement(StatementScope { accounts, .. }) | OrderAction::Balances { accounts } => {
                Some(accounts.clone())
            }
            _ => None,
        }
    }
}

impl MonthSchedule {
    /// Lists each month that an anchor within `times_ms` has or would have.
    pub fn list_months_within(&self, times_ms: &Range<u64>) -> Vec<Month> {
        let months = self.get_months();
        let end_times = months.iter().skip(1).map(|next| next.first_anchor_time_ms).chain([u64::MAX]);
        let intervals = months.iter().zip(end_times).map(|(key, end_ms)| (key.month, key.first_anchor_time_ms..end_ms));
        intervals
            .filter(|(_, own)| own.start.max(times_ms.start) < own.end.min(times_ms.end))
            .map(|(month, _)| month)
            .collect()
    }
}

/// Returns the value that replaces `ledger_id` in the dealings and the share chunks of the key of `month`.
///
/// Neither is therefore valid for the escrow key or for another month, and an honest bank's chunk is no evidence
/// against it under another key.
pub fn derive_month_id(ledger_id: LedgerId, month: Month) -> LedgerId {
    LedgerId(hash_value("septet/month-dealing/v1", &(ledger_id, month)))
}
