//! The storage of one shard machine. It only follows its validator's requests, and never calls anyone.

use super::{
    ShardRequest, ShardResponse,
    copy::{ShardCopy, format_manifest_name, to_stored_key},
    map::{SHARD_COUNT, ShardVersion, get_shard},
    messages::{
        EntryPage, MAX_ENTRY_COUNT, MachineStatus, Refusal, Request, Response, Selection, ShardRead, UploadPart,
    },
};
use crate::{
    Disk,
    disk::Directory,
    error::{Result, StoreError},
    index::{ALL_LEVELS, IndexEntry, Key, RunImport},
};
use parking_lot::{Mutex, RwLock};
use rayon::prelude::*;
use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, AtomicU64, Ordering},
};

/// A request that is expected to read fewer pages stays on the calling thread, since waking the pool costs more.
const MIN_PARALLEL_PAGE_COUNT: usize = 64;
/// The filters of a copy answer about this many keys in the time of one page read, false positives included.
const FILTERED_KEYS_PER_PAGE: usize = 32;

/// The copies of shards in one directory. Every call blocks, and every [`StoreError`] is permanent.
pub struct ShardStore {
    directory: Directory,
    instance_id: u64,
    slots: Vec<ShardSlot>,
    next_generation: AtomicU64,
    first_failure: OnceLock<StoreError>,
}

#[derive(Default)]
struct ShardSlot {
    copy: RwLock<Option<Arc<ShardCopy>>>,
    /// The shard's manifest and `copy` change only under this lock.
    upload: Mutex<Option<Upload>>,
}

/// The runs of an incomplete upload, which no read sees.
struct Upload {
    /// The slot's copy, or an empty one that will replace it.
    copy: Arc<ShardCopy>,
    base: ShardVersion,
    target: ShardVersion,
    /// `base` with the received entries.
    received: ShardVersion,
    last_key: Option<Key>,
    import: RunImport,
}

impl ShardStore {
    /// Opens or creates the store on `disk`. It drops a copy that it cannot open, which the validator then uploads again.
    ///
    /// `instance_id` must differ between the processes of one bank.
    pub fn open_on(disk: Arc<dyn Disk>, instance_id: u64) -> Result<Self> {
        let directory = Directory::new(disk);
        // A killed process may have left a manifest whose name is not durable.
        directory.sync_directory()?;
        if let Some(name) = directory.list_files()?.iter().find(|name| !is_shard_file(name)) {
            let cause = "it is no file of a shard; give the shards a directory of their own".into();
            return Err(StoreError::Incompatible { file: directory.get_path(name), cause });
        }
        let open_copy = |shard| match ShardCopy::open(&directory, shard) {
            Err(StoreError::Corrupt { file, cause }) => {
                tracing::warn!(shard, file, cause, "dropping a damaged copy of a shard");
                directory.remove_file(&format_manifest_name(shard))?;
                directory.sync_directory().map(|()| None)
            }
            result => result,
        };
        let copies: Vec<_> = (0..SHARD_COUNT).map(open_copy).collect::<Result<_>>()?;
        let is_used =
            |name: &String| name.ends_with(".manifest") || copies.iter().flatten().any(|copy| copy.owns_file(name));
        directory
            .list_files()?
            .iter()
            .filter(|name| !is_used(name))
            .try_for_each(|name| directory.remove_file(name))?;
        let next_generation = copies.iter().flatten().map(|copy| copy.generation + 1).max().unwrap_or(0).into();
        let to_slot = |copy: Option<_>| ShardSlot { copy: RwLock::new(copy.map(Arc::new)), ..ShardSlot::default() };
        let slots = copies.into_iter().map(to_slot).collect();
        Ok(Self { directory, instance_id, slots, next_generation, first_failure: OnceLock::new() })
    }

