//! What the ledger shows of the pending payments.

use super::lookup::Scope;
use super::{SettledPayment, Wallet};
use crate::Result;
use crate::reads::Change;
use crate::state::Watch;
use septet_api::ErrorCode;
use septet_ledger::Checkpoint;
use septet_ledger::view::BucketEntry;
use std::time::Duration;
use tokio::time::{sleep, timeout};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a completed payment waits for the position of its change. Any later operation can also find it.
pub(super) const CHANGE_LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);

impl Wallet {
    /// Applies the outputs of `payment`, which the open session has submitted. After a failure, a lookup finds them.
    pub(super) async fn fetch_change(&mut self, input_position: u64, payment: &SettledPayment) {
        if let Some(anchor) = self.last_anchor.filter(|anchor| anchor.root == payment.body.anchor)
            && let read = self.banks.fetch_change(&payment.certificate, &anchor)
            && let Ok(Ok(change)) = timeout(CHANGE_LOOKUP_TIMEOUT, read).await
        {
            self.apply_payment_outputs(input_position, payment, change);
            self.account.prune_paths();
        }
    }

    /// Applies the outputs of `payment`, whose input 0 is at `input_position`.
    pub(super) fn apply_payment_outputs(&mut self, input_position: u64, payment: &SettledPayment, change: Change) {
        let Change { position, nodes, note_count } = change;
        let escrow_key = self.get_escrow_key().expect("the payment has an escrow");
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
        self.run_lookups(Scope::PendingChange).await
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
