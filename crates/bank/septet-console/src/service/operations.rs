//! Submits the operations that this bank signs alone.
//!
//! Any bank that has seen a signed operation can submit it again. The console therefore never reports one as failed:
//! it stores the operation before submitting it, and submits it until the ledger commits it or can never accept it.

use std::{sync::Arc, time::Duration};

use rusqlite::{Connection, OptionalExtension as _};
use septet_crypto::{Digest, Signature, encode};
use septet_ledger::{
    BankAction, LedgerEntry, Operation, Rejection, Sequence, SignedAction,
    view::{FindOperations, OperationStatus},
};
use septet_messages::worker::SubmitError;

use super::{
    Console,
    deposits::create_discard_error,
    jobs::{Job, JobGuard},
    returns::get_returned_reference,
};
use crate::{ConsoleError, ErrorCode, Result, storage::RowExt as _};

pub(super) const SUBMIT_TIMEOUT: Duration = Duration::from_secs(30);
/// Exceeds the number of operations that can be in flight while the approval key is replaced.
const MAX_SUBMITTED_HASHES: usize = 4096;

/// Adds to a temporary `error` that the operation has not failed.
fn describe_pending_operation(mut error: ConsoleError) -> ConsoleError {
    if error.code == ErrorCode::Unavailable {
        error.message.insert_str(0, "the operation is stored, and the console submits it until it commits; ");
    }
    error
}

impl Console {
    pub(super) fn sign_action(&self, action: BankAction) -> Result<Operation> {
        let mut signed_action = SignedAction { bank: self.bank, action, signature: Signature([0; 64]) };
        let digest = signed_action.compute_signed_digest(&self.genesis.get_ledger_id());
        signed_action.signature = self.read_approval_key()?.sign_with_salt(&digest, &self.signature_salt);
        Ok(Operation::Bank(signed_action))
    }

    /// Returns whether `entry` has `action` with this process's signature.
    ///
    /// The ledger answers every submission of one action with the same entry, so only this tells which console was first.
    pub(super) fn is_own_entry(&self, action: BankAction, entry: &LedgerEntry) -> Result<bool> {
        let is_recent = self.submitted_hashes.lock().contains(&entry.operation_hash);
        Ok(is_recent || self.sign_action(action)?.compute_hash() == entry.operation_hash)
    }

    fn record_submission(&self, operation_hash: Digest) {
        let mut hashes = self.submitted_hashes.lock();
        if !hashes.contains(&operation_hash) {
            hashes.truncate(MAX_SUBMITTED_HASHES - 1);
            hashes.push_front(operation_hash);
        }
    }

    /// Returns the entry of `action` in this bank's ledger.
    pub(super) async fn find_action_entry(&self, action: &BankAction) -> Result<Option<LedgerEntry>> {
        let operation_id = action.compute_id(&self.genesis.get_ledger_id(), self.bank);
        Ok(match self.query_ledger(FindOperations(vec![operation_id])).await?.pop() {
            Some(OperationStatus::Committed(certificate)) => Some(certificate.entry),
            _ => None,
        })
    }

    /// Stores `action` and returns its operation's id.
    pub(super) fn insert_operation(&self, connection: &Connection, action: BankAction) -> Result<Digest> {
        let encoded_action = encode(&action);
        let operation_id = self.sign_action(action)?.compute_id(&self.genesis.get_ledger_id());
        let sql = "INSERT INTO operations (operation_id, pending_action) VALUES (?1, ?2)
                   ON CONFLICT DO UPDATE SET pending_action = ?2 WHERE sequence ISNULL AND pending_action ISNULL";
        connection.execute(sql, (operation_id.to_string(), encoded_action))?;
        Ok(operation_id)
    }

    /// Succeeds only if the stored operation is committed. After a failure, a job makes further attempts.
    pub(super) async fn commit_operation(self: &Arc<Self>, operation_id: Digest) -> Result<()> {
        let _guard = JobGuard(self, Job::SubmitOperation(operation_id));
        self.submit_stored_operation(operation_id).await
    }

    /// Makes one attempt of a job, which has nothing left to do for a discarded deposit.
    pub(super) async fn resubmit_operation(self: &Arc<Self>, operation_id: Digest) -> Result<()> {
        let result = self.submit_stored_operation(operation_id).await;
        result.or_else(|error| if error == create_discard_error() { Ok(()) } else { Err(error) })
    }

    /// Signs for each attempt, so that an operation survives the replacement of the approval key.
    async fn submit_stored_operation(self: &Arc<Self>, operation_id: Digest) -> Result<()> {
        let sql = "SELECT pending_action FROM operations WHERE operation_id = ?";
        let read_action = |connection: &Connection| {
            let action =
                connection.query_one(sql, [operation_id.to_string()], |row| row.decode_optional("pending_action"));
            action.optional()?.ok_or_else(create_discard_error)
        };
        let Some(action): Option<BankAction> = self.storage.records.read(read_action)? else {
            return Ok(());
        };
        // Execution knows only the deposit ids since rule version 2, and their prefixes since version 3.
        if let BankAction::Deposit(deposit) = &action {
            match get_returned_reference(deposit) {
                Some(reference) => self.confirm_stored_return(reference, operation_id).await,
                None => self.review_stored_deposit(deposit, operation_id, false).await,
            }
            .map_err(describe_pending_operation)?;
        }
        let operation = self.sign_action(action.clone())?;
        self.record_submission(operation.compute_hash());
        let result = self.workers.submit_operation(operation, SUBMIT_TIMEOUT).await;
        if let Err(SubmitError::Rejected(Rejection::RepeatedDepositId | Rejection::AlreadyRegistered)) = result {
            // An action of a lost or a second database has committed since the console last read the ledger.
            match &action {
                BankAction::Deposit(deposit) => self.review_stored_deposit(deposit, operation_id, true).await?,
                _ => self.read_current_actions().await?,
            }
        }
        match result {
            Ok(certificate) => self.finish_operation(operation_id, certificate.entry.sequence),
            // After a restart has lost both, a deposit can reach the ledger before the registration of its account.
            Err(
                error @ (SubmitError::Timeout(_)
                | SubmitError::Rejected(
                    Rejection::IssuanceLimitExceeded
                    | Rejection::InvalidSignature
                    | Rejection::BlameSuspended
                    | Rejection::UnknownAccount,
                )),
            ) => Err(describe_pending_operation(ErrorCode::Unavailable.with_message(error))),
            Err(error) => {
                tracing::warn!(%operation_id, %error, "the ledger refused an operation of this bank");
                Err(ErrorCode::LedgerRejected.with_message(error))
            }
        }
    }

    fn finish_operation(&self, operation_id: Digest, sequence: Sequence) -> Result<()> {
        let sql = "UPDATE operations SET pending_action = NULL, sequence = ? WHERE operation_id = ?";
        self.storage
            .records
            .write(|connection| Ok(connection.execute(sql, (sequence.0, operation_id.to_string()))?))?;
        self.receipts.queue_changed.notify_one();
        Ok(())
    }
}
