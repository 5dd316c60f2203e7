//! Fixes the end of the audit log on the ledger, so that a truncated or restored log is detected.
//!
//! Anchors are encrypted, have one size, and are submitted at a fixed interval whether or not the log has grown. Only
//! the revocation of an officer's credentials adds one, so other banks learn nothing of the work on orders.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, OptionalExtension as _};
use septet_crypto::Digest;
use septet_ledger::{
    AuditAnchor, BankAction, LedgerEntry, Operation, RuleVersion, SignedAction,
    view::{FindOperations, GetEntries, GetRules, OperationStatus},
};
use tokio::{
    sync::Notify,
    time::{Instant, MissedTickBehavior},
};

use super::{
    Console, failures::FailureTracker, officers::replace_credentials, operations::SUBMIT_TIMEOUT, to_ledger_error,
};
use crate::{
    Result,
    error::require,
    model::{AnchoredHead, AuditHead, MISSING_ENTRIES_ACTION, OfficerStatus},
    storage::query_rows,
    time::format_time_with_seconds,
};

const ANCHOR_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A revocation takes effect at once. Its request waits this long for the anchor that makes it survive a restore.
const MAX_REVOCATION_WAIT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct AnchorState {
    /// A number that the ledger is known to have, or 0.
    known_number: AtomicU64,
    revocation_stored: Notify,
    revocation_anchored: Notify,
}

/// The plaintext of an anchor.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct AnchorContent {
    entry_count: u64,
    hash: Digest,
    /// The keyed hash of a password hash that no longer works. Zero, and not an `Option`, keeps the size constant.
    revoked_credentials: Digest,
}

fn format_context(number: u64) -> String {
    format!("anchor {number}")
}

fn find_pending_revocation(connection: &Connection) -> Result<Option<String>> {
    let sql = "SELECT password_hash FROM pending_revocations, console_state WHERE is_anchored LIMIT 1";
    Ok(connection.query_one(sql, (), |row| row.get(0)).optional()?)
}

impl Console {
    fn hash_credentials(&self, password_hash: &str) -> Digest {
        self.storage.key.hash_value("septet/console/revoked-credentials/v1", password_hash)
    }

    /// Returns `None` for an anchor that someone else made with the bank's approval key.
    pub(super) fn open_anchor(&self, anchor: &AuditAnchor) -> Option<AnchorContent> {
        self.storage.key.open_value(&format_context(anchor.number), &anchor.ciphertext).ok()
    }

    /// Returns whether the log has the entry that `content` fixes.
    pub(super) fn is_anchor_in_log(&self, content: Option<&AnchorContent>) -> Result<bool> {
        let Some(&AnchorContent { entry_count, hash, .. }) = content else { return Ok(false) };
        let sql = "SELECT 1 FROM audit_log WHERE number = ? AND hash = ?";
        let has_entry = |connection: &Connection| Ok(connection.prepare_cached(sql)?.exists((entry_count, hash.0))?);
        Ok(entry_count == 0 || self.storage.records.read(has_entry)?)
    }

    /// Disables the officer whose credentials `content` revokes, if the database still has them.
    pub(super) fn apply_revocation(&self, connection: &Connection, content: &AnchorContent) -> Result<()> {
        let sql = "SELECT username, password_hash FROM officers WHERE password_hash IS NOT NULL";
        for (username, password_hash) in query_rows(connection, sql, (), |row| <(String, String)>::try_from(row))? {
            if self.hash_credentials(&password_hash) == content.revoked_credentials {
                replace_credentials(connection, &username, OfficerStatus::Disabled, None)?;
                connection.execute("DELETE FROM pending_revocations WHERE password_hash = ?", [password_hash])?;
                let detail = "the credentials were revoked after the backup";
                self.get_audit_writer().log_console_action(connection, "disable_officer", username, detail)?;
            }
        }
        Ok(())
    }

    async fn find_anchor_entry(&self, number: u64) -> Result<Option<LedgerEntry>> {
        let anchor_id = AuditAnchor::derive_id(&self.genesis.get_ledger_id(), self.bank, number);
        Ok(match self.query_ledger(FindOperations(vec![anchor_id])).await?.pop() {
            Some(OperationStatus::Committed(certificate)) => Some(certificate.entry),
            _ => None,
        })
    }

