//! The rule for connections: a session has one purpose and closes after its last request. Each one starts after
//! an independent random delay, unless the ledger is known to be quiet.
//!
//! A monitor keeps its session, which carries only lookups that do not depend on what they find.

use super::Wallet;
use super::context::get_clock_time_ms;
use crate::Banks;
use std::time::Duration;
use tokio::time::sleep;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SessionState {
    Closed,
    Open,
    /// It has read the context of a round and nothing else, so it may carry one new payment.
    ReadyToPay,
}

async fn wait_for_delay(delay: Duration) {
    // Even a timer of zero takes up to a millisecond.
    if !delay.is_zero() {
        sleep(delay).await;
    }
}

impl Wallet {
    /// Replaces the session with one that banks cannot link to it.
    pub(super) async fn open_session(&mut self) {
        self.close_session();
        self.open_after_delay(self.state.payment_delay.draw_delay()).await;
    }

    /// Like [`Self::open_session`], for a session that names a payment without reading a checkpoint first.
    pub(super) async fn open_session_after_status(&mut self) {
        if self.state.payment_delay.is_quiet_unconfirmed() {
            self.open_session().await;
            // The status needs three banks, and the caller's request only one.
            self.update_status(0).await.ok();
        }
        self.open_session().await;
    }

    /// Returns whether the open session must start again, because its checkpoint shows that it needed a delay.
    /// `was_ledger_busy` is from before it opened.
    pub(super) fn has_missed_delay(&self, was_ledger_busy: bool) -> bool {
        !was_ledger_busy && self.state.payment_delay.is_ledger_busy()
    }

    /// Like [`Self::open_session`], for the lookups of a sync.
    pub(super) async fn open_sync_session(&mut self) {
        self.close_session();
        let (payment_delay, time_ms) = (&self.state.payment_delay, get_clock_time_ms());
        let delay = match self.session_state {
            SessionState::Closed => payment_delay.draw_sync_delay(time_ms),
            _ => payment_delay.get_sync_wait(time_ms),
        };
        self.open_after_delay(delay).await;
    }

    /// Continues the lookups of an operation, in a new session if it has read a note since the previous ones.
    pub(super) async fn resume_session(&mut self) {
        if self.session_state != SessionState::Open {
            self.open_session().await;
        }
    }

    /// Closes the connections now. Closing them later would show banks the end of the next delay.
    pub(super) fn close_session(&mut self) {
        if self.session_state != SessionState::Closed && self.needs_paths {
            drop(self.take_session());
        }
    }

    /// Returns the session, which closes when the caller drops it.
    pub(super) fn take_session(&mut self) -> Banks {
        (self.session_state, self.round_status) = (SessionState::Closed, None);
        let next_banks = self.banks.isolate_connections();
        std::mem::replace(&mut self.banks, next_banks)
    }

    /// Returns one of several concurrent sessions, after its own delay.
    pub(super) fn open_concurrent_session(&self) -> impl Future<Output = Banks> + use<> {
        let (banks, delay) = (self.banks.isolate_connections(), self.state.payment_delay.draw_delay());
        async move {
            wait_for_delay(delay).await;
            banks
        }
    }

    async fn open_after_delay(&mut self, delay: Duration) {
        wait_for_delay(delay).await;
        self.session_state = SessionState::Open;
    }
}
