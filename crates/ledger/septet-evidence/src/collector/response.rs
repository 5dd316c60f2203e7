//! Obtains one bank's response for one chunk, from the sealed bundle or from its custodian.

use super::Recipient;
use super::session::{Session, SharedState};
use crate::LedgerSource;
use crate::chunk::JudgedChunk;
use crate::sealed_bundle::RecordKey;
use anyhow::Result;
use septet_crypto::BankId;
use septet_escrow::{ChunkTargets, EscrowKeySet, SealedChunk};
use septet_link::Environment;
use septet_messages::custodian::{CustodianRequest, ShareRecipient, ShareRequest};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

/// Custodians work at low priority, so a loaded one may take this long for a full window of chunks.
const CALL_TIMEOUT: Duration = Duration::from_secs(60);
/// The delay after the first failed attempt. It grows linearly up to [`MAX_RETRY_DELAY`].
const RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Number of attempts that a bank gets even if five others have already answered.
const MIN_ATTEMPT_COUNT: u32 = 4;

/// One chunk in one key epoch.
pub(super) struct ResponseRequest {
    chunk_index: u32,
    targets: Arc<ChunkTargets>,
    key_set: Arc<EscrowKeySet>,
    is_complete: AtomicBool,
}

pub(super) enum Response {
    /// The bank sent nothing, or nothing that it can be held to.
    Missing,
    /// The response is for the court, and cannot be checked here.
    Sealed,
    Judged(Box<JudgedChunk>),
}

impl ResponseRequest {
    pub fn new(chunk_index: u32, targets: Arc<ChunkTargets>, key_set: Arc<EscrowKeySet>) -> Self {
        Self { chunk_index, targets, key_set, is_complete: AtomicBool::new(false) }
    }

    /// Stops the retries, because five banks have answered.
    pub fn mark_complete(&self) {
        self.is_complete.store(true, Ordering::Relaxed);
    }

    fn to_record_key(&self, bank: BankId) -> RecordKey {
        RecordKey::Response { chunk_index: self.chunk_index, epoch: self.key_set.epoch, bank }
    }

    fn judge_response(&self, shared: &SharedState, bank: BankId, sealed: &SealedChunk) -> Option<Response> {
        let Recipient::Bank(result_key) = &shared.recipient else { return Some(Response::Sealed) };
        let judged =
            shared.order.judge_response((self.chunk_index, &self.targets), &self.key_set, bank, sealed, result_key);
        judged.map(|judged| Response::Judged(Box::new(judged)))
    }

    fn judge_stored_response(&self, shared: &SharedState, bank: BankId) -> Result<Option<Response>> {
        let sealed = shared.bundle.find_record(self.to_record_key(bank))?;
        Ok(sealed.and_then(|sealed| self.judge_response(shared, bank, &sealed)))
    }

    fn judge_and_store(&self, shared: &SharedState, bank: BankId, sealed: &SealedChunk) -> Result<Option<Response>> {
        let response = self.judge_response(shared, bank, sealed);
        if response.is_some() {
            shared.bundle.append_record(self.to_record_key(bank), sealed)?;
        }
        Ok(response)
    }
}

impl<E: Environment, L: LedgerSource> Session<'_, E, L> {
    /// Retries until `bank` answers, five other banks have, or a resharing ends the request's epoch.
    pub(super) async fn obtain_response(
        &self,
        request: &Arc<ResponseRequest>,
        bank: BankId,
    ) -> Result<(BankId, Response)> {
        let task_request = request.clone();
        let mut response = self.run_blocking(move |shared| task_request.judge_stored_response(shared, bank)).await?;
        for attempt_index in 0.. {
            let epoch_change = self.epoch_change.notified();
            let is_needed = attempt_index < MIN_ATTEMPT_COUNT || !request.is_complete.load(Ordering::Relaxed);
            if response.is_some() || !is_needed || self.get_current_epoch() != Some(request.key_set.epoch) {
                break;
            }
            self.context.sleep(MAX_RETRY_DELAY.min(RETRY_DELAY * attempt_index)).await;
            let result = tokio::select! {
                biased;
                result = self.call_custodian(request, bank) => result,
                // A bank that never answers must not keep the chunk in an epoch that the others have left.
                () = epoch_change => break,
            };
            match result {
                Ok(sealed) => {
                    let request = request.clone();
                    response = self.run_blocking(move |shared| request.judge_and_store(shared, bank, &sealed)).await?;
                }
                Err(error) => tracing::debug!(%bank, request.chunk_index, "no shares: {error:#}"),
            }
        }
        Ok((bank, response.unwrap_or(Response::Missing)))
    }

    async fn call_custodian(&self, request: &ResponseRequest, bank: BankId) -> Result<SealedChunk> {
        let _permit = self.request_permits[bank.to_index()].acquire().await?;
        let request = ShareRequest {
            order_id: self.shared.order.get_id(),
            recipient: match self.shared.recipient {
                Recipient::Bank(_) => ShareRecipient::CallingBank,
                Recipient::Court => ShareRecipient::Court,
            },
            epoch: request.key_set.epoch,
            chunk_index: request.chunk_index,
            targets: (*request.targets).clone(),
        };
        Ok(self.collector.custodians[bank.to_index()]
            .call(CustodianRequest::Shares(request), CALL_TIMEOUT)
            .await?
            .into_chunk()?)
    }
}
