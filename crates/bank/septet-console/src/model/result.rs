//! The results of reveal and identify orders.

use septet_crypto::AccountId;
pub use septet_evidence::Row as ResultRow;
use serde::{Deserialize, Serialize};

use super::define_text_enum;

/// The revealed payments of one account. Payments to itself count only toward `withdrawn_amount`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct CounterpartyTotal {
    /// The account.
    pub account_id: AccountId,
    /// Number of payments from the account.
    pub sent_count: u64,
    /// The sum of their amounts.
    pub sent_amount: u128,
    /// Number of payments to the account.
    pub received_count: u64,
    /// The sum of their amounts.
    pub received_amount: u128,
    /// The sum that the account's payments withdrew from the ledger.
    pub withdrawn_amount: u128,
}

define_text_enum! {
    /// A file that belongs to an order.
    OrderFile {
        /// The court's document.
        Document,
        /// The target list as CSV.
        Targets,
        /// The committed order with its approvals and commit certificate, which `septet order verify` checks.
        Certificate,
        /// The result as CSV.
        Csv,
        /// The result as an XLSX workbook.
        Xlsx,
        /// The evidence bundle, which `septet audit verify` checks offline.
        Evidence,
        /// The list inside a court's signed batch.
        SignedList,
        /// The evidence bundle with its shares encrypted to the court's key.
        CourtPackage,
    }
}
