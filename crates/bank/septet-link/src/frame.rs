//! Framing of messages inside encrypted records.
//!
//! An empty record is a heartbeat. Any other record is `kind + 16 * priority: u8, call_id: u64, message_size: u32`
//! (little endian) followed by a fragment of the message. The fragmented messages of one priority are sent one at a
//! time, with any other records between their fragments. Only the last fragment may be below [`MIN_FRAGMENT_SIZE`].

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use commonware_runtime::{IoBuf, IoBufs};
use tokio::sync::OwnedSemaphorePermit;

use crate::{Priority, outbox::ByteBudget};

/// Small enough that a slow link delivers a record within the silence timeout.
pub(crate) const MAX_FRAGMENT_SIZE: usize = 32 << 10;
pub(crate) const MIN_FRAGMENT_SIZE: usize = 2 << 10;
/// A message of at most this size, such as a signature or a query, is written at once whatever its priority.
const MAX_UNCONTROLLED_SIZE: usize = 256;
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
    /// The sender has abandoned the call. The recipient discards what it has of the call's messages.
    Cancellation = 5,
    /// `call_id` is the number of bytes under flow control that the sender has received with this priority.
    Acknowledgement = 6,
}

/// Returns whether a message waits for the window of its `priority`, and whether its bytes are acknowledged.
pub(crate) fn is_flow_controlled(priority: Priority, message_size: usize) -> bool {
    priority != Priority::Urgent && message_size > MAX_UNCONTROLLED_SIZE
}

/// A record under flow control.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Fragment {
    pub priority: Priority,
    pub call_id: u64,
    pub size: usize,
    /// The bytes of its message that follow it.
    pub remaining_size: usize,
}

/// A request, a response or a refusal.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Message {
    pub kind: MessageKind,
    pub priority: Priority,
    pub call_id: u64,
    pub payload: Bytes,
}

impl Message {
    pub fn create_empty(kind: MessageKind, priority: Priority, call_id: u64) -> Self {
        Self { kind, priority, call_id, payload: Bytes::new() }
    }

    /// Encodes the record with `range` of the payload, without copying it.
    pub fn encode_record(&self, range: Range<usize>) -> IoBufs {
        let mut header = Vec::with_capacity(HEADER_SIZE);
        header.put_u8(self.kind as u8 | (self.priority as u8) << 4);
        header.put_u64_le(self.call_id);
        header.put_u32_le(self.payload.len() as u32);
        let mut record = IoBufs::from(IoBuf::from(header));
        record.append(self.payload.slice(range).into());
        record
    }
}

/// A violation of the framing rules, which closes the connection.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum FrameError {
    #[error("the record header is truncated or has an unknown kind or priority")]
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
    priority: Priority,
    call_id: u64,
    message_size: usize,
}

fn decode_header(record: &mut Bytes) -> Option<Header> {
    let first_byte = record.try_get_u8().ok()?;
    let priority = *Priority::ALL.get(usize::from(first_byte >> 4))?;
    let kind = match first_byte & 0xf {
        0 => MessageKind::Payload,
        1 => MessageKind::Overloaded,
        2 => MessageKind::MalformedRequest,
        3 => MessageKind::ResponseTooLarge,
        4 => MessageKind::Notification,
        5 => MessageKind::Cancellation,
        6 => MessageKind::Acknowledgement,
        _ => return None,
    };
    let (call_id, message_size) = (record.try_get_u64_le().ok()?, record.try_get_u32_le().ok()? as usize);
    let has_payload = matches!(kind, MessageKind::Payload | MessageKind::Notification);
    (has_payload || message_size == 0).then_some(Header { kind, priority, call_id, message_size })
}

/// What one record adds.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Arrival {
    pub fragment: Option<Fragment>,
    /// The message that the record completes.
    pub message: Option<Message>,
}

/// Reassembles the messages of one connection.
pub(crate) struct Reassembler {
    max_message_size: usize,
    /// Shared by all connections of one peer.
    buffer_budget: ByteBudget,
    partial_messages: [Option<(Header, Vec<u8>, OwnedSemaphorePermit)>; Priority::ALL.len()],
}

impl Reassembler {
    pub fn new(max_message_size: usize, buffer_budget: ByteBudget) -> Self {
        Self { max_message_size, buffer_budget, partial_messages: Default::default() }
    }

    /// Consumes `record`.
    pub fn push_record(&mut self, mut record: Bytes) -> Result<Arrival, FrameError> {
        if record.is_empty() {
            return Ok(Arrival::default());
        }
        let header = decode_header(&mut record).ok_or(FrameError::InvalidHeader)?;
        let Header { kind, priority, call_id, message_size } = header;
        if message_size > self.max_message_size {
            return Err(FrameError::MessageTooLarge(message_size));
        }
        let (size, partial_message) = (record.len(), &mut self.partial_messages[priority as usize]);
        let create_arrival = |remaining_size, payload: Option<Bytes>| Arrival {
            fragment: is_flow_controlled(priority, message_size).then_some(Fragment {
                priority,
                call_id,
                size,
                remaining_size,
            }),
            message: payload.map(|payload| Message { kind, priority, call_id, payload }),
        };
        if kind == MessageKind::Cancellation {
            partial_message.take_if(|(header, ..)| header.call_id == call_id && header.kind == MessageKind::Payload);
        }
        if size == message_size {
            return Ok(create_arrival(0, Some(record)));
        }
        let (first_header, mut buffer, reservation) = match partial_message.take() {
            Some(partial_message) => partial_message,
            None => {
                let reservation =
                    self.buffer_budget.try_reserve(message_size).ok_or(FrameError::TooManyPartialMessages)?;
                (header, Vec::with_capacity(message_size), reservation)
            }
        };
        let missing_size = first_header.message_size - buffer.len();
        if first_header != header || !(MIN_FRAGMENT_SIZE.min(missing_size)..=missing_size).contains(&size) {
            return Err(FrameError::InconsistentFragment);
        }
        buffer.extend_from_slice(&record);
        if size < missing_size {
            *partial_message = Some((header, buffer, reservation));
            return Ok(create_arrival(missing_size - size, None));
        }
        Ok(create_arrival(0, Some(buffer.into())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_record(call_id: u64, message_size: usize, offset: usize) -> Bytes {
        let payload = vec![7; message_size].into();
        let message = Message { kind: MessageKind::Payload, priority: Priority::Urgent, call_id, payload };
        message.encode_record(offset..message_size.min(offset + MAX_FRAGMENT_SIZE)).coalesce().into()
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
        assert_eq!(first.push_record(record.clone()), Ok(Arrival::default()));
        assert_eq!(second.push_record(record.clone()), Err(FrameError::TooManyPartialMessages));
        drop(first);
        assert_eq!(second.push_record(record), Ok(Arrival::default()));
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
            assert_eq!(reassembler.push_record(create_record(1, message_size, 0)), Ok(Arrival::default()));
            assert_eq!(reassembler.push_record(second_record), Err(FrameError::InconsistentFragment));
        }
        let short_record = create_record(1, message_size, 0).slice(..HEADER_SIZE + 1);
        assert_eq!(create_reassembler(message_size).push_record(short_record), Err(FrameError::InconsistentFragment));
    }
}
