//! Keeps the [`Coverage`] in the records, reports its gaps, and closes them by scans of the ledger's outputs.

use super::coverage::{Coverage, MailboxRecord, ReadState, Role};
use super::{Mail, MailProgress};
use crate::records::{Key, Records};
use crate::{Network, NetworkError, Result};
use septet_account::{Delivery, Input};
use septet_mailbox::Cursor;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A wallet without a working host decrypts the outputs that it has not seen, if there are at most this many.
const MAX_FALLBACK_SCAN_COUNT: u64 = 1 << 16;

/// Takes the records of version 0.4.0, which has no positions.
fn convert_earlier_records(records: &mut Records) -> Coverage {
    let awaited_host: Option<(String, u64)> = records.get_value(&Key::AwaitedHost);
    let unread_hosts: BTreeSet<String> = records.get_value(&Key::UnreadHosts).unwrap_or_default();
    let mut coverage = Coverage::default();
    for key in records.list_keys(Key::Mailbox(String::new())) {
        let value: Option<(Cursor, u64, Option<u64>)> = records.get_value(key);
        let (Key::Mailbox(host), Some((cursor, snapshot_version, removal_time_ms))) = (key, value) else { continue };
        let mut record = MailboxRecord { cursor, snapshot_version, ..Default::default() };
        record.role = if removal_time_ms.is_some() { Role::Drained } else { Role::Current };
        record.min_snapshot_version = snapshot_version;
        record.has_open_loss =
            record.role == Role::Current && awaited_host.as_ref().is_some_and(|other| other.0 != *host);
        record.state = if unread_hosts.contains(host) { ReadState::Failed } else { ReadState::Complete };
        coverage.has_merged_snapshot |= snapshot_version > 0;
        coverage.mailboxes.insert(host.clone(), record);
    }
    if let Some((host, version)) = awaited_host {
        coverage.mailboxes.entry(host).or_default().claimed_snapshot_version = version;
    }
    records.delete_values(|key| matches!(key, Key::Mailbox(_) | Key::AwaitedHost | Key::UnreadHosts));
    coverage
}

fn create_scan_mail(deliveries: Vec<Delivery>, positions: Range<u64>, has_more: bool) -> Mail {
    let inputs = deliveries.into_iter().map(|delivery| Input::Receive(delivery.into())).collect();
    let progress = MailProgress { scanned_positions: Some(positions), ..MailProgress::default() };
    Mail { inputs, has_more, progress, ..Mail::default() }
}

impl Network {
    /// Returns the number of notes and the time of the newest known checkpoint, unless a restart may have lost it.
    pub(super) fn get_ledger_end(&self) -> Option<(u64, u64)> {
        let checkpoint = self.shared.get_checkpoint().filter(|known| known.time_ms >= self.get_restart_time_ms())?;
        Some((checkpoint.note_count, checkpoint.time_ms))
    }

    /// Moves the positions of `coverage` back to where the later restarts cannot have reassigned them.
    pub(super) fn apply_restarts(&self, coverage: &mut Coverage) {
        let committees = self.shared.get_committees();
        let restart_time_ms = committees.get_restart_time_ms();
        let sequences = committees.list_restarts_after(coverage.restart_time_ms);
        if let Some(sequence) = sequences.map(|restart| restart.first_uncertain_sequence).min()
            && let Some(checkpoint) = self.shared.get_checkpoint().filter(|known| known.time_ms >= restart_time_ms)
        {
            // No entry creates more than two notes.
            let max_new_count = checkpoint.entry_count.saturating_sub(sequence.0).saturating_mul(2);
            coverage.apply_restart(checkpoint.note_count.saturating_sub(max_new_count), checkpoint.note_count);
            coverage.restart_time_ms = restart_time_ms;
        }
    }

    /// `update` must not use the records.
    pub(super) fn update_coverage<T>(&self, update: impl FnOnce(&mut Coverage) -> T) -> T {
        let mut records = self.lock_records();
        let mut coverage = records.get_value(&Key::Coverage).unwrap_or_else(|| convert_earlier_records(&mut records));
        self.apply_restarts(&mut coverage);
        let result = coverage.apply_update(update);
        records.set_value(Key::Coverage, &coverage);
        result
    }

