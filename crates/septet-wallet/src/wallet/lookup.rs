//! Which tags a wallet looks up, and in which buckets.

use crate::Account;
use crate::reads::{MAX_UNPREFIXED_POSITIONS, select_tag_bucket};
use crate::state::Watch;
use septet_ledger::NoteTag;
use septet_ledger::view::GetBucket;
use std::collections::BTreeMap;

/// Largest number of buckets in one step of a sync, after which it can save its progress.
const MAX_BUCKETS_PER_STEP: usize = 64;

/// The tags that one operation looks up. A restore looks up all of them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Scope {
    /// The change of the pending payments.
    PendingChange,
    /// Also the change tags of unspent notes, which show whether another copy of the wallet has spent them. These are
    /// the tags of the wallet's next payments, so their prefixes would help a bank to recognize those payments.
    AllChange,
    /// The pending change, the requests, the account, and the other change tags if they need no prefix.
    Sync,
    /// The account tag alone.
    Deposits,
}

/// One bucket of payments and the wallet's tags in it.
pub(super) struct Lookup {
    pub bucket: GetBucket,
    pub watches: BTreeMap<NoteTag, Watch>,
}

impl Account {
    /// Returns the next buckets of payments, or none once every such tag of `scope` is looked up to `note_count`.
    pub(super) fn plan_lookups(&self, scope: Scope, note_count: u64) -> Vec<Lookup> {
        let mut lookups = BTreeMap::new();
        for (&watch, &start) in &self.state.watches {
            if start >= note_count || watch == Watch::Account || !self.is_in_scope(scope, watch) {
                continue;
            }
            let tag = self.derive_tag(watch);
            let bucket = match watch {
                Watch::Change(position) if self.state.is_restoring => {
                    let origin = if self.is_public_note(position) { 0 } else { position };
                    // The next payment is usually near, and a shorter range shows a shorter prefix.
                    let length = (3 * start.saturating_sub(origin)).max(MAX_UNPREFIXED_POSITIONS / 2);
                    select_tag_bucket(&tag, start..note_count.min(start + length))
                }
                _ => select_tag_bucket(&tag, start..note_count),
            };
            if bucket.prefix_bits > 0 && !self.allows_prefix(scope, watch) {
                continue;
            }
            let key = (bucket.positions.start, bucket.positions.end, bucket.prefix);
            if lookups.len() < MAX_BUCKETS_PER_STEP || lookups.contains_key(&key) {
                lookups.entry(key).or_insert(Lookup { bucket, watches: BTreeMap::new() }).watches.insert(tag, watch);
            }
        }
        lookups.into_values().collect()
    }

    pub(super) fn is_in_scope(&self, scope: Scope, watch: Watch) -> bool {
        match (scope, watch) {
            _ if self.state.is_restoring => true,
            (Scope::Sync, _) | (Scope::Deposits, Watch::Account) | (Scope::AllChange, Watch::Change(_)) => true,
            (Scope::PendingChange, Watch::Change(position)) => self.is_pending_input(position),
            _ => false,
        }
    }

    fn allows_prefix(&self, scope: Scope, watch: Watch) -> bool {
        let Watch::Change(position) = watch else { return true };
        let may_have_foreign_payment =
            self.state.synced_time_ms.unwrap_or_default() < self.state.foreign_payment_deadline_ms;
        self.state.is_restoring
            || scope == Scope::AllChange
            || may_have_foreign_payment
            || self.is_pending_input(position)
    }

    fn is_pending_input(&self, position: u64) -> bool {
        self.state.pending.iter().any(|pending| pending.inputs.0 == position)
    }
}
