//! Search of the bank's own customers, and the accounts that belong to one person.

use std::time::Duration;

use rusqlite::{Connection, OptionalExtension as _, Row};
use septet_crypto::{AccountId, Digest};

use super::Customers;
use crate::{
    ErrorCode, Result,
    matching::{
        MatchLevel, SearchPattern, compare_name_and_birth, compare_records, derive_identity_key, has_same_number,
        is_placeholder_number,
    },
    model::{CustomerAccount, IdentityRecord, IdentityStatus, Page, PageQuery},
    service::{Officer, Permission, to_ledger_error},
    storage::{IndexedTable, RowExt as _, Search, query_rows},
};

/// A page waits this long for the state of freezes, and otherwise says that it is unknown.
const FREEZE_QUERY_TIMEOUT: Duration = Duration::from_secs(5);

const ACCOUNTS: IndexedTable = IndexedTable {
    table: "accounts",
    view: "account_states",
    number_column: "account_number",
    index: "account_search",
    amount_column: None,
};

fn read_account(row: &Row<'_>) -> rusqlite::Result<CustomerAccount> {
    Ok(CustomerAccount {
        account_id: row.parse_column("account_id")?,
        identity: row.decode_column("identity")?,
        identity_status: row.parse_column("identity_status")?,
        created_ms: row.get("created_ms")?,
        sequence: row.get("sequence")?,
    })
}

/// Returns the account and the id of its registration.
pub(crate) fn find_account(
    connection: &Connection,
    account_id: AccountId,
) -> Result<Option<(CustomerAccount, Digest)>> {
    let sql = "SELECT * FROM account_states WHERE account_id = ?";
    let read_row = |row: &Row<'_>| Ok((read_account(row)?, row.parse_column("operation_id")?));
    Ok(connection.query_one(sql, [account_id.to_string()], read_row).optional()?)
}

impl Customers {
    pub fn find_customers(&self, officer: &Officer, query: &PageQuery) -> Result<Page<CustomerAccount>> {
        officer.check_permission(Permission::ViewCustomers)?;
        self.audit_log.log_page_view(officer, "find_customers", "", query)?;
        let pattern = SearchPattern::new(&query.search, &self.genesis.currency);
        self.storage.records.read(|connection| ACCOUNTS.read_page(connection, &pattern, query, read_account))
    }

    /// Lists the accounts whose identity record is lost, which no search by person can find.
    pub fn list_unidentified_accounts(&self, officer: &Officer, query: &PageQuery) -> Result<Page<CustomerAccount>> {
        officer.check_permission(Permission::ViewCustomers)?;
        self.audit_log.log_page_view(officer, "list_unidentified_accounts", "", query)?;
        let mut search = Search::new("account_states");
        search.add_condition("identity_status = 'missing'");
        self.storage.records.read(|connection| search.read_page(connection, "account_number", query, read_account))
    }

    pub fn get_customer(&self, officer: &Officer, account_id: AccountId) -> Result<CustomerAccount> {
        officer.check_permission(Permission::ViewCustomers)?;
        let account = self.load_account(account_id)?;
        self.audit_log.log_view(officer, "view_customer", account_id, "").map(|()| account)
    }

    /// Returns the accounts that have the identity number or the date of birth of `identity`.
    fn load_similar_accounts(&self, identity: &IdentityRecord) -> Result<Vec<CustomerAccount>> {
        let sql = "SELECT * FROM account_states WHERE account_number IN (
                       SELECT account_number FROM accounts WHERE identity_key = derive_identity_key(?)
                       UNION SELECT rowid FROM account_search WHERE account_search MATCH ?
                   ) ORDER BY account_number";
        let date_query = format!("terms : \"{}\"", derive_identity_key(&identity.date_of_birth));
        let values = (&identity.identity_number, date_query);
        self.storage.records.read(|connection| query_rows(connection, sql, values, read_account))
    }

    fn load_owner_accounts(&self, identity: &IdentityRecord) -> Result<Vec<CustomerAccount>> {
        let mut accounts = self.load_similar_accounts(identity)?;
        accounts.retain(|account| has_same_number(&account.identity, identity));
        Ok(accounts)
    }

    /// Returns every account with the identity number of `account`, in any spelling.
    pub fn list_owner_accounts(&self, officer: &Officer, account: &CustomerAccount) -> Result<Vec<CustomerAccount>> {
        officer.check_permission(Permission::ViewCustomers)?;
        if is_placeholder_number(&account.identity.identity_number) {
            return Ok(vec![account.clone()]);
        }
        self.load_owner_accounts(&account.identity)
    }

    /// Returns the accounts with a name like that of `account`, its date of birth and another identity number.
    pub fn list_namesake_accounts(&self, officer: &Officer, account: &CustomerAccount) -> Result<Vec<CustomerAccount>> {
        officer.check_permission(Permission::ViewCustomers)?;
        if account.identity_status == IdentityStatus::Missing {
            return Ok(Vec::new());
        }
        let mut accounts = self.load_similar_accounts(&account.identity)?;
        accounts.retain(|CustomerAccount { account_id, identity, .. }| {
            compare_name_and_birth(identity, &account.identity) != MatchLevel::None
                && !has_same_number(identity, &account.identity)
                && *account_id != account.account_id
        });
        Ok(accounts)
    }

    /// Returns the certain and the possible matches of `person`.
    pub fn load_person_accounts(&self, person: &IdentityRecord) -> Result<Vec<(CustomerAccount, MatchLevel)>> {
        let compare_account = |account: CustomerAccount| {
            let level = compare_records(&account.identity, person);
            (level != MatchLevel::None).then_some((account, level))
        };
        let accounts = self.load_similar_accounts(person)?;
        Ok(tokio::task::block_in_place(|| accounts.into_iter().filter_map(compare_account).collect()))
    }

    pub fn count_unidentified_accounts(&self) -> Result<u32> {
        let sql = "SELECT count(*) FROM accounts WHERE identity_status = 'missing'";
        self.storage.records.read(|connection| Ok(connection.query_one(sql, (), |row| row.get(0))?))
    }

    /// Returns how many active freezes cover each of `accounts`.
    pub async fn count_freezes(&self, accounts: &[CustomerAccount]) -> Result<Vec<usize>> {
        let account_ids: Vec<_> = accounts.iter().map(|account| account.account_id).collect();
        let statuses =
            tokio::time::timeout(FREEZE_QUERY_TIMEOUT, self.ledger.query_current_accounts(&account_ids)).await;
        Ok(statuses.map_err(to_ledger_error)??.iter().map(|status| status.freeze_order_ids.len()).collect())
    }

    /// Returns how many accounts with the identity number of `identity` are frozen.
    pub(super) async fn count_frozen_accounts(&self, identity: &IdentityRecord) -> Result<usize> {
        let account_ids: Vec<_> =
            self.load_owner_accounts(identity)?.iter().map(|account| account.account_id).collect();
        let statuses = self.ledger.query_current_accounts(&account_ids).await?;
        Ok(statuses.iter().filter(|status| !status.freeze_order_ids.is_empty()).count())
    }

    pub fn load_account(&self, account_id: AccountId) -> Result<CustomerAccount> {
        let account = self.storage.records.read(|connection| find_account(connection, account_id))?;
        let to_error =
            || ErrorCode::NotFound.with_message(format_args!("account {account_id} is not registered at this bank"));
        Ok(account.ok_or_else(to_error)?.0)
    }
}
