//! Takes each pending payment to a certificate, or to the certainty that it will never have one.

use super::lookup::Scope;
use super::session::SessionState;
use super::{SettledPayment, Wallet};
use crate::{PaymentId, Result, WalletError};
use futures::future::join_all;
use septet_api::{ApiError, ErrorCode};
use septet_ledger::{CommitCertificate, Payment};
use std::collections::BTreeMap;
use tokio::time::Instant;

/// A slow device can miss every interval of a run of freezes, so it keeps proving for this many timeouts.
const FREEZE_TIMEOUT_FACTOR: u32 = 15;

impl Wallet {
    /// Submits the pending payments, and proves them again if a freeze or the retirement of a circuit has invalidated
    /// their proofs. On success, each has either committed or been released. Returns the certificates that the
    /// submissions produced.
    ///
    /// A frozen account submits nothing, and fails with [`WalletError::Frozen`] while a payment is pending.
    pub async fn submit_pending_payments(&mut self) -> Result<BTreeMap<PaymentId, SettledPayment>> {
        let result = self.submit_until_final().await.map_err(WalletError::into_pending);
        let settled = std::mem::take(&mut self.settled_payments);
        result.map(|()| settled)
    }

    async fn submit_until_final(&mut self) -> Result<()> {
        // The deadline restarts whenever a payment commits.
        let mut first_rejection_times = BTreeMap::new();
        while let Some(rejection) = self.submit_once().await? {
            use ErrorCode::{ExpiredAnchor, SpentNullifier, UnknownAnchor};
            if !rejection.code.is_outdated_proof()
                && !matches!(rejection.code, SpentNullifier | ExpiredAnchor | UnknownAnchor)
            {
                return Err(WalletError::Rejected(rejection));
            }
            let factor = if rejection.code.is_outdated_proof() { FREEZE_TIMEOUT_FACTOR } else { 1 };
            let elapsed =
                first_rejection_times.entry(self.settled_payments.len()).or_insert_with(Instant::now).elapsed();
            if elapsed > self.banks.get_timeout() * factor {
                return Err(WalletError::Pending(rejection.message));
            }
            self.recover_from_rejection(rejection.code).await?;
        }
        Ok(())
    }

    /// Submits the latest attempt of each uncommitted payment. Returns a rejection if there is any.
    async fn submit_once(&mut self) -> Result<Option<ApiError>> {
        let outcome = match self.list_uncommitted_payments().as_slice() {
            [] => return Ok(None),
            [(position, payment)] if self.session_state == SessionState::ReadyToPay => {
                self.submit_new_payment(*position, payment).await
            }
            _ => self.resubmit_payments().await,
        };
        self.close_session();
        self.save_state()?;
        outcome
    }

    /// Submits `payment` in the session of its context, and then asks the same banks for its change.
    async fn submit_new_payment(&mut self, input_position: u64, payment: &Payment) -> Result<Option<ApiError>> {
        self.session_state = SessionState::Open;
        let settled = match self.banks.submit_payment(payment).await? {
            Ok(certificate) => self.record_certificate(input_position, certificate),
            Err(rejection) => return Ok(Some(rejection)),
        };
        self.save_state()?;
        self.fetch_change(input_position, &settled).await;
        Ok(None)
    }

    /// Submits each uncommitted payment in a session of its own, unless the account has been frozen.
    ///
    /// Any other wallet would prove again after the rejection, so banks could attribute a payment that is only repeated
    /// to the few accounts of the latest freezes.
    async fn resubmit_payments(&mut self) -> Result<Option<ApiError>> {
        self.open_session().await;
        self.update_status(0).await?;
        self.close_session();
        if self.is_frozen() {
            self.run_lookups(Scope::PendingChange).await?;
            return if self.list_uncommitted_payments().is_empty() { Ok(None) } else { Err(WalletError::Frozen) };
        }
        let submit_payment = |(position, payment): (u64, Payment)| {
            let session = self.open_concurrent_session();
            async move { (position, session.await.submit_payment(&payment).await) }
        };
        let submissions = Vec::from_iter(self.list_uncommitted_payments().into_iter().map(submit_payment));
        let mut outcome = Ok(None);
        for (position, result) in join_all(submissions).await {
            match result {
                Ok(Ok(certificate)) => drop(self.record_certificate(position, certificate)),
                failure => outcome = failure.map(Result::err),
            }
        }
        Ok(outcome?)
    }

    /// Returns the position of input 0 and the latest attempt of each payment without a certificate.
    fn list_uncommitted_payments(&self) -> Vec<(u64, Payment)> {
        let uncommitted = self.state.pending.iter().filter(|pending| !pending.is_committed);
        uncommitted.map(|pending| (pending.inputs.0, pending.payment.clone())).collect()
    }

    /// Records that the pending payment whose input 0 is at `input_position` has committed.
    pub(super) fn record_certificate(&mut self, input_position: u64, certificate: CommitCertificate) -> SettledPayment {
        self.record_checkpoint(&certificate.certified_checkpoint.checkpoint);
        let pending = self.account.state.pending.iter_mut().find(|pending| pending.inputs.0 == input_position);
        let pending = pending.expect("a payment is saved before its submission");
        pending.is_committed = true;
        let (transfer, salt, body) = (pending.instruction.transfer.clone(), pending.salt, pending.payment.body.clone());
        let (id, reference) = (transfer.id, certificate.entry.to_reference());
        self.account.record_sent_payment(transfer, salt, (reference, certificate.entry.time_ms), None);
        let settled = SettledPayment { reference, body, certificate, was_already_paid: false };
        self.settled_payments.insert(id, settled.clone());
        settled
    }
}
