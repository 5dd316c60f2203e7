//! Restart: executes the logged blocks that follow the snapshot.
//!
//! The manifest's runs hold exactly the keys up to the snapshot, so each block meets the same index as the first time.

use crate::{
    Store,
    block_log::LoggedBlock,
    error::Result,
    store::{BlockSource, Finality},
};
use septet_ledger::Height;

/// Replay reads and decodes this many bytes of log while it executes the previous ones.
const REPLAY_BATCH_SIZE: u64 = 8 << 20;

impl Store {
    pub(crate) fn replay_log(&mut self) -> Result<()> {
        let (tables, reader) = (self.tables.clone(), self.get_reader());
        let (snapshot_height, snapshot_log_size) = (self.get_checkpoint().height, self.batch.get_log_size());
        let get_certified_height =
            || reader.get_certified().map_or(Height::ZERO, |certified| certified.checkpoint.height);
        let (mut blocks, mut offset) = tables.log.recover_blocks(self.batch.get_log_size(), REPLAY_BATCH_SIZE)?;
        while !blocks.is_empty() {
            let mut next_batch = Ok(Default::default());
            rayon::in_place_scope(|scope| {
                scope.spawn(|_| next_batch = tables.log.recover_blocks(offset, REPLAY_BATCH_SIZE));
                self.replay_blocks(blocks)
            })?;
            (blocks, offset) = next_batch?;
            // A migration replays the whole log, whose keys do not fit the overlays. Later blocks may not be synced.
            if !blocks.is_empty() && self.get_checkpoint().height <= get_certified_height() {
                self.start_maintenance(Finality::Fixed)?;
            }
        }

        let (height, log_size) = (self.get_checkpoint().height, self.batch.get_log_size());
        let certified_height = get_certified_height();
        if certified_height > height {
            // A block is synced before its certificate is saved, so a bad frame at or below that height is not a torn write.
            if !tables.log.is_truncated_at(log_size, height + 1)? {
                let cause = format!("its last valid block is {height}, but block {certified_height} was synced");
                return Err(tables.log.file.report_corruption(log_size, cause));
            }
            tracing::warn!(%height, %certified_height, "the block log ends below its certificate, as in a copy of a running store; the later blocks must come from other banks");
            self.wait_for_certificate_writers()?;
            tables.certificates.discard_above(height)?;
        }
        let certified_height = get_certified_height();
        tables.log.file.truncate(log_size)?;
        // A killed process may have left complete frames that were never synced. After a failed sync, Linux keeps such
        // frames readable but never writes them, so they are written again.
        let synced_size = match certified_height > snapshot_height {
            true => tables.blocks.read_record(certified_height.0)?.log_range.end,
            // The replay has not rewritten this block's record, which may await repair.
            false => snapshot_log_size,
        };
        tables.log.file.rewrite_tail(synced_size)?;
        reader.sync_blocks()?;
        // The banks of an all-bank restart must all find the same highest certificate, even across a power loss.
        tables.certificates.sync_newest()?;
        tracing::info!(%height, replayed_block_count = height - snapshot_height, "opened the store");
        reader.get_certified().map_or(Ok(()), |certified| reader.record_certified(certified))
    }

    fn replay_blocks(&mut self, blocks: Vec<LoggedBlock>) -> Result<()> {
        let (logged_hashes, blocks): (Vec<_>, _) =
            blocks.into_iter().map(|logged| (logged.checkpoint_hash, logged.block)).unzip();
        for (checkpoint, logged_hash) in self.apply_recorded_blocks(blocks, BlockSource::Log)?.iter().zip(logged_hashes)
        {
            if checkpoint.compute_hash() != logged_hash {
                let height = checkpoint.height;
                let offset = self.tables.blocks.read_record(height.0)?.log_range.start;
                let cause = format!("block {height} no longer executes to its logged checkpoint");
                return Err(self.tables.log.file.report_corruption(offset, cause));
            }
        }
        Ok(())
    }
}
