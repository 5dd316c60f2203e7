//! Registration of the bank's own customers.

use std::sync::Arc;

use jiff::civil::Date;
use rusqlite::Connection;
use septet_crypto::{AccountId, Digest, encode};
use septet_ledger::{BankAction, Registration};

use super::{Customers, search::find_account};
use crate::{
    ErrorCode, Result,
    error::require,
    matching::derive_identity_key,
    model::{CustomerAccount, IdentityRecord, IdentityStatus, RegistrationOptions, RegistrationRequest},
    service::{Officer, Permission, normalize_text, receipts::check_wallet_address, recovery::is_operation_lost},
    time::{get_date, get_time_ms},
};

/// An earlier year lacks a digit. Some companies are several centuries old.
const MIN_BIRTH_YEAR: i16 = 1000;

fn normalize_identity(identity: &IdentityRecord) -> Result<IdentityRecord> {
    let normalize_field = |field, text| normalize_text(field, text, IdentityRecord::MAX_TEXT_SIZE);
    let date_of_birth = normalize_field("the date of birth", &identity.date_of_birth)?;
    let date = date_of_birth.parse::<Date>().ok();
    let date = date.filter(|date| date.to_string() == date_of_birth && date.year() >= MIN_BIRTH_YEAR);
    require!(
        date.is_some(),
        InvalidInput,
        "the date of birth is {date_of_birth:?}, expected a date such as 1990-01-31"
    );
    require!(date <= Some(get_date()), InvalidInput, "the date of birth {date_of_birth} is in the future");
    let identity_number = normalize_field("the identity number", &identity.identity_number)?;
    require!(
        !derive_identity_key(&identity_number).is_empty(),
        InvalidInput,
        "the identity number {identity_number:?} has no letter or digit"
    );
    Ok(IdentityRecord {
        name: normalize_field("the name", &identity.name)?,
        date_of_birth,
        identity_number,
        address: normalize_field("the address", &identity.address)?,
    })
}

/// Inserts the account, or replaces its identity and its registration.
fn store_account(connection: &Connection, account: &CustomerAccount, operation_id: Digest) -> Result<()> {
    let sql = "INSERT INTO accounts
                   (account_id, identity, identity_number, identity_key, identity_status, created_ms, operation_id)
               VALUES (?1, ?2, ?3, derive_identity_key(?3), ?4, ?5, ?6)
               ON CONFLICT (account_id) DO UPDATE SET identity = ?2, identity_number = ?3,
                   identity_key = excluded.identity_key, identity_status = ?4, operation_id = ?6";
    let CustomerAccount { account_id, identity, identity_status, created_ms, .. } = account;
    connection.prepare_cached(sql)?.execute((
        account_id.to_string(),
        encode(identity),
        &identity.identity_number,
        identity_status.to_string(),
        created_ms,
        operation_id.to_string(),
    ))?;
    Ok(())
}

impl Customers {
    pub async fn register_customer(
        self: &Arc<Self>,
        officer: &Officer,
        request: &RegistrationRequest,
        options: RegistrationOptions,
    ) -> Result<CustomerAccount> {
        officer.check_permission(Permission::RegisterCustomers)?;
        let account_id = AccountId::derive(&request.account_key, self.bank);
        check_wallet_address(options.wallet_address, account_id)?;
        let identity = normalize_identity(&request.identity)?;
        let registration = Registration {
            account_key: request.account_key,
            identity: self.encrypt_identity(account_id, &identity).await?,
        };
        let is_new = self.storage.records.read(|connection| find_account(connection, account_id))?.is_none();
        let frozen_count = if is_new { self.count_frozen_accounts(&identity).await? } else { 0 };
        let operation_id = self.storage.records.write(|connection| {
            if let Some((account, operation_id)) = find_account(connection, account_id)?
                && !is_operation_lost(connection, operation_id)?
            {
                self.repeat_registration(connection, officer, (account, operation_id), identity, options)?;
                return Ok(operation_id);
            }
            require!(
                frozen_count == 0 || options.allow_frozen_owner,
                FrozenOwner,
                "{frozen_count} of the accounts with the identity number {:?} are frozen, and no freeze would cover a \
                 new account; confirm that it is to be opened all the same",
                identity.identity_number
            );
            let operation_id =
                self.operations.insert_operation(connection, BankAction::Register(Box::new(registration)))?;
            let identity_status = IdentityStatus::Registered;
            let account =
                CustomerAccount { account_id, identity, identity_status, created_ms: get_time_ms(), sequence: None };
            store_account(connection, &account, operation_id)?;
            let detail = if frozen_count > 0 { "the owner has a frozen account" } else { "" };
            self.audit_log.log_officer_action(connection, officer, "register_customer", account_id, detail)?;
            Ok(operation_id)
        });
        if operation_id.as_ref().is_err_and(|error| error.code == ErrorCode::Conflict) {
            // The refusal names the customer.
            self.audit_log.log_view(officer, "view_customer", account_id, "")?;
        }
        let operation_id = operation_id?;
        self.receipts.store_wallet_address(officer, options.wallet_address)?;
        self.operations.commit_operation(operation_id).await?;
        self.load_account(account_id)
    }

