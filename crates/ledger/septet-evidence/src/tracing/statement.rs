//! The result of a statement order, and what it can lack.
//!
//! A balance is what the account owns: money counts from its payment, whenever the wallet absorbs it, and until its
//! seizure, whenever the wallet burns it. A note that another account has paid has no tag, so every balance is a lower bound.

use super::trace::SearchEnd;
use crate::format_time;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{AccountId, Amount, BankId};
use septet_ledger::PaymentReference;
use serde::{Deserialize, Serialize};

/// What a row of a statement records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StatementRowKind {
    /// A payment from the counterparty.
    Incoming,
    /// A payment to the counterparty.
    Outgoing,
    /// A deposit by the bank.
    Deposit,
    /// A withdrawal that the bank pays out.
    Withdrawal,
    /// Money that a seizure has moved to this account.
    SeizureProceeds,
    /// Money that a seizure has moved to the counterparty.
    Seizure,
    /// The wallet's removal of seized money. It changes no balance, because the seizure is the debit.
    Burn,
    /// Money from before the period or from the first circuit, which an account that could use that circuit has absorbed or
    /// lost to a seizure. Any other account has such money in its opening balance.
    EarlierFunds,
    /// A payment to the account itself, such as one between its subaccounts. It changes no balance.
    OwnTransfer,
}

impl StatementRowKind {
    /// Returns the name that tables show.
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Incoming => "Incoming payment",
            Self::Outgoing => "Outgoing payment",
            Self::Deposit => "Deposit",
            Self::Withdrawal => "Withdrawal",
            Self::SeizureProceeds => "Proceeds of a seizure",
            Self::Seizure => "Seizure",
            Self::Burn => "Burn of seized money",
            Self::EarlierFunds => "Earlier funds",
            Self::OwnTransfer => "Transfer within the account",
        }
    }

    /// Returns 1 if the row adds to the account's money, -1 if it takes from it, and otherwise 0.
    pub fn get_sign(self) -> i128 {
        match self {
            Self::Incoming | Self::Deposit | Self::SeizureProceeds | Self::EarlierFunds => 1,
            Self::Outgoing | Self::Withdrawal | Self::Seizure => -1,
            Self::Burn | Self::OwnTransfer => 0,
        }
    }
}

/// One movement of money.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, utoipa::ToSchema)]
pub struct StatementRow {
    /// The kind.
    pub kind: StatementRowKind,
    /// The entry that moved the money.
    pub reference: PaymentReference,
    /// The time of that entry, in Unix milliseconds.
    pub time_ms: u64,
    /// The other account of a payment or a seizure.
    pub counterparty: Option<AccountId>,
    /// The bank of a deposit or a withdrawal.
    pub bank: Option<BankId>,
    /// The amount in minor units.
    pub amount: Amount,
    /// Whether the balances omit this credit, because a wallet of 0.3.0 or earlier may have spent it.
    pub is_uncounted: bool,
    /// A lower bound of the balance after this row, unless the account's balances are unknown.
    pub balance: Option<u128>,
}

impl StatementRow {
    /// Returns by how much the row changes the balance.
    pub fn compute_change(&self) -> i128 {
        if self.is_uncounted { 0 } else { self.kind.get_sign() * i128::from(self.amount.0) }
    }

    /// Returns why the row changes no balance, if it does not.
    pub fn describe_missing_effect(&self) -> Option<&'static str> {
        match self.kind {
            _ if self.is_uncounted => Some("not in the balance: an old wallet may have spent it"),
            StatementRowKind::Burn => Some("already debited as a seizure"),
            StatementRowKind::OwnTransfer => Some("stays in the account"),
            _ => None,
        }
    }
}

/// The statement of one account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct AccountStatement {
    /// The account.
    pub account: AccountId,
    /// The time of the account's first operation, if it had one before the order.
    pub opened_ms: Option<u64>,
    /// Whether the balances certainly count every subaccount. Otherwise they omit each subaccount that had no operation
    /// from the month before the period to the period's end.
    pub has_all_subaccounts: bool,
    /// Whether the account may have paid with the first circuit within the period.
    pub may_use_first_circuit: bool,
    /// Whether the balances can include money that was seized before the traced months, and that the wallet has not burned.
    pub may_include_seized_money: bool,
    /// Whether the reader has decrypted the balances itself, or has a proof of them.
    pub has_confirmed_balances: bool,
    /// A lower bound of the balance before the period in minor units, unless no subaccount's is known.
    pub opening_balance: Option<u128>,
    /// The same at the period's end, or at the order if that is earlier.
    pub closing_balance: Option<u128>,
    /// The rows in ledger order.
    pub rows: Vec<StatementRow>,
    /// If present, the rows can lack payments of the period that this operation or a later one has absorbed.
    pub search_end: Option<SearchEnd>,
}

