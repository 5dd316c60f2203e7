//! Builds each kind of table, and computes the results of its shares.

use std::{ops::Range, sync::Arc};

use futures::future::try_join;
use septet_api::{
    ApiError, ErrorCode,
    reads::{
        ChangeRow, DirectoryLayout, MAX_PUBLIC_ROWS, RowChunk, RowTable, Share, Table, TableAnswer, TableRead, TileSet,
        list_common_nodes,
    },
};
use septet_crypto::{TILE_WIDTH, TileId, encode};
use septet_ledger::{
    Checkpoint, Sequence,
    view::{BucketEntry, GetBucket, GetFreezeUpdate, GetNoteOperations, GetNotePosition},
};
use septet_link::Environment;

use super::{ReadService, run_loads};
use crate::Worker;

const PAGE_SIZE: u64 = TILE_WIDTH as u64;

pub(super) fn create_answer(table: &RowTable, rows: Vec<Vec<u8>>) -> TableAnswer {
    TableAnswer { root: table.get_root(), rows, common_nodes: Vec::new(), paths: Vec::new() }
}

pub(super) fn compute_answer(table: &RowTable, shares: &[Share]) -> TableAnswer {
    create_answer(table, table.compute_results(shares))
}

/// Like [`compute_answer`], with the paths of the rows' `positions`, which are within `range`.
fn compute_path_answer(
    table: &RowTable,
    tiles: &TileSet,
    range: &Range<u64>,
    positions: &[u64],
    note_count: u64,
    shares: &[Share],
) -> TableAnswer {
    let compute_path = |share: &Share| {
        let selected = share.list_rows(positions.len()).into_iter().map(|index| positions[index as usize]);
        tiles.compute_result(range, selected.collect())
    };
    TableAnswer {
        common_nodes: tiles.get_nodes(&list_common_nodes(range, note_count)),
        paths: shares.iter().map(compute_path).collect(),
        ..compute_answer(table, shares)
    }
}

/// Returns whether the ledger at `checkpoint` holds all of `table`.
fn is_certified(table: &Table, checkpoint: &Checkpoint) -> bool {
    match table {
        Table::Keys(GetBucket { positions, .. })
        | Table::Directory(DirectoryLayout { positions, .. })
        | Table::Outputs { positions }
        | Table::Operations { positions } => positions.end <= checkpoint.note_count,
        Table::Notes { note_count, .. } | Table::Paths { note_count, .. } => *note_count <= checkpoint.note_count,
        Table::Change { sequence, .. } => sequence.0 < checkpoint.entry_count,
        Table::FreezeUpdate { .. } | Table::FreezeExcerpt(_) => true,
    }
}

impl<E: Environment> Worker<E> {
    /// Returns a checkpoint at which the ledger holds all tables of `reads`.
    pub(super) async fn wait_for_tables(&self, reads: &[TableRead]) -> Result<Checkpoint, ApiError> {
        let has_tables = |checkpoint: &Checkpoint| reads.iter().all(|read| is_certified(&read.table, checkpoint));
        let checkpoint = *self.wait_for_checkpoint(has_tables).await?.get_checkpoint();
        if has_tables(&checkpoint) { Ok(checkpoint) } else { Err(ErrorCode::NotCertified.into()) }
    }

