//! The states of an order, and the transitions between them.
//!
//! A console stores facts about an order, which arrive in any sequence from its officers, the other banks and the
//! ledger. The status is a function of these facts. The database calls this module through SQL functions, both to
//! compute the status and to refuse a write that is no valid transition.

use septet_crypto::{BANK_COUNT, QUORUM};

use super::define_text_enum;

define_text_enum! {
    /// The state of an order at one bank.
    OrderStatus {
        /// A maker has entered it. No other bank sees it until a checker approves.
        Draft,
        /// It has fewer than five approvals.
        Pending,
        /// It has five approvals and is being submitted to the ledger, which may refuse it for a temporary cause.
        Approved,
        /// It is in the ledger, and this bank is decrypting its result.
        Collecting,
        /// It is in the ledger, and any result for this bank is complete.
        Committed,
        /// Three or more banks have rejected it. It can still commit if some of them change their decisions.
        Rejected,
        /// Its proposer has withdrawn it. [`OrderReview::revocation_sequence`] tells whether that is final.
        Withdrawn,
        /// Its approval period has ended.
        Expired,
        /// The ledger can never accept it.
        Failed,
    }
}

impl OrderStatus {
    /// Returns whether the order is being approved or executed.
    pub fn is_in_progress(self) -> bool {
        matches!(self, Self::Draft | Self::Pending | Self::Approved | Self::Collecting)
    }

    /// Returns whether the order accepts decisions.
    pub fn is_open(self) -> bool {
        matches!(self, Self::Draft | Self::Pending | Self::Rejected)
    }

    /// Returns whether the order has ended without an effect.
    pub fn is_void(self) -> bool {
        matches!(self, Self::Withdrawn | Self::Expired | Self::Failed)
    }

    /// Returns the status at `time_ms` of an order that has this stored status. Expiry itself is never stored.
    pub(crate) fn apply_expiry(self, approval_deadline_ms: u64, time_ms: u64) -> Self {
        if self.is_open() && approval_deadline_ms < time_ms { Self::Expired } else { self }
    }

    /// Returns the last time at which an order with this stored status is in progress, for the index of the queue.
    pub(crate) fn compute_progress_end(self, approval_deadline_ms: u64) -> u64 {
        match (self.is_in_progress(), self.is_open()) {
            (true, true) => approval_deadline_ms,
            (true, false) => i64::MAX as u64,
            (false, _) => 0,
        }
    }

    /// Returns whether the stored status may change from `self` to `next`.
    pub(crate) fn allows_transition(self, next: Self) -> bool {
        use OrderStatus::*;
        match (self, next) {
            (Expired, _) | (_, Expired) => false,
            // The ledger has the last word, even on an order whose withdrawal came too late.
            (_, Collecting | Committed) => true,
            // Decisions arrive, an approval replaces a rejection, and a replaced key voids an approval.
            (Draft | Pending | Rejected | Approved, _) => true,
            // A restart of the ledger has lost the order's block, so its decisions count again.
            (Collecting | Committed, _) => true,
            // No decision revives an order that has ended.
            (Withdrawn | Failed, _) => self == next,
        }
    }
}

/// What a console has stored about the progress of one order.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OrderFacts {
    pub is_committed: bool,
    /// Whether this bank is a recipient, and has not stored the result yet.
    pub awaits_result: bool,
    /// Whether the ledger has refused the order for a permanent cause.
    pub is_refused: bool,
    pub is_withdrawn: bool,
    pub approval_count: usize,
    pub rejection_count: usize,
    pub is_draft: bool,
}

impl OrderFacts {
    /// Returns the stored status. The first fact that holds decides.
    pub fn derive_status(self) -> OrderStatus {
        match self {
            Self { is_committed: true, awaits_result: true, .. } => OrderStatus::Collecting,
            Self { is_committed: true, .. } => OrderStatus::Committed,
            Self { is_refused: true, .. } => OrderStatus::Failed,
            Self { is_withdrawn: true, .. } => OrderStatus::Withdrawn,
            Self { approval_count, .. } if approval_count >= QUORUM => OrderStatus::Approved,
            Self { rejection_count, .. } if BANK_COUNT < QUORUM + rejection_count => OrderStatus::Rejected,
            Self { is_draft: true, .. } => OrderStatus::Draft,
            _ => OrderStatus::Pending,
        }
    }
}
