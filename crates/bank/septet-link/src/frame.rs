//! Framing of messages inside encrypted records.
//!
//! An empty record is a heartbeat. Any other record is `kind: u8, call_id: u64, message_size: u32` (little endian)
//! followed by a fragment of the message. A message of at most [`MAX_FRAGMENT_SIZE`] bytes is one record. Larger
//! messages are sent one at a time, with single-record messages between their fragments. Only the last fragment
//! may be smaller than the maximum.

use bytes::{Buf, BufMut, Bytes};
use commonware_runtime::{IoBuf, IoBufs};
use tokio::sync::OwnedSemaphorePermit;

use crate::outbox::ByteBudget;

/// Small enough that a slow link delivers a record within the silence timeout.
pub(crate) const MAX_FRAGMENT_SIZE: usize = 32 << 10;
const HEADER_SIZE: usize = 1 + 8 + 4;
pub(crate) const MAX_RECORD_SIZE: u32 = (HEADER_SIZE + MAX_FRAGMENT_SIZE) as u32;

/// Whether a message carries a payload or reports why the server sends none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MessageKind {
    Payload = 0,
    Overloaded = 1,
    MalformedRequest = 2,
    ResponseTooLarge = 3,
    /// A request that gets no response.
    Notification = 4,
}

/// A request, a response or a refusal.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Message {
    pub kind: MessageKind,
    pub call_id: u64,
    pub payload: Bytes,
}

impl Message {
    /// Encodes the record of the fragment at `offset`, without copying the payload.
    pub fn encode_record(&self, offset: usize) -> IoBufs {
        let mut header = Vec::with_capacity(HEADER_SIZE);
        header.put_u8(self.kind as u8);
        header.put_u64_le(self.call_id);
        header.put_u32_le(self.payload.len() as u32);
        let mut record = IoBufs::from(IoBuf::from(header));
        record.append(self.payload.slice(offset..self.payload.len().min(offset + MAX_FRAGMENT_SIZE)).into());
        record
    }
}

/// A violation of the framing rules, which closes the connection.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum FrameError {
    #[error("the record header is truncated or has an unknown kind")]
    InvalidHeader,
    #[error("message_size {0} exceeds the protocol's limit")]
    MessageTooLarge(usize),
    #[error("the fragment does not match its header or the preceding fragments")]
    InconsistentFragment,
    #[error("the peer's incomplete messages exceed their limit")]
    TooManyPartialMessages,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Header {
    kind: MessageKind,
    call_id: u64,
    message_size: usize,
}

fn decode_header(record: &mut Bytes) -> Option<Header> {
    let kind = match record.try_get_u8().ok()? {
        0 => MessageKind::Payload,
        1 => MessageKind::Overloaded,
        2 => MessageKind::MalformedRequest,
        3 => MessageKind::ResponseTooLarge,
        4 => MessageKind::Notification,
        _ => return None,
    };
    Some(Header { kind, call_id: record.try_get_u64_le().ok()?, message_size: record.try_get_u32_le().ok()? as usize })
}

/// Reassembles the messages of one connection.
pub(crate) struct Reassembler {
    max_message_size: usize,
    /// Shared by all connections of one peer.
    buffer_budget: ByteBudget,
    partial_message: Option<(Header, Vec<u8>, OwnedSemaphorePermit)>,
}

impl Reassembler {
    pub fn new(max_message_size: usize, buffer_budget: ByteBudget) -> Self {
        Self { max_message_size, buffer_budget, partial_message: None }
    }

    /// Consumes `record` and returns the message that it completes, if any.
    pub fn push_record(&mut self, mut record: Bytes) -> Result<Option<Message>, FrameError> {
        if record.is_empty() {
            return Ok(None);
        }
        let header = decode_header(&mut record).ok_or(FrameError::InvalidHeader)?;
        let Header { kind, call_id, message_size } = header;
        if message_size > self.max_message_size {
            return Err(FrameError::MessageTooLarge(message_size));
        }
        if record.len() == message_size {
            return Ok(Some(Message { kind, call_id, payload: record }));
        }
        let (first_header, mut buffer, reservation) = match self.partial_message.take() {
            Some(partial_message) => partial_message,
            None => {
                let reservation =
                    self.buffer_budget.try_reserve(message_size).ok_or(FrameError::TooManyPartialMessages)?;
                (header, Vec::with_capacity(message_size), reservation)
            }
        };
        if first_header != header || record.len() != MAX_FRAGMENT_SIZE.min(message_size - buffer.len()) {
            return Err(FrameError::InconsistentFragment);
        }
        buffer.extend_from_slice(&record);
        if buffer.len() < message_size {
            self.partial_message = Some((header, buffer, reservation));
            return Ok(None);
        }
        Ok(Some(Message { kind, call_id, payload: buffer.into() }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_record(call_id: u64, message_size: usize, offset: usize) -> Bytes {
        let message = Message { kind: MessageKind::Payload, call_id, payload: vec![7; message_size].into() };
        message.encode_record(offset).coalesce().into()
    }

    fn create_reassembler(max_message_size: usize) -> Reassembler {
        Reassembler::new(max_message_size, ByteBudget::new(2 * max_message_size))
    }

    #[test]
    fn bounds_partial_messages_over_all_connections() {
        let message_size = MAX_FRAGMENT_SIZE + 1;
        let mut first = create_reassembler(message_size);
        let mut second = Reassembler::new(message_size, first.buffer_budget.clone());
        let record = create_record(1, message_size, 0);
        assert_eq!(first.push_record(record.clone()), Ok(None));
        assert_eq!(second.push_record(record.clone()), Err(FrameError::TooManyPartialMessages));
        drop(first);
        assert_eq!(second.push_record(record), Ok(None));
    }

    #[test]
    fn rejects_invalid_header() {
        assert_eq!(create_reassembler(99).push_record(create_record(1, 100, 0)), Err(FrameError::MessageTooLarge(100)));
        assert_eq!(create_reassembler(99).push_record(vec![0; 5].into()), Err(FrameError::InvalidHeader));
        assert_eq!(create_reassembler(99).push_record(vec![9; 13].into()), Err(FrameError::InvalidHeader));
    }

    #[test]
    fn rejects_inconsistent_fragment() {
        let message_size = MAX_FRAGMENT_SIZE + 1;
        for second_record in [create_record(1, message_size, 0), create_record(2, message_size, MAX_FRAGMENT_SIZE)] {
            let mut reassembler = create_reassembler(message_size);
            assert_eq!(reassembler.push_record(create_record(1, message_size, 0)), Ok(None));
            assert_eq!(reassembler.push_record(second_record), Err(FrameError::InconsistentFragment));
        }
        let short_record = create_record(1, message_size, 0).slice(..HEADER_SIZE + 1);
        assert_eq!(create_reassembler(message_size).push_record(short_record), Err(FrameError::InconsistentFragment));
    }
}
