//! Checksummed, versioned frames: the encoding of log records, manifests and run metadata.
//!
//! A frame is `checksum: u32 || payload size: u32 || format version: u8 || Borsh payload`, in little endian.
//! The checksum covers everything after itself.

use crate::{
    disk::File,
    error::{Result, StoreError},
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::ops::Range;

/// The version of the frames that banks hash, exchange or archive, and of most others.
const FORMAT_VERSION: u8 = 5;
/// The version of the manifest. It differs from 5 only in that the store's arrays are masked.
pub(crate) const MANIFEST_VERSION: u8 = 6;
/// The version of a file whose content is in [chunks](crate::chunked_file). In a manifest it implies masked arrays.
pub(crate) const CHUNK_LIST_VERSION: u8 = 7;
/// The version of the first release. Its manifest and its note records differ. Blocks are still written with it,
/// so that banks have equal logs whenever each was upgraded.
pub(crate) const FIRST_FORMAT_VERSION: u8 = 4;
pub(crate) const HEADER_SIZE: usize = 9;

/// Returns the CRC-32C of `bytes`.
pub(crate) fn compute_checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// Sets the first four bytes to the checksum of the others.
pub(crate) fn write_checksum(bytes: &mut [u8]) {
    let (checksum, content) = bytes.split_at_mut(4);
    checksum.copy_from_slice(&compute_checksum(content).to_le_bytes());
}

/// Checks the output of [`write_checksum`].
pub(crate) fn has_valid_checksum(bytes: &[u8]) -> bool {
    bytes.split_first_chunk().is_some_and(|(checksum, content)| compute_checksum(content).to_le_bytes() == *checksum)
}

/// Appends the encoding of `value` to `buffer`.
pub(crate) fn append_value(buffer: &mut Vec<u8>, value: &impl BorshSerialize) {
    value.serialize(buffer).expect("every encoded collection has fewer than 2^32 elements");
}

/// Appends one frame to `buffer`. Its payload is what `write_payload` appends.
pub(crate) fn append_frame(buffer: &mut Vec<u8>, version: u8, write_payload: impl FnOnce(&mut Vec<u8>)) {
    let start = buffer.len();
    buffer.resize(start + HEADER_SIZE, 0);
    write_payload(buffer);
    let frame = &mut buffer[start..];
    let payload_size = u32::try_from(frame.len() - HEADER_SIZE).expect("a frame is smaller than 4 GiB");
    frame[4..8].copy_from_slice(&payload_size.to_le_bytes());
    frame[8] = version;
    write_checksum(frame);
}

pub(crate) fn encode_frame(value: &impl BorshSerialize) -> Vec<u8> {
    let mut frame = Vec::new();
    append_frame(&mut frame, FORMAT_VERSION, |payload| append_value(payload, value));
    frame
}

/// Returns the size of the frame that starts with `header`. The size is unverified.
pub(crate) fn get_frame_size(header: &[u8]) -> u64 {
    HEADER_SIZE as u64 + u64::from(u32::from_le_bytes(header.as_chunks().0[1]))
}

/// Returns the format version and the payload of `frame`, which was read from the file at `path`.
pub(crate) fn split_frame<'a>(frame: &'a [u8], path: &str) -> Result<(u8, &'a [u8])> {
    if frame.len() < HEADER_SIZE || !has_valid_checksum(frame) {
        return Err(StoreError::Corrupt { file: path.to_owned(), cause: "a frame fails its checksum".into() });
    }
    let version = frame[HEADER_SIZE - 1];
    if !(FIRST_FORMAT_VERSION..=CHUNK_LIST_VERSION).contains(&version) {
        let cause = format!("format version is {version}, expected {FIRST_FORMAT_VERSION} to {CHUNK_LIST_VERSION}");
        return Err(StoreError::Incompatible { file: path.to_owned(), cause });
    }
    Ok((version, &frame[HEADER_SIZE..]))
}

pub(crate) fn decode_payload<T: BorshDeserialize>(payload: &[u8], path: &str) -> Result<T> {
    septet_crypto::decode(payload)
        .map_err(|error| StoreError::Incompatible { file: path.to_owned(), cause: error.to_string() })
}

/// Decodes `frame`, which was read from the file at `path`.
pub(crate) fn decode_frame<T: BorshDeserialize>(frame: &[u8], path: &str) -> Result<T> {
    decode_payload(split_frame(frame, path)?.1, path)
}

/// Reads the frame that occupies `byte_range` of `file`.
pub(crate) fn read_frame<T: BorshDeserialize>(file: &File, byte_range: Range<u64>) -> Result<T> {
    let size = byte_range.end.saturating_sub(byte_range.start) as usize;
    decode_frame(&file.read_bytes(byte_range.start, size)?, file.get_path())
}

/// Reads a file that consists of one frame.
pub(crate) fn read_frame_file<T: BorshDeserialize>(file: &File) -> Result<T> {
    read_frame(file, 0..file.get_size()?)
}
