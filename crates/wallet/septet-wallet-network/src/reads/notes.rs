//! Fetches notes with their paths. Banks see the cover of a payment's output, or the cohort of a public note.

use super::{MAX_SELECTION_BITS, RowSet, Rows, Selection, decode_row, list_windows};
use crate::banks::reject_response;
use crate::{Banks, Result};
use rayon::prelude::*;
use septet_api::ClientError;
use septet_api::reads::{Table, WINDOW_SIZE, decode_path, list_common_nodes};
use septet_crypto::{FieldElement, NodeId, PartialNoteTree, TREE_ARITY, poseidon::Domain};
use septet_ledger::Anchor;
use septet_ledger::view::{BucketEntry, BucketKey, GetBucket};
use std::collections::BTreeMap;
use std::{ops::Range, slice::from_ref, time::Duration};

/// The time that a bank may need to load one note of a window.
const WINDOW_ROW_ALLOWANCE: Duration = Duration::from_micros(10);
/// The time that a bank may need to load one note of a cohort, with its own tiles.
const PUBLIC_ROW_ALLOWANCE: Duration = Duration::from_micros(500);
/// The time that one output takes at 2 Mbit/s.
const OUTPUT_ALLOWANCE: Duration = Duration::from_micros(1_200);
/// This many outputs fit a response of 1 MiB, so that asking another bank for it wastes little.
const MAX_OUTPUTS_PER_READ: u64 = 3_840;
/// The rows that every member of a cohort reads from one page. A bank chooses how many notes an account has there.
const MAX_COMMON_ROWS: usize = 8;

/// The shares of this many notes fit one selection of any window.
const MAX_NOTES_PER_SELECTION: usize = MAX_SELECTION_BITS / (2 * WINDOW_SIZE as usize);

/// The rows to read from one page of a cohort's registrations and deposits.
pub struct PublicRows {
    bucket: GetBucket,
    /// The position of each row of the page.
    positions: Vec<u64>,
    row_indexes: Vec<usize>,
}

impl PublicRows {
    /// Selects the notes with `key` from position `start` in `page`, a nonempty part of the directory of `bucket`.
    ///
    /// The first result has the same size for every member, and so other accounts' notes too. The second has the
    /// notes beyond [`MAX_COMMON_ROWS`], and points to the account.
    pub fn select_notes(
        bucket: &GetBucket,
        page: &[(BucketKey, u64)],
        key: BucketKey,
        start: u64,
    ) -> (Self, Option<Self>) {
        let create_rows = |row_indexes| Self {
            bucket: GetBucket { positions: page[0].1..page[page.len() - 1].1 + 1, ..*bucket },
            positions: page.iter().map(|&(_, position)| position).collect(),
            row_indexes,
        };
        let mut counts = BTreeMap::new();
        page.iter().for_each(|(key, _)| *counts.entry(key).or_default() += 1);
        let common_count = counts.into_values().fold(0, usize::max).min(MAX_COMMON_ROWS);
        let mut row_indexes: Vec<_> =
            (0..page.len()).filter(|&index| page[index].0 == key && page[index].1 >= start).collect();
        let excess_indexes = row_indexes.split_off(common_count.min(row_indexes.len()));
        row_indexes.resize(common_count, 0);
        (create_rows(row_indexes), (!excess_indexes.is_empty()).then(|| create_rows(excess_indexes)))
    }
}

/// Verified notes.
#[derive(Debug, Default)]
pub struct Notes {
    /// The entries, in order of position. The notes of a test network's base state have none.
    pub entries: Vec<BucketEntry>,
    /// Their paths under the anchor.
    pub nodes: PartialNoteTree,
}

pub(super) fn create_tree(ids: Vec<NodeId>, values: &[FieldElement]) -> Result<PartialNoteTree, ClientError> {
    if ids.len() != values.len() {
        return Err(reject_response(format!("the response has {} nodes, expected {}", values.len(), ids.len())));
    }
    let mut tree = PartialNoteTree::default();
    tree.extend(ids.into_iter().zip(values.iter().copied()));
    Ok(tree)
}

/// Adds the lower path in `result` to the frontier and the common nodes in `tree`, and checks it against `anchor`.
fn verify_path(
    mut tree: PartialNoteTree,
    result: Vec<u8>,
    positions: &Range<u64>,
    position: u64,
    anchor: &Anchor,
) -> Result<PartialNoteTree, ClientError> {
    let verify = || {
        // The lower nodes can overlap the frontier, and replace it so that the check covers them.
        tree.extend(decode_path(result, positions, position, anchor.note_count)?);
        let path = tree.compute_paths(&[position], anchor.note_count)?.pop()?;
        let leaf = path.levels[0][position as usize % TREE_ARITY];
        (path.compute_root(Domain::NoteNode, leaf)? == anchor.root.0).then_some(tree)
    };
    verify().ok_or_else(|| reject_response("a path does not lead to the certified anchor"))
}

/// Selects the row of each of `positions` in `window`. A position of another window selects the row at its offset, so
/// that all full windows can take the same shares.
fn select_window_rows(window: Range<u64>, table: Table, positions: &[u64], row_set: RowSet) -> Selection {
    let get_offset =
        |position: &u64| if window.contains(position) { position - window.start } else { position % WINDOW_SIZE };
    let row_count = (window.end - window.start) as usize;
    Selection {
        row_indexes: positions.iter().map(|position| get_offset(position) as usize).collect(),
        table,
        row_count,
        allowance: WINDOW_ROW_ALLOWANCE * row_count as u32,
        row_set: Some(row_set),
    }
}

