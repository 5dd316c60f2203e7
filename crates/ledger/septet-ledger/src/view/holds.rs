//! The queries about holds and seizures, for a bank's own processes.

use crate::{
    CertificateError, CommitCertificate, CommitteeSource, HoldId, Operation, OrderEffect, RowOutcome, Sequence,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{AccountId, Amount, OrderId};
use serde::Serialize;

/// A hold of which something remains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ActiveHold {
    /// The row that placed the hold.
    pub id: HoldId,
    /// What lifts and seizures have left of the row's amount.
    pub amount: Amount,
    /// The row's priority.
    pub priority: u16,
    /// The row's expiry.
    pub expiry_ms: Option<u64>,
    /// The order's sequence number. No payment with a higher one passes the hold while it is active.
    pub cutoff: Sequence,
}

/// The state of an account that has an active hold, or seized money that it has not burned.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct AccountHolds {
    /// Every hold, lift, expiry and seizure raises it to a value that no account has had.
    pub version: u64,
    /// The order that set `version`, or the first entry after the expiry that did.
    pub version_sequence: Sequence,
    /// The cutoff from which the account has been held without interruption.
    pub held_since: Sequence,
    /// What courts have seized, and the owner has not burned.
    pub seized: Amount,
    /// The value of `seized` when `version` was set.
    pub seized_at_version: Amount,
    /// The account's last burn.
    pub last_burn: Option<Sequence>,
    /// The active holds by rank: by priority, then by cutoff, and then by row.
    pub holds: Vec<ActiveHold>,
}

impl AccountHolds {
    /// Returns the balance that a payment must leave.
    pub fn get_floor(&self) -> Amount {
        Amount(self.holds.iter().fold(self.seized.0, |floor, hold| floor.saturating_add(hold.amount.0)))
    }

    /// Returns what the hold has caught, which is the most that a seizure may take, if the account had at least `sum`
    /// just before the entry `sum_sequence`. Returns `None` if the hold is not active, or `sum` precedes the version.
    ///
    /// The results for an account's holds total at most `min(sum, floor) - seized`.
    pub fn compute_caught(&self, hold_id: &HoldId, sum: Amount, sum_sequence: Sequence) -> Option<Amount> {
        let rank = self.holds.iter().position(|hold| hold.id == *hold_id)?;
        // `sum` still includes what was burned later, so that must count as seized.
        let has_later_burn = self.last_burn.is_some_and(|sequence| sequence >= sum_sequence);
        let seized = if has_later_burn { self.seized_at_version } else { self.seized };
        let claims = self.holds[..rank].iter().map(|hold| hold.amount).chain([seized]);
        let remainder = claims.fold(sum.0, |remainder, claim| remainder.saturating_sub(claim.0));
        (sum_sequence >= self.version_sequence).then_some(Amount(remainder).min(self.holds[rank].amount))
    }
}

/// Asks for the holds of each account. It reads no history.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FindHolds(pub Vec<AccountId>);

/// The holds of some accounts at one certified checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HoldStatus {
    /// The checkpoint's number of entries.
    pub entry_count: u64,
    /// The checkpoint's time.
    pub time_ms: u64,
    /// One element for each account, which is `None` if the account is not held.
    pub accounts: Vec<Option<AccountHolds>>,
}

/// Asks for the id of the hold or balance order with this sequence number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetInquiryId(pub Sequence);

/// Asks for the totals of all accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetHoldTotals;

/// Totals in minor units. All balances and notes exceed the supply by `seized - burned`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct HoldTotals {
    /// The number of held accounts.
    pub account_count: u64,
    /// The sum of the active holds.
    pub held: u128,
    /// The sum of all seizures since genesis.
    pub seized: u128,
    /// The sum of all burns since genesis.
    pub burned: u128,
}

/// Asks for the outcome of each row of a committed hold, lift or seizure order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GetOrderOutcomes(pub OrderId);

/// The outcomes of an order's rows, with the proof that the ledger has them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommittedOutcomes {
    /// The order.
    pub order_id: OrderId,
    /// One outcome for each row.
    pub outcomes: Vec<RowOutcome>,
    /// The certificate of the entry that follows the order's.
    pub certificate: CommitCertificate,
}

impl CommittedOutcomes {
    /// Checks that the ledger of `committees` has these outcomes for the order.
    pub fn verify(&self, committees: &impl CommitteeSource) -> Result<(), CertificateError> {
        let effect = OrderEffect::Outcomes { order_id: self.order_id, outcomes: self.outcomes.clone() };
        self.certificate.verify(committees, &Operation::Effect(effect).compute_hash())
    }
}
