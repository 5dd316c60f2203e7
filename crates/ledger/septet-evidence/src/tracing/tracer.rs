//! Reads the [`Trace`] of an order from a bank's own ledger. The result depends only on entries before the order.
//!
//! Every entry is verified against a certified checkpoint. The validator is trusted only for the absence of a key from
//! its index, and for the entry to which a position of the note tree belongs, for the lists of public notes and orders, and
//! for the start of a hold.

use super::tags::{Chain, ChainPrefix};
use super::trace::{
    Credit, Debit, MonthTracingKeys, Opening, SearchEnd, Trace, TracedNote, TracedOperation, TracedState,
    TracingTargets,
};
use super::unabsorbed::AccountActivity;
use crate::collector::run_on_pool;
use crate::order::verify_entries;
use crate::{LedgerSource, VerifiedOrder};
use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use septet_crypto::{AccountId, Month, Subaccount};
use septet_ledger::view::{
    CountEntriesBefore, FindHolds, FindLeafOrigins, FindOpenings, GetEntries, GetFirstNotePosition, LeafOrigin,
    MonthSchedule, ProvenEntry, TypedQuery,
};
use septet_ledger::{
    AccountKind, BankAction, MAX_STATEMENT_ACCOUNTS, Operation, OrderEffect, ProvenBody, Sequence, SignedAction,
    StatementScope,
};
use septet_link::Environment;
use septet_proof::TransitionInputs;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// Most operations that the accounts of one statement may have within the period. It also limits the notes of the
/// period that they absorb, and the later operations that are searched for such notes. These limits bound the memory of custodians and consoles.
pub const MAX_TRACED_OPERATIONS: u64 = 500_000;
/// This many sweeps fit in one answer, which a validator reads from its archive within the timeout of a query.
const PAGE_SIZE: usize = 2_048;
/// A validator reads its archive for four queries at once, and a bank's console and custodian trace at the same time.
pub(super) const CONCURRENT_PAGE_COUNT: usize = 2;
const QUERY_ATTEMPT_COUNT: u32 = 5;
const QUERY_RETRY_DELAY: Duration = Duration::from_millis(500);

/// A statement that exceeds [`MAX_TRACED_OPERATIONS`]. No retry succeeds.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "the accounts have {0} operations or incoming payments in the period, and the limit for one \
     statement is {MAX_TRACED_OPERATIONS}; enter several orders with fewer accounts or shorter periods"
)]
pub struct TooManyOperations(pub u64);

/// Returns the months for which `order` releases tracing keys: a statement's, or else all up to the order.
pub fn list_traced_months(order: &VerifiedOrder, schedule: &MonthSchedule) -> Vec<Month> {
    // The last states before such a period would be those at the order, whose balances are not the period's.
    if order.get_statement_scope().is_some_and(|scope| scope.start_ms > order.get_entry().time_ms) {
        return Vec::new();
    }
    let times_ms = order.get_statement_scope().map_or(0..u64::MAX, StatementScope::compute_traced_times);
    schedule.list_months_within(&(times_ms.start..times_ms.end.min(order.get_entry().time_ms)))
}

/// Traces the accounts of one order.
pub struct Tracer<'a, E, L> {
    /// Runs the computations and the delays.
    pub context: &'a E,
    /// The bank's own validator.
    pub ledger: &'a L,
    /// The order.
    pub order: &'a Arc<VerifiedOrder>,
    /// Most operations after the period that are searched for its notes, and most that are read of one account before it.
    /// Banks attest one trace only if they all use [`MAX_TRACED_OPERATIONS`].
    pub max_later_operations: u64,
}

/// An operation, with the positions of the notes that it absorbs.
pub(super) type Absorption = (TracedOperation, Vec<u64>);
/// The cutoff of each account that has been held without interruption from before a balance order until now.
pub type HoldStarts = BTreeMap<AccountId, Sequence>;

