//! The parts of a gap that a bank copies from its peers instead of executing them.
//!
//! Every honest bank answers a query with the same bytes, so the hash that three banks give authenticates them.

use crate::{
    archive::{CatalogPart, find_first},
    error::Result,
    tables::Tables,
};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::encode;
use septet_ledger::{
    Checkpoint, Height,
    view::{GapPartKind, GapQuery, RESULT_SIZE_TARGET},
};
use std::ops::Range;

/// A block, and the end of its frame in the log. Both determine the size of every stream after that block.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StreamEnd {
    pub checkpoint: Checkpoint,
    pub log_size: u64,
}

/// The bytes of every stream for consecutive blocks.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockPart {
    pub end: StreamEnd,
    pub streams: Vec<Vec<u8>>,
}

impl StreamEnd {
    pub fn read_block(tables: &Tables, height: Height) -> Result<Self> {
        let record = tables.blocks.read_record(height.0)?;
        Ok(Self { checkpoint: record.checkpoint, log_size: record.log_range.end })
    }
}

impl BlockPart {
    /// Returns the first blocks within `heights` whose frames reach [`RESULT_SIZE_TARGET`]. Height 0 is no block.
    fn read_blocks(tables: &Tables, heights: Range<u64>) -> Result<Option<Self>> {
        if heights.is_empty() || heights.start == 0 {
            return Ok(None);
        }
        let start = StreamEnd::read_block(tables, Height(heights.start - 1))?;
        let is_full = |height| {
            Ok(StreamEnd::read_block(tables, Height(height))?.log_size >= start.log_size + RESULT_SIZE_TARGET as u64)
        };
        let end = StreamEnd::read_block(tables, Height(find_first(heights.start..heights.end - 1, is_full)?))?;
        let [starts, ends] = [&start, &end].map(|bound| tables.list_sizes(&bound.checkpoint, bound.log_size));
        let files = tables.list_files().zip(starts.zip(ends));
        let streams = files.map(|(file, (start, end))| file.read_bytes(start, (end - start) as usize));
        Ok(Some(Self { end, streams: streams.collect::<Result<_>>()? }))
    }
}

/// Returns the encoded answer to `query`, unless this store lacks it. The block at the gap's end must be certified.
pub(crate) fn read_gap_part(tables: &Tables, query: &GapQuery) -> Result<Option<Vec<u8>>> {
    let gap_end = StreamEnd::read_block(tables, query.end_height)?.checkpoint;
    if gap_end.compute_hash() != query.end_hash {
        return Ok(None);
    }
    let Range { start, end } = query.indexes;
    Ok(match query.kind {
        GapPartKind::Segments => CatalogPart::read_segments(tables, start..end, &gap_end)?.as_ref().map(encode),
        GapPartKind::Blocks => {
            BlockPart::read_blocks(tables, start..end.min(gap_end.height.0 + 1))?.as_ref().map(encode)
        }
    })
}
