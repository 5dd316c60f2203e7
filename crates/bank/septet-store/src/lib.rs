//! A bank's durable copy of the ledger.
//!
//! A [`Preparer`] executes blocks in memory, and the [`Store`] appends the final ones to the block log, which is the
//! source of truth. Arrays and indexes are derived from it without syncs, and a periodic snapshot bounds the part of the
//! log that a restart replays. Any number of [`Reader`]s answer queries from certified state meanwhile.
//!
//! `docs/storage.md` describes the files.

mod archive;
mod backfill;
mod base;
mod block_log;
mod certificates;
mod chunked_file;
mod committees;
mod disk;
mod error;
mod frame;
#[doc(hidden)]
pub mod fuzzing;
mod gap;
mod index;
mod maintenance;
mod manifest;
mod note_record;
mod preparer;
mod priority;
mod reader;
mod record_array;
mod recovery;
mod rollback;
mod rollback_point;
mod segmented_file;
mod shards;
mod snapshot;
mod store;
mod streams;
mod tables;
mod tiles;
mod write_batch;

pub use archive::{
    ArchiveError, ArchiveOptions, ArchivedSnapshot, Archiver, HistoryRepair, HistoryScan, ObjectStorage,
};
pub use backfill::{AdoptionStatus, Backfill};
pub use base::{BaseSource, build_base, link_base};
pub use disk::{Disk, DiskFile, LocalDisk, MemoryDisk};
pub use error::{ImportError, StoreError};
pub use preparer::{PreparedBlock, Preparer};
pub use priority::run_with_low_priority;
pub use reader::{IndexCheck, KeyRepair, Reader};
pub use shards::{
    MemoryShards, SHARD_COPY_COUNT, SHARD_COUNT, ShardFault, ShardLink, ShardReport, ShardRequest, ShardResponder,
    ShardResponse, ShardStore, attach_shard_link,
};
pub use snapshot::{Install, InstallTask, SnapshotBuilder};
pub use store::{ExecutedBlock, Store, StoreOptions, TransferProgress};
