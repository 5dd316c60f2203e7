//! The frames of the consensus log.
//!
//! A frame is `MAGIC`, a checksum, a sequence number, a length and the payload. A crash can damage only the last one,
//! so any other gap in the sequence is corruption.
//!
//! A torn frame exposes its payload, in which a peer can have embedded a frame. The sequence numbers therefore start
//! at a random value that no peer knows. A log that counts from 0 jumps to such a value once.

use std::{collections::BTreeSet, ops::Range};

use anyhow::ensure;
use commonware_runtime::Error;
use rand::RngExt as _;
use septet_crypto::Hasher;
use septet_link::Environment;

use super::head::HeadFile;
use septet_segment_log::{LogLayout, SegmentLog};

/// The last byte is the format version.
const MAGIC: [u8; 4] = *b"SCL\x01";
/// No log that counts from 0 reaches this sequence number.
const MIN_RANDOM_SEQUENCE: u64 = 1 << 48;
/// More frames than any log retains. A frame that is further from its predecessor is part of a payload.
const MAX_SEQUENCE_DISTANCE: u64 = 1 << 24;
const CHECKSUM_SIZE: usize = 8;
pub const SEGMENT_SIZE: usize = 1 << 20;
const LAYOUT: LogLayout = LogLayout {
    partition: "consensus",
    segment_size: SEGMENT_SIZE,
    is_preallocated: true,
    corruption_advice: "if it is corrupt, delete the validator's `consensus` directory",
};

/// Appends frames after the last valid one.
pub struct SegmentWriter<E: Environment> {
    context: E,
    log: SegmentLog<E>,
    /// The segments that have a frame.
    segment_indexes: BTreeSet<u64>,
    next_sequence: u64,
    head: HeadFile<E>,
    has_lost_frames: bool,
}

impl<E: Environment> SegmentWriter<E> {
    /// Passes the segment index and the payload of every stored frame to `replay_frame`, in order.
    pub async fn open(
        mut context: E,
        mut replay_frame: impl FnMut(u64, &[u8]) -> anyhow::Result<()>,
    ) -> anyhow::Result<Self> {
        let (mut segment_indexes, mut last_sequence) = (BTreeSet::new(), None::<u64>);
        let log = SegmentLog::open(context.child("files"), LAYOUT, |segment, content, _| {
            let mut last_range = None::<Range<usize>>;
            for Frame { offset, end_offset, sequence, payload } in decode_frames(content) {
                let expected = match last_sequence {
                    Some(last @ MIN_RANDOM_SEQUENCE..)
                        if sequence.abs_diff(last) > MAX_SEQUENCE_DISTANCE && offset > 0 =>
                    {
                        continue;
                    }
                    Some(last) if last >= MIN_RANDOM_SEQUENCE || sequence < MIN_RANDOM_SEQUENCE => {
                        last.saturating_add(1)
                    }
                    _ => sequence,
                };
                ensure!(sequence == expected, "the frame at offset {offset} does not follow the last intact one");
                let expected_offset = last_range.replace(offset..end_offset).map_or(0, |range| range.end);
                ensure!(offset == expected_offset, "the frame at offset {expected_offset} is corrupt");
                last_sequence = Some(sequence);
                replay_frame(segment.index, payload)?;
                segment_indexes.insert(segment.index);
            }
            Ok(last_range)
        })
        .await?;
        let head = HeadFile::new(context.child("head"));
        let has_lost_frames = head.read_sequence().await.is_some_and(|synced_sequence| {
            last_sequence
                .and_then(|last| last.checked_sub(synced_sequence))
                .is_none_or(|lead| lead > MAX_SEQUENCE_DISTANCE)
        });
        let next_sequence = match last_sequence {
            Some(last @ MIN_RANDOM_SEQUENCE..) => last.saturating_add(1),
            _ => context.random_range(MIN_RANDOM_SEQUENCE..u64::MAX - MIN_RANDOM_SEQUENCE),
        };
        Ok(Self { context, log, segment_indexes, next_sequence, head, has_lost_frames })
    }

    /// Returns whether the log, when it was opened, ended before a frame that had been synced.
    pub fn has_lost_frames(&self) -> bool {
        self.has_lost_frames
    }

    /// Returns whether the next frame will be the first of its segment.
    pub fn is_at_segment_start(&self) -> bool {
        self.log.get_next_offset() == 0
    }

    /// Writes and syncs one frame, and returns the index of its segment.
    pub async fn append_frame(&mut self, payload: &[u8]) -> Result<u64, Error> {
        let frame = encode_frame(self.log.get_next_offset(), self.next_sequence, payload);
        let segment_index = self.log.append_frame(frame).await?.index;
        self.head.write_sequence(self.next_sequence).await?;
        self.next_sequence += 1;
        self.segment_indexes.insert(segment_index);
        Ok(segment_index)
    }

    /// See [`SegmentLog::close`].
    pub async fn close(self) {
        self.log.close().await;
    }

