//! The submission of one payment over the wallet's connections.

use super::collection::{DELAY_REPORT_TIME, create_timeout_error};
use super::{Banks, failures::Failures, reject_response, schedule::Attempt, tunnel::Silence};
use crate::{
    NetworkError, Result,
    settlement::{RETRY_TIMEOUT, rank_banks, settle_payment},
};
use parking_lot::Mutex;
use septet_api::{ApiClient, ApiError, ClientError, select_entry_worker};
use septet_crypto::{BankId, Nullifier};
use septet_ledger::{CommitCertificate, Payment, ProvenOperation};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// The interval at which a submission without a result checks whether any bank is reachable.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

impl Banks {
    /// Returns the verified certificate of `payment`, or the rejection that three banks gave.
    pub async fn submit_payment(&self, payment: &Payment) -> Result<Result<CommitCertificate, ApiError>> {
        self.submit_operation(&payment.clone().into()).await
    }

    /// Like [`Self::submit_payment`], for any operation with a proof.
    pub(crate) async fn submit_operation(
        &self,
        operation: &ProvenOperation,
    ) -> Result<Result<CommitCertificate, ApiError>> {
        let (failures, silence) = (Mutex::new(Failures::default()), Mutex::new(Silence::default()));
        let submit = async |bank: BankId, hold| {
            let route_index = silence.lock().start_attempt(bank);
            let request = |client: ApiClient| async move {
                let certificate = client.submit_attempt(operation, hold, route_index).await?;
                self.learn_committees(&client, &certificate.certified_checkpoint).await?;
                let committee = self.get_current_committee();
                certificate.verify_operation(&committee, operation.get_operation()).map_err(reject_response)?;
                Ok(certificate)
            };
            failures.lock().record_attempt(Attempt::from(bank));
            let result = self.ask_bank(bank, request).await;
            failures.lock().record_result(bank, result.as_ref().err());
            silence.lock().finish_attempt(bank, matches!(result, Err(ClientError::Api(_))));
            result
        };
        let banks = self.rank_for_nullifier(&operation.get_body().get_first_nullifier());
        tokio::select! {
            result = settle_payment(banks, RETRY_TIMEOUT, &submit) => Ok(result),
            error = self.wait_until_unavailable(&failures) => Err(error),
        }
    }

    fn rank_for_nullifier(&self, nullifier: &Nullifier) -> Vec<BankId> {
        let mut banks = self.preference.lock().clone();
        let reports = banks.iter().map(|bank| self.workers[bank.to_index()].lock().front()?.get_healthy_banks());
        let reports = Vec::from_iter(reports.flatten());
        rank_banks(&mut banks, &reports);
        banks.iter().for_each(|&bank| self.prefer_entry_worker(bank, nullifier));
        banks
    }

    /// Makes the next call of `bank` go to the worker that sees other banks' batches with the first `nullifier`.
    fn prefer_entry_worker(&self, bank: BankId, nullifier: &Nullifier) {
        let urls = &self.update_workers().wallet_urls[bank.to_index()];
        let url = urls[select_entry_worker(nullifier, urls.len())].trim_end_matches('/');
        self.workers[bank.to_index()].lock().make_contiguous().sort_by_key(|client| client.get_url() != url);
    }

    /// Reports a delay, and returns once the timeout has passed or no bank is reachable.
    async fn wait_until_unavailable(&self, failures: &Mutex<Failures>) -> NetworkError {
        let start = Instant::now();
        let mut is_reported = false;
        while start.elapsed() < self.get_timeout() {
            sleep(CHECK_INTERVAL).await;
            if let Err(error) = self.require_reachable_banks(1, &failures.lock()) {
                return error;
            }
            if !is_reported && start.elapsed() >= DELAY_REPORT_TIME {
                self.report_delay(&failures.lock());
                is_reported = true;
            }
        }
        create_timeout_error(start, &failures.lock().describe_delay())
    }
}
