//! The entry point through which `septet-fuzz` reaches the private framing code.

use bytes::Bytes;

use crate::{frame::Reassembler, outbox::ByteBudget};

pub const MAX_FRAGMENT_SIZE: usize = crate::frame::MAX_FRAGMENT_SIZE;

/// Returns the sizes of the messages that `records` complete, or `None` if they would close the connection.
pub fn reassemble_records(records: impl Iterator<Item = Bytes>, max_message_size: usize) -> Option<Vec<usize>> {
    let mut reassembler = Reassembler::new(max_message_size, ByteBudget::new(2 * max_message_size));
    let messages = records.filter_map(|record| reassembler.push_record(record).map(|item| item.message).transpose());
    messages.map(|message| Some(message.ok()?.payload.len())).collect()
}
