//! Binds the bytes of an array to their file and offset, so that a misplaced record fails its checksum.
//!
//! Only the local disk has masked bytes. Archives and other banks get the same bytes from every release.

use super::SegmentedFile;
use crate::{
    disk::Directory,
    error::Result,
    frame::{compute_checksum, encode_frame, read_frame_file},
};
use std::collections::BTreeMap;

/// It has the size of each array that an earlier release wrote. Those bytes stay unmasked.
const FILE_NAME: &str = "unmasked-sizes";
const WORD_SIZE: usize = size_of::<u64>();

/// A sequence of bytes that is XORed with those of one stream.
#[derive(Clone, Copy)]
pub(crate) struct Mask {
    /// Earlier bytes are not masked.
    pub first_offset: u64,
    seed: u64,
}

impl Mask {
    pub const NONE: Self = Self { first_offset: u64::MAX, seed: 0 };

    /// Masks all later appends to the arrays, unless the store `is_masked` already.
    ///
    /// The manifest, whose version makes earlier releases refuse the store, must be written before any append.
    pub fn enable_all(directory: &Directory, is_masked: bool) -> Result<()> {
        if is_masked {
            return directory.open_file(FILE_NAME).map(drop);
        }
        let mut sizes = BTreeMap::new();
        for name in directory.list_files()?.iter().filter_map(|name| name.strip_suffix(".000000")) {
            sizes.insert(name.to_owned(), SegmentedFile::open(directory, name)?.get_size());
        }
        directory.replace_file(FILE_NAME, &encode_frame(&sizes))
    }

    /// Returns the mask of the array `name`.
    pub fn read_file(directory: &Directory, name: &str) -> Result<Self> {
        let Some(file) = directory.open_file_if_exists(FILE_NAME)? else { return Ok(Self::NONE) };
        let sizes: BTreeMap<String, u64> = read_frame_file(&file)?;
        let seed = mix_bits(compute_checksum(name.as_bytes()).into());
        Ok(Self { first_offset: sizes.get(name).copied().unwrap_or(0), seed })
    }

    /// Masks or unmasks the `bytes` at `offset` of the stream.
    pub fn apply_to(&self, offset: u64, bytes: &mut [u8]) {
        let start = offset.max(self.first_offset);
        let Some(bytes) = bytes.get_mut((start - offset) as usize..) else { return };
        let words = (start / WORD_SIZE as u64..).map(|index| mix_bits(self.seed.wrapping_add(index)));
        let mask_bytes = words.flat_map(u64::to_le_bytes).skip(start as usize % WORD_SIZE);
        bytes.iter_mut().zip(mask_bytes).for_each(|(byte, mask_byte)| *byte ^= mask_byte);
    }
}

/// The output function of SplitMix64. It is part of the format.
fn mix_bits(value: u64) -> u64 {
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}
