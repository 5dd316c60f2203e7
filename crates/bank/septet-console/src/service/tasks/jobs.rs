//! Background jobs. Each is idempotent, can be derived from the stored state, and is retried until it succeeds or the
//! ledger refuses it.

use std::{collections::HashMap, fmt::Debug, hash::Hash, sync::Arc, time::Duration};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rusqlite::{Params, Row};
use tokio::sync::Semaphore;

use super::{TaskSpawner, failures::FailureTracker};
use crate::{
    ErrorCode, Result,
    storage::{Database, query_rows},
};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

type AttemptJob<D, K> = for<'a> fn(&'a Arc<D>, K) -> BoxFuture<'a, Result<()>>;

/// The jobs of one kind that the domain `D` runs, with one job for each key `K`.
pub(crate) struct JobQueue<D, K>(Arc<QueueState<D, K>>);

struct QueueState<D, K> {
    tasks: TaskSpawner,
    name: &'static str,
    attempt_job: AttemptJob<D, K>,
    permits: Semaphore,
    /// The value tells whether the job was started again during its current attempt, and must then run once more.
    started_jobs: Mutex<HashMap<K, bool>>,
}

impl<D: Send + Sync + 'static, K: Copy + Debug + Eq + Hash + Send + Sync + 'static> JobQueue<D, K> {
    /// `name` is the value of the metrics' label `task`, and `max_concurrency` limits the simultaneous attempts.
    pub fn new(tasks: &TaskSpawner, name: &'static str, max_concurrency: usize, attempt_job: AttemptJob<D, K>) -> Self {
        let (tasks, permits) = (tasks.clone(), Semaphore::new(max_concurrency));
        Self(Arc::new(QueueState { tasks, name, attempt_job, permits, started_jobs: Mutex::default() }))
    }

    pub fn start_job(&self, domain: &Arc<D>, key: K) {
        self.0.started_jobs.lock().entry(key).and_modify(|must_repeat| *must_repeat = true).or_insert_with(|| {
            self.0.tasks.spawn_task(Self::run_job(self.0.clone(), domain.clone(), key));
            false
        });
    }

    /// Starts a job for each row that `sql` selects.
    pub fn resume_jobs(
        &self,
        domain: &Arc<D>,
        database: &Database,
        sql: &str,
        parameters: impl Params,
        read_key: impl FnMut(&Row<'_>) -> rusqlite::Result<K>,
    ) -> Result<()> {
        for key in database.read(|connection| query_rows(connection, sql, parameters, read_key))? {
            self.start_job(domain, key);
        }
        Ok(())
    }

    async fn run_job(queue: Arc<QueueState<D, K>>, domain: Arc<D>, key: K) {
        let mut retry_delay = MIN_RETRY_DELAY;
        let mut failures = FailureTracker::new(queue.name, key);
        loop {
            let permit = queue.permits.acquire().await;
            // Boxing after the wait keeps a waiting job small.
            let result = (queue.attempt_job)(&domain, key).await;
            drop(permit);
            failures.record_result(&result);
            if result.is_err_and(|error| error.code != ErrorCode::LedgerRejected) {
                tokio::time::sleep(retry_delay).await;
                retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
                continue;
            }
            let mut started_jobs = queue.started_jobs.lock();
            if started_jobs.remove(&key) != Some(true) {
                return;
            }
            started_jobs.insert(key, false);
        }
    }
}