    /// Returns a future that deletes the segments below `segment_index`, oldest first.
    pub fn remove_segments(&mut self, segment_index: u64) -> impl Future<Output = Result<(), Error>> + use<E> {
        let retained_indexes = self.segment_indexes.split_off(&segment_index);
        let indexes = std::mem::replace(&mut self.segment_indexes, retained_indexes);
        let context = self.context.child("removal");
        async move {
            for index in indexes {
                LAYOUT.remove_segment(&context, index).await?;
            }
            Ok(())
        }
    }
}

/// The checksum covers `offset`, so a copy of a frame inside another frame's payload is invalid.
fn compute_checksum(offset: usize, sequence: u64, payload: &[u8]) -> [u8; CHECKSUM_SIZE] {
    let digest = Hasher::new("septet/consensus-log").update_value(&(offset as u64, sequence, payload)).finalize();
    std::array::from_fn(|index| digest.0[index])
}

pub fn encode_frame(offset: usize, sequence: u64, payload: &[u8]) -> Vec<u8> {
    let checksum = compute_checksum(offset, sequence, payload);
    septet_crypto::encoding::encode(&(MAGIC, checksum, sequence, payload))
}

/// A valid frame in a segment.
pub struct Frame<'a> {
    pub offset: usize,
    end_offset: usize,
    pub sequence: u64,
    pub payload: &'a [u8],
}

/// Returns the valid frame at `offset`, if there is one.
fn decode_frame(content: &[u8], offset: usize) -> Option<Frame<'_>> {
    let (checksum, rest) = content[offset..].strip_prefix(&MAGIC)?.split_first_chunk()?;
    let (sequence, rest) = rest.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let (payload, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let sequence = u64::from_le_bytes(*sequence);
    let is_valid = compute_checksum(offset, sequence, payload) == *checksum;
    is_valid.then_some(Frame { offset, end_offset: content.len() - rest.len(), sequence, payload })
}

/// Returns every valid frame, including those after a damaged one.
pub fn decode_frames(content: &[u8]) -> Vec<Frame<'_>> {
    let (mut frames, mut start) = (Vec::new(), 0);
    while let Some(frame) = (start..content.len()).find_map(|offset| decode_frame(content, offset)) {
        start = frame.end_offset;
        frames.push(frame);
    }
    frames
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{
        Blob as _, ReadOptions, Runner as _, Storage as _, Supervisor as _, WriteOptions, deterministic,
    };

    use super::*;

    const FRAME_SIZE: u64 = 24 + 100;

    async fn append_frames(context: &deterministic::Context, values: &[u8]) {
        let mut writer = SegmentWriter::open(context.child("log"), |_, _| Ok(())).await.unwrap();
        for &value in values {
            writer.append_frame(&[value; 100]).await.unwrap();
        }
    }

    async fn overwrite_byte(context: &deterministic::Context, offset: u64) {
        let (segment, _) = context.open(LAYOUT.partition, &0_u64.to_be_bytes()).await.unwrap();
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
            assert!(error.to_string().starts_with("cannot read consensus/0000000000000000;"), "{error}");
            assert_eq!(error.root_cause().to_string(), "the frame at offset 248 does not follow the last intact one");
        });
    }

    #[test]
    fn adds_no_segment_per_start_and_removes_empty_segments() {
        deterministic::Runner::default().start(|context| async move {
            append_frames(&context, &[]).await;
            assert!(LAYOUT.list_segments(&context).await.unwrap().is_empty());
            append_frames(&context, &[1]).await;
            LAYOUT.create_segment(&context, 1).await.unwrap();
            append_frames(&context, &[2]).await;
            assert_eq!(LAYOUT.list_segments(&context).await.unwrap(), [[0; 8]]);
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

    #[test]
    fn reports_corrupt_oldest_frame() {
        deterministic::Runner::default().start(|context| async move {
            append_frames(&context, &[1, 2, 3]).await;
            overwrite_byte(&context, 50).await;
            let error = read_first_bytes(&context).await.unwrap_err();
            assert_eq!(error.root_cause().to_string(), "the frame at offset 0 is corrupt");
        });
    }

    #[test]
    fn ignores_a_frame_that_a_peer_embedded_in_a_torn_one() {
        for (counts_from_zero, sequence) in [(false, 1), (false, 9), (true, 2), (true, MIN_RANDOM_SEQUENCE)] {
            deterministic::Runner::default().start(|context| async move {
                if counts_from_zero {
                    let segment = LAYOUT.create_segment(&context, 0).await.unwrap();
                    segment.write_at(0, encode_frame(0, 0, &[1]), WriteOptions::SYNC).await.unwrap();
                }
                let mut writer = SegmentWriter::open(context.child("log"), |_, _| Ok(())).await.unwrap();
                writer.append_frame(&[1]).await.unwrap();
                let offset = writer.log.get_next_offset();
                writer.append_frame(&encode_frame(offset + 24, sequence, &[9])).await.unwrap();
                drop(writer);
                overwrite_byte(&context, offset as u64).await;
                assert_eq!(read_first_bytes(&context).await.unwrap(), vec![1; 1 + usize::from(counts_from_zero)]);
            });
        }
    }

    #[test]
    fn keeps_the_frame_prefix_that_earlier_releases_recognize() {
        assert!(encode_frame(0, MIN_RANDOM_SEQUENCE, &[]).starts_with(b"SCL\x01"));
    }
}