impl Banks {
    /// Returns the notes at the ascending `positions` under `anchor`, whose frontier `tree` holds.
    ///
    /// It reads one row for each note from every window of its cover. With `cover_start`, which no position precedes,
    /// that is the whole ledger from the cover of this position.
    pub async fn fetch_notes(
        &self,
        anchor: &Anchor,
        tree: &PartialNoteTree,
        positions: &[u64],
        cover_start: Option<u64>,
    ) -> Result<Notes> {
        let create_table = |positions, note_count| Table::Notes {
            bucket: GetBucket { prefix: 0, prefix_bits: 0, positions },
            note_count,
        };
        let cover_start = cover_start.filter(|_| !positions.is_empty());
        let mut covers = self.fetch_covers(cover_start.as_ref().map_or(positions, from_ref), anchor.note_count).await?;
        if cover_start.is_some() {
            covers[0].end = anchor.note_count;
        }
        self.read_covers(anchor, tree, positions, covers, create_table).await
    }

    /// Like [`Self::fetch_notes`], but returns only the paths, for which banks need no archived entry.
    pub(crate) async fn fetch_note_paths(
        &self,
        anchor: &Anchor,
        tree: &PartialNoteTree,
        positions: &[u64],
    ) -> Result<PartialNoteTree> {
        let create_table = |positions, note_count| Table::Paths { positions, note_count };
        let covers = self.fetch_covers_or_groups(positions, anchor.note_count).await;
        Ok(self.read_covers(anchor, tree, positions, covers, create_table).await?.nodes)
    }

    async fn read_covers(
        &self,
        anchor: &Anchor,
        tree: &PartialNoteTree,
        positions: &[u64],
        covers: Vec<Range<u64>>,
        create_table: fn(Range<u64>, u64) -> Table,
    ) -> Result<Notes> {
        let note_count = anchor.note_count;
        let (mut selections, mut first_index) = (Vec::new(), 0);
        for cover in covers {
            let end_index = positions.partition_point(|&position| position < cover.end);
            for chunk in positions[first_index..end_index].chunks(MAX_NOTES_PER_SELECTION) {
                let select_rows = |window: Range<u64>| {
                    select_window_rows(
                        window.clone(),
                        create_table(window, note_count),
                        chunk,
                        RowSet::Offsets(first_index),
                    )
                };
                selections.extend(list_windows(&cover, note_count).into_iter().map(select_rows));
                first_index += chunk.len();
            }
        }
        let get_position = |window: &Range<u64>, row_index| window.start + row_index as u64;
        self.read_notes(anchor, tree, &selections, get_position, |position| positions.binary_search(&position).is_ok())
            .await
    }

    /// Returns the notes of `rows` under `anchor`, whose frontier `tree` holds.
    pub async fn fetch_public_notes(
        &self,
        anchor: &Anchor,
        tree: &PartialNoteTree,
        rows: &PublicRows,
    ) -> Result<Notes> {
        let PublicRows { bucket, positions, row_indexes } = rows;
        let table = Table::Notes { bucket: bucket.clone(), note_count: anchor.note_count };
        let allowance = PUBLIC_ROW_ALLOWANCE * positions.len() as u32;
        let selections = Selection::for_rows(table, positions.len(), row_indexes, allowance);
        self.read_notes(anchor, tree, &selections, |_, row_index| positions[row_index], |_| true).await
    }

    /// Verifies every row of `selections`, and returns the notes whose positions satisfy `is_requested`.
    async fn read_notes(
        &self,
        anchor: &Anchor,
        tree: &PartialNoteTree,
        selections: &[Selection],
        get_position: impl Fn(&Range<u64>, usize) -> u64 + Sync,
        is_requested: impl Fn(u64) -> bool + Sync,
    ) -> Result<Notes> {
        let frontier = tree.extract_paths(&[], anchor.note_count);
        let decode = |index: usize, Rows { rows, common_nodes, paths }| {
            let Selection { table, row_indexes, .. } = &selections[index];
            let (Table::Notes { bucket: GetBucket { positions, .. }, .. } | Table::Paths { positions, .. }) = table
            else {
                unreachable!("the selections are of notes")
            };
            let mut tree = create_tree(list_common_nodes(positions, anchor.note_count), &common_nodes)?;
            tree.merge_nodes(frontier.clone());
            let decode_note = |((row, path), &row_index): ((Vec<u8>, Vec<u8>), &usize)| {
                let position = get_position(positions, row_index);
                let nodes = verify_path(tree.clone(), path, positions, position, anchor)?;
                let entry = (!row.is_empty()).then(|| decode_row::<BucketEntry>(&row)).transpose()?;
                Ok(is_requested(position).then_some((entry, nodes)))
            };
            rows.into_par_iter().zip(paths).zip(row_indexes).map(decode_note).collect::<Result<Vec<_>, _>>()
        };
        let mut notes = Notes::default();
        for (entry, nodes) in self.read_tables(selections, decode).await?.into_iter().flatten().flatten() {
            notes.entries.extend(entry);
            notes.nodes.merge_nodes(nodes);
        }
        notes.entries.sort_by_key(|entry| entry.position);
        notes.entries.dedup();
        Ok(notes)
    }

    /// Returns the entries at `positions`, which are at most one window.
    pub async fn fetch_outputs(&self, positions: Range<u64>) -> Result<Vec<BucketEntry>> {
        let mut entries = Vec::new();
        for start in positions.clone().step_by(MAX_OUTPUTS_PER_READ as usize) {
            let end = positions.end.min(start + MAX_OUTPUTS_PER_READ);
            let (table, allowance) =
                (Table::Outputs { positions: start..end }, OUTPUT_ALLOWANCE * (end - start) as u32);
            entries.extend(self.read_single_row::<Vec<BucketEntry>>(table, allowance).await?);
        }
        Ok(entries)
    }
}
