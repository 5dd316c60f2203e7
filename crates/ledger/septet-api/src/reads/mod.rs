//! Private reads: how a wallet gets rows of public tables without showing any two banks which rows.
//!
//! A wallet names a table, and splits its selection of one row into three [`Share`]s for three banks. Each bank returns
//! the XOR of the rows that its share selects, and the XOR of the three results is the row (Chor, Goldreich, Kushilevitz
//! and Sudan, 1995). Every row comes with a Merkle path to a root on which the three banks must agree. One of them is
//! honest, so an accepted row is true, and so is the absence of a note from it.
//!
//! This module has the messages and the computations of both sides, and does no I/O.

mod directory;
mod directory_key;
mod paths;
mod recent_paths;
mod rows;
mod scan;
mod share;

pub use directory::{DirectoryBuilder, DirectoryLayout, MAX_DIRECTORY_POSITIONS, MAX_SLOT_BITS, list_directories};
pub use directory_key::{DirectoryKey, DirectoryKind};
pub use paths::{HashedTile, TileSet, decode_path, list_common_nodes, list_frontier_nodes, list_tiles};
pub use recent_paths::{CHANGE_SUBTREE_SIZE, PATH_ROW_COUNT, PathRow, RETAINED_NOTE_COUNT, RecentPaths};
pub use rows::{RowChunk, RowTable, verify_row};
pub use share::{SHARE_COUNT, Share, combine_results, split_selection};

use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::{DecodeError, Digest, FieldElement, FreezeRoot, encoding};
use septet_ledger::view::{BucketKey, GetBucket, GetFreezeExcerpt, PublicParameters};
use septet_ledger::{CertifiedCheckpoint, Checkpoint, Sequence};
use std::ops::Range;

const FORMAT_VERSION: u8 = 1;

/// Least number of consecutive notes among which a read hides a position. They are the outputs of 10,240 payments.
pub const WINDOW_SIZE: u64 = 20_480;
/// A bank answers a read of paths also under its anchors that are at most this much older than its newest.
pub const MAX_ANCHOR_LAG_MS: u64 = 200;
/// Most rows of a table of registrations and deposits.
pub const MAX_PUBLIC_ROWS: usize = 1_024;
/// Most tables in one request.
pub const MAX_TABLES: usize = 8;
/// Most shares of one table in one request.
pub const MAX_SHARES: usize = 32;
/// Largest encoded request.
pub const MAX_REQUEST_BYTES: usize = 96 << 10;

/// Returns the window of `position` among `note_count` notes. The last window includes the notes that fill no window yet.
pub fn get_window(position: u64, note_count: u64) -> Range<u64> {
    let last_start = (note_count / WINDOW_SIZE).saturating_sub(1) * WINDOW_SIZE;
    let start = position / WINDOW_SIZE * WINDOW_SIZE;
    if start < last_start { start..start + WINDOW_SIZE } else { last_start..note_count }
}

/// The body of a request to [`endpoint::READS`](crate::endpoint::READS).
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadRequest {
    /// Asks for the newest checkpoint.
    pub context: Option<ContextRead>,
    /// At most [`MAX_TABLES`] tables.
    pub tables: Vec<TableRead>,
}

/// Asks for the newest checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ContextRead {
    /// The bank waits briefly for an anchor with this many notes.
    pub min_note_count: u64,
    /// What the wallet needs besides the checkpoint.
    pub content: ContextContent,
}

impl ContextRead {
    /// Returns whether `checkpoint` ends the bank's wait.
    pub fn is_satisfied_by(&self, checkpoint: &Checkpoint) -> bool {
        let Checkpoint { anchor, freeze_root, parameters_hash, .. } = *checkpoint;
        let unchanged =
            ContextContent::Change { known_freeze_root: freeze_root, known_parameters_hash: parameters_hash };
        anchor.note_count >= self.min_note_count
            || matches!(self.content, ContextContent::Change { .. }) && self.content != unchanged
    }
}

/// The second part of a [`ContextRead`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ContextContent {
    /// The checkpoint's parameters, unless they have `known_hash`.
    Parameters { known_hash: Option<Digest> },
    /// The frontier, and the result of `share` in [`RecentPaths`] under the newest anchors. With `is_pinned`, the result
    /// is under exactly `min_note_count` notes, if the bank still has that table.
    Paths { share: Share, is_pinned: bool },
    /// Nothing. The wait also ends at a checkpoint with another freeze root or other parameters, which need no new note.
    Change { known_freeze_root: FreezeRoot, known_parameters_hash: Digest },
}

/// Asks for one result for each share.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TableRead {
    /// The table.
    pub table: Table,
    /// From 1 to [`MAX_SHARES`] shares. A table of one row takes one. An empty list repeats the previous table's.
    pub shares: Vec<Share>,
}

