//! Two-person control of deposits and payouts.

use std::sync::Arc;

use rusqlite::{Connection, OptionalExtension as _, Row};
use septet_crypto::{AccountId, Amount};

use super::{
    Console, Officer, Permission,
    payouts::{check_payable, parse_payout_reference},
};
use crate::{
    ConsoleError, ErrorCode, Result,
    error::require,
    matching::{derive_identity_key, is_same_reference},
    model::{DEFAULT_PAGE_SIZE, Page, PageQuery, Transfer, TransferKind, TransferRequest},
    storage::{RowExt as _, Search, query_rows},
    time::{DAY_MS, format_time, get_ledger_day, get_time_ms},
};

/// The officers on whose word a transfer is made.
#[derive(Clone, Copy)]
pub(super) enum Authorization<'a> {
    /// A maker alone, who is subject to the daily limit.
    Maker(&'a Officer),
    /// A checker who approves a maker's request.
    Checker(&'a Officer, &'a TransferRequest),
}

impl<'a> Authorization<'a> {
    /// Returns the usernames of the maker and of the checker.
    pub fn get_usernames(self) -> (&'a str, Option<&'a str>) {
        match self {
            Self::Maker(maker) => (&maker.username, None),
            Self::Checker(checker, request) => (&request.maker, Some(&checker.username)),
        }
    }

    /// Returns the officer who is making the request.
    pub fn get_officer(self) -> &'a Officer {
        let (Self::Maker(officer) | Self::Checker(officer, _)) = self;
        officer
    }

    pub fn get_request_number(self) -> Option<u64> {
        if let Self::Checker(_, request) = self { Some(request.request_number) } else { None }
    }
}

fn read_request(row: &Row<'_>) -> rusqlite::Result<TransferRequest> {
    Ok(TransferRequest {
        request_number: row.get("request_number")?,
        transfer: Transfer {
            kind: row.parse_column("kind")?,
            reference: row.get("reference")?,
            payee: row.get("payee")?,
            amount: row.parse_column("amount")?,
        },
        maker: row.get("maker")?,
        created_ms: row.get("created_ms")?,
    })
}

fn load_request(connection: &Connection, request_number: u64) -> Result<TransferRequest> {
    let sql = "SELECT * FROM transfer_requests WHERE request_number = ?";
    let request = connection.query_one(sql, [request_number.to_string()], read_request).optional()?;
    request.ok_or_else(|| {
        ErrorCode::NotFound
            .with_message(format_args!("request {request_number} does not exist, or was already approved or rejected"))
    })
}

fn remove_request(connection: &Connection, request_number: u64) -> Result<TransferRequest> {
    let request = load_request(connection, request_number)?;
    connection.execute("DELETE FROM transfer_requests WHERE request_number = ?", [request_number])?;
    Ok(request)
}

fn read_recovered_usage(connection: &Connection, day: u64) -> Result<u64> {
    let sql = "SELECT amount FROM recovered_usage WHERE day = ?";
    Ok(connection.query_one(sql, [day], |row| row.parse_column("amount")).optional()?.unwrap_or(0))
}

fn to_approval_error(kind: TransferKind, request_number: u64) -> ConsoleError {
    let message =
        format!("the {kind} is stored as request {request_number}, and takes effect when a checker approves it");
    ErrorCode::CheckerApprovalRequired.with_message(message)
}

impl Console {
    /// Returns whether `transfer` may proceed. The inner error reports a stored request, so the caller must commit.
    pub(super) fn authorize_transfer(
        &self,
        connection: &Connection,
        authorization: Authorization<'_>,
        transfer: &Transfer,
    ) -> Result<Result<()>> {
        let Authorization::Maker(maker) = authorization else {
            return Ok(Ok(()));
        };
        let Transfer { kind, reference, payee, amount } = transfer;
        let sql = "SELECT * FROM transfer_requests WHERE kind = ? AND replace(reference_key, '-', '') = ?
                   ORDER BY reference != ?";
        let values = (kind.to_string(), derive_identity_key(reference), reference);
        let mut requests = query_rows(connection, sql, values, read_request)?.into_iter();
        if let Some(request) = requests.find(|request| is_same_reference(&request.transfer.reference, reference)) {
            let number = request.request_number;
            require!(
                request.transfer == *transfer,
                Conflict,
                "the reference {reference:?} belongs to request {number}, which has another account, amount or spelling"
            );
            return Ok(Err(to_approval_error(*kind, number)));
        }
        if self.charge_daily_limit(connection, maker, *amount)? {
            return Ok(Ok(()));
        }
        let sql = "INSERT INTO transfer_requests (kind, reference, reference_key, payee, amount, maker, created_ms)
                   VALUES (?1, ?2, derive_reference_key(?2), ?3, ?4, ?5, ?6) RETURNING request_number";
        let values = (kind.to_string(), reference, payee, amount.to_string(), &maker.username, get_time_ms());
        let request_number = connection.query_one(sql, values, |row| row.get(0))?;
        self.log_transfer(connection, maker, "request", transfer)?;
        Ok(Err(to_approval_error(*kind, request_number)))
    }

