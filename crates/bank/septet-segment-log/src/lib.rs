//! An append-only log of frames in numbered segment files. The batch log and the consensus log are built on it.
//!
//! Each frame is synced before the next is written, so a crash can damage only the last one. The caller encodes and
//! checks frames.

mod advice;

use std::{ops::Range, sync::Arc};

use anyhow::Context as _;
use commonware_runtime::{Blob as _, Error, Handle, ReadOptions, WriteOptions};
use futures::future::OptionFuture;
use septet_link::Environment;

use self::advice::add_advice;

/// Linux sizes its page cache folios by the first write, and a frame dirties a whole folio.
const PREALLOCATION_WRITE_SIZE: usize = 32 << 10;

/// The files of one log.
#[derive(Clone, Copy)]
pub struct LogLayout {
    pub partition: &'static str,
    /// A segment ends with the frame that reaches this size.
    pub segment_size: usize,
    /// Whether segments are filled with zeros in advance. A sync then writes no file system metadata, but every byte
    /// is written twice.
    pub is_preallocated: bool,
    /// What an operator does about a corrupt segment.
    pub corruption_advice: &'static str,
}

impl LogLayout {
    /// Returns the names of the segments, oldest first.
    pub async fn list_segments(self, context: &impl Environment) -> Result<Vec<Vec<u8>>, Error> {
        let mut names = match context.scan(self.partition).await {
            Err(Error::PartitionMissing(_)) => Vec::new(),
            result => result?,
        };
        names.sort_unstable();
        Ok(names)
    }

    pub async fn create_segment<E: Environment>(self, context: &E, index: u64) -> Result<E::Blob, Error> {
        let (blob, _) = context.open(self.partition, &index.to_be_bytes()).await?;
        if self.is_preallocated {
            for offset in (0..self.segment_size as u64).step_by(PREALLOCATION_WRITE_SIZE) {
                blob.write_at(offset, vec![0; PREALLOCATION_WRITE_SIZE], WriteOptions::default()).await?;
            }
            blob.sync().await?;
        }
        Ok(blob)
    }

    pub async fn remove_segment(self, context: &impl Environment, index: u64) -> Result<(), Error> {
        context.remove(self.partition, Some(&index.to_be_bytes())).await
    }

    fn describe_error(self, error: anyhow::Error, name: &[u8]) -> anyhow::Error {
        add_advice(error, &format!("cannot read {}/{}; {}", self.partition, hex::encode(name), self.corruption_advice))
    }
}

/// An open segment file.
pub struct SegmentFile<B> {
    pub index: u64,
    pub blob: Arc<B>,
}

/// Appends frames after the last intact one.
pub struct SegmentLog<E: Environment> {
    context: E,
    layout: LogLayout,
    /// The segment that has room for the next frame, and that frame's offset.
    open_segment: Option<(Arc<E::Blob>, usize)>,
    next_segment_index: u64,
    preallocation: Option<Handle<Result<E::Blob, Error>>>,
}

