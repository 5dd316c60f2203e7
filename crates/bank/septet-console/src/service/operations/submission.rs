//! Submits the operations that this bank signs alone.
//!
//! Any bank that has seen a signed operation can submit it again. The console therefore never reports one as failed:
//! it stores the operation before submitting it, and submits it until the ledger commits it or can never accept it.

use std::sync::Arc;

use rusqlite::{Connection, OptionalExtension as _};
use septet_crypto::{Digest, encode};
use septet_ledger::{BankAction, Rejection, Sequence};
use septet_messages::worker::SubmitError;

use super::{OperationHooks, Operations};
use crate::{ConsoleError, ErrorCode, Result, service::ledger::SUBMIT_TIMEOUT, storage::RowExt as _};

/// Adds to a temporary `error` that the operation has not failed.
pub(super) fn describe_pending_operation(mut error: ConsoleError) -> ConsoleError {
    if error.code == ErrorCode::Unavailable {
        error.message.insert_str(0, "the operation is stored, and the console submits it until it commits; ");
    }
    error
}

/// Starts the job of an operation when dropped, which includes the cancellation of a request by its client.
struct JobGuard<'a>(&'a Arc<Operations>, Digest);

impl Drop for JobGuard<'_> {
    fn drop(&mut self) {
        self.0.start_submission(self.1);
    }
}

/// The error for a stored deposit that [`Console::review_stored_deposit`] has removed.
pub(crate) fn create_discard_error() -> ConsoleError {
    ErrorCode::Conflict.with_message("the ledger has another deposit with this reference; nothing was credited")
}

impl Operations {
    /// Stores `action` and returns its operation's id.
    pub fn insert_operation(&self, connection: &Connection, action: BankAction) -> Result<Digest> {
        let encoded_action = encode(&action);
        let operation_id = self.ledger.sign_action(action)?.compute_id(&self.genesis.get_ledger_id());
        let sql = "INSERT INTO operations (operation_id, pending_action) VALUES (?1, ?2)
                   ON CONFLICT DO UPDATE SET pending_action = ?2 WHERE sequence ISNULL AND pending_action ISNULL";
        connection.prepare_cached(sql)?.execute((operation_id.to_string(), encoded_action))?;
        Ok(operation_id)
    }

    /// Succeeds only if the stored operation is committed. After a failure, a job makes further attempts.
    pub async fn commit_operation(self: &Arc<Self>, operation_id: Digest) -> Result<()> {
        let _guard = JobGuard(self, operation_id);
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
            self.get_hooks()?.review_deposit(deposit, operation_id).await.map_err(describe_pending_operation)?;
        }
        let operation = self.ledger.sign_action(action.clone())?;
        self.ledger.record_submission(operation.compute_hash());
        let result = self.ledger.workers.submit_operation(operation, SUBMIT_TIMEOUT).await;
        if let Err(SubmitError::Rejected(Rejection::RepeatedDepositId | Rejection::AlreadyRegistered)) = result {
            // An action of a lost or a second database has committed since the console last read the ledger.
            match &action {
                BankAction::Deposit(deposit) => self.get_hooks()?.review_refused_deposit(deposit, operation_id).await?,
                _ => self.read_current_actions().await?,
            }
        }
        match result {
            Ok(certificate) => self.finish_operations(&[(operation_id, certificate.entry.sequence)]),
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

    pub(super) fn finish_operations(&self, entries: &[(Digest, Sequence)]) -> Result<()> {
        let sql = "UPDATE operations SET pending_action = NULL, sequence = ? WHERE operation_id = ?";
        self.storage.records.write(|connection| {
            let mut statement = connection.prepare_cached(sql)?;
            Ok(entries
                .iter()
                .try_for_each(|(id, sequence)| statement.execute((sequence.0, id.to_string())).map(drop))?)
        })?;
        self.operation_committed.notify_one();
        Ok(())
    }

    /// Records every action and revocation that any console of the bank has committed before this call.
    pub async fn read_current_actions(&self) -> Result<()> {
        self.ledger.wait_for_current_ledger().await?;
        self.read_committed_actions().await
    }

    /// Records the actions and revocations that this bank's ledger has now.
    pub async fn read_committed_actions(&self) -> Result<()> {
        self.get_hooks()?.read_committed_actions().await
    }

    fn get_hooks(&self) -> Result<Arc<dyn OperationHooks>> {
        self.hooks.upgrade().ok_or_else(|| ErrorCode::Unavailable.with_message("the console is stopping"))
    }

    /// Submits the stored operation in the background, until the ledger commits or refuses it.
    pub fn start_submission(self: &Arc<Self>, operation_id: Digest) {
        self.jobs.start_job(self, operation_id);
    }

    pub fn resume_submissions(self: &Arc<Self>) -> Result<()> {
        let sql = "SELECT operation_id FROM operations WHERE pending_action IS NOT NULL";
        self.jobs.resume_jobs(self, &self.storage.records, sql, (), |row| row.parse_column("operation_id"))
    }
}
