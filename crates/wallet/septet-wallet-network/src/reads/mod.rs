//! The wallet's side of [private reads](septet_api::reads), as methods of [`Banks`]. They need no keys and keep no
//! state, so a load generator can send exactly what a wallet sends.

mod change;
mod cohort;
mod context;
mod cover;
mod keys;
mod lookup_key;
mod notes;
mod operations;
mod status;

pub use cohort::Cohort;
pub use context::{Context, ContextQuery};
pub use cover::list_windows;
pub use cover::select_cover_start;
pub use keys::round_start;
pub use lookup_key::{KeyMatch, LookupKey};
pub use notes::Notes;
pub use notes::PublicRows;
pub use status::{StatusQuery, StatusUpdate};

use crate::banks::reject_response;
use crate::{Banks, Result};
use borsh::BorshDeserialize;
use septet_api::ClientError;
use septet_api::reads::{
    ContextAnswer, DirectoryKind, MAX_REQUEST_BYTES, MAX_SHARES, MAX_TABLES, ReadRequest, ReadResponse, SHARE_COUNT,
    Table, TableAnswer, TableRead, combine_results, split_selection, verify_row,
};
use septet_crypto::{FieldElement, FreezeExcerpt};
use septet_ledger::{Height, view::GetFreezeExcerpt};
use std::{cmp::Reverse, time::Duration};

/// The shares of one selection have at most this many bits, so that they fit a request.
const MAX_SELECTION_BITS: usize = 1 << 19;
/// The directories of one request have about this many bytes at most, which is half of what a relay carries.
const MAX_RESPONSE_BYTES: u64 = septet_oblivious::message::MAX_RESPONSE_BYTES as u64 / 2;
const EXCERPT_ALLOWANCE: Duration = Duration::from_secs(1);

/// The rows to read from one table.
#[derive(Clone)]
struct Selection {
    table: Table,
    row_count: usize,
    /// At most [`MAX_SHARES`] rows.
    row_indexes: Vec<usize>,
    /// The time that a bank may need to load the table and to send the results.
    allowance: Duration,
    /// Adjacent selections with equal values and row counts have the same `row_indexes`.
    row_set: Option<RowSet>,
}

/// Identifies the rows of a [`Selection`], by values that banks may learn.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RowSet {
    /// The same keys in different directories.
    Keys(KeySet),
    /// The offsets of the same notes in different windows. The value is the index of the first of those notes.
    Offsets(usize),
}

/// The keys of a [`Selection`]. The keys of a directory include those of all earlier ones, so their count identifies them.
#[derive(Clone, Copy, PartialEq, Eq)]
struct KeySet {
    kind: DirectoryKind,
    key_count: usize,
    part_index: usize,
}

/// What three banks' answers to one [`Selection`] combine to. Only `rows` are verified.
struct Rows {
    rows: Vec<Vec<u8>>,
    common_nodes: Vec<FieldElement>,
    paths: Vec<Vec<u8>>,
}

fn decode_row<T: BorshDeserialize>(row: &[u8]) -> Result<T, ClientError> {
    septet_crypto::decode(row).map_err(reject_response)
}

impl Selection {
    fn for_single_row(table: Table, allowance: Duration) -> Self {
        Self { table, row_count: 1, row_indexes: vec![0], allowance, row_set: None }
    }

    /// Returns as many selections as `row_indexes` need.
    fn for_rows(table: Table, row_count: usize, row_indexes: &[usize], allowance: Duration) -> Vec<Self> {
        let create = |indexes: &[usize]| Self {
            table: table.clone(),
            row_count,
            row_indexes: indexes.to_vec(),
            allowance,
            row_set: None,
        };
        row_indexes.chunks(MAX_SHARES.min(MAX_SELECTION_BITS / row_count)).map(create).collect()
    }

    /// Returns whether the shares of `previous` serve this selection too. Banks see that, so it must not depend on the
    /// rows: it holds for directories in which the wallet looks up the same keys, and for the windows of a cover.
    fn repeats_shares(&self, previous: Option<&Self>) -> bool {
        self.row_set.is_some()
            && previous.is_some_and(|previous| (self.row_count, self.row_set) == (previous.row_count, previous.row_set))
    }

    fn bound_request_bytes(&self, previous: Option<&Self>) -> usize {
        const OVERHEAD_BYTES: usize = 40;
        let share_count = if self.repeats_shares(previous) { 0 } else { self.row_indexes.len() };
        OVERHEAD_BYTES + share_count * (OVERHEAD_BYTES + self.row_count / 8)
    }

    fn estimate_response_bytes(&self) -> u64 {
        let Table::Directory(layout) = &self.table else { return 0 };
        layout.estimate_bytes(self.row_indexes.len()) / if layout.slot_bits == 0 { 1 } else { SHARE_COUNT as u64 }
    }

    fn split_rows(&self, previous: Option<&Self>) -> [TableRead; SHARE_COUNT] {
        let mut reads = [(); SHARE_COUNT].map(|()| TableRead { table: self.table.clone(), shares: Vec::new() });
        let row_indexes = if self.repeats_shares(previous) { &[][..] } else { &self.row_indexes };
        for &row_index in row_indexes {
            let shares = split_selection(row_index, self.row_count);
            reads.iter_mut().zip(shares).for_each(|(read, share)| read.shares.push(share));
        }
        reads
    }