impl<E: Environment> SegmentLog<E> {
    /// Passes each segment, its content and whether it is the last to `replay_segment`, which returns the bytes of the
    /// segment's last intact frame. It holds two segments in memory at a time, and does not enlarge the log.
    pub async fn open(
        context: E,
        layout: LogLayout,
        mut replay_segment: impl FnMut(&SegmentFile<E::Blob>, &[u8], bool) -> anyhow::Result<Option<Range<usize>>>,
    ) -> anyhow::Result<Self> {
        let names = layout.list_segments(&context).await.map_err(|error| layout.describe_error(error.into(), &[]))?;
        let (mut last_frame, mut empty_segment_names) = (None, Vec::new());
        for name in &names {
            let replay = async {
                let index = u64::from_be_bytes(name[..].try_into().context("the name is not a segment index")?);
                let (blob, size) = context.open(layout.partition, name).await?;
                let content = blob.read_at(0, size as usize, ReadOptions::default()).await?.coalesce();
                let segment = SegmentFile { index, blob: Arc::new(blob) };
                let range = replay_segment(&segment, content.as_ref(), Some(name) == names.last())?;
                Ok(range.map(|range| (segment, content, range)))
            };
            match replay.await.map_err(|error| layout.describe_error(error, name))? {
                Some(frame) => last_frame = Some(frame),
                None => empty_segment_names.push(name),
            }
        }
        let mut log = Self { context, layout, open_segment: None, next_segment_index: 0, preallocation: None };
        let repair = async {
            for name in empty_segment_names {
                log.context.remove(layout.partition, Some(name)).await?;
            }
            let Some((SegmentFile { index, blob }, content, range)) = last_frame else { return Ok(()) };
            log.next_segment_index = index + 1;
            if !layout.is_preallocated {
                blob.resize(range.end as u64).await?;
                blob.sync().await?;
            }
            // The frame's sync may have failed or never run. Linux marks the pages of a failed sync as clean, so only
            // another write makes them durable.
            log.write_frame(blob, range.start, content.as_ref()[range].to_vec()).await
        };
        repair.await.map_err(|error| layout.describe_error(error.into(), &[]))?;
        Ok(log)
    }

    /// Returns the offset that the next frame will have in its segment.
    pub fn get_next_offset(&self) -> usize {
        self.open_segment.as_ref().map_or(0, |(_, offset)| *offset)
    }

    /// Writes and syncs one frame, and returns its segment.
    pub async fn append_frame(&mut self, frame: Vec<u8>) -> Result<SegmentFile<E::Blob>, Error> {
        let layout = self.layout;
        let (blob, offset) = match self.open_segment.take() {
            Some(open_segment) => open_segment,
            None => {
                // The cause of a failed preallocation, such as a full disk, may have ended since.
                let blob = match OptionFuture::from(self.preallocation.take()).await.transpose()? {
                    Some(Ok(blob)) => blob,
                    Some(Err(_)) | None => layout.create_segment(&self.context, self.next_segment_index).await?,
                };
                self.next_segment_index += 1;
                (Arc::new(blob), 0)
            }
        };
        let is_half_full = offset + frame.len() >= layout.segment_size / 2;
        self.write_frame(blob.clone(), offset, frame).await?;
        let next_index = self.next_segment_index;
        if layout.is_preallocated && is_half_full && self.preallocation.is_none() {
            let preallocate = move |context: E| async move { layout.create_segment(&context, next_index).await };
            self.preallocation = Some(self.context.child("preallocation").spawn(preallocate));
        }
        Ok(SegmentFile { index: next_index - 1, blob })
    }

    /// Waits for the preallocation of the next segment, whose open file would make the next [`Self::open`] fail.
    pub async fn close(self) {
        // That call removes the segment, even if it is incomplete.
        _ = OptionFuture::from(self.preallocation).await;
    }

    async fn write_frame(&mut self, blob: Arc<E::Blob>, offset: usize, frame: Vec<u8>) -> Result<(), Error> {
        let end_offset = offset + frame.len();
        blob.write_at(offset as u64, frame, WriteOptions::SYNC).await?;
        self.open_segment = (end_offset < self.layout.segment_size).then_some((blob, end_offset));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner as _, Spawner as _, Supervisor as _, deterministic};

    use super::*;

    #[test]
    fn retries_a_failed_preallocation() {
        deterministic::Runner::default().start(|context| async move {
            let layout = LogLayout { partition: "log", segment_size: 64, is_preallocated: true, corruption_advice: "" };
            let mut log = SegmentLog::open(context.child("log"), layout, |_, _, _| Ok(None)).await.unwrap();
            log.preallocation = Some(context.child("preallocation").spawn(|_| async { Err(Error::WriteFailed) }));
            let segment = log.append_frame(vec![1; 8]).await.unwrap();
            let content = segment.blob.read_at(0, 8, ReadOptions::default()).await.unwrap().coalesce();
            assert_eq!(content.as_ref(), [1; 8]);
        });
    }
}
