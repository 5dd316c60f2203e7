//! One view of the rows of hold, lift and seizure orders, with their outcomes.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{AccountId, Amount, Digest};
use septet_ledger::{
    Currency, HoldId, HoldRow, InquiryId, LiftRow, Order, OrderAction, OrderKind, RowOutcome, SeizureRow,
    compute_case_hash,
};
use septet_table::Cell;
use serde::{Deserialize, Serialize};

use super::ListedRow;
use crate::format_time;

/// What an order does with all of its rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum HoldTerms {
    /// Holds amounts.
    Hold {
        /// Whether the holds take effect at once, and not with the next routine holds.
        is_urgent: bool,
    },
    /// Releases holds.
    LiftHold,
    /// Seizes what holds have caught.
    Seize {
        /// The account that receives the money.
        court_account: AccountId,
    },
}

impl HoldTerms {
    /// Returns `None` for an action without rows.
    pub fn from_action(action: &OrderAction) -> Option<Self> {
        match *action {
            OrderAction::Hold { is_urgent, .. } => Some(Self::Hold { is_urgent }),
            OrderAction::LiftHold { .. } => Some(Self::LiftHold),
            OrderAction::Seize { recipient, .. } => Some(Self::Seize { court_account: recipient }),
            _ => None,
        }
    }

    /// Returns the kind of an order with these terms.
    pub fn get_kind(self) -> OrderKind {
        match self {
            Self::Hold { .. } => OrderKind::Hold,
            Self::LiftHold => OrderKind::LiftHold,
            Self::Seize { .. } => OrderKind::Seize,
        }
    }

    /// Returns the action for `rows`, each with its case hash and the version of its account. Only a seizure uses
    /// the versions and `inquiry`.
    ///
    /// Returns `None` if a row lacks a value that this kind needs.
    pub fn build_action<'a>(
        self,
        rows: impl Iterator<Item = (&'a ListedRow, Digest, u64)>,
        inquiry: InquiryId,
    ) -> Option<OrderAction> {
        Some(match self {
            Self::Hold { is_urgent } => {
                let rows = rows.map(|(&ListedRow { account, amount, priority, expiry_ms, .. }, case_hash, _)| {
                    Some(HoldRow { account, amount: amount?, priority: priority?, expiry_ms, case_hash })
                });
                OrderAction::Hold { is_urgent, rows: rows.collect::<Option<_>>()? }
            }
            Self::LiftHold => {
                let rows = rows.map(|(&ListedRow { account, amount, hold_id, .. }, case_hash, _)| {
                    Some(LiftRow { account, hold_id: hold_id?, amount, case_hash })
                });
                OrderAction::LiftHold { rows: rows.collect::<Option<_>>()? }
            }
            Self::Seize { court_account } => {
                let rows = rows.map(|(&ListedRow { account, amount, hold_id, .. }, case_hash, version)| {
                    Some(SeizureRow { account, hold_id: hold_id?, version, amount: amount?, case_hash })
                });
                OrderAction::Seize { recipient: court_account, inquiry, rows: rows.collect::<Option<_>>()? }
            }
        })
    }
}

/// The preimage of a row's case hash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RowCase {
    /// Keeps a reader of the ledger from guessing the case number.
    pub salt: Digest,
    /// The court's number for the case.
    pub case_number: String,
}

impl RowCase {
    /// Returns the case of every row of an order that is no signed batch. The ledger shows it, so it needs no salt.
    pub fn from_public_case(case_number: &str) -> Self {
        Self { salt: Digest::default(), case_number: case_number.to_owned() }
    }

    /// Returns the value that the row has on the ledger.
    pub fn compute_hash(&self) -> Digest {
        compute_case_hash(&self.salt, &self.case_number)
    }
}

/// What has become of a row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RowStatus {
    /// The order is not committed.
    #[default]
    Pending,
    /// The ledger has applied the row.
    Applied,
    /// The ledger has refused the row, which has changed nothing.
    Refused,
    /// The proposing bank has left the row out of the order.
    Excluded,
}

impl std::fmt::Display for RowStatus {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

/// A row of an order, or of the court's list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct OrderRow {
    /// The row's number in the court's list, if it is known.
    pub row_number: Option<u32>,
    /// The debtor. It is unknown for an excluded row that is invalid.
    pub account: Option<AccountId>,
    /// The row's case, if it is known.
    pub case_number: Option<String>,
    /// The hold that the row places, lifts or seizes.
    pub hold_id: Option<HoldId>,
    /// The ordered amount. A lift of the whole hold has none.
    pub amount: Option<Amount>,
    /// Whether `amount` is absent because the reader may not know it.
    #[serde(default)]
    pub is_amount_hidden: bool,
    /// The priority of a new hold.
    pub priority: Option<u16>,
    /// The expiry of a new hold.
    pub expiry_ms: Option<u64>,
    /// What has become of the row.
    pub status: RowStatus,
    /// The amount that the ledger has held, released or seized.
    pub applied_amount: Option<Amount>,
    /// Why the row is refused or excluded.
    pub cause: Option<String>,
}

