//! Deposits, each of which applies once per reference.

use std::{sync::Arc, time::Duration};

use anyhow::Context as _;
use rusqlite::{Connection, OptionalExtension as _, Row};
use septet_crypto::{AccountId, Amount, Digest};
use septet_ledger::{BankAction, Deposit, Operation, Sequence, view::GetWalletOperation};

use super::{
    Transfers,
    deposit_references::contains_deposit_id,
    issuance::RemainingIssuance,
    request_states::{DecisionSource, decide_request, overrule_approval},
    requests::Authorization,
};
use crate::{
    Result,
    error::require,
    matching::derive_reference_key,
    model::{
        DepositOptions, DepositRecord, DepositRequest, Page, PageQuery, RequestOutcome, Transfer, TransferKind,
        UNKNOWN_TEXT,
    },
    service::{
        Officer, Permission, normalize_text, operations::create_discard_error, receipts::check_wallet_address,
        to_ledger_error,
    },
    storage::{RowExt as _, Search, query_rows},
    time::get_time_ms,
};

const MAX_REFERENCE_BYTES: usize = 200;
const CURRENT_LEDGER_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) fn read_deposit(row: &Row<'_>) -> rusqlite::Result<DepositRecord> {
    let read_text =
        |column| row.get::<_, Option<String>>(column).map(|text| text.unwrap_or_else(|| UNKNOWN_TEXT.into()));
    Ok(DepositRecord {
        reference: read_text("reference")?,
        account_id: row.parse_column("account_id")?,
        amount: row.parse_column("amount")?,
        maker: read_text("maker")?,
        checker: row.get("checker")?,
        created_ms: row.get("created_ms")?,
        sequence: row.get("sequence")?,
        is_repeat: false,
    })
}

pub(super) fn create_deposit_transfer(request: &DepositRequest) -> Result<Transfer> {
    let transfer = Transfer {
        kind: TransferKind::Deposit,
        reference: normalize_text("the reference", &request.reference, MAX_REFERENCE_BYTES)?,
        payee: request.account_id.to_string(),
        amount: request.amount,
    };
    let reference = &transfer.reference;
    require!(
        !derive_reference_key(reference).is_empty(),
        InvalidInput,
        "the reference {reference:?} has no letter or digit"
    );
    Ok(transfer)
}

impl Transfers {
    /// Stores the deposit and its operation, and returns the operation's id.
    pub(super) fn insert_deposit(
        &self,
        connection: &Connection,
        authorization: Authorization<'_>,
        transfer: &Transfer,
        account_id: AccountId,
    ) -> Result<(Digest, Deposit)> {
        let Transfer { reference, payee, amount, .. } = transfer;
        let deposit = Deposit { deposit_id: self.derive_deposit_id(reference), account_id, amount: *amount };
        let operation_id = self.operations.insert_operation(connection, BankAction::Deposit(deposit.clone()))?;
        let (maker, checker) = authorization.get_usernames();
        let sql = "INSERT INTO deposits
                       (reference, reference_key, account_id, amount, maker, checker, created_ms, operation_id)
                   VALUES (?1, derive_reference_key(?1), ?2, ?3, ?4, ?5, ?6, ?7)";
        let values = (reference, payee, amount.to_string(), maker, checker, get_time_ms(), operation_id.to_string());
        connection.prepare_cached(sql)?.execute(values)?;
        Ok((operation_id, deposit))
    }

