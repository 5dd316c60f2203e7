//! An append-only byte stream, split into files of a fixed size so that none reaches a file system's limit.

mod mask;

pub(crate) use mask::Mask;

use crate::{
    archive::{Archive, Damage},
    disk::{BACKGROUND_SYNC_SIZE, Directory, File},
    error::{Result, StoreError},
};
use parking_lot::RwLock;
use std::{
    borrow::Cow,
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
};

const SEGMENT_SIZE: u64 = if cfg!(test) { 1_000 } else { 1 << 36 };
/// A repair asks for aligned ranges of this size, so that other banks do not learn which entry a query has read.
const REPAIR_SIZE: u64 = 1 << 20;

/// One thread appends while others read and sync.
pub(crate) struct SegmentedFile {
    directory: Directory,
    name: String,
    pub mask: Mask,
    segments: RwLock<Vec<Arc<File>>>,
    size: AtomicU64,
    synced_size: AtomicU64,
    max_size: AtomicU64,
    /// A hole whose bytes cannot be read.
    missing_range: RwLock<Range<u64>>,
    /// The archive that holds the stream's oldest bytes, and the stream's index there.
    archive: OnceLock<(Arc<Archive>, usize)>,
}

impl SegmentedFile {
    /// Opens the files `name.000000`, `name.000001` and so on. The stream is empty if there is none.
    pub fn open(directory: &Directory, name: &str) -> Result<Self> {
        let (mut segments, mut size) = (Vec::new(), 0);
        while let Some(segment) = directory.open_file_if_exists(&format_segment_name(name, segments.len()))? {
            if size == segments.len() as u64 * SEGMENT_SIZE {
                size += segment.get_size()?;
            }
            segments.push(Arc::new(segment));
        }
        Ok(Self {
            directory: directory.clone(),
            name: name.to_owned(),
            mask: Mask::NONE,
            segments: RwLock::new(segments),
            size: size.into(),
            synced_size: 0.into(),
            max_size: u64::MAX.into(),
            missing_range: RwLock::default(),
            archive: OnceLock::new(),
        })
    }

    pub fn attach_archive(&self, archive: Arc<Archive>, stream_index: usize) {
        self.archive.get_or_init(|| (archive, stream_index));
    }

    pub fn get_size(&self) -> u64 {
        self.size.load(Ordering::Acquire)
    }

    pub fn get_unsynced_size(&self) -> u64 {
        self.get_size().saturating_sub(self.synced_size.load(Ordering::Acquire))
    }

    /// Returns the path of the segment that contains `offset`.
    pub fn get_path(&self, offset: u64) -> String {
        self.directory.get_path(&format_segment_name(&self.name, get_segment_index(offset)))
    }

    pub fn report_corruption(&self, offset: u64, cause: impl ToString) -> StoreError {
        StoreError::Corrupt { file: self.get_path(offset), cause: cause.to_string() }
    }

    /// Marks `range` for repair from other banks, if they have this stream.
    pub fn report_damage(&self, range: Range<u64>, cause: impl ToString) -> StoreError {
        let Some((archive, stream_index)) = self.archive.get() else {
            return self.report_corruption(range.start, cause);
        };
        let file = self.get_path(range.start);
        let mut local_range = archive.get_deleted_size(*stream_index)..self.get_size();
        match self.get_missing_range() {
            missing if missing.is_empty() => {}
            missing if range.start < missing.start => local_range.end = missing.start,
            missing => local_range.start = missing.end,
        }
        let start = (range.start - range.start % REPAIR_SIZE).max(local_range.start).min(range.start);
        let end = range.end.next_multiple_of(REPAIR_SIZE).min(local_range.end).max(range.end);
        archive.report_damage(Damage::Local(vec![(*stream_index, start..end)]));
        StoreError::DamagedHistory { file, cause: cause.to_string() }
    }

    /// Durably discards everything from `size` on. A shorter stream has lost synced data, which is an error.
    pub fn truncate(&self, size: u64) -> Result<()> {
        self.check_size(size)?;
        for (index, segment) in self.segments.read().iter().enumerate().skip(get_segment_index(size)) {
            let segment_size = size.saturating_sub(index as u64 * SEGMENT_SIZE);
            if segment.get_size()? != segment_size {
                segment.set_size(segment_size)?;
                segment.sync_data()?;
            }
        }
        self.size.store(size, Ordering::Release);
        self.synced_size.fetch_min(size, Ordering::AcqRel);
        Ok(())
    }

