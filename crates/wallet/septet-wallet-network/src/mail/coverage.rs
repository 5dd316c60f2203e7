//! Records which positions of the note tree the wallet's mail covers, and derives from that whether it lacks payments.
//!
//! Every message is at two hosts, so a payment can be missing only where two mailboxes are. A mailbox is missing where its
//! host has lost messages, and after its last complete read. Nothing else decides whether a balance is complete.

use super::ranges::RangeSet;
use borsh::{BorshDeserialize, BorshSerialize};
use septet_mailbox::{Cursor, Inbox};
use std::collections::{BTreeMap, BTreeSet};
use std::{cmp::Reverse, ops::Range};

/// A message can arrive after its commit, so a search starts at least this many positions before the last read. The start
/// is a multiple of this number, and so tells banks little of that read.
const LATE_MESSAGE_MARGIN: u64 = 4_096;
/// Hosts learn a directory within ten seconds, for which payers may have used it before the owner's last read.
const NEW_HOST_MARGIN: u64 = 1 << 20;
const HOUR_MS: u64 = 3_600_000;
/// A listening wallet stores a snapshot every ten seconds.
const VERSIONS_PER_HOUR: u64 = 4_096;
/// Payers of version 0.4.0 use a directory for up to two days after its replacement.
pub(super) const FORMER_HOST_TIME_MS: u64 = 3 * 86_400_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) enum Role {
    /// The newest directory assigns the mailbox to this host.
    Current,
    /// An earlier directory may have done so.
    #[default]
    Former,
    /// The same, and the wallet has since read the mailbox to its end.
    Drained,
    /// The wallet reads the host no more. The record remains for its losses.
    Closed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) enum ReadState {
    #[default]
    Complete,
    /// The host has messages that the last sync has left unread.
    Partial,
    Failed,
    /// No host has answered, and a scan has found every payment that the mailbox can have.
    Scanned,
}

/// What the core has of the mailbox at one host.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct MailboxRecord {
    pub role: Role,
    pub state: ReadState,
    pub cursor: Cursor,
    /// The cursor that the host has acknowledged together with the wallet's newest snapshot, if it has that.
    pub stored_cursor: Option<Cursor>,
    /// The version of the newest snapshot there that the core has merged or made.
    pub snapshot_version: u64,
    /// A host with a lower version has lost data since it last answered this copy.
    pub min_snapshot_version: u64,
    /// The same by the word of another copy, until the next page.
    pub claimed_snapshot_version: u64,
    /// The ledger's number of notes before the last read that reached the mailbox's end.
    pub read_end: u64,
    /// The ledger's time before that read.
    pub read_time_ms: u64,
    /// Whether the host has lost messages since that read.
    pub has_open_loss: bool,
    /// Whether the mailbox is full, and so refuses messages until the wallet acknowledges it.
    pub is_full: bool,
    /// The positions of the payments whose messages the host may have lost before, as far as no other host has had them.
    pub losses: RangeSet,
}

/// What one page shows of its mailbox.
#[derive(Debug)]
pub(super) struct PageProgress {
    pub host: String,
    /// The cursor of the request, and the one after the page.
    pub cursors: (Cursor, Cursor),
    /// The version of the snapshot that the host has.
    pub host_snapshot_version: u64,
    /// The version of the newest snapshot there that the core has with this page.
    pub snapshot_version: u64,
    /// The coverage in that snapshot, if it is new.
    pub snapshot: Option<Coverage>,
    pub has_loss: bool,
    pub has_overflow: bool,
    pub has_more: bool,
    /// Whether the host has more messages, which this sync will not read.
    pub is_truncated: bool,
    /// The ledger's number of notes and its time before the request.
    pub ledger_end: (u64, u64),
}

/// The hosts of the account in one directory.
pub(super) struct HostList<'a> {
    pub version: u32,
    /// The ledger's time at which it took effect.
    pub time_ms: u64,
    pub current_hosts: Vec<&'a str>,
    pub listed_hosts: Vec<&'a str>,
}

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Coverage {
    /// The time of the newest restart of the ledger that the positions reflect.
    pub restart_time_ms: u64,
    /// The local time at which this copy has created the account, or 0.
    pub creation_time_ms: u64,
    /// `mailboxes` has every host that may have unread mail from the directories up to this version.
    pub directory_version: Option<u32>,
    pub mailboxes: BTreeMap<String, MailboxRecord>,
    /// The positions of the payments whose messages the wallet has read and dropped.
    pub gaps: RangeSet,
    /// The positions of the payments that only the snapshot of an earlier copy names, until the wallet has found one.
    pub snapshot_gap: RangeSet,
    pub has_merged_snapshot: bool,
}

