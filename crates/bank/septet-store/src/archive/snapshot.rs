//! A copy of a certified snapshot and of its keys in the archive, from which a bank that has lost its disk installs.
//!
//! Two slots are overwritten in turn, and a slot's header is written last. Nothing here is trusted: an install verifies
//! these answers as it does a peer's, and peers can replace every one of them.

use super::{ArchiveError, Archiver, ObjectStorage};
use crate::{
    StoreError,
    frame::{decode_frame, encode_frame},
    index::{IndexEntry, Key},
    snapshot::{
        Description, PAGE_ENTRY_COUNT, decode_key_object, encode_key_object, encode_key_page, list_query_ranges,
        read_key_entries, split_key_range,
    },
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use septet_crypto::LedgerId;
use septet_ledger::{CertifiedSnapshot, Height, view::GetSnapshotPart};
use std::{
    collections::VecDeque,
    io,
    ops::{Range, RangeInclusive},
    sync::Arc,
};

const MAX_HEADER_SIZE: u64 = 64 << 10;
/// Bounds what the storage can make a bank read. The page table of ten years has 150 MB.
const MAX_OBJECT_SIZE: u64 = 1 << 30;
/// A new copy is due when the ledger has grown by this fraction, so all copies together write five times the index.
const GROWTH_DIVISOR: u64 = 4;
/// A slot whose header is unreadable is overwritten after this many consecutive steps, which are about a second apart.
const MAX_UNREADABLE_STEP_COUNT: u32 = 30;

/// The result of a read from a storage that works. Of two slots, the one with the lesser result is overwritten.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Lookup<T> {
    /// The object is missing or damaged.
    Absent,
    /// The storage has answered with errors, so the object may be intact.
    Unreadable,
    Found(T),
}

impl<T> Lookup<T> {
    fn as_ref(&self) -> Lookup<&T> {
        match self {
            Self::Absent => Lookup::Absent,
            Self::Unreadable => Lookup::Unreadable,
            Self::Found(value) => Lookup::Found(value),
        }
    }

    /// A value for which `convert` returns `None` is damaged.
    fn and_then<U>(self, convert: impl FnOnce(T) -> Option<U>) -> Lookup<U> {
        match self {
            Self::Absent => Lookup::Absent,
            Self::Unreadable => Lookup::Unreadable,
            Self::Found(value) => convert(value).map_or(Lookup::Absent, Lookup::Found),
        }
    }

    fn into_option(self) -> Option<T> {
        if let Self::Found(value) = self { Some(value) } else { None }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    certified: CertifiedSnapshot,
    /// The copy has every key with one of these values. Those of a base state are lower.
    values: Range<u64>,
    page_table_size: u64,
}

impl Header {
    fn get_height(&self) -> Height {
        self.certified.id.checkpoint.height
    }
}

/// The object with the keys from `first_key` up to the next page's.
#[derive(BorshSerialize, BorshDeserialize)]
struct Page {
    first_key: Key,
    size: u32,
}

/// The names of one copy's objects.
struct Slot {
    ledger_id: LedgerId,
    /// 0 or 1.
    index: u8,
}

impl Slot {
    /// Returns both slots with their headers, the one that is empty, unreadable or older first.
    ///
    /// An error means that the slot may be complete.
    fn read_all(
        storage: &dyn ObjectStorage,
        ledger_id: &LedgerId,
    ) -> [(Self, Result<Lookup<Header>, ArchiveError>); 2] {
        let mut slots = [0, 1].map(|index| {
            let slot = Self { ledger_id: *ledger_id, index };
            let header = slot.find_header(storage);
            (slot, header)
        });
        slots.sort_by_key(|(_, header)| {
            Some(header.as_ref().ok()?.as_ref().and_then(|header| Some(header.get_height())))
        });
        slots
    }

    fn find_header(&self, storage: &dyn ObjectStorage) -> Result<Lookup<Header>, ArchiveError> {
        self.find_frame(storage, "header", MAX_HEADER_SIZE)
    }

    fn format_name(&self, name: &str) -> String {
        format!("{}/snapshots/{}/{name}", self.ledger_id, self.index)
    }

    fn read_object(&self, storage: &dyn ObjectStorage, name: &str, size: u64) -> io::Result<Bytes> {
        storage.read_range(&self.format_name(name), 0..size.min(MAX_OBJECT_SIZE))
    }

