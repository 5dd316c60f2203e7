//! Certifies or removes the uncertified blocks at the end of a store, so that an all-bank restart can continue.

use crate::{Store, StoreError, error::Result};
use septet_ledger::{CertifiedCheckpoint, Height};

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

    /// Returns the store without its blocks above `height`, none of which may be certified. Existing readers follow it.
    pub fn discard_blocks_above(self, height: Height) -> Result<Self> {
        if height >= self.get_checkpoint().height {
            return Ok(self);
        }
        // Dropping the store ends the maintenance threads, which could otherwise write a snapshot above `height`.
        let (tables, reader, options, last) =
            (self.tables.clone(), self.get_reader(), self.options, self.get_checkpoint());
        drop(self);
        let certified_height = reader.get_certified().map_or(Height::ZERO, |certified| certified.checkpoint.height);
        let min_height = tables.get_snapshot().get_checkpoint().height.max(certified_height);
        if height < min_height || reader.has_gap() {
            return Err(StoreError::InvalidInput(format!(
                "cannot discard the uncertified blocks above height {height}, because the store lacks history or is fixed up to height {min_height}; restore another copy of it, or delete it if another bank has that height"
            )));
        }
        let record = tables.blocks.read_record(height.0)?;
        let sequences = record.checkpoint.entry_count..last.entry_count;
        tracing::warn!(%height, last_height = %last.height, ?sequences, "discarding uncertified blocks");
        tables.snapshots.take_candidate(last.height);
        tables.log.file.truncate(record.log_range.end)?;
        reader.lower_synced_height(height);
        Self::reopen_tables(&tables, reader, options)
    }
}
