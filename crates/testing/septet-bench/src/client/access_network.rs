//! The network between wallets and banks: it delays their streams and counts their traffic.
//!
//! The whole round trip delays what a wallet receives. That equals half of it in each direction, with the wallets'
//! clock shifted, and needs no proxy whose sockets would double the cost of each connection.

use crate::{
    harness_failure::{HarnessFailure, is_caused_by_bank},
    history::Traffic,
};
use bytes::Bytes;
use futures::{FutureExt as _, future::BoxFuture};
use http::Uri;
use septet_api::transport::{ByteStream, CircuitId, Dialer, create_dialer};
use std::{
    collections::VecDeque,
    io::{self, IoSlice},
    mem::MaybeUninit,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Instant, Sleep, sleep},
};

const READ_SIZE: usize = 16 << 10;
/// Reads that one stream holds before it applies backpressure.
const MAX_QUEUED_READS: usize = 1_024;

#[derive(Default)]
struct Counters {
    connection_count: AtomicU64,
    sent_bytes: AtomicU64,
    received_bytes: AtomicU64,
}

/// The dialer of one class of wallets.
pub struct AccessNetwork {
    dialer: Arc<dyn Dialer>,
    round_trip: Duration,
    proxies: Vec<(Uri, Duration)>,
    counters: Arc<Counters>,
    failure: HarnessFailure,
}

impl AccessNetwork {
    /// A connection that fails through no fault of a bank is recorded in `failure`.
    ///
    /// Each of `proxies` is a destination with the round trip that it adds by itself, and that this network deducts.
    pub fn new(round_trip: Duration, proxies: Vec<(Uri, Duration)>, failure: HarnessFailure) -> Arc<Self> {
        let dialer = create_dialer(None).expect("there is no proxy address to validate");
        Arc::new(Self { dialer, round_trip, proxies, counters: Arc::default(), failure })
    }

    /// Returns the traffic of all streams so far, TLS included.
    pub fn get_traffic(&self) -> Traffic {
        Traffic {
            count: self.counters.connection_count.load(Ordering::Relaxed),
            sent_bytes: self.counters.sent_bytes.load(Ordering::Relaxed),
            received_bytes: self.counters.received_bytes.load(Ordering::Relaxed),
        }
    }
}

impl Dialer for AccessNetwork {
    fn open_stream(&self, destination: Uri, circuit: CircuitId) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        let open_stream = async move {
            let proxy = self.proxies.iter().find(|(url, _)| url.authority() == destination.authority());
            let round_trip = proxy.map_or(self.round_trip, |(_, added)| self.round_trip.saturating_sub(*added));
            // The TCP handshake takes one round trip.
            if !round_trip.is_zero() {
                sleep(round_trip).await;
            }
            let stream = self.dialer.open_stream(destination.clone(), circuit).await.inspect_err(|error| {
                if !is_caused_by_bank(error) {
                    self.failure.record_cause(format!("cannot connect to {destination}: {error}"));
                }
            })?;
            self.counters.connection_count.fetch_add(1, Ordering::Relaxed);
            let delay_line = (!round_trip.is_zero()).then(|| DelayLine {
                delay: round_trip,
                reads: VecDeque::new(),
                has_ended: false,
                timer: Box::pin(sleep(Duration::ZERO)),
            });
            Ok(Box::new(AccessStream { stream, delay_line, counters: self.counters.clone() }) as _)
        };
        open_stream.boxed()
    }
}

struct DelayLine {
    delay: Duration,
    /// Each result with its delivery time. An empty one is the end of the stream.
    reads: VecDeque<(Instant, io::Result<Bytes>)>,
    has_ended: bool,
    timer: Pin<Box<Sleep>>,
}

impl DelayLine {
    /// Bytes get their delivery time here, so the caller must keep polling, as an HTTP/2 connection does.
    fn poll_read(
        &mut self,
        stream: &mut dyn ByteStream,
        context: &mut Context,
        output: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let mut storage = [MaybeUninit::uninit(); READ_SIZE];
        while !self.has_ended
            && self.reads.len() < MAX_QUEUED_READS
            && let mut buffer = ReadBuf::uninit(&mut storage)
            && let Poll::Ready(result) = Pin::new(&mut *stream).poll_read(context, &mut buffer)
        {
            self.has_ended = buffer.filled().is_empty();
            let result = result.map(|()| Bytes::copy_from_slice(buffer.filled()));
            self.reads.push_back((Instant::now() + self.delay, result));
        }
        let Some((delivery_time, result)) = self.reads.front_mut() else {
            return if self.has_ended { Poll::Ready(Ok(())) } else { Poll::Pending };
        };
        if *delivery_time > Instant::now() {
            if self.timer.deadline() != *delivery_time {
                self.timer.as_mut().reset(*delivery_time);
            }
            ready!(self.timer.as_mut().poll(context));
        }
        if let Ok(bytes) = result {
            output.put_slice(&bytes.split_to(bytes.len().min(output.remaining())));
            if !bytes.is_empty() {
                return Poll::Ready(Ok(()));
            }
        }
        Poll::Ready(self.reads.pop_front().expect("the queue has a front").1.map(drop))
    }
}

struct AccessStream {
    stream: Box<dyn ByteStream>,
    delay_line: Option<DelayLine>,
    counters: Arc<Counters>,
}

impl AsyncRead for AccessStream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, output: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Self { stream, delay_line, counters } = self.get_mut();
        let start_size = output.filled().len();
        ready!(match delay_line {
            Some(delay_line) => delay_line.poll_read(stream, context, output),
            None => Pin::new(stream).poll_read(context, output),
        })?;
        counters.received_bytes.fetch_add((output.filled().len() - start_size) as u64, Ordering::Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for AccessStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let size = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices))?;
        self.counters.sent_bytes.fetch_add(size as u64, Ordering::Relaxed);
        Poll::Ready(Ok(size))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::{
        io::{AsyncReadExt as _, AsyncWriteExt as _},
        net::TcpListener,
    };

    #[tokio::test]
    async fn delays_and_counts_an_unchanged_stream() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let destination = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
        tokio::spawn(async move {
            let (mut reader, mut writer) = listener.accept().await.unwrap().0.into_split();
            tokio::io::copy(&mut reader, &mut writer).await
        });
        let round_trip = Duration::from_millis(40);
        let network = AccessNetwork::new(round_trip, Vec::new(), HarnessFailure::default());
        let start = Instant::now();
        let mut stream = network.open_stream(destination, CircuitId::generate()).await.unwrap();
        stream.write_u8(7).await.unwrap();
        assert_eq!(stream.read_u8().await.unwrap(), 7);
        assert!(start.elapsed() >= 2 * round_trip);

        let sent: Vec<u8> = (0..1_000_000_u32).flat_map(u32::to_le_bytes).collect();
        let (mut reader, mut writer) = tokio::io::split(stream);
        let mut received = Vec::new();
        let write = async { writer.write_all(&sent).await.and(writer.shutdown().await) };
        tokio::try_join!(write, reader.read_to_end(&mut received)).unwrap();
        assert!(received == sent);
        let expected = Traffic { count: 1, sent_bytes: 4_000_001, received_bytes: 4_000_001 };
        assert_eq!(network.get_traffic(), expected);
    }
}
