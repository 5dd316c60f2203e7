//! Fixes the end of the audit log on the ledger, so that a truncated or restored log is detected.
//!
//! Anchors are encrypted, have one size, and are submitted at a fixed interval whether or not the log has grown. Only
//! a start, a revocation, a sign-out, a request for a checker, its rejection and a payout file add one, and other banks cannot
//! tell which.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::Connection;
use septet_crypto::Digest;
use septet_ledger::{
    AuditAnchor, BankAction, LedgerEntry, Operation, SignedAction,
    view::{FindOperations, GetEntries, OperationStatus},
};
use tokio::time::{Instant, sleep};

use super::{AuditLog, revocations::PendingRevocation};
use crate::{
    Result,
    error::require,
    model::{AnchoredHead, AuditHead, MISSING_ENTRIES_ACTION},
    service::{ledger::SUBMIT_TIMEOUT, tasks::FailureTracker, to_ledger_error},
    time::format_time_with_seconds,
};

const ANCHOR_INTERVAL: Duration = Duration::from_secs(60);
/// Another process can store or anchor a revocation.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const NO_REVOCATION: Digest = Digest([0; 32]);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A revocation takes effect at once. Its request waits this long for the anchor that makes it survive a restore.
const MAX_REVOCATION_WAIT: Duration = Duration::from_secs(10);

/// The plaintext of an anchor.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct AnchorContent {
    entry_count: u64,
    hash: Digest,
    /// See [`super::revocations`]. [`NO_REVOCATION`], and not an `Option`, keeps the size constant.
    revoked_credentials: Digest,
}

impl AnchorContent {
    pub fn get_revocation(&self) -> Option<Digest> {
        Some(self.revoked_credentials).filter(|&encoding| encoding != NO_REVOCATION)
    }
}

fn format_context(number: u64) -> String {
    format!("anchor {number}")
}

/// Returns how often the console has found an anchor of a second console, or of a history that a restore has lost.
pub(crate) fn count_audit_gaps(connection: &Connection) -> Result<u64> {
    let sql = format!("SELECT count(*) FROM audit_log WHERE action = '{MISSING_ENTRIES_ACTION}'");
    Ok(connection.query_one(&sql, (), |row| row.get(0))?)
}

impl AuditLog {
    /// Returns `None` for an anchor that someone else made with the bank's approval key.
    pub fn open_anchor(&self, anchor: &AuditAnchor) -> Option<AnchorContent> {
        self.storage.key.open_value(&format_context(anchor.number), &anchor.ciphertext).ok()
    }

    /// Returns whether the log has the entry that `content` fixes.
    pub fn is_anchor_in_log(&self, content: Option<&AnchorContent>) -> Result<bool> {
        let Some(&AnchorContent { entry_count, hash, .. }) = content else { return Ok(false) };
        let sql = "SELECT 1 FROM audit_log WHERE number = ? AND hash = ?";
        let has_entry = |connection: &Connection| Ok(connection.prepare_cached(sql)?.exists((entry_count, hash.0))?);
        Ok(entry_count == 0 || self.storage.records.read(has_entry)?)
    }

    async fn find_anchor_entry(&self, number: u64) -> Result<Option<LedgerEntry>> {
        let anchor_id = AuditAnchor::derive_id(&self.genesis.get_ledger_id(), self.bank, number);
        Ok(match self.ledger.query_ledger(FindOperations(vec![anchor_id])).await?.pop() {
            Some(OperationStatus::Committed(certificate)) => Some(certificate.entry),
            _ => None,
        })
    }

    /// Finds the highest number on the ledger by doubling a step, and then halving it.
    async fn find_newest_anchor(&self) -> Result<Option<(LedgerEntry, AuditAnchor)>> {
        let mut number = self.known_number.load(Ordering::Relaxed);
        let mut step = 1;
        let mut is_growing = true;
        while step > 0 {
            let is_present = self.find_anchor_entry(number + step).await?.is_some();
            number += if is_present { step } else { 0 };
            is_growing &= is_present;
            step = if is_growing { step * 2 } else { step / 2 };
        }
        self.known_number.store(number, Ordering::Relaxed);
        if number == 0 {
            return Ok(None);
        }
        let to_error = || to_ledger_error(format_args!("it lacks anchor {number}"));
        let entry = self.find_anchor_entry(number).await?.ok_or_else(to_error)?;
        let query = GetEntries { sequences: vec![entry.sequence], certified_checkpoint: None };
        match self.ledger.query_ledger(query).await?.entries.pop().map(|proven| proven.operation) {
            Some(Operation::Bank(SignedAction { action: BankAction::AnchorAuditLog(anchor), .. })) => {
                Ok(Some((entry, anchor)))
            }
            _ => Err(to_error()),
        }
    }

