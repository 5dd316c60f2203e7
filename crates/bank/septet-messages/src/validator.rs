//! The requests that a validator answers.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{BANK_COUNT, Digest, PublicKey, SigningKey, encode, encoding::deserialize_bounded_list};
use septet_ledger::{
    CertifiedCheckpoint, CommitteeEpoch, Height, LedgerEntry,
    batch::{BatchAcknowledgement, BatchCertificate},
    execution::Outcome,
    view::{Query, QueryError, QueryResult, TypedQuery},
};

pub use super::{
    block::{Block, BlockFormat, BlockV1, RestartEpoch, Round, Suspension, View},
    consensus::{
        EngineChannel, PeerMessage, RestartConsent, RestartPlan, SignedRestart, StoreReport, VoteReport,
        compute_consensus_id,
    },
};
use septet_link::{CallerLimits, Client, EncodedRequest, Environment, LinkError, PeerAddress, Protocol, ResponseLimit};

/// A validator answers [`Request::GetResults`] within this time even if no checkpoint is certified.
pub const RESULTS_POLL_TIMEOUT: Duration = Duration::from_millis(1_500);
/// A validator answers [`Request::WaitForOrders`] within this time even if no order commits.
pub const ORDERS_POLL_TIMEOUT: Duration = Duration::from_millis(200);
/// A message with more consensus messages, certificates, queries or results than this is malformed.
pub const MAX_REQUEST_ITEMS: usize = 128;
/// [`Response::Blocks`] ends with the block that brings its batch certificates to this number.
pub const MAX_BATCHES_PER_RESPONSE: usize = 8_192;
/// A certificate has less than 600 bytes, and the last block adds at most a quarter of that number.
const MAX_BLOCKS_RESPONSE_SIZE: usize = MAX_BATCHES_PER_RESPONSE << 10;

/// The protocol of a validator's link port.
pub struct ValidatorProtocol;

impl ValidatorProtocol {
    /// The limits for each key of another bank. The largest block has 1.2 MB, and a bank with 32 workers submits at
    /// most 3,200 new batch certificates per second.
    pub const PEER_LIMITS: CallerLimits =
        CallerLimits { max_request_size: 2 << 20, bytes_per_s: 16 << 20, records_per_s: 8_000 };
}

impl Protocol for ValidatorProtocol {
    const NAME: &'static str = "validator";
    const MAX_MESSAGE_SIZE: usize = 64 << 20;

    type Request = Request;
    type Response = Response;

    fn get_response_limit(request: &Request) -> ResponseLimit {
        match request {
            Request::SubmitBatches(_)
            | Request::SubmitAcknowledgements(_)
            | Request::Deliver(..)
            | Request::GetStatus
            | Request::GetTime
            | Request::GetLogReport
            | Request::ReportBacklog
            | Request::GetBlockTime(_)
            | Request::WaitForOrders { .. }
            | Request::GetCertifiedCheckpoint => ResponseLimit::from_size(ResponseLimit::UNCONDITIONAL_SIZE),
            Request::GetStoreReport { .. } => ResponseLimit::from_size(1 << 16),
            Request::GetVoteReport => ResponseLimit::from_size(1 << 20),
            Request::GetBlocks { .. } => ResponseLimit {
                max_size: MAX_BLOCKS_RESPONSE_SIZE,
                prefix: vec![encode(&Response::Blocks(Vec::new()))[0]],
            },
            Request::Query(query) if query.is_for_state_transfer() => {
                let mut prefix = encode(&Response::Query(Ok(QueryResult::GetSnapshotPart(Box::default()))));
                // A result has the variant index of its query.
                prefix.splice(2.., [encode(query)[0]]);
                let is_small = matches!(**query, Query::GetSnapshotStatus(_));
                ResponseLimit { max_size: if is_small { 1 << 16 } else { Self::MAX_MESSAGE_SIZE }, prefix }
            }
            // Only the own bank's validator gets these.
            Request::GetResults { .. } | Request::Query(_) | Request::PrivateQuery(_) | Request::WalletQueries(_) => {
                ResponseLimit::from_size(Self::MAX_MESSAGE_SIZE)
            }
        }
    }
}

