//! The unit of an install that is downloaded in order and completed atomically: one run, or one chunk of base notes.

use super::{
    InstallRecord, KeyDigests, format_installed_run_name,
    key_digests::{get_bucket, get_key_range},
    key_page::{MIN_QUERY_PREFIX_BITS, PAGE_ENTRY_COUNT, decode_key_page},
};
use crate::{
    ImportError,
    base::Chunk,
    disk::Directory,
    error::Result,
    index::{IndexEntry, Key, KeyKind, Partition, RunDescriptor, RunWriter},
    shards::{InstallProgress, upload_installed_runs},
    tables::Tables,
};
use parking_lot::Mutex;
use septet_ledger::{
    Height,
    view::{AnswerError, GetSnapshotPart},
};
use std::{collections::VecDeque, iter::repeat_n, ops::RangeInclusive, sync::Arc};

/// A part's buckets have at most this many keys, including those that the store has, which the sender may read too.
const MAX_PART_TOTAL_KEY_COUNT: u64 = 1 << 22;

pub(super) struct TaskContext {
    pub directory: Directory,
    pub height: Height,
    /// The digests of the store's index.
    pub own_keys: KeyDigests,
    /// The digests of the snapshot's index.
    pub keys: KeyDigests,
    pub record: Mutex<InstallRecord>,
    /// Those of the store, unless this is the install of a base state.
    pub tables: Option<Arc<Tables>>,
    /// The index and the keys of each task that downloads a run.
    pub partitions: Vec<(u32, Partition)>,
    /// Completed tasks wait for it during an upload to the shards, which bounds the downloaded runs.
    pub uploaded_shard_count: Mutex<usize>,
}

impl TaskContext {
    fn upload_runs(&self) -> Result<()> {
        let Some(tables) = &self.tables else { return Ok(()) };
        upload_installed_runs(tables, &mut self.uploaded_shard_count.lock(), || {
            let record = self.record.lock();
            let missing_tasks = self.partitions.iter().filter(|(index, _)| !record.completed_tasks.contains_key(index));
            InstallProgress {
                value_count: self.keys.value_count,
                completed_runs: record.list_runs().cloned().collect(),
                missing_partitions: missing_tasks.map(|&(_, partition)| partition).collect(),
            }
        })
    }
}

/// Buckets that are verified together, each with the number of its missing keys. Only a single bucket exceeds a page.
type Part = Vec<(u16, usize)>;

pub(super) enum TaskKind {
    BaseChunk { index: u32, chunk: Chunk },
    Keys(Box<KeyDownload>),
}

impl TaskKind {
    pub fn get_partition(&self) -> Option<Partition> {
        if let Self::Keys(download) = self { Some(download.partition) } else { None }
    }
}

pub(super) struct KeyDownload {
    partition: Partition,
    parts: VecDeque<Part>,
    /// The received entries of the first part.
    entries: Vec<IndexEntry>,
    writer: Option<RunWriter>,
}

/// Returns the key ranges in which a store with `own_keys` asks for the rest of `keys`.
pub(crate) fn list_query_ranges(own_keys: &KeyDigests, keys: &KeyDigests) -> VecDeque<RangeInclusive<Key>> {
    KeyDownload::plan_all(own_keys, keys)
        .flat_map(|download| download.parts)
        .filter_map(|part| get_part_keys(&part))
        .collect()
}

fn get_part_keys(part: &Part) -> Option<RangeInclusive<Key>> {
    Some(get_key_range(part.first()?.0..=part.last()?.0))
}

impl KeyDownload {
    /// Returns one download for each run of the keys that `keys` has and `own_keys`, a prefix of it, lacks.
    pub fn plan_all(own_keys: &KeyDigests, keys: &KeyDigests) -> impl Iterator<Item = Self> {
        let min_level = Partition::get_min_level(MIN_QUERY_PREFIX_BITS);
        let level = Partition::find_level(min_level, keys.count_keys() - own_keys.count_keys());
        let prefixes = 0..1 << Partition { level, prefix: 0 }.get_prefix_bits();
        prefixes.filter_map(move |prefix| Self::plan_partition(Partition { level, prefix }, own_keys, keys))
    }

    fn plan_partition(partition: Partition, own_keys: &KeyDigests, keys: &KeyDigests) -> Option<Self> {
        let key_range = partition.get_key_range();
        let mut parts = VecDeque::<Part>::new();
        let (mut part_missing_count, mut part_total_count) = (0, 0);
        for (&bucket, digest) in keys.buckets.range(get_bucket(*key_range.start())..=get_bucket(*key_range.end())) {
            let missing_count = (digest.key_count - own_keys.get_digest(bucket).key_count) as usize;
            part_missing_count += missing_count;
            part_total_count += digest.key_count;
            if missing_count == 0 {
                continue;
            }
            if parts.is_empty() || part_missing_count > PAGE_ENTRY_COUNT || part_total_count > MAX_PART_TOTAL_KEY_COUNT
            {
                parts.push_back(Part::new());
                (part_missing_count, part_total_count) = (missing_count, digest.key_count);
            }
            parts.back_mut()?.push((bucket, missing_count));
        }
        (!parts.is_empty()).then(|| Self { partition, parts, entries: Vec::new(), writer: None })
    }
}

