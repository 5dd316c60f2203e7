//! Calls from any bank's console to a custodian.

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{KeyEpoch, OrderId};
use septet_escrow::{CHUNK_SIZE, ChunkTargets, DecryptionShare, SealedChunk};
use septet_link::Protocol;

/// The custodian's only interface.
pub struct CustodianProtocol;

impl Protocol for CustodianProtocol {
    const NAME: &'static str = "custodian";
    /// This also bounds the size of evidence against a bank that signs too many shares.
    const MAX_MESSAGE_SIZE: usize = CHUNK_SIZE * size_of::<DecryptionShare>() + 1024;
    const MAX_CALLS_IN_FLIGHT: usize = 256;

    type Request = ShareRequest;
    type Response = Result<SealedChunk, ShareRefusal>;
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
    #[error("the order is not a committed reveal or identify order")]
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
}