/// A request to a validator. Each variant names the callers that may send it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Any worker: certificates of its own bank's batches. Send them again until the results list them.
    SubmitBatches(
        #[borsh(deserialize_with = "deserialize_bounded_list::<MAX_REQUEST_ITEMS, _>")] Vec<BatchCertificate>,
    ),
    /// The own bank: waits for a certified checkpoint above `after_height`. `None` returns the latest one.
    GetResults {
        /// Height of the last checkpoint that the caller has received.
        after_height: Option<Height>,
        /// The index of the worker whose batches are reported in detail, if any.
        worker_index: Option<u32>,
    },
    /// The own bank: any query. Other validators: the queries of state transfer.
    ///
    /// A validator that lacks the history for a console's or a custodian's query asks its peers for the entries.
    Query(Box<Query>),
    /// The own bank's workers: public queries.
    WalletQueries(#[borsh(deserialize_with = "deserialize_bounded_list::<MAX_REQUEST_ITEMS, _>")] Vec<Query>),
    /// Any process of any bank.
    GetStatus,
    /// Validators: one-way consensus messages, which a recipient in another committee epoch ignores.
    Deliver(
        CommitteeEpoch,
        #[borsh(deserialize_with = "deserialize_bounded_list::<MAX_REQUEST_ITEMS, _>")] Vec<PeerMessage>,
    ),
    /// Validators: a block and its ancestors, newest first.
    GetBlocks {
        /// Digest of the newest block.
        digest: Digest,
        /// Maximum number of blocks.
        count: u64,
    },
    /// Validators: the latest certified checkpoint.
    GetCertifiedCheckpoint,
    /// Validators: what a starting validator must learn before it votes.
    GetVoteReport,
    /// Any worker: its bank's acknowledgements of batches that it has verified and synced.
    SubmitAcknowledgements(
        #[borsh(deserialize_with = "deserialize_bounded_list::<MAX_REQUEST_ITEMS, _>")] Vec<BatchAcknowledgement>,
    ),
    /// The own bank: any query, of which no other bank may learn.
    PrivateQuery(Box<Query>),
    /// The own bank: waits until queries return an order that the caller does not know.
    WaitForOrders {
        /// Number of committed orders that the caller knows.
        known_count: u64,
    },
    /// Validators: the state of the ledger store during an all-bank restart.
    GetStoreReport {
        /// The heights whose checkpoints the recipient signs if it stores them.
        #[borsh(deserialize_with = "deserialize_bounded_list::<BANK_COUNT, _>")]
        heights: Vec<Height>,
    },
    /// The own bank: the validator's clock, corrected by the other banks' clocks.
    GetTime,
    /// The own bank: the state of the consensus log.
    GetLogReport,
    /// The own bank's workers: batches wait for the links to other banks. Repeat it while that lasts.
    ReportBacklog,
    /// Validators: the time of the certified block at this height.
    GetBlockTime(Height),
}

/// A validator's response.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Response {
    /// The request has no result.
    Done,
    /// Answers [`Request::GetResults`]; `None` after [`RESULTS_POLL_TIMEOUT`].
    Results(Option<Box<CertifiedResults>>),
    /// Answers [`Request::Query`] and [`Request::PrivateQuery`].
    Query(Result<QueryResult, QueryError>),
    /// Answers [`Request::WalletQueries`], in order.
    WalletQueries(
        #[borsh(deserialize_with = "deserialize_bounded_list::<MAX_REQUEST_ITEMS, _>")]
        Vec<Result<QueryResult, QueryError>>,
    ),
    /// Answers [`Request::GetStatus`].
    Status(ValidatorStatus),
    /// Answers [`Request::GetBlocks`].
    Blocks(Vec<Arc<Block>>),
    /// Answers [`Request::GetCertifiedCheckpoint`].
    CertifiedCheckpoint(Option<Arc<CertifiedCheckpoint>>),
    /// Answers [`Request::GetVoteReport`].
    VoteReport(Box<VoteReport>),
    /// The validator has not caught up with the ledger.
    Unavailable,
    /// The caller may not send this request.
    Forbidden,
    /// Answers [`Request::GetStoreReport`].
    StoreReport(StoreReport),
    /// Answers [`Request::GetTime`], in Unix milliseconds.
    Time(u64),
    /// Answers [`Request::GetLogReport`].
    LogReport(LogReport),
    /// Answers [`Request::GetBlockTime`], in Unix milliseconds; `None` if the validator cannot serve that block.
    BlockTime(Option<u64>),
}

/// The state of a running validator's consensus log.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LogReport {
    /// The epoch, which only an all-bank restart changes.
    pub epoch: RestartEpoch,
    /// The highest finalized view of the epoch.
    pub finalized_view: View,
    /// Whether the log permits voting.
    pub is_complete: bool,
    /// Present while the log is sealed for a restart.
    pub restart_consent: Option<RestartConsent>,
}