    /// Durably extends a shorter stream to `size`, with a hole that takes no space.
    pub fn extend_to(&self, size: u64) -> Result<()> {
        while self.get_size() < size {
            let offset = self.get_size();
            let segment_size = (size - offset + offset % SEGMENT_SIZE).min(SEGMENT_SIZE);
            let segment = self.get_or_create_segment(offset)?;
            segment.set_size(segment_size)?;
            segment.sync_data()?;
            self.size.store(offset - offset % SEGMENT_SIZE + segment_size, Ordering::Release);
        }
        Ok(())
    }

    /// Makes reads of `range`, and of no other bytes, fail with [`StoreError::HistoryUnavailable`].
    pub fn set_missing_range(&self, range: Range<u64>) {
        *self.missing_range.write() = range;
    }

    pub fn get_missing_range(&self) -> Range<u64> {
        self.missing_range.read().clone()
    }

    /// Makes this handle end at the start of the hole `range`, and append only up to its end.
    pub fn append_within(&self, range: Range<u64>) {
        self.size.store(range.start, Ordering::Release);
        self.synced_size.store(range.start, Ordering::Release);
        self.max_size.store(range.end, Ordering::Release);
    }

    pub fn append(&self, mut bytes: &[u8]) -> Result<()> {
        let max_size = self.max_size.load(Ordering::Acquire);
        if self.get_size() + bytes.len() as u64 > max_size {
            return Err(self.report_corruption(max_size, format!("its earlier blocks exceed offset {max_size}")));
        }
        while !bytes.is_empty() {
            let offset = self.get_size();
            let (part, remainder) = bytes.split_at(limit_to_segment(offset, bytes.len()));
            self.get_or_create_segment(offset)?.write_at(offset % SEGMENT_SIZE, &self.mask_bytes(offset, part))?;
            self.size.store(offset + part.len() as u64, Ordering::Release);
            bytes = remainder;
        }
        Ok(())
    }

    /// Writes the bytes from `offset` on again, so that the next sync covers them.
    pub fn rewrite_tail(&self, mut offset: u64) -> Result<()> {
        self.synced_size.fetch_min(offset, Ordering::AcqRel);
        while offset < self.get_size() {
            let size = limit_to_segment(offset, (self.get_size() - offset).min(BACKGROUND_SYNC_SIZE as u64) as usize);
            self.overwrite(offset, &self.read_bytes(offset, size)?)?;
            offset += size as u64;
        }
        Ok(())
    }

    /// Replaces existing bytes. The next sync covers them.
    pub fn overwrite(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let bytes = self.mask_bytes(offset, bytes);
        self.visit_parts(offset..offset + bytes.len() as u64, |segment, part| {
            segment.write_at(
                part.start % SEGMENT_SIZE,
                &bytes[(part.start - offset) as usize..(part.end - offset) as usize],
            )
        })?;
        self.synced_size.fetch_min(offset, Ordering::AcqRel);
        Ok(())
    }

