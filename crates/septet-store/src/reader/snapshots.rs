//! The work on snapshots and on skipped history that runs beside execution.

use crate::{Backfill, Reader, SnapshotBuilder, error::Result};
use septet_crypto::Signature;
use septet_ledger::{CertifiedSnapshot, SnapshotId};
use std::sync::atomic::Ordering;

impl Reader {
    /// Returns whether [`Self::start_snapshot`] has a snapshot to hash. It does not block.
    pub fn is_snapshot_due(&self) -> bool {
        let height = self.get_tables().snapshots.get_candidate_height();
        height.zip(self.get_certified()).is_some_and(|(height, certified)| height <= certified.checkpoint.height)
    }

    /// Returns the builder of the newest snapshot whose block is certified, once for each snapshot.
    pub fn start_snapshot(&self) -> Result<Option<SnapshotBuilder>> {
        let tables = self.get_tables();
        let candidate =
            self.get_certified().and_then(|certified| tables.snapshots.take_candidate(certified.checkpoint.height));
        candidate.map(|candidate| SnapshotBuilder::new(tables, candidate)).transpose()
    }

    /// Offers this bank's `signature` of the snapshot that a [`SnapshotBuilder`] has returned to the other banks.
    pub fn record_signed_snapshot(&self, id: SnapshotId, signature: Signature) -> Result<()> {
        self.get_tables().snapshots.add_signed(id, signature)
    }

    /// Offers `certified` to banks that catch up. The caller must have verified it, and the store its description.
    pub fn record_certified_snapshot(&self, certified: CertifiedSnapshot) -> Result<()> {
        self.get_tables().snapshots.add_certified(certified)
    }

    /// Returns whether blocks that an install has skipped are missing. It does not block.
    pub fn has_gap(&self) -> bool {
        self.get_tables().has_gap.load(Ordering::Acquire)
    }

    /// Returns the backfill of the blocks that an install has skipped, if any are missing. Only one may run at a time.
    pub fn start_backfill(&self) -> Result<Option<Backfill>> {
        Backfill::open(self.get_tables())
    }
}
