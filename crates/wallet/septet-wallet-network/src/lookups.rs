//! Finds states, outputs and the payments of requests at the banks, by private reads.

use crate::operations::convert_body;
use crate::reads::{ContextQuery, KeyMatch, LookupKey, round_start, select_cover_start};
use crate::records::Key;
use crate::witness::{MAX_READ_CONTEXT_AGE, NoteCount};
use crate::{Banks, Mail, Network, NetworkError, Result, is_outdated};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rayon::prelude::*;
use septet_account::{Answer, CommittedOperation, Delivery, Input, RequestTag};
use septet_api::reads::{MAX_TABLES, PathRow, get_window};
use septet_crypto::{Nullifier, PartialNoteTree};
use septet_ledger::view::{BucketEntry, NullifierPrefix, PositionedOperation};
use septet_ledger::{Anchor, Height, Sequence};
use std::collections::{BTreeMap, BTreeSet};
use tokio::sync::oneshot;

/// The wallet remembers the search of this many unspent nullifiers. A scan of all chains has 64.
const MAX_UNSPENT_NULLIFIERS: usize = 256;

/// The end of the ledger as three banks know it.
pub(crate) struct Horizon {
    /// It has every note that had committed at `time_ms`.
    pub anchor: Anchor,
    /// The anchor's frontier.
    pub nodes: PartialNoteTree,
    pub time_ms: u64,
}

/// The end of a search for the payments of requests. The default is the account's registration.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct SearchCursor {
    /// The search has covered all blocks up to this ledger time.
    pub time_ms: u64,
    note_count: Option<u64>,
    /// The time of the newest restart that `note_count` reflects.
    restart_time_ms: u64,
}

/// For each request's tag, the end of its search and the nullifier prefixes of the payments that it has found.
pub(crate) type RequestLookups = BTreeMap<[u8; 16], (u64, Vec<NullifierPrefix>)>;

type OutputSender = oneshot::Sender<Result<Option<Delivery>>>;

/// The positions that wait for a read. One read takes all of them, since its cost depends mostly on the windows.
#[derive(Default)]
pub(crate) struct OutputQueue {
    waiting: Mutex<Vec<(u64, OutputSender)>>,
    read_lock: tokio::sync::Mutex<()>,
}

pub(crate) fn convert_entry(&BucketEntry { position, reference, time_ms, output }: &BucketEntry) -> Delivery {
    Delivery { reference, time_ms, position, output }
}

impl Network {
    pub(crate) async fn fetch_horizon(&self, banks: &Banks) -> Result<Horizon> {
        let mut context = banks.fetch_context(&ContextQuery::default()).await?;
        let mut certified = context.certified_checkpoint.clone();
        // Two of the three may lie while the third is cut off.
        if is_outdated(certified.checkpoint.time_ms) {
            certified = banks.fetch_status(Height::ZERO, true).await?.certified_checkpoint;
        }
        let (note_count, time_ms) = (certified.checkpoint.note_count, certified.checkpoint.time_ms);
        if context.certified_checkpoint.checkpoint.anchor.note_count < note_count {
            context = banks.wait_for_context(PathRow::default(), Height::ZERO, note_count).await?;
        }
        self.shared.state.ledger_data.record_checkpoint(&context.certified_checkpoint);
        Ok(Horizon { anchor: context.certified_checkpoint.checkpoint.anchor, nodes: context.nodes, time_ms })
    }

    /// Returns the matches of `keys` up to `note_count`. The search of each starts at its position, or at the registration.
    async fn look_up_keys(
        &self,
        banks: &Banks,
        keys: impl Iterator<Item = (LookupKey, Option<u64>)>,
        note_count: u64,
    ) -> Result<Vec<KeyMatch>> {
        let first_position = self.get_registration().map_or(0, |registration| registration.position);
        let starts =
            BTreeMap::from_iter(keys.map(|(key, start)| (key, start.unwrap_or(first_position).min(note_count))));
        let mut rounded_starts = starts.clone();
        rounded_starts.values_mut().for_each(|start| *start = round_start(*start..note_count).start);
        let mut matches = Vec::new();
        loop {
            let (new_matches, end) = banks.look_up_keys(&rounded_starts, note_count, MAX_TABLES).await?;
            matches.extend(new_matches.into_iter().filter(|found| found.position >= starts[&found.key]));
            if end == note_count {
                return Ok(matches);
            }
            rounded_starts.values_mut().for_each(|start| *start = end.max(*start));
        }
    }