    fn mask_bytes<'a>(&self, offset: u64, bytes: &'a [u8]) -> Cow<'a, [u8]> {
        let mut bytes = Cow::Borrowed(bytes);
        if offset + bytes.len() as u64 > self.mask.first_offset {
            self.mask.apply_to(offset, bytes.to_mut());
        }
        bytes
    }

    /// Frees the local space of `range`.
    pub fn discard(&self, range: Range<u64>) -> Result<()> {
        self.visit_parts(range, |segment, part| {
            segment.discard(part.start % SEGMENT_SIZE..(part.end - 1) % SEGMENT_SIZE + 1)
        })
    }

    /// Calls `visit` with each segment that `range` overlaps, and with that part of `range`.
    fn visit_parts(&self, mut range: Range<u64>, mut visit: impl FnMut(&File, Range<u64>) -> Result<()>) -> Result<()> {
        self.check_size(range.end)?;
        while !range.is_empty() {
            let end = range.start + limit_to_segment(range.start, (range.end - range.start) as usize) as u64;
            visit(&self.get_segment(range.start), range.start..end)?;
            range.start = end;
        }
        Ok(())
    }

    pub fn read_bytes(&self, offset: u64, size: usize) -> Result<Vec<u8>> {
        self.check_size(offset + size as u64)?;
        let missing = self.missing_range.read().clone();
        if missing.start.max(offset) < missing.end.min(offset + size as u64) {
            return Err(StoreError::HistoryUnavailable { file: self.get_path(offset), offset });
        }
        let mut bytes = vec![0; size];
        let count_archived_bytes = || {
            let deleted_size = self.archive.get().map_or(0, |(archive, index)| archive.get_deleted_size(*index));
            size.min(deleted_size.saturating_sub(offset) as usize)
        };
        self.visit_parts(offset + count_archived_bytes() as u64..offset + size as u64, |segment, part| {
            segment
                .read_at(
                    part.start % SEGMENT_SIZE,
                    &mut bytes[(part.start - offset) as usize..(part.end - offset) as usize],
                )
                .map_err(|error| match error {
                    StoreError::Io { cause, .. } => self.report_damage(part, cause),
                    error => error,
                })
        })?;
        self.mask.apply_to(offset, &mut bytes);
        // This count includes the bytes that were deleted during the local read.
        let archived_part = &mut bytes[..count_archived_bytes()];
        if self
            .archive
            .get()
            .is_some_and(|(archive, index)| archive.read_stream(*index, offset, archived_part).is_none())
        {
            return Err(StoreError::HistoryUnavailable { file: self.get_path(offset), offset });
        }
        Ok(bytes)
    }

    /// Makes everything that was appended before this call durable.
    pub fn sync_data(&self) -> Result<()> {
        let (size, synced_size) = (self.get_size(), self.synced_size.load(Ordering::Acquire));
        if size > synced_size {
            let segments = self.segments.read()[get_segment_index(synced_size)..=get_segment_index(size - 1)].to_vec();
            segments.iter().try_for_each(|segment| segment.sync_data())?;
            self.synced_size.fetch_max(size, Ordering::AcqRel);
        }
        Ok(())
    }

    pub fn check_size(&self, minimum_size: u64) -> Result<()> {
        let size = self.get_size();
        if size < minimum_size {
            return Err(self.report_corruption(size, format!("it ends at offset {size}, expected {minimum_size}")));
        }
        Ok(())
    }

    fn get_or_create_segment(&self, offset: u64) -> Result<Arc<File>> {
        let index = get_segment_index(offset);
        if index == self.segments.read().len() {
            let segment = self.directory.create_file(&format_segment_name(&self.name, index))?;
            self.directory.sync_directory()?;
            self.segments.write().push(Arc::new(segment));
        }
        Ok(self.get_segment(offset))
    }

    fn get_segment(&self, offset: u64) -> Arc<File> {
        self.segments.read()[get_segment_index(offset)].clone()
    }
}

fn format_segment_name(name: &str, index: usize) -> String {
    format!("{name}.{index:06}")
}

fn get_segment_index(offset: u64) -> usize {
    (offset / SEGMENT_SIZE) as usize
}

fn limit_to_segment(offset: u64, size: usize) -> usize {
    size.min((SEGMENT_SIZE - offset % SEGMENT_SIZE) as usize)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;
    use proptest::{collection::vec, prelude::*};

    proptest! {
        #[test]
        fn keeps_synced_bytes_across_segments_after_torn_writes(
            synced in vec(any::<u8>(), 0..3_000),
            unsynced in vec(any::<u8>(), 0..3_000),
            appended in vec(any::<u8>(), 0..3_000),
            seed: u64,
        ) {
            let open = |disk: &MemoryDisk| SegmentedFile::open(&Directory::new(Arc::new(disk.clone())), "stream");
            let disk = MemoryDisk::default();
            let file = open(&disk)?;
            file.append(&synced)?;
            file.sync_data()?;
            file.append(&unsynced)?;

            let disk = disk.copy_after_torn_writes(seed);
            let file = open(&disk)?;
            file.truncate(synced.len() as u64)?;
            file.append(&appended)?;
            file.sync_data()?;

            let file = open(&disk.copy_after_power_loss())?;
            prop_assert_eq!(file.read_bytes(0, file.get_size() as usize)?, [synced, appended].concat());
        }
    }
}
