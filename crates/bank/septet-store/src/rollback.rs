//! Certifies or removes the uncertified blocks at the end of a store, so that an all-bank restart can continue.

use crate::{
    Store, StoreError,
    error::Result,
    manifest::{Manifest, Snapshot},
    snapshot::InstallRecord,
    tables::Tables,
};
use septet_ledger::{CertifiedCheckpoint, Height};
use std::sync::atomic::Ordering;

impl Store {
    /// Makes the verified `certified` durable, unless a higher certificate is. Fails unless the store has its checkpoint.
    pub fn import_certificate(&self, certified: CertifiedCheckpoint) -> Result<()> {
        let (height, last_height) = (certified.checkpoint.height, self.get_checkpoint().height);
        if height > last_height {
            let cause = format!(
                "the certificate has height {height}, but this store ends at height {last_height}; use a certificate from before the store was copied, such as the one that the payer received"
            );
            return Err(StoreError::InvalidInput(cause));
        }
        self.get_reader().sync_blocks()?;
        self.get_reader().record_certified(certified)?;
        self.tables.certificates.sync_newest()
    }

    /// Returns the store without its blocks and snapshots above `height`. None of those blocks may be certified.
    ///
    /// Existing readers follow it, and answer no query meanwhile.
    pub fn discard_blocks_above(self, height: Height) -> Result<Self> {
        if height >= self.get_checkpoint().height {
            return discard_snapshots_above(&self.tables, height).map(|()| self);
        }
        // Dropping the store ends the maintenance threads, which could otherwise write a snapshot above `height`.
        let (tables, reader, options, last) =
            (self.tables.clone(), self.get_reader(), self.options, self.get_checkpoint());
        drop(self);
        tables.check_failure()?;
        let certified_height = reader.get_certified().map_or(Height::ZERO, |certified| certified.checkpoint.height);
        let snapshot_height = tables.get_snapshot_checkpoint().height;
        let rollback_point = if height < snapshot_height { find_rollback_point(&tables)? } else { None };
        let fixed_height = rollback_point.as_ref().map_or(snapshot_height, |point| point.get_checkpoint().height);
        let min_height = fixed_height.max(certified_height);
        if height < min_height {
            return Err(StoreError::InvalidInput(format!(
                "cannot discard the blocks above height {height}, because the store is fixed up to height {min_height}; restore another copy of it, or delete it if another bank has that height"
            )));
        }
        // A backfill would continue in the replaced tables, so none may start from here on.
        if tables.has_backfill.swap(true, Ordering::AcqRel) {
            return Err(StoreError::InvalidInput(format!(
                "cannot discard the blocks above height {height} while the store downloads its history; stop the validator and run `septet recovery discard`"
            )));
        }
        let record = tables.blocks.read_record(height.0)?;
        let sequences = record.checkpoint.entry_count..last.entry_count;
        tracing::warn!(%height, last_height = %last.height, ?sequences, "discarding uncertified blocks");
        let _guard = reader.suspend_queries();
        discard_snapshots_above(&tables, height)?;
        tables.snapshots.take_candidate(last.height);
        rollback_point.map_or(Ok(()), |point| write_earlier_manifest(&tables, point))?;
        tables.log.file.truncate(record.log_range.end)?;
        reader.lower_synced_height(height);
        Self::reopen_tables(&tables, reader.clone(), options)
    }
}

/// Abandons an install above `height`, and removes its description, whose key digests the next snapshot would extend.
///
/// An install that has uploaded its keys stays, since the store can continue in no other way.
fn discard_snapshots_above(tables: &Tables, height: Height) -> Result<()> {
    if tables.check_shard_versions(tables.get_snapshot_checkpoint().entry_count).is_err() {
        return Ok(());
    }
    // The record needs its description, so it is removed first.
    if InstallRecord::read_file(&tables.directory)?.is_some_and(|record| record.height > height) {
        tables.directory.remove_file(InstallRecord::FILE_NAME)?;
        tables.directory.sync_directory()?;
    }
    tables.snapshots.discard_above(height)
}

/// Returns the rollback point, unless an install has uploaded later keys, or the file is older than the rest of a copied store.
fn find_rollback_point(tables: &Tables) -> Result<Option<Snapshot>> {
    Ok(tables.read_rollback_point()?.filter(|point| {
        let checkpoint = point.get_checkpoint();
        tables.archive.get_height() <= checkpoint.height
            && !tables.keys.shards.get_map().is_ahead_of(tables.count_key_values(checkpoint.entry_count))
    }))
}

/// Returns the manifest to `snapshot`. The log keeps its blocks, so after a crash the store replays all of them.
fn write_earlier_manifest(tables: &Tables, snapshot: Snapshot) -> Result<()> {
    let checkpoint = snapshot.get_checkpoint();
    let mut manifest = Manifest {
        key_runs: tables.keys.write_runs_below(tables.count_key_values(checkpoint.entry_count))?,
        tag_runs: tables.tags.write_runs_below(checkpoint.note_count)?,
        shard_map: tables.keys.shards.get_map().as_ref().clone(),
        snapshot_chunks: None,
        snapshot,
    };
    manifest.write_file(&tables.directory)
}
