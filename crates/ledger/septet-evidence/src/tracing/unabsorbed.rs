//! Finds the money that accounts own outside their states, as far as that needs no decryption of a payment to or from
//! another account.
//!
//! A note counts as unspent only if every later operation of its owner has been read, and the first circuit cannot have
//! spent it. A seizure relies on that, and would otherwise create money.

use super::tags::{Chain, ChainPrefix};
use super::trace::{Credit, Debit, Supplement, TracedNote, TracedOperation, TracedSeizure};
use super::tracer::{Absorption, CONCURRENT_PAGE_COUNT, check_count, find_credit};
use super::{MAX_TRACED_OPERATIONS, Tracer};
use crate::LedgerSource;
use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use septet_crypto::{AccountId, Amount, EscrowCiphertext, Subaccount, derive_account_tag};
use septet_ledger::execution::get_public_note;
use septet_ledger::view::{BucketKey, GetBucket, GetFirstNotePosition, ProvenEntry};
use septet_ledger::{NoteTag, Sequence};
use septet_link::Environment;
use std::collections::{BTreeSet, HashSet};
use std::ops::Range;

/// What the tracer has read of one account.
#[derive(Default)]
pub(super) struct AccountActivity {
    pub chains: Vec<Chain>,
    /// The prefix of each chain before the period.
    pub prefixes: Vec<ChainPrefix>,
    /// The chains have every operation from this entry to the period's end.
    pub first_traced_sequence: u64,
    /// The cutoff since which the account has been held. Only a balance inquiry has it.
    pub held_since: Option<Sequence>,
    pub earlier_seizures: Vec<TracedSeizure>,
    /// The notes that operations have absorbed within the period.
    pub period_positions: HashSet<u64>,
    /// The notes that the operations which were read have absorbed after it.
    pub later_positions: HashSet<u64>,
}

/// The bounds that all accounts of a trace share.
struct SearchBounds {
    period: Range<Sequence>,
    end_position: u64,
    first_circuit_end: Sequence,
}

/// A deposit, a seizure's proceeds or, without `note`, the flagged note of a registration.
struct PublicNote {
    sequence: Sequence,
    position: u64,
    note: Option<TracedNote>,
}

