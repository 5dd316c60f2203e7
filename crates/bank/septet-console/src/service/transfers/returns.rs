//! Returns a withdrawal that cannot be paid out to the account that made it.
//!
//! A return is a deposit of the withdrawn amount, so the bank's net issuance is as before the withdrawal. Its id derives
//! from the withdrawal alone, so the ledger accepts it once. [`super::payout_notes`] excludes a payout.

use std::sync::Arc;

use rusqlite::{Connection, OptionalExtension as _, Row};
use septet_crypto::{AccountId, Amount, Digest};
use septet_ledger::{BankAction, Deposit, PaymentReference, ReturnClaim, view::FindAccounts};

use super::{
    PayingFiles, Transfers,
    open_payouts::{has_payout_record, is_untraceable},
    payout_notes::create_return_note,
    payouts::parse_payout_reference,
    request_states::{DecisionSource, decide_request, find_waiting_request, insert_request, overrule_approval},
    requests::Authorization,
};
use crate::{
    ConsoleError, ErrorCode, Result,
    error::require,
    model::{
        Page, PageQuery, RequestOutcome, ReturnRecord, ReturnRequest, Transfer, TransferKind, TransferRequest,
        UNKNOWN_TEXT,
    },
    service::{Officer, Permission, ledger::SUBMIT_TIMEOUT, operations::create_discard_error, to_ledger_error},
    storage::{RowExt as _, Search},
    time::{format_time_with_seconds, get_time_ms},
};

const RETURNS: &str = "(SELECT returns.*, operations.sequence AS deposit_sequence, reference AS search_text
                        FROM returns JOIN operations USING (operation_id))";
/// Ends the refusal that `confirm_unpaid` overrules.
pub(crate) const UNPAID_CONFIRMATION_ADVICE: &str =
    "if the bank's accounts show that the money was not sent or has come back, confirm that it is unpaid";

/// Returns the withdrawal that `deposit` returns, unless it is an ordinary deposit.
pub(crate) fn get_returned_reference(deposit: &Deposit) -> Option<PaymentReference> {
    ReturnClaim::parse_deposit_id(&deposit.deposit_id)
}

fn read_return(row: &Row<'_>) -> rusqlite::Result<ReturnRecord> {
    Ok(ReturnRecord {
        reference: row.parse_column("reference")?,
        account_id: row.parse_column("account_id")?,
        amount: row.parse_column("amount")?,
        maker: row.get("maker")?,
        checker: row.get("checker")?,
        created_ms: row.get("created_ms")?,
        sequence: row.get("deposit_sequence")?,
    })
}

fn check_no_stored_return(connection: &Connection, reference: PaymentReference) -> Result<()> {
    let sql = format!("SELECT * FROM {RETURNS} WHERE reference = ?");
    let Some(record) = connection.query_one(&sql, [reference.to_string()], read_return).optional()? else {
        return Ok(());
    };
    Err(ErrorCode::AlreadyReturned.with_message(format_args!(
        "do not pay: withdrawal {reference} {} returned to its customer, as {} approved at {}",
        if record.sequence.is_some() { "was" } else { "is being" },
        record.checker,
        format_time_with_seconds(record.created_ms)
    )))
}

/// Fails if the database has a return of `reference`, or a waiting request for one.
pub(super) fn check_no_return(connection: &Connection, reference: PaymentReference) -> Result<()> {
    check_no_stored_return(connection, reference)?;
    let request = find_waiting_request(connection, TransferKind::Return, &reference.to_string())?;
    let Some(TransferRequest { request_number, maker, .. }) = request else { return Ok(()) };
    Err(ErrorCode::Conflict.with_message(format_args!(
        "do not pay: {maker} has requested the return of withdrawal {reference}; request {request_number} waits for a \
         checker"
    )))
}

