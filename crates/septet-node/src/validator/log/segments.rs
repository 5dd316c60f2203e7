//! Checksummed frames in preallocated segment files.
//!
//! A frame is `MAGIC`, a checksum, a sequence number, a length and the payload. Each frame is synced before the next
//! is written, so a crash can damage only the last one, and any other gap in the sequence is corruption. Segments are
//! filled with zeros in advance, so that a sync writes no file system metadata.

use std::collections::VecDeque;

use anyhow::{Context as _, ensure};
use commonware_runtime::{Blob, Error, Handle, ReadOptions, WriteOptions};
use septet_crypto::Hasher;
use septet_link::Environment;

const PARTITION: &str = "consensus";
/// The last byte is the format version.
const MAGIC: [u8; 4] = *b"SCL\x01";
const CHECKSUM_SIZE: usize = 8;
pub const SEGMENT_SIZE: usize = 1 << 20;
/// Linux sizes its page cache folios by the first write, and a frame dirties a whole folio.
const PREALLOCATION_WRITE_SIZE: usize = 32 << 10;

/// Appends frames after the last valid one.
pub struct SegmentWriter<E: Environment> {
    context: E,
    /// The segments that have a frame, oldest first.
    segment_indexes: VecDeque<u64>,
    /// The segment that has room for the next frame, and that frame's offset.
    open_segment: Option<(E::Blob, usize)>,
    next_segment: Option<Handle<Result<E::Blob, Error>>>,
    next_sequence: u64,
}

impl<E: Environment> SegmentWriter<E> {
    /// Passes the segment index and the payload of every stored frame to `replay_frame`, in order. It holds one segment
    /// in memory at a time, and does not enlarge the log.
    pub async fn open(
        context: E,
        mut replay_frame: impl FnMut(u64, &[u8]) -> anyhow::Result<()>,
    ) -> anyhow::Result<Self> {
        let (mut segment_indexes, mut empty_segment_indexes) = (VecDeque::new(), Vec::new());
        let (mut next_sequence, mut last_frame) = (None, None);
        for segment_index in list_segments(&context).await? {
            let (segment, size) = context.open(PARTITION, &segment_index.to_be_bytes()).await?;
            let content = segment.read_at(0, size as usize, ReadOptions::default()).await?.coalesce().freeze();
            let frames = decode_frames(content.as_ref());
            for frame in &frames {
                let sequence = frame.sequence;
                let expected = next_sequence.replace(sequence + 1).unwrap_or(sequence);
                ensure!(sequence == expected, "segment {segment_index:016x} has frame {sequence}, expected {expected}");
                replay_frame(segment_index, frame.payload)?;
            }
            match frames.last() {
                Some(frame) => {
                    last_frame =
                        Some((segment, frame.offset, encode_frame(frame.offset, frame.sequence, frame.payload)));
                    segment_indexes.push_back(segment_index);
                }
                None => empty_segment_indexes.push(segment_index),
            }
        }
        for segment_index in empty_segment_indexes {
            context.remove(PARTITION, Some(&segment_index.to_be_bytes())).await?;
        }
        let next_sequence = next_sequence.unwrap_or(0);
        let mut writer = Self { context, segment_indexes, open_segment: None, next_segment: None, next_sequence };
        if let Some((segment, offset, frame)) = last_frame {
            // The frame's sync may have failed or never run. Linux marks the pages of a failed sync as clean, so only
            // another write makes them durable.
            writer.write_frame(segment, offset, frame).await?;
        }
        Ok(writer)
    }

    /// Returns whether the next frame will be the first of its segment.
    pub fn is_at_segment_start(&self) -> bool {
        self.open_segment.is_none()
    }

