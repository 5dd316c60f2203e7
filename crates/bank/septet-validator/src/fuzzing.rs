//! The private format of the consensus log, for `septet-fuzz`.

pub use crate::log::{
    Record, VoteState,
    segments::{decode_frames, encode_frame},
};