    /// Answers the validator. An invalid request and a failed read are refusals, so only a failed write is an error.
    pub fn handle_request(&self, request: ShardRequest) -> Result<ShardResponse> {
        let convert_result = |result: Result<(), Refusal>| result.map_or_else(Response::Refused, |()| Response::Done);
        self.run_checked(|| match request.0 {
            Request::GetStatus => Ok(Response::Status(self.get_status())),
            Request::Read(reads) => Ok(self.read_shards(&reads)),
            Request::Upload(UploadPart { shard, .. }) | Request::Remove { shard }
                if usize::from(shard) >= SHARD_COUNT =>
            {
                Ok(Response::Refused(Refusal::Failed(format!("shard is {shard}, expected less than {SHARD_COUNT}"))))
            }
            Request::Upload(part) => self.import_part(part).map(convert_result),
            Request::Remove { shard } => self.remove_copy(shard.into()).map(|()| Response::Done),
        })
        .map(ShardResponse)
    }

    /// Runs at most one merge in each copy that no other thread is merging, and returns whether there was one.
    pub fn compact_copies(&self, is_cancelled: &AtomicBool) -> Result<bool> {
        let mut has_merged = false;
        for slot in &self.slots {
            let Some(copy) = slot.get_copy() else { continue };
            let Some(_guard) = copy.index.merge_lock.try_write() else { continue };
            let result = copy.index.merge_runs_from(ALL_LEVELS, is_cancelled);
            if matches!(result, Ok(None)) {
                continue;
            }
            let _upload = slot.upload.lock();
            self.run_checked(|| match result {
                _ if !slot.has_copy(&copy) => copy.remove_runs(),
                Err(StoreError::Corrupt { .. }) => {
                    copy.is_damaged.store(true, Ordering::Relaxed);
                    Ok(())
                }
                result => result?.map_or(Ok(()), |change| {
                    has_merged = true;
                    copy.commit_change(change, None)
                }),
            })?;
        }
        Ok(has_merged)
    }

    /// Reads all copies and marks the damaged ones. It calls `wait_for_step` after each MiB.
    pub fn scan_copies(&self, mut wait_for_step: impl FnMut()) {
        for copy in self.slots.iter().filter_map(ShardSlot::get_copy) {
            let mut scan = copy.index.start_scan();
            while copy
                .index
                .scan_pages(&mut scan)
                .inspect_err(|_| copy.is_damaged.store(true, Ordering::Relaxed))
                .unwrap_or(false)
            {
                wait_for_step();
            }
        }
    }

    /// Returns the number of copies, and the number of their keys.
    pub fn count_copies_and_keys(&self) -> (usize, u64) {
        let copies = self.get_status().copies;
        (copies.iter().flatten().count(), copies.iter().flatten().map(|copy| copy.version.key_count).sum())
    }