    pub(super) async fn answer_table(
        &self,
        TableRead { table, shares }: TableRead,
        checkpoint: &Checkpoint,
    ) -> Result<TableAnswer, ApiError> {
        let ReadService { payment_permits, sync_permits, .. } = &self.reads;
        let (_permit, row) = match table {
            Table::Keys(bucket) => return self.answer_public_keys(bucket, shares).await,
            Table::Directory(layout) => return self.answer_directory(layout, shares).await,
            Table::Notes { bucket, note_count } => return self.answer_notes(bucket, note_count, shares).await,
            Table::Paths { positions, note_count } => return self.answer_paths(positions, note_count, shares).await,
            Table::Operations { positions } => return self.answer_operations(positions, shares).await,
            Table::Outputs { positions } => (sync_permits.acquire().await, self.load_outputs(positions).await?),
            Table::Change { sequence, since_note_count, awaits_subtree } => {
                // A change can wait for a later checkpoint, during which it must hold no permit.
                let position = self.wait_for_change(sequence, since_note_count, awaits_subtree).await?;
                let _permit = payment_permits.acquire().await;
                let row = encode(&self.load_change(position, since_note_count, awaits_subtree).await?);
                // Hashing a short row takes less time than a switch to another thread.
                return Ok(compute_answer(&RowTable::from_rows([row]), &shares));
            }
            Table::FreezeUpdate { known_root, .. } if known_root == Some(checkpoint.freeze_root) => {
                return Ok(compute_answer(&RowTable::from_rows([encode(&None::<()>)]), &shares));
            }
            Table::FreezeUpdate { since_version, .. } => {
                let permit = payment_permits.acquire().await;
                (permit, encode(&Some(self.answer_query(GetFreezeUpdate { since_version }).await?)))
            }
            Table::FreezeExcerpt(query) => (sync_permits.acquire().await, encode(&self.answer_query(query).await?)),
        };
        Ok(self.run_computation(move || compute_answer(&RowTable::from_rows([row]), &shares)).await)
    }

    async fn answer_notes(
        &self,
        bucket: GetBucket,
        note_count: u64,
        shares: Vec<Share>,
    ) -> Result<TableAnswer, ApiError> {
        let (_permit, range) = (self.reads.sync_permits.acquire().await, bucket.positions.clone());
        let (table, positions, tiles) = if bucket.prefix_bits == 0 {
            let tiles = self.load_tiles(range.clone().step_by(TILE_WIDTH), note_count);
            let (tiles, pages) = try_join(tiles, self.load_pages(range.clone())).await?;
            (RowTable::from_chunks(pages), range.clone().collect(), tiles)
        } else {
            let entries = self.load_public_entries(bucket).await?;
            let positions: Vec<_> = entries.iter().map(|entry| entry.position).collect();
            let tiles = self.load_tiles([&positions[..], &[range.start]].concat(), note_count).await?;
            (self.run_computation(move || RowTable::from_rows(entries.iter().map(encode))).await, positions, tiles)
        };
        let compute = move || compute_path_answer(&table, &tiles, &range, &positions, note_count, &shares);
        Ok(self.run_computation(compute).await)
    }

    async fn answer_paths(
        &self,
        window: Range<u64>,
        note_count: u64,
        shares: Vec<Share>,
    ) -> Result<TableAnswer, ApiError> {
        let _permit = self.reads.sync_permits.acquire().await;
        let tiles = self.load_tiles(window.clone().step_by(TILE_WIDTH), note_count).await?;
        let compute = move || {
            let positions = Vec::from_iter(window.clone());
            let create_chunk = |row_count| Arc::new(RowChunk::new(vec![Vec::new(); row_count]));
            let mut chunks = vec![create_chunk(RowChunk::SIZE); positions.len() / RowChunk::SIZE];
            chunks.extend(Some(positions.len() % RowChunk::SIZE).filter(|&count| count > 0).map(create_chunk));
            compute_path_answer(&RowTable::from_chunks(chunks), &tiles, &window, &positions, note_count, &shares)
        };
        Ok(self.run_computation(compute).await)
    }

    async fn answer_operations(&self, window: Range<u64>, shares: Vec<Share>) -> Result<TableAnswer, ApiError> {
        let _permits = (self.reads.sync_permits.acquire().await, self.reads.scan_permits.acquire().await);
        let load_page = |start: u64| {
            let positions = start..window.end.min(start + 2 * PAGE_SIZE);
            let position_count = positions.end - start;
            let load = async move {
                let mut rows = vec![Vec::new(); position_count.div_ceil(2) as usize];
                for operation in self.answer_query(GetNoteOperations { positions }).await? {
                    rows[(operation.position - start) as usize / 2] = encode(&operation);
                }
                Ok(self.run_computation(|| RowChunk::new(rows)).await)
            };
            // The key must identify the page's end, so `level` holds the bit that `width` lacks.
            let (level, width) = ((position_count % 2) as u8, (position_count / 2) as u16);
            self.reads.operation_pages.get_or_load(TileId { level, index: start, width }, load)
        };
        let pages = run_loads(window.clone().step_by(2 * TILE_WIDTH).map(load_page)).await?;
        Ok(self.run_computation(move || compute_answer(&RowTable::from_chunks(pages), &shares)).await)
    }

