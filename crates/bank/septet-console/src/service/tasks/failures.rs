//! Logs and counts the failures of work that is retried.

use std::{
    fmt::Debug,
    time::{Duration, Instant},
};

use metrics::{counter, gauge};

use crate::Result;

/// Work that has failed for this long counts as failing. Shorter outages, such as a restart, are routine.
const FAILURE_THRESHOLD: Duration = Duration::from_secs(10);
const LOG_INTERVAL: Duration = Duration::from_secs(300);
const FAILING_TASKS_METRIC: &str = "septet_console_failing_tasks";

/// Exports the gauge before the first failure.
pub(crate) fn register_metrics() {
    gauge!(FAILING_TASKS_METRIC).increment(0);
}

/// The consecutive failures of one job or loop.
pub(crate) struct FailureTracker<S: Debug> {
    task: &'static str,
    subject: S,
    first_failure_time: Option<Instant>,
    /// Present while the task counts as failing.
    last_log_time: Option<Instant>,
}

impl<S: Debug> FailureTracker<S> {
    /// `task` labels the metrics, and `subject` appears only in the log.
    pub fn new(task: &'static str, subject: S) -> Self {
        Self { task, subject, first_failure_time: None, last_log_time: None }
    }

    pub fn record_result<T>(&mut self, result: &Result<T>) {
        let task = self.task;
        let subject = &self.subject;
        let Err(error) = result else {
            if self.last_log_time.is_some() {
                tracing::info!(task, ?subject, "the task has recovered");
            }
            return self.clear_failures();
        };
        counter!("septet_console_task_failures_total", "task" => task).increment(1);
        let duration = self.first_failure_time.get_or_insert_with(Instant::now).elapsed();
        if duration < FAILURE_THRESHOLD || self.last_log_time.is_some_and(|time| time.elapsed() < LOG_INTERVAL) {
            return tracing::debug!(task, ?subject, %error, "the task will be retried");
        }
        tracing::warn!(task, ?subject, %error, duration_s = duration.as_secs(), "the task keeps failing");
        if self.last_log_time.replace(Instant::now()).is_none() {
            gauge!(FAILING_TASKS_METRIC).increment(1);
        }
    }

    fn clear_failures(&mut self) {
        self.first_failure_time = None;
        if self.last_log_time.take().is_some() {
            gauge!(FAILING_TASKS_METRIC).decrement(1);
        }
    }
}

impl<S: Debug> Drop for FailureTracker<S> {
    fn drop(&mut self) {
        self.clear_failures();
    }
}