    /// Compares the log with the newest anchor, and returns that anchor if the log has its entry.
    ///
    /// Otherwise the log gets an entry that says so. The next anchor covers that entry, so it cannot be removed unseen.
    pub async fn check_newest_anchor(&self) -> Result<Option<AnchoredHead>> {
        let Some((entry, anchor)) = self.find_newest_anchor().await? else { return Ok(None) };
        let content = self.open_anchor(&anchor);
        if self.is_anchor_in_log(content.as_ref())? {
            let to_head = |content: AnchorContent| AuditHead { entry_count: content.entry_count, hash: content.hash };
            return Ok(content.map(|content| AnchoredHead { head: to_head(content), entry }));
        }
        let subject = format_context(anchor.number);
        let time = format_time_with_seconds(entry.time_ms);
        let detail = match content {
            Some(AnchorContent { entry_count, .. }) => {
                format!(
                    "the ledger shows that the log had {entry_count} entries at {time}, and the last of them are lost"
                )
            }
            None => format!("the anchor of {time} was not made by this console"),
        };
        self.storage.records.write(|connection| {
            let sql = format!("SELECT 1 FROM audit_log WHERE action = '{MISSING_ENTRIES_ACTION}' AND subject = ?");
            if !connection.prepare(&sql)?.exists([&subject])? {
                tracing::warn!(subject, detail, "the audit log differs from its anchor");
                self.get_audit_writer().log_console_action(connection, MISSING_ENTRIES_ACTION, subject, detail)?;
                // A second console of this bank has run, which may have completed any open payout.
                if self.reconciliation.initialized() {
                    connection.execute("UPDATE open_payouts SET is_uncertain = TRUE", ())?;
                }
            }
            Ok(None)
        })
    }

    pub async fn commit_anchor(&self) -> Result<()> {
        let _lock = self.submission_lock.lock().await;
        self.submit_anchor().await
    }

    /// Submits an anchor with any pending revocation. The caller holds the submission lock.
    async fn submit_anchor(&self) -> Result<()> {
        let Some(pending) = self.storage.records.read(PendingRevocation::find)? else {
            return self.submit_anchor_with(NO_REVOCATION).await;
        };
        self.submit_anchor_with(self.encode_revocation(&pending)).await?;
        self.storage.records.write(|connection| pending.mark_anchored(connection))
    }

    /// The caller holds the submission lock.
    async fn submit_anchor_with(&self, revoked_credentials: Digest) -> Result<()> {
        self.check_newest_anchor().await?;
        let number = self.known_number.load(Ordering::Relaxed) + 1;
        let head = self.storage.records.read(|connection| self.get_audit_writer().read_head(connection))?;
        let content = AnchorContent { entry_count: head.entry_count, hash: head.hash, revoked_credentials };
        let ciphertext = self.storage.key.seal_value(&format_context(number), &content)?;
        let ciphertext = ciphertext.try_into().expect("the content has a constant size");
        let operation = self.ledger.sign_action(BankAction::AnchorAuditLog(AuditAnchor { number, ciphertext }))?;
        let operation_hash = operation.compute_hash();
        let certificate =
            self.ledger.workers.submit_operation(operation, SUBMIT_TIMEOUT).await.map_err(to_ledger_error)?;
        require!(
            certificate.entry.operation_hash == operation_hash,
            Unavailable,
            "an earlier attempt is anchor {number}"
        );
        self.known_number.fetch_max(number, Ordering::Relaxed);
        Ok(())
    }

    /// Waits until an anchor covers the log's current entries, so that a machine snapshot cannot undo them unnoticed.
    ///
    /// Returns `false` after a timeout. The next periodic anchor then covers them.
    pub async fn anchor_log(&self) -> Result<bool> {
        let head = self.storage.records.read(|connection| self.get_audit_writer().read_head(connection))?;
        let attempt_anchor = || async {
            let _lock = self.submission_lock.lock().await;
            if self.check_newest_anchor().await?.is_none_or(|anchor| anchor.head.entry_count < head.entry_count) {
                self.submit_anchor().await?;
            }
            Result::<()>::Ok(())
        };
        let retry_anchor = async {
            while attempt_anchor().await.is_err() {
                sleep(POLL_INTERVAL).await;
            }
        };
        Ok(tokio::time::timeout(MAX_REVOCATION_WAIT, retry_anchor).await.is_ok())
    }

    async fn submit_revocations(&self) -> Result<()> {
        let _lock = self.submission_lock.lock().await;
        while self.has_pending_revocation() {
            self.submit_anchor().await?;
        }
        Ok(())
    }

    /// Applies the revocations of any anchors after `read_number`, and returns the number of the newest one.
    async fn read_new_anchors(&self, read_number: u64) -> Result<u64> {
        if self.find_anchor_entry(read_number + 1).await?.is_none() {
            return Ok(read_number);
        }
        let _lock = self.submission_lock.lock().await;
        self.check_newest_anchor().await?;
        let newest_number = self.known_number.load(Ordering::Relaxed);
        self.operations.read_committed_actions().await.map(|()| newest_number)
    }

    /// Submits anchors, and keeps the part of the ledger that the next start must read short.
    ///
    /// The first anchor covers the entry of [`Self::log_start`], so it exposes any snapshot from before this start.
    pub async fn run_anchor_loop(self: Arc<Self>) {
        let mut due_time = Instant::now();
        let mut failures = FailureTracker::new("anchor_audit_log", ());
        let mut read_number = 0;
        loop {
            let result = async {
                read_number = self.read_new_anchors(read_number).await?;
                self.submit_revocations().await?;
                let start_time = Instant::now();
                if start_time >= due_time {
                    self.operations.read_committed_actions().await?;
                    self.commit_anchor().await?;
                    due_time = start_time + ANCHOR_INTERVAL;
                }
                Ok(())
            };
            let result = result.await;
            failures.record_result(&result);
            sleep(if result.is_ok() { POLL_INTERVAL } else { RETRY_DELAY }).await;
        }
    }

    /// Waits until the ledger has every revocation, and returns whether it has. The anchor loop submits the rest.
    pub async fn anchor_revocations(&self) -> bool {
        let submit_all = async {
            while self.submit_revocations().await.is_err() {
                sleep(POLL_INTERVAL).await;
            }
        };
        tokio::time::timeout(MAX_REVOCATION_WAIT, submit_all).await.is_ok() || !self.has_pending_revocation()
    }
}