impl<E: Environment, L: LedgerSource> Tracer<'_, E, L> {
    fn get_accounts(&self, group_index: u32) -> &[AccountId] {
        self.order.get_traced_accounts().chunks(MAX_STATEMENT_ACCOUNTS).nth(group_index as usize).unwrap_or_default()
    }

    /// Finds the held accounts of a balance order's group. A later answer differs only by lacking released accounts, so
    /// its length identifies it.
    pub async fn find_hold_starts(&self, group_index: u32) -> Result<HoldStarts> {
        if self.order.get_statement_scope().is_some() {
            return Ok(HoldStarts::new());
        }
        let (accounts, order_sequence) = (self.get_accounts(group_index), self.order.get_entry().sequence);
        let holds = self.query(FindHolds(accounts.to_vec())).await?.accounts;
        let starts = accounts.iter().zip(holds).filter_map(|(&account, holds)| Some((account, holds?.held_since)));
        Ok(starts.filter(|(_, held_since)| *held_since < order_sequence).collect())
    }

    /// Finds the tracing points of the accounts with `group_index`, or returns `None` if the order has no such group.
    pub async fn find_targets(&self, group_index: u32, months: Vec<Month>) -> Result<Option<TracingTargets>> {
        let accounts = self.get_accounts(group_index);
        if accounts.is_empty() {
            return Ok(None);
        }
        let sequences = self.query_list(FindOpenings(accounts.to_vec()), accounts.len()).await?;
        let order_sequence = self.order.get_entry().sequence;
        let items = sequences
            .into_iter()
            .zip(accounts.iter().copied())
            .filter_map(|(sequence, account)| Some((sequence.filter(|sequence| *sequence < order_sequence)?, account)));
        let read_opening = |expected, ProvenEntry { entry, operation, .. }| {
            let Operation::Account(body) = operation else { return Ok(None) };
            let AccountKind::Opening { account, tracing_point } = body.kind else { return Ok(None) };
            let opening = Opening { time_ms: entry.time_ms, month: body.header.month, tracing_point };
            Ok((account == expected).then_some((account, opening)))
        };
        let openings = self.read_entries(items.collect(), read_opening).await?.into_iter().collect();
        Ok(Some(TracingTargets { group_index, months, openings }))
    }

    /// Finds all that the order discloses of the accounts of `targets`, whose tracing keys are `keys`.
    pub async fn trace_accounts(
        &self,
        targets: TracingTargets,
        keys: &BTreeMap<Month, MonthTracingKeys>,
        hold_starts: &HoldStarts,
    ) -> Result<Trace> {
        let order_sequence = self.order.get_entry().sequence;
        let chains = list_chains(keys);
        let prefixes = self.find_prefixes(&chains, order_sequence).await?;
        let (chains, prefixes): (Vec<_>, Vec<_>) =
            chains.into_iter().zip(prefixes).filter(|(_, prefix)| prefix.length > 0).unzip();
        let scope = self.order.get_statement_scope();
        let (period, earlier_prefixes) = match scope {
            Some(scope) => {
                let period = self.find_boundary(scope.start_ms).await?..self.find_boundary(scope.end_ms).await?;
                (period.clone(), self.find_prefixes(&chains, period.start).await?)
            }
            None => (order_sequence..order_sequence, prefixes.clone()),
        };

        // The chains ascend by month, so each subaccount keeps its last operation.
        let mut last_operations = BTreeMap::new();
        for (chain, prefix) in chains.iter().zip(&earlier_prefixes) {
            if let Some(sequence) = prefix.last_sequence {
                last_operations
                    .insert((chain.account, chain.subaccount), (sequence, (chain.clone(), prefix.length - 1)));
            }
        }
        let initial_operations = self.read_entries(last_operations.into_values().collect(), read_operation).await?;
        let initial_states = initial_operations.into_iter().map(|(operation, _)| operation.state).collect();
        let mut trace = Trace::new(targets, initial_states);
        let create_activity = |&account: &AccountId| {
            (account, AccountActivity { held_since: hold_starts.get(&account).copied(), ..AccountActivity::default() })
        };
        let mut activities =
            BTreeMap::from_iter(self.get_accounts(trace.targets.group_index).iter().map(create_activity));
        for (chain, prefix) in chains.iter().zip(&earlier_prefixes).filter(|(_, prefix)| prefix.length > 0) {
            let activity = activities.entry(chain.account).or_default();
            activity.chains.push(chain.clone());
            activity.prefixes.push(*prefix);
        }
        match scope {
            Some(scope) if scope.start_ms > self.order.get_entry().time_ms => activities.clear(),
            Some(scope) => {
                let period_prefixes = self.find_prefixes(&chains, period.end).await?;
                let indexes =
                    select_indexes(&earlier_prefixes, &period_prefixes, &prefixes, self.max_later_operations)?;
                let first_unread =
                    indexes.iter().zip(&prefixes).map(|(read, all)| read.end..all.length.min(read.end + 1));
                for (TracedOperation { reference, time_ms, state, .. }, _) in
                    self.read_chains(&chains, first_unread.collect()).await?
                {
                    trace.search_ends.entry(state.account).or_insert(SearchEnd { reference, time_ms });
                }
                let absorptions = self.read_chains(&chains, indexes).await?;
                self.add_period(&mut trace, &mut activities, (scope, &period), absorptions).await?;
            }
            None => {}
        }
        trace.supplement = Some(self.find_supplement(activities, period).await?);
        Ok(trace)
    }

    /// Adds a statement's operations, notes and seizures. `absorptions` are those from the period's start on.
    async fn add_period(
        &self,
        trace: &mut Trace,
        activities: &mut BTreeMap<AccountId, AccountActivity>,
        (scope, period): (&StatementScope, &Range<Sequence>),
        absorptions: Vec<Absorption>,
    ) -> Result<()> {
        let notes = self.read_notes(&absorptions, period).await?;
        let times_ms = scope.start_ms..scope.end_ms;
        for (mut operation, positions) in absorptions {
            let own_notes = Vec::from_iter(positions.iter().filter_map(|position| notes.get(position).cloned()));
            let is_within_period = period.contains(&operation.reference.sequence);
            let mut times =
                own_notes.iter().map(|note| note.time_ms).chain(is_within_period.then_some(operation.time_ms));
            ensure!(times.all(|time_ms| times_ms.contains(&time_ms)), "the validator's bounds of the period are wrong");
            let activity = activities.entry(operation.state.account).or_default();
            if is_within_period {
                operation.has_undisclosed_notes = own_notes.len() < positions.len();
                trace.operations.push(TracedOperation { notes: own_notes, ..operation });
                activity.period_positions.extend(positions);
            } else {
                trace.late_notes.extend(own_notes.into_iter().map(|note| (operation.state.account, note)));
                activity.later_positions.extend(positions);
            }
        }
        for seizure in self.read_seizures(scope, period.end).await? {
            if period.contains(&seizure.reference.sequence) {
                trace.seizures.push(seizure);
            } else {
                activities.entry(seizure.account).or_default().earlier_seizures.push(seizure);
            }
        }
        // Anchors begin at multiples of 100 ms, so none before this time has a note of this entry or a later one.
        let first_traced_sequence = self.find_boundary(scope.compute_traced_times().start).await?;
        for (account, activity) in activities {
            if !trace.targets.has_all_operations(account, scope) {
                activity.first_traced_sequence = first_traced_sequence.0;
            }
        }
        Ok(())
    }

    /// Returns the first entry that is at `time_ms` or later, or the order's if that is earlier.
    async fn find_boundary(&self, time_ms: u64) -> Result<Sequence> {
        let entry = self.order.get_entry();
        if time_ms > entry.time_ms {
            return Ok(entry.sequence);
        }
        Ok(Sequence(self.query(CountEntriesBefore(time_ms)).await?).min(entry.sequence))
    }

    /// Reads the operations of each chain that have its element of `indexes`.
    pub(super) async fn read_chains(&self, chains: &[Chain], indexes: Vec<Range<u64>>) -> Result<Vec<Absorption>> {
        let operations =
            chains.iter().zip(indexes).flat_map(|(chain, indexes)| indexes.map(move |index| (chain, index)));
        let operations = Vec::from_iter(operations);
        let sequences = self.find_operations(&operations).await?;
        let items = sequences.into_iter().zip(operations).map(|(sequence, (chain, index))| {
            Ok((sequence.context("the validator lacks a tag between two others")?, (chain.clone(), index)))
        });
        self.read_entries(items.collect::<Result<_>>()?, read_operation).await
    }

    /// Reads the absorbed notes that the entries of `period` have created, by position.
    async fn read_notes(
        &self,
        absorptions: &[Absorption],
        period: &Range<Sequence>,
    ) -> Result<BTreeMap<u64, TracedNote>> {
        let bounds =
            self.query(GetFirstNotePosition(period.start)).await?..self.query(GetFirstNotePosition(period.end)).await?;
        let positions = absorptions.iter().flat_map(|(_, positions)| positions.iter().copied());
        let positions = Vec::from_iter(positions.filter(|position| bounds.contains(position)));
        check_count(positions.len() as u64)?;
        let origins = self.find_origins(positions).await?.into_iter();
        let items = origins.map(|(position, origin)| (origin.sequence, (position, origin.output_index)));
        let read_note = |(position, output_index), ProvenEntry { entry, operation, .. }| {
            let credit = find_credit(&operation, output_index);
            Ok(credit.map(|credit| {
                (position, TracedNote { reference: entry.to_reference(), time_ms: entry.time_ms, credit })
            }))
        };
        Ok(self.read_entries(items.collect(), read_note).await?.into_iter().collect())
    }

    pub(super) async fn find_origins(&self, mut positions: Vec<u64>) -> Result<Vec<(u64, LeafOrigin)>> {
        positions.sort_unstable();
        let queries = Vec::from_iter(
            positions.chunks(PAGE_SIZE).map(|page| self.query_list(FindLeafOrigins(page.to_vec()), page.len())),
        );
        let origins: Vec<LeafOrigin> = stream::iter(queries).buffered(CONCURRENT_PAGE_COUNT).try_concat().await?;
        Ok(positions.into_iter().zip(origins).collect())
    }

    /// Reads and verifies the entry of each item, and returns the results of `convert` in ledger order.
    pub(super) async fn read_entries<I: Send + 'static, T: Send + 'static>(
        &self,
        mut items: Vec<(Sequence, I)>,
        convert: fn(I, ProvenEntry) -> Result<Option<T>>,
    ) -> Result<Vec<T>> {
        items.sort_by_key(|(sequence, _)| *sequence);
        let (mut items, mut pages) = (items.into_iter(), Vec::new());
        while items.len() > 0 {
            pages.push(self.read_page(items.by_ref().take(PAGE_SIZE).collect(), convert));
        }
        stream::iter(pages).buffered(CONCURRENT_PAGE_COUNT).try_concat().await
    }

    pub(super) async fn read_page<I: Send + 'static, T: Send + 'static>(
        &self,
        items: Vec<(Sequence, I)>,
        convert: fn(I, ProvenEntry) -> Result<Option<T>>,
    ) -> Result<Vec<T>> {
        let (sequences, items): (Vec<_>, Vec<_>) = items.into_iter().unzip();
        let proven = self.query(GetEntries { sequences: sequences.clone(), certified_checkpoint: None }).await?;
        ensure!(
            proven.entries.iter().map(|proven| proven.entry.sequence).eq(sequences),
            "the validator returned other entries"
        );
        let order = self.order.clone();
        run_on_pool(self.context, move || {
            verify_entries(order.get_committees(), &proven)?;
            items.into_iter().zip(proven.entries).filter_map(|(item, entry)| convert(item, entry).transpose()).collect()
        })
        .await
    }

    pub(super) async fn query_list<T, Q>(&self, query: Q, expected_count: usize) -> Result<Vec<T>>
    where
        Q: TypedQuery<Output = Vec<T>> + Clone + Send,
    {
        let items = self.query(query).await?;
        ensure!(
            items.len() == expected_count,
            "the validator returned {} items, expected {expected_count}",
            items.len()
        );
        Ok(items)
    }

    /// Repeats `query` after a failure, so that a busy archive does not discard the pages that are already read.
    pub(super) async fn query<Q: TypedQuery + Clone + Send>(&self, query: Q) -> Result<Q::Output> {
        for _ in 1..QUERY_ATTEMPT_COUNT {
            match self.ledger.query(query.clone()).await {
                Ok(answer) => return Ok(answer),
                Err(error) => tracing::debug!("retrying a ledger query: {error:#}"),
            }
            self.context.sleep(QUERY_RETRY_DELAY).await;
        }
        self.ledger.query(query).await
    }
}

