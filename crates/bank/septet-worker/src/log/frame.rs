//! The format of a segment of the batch log.
//!
//! A segment is a sequence of frames, one per sync. A frame is the format version, the payload's length, a CRC-32C of
//! the payload, a CRC-32C of those nine bytes, and the payload. The payload is a sequence of (batch header, bodies).

use std::ops::Range;

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize as _};
use septet_ledger::batch::{Batch, BatchHeader};

const FORMAT_VERSION: u8 = 1;
const CHECKED_HEADER_SIZE: usize = 9;
const HEADER_SIZE: usize = CHECKED_HEADER_SIZE + 4;

/// The location of one batch.
pub struct Record {
    pub header: BatchHeader,
    /// The bytes of the header and the bodies within the segment.
    pub range: Range<usize>,
    /// The start of the frame that holds them.
    pub frame_offset: usize,
}

/// Returns the frame of `batches`, and their records if the frame is written at `offset`.
pub fn encode_frame(batches: &[&Batch], offset: usize) -> (Vec<u8>, Vec<Record>) {
    let capacity = batches.iter().map(|batch| size_of::<Batch>() + batch.bodies.len()).sum();
    let (mut frame, mut records) = (Vec::with_capacity(capacity), Vec::with_capacity(batches.len()));
    frame.resize(HEADER_SIZE, 0);
    for Batch { header, bodies, .. } in batches {
        let start = offset + frame.len();
        (header, bodies).serialize(&mut frame).expect("a batch is smaller than 4 GiB");
        records.push(Record { header: *header, range: start..offset + frame.len(), frame_offset: offset });
    }
    let payload = &frame[HEADER_SIZE..];
    let mut header = septet_crypto::encode(&(FORMAT_VERSION, payload.len() as u32, crc_fast::crc32_iscsi(payload)));
    header.extend(crc_fast::crc32_iscsi(&header).to_le_bytes());
    frame[..HEADER_SIZE].copy_from_slice(&header);
    (frame, records)
}

/// Returns the format version, the unchecked payload and its expected checksum, if `bytes` starts with an intact header.
fn decode_header(mut bytes: &[u8]) -> Option<(u8, &[u8], u32)> {
    let checked_header = &bytes.get(..HEADER_SIZE)?[..CHECKED_HEADER_SIZE];
    let (version, length, checksum, header_checksum) = <(u8, u32, u32, u32)>::deserialize(&mut bytes).ok()?;
    let payload = bytes.get(..length as usize).filter(|_| crc_fast::crc32_iscsi(checked_header) == header_checksum)?;
    Some((version, payload, checksum))
}

/// Returns the format version and the payload of the intact frame at the start of `bytes`.
fn decode_frame(bytes: &[u8]) -> Option<(u8, &[u8])> {
    let (version, payload, checksum) = decode_header(bytes)?;
    (crc_fast::crc32_iscsi(payload) == checksum).then_some((version, payload))
}

/// Returns the records of a segment, and its size without an incomplete last frame.
///
/// Each frame is synced before the next is written, so an intact frame after a damaged one shows corruption.
pub fn decode_segment(content: &[u8]) -> Result<(Vec<Record>, usize)> {
    let (mut records, mut offset) = (Vec::new(), 0);
    while let Some((version, payload)) = decode_frame(&content[offset..]) {
        ensure!(version == FORMAT_VERSION, "format version is {version}, expected {FORMAT_VERSION}");
        records.extend(decode_records(payload, offset, |_, _| true)?);
        offset += HEADER_SIZE + payload.len();
    }
    ensure!(!has_successor(&content[offset..]), "the frame at offset {offset} is corrupt");
    Ok((records, offset))
}

/// Returns the records in the `payload` of the frame at `frame_offset`. Fails unless `is_valid` accepts all of them.
fn decode_records(
    mut payload: &[u8],
    frame_offset: usize,
    is_valid: impl Fn(&BatchHeader, &[u8]) -> bool,
) -> Result<Vec<Record>> {
    let (mut records, end_offset) = (Vec::new(), frame_offset + HEADER_SIZE + payload.len());
    while !payload.is_empty() {
        let start = end_offset - payload.len();
        let (header, bodies) = <(BatchHeader, Vec<u8>)>::deserialize(&mut payload)?;
        ensure!(is_valid(&header, &bodies), "the batch at offset {start} is invalid");
        records.push(Record { header, range: start..end_offset - payload.len(), frame_offset });
    }
    Ok(records)
}

/// Returns the records of the intact frames after the damaged one at `offset`, whose end is unknown.
///
/// Such a frame may be one that a peer put inside a batch of a torn write. It must then neither replace the bodies of
/// another batch nor prevent pruning, so each batch must match its digest and be created by `max_time_ms`.
pub fn salvage_records(content: &[u8], mut offset: usize, max_time_ms: u64) -> Vec<Record> {
    let is_valid =
        |header: &BatchHeader, bodies: &[u8]| header.created_at_ms <= max_time_ms && header.verify_bodies(bodies);
    let mut records = Vec::new();
    while offset < content.len() {
        let header = (content[offset] == FORMAT_VERSION).then(|| decode_header(&content[offset..]));
        let Some((_, payload, checksum)) = header.flatten() else {
            offset += 1;
            continue;
        };
        if crc_fast::crc32_iscsi(payload) == checksum {
            records.extend(decode_records(payload, offset, is_valid).unwrap_or_default());
        }
        // Skipping a damaged payload too keeps the time linear.
        offset += HEADER_SIZE + payload.len();
    }
    records
}

/// Returns whether an intact frame starts at the end of the damaged frame in `bytes`.
///
/// That end must match the length field or the header's checksum, because a peer can put a frame inside a batch.
/// At most two offsets match, so the time is linear however many headers `bytes` contains.
fn has_successor(mut bytes: &[u8]) -> bool {
    let Ok((version, stored_length, checksum, header_checksum)) = <(u8, u32, u32, u32)>::deserialize(&mut bytes) else {
        return false;
    };
    let matches_header = |length: u32| {
        length == stored_length
            || crc_fast::crc32_iscsi(&septet_crypto::encode(&(version, length, checksum))) == header_checksum
    };
    (0..bytes.len())
        .filter(|&length| decode_header(&bytes[length..]).is_some() && matches_header(length as u32))
        .any(|length| decode_frame(&bytes[length..]).is_some())
}
