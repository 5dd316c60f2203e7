//! The private format of the consensus log, for `septet-fuzz` and the tests of its migration.

pub use crate::log::{
    LogStatus, Record, VoteState,
    segments::{SEGMENT_SIZE, SegmentWriter, decode_frames, encode_frame},
};
