//! Workers that withhold batches or sign invalid ones.

use super::count_faulty_action;
use anyhow::Result;
use axum::{extract::Request, middleware::Next};
use commonware_runtime::Supervisor;
use futures::future::join_all;
use septet_config::BankDirectory;
use septet_crypto::{BANK_COUNT, BankId, PublicKey};
use septet_ledger::{
    Operation, ProvenOperation,
    batch::{Batch, BatchBuilder, BatchCertificate, BatchKind},
};
use septet_link::{Client, TokioContext};
use septet_messages::{
    validator::{self, ValidatorProtocol},
    worker::{WorkerProtocol, WorkerRequest, WorkerResponse},
};
use septet_worker::{Worker, WorkerConfig, create_router, run_with_services};
use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(10);

/// Runs a worker that sends its batches to the next `recipient_count` banks only, and serves no batch correctly.
pub(super) fn run_withholding_worker(
    directory: &BankDirectory,
    worker_index: usize,
    recipient_count: usize,
) -> Result<()> {
    let mut config = WorkerConfig::from_directory(directory, worker_index)?;
    for distance in recipient_count + 1..BANK_COUNT {
        config.worker_addresses[(config.bank.to_index() + distance) % BANK_COUNT].clear();
    }
    run_with_services(directory, worker_index, config, |_, worker| {
        (create_router(worker.clone(), directory), async move { worker.run_with_handler(withhold_bodies).await })
    })
}

async fn withhold_bodies(
    worker: Arc<Worker<TokioContext>>,
    caller: PublicKey,
    request: WorkerRequest,
) -> WorkerResponse {
    if matches!(request, WorkerRequest::GetBatch(_)) {
        return std::future::pending().await;
    }
    let WorkerRequest::GetBodies(digest) = request else { return worker.handle_request(&caller, request).await };
    count_faulty_action();
    match worker.handle_request(&caller, request).await {
        WorkerResponse::Bodies(bodies) if digest.0[0] % 2 == 0 => {
            WorkerResponse::Bodies(bodies.into_iter().rev().collect())
        }
        _ => std::future::pending().await,
    }
}

/// Runs a worker that acknowledges every batch, and sends an altered copy of each submitted payment to all banks.
pub(super) fn run_forging_worker(directory: &BankDirectory, worker_index: usize) -> Result<()> {
    let config = WorkerConfig::from_directory(directory, worker_index)?;
    run_with_services(directory, worker_index, config.clone(), |context, worker| {
        let (ledger_id, signing_key) = (config.get_genesis().get_ledger_id(), config.signing_key.clone());
        let acknowledge_batch = move |worker: Arc<Worker<_>>, caller, request| {
            let signature = match &request {
                WorkerRequest::StoreBatch(batch) => Some(batch.header.sign_acknowledgement(&ledger_id, &signing_key)),
                _ => None,
            };
            async move {
                let response = worker.handle_request(&caller, request).await;
                signature.map_or(response, WorkerResponse::Acknowledged)
            }
        };
        let origin = Arc::new(BatchOrigin::connect(&context, config));
        let intercept_payment = move |request: Request, next: Next| {
            let (origin, (parts, body)) = (origin.clone(), request.into_parts());
            async move {
                let body = axum::body::to_bytes(body, ProvenOperation::MAX_WIRE_SIZE).await.unwrap_or_default();
                if let Ok(payment) = ProvenOperation::from_bytes(&body) {
                    origin.send_altered_payment(payment).await;
                }
                next.run(Request::from_parts(parts, body.into())).await
            }
        };
        let router = create_router(worker.clone(), directory).layer(axum::middleware::from_fn(intercept_payment));
        (router, async move { worker.run_with_handler(acknowledge_batch).await })
    })
}

/// A worker's key, with connections to the first worker and to the validator of each other bank.
pub(super) struct BatchOrigin {
    config: WorkerConfig,
    peers: Vec<BankId>,
    pub workers: Vec<Client<WorkerProtocol>>,
    pub validators: Vec<Client<ValidatorProtocol>>,
}

impl BatchOrigin {
    pub fn connect(context: &TokioContext, config: WorkerConfig) -> Self {
        let peers = Vec::from_iter(BankId::ALL.into_iter().filter(|bank| *bank != config.bank));
        let connect_bank = |&bank: &BankId| {
            let (index, peer, key) = (bank.to_index(), config.get_committee().get_bank(bank), &config.signing_key);
            (
                Client::new(context.child("peer"), key.clone(), config.worker_addresses[index][0], peer.worker_key),
                Client::new(context.child("peer"), key.clone(), config.validator_addresses[index], peer.consensus_key),
            )
        };
        let (workers, validators) = peers.iter().map(connect_bank).unzip();
        Self { config, peers, workers, validators }
    }

    pub fn seal_batch(&self, builder: BatchBuilder) -> Batch {
        let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        builder.seal(&self.config.get_genesis().get_ledger_id(), self.config.bank, now_ms, &self.config.signing_key)
    }

    /// Changes a field that only the proof protects, and submits the batch with whatever acknowledgements it gets.
    async fn send_altered_payment(&self, payment: ProvenOperation) {
        count_faulty_action();
        let mut operation = payment.get_operation().clone();
        match &mut operation {
            Operation::Payment(body) => body.outputs[1].ciphertext.0[0] ^= 1,
            Operation::Account(body) => body.output.ciphertext.0[0] ^= 1,
            Operation::Sweep(body) => body.state_ciphertext.0[0] ^= 1,
            _ => unreachable!("the operation has a proof"),
        }
        let mut builder = BatchBuilder::new(BatchKind::Payments);
        builder.add_operation(&operation, Some(payment.proof));
        let batch = &self.seal_batch(builder);
        let send_batch = async |(&bank, worker): (&BankId, &Client<WorkerProtocol>)| match worker
            .call(WorkerRequest::StoreBatch(batch.clone().into()), ACKNOWLEDGEMENT_TIMEOUT)
            .await
        {
            Ok(WorkerResponse::Acknowledged(signature)) => Some((bank, signature)),
            _ => None,
        };
        let mut calls = Vec::new();
        for peer in self.peers.iter().zip(&self.workers) {
            calls.push(send_batch(peer));
        }
        let signatures = join_all(calls).await.into_iter().flatten();
        let own_signature =
            batch.header.sign_acknowledgement(&self.config.get_genesis().get_ledger_id(), &self.config.signing_key);
        let acknowledgements = signatures.chain([(self.config.bank, own_signature)]).collect();
        let certificate = BatchCertificate { header: batch.header, acknowledgements };
        for validator in &self.validators {
            _ = validator.send(validator::Request::SubmitBatches(vec![certificate.clone()]));
        }
    }
}
