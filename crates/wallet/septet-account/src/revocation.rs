//! Revokes the payments that a lost copy of the wallet may have submitted, by consuming every state that can pay.
//!
//! That costs one operation for each subaccount with money, so it precedes only the results that such a payment could
//! make wrong: the report of a failure, and whatever follows [`crate::Input::RevokeAttempts`].

use crate::chains::{Chains, list_subaccounts};
use crate::records::WorkingValue;
use crate::step::Step;
use crate::{Account, PaymentId};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::Subaccount;

const UNKNOWN_EXPIRY_MS: u64 = u64::MAX;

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

/// Returns the block time until which a saved attempt can make the payment `id`.
pub(crate) fn find_submission_expiry_ms(chains: &Chains, id: PaymentId) -> Option<u64> {
    let (_, attempt) = chains.list_attempts().find(|(_, attempt)| attempt.payment == Some(id))?;
    attempt.submissions.as_ref().map(|submissions| submissions.expiry_ms)
}

/// Applies a sign of another copy.
///
/// That copy may have reported any saved payment as failed, so each needs a new command. A submitted one continues
/// while its submission can commit, because no copy reports a failure before that.
pub(crate) fn record_copy(account: &mut Account, step: &mut Step) {
    account.payments.expire_resumed_payments(step, |id| find_submission_expiry_ms(&account.chains, id).unwrap_or(0));
    // No copy can have submitted a payment before the opening.
    if account.chains[Subaccount::MAIN].head.is_some() {
        if account.progress.other_attempts == OtherAttempts::Absent {
            account.progress.other_attempts = OtherAttempts::Possible;
        }
        set_other_attempts_expiry(account, step, UNKNOWN_EXPIRY_MS);
    }
}

fn set_other_attempts_expiry(account: &mut Account, step: &mut Step, expiry_ms: u64) {
    account.other_attempts_expiry_ms = expiry_ms;
    step.write_working(WorkingValue::OtherAttemptsExpiry(expiry_ms));
}

/// Sets the expiry of a lost copy's attempts, in the first step after the sign of that copy that has a block time.
pub(crate) fn date_other_attempts(account: &mut Account, step: &mut Step) {
    if let (UNKNOWN_EXPIRY_MS, Some(expiry_ms)) = (account.other_attempts_expiry_ms, account.anchor_expiry_ms) {
        set_other_attempts_expiry(account, step, expiry_ms);
    }
}

pub(crate) fn request_revocation(account: &mut Account) {
    if account.progress.other_attempts == OtherAttempts::Possible {
        account.progress.other_attempts = OtherAttempts::ToRevoke;
    }
}

/// Returns whether failures wait for a revocation. A frozen account can consume no state, so its failures wait only until
/// the other attempts have expired.
pub(crate) fn is_delaying_failures(account: &Account) -> bool {
    account.progress.other_attempts != OtherAttempts::Absent
        && account.frozen_time_ms.is_none_or(|time_ms| time_ms <= account.other_attempts_expiry_ms)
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