    /// The object is unreadable if the storage answers with an error before and after it serves the probe.
    fn find_object(&self, storage: &dyn ObjectStorage, name: &str, size: u64) -> Result<Lookup<Bytes>, ArchiveError> {
        let is_storage_working = || storage.read_range(&format!("{}/probe", self.ledger_id), 0..1).is_ok();
        let is_answer = |cause: &io::Error| cause.kind() != io::ErrorKind::TimedOut;
        let read_object = || match self.read_object(storage, name, size) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(Lookup::Absent),
            result => result.map(Lookup::Found),
        };
        match read_object() {
            Err(cause) if is_answer(&cause) && is_storage_working() => match read_object() {
                Err(cause) if is_answer(&cause) => Ok(Lookup::Unreadable),
                result => result,
            },
            result => result,
        }
        .map_err(|cause| ArchiveError::Read { name: self.format_name(name), cause })
    }

    fn find_frame<T: BorshDeserialize>(
        &self,
        storage: &dyn ObjectStorage,
        name: &str,
        size: u64,
    ) -> Result<Lookup<T>, ArchiveError> {
        Ok(self.find_object(storage, name, size)?.and_then(|frame| decode_frame(&frame, name).ok()))
    }
}

fn format_page_name(page_index: usize) -> String {
    format!("{:04}/{page_index:08}.keys", page_index / 10_000)
}

/// The progress of writing one copy.
pub(super) struct SnapshotUpload {
    slot: Slot,
    header: Header,
    /// The keys that are not yet written, cut as the install of an empty store asks for them.
    key_ranges: VecDeque<RangeInclusive<Key>>,
    pages: Vec<Page>,
}

impl Archiver {
    /// Writes the next object of a copy of the newest certified snapshot, if one is due. Returns whether it did.
    ///
    /// A ledger that is younger than the retention period gets no copy.
    pub fn upload_snapshot_part(&mut self) -> Result<bool, ArchiveError> {
        let Some(mut upload) = self.snapshot_upload.take() else {
            self.snapshot_upload = self.start_snapshot_upload()?;
            return Ok(self.snapshot_upload.is_some());
        };
        let is_last = upload.key_ranges.is_empty();
        let result = if is_last { self.upload_header(&mut upload) } else { self.upload_page(&mut upload) };
        self.snapshot_upload = (!is_last || result.is_err()).then_some(upload);
        result.map(|()| true)
    }

    fn start_snapshot_upload(&mut self) -> Result<Option<SnapshotUpload>, ArchiveError> {
        let tables = self.reader.get_tables();
        let Some(certified) = tables.snapshots.get_status().certified else { return Ok(None) };
        let checkpoint = certified.id.checkpoint;
        let is_due = |archived_count: u64| checkpoint.entry_count > archived_count + archived_count / GROWTH_DIVISOR;
        // An install offers its snapshot before the store has its keys.
        let has_keys = checkpoint.height <= self.reader.get_executed_height();
        if !tables.archive.has_segments() || !has_keys || !is_due(self.snapshot_entry_count.get()) {
            return Ok(None);
        }
        // An unreachable storage must not look like two empty slots.
        self.probe_storage()?;
        let [(slot, oldest), (_, newest)] = Slot::read_all(&*self.storage, &checkpoint.ledger_id);
        let oldest = oldest?;
        self.record_archived_snapshot(newest?.into_option().as_ref());
        let previous_step_count = std::mem::take(&mut self.unreadable_step_count);
        if !is_due(self.snapshot_entry_count.get()) {
            return Ok(None);
        }
        if matches!(oldest, Lookup::Unreadable) && previous_step_count < MAX_UNREADABLE_STEP_COUNT {
            self.unreadable_step_count = previous_step_count + 1;
            return Ok(None);
        }
        // The next snapshot may have replaced the description.
        let frame = match Description::read_frame(&tables.directory, checkpoint.height) {
            Ok(Some(frame)) => frame,
            Ok(None) | Err(StoreError::Corrupt { .. }) => return Ok(None),
            Err(error) => return Err(error.into()),
        };
        let Ok(Description { keys, .. }) = decode_frame(&frame, "") else { return Ok(None) };
        // An interrupted upload must not leave the header of the copy that it has overwritten.
        if !matches!(oldest, Lookup::Absent) {
            self.invalidate_header(&slot)?;
        }
        self.store_object(slot.format_name("description"), frame.into())?;
        let base_keys = Description::read_newest_keys(&tables.directory, Height::ZERO)?;
        let header = Header { certified, values: base_keys.value_count..keys.value_count, page_table_size: 0 };
        Ok(Some(SnapshotUpload { slot, header, key_ranges: list_query_ranges(&base_keys, &keys), pages: Vec::new() }))
    }

