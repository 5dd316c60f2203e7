//! The API's bodies. Amounts are in minor units, and times are the ledger's, in Unix milliseconds.

use std::collections::BTreeSet;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;
use zeroize::Zeroizing;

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
    #[serde(default, deserialize_with = "deserialize_or_default")]
    #[schema(nullable)]
    pub memo: String,
    /// How long the request can be paid.
    #[serde(default = "get_default_lifetime", deserialize_with = "deserialize_lifetime")]
    #[schema(nullable, minimum = 1, maximum = 2592000, default = 900)]
    pub expires_in_seconds: u64,
}

fn get_default_lifetime() -> u64 {
    900
}

/// Many JSON libraries write `null` for a field without a value.
fn deserialize_or_default<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(source: D) -> Result<T, D::Error> {
    Option::deserialize(source).map(Option::unwrap_or_default)
}

fn deserialize_lifetime<'de, D: Deserializer<'de>>(source: D) -> Result<u64, D::Error> {
    Option::deserialize(source).map(|seconds| seconds.unwrap_or_else(get_default_lifetime))
}

/// `paid` is final, and means that the payments add up to the amount or more. An `underpaid` or `expired` request can
/// still be paid by a payer that started in time, and so can a `cancelled` one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RequestStatus {
    Open,
    Underpaid,
    Paid,
    Expired,
    Cancelled,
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
    /// Whether the shop has cancelled the request. It stays true if a payment arrives after all.
    pub is_cancelled: bool,
    /// The path of the page for the customer, which needs no token.
    pub checkout_path: String,
}

/// Requests in the order of their issue.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct RequestPage {
    pub requests: Vec<Request>,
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
    #[serde(default, deserialize_with = "deserialize_or_default")]
    #[schema(nullable)]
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
    /// The hashes of the token that has started it and of the main token, until the shop has checked both.
    #[serde(skip)]
    pub token_hashes: Option<[u8; 64]>,
    /// Distinguishes the call that has started it from earlier ones with its id.
    #[serde(skip)]
    pub nonce: i64,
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
    /// Whether the last attempt to read one of the mailboxes has failed, so that payments that only it has are missing.
    pub has_unread_mailbox: bool,
    /// The time up to which payments have been looked for.
    pub synced_time_ms: Option<u64>,
    /// The failure of the wallet's last attempt to sync, pay or absorb notes. It tries again.
    pub error: Option<Failure>,
    /// The number of webhook events that the receiver has not acknowledged, counted up to 10,000.
    pub pending_event_count: usize,
    /// The failure of the last attempt to deliver a webhook.
    pub webhook_error: Option<String>,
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

/// `sell` issues, reads and cancels requests. `refund` and `withdraw` start and read those transfers. `read` allows every
/// GET except that of the tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    Sell,
    Read,
    Refund,
    Withdraw,
}

/// A scoped token.
#[derive(Clone, Debug, Deserialize, Serialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Token {
    /// The caller's name for the token, of up to 128 bytes.
    pub id: String,
    pub scopes: BTreeSet<Scope>,
}

/// A new scoped token.
#[derive(Serialize, ToSchema)]
pub struct CreatedToken {
    pub id: String,
    pub scopes: BTreeSet<Scope>,
    /// The bearer token. The shop stores only its hash.
    #[serde(serialize_with = "serialize_secret")]
    #[schema(value_type = String)]
    pub secret: Zeroizing<String>,
}

fn serialize_secret<S: Serializer>(secret: &str, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(secret)
}

/// The scoped tokens, ordered by id.
#[derive(Serialize, ToSchema)]
pub struct TokenList {
    pub tokens: Vec<Token>,
}

/// A payment to the shop, before it has a position in the list of payments.
#[derive(Serialize, ToSchema)]
pub struct PaymentEvent {
    pub reference: String,
    pub time_ms: u64,
    pub minor_units: u64,
    pub memo: String,
    pub request_id: Option<String>,
}

/// The type of an event, and its object at the time of the event.
#[derive(Serialize, ToSchema)]
#[serde(tag = "type", content = "data")]
pub enum EventData {
    #[serde(rename = "request.paid")]
    RequestPaid(Request),
    #[serde(rename = "payment.received")]
    PaymentReceived(PaymentEvent),
    #[serde(rename = "payment.lost")]
    PaymentLost(PaymentEvent),
    #[serde(rename = "refund.paid")]
    RefundPaid(Transfer),
    #[serde(rename = "refund.failed")]
    RefundFailed(Transfer),
    #[serde(rename = "withdrawal.paid")]
    WithdrawalPaid(Transfer),
    #[serde(rename = "withdrawal.failed")]
    WithdrawalFailed(Transfer),
}

/// The body of a webhook, which is signed by the Standard Webhooks specification.
#[derive(Serialize, ToSchema)]
pub struct Event {
    /// The ledger's time of the payment, or the local time of the failure, in ISO 8601.
    pub timestamp: String,
    #[serde(flatten)]
    pub data: EventData,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_null_as_the_default_of_an_optional_field() {
        let request: NewRequest =
            serde_json::from_str(r#"{"minor_units": 1, "memo": null, "expires_in_seconds": null}"#).unwrap();
        assert_eq!((request.memo.as_str(), request.expires_in_seconds), ("", 900));
        let refund = r#"{"request_id": "1", "payee": "", "minor_units": 1, "confirm_new": null}"#;
        assert!(!serde_json::from_str::<NewRefund>(refund).unwrap().confirm_new);
    }
}
