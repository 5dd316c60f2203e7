//! Calls to a worker.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{BankId, Digest, Signature, encoding::deserialize_bounded_list};
use septet_ledger::{
    CommitCertificate, Operation, Rejection,
    batch::{Batch, BatchError, BatchHeader, BatchKind, MAX_BATCH_BYTES},
};

pub use super::packed_batch::{PackedBatch, PackedBodies};
use super::proving_key::ProvingKeyPart;
pub use super::worker_pool::{SubmitError, WorkerPool, select_worker_index};
use septet_link::{CallerLimits, Priority, Protocol};

/// A message with more digests of batches than this is malformed.
pub const MAX_DIGEST_COUNT: usize = 64;

/// The protocol that workers serve.
pub struct WorkerProtocol;

impl WorkerProtocol {
    /// The limits for another bank's workers. 100,000 payments per second from one bank take about 80% of them.
    pub const PEER_LIMITS: CallerLimits =
        CallerLimits { max_request_size: Self::MAX_MESSAGE_SIZE, bytes_per_s: 256 << 20, records_per_s: 16_000 };
}

impl Protocol for WorkerProtocol {
    const NAME: &'static str = "worker";
    const MAX_MESSAGE_SIZE: usize = MAX_BATCH_BYTES + (256 << 10);
    // Both limits exceed a bank's credit windows, so that payment batches cannot exclude control batches.
    const MAX_CALLS_IN_FLIGHT: usize = 32_768;
    const MAX_BYTES_IN_FLIGHT: usize = 128 << 20;

    type Request = WorkerRequest;
    type Response = WorkerResponse;

    fn get_priority(request: &WorkerRequest) -> Priority {
        match request {
            WorkerRequest::StoreBatch(batch) if batch.header.kind == BatchKind::Payments => Priority::Normal,
            WorkerRequest::GetBodies(_) | WorkerRequest::GetBatch(_) => Priority::Normal,
            WorkerRequest::GetProvingKeyPart { .. } => Priority::CatchUp,
            _ => Priority::Urgent,
        }
    }
}

/// A request to a worker. Every request is idempotent.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum WorkerRequest {
    /// From a worker of the batch's origin: verify, store and acknowledge the batch.
    StoreBatch(Box<PackedBatch>),
    /// From any worker: return the bodies of the batch with this digest, if this worker stores it.
    GetBodies(Digest),
    /// From the same bank: return the bodies of ordered batches, from other workers if necessary.
    FetchBodies(Vec<BatchHeader>),
    /// From the same bank: commit an operation other than a payment.
    SubmitOperation(Box<Operation>),
    /// From the same bank: return the last invalid batch that this bank signed and sent to this worker.
    GetEvidence(BankId),
    /// From the same bank's validator: verify, store and acknowledge a batch that a proposed block lists.
    AcknowledgeBatch {
        /// The header, whose time the validator has checked.
        header: BatchHeader,
        /// The leader, whose workers have the batch.
        source: BankId,
    },
    /// From any worker: return the batch with this digest and its proofs, if it is acknowledged and not yet executed.
    GetBatch(Digest),
    /// From any worker: return the part at `offset` of the proving key with `hash`.
    GetProvingKeyPart { hash: Digest, offset: u64 },
    /// From the same bank: store a proving key, whose parts arrive in order. [`WorkerResponse::Pending`] asks for the next.
    StoreProvingKeyPart(ProvingKeyPart),
    /// From a worker of the same bank: sync a second copy of the bodies. The batch has no proofs.
    StoreReplica(Box<Batch>),
    /// From any worker: return those of these batches that this worker does not store.
    ListMissingBatches(#[borsh(deserialize_with = "deserialize_bounded_list::<MAX_DIGEST_COUNT, _>")] Vec<Digest>),
    /// From the same bank's validator: return those of these batches that every worker of every bank reports as missing.
    ListLostBatches(#[borsh(deserialize_with = "deserialize_bounded_list::<MAX_DIGEST_COUNT, _>")] Vec<Digest>),
}

/// A worker's response.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum WorkerResponse {
    /// The batch is valid and synced to disk.
    Acknowledged(Signature),
    /// The batch is invalid.
    InvalidBatch(BatchError),
    /// The concatenated encodings of the batch's operations.
    Bodies(Vec<u8>),
    /// The operation is committed. The certificate can be that of an earlier submission with other signatures, or of
    /// another bank's evidence for the same blame.
    Committed(Box<CommitCertificate>),
    /// Execution rejected the operation.
    Rejected(Rejection),
    /// The operation has no result yet. Submit it again to continue waiting.
    Pending,
    /// The invalid batch, if there is one.
    Evidence(Option<Box<Batch>>),
    /// The worker cannot serve the request now. Another worker or a later attempt may.
    Unavailable,
    /// The caller may not make this request.
    Forbidden,
    /// The worker takes no batch from the caller's bank for now, because that bank sent an invalid one.
    Suspended,
    /// The batch as its origin signed it.
    Batch(Box<Batch>),
    /// Answers [`WorkerRequest::FetchBodies`], in order.
    BodiesList(Vec<PackedBodies>),
    /// The order waits for the end of the freeze interval, and can no longer fail. Submit it again for its certificate.
    Queued,
    /// Answers [`WorkerRequest::GetProvingKeyPart`].
    ProvingKeyPart(ProvingKeyPart),
    /// The worker has the whole proving key on its disk.
    ProvingKeyStored,
    /// Answers [`WorkerRequest::StoreReplica`].
    ReplicaStored,
    /// Answers [`WorkerRequest::ListMissingBatches`] and [`WorkerRequest::ListLostBatches`].
    MissingBatches(#[borsh(deserialize_with = "deserialize_bounded_list::<MAX_DIGEST_COUNT, _>")] Vec<Digest>),
}