/// A bank that is further behind cannot return a certificate before a wallet's request times out. Even an idle ledger
/// certifies a checkpoint every second.
pub const MAX_LAG_MS: u64 = 3_000;

/// The results of zero or more consecutive blocks that end at a certified checkpoint.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CertifiedResults {
    /// Height of the first block. If it exceeds `after_height + 1`, the results in between are available only by query.
    pub first_height: Height,
    /// The checkpoint of the last block.
    pub checkpoint: CertifiedCheckpoint,
    /// The digests of all batches in the blocks.
    pub batch_digests: Vec<Digest>,
    /// The own bank's batches whose digest [selects](crate::worker::select_worker_index) the requested worker.
    pub own_batches: Vec<ExecutedBatch>,
    /// Whether other banks have certified a checkpoint that is over [`MAX_LAG_MS`] newer than `checkpoint`.
    pub is_lagging: bool,
    /// The block time between `checkpoint` and the newest finalized block.
    pub execution_delay_ms: u64,
    /// The block time up to which the validator can serve certified blocks after a power loss.
    pub durable_time_ms: u64,
}

/// What execution did with one batch.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ExecutedBatch {
    /// The batch's digest.
    pub digest: Digest,
    /// One outcome per operation.
    pub outcomes: Vec<Outcome>,
    /// The consecutive entries of the accepted operations.
    pub entries: Vec<LedgerEntry>,
    /// The [nodes](septet_ledger::merkle_range) that connect `entries` to the checkpoint's `ledger_root`.
    pub boundary: Vec<Digest>,
}

/// A validator's part in consensus.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum VotingMode {
    /// It follows the ledger and does not vote yet.
    #[default]
    Observing,
    /// It votes.
    Voting,
    /// It waits for all seven banks to sign a restart.
    Restarting,
}

/// What a validator reports about itself. Nothing in it is certified.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ValidatorStatus {
    /// Whether it answers queries and does not lag behind the other banks.
    pub is_ready: bool,
    /// Its part in consensus.
    pub mode: VotingMode,
    /// Height of its highest finalized block.
    pub finalized_height: Height,
    /// Height of its highest executed block.
    pub executed_height: Height,
    /// Height of its highest certified checkpoint.
    pub certified_height: Height,
    /// Block time of that checkpoint, in Unix milliseconds.
    pub certified_time_ms: u64,
    /// Number of operations under that checkpoint.
    pub entry_count: u64,
    /// Number of other validators to which it is connected.
    pub connected_peer_count: u8,
}

/// Failure of a call to a validator.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ValidatorError {
    /// The call did not complete.
    #[error("cannot reach the validator: {0}")]
    Link(LinkError),
    /// The validator answered the query with an error.
    #[error(transparent)]
    Query(#[from] QueryError),
    /// The validator has not caught up with the ledger.
    #[error("the validator has not caught up with the ledger")]
    Unavailable,
    /// The caller may not send the request, or the response does not match it.
    #[error("the validator refused the request")]
    Refused,
}

/// Typed calls to one validator. Clones share the connection.
#[derive(Clone)]
pub struct ValidatorClient(Client<ValidatorProtocol>);

impl ValidatorClient {
    /// Starts connecting to the validator that holds `consensus_key` at `address`.
    pub fn new(
        context: impl Environment,
        signing_key: SigningKey,
        address: impl Into<PeerAddress>,
        consensus_key: PublicKey,
    ) -> Self {
        Self(Client::new(context, signing_key, address, consensus_key))
    }

    /// Sends [`Request::SubmitBatches`] without waiting for a response.
    pub fn submit_batches(&self, certificates: Vec<BatchCertificate>) -> Result<(), LinkError> {
        self.0.send(Request::SubmitBatches(certificates))
    }

    /// Sends [`Request::ReportBacklog`] without waiting for a response.
    pub fn report_backlog(&self) -> Result<(), LinkError> {
        self.0.send(Request::ReportBacklog)
    }

    /// Sends `request` without waiting for a response.
    pub fn send_encoded(&self, request: EncodedRequest<ValidatorProtocol>) -> Result<(), LinkError> {
        self.0.send_encoded(request)
    }

    /// Calls [`Request::GetResults`].
    pub async fn get_results(
        &self,
        after_height: Option<Height>,
        worker_index: Option<u32>,
    ) -> Result<Option<CertifiedResults>, ValidatorError> {
        match self.call(Request::GetResults { after_height, worker_index }, 4 * RESULTS_POLL_TIMEOUT).await? {
            Response::Results(results) => Ok(results.map(|results| *results)),
            _ => Err(ValidatorError::Refused),
        }
    }