/// Removes all that would tell an officer to pay `reference`, whose return became effective at `time_ms`.
fn close_payout_of_return(connection: &Connection, reference: PaymentReference, time_ms: u64) -> Result<()> {
    let text = reference.to_string();
    connection.execute("UPDATE returns SET is_effective = TRUE WHERE reference = ?", [&text])?;
    let values = (reference.sequence.0, &text);
    connection.execute("DELETE FROM open_payouts WHERE sequence = ? AND reference = ?", values)?;
    connection.execute("UPDATE payouts SET is_returned = TRUE WHERE sequence = ? AND reference = ?", values)?;
    if let Some(request) = find_waiting_request(connection, TransferKind::Payout, &text)? {
        let source = DecisionSource::Ledger { officer: UNKNOWN_TEXT, time_ms };
        decide_request(connection, request.request_number, RequestOutcome::Rejected, source)?;
    }
    Ok(())
}

fn create_superseded_error(reference: PaymentReference) -> ConsoleError {
    ErrorCode::AlreadyPaidOut.with_message(format_args!(
        "nothing was returned, because a payout of withdrawal {reference} was recorded after the request; if that \
         money was not sent, a maker enters the return again"
    ))
}

impl Transfers {
    /// Fails if any console of the bank returns `reference`. The caller has made sure that the ledger is current.
    pub(super) async fn check_no_effective_return(&self, reference: PaymentReference) -> Result<()> {
        let Some(entry) = self.find_effective_return(reference).await? else { return Ok(()) };
        self.storage.records.read(|connection| check_no_stored_return(connection, reference))?;
        Err(ErrorCode::AlreadyReturned.with_message(format_args!(
            "do not pay: a checker approved the return of withdrawal {reference} at {}, at another console or before \
             a restore; to complete that return, enter and approve it again",
            format_time_with_seconds(entry.time_ms)
        )))
    }

    /// Stores the request for a return, which always needs a checker. Repeating it returns the same request.
    pub async fn request_return(&self, officer: &Officer, request: &ReturnRequest) -> Result<TransferRequest> {
        officer.check_permission(Permission::RequestReturns)?;
        let (claim, reference) = (&request.claim, request.claim.reference);
        let withdrawal = self.load_claimed_withdrawal(reference).await?;
        let statuses = self.ledger.query_ledger(FindAccounts(vec![claim.account_id])).await?;
        require!(
            claim.is_opening_of(&withdrawal.output) && statuses.iter().any(|status| status.is_registered),
            InvalidInput,
            "account {} did not make withdrawal {reference}",
            claim.account_id
        );
        let notes = self.list_payout_notes(reference).await?;
        let transfer = Transfer {
            kind: TransferKind::Return,
            reference: reference.to_string(),
            payee: claim.account_id.to_string(),
            amount: withdrawal.terms.amount.into(),
        };
        let stored_request = self.storage.records.write(|connection| {
            check_no_stored_return(connection, reference)?;
            // A maker who repeats a request need not repeat a confirmation that still holds.
            let is_waiting = find_waiting_request(connection, TransferKind::Return, &transfer.reference)?.is_some();
            if !is_waiting || self.check_return_confirmation(connection, reference).is_err() {
                self.check_unpaid_file(connection, reference, request.unpaid_file.as_deref())?;
                connection
                    .execute("DELETE FROM unpaid_file_confirmations WHERE reference = ?", [&transfer.reference])?;
                if let Some(PayingFiles { message_id, .. }) = self.find_paying_files(connection, reference)? {
                    let sql = "INSERT INTO unpaid_file_confirmations VALUES (?, ?)";
                    connection.execute(sql, (&transfer.reference, &message_id))?;
                    self.audit_log.log_officer_action(
                        connection,
                        officer,
                        "confirm_unpaid_file",
                        reference,
                        message_id,
                    )?;
                }
            }
            if let Some(waiting) = find_waiting_request(connection, TransferKind::Return, &transfer.reference)? {
                return self.add_warnings(connection, waiting);
            }
            if let Some(waiting) = find_waiting_request(connection, TransferKind::Payout, &transfer.reference)? {
                return Err(ErrorCode::Conflict.with_message(format_args!(
                    "the payout of withdrawal {reference} waits for a checker; reject request {} first",
                    waiting.request_number
                )));
            }
            match notes.last() {
                Some(note) => require!(
                    request.confirm_unpaid || self.find_paying_files(connection, reference)?.is_some(),
                    Conflict,
                    "a payout of withdrawal {reference} was recorded at {}; {UNPAID_CONFIRMATION_ADVICE}",
                    format_time_with_seconds(note.time_ms)
                ),
                None => require!(
                    !has_payout_record(connection, reference.sequence)?,
                    Unavailable,
                    "the payout of withdrawal {reference} is stored, and the ledger has not noted it yet"
                ),
            }
            require!(
                request.confirm_unpaid || !notes.is_empty() || !is_untraceable(connection, reference)?,
                Conflict,
                "a restore and a restart of the ledger may have lost a payout of withdrawal {reference}; \
                 {UNPAID_CONFIRMATION_ADVICE}"
            );
            let stored_request = insert_request(connection, &officer.username, &transfer, notes.len() as u64)?;
            self.log_transfer(connection, officer, "request", &transfer)?;
            self.add_warnings(connection, stored_request)
        })?;
        self.audit_log.anchor_log().await.map(|_| stored_request)
    }