impl MailboxRecord {
    /// Returns the lowest position of a payment with a message that the wallet has not read.
    pub fn get_min_position(&self) -> u64 {
        self.read_end.saturating_sub(LATE_MESSAGE_MARGIN) / LATE_MESSAGE_MARGIN * LATE_MESSAGE_MARGIN
    }

    pub fn is_open(&self) -> bool {
        self.role != Role::Closed
    }

    pub fn is_unread(&self) -> bool {
        self.is_open() && matches!(self.state, ReadState::Partial | ReadState::Failed)
    }

    pub fn has_answered(&self) -> bool {
        matches!(self.state, ReadState::Complete | ReadState::Partial)
    }

    /// Returns whether the host has messages to delete, or lacks a snapshot that a restore would look for there.
    pub fn needs_snapshot(&self) -> bool {
        let is_used = self.role == Role::Current || self.cursor.index > 0 || self.snapshot_version > 0;
        self.is_open() && is_used && self.stored_cursor != Some(self.cursor)
    }

    /// Returns whether the host still has everything after the cursor, or has deleted it for the snapshot of `other`.
    pub fn is_continued(&self, inbox: &Inbox, other: Option<&Self>) -> bool {
        // The cursor of a mailbox that has had no message yet shows no loss, but the version of its snapshot does.
        let is_continued = inbox.start == self.cursor && inbox.snapshot_version >= self.min_snapshot_version;
        other.map_or(is_continued, |other| {
            other.cursor == inbox.start || is_continued && self.cursor != Cursor::default()
        })
    }

    /// Returns the version of a snapshot at the ledger's `time_ms`.
    ///
    /// A host may have lost versions that other copies know, and they would ignore a new snapshot with one of those. Its
    /// first version therefore follows from the hour, on which two concurrent copies agree, so that the host refuses one.
    pub fn get_next_version(&self, time_ms: u64) -> u64 {
        // The snapshot of another copy must not be replaced unread.
        let is_empty = self.min_snapshot_version == 0 && self.read_time_ms + HOUR_MS > time_ms;
        let first_version = if is_empty { time_ms / HOUR_MS * VERSIONS_PER_HOUR } else { 0 };
        first_version.max(self.snapshot_version + 1)
    }

    /// The host has stored the snapshot with `version`, and has deleted the messages before `cursor`.
    pub fn record_upload(&mut self, version: u64, cursor: Cursor) {
        self.snapshot_version = self.snapshot_version.max(version);
        self.min_snapshot_version = self.min_snapshot_version.max(version);
        (self.stored_cursor, self.claimed_snapshot_version) = (Some(cursor), 0);
        self.is_full = false;
    }

    /// Returns the positions for which the wallet has tried in vain to get the host's messages.
    fn list_failed_positions(&self) -> RangeSet {
        let tail_start = match self.state {
            _ if !self.is_open() => u64::MAX,
            _ if self.is_unread() || self.has_open_loss => self.get_min_position(),
            ReadState::Scanned => self.read_end,
            _ => u64::MAX,
        };
        self.losses.with_tail(tail_start)
    }

    /// Returns those, and the positions that the next read covers.
    fn list_missing_positions(&self) -> RangeSet {
        self.list_failed_positions().with_tail(if self.is_open() { self.read_end } else { u64::MAX })
    }

    fn close_loss(&mut self, note_count: u64) {
        self.losses = self.losses.union(&(self.get_min_position()..note_count).into());
        self.has_open_loss = false;
    }

