//! Two-person control of deposits, payouts and returns.

use std::sync::Arc;

use rusqlite::{Connection, OptionalExtension as _};
use septet_crypto::{AccountId, Amount};

use super::{
    Transfers,
    payouts::{check_payable, parse_payout_reference},
    request_states::{
        DecisionSource, REQUESTS, RequestState, Transition, decide_request, find_waiting_request, insert_request,
        load_request, read_request, read_state, select_transition,
    },
};
use crate::{
    ConsoleError, ErrorCode, Result,
    error::require,
    model::{
        DEFAULT_PAGE_SIZE, Page, PageQuery, Payout, RequestOutcome, Transfer, TransferApproval, TransferKind,
        TransferRequest,
    },
    service::{Officer, Permission},
    storage::{RowExt as _, Search, query_rows},
    time::{DAY_MS, format_time, get_ledger_day},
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

fn read_recovered_usage(connection: &Connection, day: u64) -> Result<u64> {
    let sql = "SELECT amount FROM recovered_usage WHERE day = ?";
    Ok(connection.query_one(sql, [day], |row| row.parse_column("amount")).optional()?.unwrap_or(0))
}

fn to_approval_error(request: &TransferRequest) -> ConsoleError {
    ErrorCode::CheckerApprovalRequired.with_message(request.describe_wait())
}

impl Transfers {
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
        let reference = &transfer.reference;
        if let Some(request) = find_waiting_request(connection, transfer.kind, reference)? {
            require!(
                // A withdrawal determines its payout, whose beneficiary release 0.3.0 stored as the customer typed it.
                transfer.kind == TransferKind::Payout || request.transfer == *transfer,
                Conflict,
                "the reference {reference:?} belongs to request {}, which has another account, amount or spelling",
                request.request_number
            );
            return Ok(Err(to_approval_error(&self.add_warnings(connection, request)?)));
        }
        // No maker overrules a rejection alone.
        let earlier_rejection = self.find_rejection(connection, transfer)?;
        if earlier_rejection.is_none() && self.charge_daily_limit(connection, maker, transfer.amount)? {
            return Ok(Ok(()));
        }
        let request = insert_request(connection, &maker.username, transfer, 0)?;
        self.log_transfer(connection, maker, "request", transfer)?;
        Ok(Err(to_approval_error(&TransferRequest { earlier_rejection, ..request })))
    }

    pub(super) fn add_warnings(&self, connection: &Connection, request: TransferRequest) -> Result<TransferRequest> {
        let mut warnings = Vec::new();
        if request.transfer.kind == TransferKind::Return
            && let Some(files) = self.find_paying_files(connection, parse_payout_reference(&request.transfer)?)?
        {
            warnings.push(format!(
                "{}; approve only if that payment will never execute, or has come back",
                files.description
            ));
        }
        warnings.extend(self.describe_rejected_rows(connection, &request)?);
        let sql = "SELECT 1 FROM officers WHERE username = ? AND status = 'disabled'";
        if connection.prepare_cached(sql)?.exists([&request.maker])? {
            warnings.push(format!(
                "its maker {} is disabled; approve only if the bank's own books confirm it",
                request.maker
            ));
        }
        Ok(TransferRequest {
            earlier_rejection: self.find_rejection(connection, &request.transfer)?,
            warnings,
            ..request
        })
    }

    /// Explains why a maker cannot make `transfer` alone, if the cause is a waiting or a rejected request.
    pub fn describe_earlier_request(&self, transfer: &Transfer) -> Result<Option<String>> {
        self.storage.records.read(|connection| {
            Ok(match find_waiting_request(connection, transfer.kind, &transfer.reference)? {
                Some(request) => Some(self.add_warnings(connection, request)?.describe_wait()),
                None => self
                    .find_rejection(connection, transfer)?
                    .map(|rejection| format!("{rejection}, so this {} needs a checker's approval", transfer.kind)),
            })
        })
    }

    /// Returns `result`. If it reports a stored request, it first anchors the log, so that the number is never reused.
    pub(super) async fn anchor_request<T>(&self, result: Result<T>) -> Result<T> {
        if result.as_ref().is_err_and(|error| error.code == ErrorCode::CheckerApprovalRequired) {
            self.audit_log.anchor_log().await?;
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

    /// Logs `transfer` and approves its request. Call it in the transaction that stores the transfer.
    pub(super) fn complete_transfer(
        &self,
        connection: &Connection,
        authorization: Authorization<'_>,
        transfer: &Transfer,
    ) -> Result<()> {
        match authorization {
            Authorization::Maker(maker) => self.log_transfer(connection, maker, "make", transfer),
            Authorization::Checker(checker, request) => {
                let source = DecisionSource::Officer(&checker.username);
                match decide_request(connection, request.request_number, RequestOutcome::Approved, source)? {
                    Transition::Decide => self.log_transfer(connection, checker, "approve", transfer),
                    Transition::Repeat => Ok(()),
                }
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
            TransferKind::Payout | TransferKind::Return => (reference, amount),
            TransferKind::DepositBatch => (reference, format!("{amount} in {payee}")),
        };
        self.audit_log.log_officer_action(connection, officer, &format!("{verb}_{kind}"), subject, detail)
    }

    pub fn list_transfer_requests(&self, officer: &Officer, query: &PageQuery) -> Result<Page<TransferRequest>> {
        officer.check_permission(Permission::ViewCustomers)?;
        self.audit_log.log_page_view(officer, "list_transfer_requests", "", query)?;
        let mut search = Search::new("(SELECT *, reference AS search_text FROM transfer_requests)");
        search.add_words(&query.search)?;
        self.storage.records.read(|connection| {
            let Page { items, total_count } = search.read_page(connection, "request_number", query, read_request)?;
            let items = items.into_iter().map(|request| self.add_warnings(connection, request));
            Ok(Page { items: items.collect::<Result<_>>()?, total_count })
        })
    }

    pub fn get_transfer_request(&self, officer: &Officer, request_number: u64) -> Result<RequestState> {
        officer.check_permission(Permission::ViewCustomers)?;
        self.audit_log.log_view(officer, "view_transfer_request", request_number, "")?;
        self.storage.records.read(|connection| load_request(connection, request_number))
    }

    /// Returns the newest waiting and rejected deposits to `account_id`.
    pub fn list_deposit_requests(&self, officer: &Officer, account_id: AccountId) -> Result<Vec<RequestState>> {
        officer.check_permission(Permission::ViewCustomers)?;
        let sql = format!(
            "SELECT * FROM {REQUESTS} WHERE kind = 'deposit' AND payee = ? AND state IS NOT 'approved'
             ORDER BY state NULLS FIRST, request_number DESC LIMIT ?"
        );
        let values = (account_id.to_string(), DEFAULT_PAGE_SIZE);
        self.storage.records.read(|connection| query_rows(connection, &sql, values, read_state))
    }

    /// Returns the state of a request, with any decision that another console has put on the ledger.
    async fn load_current_request(&self, request_number: u64) -> Result<RequestState> {
        let load_state = || self.storage.records.read(|connection| load_request(connection, request_number));
        if load_state()?.1.is_none() {
            self.operations.read_current_actions().await?;
        }
        load_state()
    }

    /// Makes the requested transfer. A repetition credits nothing more, and for a payout it fails.
    pub async fn approve_transfer(
        self: &Arc<Self>,
        officer: &Officer,
        request_number: u64,
    ) -> Result<TransferApproval> {
        officer.check_permission(Permission::ApproveTransfers)?;
        let (request, decision) = self.load_current_request(request_number).await?;
        select_transition(decision.as_ref(), RequestOutcome::Approved)?;
        let (authorization, transfer) = (Authorization::Checker(officer, &request), &request.transfer);
        let result = match transfer.kind {
            TransferKind::Deposit => {
                let deposit = self.execute_deposit(authorization, transfer, Default::default()).await;
                deposit.map(|deposit| if deposit.is_repeat { Amount::ZERO } else { deposit.amount })
            }
            TransferKind::DepositBatch => self.approve_batch(officer, &request).await,
            TransferKind::Return => self.execute_return(officer, &request).await,
            TransferKind::Payout => {
                let payout @ Payout { is_paid_by_file, .. } = self.execute_payout(authorization, transfer).await?;
                return Ok(TransferApproval {
                    transfer: payout.into(),
                    earlier_approval: None,
                    credited_amount: Amount::ZERO,
                    is_paid_by_file,
                });
            }
        };
        if result.is_err() {
            // The cause can be a rejection that has overruled the approval.
            let (_, decision) = self.storage.records.read(|connection| load_request(connection, request_number))?;
            select_transition(decision.as_ref(), RequestOutcome::Approved)?;
        }
        result.map(|credited_amount| TransferApproval {
            transfer: request.transfer,
            earlier_approval: decision,
            credited_amount,
            is_paid_by_file: false,
        })
    }

    /// Fails if the ledger shows that the transfer of `request` was made, or that another console is making it.
    async fn check_transfer_absent(&self, request: &TransferRequest) -> Result<()> {
        let TransferRequest { request_number, transfer, .. } = request;
        if transfer.kind == TransferKind::DepositBatch {
            self.operations.read_current_actions().await?;
            return self.storage.records.read(|connection| self.check_batch_absent(connection, request));
        }
        if transfer.kind != TransferKind::Deposit {
            let reference = parse_payout_reference(transfer)?;
            self.recover_payout(reference).await?;
            return match transfer.kind {
                TransferKind::Return => self.check_no_effective_return(reference).await,
                _ => self.storage.records.read(|connection| check_payable(connection, reference)),
            };
        }
        self.operations.read_current_actions().await?;
        let deposit = self.storage.records.read(|connection| self.find_deposit(connection, transfer))?;
        if let Some(deposit) = deposit.filter(|deposit| self.check_repetition(deposit, transfer).is_ok()) {
            return Err(ErrorCode::Conflict.with_message(format_args!(
                "the deposit {:?} was credited at {}, so it cannot be rejected; an approval credits nothing more",
                transfer.reference,
                format_time(deposit.record.created_ms)
            )));
        }
        let Some(note) = self.find_approval_note(*request_number, &transfer.reference).await? else { return Ok(()) };
        // The approved deposit cannot commit once another one has taken its reference.
        require!(
            self.storage.records.read(|connection| self.has_committed_deposit(connection, transfer))?,
            Conflict,
            "request {request_number} was approved at {}, at another console or before a restore, and its deposit can \
             still be credited, so it cannot be rejected; to complete it, enter and approve it again",
            format_time(note.time_ms)
        );
        Ok(())
    }

    /// Rejects a request. A maker can enter its transfer again, which then needs a checker whatever its amount.
    pub async fn reject_transfer(&self, officer: &Officer, request_number: u64) -> Result<()> {
        officer.check_permission(Permission::RejectTransfers)?;
        let (request, _) = self.load_current_request(request_number).await?;
        self.check_transfer_absent(&request).await?;
        self.storage.records.write(|connection| {
            self.check_batch_absent(connection, &request)?;
            let source = DecisionSource::Officer(&officer.username);
            match decide_request(connection, request_number, RequestOutcome::Rejected, source)? {
                Transition::Decide => self.log_transfer(connection, officer, "reject", &request.transfer),
                Transition::Repeat => Ok(()),
            }
        })?;
        require!(
            self.audit_log.anchor_revocations().await,
            Unavailable,
            "request {request_number} is rejected, but a restored or a standby console would not know that until the \
             ledger has noted it; the console keeps trying, and repeating the rejection shows when it has succeeded"
        );
        // A second console may have approved the request before the ledger noted the rejection.
        self.check_transfer_absent(&request).await
    }
}
