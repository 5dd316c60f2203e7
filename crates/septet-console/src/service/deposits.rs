//! Deposits, each of which applies once per reference.

use std::sync::Arc;

use anyhow::Context as _;
use rusqlite::{Connection, OptionalExtension as _, Row, params_from_iter};
use septet_crypto::{AccountId, Amount, Digest};
use septet_ledger::{BankAction, Deposit, view::GetIssuance};

use super::{Console, Officer, Permission, normalize_text, transfers::Authorization};
use crate::{
    ErrorCode, Result,
    error::require,
    matching::{derive_identity_key, derive_reference_key},
    model::{DepositRecord, DepositRequest, Page, PageQuery, Transfer, TransferKind, UNKNOWN_TEXT},
    storage::{RowExt as _, Search},
    time::{format_time, get_time_ms},
};

const MAX_REFERENCE_BYTES: usize = 200;
/// The start of each id that derives from a reference's key. Release 0.1.0 derived the id from the exact spelling.
const DEPOSIT_ID_PREFIX: [u8; 8] = *b"septet/2";
/// The length of the start that the ids of two references with the same letters and digits have in common.
const COMMON_ID_BYTES: usize = 16;

fn read_deposit(row: &Row<'_>) -> rusqlite::Result<DepositRecord> {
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

/// A deposit whose reference has the key of a requested one.
struct EarlierDeposit {
    record: DepositRecord,
    operation_id: Digest,
    /// False if only the ledger has the deposit, and the spelling of its reference is lost.
    has_reference: bool,
}

impl Console {
    /// The id derives from the reference, so that a restored console finds the reference's deposit on the ledger.
    fn derive_deposit_id(&self, reference: &str) -> Digest {
        let key = &self.storage.key;
        let mut deposit_id = key.hash_value("septet/console/deposit-id/v2", &derive_reference_key(reference));
        let characters_hash = key.hash_value("septet/console/deposit-characters/v1", &derive_identity_key(reference));
        deposit_id.0[..COMMON_ID_BYTES].copy_from_slice(&characters_hash.0[..COMMON_ID_BYTES]);
        deposit_id.0[..DEPOSIT_ID_PREFIX.len()].copy_from_slice(&DEPOSIT_ID_PREFIX);
        deposit_id
    }

    /// Returns the deposit that has used the reference of `transfer`. Of several, it is the most similar one.
    fn find_deposit(&self, connection: &Connection, transfer: &Transfer) -> Result<Option<EarlierDeposit>> {
        let reference = &transfer.reference;
        let release_ids = [reference.clone(), reference.to_uppercase(), reference.to_lowercase()]
            .map(|spelling| self.storage.key.hash_value("septet/console/deposit-id/v1", &spelling));
        let deposit_ids: Vec<_> = release_ids.into_iter().chain([self.derive_deposit_id(reference)]).collect();
        let sql = "SELECT * FROM (
                       SELECT * FROM deposit_states WHERE reference_key = derive_reference_key(?1)
                       UNION ALL SELECT * FROM deposit_states WHERE deposit_id IN (?4, ?5, ?6, ?7)
                   )
                   ORDER BY reference IS NOT ?1, (account_id, amount) != (?2, ?3) LIMIT 1";
        let values = [reference.clone(), transfer.payee.clone(), transfer.amount.to_string()];
        let values = params_from_iter(values.into_iter().chain(deposit_ids.iter().map(Digest::to_string)));
        let deposit = connection.prepare_cached(sql)?.query_one(values, |row| {
            Ok(EarlierDeposit {
                record: read_deposit(row)?,
                operation_id: row.parse_column("operation_id")?,
                has_reference: row.get::<_, Option<String>>("reference")?.is_some(),
            })
        });
        Ok(deposit.optional()?)
    }

    /// Fails unless `transfer` repeats `earlier`. Another spelling is refused, because it may mean another deposit.
    fn check_repetition(&self, earlier: &EarlierDeposit, transfer: &Transfer) -> Result<()> {
        let DepositRecord { reference, account_id, amount, created_ms, .. } = &earlier.record;
        let is_same_spelling = !earlier.has_reference || *reference == transfer.reference;
        let spelling = if is_same_spelling { String::new() } else { format!(", spelled {reference:?},") };
        require!(
            is_same_spelling && account_id.to_string() == transfer.payee && *amount == transfer.amount,
            Conflict,
            "the reference {:?}{spelling} belongs to a deposit of {} to account {account_id} at {}; nothing was credited",
            transfer.reference,
            self.genesis.currency.format_amount(*amount),
            format_time(*created_ms)
        );
        Ok(())
    }

    /// Fails if `transfer` differs from a deposit only in the punctuation between its reference's digits.
    fn check_digit_groups(&self, connection: &Connection, transfer: &Transfer) -> Result<()> {
        let sql = "SELECT * FROM deposit_states WHERE account_id = ? AND amount = ?
                   AND (derive_identity_key(coalesce(reference_key, '')) = ? OR instr(deposit_id, ?) = 1) LIMIT 1";
        let Transfer { reference, payee, amount, .. } = transfer;
        let id_start = hex::encode(&self.derive_deposit_id(reference).0[..COMMON_ID_BYTES]);
        let values = (payee, amount.to_string(), derive_identity_key(reference), id_start);
        let Some(earlier) = connection.query_one(sql, values, read_deposit).optional()? else { return Ok(()) };
        Err(ErrorCode::Conflict.with_message(format_args!(
            "nothing was credited, because the reference {reference:?} has the letters and digits of this account's \
             deposit of {} at {}; if this is another deposit, add a letter to its reference",
            self.genesis.currency.format_amount(*amount),
            format_time(earlier.created_ms)
        )))
    }

    /// Fails if `transfer` could be another spelling of a lost deposit of release 0.1.0, which its id does not reveal.
    fn check_lost_spellings(&self, connection: &Connection, transfer: &Transfer) -> Result<()> {
        let sql = "SELECT min(created_ms) FROM recovered_deposits
                   WHERE account_id = ? AND amount = ? AND reference_key IS NULL AND instr(deposit_id, ?) != 1";
        let values = (&transfer.payee, transfer.amount.to_string(), hex::encode(DEPOSIT_ID_PREFIX));
        let Some(created_ms) = connection.query_one(sql, values, |row| row.get(0))? else { return Ok(()) };
        Err(ErrorCode::Conflict.with_message(format_args!(
            "nothing was credited, because {:?} may be the lost reference of this account's deposit of {} at {}; enter \
             that deposit with its original spelling first, which credits nothing, or split this one into two amounts",
            transfer.reference,
            self.genesis.currency.format_amount(transfer.amount),
            format_time(created_ms)
        )))
    }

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
        connection.execute(
            "INSERT INTO recovered_deposits VALUES (?, ?, ?, ?, ?, NULL)",
            (operation_id.to_string(), deposit_id.to_string(), account_id.to_string(), amount.to_string(), created_ms),
        )?;
        self.charge_recovered_transfer(connection, *amount, created_ms)?;
        let amount = self.genesis.currency.format_amount(*amount);
        self.get_audit_writer().log_console_action(connection, "recover_deposit", account_id, amount)
    }

    pub async fn make_deposit(self: &Arc<Self>, officer: &Officer, request: &DepositRequest) -> Result<DepositRecord> {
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
        self.execute_deposit(Authorization::Maker(officer), &transfer).await
    }

    pub(super) async fn execute_deposit(
        self: &Arc<Self>,
        authorization: Authorization<'_>,
        transfer: &Transfer,
    ) -> Result<DepositRecord> {
        let account_id: AccountId = transfer.payee.parse().map_err(anyhow::Error::from)?;
        if self.storage.records.read(|connection| self.find_deposit(connection, transfer))?.is_none() {
            self.check_deposit(account_id, transfer.amount).await?;
        }
        let (operation_id, is_repeat) = self.storage.records.write(|connection| {
            if let Some(earlier) = self.find_deposit(connection, transfer)? {
                self.check_repetition(&earlier, transfer)?;
                // A restore can bring back a request that was approved.
                let sql = "DELETE FROM transfer_requests WHERE request_number = ?";
                connection.execute(sql, [authorization.get_request_number()])?;
                let sql =
                    "UPDATE recovered_deposits SET reference_key = derive_reference_key(?) WHERE operation_id = ?";
                connection.execute(sql, (&transfer.reference, earlier.operation_id.to_string()))?;
                return Ok(Ok((earlier.operation_id, true)));
            }
            self.check_digit_groups(connection, transfer)?;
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

    /// Refuses a deposit that the ledger would reject, before it is signed and becomes irrevocable.
    async fn check_deposit(&self, account_id: AccountId, amount: Amount) -> Result<()> {
        require!(amount > Amount::ZERO, InvalidInput, "the amount is zero");
        require!(
            self.load_account(account_id)?.sequence.is_some(),
            Conflict,
            "the registration of account {account_id} is not committed"
        );
        let issuance = &self.query_ledger(GetIssuance).await?[self.bank.to_index()];
        let available_amount = (u128::from(issuance.limit) + issuance.withdrawn).saturating_sub(issuance.deposited);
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
