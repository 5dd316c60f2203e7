//! The background jobs that take an order from its first approval to the ledger.

use std::sync::Arc;

use rusqlite::Row;
use septet_crypto::{BankId, OrderId};

use super::Orders;
use crate::{Result, storage::RowExt as _, time::get_time_ms};

/// A job that a transaction makes necessary, and that starts after its commit.
#[derive(Clone, Copy)]
pub(super) enum Job {
    DownloadOrder(OrderId, BankId),
    SubmitOrder(OrderId),
    RevokeOrder(OrderId),
    CollectResult(OrderId),
}

impl Orders {
    pub(super) fn start_job(self: &Arc<Self>, job: Job) {
        match job {
            Job::DownloadOrder(order_id, bank) => self.download_jobs[bank.to_index()].start_job(self, (order_id, bank)),
            Job::SubmitOrder(order_id) => self.submission_jobs.start_job(self, order_id),
            Job::RevokeOrder(order_id) => self.revocation_jobs.start_job(self, order_id),
            Job::CollectResult(order_id) => self.results.start_collection(order_id),
        }
    }

    /// Starts following the ledger and the other consoles, and resumes the jobs that a restart interrupted.
    pub fn start_tasks(self: &Arc<Self>) -> Result<()> {
        self.tasks.spawn_task(self.clone().follow_ledger());
        self.follow_feeds();
        self.tasks.spawn_task(self.clone().follow_revocations());
        self.resume_revocations()?;
        let (records, read_id) = (&self.storage.records, |row: &Row<'_>| row.parse_column("order_id"));
        let sql = "SELECT order_id FROM pending_downloads WHERE bank = ?";
        for (bank, jobs) in BankId::ALL.into_iter().zip(&self.download_jobs) {
            jobs.resume_jobs(self, records, sql, [bank.get()], |row| Ok((read_id(row)?, bank)))?;
        }
        let sql = "SELECT order_id FROM order_states WHERE status = 'approved'";
        self.submission_jobs.resume_jobs(self, records, sql, (), read_id)
    }

    pub fn resume_revocations(self: &Arc<Self>) -> Result<()> {
        // Earlier releases showed an order as failed after a temporary refusal. Only its revocation makes that final.
        let sql = "SELECT order_id FROM orders WHERE sequence IS NULL AND approval_deadline_ms >= ? AND proposer = ?
                       AND coalesce(withdrawal_reason, ledger_rejection) NOTNULL
                       AND (NOT is_draft OR withdrawal_reason NOTNULL)";
        let values = (get_time_ms(), self.bank.get());
        self.revocation_jobs.resume_jobs(self, &self.storage.records, sql, values, |row| row.parse_column("order_id"))
    }
}
