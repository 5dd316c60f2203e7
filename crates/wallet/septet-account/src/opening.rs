//! The account's opening, as a snapshot has it.
//!
//! An opening is public and names its account, and few share a range of the ledger. A restore that read its range would
//! therefore show the banks whose restore it is.

use crate::Account;
use crate::committed::Effects;
use crate::records::IndexKey;
use crate::rollback::UndoRecord;
use crate::settlement::{Location, settle_effects};
use crate::step::Step;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{AccountState, Subaccount};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Opening {
    state: AccountState,
    location: Location,
    is_parallel: bool,
    absorbed_positions: Vec<u64>,
}

/// Returns the opening from the records that undo the first two operations, if the account has one.
pub(crate) fn read_opening(account: &Account, step: &mut Step) -> Option<Opening> {
    let mut read_undo = |counter| step.read_index::<UndoRecord>(IndexKey::Undo(Subaccount::MAIN, counter));
    let mut head = account.chains[Subaccount::MAIN].head?;
    if head.state.counter > 1 {
        head = read_undo(2)?.previous_head?;
    }
    let location = Location { sequence: head.sequence, time_ms: head.time_ms, position: head.position };
    let absorbed_positions = read_undo(1)?.absorbed_positions;
    Some(Opening { state: head.state, location, is_parallel: head.is_parallel, absorbed_positions })
}

/// Settles the `opening` of a snapshot that reflects the same restarts as `account`.
pub(crate) fn settle_opening(account: &mut Account, step: &mut Step, opening: Opening) {
    let Opening { state, location, is_parallel, absorbed_positions } = opening;
    let effects = Effects { state, is_parallel, absorbed_positions, payment: None, alias: None, own_output: None };
    settle_effects(account, step, effects, location, &[], false);
}