    fn apply_page(&mut self, page: &PageProgress) {
        self.state = match self.state {
            _ if !page.has_more && !page.is_truncated => ReadState::Complete,
            ReadState::Complete | ReadState::Scanned if !page.is_truncated => ReadState::Complete,
            _ => ReadState::Partial,
        };
        // A concurrent read has moved the cursor, and its acknowledgement would look like a loss.
        if page.cursors.0 != self.cursor {
            return;
        }
        (self.cursor, self.snapshot_version) = (page.cursors.1, self.snapshot_version.max(page.snapshot_version));
        self.min_snapshot_version =
            self.min_snapshot_version.max(page.snapshot_version.min(page.host_snapshot_version));
        // Nothing would show a further loss of a mailbox that is empty since the last one.
        let [was_empty, is_empty] = [page.cursors.0, page.cursors.1]
            .map(|cursor| page.host_snapshot_version == 0 && cursor == Cursor::default());
        let claimed_version = self.claimed_snapshot_version;
        self.claimed_snapshot_version = if is_empty { claimed_version } else { 0 };
        self.is_full |= page.has_overflow;
        let has_loss = page.has_loss || self.is_full;
        if has_loss || page.host_snapshot_version < claimed_version || was_empty && self.snapshot_version > 0 {
            (self.has_open_loss, self.stored_cursor) = (true, None);
            self.min_snapshot_version = self.min_snapshot_version.min(page.host_snapshot_version);
        }
        if !page.has_more && !page.is_truncated {
            let (note_count, time_ms) = page.ledger_end;
            if self.has_open_loss {
                self.close_loss(note_count);
            }
            (self.read_end, self.read_time_ms) = (self.read_end.max(note_count), self.read_time_ms.max(time_ms));
            self.role = if self.role == Role::Former { Role::Drained } else { self.role };
        }
    }
}

impl Coverage {
    fn get_read_end(&self) -> u64 {
        self.mailboxes.values().map(|record| record.read_end).max().unwrap_or_default()
    }

    pub fn list_open_mailboxes(&self) -> impl Iterator<Item = (&String, &MailboxRecord)> {
        self.mailboxes.iter().filter(|(_, record)| record.is_open())
    }

    fn combine_other_hosts(&self, host: &str, list_positions: fn(&MailboxRecord) -> RangeSet) -> RangeSet {
        let others = self.mailboxes.iter().filter(|(name, _)| *name != host);
        others.fold(RangeSet::default(), |positions, (_, record)| positions.union(&list_positions(record)))
    }

    /// Returns the positions at which only a scan, or a host that has failed, may have a payment.
    pub fn list_gaps(&self) -> RangeSet {
        let hosts = self.mailboxes.iter().filter(|(_, record)| !record.losses.is_empty());
        hosts.fold(self.gaps.union(&self.snapshot_gap), |gaps, (host, record)| {
            gaps.union(
                &record.losses.intersection(&self.combine_other_hosts(host, MailboxRecord::list_failed_positions)),
            )
        })
    }

    /// Returns the current hosts that are about to get their first snapshot.
    fn list_new_hosts(&self) -> BTreeSet<String> {
        let is_new = |record: &MailboxRecord| {
            record.role == Role::Current && record.min_snapshot_version == 0 && record.has_answered()
        };
        self.mailboxes.iter().filter(|(_, record)| is_new(record)).map(|(host, _)| host.clone()).collect()
    }

    /// Every change goes through this function. The hosts need a new snapshot if it changes the gaps or adds a new host,
    /// whose loss a restore can notice only by the snapshot at another.
    pub fn apply_update<T>(&mut self, update: impl FnOnce(&mut Self) -> T) -> T {
        let (gaps, new_hosts, result) = (self.list_gaps(), self.list_new_hosts(), update(self));
        self.remove_covered_losses();
        if self.list_gaps() != gaps || !self.list_new_hosts().is_subset(&new_hosts) {
            self.mailboxes.values_mut().for_each(|record| record.stored_cursor = None);
        }
        result
    }

    /// Forgets the losses that the other hosts have made up for, and the hosts that no longer matter.
    fn remove_covered_losses(&mut self) {
        let hosts = self.mailboxes.iter().filter(|(_, record)| !record.losses.is_empty());
        for host in Vec::from_iter(hosts.map(|(host, _)| host.clone())) {
            let missing = self.combine_other_hosts(&host, MailboxRecord::list_missing_positions);
            self.mailboxes.entry(host).and_modify(|record| record.losses = record.losses.intersection(&missing));
        }
        self.mailboxes.retain(|_, record| record.is_open() || !record.losses.is_empty());
    }