    fn upload_page(&self, upload: &mut SnapshotUpload) -> Result<(), ArchiveError> {
        let (keys, values) = (upload.key_ranges[0].clone(), &upload.header.values);
        let entries = read_key_entries(&self.reader.get_tables().keys, keys.clone(), values.clone())?
            .ok_or_else(|| StoreError::InvalidInput(format!("the keys {keys:x?} exceed the limits of one query")))?;
        let next_key = entries.get(PAGE_ENTRY_COUNT - 1).filter(|last| last.key < *keys.end()).map(|last| last.key + 1);
        let object = encode_key_object(entries, values);
        let page = Page { first_key: *keys.start(), size: object.len() as u32 };
        self.store_object(upload.slot.format_name(&format_page_name(upload.pages.len())), object.into())?;
        upload.pages.push(page);
        match next_key {
            Some(next_key) => upload.key_ranges[0] = next_key..=*keys.end(),
            None => drop(upload.key_ranges.pop_front()),
        }
        Ok(())
    }

    fn upload_header(
        &mut self,
        SnapshotUpload { slot, header, pages, .. }: &mut SnapshotUpload,
    ) -> Result<(), ArchiveError> {
        let page_table = encode_frame(pages);
        header.page_table_size = page_table.len() as u64;
        self.store_object(slot.format_name("pages"), page_table.into())?;
        self.store_object(slot.format_name("header"), encode_frame(header).into())?;
        // Of two copies of one snapshot, an install could choose the unreadable one.
        if self.unreadable_copy_height.get() == Some(header.get_height()) {
            self.invalidate_header(&Slot { index: 1 - slot.index, ..*slot })?;
        }
        self.unreadable_copy_height.set(None);
        self.record_archived_snapshot(Some(header));
        Ok(())
    }

    fn record_archived_snapshot(&self, header: Option<&Header>) {
        let checkpoint = header.map(|header| header.certified.id.checkpoint);
        let readable = checkpoint.filter(|checkpoint| Some(checkpoint.height) != self.unreadable_copy_height.get());
        self.snapshot_entry_count.set(readable.map_or(0, |checkpoint| checkpoint.entry_count));
        let height = checkpoint.map_or(0, |checkpoint| checkpoint.height.0);
        metrics::gauge!("septet_archive_snapshot_height").set(height as f64);
    }

    /// Checks the next part of the newest copy, and returns the rest. A new copy is due if that part is unusable.
    pub(super) fn check_snapshot_part(&self, check: SnapshotCheck) -> Result<Option<SnapshotCheck>, ArchiveError> {
        let SnapshotCheck::Page(snapshot, index) = check else { return self.start_snapshot_check() };
        let ArchivedSnapshot { slot, header, pages, .. } = &*snapshot;
        let Some(page) = pages.get(index) else { return Ok(None) };
        let last_key = pages.get(index + 1).map_or(Key::MAX, |next| next.first_key.saturating_sub(1));
        let keys = split_key_range(page.first_key..=last_key).next().expect("there is at least one range");
        if let Some(entries) = read_key_entries(&self.reader.get_tables().keys, keys, header.values.clone())? {
            let object = slot.find_object(&*self.storage, &format_page_name(index), page.size.into())?;
            let object = object.and_then(|object| (object == encode_key_object(entries, &header.values)).then_some(()));
            if self.require_object(slot, header, object)?.is_none() {
                return Ok(None);
            }
        }
        Ok(Some(SnapshotCheck::Page(snapshot, index + 1)))
    }

    fn start_snapshot_check(&self) -> Result<Option<SnapshotCheck>, ArchiveError> {
        let storage = self.storage.clone();
        let [_, (slot, header)] = Slot::read_all(&*storage, &self.reader.get_tables().archive.catalog.ledger_id);
        let has_keys = |header: &Header| header.get_height() <= self.reader.get_executed_height();
        let Some(header) = header?.into_option().filter(has_keys) else { return Ok(None) };
        let description = slot
            .find_object(&*storage, "description", header.certified.id.description_size)?
            .and_then(|frame| (Description::hash_frame(&frame) == header.certified.id.digest).then_some(()));
        if self.require_object(&slot, &header, description)?.is_none() {
            return Ok(None);
        }
        let pages =
            self.require_object(&slot, &header, slot.find_frame(&*storage, "pages", header.page_table_size)?)?;
        Ok(pages.map(|pages| SnapshotCheck::Page(Box::new(ArchivedSnapshot { storage, slot, header, pages }), 0)))
    }

