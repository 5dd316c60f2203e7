//! Batches of deposits, which are checked, authorized and stored in one transaction.
//!
//! Each row is an ordinary deposit with its own reference, so it is credited once however batches overlap or repeat.
//! The new rows together are one transfer: their sum counts against the maker's daily limit, or a checker approves them.

use std::{collections::HashMap, sync::Arc};

use anyhow::Context as _;
use futures::{StreamExt as _, TryStreamExt as _, stream};
use rusqlite::Connection;
use septet_crypto::{AccountId, Amount, Digest, encode, hash_value};
use septet_ledger::Deposit;

use super::{
    Transfers,
    deposits::{create_deposit_transfer, read_deposit},
    request_states::find_waiting_request,
    requests::Authorization,
};
use crate::{
    ErrorCode, Result,
    error::require,
    matching::derive_identity_key,
    model::{
        DepositBatch, DepositBatchRecord, DepositRecord, DepositRequest, MAX_BATCH_DEPOSITS, Page, PageQuery, Transfer,
        TransferKind, TransferRequest,
    },
    service::{Officer, Permission},
    storage::{RowExt as _, keep_query_plans, query_rows},
    time::format_time,
};

const MAX_REPORTED_ROWS: usize = 20;
const MAX_CONCURRENT_RETRIES: usize = 64;

/// A row of a batch, compared with the database.
struct CheckedRow {
    transfer: Transfer,
    account_id: AccountId,
    /// The operation of an earlier deposit that the row repeats.
    earlier_id: Option<Digest>,
}

type StoredRows = Vec<(String, AccountId, Amount)>;

/// Returns the transfer that credits the new `rows` and their encoding, or `None` if there are none.
fn combine_rows(rows: &[CheckedRow]) -> Result<Option<(Transfer, Vec<u8>)>> {
    let new_rows = rows.iter().filter(|row| row.earlier_id.is_none());
    let stored: StoredRows =
        new_rows.map(|row| (row.transfer.reference.clone(), row.account_id, row.transfer.amount)).collect();
    let total = stored.iter().try_fold(0u64, |total, (.., amount)| total.checked_add(amount.0));
    let total = total.ok_or_else(|| ErrorCode::InvalidInput.with_message("the sum exceeds 2^64 - 1 minor units"))?;
    let transfer = Transfer {
        kind: TransferKind::DepositBatch,
        reference: hash_value("septet/console/deposit-batch/v1", &stored).to_string(),
        payee: format!("{} deposit{}", stored.len(), if stored.len() == 1 { "" } else { "s" }),
        amount: Amount(total),
    };
    Ok((!stored.is_empty()).then(|| (transfer, encode(&stored))))
}

fn load_batch(connection: &Connection, request: &TransferRequest) -> Result<Vec<DepositRequest>> {
    let sql = "SELECT encoded_rows FROM deposit_batches WHERE reference = ?";
    let rows =
        query_rows(connection, sql, [&request.transfer.reference], |row| row.decode_column("encoded_rows"))?.pop();
    let rows: StoredRows = rows.filter(|_| request.transfer.kind == TransferKind::DepositBatch).ok_or_else(|| {
        ErrorCode::NotFound.with_message(format_args!("request {} is not a batch of deposits", request.request_number))
    })?;
    Ok(rows
        .into_iter()
        .map(|(reference, account_id, amount)| DepositRequest { reference, account_id, amount })
        .collect())
}

fn format_causes(causes: &[String]) -> String {
    causes[..causes.len().min(MAX_REPORTED_ROWS)].join("; ")
}

impl Transfers {
    fn check_row(&self, connection: &Connection, request: &DepositRequest) -> Result<CheckedRow> {
        let (transfer, account_id) = (create_deposit_transfer(request)?, request.account_id);
        if let Some(earlier) = self.find_deposit(connection, &transfer)? {
            self.check_repetition(&earlier, &transfer)?;
            return Ok(CheckedRow { transfer, account_id, earlier_id: Some(earlier.operation_id) });
        }
        require!(transfer.amount > Amount::ZERO, InvalidInput, "the amount is zero");
        let sql = "SELECT 1 FROM account_states WHERE account_id = ? AND sequence NOTNULL";
        let is_registered = connection.prepare_cached(sql)?.exists([&transfer.payee])?;
        require!(is_registered, NotFound, "account {account_id} has no committed registration at this bank");
        self.check_unknown_references(connection, &transfer)?;
        // A checker must see these warnings, which the request of a batch does not have.
        if let Some(request) = find_waiting_request(connection, transfer.kind, &transfer.reference)? {
            let cause = format!("the reference waits for a checker in request {}", request.request_number);
            return Err(ErrorCode::Conflict.with_message(cause));
        }
        if let Some(rejection) = self.find_rejection(connection, &transfer)? {
            let cause = format!("{rejection} with this reference, so the deposit must be entered alone");
            return Err(ErrorCode::Conflict.with_message(cause));
        }
        Ok(CheckedRow { transfer, account_id, earlier_id: None })
    }