    /// After a failed write the runs in memory can be ahead of a manifest, so no later call may succeed.
    fn run_checked<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        self.check_failure()?;
        work().inspect_err(|error| _ = self.first_failure.set(error.clone()))
    }

    fn check_failure(&self) -> Result<()> {
        self.first_failure.get().cloned().map_or(Ok(()), Err)
    }

    fn get_status(&self) -> MachineStatus {
        let copies = std::array::from_fn(|shard| self.slots[shard].get_copy().map(|copy| copy.get_status()));
        MachineStatus { instance_id: self.instance_id, copies: Box::new(copies) }
    }

    fn read_shards(&self, reads: &[ShardRead]) -> Response {
        let count_entries = |read: &ShardRead| match &read.selection {
            Selection::Keys(keys) => keys.len(),
            Selection::Range { .. } => MAX_ENTRY_COUNT,
        };
        let entry_count: usize = reads.iter().map(count_entries).sum();
        if entry_count > MAX_ENTRY_COUNT || reads.len() > SHARD_COUNT {
            return Response::Refused(Refusal::Failed(format!(
                "the request has {} reads of {entry_count} entries, expected at most {SHARD_COUNT} of {MAX_ENTRY_COUNT}",
                reads.len()
            )));
        }
        metrics::counter!("septet_shard_reads_total").increment(reads.len() as u64);
        let has_unfiltered_run =
            |read: &ShardRead| self.find_copy(read).is_some_and(|copy| copy.index.has_unfiltered_run());
        // All shards have about the same size.
        let keys_per_page = if reads.first().is_some_and(has_unfiltered_run) { 1 } else { FILTERED_KEYS_PER_PAGE };
        let reads_per_task = if entry_count / keys_per_page < MIN_PARALLEL_PAGE_COUNT { SHARD_COUNT } else { 1 };
        Response::Pages(reads.par_iter().with_min_len(reads_per_task).map(|read| self.read_shard(read)).collect())
    }

    fn find_copy(&self, read: &ShardRead) -> Option<Arc<ShardCopy>> {
        self.slots.get(usize::from(read.shard)).and_then(ShardSlot::get_copy)
    }

    fn read_shard(&self, read: &ShardRead) -> Result<EntryPage, Refusal> {
        let copy = self.find_copy(read).ok_or(Refusal::Behind { actual: 0, expected: read.version.value_count })?;
        copy.read_entries(read.version, &read.selection)
    }

    fn import_part(&self, part: UploadPart) -> Result<Result<(), Refusal>> {
        let (shard, slot) = (usize::from(part.shard), &self.slots[usize::from(part.shard)]);
        let mut staged_upload = slot.upload.lock();
        self.check_failure()?;
        let upload = match staged_upload.take().filter(|_| part.first_index > 0) {
            None if part.first_index == 0 => self.start_upload(&part)?,
            upload => upload.filter(|upload| upload.is_continued_by(&part)),
        };
        let Some(mut upload) = upload else {
            return Ok(Err(Refusal::Failed("the upload does not continue the copy's present state".into())));
        };
        for (key, value) in part.entries {
            let is_valid = get_shard(key) == shard
                && upload.last_key < Some(key)
                && (part.base.value_count..part.target.value_count).contains(&value);
            if !is_valid {
                return Ok(Err(Refusal::Failed("an uploaded entry is out of range or out of order".into())));
            }
            upload.last_key = Some(key);
            upload.received = upload.received.add_entry(IndexEntry { key, value });
            upload.import.push_entry(&upload.copy.index, IndexEntry { key: to_stored_key(key), value })?;
        }
        if !part.is_last {
            *staged_upload = Some(upload);
            return Ok(Ok(()));
        }
        if upload.received.with_value_count(part.target.value_count) != part.target {
            return Ok(Err(Refusal::Mismatch));
        }
        let Upload { copy, import, .. } = upload;
        // The failure is recorded before the lock is released, so that no merge commits the same runs.
        self.run_checked(|| copy.commit_change(import.finish_runs(&copy.index)?, Some(part.target)))?;
        let replaced = slot.copy.write().replace(copy.clone());
        replaced
            .filter(|replaced| !Arc::ptr_eq(replaced, &copy))
            .map_or(Ok(()), |replaced| replaced.remove_runs())
            .map(Ok)
    }

    fn start_upload(&self, &UploadPart { shard, base, target, .. }: &UploadPart) -> Result<Option<Upload>> {
        let copy = if base == ShardVersion::default() {
            let generation = self.next_generation.fetch_add(1, Ordering::Relaxed);
            Some(Arc::new(ShardCopy::create(&self.directory, shard.into(), generation)?))
        } else {
            let copy = self.slots[usize::from(shard)].get_copy();
            copy.filter(|copy| copy.get_status().version == base && base.value_count < target.value_count)
        };
        Ok(copy.map(|copy| {
            let import = RunImport::new(&copy.index, target.key_count.saturating_sub(base.key_count));
            Upload { copy, base, target, received: base, last_key: None, import }
        }))
    }

    fn remove_copy(&self, shard: usize) -> Result<()> {
        let mut upload = self.slots[shard].upload.lock();
        *upload = None;
        let Some(copy) = self.slots[shard].copy.write().take() else { return Ok(()) };
        self.directory.remove_file(&format_manifest_name(shard))?;
        self.directory.sync_directory()?;
        copy.remove_runs()
    }
}

fn is_shard_file(name: &str) -> bool {
    name.trim_start_matches("damaged.").starts_with("shard-")
}

impl ShardSlot {
    fn get_copy(&self) -> Option<Arc<ShardCopy>> {
        self.copy.read().clone()
    }

    fn has_copy(&self, copy: &Arc<ShardCopy>) -> bool {
        self.get_copy().is_some_and(|own| Arc::ptr_eq(&own, copy))
    }
}

impl Upload {
    fn is_continued_by(&self, part: &UploadPart) -> bool {
        let entry_count = self.received.key_count.wrapping_sub(self.base.key_count);
        (self.base, self.target, entry_count) == (part.base, part.target, part.first_index)
    }
}