    /// Returns `result`. If it reports a stored request, it first anchors the log, so that the number is never reused.
    pub(super) async fn anchor_request<T>(&self, result: Result<T>) -> Result<T> {
        if result.as_ref().is_err_and(|error| error.code == ErrorCode::CheckerApprovalRequired) {
            self.anchor_log().await?;
        }
        result
    }

    fn get_daily_limit(&self) -> u64 {
        self.directory.config.console.maker_daily_limit.unwrap_or_default().0
    }

    /// Counts a transfer that only the ledger had against every maker's limit, so that a restore renews no limit.
    pub(super) fn charge_recovered_transfer(
        &self,
        connection: &Connection,
        amount: Amount,
        time_ms: u64,
    ) -> Result<()> {
        if amount.0 <= self.get_daily_limit() {
            let day = time_ms / DAY_MS;
            let usage = read_recovered_usage(connection, day)?.saturating_add(amount.0);
            connection.execute("REPLACE INTO recovered_usage VALUES (?, ?)", (day, usage.to_string()))?;
        }
        Ok(())
    }

    /// Adds `amount` to the maker's usage of the day unless that exceeds the limit, and returns whether it did.
    fn charge_daily_limit(&self, connection: &Connection, maker: &Officer, amount: Amount) -> Result<bool> {
        let day = get_ledger_day();
        let limit = self.get_daily_limit().saturating_sub(read_recovered_usage(connection, day)?);
        let sql = "SELECT amount FROM maker_usage WHERE maker = ? AND day = ?";
        let usage: Option<u64> =
            connection.query_one(sql, (&maker.username, day), |row| row.parse_column("amount")).optional()?;
        let Some(usage) = amount.0.checked_add(usage.unwrap_or(0)).filter(|&usage| usage <= limit) else {
            return Ok(false);
        };
        connection.execute("REPLACE INTO maker_usage VALUES (?, ?, ?)", (&maker.username, day, usage.to_string()))?;
        Ok(true)
    }

    /// Logs `transfer` and removes its request. Call it in the transaction that stores the deposit or the payout.
    pub(super) fn complete_transfer(
        &self,
        connection: &Connection,
        authorization: Authorization<'_>,
        transfer: &Transfer,
    ) -> Result<()> {
        match authorization {
            Authorization::Maker(maker) => self.log_transfer(connection, maker, "make", transfer),
            Authorization::Checker(checker, request) => {
                remove_request(connection, request.request_number)?;
                self.log_transfer(connection, checker, "approve", transfer)
            }
        }
    }

    /// Auditors may not read customer records, so the audit log does not name a beneficiary.
    pub(super) fn log_transfer(
        &self,
        connection: &Connection,
        officer: &Officer,
        verb: &str,
        transfer: &Transfer,
    ) -> Result<()> {
        let Transfer { kind, reference, payee, amount } = transfer;
        let amount = self.genesis.currency.format_amount(*amount);
        let (subject, detail) = match kind {
            TransferKind::Deposit => (payee, format!("{amount}, reference {reference:?}")),
            TransferKind::Payout => (reference, amount),
        };
        self.log_officer_action(connection, officer, &format!("{verb}_{kind}"), subject, detail)
    }

    pub fn list_transfer_requests(&self, officer: &Officer, query: &PageQuery) -> Result<Page<TransferRequest>> {
        officer.check_permission(Permission::ViewCustomers)?;
        self.log_page_view(officer, "list_transfer_requests", "", query)?;
        let mut search = Search::new("(SELECT *, reference AS search_text FROM transfer_requests)");
        search.add_words(&query.search)?;
        self.storage.records.read(|connection| search.read_page(connection, "request_number", query, read_request))
    }

    pub fn get_transfer_request(&self, officer: &Officer, request_number: u64) -> Result<TransferRequest> {
        officer.check_permission(Permission::ViewCustomers)?;
        self.log_view(officer, "view_transfer_request", request_number, "")?;
        self.storage.records.read(|connection| load_request(connection, request_number))
    }