    /// Finds the highest number on the ledger by doubling a step, and then halving it.
    async fn find_newest_anchor(&self) -> Result<Option<(LedgerEntry, AuditAnchor)>> {
        let mut number = self.anchors.known_number.load(Ordering::Relaxed);
        let mut step = 1;
        let mut is_growing = true;
        while step > 0 {
            let is_present = self.find_anchor_entry(number + step).await?.is_some();
            number += if is_present { step } else { 0 };
            is_growing &= is_present;
            step = if is_growing { step * 2 } else { step / 2 };
        }
        self.anchors.known_number.store(number, Ordering::Relaxed);
        if number == 0 {
            return Ok(None);
        }
        let to_error = || to_ledger_error(format_args!("it lacks anchor {number}"));
        let entry = self.find_anchor_entry(number).await?.ok_or_else(to_error)?;
        let query = GetEntries { sequences: vec![entry.sequence], certified_checkpoint: None };
        match self.query_ledger(query).await?.entries.pop().map(|proven| proven.operation) {
            Some(Operation::Bank(SignedAction { action: BankAction::AnchorAuditLog(anchor), .. })) => {
                Ok(Some((entry, anchor)))
            }
            _ => Err(to_error()),
        }
    }

    /// Compares the log with the newest anchor, and returns that anchor if the log has its entry.
    ///
    /// Otherwise the log gets an entry that says so. The next anchor covers that entry, so it cannot be removed unseen.
    pub(super) async fn check_newest_anchor(&self) -> Result<Option<AnchoredHead>> {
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
            }
            Ok(None)
        })
    }

    /// Returns whether the ledger's rules allow anchors, and records it once they do.
    pub(super) async fn enable_anchors(&self) -> Result<bool> {
        let sql = "SELECT is_anchored FROM console_state";
        if self.storage.records.read(|connection| Ok(connection.query_one(sql, (), |row| row.get(0))?))? {
            return Ok(true);
        }
        let is_allowed = self.query_ledger(GetRules).await?.current >= RuleVersion::V2;
        if is_allowed {
            let sql = "UPDATE console_state SET is_anchored = TRUE";
            self.storage.records.write(|connection| Ok(connection.execute(sql, ())?))?;
        }
        Ok(is_allowed)
    }

    async fn commit_anchor(&self) -> Result<()> {
        self.check_newest_anchor().await?;
        let number = self.anchors.known_number.load(Ordering::Relaxed) + 1;
        let (head, revocation) = self.storage.records.read(|connection| {
            Ok((self.get_audit_writer().read_head(connection)?, find_pending_revocation(connection)?))
        })?;
        let content = AnchorContent {
            entry_count: head.entry_count,
            hash: head.hash,
            revoked_credentials: revocation.as_ref().map_or(Digest([0; 32]), |hash| self.hash_credentials(hash)),
        };
        let ciphertext = self.storage.key.seal_value(&format_context(number), &content)?;
        let ciphertext = ciphertext.try_into().expect("the content has a constant size");
        let operation = self.sign_action(BankAction::AnchorAuditLog(AuditAnchor { number, ciphertext }))?;
        let operation_hash = operation.compute_hash();
        let certificate = self.workers.submit_operation(operation, SUBMIT_TIMEOUT).await.map_err(to_ledger_error)?;
        require!(
            certificate.entry.operation_hash == operation_hash,
            Unavailable,
            "an earlier attempt is anchor {number}"
        );
        self.anchors.known_number.fetch_max(number, Ordering::Relaxed);
        if let Some(password_hash) = revocation {
            let sql = "DELETE FROM pending_revocations WHERE password_hash = ?";
            self.storage.records.write(|connection| Ok(connection.execute(sql, [password_hash])?))?;
            self.anchors.revocation_anchored.notify_waiters();
        }
        Ok(())
    }

    fn has_pending_revocation(&self) -> bool {
        self.storage.records.read(find_pending_revocation).is_ok_and(|revocation| revocation.is_some())
    }

    /// Submits anchors, and keeps the part of the ledger that the next start must read short.
    pub(super) async fn run_anchor_loop(self: Arc<Self>) {
        let mut interval = tokio::time::interval_at(Instant::now() + ANCHOR_INTERVAL, ANCHOR_INTERVAL);
        interval.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut failures = FailureTracker::new("anchor_audit_log", ());
        loop {
            if !self.has_pending_revocation() {
                tokio::select! {
                    _ = interval.tick() => {}
                    () = self.anchors.revocation_stored.notified() => continue,
                }
            }
            let result = async {
                if self.enable_anchors().await? {
                    self.commit_anchor().await?;
                }
                self.read_own_actions(false).await
            };
            let result = result.await;
            failures.record_result(&result);
            if result.is_err() {
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Waits until the ledger has every revocation. After the timeout, the console keeps submitting them.
    pub(super) async fn anchor_revocations(&self) {
        self.anchors.revocation_stored.notify_one();
        let wait_for_anchors = async {
            loop {
                let revocation_anchored = self.anchors.revocation_anchored.notified();
                if !self.has_pending_revocation() {
                    return;
                }
                revocation_anchored.await;
            }
        };
        let _ = tokio::time::timeout(MAX_REVOCATION_WAIT, wait_for_anchors).await;
    }
}
