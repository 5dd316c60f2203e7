//! The API's bodies. Amounts are in minor units, and times are the ledger's, in Unix milliseconds.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The largest amount, which is the largest integer that every JSON parser keeps exact.
pub const MAX_MINOR_UNITS: u64 = (1 << 53) - 1;
pub const MAX_LIFETIME_SECONDS: u64 = 30 * 24 * 3600;

/// The terms of a sale.
#[derive(Clone, Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewRequest {
    #[schema(minimum = 1)]
    pub minor_units: u64,
    /// Up to 64 bytes of text, which the payer sees and no bank does.
    #[serde(default)]
    pub memo: String,
    /// How long the request can be paid.
    #[serde(default = "get_default_lifetime")]
    #[schema(minimum = 1, maximum = 2592000, default = 900)]
    pub expires_in_seconds: u64,
}

fn get_default_lifetime() -> u64 {
    900
}

/// `paid` is final, and means that the payments add up to the amount or more. An `underpaid` or `expired` request can
/// still be paid by a payer that started in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RequestStatus {
    Open,
    Underpaid,
    Paid,
    Expired,
}

/// A payment request of the shop.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Request {
    pub id: String,
    /// The text for the payer's wallet, or for a QR code.
    pub uri: String,
    pub status: RequestStatus,
    pub minor_units: u64,
    pub memo: String,
    pub expires_in_seconds: u64,
    pub expiry_time_ms: u64,
    /// The sum of the request's payments.
    pub received_minor_units: u64,
    /// The sum of the request's pending and paid refunds.
    pub refunded_minor_units: u64,
}

/// A committed payment to the shop.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Payment {
    /// The payment's unique name in the ledger.
    pub reference: String,
    pub time_ms: u64,
    /// The amount that arrived, which the payer chooses.
    pub minor_units: u64,
    /// The text that arrived, which the payer chooses.
    pub memo: String,
    /// The request that was paid, unless this API did not issue it.
    pub request_id: Option<String>,
    /// Whether this payment is the one that makes its request `paid`. It is true for at most one payment of a request.
    pub completes_request: bool,
}

/// Payments in ledger order.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct PaymentPage {
    pub payments: Vec<Payment>,
}

/// The terms of a refund.
#[derive(Clone, Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewRefund {
    /// The sale. Its refunds cannot exceed its payments.
    pub request_id: String,
    /// A payment request from the customer's wallet.
    pub payee: String,
    #[schema(minimum = 1)]
    pub minor_units: u64,
    /// Answers `possible_duplicate`: the payments that it names are no refunds of this sale.
    #[serde(default)]
    pub confirm_new: bool,
}

/// The terms of a withdrawal.
#[derive(Clone, Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewWithdrawal {
    #[schema(minimum = 1)]
    pub minor_units: u64,
}

/// A `pending` transfer is attempted until it is `paid`, or has `failed` without paying anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TransferStatus {
    Pending,
    Paid,
    Failed,
}

/// A failure of the wallet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct Failure {
    /// One of the error codes of `septet wallet`.
    pub code: String,
    pub message: String,
}

impl From<&septet_wallet::WalletError> for Failure {
    fn from(error: &septet_wallet::WalletError) -> Self {
        Self { code: error.get_code().to_owned(), message: error.to_string() }
    }
}

/// A refund or a withdrawal.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Transfer {
    pub id: String,
    pub status: TransferStatus,
    pub minor_units: u64,
    /// The customer's request for a refund, and the beneficiary for a withdrawal.
    pub payee: String,
    /// The sale of a refund.
    pub request_id: Option<String>,
    /// The payment's name in the ledger, once it is paid.
    pub reference: Option<String>,
    /// What the home bank needs to pay out a paid withdrawal.
    pub claim: Option<String>,
    /// Why the transfer has failed.
    pub error: Option<Failure>,
    /// The value of [`NewRefund::confirm_new`].
    #[serde(skip)]
    pub is_confirmed: bool,
    /// Whether a restart of the ledger has lost the payment of this pending transfer.
    #[serde(skip)]
    pub is_lost: bool,
}

/// The state of the wallet.
#[derive(Clone, Debug, Default, Serialize, ToSchema)]
pub struct Status {
    /// Whether the shop has looked for payments at the banks within the last 30 seconds.
    pub is_ready: bool,
    /// The ISO 4217 code.
    pub currency: String,
    /// The number of digits of a minor unit, such as 2 for cents.
    pub decimals: u8,
    /// The balance, without the transfers that the wallet is paying, and without what courts hold or have seized.
    pub available_minor_units: u128,
    /// The amount that court orders hold. The shop still sells, and pays only from what exceeds it.
    pub held_minor_units: u128,
    /// The number of received notes that the account has yet to absorb. One proof absorbs 16.
    pub unmerged_note_count: usize,
    /// The number of requests that the shop can issue without any bank. There is no limit, so it is always 2147483647.
    pub reserved_request_count: usize,
    /// Whether a court order keeps the account from paying.
    pub is_frozen: bool,
    /// Whether the wallet is reading the payments that its file lacks. Meanwhile the shop sells, but lists and pays nothing.
    pub is_restoring: bool,
    /// The number of received payments that the restore has found and has yet to read.
    pub restore_remaining_output_count: Option<u64>,
    /// The time up to which payments have been looked for.
    pub synced_time_ms: Option<u64>,
    /// The failure of the wallet's last attempt to sync, pay or merge. It tries again.
    pub error: Option<Failure>,
}

impl Status {
    /// Returns why the wallet has not done what a call needs.
    pub fn describe_delay(&self) -> String {
        let restore = self.is_restoring.then(|| {
            let progress = self.restore_remaining_output_count.map(|count| format!(", with {count} outputs remaining"));
            format!("the wallet is restoring the payments that its file lacks{}", progress.unwrap_or_default())
        });
        let causes = Vec::from_iter(restore.into_iter().chain(self.error.as_ref().map(|error| error.message.clone())));
        if causes.is_empty() { "the wallet is busy".to_owned() } else { causes.join("; ") }
    }
}
