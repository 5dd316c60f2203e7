//! The values that cross the boundary. Amounts are in minor units, and times are Unix times of the ledger.

use crate::error::{Result, parse_argument};
use septet_wallet::{self as driver, Destination, FeedCursor, FeedEvent, ReceivedKind, ReceivedPayment, SentPayment};
use std::sync::Arc;

/// The ledger of a new wallet, and how the wallet reaches it. The wallet stores these settings.
#[derive(uniffi::Record)]
pub struct NetworkSettings {
    /// The content of the consortium's `network.json`.
    pub network_json: String,
    /// `host:port` of a SOCKS5 proxy such as Tor.
    #[uniffi(default = None)]
    pub proxy_address: Option<String>,
    /// If no relay works, reach the banks without a proxy, which shows them the device's network address.
    #[uniffi(default = false)]
    pub allow_direct_connection: bool,
    /// How long to wait for the network, if not the default of 20 seconds.
    #[uniffi(default = None)]
    pub timeout_seconds: Option<u32>,
}

/// The values of a wallet that never change.
#[derive(uniffi::Record)]
pub struct Account {
    /// The permanent address, which can be published.
    pub address: String,
    /// What the home bank needs for the registration.
    pub account_key: String,
    /// What names the account in deposits, histories and receipts.
    pub account_id: String,
    pub home_bank: u8,
    /// The ISO 4217 code.
    pub currency_code: String,
    /// One currency unit has 10 to this power of minor units.
    pub currency_decimals: u8,
    /// Whether the ledger's operator can forge payments.
    pub is_test_network: bool,
}

/// A wallet as of its last sync or payment. Amounts are in minor units, and saturate at 2^64 - 1.
#[derive(uniffi::Record)]
pub struct Balance {
    /// What the wallet can spend.
    pub available: u64,
    /// The sum of the courts' holds, which can exceed the account's money. `available` is what exceeds it.
    pub held: u64,
    /// What courts have seized, until the history has it. `available` excludes it.
    pub seized: u64,
    /// The sum of the pending payments. Each either commits or becomes available again.
    pub pending: u64,
    pub is_registered: bool,
    pub is_frozen: bool,
    /// Whether a restore is unfinished, so that the amounts may be too high or too low.
    pub is_restoring: bool,
    /// Whether the last sync is at most 30 seconds old.
    pub is_current: bool,
    /// Whether a mailbox has lost messages, whose payments only a sync with `scans_outputs` finds.
    pub needs_scan: bool,
    /// Whether the last sync could not read one of the mailboxes. A later sync finds any payment that only it has.
    pub has_unread_mailbox: bool,
}

impl From<driver::Status> for Balance {
    fn from(status: driver::Status) -> Self {
        let saturate = |amount| u64::try_from(amount).unwrap_or(u64::MAX);
        Self {
            available: saturate(status.available),
            held: saturate(status.held),
            seized: saturate(status.seized),
            pending: saturate(status.pending),
            is_registered: status.is_registered,
            is_frozen: status.is_frozen,
            is_restoring: status.is_restoring,
            is_current: status.is_current(),
            needs_scan: status.unscanned_count > 0,
            has_unread_mailbox: status.has_unread_mailbox,
        }
    }
}

/// A request for one payment.
#[derive(uniffi::Record)]
pub struct PaymentRequest {
    /// The text for the payer, such as in a QR code.
    pub uri: String,
    /// The payee's address.
    pub address: String,
    /// In minor units. Without it, the payer chooses.
    pub amount: Option<u64>,
    pub memo: String,
    /// The Unix time from which wallets refuse to pay.
    pub expiry_seconds: u64,
    /// Identifies the request in the payee's history.
    pub tag: String,
}

impl From<driver::PaymentRequest> for PaymentRequest {
    fn from(request: driver::PaymentRequest) -> Self {
        Self {
            uri: request.to_string(),
            address: request.address.to_string(),
            amount: request.amount.map(|amount| amount.0),
            memo: request.memo.to_string(),
            expiry_seconds: request.expiry_seconds,
            tag: request.tag.to_string(),
        }
    }
}