    /// Stores the return of `request` unless it is stored, and waits until the ledger has credited it.
    ///
    /// Returns the amount that this call has credited.
    pub(super) async fn execute_return(
        self: &Arc<Self>,
        checker: &Officer,
        request: &TransferRequest,
    ) -> Result<Amount> {
        let transfer = &request.transfer;
        let reference = parse_payout_reference(transfer)?;
        let account_id: AccountId = transfer.payee.parse().map_err(anyhow::Error::from)?;
        let deposit =
            Deposit { deposit_id: ReturnClaim::derive_deposit_id(reference), account_id, amount: transfer.amount };
        let mut issuance = None;
        if self.storage.records.read(|connection| Ok(check_no_stored_return(connection, reference).is_ok()))? {
            self.storage.records.read(|connection| self.check_return_confirmation(connection, reference))?;
            issuance = Some(self.check_issuance(transfer.amount).await?);
        }
        let (operation_id, is_new) = self.storage.records.write(|connection| {
            let is_new = check_no_stored_return(connection, reference).is_ok();
            if let Some(issuance) = issuance.filter(|_| is_new) {
                self.check_unreserved_issuance(connection, transfer.amount.into(), issuance)?;
            }
            self.complete_transfer(connection, Authorization::Checker(checker, request), transfer)?;
            let operation_id = self.operations.insert_operation(connection, BankAction::Deposit(deposit))?;
            let values = (
                &transfer.reference,
                reference.sequence.0,
                &transfer.payee,
                transfer.amount.to_string(),
                &request.maker,
                &checker.username,
                get_time_ms(),
                request.payout_note_count,
                operation_id.to_string(),
            );
            connection.execute("INSERT OR IGNORE INTO returns VALUES (?, ?, ?, ?, ?, ?, ?, ?, FALSE, ?)", values)?;
            Ok((operation_id, is_new))
        })?;
        let result = self.operations.commit_operation(operation_id).await;
        if result == Err(create_discard_error()) {
            self.storage.records.read(|connection| self.check_return_confirmation(connection, reference))?;
            return Err(create_superseded_error(reference));
        }
        result.map(|()| if is_new { transfer.amount } else { Amount::ZERO })
    }

