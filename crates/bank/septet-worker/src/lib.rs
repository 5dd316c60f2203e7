//! The worker: wallet API, proof verification, and the exchange and storage of batches.
//!
//! A submitted payment passes through `admission`, `payments`, `validation` and `dissemination` at its entry worker, and
//! through `reception` at one worker of each other bank. `results` follows the own validator and completes it.

mod acknowledgements;
mod admission;
mod bandwidth;
mod call_timing;
mod congestion;
mod control;
mod credit;
mod dissemination;
mod evidence;
mod fair_queue;
mod fetch;
#[doc(hidden)]
pub mod fuzzing;
mod health;
mod http;
mod ledger_view;
mod log;
mod metrics;
mod payments;
mod peer_payments;
mod process;
mod proof_keys;
mod proposed_batches;
mod proving_keys;
mod queries;
mod readiness;
mod reads;
mod reception;
mod replicas;
mod results;
mod stalls;
mod submissions;
mod validation;
mod verifier;

use std::{convert::Infallible, net::SocketAddr, sync::Arc};

use anyhow::{Context as _, Result};
use commonware_utils::SystemTimeExt as _;
use septet_crypto::{BANK_COUNT, BankId, PublicKey, SigningKey};
use septet_ledger::{Committee, CommitteeChain, Genesis, Role};
use septet_link::{AllowedCaller, Environment, PeerAddress};
use septet_messages::{
    validator::ValidatorClient,
    worker::{WorkerPool, WorkerProtocol, WorkerRequest, WorkerResponse},
};

pub use self::{
    evidence::BatchEvidence,
    http::create_router,
    process::{run, run_with_services},
};

/// The identity and the peers of one worker.
#[derive(Clone, Debug)]
pub struct WorkerConfig {
    /// The known committees. The worker is a member of the newest.
    pub committees: CommitteeChain,
    /// The worker's bank.
    pub bank: BankId,
    /// The worker's index among the workers of `bank`.
    pub worker_index: usize,
    /// The key that all workers of `bank` share.
    pub signing_key: SigningKey,
    /// The socket for bank processes.
    pub listen_address: SocketAddr,
    /// Each bank's validator.
    pub validator_addresses: [PeerAddress; BANK_COUNT],
    /// Each bank's workers, this one included.
    pub worker_addresses: [Vec<PeerAddress>; BANK_COUNT],
    /// Maximum number of concurrent calls of the proof verifier.
    pub thread_count: usize,
}

impl WorkerConfig {
    /// Returns the ledger's genesis.
    pub fn get_genesis(&self) -> &Genesis {
        self.committees.get_genesis()
    }

    /// Returns the committee whose keys count.
    pub fn get_committee(&self) -> &Committee {
        self.committees.get_newest()
    }
}

/// One worker. It answers calls while [`Worker::run`] is being polled.
pub struct Worker<E: Environment> {
    context: E,
    config: WorkerConfig,
    validators: [ValidatorClient; BANK_COUNT],
    workers: [WorkerPool; BANK_COUNT],
    ledger: results::LedgerFollower,
    log: log::BatchLog<E>,
    verifier: verifier::Verifier,
    submissions: submissions::Submissions,
    acknowledgements: acknowledgements::AcknowledgementQueue,
    control: control::ControlQueue,
    credits: parking_lot::Mutex<credit::CreditTable>,
    evidence: evidence::EvidenceStore<E>,
    peer_payments: parking_lot::Mutex<peer_payments::PeerPayments>,
    congestion: parking_lot::Mutex<congestion::Congestion>,
    link_waits: parking_lot::Mutex<bandwidth::LinkWaits>,
    peer_health: health::PeerHealth,
    metrics: metrics::WorkerMetrics,
    slowness: readiness::SlownessRecord,
    proving_keys: proving_keys::ProvingKeyFiles,
    queries: queries::QueryQueue,
    reads: reads::ReadService,
    read_limits: fetch::ReadLimits,
}