    /// Stores a deposit that only the ledger had.
    pub fn insert_recovered_deposit(
        &self,
        connection: &Connection,
        deposit: &Deposit,
        created_ms: u64,
        operation_id: Digest,
    ) -> Result<()> {
        let Deposit { deposit_id, account_id, amount } = deposit;
        let amount_text = self.genesis.currency.format_amount(*amount);
        let sql = "SELECT request_number, reference FROM transfer_requests
                   WHERE +kind = 'deposit' AND payee = ? AND amount = ?
                       AND reference NOT IN (SELECT reference FROM deposits)";
        let values = (account_id.to_string(), amount.to_string());
        let mut requests = query_rows(connection, sql, values, |row| <(u64, String)>::try_from(row))?.into_iter();
        let has_deposit_id = |reference: &str| contains_deposit_id(&self.list_deposit_ids(reference), *deposit_id);
        if let Some((number, reference)) = requests.find(|(_, reference)| has_deposit_id(reference)) {
            let sql = "INSERT INTO deposits
                           (reference, reference_key, account_id, amount, maker, checker, created_ms, operation_id)
                       SELECT reference, reference_key, payee, amount, maker, ?, ?, ?
                       FROM transfer_requests WHERE request_number = ?";
            connection.execute(sql, (UNKNOWN_TEXT, created_ms, operation_id.to_string(), number))?;
            let source = DecisionSource::Ledger { officer: UNKNOWN_TEXT, time_ms: created_ms };
            decide_request(connection, number, RequestOutcome::Approved, source)?;
            let detail = format!("{amount_text}, reference {reference:?}, request {number}");
            return self.audit_log.get_audit_writer().log_console_action(
                connection,
                "recover_deposit",
                account_id,
                detail,
            );
        }
        connection.execute(
            "INSERT INTO recovered_deposits VALUES (?, ?, ?, ?, ?, NULL)",
            (operation_id.to_string(), deposit_id.to_string(), account_id.to_string(), amount.to_string(), created_ms),
        )?;
        // No maker has compared a request with this deposit.
        let sql = "UPDATE transfer_requests SET is_confirmed_new = FALSE WHERE payee = ?";
        connection.execute(sql, [account_id.to_string()])?;
        self.charge_recovered_transfer(connection, *amount, created_ms)?;
        self.audit_log.get_audit_writer().log_console_action(connection, "recover_deposit", account_id, amount_text)
    }

    /// Returns whether the stored `deposit` has an id that rule version 3 derives from its reference.
    fn has_folded_id(&self, deposit: &Deposit, operation_id: Digest) -> Result<bool> {
        let sql = "SELECT reference FROM deposits WHERE operation_id = ?";
        let reference: Option<String> = self.storage.records.read(|connection| {
            Ok(connection.query_one(sql, [operation_id.to_string()], |row| row.get(0)).optional()?)
        })?;
        let folded_id = reference.map(|reference| self.derive_deposit_id(&reference));
        Ok(contains_deposit_id(folded_id.as_slice(), deposit.deposit_id))
    }

    /// Removes a stored deposit that must not be submitted. The caller removes its operation.
    pub(super) fn discard_deposit(&self, connection: &Connection, transfer: &Transfer) -> Result<()> {
        let Transfer { reference, payee, amount, .. } = transfer;
        connection.execute("DELETE FROM deposits WHERE reference = ?", [reference])?;
        let detail = format!("{}, reference {reference:?}", self.genesis.currency.format_amount(*amount));
        self.audit_log.get_audit_writer().log_console_action(connection, "discard_deposit", payee, detail)
    }

