//! Positions, statements, withdrawals and events.

use std::{fmt, str::FromStr};

pub use septet_books::{BookReport, Day};
use septet_crypto::{AccountId, Amount, OrderId};
use septet_ledger::{OrderKind, PaymentReference, WithdrawalClaim};
use serde::{Deserialize, Serialize};

use super::define_text_enum;
use crate::{ConsoleError, ErrorCode};

/// Most events in one response.
pub const MAX_EVENT_COUNT: usize = 10_000;

/// Selects a moment of the ledger. Without a field, it is the newest certified checkpoint.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct MomentQuery {
    /// The end of this UTC day, or the newest checkpoint if the day has not ended.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub day: Option<Day>,
    /// The checkpoint with this height.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub height: Option<u64>,
}

define_text_enum! {
    /// The file format of a daily statement.
    StatementFormat {
        /// A table with running figures.
        Csv,
        /// ISO 20022 camt.053.001.08.
        Camt053,
    }
}

/// Selects the payouts of a pain.001 file by the time at which they were recorded.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PayoutFileQuery {
    /// The period's first millisecond. Use the `end_ms` of the previous file. An earlier payout that no file has is included.
    pub start_ms: u64,
    /// The millisecond after the period. It must have passed.
    pub end_ms: u64,
    /// The bank's account that pays, as an IBAN or as `BIC/ACCOUNT`.
    pub debtor_account: String,
    /// The `MsgId` of an earlier file that the payment system will never execute. The new file takes over its payouts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replace: Option<String>,
}

/// A withdrawal that names this bank as the paying bank.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct WithdrawalRecord {
    /// The withdrawal.
    pub reference: PaymentReference,
    /// The amount to pay.
    pub amount: Amount,
    /// The time of its block.
    pub time_ms: u64,
    /// The beneficiary as the customer typed it, if `claim` is present.
    pub beneficiary: Option<String>,
    /// The claim for `POST /payouts`. It is absent if the wallet has not encrypted it to this bank's key.
    pub claim: Option<WithdrawalClaim>,
}

/// A position in the event feed. It names a position in the ledger, so every console of the bank understands it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EventCursor {
    pub(crate) next_sequence: u64,
    /// Identifies the newest restart of the ledger that the issuing console knew.
    pub(crate) restart_time_ms: u64,
}

impl fmt::Display for EventCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "E{}-{}", self.next_sequence, self.restart_time_ms)
    }
}

impl FromStr for EventCursor {
    type Err = ConsoleError;

    fn from_str(text: &str) -> crate::Result<Self> {
        let parse_number = |text: &str| text.parse::<i64>().ok()?.try_into().ok();
        let cursor = text.trim().strip_prefix('E').and_then(|text| text.split_once('-')).and_then(|(first, second)| {
            Some(Self { next_sequence: parse_number(first)?, restart_time_ms: parse_number(second)? })
        });
        cursor.ok_or_else(|| ErrorCode::InvalidInput.with_message("expected a cursor of the feed, such as E1042-0"))
    }
}

septet_crypto::impl_serde_as_text!(EventCursor);

/// Selects the next events.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct EventQuery {
    /// The cursor of the last processed event or page. Without one, the feed starts at genesis.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor: Option<EventCursor>,
    /// The most events to return, from 1 to 10,000. The default is 10,000.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<usize>,
}

/// What an [`Event`] reports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum EventContent {
    /// This bank has credited an account.
    Deposit {
        /// The bank's reference, unless a restore has lost its record or another console has made the deposit.
        reference: Option<String>,
        /// The credited account.
        account_id: AccountId,
        /// The amount.
        amount: Amount,
    },
    /// This bank owes a withdrawal.
    Withdrawal {
        /// The withdrawal.
        reference: PaymentReference,
        /// The amount to pay.
        amount: Amount,
        /// See [`WithdrawalRecord::claim`].
        claim: Option<WithdrawalClaim>,
    },
    /// The ledger has noted that this bank pays a withdrawal. This is no instruction to pay.
    Payout {
        /// The withdrawal.
        reference: PaymentReference,
        /// Its amount.
        amount: Amount,
    },
    /// This bank has returned a withdrawal to the account that made it.
    Return {
        /// The withdrawal.
        reference: PaymentReference,
        /// The credited account.
        account_id: AccountId,
        /// The amount.
        amount: Amount,
    },
    /// A court order of any bank has committed. Only a caller that may view orders gets these.
    Order {
        /// The order.
        order_id: OrderId,
        /// Its kind.
        order_kind: OrderKind,
    },
}

/// One entry of the ledger that concerns this bank.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Event {
    /// The position after this event.
    pub cursor: EventCursor,
    /// The entry's index in the ledger.
    pub sequence: u64,
    /// The time of its block.
    pub time_ms: u64,
    /// What has happened.
    #[serde(flatten)]
    pub content: EventContent,
}

/// Consecutive events, in ledger order.
#[derive(Clone, Debug, Serialize, Deserialize, utoipa::ToSchema)]
pub struct EventPage {
    /// The events. There can be none although `has_more` is true.
    pub events: Vec<Event>,
    /// The cursor for the next request.
    pub cursor: EventCursor,
    /// Whether the next request should follow at once.
    pub has_more: bool,
}
