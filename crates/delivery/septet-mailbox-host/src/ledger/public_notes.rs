//! The keys of the recent registrations, deposits and seizures, from which the host computes each cohort's filter.

use std::{collections::VecDeque, convert::Infallible, ops::Range, time::Duration};

use anyhow::{Context as _, Result, bail, ensure};
use futures::{StreamExt as _, stream::FuturesUnordered};
use rand::seq::SliceRandom as _;
use septet_api::reads::{DirectoryLayout, ReadRequest, Share, Table, TableRead, verify_row};
use septet_crypto::{BankId, MAX_FAULTY_BANKS};
use septet_ledger::view::{BucketKey, GetBucket};
use septet_mailbox::{ACCOUNT_KEY_BITS, GetPublicNoteFilter, MAX_COHORT_BITS, PublicNoteFilter, Refusal, RefusalCode};
use tokio::time::{sleep, timeout};

use super::{ANCHOR_TIMEOUT, Ledger};

/// A new process reads the keys of this many positions, which are 12 hours at 3,000 payments/s.
const INITIAL_POSITION_COUNT: u64 = 1 << 28;
/// The keys of each longest prefix. All prefixes together take at most 64 MiB.
const MAX_KEYS_PER_PREFIX: usize = 4_096;
/// So many keys set most bits of a filter, so the host reads no more for one request.
const MAX_FILTER_KEYS: usize = 32_768;
/// Another bank is asked after each such time without an answer.
const HEDGE_DELAY: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The keys of some public notes with their ascending positions, and the end of the positions that they cover.
type KeyPage = (Vec<(BucketKey, u64)>, u64);

#[derive(Clone, Default)]
struct PrefixKeys {
    /// `keys` lacks the notes before this position.
    start: u64,
    keys: VecDeque<(BucketKey, u64)>,
}

#[derive(Default)]
pub struct PublicNoteIndex {
    /// Empty until the host has a checkpoint.
    prefixes: Vec<PrefixKeys>,
    end: u64,
    /// The time of the newest restart of the ledger that the positions reflect.
    restart_time_ms: u64,
}

impl PublicNoteIndex {
    fn new(start: u64, restart_time_ms: u64) -> Self {
        let prefixes = vec![PrefixKeys { start, keys: VecDeque::new() }; 1 << MAX_COHORT_BITS];
        Self { prefixes, end: start, restart_time_ms }
    }

    fn append_page(&mut self, (keys, end): KeyPage) {
        for (key, position) in keys {
            let prefix = &mut self.prefixes[key.0 as usize >> (ACCOUNT_KEY_BITS - MAX_COHORT_BITS)];
            if prefix.keys.len() == MAX_KEYS_PER_PREFIX {
                prefix.start = prefix.keys.pop_front().map_or(0, |(_, position)| position + 1);
            }
            prefix.keys.push_back((key, position));
        }
        self.end = end;
    }

    /// Returns the full filter if the index lacks the start of `positions`, or has too many of their keys.
    fn compute_filter(&self, prefixes: Range<usize>, positions: &Range<u64>) -> PublicNoteFilter {
        let prefixes = &self.prefixes[prefixes];
        let keys = prefixes.iter().flat_map(|PrefixKeys { keys, .. }| {
            let first_index = keys.partition_point(|&(_, position)| position < positions.start);
            keys.range(first_index..).take_while(|(_, position)| *position < positions.end).map(|&(key, _)| key)
        });
        let keys = Vec::from_iter(keys.take(MAX_FILTER_KEYS));
        let is_complete = keys.len() < MAX_FILTER_KEYS && prefixes.iter().all(|prefix| prefix.start <= positions.start);
        if is_complete { keys.into_iter().collect() } else { PublicNoteFilter::create_full() }
    }
}

impl Ledger {
    fn get_restart_time_ms(&self) -> u64 {
        self.banks.get_committee().0.get_restart_time_ms()
    }

    pub async fn get_public_note_filter(&self, request: GetPublicNoteFilter) -> Result<PublicNoteFilter, Refusal> {
        let prefixes = request.list_prefixes().ok_or_else(|| {
            let message = format!("{request:?} has no prefix of at most {MAX_COHORT_BITS} bits");
            Refusal::new(RefusalCode::MalformedRequest, message)
        })?;
        let (mut receiver, restart_time_ms) = (self.public_notes.subscribe(), request.restart_time_ms);
        let has_end = |index: &PublicNoteIndex| {
            !index.prefixes.is_empty() && index.end >= request.positions.end && index.restart_time_ms == restart_time_ms
        };
        match timeout(ANCHOR_TIMEOUT, receiver.wait_for(has_end)).await {
            Ok(Ok(index)) => Ok(index.compute_filter(prefixes, &request.positions)),
            _ => Err(Refusal::new(RefusalCode::UnknownState, "the host does not have the requested public notes")),
        }
    }