/// Parses a payment request, so that the user can see it before paying.
#[uniffi::export]
pub fn parse_request(uri: &str) -> Result<PaymentRequest> {
    parse_argument::<driver::PaymentRequest>("uri", uri).map(Into::into)
}

/// The first three kinds add to the balance, and the others subtract from it.
#[derive(uniffi::Enum)]
pub enum EntryKind {
    Registration,
    Deposit,
    Received,
    Sent,
    Withdrawal,
    Seizure,
}

/// A committed operation of the account.
#[derive(uniffi::Record)]
pub struct HistoryEntry {
    /// Such as `P1042-7F3A9C2B`.
    pub reference: String,
    /// The Unix time of its block.
    pub time_ms: u64,
    pub kind: EntryKind,
    /// In minor units.
    pub amount: u64,
    /// The payer's text, or the beneficiary of a withdrawal.
    pub memo: String,
    /// The payee's account id in a sent payment.
    pub recipient: Option<String>,
    /// The `tag` of the request that a received payment has paid. The payer can have sent another amount.
    pub tag: Option<String>,
}

impl From<SentPayment> for HistoryEntry {
    fn from(SentPayment { reference, time_ms, terms, .. }: SentPayment) -> Self {
        let (kind, recipient) = match terms.destination {
            Destination::Account(recipient) => (EntryKind::Sent, Some(recipient.to_string())),
            Destination::Withdrawal(_) => (EntryKind::Withdrawal, None),
            Destination::Seizure => (EntryKind::Seizure, None),
        };
        let (reference, memo) = (reference.to_string(), terms.memo.to_string());
        Self { reference, time_ms, kind, amount: terms.amount.0, memo, recipient, tag: None }
    }
}

impl From<ReceivedPayment> for HistoryEntry {
    fn from(ReceivedPayment { reference, time_ms, kind, amount, memo, tag, .. }: ReceivedPayment) -> Self {
        let (kind, tag) = match kind {
            ReceivedKind::Registration => (EntryKind::Registration, None),
            ReceivedKind::Deposit => (EntryKind::Deposit, None),
            ReceivedKind::Payment => (EntryKind::Received, Some(tag.to_string())),
        };
        let (reference, memo) = (reference.to_string(), memo.to_string());
        Self { reference, time_ms, kind, amount: amount.0, memo, recipient: None, tag }
    }
}

impl From<driver::HistoryEntry> for HistoryEntry {
    fn from(entry: driver::HistoryEntry) -> Self {
        match entry {
            driver::HistoryEntry::Sent(payment) => payment.into(),
            driver::HistoryEntry::Received(payment) => payment.into(),
        }
    }
}

/// A committed payment or withdrawal.
#[derive(uniffi::Record)]
pub struct Payment {
    pub entry: HistoryEntry,
    /// Whether the wallet found the payment in its records or on the ledger, and paid nothing more.
    pub was_already_paid: bool,
}

/// What a valid receipt proves.
#[derive(uniffi::Record)]
pub struct VerifiedReceipt {
    pub reference: String,
    /// The payer's account id.
    pub sender: String,
    /// The payee's account id.
    pub recipient: String,
    /// In minor units.
    pub amount: u64,
}

/// A change of the history.
#[derive(uniffi::Record)]
pub struct HistoryChange {
    pub entry: HistoryEntry,
    /// Whether a restart of the ledger has removed the entry. Otherwise it is new.
    pub is_lost: bool,
}

impl HistoryChange {
    pub(crate) fn from_event(event: FeedEvent) -> Option<Self> {
        match event {
            FeedEvent::Recorded(entry) => Some(Self { entry: entry.into(), is_lost: false }),
            FeedEvent::Lost(entry) => Some(Self { entry: entry.into(), is_lost: true }),
            FeedEvent::Failed(..) | FeedEvent::Abandoned(..) => None,
        }
    }
}

/// The end of a `ChangeList`.
#[derive(uniffi::Object)]
pub struct ChangeCursor(pub(crate) FeedCursor);

/// The unacknowledged changes of the history, oldest first.
#[derive(uniffi::Record)]
pub struct ChangeList {
    pub changes: Vec<HistoryChange>,
    pub cursor: Arc<ChangeCursor>,
}
