//! Tells a damaged write-ahead log from one whose last write was torn. SQLite ends both at the first invalid frame.
//!
//! The format is in section 4 of <https://www.sqlite.org/fileformat2.html>.

use std::{
    fs::File,
    io::{BufReader, Read as _},
    os::unix::fs::FileExt as _,
};

use anyhow::{Result, ensure};

const HEADER_SIZE: usize = 32;
const FRAME_HEADER_SIZE: usize = 24;
/// SQLCipher's default, which no database here changes.
const PAGE_SIZE: usize = 4096;
/// The lowest bit of the header's first word selects big-endian checksums.
const MAGIC: u32 = 0x377f_0682;

fn read_words<const N: usize>(bytes: &[u8]) -> [u32; N] {
    std::array::from_fn(|index| u32::from_be_bytes(bytes.as_chunks().0[index]))
}

fn update_checksum(checksum: [u32; 2], bytes: &[u8], magic: u32) -> [u32; 2] {
    let decode_word = if magic == MAGIC { u32::from_le_bytes } else { u32::from_be_bytes };
    bytes.as_chunks::<4>().0.as_chunks::<2>().0.iter().fold(checksum, |[first, second], &[even_word, odd_word]| {
        let first = first.wrapping_add(decode_word(even_word)).wrapping_add(second);
        [first, second.wrapping_add(decode_word(odd_word)).wrapping_add(first)]
    })
}

/// Fails if a transaction was committed after the one that contains the first invalid frame.
pub(crate) fn check_frames(file: &File) -> Result<()> {
    let mut frame = [0; FRAME_HEADER_SIZE + PAGE_SIZE];
    let frame_count = file.metadata()?.len().saturating_sub(HEADER_SIZE as u64) / frame.len() as u64;
    if frame_count == 0 {
        return Ok(());
    }
    let (mut reader, mut header) = (BufReader::new(file), [0; HEADER_SIZE]);
    reader.read_exact(&mut header)?;
    let [magic] = read_words(&header);
    let mut checksum = update_checksum([0; 2], &header[..24], magic);
    // SQLite syncs the header before it writes a frame.
    ensure!(magic & !1 == MAGIC && checksum == read_words(&header[24..]), "its header is damaged; restore a backup");
    let (mut first_invalid_number, mut commit_count) = (None, 0);
    for frame_number in 1..=frame_count {
        reader.read_exact(&mut frame)?;
        let [page_number, committed_page_count] = read_words(&frame);
        // A frame with another salt remains from before the log was restarted.
        let has_salt = frame[8..16] == header[16..24];
        checksum = update_checksum(update_checksum(checksum, &frame[..8], magic), &frame[FRAME_HEADER_SIZE..], magic);
        if first_invalid_number.is_none() && has_salt && checksum == read_words(&frame[16..]) {
            continue;
        }
        let invalid_number = *first_invalid_number.get_or_insert(frame_number);
        if has_salt && committed_page_count != 0 {
            commit_count += 1;
            // A transaction ends with its highest page, so one that ends with the first has no other frame.
            let is_later_transaction = commit_count > 1 || page_number == 1 && frame_number > invalid_number;
            ensure!(!is_later_transaction, "frame {invalid_number} is damaged; restore a backup");
        }
    }
    Ok(())
}

/// Returns the copies of the database's first page in the log, whatever their checksums.
pub(crate) fn iter_first_pages(file: &File) -> impl Iterator<Item = Vec<u8>> {
    let read_frame = |offset| {
        let mut frame = [0; FRAME_HEADER_SIZE + PAGE_SIZE];
        file.read_exact_at(&mut frame, offset).ok().map(|()| frame)
    };
    let frames = (HEADER_SIZE as u64..).step_by(FRAME_HEADER_SIZE + PAGE_SIZE).map_while(read_frame);
    frames.filter(|frame| read_words(frame) == [1]).map(|frame| frame[FRAME_HEADER_SIZE..].to_vec())
}
