//! What the ledger shows of the pending payments.

use super::lookup::Scope;
use super::{SettledPayment, Wallet};
use crate::reads::Change;
use crate::state::Watch;
use crate::{PaymentId, Result};
use septet_api::ErrorCode;
use septet_ledger::Checkpoint;
use septet_ledger::view::BucketEntry;
use std::{collections::BTreeMap, time::Duration};
use tokio::time::{sleep, timeout};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a completed payment waits for the position of its change. Any later operation can also find it.
pub(super) const CHANGE_LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);

impl Wallet {
    /// Like [`Self::submit_pending_payments`], and then asks the banks that settled a single payment for its change.
    pub(super) async fn complete_pending_payments(&mut self) -> Result<BTreeMap<PaymentId, SettledPayment>> {
        let settled = self.submit_pending_payments().await?;
        if let [pending] = self.state.pending.as_slice()
            && let Some(payment) = settled.get(&pending.instruction.transfer.id)
        {
            timeout(CHANGE_LOOKUP_TIMEOUT, self.fetch_change(pending.inputs.0, payment)).await.ok();
        }
        Ok(settled)
    }

    /// Applies the outputs of `payment`, whose input 0 is at `input_position`, if this process knows its anchor.
    async fn fetch_change(&mut self, input_position: u64, payment: &SettledPayment) -> Result<()> {
        let anchor = self.last_anchor.filter(|anchor| anchor.root == payment.body.anchor);
        let (Some(anchor), Some(escrow_key)) = (anchor, self.get_escrow_key()) else { return Ok(()) };
        let Change { position, nodes, note_count } = self.banks.fetch_change(&payment.certificate, &anchor).await?;
        self.merge_paths(nodes, note_count);
        let [change, output] = [0, 1].map(|index| BucketEntry {
            position: position + index as u64,
            reference: payment.reference,
            time_ms: payment.certificate.entry.time_ms,
            output: payment.body.outputs[index],
        });
        self.account.apply_change_entry(input_position, &change, &escrow_key);
        if self.state.expected_positions.contains(&output.position) {
            self.account.apply_expected_entries(&[output]);
        }
        self.account.prune_paths();
        self.save_state()
    }

    /// Makes every known note spendable: finds the change of committed payments, and finishes a restore or a sync.
    pub(super) async fn locate_change(&mut self) -> Result<()> {
        self.recover_missing_paths().await?;
        if self.state.pending.is_empty() && !self.state.is_restoring {
            return Ok(());
        }
        // Change follows its payment's anchor, so the lookup needs no earlier position.
        let state = &mut self.account.state;
        for pending in state.pending.iter().filter(|pending| pending.is_committed) {
            if let Some(anchor) = self.last_anchor.filter(|anchor| anchor.root == pending.payment.body.anchor) {
                state.watches.insert(Watch::Change(pending.inputs.0), anchor.note_count);
            }
        }
        self.run_lookups(Scope::PendingChange).await?;
        // Without an anchor, the payments whose windows banks have just seen are of an earlier command.
        if self.last_anchor.is_none() {
            self.delay_next_payment();
        }
        Ok(())
    }

    /// Drops the payments that the ledger shows as committed, superseded or expired, and proves the stale ones again.
    pub(super) async fn recover_from_rejection(&mut self, code: ErrorCode) -> Result<()> {
        if code.is_outdated_proof() {
            let status = self.start_round().await?;
            let Checkpoint { freeze_root, time_ms, .. } = status.certified_checkpoint.checkpoint;
            let lifetime_ms = self.get_genesis().anchor_lifetime_ms;
            let stale = self.state.pending.iter().filter(|pending| {
                let body = &pending.payment.body;
                !pending.is_committed
                    && (body.freeze_root != freeze_root
                        || status.parameters.get_circuit(body.circuit_version).is_none())
                    && !pending.is_expired(time_ms, lifetime_ms)
            });
            // No more than can be proved at once, or the next freeze could overtake all of them again.
            let stale = stale.take(rayon::current_num_threads());
            let stale: Vec<_> = stale.map(|pending| (pending.instruction.clone(), pending.inputs)).collect();
            if !stale.is_empty() {
                return self.prove_payments(stale).await;
            }
        }
        self.run_lookups(Scope::PendingChange).await?;
        let has_uncommitted = |wallet: &Self| wallet.state.pending.iter().any(|pending| !pending.is_committed);
        if code == ErrorCode::SpentNullifier && has_uncommitted(self) {
            self.run_lookups(Scope::AllChange).await?;
        }
        if has_uncommitted(self) {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}
