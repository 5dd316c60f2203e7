//! What an account discards and keeps after a restart of the ledger has lost blocks that it had seen.

use super::{Account, REQUEST_GAP_LIMIT};
use crate::state::{RecoveryPhase, Requests, SCANNED_PREFIX_LENGTH, State, Watch};
use crate::{Event, HistoryEntry, Result, Transfer, WalletError};
use septet_ledger::PaymentReference;
use std::collections::BTreeSet;
use std::mem::take;

impl Account {
    /// Returns whether [`Wallet::recover_from_lost_blocks`](crate::Wallet::recover_from_lost_blocks) has yet to succeed.
    pub fn has_lost_blocks(&self) -> bool {
        self.state.recovery.phase != RecoveryPhase::Idle
    }

    /// Returns the ledger time up to which the latest recovery from lost blocks has restored the history.
    pub fn get_recovery_time_ms(&self) -> Option<u64> {
        self.state.recovery.end_time_ms
    }

    /// Returns the outgoing payments that were in lost blocks. One may have committed again with another reference.
    pub fn list_lost_payments(&self) -> &[PaymentReference] {
        &self.state.recovery.lost_references
    }

    /// Fails if the balance and the history are known to count lost blocks, until the recovery has begun.
    pub fn require_valid_history(&self) -> Result<()> {
        if self.state.recovery.phase == RecoveryPhase::Required { Err(WalletError::LostBlocks) } else { Ok(()) }
    }

    /// Requires a recovery if the network file has a restart that has lost the state's newest block.
    pub(crate) fn compare_with_restarts(&mut self) -> Result<()> {
        if self.network.committee_changes.iter().any(|link| link.get_restart().is_some()) {
            let committees = self.network.verify_committees().map_err(WalletError::from_invalid_input)?;
            if self.state.position.is_lost(&committees) {
                self.state.recovery.phase = RecoveryPhase::Required;
            }
        }
        Ok(())
    }

    /// Starts a restore from the seed, and keeps what the ledger cannot supply.
    pub(crate) fn discard_ledger_state(&mut self) {
        let is_received = |position: &u64| !self.state.notes[position].is_registered && !self.is_public_note(*position);
        let mut expected_positions: BTreeSet<_> = self.state.notes.keys().copied().filter(is_received).collect();
        let pending_transfers = Vec::from_iter(self.list_pending().cloned());
        let bare_instructions = self.list_pending_instructions().filter(|other| self.pays_bare_address(other));
        let receipt_ids = Vec::from_iter(bare_instructions.map(|instruction| instruction.transfer.id));
        let mut previous = take(&mut self.state);
        previous.due_receipts.extend(receipt_ids);
        expected_positions.append(&mut previous.unrecorded_positions);
        previous.expired_payments.extend(pending_transfers);
        previous.history.append(&mut previous.recovery.previous_history);
        (previous.recovery.phase, previous.recovery.previous_history) = (RecoveryPhase::Running, previous.history);
        self.state = State {
            watches: [(Watch::Account, 0)].into(),
            restored_note_count: u64::MAX,
            // The records of these notes, indexes and aliases may be lost too. The restore finds those that are not.
            unrecorded_positions: expected_positions.range(SCANNED_PREFIX_LENGTH..).copied().collect(),
            expected_positions,
            requests: Requests { issued_count: previous.requests.issued_count, ..Requests::default() },
            id_aliases: previous.id_aliases.into_keys().map(|alias| (alias, false)).collect(),
            issued_requests: previous.issued_requests,
            expired_payments: previous.expired_payments,
            unacknowledged: previous.unacknowledged,
            due_receipts: previous.due_receipts,
            unreported_entries: previous.unreported_entries,
            exposed_positions: previous.exposed_positions,
            recovery: previous.recovery,
            discarded_expiry_ms: previous.discarded_expiry_ms,
            withdrawal_delay: previous.withdrawal_delay,
            ..State::default()
        };
        self.watch_unknown_requests();
    }

    fn list_lost_entries(&self) -> impl Iterator<Item = &HistoryEntry> {
        self.state.recovery.previous_history.iter().filter_map(|(key, entry)| {
            self.state.history.get(key).is_none_or(|current| current.reference != entry.reference).then_some(entry)
        })
    }

    /// Returns whether the restored wallet must pay itself: anyone could submit a lost or discarded payment again until
    /// its inputs are spent, and a restore would miss the requests whose record is lost.
    pub(crate) fn requires_fence(&self) -> bool {
        let Requests { issued_count, recorded_count, .. } = self.state.requests;
        let is_unpaid = |transfer: &Transfer| self.find_payment(&transfer.id).is_none();
        self.list_lost_entries().any(|entry| matches!(&entry.event, Event::Sent(transfer) if is_unpaid(transfer)))
            || self.state.expired_payments.iter().any(is_unpaid)
            || self.list_discarded_transfers().next().is_some()
            || issued_count > recorded_count + REQUEST_GAP_LIMIT
    }

    /// Returns the lost and the discarded payments that anyone can still submit, because the account was frozen during
    /// its recovery. They count as pending until their anchors expire, or until another payment spends their inputs.
    pub fn list_discarded_transfers(&self) -> impl Iterator<Item = &Transfer> {
        let lost_transfers = self.state.recovery.lost_entries.iter().filter_map(|entry| match &entry.event {
            Event::Sent(transfer) => Some(transfer),
            _ => None,
        });
        lost_transfers
            .chain(&self.state.expired_payments)
            .filter(|transfer| self.state.discarded_expiry_ms.is_some() && self.find_transfer(&transfer.id).is_none())
    }

    /// Compares the restored history with the previous one, so that the next sync reports only the differences.
    ///
    /// `is_fenced` says that no payment from before the recovery can commit.
    pub(crate) fn finish_recovery(&mut self, is_fenced: bool, restart_time_ms: u64) {
        let expiry_ms = self.get_ledger_time_ms() + self.get_genesis().anchor_lifetime_ms;
        self.state.discarded_expiry_ms = (!is_fenced).then_some(expiry_ms);
        for entry in Vec::from_iter(self.list_lost_entries().cloned()) {
            if let Event::Sent(transfer) = &entry.event {
                self.state.recovery.lost_references.push(entry.reference);
                if self.find_transfer(&transfer.id) == Some(transfer) {
                    continue;
                }
            }
            self.state.recovery.lost_entries.push(entry);
        }
        let state = &mut self.state;
        let (previous_history, unreported) =
            (take(&mut state.recovery.previous_history), take(&mut state.unreported_entries));
        for (key, entry) in &state.history {
            if unreported.contains(key)
                || previous_history.get(key).is_none_or(|previous| previous.reference != entry.reference)
            {
                state.unreported_entries.insert(*key);
            }
        }
        state.unrecorded_positions.retain(|position| state.notes.contains_key(position));
        state.expected_positions.retain(|position| state.unknown_spent_positions.contains(position));
        state.recovery.restart_time_ms = restart_time_ms;
        (state.recovery.phase, state.recovery.end_time_ms) = (RecoveryPhase::Idle, state.synced_time_ms);
    }
}
