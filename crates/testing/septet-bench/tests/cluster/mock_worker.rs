//! A test's use of one bank's worker key on the links between banks.

use std::{sync::Arc, time::Duration};

use anyhow::{Context as _, ensure};
use commonware_runtime::{Runner as _, Supervisor as _, tokio as runtime};
use septet_bench::simulator::AccountPayment;
use septet_bench::{banks::successors::open_current_operator, retry::retry_until};
use septet_crypto::BankId;
use septet_ledger::{
    CommitCertificate, Operation,
    batch::{Batch, BatchBuilder, BatchCertificate, BatchKind},
    execution::Outcome,
};
use septet_link::TokioContext;
use septet_messages::{
    validator::ValidatorClient,
    worker::{WorkerPool, WorkerProtocol, WorkerRequest, WorkerResponse},
};
use septet_worker::WorkerConfig;
use tokio::sync::oneshot;

use crate::harness::{BANKS, TestRun, create_deadline};

const CALL_TIMEOUT: Duration = Duration::from_secs(120);

pub struct MockWorker {
    pub config: WorkerConfig,
    context: Arc<TokioContext>,
    workers: [WorkerPool; 7],
    validators: [ValidatorClient; 7],
    /// Dropping it stops the runtime.
    _stop_sender: oneshot::Sender<()>,
}

impl MockWorker {
    pub async fn start(run: &TestRun, bank: BankId) -> Self {
        let ((context_sender, context), (_stop_sender, stop)) = (oneshot::channel(), oneshot::channel::<()>());
        let directory = tempfile::tempdir_in(&run.devnet.path).unwrap();
        std::thread::spawn(move || {
            let config = runtime::Config::new().with_storage_directory(directory.path());
            runtime::Runner::new(config)
                .start(async |context| (context_sender.send(Arc::new(context)).ok(), stop.await))
        });
        let operator = open_current_operator(&run.devnet.path, bank).unwrap();
        let (context, config) = (context.await.unwrap(), WorkerConfig::from_directory(&operator, 0).unwrap());
        let (key, committee) = (&config.signing_key, config.get_committee());
        let workers = BANKS.map(|peer| {
            let addresses = &config.worker_addresses[peer.to_index()];
            WorkerPool::new(context.child("workers"), key.clone(), addresses, committee.get_bank(peer).worker_key)
        });
        let validators = BANKS.map(|peer| {
            let address = config.validator_addresses[peer.to_index()];
            ValidatorClient::new(
                context.child("validator"),
                key.clone(),
                address,
                committee.get_bank(peer).consensus_key,
            )
        });
        Self { config, context, workers, validators, _stop_sender }
    }

    /// Answers calls on the port of the bank's killed worker. A request without a response stays unanswered.
    pub async fn serve_requests(
        &self,
        get_response: impl Fn(WorkerRequest) -> Option<WorkerResponse> + Send + Sync + 'static,
    ) {
        let WorkerConfig { signing_key, listen_address, .. } = self.config.clone();
        let handler = move |_, request| {
            let response = get_response(request);
            async { if let Some(response) = response { response } else { std::future::pending().await } }
        };
        let (context, keys) = (
            self.context.child("server"),
            self.config.get_committee().get_members().each_ref().map(|bank| bank.worker_key),
        );
        septet_link::serve::<WorkerProtocol, _>(context, listen_address, signing_key, keys, handler).await.unwrap();
    }

    /// Repeats `request` until the worker of `bank` is available.
    pub async fn call_worker(&self, bank: BankId, request: WorkerRequest) -> WorkerResponse {
        let call = async || {
            let response = self.workers[bank.to_index()].get_clients()[0].call(request.clone(), CALL_TIMEOUT).await?;
            ensure!(response != WorkerResponse::Unavailable, "the worker of bank {bank} is unavailable");
            Ok(response)
        };
        retry_until(create_deadline(), call).await.unwrap()
    }

    pub async fn send_batch(&self, bank: BankId, batch: &Batch) -> WorkerResponse {
        self.call_worker(bank, WorkerRequest::StoreBatch(batch.clone().into())).await
    }

    pub async fn submit_operation(&self, operation: Operation) -> CommitCertificate {
        self.workers[self.config.bank.to_index()].submit_operation(operation, CALL_TIMEOUT).await.unwrap()
    }

    pub fn seal_batch(&self, builder: &BatchBuilder) -> Batch {
        let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        builder.clone().seal(
            &self.config.get_genesis().get_ledger_id(),
            self.config.bank,
            now_ms,
            &self.config.signing_key,
        )
    }

    pub fn seal_payment(&self, payment: &AccountPayment) -> Batch {
        let operation = Operation::Account(payment.body.clone().into());
        self.seal_batch(BatchBuilder::new(BatchKind::Payments).add_operation(&operation, Some(payment.proof)))
    }

    /// Sends `batch` to `banks` only, and returns their acknowledgements with the origin's.
    pub async fn collect_acknowledgements(&self, batch: &Batch, banks: &[BankId]) -> BatchCertificate {
        let signature =
            batch.header.sign_acknowledgement(&self.config.get_genesis().get_ledger_id(), &self.config.signing_key);
        let mut signatures = vec![(self.config.bank, signature)];
        for &bank in banks {
            match self.send_batch(bank, batch).await {
                WorkerResponse::Acknowledged(signature) => signatures.push((bank, signature)),
                response => panic!("bank {bank} answered {response:?}"),
            }
        }
        BatchCertificate { header: batch.header, acknowledgements: signatures.into_iter().collect() }
    }

    /// Orders a batch, and returns its outcomes at the own validator with the time of their checkpoint.
    pub async fn execute_batch(&self, certificate: &BatchCertificate) -> (Vec<Outcome>, u64) {
        let validator = &self.validators[self.config.bank.to_index()];
        let mut height = validator.get_status(CALL_TIMEOUT).await.unwrap().certified_height;
        self.submit_certificate(certificate).await;
        let find_outcomes = async || {
            let results = validator.get_results(Some(height), Some(0)).await?.context("no checkpoint is certified")?;
            height = results.checkpoint.checkpoint.height;
            let batch = results.own_batches.into_iter().find(|batch| batch.digest == certificate.get_digest());
            Ok((batch.context("the batch is not executed")?.outcomes, results.checkpoint.checkpoint.time_ms))
        };
        retry_until(create_deadline(), find_outcomes).await.unwrap()
    }

    pub async fn submit_certificate(&self, certificate: &BatchCertificate) {
        for validator in &self.validators {
            retry_until(create_deadline(), async || Ok(validator.submit_batches(vec![certificate.clone()])?))
                .await
                .unwrap();
        }
    }
}
