//! A client of all banks' wallet APIs that verifies every certificate.

mod connection;
mod ledger_view;

pub use ledger_view::{LedgerView, ProvingState};

use crate::harness_failure::HarnessFailure;
use crate::history::{Clock, Response};
use anyhow::{Context, Result};
use bytes::Bytes;
use connection::Connection;
use foldhash::HashMap;
use http::uri::PathAndQuery;
use parking_lot::RwLock;
use septet_api::{ClientError, WalletQuery, decode_response, endpoint};
use septet_crypto::{BankId, Digest};
use septet_ledger::{
    CertificateError, CertifiedCheckpoint, Checkpoint, CommitCertificate, Genesis, NetworkFile, Payment,
    view::{GetStatus, LedgerStatus},
};
use std::time::Duration;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

const CONNECTIONS_PER_WORKER: usize = 4;
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);
const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A payment in wire format.
#[derive(Clone)]
pub struct EncodedPayment {
    pub body_hash: Digest,
    pub bytes: Bytes,
}

impl From<&Payment> for EncodedPayment {
    fn from(payment: &Payment) -> Self {
        Self { body_hash: payment.body.compute_hash(), bytes: payment.to_bytes().into() }
    }
}

/// The connections and the verified checkpoints that all simulated wallets of one generator share.
pub struct LedgerClient {
    pub genesis: Genesis,
    pub clock: Clock,
    /// Set when this machine cannot open a connection.
    pub(crate) failure: HarnessFailure,
    connections: Vec<Vec<Connection>>,
    /// By height. Banks certify one checkpoint with different sets of signatures.
    verified_checkpoints: RwLock<HashMap<u64, Vec<CertifiedCheckpoint>>>,
    /// The highest verified checkpoint and the bank that sent it.
    newest_checkpoint: watch::Sender<Option<(Checkpoint, BankId)>>,
}

impl LedgerClient {
    /// Starts to connect to every worker, and starts the client's clock.
    pub fn new(network: &NetworkFile) -> Result<Self> {
        let failure = HarnessFailure::default();
        let create_connections = |urls: &Vec<String>| {
            urls.iter()
                .cycle()
                .take(urls.len() * CONNECTIONS_PER_WORKER)
                .map(|url| Connection::new(url, failure.clone()))
                .collect()
        };
        Ok(Self {
            genesis: network.genesis.clone(),
            clock: Clock::start(),
            connections: network.wallet_urls.iter().map(create_connections).collect::<Result<_>>()?,
            failure,
            verified_checkpoints: RwLock::default(),
            newest_checkpoint: watch::Sender::default(),
        })
    }

    /// Rotates every millisecond, so that simultaneous requests to one bank share a write.
    fn select_connection(&self, bank: BankId) -> &Connection {
        let connections = &self.connections[bank.to_index()];
        &connections[(self.clock.read_us() / 1_000) as usize % connections.len()]
    }

    /// Submits `payment` to one worker of `bank`, and verifies the answer. The caller sets the timeout.
    pub async fn submit_payment(&self, bank: BankId, payment: EncodedPayment) -> Response {
        let path = PathAndQuery::from_static(endpoint::PAYMENTS.path);
        let Ok((status, body)) = self.select_connection(bank).send_request(path, Some(payment.bytes)).await else {
            return Response::Disconnected;
        };
        match decode_response::<CommitCertificate>(status, &body) {
            Ok(certificate) => self.verify_certificate(bank, &certificate, &payment.body_hash),
            Err(error) => match error.get_code() {
                Some(code) if code.is_transient() => Response::Refused(code.to_string().into()),
                Some(code) => Response::Rejected(code.to_string().into()),
                None => Response::Invalid(error.to_string().into()),
            },
        }
    }

    /// Checks that `certificate`, which `sender` returned, commits the payment with `body_hash`.
    pub fn verify_certificate(&self, sender: BankId, certificate: &CommitCertificate, body_hash: &Digest) -> Response {
        let inclusion = certificate.verify_inclusion(body_hash);
        match inclusion.and_then(|()| self.verify_checkpoint(sender, &certificate.certified_checkpoint)) {
            Ok(()) => Response::Certified(certificate.entry.sequence),
            Err(error) => Response::Invalid(error.to_string().into()),
        }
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
        certified.verify(&self.genesis)?;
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
        let path = query.to_path().try_into().expect("a query's path is valid");
        let response = async { timeout(QUERY_TIMEOUT, self.select_connection(bank).send_request(path, None)).await? };
        let (status, body) = response.await.map_err(|error| ClientError::Transport(error.to_string()))?;
        decode_response(status, &body)
    }

    /// Returns the verified status of `bank`.
    pub async fn get_status(&self, bank: BankId) -> Result<LedgerStatus> {
        let status = self.send_query(bank, &GetStatus).await?;
        status.verify(&self.genesis)?;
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

    /// Lists each distinct checkpoint that has been verified.
    pub fn list_checkpoints(&self) -> Vec<Checkpoint> {
        let verified = self.verified_checkpoints.read();
        let mut checkpoints: Vec<_> = verified.values().flatten().map(|certified| certified.checkpoint).collect();
        checkpoints.dedup();
        checkpoints
    }
}