    /// Returns the first leaves of the operations whose first nullifiers start like `nullifiers`.
    /// None of them is spent before `start`.
    async fn look_up_nullifiers(
        &self,
        nullifiers: &[Nullifier],
        start: Option<u64>,
    ) -> Result<(Vec<KeyMatch>, Horizon)> {
        let banks = self.shared.create_bank_session();
        let horizon = self.fetch_horizon(&banks).await?;
        let get_ends = || self.lock_records().get_value(&Key::UnspentNullifiers).unwrap_or_default();
        let (ends, note_count): (BTreeMap<NullifierPrefix, u64>, _) = (get_ends(), horizon.anchor.note_count);
        let prefixes = Vec::from_iter(nullifiers.iter().map(NullifierPrefix::from));
        let keys = Vec::from_iter(
            prefixes.iter().map(|prefix| (LookupKey::Change(*prefix), ends.get(prefix).copied().max(start))),
        );
        let matches = self.look_up_keys(&banks, keys.into_iter(), note_count).await?;

        let mut ends: BTreeMap<_, _> = get_ends();
        let is_unspent = |prefix: &&NullifierPrefix| matches.iter().all(|found| found.nullifier_prefix != **prefix);
        // The later nullifiers of a long round are far ahead of their chains.
        ends.extend(
            prefixes.iter().filter(is_unspent).take(MAX_UNSPENT_NULLIFIERS / 4).map(|prefix| (*prefix, note_count)),
        );
        let mut ends = Vec::from_iter(ends);
        ends.sort_by_key(|(_, end)| std::cmp::Reverse(*end));
        ends.truncate(MAX_UNSPENT_NULLIFIERS);
        self.lock_records().set_value(Key::UnspentNullifiers, &BTreeMap::from_iter(ends));
        Ok((matches, horizon))
    }

    /// No bank learns a nullifier or a position. The operations have no certificates, since three banks agree on them.
    pub(crate) async fn find_states(&self, nullifiers: &[Nullifier]) -> Result<Answer> {
        let start = self.lock_records().get_value(&Key::ScannedStates);
        let (matches, horizon) = self.look_up_nullifiers(nullifiers, start).await?;
        let earlier_end = self.lock_records().get_value(&Key::StateHorizon).unwrap_or(u64::MAX);
        self.lock_records().set_value(Key::StateHorizon, &horizon.anchor.note_count.min(earlier_end));
        let (mut operations, note_count) = (Vec::new(), horizon.anchor.note_count);
        if !matches.is_empty() {
            let context = self.wait_for_context(NoteCount::Secret(note_count), MAX_READ_CONTEXT_AGE).await?;
            let parameters = self.shared.fetch_parameters(&context).await?;
            let positions = Vec::from_iter(BTreeSet::from_iter(matches.iter().map(|found| found.position)));
            for found in self.shared.create_bank_session().fetch_operations(&positions, note_count).await? {
                // Another operation can have the same prefix.
                if found.operation.to_proven_body().is_some_and(|body| nullifiers.contains(&body.get_first_nullifier()))
                {
                    let PositionedOperation { position, sequence, time_ms, operation } = found;
                    let (body, receipt) = (convert_body(&operation, &parameters)?, Vec::new());
                    operations.push(CommittedOperation { sequence, time_ms, position, body, receipt });
                }
            }
        }
        Ok(Answer::Operations { operations, time_ms: horizon.time_ms })
    }

    /// Records that the core has saved a complete scan, so that the next one starts where this one has ended.
    pub fn record_complete_scan(&self) {
        let mut records = self.lock_records();
        if let Some(end) = records.get_value::<u64>(&Key::StateHorizon) {
            records.set_value(Key::ScannedStates, &end);
            records.delete_value(&Key::StateHorizon);
        }
    }

    pub(crate) async fn find_notices(&self, nullifiers: &[Nullifier], min_position: u64) -> Result<Answer> {
        let start = Some(min_position).max(self.get_registration().map(|registration| registration.position));
        let (matches, horizon) = self.look_up_nullifiers(nullifiers, start).await?;
        let positions = Vec::from_iter(matches.iter().map(|found| found.position + 1));
        let mut outputs = Vec::new();
        for delivery in self.fetch_outputs(&horizon, positions).await? {
            // Another operation with the same prefix only has an output that the payee cannot decrypt.
            let found = matches.iter().find(|found| found.position + 1 == delivery.position);
            let has_prefix =
                |nullifier: &&Nullifier| found.is_some_and(|found| found.nullifier_prefix == (*nullifier).into());
            outputs.extend(nullifiers.iter().find(has_prefix).map(|nullifier| (*nullifier, delivery)));
        }
        Ok(Answer::Spends { outputs, time_ms: horizon.time_ms })
    }

