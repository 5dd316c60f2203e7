//! Which tags a wallet looks up, and from which positions.

use crate::Account;
use crate::reads::round_start;
use crate::state::Watch;
use septet_api::reads::WINDOW_SIZE;
use septet_ledger::NoteTag;
use septet_ledger::view::BucketKey;
use std::collections::{BTreeMap, BTreeSet};

/// A sync that covers at most this many positions also looks for the change tags of unspent notes among them.
const MAX_OPTIONAL_POSITIONS: u64 = 1 << 18;

/// The tags that one operation looks up. A restore looks up all of them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Scope {
    /// The change of the pending payments.
    PendingChange,
    /// Also the change tags of unspent notes, which show whether another copy of the wallet has spent them.
    AllChange,
    /// The pending change, the requests, the account, and the other change tags if they cost little.
    Sync,
    /// The account tag alone.
    Deposits,
}

/// The tags of payments that remain to be looked up.
#[derive(Default)]
pub(super) struct Lookup {
    pub watches: BTreeMap<NoteTag, Watch>,
    /// The watches whose lookup omits earlier positions, so that they must not advance.
    pub partial_watches: BTreeSet<Watch>,
    /// For each key, the first position at which a note is new.
    pub exact_starts: BTreeMap<BucketKey, u64>,
    /// For each key, an earlier position that banks may learn.
    pub rounded_starts: BTreeMap<BucketKey, u64>,
}

impl Account {
    /// Returns the tags of `scope` that are not looked up to `note_count`. The previous step ended at `previous_end`.
    pub(super) fn plan_lookup(&self, scope: Scope, note_count: u64, previous_end: Option<u64>) -> Lookup {
        let (mut lookup, sync_start) = (Lookup::default(), self.state.synced_note_count);
        for (&watch, &watch_start) in &self.state.watches {
            let is_optional = self.is_optional(scope, watch);
            let start = if is_optional { previous_end.unwrap_or_default().max(sync_start) } else { watch_start };
            let is_too_costly = is_optional && note_count.saturating_sub(sync_start) > MAX_OPTIONAL_POSITIONS;
            if start >= note_count || watch == Watch::Account || !self.is_in_scope(scope, watch) || is_too_costly {
                continue;
            }
            lookup.partial_watches.extend((start > watch_start).then_some(watch));
            // A watch that is newer than the previous sync starts at one of the wallet's payments, which must not show.
            let is_routine = scope == Scope::Sync && !self.state.is_restoring;
            let mut rounded_start =
                round_start(if is_routine { start.min(sync_start) } else { start }..note_count).start;
            // A restore has just read the window of the note from which it continues.
            if previous_end == Some(start) {
                rounded_start = start;
            } else if self.state.is_restoring {
                rounded_start = rounded_start.max(start / WINDOW_SIZE * WINDOW_SIZE);
            }
            let tag = self.derive_tag(watch);
            lookup.watches.insert(tag, watch);
            for (starts, start) in [(&mut lookup.exact_starts, start), (&mut lookup.rounded_starts, rounded_start)] {
                let other_start = starts.entry(BucketKey::for_payment(&tag)).or_insert(start);
                *other_start = start.min(*other_start);
            }
        }
        lookup
    }

    pub(super) fn is_in_scope(&self, scope: Scope, watch: Watch) -> bool {
        match (scope, watch) {
            _ if self.state.is_restoring => true,
            (Scope::Sync, _) | (Scope::Deposits, Watch::Account) | (Scope::AllChange, Watch::Change(_)) => true,
            (Scope::PendingChange, Watch::Change(position)) => self.is_pending_input(position),
            _ => false,
        }
    }

    fn is_optional(&self, scope: Scope, watch: Watch) -> bool {
        let Watch::Change(position) = watch else { return false };
        let may_have_foreign_payment =
            self.state.synced_time_ms.unwrap_or_default() < self.state.foreign_payment_deadline_ms;
        !(self.state.is_restoring
            || scope == Scope::AllChange
            || may_have_foreign_payment
            || self.is_pending_input(position))
    }

    fn is_pending_input(&self, position: u64) -> bool {
        self.state.pending.iter().any(|pending| pending.inputs.0 == position)
    }
}
