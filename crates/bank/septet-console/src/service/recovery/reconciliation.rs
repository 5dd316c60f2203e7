//! Adds to the database the bank's registrations, deposits and payouts that only the ledger has.
//!
//! A console cannot always tell that it was restored, so it does this at every start, before it serves a request.

use std::{sync::Arc, time::Duration};

use rusqlite::Connection;
use septet_crypto::Digest;
use septet_ledger::{
    BankAction, LedgerEntry, Sequence,
    view::{BankActionPage, ListBankActions},
};

use super::{
    Reconciler,
    restored_access::{check_database_file, revoke_restored_access},
};
use crate::{
    Result,
    error::require,
    model::{AnchoredHead, IdentityRecord, IdentityStatus},
    service::{
        audit::AnchorContent,
        customers::find_account,
        tasks::FailureTracker,
        transfers::{Withdrawal, get_returned_reference, has_payout_record},
    },
};

const RETRY_DELAY: Duration = Duration::from_millis(200);

/// What the console must record for one of its bank's actions.
enum Finding {
    /// The action needs no record beyond its operation.
    Known,
    Registration(septet_crypto::AccountId, Option<IdentityRecord>),
    Deposit(septet_ledger::Deposit),
    Return(septet_ledger::PaymentReference, septet_ledger::Deposit),
    Payout(Box<Withdrawal>),
    /// A note that another database has committed, and that opens no payout.
    ForeignNote(BankAction),
    Anchor(Option<AnchorContent>),
}

struct CommittedAction {
    entry: LedgerEntry,
    operation_id: Digest,
    /// Whether the database lacks the operation, which the console stores before it signs one.
    is_lost: bool,
    finding: Finding,
}