    /// Reads the outputs at those `positions` that are under the anchor, and keeps the paths of the account's own.
    async fn fetch_outputs(&self, horizon: &Horizon, mut positions: Vec<u64>) -> Result<Vec<Delivery>> {
        let Horizon { anchor, nodes, .. } = horizon;
        positions.retain(|&position| position < anchor.note_count);
        positions.sort_unstable();
        positions.dedup();
        let cover_start = select_cover_start(0, anchor.note_count);
        let notes = self.shared.create_bank_session().fetch_notes(anchor, nodes, &positions, cover_start).await?;
        for entry in notes.entries.iter().filter(|entry| self.state.keys.decrypt_note(&entry.output).is_some()) {
            self.store_path(entry.position, &notes.nodes, anchor.note_count);
        }
        Ok(notes.entries.iter().map(convert_entry).collect())
    }

    pub(crate) async fn read_output(&self, position: u64) -> Result<Option<Delivery>> {
        let queue = &self.state.output_queue;
        loop {
            let (sender, mut receiver) = oneshot::channel();
            queue.waiting.lock().push((position, sender));
            let _guard = tokio::select! {
                biased;
                result = &mut receiver => match result {
                    Ok(result) => return result,
                    // The request that had taken the position was dropped.
                    Err(_) => continue,
                },
                guard = queue.read_lock.lock() => guard,
            };
            // An absent position is final, so the horizon must be later than each of these requests.
            let waiting = std::mem::take(&mut *queue.waiting.lock());
            let horizon = self.fetch_horizon(&self.shared.create_bank_session()).await;
            let positions = waiting.iter().map(|(position, _)| *position).collect();
            let deliveries = async { self.fetch_outputs(&horizon?, positions).await }.await;
            for (position, sender) in waiting {
                let find_delivery =
                    |deliveries: &Vec<Delivery>| deliveries.iter().find(|found| found.position == position).copied();
                // The receiver may have been dropped.
                let _ = sender.send(deliveries.as_ref().map(find_delivery).map_err(Clone::clone));
            }
            if let Ok(result) = receiver.try_recv() {
                return result;
            }
        }
    }

    /// Returns the last output of the entry at `sequence`, or `None` if it has none. Banks see only a few covers.
    pub(crate) async fn find_last_output(&self, sequence: Sequence) -> Result<Option<Delivery>> {
        let horizon = self.fetch_horizon(&self.shared.create_bank_session()).await?;
        // The search ends at the first position of a later entry, and `last` is the output before `positions`.
        let (mut positions, mut last) = (0..horizon.anchor.note_count, None);
        let mut estimate = positions.end.saturating_sub(2);
        while !positions.is_empty() {
            let start = if positions.contains(&estimate) { estimate } else { positions.start.midpoint(positions.end) };
            let probes = start..positions.end.min(start + 2);
            let outputs = try_join_all(probes.clone().map(|position| self.read_output(position))).await?;
            for (position, output) in probes.zip(outputs) {
                // The notes of a test network's base state have no entry, and precede all others.
                if output.is_none_or(|output| output.reference.sequence <= sequence) {
                    (positions.start, last) = (position + 1, output);
                } else {
                    positions.end = positions.end.min(position);
                }
                // Nearly every entry has two leaves.
                let extrapolate = |output: Delivery| {
                    sequence
                        .0
                        .saturating_mul(2)
                        .saturating_add(position)
                        .saturating_sub(2 * output.reference.sequence.0)
                };
                estimate = output.map_or(u64::MAX, extrapolate);
            }
            if last.is_some_and(|last| last.reference.sequence == sequence) {
                estimate = positions.start;
            }
        }
        Ok(last.filter(|last| last.reference.sequence == sequence))
    }

    /// Returns the ledger's time at the last accepted [`Self::find_request_payments`]. The next one needs every request
    /// that was payable since.
    pub fn get_request_search_time_ms(&self) -> u64 {
        self.lock_records().get_value(&Key::RequestSearchTime).unwrap_or_default()
    }