    fn combine_answers(&self, answers: [&TableAnswer; SHARE_COUNT]) -> Result<Rows, ClientError> {
        let [first, ..] = answers;
        let path_count =
            if matches!(self.table, Table::Notes { .. } | Table::Paths { .. }) { self.row_indexes.len() } else { 0 };
        let is_consistent = |answer: &&TableAnswer| {
            (answer.root, &answer.common_nodes, answer.rows.len(), answer.paths.len())
                == (first.root, &first.common_nodes, self.row_indexes.len(), path_count)
        };
        if !answers.iter().all(is_consistent) {
            return Err(reject_response("the banks disagree on a table"));
        }
        let combine_row = |(index, &row_index): (usize, &usize)| {
            let result = combine_results(answers.map(|answer| answer.rows[index].as_slice()));
            verify_row(result, row_index, self.row_count, &first.root)
                .ok_or_else(|| reject_response("a row is not under its table's root"))
        };
        let combine_path = |index: usize| combine_results(answers.map(|answer| answer.paths[index].as_slice()));
        Ok(Rows {
            rows: self.row_indexes.iter().enumerate().map(combine_row).collect::<Result<_, _>>()?,
            common_nodes: first.common_nodes.clone(),
            paths: (0..path_count).map(combine_path).collect(),
        })
    }
}

fn split_selections(selections: &[Selection]) -> [ReadRequest; SHARE_COUNT] {
    let mut requests: [ReadRequest; SHARE_COUNT] = Default::default();
    let mut previous = None;
    for selection in selections {
        let reads = selection.split_rows(previous.replace(selection));
        requests.iter_mut().zip(reads).for_each(|(request, read)| request.tables.push(read));
    }
    requests
}

fn combine_tables(selections: &[Selection], responses: &[ReadResponse; SHARE_COUNT]) -> Result<Vec<Rows>, ClientError> {
    if responses.iter().any(|response| response.tables.len() != selections.len()) {
        return Err(reject_response("a table is missing"));
    }
    let combine = |(index, selection): (usize, &Selection)| {
        selection.combine_answers(responses.each_ref().map(|response| &response.tables[index]))
    };
    selections.iter().enumerate().map(combine).collect()
}

/// Returns the unverified answers to a context read, newest first. One has at least `min_height`.
fn list_context_answers(
    responses: &[ReadResponse; SHARE_COUNT],
    min_height: Height,
) -> Result<[&ContextAnswer; SHARE_COUNT], ClientError> {
    let [Some(first), Some(second), Some(third)] = responses.each_ref().map(|response| response.context.as_ref())
    else {
        return Err(reject_response("the context is missing"));
    };
    let mut answers = [first, second, third];
    answers.sort_by_key(|answer| Reverse(answer.certified_checkpoint.checkpoint.time_ms));
    let is_current = answers.iter().any(|answer| answer.certified_checkpoint.checkpoint.height >= min_height);
    if is_current { Ok(answers) } else { Err(reject_response("the checkpoint is outdated")) }
}

impl Banks {
    /// Returns `decode(index, rows)` for each of `selections`, with as few requests as their limits allow.
    async fn read_tables<T>(
        &self,
        selections: &[Selection],
        decode: impl Fn(usize, Rows) -> Result<T, ClientError>,
    ) -> Result<Vec<T>> {
        let mut results = Vec::new();
        while results.len() < selections.len() {
            let (start, mut size, mut response_size) = (results.len(), 0, 0);
            let fits = |&index: &usize| {
                size += selections[index].bound_request_bytes(selections[start..index].last());
                response_size += selections[index].estimate_response_bytes();
                size <= MAX_REQUEST_BYTES && (index == start || response_size <= MAX_RESPONSE_BYTES)
            };
            let batch = &selections[start..][..(start..selections.len()).take(MAX_TABLES).take_while(fits).count()];
            let combine = |responses| -> Result<Vec<T>, ClientError> {
                (start..).zip(combine_tables(batch, &responses)?).map(|(index, rows)| decode(index, rows)).collect()
            };
            let allowance = batch.iter().map(|selection| selection.allowance).sum();
            results.extend(self.request_shared(allowance, || split_selections(batch), combine).await?);
        }
        Ok(results)
    }

    /// Returns the only row of `table`.
    async fn read_single_row<T: BorshDeserialize>(&self, table: Table, allowance: Duration) -> Result<T> {
        let selections = [Selection::for_single_row(table, allowance)];
        Ok(self.read_tables(&selections, |_, rows| decode_row(&rows.rows[0])).await?.remove(0))
    }

    /// Returns consecutive shards of the freeze list.
    pub async fn fetch_freeze_excerpt(&self, query: GetFreezeExcerpt) -> Result<FreezeExcerpt> {
        self.read_single_row(Table::FreezeExcerpt(query), EXCERPT_ALLOWANCE).await
    }
}
