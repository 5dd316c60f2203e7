//! Holds, their lifts and seizures, and courts' signed batches.

use septet_crypto::{AccountId, Amount, OrderId};
use septet_evidence::holds::{BatchContent, SignedBatch};
pub use septet_evidence::holds::{HoldTerms, ListEntry, OrderRow, RowStatus, RowTotals};
use septet_ledger::{HoldId, OrderKind};
use serde::{Deserialize, Serialize};

use super::{OrderRequest, order::base64_bytes};
use crate::{ErrorCode, Result};

/// Returns whether an order of `kind` has rows, each with an outcome of its own.
pub fn has_rows(kind: OrderKind) -> bool {
    matches!(kind, OrderKind::Hold | OrderKind::LiftHold | OrderKind::Seize)
}

/// A court's signed batch as a maker submits it. The batch itself states the court, the case and the terms.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchRequest {
    /// The name of the file.
    pub file_name: String,
    /// The file from `septet audit sign-batch`, in Base64.
    #[serde(with = "base64_bytes")]
    #[schema(value_type = String, content_encoding = "base64")]
    pub batch: Vec<u8>,
    /// When the batch was served on the bank. The default is now.
    pub served_ms: Option<u64>,
    /// Whether to propose the valid rows although others are invalid.
    #[serde(default)]
    pub exclude_invalid_rows: bool,
}

impl BatchRequest {
    /// Returns the request for the order whose document is the batch.
    pub fn into_order_request(self) -> Result<OrderRequest> {
        let batch = SignedBatch::from_bytes(&self.batch);
        let BatchContent { case, legal_basis, deadline_ms, terms, .. } =
            batch.map_err(|error| ErrorCode::InvalidInput.with_message(format_args!("{error:#}")))?.content;
        Ok(OrderRequest {
            court: case.court,
            case_number: case.case_number,
            legal_basis,
            served_ms: self.served_ms,
            deadline_ms,
            document_name: self.file_name,
            document: self.batch,
            exclude_invalid_rows: self.exclude_invalid_rows,
            allow_unregistered: false,
            is_urgent: terms == HoldTerms::Hold { is_urgent: true },
            court_account: if let HoldTerms::Seize { court_account } = terms { Some(court_account) } else { None },
            ..OrderRequest::new_sample(terms.get_kind(), "", [""; 0])
        })
    }
}

/// The terms, the totals and the first rows of a hold, lift or seizure order.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct RowSummary {
    /// What the order does.
    pub terms: HoldTerms,
    /// The totals of all rows.
    pub totals: RowTotals,
    /// The first rows that the order has.
    pub first_rows: Vec<OrderRow>,
}

/// What a hold has caught, which is the most that a seizure may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum CaughtAmount {
    /// This bank has decrypted the account's balance.
    Known {
        /// The part of the balance that the hold covers, after seizures and the holds that rank before it.
        amount: Amount,
        /// The time of the balance order that disclosed the balance. Money that came later does not count.
        time_ms: u64,
    },
    /// This bank is decrypting the balance, which needs five banks' shares.
    Pending,
    /// No balance order has followed the account's last hold, lift, expiry or seizure, or the last change of this bank's
    /// operator.
    Outdated,
}

/// An active hold.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct HoldState {
    /// The hold.
    pub hold_id: HoldId,
    /// The debtor.
    pub account: AccountId,
    /// What lifts and seizures have left of the hold.
    pub remaining_amount: Amount,
    /// A hold with a lower value catches the account's money first.
    pub priority: u16,
    /// When the hold ends by itself.
    pub expiry_ms: Option<u64>,
    /// What it has caught, if the officer may read results.
    pub caught: Option<CaughtAmount>,
}

/// A row of a hold, lift or seizure order.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct RowResult {
    /// The row and its outcome.
    #[serde(flatten)]
    pub row: OrderRow,
    /// The present state of the hold that an applied row has placed, while that hold is active.
    pub hold: Option<HoldState>,
    /// What has become of that hold, once it has ended.
    pub ended_hold: Option<EndedHold>,
}

/// A hold that has expired, or that lifts and seizures have used up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct EndedHold {
    /// When it ended, unless this console has not recorded the last order yet.
    pub end_ms: Option<u64>,
    /// What seizures have taken of it. It can lack the last one while `end_ms` is absent.
    pub seized_amount: Amount,
    /// What it had caught at the last balance order that this bank has decrypted, if the officer may read results.
    pub caught: Option<CaughtAmount>,
}

/// Selects active holds by exactly one of its fields.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, utoipa::ToSchema)]
pub struct HoldFilter {
    /// The holds on this account.
    pub account: Option<AccountId>,
    /// The holds on the accounts of this order.
    pub order_id: Option<OrderId>,
}
