//! Accounts for the output that the HTTP library has queued for a client that does not read it.
//!
//! A response with a body holds its reservation in that body's chunks. HTTP/2 also queues frames that own nothing of
//! ours: the headers of an empty response, and the library's own refusals. Those are counted until the socket has
//! taken all queued output, and a connection reads no requests while its socket takes none.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use axum::body::{Body, Bytes};
use hyper::body::{Body as HttpBody, Buf, Frame, SizeHint};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{BufferReservation, ConnectionHandle};

/// After reading this much, a connection tries to write before it reads more.
const MAX_READ_SIZE_PER_POLL: usize = 16 << 10;
/// A request of 13 bytes that the library refuses by itself holds about 1.1 KiB until the refusal is written.
const MEMORY_PER_READ_BYTE: usize = 96;
/// The input that is discarded after the last output. A download's window updates take 13 bytes each.
const MAX_DISCARDED_SIZE: usize = 64 << 10;

#[derive(Default)]
struct State {
    /// The time of the first write that the socket refused after the last one that it took.
    blocked_since: Option<Instant>,
    /// The bytes read during the current poll of the connection.
    read_size: usize,
    /// Whether a read was refused, which registers no waker.
    is_read_deferred: bool,
    unsent_output: Vec<BufferReservation>,
    /// How much more input is discarded after the last output, before the socket is closed.
    remaining_discard_size: usize,
}

/// The output state of one connection. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct OutputMonitor(Arc<Mutex<State>>);

impl OutputMonitor {
    /// Holds `reservation` until the socket has taken everything that is queued.
    pub fn hold_until_sent(&self, reservation: BufferReservation) {
        self.0.lock().unsent_output.push(reservation);
    }

    /// Keeps the socket open after the last output until the client closes it.
    ///
    /// An HTTP/2 client sends window updates while it reads. A closed socket would answer them with a reset, and drop
    /// the output that is still in its send buffer.
    pub fn enable_lingering_close(&self) {
        self.0.lock().remaining_discard_size = MAX_DISCARDED_SIZE;
    }

    pub fn get_blocked_duration(&self) -> Duration {
        self.0.lock().blocked_since.map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Polls the `future` that serves `connection`. If it leaves the socket writable, it has written all its output.
    pub fn poll_connection<F: Future>(
        &self,
        connection: &ConnectionHandle,
        future: Pin<&mut F>,
        context: &mut Context,
    ) -> Poll<F::Output> {
        let queued_count = self.0.lock().unsent_output.len();
        let result = future.poll(context);
        let mut state = self.0.lock();
        let read_size = std::mem::take(&mut state.read_size);
        if state.blocked_since.is_none() {
            state.unsent_output.drain(..queued_count);
            if std::mem::take(&mut state.is_read_deferred) {
                context.waker().wake_by_ref();
            }
        } else if read_size > 0 {
            state.unsent_output.push(connection.reserve_bytes(read_size * MEMORY_PER_READ_BYTE));
        }
        result
    }

    fn record_write<T>(&self, result: Poll<T>) -> Poll<T> {
        let blocked_since = &mut self.0.lock().blocked_since;
        *blocked_since = result.is_pending().then(|| blocked_since.unwrap_or_else(Instant::now));
        result
    }
}

/// A stream that reports to an [`OutputMonitor`], and can be read only while it can be written.
pub(crate) struct MonitoredStream<S> {
    stream: S,
    monitor: OutputMonitor,
    is_write_closed: bool,
}

impl<S> MonitoredStream<S> {
    pub fn new(stream: S, monitor: OutputMonitor) -> Self {
        Self { stream, monitor, is_write_closed: false }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for MonitoredStream<S> {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { stream, monitor, .. } = self.get_mut();
        let mut state = monitor.0.lock();
        if state.blocked_since.is_some() || state.read_size >= MAX_READ_SIZE_PER_POLL {
            state.is_read_deferred = true;
            return Poll::Pending;
        }
        let start_size = buffer.filled().len();
        ready!(Pin::new(stream).poll_read(context, buffer))?;
        state.read_size += buffer.filled().len() - start_size;
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for MonitoredStream<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let Self { stream, monitor, .. } = self.get_mut();
        monitor.record_write(Pin::new(stream).poll_write(context, bytes))
    }

    fn poll_write_vectored(self: Pin<&mut Self>, context: &mut Context, slices: &[IoSlice]) -> Poll<io::Result<usize>> {
        let Self { stream, monitor, .. } = self.get_mut();
        monitor.record_write(Pin::new(stream).poll_write_vectored(context, slices))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let Self { stream, monitor, .. } = self.get_mut();
        monitor.record_write(Pin::new(stream).poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let Self { stream, monitor, is_write_closed } = self.get_mut();
        if !*is_write_closed {
            ready!(Pin::new(&mut *stream).poll_shutdown(context))?;
            *is_write_closed = true;
        }
        let remaining_size = &mut monitor.0.lock().remaining_discard_size;
        let mut bytes = [0; 1 << 10];
        while *remaining_size > 0 {
            let mut buffer = ReadBuf::new(&mut bytes);
            ready!(Pin::new(&mut *stream).poll_read(context, &mut buffer))?;
            *remaining_size = match buffer.filled().len() {
                0 => 0,
                size => remaining_size.saturating_sub(size),
            };
        }
        Poll::Ready(Ok(()))
    }
}

/// A response body that holds the reservation of its request until its last chunk is sent.
pub(crate) struct ReservedBody {
    pub body: Body,
    pub reservation: Option<Arc<BufferReservation>>,
}

pub(crate) struct ReservedChunk {
    bytes: Bytes,
    _reservation: Option<Arc<BufferReservation>>,
}

impl HttpBody for ReservedBody {
    type Data = ReservedChunk;
    type Error = axum::Error;

    fn poll_frame(self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Frame<Self::Data>, Self::Error>>> {
        let Self { body, reservation } = self.get_mut();
        let create_chunk = |bytes| ReservedChunk { bytes, _reservation: reservation.clone() };
        Pin::new(body).poll_frame(context).map_ok(|frame| frame.map_data(create_chunk))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Buf for ReservedChunk {
    fn remaining(&self) -> usize {
        self.bytes.remaining()
    }

    fn chunk(&self) -> &[u8] {
        self.bytes.chunk()
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
    }
}
