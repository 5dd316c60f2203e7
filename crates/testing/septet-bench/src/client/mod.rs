//! A client of all banks' wallet APIs that verifies every certificate.

mod access_network;
mod connection;
mod freeze_list;
mod ledger_view;
mod relays;
mod shards;

pub(crate) use access_network::AccessNetwork;
pub use ledger_view::{LedgerView, ProvingState};
pub(crate) use shards::{SHARD_COUNT, get_shard_runtime};

use crate::harness_failure::HarnessFailure;
use crate::history::{Clock, Response};
use crate::workload::Workload;
use anyhow::{Context, Result};
use bytes::Bytes;
use connection::Connection;
use foldhash::HashMap;
use http::response::Parts;
use parking_lot::RwLock;
use relays::RelayClients;
use septet_api::{
    ClientError, ClientOptions, HealthyBanks, WalletQuery, decode_response, endpoint, fetch_committees,
    format_submission_path, select_entry_worker, transport::Route,
};
use septet_crypto::{BankId, Digest, Nullifier};
use septet_ledger::{
    CertificateError, CertifiedCheckpoint, Checkpoint, CommitCertificate, CommitteeChain, CommitteeEpoch, Genesis,
    NetworkFile, ProvenOperation, Sequence,
    view::{GetStatus, LedgerStatus, ProvingParameters},
};
use septet_oblivious::Destination;
use std::time::Duration;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

const QUERY_TIMEOUT: Duration = Duration::from_secs(10);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A payment in wire format.
#[derive(Clone)]
pub struct EncodedPayment {
    pub body_hash: Digest,
    pub first_nullifier: Nullifier,
    pub bytes: Bytes,
}

impl From<&ProvenOperation> for EncodedPayment {
    fn from(payment: &ProvenOperation) -> Self {
        Self {
            body_hash: payment.get_operation().compute_hash(),
            first_nullifier: payment.get_body().get_first_nullifier(),
            bytes: payment.to_bytes().into(),
        }
    }
}

/// The connections and the verified checkpoints that all simulated wallets of one generator share.
pub struct LedgerClient {
    pub genesis: Genesis,
    committees: watch::Sender<CommitteeChain>,
    pub clock: Clock,
    /// Set when this machine cannot open a connection.
    pub(crate) failure: HarnessFailure,
    /// By bank, shard and worker.
    connections: Vec<Vec<Vec<Connection>>>,
    /// Present if submissions go through relays.
    relays: Option<RelayClients>,
    /// By height. Banks certify one checkpoint with different sets of signatures.
    verified_checkpoints: RwLock<HashMap<u64, Vec<CertifiedCheckpoint>>>,
    /// The highest verified checkpoint and the bank that sent it.
    newest_checkpoint: watch::Sender<Option<(Checkpoint, BankId)>>,
}

impl LedgerClient {
    /// Starts to connect to every worker, and starts the client's clock.
    pub fn new(network: &NetworkFile, workload: &Workload) -> Result<Self> {
        let failure = HarnessFailure::default();
        let dialer = AccessNetwork::new(workload.get_wallet_round_trip(), Vec::new(), failure.clone());
        let create_connections = |(urls, certificate): (&Vec<String>, &Option<String>)| {
            let root_certificates = certificate.clone().map(String::into_bytes);
            let options = ClientOptions { allow_direct_connection: true, root_certificates, ..Default::default() };
            let connect_shard = |runtime| {
                urls.iter().map(|url| Connection::new(Route::new(url, &options, dialer.clone())?, runtime)).collect()
            };
            (0..SHARD_COUNT).map(get_shard_runtime).map(connect_shard).collect()
        };
        let workers = network.wallet_urls.iter().zip(&network.tls_certificates);
        Ok(Self {
            genesis: network.genesis.clone(),
            committees: watch::Sender::new(CommitteeChain::new(network.genesis.clone())),
            clock: Clock::start(),
            connections: workers.map(create_connections).collect::<Result<_>>()?,
            relays: workload
                .uses_relays
                .then(|| RelayClients::new(network, workload.get_peak_rate(), dialer.clone()))
                .transpose()?,
            failure,
            verified_checkpoints: RwLock::default(),
            newest_checkpoint: watch::Sender::default(),
        })
    }