impl Reconciler {
    /// Waits until the database has all that the ledger can tell of its past, and returns the newest anchor that it has.
    pub async fn reconcile_at_start(self: &Arc<Self>) -> Option<AnchoredHead> {
        let mut failures = FailureTracker::new("reconcile", ());
        let mut start_ms = None;
        loop {
            let result = self.attempt_reconciliation(&mut start_ms).await;
            failures.record_result(&result);
            if let Ok(newest_anchor) = result {
                return newest_anchor;
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// `start_ms` keeps the block time at which the ledger was first known to be current.
    async fn attempt_reconciliation(self: &Arc<Self>, start_ms: &mut Option<u64>) -> Result<Option<AnchoredHead>> {
        // The validator may have been restored too. The others answer no replaced console key, which thus signs no entry.
        let block_time_ms = self.ledger.wait_for_current_ledger().await?.time_ms;
        self.check_rule_version().await?;
        check_database_file(&self.directory, &self.storage, &self.audit_log.get_audit_writer())?;
        if start_ms.is_none() {
            self.storage.import_previous_databases()?;
        }
        let start_ms = *start_ms.get_or_insert(block_time_ms);
        self.transfers.mark_released_files()?;
        self.reconcile_restarts().await?;
        self.read_own_actions(true).await?;
        self.orders.read_revocations(true).await?;
        self.transfers.open_interrupted_payouts().await?;
        self.transfers.mark_uncertain_payouts()?;
        self.storage.records.write(|connection| {
            self.transfers.reopen_skipped_payouts(connection)?;
            self.transfers.discard_repeated_pending_deposits(connection)?;
            self.customers.apply_imported_identities(connection)?;
            self.apply_lost_revocations(connection)?;
            // From here on, an anchor names each revocation of credentials, which a restore relies on.
            Ok(connection.execute("UPDATE console_state SET is_anchored = TRUE", ())?)
        })?;
        let newest_anchor = self.audit_log.check_newest_anchor().await?;
        self.finish_restore(start_ms).await?;
        Ok(newest_anchor)
    }

    /// Records the bank's actions up to the end of the ledger. At the start, a lost one reveals a restore.
    pub async fn read_own_actions(&self, is_start: bool) -> Result<()> {
        // With the end from before the wait, the first of many concurrent callers does the work of all.
        let end_sequence = self.ledger.query_status().await?.certified_checkpoint.checkpoint.entry_count;
        let _lock = self.own_actions_lock.lock().await;
        let (mut first_sequence, newest_known_sequence): (u64, Option<u64>) =
            self.storage.records.read(|connection| {
                let sql = "SELECT next_sequence, (SELECT max(sequence) FROM operations) FROM console_state";
                Ok(connection.query_one(sql, (), |row| row.try_into())?)
            })?;
        while first_sequence < end_sequence {
            let query = ListBankActions {
                bank: self.bank,
                first_sequence: Sequence(first_sequence),
                end_sequence: Sequence(end_sequence),
            };
            let BankActionPage { actions, next_sequence } = self.ledger.query_ledger(query).await?;
            require!(
                next_sequence.0 > first_sequence,
                Unavailable,
                "this bank's ledger ends before entry {first_sequence}"
            );
            let mut committed_actions = Vec::new();
            for (entry, action) in actions {
                committed_actions.extend(self.examine_action(entry, action).await?);
            }
            self.storage.records.write(|connection| {
                for action in &committed_actions {
                    self.record_action(connection, action)?;
                }
                // A gap before the newest known action is from a restore that release 0.1.0 has served since.
                let lost_entry = committed_actions.iter().rfind(|action| action.is_lost).map(|action| action.entry);
                if let Some(entry) =
                    lost_entry.filter(|entry| is_start && Some(entry.sequence.0) > newest_known_sequence)
                {
                    revoke_restored_access(connection, &self.audit_log.get_audit_writer(), entry.time_ms)?;
                }
                let is_under_lost_key = |action: &CommittedAction| {
                    let sequence = action.entry.sequence.0;
                    matches!(action.finding, Finding::Anchor(None))
                        && Some(sequence) > newest_known_sequence
                        && (self.banks.get_takeover_sequence()..self.banks.get_hashing_key_sequence())
                            .contains(&sequence)
                };
                if let Some(anchor) = committed_actions.iter().rfind(|action| is_under_lost_key(action)) {
                    self.transfers.reopen_unexported_payouts(connection, anchor.entry.time_ms)?;
                    self.revoke_all_credentials(connection)?;
                    self.transfers.reject_waiting_requests(connection)?;
                }
                Ok(connection.execute("UPDATE console_state SET next_sequence = ?", [next_sequence.0])?)
            })?;
            first_sequence = next_sequence.0;
        }
        Ok(())
    }

    async fn examine_action(&self, entry: LedgerEntry, action: BankAction) -> Result<Option<CommittedAction>> {
        let operation_id = action.compute_id(&self.genesis.get_ledger_id(), self.bank);
        let mut is_lost = !self.storage.records.read(|connection| {
            let sql = "SELECT 1 FROM operations WHERE operation_id = ?";
            Ok(connection.prepare_cached(sql)?.exists([operation_id.to_string()])?)
        })?;
        let finding = match action {
            BankAction::Register(registration) => {
                let account_id = septet_crypto::AccountId::derive(&registration.account_key, self.bank);
                let account = self.storage.records.read(|connection| find_account(connection, account_id))?;
                if is_lost || account.is_some_and(|(account, _)| account.identity_status == IdentityStatus::Missing) {
                    match self.customers.recover_identity(account_id, &registration).await? {
                        None if !is_lost => Finding::Known,
                        identity => Finding::Registration(account_id, identity),
                    }
                } else {
                    Finding::Known
                }
            }
            BankAction::Deposit(deposit) => match get_returned_reference(&deposit) {
                Some(reference) => Finding::Return(reference, deposit),
                None if is_lost => Finding::Deposit(deposit),
                None => Finding::Known,
            },
            // A former operator's payout is opened only if its customer presents a claim.
            BankAction::RecordPayout(_) if entry.sequence.0 < self.banks.get_takeover_sequence() => Finding::Known,
            BankAction::RecordPayout(sequence) => {
                let is_recorded = self.storage.records.read(|connection| has_payout_record(connection, sequence))?;
                let withdrawal = if is_recorded { None } else { self.transfers.find_withdrawal(sequence).await? };
                match withdrawal {
                    Some(withdrawal) => Finding::Payout(Box::new(withdrawal)),
                    None if is_lost => Finding::ForeignNote(BankAction::RecordPayout(sequence)),
                    None => Finding::Known,
                }
            }
            BankAction::AnchorAuditLog(anchor) => {
                let content = self.audit_log.open_anchor(&anchor);
                is_lost = !self.audit_log.is_anchor_in_log(content.as_ref())?;
                Finding::Anchor(content)
            }
            _ => return Ok(None),
        };
        Ok(Some(CommittedAction { entry, operation_id, is_lost, finding }))
    }

    fn record_action(&self, connection: &Connection, action: &CommittedAction) -> Result<()> {
        let CommittedAction { entry, operation_id, .. } = *action;
        if let Finding::Anchor(content) = &action.finding {
            let Some(revocation) = content.as_ref().and_then(AnchorContent::get_revocation) else { return Ok(()) };
            self.transfers.apply_rejection(connection, revocation, entry)?;
            self.transfers.apply_file_period(connection, revocation, entry)?;
            return self.apply_revocation(connection, revocation);
        }
        if let Finding::Payout(withdrawal) = &action.finding {
            self.transfers.insert_uncertain_payout(connection, withdrawal, entry)?;
        }
        let sql = "INSERT INTO operations (operation_id, sequence) VALUES (?1, ?2)
                   ON CONFLICT DO UPDATE SET pending_action = NULL, sequence = ?2 WHERE sequence IS NULL";
        connection.prepare_cached(sql)?.execute((operation_id.to_string(), entry.sequence.0))?;
        match &action.finding {
            Finding::Known | Finding::Anchor(_) | Finding::Payout(_) => Ok(()),
            Finding::ForeignNote(note) => self.transfers.apply_foreign_note(connection, note),
            Finding::Registration(account_id, identity) => self.customers.insert_recovered_account(
                connection,
                *account_id,
                identity.as_ref(),
                entry.time_ms,
                operation_id,
            ),
            Finding::Return(reference, deposit) => {
                self.transfers.record_committed_return(connection, (*reference, deposit), entry.time_ms, operation_id)
            }
            Finding::Deposit(deposit) => {
                self.transfers.insert_recovered_deposit(connection, deposit, entry.time_ms, operation_id)
            }
        }
    }
}
