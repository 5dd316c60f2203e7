//! The calls from a validator to a shard machine.

use super::map::{SHARD_COUNT, ShardVersion};
use crate::index::Key;
use borsh::{BorshDeserialize, BorshSerialize};
use std::ops::Range;

/// The most keys or entries in one request or response. They take 1.5 MiB.
pub(super) const MAX_ENTRY_COUNT: usize = 1 << 16;

/// A request that a [`ShardLink`](super::ShardLink) passes to [`ShardStore::handle_request`](super::ShardStore::handle_request).
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ShardRequest(pub(super) Request);

/// The response to a [`ShardRequest`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ShardResponse(pub(super) Response);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum Request {
    GetStatus,
    Read(Vec<ShardRead>),
    Upload(UploadPart),
    Remove { shard: u8 },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum Response {
    Status(MachineStatus),
    /// One result for each [`ShardRead`].
    Pages(Vec<Result<EntryPage, Refusal>>),
    Done,
    Refused(Refusal),
}

/// A query of exactly the entries that `version` identifies.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct ShardRead {
    pub shard: u8,
    pub version: ShardVersion,
    pub selection: Selection,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum Selection {
    Keys(Vec<Key>),
    Range { first_key: Key, last_key: Key, values: Range<u64> },
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct EntryPage {
    /// In the order of the requested keys, or in ascending order for a range.
    pub entries: Vec<(Key, u64)>,
    /// The key at which a range continues.
    pub next_key: Option<Key>,
}

/// A part of the ascending entries that lead from `base` to `target`. If `base` is the default, they replace the copy.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct UploadPart {
    pub shard: u8,
    pub base: ShardVersion,
    pub target: ShardVersion,
    /// The number of entries in the earlier parts. At 0, an incomplete upload of the shard is discarded.
    pub first_index: u64,
    pub entries: Vec<(Key, u64)>,
    pub is_last: bool,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct MachineStatus {
    /// Random for each process, so that two addresses of one machine do not count as two copies.
    pub instance_id: u64,
    pub copies: Box<[Option<CopyStatus>; SHARD_COUNT]>,
}

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct CopyStatus {
    pub version: ShardVersion,
    pub is_damaged: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub(super) enum Refusal {
    #[error("its copy has {actual} values, expected {expected}")]
    Behind { actual: u64, expected: u64 },
    #[error("its copy has other entries than this ledger")]
    Mismatch,
    #[error("{0}")]
    Failed(String),
}

impl ShardRequest {
    /// Returns whether the machine writes and syncs files before it responds.
    pub fn is_upload(&self) -> bool {
        matches!(self.0, Request::Upload(_))
    }

    /// Returns whether the request moves a range of keys. No block waits for it, so it should yield to lookups.
    pub fn is_bulk_transfer(&self) -> bool {
        match &self.0 {
            Request::Read(reads) => reads.iter().any(|read| matches!(read.selection, Selection::Range { .. })),
            request => matches!(request, Request::Upload(_)),
        }
    }

    /// Returns whether the request only asks for the machine's status, which takes no disk access.
    pub fn is_status(&self) -> bool {
        matches!(self.0, Request::GetStatus)
    }
}