/// A list of rows that all honest banks compute alike.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Table {
    /// One row of [`DirectoryLayout::for_public_notes`]: the keys and positions of a bucket that has only such notes.
    Keys(GetBucket),
    /// One `BucketEntry` for each of the bucket's notes, each with its path in the tree of `note_count` notes.
    ///
    /// The bucket is a whole window without a prefix, or at most [`MAX_PUBLIC_ROWS`] registrations and deposits.
    Notes { bucket: GetBucket, note_count: u64 },
    /// One row: the `Vec<BucketEntry>` of at most a window's positions.
    Outputs { positions: Range<u64> },
    /// One row: the [`ChangeRow`] of a payment. With `awaits_subtree`, the bank waits briefly until the ledger has
    /// filled the subtree of [`CHANGE_SUBTREE_SIZE`] notes that holds the payment's outputs.
    Change { sequence: Sequence, since_note_count: u64, awaits_subtree: bool },
    /// One row: an `Option<FreezeUpdate>`, which is `None` if `known_root` is still the freeze root.
    FreezeUpdate { since_version: u64, known_root: Option<FreezeRoot> },
    /// One row: a `FreezeExcerpt`. It must be the request's only table.
    FreezeExcerpt(GetFreezeExcerpt),
    /// The keys and positions of one output of each payment, among at most [`MAX_DIRECTORY_POSITIONS`] positions.
    Directory(DirectoryLayout),
    /// One row for each two positions of a window: the `PositionedOperation` whose first leaf is at either, or no bytes.
    Operations { positions: Range<u64> },
    /// Like [`Self::Notes`] for a window, but with empty rows, so that a bank needs no archived entry.
    Paths { positions: Range<u64>, note_count: u64 },
}

/// Where a payment's outputs are, and what their paths need.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChangeRow {
    /// The position of output 0.
    pub position: u64,
    /// The nodes of [`Self::list_nodes`].
    pub nodes: Vec<FieldElement>,
}

/// The body of the response to a [`ReadRequest`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadResponse {
    /// The answer to [`ReadRequest::context`].
    pub context: Option<ContextAnswer>,
    /// The answers to [`ReadRequest::tables`].
    pub tables: Vec<TableAnswer>,
}

/// One bank's newest state. The nodes are those of its anchor's tree.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ContextAnswer {
    /// The bank's newest certified checkpoint.
    pub certified_checkpoint: CertifiedCheckpoint,
    /// The checkpoint's parameters, if they were requested and the wallet lacks them.
    pub parameters: Option<PublicParameters>,
    /// The nodes of [`list_frontier_nodes`], if paths were requested.
    pub frontier_nodes: Vec<FieldElement>,
    /// The note counts of anchors, newest first, each with its result from [`RecentPaths::compute_results`].
    pub paths: Vec<(u64, Vec<u8>)>,
}

/// One bank's results for one table.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TableAnswer {
    /// The root of the hash tree over the rows.
    pub root: Digest,
    /// For each share, the XOR of the selected rows with their paths to `root`.
    pub rows: Vec<Vec<u8>>,
    /// For [`Table::Notes`] and [`Table::Paths`], the nodes of [`list_common_nodes`].
    pub common_nodes: Vec<FieldElement>,
    /// For those tables and each share, the XOR of the selected notes' paths below those nodes.
    pub paths: Vec<Vec<u8>>,
}

fn require_valid(is_valid: bool, describe_cause: impl FnOnce() -> String) -> Result<(), DecodeError> {
    if is_valid { Ok(()) } else { Err(DecodeError::new(describe_cause())) }
}

impl ReadRequest {
    /// Returns the versioned encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        encoding::encode_versioned(FORMAT_VERSION, self)
    }

    /// Decodes the output of [`Self::to_bytes`], checks the limits, and fills in repeated shares.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut request: Self = encoding::decode_versioned(FORMAT_VERSION, bytes)?;
        let table_count = request.tables.len();
        require_valid(table_count <= MAX_TABLES, || format!("{table_count} tables, expected at most {MAX_TABLES}"))?;
        for index in 0..table_count {
            if index > 0 && request.tables[index].shares.is_empty() {
                request.tables[index].shares = request.tables[index - 1].shares.clone();
            }
            let TableRead { table, shares } = &request.tables[index];
            let has_many_rows = matches!(
                table,
                Table::Directory(DirectoryLayout { slot_bits: 1.., .. })
                    | Table::Notes { .. }
                    | Table::Operations { .. }
                    | Table::Paths { .. }
            );
            let max_count = if has_many_rows { MAX_SHARES } else { 1 };
            let count = shares.len();
            require_valid((1..=max_count).contains(&count), || format!("{count} shares, expected 1 to {max_count}"))?;
            let is_excerpt = matches!(table, Table::FreezeExcerpt(_));
            require_valid(!is_excerpt || table_count == 1, || "a freeze excerpt is not the only table".to_owned())?;
            table.validate_parameters()?;
        }
        Ok(request)
    }
}

fn has_only_public_notes(&GetBucket { prefix, prefix_bits, .. }: &GetBucket) -> bool {
    (BucketKey::PUBLIC_PREFIX_BITS..=32).contains(&prefix_bits) && BucketKey(prefix << (32 - prefix_bits)).is_public()
}

