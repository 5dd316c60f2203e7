//! Reads the segments of an earlier store, for which this one has no catalog. Each has an object with its proof.

use super::{
    ArchiveError, Archiver, ObjectStorage,
    segment::{Segment, SegmentName},
};
use crate::{
    StoreError,
    block_log::decode_blocks,
    frame::{decode_frame, encode_frame},
    gap::BlockProof,
    streams::{LOG_INDEX, MerkleLog},
    tables::Tables,
};
use futures::executor::block_on;
use septet_crypto::LedgerId;
use septet_ledger::{Height, execution::LedgerState, view::BlockChunk};
use std::io;

const MAX_PROOF_SIZE: u64 = 16 << 10;

/// Starts a request for the proof of the segment `name`. It verifies only the checksum.
pub(super) fn fetch_proof(
    storage: &dyn ObjectStorage,
    ledger_id: &LedgerId,
    name: SegmentName,
) -> impl Future<Output = io::Result<BlockProof>> + use<> {
    let name = name.format_proof(ledger_id);
    let response = storage.start_read(&name, 0..MAX_PROOF_SIZE);
    async move {
        decode_frame(&response.await?, "")
            .map_err(|_| io::Error::new(io::ErrorKind::InvalidData, format!("the object {name} is damaged")))
    }
}

impl Archiver {
    /// Writes the proof of the last block of `segment`, unless a gap hides its path. The scan adds it later.
    ///
    /// The caller must have checked the identity of the storage.
    pub(super) fn store_proof(&self, tables: &Tables, segment: &Segment) -> Result<(), ArchiveError> {
        let height = segment.end.height;
        let result = match (tables.find_prefix_proof(height), tables.certificates.get_newest()) {
            (Some(later), _) => later.derive_earlier(tables, height),
            (None, Some(newest)) if height <= newest.checkpoint.height => BlockProof::build_for(tables, height, newest),
            (None, _) => return Ok(()),
        };
        let name = segment.get_name().format_proof(&tables.archive.catalog.ledger_id);
        match result {
            Err(StoreError::HistoryUnavailable { .. }) => Ok(()),
            proof => self.write_and_compare(name, encode_frame(&proof?).into()),
        }
    }

    /// Writes the proof of the archived `segment` if it is missing, unreadable or false.
    pub(super) fn check_proof(&self, tables: &Tables, segment: &Segment) -> Result<(), ArchiveError> {
        let block_hash = tables.read_node(MerkleLog::History, 0, segment.end.height.0 - 1)?;
        let ledger_id = &tables.archive.catalog.ledger_id;
        let is_authentic = |proof: &BlockProof| {
            proof.has_valid_path(block_hash)
                && proof.certified_checkpoint.verify(&tables.committees.get_chain()).is_ok()
        };
        match block_on(fetch_proof(&*self.storage, ledger_id, segment.get_name())) {
            Ok(proof) if is_authentic(&proof) => Ok(()),
            _ => self.check_storage_identity().and_then(|()| self.store_proof(tables, segment)),
        }
    }
}

/// Finds the archived blocks that follow a state.
#[derive(Default)]
pub(crate) struct SegmentFinder {
    /// The last listing. Stores with different segment sizes leave segments that overlap.
    names: Vec<SegmentName>,
}

impl SegmentFinder {
    /// Returns the verified blocks after `state`, up to the end of a segment.
    pub fn read_chunk(&mut self, tables: &Tables, state: &LedgerState) -> io::Result<BlockChunk> {
        let storage = &**tables.archive.storage.get().ok_or_else(|| io::Error::other("the store has no archive"))?;
        let (ledger_id, height) = (&state.checkpoint.ledger_id, state.checkpoint.height + 1);
        if !self.names.iter().any(|name| name.contains(height)) {
            self.names = SegmentName::list_near(storage, ledger_id, height)?;
        }
        let mut cause = "no segment has that block".to_owned();
        for &name in self.names.iter().filter(|name| name.contains(height)) {
            let verify_chunk = |chunk: BlockChunk| {
                chunk.verify(&tables.committees.get_chain(), state).map(|()| chunk).map_err(io::Error::other)
            };
            match read_blocks(storage, ledger_id, name, height).and_then(verify_chunk) {
                Ok(chunk) => return Ok(chunk),
                Err(error) => cause = format!("cannot use {}: {error}", name.format_object(ledger_id)),
            }
        }
        self.names.clear();
        Err(io::Error::other(cause))
    }
}

/// Returns the unverified blocks of a segment from `first_height` on, of which there is at least one.
fn read_blocks(
    storage: &dyn ObjectStorage,
    ledger_id: &LedgerId,
    name: SegmentName,
    first_height: Height,
) -> io::Result<BlockChunk> {
    let BlockProof { certified_checkpoint, path, .. } = block_on(fetch_proof(storage, ledger_id, name))?;
    let segment = Segment::read_header(storage, ledger_id, name)?;
    let log_range = segment.get_object_offset(LOG_INDEX)..segment.get_object_offset(LOG_INDEX + 1);
    let mut blocks = decode_blocks(&storage.read_range(&name.format_object(ledger_id), log_range)?).unwrap_or_default();
    blocks.retain(|block| block.height >= first_height);
    if blocks.is_empty() {
        return Err(io::Error::other("its blocks are damaged"));
    }
    Ok(BlockChunk { certified_checkpoint, blocks, path })
}