impl<E: Environment, L: LedgerSource> Tracer<'_, E, L> {
    pub(super) async fn find_supplement(
        &self,
        activities: impl IntoIterator<Item = (AccountId, AccountActivity)>,
        period: Range<Sequence>,
    ) -> Result<Supplement> {
        let end_position = self.query(GetFirstNotePosition(period.end)).await?;
        let bounds = SearchBounds { period, end_position, first_circuit_end: self.find_first_circuit_end().await? };
        let searches = Vec::from_iter(
            activities.into_iter().map(|(account, activity)| self.search_account(account, activity, &bounds)),
        );
        let (mut parts, mut all) = (stream::iter(searches).buffered(CONCURRENT_PAGE_COUNT), Supplement::default());
        while let Some(part) = parts.try_next().await? {
            all.unabsorbed_notes.extend(part.unabsorbed_notes);
            all.unburned_amounts.extend(part.unburned_amounts);
            all.earlier_seized_accounts.extend(part.earlier_seized_accounts);
            all.first_circuit_accounts.extend(part.first_circuit_accounts);
            if self.order.get_statement_scope().is_none() {
                // Fewer notes only lower a balance.
                all.unabsorbed_notes.truncate(MAX_TRACED_OPERATIONS as usize);
            }
            check_count(all.unabsorbed_notes.len() as u64)?;
        }
        Ok(all)
    }

    async fn search_account(
        &self,
        account: AccountId,
        activity: AccountActivity,
        SearchBounds { period, end_position, first_circuit_end }: &SearchBounds,
    ) -> Result<Supplement> {
        let mut notes = self.read_public_notes(account, *end_position).await?;
        let registration = notes.iter().find(|note| note.note.is_none() && note.sequence < *first_circuit_end);
        let registration = registration.map(|note| (note.sequence, note.position));
        notes.retain(|note| note.note.is_some());
        let starts = (notes.iter().map(|note| note.sequence))
            .chain(activity.earlier_seizures.iter().map(|seizure| seizure.reference.sequence))
            .chain(registration.map(|(sequence, _)| sequence))
            .chain(activity.held_since);
        let starts = starts.filter(|start| (activity.first_traced_sequence..period.start.0).contains(&start.0));
        let starts = Vec::from_iter(starts.chain([period.start]).collect::<BTreeSet<_>>());
        let (start, absorptions) = self.read_earlier_operations(&activity, &starts).await?;
        let mut spent_positions = activity.period_positions;
        spent_positions.extend(absorptions.iter().flat_map(|(_, positions)| positions));
        let is_absorbed =
            |position| spent_positions.contains(&position) || activity.later_positions.contains(&position);

        // The first circuit needs a flagged note, which descends from the registration's, and refuses a held account.
        let has_flag = registration.is_some_and(|(_, position)| !is_absorbed(position));
        let untraced_spending_end =
            if has_flag { activity.held_since.unwrap_or(period.end).min(*first_circuit_end) } else { Sequence(0) };
        let is_unabsorbed = |&PublicNote { sequence, position, .. }: &PublicNote| {
            if period.contains(&sequence) {
                return !is_absorbed(position);
            }
            sequence >= start.max(untraced_spending_end) && !spent_positions.contains(&position)
        };
        let mut notes = Vec::from_iter(notes.into_iter().filter(is_unabsorbed).filter_map(|note| note.note));
        if let Some(held_since) = activity.held_since {
            notes.extend(self.find_unabsorbed_transfers(&absorptions, held_since).await?);
        }
        let seizures = &activity.earlier_seizures;
        let traced_seizures = &seizures[seizures.partition_point(|seizure| seizure.reference.sequence < start)..];
        let unburned_amount = compute_unburned_amount(traced_seizures, &absorptions);
        Ok(Supplement {
            unabsorbed_notes: notes.into_iter().map(|note| (account, note)).collect(),
            unburned_amounts: (unburned_amount.0 > 0).then_some((account, unburned_amount)).into_iter().collect(),
            earlier_seized_accounts: (traced_seizures.len() < seizures.len()).then_some(account).into_iter().collect(),
            first_circuit_accounts: (untraced_spending_end > period.start).then_some(account).into_iter().collect(),
        })
    }

    /// Returns the public notes of `account` before `end_position`, in ledger order.
    async fn read_public_notes(&self, account: AccountId, end_position: u64) -> Result<Vec<PublicNote>> {
        let (tag, mut items, mut next_position) = (NoteTag(derive_account_tag(&account)), Vec::new(), Some(0));
        while let Some(start) = next_position {
            let bucket = self.query(GetBucket::for_key(BucketKey::for_account(&tag), 32, start..end_position)).await?;
            let entries = bucket.entries.iter().filter(|entry| entry.output.tag == tag);
            items.extend(entries.map(|entry| (entry.reference.sequence, (account, entry.position))));
            next_position = bucket.next_position;
        }
        let read_note = |(account, position), ProvenEntry { entry, operation, .. }| {
            let note = find_credit(&operation, 0).map(|credit| TracedNote {
                reference: entry.to_reference(),
                time_ms: entry.time_ms,
                credit,
            });
            let is_own = get_public_note(&operation).is_some_and(|note| note.owner == account);
            Ok(is_own.then_some(PublicNote { sequence: entry.sequence, position, note }))
        };
        self.read_entries(items, read_note).await
    }

    /// Reads all operations from one of `starts` to the period, and returns that start. It is the first one, unless that
    /// has too many operations. The last of `starts` must be the period's.
    async fn read_earlier_operations(
        &self,
        AccountActivity { chains, prefixes, .. }: &AccountActivity,
        mut starts: &[Sequence],
    ) -> Result<(Sequence, Vec<Absorption>)> {
        while starts.len() > 1 {
            let skipped = self.find_prefixes(chains, starts[0]).await?;
            let indexes = Vec::from_iter(skipped.iter().zip(prefixes).map(|(start, end)| start.length..end.length));
            let count: u64 = indexes.iter().map(|range| range.end.saturating_sub(range.start)).sum();
            if count <= self.max_later_operations {
                return Ok((starts[0], self.read_chains(chains, indexes).await?));
            }
            starts = &starts[starts.len().div_ceil(8)..];
        }
        Ok((starts[0], Vec::new()))
    }

    /// Returns the outputs of subaccounts 1 to 63 after `held_since` that none of `absorptions` has absorbed. Under a hold,
    /// the circuit lets those pay only their own account, so their escrows disclose no payment.
    async fn find_unabsorbed_transfers(
        &self,
        absorptions: &[Absorption],
        held_since: Sequence,
    ) -> Result<Vec<TracedNote>> {
        let to_note = |&TracedOperation { reference, time_ms, ref state, ref debit, .. }: &TracedOperation| {
            let &Debit::Private { escrow_elements: elements, .. } = debit else { return None };
            let credit = Credit::Payment(EscrowCiphertext { ephemeral_key: state.ephemeral_key, elements }.into());
            let is_transfer = state.subaccount != Subaccount::MAIN && reference.sequence > held_since;
            is_transfer.then_some(TracedNote { reference, time_ms, credit })
        };
        let mut notes = Vec::from_iter(absorptions.iter().filter_map(|(operation, _)| to_note(operation)));
        let Some(first_note) = notes.first() else { return Ok(notes) };
        let first_position = self.query(GetFirstNotePosition(first_note.reference.sequence)).await?;
        let positions = absorptions.iter().flat_map(|(_, positions)| positions.iter().copied());
        let origins = self.find_origins(positions.filter(|position| *position >= first_position).collect()).await?;
        let absorbed_sequences = BTreeSet::from_iter(origins.into_iter().map(|(_, origin)| origin.sequence));
        notes.retain(|note| !absorbed_sequences.contains(&note.reference.sequence));
        Ok(notes)
    }
}

/// Returns what remains of `seizures` after the burns among `absorptions`. A burn of more belongs to an earlier seizure.
fn compute_unburned_amount(seizures: &[TracedSeizure], absorptions: &[Absorption]) -> Amount {
    let burns = absorptions.iter().filter_map(|(operation, _)| {
        let Debit::Burn(amount) = operation.debit else { return None };
        Some((operation.reference.sequence, -i128::from(amount.0)))
    });
    let seizures = seizures.iter().map(|seizure| (seizure.reference.sequence, i128::from(seizure.amount.0)));
    let mut changes = Vec::from_iter(seizures.chain(burns));
    changes.sort_unstable();
    let amount = changes.into_iter().fold(0, |amount, (_, change)| (amount + change).max(0));
    // Execution keeps a floor below 2^64.
    Amount(amount.try_into().unwrap_or(u64::MAX))
}
