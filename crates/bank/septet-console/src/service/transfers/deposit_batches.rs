//! Batches of deposits, which are checked, authorized and stored in one transaction.
//!
//! Each row is an ordinary deposit with its own reference, so it is credited once however batches overlap or repeat.
//! The new rows together are one transfer: their sum counts against the maker's daily limit, or a checker approves them.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use anyhow::Context as _;
use futures::{StreamExt as _, TryStreamExt as _, stream};
use rusqlite::{Connection, Row};
use septet_crypto::{AccountId, Amount, Digest, encode, hash_value};
use septet_ledger::Deposit;

use super::{
    Transfers,
    deposits::{create_deposit_transfer, read_deposit},
    issuance::RemainingIssuance,
    request_states::{REQUESTS, find_waiting_request, load_request, read_state, select_transition},
    requests::Authorization,
};
use crate::{
    ErrorCode, Result,
    error::require,
    matching::{derive_identity_key, derive_reference_key, is_same_reference},
    model::{
        DepositBatch, DepositBatchRecord, DepositRecord, DepositRequest, MAX_BATCH_DEPOSITS, Page, PageQuery,
        RequestOutcome, Transfer, TransferKind, TransferRequest,
    },
    parse_account,
    service::{Officer, Permission},
    storage::{RowExt as _, keep_query_plans, query_rows},
};

const MAX_REPORTED_ROWS: usize = 20;
/// The request of a batch is compared with this many of the newest rejected ones.
const MAX_COMPARED_REJECTIONS: usize = 20;
const MAX_CONCURRENT_RETRIES: usize = 64;

/// A row of a batch, compared with the database.
struct CheckedRow {
    transfer: Transfer,
    account_id: AccountId,
    /// The operation of an earlier deposit that the row repeats.
    earlier_id: Option<Digest>,
}

type StoredRows = Vec<(String, AccountId, Amount)>;

/// Returns the transfer that credits the new `rows` and their stored form, or `None` if there are none.
fn combine_rows(rows: &[CheckedRow]) -> Result<Option<(Transfer, StoredRows)>> {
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
    Ok((!stored.is_empty()).then_some((transfer, stored)))
}