    /// Accepts `identity` for a stored account if it is the stored one, or replaces a missing one on request.
    fn repeat_registration(
        &self,
        connection: &Connection,
        officer: &Officer,
        (account, operation_id): (CustomerAccount, Digest),
        identity: IdentityRecord,
        options: RegistrationOptions,
    ) -> Result<()> {
        if account.identity_status != IdentityStatus::Missing {
            let owner = &account.identity.name;
            require!(
                account.identity == identity,
                Conflict,
                "the account key is registered to {owner:?} with other details"
            );
            return Ok(());
        }
        require!(
            options.reenter_identity,
            IdentityMissing,
            "the account key is already registered, and the console has lost the identity record, which the ledger \
             keeps unchanged; confirm that these details are those of the first registration"
        );
        let account = CustomerAccount { identity, identity_status: IdentityStatus::Reentered, ..account };
        store_account(connection, &account, operation_id)?;
        self.audit_log.log_officer_action(connection, officer, "reenter_identity", account.account_id, "")
    }

    /// Gives the accounts without an identity record those of the databases that restores have replaced.
    pub fn apply_imported_identities(&self, connection: &Connection) -> Result<()> {
        let sql = "UPDATE accounts SET identity = imported.identity, identity_number = imported.identity_number,
                       identity_key = derive_identity_key(imported.identity_number),
                       identity_status = imported.identity_status
                   FROM imported_identities AS imported
                   WHERE imported.operation_id = accounts.operation_id AND accounts.identity_status = 'missing'";
        let account_count = connection.execute(sql, ())?;
        if account_count > 0 {
            let detail = format!("{account_count} records of a replaced database");
            self.audit_log.get_audit_writer().log_console_action(connection, "import_identities", "", detail)?;
        }
        Ok(connection.execute("DELETE FROM imported_identities", ()).map(drop)?)
    }

    /// Stores a registration that only the ledger had. It supersedes a pending one of the same account.
    pub fn insert_recovered_account(
        &self,
        connection: &Connection,
        account_id: AccountId,
        identity: Option<&IdentityRecord>,
        created_ms: u64,
        operation_id: Digest,
    ) -> Result<()> {
        if let Some((_, superseded_id)) = find_account(connection, account_id)? {
            let sql = "UPDATE operations SET pending_action = NULL WHERE operation_id = ?";
            connection.execute(sql, [superseded_id.to_string()])?;
        }
        let identity_status = if identity.is_some() { IdentityStatus::Registered } else { IdentityStatus::Missing };
        let identity = identity.cloned().unwrap_or_default();
        let account = CustomerAccount { account_id, identity, identity_status, created_ms, sequence: None };
        store_account(connection, &account, operation_id)?;
        let detail = if identity_status == IdentityStatus::Missing { "without its identity record" } else { "" };
        self.audit_log.get_audit_writer().log_console_action(connection, "recover_account", account_id, detail)
    }
}