    /// Returns the calling thread's connection to each worker of `bank`.
    ///
    /// A thread without a shard rotates every millisecond, so that simultaneous requests to one bank share a write.
    fn list_connections(&self, bank: BankId) -> &[Connection] {
        let rotate_shards = || (self.clock.read_us() / 1_000) as usize % SHARD_COUNT;
        &self.connections[bank.to_index()][shards::get_current_shard_index().unwrap_or_else(rotate_shards)]
    }

    fn select_connection(&self, bank: BankId) -> &Connection {
        let connections = self.list_connections(bank);
        &connections[(self.clock.read_us() / 1_000) as usize / SHARD_COUNT % connections.len()]
    }

    /// Returns the unverified answer of the worker of `bank` that takes `payment`.
    async fn send_payment(
        &self,
        bank: BankId,
        payment: &EncodedPayment,
        hold: Duration,
    ) -> Result<CommitCertificate, ClientError> {
        let connections = self.list_connections(bank);
        let worker_index = select_entry_worker(&payment.first_nullifier, connections.len());
        if let Some(relays) = &self.relays {
            let worker = Destination::Worker { bank, worker_index };
            return relays.submit_payment(worker, payment, hold).await;
        }
        let path = format_submission_path(hold).try_into().expect("the path is valid");
        let response = connections[worker_index].send_request(path, Some(payment.bytes.clone())).await;
        let (head, body) = response.map_err(|error| ClientError::Transport(error.to_string()))?;
        decode_response(head.status.as_u16(), &body)
    }

    /// Submits `payment` to one worker of `bank`, and verifies the answer. The caller sets the timeout.
    pub async fn submit_payment(&self, bank: BankId, payment: EncodedPayment) -> Response {
        Response::from(&self.request_certificate(bank, payment, Duration::ZERO).await)
    }

    /// Like [`Self::submit_payment`], for a bank that is to `hold` the payment, and with the wallet's error type.
    pub async fn request_certificate(
        &self,
        bank: BankId,
        payment: EncodedPayment,
        hold: Duration,
    ) -> Result<Sequence, ClientError> {
        let certificate = self.send_payment(bank, &payment, hold).await?;
        self.learn_committee(bank, &certificate.certified_checkpoint).await?;
        self.verify_certificate(bank, &certificate, &payment.body_hash)
    }

    /// Asks `sender` for the changes and restarts that lead to `certified`, unless they are known.
    async fn learn_committee(&self, sender: BankId, certified: &CertifiedCheckpoint) -> Result<(), ClientError> {
        if self.verify_checkpoint(sender, certified).is_err() {
            let send_query = |query| async move { self.send_query(sender, &query).await };
            let chain = Box::pin(fetch_committees(self.get_committees(), certified, send_query)).await?;
            self.committees.send_modify(|known| _ = known.extend(chain.get_links().iter().cloned()));
        }
        Ok(())
    }

    /// Returns the committees that have been verified.
    pub fn get_committees(&self) -> CommitteeChain {
        self.committees.borrow().clone()
    }

    /// Returns whether the committee of `epoch` has been verified.
    pub fn knows_epoch(&self, epoch: CommitteeEpoch) -> bool {
        self.committees.borrow().get_committee(epoch).is_some()
    }

    /// Waits until a bank has sent a checkpoint of `epoch` or of a later one.
    pub async fn wait_for_epoch(&self, epoch: CommitteeEpoch) {
        _ = self.committees.subscribe().wait_for(|chain| chain.get_committee(epoch).is_some()).await;
    }

    /// Checks that `certificate`, which `sender` returned, commits the payment with `body_hash`.
    pub fn verify_certificate(
        &self,
        sender: BankId,
        certificate: &CommitCertificate,
        body_hash: &Digest,
    ) -> Result<Sequence, ClientError> {
        let inclusion = certificate.verify_inclusion(body_hash);
        let result = inclusion.and_then(|()| self.verify_checkpoint(sender, &certificate.certified_checkpoint));
        result.map(|()| certificate.entry.sequence).map_err(|error| ClientError::InvalidResponse(error.to_string()))
    }

