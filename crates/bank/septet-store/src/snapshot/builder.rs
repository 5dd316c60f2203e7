//! Computes the description of a snapshot, on its caller's thread. No block waits for it.

use super::{Description, key_digests::KeyHasher};
use crate::{archive::run_with_access, error::Result, manifest::Snapshot, tables::Tables};
use septet_crypto::encode;
use septet_ledger::{
    SnapshotId,
    execution::{Executor, ExecutorSnapshot},
};
use std::sync::Arc;

/// Hashes the keys that were added since the previous snapshot, or all keys for the first one.
pub struct SnapshotBuilder {
    tables: Arc<Tables>,
    executor: Executor,
    hasher: KeyHasher,
}

impl SnapshotBuilder {
    pub(crate) fn new(tables: Arc<Tables>, candidate: ExecutorSnapshot) -> Result<Self> {
        let checkpoint = candidate.state.checkpoint;
        let digests = Description::read_newest_keys(&tables.directory, checkpoint.height)?;
        Ok(Self {
            hasher: KeyHasher::new(digests, tables.count_key_values(checkpoint.entry_count)),
            executor: Executor::from_snapshot(tables.genesis.clone(), candidate),
            tables,
        })
    }

    /// Blocks for less than a second of work. The last call stores the description, and returns what to sign.
    pub fn run_step(&mut self) -> Result<Option<SnapshotId>> {
        let Some(keys) = self.hasher.hash_buckets(&self.tables.keys)? else { return Ok(None) };
        // Banks hash notes at different times, so only a tree without pending notes has one encoding.
        self.executor.take_tile_nodes();
        let checkpoint = self.executor.get_state().checkpoint;
        let log_size = run_with_access(|| self.tables.blocks.read_record(checkpoint.height.0))?.log_range.end;
        let state = encode(&Snapshot { executor: self.executor.to_snapshot(), log_size });
        let (digest, description_size) =
            Description { height: checkpoint.height, keys, state }.write_file(&self.tables.directory)?;
        Ok(Some(SnapshotId { checkpoint, digest, description_size }))
    }
}