impl<E: Environment> Worker<E> {
    /// Recovers the batch log and starts connecting to peers. All of the worker's tasks belong to `context`.
    pub async fn open(mut context: E, config: WorkerConfig) -> Result<Arc<Self>> {
        let validators = config.get_committee().get_members().each_ref().map(|peer| {
            let address = config.validator_addresses[peer.bank.to_index()];
            ValidatorClient::new(context.child("validator"), config.signing_key.clone(), address, peer.consensus_key)
        });
        let workers = config.get_committee().get_members().each_ref().map(|peer| {
            let addresses = &config.worker_addresses[peer.bank.to_index()];
            WorkerPool::new(context.child("workers"), config.signing_key.clone(), addresses, peer.worker_key)
        });
        let worker_count = config.worker_addresses[config.bank.to_index()].len();
        let min_worker_count = config.worker_addresses.iter().map(Vec::len).fold(worker_count, usize::min).max(1);
        Ok(Arc::new(Self {
            validators,
            workers,
            ledger: Default::default(),
            log: log::BatchLog::open(context.child("log")).await.context("cannot open the batch log")?,
            verifier: verifier::Verifier::new(config.thread_count, &mut context),
            submissions: submissions::Submissions::new(worker_count, min_worker_count),
            acknowledgements: Default::default(),
            control: Default::default(),
            credits: Default::default(),
            evidence: evidence::EvidenceStore::new(context.child("evidence")),
            peer_payments: Default::default(),
            congestion: Default::default(),
            link_waits: Default::default(),
            peer_health: Default::default(),
            metrics: metrics::WorkerMetrics::register(),
            slowness: Default::default(),
            proving_keys: Default::default(),
            queries: Default::default(),
            reads: reads::ReadService::new(config.thread_count),
            read_limits: Default::default(),
            context,
            config,
        }))
    }

    /// Listens for other processes and works until the storage fails.
    pub async fn run(self: &Arc<Self>) -> Result<Infallible> {
        self.run_with_handler(|worker, caller, request| async move { worker.handle_request(&caller, request).await })
            .await
    }

