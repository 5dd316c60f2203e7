//! Downloads the operations of blocks from this bank's workers, and prefetches their keys from its shard machines.

use std::{pin::pin, sync::Arc, time::Duration};

use commonware_runtime::AbortOnDrop;
use futures::future::join_all;
use septet_crypto::Digest;
use septet_ledger::{
    Operation,
    batch::{BatchError, BatchHeader, BatchKind},
};
use septet_link::{Environment, run_blocking, run_with_timeout};
use septet_messages::worker::{WorkerPool, select_worker_index};
use septet_store::Reader;
use tokio::sync::oneshot;

use crate::{ValidatorConfig, ordering::HashedBlock};

/// One call fetches several batches up to this size, or one larger batch.
const MAX_GROUP_BYTES: usize = 512 << 10;
/// Decoding less than this takes less time than waking another thread.
const MIN_BYTES_PER_TASK: usize = 128 << 10;
const FETCH_RETRY_DELAY: Duration = Duration::from_millis(50);
const STALL_LOG_INTERVAL: Duration = Duration::from_secs(10);

/// The download of one block's operations. Dropping it cancels the download.
pub struct OperationFetch {
    operations: oneshot::Receiver<Vec<Operation>>,
    _task: AbortOnDrop<()>,
}

impl OperationFetch {
    /// Can be cancelled and called again, but completes only once.
    pub async fn wait_for_operations(&mut self) -> Vec<Operation> {
        if !self.operations.is_terminated()
            && let Ok(operations) = (&mut self.operations).await
        {
            return operations;
        }
        // The runtime is stopping.
        std::future::pending().await
    }
}

pub struct Fetcher<E> {
    context: E,
    workers: WorkerPool,
    reader: Reader,
}

impl<E: Environment> Fetcher<E> {
    pub fn new(context: E, config: &ValidatorConfig, reader: Reader) -> Self {
        Self { workers: config.connect_workers(&context), reader, context }
    }

    pub(super) fn start_fetch(&self, block: &Arc<HashedBlock>) -> OperationFetch {
        let (sender, operations) = oneshot::channel();
        let (workers, reader) = (self.workers.clone(), self.reader.clone());
        let block = block.clone();
        let task = self.context.child("fetch").spawn(|context| async move {
            let mut fetch = pin!(fetch_operations(&context, &workers, &block));
            loop {
                match run_with_timeout(&context, STALL_LOG_INTERVAL, &mut fetch).await {
                    Some(operations) => return drop(sender.send(prefetch_keys(&context, reader, operations).await)),
                    None => tracing::warn!(height = %block.height, "execution waits for a batch that no running worker supplies"),
                }
            }
        });
        OperationFetch { operations, _task: task.abort_on_drop() }
    }
}

/// Returns `operations`. The lookups of all pending blocks overlap, so a slow shard delays each block only once.
async fn prefetch_keys(context: &impl Environment, reader: Reader, operations: Vec<Operation>) -> Vec<Operation> {
    if operations.is_empty() || !reader.has_shards() {
        return operations;
    }
    let prefetch = move || {
        reader.prefetch_keys(&operations);
        operations
    };
    run_blocking(context, prefetch).await
}

/// Batches that one worker holds, and one call fetches.
struct BatchGroup {
    /// The digest of the first batch, which selects the worker.
    digest: Digest,
    /// The index of each batch in its block.
    batch_indexes: Vec<usize>,
    headers: Vec<BatchHeader>,
    bodies_size: usize,
}

impl BatchGroup {
    /// Decoding a control operation validates its keys, which costs far more than its size suggests.
    fn is_cheap_to_decode(&self) -> bool {
        self.bodies_size < MIN_BYTES_PER_TASK && self.headers.iter().all(|header| header.kind == BatchKind::Payments)
    }
}