/// Asks for the parts of one file in order, and verifies each before it is written.
pub struct InstallTask {
    context: Arc<TaskContext>,
    index: u32,
    /// `None` once the task is complete.
    kind: Option<TaskKind>,
}

impl InstallTask {
    pub(super) fn new(context: Arc<TaskContext>, index: u32, kind: TaskKind) -> Self {
        Self { context, index, kind: Some(kind) }
    }

    /// Returns the query whose answer [`Self::import_answer`] needs next, unless the task is complete.
    pub fn get_query(&self) -> Option<GetSnapshotPart> {
        Some(match self.kind.as_ref()? {
            TaskKind::BaseChunk { index, .. } => GetSnapshotPart::BaseChunk { index: *index },
            TaskKind::Keys(download) => {
                let (first_key, last_key) = get_part_keys(download.parts.front()?)?.into_inner();
                let first_key = download.entries.last().map_or(first_key, |entry| entry.key.saturating_add(1));
                let values = self.context.own_keys.value_count..self.context.keys.value_count;
                GetSnapshotPart::Keys { first_key, last_key, values }
            }
        })
    }

    /// Returns whether the task holds answers that can be verified only with the next ones. If one bank gives them all,
    /// an error shows that this bank is faulty.
    pub fn has_unverified_answers(&self) -> bool {
        matches!(&self.kind, Some(TaskKind::Keys(download)) if !download.entries.is_empty())
    }

    /// Discards the unverified answers, so that another bank can give them.
    pub fn discard_unverified_answers(&mut self) {
        if let Some(TaskKind::Keys(download)) = &mut self.kind {
            download.entries.clear();
        }
    }

    /// Imports a bank's answer to [`Self::get_query`]. A false answer is discarded with the unverified ones before it.
    pub fn import_answer(&mut self, answer: &[u8]) -> Result<(), ImportError> {
        let run = match &mut self.kind {
            None => return Ok(()),
            Some(TaskKind::BaseChunk { chunk, .. }) => {
                chunk.write_bytes(&self.context.directory, answer)?;
                None
            }
            Some(TaskKind::Keys(download)) => match download.import_page(&self.context, answer)? {
                None => return Ok(()),
                run => run,
            },
        };
        self.kind = None;
        let mut record = self.context.record.lock();
        record.completed_tasks.insert(self.index, run);
        record.write_file(&self.context.directory)?;
        drop(record);
        Ok(self.context.upload_runs()?)
    }
}

impl KeyDownload {
    /// Returns the run after the last page.
    fn import_page(&mut self, context: &TaskContext, page: &[u8]) -> Result<Option<RunDescriptor>, ImportError> {
        let false_answer = AnswerError::NotCommitted("snapshot keys");
        let mut entries = std::mem::take(&mut self.entries);
        let part = &self.parts[0];
        let buckets = part.iter().flat_map(|&(bucket, count)| repeat_n(bucket, count));
        let buckets: Vec<_> = buckets.skip(entries.len()).take(PAGE_ENTRY_COUNT).collect();
        let values = context.own_keys.value_count..context.keys.value_count;
        entries.extend(decode_key_page(page, &buckets, &values).ok_or(false_answer.clone())?);
        if entries.len() < count_keys(part) {
            self.entries = entries;
            return Ok(None);
        }
        let is_committed = |bucket_entries: &[IndexEntry]| {
            let bucket = get_bucket(bucket_entries[0].key);
            context.own_keys.get_digest(bucket).extend(bucket_entries) == context.keys.get_digest(bucket)
        };
        let mut buckets = entries.chunk_by(|left, right| get_bucket(left.key) == get_bucket(right.key));
        if !entries.is_sorted_by(|left, right| left.key < right.key) || !buckets.all(is_committed) {
            return Err(false_answer.into());
        }
        Ok(self.write_part(context, entries)?)
    }

    fn write_part(&mut self, context: &TaskContext, entries: Vec<IndexEntry>) -> Result<Option<RunDescriptor>> {
        let mut writer = match self.writer.take() {
            Some(writer) => writer,
            None => self.create_writer(context)?,
        };
        entries.into_iter().try_for_each(|entry| writer.push(entry))?;
        self.parts.pop_front();
        if self.parts.is_empty() {
            return writer.finish().map(Some);
        }
        self.writer = Some(writer);
        Ok(None)
    }

    fn create_writer(&self, TaskContext { directory, height, .. }: &TaskContext) -> Result<RunWriter> {
        let file_name = format_installed_run_name(*height, self.partition.prefix);
        if directory.open_file_if_exists(&file_name)?.is_some() {
            directory.remove_file(&file_name)?;
        }
        let key_count = self.parts.iter().map(count_keys).sum::<usize>() as u64;
        RunWriter::create(directory, file_name, KeyKind::Unique, self.partition, key_count)
    }
}

fn count_keys(part: &Part) -> usize {
    part.iter().map(|(_, count)| count).sum()
}
