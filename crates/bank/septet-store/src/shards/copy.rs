//! One machine's copy of one shard: an index without an overlay, and the versions that it is known to hold.

use super::{
    map::{SHARD_BITS, ShardVersion, get_shard, get_shard_keys},
    messages::{CopyStatus, EntryPage, MAX_ENTRY_COUNT, Refusal, Selection},
};
use crate::{
    StoreOptions,
    disk::Directory,
    error::{Result, StoreError},
    frame::{encode_frame, read_frame_file},
    index::{Index, IndexEntry, Key, KeyKind, RunChange, RunDescriptor},
};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use std::{
    ops::Range,
    sync::atomic::{AtomicBool, Ordering},
};

/// The number of earlier versions that a copy recognizes without reading its runs.
const MAX_EARLIER_VERSION_COUNT: usize = 16;
/// A page of a range ends after this many entries were read, even if few of them have the requested values.
const MAX_READ_ENTRY_COUNT: usize = 1 << 21;
/// A shard's keys, halved this often, fill less than a page of a run.
const MAX_HALVING_COUNT: u32 = 32;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Versions {
    /// The runs hold exactly its entries.
    newest: ShardVersion,
    earlier: Vec<ShardVersion>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct CopyManifest {
    generation: u64,
    versions: Versions,
    runs: Vec<RunDescriptor>,
}

pub(super) struct ShardCopy {
    directory: Directory,
    shard: usize,
    /// Distinguishes the copy's files from those of the copy that it replaces.
    pub generation: u64,
    /// Its keys are the results of [`to_stored_key`].
    pub index: Index,
    versions: Mutex<Versions>,
    verification_lock: Mutex<()>,
    /// Set by damage that no run's mark records.
    pub is_damaged: AtomicBool,
}

/// Removes the shard's bits, since partitions and filters need uniform keys, and repeats others in their place.
/// The order of a shard's keys stays.
pub(super) fn to_stored_key(key: Key) -> Key {
    (key << SHARD_BITS) | ((key >> 48) % (1 << SHARD_BITS))
}

pub(super) fn format_manifest_name(shard: usize) -> String {
    format!("shard-{shard:02}.manifest")
}

fn format_index_name(shard: usize, generation: u64) -> String {
    format!("shard-{shard:02}-{generation}")
}

impl ShardCopy {
    /// Returns an empty copy, which is not durable before [`Self::commit_change`].
    pub fn create(directory: &Directory, shard: usize, generation: u64) -> Result<Self> {
        Self::from_manifest(directory, shard, CopyManifest { generation, ..CopyManifest::default() })
    }

    pub fn open(directory: &Directory, shard: usize) -> Result<Option<Self>> {
        let file = directory.open_file_if_exists(&format_manifest_name(shard))?;
        file.map(|file| Self::from_manifest(directory, shard, read_frame_file(&file)?)).transpose()
    }

    fn from_manifest(directory: &Directory, shard: usize, manifest: CopyManifest) -> Result<Self> {
        let CopyManifest { generation, versions, runs } = manifest;
        let (name, max_filtered_level) =
            (format_index_name(shard, generation), StoreOptions::default().max_filtered_level);
        Ok(Self {
            // A machine has many copies, so it loads no filters of the last level, which can have two billion keys.
            index: Index::open(directory, &name, KeyKind::Unique, runs, max_filtered_level - 1)?.with_unloaded_level(),
            directory: directory.clone(),
            shard,
            generation,
            versions: Mutex::new(versions),
            verification_lock: Mutex::default(),
            is_damaged: false.into(),
        })
    }

    /// Returns whether `file_name` is a run of this copy, or the mark of a damaged one.
    pub fn owns_file(&self, file_name: &str) -> bool {
        file_name.contains(&format!("{}.", format_index_name(self.shard, self.generation)))
    }

    pub fn remove_runs(&self) -> Result<()> {
        let names = self.directory.list_files()?;
        names.iter().filter(|name| self.owns_file(name)).try_for_each(|name| self.directory.remove_file(name))
    }

    pub fn get_status(&self) -> CopyStatus {
        let is_damaged = self.is_damaged.load(Ordering::Relaxed) || self.index.has_damaged_run();
        CopyStatus { version: self.versions.lock().newest, is_damaged }
    }

    /// Makes `change` durable, and `version` too if the change adds entries. Calls must not overlap.
    pub fn commit_change(&self, change: RunChange, version: Option<ShardVersion>) -> Result<()> {
        let obsolete_files = self.index.apply_change(change);
        let mut versions = self.versions.lock().clone();
        if let Some(version) = version {
            let previous = std::mem::replace(&mut versions.newest, version);
            versions.add_earlier(previous);
        }
        let manifest = CopyManifest { generation: self.generation, versions, runs: self.index.list_runs() };
        self.directory.replace_file(&format_manifest_name(self.shard), &encode_frame(&manifest))?;
        *self.versions.lock() = manifest.versions;
        obsolete_files.iter().try_for_each(|name| self.directory.remove_file(name))
    }

    /// Answers from exactly the entries of `version`, or refuses.
    pub fn read_entries(&self, version: ShardVersion, selection: &Selection) -> Result<EntryPage, Refusal> {
        self.require_version(version)?;
        let is_own = |key: &Key| get_shard(*key) == self.shard;
        let result = match *selection {
            Selection::Keys(ref keys) if keys.iter().all(is_own) => self.find_keys(keys, version.value_count),
            Selection::Range { first_key, last_key, ref values }
                if is_own(&first_key) && is_own(&last_key) && first_key <= last_key =>
            {
                self.read_intact_page(first_key, last_key, values.start..values.end.min(version.value_count))
            }
            _ => return Err(Refusal::Failed(format!("the requested keys are not of shard {}", self.shard))),
        };
        result.map_err(|error| self.convert_read_error(error))
    }

    /// Fails unless the copy's entries below `version.value_count` are those of `version`.
    fn require_version(&self, version: ShardVersion) -> Result<(), Refusal> {
        let (newest, known) = {
            let Versions { newest, earlier } = &*self.versions.lock();
            (*newest, earlier.iter().chain([newest]).find(|known| known.value_count == version.value_count).copied())
        };
        if newest.value_count < version.value_count {
            return Err(Refusal::Behind { actual: newest.value_count, expected: version.value_count });
        }
        let actual = known.map_or_else(|| self.compute_earlier_version(newest, version.value_count), Ok)?;
        if actual == version { Ok(()) } else { Err(Refusal::Mismatch) }
    }

    /// Only a validator whose store was restored or erased needs this, and it can read the whole copy.
    fn compute_earlier_version(&self, newest: ShardVersion, value_count: u64) -> Result<ShardVersion, Refusal> {
        let guard = self.verification_lock.try_lock();
        let _guard =
            guard.ok_or_else(|| Refusal::Failed("it is computing the checksum of an earlier version".into()))?;
        let values = value_count..newest.value_count;
        let result = self.index.read_sorted(0..=Key::MAX, values.clone(), |entries| {
            let entries = entries.filter(|entry| values.contains(&entry.value));
            entries.map(|entry| self.to_original_entry(entry)).fold(newest, ShardVersion::remove_entry)
        });
        let version = result.map_err(|error| self.convert_read_error(error))?.with_value_count(value_count);
        self.versions.lock().add_earlier(version);
        Ok(version)
    }

    fn find_keys(&self, keys: &[Key], value_count: u64) -> Result<EntryPage> {
        let values = self.index.find_values(&Vec::from_iter(keys.iter().copied().map(to_stored_key)))?;
        let entries = keys.iter().zip(values).filter_map(|(&key, value)| Some((key, value?)));
        Ok(EntryPage { entries: entries.filter(|&(_, value)| value < value_count).collect(), next_key: None })
    }

    /// Ends the page before any damage, so that two copies with damage at different keys still supply the whole shard.
    fn read_intact_page(&self, first_key: Key, last_key: Key, values: Range<u64>) -> Result<EntryPage> {
        let mut halving_count = 0;
        loop {
            let end_key = first_key + ((last_key - first_key) >> halving_count);
            match self.read_page(first_key, end_key, values.clone()) {
                Err(StoreError::DamagedIndex { .. }) if halving_count < MAX_HALVING_COUNT => halving_count += 1,
                Ok(EntryPage { entries, next_key: None }) if end_key < last_key => {
                    return Ok(EntryPage { entries, next_key: Some(end_key + 1) });
                }
                result => return result,
            }
        }
    }

    fn read_page(&self, first_key: Key, last_key: Key, values: Range<u64>) -> Result<EntryPage> {
        self.index.read_sorted(to_stored_key(first_key)..=to_stored_key(last_key), values.clone(), |entries| {
            let mut page = EntryPage::default();
            for (read_count, IndexEntry { key, value }) in
                entries.map(|entry| self.to_original_entry(entry)).enumerate()
            {
                if page.entries.len() == MAX_ENTRY_COUNT || read_count == MAX_READ_ENTRY_COUNT {
                    page.next_key = Some(key);
                    break;
                }
                page.entries.extend(values.contains(&value).then_some((key, value)));
            }
            page
        })
    }

    fn to_original_entry(&self, entry: IndexEntry) -> IndexEntry {
        IndexEntry { key: get_shard_keys(self.shard).start() | entry.key >> SHARD_BITS, ..entry }
    }

    fn convert_read_error(&self, error: StoreError) -> Refusal {
        self.is_damaged.fetch_or(matches!(error, StoreError::Corrupt { .. }), Ordering::Relaxed);
        Refusal::Failed(match error {
            // These errors' messages advise the operator of a validator.
            StoreError::DamagedIndex { file, .. } | StoreError::Corrupt { file, .. } => format!("{file} is damaged"),
            error => error.to_string(),
        })
    }
}

impl Versions {
    fn add_earlier(&mut self, version: ShardVersion) {
        self.earlier.insert(0, version);
        self.earlier.truncate(MAX_EARLIER_VERSION_COUNT);
    }
}