fn group_batches<'a>(batches: impl Iterator<Item = (Digest, &'a BatchHeader)>, worker_count: usize) -> Vec<BatchGroup> {
    let mut groups = Vec::<BatchGroup>::new();
    for (batch_index, (digest, header)) in batches.enumerate() {
        let bodies_size = header.bodies_size as usize;
        let has_same_worker = |group: &&mut BatchGroup| {
            select_worker_index(&group.digest, worker_count) == select_worker_index(&digest, worker_count)
        };
        match groups.iter_mut().rfind(has_same_worker) {
            Some(group) if group.bodies_size + bodies_size <= MAX_GROUP_BYTES => {
                group.batch_indexes.push(batch_index);
                group.headers.push(*header);
                group.bodies_size += bodies_size;
            }
            _ => groups.push(BatchGroup {
                digest,
                batch_indexes: vec![batch_index],
                headers: vec![*header],
                bodies_size,
            }),
        }
    }
    groups
}

/// Returns the operations of each batch of `group`. It retries until a worker supplies them.
async fn fetch_group(context: &impl Environment, workers: &WorkerPool, group: &BatchGroup) -> Vec<Vec<Operation>> {
    loop {
        if let Some(bodies) = workers.fetch_bodies(&group.digest, &group.headers).await {
            let headers = group.headers.clone();
            let decode = move || -> Result<_, BatchError> {
                headers.iter().zip(bodies).map(|(header, bodies)| header.decode_operations(&bodies.unpack())).collect()
            };
            let result = if group.is_cheap_to_decode() { decode() } else { run_blocking(context, decode).await };
            match result {
                Ok(operations) => return operations,
                Err(error) => tracing::error!(%error, "a worker of this bank returned a batch that cannot be decoded"),
            }
        }
        context.sleep(FETCH_RETRY_DELAY).await;
    }
}

/// Returns the operations of `block` in order.
async fn fetch_operations(context: &impl Environment, workers: &WorkerPool, block: &HashedBlock) -> Vec<Operation> {
    let groups = group_batches(block.list_batches(), workers.get_clients().len());
    let fetched = join_all(groups.iter().map(|group| fetch_group(context, workers, group))).await;
    let batch_indexes = groups.iter().flat_map(|group| &group.batch_indexes);
    let mut batches: Vec<_> = batch_indexes.zip(fetched.into_iter().flatten()).collect();
    batches.sort_unstable_by_key(|&(batch_index, _)| batch_index);
    let mut operations = Vec::with_capacity(batches.iter().map(|(_, operations)| operations.len()).sum());
    batches.iter_mut().for_each(|(_, batch_operations)| operations.append(batch_operations));
    operations
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner as _, Spawner as _, Supervisor as _, deterministic};
    use futures::FutureExt as _;
    use septet_crypto::BankId;

    use super::*;

    #[test]
    fn keeps_waiting_after_its_task_has_stopped() {
        deterministic::Runner::default().start(|context| async move {
            let task = context.child("fetch").spawn(|_| async {});
            let mut fetch = OperationFetch { operations: oneshot::channel().1, _task: task.abort_on_drop() };
            for _ in 0..2 {
                assert!(fetch.wait_for_operations().now_or_never().is_none());
            }
        });
    }

    #[test]
    fn groups_batches_by_worker_up_to_the_size_limit() {
        let batches = [(0, 300), (1, 300), (2, 200), (0, 100), (1, 4_096), (0, 1)].map(|(first_byte, size_kib)| {
            let mut digest = Digest::default();
            digest.0[0] = first_byte;
            let header = BatchHeader {
                origin: BankId::ALL[0],
                kind: BatchKind::Control,
                created_at_ms: 0,
                operation_count: 1,
                bodies_size: size_kib << 10,
                bodies_digest: digest,
                proofs_digest: digest,
            };
            (digest, header)
        });
        let groups = group_batches(batches.iter().map(|(digest, header)| (*digest, header)), 2);
        let indexes: Vec<_> = groups.iter().map(|group| group.batch_indexes.as_slice()).collect();
        assert_eq!(indexes, [&[0, 2][..], &[1], &[3, 5], &[4]]);

        for (kind, expected) in [(BatchKind::Control, false), (BatchKind::Payments, true)] {
            let header = BatchHeader { kind, ..batches[5].1 };
            assert_eq!(group_batches([(Digest::default(), &header)].into_iter(), 1)[0].is_cheap_to_decode(), expected);
        }
    }
}
