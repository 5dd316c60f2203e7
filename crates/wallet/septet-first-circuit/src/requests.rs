//! The numbered requests of versions up to 0.3.0, whose tags derive from the seed and an index.

use crate::state::{Importer, Watch};
use septet_account::{Keys, MAX_REQUEST_LIFETIME, RequestTag};
use septet_crypto::LedgerId;
use septet_ledger::NoteTag;
use std::{collections::HashMap, time::Duration};

/// Those versions issued at most this many requests beyond the count that the ledger records.
pub(crate) const REQUEST_GAP_LIMIT: u32 = 64;
/// How long after a request's expiry a payer that started in time may still be retrying.
const REQUEST_GRACE_PERIOD: Duration = Duration::from_hours(48);

/// Returns the ledger time after which no request that was issued by `time_ms` is paid.
pub(crate) fn compute_watch_deadline(time_ms: u64) -> u64 {
    time_ms.saturating_add((MAX_REQUEST_LIFETIME + REQUEST_GRACE_PERIOD).as_millis() as u64)
}

/// The tags of the first request indexes, for one sync.
#[derive(Default)]
pub(crate) struct RequestTags {
    tags: Vec<RequestTag>,
    /// Each index by its lookup tag and by its public tag.
    indexes: HashMap<NoteTag, u32>,
}

impl RequestTags {
    /// Derives the tags of the indexes below `count`.
    pub fn extend_tags(&mut self, keys: &Keys, ledger_id: &LedgerId, count: u32) {
        for index in self.tags.len() as u32..count {
            let tag = keys.derive_request_tag(ledger_id, index);
            self.indexes.extend([(tag.0, index), (tag.derive_public_tag(), index)]);
            self.tags.push(tag);
        }
    }

    /// Returns the index of the request that an output with `output_tag` pays, and its name if it has no nonce.
    pub fn find_request(&self, output_tag: &NoteTag) -> Option<(u32, NoteTag)> {
        // The outputs of version 0.1.0 have the request's secret itself.
        let candidates = [output_tag.remove_authenticator(), RequestTag::remove_nonce(*output_tag).0];
        let index = *candidates.iter().find_map(|tag| self.indexes.get(tag))?;
        Some((index, self.tags[index as usize].match_output(output_tag)?))
    }
}

impl Importer {
    /// Looks up the indexes below `count` that have had no watch, from position `start`.
    pub(crate) fn watch_requests(&mut self, count: u32, start: u64) {
        (self.watched_request_count..count).for_each(|index| self.watch_request(index, start));
        self.watched_request_count = self.watched_request_count.max(count);
    }

    /// Looks up the request with `index` at least from position `start`, and at least until the sync ends.
    pub(crate) fn watch_request(&mut self, index: u32, start: u64) {
        let current_start = self.watches.entry(Watch::Request(index)).or_insert(start);
        *current_start = start.min(*current_start);
        self.request_deadlines_ms.entry(index).or_insert(u64::MAX);
    }

    /// Looks up the indexes that the ledger does not show as issued, at least from position `start`.
    pub(crate) fn watch_unrecorded_requests(&mut self, start: u64) {
        (self.recorded_request_count..self.watched_request_count).for_each(|index| self.watch_request(index, start));
    }

    /// Assumes that another copy of the wallet has issued as many requests as it could, at any time.
    pub(crate) fn start_restore(&mut self) {
        self.has_other_copy = true;
        if !std::mem::replace(&mut self.is_restoring, true) {
            self.watch_unrecorded_requests(0);
        }
        self.watch_requests(self.recorded_request_count.saturating_add(REQUEST_GAP_LIMIT), 0);
    }

    /// Makes the next sync look up every numbered request in the whole ledger, as a restore does.
    pub fn request_full_sync(&mut self) {
        self.start_restore();
        (0..self.watched_request_count).for_each(|index| self.watch_request(index, 0));
        self.is_retired = false;
    }

    /// Notes the ledger's evidence that `count` requests had been issued by `time_ms`.
    pub(crate) fn record_request_count(&mut self, count: u32, time_ms: u64) {
        let previous_count = self.recorded_request_count;
        if count <= previous_count {
            return;
        }
        self.recorded_request_count = count;
        self.watch_requests(count.saturating_add(REQUEST_GAP_LIMIT), 0);
        for (_, deadline_ms) in self.request_deadlines_ms.range_mut(previous_count..count) {
            if *deadline_ms == u64::MAX {
                *deadline_ms = compute_watch_deadline(time_ms);
            }
        }
    }

    /// Ends the watches of the requests that nobody can pay after `time_ms`, up to which all have been looked up.
    pub(crate) fn remove_expired_watches(&mut self, time_ms: u64) {
        self.request_deadlines_ms.retain(|_, deadline_ms| {
            *deadline_ms = compute_watch_deadline(time_ms).min(*deadline_ms);
            *deadline_ms >= time_ms
        });
        self.watches.retain(|watch, _| match watch {
            Watch::Request(index) => self.request_deadlines_ms.contains_key(index),
            Watch::OpenRequest(_) => false,
            Watch::Account | Watch::Change(_) => true,
        });
        self.request_payments.retain(|(watch, _)| self.watches.contains_key(watch));
    }
}
