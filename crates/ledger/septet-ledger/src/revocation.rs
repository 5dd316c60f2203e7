//! A proposer's revocation of its order, from rule version 2.
//!
//! An order and its revocation exclude each other: execution looks up the id of each when it meets the other. Both ids
//! are in the index of unique keys, so a revocation needs no further state.

use crate::{BankAction, Operation, SignedAction, operation::compute_action_digest};
use septet_crypto::{BankId, Digest, LedgerId, OrderId};

/// Returns the id of the operation with which `proposer` revokes the order `order_id`.
pub fn compute_revocation_id(ledger_id: &LedgerId, proposer: BankId, order_id: OrderId) -> Digest {
    compute_action_digest(ledger_id, proposer, &BankAction::RevokeOrder(order_id))
}

impl Operation {
    /// Returns the id of the operation that, once committed, excludes this one, whose id is `own_id`.
    pub(crate) fn compute_conflicting_id(&self, ledger_id: &LedgerId, own_id: Digest) -> Option<Digest> {
        match self {
            Self::Order(order) => Some(compute_revocation_id(ledger_id, order.content.proposer, OrderId(own_id))),
            Self::Bank(SignedAction { action: BankAction::RevokeOrder(order_id), .. }) => Some(order_id.0),
            Self::Payment(_)
            | Self::Bank(_)
            | Self::Resolution(_)
            | Self::Account(_)
            | Self::Sweep(_)
            | Self::Effect(_) => None,
        }
    }
}