/// Returns the reference of a waiting or a rejected batch that has `rows` in any order.
fn find_equal_batch(connection: &Connection, transfer: &Transfer, rows: StoredRows) -> Result<Option<String>> {
    let sql = format!(
        "SELECT reference, encoded_rows FROM {REQUESTS} CROSS JOIN deposit_batches USING (reference)
         WHERE kind = 'deposit_batch' AND payee = ? AND amount = ? AND state IS NOT 'approved' ORDER BY state NULLS FIRST"
    );
    let rows = HashSet::<_>::from_iter(rows);
    let read_row = |row: &Row<'_>| {
        let has_rows = row.decode_column::<StoredRows>("encoded_rows")?.iter().all(|other| rows.contains(other));
        has_rows.then(|| row.get("reference")).transpose()
    };
    let references = query_rows(connection, &sql, (&transfer.payee, transfer.amount.to_string()), read_row)?;
    Ok(references.into_iter().flatten().next())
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
    /// Returns a warning if `request` is a batch with deposits that another, rejected batch had.
    pub(super) fn describe_rejected_rows(
        &self,
        connection: &Connection,
        request: &TransferRequest,
    ) -> Result<Option<String>> {
        if request.transfer.kind != TransferKind::DepositBatch {
            return Ok(None);
        }
        let sql =
            "SELECT * FROM decided_requests WHERE state = 'rejected' AND kind = 'deposit_batch' AND reference != ?
                   ORDER BY decided_ms DESC LIMIT ?";
        let rejections =
            query_rows(connection, sql, (&request.transfer.reference, MAX_COMPARED_REJECTIONS), read_state)?;
        if rejections.is_empty() {
            return Ok(None);
        }
        let list_keys = |request| -> Result<HashSet<String>> {
            Ok(load_batch(connection, request)?.iter().map(|row| derive_reference_key(&row.reference)).collect())
        };
        let keys = list_keys(request)?;
        for (rejected, decision) in &rejections {
            let count = keys.intersection(&list_keys(rejected)?).count();
            if let Some(decision) = decision.as_ref().filter(|_| count > 0) {
                return Ok(Some(format!("{decision}, with {count} of the references of this batch")));
            }
        }
        Ok(None)
    }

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
                Ok(row) => {
                    let Transfer { reference, payee, amount, .. } = &row.transfer;
                    let similar_rows: &mut Vec<(usize, Transfer)> =
                        row_numbers.entry(derive_identity_key(reference)).or_default();
                    let is_excluding = |(_, other): &&(usize, Transfer)| {
                        is_same_reference(&other.reference, reference)
                            || (&other.payee, &other.amount) == (payee, amount)
                    };
                    if let Some((other, _)) = similar_rows.iter().find(is_excluding) {
                        causes.push(format!(
                            "deposit {number}: the reference {reference:?} has the letters and digits of deposit {other}"
                        ));
                    } else {
                        similar_rows.push((number, row.transfer.clone()));
                        rows.push(row);
                    }
                }
            }
        }
        Ok((rows, causes))
    }

    /// Checks `requests`, and that the new ones fit into the remaining `issuance`.
    ///
    /// An invalid row fails the check unless the batch `is_approved`, because its other rows may then be credited.
    fn check_batch(
        &self,
        connection: &Connection,
        requests: &[DepositRequest],
        issuance: RemainingIssuance,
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
        self.check_unreserved_issuance(
            connection,
            new_rows.map(|row| u128::from(row.transfer.amount)).sum(),
            issuance,
        )?;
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

    /// Commits the approval's note before it stores a deposit, so that the ledger orders it against any rejection.
    ///
    /// Returns the sum that this call has credited.
    pub(super) async fn approve_batch(
        self: &Arc<Self>,
        checker: &Officer,
        request: &TransferRequest,
    ) -> Result<Amount> {
        let records = &self.storage.records;
        let requests = records.read(|connection| load_batch(connection, request))?;
        if self.find_approval_note(request.request_number, &request.transfer.reference).await?.is_none() {
            let issuance = self.query_issuance().await?;
            records.read(|connection| self.check_batch(connection, &requests, issuance, false))?;
            let note = self.list_approval_notes(request.request_number, &request.transfer.reference).swap_remove(0);
            let operation_id = records.write(|connection| {
                let (_, decision) = load_request(connection, request.request_number)?;
                select_transition(decision.as_ref(), RequestOutcome::Approved)?;
                self.operations.insert_operation(connection, note)
            })?;
            self.operations.commit_operation(operation_id).await?;
        }
        let deposits = self.execute_batch(Authorization::Checker(checker, request), &requests).await?;
        Ok(Amount(deposits.iter().filter(|deposit| !deposit.is_repeat).map(|deposit| deposit.amount.0).sum()))
    }

    /// Fails if `request` is a batch that a console has begun to approve, unless a rejection precedes that.
    pub(super) fn check_batch_absent(&self, connection: &Connection, request: &TransferRequest) -> Result<()> {
        let request_number = request.request_number;
        let (_, decision) = load_request(connection, request_number)?;
        require!(
            request.transfer.kind != TransferKind::DepositBatch
                || decision.is_some_and(|decision| decision.outcome == RequestOutcome::Rejected)
                || !self.has_approval_note(connection, request, None)?,
            Conflict,
            "request {request_number} was approved, and its deposits may be credited, so it cannot be rejected; \
             approving it again credits only the missing ones"
        );
        Ok(())
    }

    /// Stores the new `rows` if they are authorized. The inner error reports a stored request, so the caller must commit.
    fn store_batch(
        &self,
        connection: &Connection,
        authorization: Authorization<'_>,
        rows: &[CheckedRow],
    ) -> Result<Result<Vec<(Digest, Deposit)>>> {
        match (authorization, combine_rows(rows)?) {
            (Authorization::Checker(_, request), added) => {
                // The audit log has what this approval adds.
                let added = added.map(|(transfer, _)| (transfer.payee, transfer.amount));
                let (payee, amount) = added.unwrap_or_else(|| ("0 deposits".into(), Amount::ZERO));
                self.complete_transfer(
                    connection,
                    authorization,
                    &Transfer { payee, amount, ..request.transfer.clone() },
                )?
            }
            (Authorization::Maker(_), None) => {}
            (Authorization::Maker(_), Some((mut transfer, stored_rows))) => {
                let encoded_rows = encode(&stored_rows);
                transfer.reference =
                    find_equal_batch(connection, &transfer, stored_rows)?.unwrap_or(transfer.reference);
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
        let issuance = self.query_issuance().await?;
        let is_approved = authorization.get_request_number().is_some();
        let (rows, causes, new_deposits) = self.storage.records.write(|connection| {
            let (rows, causes) = self.check_batch(connection, requests, issuance, is_approved)?;
            Ok(self.store_batch(connection, authorization, &rows)?.map(|deposits| (rows, causes, deposits)))
        })??;
        let mut new_ids = Vec::from_iter(new_deposits.iter().map(|&(operation_id, _)| operation_id)).into_iter();
        let outcomes = self.operations.submit_new_deposits(new_deposits).await?;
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
            // Only the entry of any other new deposit shows which console has committed it.
            match record.filter(|_| is_repeat || outcomes.contains_key(&operation_id)) {
                Some(record) => {
                    let is_repeat = is_repeat || !outcomes[&operation_id];
                    Ok(DepositRecord { reference: row.transfer.reference, is_repeat, ..record })
                }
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
        let (search, key) = (query.search.trim().to_lowercase(), derive_identity_key(&query.search));
        let account_id = parse_account(&query.search).ok();
        let is_match = |deposit: &&DepositRequest| {
            derive_identity_key(&deposit.reference).contains(&key)
                || deposit.account_id.to_string().starts_with(&search)
                || Some(deposit.account_id) == account_id
        };
        Ok(query.select_page(deposits.iter().filter(is_match)))
    }
}
