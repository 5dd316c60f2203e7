//! Background jobs. Each is idempotent, can be derived from the stored state, and is retried until it succeeds or the
//! ledger refuses it.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::{FutureExt as _, future::BoxFuture};
use parking_lot::Mutex;
use rusqlite::Row;
use septet_crypto::{BANK_COUNT, BankId, Digest, OrderId};
use tokio::sync::Semaphore;

use super::{Console, failures::FailureTracker};
use crate::{
    ErrorCode, Result,
    storage::{RowExt as _, query_rows},
    time::get_time_ms,
};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Job {
    DownloadOrder(OrderId, BankId),
    IndexTargets(OrderId),
    SubmitOrder(OrderId),
    RevokeOrder(OrderId),
    CollectResult(OrderId),
    SubmitOperation(Digest),
}

impl Job {
    /// Returns the value of the metrics' label `task`.
    fn get_name(self) -> &'static str {
        match self {
            Self::DownloadOrder(..) => "download_order",
            Self::IndexTargets(_) => "index_targets",
            Self::SubmitOrder(_) => "submit_order",
            Self::RevokeOrder(_) => "revoke_order",
            Self::CollectResult(_) => "collect_result",
            Self::SubmitOperation(_) => "submit_operation",
        }
    }
}

/// Starts a job when dropped, which includes the cancellation of a request by its client.
pub(super) struct JobGuard<'a>(pub &'a Arc<Console>, pub Job);

impl Drop for JobGuard<'_> {
    fn drop(&mut self) {
        self.0.start_job(self.1);
    }
}

/// The started jobs, and the limit on concurrent attempts for each kind of job.
pub(super) struct JobTable {
    /// The value tells whether the job was started again during its current attempt, and must then run once more.
    started_jobs: Mutex<HashMap<Job, bool>>,
    /// One limit per bank, so that a bank that stalls its downloads delays no other bank's orders.
    download_permits: [Semaphore; BANK_COUNT],
    indexing_permits: Semaphore,
    order_permits: Semaphore,
    revocation_permits: Semaphore,
    collection_permits: Semaphore,
    operation_permits: Semaphore,
}

impl Default for JobTable {
    fn default() -> Self {
        Self {
            started_jobs: Mutex::default(),
            download_permits: std::array::from_fn(|_| Semaphore::new(4)),
            indexing_permits: Semaphore::new(2),
            order_permits: Semaphore::new(256),
            revocation_permits: Semaphore::new(64),
            collection_permits: Semaphore::new(64),
            operation_permits: Semaphore::new(256),
        }
    }
}

impl Console {
    pub(super) fn start_job(self: &Arc<Self>, job: Job) {
        self.jobs.started_jobs.lock().entry(job).and_modify(|must_repeat| *must_repeat = true).or_insert_with(|| {
            self.spawn_task(self.clone().run_job(job));
            false
        });
    }

    // The future is boxed because jobs start other jobs, which makes its type recursive.
    fn run_job(self: Arc<Self>, job: Job) -> BoxFuture<'static, ()> {
        let mut retry_delay = MIN_RETRY_DELAY;
        let mut failures = FailureTracker::new(job.get_name(), job);
        async move {
            loop {
                let result = self.attempt_job(job).await;
                failures.record_result(&result);
                if result.is_err_and(|error| error.code != ErrorCode::LedgerRejected) {
                    tokio::time::sleep(retry_delay).await;
                    retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
                    continue;
                }
                let mut started_jobs = self.jobs.started_jobs.lock();
                if started_jobs.remove(&job) != Some(true) {
                    return;
                }
                started_jobs.insert(job, false);
            }
        }
        .boxed()
    }

    async fn attempt_job(self: &Arc<Self>, job: Job) -> Result<()> {
        let permits = match job {
            Job::DownloadOrder(_, bank) => &self.jobs.download_permits[bank.to_index()],
            Job::IndexTargets(_) => &self.jobs.indexing_permits,
            Job::SubmitOrder(_) => &self.jobs.order_permits,
            Job::RevokeOrder(_) => &self.jobs.revocation_permits,
            Job::CollectResult(_) => &self.jobs.collection_permits,
            Job::SubmitOperation(_) => &self.jobs.operation_permits,
        };
        let _permit = permits.acquire().await;
        // Boxing after the wait keeps a waiting job small.
        let attempt = match job {
            Job::DownloadOrder(order_id, bank) => self.download_order(order_id, bank).boxed(),
            Job::IndexTargets(order_id) => return self.index_targets(order_id),
            Job::SubmitOrder(order_id) => self.submit_order(order_id).boxed(),
            Job::RevokeOrder(order_id) => self.revoke_order(order_id).boxed(),
            Job::CollectResult(order_id) => self.collect_result(order_id).boxed(),
            Job::SubmitOperation(operation_id) => self.resubmit_operation(operation_id).boxed(),
        };
        attempt.await
    }

    pub(super) fn resume_jobs(self: &Arc<Self>) -> Result<()> {
        type ReadJob = fn(&Row<'_>) -> rusqlite::Result<Job>;
        self.reset_outdated_index()?;
        let (records, content) = (&self.storage.records, &self.storage.content);
        let sources: [(_, _, ReadJob); _] = [
            (records, "SELECT * FROM pending_downloads", |row| {
                Ok(Job::DownloadOrder(row.parse_column("order_id")?, row.get_bank("bank")?))
            }),
            (content, "SELECT * FROM unindexed_proposals", |row| row.parse_column("order_id").map(Job::IndexTargets)),
            (records, "SELECT * FROM order_states WHERE status = 'approved'", |row| {
                row.parse_column("order_id").map(Job::SubmitOrder)
            }),
            (records, "SELECT * FROM order_states WHERE status = 'collecting'", |row| {
                row.parse_column("order_id").map(Job::CollectResult)
            }),
            (records, "SELECT * FROM operations WHERE pending_action IS NOT NULL", |row| {
                row.parse_column("operation_id").map(Job::SubmitOperation)
            }),
        ];
        self.resume_revocations()?;
        for (database, sql, read_job) in sources {
            for job in database.read(|connection| query_rows(connection, sql, (), read_job))? {
                self.start_job(job);
            }
        }
        Ok(())
    }

    pub(super) fn resume_revocations(self: &Arc<Self>) -> Result<()> {
        let records = &self.storage.records;
        // Earlier releases showed an order as failed after a temporary refusal. Only its revocation makes that final.
        let sql = "SELECT order_id FROM orders WHERE sequence IS NULL AND approval_deadline_ms >= ? AND proposer = ?
                       AND coalesce(withdrawal_reason, ledger_rejection) NOTNULL
                       AND (NOT is_draft OR withdrawal_reason NOTNULL)";
        let read_revocation = |row: &Row<'_>| row.parse_column("order_id").map(Job::RevokeOrder);
        for job in
            records.read(|connection| query_rows(connection, sql, (get_time_ms(), self.bank.get()), read_revocation))?
        {
            self.start_job(job);
        }
        Ok(())
    }
}
