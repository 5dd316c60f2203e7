//! The private format of the consensus log, for `septet-fuzz` and the tests of its migration.

pub use crate::log::{
    LogStatus, Record, VoteState,
    segments::{SegmentWriter, decode_frames, encode_frame},
};
