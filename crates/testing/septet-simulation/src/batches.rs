//! Batches that a faulty origin builds, and sends to the banks of its choice.

use std::time::UNIX_EPOCH;

use commonware_runtime::Clock as _;
use septet_crypto::BankId;
use septet_fixtures::derive_link_key;
use septet_ledger::{
    Role,
    batch::{Batch, BatchBuilder, BatchKind},
};
use septet_messages::worker::{WorkerRequest, WorkerResponse};

use crate::{Clients, Cluster, ProcessId};

/// Returns a batch of `origin` with one new payment, or an invalid one with none.
pub async fn create_batch(cluster: &Cluster, clients: &Clients, origin: BankId, is_valid: bool) -> Batch {
    let payment = clients.create_payment().await;
    let mut builder = BatchBuilder::new(BatchKind::Payments);
    if is_valid {
        builder.add_operation(payment.get_operation(), Some(payment.proof));
    }
    let time_ms = cluster.context.current().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
    builder.seal(&payment.get_body().get_context().ledger_id, origin, time_ms, &derive_link_key(origin, Role::Worker))
}

/// Sends `batch` to the first worker of `recipient`, which must be running.
pub async fn send_batch(cluster: &Cluster, batch: &Batch, recipient: BankId) -> WorkerResponse {
    let worker = cluster.find_worker(ProcessId::Worker(recipient, 0)).expect("the recipient's worker is running");
    let key = derive_link_key(batch.header.origin, Role::Worker).get_public_key();
    worker.handle_request(&key, WorkerRequest::StoreBatch(batch.clone().into())).await
}