    /// Finds the payments of the requests with `tags` that no accepted call has found.
    pub async fn find_request_payments(&self, tags: &[RequestTag]) -> Result<Mail> {
        self.read_mail_consistently(|| async {
            let banks = self.shared.create_bank_session();
            let horizon = self.fetch_horizon(&banks).await?;
            let known: RequestLookups = self.lock_records().get_value(&Key::RequestLookups).unwrap_or_default();
            let (mut keys, mut lookups) = (Vec::new(), RequestLookups::new());
            for tag in tags {
                let (end, prefixes) = known.get(&tag.0.0).cloned().unzip();
                keys.push((LookupKey::Request(*tag), end));
                lookups.insert(tag.0.0, (horizon.anchor.note_count, prefixes.unwrap_or_default()));
            }
            let mut matches = self.look_up_keys(&banks, keys.into_iter(), horizon.anchor.note_count).await?;
            matches.sort_by_key(|found| found.position);
            let get_tag = |found: &KeyMatch| if let LookupKey::Request(tag) = found.key { tag.0.0 } else { [0; 16] };
            let mut mail = Mail::default();
            // Reading a copy of a payment's tag would show a bank who has received the original.
            loop {
                matches.retain(|found| {
                    lookups
                        .get(&get_tag(found))
                        .is_some_and(|(_, prefixes)| !prefixes.contains(&found.nullifier_prefix))
                });
                let mut groups = BTreeSet::new();
                let round =
                    Vec::from_iter(matches.extract_if(.., |found| groups.insert((found.key, found.nullifier_prefix))));
                if round.is_empty() {
                    break;
                }
                let by_position = BTreeMap::from_iter(round.iter().map(|found| (found.position, found)));
                for delivery in self.fetch_outputs(&horizon, by_position.keys().copied().collect()).await? {
                    if let Some(found) = by_position.get(&delivery.position)
                        && self.state.keys.decrypt_note(&delivery.output).is_some()
                    {
                        lookups.entry(get_tag(found)).or_default().1.push(found.nullifier_prefix);
                        mail.inputs.push(Input::Receive(delivery.into()));
                    }
                }
            }
            mail.progress.request_ends = Some((lookups, horizon.time_ms));
            Ok(mail)
        })
        .await
    }

    /// Returns the outputs after `cursor` that pay the requests of `list_tags`, and the end of the search.
    ///
    /// It calls `list_tags` once that end is fixed, so a request that the list lacks has no payment before it.
    pub async fn search_requests<E: From<NetworkError>, F: Future<Output = Result<Vec<RequestTag>, E>>>(
        &self,
        cursor: SearchCursor,
        list_tags: impl FnOnce() -> F,
    ) -> Result<(Vec<Delivery>, SearchCursor), E> {
        let (banks, restart_time_ms) = (self.shared.create_bank_session(), self.get_restart_time_ms());
        let horizon = self.fetch_horizon(&banks).await?;
        let (start, note_count) =
            (cursor.note_count.filter(|_| cursor.restart_time_ms == restart_time_ms), horizon.anchor.note_count);
        let keys = Vec::from_iter(list_tags().await?.into_iter().map(|tag| (LookupKey::Request(tag), start)));
        let matches = self.look_up_keys(&banks, keys.into_iter(), note_count).await?;
        let deliveries = self.fetch_outputs(&horizon, matches.iter().map(|found| found.position).collect()).await?;
        Ok((deliveries, SearchCursor { time_ms: horizon.time_ms, note_count: Some(note_count), restart_time_ms }))
    }

    /// Returns the account's outputs from `start` to the end of its window, that end, and the end of the ledger.
    pub(crate) async fn scan_window(&self, start: u64) -> Result<(Vec<Delivery>, u64, u64)> {
        let banks = self.shared.create_bank_session();
        let note_count = self.fetch_horizon(&banks).await?.anchor.note_count;
        if start >= note_count {
            return Ok((Vec::new(), start, note_count));
        }
        let end = get_window(start, note_count).end;
        let (entries, keys) = (banks.fetch_outputs(start..end).await?, self.state.keys.clone());
        let decrypt_outputs = move || {
            entries.par_iter().filter(|entry| keys.decrypt_note(&entry.output).is_some()).map(convert_entry).collect()
        };
        Ok((
            tokio::task::spawn_blocking(decrypt_outputs).await.map_err(NetworkError::from_unavailable)?,
            end,
            note_count,
        ))
    }
}
