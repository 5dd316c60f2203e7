//! Queries to this bank's validator.

use std::{fmt::Display, time::Duration};

use septet_crypto::AccountId;
use septet_ledger::view::{AccountStatus, FindAccounts, GetStatus, LedgerStatus, MAX_QUERY_ITEMS, TypedQuery};
use septet_messages::validator::ValidatorClient;

use super::Ledger;
use crate::{ConsoleError, ErrorCode, Result, model::WorkerHealth};

const QUERY_TIMEOUT: Duration = Duration::from_secs(30);
pub(crate) fn to_ledger_error(error: impl Display) -> ConsoleError {
    ErrorCode::Unavailable.with_message(format_args!("this bank's ledger is unavailable: {error:#}"))
}

impl Ledger {
    pub fn get_validator(&self) -> &ValidatorClient {
        &self.validators[self.bank.to_index()]
    }

    pub async fn query_ledger<Q: TypedQuery>(&self, query: Q) -> Result<Q::Output> {
        self.get_validator().run_query(query, QUERY_TIMEOUT).await.map_err(to_ledger_error)
    }

    pub async fn query_status(&self) -> Result<LedgerStatus> {
        self.query_ledger(GetStatus).await
    }

    pub async fn query_current_accounts(&self, account_ids: &[AccountId]) -> Result<Vec<AccountStatus>> {
        if !account_ids.is_empty() {
            self.wait_for_current_ledger().await?;
        }
        self.query_accounts(account_ids).await
    }

    /// Returns what the ledger knows of each of `account_ids`.
    pub async fn query_accounts(&self, account_ids: &[AccountId]) -> Result<Vec<AccountStatus>> {
        let mut statuses = Vec::with_capacity(account_ids.len());
        for chunk in account_ids.chunks(MAX_QUERY_ITEMS) {
            statuses.extend(self.query_ledger(FindAccounts(chunk.to_vec())).await?);
        }
        Ok(statuses)
    }

    pub fn count_workers(&self) -> WorkerHealth {
        let clients = self.workers.get_clients();
        let connected_count = clients.iter().filter(|client| client.is_connected()).count() as u32;
        WorkerHealth { connected_count, total_count: clients.len() as u32 }
    }
}