    /// Selects the hosts to read under the directory of `hosts`. `ledger_end` is the ledger's number of notes and its time.
    pub fn update_hosts(&mut self, hosts: &HostList<'_>, ledger_end: Option<(u64, u64)>) {
        // A removed host has had messages until its removal, so an earlier checkpoint does not bound their positions.
        let note_count = ledger_end.filter(|(_, time_ms)| *time_ms >= hosts.time_ms).map(|(note_count, _)| note_count);
        // A new account can start with an outdated directory, whose removed hosts have had no mail for it.
        if hosts.time_ms < self.creation_time_ms {
            self.mailboxes.retain(|host, record| record.read_end > 0 || hosts.listed_hosts.contains(&host.as_str()));
        }
        // A directory does not name its predecessors, so any host may have had the mailbox under one that the wallet missed.
        let has_missed_directory = match self.directory_version.replace(hosts.version) {
            Some(version) => version != hosts.version && version.checked_add(1) != Some(hosts.version),
            None => hosts.version > 0,
        };
        let read_end = self.get_read_end().saturating_sub(NEW_HOST_MARGIN);
        for &host in if has_missed_directory { &hosts.listed_hosts } else { &hosts.current_hosts } {
            let record =
                self.mailboxes.entry(host.to_owned()).or_insert(MailboxRecord { read_end, ..Default::default() });
            record.role = if has_missed_directory { Role::Former } else { record.role };
        }
        for (host, record) in &mut self.mailboxes {
            let is_finished = record.read_time_ms > hosts.time_ms + FORMER_HOST_TIME_MS
                && record.state == ReadState::Complete
                && !(record.has_open_loss || record.needs_snapshot());
            record.role = match (record.role, note_count) {
                _ if hosts.current_hosts.contains(&host.as_str()) => Role::Current,
                (Role::Drained, _) if is_finished || !hosts.listed_hosts.contains(&host.as_str()) => Role::Closed,
                (Role::Current | Role::Former, Some(count)) if !hosts.listed_hosts.contains(&host.as_str()) => {
                    record.close_loss(count);
                    Role::Closed
                }
                (Role::Current | Role::Former, None) if !hosts.listed_hosts.contains(&host.as_str()) => {
                    record.state = ReadState::Failed;
                    Role::Former
                }
                (Role::Current, _) => Role::Former,
                (role, _) => role,
            };
        }
    }

    /// The core must have the inputs of `pages`. `failed_hosts` have not answered.
    pub fn apply_pages(&mut self, pages: &[PageProgress], failed_hosts: &[String]) {
        let mut snapshots = Vec::from_iter(pages.iter().filter_map(|page| page.snapshot.as_ref()));
        snapshots.sort_by_key(|other| Reverse(other.get_read_end()));
        snapshots.into_iter().for_each(|other| self.merge_snapshot(other));
        for (host, record) in self.mailboxes.iter_mut().filter(|(_, record)| record.is_open()) {
            for page in pages.iter().filter(|page| page.host == *host) {
                // The host may have lost the missing snapshot, and further messages, at any time before its first answer.
                if let Some(gap) = self.snapshot_gap.list_ranges().last().filter(|_| record.read_time_ms == 0) {
                    self.snapshot_gap = self.snapshot_gap.union(&(gap.end..page.ledger_end.0).into());
                }
                record.apply_page(page);
            }
            record.state = if failed_hosts.contains(host) { ReadState::Failed } else { record.state };
        }
    }

