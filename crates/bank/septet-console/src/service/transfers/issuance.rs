//! Compares deposits and returns with the bank's issuance limit, before they are signed and become irrevocable.

use rusqlite::Connection;
use septet_crypto::Amount;
use septet_ledger::view::GetIssuance;

use super::Transfers;
use crate::{
    Result,
    error::require,
    storage::{RowExt as _, query_rows},
};

/// The rest of the issuance limit on the ledger.
#[derive(Clone, Copy)]
pub(super) struct RemainingIssuance {
    amount: u128,
    /// `amount` accounts for at least this many entries.
    entry_count: u64,
}

impl Transfers {
    pub(super) async fn query_issuance(&self) -> Result<RemainingIssuance> {
        let entry_count = self.ledger.query_status().await?.certified_checkpoint.checkpoint.entry_count;
        let issuance = &self.ledger.query_ledger(GetIssuance).await?[self.bank.to_index()];
        let amount = (u128::from(issuance.limit) + issuance.withdrawn).saturating_sub(issuance.deposited);
        Ok(RemainingIssuance { amount, entry_count })
    }

    /// Returns the rest of the issuance limit, unless a deposit of `amount` exceeds it.
    pub(super) async fn check_issuance(&self, amount: Amount) -> Result<RemainingIssuance> {
        let mut issuance = self.query_issuance().await?;
        if issuance.amount < u128::from(amount) {
            // The refusal is final, and a ledger that is behind may lack a withdrawal or a higher limit.
            self.ledger.confirm_current_ledger().await?;
            issuance = self.query_issuance().await?;
        }
        self.check_remaining_issuance(amount.into(), issuance).map(|()| issuance)
    }

    fn check_remaining_issuance(&self, amount: u128, issuance: RemainingIssuance) -> Result<()> {
        require!(
            amount <= issuance.amount,
            LedgerRejected,
            "the deposit exceeds the {} left of the bank's issuance limit",
            self.genesis.currency.format_amount(issuance.amount)
        );
        Ok(())
    }

    /// Fails unless `amount` fits beside the stored deposits and returns. Call it in the transaction that stores it.
    ///
    /// The ledger may have counted some of those already, so that refusal is temporary.
    pub(super) fn check_unreserved_issuance(
        &self,
        connection: &Connection,
        amount: u128,
        issuance: RemainingIssuance,
    ) -> Result<()> {
        self.check_remaining_issuance(amount, issuance)?;
        let sql = "WITH recent AS MATERIALIZED (
                       SELECT operation_id FROM operations WHERE pending_action IS NOT NULL
                       UNION SELECT operation_id FROM operations WHERE sequence >= ?)
                   SELECT amount FROM recent CROSS JOIN deposits USING (operation_id)
                   UNION ALL SELECT amount FROM recent CROSS JOIN recovered_deposits USING (operation_id)
                   UNION ALL SELECT amount FROM returns WHERE operation_id IN recent";
        let amounts = query_rows(connection, sql, [issuance.entry_count], |row| row.parse_column::<u128>("amount"))?;
        let reserved_amount: u128 = amounts.into_iter().sum();
        require!(
            amount == 0 || amount + reserved_amount <= issuance.amount,
            Unavailable,
            "nothing was stored, because deposits of {} are still being credited, and only {} is left of the bank's \
             issuance limit; repeat the request once they are",
            self.genesis.currency.format_amount(reserved_amount),
            self.genesis.currency.format_amount(issuance.amount)
        );
        Ok(())
    }
}