    /// Returns the valid rows, and the cause for each other one, which it numbers from 1.
    fn check_rows(
        &self,
        connection: &Connection,
        requests: &[DepositRequest],
    ) -> Result<(Vec<CheckedRow>, Vec<String>)> {
        let (mut rows, mut causes, mut row_numbers) = (Vec::new(), Vec::new(), HashMap::new());
        for (number, request) in (1..).zip(requests) {
            match self.check_row(connection, request) {
                Err(error) if error.code == ErrorCode::Internal => return Err(error),
                Err(error) => causes.push(format!("deposit {number}: {}", error.message)),
                Ok(row) => match row_numbers.insert(derive_identity_key(&row.transfer.reference), number) {
                    Some(other) => causes.push(format!(
                        "deposit {number}: the reference {:?} has the letters and digits of deposit {other}",
                        row.transfer.reference
                    )),
                    None => rows.push(row),
                },
            }
        }
        Ok((rows, causes))
    }

    /// Checks `requests`, and that the new ones fit into the `available_amount` of the issuance limit.
    ///
    /// An invalid row fails the check unless the batch `is_approved`, because its other rows may then be credited.
    fn check_batch(
        &self,
        connection: &Connection,
        requests: &[DepositRequest],
        available_amount: u128,
        is_approved: bool,
    ) -> Result<(Vec<CheckedRow>, Vec<String>)> {
        let (rows, causes) = keep_query_plans(connection, || self.check_rows(connection, requests))?;
        require!(
            is_approved || causes.is_empty(),
            InvalidInput,
            "this call has credited nothing, because {} of {} deposits cannot be made: {}",
            causes.len(),
            requests.len(),
            format_causes(&causes)
        );
        let new_rows = rows.iter().filter(|row| row.earlier_id.is_none());
        self.check_available_issuance(new_rows.map(|row| u128::from(row.transfer.amount)).sum(), available_amount)?;
        Ok((rows, causes))
    }

    pub async fn make_deposit_batch(
        self: &Arc<Self>,
        officer: &Officer,
        batch: &DepositBatch,
    ) -> Result<DepositBatchRecord> {
        officer.check_permission(Permission::MakeDeposits)?;
        let count = batch.deposits.len();
        require!(count > 0, InvalidInput, "deposits is empty");
        require!(
            count <= MAX_BATCH_DEPOSITS,
            TooLarge,
            "the batch has {count} deposits, expected at most {MAX_BATCH_DEPOSITS}"
        );
        let deposits =
            self.anchor_request(self.execute_batch(Authorization::Maker(officer), &batch.deposits).await).await?;
        Ok(DepositBatchRecord { deposits })
    }

    /// Commits the approval's note before it stores a deposit, so that [`Self::check_batch_absent`] sees any approval.
    pub(super) async fn approve_batch(self: &Arc<Self>, checker: &Officer, request: &TransferRequest) -> Result<()> {
        let records = &self.storage.records;
        let requests = records.read(|connection| load_batch(connection, request))?;
        if self.find_approval_note(request.request_number, &request.transfer.reference).await?.is_none() {
            let available_amount = self.query_available_issuance().await?;
            records.read(|connection| self.check_batch(connection, &requests, available_amount, false))?;
            let note = self.list_approval_notes(request.request_number, &request.transfer.reference).swap_remove(0);
            let operation_id = records.write(|connection| self.operations.insert_operation(connection, note))?;
            self.operations.commit_operation(operation_id).await?;
        }
        self.execute_batch(Authorization::Checker(checker, request), &requests).await.map(drop)
    }

    /// Fails if a console has begun to approve `request`.
    pub(super) async fn check_batch_absent(&self, request: &TransferRequest) -> Result<()> {
        self.operations.read_current_actions().await?;
        let TransferRequest { request_number, transfer, .. } = request;
        let Some(note) = self.find_approval_note(*request_number, &transfer.reference).await? else { return Ok(()) };
        Err(ErrorCode::Conflict.with_message(format_args!(
            "request {request_number} was approved at {}, and its deposits may be credited, so it cannot be rejected; \
             approving it again credits only the missing ones",
            format_time(note.time_ms)
        )))
    }