    /// Like [`Self::run`], with `handler` instead of [`Self::handle_request`].
    pub async fn run_with_handler<Fut: Future<Output = WorkerResponse> + Send + 'static>(
        self: &Arc<Self>,
        handler: impl Fn(Arc<Self>, PublicKey, WorkerRequest) -> Fut + Send + Sync + 'static,
    ) -> Result<Infallible> {
        let WorkerConfig { bank, signing_key, listen_address, .. } = &self.config;
        let committee = self.config.get_committee();
        let own_keys = Role::ALL.map(|role| *committee.get_bank(*bank).get_link_key(role));
        let peers = committee.get_members().iter().filter(|peer| peer.bank != *bank);
        let peers = peers.map(|peer| AllowedCaller { key: peer.worker_key, limits: Some(WorkerProtocol::PEER_LIMITS) });
        let callers: Vec<_> = peers.chain(own_keys.map(AllowedCaller::from)).collect();
        let (context, worker) = (self.context.child("server"), self.clone());
        let handler = move |caller, request| handler(worker.clone(), caller, request);
        let server =
            septet_link::serve::<WorkerProtocol, _>(context, *listen_address, signing_key.clone(), callers, handler)
                .await?;
        septet_config::require_incoming_connections(committee, *bank, Role::Worker, move |key| {
            server.callers.contains(key)
        });

        self.spawn_task("results", |worker| async move { worker.follow_results().await });
        self.spawn_task("payments", |worker| async move { worker.group_payments().await });
        self.spawn_task("acknowledgements", |worker| async move { worker.send_acknowledgements().await });
        self.spawn_task("control", |worker| async move { worker.group_operations().await });
        self.spawn_task("anchors", |worker| async move { worker.follow_anchors().await });
        self.spawn_task("tags", |worker| async move { worker.follow_tags().await });
        self.spawn_task("directories", |worker| async move { worker.build_large_directories().await });
        self.spawn_task("forwarder", |worker| async move { worker.forward_queries().await });
        self.spawn_task("stalls", |worker| async move { worker.log_stalls().await });
        self.spawn_task("verifier", |worker| async move {
            worker.verifier.dispatch_jobs(&worker.context, || worker.log.start_write()).await
        });
        let storage = self.spawn_task("storage", |worker| async move { worker.log.maintain_segments().await });
        storage.await?.context("cannot write the batch log")
    }

    /// Authorizes and answers a request from the process that holds `caller_key`.
    pub async fn handle_request(&self, caller_key: &PublicKey, request: WorkerRequest) -> WorkerResponse {
        let Some((bank, role)) = self.config.get_committee().identify_key(caller_key) else {
            return WorkerResponse::Forbidden;
        };
        let (is_worker, is_own_bank) = (role == Role::Worker, bank == self.config.bank);
        let response = match request {
            WorkerRequest::StoreBatch(_) | WorkerRequest::StoreReplica(_) | WorkerRequest::AcknowledgeBatch { .. }
                if self.must_fail_over() =>
            {
                None
            }
            WorkerRequest::StoreReplica(batch) if is_worker && is_own_bank => self.store_replica(*batch).await,
            WorkerRequest::StoreBatch(batch) if is_worker && batch.header.origin == bank => {
                self.receive_batch(*batch).await
            }
            WorkerRequest::GetBodies(digest) if is_worker => {
                self.serve_bodies(bank, &digest).await.map(WorkerResponse::Bodies)
            }
            WorkerRequest::FetchBodies(headers) if is_own_bank => {
                self.fetch_bodies_list(&headers).await.map(WorkerResponse::BodiesList)
            }
            WorkerRequest::ListMissingBatches(mut digests) if is_worker => {
                digests.retain(|digest| !self.log.has_batch(digest));
                Some(WorkerResponse::MissingBatches(digests))
            }
            WorkerRequest::ListLostBatches(digests) if is_own_bank && role == Role::Validator => {
                self.list_lost_batches(digests).await.map(WorkerResponse::MissingBatches)
            }
            WorkerRequest::GetBatch(digest) if is_worker => {
                self.serve_batch(bank, &digest).await.map(WorkerResponse::Batch)
            }
            WorkerRequest::AcknowledgeBatch { header, source } if is_own_bank && role == Role::Validator => {
                self.acknowledge_proposed_batch(&header, source).await.map(WorkerResponse::Acknowledged)
            }
            WorkerRequest::SubmitOperation(operation) if is_own_bank => Some(self.submit_operation(*operation).await),
            WorkerRequest::GetEvidence(origin) if is_own_bank => {
                self.evidence.read_batch(origin).await.ok().map(WorkerResponse::Evidence)
            }
            WorkerRequest::GetProvingKeyPart { hash, offset } if is_worker => {
                self.serve_proving_key(bank, hash, offset).await.map(WorkerResponse::ProvingKeyPart)
            }
            WorkerRequest::StoreProvingKeyPart(part) if is_own_bank => self.receive_proving_key(part).await,
            _ => Some(WorkerResponse::Forbidden),
        };
        response.unwrap_or(WorkerResponse::Unavailable)
    }

    fn spawn_task<Fut: Future<Output: Send> + Send + 'static>(
        self: &Arc<Self>,
        label: &'static str,
        create_task: impl FnOnce(Arc<Self>) -> Fut,
    ) -> commonware_runtime::Handle<Fut::Output> {
        let task = create_task(self.clone());
        self.context.child(label).spawn(|_| task)
    }

    fn count_own_workers(&self) -> usize {
        self.config.worker_addresses[self.config.bank.to_index()].len()
    }

    fn get_own_validator(&self) -> &ValidatorClient {
        &self.validators[self.config.bank.to_index()]
    }

    fn get_time_ms(&self) -> u64 {
        self.context.current().epoch_millis()
    }
}
