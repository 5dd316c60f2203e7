//! Revokes the payments that a lost copy of the wallet may have submitted, by consuming every state that can pay.
//!
//! That costs one operation for each subaccount with money, so it precedes only the results that such a payment could
//! make wrong: the report of a failure, and whatever follows [`crate::Input::RevokeAttempts`].

use crate::Account;
use crate::chains::list_subaccounts;
use crate::step::Step;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::Subaccount;

/// Whether attempts of another copy can commit.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum OtherAttempts {
    /// There has been no sign of another copy since the last revocation.
    #[default]
    Absent,
    Possible,
    /// The revocation starts at the end of the next scan, which finds the latest states.
    ToRevoke,
    Revoking,
}

/// No copy can have submitted a payment before the opening.
pub(crate) fn record_copy(account: &mut Account) {
    if account.progress.other_attempts == OtherAttempts::Absent && account.chains[Subaccount::MAIN].head.is_some() {
        account.progress.other_attempts = OtherAttempts::Possible;
    }
}

pub(crate) fn request_revocation(account: &mut Account) {
    if account.progress.other_attempts == OtherAttempts::Possible {
        account.progress.other_attempts = OtherAttempts::ToRevoke;
    }
}

/// Returns whether failures wait for a revocation. A frozen account can consume no state, so its failures do not.
pub(crate) fn is_delaying_failures(account: &Account) -> bool {
    account.progress.other_attempts != OtherAttempts::Absent && account.frozen_time_ms.is_none()
}

/// Marks the states to consume, if a revocation is requested. The caller has just completed a scan.
pub(crate) fn start_revocation(account: &mut Account, step: &mut Step) {
    if account.progress.other_attempts != OtherAttempts::ToRevoke {
        return;
    }
    account.progress.other_attempts = OtherAttempts::Revoking;
    for subaccount in list_subaccounts() {
        let chain = &mut account.chains[subaccount];
        // Only subaccount 0 pays from a state without money, with the note that it absorbs.
        if chain.head.is_some() && (subaccount == Subaccount::MAIN || chain.get_balance() > 0) {
            chain.exposed_state_count = chain.exposed_state_count.max(chain.get_counter() + 1);
            account.chains.save_chain(step, subaccount);
        }
    }
}

pub(crate) fn finish_revocation(account: &mut Account) {
    if account.progress.other_attempts == OtherAttempts::Revoking
        && list_subaccounts().all(|subaccount| !account.chains[subaccount].is_exposed())
    {
        account.progress.other_attempts = OtherAttempts::Absent;
    }
}
