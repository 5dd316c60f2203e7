//! The private format of the batch log, for `septet-fuzz`.

pub use crate::log::frame::{decode_segment, encode_frame};
