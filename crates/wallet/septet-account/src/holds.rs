//! What the wallet knows of the holds on its account, and the burn of what a court has seized.

use crate::Account;
use crate::attempts::start_attempt;
use crate::chains::Action;
use crate::planner::{list_idle_subaccounts, plan_gathering};
use crate::revocation::{OtherAttempts, request_revocation};
use crate::step::Step;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{Amount, HeldAmounts};

/// The account's amounts in the freeze list, less those of the burns since. They decide only a batch, which follows a sync,
/// since a lift may have lowered them. The leaf in a witness decides each payment.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct KnownHolds {
    /// The sum of the active holds.
    pub held: Amount,
    pub seized: Amount,
    /// The amounts include all entries up to this block time.
    time_ms: u64,
    /// The block time of the account's last burn.
    burn_time_ms: u64,
}

impl KnownHolds {
    /// Adopts the `amounts` of a freeze list from block time `time_ms` or later. Returns `false` if it may lack a burn.
    pub fn update_amounts(&mut self, amounts: Option<HeldAmounts>, time_ms: u64) -> bool {
        let Some(HeldAmounts { floor, seized }) = amounts else {
            (self.held, self.seized) = Default::default();
            return true;
        };
        let is_current = time_ms >= self.burn_time_ms;
        if is_current {
            (self.held, self.seized, self.time_ms) = (floor.checked_sub(seized).unwrap_or_default(), seized, time_ms);
        }
        is_current
    }

    pub fn record_burn(&mut self, amount: Amount, time_ms: u64) {
        self.burn_time_ms = self.burn_time_ms.max(time_ms);
        if time_ms > self.time_ms {
            self.seized = self.seized.checked_sub(amount).unwrap_or_default();
        }
    }
}

/// Starts the burn of all seized money, or gathers that money in one subaccount. Returns whether a burn is due or running.
///
/// A burn names the account and its amount. It therefore absorbs no note, whose nullifier banks may have seen, and is
/// never split, which would show a subaccount's balance.
pub(crate) fn plan_burn(account: &mut Account, step: &mut Step) -> bool {
    let seized = account.progress.holds.seized;
    if account.chains.find_attempt(|attempt| matches!(attempt.action, Action::Burn(_))).is_some() {
        return true;
    }
    let may_burn = account.may_burn && account.frozen_time_ms.is_none();
    if !may_burn || seized == Amount::ZERO || account.get_balance().total < seized.into() {
        return false;
    }
    // A lost copy's private attempt may have shown banks the nullifier of the state that the burn would consume.
    if account.progress.other_attempts != OtherAttempts::Absent {
        request_revocation(account);
        return false;
    }
    let idle = list_idle_subaccounts(account);
    match idle.iter().find(|&&subaccount| account.chains[subaccount].get_balance() >= seized.into()) {
        Some(&subaccount) => start_attempt(account, step, subaccount, (Action::Burn(seized), None), Vec::new()),
        None => plan_gathering(account, step, seized.into(), &idle),
    }
    true
}
