//! Storage failures. Each one is fatal to the process that owns the store.

use septet_ledger::{Height, execution::BlockError, view::AnswerError};
use std::{io, sync::Arc};

/// A failure after which the store must not be used.
#[derive(Clone, Debug, thiserror::Error)]
pub enum StoreError {
    /// Another process holds the directory's lock.
    #[error("the store in {directory} is in use by another process")]
    Locked { directory: String },
    /// The file system has no space or quota left.
    #[error("cannot write {file}: the disk is full; free some space and start the process again")]
    DiskFull { file: String },
    /// Any other error of the operating system.
    #[error("cannot access {file}: {cause}")]
    Io { file: String, cause: Arc<io::Error> },
    /// Data that was synced is missing or fails its checksum.
    #[error(
        "{file} is corrupt: {cause}; remove the store directory to download the ledger from the other banks, but keep a copy unless they have the whole ledger"
    )]
    Corrupt { file: String, cause: String },
    /// A page of an index fails its checksum. Its run is marked for repair.
    #[error("{file} is corrupt: page {page} fails its checksum; start the process again, which repairs it")]
    DamagedIndex { file: String, page: usize },
    /// A block or a record fails its checks. It is marked for repair, and a query that meets it leaves the store usable.
    #[error("{file} is corrupt: {cause}")]
    DamagedHistory { file: String, cause: String },
    /// The store was written for another genesis, base state or format version.
    #[error("{file} is incompatible: {cause}")]
    Incompatible { file: String, cause: String },
    /// The genesis names a base state that the directory does not hold. [`Install`](crate::Install) gets it.
    #[error("the genesis names a base state, but {file} is missing")]
    BaseMissing { file: String },
    /// A read needs history that the store lacks at present. This error alone leaves the store usable.
    #[error("{file} lacks the history at offset {offset}")]
    HistoryUnavailable { file: String, offset: u64 },
    /// No copy of a shard of the key index has answered. A lookup that fails with it can be repeated.
    #[error("no machine answers for shard {shard} of the key index: {cause}")]
    ShardUnavailable { shard: u8, cause: String },
    /// The caller passed a block or certificate that does not extend the executed blocks.
    #[error("invalid store input: {0}")]
    InvalidInput(String),
    /// Five banks certified a checkpoint that differs from the result of local execution.
    #[error("the certified checkpoint at height {height} conflicts with the one that this bank executed")]
    ConflictingCheckpoint { height: Height },
    /// The next block needs a newer release. The store is intact.
    #[error(transparent)]
    UnsupportedRules(BlockError),
}

pub(crate) type Result<T, E = StoreError> = std::result::Result<T, E>;

impl StoreError {
    /// Classifies `error`. The store reads only what it has written, so a missing or short file is corruption.
    pub(crate) fn from_io(file: impl ToString, error: io::Error) -> Self {
        let file = file.to_string();
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull { file },
            io::ErrorKind::UnexpectedEof => Self::Corrupt { file, cause: "the file is truncated".into() },
            io::ErrorKind::NotFound => Self::Corrupt { file, cause: "the file is missing".into() },
            _ => Self::Io { file, cause: Arc::new(error) },
        }
    }
}

impl From<BlockError> for StoreError {
    fn from(error: BlockError) -> Self {
        match error {
            BlockError::UnsupportedRules { .. } => Self::UnsupportedRules(error),
            BlockError::WrongHeight { .. } | BlockError::TimeNotIncreasing { .. } => {
                Self::InvalidInput(error.to_string())
            }
        }
    }
}

/// The reason why a chunk from another bank was not imported.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ImportError {
    /// The chunk is false or does not follow the local state. Nothing was written, so ask another bank.
    #[error("invalid chunk: {0}")]
    InvalidChunk(AnswerError),
    /// The local store has failed.
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl From<AnswerError> for ImportError {
    fn from(error: AnswerError) -> Self {
        Self::InvalidChunk(error)
    }
}