    /// Writes and syncs one frame, and returns the index of its segment.
    pub async fn append_frame(&mut self, payload: &[u8]) -> Result<u64, Error> {
        let (segment, offset) = match self.open_segment.take() {
            Some(open_segment) => open_segment,
            None => {
                let segment = self.next_segment.take().unwrap_or_else(|| self.start_preallocation()).await??;
                self.segment_indexes.push_back(self.get_next_segment_index());
                (segment, 0)
            }
        };
        let end_offset = self.write_frame(segment, offset, encode_frame(offset, self.next_sequence, payload)).await?;
        self.next_sequence += 1;
        if end_offset >= SEGMENT_SIZE / 2 && self.next_segment.is_none() {
            self.next_segment = Some(self.start_preallocation());
        }
        Ok(self.get_next_segment_index() - 1)
    }

    /// Returns the offset after `frame`.
    async fn write_frame(&mut self, segment: E::Blob, offset: usize, frame: Vec<u8>) -> Result<usize, Error> {
        let end_offset = offset + frame.len();
        segment.write_at(offset as u64, frame, WriteOptions::SYNC).await?;
        self.open_segment = (end_offset < SEGMENT_SIZE).then_some((segment, end_offset));
        Ok(end_offset)
    }

    fn get_next_segment_index(&self) -> u64 {
        self.segment_indexes.back().map_or(0, |index| index + 1)
    }

    fn start_preallocation(&self) -> Handle<Result<E::Blob, Error>> {
        let index = self.get_next_segment_index();
        self.context.child("preallocation").spawn(move |context| async move { create_segment(&context, index).await })
    }

    /// Returns a future that deletes the segments below `segment_index`, oldest first.
    pub fn remove_segments(&mut self, segment_index: u64) -> impl Future<Output = Result<(), Error>> + use<E> {
        let count = self.segment_indexes.partition_point(|&index| index < segment_index);
        let indexes: Vec<_> = self.segment_indexes.drain(..count).collect();
        let context = self.context.child("removal");
        async move {
            for index in indexes {
                context.remove(PARTITION, Some(&index.to_be_bytes())).await?;
            }
            Ok(())
        }
    }
}

async fn list_segments(context: &impl Environment) -> anyhow::Result<Vec<u64>> {
    let names = match context.scan(PARTITION).await {
        Err(Error::PartitionMissing(_)) => Vec::new(),
        result => result?,
    };
    let parse_name =
        |name: Vec<u8>| name.try_into().ok().map(u64::from_be_bytes).context("a file name is not a segment index");
    let mut indexes = names.into_iter().map(parse_name).collect::<Result<Vec<_>, _>>()?;
    indexes.sort_unstable();
    Ok(indexes)
}

async fn create_segment<E: Environment>(context: &E, index: u64) -> Result<E::Blob, Error> {
    let (segment, _) = context.open(PARTITION, &index.to_be_bytes()).await?;
    for offset in (0..SEGMENT_SIZE as u64).step_by(PREALLOCATION_WRITE_SIZE) {
        segment.write_at(offset, vec![0; PREALLOCATION_WRITE_SIZE], WriteOptions::default()).await?;
    }
    segment.sync().await?;
    Ok(segment)
}

/// The checksum covers `offset`, so a copy of a frame inside another frame's payload is invalid.
fn compute_checksum(offset: usize, sequence: u64, payload: &[u8]) -> [u8; CHECKSUM_SIZE] {
    let digest = Hasher::new("septet/consensus-log").update_value(&(offset as u64, sequence, payload)).finalize();
    std::array::from_fn(|index| digest.0[index])
}

pub fn encode_frame(offset: usize, sequence: u64, payload: &[u8]) -> Vec<u8> {
    septet_crypto::encoding::encode(&(MAGIC, compute_checksum(offset, sequence, payload), sequence, payload))
}

/// A valid frame in a segment.
pub struct Frame<'a> {
    pub offset: usize,
    pub sequence: u64,
    pub payload: &'a [u8],
}

