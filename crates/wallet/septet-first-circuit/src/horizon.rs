//! The part of the ledger that one sync covers, and whether the ledger still has all that the importer has seen.

use crate::state::{Importer, Watch};
use septet_api::reads::PathRow;
use septet_crypto::EscrowPoint;
use septet_ledger::view::{BucketEntry, LedgerStatus};
use septet_ledger::{Height, Payment};
use septet_proof::circuit::Circuit;
use septet_wallet_network::reads::Context;
use septet_wallet_network::{Banks, NetworkError};

/// A certified state of the ledger, with an anchor over all its notes.
pub struct Horizon {
    pub(crate) context: Context,
    /// Every block up to this time is under the anchor.
    pub(crate) time_ms: u64,
    pub(crate) escrow_key: Option<EscrowPoint>,
    pub(crate) is_retired: bool,
}

impl Horizon {
    pub(crate) fn get_note_count(&self) -> u64 {
        self.context.certified_checkpoint.checkpoint.anchor.note_count
    }

    /// Returns the entries at the ascending `positions`. A session and an anchor of their own keep banks from linking
    /// the read to the lookups that have led to it. `cover_start` is that of [`Banks::fetch_notes`].
    pub(crate) async fn fetch_entries(
        &self,
        banks: &Banks,
        positions: &[u64],
        cover_start: Option<u64>,
    ) -> Result<Vec<BucketEntry>, NetworkError> {
        if positions.is_empty() {
            return Ok(Vec::new());
        }
        let banks = banks.isolate_connections();
        let Context { certified_checkpoint, nodes } =
            banks.wait_for_context(PathRow::default(), Height::default(), self.get_note_count()).await?;
        Ok(banks.fetch_notes(&certified_checkpoint.checkpoint.anchor, &nodes, positions, cover_start).await?.entries)
    }
}

/// Returns whether the ledger would accept the proof of `payment`. A freeze of its payer has changed the freeze root.
fn is_submittable(payment: &Payment, status: &LedgerStatus, anchor_lifetime_ms: u64) -> bool {
    let (body, checkpoint) = (&payment.body, &status.certified_checkpoint.checkpoint);
    body.freeze_root == checkpoint.freeze_root
        && status.parameters.get_circuit(body.circuit_version).is_some()
        && checkpoint.time_ms < body.anchor_time_ms.saturating_add(anchor_lifetime_ms)
}

impl Importer {
    /// Submits the wallet file's pending payments that can still commit, and returns a state that follows them.
    ///
    /// If the ledger has lost blocks that the importer had seen, the next sync restores from the seed.
    pub async fn fetch_horizon(&mut self, banks: &Banks) -> Result<Horizon, NetworkError> {
        let mut status = self.fetch_status(banks).await?;
        let anchor_lifetime_ms = banks.get_committees().get_genesis().anchor_lifetime_ms;
        while let Some(payment) = self.stored_payments.last() {
            // After a rejection the wallet spends the payment's inputs, and then pays its id if that is still unpaid.
            if is_submittable(payment, &status, anchor_lifetime_ms)
                && let Ok(certificate) = banks.isolate_connections().submit_payment(payment).await?
            {
                self.height = self.height.max(certificate.certified_checkpoint.checkpoint.height);
                status = self.fetch_status(banks).await?;
            }
            self.stored_payments.pop();
        }
        let LedgerStatus { certified_checkpoint, parameters } = status;
        let checkpoint = certified_checkpoint.checkpoint;
        let context = banks.wait_for_context(PathRow::default(), Height::default(), checkpoint.note_count).await?;
        let horizon = Horizon {
            time_ms: checkpoint.time_ms.max(context.certified_checkpoint.checkpoint.anchor.time_ms),
            context,
            escrow_key: parameters.escrow_key,
            is_retired: parameters.find_circuit(&Circuit::FIRST).is_none(),
        };
        let restart_time_ms = banks.get_committees().get_restart_time_ms();
        if self.verified_restart_time_ms != Some(restart_time_ms) {
            let is_known_loss = self.verified_restart_time_ms.is_none()
                && self.file_state.as_ref().is_some_and(|file_state| file_state.has_lost_blocks);
            if is_known_loss || self.has_lost_blocks(banks, &horizon).await? {
                self.discard_ledger_state();
            }
            self.rewind_unfinished_sync();
            // A wallet file has no watch for the requests that another copy may have issued since its last sync.
            self.watch_unrecorded_requests(self.synced_note_count);
            // The wallet has discarded every entry of which the restart's record does not show that it is kept.
            self.taken_keys.clear();
            self.verified_restart_time_ms = Some(restart_time_ms);
        }
        self.height = checkpoint.height;
        Ok(horizon)
    }

    /// Returns a status that is not older than any that the importer has seen, unless the ledger has restarted since.
    async fn fetch_status(&self, banks: &Banks) -> Result<LedgerStatus, NetworkError> {
        let status = banks.fetch_status(Height::default(), true).await?;
        let has_restarted = banks.get_committees().get_restart_time_ms() > self.verified_restart_time_ms.unwrap_or(0);
        if has_restarted || status.certified_checkpoint.checkpoint.height >= self.height {
            return Ok(status);
        }
        banks.fetch_status(self.height, true).await
    }

    /// A restart keeps a prefix of the ledger, and all later blocks are newer than the lost ones. It is therefore
    /// enough to check the time of the last synced output, and the newest note beyond it. This needs no record of the
    /// restart, which versions up to 0.3.0 did not write.
    async fn has_lost_blocks(&self, banks: &Banks, horizon: &Horizon) -> Result<bool, NetworkError> {
        let last_synced = self.synced_note_count.checked_sub(1);
        let newest_note = self.findings.notes.range(self.synced_note_count..).next_back();
        let positions = Vec::from_iter(last_synced.into_iter().chain(newest_note.map(|(&position, _)| position)));
        if positions.last().is_some_and(|&position| position >= horizon.get_note_count()) {
            return Ok(true);
        }
        let is_replaced = |entry: &BucketEntry| match newest_note {
            Some((&position, note)) if position == entry.position => note.commit() != entry.output.commitment,
            _ => entry.time_ms > self.synced_time_ms,
        };
        Ok(horizon.fetch_entries(banks, &positions, None).await?.iter().any(is_replaced))
    }

    /// Repeats the lookups beyond the last complete sync, which [`Self::has_lost_blocks`] does not cover.
    fn rewind_unfinished_sync(&mut self) {
        for (watch, start) in &mut self.watches {
            let input_position = if let Watch::Change(position) = watch { *position } else { 0 };
            *start = input_position.max(self.synced_note_count).min(*start);
        }
        self.scanned_note_count = self.scanned_note_count.min(self.synced_note_count);
        self.deliveries.split_off(&self.synced_note_count);
        self.request_payments.clear();
    }
}
