//! Background tasks and retried jobs.

mod failures;
mod jobs;

use std::sync::Arc;

use commonware_runtime::{Spawner as _, Supervisor as _};
use septet_link::TokioContext;

pub(crate) use self::{
    failures::{FailureTracker, register_metrics},
    jobs::JobQueue,
};

#[derive(Clone)]
pub(crate) struct TaskSpawner {
    pub context: Arc<TokioContext>,
}

impl TaskSpawner {
    /// Runs `task` until the process stops. The runtime ends it before the timers, which would panic in a later poll.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.context.child("task").spawn(|_| task);
    }
}