    /// Stores the new `rows` if they are authorized. The inner error reports a stored request, so the caller must commit.
    fn store_batch(
        &self,
        connection: &Connection,
        authorization: Authorization<'_>,
        rows: &[CheckedRow],
    ) -> Result<Result<Vec<(Digest, Deposit)>>> {
        match (authorization, combine_rows(rows)?) {
            (Authorization::Checker(_, request), _) => {
                self.complete_transfer(connection, authorization, &request.transfer)?
            }
            (Authorization::Maker(_), None) => {}
            (Authorization::Maker(_), Some((transfer, encoded_rows))) => {
                if let Err(error) = self.authorize_transfer(connection, authorization, &transfer)? {
                    let sql = "INSERT OR IGNORE INTO deposit_batches VALUES (?, ?)";
                    connection.execute(sql, (&transfer.reference, encoded_rows))?;
                    return Ok(Err(error));
                }
                self.complete_transfer(connection, authorization, &transfer)?;
            }
        }
        let verb = if authorization.get_request_number().is_some() { "approve" } else { "make" };
        let store_row = |CheckedRow { transfer, account_id, .. }: &CheckedRow| {
            self.log_transfer(connection, authorization.get_officer(), verb, transfer)?;
            self.insert_deposit(connection, authorization, transfer, *account_id)
        };
        rows.iter().filter(|row| row.earlier_id.is_none()).map(store_row).collect::<Result<_>>().map(Ok)
    }

    async fn execute_batch(
        self: &Arc<Self>,
        authorization: Authorization<'_>,
        requests: &[DepositRequest],
    ) -> Result<Vec<DepositRecord>> {
        // This finds the deposits of a lost or a second database, and a rejection that precedes the approval's note.
        self.operations.read_current_actions().await?;
        let available_amount = self.query_available_issuance().await?;
        let is_approved = authorization.get_request_number().is_some();
        let (rows, causes, new_deposits) = self.storage.records.write(|connection| {
            let (rows, causes) = self.check_batch(connection, requests, available_amount, is_approved)?;
            Ok(self.store_batch(connection, authorization, &rows)?.map(|deposits| (rows, causes, deposits)))
        })??;
        let mut new_ids = Vec::from_iter(new_deposits.iter().map(|&(operation_id, _)| operation_id)).into_iter();
        self.operations.submit_new_deposits(new_deposits).await?;
        let states = self.storage.records.read(|connection| {
            let read_state = |row: CheckedRow| {
                let operation_id = row.earlier_id.or_else(|| new_ids.next()).context("a row has no operation")?;
                let sql = "SELECT * FROM deposit_states WHERE operation_id = ? AND sequence NOTNULL";
                Ok((row, operation_id, query_rows(connection, sql, [operation_id.to_string()], read_deposit)?.pop()))
            };
            keep_query_plans(connection, || rows.into_iter().map(read_state).collect::<Result<Vec<_>>>())
        })?;
        let complete_row = async |(row, operation_id, record): (CheckedRow, Digest, Option<DepositRecord>)| {
            let is_repeat = row.earlier_id.is_some();
            match record {
                Some(record) => Ok(DepositRecord { reference: row.transfer.reference, is_repeat, ..record }),
                None => self.commit_deposit(&row.transfer, operation_id, is_repeat).await.map_err(|error| {
                    let reference = &row.transfer.reference;
                    error.code.with_message(format_args!(
                        "the batch is stored, and its other deposits are credited; for {reference:?}: {error}"
                    ))
                }),
            }
        };
        let records = stream::iter(states).map(complete_row).buffered(MAX_CONCURRENT_RETRIES).try_collect().await?;
        require!(
            causes.is_empty(),
            Conflict,
            "the batch is approved, and its other deposits are credited, but {} of {} cannot be made: {}",
            causes.len(),
            requests.len(),
            format_causes(&causes)
        );
        Ok(records)
    }

    /// Returns the deposits that the request for a batch credits.
    pub fn list_batch_deposits(
        &self,
        officer: &Officer,
        request_number: u64,
        query: &PageQuery,
    ) -> Result<Page<DepositRequest>> {
        let (request, _) = self.get_transfer_request(officer, request_number)?;
        let deposits = self.storage.records.read(|connection| load_batch(connection, &request))?;
        let search = query.search.trim().to_lowercase();
        let is_match = |deposit: &&DepositRequest| {
            deposit.reference.to_lowercase().contains(&search) || deposit.account_id.to_string().starts_with(&search)
        };
        Ok(query.select_page(deposits.iter().filter(is_match)))
    }
}