    /// Calls [`Request::WaitForOrders`].
    pub async fn wait_for_orders(&self, known_count: u64) -> Result<(), ValidatorError> {
        match self.call(Request::WaitForOrders { known_count }, 4 * ORDERS_POLL_TIMEOUT).await? {
            Response::Done => Ok(()),
            _ => Err(ValidatorError::Refused),
        }
    }

    /// Calls [`Request::GetStatus`].
    pub async fn get_status(&self, timeout: Duration) -> Result<ValidatorStatus, ValidatorError> {
        match self.call(Request::GetStatus, timeout).await? {
            Response::Status(status) => Ok(status),
            _ => Err(ValidatorError::Refused),
        }
    }

    /// Calls [`Request::GetTime`].
    pub async fn get_time_ms(&self, timeout: Duration) -> Result<u64, ValidatorError> {
        match self.call(Request::GetTime, timeout).await? {
            Response::Time(time_ms) => Ok(time_ms),
            _ => Err(ValidatorError::Refused),
        }
    }

    /// Calls [`Request::GetLogReport`].
    pub async fn get_log_report(&self, timeout: Duration) -> Result<LogReport, ValidatorError> {
        match self.call(Request::GetLogReport, timeout).await? {
            Response::LogReport(report) => Ok(report),
            _ => Err(ValidatorError::Refused),
        }
    }

    /// Runs `query` against the certified state.
    pub async fn run_query<Q: TypedQuery>(&self, query: Q, timeout: Duration) -> Result<Q::Output, ValidatorError> {
        Ok(Q::extract_output(self.send_query(query.into(), timeout).await?)?)
    }

    /// The untyped form of [`Self::run_query`].
    pub async fn send_query(&self, query: Query, timeout: Duration) -> Result<QueryResult, ValidatorError> {
        self.call_with_query(Request::Query(Box::new(query)), timeout).await
    }

    /// Calls [`Request::PrivateQuery`].
    pub async fn run_private_query<Q: TypedQuery>(
        &self,
        query: Q,
        timeout: Duration,
    ) -> Result<Q::Output, ValidatorError> {
        Ok(Q::extract_output(self.call_with_query(Request::PrivateQuery(Box::new(query.into())), timeout).await?)?)
    }

    async fn call_with_query(&self, request: Request, timeout: Duration) -> Result<QueryResult, ValidatorError> {
        match self.call(request, timeout).await? {
            Response::Query(result) => Ok(result?),
            _ => Err(ValidatorError::Refused),
        }
    }

    /// Calls [`Request::WalletQueries`].
    pub async fn run_wallet_queries(
        &self,
        queries: Vec<Query>,
        timeout: Duration,
    ) -> Result<Vec<Result<QueryResult, QueryError>>, ValidatorError> {
        match self.call(Request::WalletQueries(queries), timeout).await? {
            Response::WalletQueries(results) => Ok(results),
            _ => Err(ValidatorError::Refused),
        }
    }

    async fn call(&self, request: Request, timeout: Duration) -> Result<Response, ValidatorError> {
        match self.0.call(request, timeout).await.map_err(ValidatorError::Link)? {
            Response::Unavailable => Err(ValidatorError::Unavailable),
            response => Ok(response),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_large_transfer_result_only_for_its_query() {
        use septet_ledger::view::{GetBlocks, GetSnapshotPart};
        let response = encode(&Response::Query(Ok(QueryResult::GetSnapshotPart(vec![0; 1 << 20].into()))));
        let is_accepted =
            |query: Query| ValidatorProtocol::get_response_limit(&Request::Query(query.into())).accepts(&response);
        assert!(is_accepted(GetSnapshotPart::BaseChunk { index: 0 }.into()));
        assert!(!is_accepted(GetBlocks { first_height: Height(1) }.into()));
    }

    #[test]
    fn rejects_too_many_wallet_results() {
        let decode_results = |count| {
            let results = vec![Ok(QueryResult::GetWalletOperation(Box::new(None))); count];
            borsh::from_slice::<Response>(&encode(&Response::WalletQueries(results)))
        };
        decode_results(MAX_REQUEST_ITEMS).unwrap();
        let error = decode_results(MAX_REQUEST_ITEMS + 1).unwrap_err();
        assert_eq!(error.to_string(), "list length is 129, expected at most 128");
    }
}