    /// Returns `object` if it was found. Otherwise a new copy is due, unless one has replaced `header`.
    ///
    /// The copy of an unreadable object may be complete, so it keeps its header until the other slot has a new one.
    fn require_object<T>(&self, slot: &Slot, header: &Header, object: Lookup<T>) -> Result<Option<T>, ArchiveError> {
        let is_current = |current: Header| current.certified == header.certified;
        if !matches!(object, Lookup::Found(_))
            && slot.find_header(&*self.storage)?.into_option().is_some_and(is_current)
        {
            if matches!(object, Lookup::Absent) {
                self.invalidate_header(slot)?;
            } else {
                self.unreadable_copy_height.set(Some(header.get_height()));
            }
            self.snapshot_entry_count.set(0);
            metrics::counter!("septet_store_history_repairs_total").increment(1);
            tracing::warn!(slot = slot.index, "replacing a damaged snapshot in the archive");
        }
        Ok(object.into_option())
    }

    fn invalidate_header(&self, slot: &Slot) -> Result<(), ArchiveError> {
        self.store_object(slot.format_name("header"), "incomplete".into())
    }
}

/// The part of a copy that the scan checks next.
pub(super) enum SnapshotCheck {
    /// The description and the page table.
    Start,
    /// The page with this index.
    Page(Box<ArchivedSnapshot>, usize),
}

/// The newest copy of a snapshot in an archive. Every call blocks on the storage, and no result is verified.
pub struct ArchivedSnapshot {
    storage: Arc<dyn ObjectStorage>,
    slot: Slot,
    header: Header,
    pages: Vec<Page>,
}

impl ArchivedSnapshot {
    /// Returns `None` if `storage` has no complete copy of a snapshot of that ledger, or is unreachable.
    pub fn open(storage: Arc<dyn ObjectStorage>, ledger_id: &LedgerId) -> Option<Self> {
        Slot::read_all(&*storage, ledger_id).into_iter().rev().find_map(|(slot, header)| {
            let header = header.ok()?.into_option()?;
            let pages = slot.find_frame(&*storage, "pages", header.page_table_size).ok()?.into_option()?;
            Some(Self { storage: storage.clone(), slot, header, pages })
        })
    }

    /// Returns the snapshot and its signatures.
    pub fn get_certified(&self) -> &CertifiedSnapshot {
        &self.header.certified
    }

    /// Returns the frame for [`Store::start_install`](crate::Store::start_install).
    pub fn read_description(&self) -> io::Result<Bytes> {
        self.slot.read_object(&*self.storage, "description", self.header.certified.id.description_size)
    }

    /// Answers a query of this snapshot's install as a peer would.
    pub fn answer_query(&self, query: &GetSnapshotPart) -> io::Result<Vec<u8>> {
        let GetSnapshotPart::Keys { first_key, last_key, values } = query else {
            return Err(io::Error::other(format!("the archive cannot answer {query:?}")));
        };
        let is_requested =
            |entry: &IndexEntry| (first_key..=last_key).contains(&&entry.key) && values.contains(&entry.value);
        let first_index = self.pages.partition_point(|page| page.first_key <= *first_key).saturating_sub(1);
        let mut entries = Vec::new();
        for (index, page) in self.pages.iter().enumerate().skip(first_index) {
            if page.first_key > *last_key || entries.len() >= PAGE_ENTRY_COUNT {
                break;
            }
            let name = format_page_name(index);
            let object = self.slot.read_object(&*self.storage, &name, page.size.into())?;
            let page_entries = decode_key_object(&object, &self.header.values)
                .ok_or_else(|| io::Error::other(format!("the object {} is damaged", self.slot.format_name(&name))))?;
            entries.extend(page_entries.into_iter().filter(is_requested));
        }
        entries.truncate(PAGE_ENTRY_COUNT);
        Ok(encode_key_page(entries, values))
    }
}