    /// Verifies the signatures of `certified`, unless each of them has been verified for that checkpoint before.
    fn verify_checkpoint(&self, sender: BankId, certified: &CertifiedCheckpoint) -> Result<(), CertificateError> {
        let CertifiedCheckpoint { checkpoint, signatures } = certified;
        if let Some(verified) = self.verified_checkpoints.read().get(&checkpoint.height.0) {
            let equal = verified.iter().filter(|other| other.checkpoint == *checkpoint);
            let is_verified =
                |(bank, signature)| equal.clone().any(|other| other.signatures.0.get(bank) == Some(signature));
            if signatures.has_quorum() && signatures.0.iter().all(is_verified) {
                return Ok(());
            }
        }
        certified.verify(&*self.committees.borrow())?;
        self.verified_checkpoints.write().entry(checkpoint.height.0).or_default().push(certified.clone());
        self.newest_checkpoint.send_if_modified(|newest| {
            let is_newer = newest.as_ref().is_none_or(|(other, _)| other.height < checkpoint.height);
            if is_newer {
                *newest = Some((*checkpoint, sender));
            }
            is_newer
        });
        Ok(())
    }

    /// Returns the unverified answer of `bank` to `query`.
    pub async fn send_query<Q: WalletQuery>(&self, bank: BankId, query: &Q) -> Result<Q::Output, ClientError> {
        let (head, body) = self.fetch_path(bank, query.to_path()).await?;
        decode_response(head.status.as_u16(), &body)
    }

    /// Returns the circuits and the monthly keys to which the verified `checkpoint` commits.
    pub async fn fetch_parameters(&self, bank: BankId, checkpoint: &Checkpoint) -> Result<ProvingParameters> {
        let path = format!("{}{}", endpoint::PARAMETERS.get_prefix(), checkpoint.parameters_hash);
        let (head, body) = self.fetch_path(bank, path).await?;
        let parameters: ProvingParameters = decode_response(head.status.as_u16(), &body)?;
        parameters.verify(checkpoint)?;
        Ok(parameters)
    }

    /// Returns the banks that `bank` reports as healthy.
    pub async fn fetch_healthy_banks(&self, bank: BankId) -> Option<HealthyBanks> {
        HealthyBanks::from_headers(&self.fetch_path(bank, GetStatus.to_path()).await.ok()?.0.headers)
    }

    async fn fetch_path(&self, bank: BankId, path: String) -> Result<(Parts, Vec<u8>), ClientError> {
        let path = path.try_into().expect("a query's path is valid");
        let response = async { timeout(QUERY_TIMEOUT, self.select_connection(bank).send_request(path, None)).await? };
        response.await.map_err(|error| ClientError::Transport(error.to_string()))
    }

    /// Returns the verified status of `bank`.
    pub async fn get_status(&self, bank: BankId) -> Result<LedgerStatus> {
        let status = self.send_query(bank, &GetStatus).await?;
        self.learn_committee(bank, &status.certified_checkpoint).await?;
        status.verify(&*self.committees.borrow())?;
        self.verify_checkpoint(bank, &status.certified_checkpoint)?;
        Ok(status)
    }

    /// Polls every bank, and returns the first status that has an escrow key.
    pub async fn wait_for_escrow_key(&self, time_limit: Duration) -> Result<LedgerStatus> {
        let polls = BankId::ALL.map(|bank| {
            Box::pin(async move {
                loop {
                    match self.get_status(bank).await {
                        Ok(status) if status.parameters.escrow_key.is_some() => return status,
                        _ => sleep(STATUS_POLL_INTERVAL).await,
                    }
                }
            })
        });
        let first = timeout(time_limit, futures::future::select_all(polls)).await;
        Ok(first.with_context(|| format!("no bank served an escrow key within {time_limit:?}"))?.0)
    }

    /// Returns the highest verified checkpoint. [`Self::wait_for_escrow_key`] must have returned.
    pub fn get_newest_checkpoint(&self) -> Checkpoint {
        self.newest_checkpoint.borrow().expect("a checkpoint is verified").0
    }

    /// Lists each distinct checkpoint that has been verified.
    pub fn list_checkpoints(&self) -> Vec<Checkpoint> {
        let verified = self.verified_checkpoints.read();
        let mut checkpoints: Vec<_> = verified.values().flatten().map(|certified| certified.checkpoint).collect();
        checkpoints.dedup();
        checkpoints
    }
}
