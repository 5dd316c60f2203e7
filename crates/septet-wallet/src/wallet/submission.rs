//! Takes each pending payment to a certificate, or to the certainty that it will never have one.

use super::{SettledPayment, Wallet};
use crate::{Banks, PaymentId, Result, WalletError};
use futures::future::join_all;
use septet_api::{ApiError, ErrorCode};
use septet_ledger::CommitCertificate;
use std::collections::BTreeMap;
use tokio::time::Instant;

/// A slow device can miss every interval of a run of freezes, so it keeps proving for this many timeouts.
const FREEZE_TIMEOUT_FACTOR: u32 = 15;

impl Wallet {
    /// Submits the pending payments, and proves them again if a freeze or the retirement of a circuit has invalidated
    /// their proofs. On success, each has either committed or been released. Returns the certificates that the
    /// submissions produced.
    pub async fn submit_pending_payments(&mut self) -> Result<BTreeMap<PaymentId, SettledPayment>> {
        let mut settled = BTreeMap::new();
        match self.submit_until_final(&mut settled).await {
            Err(WalletError::Unavailable(cause)) => Err(WalletError::Pending(cause)),
            result => result.map(|()| settled),
        }
    }

    async fn submit_until_final(&mut self, settled: &mut BTreeMap<PaymentId, SettledPayment>) -> Result<()> {
        // The deadline restarts whenever a payment commits.
        let mut first_rejection_times = BTreeMap::new();
        while let Some(rejection) = self.submit_once(settled).await? {
            use ErrorCode::{ExpiredAnchor, SpentNullifier, UnknownAnchor};
            if !rejection.code.is_outdated_proof()
                && !matches!(rejection.code, SpentNullifier | ExpiredAnchor | UnknownAnchor)
            {
                return Err(WalletError::Rejected(rejection));
            }
            let factor = if rejection.code.is_outdated_proof() { FREEZE_TIMEOUT_FACTOR } else { 1 };
            let elapsed = first_rejection_times.entry(settled.len()).or_insert_with(Instant::now).elapsed();
            if elapsed > self.banks.get_timeout() * factor {
                return Err(WalletError::Pending(rejection.message));
            }
            self.recover_from_rejection(rejection.code).await?;
        }
        Ok(())
    }

    /// Submits the latest attempt of each uncommitted payment. Returns a rejection if there is any.
    async fn submit_once(&mut self, settled: &mut BTreeMap<PaymentId, SettledPayment>) -> Result<Option<ApiError>> {
        let indexes: Vec<_> =
            (0..self.state.pending.len()).filter(|&index| !self.state.pending[index].is_committed).collect();
        if indexes.is_empty() {
            return Ok(None);
        }
        self.wait_after_reads().await;
        // A bank can link the payments of one session.
        let get_session = |_| if indexes.len() == 1 { self.banks.clone() } else { self.banks.isolate_connections() };
        let sessions = indexes.iter().map(get_session);
        let submit = |(banks, &index): (Banks, &usize)| {
            let payment = &self.state.pending[index].payment;
            async move { banks.submit_payment(payment).await }
        };
        let submissions: Vec<_> = sessions.zip(&indexes).map(submit).collect();
        let mut outcome = Ok(None);
        for (result, index) in join_all(submissions).await.into_iter().zip(indexes) {
            match result {
                Ok(Ok(certificate)) => settled.extend([self.record_certificate(index, certificate)]),
                failure => outcome = failure.map(Result::err),
            }
        }
        self.save_state()?;
        outcome
    }

    fn record_certificate(&mut self, index: usize, certificate: CommitCertificate) -> (PaymentId, SettledPayment) {
        self.account.state.height = self.state.height.max(certificate.certified_checkpoint.checkpoint.height);
        let pending = &mut self.account.state.pending[index];
        pending.is_committed = true;
        let (transfer, salt, body) = (pending.instruction.transfer.clone(), pending.salt, pending.payment.body.clone());
        let (id, reference) = (transfer.id, certificate.entry.to_reference());
        self.account.record_sent_payment(transfer, salt, (reference, certificate.entry.time_ms), None);
        (id, SettledPayment { reference, body, certificate, was_already_paid: false })
    }
}