    /// Returns the newest waiting and rejected deposits to `account_id`, each with the officer who rejected it.
    pub fn list_deposit_requests(
        &self,
        officer: &Officer,
        account_id: AccountId,
    ) -> Result<Vec<(TransferRequest, Option<String>)>> {
        officer.check_permission(Permission::ViewCustomers)?;
        let sql = "SELECT request_number, kind, reference, payee, amount, maker, created_ms, NULL AS rejecter
                   FROM transfer_requests WHERE kind = 'deposit' AND payee = ?1
                   UNION ALL SELECT * FROM rejected_requests WHERE kind = 'deposit' AND payee = ?1
                   ORDER BY rejecter NULLS FIRST, request_number DESC LIMIT ?2";
        let values = (account_id.to_string(), DEFAULT_PAGE_SIZE);
        let read_row = |row: &Row<'_>| Ok((read_request(row)?, row.get("rejecter")?));
        self.storage.records.read(|connection| query_rows(connection, sql, values, read_row))
    }

    /// Returns the request, and the reference of the open or completed payout that has replaced it, if any.
    fn load_request_and_payout(
        &self,
        request_number: u64,
    ) -> Result<(Result<TransferRequest>, Option<septet_ledger::PaymentReference>)> {
        self.storage.records.read(|connection| {
            let request = load_request(connection, request_number);
            let sql = "SELECT reference FROM open_payouts WHERE request_number = ?1
                       UNION SELECT reference FROM payouts WHERE request_number = ?1";
            let reference =
                connection.query_one(sql, [request_number.to_string()], |row| row.parse_column("reference"));
            Ok((request, reference.optional()?))
        })
    }

    /// Makes the requested deposit, or records the requested payout. For a payout it succeeds once.
    pub async fn approve_transfer(self: &Arc<Self>, officer: &Officer, request_number: u64) -> Result<Transfer> {
        officer.check_permission(Permission::ApproveTransfers)?;
        let (request, payout_reference) = self.load_request_and_payout(request_number)?;
        if let Some(reference) = payout_reference {
            return self.complete_payout(officer, reference, None.into()).await.map(Transfer::from);
        }
        let request = request?;
        let authorization = Authorization::Checker(officer, &request);
        match request.transfer.kind {
            TransferKind::Deposit => self.execute_deposit(authorization, &request.transfer).await.map(drop)?,
            TransferKind::Payout => {
                self.recover_payout(parse_payout_reference(&request.transfer)?).await?;
                self.execute_payout(authorization, &request.transfer).await?;
            }
        }
        Ok(request.transfer)
    }

    /// Fails if the ledger shows that `transfer` was made.
    async fn check_transfer_absent(&self, transfer: &Transfer) -> Result<()> {
        if transfer.kind == TransferKind::Payout {
            let reference = parse_payout_reference(transfer)?;
            self.recover_payout(reference).await?;
            return self.storage.records.read(|connection| check_payable(connection, reference));
        }
        self.read_current_actions().await?;
        let deposit = self.storage.records.read(|connection| self.find_deposit(connection, transfer))?;
        match deposit.filter(|deposit| self.check_repetition(deposit, transfer).is_ok()) {
            Some(deposit) => Err(ErrorCode::Conflict.with_message(format_args!(
                "the deposit {:?} was credited at {}, so it cannot be rejected; an approval credits nothing more",
                transfer.reference,
                format_time(deposit.record.created_ms)
            ))),
            None => Ok(()),
        }
    }

    /// Removes a request. A maker can enter its deposit or payout again.
    pub async fn reject_transfer(&self, officer: &Officer, request_number: u64) -> Result<()> {
        officer.check_permission(Permission::RejectTransfers)?;
        let (request, payout_reference) = self.load_request_and_payout(request_number)?;
        if let Some(reference) = payout_reference {
            self.storage.records.read(|connection| check_payable(connection, reference))?;
        }
        let request = request?;
        self.check_transfer_absent(&request.transfer).await?;
        self.storage.records.write(|connection| {
            let sql = "INSERT INTO rejected_requests
                       SELECT request_number, kind, reference, payee, amount, maker, created_ms, ?
                       FROM transfer_requests WHERE request_number = ?";
            connection.execute(sql, (&officer.username, request_number.to_string()))?;
            let request = remove_request(connection, request_number)?;
            self.log_transfer(connection, officer, "reject", &request.transfer)
        })
    }
}