pub(super) fn check_count(count: u64) -> Result<(), TooManyOperations> {
    if count <= MAX_TRACED_OPERATIONS { Ok(()) } else { Err(TooManyOperations(count)) }
}

/// Returns the indexes to read in each chain, given its prefixes before the period's start, its end and the order.
///
/// No choice of the period excludes the operations after it, so their number must not fail a statement. If they exceed
/// `max_later_operations`, the longest chains are truncated to equal shares of what the others leave.
fn select_indexes(
    before_start: &[ChainPrefix],
    before_end: &[ChainPrefix],
    before_order: &[ChainPrefix],
    max_later_operations: u64,
) -> Result<Vec<Range<u64>>, TooManyOperations> {
    let subtract_lengths =
        |(longer, shorter): (&ChainPrefix, &ChainPrefix)| longer.length.saturating_sub(shorter.length);
    check_count(before_end.iter().zip(before_start).map(subtract_lengths).fold(0, u64::saturating_add))?;
    let mut later_counts = Vec::from_iter((0..).zip(before_order.iter().zip(before_end).map(subtract_lengths)));
    later_counts.sort_by_key(|&(_, count)| count);
    let mut indexes = Vec::from_iter(before_start.iter().zip(before_end).map(|(start, end)| start.length..end.length));
    let mut remaining_count = max_later_operations;
    for (&(chain_index, count), chain_count) in later_counts.iter().zip((1..=later_counts.len()).rev()) {
        let count = count.min(remaining_count / chain_count as u64);
        indexes[chain_index].end += count;
        remaining_count -= count;
    }
    Ok(indexes)
}