    /// Commits the note of the stored return of `reference`, whose deposit may be submitted only if this succeeds.
    ///
    /// Fails with [`create_discard_error`] if it removes the return, because a payout, a file or a rejection precedes the note,
    /// or because the ledger has lost the withdrawal.
    pub async fn confirm_stored_return(&self, reference: PaymentReference, operation_id: Digest) -> Result<()> {
        let (records, text) = (&self.storage.records, reference.to_string());
        let sql = "SELECT payout_note_count FROM returns WHERE reference = ?";
        let note_count =
            records.read(|connection| Ok(connection.query_one(sql, [&text], |row| row.get(0)).optional()?));
        let note = create_return_note(reference, note_count?.ok_or_else(create_discard_error)?);
        self.operations.read_current_actions().await?;
        let find_rejection =
            |connection: &Connection| self.find_overruling_rejection(connection, TransferKind::Return, &text);
        let is_in_unconfirmed_file = |connection: &Connection| {
            let is_effective =
                connection.prepare("SELECT 1 FROM returns WHERE reference = ? AND is_effective")?.exists([&text])?;
            match self.check_return_confirmation(connection, reference) {
                Err(error) if error.code == ErrorCode::AlreadyPaidOut => Ok(!is_effective),
                result => result.map(|()| false),
            }
        };
        let mut effective_entry = None;
        if self.find_withdrawal(reference.sequence).await?.is_some_and(|found| found.reference == reference) {
            if records.read(find_rejection)?.is_none() && !records.read(is_in_unconfirmed_file)? {
                records.write(|connection| self.operations.insert_operation(connection, note.clone()))?;
                self.ledger
                    .workers
                    .submit_operation(self.ledger.sign_action(note)?, SUBMIT_TIMEOUT)
                    .await
                    .map_err(to_ledger_error)?;
                self.operations.read_current_actions().await?;
            }
            effective_entry = self.find_effective_return(reference).await?;
        }
        records.write(|connection| {
            let rejection = find_rejection(connection)?;
            if let Some(entry) = effective_entry
                && rejection.as_ref().is_none_or(|rejection| rejection.time_ms >= Some(entry.time_ms))
                && !is_in_unconfirmed_file(connection)?
            {
                return close_payout_of_return(connection, reference, entry.time_ms).map(Ok);
            }
            if connection.execute("DELETE FROM returns WHERE reference = ? AND NOT is_effective", [&text])? > 0 {
                connection.execute("DELETE FROM operations WHERE operation_id = ?", [operation_id.to_string()])?;
                rejection.map(|rejection| overrule_approval(connection, &rejection)).transpose()?;
                self.audit_log.get_audit_writer().log_console_action(connection, "discard_return", reference, "")?;
            } else if connection.prepare("SELECT 1 FROM returns WHERE reference = ?")?.exists([&text])? {
                // A restart has lost this return, and the payout notes before it, which other jobs submit again.
                let cause = format!("the ledger has not noted the earlier payouts of withdrawal {reference} again yet");
                return Ok(Err(ErrorCode::Unavailable.with_message(cause)));
            }
            Ok(Err(create_discard_error()))
        })?
    }

    /// Records the return that the ledger has credited at `time_ms`, which a lost or a second database may have made.
    pub fn record_committed_return(
        &self,
        connection: &Connection,
        (reference, deposit): (PaymentReference, &Deposit),
        time_ms: u64,
        operation_id: Digest,
    ) -> Result<()> {
        let text = reference.to_string();
        let request = find_waiting_request(connection, TransferKind::Return, &text)?;
        if let Some(request) = &request {
            let source = DecisionSource::Ledger { officer: UNKNOWN_TEXT, time_ms };
            decide_request(connection, request.request_number, RequestOutcome::Approved, source)?;
        }
        let values = (
            &text,
            reference.sequence.0,
            deposit.account_id.to_string(),
            deposit.amount.to_string(),
            request.as_ref().map_or(UNKNOWN_TEXT, |request| &request.maker),
            UNKNOWN_TEXT,
            time_ms,
            operation_id.to_string(),
        );
        if connection.execute("INSERT OR IGNORE INTO returns VALUES (?, ?, ?, ?, ?, ?, ?, 0, TRUE, ?)", values)? > 0 {
            let amount = self.genesis.currency.format_amount(deposit.amount);
            self.audit_log.get_audit_writer().log_console_action(connection, "recover_return", reference, amount)?;
        }
        close_payout_of_return(connection, reference, time_ms)
    }

    pub fn list_returns(&self, officer: &Officer, query: &PageQuery) -> Result<Page<ReturnRecord>> {
        officer.check_permission(Permission::ViewCustomers)?;
        self.audit_log.log_page_view(officer, "list_returns", "", query)?;
        let mut search = Search::new(RETURNS);
        search.add_words(&query.search)?;
        self.storage.records.read(|connection| search.read_page(connection, "created_ms DESC", query, read_return))
    }
}