/// The sums of an account's rows in minor units. The closing balance is the opening one plus `credit` and
/// `earlier_funds`, less `debit`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StatementTotals {
    /// The payments, deposits and proceeds that the balances count.
    pub credit: u128,
    /// Those that they omit.
    pub uncounted_credit: u128,
    /// The rows of earlier funds.
    pub earlier_funds: u128,
    /// The payments, withdrawals and seizures.
    pub debit: u128,
}

/// The result of a statement order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Statement {
    /// One element for each account of the order, in ascending order.
    pub accounts: Vec<AccountStatement>,
    /// The end of the traced months in Unix milliseconds, if it precedes the order.
    pub traced_end_ms: Option<u64>,
    /// Whether the banks have searched for unabsorbed deposits and proceeds, which release 0.4.0 did not.
    pub has_public_notes: bool,
}

impl Statement {
    /// What no statement contains, for its reader.
    pub const LIMITS: &[&str] = &[
        "A payment from an account outside this statement is missing until the payee's wallet has absorbed it, so the \
         received amounts and the balances are lower bounds. An unmodified wallet does that at the latest in its first \
         sync after two days, a hold or a freeze. The payer's statement has the payment.",
        "The balances can lack money that was paid before the period, and that the wallet had not absorbed by its end.",
        "Payments after the order's entry in the ledger are missing. Memos and the beneficiaries of withdrawals are never \
         disclosed.",
    ];

    /// Returns the number of rows of all accounts.
    pub fn count_rows(&self) -> usize {
        self.accounts.iter().map(|account| account.rows.len()).sum()
    }

    /// Describes what all accounts can lack beyond [`Self::LIMITS`].
    pub(super) fn list_common_gaps(&self) -> Vec<String> {
        let traced_end = self.traced_end_ms.map(|time_ms| {
            format!(
                "The order does not cover operations from {} on, so the rows lack each payment of the period that its \
                 payee absorbed since. A statement whose period starts at the same time and ends today has those payments.",
                format_time(time_ms)
            )
        });
        let release = (!self.has_public_notes).then(|| {
            "Release 0.4.0 has traced this statement, so it lacks unabsorbed deposits and seizures' proceeds, and its \
             balances can include money that was seized before the period."
                .into()
        });
        traced_end.into_iter().chain(release).collect()
    }

    /// Describes what the accounts can lack beyond [`Self::LIMITS`].
    pub fn list_gaps(&self) -> Vec<String> {
        let gaps = self.accounts.iter().flat_map(|statement| {
            statement.list_gaps().into_iter().map(|gap| format!("Account {}: {gap}", statement.account))
        });
        self.list_common_gaps().into_iter().chain(gaps).collect()
    }
}

impl AccountStatement {
    /// Returns what the balances are.
    pub fn describe_balances(&self) -> &'static str {
        match self {
            Self { opening_balance: None, .. } => "unknown",
            Self { has_confirmed_balances: false, .. } => "unconfirmed",
            Self { may_include_seized_money: true, .. } => "lower bound before earlier seizures",
            Self { has_all_subaccounts: false, .. } => "lower bound of active subaccounts",
            _ => "lower bound",
        }
    }

    /// Adds up the rows.
    pub fn compute_totals(&self) -> StatementTotals {
        let mut totals = StatementTotals::default();
        for row in &self.rows {
            *match row.kind.get_sign() {
                _ if row.is_uncounted => &mut totals.uncounted_credit,
                _ if row.kind == StatementRowKind::EarlierFunds => &mut totals.earlier_funds,
                1 => &mut totals.credit,
                -1 => &mut totals.debit,
                _ => continue,
            } += u128::from(row.amount);
        }
        totals
    }

    /// Describes what only this account can lack.
    pub(super) fn list_gaps(&self) -> Vec<String> {
        let is_known = self.opening_balance.is_some();
        let conditional_gaps = [
            (
                self.may_use_first_circuit,
                "It may have used a wallet of version 0.3.0 or earlier, whose payments have no tracing tag. The rows lack \
                 what such a wallet has paid or was paid, and the balances lack what it holds.",
            ),
            (
                !self.has_all_subaccounts,
                "Its balances omit each subaccount that had no operation from the month before the period to its end.",
            ),
            (
                is_known && self.may_include_seized_money,
                "Its balances still include the money of an earlier seizure if its wallet had not burned that.",
            ),
            (
                is_known && !self.has_confirmed_balances,
                "Fewer than three banks have attested its balances, so this bundle does not prove them or the earlier funds.",
            ),
        ];
        let search_end = self.search_end.map(|SearchEnd { reference, time_ms }| {
            format!(
                "The accounts made too many operations after the period, so its search has ended before {reference} of \
                 {}. Its rows can lack incoming payments that it absorbed from then on. The payers' statements have those.",
                format_time(time_ms)
            )
        });
        let gaps = conditional_gaps.into_iter().filter(|(is_present, _)| *is_present).map(|(_, gap)| gap.into());
        gaps.chain(search_end).collect()
    }
}
