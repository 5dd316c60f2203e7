//! Calls from any bank's console to a custodian.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{EscrowPoint, KeyEpoch, Month, OrderId, QUORUM, Signature};
use septet_escrow::{CHUNK_SIZE, ChunkTargets, DecryptionShare, SealedChunk, SignedShareChunk};
use septet_link::Protocol;

/// The custodian's only interface.
pub struct CustodianProtocol;

impl Protocol for CustodianProtocol {
    const NAME: &'static str = "custodian";
    /// This also bounds the size of evidence against a bank that signs too many shares.
    const MAX_MESSAGE_SIZE: usize = CHUNK_SIZE * size_of::<DecryptionShare>() + 1024;
    const MAX_CALLS_IN_FLIGHT: usize = 256;

    type Request = CustodianRequest;
    type Response = CustodianResponse;
}

/// Any request to a custodian. All are idempotent.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum CustodianRequest {
    /// For a reveal or identify order.
    Shares(ShareRequest),
    /// For a statement or a balance inquiry.
    Trace(TraceRequest),
}

/// A custodian's response.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CustodianResponse {
    /// The custodian has done nothing.
    Refusal(ShareRefusal),
    /// Answers a [`ShareRequest`] and [`TraceStep::GetShares`].
    Chunk(SealedChunk),
    /// Answers [`TraceStep::StoreKeys`].
    Stored,
    /// Answers [`TraceStep::Attest`] and [`TraceStep::AttestBalances`].
    Attestation(Signature),
}

impl CustodianResponse {
    /// Returns the answer to a request for shares. An answer of another kind counts as a refusal.
    pub fn into_chunk(self) -> Result<SealedChunk, ShareRefusal> {
        match self {
            Self::Chunk(chunk) => Ok(chunk),
            Self::Refusal(refusal) => Err(refusal),
            Self::Stored | Self::Attestation(_) => Err(ShareRefusal::TargetsNotInOrder),
        }
    }
}

/// One step in tracing a group of an order's accounts.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct TraceRequest {
    /// The statement or balance order.
    pub order_id: OrderId,
    /// Who will open the shares of balances and escrows.
    pub recipient: ShareRecipient,
    /// The key epoch in which the caller collects shares.
    pub epoch: KeyEpoch,
    /// The index of the group. The order's accounts in ascending order form groups of 200.
    pub group_index: u32,
    /// The step.
    pub step: TraceStep,
}

/// What a [`TraceRequest`] asks for.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum TraceStep {
    /// The shares of one chunk, whose targets the custodian derives itself.
    GetShares(TraceChunkId),
    /// Gives the custodian the tracing keys of one month, as five banks' shares.
    StoreKeys(Month, Box<[SignedShareChunk; QUORUM]>),
    /// The custodian's signature of the trace that its own ledger gives.
    Attest,
    /// The custodian's signature of the balances that these secrets of a chunk decrypt. Only a recipient bank gets it.
    AttestBalances(TraceChunkId, Vec<EscrowPoint>),
}

/// A chunk of one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum TraceChunkId {
    /// The accounts' tracing points under the key of a month.
    Tracing(Month),
    /// With this index, the ephemeral keys of operations under the key of their month.
    Balances(Month, u32),
    /// With this index, the ephemeral keys of payments under the escrow key.
    Escrows(u32),
}

impl TraceChunkId {
    /// Returns the month of the chunk's key, or `None` for the escrow key.
    pub fn get_month(self) -> Option<Month> {
        match self {
            Self::Tracing(month) | Self::Balances(month, _) => Some(month),
            Self::Escrows(_) => None,
        }
    }

    /// Returns the `chunk_index` of the chunk's header.
    pub fn get_index(self) -> u32 {
        match self {
            Self::Tracing(_) => 0,
            Self::Balances(_, index) | Self::Escrows(index) => index,
        }
    }
}

/// The recipient to whose key a chunk is sealed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ShareRecipient {
    /// The calling console's bank, which the order must list.
    CallingBank,
    /// The order's court key. Any bank's console may relay these chunks.
    Court,
}

/// An idempotent request for the custodian's decryption shares of one chunk of a committed order.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ShareRequest {
    /// The reveal or identify order.
    pub order_id: OrderId,
    /// Who will open the chunk.
    pub recipient: ShareRecipient,
    /// The key epoch in which the caller collects shares.
    pub epoch: KeyEpoch,
    /// The chunk's index in the order.
    pub chunk_index: u32,
    /// The chunk's ciphertexts, which must match the order's digest at `chunk_index`.
    pub targets: ChunkTargets,
}

/// The reason why a custodian returns no shares. A refusal is not signed and proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum ShareRefusal {
    /// The custodian's validator has no such order with a valid certificate and five valid approvals.
    #[error("the order is not a committed order of the requested kind")]
    OrderNotCommitted,
    /// The order does not list the requested recipient.
    #[error("the recipient is not one of the order's recipients")]
    NotRecipient,
    /// The order does not cover the requested ciphertexts.
    #[error("the targets do not match the order's chunk digest")]
    TargetsNotInOrder,
    /// The custodian has not yet recovered its share of that epoch, or has already destroyed it.
    #[error("the custodian has no key share of the requested epoch")]
    EpochUnavailable,
    /// The custodian cannot read the ledger.
    #[error("the custodian's validator is unavailable")]
    LedgerUnavailable,
    /// The step needs a [`TraceStep::StoreKeys`] for each month first.
    #[error("the custodian lacks the tracing keys")]
    TracingKeysMissing,
    /// The shares of a [`TraceStep::StoreKeys`] are not five banks' valid shares in the current epoch, or a secret of a
    /// [`TraceStep::AttestBalances`] decrypts no balance.
    #[error("the shares or secrets of the request are invalid")]
    InvalidShares,
}