impl Table {
    fn validate_parameters(&self) -> Result<(), DecodeError> {
        match self {
            Self::Keys(bucket) => require_valid(!bucket.positions.is_empty() && has_only_public_notes(bucket), || {
                format!("the bucket is {bucket:?}, expected at least one position and only public notes")
            }),
            Self::Directory(layout @ DirectoryLayout { kind, positions: Range { start, end }, slot_bits }) => {
                let has_valid_size =
                    start < end && end - start <= MAX_DIRECTORY_POSITIONS && *slot_bits <= MAX_SLOT_BITS;
                require_valid(has_valid_size && *kind != DirectoryKind::Public, || {
                    format!(
                        "the directory is {layout:?}, expected 1 to {MAX_DIRECTORY_POSITIONS} positions of payments and \
                         at most {MAX_SLOT_BITS} slot_bits"
                    )
                })
            }
            Self::Notes { bucket, note_count } => {
                let Range { start, end } = bucket.positions;
                let is_window = bucket.prefix_bits == 0 && bucket.positions == get_window(start, *note_count);
                require_valid(start < end && end <= *note_count && (is_window || has_only_public_notes(bucket)), || {
                    format!("the bucket at {start}..{end} is neither a window nor public notes among {note_count}")
                })
            }
            Self::Outputs { positions: Range { start, end } } => {
                require_valid(start < end && end - start < 2 * WINDOW_SIZE, || {
                    format!("positions are {start}..{end}, expected 1 to {}", 2 * WINDOW_SIZE - 1)
                })
            }
            Self::Operations { positions: positions @ Range { start, end } } => {
                require_valid(start < end && *positions == get_window(*start, *end), || {
                    format!("positions are {start}..{end}, expected a window")
                })
            }
            Self::Paths { positions: positions @ Range { start, end }, note_count } => {
                require_valid(start < end && end <= note_count && *positions == get_window(*start, *note_count), || {
                    format!("positions are {start}..{end}, expected a window among {note_count} notes")
                })
            }
            Self::Change { since_note_count, .. } => {
                require_valid(*since_note_count > 0, || "since_note_count is 0, expected at least 1".to_owned())
            }
            Self::FreezeUpdate { .. } | Self::FreezeExcerpt(_) => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejects_requests_beyond_the_limits() {
        let create_notes = |prefix, prefix_bits, positions| Table::Notes {
            bucket: GetBucket { prefix, prefix_bits, positions },
            note_count: 50_000,
        };
        let decode = |table: Table, share_count, table_count| {
            let read = TableRead { table, shares: vec![Share::Seed([0; 32]); share_count] };
            ReadRequest::from_bytes(&ReadRequest { context: None, tables: vec![read; table_count] }.to_bytes())
        };
        assert!(decode(create_notes(0, 0, 20_480..50_000), MAX_SHARES, MAX_TABLES).is_ok());
        assert!(decode(create_notes(1, 9, 5..9), 1, 1).is_ok());
        let create_directory =
            |kind, positions, slot_bits| Table::Directory(DirectoryLayout { kind, positions, slot_bits });
        let excerpt = Table::FreezeExcerpt(GetFreezeExcerpt { first_shard: 0, shard_count: 1 });
        let cases = [
            (create_notes(0, 0, 0..20_480), 33, 1, "33 shares"),
            (create_notes(0, 0, 0..20_480), 1, 9, "9 tables"),
            (create_notes(0, 0, 0..20_480), 0, 2, "0 shares"),
            (create_notes(0, 0, 40_960..50_000), 1, 1, "neither a window"),
            (Table::Keys(GetBucket { prefix: 1, prefix_bits: 1, positions: 0..9 }), 1, 1, "only public notes"),
            (create_directory(DirectoryKind::Public, 0..9, 0), 1, 1, "of payments"),
            (create_directory(DirectoryKind::Payee, 0..(1 << 24) + 1, 0), 1, 1, "1 to 16777216 positions"),
            (create_directory(DirectoryKind::Change, 0..9, 17), 1, 1, "at most 16 slot_bits"),
            (create_notes(2, 9, 5..9), 1, 1, "neither a window"),
            (create_notes(0, 33, 5..9), 1, 1, "neither a window"),
            (Table::Outputs { positions: 0..40_960 }, 1, 1, "expected 1 to 40959"),
            (Table::Outputs { positions: 0..1 }, 2, 1, "2 shares"),
            (Table::Operations { positions: 0..40_960 }, 1, 1, "expected a window"),
            (Table::Operations { positions: 2..20_482 }, 1, 1, "expected a window"),
            (Table::Operations { positions: u64::MAX - 1..u64::MAX }, 1, 1, "expected a window"),
            (Table::Paths { positions: 0..20_480, note_count: 30_000 }, 1, 1, "expected a window"),
            (excerpt, 1, 2, "not the only table"),
        ];
        for (table, share_count, table_count, expected) in cases {
            let message = decode(table, share_count, table_count).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
