//! The control queue: the own bank's registrations, deposits, dealings, blame, orders and resolutions.
//!
//! It shares no window, verifier thread or credit with payments.

use std::{collections::VecDeque, convert::Infallible, sync::Arc, time::Duration};

use septet_crypto::Digest;
use septet_ledger::{
    CommitCertificate, Operation, Sequence,
    batch::{BatchBuilder, BatchError, BatchKind, MAX_BATCH_BYTES, MAX_BATCH_OPERATIONS},
    execution::Outcome,
    view::{FindOperations, GetEntries, OperationStatus, ProvenEntry},
};
use septet_link::{Environment, Watched, run_with_timeout};
use septet_messages::worker::WorkerResponse;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::{
    Worker,
    credit::{CONTROL_OPERATION_COST, CONTROL_WINDOW},
    queries::QUERY_TIMEOUT,
};

const RESPONSE_TIMEOUT: Duration = Duration::from_secs(20);
/// The minimum time between two control batches. The first operation after a pause is sealed at once.
const SEAL_INTERVAL: Duration = Duration::from_millis(10);

struct QueuedOperation {
    operation: Operation,
    size: usize,
    outcome_sender: oneshot::Sender<Outcome>,
    _permit: OwnedSemaphorePermit,
}

pub struct ControlQueue {
    operations: Watched<VecDeque<QueuedOperation>>,
    /// Keeps the operations in flight within half of the credit with a peer.
    window: Arc<Semaphore>,
}

impl Default for ControlQueue {
    fn default() -> Self {
        Self { operations: Watched::default(), window: Arc::new(Semaphore::new(CONTROL_WINDOW / 2)) }
    }
}

/// Removes as many operations as fit in one batch, or returns `None` if there are none.
fn take_operations(queue: &mut VecDeque<QueuedOperation>) -> Option<Vec<QueuedOperation>> {
    let (mut operations, mut total_size) = (Vec::new(), 0);
    while operations.len() < MAX_BATCH_OPERATIONS
        && let Some(queued) = queue.pop_front_if(|queued| total_size + queued.size <= MAX_BATCH_BYTES)
    {
        total_size += queued.size;
        operations.push(queued);
    }
    (!operations.is_empty()).then_some(operations)
}

impl<E: Environment> Worker<E> {
    pub(super) async fn submit_operation(&self, operation: Operation) -> WorkerResponse {
        let size = borsh::object_length(&operation).unwrap_or(usize::MAX);
        if operation.needs_proof() {
            return WorkerResponse::InvalidBatch(BatchError::WrongKind);
        } else if size > MAX_BATCH_BYTES {
            return WorkerResponse::InvalidBatch(BatchError::InvalidSize);
        }
        let response = run_with_timeout(&self.context, RESPONSE_TIMEOUT, self.commit_operation(operation, size)).await;
        response.map_or(WorkerResponse::Pending, |response| response.unwrap_or(WorkerResponse::Unavailable))
    }

    async fn commit_operation(&self, operation: Operation, size: usize) -> Option<WorkerResponse> {
        let id = operation.compute_id(&self.config.get_genesis().get_ledger_id());
        let cost = (size + CONTROL_OPERATION_COST) as u32;
        let _permit = self.control.window.clone().acquire_many_owned(cost).await.ok()?;
        if self.find_operation(id).await? == OperationStatus::Absent {
            let (outcome_sender, outcome) = oneshot::channel();
            let queued = QueuedOperation { operation, size, outcome_sender, _permit };
            self.control.operations.update(|queue| queue.push_back(queued));
            match outcome.await.ok()? {
                Outcome::Rejected(rejection) => return Some(WorkerResponse::Rejected(rejection)),
                // Another bank's evidence for the same blame has another id, so a lookup of `id` would never succeed.
                Outcome::Duplicate { sequence } => {
                    return Some(WorkerResponse::Committed(self.fetch_certificate(sequence).await?.into()));
                }
                Outcome::Accepted { .. } | Outcome::Queued => {}
            }
        } else {
            drop(_permit);
        }
        match self.find_operation(id).await? {
            OperationStatus::Committed(certificate) => Some(WorkerResponse::Committed(certificate)),
            OperationStatus::Queued => Some(WorkerResponse::Queued),
            OperationStatus::Absent => None,
        }
    }

    async fn fetch_certificate(&self, sequence: Sequence) -> Option<CommitCertificate> {
        let query = GetEntries { sequences: vec![sequence], certified_checkpoint: None };
        let mut proven = self.get_own_validator().run_query(query, QUERY_TIMEOUT).await.ok()?;
        let ProvenEntry { entry, path, .. } = proven.entries.pop()?;
        Some(CommitCertificate { entry, path, certified_checkpoint: proven.certified_checkpoint })
    }

    async fn find_operation(&self, id: Digest) -> Option<OperationStatus> {
        self.ledger.get_current_view()?;
        self.get_own_validator().run_query(FindOperations(vec![id]), QUERY_TIMEOUT).await.ok()?.pop()
    }

    pub(super) async fn group_operations(self: &Arc<Self>) -> Infallible {
        loop {
            let operations = self.control.operations.wait_until(take_operations).await;
            self.spawn_task("control_batch", |worker| async move {
                let mut builder = BatchBuilder::new(BatchKind::Control);
                for queued in &operations {
                    builder.add_operation(&queued.operation, None);
                }
                let outcomes = worker.commit_batch(builder, Vec::new(), || {}).await.map(|result| result.outcomes);
                for (queued, outcome) in operations.into_iter().zip(outcomes.unwrap_or_default()) {
                    let _ = queued.outcome_sender.send(outcome);
                }
            });
            self.context.sleep(SEAL_INTERVAL).await;
        }
    }
}
