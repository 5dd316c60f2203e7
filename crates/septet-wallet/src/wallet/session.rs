//! The rule for connections: a session has one purpose and closes after its last request. The next one starts after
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
        self.open_after_delay(self.state.payment_delay.draw_session_delay(get_clock_time_ms())).await;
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

    /// Like [`Self::close_session`], for an operation that saves nothing else. The next command needs the session's time.
    pub(super) fn close_and_save_session(&mut self) {
        self.close_session();
        // A full disk must not withhold the certificate or the receipt of a committed payment.
        self.save_state().ok();
    }

    /// Returns the session, which closes when the caller drops it.
    pub(super) fn take_session(&mut self) -> Banks {
        (self.session_state, self.round_status) = (SessionState::Closed, None);
        self.record_session();
        let next_banks = self.banks.isolate_connections();
        std::mem::replace(&mut self.banks, next_banks)
    }

    /// Returns one of several concurrent sessions, after its own delay. Call [`Self::record_session`] after the last.
    pub(super) fn open_concurrent_session(&self) -> impl Future<Output = Banks> + use<> {
        let (banks, delay) = (self.banks.isolate_connections(), self.state.payment_delay.draw_delay());
        async move {
            wait_for_delay(delay).await;
            banks
        }
    }

    /// Makes the next session wait, even if it belongs to the next command.
    pub(super) fn record_session(&mut self) {
        self.account.state.payment_delay.record_session(get_clock_time_ms());
    }

    async fn open_after_delay(&mut self, delay: Duration) {
        wait_for_delay(delay).await;
        self.session_state = SessionState::Open;
        self.record_session();
    }
}