    pub(super) fn get_mailbox_record(&self, host: &str) -> MailboxRecord {
        self.update_coverage(|coverage| coverage.mailboxes.get(host).cloned()).unwrap_or_default()
    }

    /// Returns whether the accepted mail lacks the end of a mailbox, which may have payments that no other host has.
    pub fn has_unread_mailbox(&self) -> bool {
        self.update_coverage(|coverage| coverage.mailboxes.values().any(MailboxRecord::is_unread))
    }

    /// Returns for each host that the wallet reads whether it has answered the last read.
    pub(crate) fn list_read_results(&self) -> BTreeMap<String, bool> {
        self.update_coverage(|coverage| {
            let records = coverage.list_open_mailboxes();
            records.map(|(host, record)| (host.clone(), record.has_answered())).collect()
        })
    }

    /// Returns the number of outputs among which only [`Self::scan_gaps`] may find a payment.
    pub fn count_unscanned_outputs(&self) -> u64 {
        self.update_coverage(|coverage| coverage.list_gaps().count_positions())
    }

    /// Records that the core has dropped messages about the outputs at `positions`.
    pub fn record_gap(&self, positions: Range<u64>) {
        self.update_coverage(|coverage| coverage.gaps = coverage.gaps.union(&positions.into()));
    }

    /// Records that an earlier copy has used the mailboxes. Until a host has its snapshot, any of the first `note_count`
    /// outputs may be a payment whose messages it has deleted.
    pub fn require_snapshot(&self, note_count: u64) {
        self.update_coverage(|coverage| {
            coverage.snapshot_gap = (0..if coverage.has_merged_snapshot { 0 } else { note_count }).into();
        });
    }

    /// Downloads the outputs from `start` to the end of its window, and returns the account's own with the next start.
    ///
    /// It needs no host, and the banks learn nothing but `start`.
    pub async fn scan_outputs(&self, start: u64) -> Result<(Mail, Option<u64>)> {
        let (deliveries, end, note_count) = self.read_consistently(|| self.scan_window(start)).await?;
        Ok((create_scan_mail(deliveries, start..end, false), (end < note_count).then_some(end)))
    }

    /// Scans the window at the start of the first gap.
    pub async fn scan_gaps(&self) -> Result<Mail> {
        self.read_mail_consistently(|| async {
            let gaps = self.update_coverage(|coverage| coverage.list_gaps());
            let Some(Range { start, .. }) = gaps.list_ranges().next() else { return Ok(Mail::default()) };
            let (deliveries, end, note_count) = self.scan_window(start).await?;
            Ok(create_scan_mail(deliveries, start..end, end < note_count))
        })
        .await
    }

    /// Returns the position from which a scan replaces all mailboxes, or an error if too many outputs follow it.
    pub(super) fn get_fallback_start(&self) -> Result<u64> {
        let get_start =
            |coverage: &mut Coverage| coverage.list_open_mailboxes().map(|(_, record)| record.get_min_position()).min();
        let (start, scan_end) = (self.update_coverage(get_start), self.lock_records().get_value(&Key::ScanPosition));
        let start = start.max(scan_end).max(self.get_registration().map(|note| note.position)).unwrap_or_default();
        match self.get_ledger_end().map_or(0, |(note_count, _)| note_count.saturating_sub(start)) {
            0..=MAX_FALLBACK_SCAN_COUNT => Ok(start),
            count => Err(NetworkError::Unavailable(format!(
                "{count} outputs are unread, expected at most {MAX_FALLBACK_SCAN_COUNT}"
            ))),
        }
    }

    pub(super) async fn scan_new_outputs(&self) -> Result<Mail> {
        let start = self.get_fallback_start()?;
        let (deliveries, end, note_count) = self.scan_window(start).await?;
        let mut mail = create_scan_mail(deliveries, start..end, end < note_count);
        (mail.progress.scan_end, mail.progress.replaces_mailboxes) = (Some(end), end >= note_count);
        Ok(mail)
    }
}