    /// The core has all that the copy with `other` had, so only the positions that both lack remain missing.
    ///
    /// A copy with a `snapshot_gap` has not noticed which hosts have lost data, so its reads prove less.
    fn merge_snapshot(&mut self, other: &Self) {
        let (has_own_gap, has_other_gap) = (!self.snapshot_gap.is_empty(), !other.snapshot_gap.is_empty());
        let read_end = if has_own_gap { 0 } else { self.get_read_end() };
        let other_end = if has_other_gap { 0 } else { other.get_read_end() };
        let has_history = self.has_merged_snapshot || self.mailboxes.values().any(|record| record.snapshot_version > 0);
        if !has_other_gap {
            (self.snapshot_gap, self.has_merged_snapshot) = (RangeSet::default(), true);
        } else if has_own_gap || !has_history {
            self.snapshot_gap = self.snapshot_gap.union(&other.snapshot_gap);
        }
        let own_gaps = self.gaps.intersection(&other.gaps.with_tail(other_end));
        self.gaps = own_gaps.union(&other.gaps.intersection(&self.gaps.with_tail(read_end)));
        // A copy that has since read every host with its snapshot has finished the hosts that only `other` names.
        let records = self.mailboxes.values().filter(|record| record.is_open());
        let used_records = records.filter(|record| record.snapshot_version.max(record.claimed_snapshot_version) > 0);
        let is_older = !has_own_gap && used_records.map(|record| record.read_end).min() > Some(other.get_read_end());
        for (host, record) in other.mailboxes.iter().filter(|_| !is_older) {
            let role = if record.role == Role::Current { Role::Former } else { record.role };
            self.mailboxes.entry(host.clone()).or_insert(MailboxRecord { role, ..Default::default() });
        }
        // The other copy has finished a host that it omits, unless the host has joined after that copy's last read.
        let is_as_new =
            !has_other_gap && other.directory_version.is_some() && other.directory_version >= self.directory_version;
        self.mailboxes.retain(|host, record| {
            let is_finished = is_as_new || !record.is_open() && other_end > record.read_end;
            record.role == Role::Current || other.mailboxes.contains_key(host) || !is_finished
        });
        let unlisted = MailboxRecord { read_end: other_end, ..Default::default() };
        for (host, record) in &mut self.mailboxes {
            let theirs = other.mailboxes.get(host).unwrap_or(&unlisted);
            let (own_losses, own_end) = (record.losses.clone(), record.read_end);
            let their_losses = theirs.losses.intersection(&own_losses.with_tail(if has_own_gap { 0 } else { own_end }));
            // A former host gets no more mail from payers of this version.
            let is_drained = matches!(theirs.role, Role::Drained | Role::Closed) && theirs.read_end > own_end;
            let their_end = match record.role {
                _ if has_other_gap => 0,
                Role::Closed if is_drained => u64::MAX,
                _ => theirs.read_end,
            };
            record.losses = own_losses.intersection(&theirs.losses.with_tail(their_end)).union(&their_losses);
            record.role =
                if record.role == Role::Former && is_drained && is_as_new { Role::Drained } else { record.role };
            // One copy has read the mailbox without finding the snapshot that the other knows of.
            let is_used = record.snapshot_version.max(record.claimed_snapshot_version) > 0
                || record.role == Role::Current && record.read_time_ms > 0;
            let unnoticed_loss = match (has_own_gap, has_other_gap) {
                (true, false) if theirs.min_snapshot_version > 0 => theirs.read_end..own_end,
                (false, true) if is_used && has_history => own_end..theirs.read_end,
                _ => 0..0,
            };
            record.losses = record.losses.union(&unnoticed_loss.into());
            record.read_end = own_end.max(theirs.read_end);
            record.claimed_snapshot_version = record.claimed_snapshot_version.max(theirs.min_snapshot_version);
        }
    }

    /// Returns what a snapshot passes on, if each host that needs one and has not failed is about to get it.
    pub fn to_snapshot(&self) -> Self {
        let mut snapshot = self.clone();
        for record in snapshot.mailboxes.values_mut() {
            let is_uploading = record.needs_snapshot() && record.has_answered();
            record.min_snapshot_version =
                record.min_snapshot_version.max(record.claimed_snapshot_version).max(is_uploading.into());
        }
        snapshot
    }

    /// The core has all of the account's outputs at `positions`.
    pub fn apply_scan(&mut self, positions: &Range<u64>) {
        self.gaps.remove_range(positions);
        self.snapshot_gap.remove_range(positions);
        for record in self.mailboxes.values_mut() {
            record.losses.remove_range(positions);
            record.read_end = if positions.contains(&record.read_end) { positions.end } else { record.read_end };
        }
    }

    /// A restart has kept at least `kept_count` notes, and the ledger now has `note_count`.
    pub fn apply_restart(&mut self, kept_count: u64, note_count: u64) {
        let move_ranges = |ranges: &mut RangeSet| {
            let move_range = |range: Range<u64>| {
                if range.end > kept_count { range.start.min(kept_count)..note_count } else { range }
            };
            *ranges = ranges.list_ranges().map(move_range).collect();
        };
        move_ranges(&mut self.gaps);
        move_ranges(&mut self.snapshot_gap);
        for record in self.mailboxes.values_mut() {
            move_ranges(&mut record.losses);
            record.read_end = record.read_end.min(kept_count);
        }
    }
}