    /// Extends the index to each new anchor.
    pub async fn follow_public_notes(&self) -> Infallible {
        let mut views = self.view.subscribe();
        loop {
            let note_count = views.borrow_and_update().as_ref().map(|view| view.edge.note_count);
            match self.extend_index(note_count).await {
                Ok(true) => {}
                Ok(false) => views.changed().await.expect("the ledger has the sender"),
                Err(error) => {
                    tracing::debug!(error = format!("{error:#}"), "cannot read the keys of public notes");
                    sleep(RETRY_INTERVAL).await;
                }
            }
        }
    }

    /// Adds one page below `note_count` to the index, and returns whether it lacked one.
    async fn extend_index(&self, note_count: Option<u64>) -> Result<bool> {
        let (Some(note_count), restart_time_ms) = (note_count, self.get_restart_time_ms()) else { return Ok(false) };
        self.public_notes.send_if_modified(|index| {
            let is_void = index.prefixes.is_empty() || index.restart_time_ms != restart_time_ms;
            if is_void {
                *index = PublicNoteIndex::new(note_count.saturating_sub(INITIAL_POSITION_COUNT), restart_time_ms);
            }
            is_void
        });
        let positions = self.public_notes.borrow().end..note_count;
        if positions.is_empty() {
            return Ok(false);
        }
        let page = self.fetch_agreed_keys(positions).await?;
        self.public_notes.send_modify(|index| index.append_page(page));
        Ok(true)
    }

    /// Returns the first page of `positions`, as three banks send it. One of them is honest, so it omits no note.
    async fn fetch_agreed_keys(&self, positions: Range<u64>) -> Result<KeyPage> {
        let mut banks = BankId::ALL;
        banks.shuffle(&mut rand::rng());
        let positions = &positions;
        let ask_bank = |(index, bank): (usize, BankId)| async move {
            sleep(HEDGE_DELAY * index.saturating_sub(MAX_FAULTY_BANKS) as u32).await;
            self.fetch_keys(bank, positions.clone()).await
        };
        let (mut answers, mut pages) =
            (FuturesUnordered::from_iter(banks.into_iter().enumerate().map(ask_bank)), Vec::new());
        while let Some(answer) = answers.next().await {
            let Ok(page) = answer else { continue };
            if pages.iter().filter(|other| **other == page).count() == MAX_FAULTY_BANKS {
                return Ok(page);
            }
            pages.push(page);
        }
        bail!("{} banks have answered, and no three of them agree", pages.len())
    }

    async fn fetch_keys(&self, bank: BankId, positions: Range<u64>) -> Result<KeyPage> {
        let layout = DirectoryLayout::for_public_notes(positions.clone());
        let table = Table::Keys(GetBucket { prefix: 0, prefix_bits: BucketKey::PUBLIC_PREFIX_BITS, positions });
        let request =
            ReadRequest { context: None, tables: vec![TableRead { table, shares: vec![Share::Bits(vec![1])] }] };
        let mut response = self.banks.get_client(bank)?.send_reads(&request).await?;
        let row = response.tables.pop().and_then(|mut table| verify_row(table.rows.pop()?, 0, 1, &table.root));
        let (keys, end) = row.and_then(|row| layout.decode_row(0, &row)).context("the row of keys is malformed")?;
        ensure!(end > layout.positions.start, "the row of keys covers no position");
        Ok((keys.into_iter().map(|(key, position)| (key.to_bucket_key(), position)).collect(), end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_filter(
        index: &PublicNoteIndex,
        key: BucketKey,
        prefix_bits: u8,
        positions: Range<u64>,
    ) -> PublicNoteFilter {
        let request = GetPublicNoteFilter::for_key(key, prefix_bits, positions, 0);
        index.compute_filter(request.list_prefixes().unwrap(), &request.positions)
    }

    #[test]
    fn has_exactly_the_keys_of_the_cohort_at_the_positions() {
        let (mut index, keys) = (PublicNoteIndex::new(5, 0), [0x00_0001, 0x7f_ffff, 0xff_fffe].map(BucketKey));
        index.append_page((keys.into_iter().zip(5..).collect(), 9));
        for (prefix_bits, positions, expected) in
            [(0, 5..9, &keys[..]), (1, 5..9, &keys[..2]), (10, 5..9, &keys[1..2]), (0, 6..7, &keys[1..2])]
        {
            assert_eq!(compute_filter(&index, keys[1], prefix_bits, positions), expected.iter().copied().collect());
        }
        assert!(!compute_filter(&index, keys[0], 0, 6..9).may_contain(keys[0]));
    }

    #[test]
    fn excludes_no_key_at_positions_that_it_has_not_read_or_has_dropped() {
        let (mut index, key) = (PublicNoteIndex::new(5, 0), BucketKey(1));
        assert_eq!(compute_filter(&index, key, 0, 4..5), PublicNoteFilter::create_full());
        let other_keys = (6..).map(|position| (BucketKey(2), position)).take(MAX_KEYS_PER_PREFIX);
        index.append_page(([(key, 5)].into_iter().chain(other_keys).collect(), 9_000));
        assert!(compute_filter(&index, key, 10, 5..9_000).may_contain(key));
        assert!(!compute_filter(&index, key, 10, 6..9_000).may_contain(key));
    }
}
