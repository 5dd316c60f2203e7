//! The rows of orders that hold, release and seize amounts, and what execution records of them.

use crate::{OrderError, Sequence};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{AccountId, Amount, DecodeError, Digest, OrderId, hash_value};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, fmt, str::FromStr};

/// Most rows in one hold, lift or seizure order. The largest such order fits one batch.
pub const MAX_HOLD_ROWS: usize = 30_000;

/// Returns a row's `case_hash`. The random `salt` keeps a reader of the ledger from guessing `case_number`.
pub fn compute_case_hash(salt: &Digest, case_number: &str) -> Digest {
    hash_value("septet/row-case/v1", &(salt, case_number))
}

/// The row that placed a hold, written like `<order id>:<row index>`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct HoldId {
    /// The hold order.
    pub order_id: OrderId,
    /// The index among its rows, from 0.
    pub row_index: u32,
}

impl fmt::Display for HoldId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.order_id, self.row_index)
    }
}

impl FromStr for HoldId {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let create_error = || DecodeError::new("expected a hold id: an order id, a colon and a row index");
        let (order_id, row_index) = text.split_once(':').ok_or_else(create_error)?;
        Ok(Self { order_id: order_id.parse()?, row_index: row_index.trim().parse().map_err(|_| create_error())? })
    }
}

septet_crypto::impl_serde_as_text!(HoldId);

/// One new hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct HoldRow {
    /// The debtor.
    pub account: AccountId,
    /// The amount by which the account's floor rises.
    pub amount: Amount,
    /// A hold with a lower value catches the account's money first.
    pub priority: u16,
    /// The block time, in Unix milliseconds, from which the hold no longer applies.
    pub expiry_ms: Option<u64>,
    /// The result of [`compute_case_hash`].
    pub case_hash: Digest,
}

/// The release of a hold, or of a part of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct LiftRow {
    /// The debtor.
    pub account: AccountId,
    /// An active hold on `account`.
    pub hold_id: HoldId,
    /// The released amount, or `None` for all that remains of the hold.
    pub amount: Option<Amount>,
    /// The result of [`compute_case_hash`].
    pub case_hash: Digest,
}

/// The seizure of money that a hold has caught.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SeizureRow {
    /// The debtor.
    pub account: AccountId,
    /// An active hold on `account`.
    pub hold_id: HoldId,
    /// The [version](crate::view::AccountHolds::version) at which the approvers have checked `amount`.
    pub version: u64,
    /// The seized amount.
    pub amount: Amount,
    /// The result of [`compute_case_hash`].
    pub case_hash: Digest,
}

/// Identifies a committed hold or balance order together with all that precedes it on the ledger.
///
/// A restart can lose such an order and commit it again, at the same sequence number but after other payments. It then has
/// another `history_hash`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct InquiryId {
    /// The order's sequence number.
    pub sequence: Sequence,
    /// Commits to the earlier blocks, the time of the order's block, the earlier entries and the order.
    pub history_hash: Digest,
}

/// What execution did with one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum RowOutcome {
    /// The row has held, released or seized `amount`.
    Applied { amount: Amount },
    /// The row has changed nothing.
    Refused { cause: RowRefusal },
}

/// Why a row has changed nothing. The snake-case variant names are stable error codes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, thiserror::Error)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RowRefusal {
    #[error("hold_id is not an active hold on the account")]
    UnknownHold,
    #[error("the hold has expired")]
    Expired,
    #[error("the amount exceeds what remains of the hold")]
    ExcessAmount,
    #[error("a hold, lift, expiry or seizure has changed the account since the amount was checked")]
    StaleVersion,
    #[error("the account's holds would total more than the largest amount")]
    FloorOverflow,
    #[error("the account already has the largest number of active holds")]
    TooManyHolds,
    #[error("the account's shard of the freeze list has no capacity for another held account")]
    HoldListFull,
}

/// An entry that execution appends after that of an order. Nobody can submit one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum OrderEffect {
    /// The outcome of each row. It is the entry that follows every hold, lift or seizure order.
    Outcomes { order_id: OrderId, outcomes: Vec<RowOutcome> },
    /// A public note with the total of a seizure's applied rows. It follows their outcomes unless that total is 0.
    Credit { order_id: OrderId, recipient: AccountId, amount: Amount },
}

/// Checks that no row has an amount of 0, and that no two rows name the same hold.
pub(crate) fn validate_rows(rows: impl Iterator<Item = (Option<HoldId>, Option<Amount>)>) -> Result<(), OrderError> {
    let mut hold_ids = BTreeSet::new();
    for (row_index, (hold_id, amount)) in rows.enumerate() {
        if amount == Some(Amount::ZERO) {
            return Err(OrderError::ZeroAmount { row_index });
        }
        if hold_id.is_some_and(|hold_id| !hold_ids.insert(hold_id)) {
            return Err(OrderError::RepeatedHold { row_index });
        }
    }
    Ok(())
}
