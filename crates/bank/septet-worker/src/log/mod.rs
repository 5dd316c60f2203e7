//! The durable store of batch bodies, with group commit.
//!
//! Proofs are not stored: once a batch is certified, five banks have attested to them and nothing reads them again.

pub mod frame;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, VecDeque},
    convert::Infallible,
    ops::Range,
    sync::Arc,
};

use anyhow::{Result, ensure};
use commonware_runtime::{Blob as _, Error, ReadOptions};
use commonware_utils::SystemTimeExt as _;
use parking_lot::Mutex;
use septet_crypto::Digest;
use septet_ledger::batch::{Batch, BatchHeader};
use septet_link::{Environment, Watched};
use tokio::sync::oneshot;

use self::frame::Record;
use septet_segment_log::{LogLayout, SegmentLog};

const LAYOUT: LogLayout = LogLayout {
    partition: "batches",
    segment_size: 32 << 20,
    is_preallocated: false,
    corruption_advice: "other banks have its batches, so it may be deleted",
};
/// Expired batches are kept for lagging banks while the log is below this size, for at most [`RETENTION_MS`].
const RETENTION_BYTES: usize = 512 << 20;
const RETENTION_MS: u64 = 15 * 60_000;
/// The newest batches are also in memory, since the validator reads each one shortly after it is written.
const CACHE_BYTES: usize = 32 << 20;
/// Further batches are refused while this many bytes wait for a slow disk.
const MAX_QUEUED_BYTES: usize = 256 << 20;

struct Segment<B> {
    blob: Arc<B>,
    size: usize,
    digests: Vec<Digest>,
    last_expiry_ms: u64,
}

/// The synced content of the log.
struct Index<B> {
    segments: BTreeMap<u64, Segment<B>>,
    /// The segment index and the byte range of each batch.
    locations: BTreeMap<Digest, (u64, Range<usize>)>,
    certified_time_ms: u64,
}

impl<B> Index<B> {
    fn add_records(&mut self, segment_index: u64, blob: &Arc<B>, records: Vec<Record>) {
        let create_segment = || Segment { blob: blob.clone(), size: 0, digests: Vec::new(), last_expiry_ms: 0 };
        let segment = self.segments.entry(segment_index).or_insert_with(create_segment);
        for Record { header, range, .. } in records {
            let digest = header.compute_digest();
            segment.size = range.end;
            segment.digests.push(digest);
            segment.last_expiry_ms = segment.last_expiry_ms.max(header.get_expiry_ms());
            self.locations.insert(digest, (segment_index, range));
        }
    }

    /// Unlists the oldest segment if no later block can list its batches and its retention has ended.
    fn remove_expired_segment(&mut self) -> Option<u64> {
        let total_size: usize = self.segments.values().map(|segment| segment.size).sum();
        let retention_ms = if total_size > RETENTION_BYTES { 0 } else { RETENTION_MS };
        let oldest = self.segments.values().next().filter(|_| self.segments.len() > 1)?;
        if oldest.last_expiry_ms.saturating_add(retention_ms) >= self.certified_time_ms {
            return None;
        }
        let (segment_index, segment) = self.segments.pop_first()?;
        for digest in segment.digests {
            if self.locations.get(&digest).is_some_and(|(index, _)| *index == segment_index) {
                self.locations.remove(&digest);
            }
        }
        Some(segment_index)
    }
}

#[derive(Default)]
struct Cache {
    batches: BTreeMap<Digest, Arc<Batch>>,
    insertion_order: VecDeque<Digest>,
    size: usize,
}

impl Cache {
    fn insert(&mut self, digest: Digest, batch: &Arc<Batch>) {
        if self.batches.insert(digest, batch.clone()).is_none() {
            self.insertion_order.push_back(digest);
            self.size += batch.bodies.len();
        }
        while self.size > CACHE_BYTES
            && let Some(oldest) = self.insertion_order.pop_front().and_then(|digest| self.batches.remove(&digest))
        {
            self.size -= oldest.bodies.len();
        }
    }
}

#[derive(Default)]
struct WriteQueue {
    batches: Vec<(Arc<Batch>, oneshot::Sender<()>)>,
    size: usize,
    /// When the write of `batches` was requested, if it was.
    start_ms: Option<u64>,
}

/// How long batches wait until they are synced.
#[derive(Default)]
struct WriteDelay {
    /// When the write in progress was requested.
    start_ms: Option<u64>,
    last_delay_ms: u64,
}

pub struct BatchLog<E: Environment> {
    context: E,
    writer: tokio::sync::Mutex<SegmentLog<E>>,
    index: Watched<Index<E::Blob>>,
    cache: Mutex<Cache>,
    queue: Watched<WriteQueue>,
    write_delay: Mutex<WriteDelay>,
}

impl<E: Environment> BatchLog<E> {
    /// Reads and checks every segment.
    pub async fn open(context: E) -> Result<Self> {
        let mut index = Index { segments: BTreeMap::new(), locations: BTreeMap::new(), certified_time_ms: 0 };
        let now_ms = context.current().epoch_millis();
        let writer = SegmentLog::open(context.child("files"), LAYOUT, |segment, content, is_last| {
            let (mut records, valid_size) = frame::decode_segment(content)?;
            let time_ms = records.iter().map(|record| record.header.created_at_ms).fold(now_ms, u64::max);
            let salvaged_records = frame::salvage_records(content, valid_size, time_ms.saturating_add(RETENTION_MS));
            let size = salvaged_records.last().map_or(valid_size, |record| record.range.end);
            ensure!(is_last || size == content.len(), "the frame at offset {size} is corrupt");
            let file = format!("{}/{:016x}", LAYOUT.partition, segment.index);
            if size > valid_size {
                tracing::error!(file, offset = valid_size, "the batch log is damaged; keeping its intact batches");
            }
            if size < content.len() {
                let byte_count = content.len() - size;
                tracing::warn!(file, offset = size, byte_count, "discarding an incomplete last write of the batch log");
            }
            records.extend(salvaged_records);
            let Some(&Record { frame_offset, .. }) = records.last() else { return Ok(None) };
            index.add_records(segment.index, &segment.blob, records);
            Ok(Some(frame_offset..size))
        })
        .await?;
        Ok(Self {
            context,
            writer: writer.into(),
            index: Watched::new(index),
            cache: Mutex::default(),
            queue: Watched::default(),
            write_delay: Mutex::default(),
        })
    }