fn list_chains(keys: &BTreeMap<Month, MonthTracingKeys>) -> Vec<Chain> {
    let mut chains = Vec::new();
    for (&month, keys) in keys {
        for (&account, key) in keys {
            let subaccounts = (0..Subaccount::COUNT).flat_map(Subaccount::try_from);
            chains.extend(subaccounts.map(|subaccount| Chain { account, month, subaccount, key: key.clone() }));
        }
    }
    chains
}

/// Returns the operation with `index` in `chain`, or `None` if the entry only has the index key of that tag.
fn read_operation(
    (chain, index): (Chain, u64),
    ProvenEntry { entry, operation, .. }: ProvenEntry,
) -> Result<Option<Absorption>> {
    let (content, debit) = match operation.to_proven_body() {
        Some(ProvenBody::Sweep(body)) => (read_transition(&chain, index, &body.transition)?, Debit::Nothing),
        Some(ProvenBody::Account(body)) => {
            let debit = match body.kind {
                AccountKind::Private { withdrawal, .. } => Debit::Private {
                    escrow_elements: body.escrow_ciphertext,
                    withdrawal: withdrawal.map(|withdrawal| (withdrawal.paying_bank, withdrawal.amount.into())),
                },
                AccountKind::Opening { .. } => Debit::Nothing,
                AccountKind::Burn { amount, .. } => Debit::Burn(amount.into()),
            };
            (read_transition(&chain, index, &body.transition)?, debit)
        }
        Some(ProvenBody::Payment(_)) | None => return Ok(None),
    };
    let (reference, time_ms) = (entry.to_reference(), entry.time_ms);
    Ok(content.map(|(state, positions)| {
        (
            TracedOperation { reference, time_ms, state, debit, notes: Vec::new(), has_undisclosed_notes: false },
            positions,
        )
    }))
}

