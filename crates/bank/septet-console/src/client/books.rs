//! The calls of a treasurer and of a core banking system.

use std::io::Write;

use septet_ledger::PaymentReference;

use super::ConsoleClient;
use crate::{Result, model::*};

impl ConsoleClient {
    /// Returns the banks' positions at `moment`, and the settlement of its day.
    pub async fn get_positions(&self, moment: MomentQuery) -> Result<BookReport> {
        self.get_json("positions", &moment).await
    }

    /// Writes this bank's statement of `day` to `output`, and returns its size.
    pub async fn download_daily_statement(
        &self,
        day: Day,
        format: StatementFormat,
        output: &mut (impl Write + Send),
    ) -> Result<u64> {
        self.download_file(&format!("daily-statements/{day}/{format}"), output).await
    }

    /// Writes the payouts of a past period to `output` as pain.001, and returns its size.
    pub async fn download_payouts(&self, query: &PayoutFileQuery, output: &mut (impl Write + Send)) -> Result<u64> {
        let query = serde_urlencoded::to_string(query).map_err(anyhow::Error::from)?;
        self.download_file(&format!("payout-file?{query}"), output).await
    }

    /// Lists the withdrawals that this bank owes.
    pub async fn list_unpaid_withdrawals(&self, query: &PageQuery) -> Result<Page<WithdrawalRecord>> {
        self.get_json("withdrawals", query).await
    }

    /// Returns one of this bank's withdrawals, whether or not it is paid.
    pub async fn get_withdrawal(&self, reference: PaymentReference) -> Result<WithdrawalRecord> {
        self.get_json(&format!("withdrawals/{reference}"), &()).await
    }

    /// Returns the events after a cursor.
    pub async fn list_events(&self, query: EventQuery) -> Result<EventPage> {
        self.get_json("events", &query).await
    }

    /// Credits every deposit of `batch` that is not credited yet. If one is invalid, it changes nothing.
    pub async fn make_deposit_batch(&self, batch: &DepositBatch) -> Result<DepositBatchRecord> {
        self.post_json("deposit-batches", batch).await
    }

    /// Lists the deposits that the request for a batch credits.
    pub async fn list_batch_deposits(&self, request_number: u64, query: &PageQuery) -> Result<Page<DepositRequest>> {
        self.get_json(&format!("transfer-requests/{request_number}/deposits"), query).await
    }

    /// Creates a service account, which a second person then confirms.
    pub async fn add_service_account(&self, account: &NewServiceAccount) -> Result<()> {
        self.post_json("service-accounts", account).await
    }
}
