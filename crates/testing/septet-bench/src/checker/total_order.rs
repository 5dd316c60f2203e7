//! All banks hold one ledger, every certified checkpoint is a prefix of it, and it respects real time.

use super::{
    LedgerRow, count_certified_entries,
    violation::{Violations, require},
};
use crate::history::{History, Settlement};
use septet_crypto::{BankId, Digest};
use septet_ledger::merkle_log::Frontier;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Default)]
pub struct TotalOrderChecker {
    /// The certified ledger roots by entry count.
    certified_roots: BTreeMap<u64, BTreeSet<Digest>>,
    frontier: Frontier,
    time_ms: u64,
    row_counts: BTreeMap<BankId, u64>,
}

impl TotalOrderChecker {
    pub fn new(histories: &[History], violations: &mut Violations) -> Self {
        let mut checker = Self::default();
        let mut checkpoints = BTreeMap::new();
        for checkpoint in histories.iter().flat_map(|history| &history.checkpoints) {
            let first = *checkpoints.entry(checkpoint.height).or_insert(checkpoint);
            require!(violations, first == checkpoint, ConflictingCheckpoints, "{first:?} and {checkpoint:?}");
            checker.certified_roots.entry(checkpoint.entry_count).or_default().insert(checkpoint.ledger_root);
        }
        checker
    }

    /// Checks that every page is a prefix of the longest one, which it returns.
    pub fn compare_pages<'a>(
        &mut self,
        pages: &'a [(BankId, Arc<[LedgerRow]>)],
        violations: &mut Violations,
    ) -> &'a [LedgerRow] {
        let Some((longest_bank, longest_rows)) = pages.iter().max_by_key(|(_, rows)| rows.len()) else { return &[] };
        for (bank, rows) in pages {
            *self.row_counts.entry(*bank).or_default() += rows.len() as u64;
            if Arc::ptr_eq(rows, longest_rows) {
                continue;
            }
            for (row, other) in rows.iter().zip(longest_rows.iter()) {
                let entries = (row.0, other.0);
                require!(violations, row == other, DivergentLedgers, "banks {bank} and {longest_bank}: {entries:?}");
            }
        }
        longest_rows
    }

    pub fn check_row(&mut self, (entry, operation): &LedgerRow, violations: &mut Violations) {
        let index = self.frontier.get_leaf_count();
        require!(violations, entry.sequence.0 == index, MalformedLedger, "row {index} is {entry:?}");
        require!(violations, entry.time_ms >= self.time_ms, MalformedLedger, "time decreases at {entry:?}");
        let hash = operation.compute_hash();
        require!(violations, hash == entry.operation_hash, MalformedLedger, "{entry:?} holds operation {hash}");
        self.time_ms = entry.time_ms;

        self.frontier.append(entry.compute_hash(), |_, _, _| {});
        for expected in self.certified_roots.get(&(index + 1)).into_iter().flatten() {
            let root = self.frontier.compute_root();
            require!(
                violations,
                root == *expected,
                CheckpointMismatch,
                "root at row {index} is {root}, not {expected}"
            );
        }
    }

    pub fn finish(self, histories: &[History], violations: &mut Violations) {
        let expected = count_certified_entries(histories);
        for (bank, count) in self.row_counts {
            require!(violations, count >= expected, IncompleteLedger, "bank {bank} served {count} of {expected} rows");
        }
        for history in histories {
            check_real_time_order(history, violations);
        }
    }
}

/// A payment that was first sent after another one was acknowledged must have the higher sequence number.
fn check_real_time_order(history: &History, violations: &mut Violations) {
    let mut latest_sent = None;
    for Settlement { sequence, sent_us, received_us } in history.list_settlements() {
        if let Some((latest_sent_us, earlier)) = latest_sent {
            let is_ordered = received_us >= latest_sent_us;
            require!(violations, is_ordered, RealTimeOrder, "{earlier} was sent after {sequence} was acknowledged");
        }
        latest_sent = latest_sent.max(Some((sent_us, sequence)));
    }
}