fn read_transition<const NOTE_COUNT: usize, const ELEMENT_COUNT: usize>(
    &Chain { account, month, subaccount, ref key }: &Chain,
    index: u64,
    transition: &TransitionInputs<NOTE_COUNT, ELEMENT_COUNT>,
) -> Result<Option<(TracedState, Vec<u64>)>> {
    let &TransitionInputs { tracing_tag, ephemeral_key, balance_ciphertext, ref position_ciphertext, .. } = transition;
    if tracing_tag != key.derive_tag(subaccount, index) {
        return Ok(None);
    }
    let Ok(positions) = key.decrypt_positions::<NOTE_COUNT, ELEMENT_COUNT>(&ephemeral_key, position_ciphertext) else {
        bail!("an operation of account {account} was committed with a forged proof");
    };
    let state = TracedState { account, subaccount, month, ephemeral_key, balance_ciphertext };
    Ok(Some((state, positions.into_iter().flatten().collect())))
}

/// Returns the origin of output `output_index` of `operation`, unless it is a registration's note or a change.
pub(super) fn find_credit(operation: &Operation, output_index: u64) -> Option<Credit> {
    match operation {
        Operation::Bank(SignedAction { bank, action: BankAction::Deposit(deposit), .. }) => {
            Some(Credit::Deposit(*bank, deposit.amount))
        }
        Operation::Effect(OrderEffect::Credit { amount, .. }) => Some(Credit::Seizure(*amount)),
        _ => {
            let (escrow, _) = operation.to_proven_body()?.get_escrow().filter(|_| output_index == 1)?;
            Some(Credit::Payment(escrow.into()))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each element of `lengths` has those of one chain before the period's start, its end and the order.
    fn select_from_lengths(lengths: &[[u64; 3]]) -> Result<Vec<Range<u64>>, u64> {
        let [start, end, order] = [0, 1, 2].map(|index| {
            Vec::from_iter(lengths.iter().map(|lengths| ChainPrefix { length: lengths[index], last_sequence: None }))
        });
        select_indexes(&start, &end, &order, MAX_TRACED_OPERATIONS).map_err(|TooManyOperations(count)| count)
    }

    #[test]
    fn fails_only_for_the_operations_within_the_period() {
        assert_eq!(select_from_lengths(&[[5, 7, 400_007], [0, 0, 100_000]]), Ok(vec![5..400_007, 0..100_000]));
        assert_eq!(
            select_from_lengths(&[[5, 7, 9_000_000], [0, 3, 13], [0, 0, 600_000], [4, 4, 4]]),
            Ok(vec![5..250_002, 0..13, 0..249_995, 4..4])
        );
        assert_eq!(select_from_lengths(&[[1, 500_000, 500_000], [0, 1, 2]]), Ok(vec![1..500_000, 0..2]));
        assert_eq!(select_from_lengths(&[[0, 500_000, 500_000], [0, 1, 2]]), Err(500_001));
    }

    /// Empty operations count, and one subaccount can make them all within a day.
    #[test]
    #[should_panic(expected = "the account's own operations fail its statement")]
    fn known_issue_debtor_fails_its_statement_with_empty_operations() {
        let result = select_from_lengths(&[[0, MAX_TRACED_OPERATIONS + 1, MAX_TRACED_OPERATIONS + 1]]);
        assert!(result.is_ok(), "the account's own operations fail its statement");
    }
}