    /// Loads one row for each position from the start of the page of `positions.start` to `positions.end`.
    ///
    /// The notes of a test network's base state have no entries, so their rows are empty.
    async fn load_pages(&self, positions: Range<u64>) -> Result<Vec<Arc<RowChunk>>, ApiError> {
        let load_page = |index: u64| {
            let page = index * PAGE_SIZE..positions.end.min((index + 1) * PAGE_SIZE);
            let width = page.end - page.start;
            let load = async move {
                let entries =
                    self.answer_query(GetBucket { prefix: 0, prefix_bits: 0, positions: page }).await?.entries;
                let mut rows = vec![Vec::new(); width as usize - entries.len()];
                rows.extend(entries.iter().map(encode));
                Ok(self.run_computation(|| RowChunk::new(rows)).await)
            };
            self.reads.pages.get_or_load(TileId { level: 0, index, width: width as u16 }, load)
        };
        run_loads((positions.start / PAGE_SIZE..positions.end.div_ceil(PAGE_SIZE)).map(load_page)).await
    }

    /// Returns the encoding of the entries at `positions`.
    async fn load_outputs(&self, positions: Range<u64>) -> Result<Vec<u8>, ApiError> {
        let pages = self.load_pages(positions.clone()).await?;
        let rows = pages.iter().flat_map(|page| page.list_rows()).skip((positions.start % PAGE_SIZE) as usize);
        let rows: Vec<_> = rows.filter(|row| !row.is_empty()).collect();
        Ok([encode(&(rows.len() as u32)), rows.concat()].concat())
    }

    async fn load_public_entries(&self, mut bucket: GetBucket) -> Result<Vec<BucketEntry>, ApiError> {
        let mut entries = Vec::new();
        while !bucket.positions.is_empty() && entries.len() <= MAX_PUBLIC_ROWS {
            let page = self.answer_query(bucket.clone()).await?;
            bucket.positions.start = page.next_position.unwrap_or(bucket.positions.end);
            entries.extend(page.entries);
        }
        if !(1..=MAX_PUBLIC_ROWS).contains(&entries.len()) {
            let message = format!("the bucket must have 1 to {MAX_PUBLIC_ROWS} notes");
            return Err(ApiError::new(ErrorCode::InvalidQuery, message));
        }
        Ok(entries)
    }

    /// Returns the position of the outputs of the payment with `sequence`, once the ledger has all nodes of its row.
    async fn wait_for_change(
        &self,
        sequence: Sequence,
        since_note_count: u64,
        awaits_subtree: bool,
    ) -> Result<u64, ApiError> {
        let position =
            self.answer_query(GetNotePosition(sequence)).await?.filter(|&position| position >= since_note_count);
        let position = position.ok_or_else(|| {
            ApiError::new(
                ErrorCode::InvalidQuery,
                format!("entry {sequence} is no payment after note {since_note_count}"),
            )
        })?;
        let is_certified =
            |checkpoint: &Checkpoint| checkpoint.note_count >= ChangeRow::get_note_count(position, awaits_subtree);
        let view = self.wait_for_checkpoint(is_certified).await?;
        if is_certified(view.get_checkpoint()) { Ok(position) } else { Err(ErrorCode::NotCertified.into()) }
    }

    async fn load_change(
        &self,
        position: u64,
        since_note_count: u64,
        awaits_subtree: bool,
    ) -> Result<ChangeRow, ApiError> {
        let note_count = ChangeRow::get_note_count(position, awaits_subtree);
        let tiles = self.load_tiles([since_note_count - 1, position, position + 1], note_count).await?;
        Ok(ChangeRow {
            position,
            nodes: tiles.get_nodes(&ChangeRow::list_nodes(position, since_note_count, note_count)),
        })
    }
}