    /// Queues an authentic batch, which is readable at once. The receiver yields a value once it is synced.
    pub fn append_batch(&self, digest: Digest, batch: Arc<Batch>) -> oneshot::Receiver<()> {
        let receiver = self.queue_batch(digest, batch);
        self.start_write();
        receiver
    }

    /// Like [`Self::append_batch`], but the write waits for [`Self::start_write`], so that more batches share its sync.
    pub fn queue_batch(&self, digest: Digest, batch: Arc<Batch>) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        self.cache.lock().insert(digest, &batch);
        let mut queue = self.queue.lock_silently();
        if queue.size < MAX_QUEUED_BYTES {
            queue.size += batch.bodies.len();
            queue.batches.push((batch, sender));
        }
        receiver
    }

    /// Has the queued batches written as soon as the disk is free.
    pub fn start_write(&self) {
        self.queue.update(|queue| {
            if !queue.batches.is_empty() {
                queue.start_ms.get_or_insert_with(|| self.context.current().epoch_millis());
            }
        });
    }

    /// Returns whether the log lists the batch, even if it is unreadable at present.
    pub fn has_batch(&self, digest: &Digest) -> bool {
        let is_cached = self.cache.lock().batches.contains_key(digest);
        is_cached || self.index.lock().locations.contains_key(digest)
    }

    /// Returns the bodies of a batch that has arrived recently.
    pub fn find_cached_bodies(&self, digest: &Digest) -> Option<Vec<u8>> {
        let batch = self.cache.lock().batches.get(digest).cloned()?;
        Some(batch.bodies.clone())
    }

    /// Returns the bodies that match `digest`. An unreadable batch counts as absent, so the caller asks other workers.
    pub async fn read_bodies(&self, digest: &Digest) -> Option<Vec<u8>> {
        if let Some(bodies) = self.find_cached_bodies(digest) {
            return Some(bodies);
        }
        let (segment_index, range) = self.index.lock().locations.get(digest)?.clone();
        let blob = self.index.lock().segments.get(&segment_index)?.blob.clone();
        let read = async {
            let record = blob.read_at(range.start as u64, range.len(), ReadOptions::default()).await?.coalesce();
            let (header, bodies): (BatchHeader, Vec<u8>) = septet_crypto::decode(record.as_ref())?;
            ensure!(header.compute_digest() == *digest && header.verify_bodies(&bodies), "the record is corrupt");
            Ok(bodies)
        };
        read.await.inspect_err(|error| tracing::error!(%digest, segment_index, %error, "cannot read a batch")).ok()
    }

    /// Returns how long the last synced batch waited, or how long an unsynced one has if that is more.
    pub fn get_write_delay_ms(&self) -> u64 {
        self.get_pending_write_ms().max(self.write_delay.lock().last_delay_ms)
    }

    /// Returns how long ago the write in progress was requested, or 0 if there is none.
    pub fn get_pending_write_ms(&self) -> u64 {
        let start_ms = self.write_delay.lock().start_ms;
        start_ms.map_or(0, |start_ms| self.context.current().epoch_millis().saturating_sub(start_ms))
    }

    /// Reports the block time up to which the own validator has executed certified blocks.
    pub fn set_certified_time(&self, time_ms: u64) {
        self.index.update(|index| index.certified_time_ms = time_ms);
    }

    /// Writes queued batches and deletes expired ones, until the storage fails.
    pub async fn maintain_segments(&self) -> Result<Infallible, Error> {
        Ok(futures::future::try_join(self.write_segments(), self.delete_segments()).await?.0)
    }

    async fn write_segments(&self) -> Result<Infallible, Error> {
        let mut writer = self.writer.lock().await;
        loop {
            let take_queue = |queue: &mut WriteQueue| Some((queue.start_ms?, std::mem::take(queue).batches));
            let (start_ms, queued) = self.queue.wait_until(take_queue).await;
            self.write_delay.lock().start_ms = Some(start_ms);
            let batches: Vec<_> = queued.iter().map(|(batch, _)| &**batch).collect();
            let (frame, records) = frame::encode_frame(&batches, writer.get_next_offset());
            let segment = writer.append_frame(frame).await?;
            let last_delay_ms = self.context.current().epoch_millis().saturating_sub(start_ms);
            *self.write_delay.lock() = WriteDelay { start_ms: None, last_delay_ms };
            metrics::counter!("septet_worker_log_syncs_total").increment(1);
            self.index.lock_silently().add_records(segment.index, &segment.blob, records);
            for (_, sender) in queued {
                let _ = sender.send(());
            }
        }
    }

    async fn delete_segments(&self) -> Result<Infallible, Error> {
        loop {
            let segment_index = self.index.wait_until(Index::remove_expired_segment).await;
            LAYOUT.remove_segment(&self.context, segment_index).await?;
        }
    }
}