/// Returns the valid frame at `offset`, if there is one, and its end offset.
fn decode_frame(content: &[u8], offset: usize) -> Option<(Frame<'_>, usize)> {
    let (checksum, rest) = content[offset..].strip_prefix(&MAGIC)?.split_first_chunk()?;
    let (sequence, rest) = rest.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let (payload, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let sequence = u64::from_le_bytes(*sequence);
    let is_valid = compute_checksum(offset, sequence, payload) == *checksum;
    is_valid.then_some((Frame { offset, sequence, payload }, content.len() - rest.len()))
}

/// Returns every valid frame, including those after a damaged one.
pub fn decode_frames(content: &[u8]) -> Vec<Frame<'_>> {
    let (mut frames, mut start) = (Vec::new(), 0);
    while let Some((frame, end)) = (start..content.len()).find_map(|offset| decode_frame(content, offset)) {
        frames.push(frame);
        start = end;
    }
    frames
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Runner as _, Storage as _, Supervisor as _, deterministic};

    use super::*;

    const FRAME_SIZE: u64 = 24 + 100;

    async fn append_frames(context: &deterministic::Context, values: &[u8]) {
        let mut writer = SegmentWriter::open(context.child("log"), |_, _| Ok(())).await.unwrap();
        for &value in values {
            writer.append_frame(&[value; 100]).await.unwrap();
        }
    }

    async fn overwrite_byte(context: &deterministic::Context, offset: u64) {
        let (segment, _) = context.open(PARTITION, &0_u64.to_be_bytes()).await.unwrap();
        let byte = segment.read_at(offset, 1, ReadOptions::default()).await.unwrap().coalesce().as_ref()[0];
        segment.write_at(offset, vec![!byte], WriteOptions::SYNC).await.unwrap();
    }

    async fn read_first_bytes(context: &deterministic::Context) -> anyhow::Result<Vec<u8>> {
        let mut first_bytes = Vec::new();
        let replay_frame = |_, payload: &[u8]| {
            first_bytes.push(payload[0]);
            Ok(())
        };
        SegmentWriter::open(context.child("log"), replay_frame).await?;
        Ok(first_bytes)
    }

    #[test]
    fn drops_torn_last_frame() {
        for offset in 2 * FRAME_SIZE..3 * FRAME_SIZE {
            deterministic::Runner::default().start(|context| async move {
                append_frames(&context, &[1, 2, 3]).await;
                overwrite_byte(&context, offset).await;
                append_frames(&context, &[4]).await;
                assert_eq!(read_first_bytes(&context).await.unwrap(), [1, 2, 4]);
            });
        }
    }

    #[test]
    fn reports_corrupt_inner_frame() {
        deterministic::Runner::default().start(|context| async move {
            append_frames(&context, &[1, 2, 3]).await;
            overwrite_byte(&context, FRAME_SIZE + 50).await;
            let error = read_first_bytes(&context).await.unwrap_err();
            assert_eq!(error.to_string(), "segment 0000000000000000 has frame 2, expected 1");
        });
    }

    #[test]
    fn adds_no_segment_per_start_and_removes_empty_segments() {
        deterministic::Runner::default().start(|context| async move {
            append_frames(&context, &[]).await;
            assert!(list_segments(&context).await.unwrap().is_empty());
            append_frames(&context, &[1]).await;
            create_segment(&context, 1).await.unwrap();
            append_frames(&context, &[2]).await;
            assert_eq!(list_segments(&context).await.unwrap(), [0]);
            assert_eq!(read_first_bytes(&context).await.unwrap(), [1, 2]);
        });
    }

    #[test]
    fn removes_old_segments() {
        deterministic::Runner::default().start(|context| async move {
            let mut writer = SegmentWriter::open(context.child("log"), |_, _| Ok(())).await.unwrap();
            for value in 0..5 {
                writer.append_frame(&vec![value; SEGMENT_SIZE / 2]).await.unwrap();
            }
            writer.remove_segments(1).await.unwrap();
            drop(writer);
            assert_eq!(read_first_bytes(&context).await.unwrap(), [2, 3, 4]);
        });
    }
}
