//! Deposits, each of which applies once per reference.

use std::{sync::Arc, time::Duration};

use anyhow::Context as _;
use rusqlite::{Connection, Row};
use septet_crypto::{AccountId, Amount, Digest};
use septet_ledger::{BankAction, Deposit, view::GetIssuance};

use super::{Console, Officer, Permission, normalize_text, transfers::Authorization};
use crate::{
    Result,
    error::require,
    matching::derive_reference_key,
    model::{DepositOptions, DepositRecord, DepositRequest, Page, PageQuery, Transfer, TransferKind, UNKNOWN_TEXT},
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

impl Console {
    fn insert_deposit(
        &self,
        connection: &Connection,
        authorization: Authorization<'_>,
        transfer: &Transfer,
        account_id: AccountId,
    ) -> Result<Digest> {
        let Transfer { reference, payee, amount, .. } = transfer;
        let deposit = Deposit { deposit_id: self.derive_deposit_id(reference), account_id, amount: *amount };
        let operation_id = self.insert_operation(connection, BankAction::Deposit(deposit))?;
        let (maker, checker) = authorization.get_usernames();
        connection.execute(
            "INSERT INTO deposits (reference, reference_key, account_id, amount, maker, checker, created_ms, operation_id)
             VALUES (?1, derive_reference_key(?1), ?2, ?3, ?4, ?5, ?6, ?7)",
            (reference, payee, amount.to_string(), maker, checker, get_time_ms(), operation_id.to_string()),
        )?;
        self.complete_transfer(connection, authorization, transfer).map(|()| operation_id)
    }

    /// Stores a deposit that only the ledger had.
    pub(super) fn insert_recovered_deposit(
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
        if let Some((number, reference)) = requests.find(|(_, text)| self.list_deposit_ids(text).contains(deposit_id)) {
            let sql = "INSERT INTO deposits
                           (reference, reference_key, account_id, amount, maker, checker, created_ms, operation_id)
                       SELECT reference, reference_key, payee, amount, maker, ?, ?, ?
                       FROM transfer_requests WHERE request_number = ?";
            connection.execute(sql, (UNKNOWN_TEXT, created_ms, operation_id.to_string(), number))?;
            connection.execute("DELETE FROM transfer_requests WHERE request_number = ?", [number])?;
            let detail = format!("{amount_text}, reference {reference:?}, request {number}");
            return self.get_audit_writer().log_console_action(connection, "recover_deposit", account_id, detail);
        }
        connection.execute(
            "INSERT INTO recovered_deposits VALUES (?, ?, ?, ?, ?, NULL)",
            (operation_id.to_string(), deposit_id.to_string(), account_id.to_string(), amount.to_string(), created_ms),
        )?;
        self.charge_recovered_transfer(connection, *amount, created_ms)?;
        self.get_audit_writer().log_console_action(connection, "recover_deposit", account_id, amount_text)
    }

    /// Removes a stored deposit that can never commit, because the ledger has another one with its id.
    pub(super) fn discard_deposit(
        &self,
        connection: &Connection,
        deposit: &Deposit,
        operation_id: Digest,
    ) -> Result<()> {
        let [account_id, operation_id] = [deposit.account_id.to_string(), operation_id.to_string()];
        let sql = "DELETE FROM deposits WHERE account_id = ? AND operation_id = ? RETURNING reference";
        for reference in query_rows(connection, sql, [&account_id, &operation_id], |row| row.get::<_, String>(0))? {
            let detail = format!("{}, reference {reference:?}", self.genesis.currency.format_amount(deposit.amount));
            self.get_audit_writer().log_console_action(connection, "discard_deposit", &account_id, detail)?;
        }
        Ok(connection.execute("DELETE FROM operations WHERE operation_id = ?", [operation_id]).map(drop)?)
    }

    pub async fn make_deposit(
        self: &Arc<Self>,
        officer: &Officer,
        request: &DepositRequest,
        options: DepositOptions,
    ) -> Result<DepositRecord> {
        officer.check_permission(Permission::ServeCustomers)?;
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
        if !options.confirm_new_deposit {
            self.storage.records.read(|connection| match self.find_deposit(connection, &transfer)? {
                Some(_) => Ok(()),
                None => self.check_unknown_references(connection, &transfer),
            })?;
        }
        self.execute_deposit(Authorization::Maker(officer), &transfer).await
    }

    pub(super) async fn execute_deposit(
        self: &Arc<Self>,
        authorization: Authorization<'_>,
        transfer: &Transfer,
    ) -> Result<DepositRecord> {
        let account_id: AccountId = transfer.payee.parse().map_err(anyhow::Error::from)?;
        let find_earlier_deposit = || self.storage.records.read(|connection| self.find_deposit(connection, transfer));
        if find_earlier_deposit()?.is_none() {
            // A second console may have credited another spelling, which has another id on the ledger.
            // Without a quorum the deposit is still stored, after a comparison with this bank's own ledger.
            let _ = tokio::time::timeout(CURRENT_LEDGER_TIMEOUT, self.wait_for_current_ledger()).await;
            self.read_own_actions(false).await?;
        }
        if find_earlier_deposit()?.is_none() {
            self.check_deposit(account_id, transfer.amount).await?;
        }
        let (operation_id, is_repeat) = self.storage.records.write(|connection| {
            if let Some(earlier) = self.find_deposit(connection, transfer)? {
                self.check_repetition(&earlier, transfer)?;
                // A restore can bring back a request that was approved.
                let sql = "DELETE FROM transfer_requests WHERE request_number = ?";
                if connection.execute(sql, [authorization.get_request_number()])? > 0 {
                    self.log_transfer(connection, authorization.get_officer(), "repeat", transfer)?;
                }
                let sql =
                    "UPDATE recovered_deposits SET reference_key = derive_reference_key(?) WHERE operation_id = ?";
                connection.execute(sql, (&transfer.reference, earlier.operation_id.to_string()))?;
                return Ok(Ok((earlier.operation_id, true)));
            }
            self.check_lost_spellings(connection, transfer)?;
            if let Err(error) = self.authorize_transfer(connection, authorization, transfer)? {
                return Ok(Err(error));
            }
            Ok(Ok((self.insert_deposit(connection, authorization, transfer, account_id)?, false)))
        })??;
        self.commit_operation(operation_id).await?;
        let deposit = self.storage.records.read(|connection| self.find_deposit(connection, transfer))?;
        let record = deposit.context("the stored deposit is missing")?.record;
        Ok(DepositRecord { reference: transfer.reference.clone(), is_repeat, ..record })
    }

    async fn query_available_issuance(&self) -> Result<u128> {
        let issuance = &self.query_ledger(GetIssuance).await?[self.bank.to_index()];
        Ok((u128::from(issuance.limit) + issuance.withdrawn).saturating_sub(issuance.deposited))
    }

    /// Refuses a deposit that the ledger would reject, before it is signed and becomes irrevocable.
    async fn check_deposit(&self, account_id: AccountId, amount: Amount) -> Result<()> {
        require!(amount > Amount::ZERO, InvalidInput, "the amount is zero");
        require!(
            self.load_account(account_id)?.sequence.is_some(),
            Conflict,
            "the registration of account {account_id} is not committed"
        );
        let mut available_amount = self.query_available_issuance().await?;
        if available_amount < u128::from(amount) {
            // The refusal is final, and a ledger that is behind may lack a withdrawal or a higher limit.
            self.confirm_current_ledger().await?;
            available_amount = self.query_available_issuance().await?;
        }
        let available_text = self.genesis.currency.format_amount(available_amount);
        require!(
            u128::from(amount) <= available_amount,
            LedgerRejected,
            "the deposit exceeds the {available_text} left of the bank's issuance limit"
        );
        Ok(())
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