    /// Compares a stored deposit with the current ledger, on which a lost or a second database may have used its reference,
    /// or rejected its request.
    ///
    /// Fails with [`create_discard_error`] if it removes the operation. If the ledger has refused the id of a deposit
    /// whose reference is unused, an operation with a new id replaces it.
    pub async fn review_stored_deposit(
        self: &Arc<Self>,
        deposit: &Deposit,
        operation_id: Digest,
        is_id_refused: bool,
    ) -> Result<()> {
        // The ledger itself refuses a reference that it has credited since the activation of rule version 3, unless
        // the deposit was stored with an id of an earlier version.
        if is_id_refused || !self.has_folded_id(deposit, operation_id)? {
            self.ledger.wait_for_current_ledger().await?;
        }
        let approval_ms = self.commit_approval_note(operation_id).await?.map(|entry| entry.time_ms);
        self.operations.read_committed_actions().await?;
        let [account_id, operation_id] = [deposit.account_id.to_string(), operation_id.to_string()];
        let mut new_operation_id = None;
        let is_kept = self.storage.records.write(|connection| {
            let sql = "SELECT reference, sequence NOTNULL FROM deposits JOIN operations USING (operation_id)
                       WHERE operation_id = ?";
            let row = connection.query_one(sql, [&operation_id], |row| row.try_into()).optional()?;
            let Some((reference, false)) = row else { return Ok(row.is_some()) };
            let transfer =
                Transfer { kind: TransferKind::Deposit, reference, payee: account_id.clone(), amount: deposit.amount };
            let reference = &transfer.reference;
            let rejection = self.find_overruling_rejection(connection, transfer.kind, reference)?;
            let rejection = rejection.filter(|rejection| approval_ms.is_none() || rejection.time_ms <= approval_ms);
            rejection.as_ref().map(|rejection| overrule_approval(connection, rejection)).transpose()?;
            let is_void = rejection.is_some() || self.has_committed_deposit(connection, &transfer)?;
            if !is_void && !is_id_refused {
                return Ok(true);
            }
            let deposit_id = self.derive_second_deposit_id(connection, reference)?;
            if is_void || deposit_id == deposit.deposit_id {
                self.discard_deposit(connection, &transfer)?;
            } else {
                let id = self
                    .operations
                    .insert_operation(connection, BankAction::Deposit(Deposit { deposit_id, ..*deposit }))?;
                let sql = "UPDATE deposits SET operation_id = ? WHERE reference = ?";
                connection.execute(sql, (id.to_string(), reference))?;
                new_operation_id = Some(id);
            }
            connection.execute("DELETE FROM operations WHERE operation_id = ?", [&operation_id])?;
            Ok(false)
        })?;
        if let Some(operation_id) = new_operation_id {
            self.operations.start_submission(operation_id);
        }
        is_kept.then_some(()).ok_or_else(create_discard_error)
    }

    pub async fn make_deposit(
        self: &Arc<Self>,
        officer: &Officer,
        request: &DepositRequest,
        options: DepositOptions,
    ) -> Result<DepositRecord> {
        officer.check_permission(Permission::MakeDeposits)?;
        let transfer = create_deposit_transfer(request)?;
        check_wallet_address(options.wallet_address, request.account_id)?;
        self.receipts.store_wallet_address(officer, options.wallet_address)?;
        self.anchor_request(self.execute_deposit(Authorization::Maker(officer), &transfer, options).await).await
    }

    pub(super) async fn execute_deposit(
        self: &Arc<Self>,
        authorization: Authorization<'_>,
        transfer: &Transfer,
        options: DepositOptions,
    ) -> Result<DepositRecord> {
        let account_id: AccountId = transfer.payee.parse().map_err(anyhow::Error::from)?;
        let find_earlier_deposit = || self.storage.records.read(|connection| self.find_deposit(connection, transfer));
        if find_earlier_deposit()?.is_none() {
            // Without a quorum the deposit is still stored, and compared again before it is submitted.
            let _ = tokio::time::timeout(CURRENT_LEDGER_TIMEOUT, self.ledger.wait_for_current_ledger()).await;
            self.operations.read_committed_actions().await?;
        }
        // A repetition stores no deposit, and needs no validator.
        let issuance = match find_earlier_deposit()? {
            None => Some(self.check_deposit(account_id, transfer.amount).await?),
            Some(_) => None,
        };
        let (operation_id, is_repeat) = self.storage.records.write(|connection| {
            if let Some(earlier) = self.find_deposit(connection, transfer)? {
                self.check_repetition(&earlier, transfer)?;
                if let Authorization::Checker(..) = authorization {
                    self.complete_transfer(
                        connection,
                        authorization,
                        &Transfer { amount: Amount::ZERO, ..transfer.clone() },
                    )?;
                }
                let sql =
                    "UPDATE recovered_deposits SET reference_key = derive_reference_key(?) WHERE operation_id = ?";
                connection.execute(sql, (&transfer.reference, earlier.operation_id.to_string()))?;
                return Ok(Ok((earlier.operation_id, true)));
            }
            let sql = "SELECT 1 FROM transfer_requests WHERE request_number = ? AND is_confirmed_new";
            if !options.confirm_new_deposit && !connection.prepare(sql)?.exists([authorization.get_request_number()])? {
                self.check_unknown_references(connection, transfer)?;
            }
            if let Err(error) = self.authorize_transfer(connection, authorization, transfer)? {
                let sql = "UPDATE transfer_requests SET is_confirmed_new = TRUE
                           WHERE kind = 'deposit' AND reference = ? AND ?";
                connection.execute(sql, (&transfer.reference, options.confirm_new_deposit))?;
                return Ok(Err(error));
            }
            if let Some(issuance) = issuance {
                self.check_unreserved_issuance(connection, transfer.amount.into(), issuance)?;
            }
            let (operation_id, _) = self.insert_deposit(connection, authorization, transfer, account_id)?;
            self.complete_transfer(connection, authorization, transfer)?;
            Ok(Ok((operation_id, false)))
        })??;
        self.commit_deposit(transfer, operation_id, is_repeat).await
    }

