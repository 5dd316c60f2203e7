//! The wallet's side of [private reads](septet_api::reads), as methods of [`Banks`]. They need no keys and keep no
//! state, so a load generator can send exactly what a wallet sends.

mod cohort;
mod context;
mod keys;
mod notes;

pub use cohort::Cohort;
pub use context::{Context, ContextQuery};
pub use keys::{Directory, MAX_UNPREFIXED_POSITIONS, round_start, select_tag_bucket};
pub use notes::Notes;

use crate::banks::reject_response;
use crate::{Banks, Result};
use borsh::BorshDeserialize;
use septet_api::ClientError;
use septet_api::reads::{
    MAX_REQUEST_BYTES, MAX_SHARES, MAX_TABLES, ReadRequest, ReadResponse, SHARE_COUNT, Table, TableAnswer, TableRead,
    combine_results, split_selection, verify_row,
};
use septet_crypto::{FieldElement, FreezeExcerpt};
use septet_ledger::view::GetFreezeExcerpt;
use std::time::Duration;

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
        Self { table, row_count: 1, row_indexes: vec![0], allowance }
    }

    /// Returns as many selections as `row_indexes` need.
    fn for_rows(table: Table, row_count: usize, row_indexes: &[usize], allowance: Duration) -> Vec<Self> {
        let create =
            |indexes: &[usize]| Self { table: table.clone(), row_count, row_indexes: indexes.to_vec(), allowance };
        row_indexes.chunks(MAX_SHARES).map(create).collect()
    }

    fn bound_request_bytes(&self) -> usize {
        const OVERHEAD_BYTES: usize = 40;
        (self.row_indexes.len() + 1) * OVERHEAD_BYTES + self.row_indexes.len() * self.row_count / 8
    }

    fn split_rows(&self) -> [TableRead; SHARE_COUNT] {
        let mut reads = [(); SHARE_COUNT].map(|()| TableRead { table: self.table.clone(), shares: Vec::new() });
        for &row_index in &self.row_indexes {
            let shares = split_selection(row_index, self.row_count);
            reads.iter_mut().zip(shares).for_each(|(read, share)| read.shares.push(share));
        }
        reads
    }

    fn combine_answers(&self, answers: [&TableAnswer; SHARE_COUNT]) -> Result<Rows, ClientError> {
        let [first, ..] = answers;
        let path_count = if matches!(self.table, Table::Notes { .. }) { self.row_indexes.len() } else { 0 };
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
    for selection in selections {
        requests.iter_mut().zip(selection.split_rows()).for_each(|(request, read)| request.tables.push(read));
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

impl Banks {
    /// Returns `decode(index, rows)` for each of `selections`, with as few requests as their limits allow.
    async fn read_tables<T>(
        &self,
        selections: &[Selection],
        decode: impl Fn(usize, Rows) -> Result<T, ClientError>,
    ) -> Result<Vec<T>> {
        let mut results = Vec::new();
        while results.len() < selections.len() {
            let (start, mut size) = (results.len(), 0);
            let fits = |selection: &&Selection| {
                size += selection.bound_request_bytes();
                size <= MAX_REQUEST_BYTES
            };
            let batch = &selections[start..][..selections[start..].iter().take(MAX_TABLES).take_while(fits).count()];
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