impl OrderRow {
    /// The header of a table of rows.
    pub const COLUMN_NAMES: &[&str] =
        &["Row", "Case", "Account", "Hold", "Amount", "Priority", "Expiry (UTC)", "Status", "Applied amount", "Cause"];

    /// Returns one cell for each of [`Self::COLUMN_NAMES`].
    pub fn to_cells(&self, currency: &Currency) -> Vec<Cell> {
        fn format_text(value: Option<impl ToString>) -> Cell {
            value.map_or(Cell::Text(String::new()), Cell::from_text)
        }
        let format_number = |text: Option<String>| Cell::Number(text.unwrap_or_default());
        let format_amount = |amount: Option<Amount>| format_number(amount.map(|amount| currency.format_number(amount)));
        let is_whole_hold = self.amount.is_none() && self.hold_id.is_some();
        vec![
            format_number(self.row_number.map(|number| number.to_string())),
            format_text(self.case_number.as_ref()),
            format_text(self.account),
            format_text(self.hold_id),
            if self.is_amount_hidden {
                Cell::from_text("hidden")
            } else if is_whole_hold {
                Cell::from_text("all")
            } else {
                format_amount(self.amount)
            },
            format_number(self.priority.map(|priority| priority.to_string())),
            format_text(self.expiry_ms.map(format_time)),
            Cell::from_text(self.status),
            format_amount(self.applied_amount),
            format_text(self.cause.as_ref()),
        ]
    }

    /// Gives the rows that the order has the `outcomes` of the ledger.
    pub fn apply_outcomes(rows: &mut [Self], outcomes: &[RowOutcome]) {
        for (row, outcome) in rows.iter_mut().filter(|row| row.status != RowStatus::Excluded).zip(outcomes) {
            match *outcome {
                RowOutcome::Applied { amount } => (row.status, row.applied_amount) = (RowStatus::Applied, Some(amount)),
                RowOutcome::Refused { cause } => {
                    (row.status, row.cause) = (RowStatus::Refused, Some(cause.to_string()))
                }
            }
        }
    }
}

/// The counts and sums of an order's rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct RowTotals {
    /// The sum of the amounts that the order names, without those of excluded rows and of whole lifts.
    pub ordered_amount: u128,
    /// The sum that the ledger has held, released or seized.
    pub applied_amount: u128,
    /// Number of rows that the ledger has applied.
    pub applied_count: usize,
    /// Number of rows that the ledger has refused.
    pub refused_count: usize,
}

impl RowTotals {
    /// Adds up `rows`.
    pub fn from_rows(rows: &[OrderRow]) -> Self {
        let ordered_rows = rows.iter().filter(|row| row.status != RowStatus::Excluded);
        let count_rows = |status| rows.iter().filter(|row| row.status == status).count();
        Self {
            ordered_amount: ordered_rows.filter_map(|row| row.amount).map(u128::from).sum(),
            applied_amount: rows.iter().filter_map(|row| row.applied_amount).map(u128::from).sum(),
            applied_count: count_rows(RowStatus::Applied),
            refused_count: count_rows(RowStatus::Refused),
        }
    }
}

/// Lists the pending rows of `order`, each with its case hash. A row has the order's case if it has that hash.
pub fn list_order_rows(order: &Order) -> Vec<(OrderRow, Digest)> {
    let public_hash = RowCase::from_public_case(&order.case.case_number).compute_hash();
    let create_row = |account, hold_id, amount, case_hash| {
        let case_number = (case_hash == public_hash).then(|| order.case.case_number.clone());
        (
            OrderRow { account: Some(account), hold_id: Some(hold_id), amount, case_number, ..OrderRow::default() },
            case_hash,
        )
    };
    match &order.action {
        OrderAction::Hold { rows, .. } => {
            let order_id = order.compute_id();
            let convert_row = |(row_index, row): (u32, &HoldRow)| {
                let (base, hash) =
                    create_row(row.account, HoldId { order_id, row_index }, Some(row.amount), row.case_hash);
                (OrderRow { priority: Some(row.priority), expiry_ms: row.expiry_ms, ..base }, hash)
            };
            (0..).zip(rows).map(convert_row).collect()
        }
        OrderAction::LiftHold { rows } => {
            rows.iter().map(|row| create_row(row.account, row.hold_id, row.amount, row.case_hash)).collect()
        }
        OrderAction::Seize { rows, .. } => {
            rows.iter().map(|row| create_row(row.account, row.hold_id, Some(row.amount), row.case_hash)).collect()
        }
        _ => Vec::new(),
    }
}