    /// Waits until the ledger has credited `transfer`, which is stored with `operation_id`.
    pub(super) async fn commit_deposit(
        &self,
        transfer: &Transfer,
        mut operation_id: Digest,
        mut is_repeat: bool,
    ) -> Result<DepositRecord> {
        let find_earlier_deposit = || self.storage.records.read(|connection| self.find_deposit(connection, transfer));
        while let Err(error) = self.operations.commit_operation(operation_id).await {
            if error != create_discard_error() {
                return Err(error);
            }
            // The deposit has a new id, or another one has taken its reference.
            let earlier =
                find_earlier_deposit()?.filter(|earlier| earlier.operation_id != operation_id).ok_or(error)?;
            self.check_repetition(&earlier, transfer)?;
            is_repeat |= earlier.is_recovered();
            operation_id = earlier.operation_id;
        }
        let record = find_earlier_deposit()?.context("the stored deposit is missing")?.record;
        let sequence = Sequence(record.sequence.context("the committed deposit has no sequence number")?);
        let is_repeat = is_repeat || !self.is_own_deposit(sequence).await?;
        Ok(DepositRecord { reference: transfer.reference.clone(), is_repeat, ..record })
    }

    /// Returns false if another console has committed the deposit at `sequence` while this one submitted it too.
    async fn is_own_deposit(&self, sequence: Sequence) -> Result<bool> {
        let mut committed = self.ledger.query_ledger(GetWalletOperation(sequence)).await?;
        if committed.is_none() {
            // A worker can return a certificate before the validator's queries include its entry.
            self.ledger.wait_for_current_ledger().await?;
            committed = self.ledger.query_ledger(GetWalletOperation(sequence)).await?;
        }
        match committed.map(|committed| (committed.operation, committed.certificate.entry)) {
            Some((Operation::Bank(signed_action), entry)) => self.ledger.is_own_entry(signed_action.action, &entry),
            _ => Err(to_ledger_error(format_args!("it lacks the deposit at sequence number {sequence}"))),
        }
    }

    /// Refuses a deposit that the ledger would reject, before it is signed and becomes irrevocable.
    async fn check_deposit(&self, account_id: AccountId, amount: Amount) -> Result<RemainingIssuance> {
        require!(amount > Amount::ZERO, InvalidInput, "the amount is zero");
        require!(
            self.customers.load_account(account_id)?.sequence.is_some(),
            Conflict,
            "the registration of account {account_id} is not committed"
        );
        self.check_issuance(amount).await
    }

    pub fn list_deposits(
        &self,
        officer: &Officer,
        account_id: AccountId,
        query: &PageQuery,
    ) -> Result<Page<DepositRecord>> {
        officer.check_permission(Permission::ViewCustomers)?;
        self.storage.records.read(|connection| {
            Search::new("deposit_states").add_filter("account_id = ?", Some(account_id)).read_page(
                connection,
                "created_ms DESC",
                query,
                read_deposit,
            )
        })
    }
}
