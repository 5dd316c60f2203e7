//! The sequence number of the consensus log's last synced frame, in a file outside the log's directory.
//!
//! It distinguishes a torn last frame from a lost one. It is written after each frame's sync and not synced itself, so
//! a power loss can only lower it.

use commonware_runtime::{Blob as _, Error, ReadOptions, WriteOptions};
use septet_link::Environment;

use super::segments::{decode_frames, encode_frame};

const PARTITION: &str = "consensus-head";
const NAME: &[u8] = &[0];

pub(super) struct HeadFile<E: Environment> {
    context: E,
    blob: Option<E::Blob>,
}

impl<E: Environment> HeadFile<E> {
    pub fn new(context: E) -> Self {
        Self { context, blob: None }
    }

    /// Returns `None` if the file is missing or damaged.
    pub async fn read_sequence(&self) -> Option<u64> {
        // Opening a missing file would create it.
        self.context.scan(PARTITION).await.ok()?;
        let (blob, size) = self.context.open(PARTITION, NAME).await.ok()?;
        let content = blob.read_at(0, size as usize, ReadOptions::default()).await.ok()?.coalesce();
        decode_frames(content.as_ref()).first().map(|frame| frame.sequence)
    }

    /// The first call replaces the file durably, because it may be damaged or belong to a deleted log.
    pub async fn write_sequence(&mut self, sequence: u64) -> Result<(), Error> {
        let blob = match &self.blob {
            Some(blob) => blob,
            None => {
                if !matches!(self.context.scan(PARTITION).await, Err(Error::PartitionMissing(_))) {
                    self.context.remove(PARTITION, None).await?;
                }
                self.blob.insert(self.context.open(PARTITION, NAME).await?.0)
            }
        };
        blob.write_at(0, encode_frame(0, sequence, &[]), WriteOptions::default()).await
    }
}
