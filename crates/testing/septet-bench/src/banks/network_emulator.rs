//! Delays, limits and partitions the TCP links between local banks, without privileges.
//!
//! Each bank is configured to reach each peer process through its own loopback proxy, so a proxy knows both ends of
//! its link. A partition holds bytes back and closes nothing, which is what TCP shows when packets are dropped: the
//! connection is silent, and its data arrives after the partition unless an end has closed it.

use super::{AccessLinks, LinkLimits};
use crate::harness_failure::{HarnessFailure, is_caused_by_bank};
use bytes::{Bytes, BytesMut};
use futures::FutureExt;
use parking_lot::Mutex;
use septet_crypto::{BANK_COUNT, BankId};
use std::{
    convert::Infallible,
    io,
    net::{Ipv4Addr, SocketAddr},
    panic::AssertUnwindSafe,
    pin::pin,
    sync::{Arc, LazyLock},
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream, tcp::WriteHalf},
    runtime::{Builder, Runtime},
    sync::{mpsc, watch},
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

const READ_BUFFER_SIZE: usize = 256 << 10;
const MIN_READ_SIZE: usize = 16 << 10;
/// Reads that one direction of a connection holds before it applies backpressure.
const MAX_QUEUED_READS: usize = 1_024;
const THREAD_COUNT: usize = 3;

/// On the wallets' runtime, a backlog of their tasks would add seconds to every message between banks.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread().worker_threads(THREAD_COUNT).thread_name("network").enable_all().build();
    runtime.expect("cannot start the threads of the network emulator")
});

/// The origin of the times of [`AccessLinks`].
static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);

/// The group of each bank. A bank without a group reaches every bank.
type Groups = [Option<usize>; BANK_COUNT];

/// A set of proxies, which stop when it is dropped.
#[derive(Default)]
pub struct NetworkEmulator {
    groups: watch::Sender<Groups>,
    access_links: Arc<Mutex<AccessLinks>>,
    /// Set when a link fails.
    pub failure: HarnessFailure,
    proxies: JoinSet<()>,
}

impl NetworkEmulator {
    /// Starts a proxy through which the first of `banks` reaches the second's process at `target`, and returns its address.
    ///
    /// Timers round up, so a round trip is never shorter than `round_trip`.
    pub fn add_link(&mut self, banks: [BankId; 2], round_trip: Duration, target: SocketAddr) -> io::Result<SocketAddr> {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        self.start_proxy(listener, banks, round_trip, target);
        Ok(address)
    }

    fn start_proxy(
        &mut self,
        listener: std::net::TcpListener,
        banks @ [source, destination]: [BankId; 2],
        round_trip: Duration,
        target: SocketAddr,
    ) {
        let link = self.create_link(banks, round_trip / 2);
        let failure = self.failure.clone();
        let proxy = AssertUnwindSafe(link.accept_connections(listener, target));
        let record_failure = async move {
            let Err(error) = proxy.catch_unwind().await.unwrap_or_else(|_| Err(io::Error::other("it panicked")));
            failure.record_cause(format!("the emulated link from bank {source} to bank {destination}: {error}"));
        };
        self.proxies.spawn_on(record_failure, RUNTIME.handle());
    }

    fn create_link(&self, banks: [BankId; 2], delay: Duration) -> Link {
        Link { banks, delay, groups: self.groups.subscribe(), access_links: self.access_links.clone() }
    }

    /// Replaces the limits of all banks' links.
    pub fn set_limits(&self, limits: [LinkLimits; BANK_COUNT]) {
        self.access_links.lock().limits = limits;
    }

    /// Stops traffic between banks of different `groups`, replacing any earlier partition.
    pub fn set_partition(&self, groups: &[Vec<BankId>]) {
        self.groups.send_replace(BankId::ALL.map(|bank| groups.iter().position(|group| group.contains(&bank))));
    }
}

#[derive(Clone)]
struct Link {
    banks: [BankId; 2],
    delay: Duration,
    groups: watch::Receiver<Groups>,
    access_links: Arc<Mutex<AccessLinks>>,
}

impl Link {
    async fn accept_connections(self, listener: std::net::TcpListener, target: SocketAddr) -> io::Result<Infallible> {
        let listener = TcpListener::from_std(listener)?;
        let mut connections = JoinSet::new();
        loop {
            let result = tokio::select! {
                accepted = listener.accept() => {
                    accepted.map(|(client, _)| _ = connections.spawn(self.clone().relay_connection(client, target)))
                }
                Some(result) = connections.join_next() => result?,
            };
            if let Err(error) = result
                && !is_caused_by_bank(&error)
            {
                return Err(error);
            }
        }
    }

    async fn relay_connection(mut self, mut client: TcpStream, target: SocketAddr) -> io::Result<()> {
        // The TCP handshake takes one round trip.
        sleep(self.delay * 2).await;
        // An abandoned attempt is dropped at once, so neither a partition nor a full backlog accumulates descriptors.
        let mut first_bytes = Vec::new();
        let mut server = {
            let mut connection = pin!(async {
                self.wait_until_reachable().await?;
                TcpStream::connect(target).await
            });
            loop {
                tokio::select! {
                    biased;
                    server = &mut connection => break server?,
                    size = client.read_buf(&mut first_bytes) => if size? == 0 { return Ok(()) },
                }
            }
        };
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        let ((client_reader, client_writer), (server_reader, server_writer)) = (client.split(), server.split());
        tokio::try_join!(
            self.clone().relay_bytes(first_bytes.as_slice().chain(client_reader), server_writer),
            Self { banks: [self.banks[1], self.banks[0]], ..self }.relay_bytes(server_reader, client_writer)
        )?;
        Ok(())
    }

    async fn relay_bytes(mut self, mut reader: impl AsyncRead + Unpin, mut writer: WriteHalf<'_>) -> io::Result<()> {
        let (sender, mut receiver) = mpsc::channel::<(Instant, Bytes)>(MAX_QUEUED_READS);
        let link = self.clone();
        let read = async move {
            let mut buffer = BytesMut::with_capacity(READ_BUFFER_SIZE);
            loop {
                // A reset takes effect only after the bytes that were sent before it, which are still in flight.
                let result = reader.read_buf(&mut buffer).await;
                if !matches!(result, Ok(1..)) {
                    return Ok(result);
                }
                sender
                    .send((link.compute_delivery_time(buffer.len()), buffer.split().freeze()))
                    .await
                    .map_err(io::Error::other)?;
                if buffer.capacity() < MIN_READ_SIZE {
                    buffer.reserve(READ_BUFFER_SIZE);
                }
            }
        };
        let write = async {
            while let Some((delivery_time, bytes)) = receiver.recv().await {
                if delivery_time > Instant::now() {
                    sleep_until(delivery_time).await;
                }
                self.wait_until_reachable().await?;
                writer.write_all(&bytes).await?;
            }
            self.wait_until_reachable().await?;
            writer.shutdown().await
        };
        // After a reset, the other direction must not wait for a paused process to close its end.
        let (read_result, ()) = tokio::try_join!(read, write)?;
        read_result.map(drop)
    }

    /// A bank's link to its own object store has no limit.
    fn compute_delivery_time(&self, size: usize) -> Instant {
        let route @ [source, destination] = self.banks.map(BankId::to_index);
        if source == destination {
            return Instant::now() + self.delay;
        }
        let mut links = self.access_links.lock();
        *START_TIME + links.compute_arrival_time(route, size, START_TIME.elapsed(), self.delay, &mut rand::rng())
    }

    async fn wait_until_reachable(&mut self) -> io::Result<()> {
        let is_reachable = |groups: &Groups| match self.banks.map(|bank| groups[bank.to_index()]) {
            [Some(source_group), Some(destination_group)] => source_group == destination_group,
            _ => true,
        };
        self.groups.wait_for(is_reachable).await.map(drop).map_err(io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::timeout;

    const BANKS: [BankId; BANK_COUNT] = BankId::ALL;

    async fn connect_to_echo_server(emulator: &mut NetworkEmulator, source: BankId, destination: BankId) -> TcpStream {
        connect_with_delay(emulator, [source, destination], Duration::ZERO).await
    }

    async fn connect_with_delay(emulator: &mut NetworkEmulator, banks: [BankId; 2], round_trip: Duration) -> TcpStream {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let address = emulator.add_link(banks, round_trip, listener.local_addr().unwrap()).unwrap();
        tokio::spawn(async move {
            let (mut reader, mut writer) = listener.accept().await.unwrap().0.into_split();
            tokio::io::copy(&mut reader, &mut writer).await
        });
        TcpStream::connect(address).await.unwrap()
    }

    async fn exchange_byte(stream: &mut TcpStream) {
        stream.write_u8(7).await.unwrap();
        assert_eq!(stream.read_u8().await.unwrap(), 7);
    }

    #[tokio::test]
    async fn delays_each_round_trip_and_preserves_the_stream() {
        let round_trip = Duration::from_millis(60);
        let mut emulator = NetworkEmulator::default();
        let mut stream = connect_with_delay(&mut emulator, [BANKS[0], BANKS[1]], round_trip).await;
        exchange_byte(&mut stream).await;
        let start = Instant::now();
        exchange_byte(&mut stream).await;
        assert!(start.elapsed() >= round_trip);

        let sent: Vec<u8> = (0..4_000_000_u32).flat_map(u32::to_le_bytes).collect();
        let (mut reader, mut writer) = stream.split();
        let mut received = Vec::new();
        let write = async { writer.write_all(&sent).await.and(writer.shutdown().await) };
        tokio::try_join!(write, reader.read_to_end(&mut received)).unwrap();
        assert!(received == sent);
    }

    #[tokio::test]
    async fn counts_each_direction_for_its_sender() {
        let mut emulator = NetworkEmulator::default();
        let mut stream = connect_to_echo_server(&mut emulator, BANKS[0], BANKS[1]).await;
        exchange_byte(&mut stream).await;
        assert_eq!([0, 1, 2].map(|index| emulator.access_links.lock().count_bytes(index)), [[67; 2], [67; 2], [0; 2]]);
    }

    #[tokio::test]
    async fn holds_traffic_between_groups_until_the_partition_ends() {
        let mut emulator = NetworkEmulator::default();
        let mut crossing = connect_to_echo_server(&mut emulator, BANKS[0], BANKS[2]).await;
        exchange_byte(&mut crossing).await;
        emulator.set_partition(&[vec![BANKS[0], BANKS[1]], vec![BANKS[2]]]);

        exchange_byte(&mut connect_to_echo_server(&mut emulator, BANKS[0], BANKS[1]).await).await;
        exchange_byte(&mut connect_to_echo_server(&mut emulator, BANKS[3], BANKS[2]).await).await;
        crossing.write_u8(9).await.unwrap();
        assert!(timeout(Duration::from_millis(200), crossing.read_u8()).await.is_err());
        emulator.set_partition(&[]);
        assert_eq!(crossing.read_u8().await.unwrap(), 9);
    }

    #[tokio::test]
    async fn closes_an_attempt_that_is_abandoned_during_a_partition() {
        let mut emulator = NetworkEmulator::default();
        emulator.set_partition(&[vec![BANKS[0]], vec![BANKS[1]]]);
        let mut abandoned = connect_to_echo_server(&mut emulator, BANKS[0], BANKS[1]).await;
        let mut waiting = connect_to_echo_server(&mut emulator, BANKS[0], BANKS[1]).await;
        waiting.write_u8(9).await.unwrap();
        abandoned.write_u8(7).await.and(abandoned.shutdown().await).unwrap();
        let size = timeout(Duration::from_secs(60), abandoned.read_to_end(&mut Vec::new())).await;
        assert_eq!(size.unwrap().unwrap(), 0);
        emulator.set_partition(&[]);
        assert_eq!(waiting.read_u8().await.unwrap(), 9);
    }

    /// Returns both ends of a connection to the proxy, and a link without delay or partition.
    async fn create_relay_input(emulator: &NetworkEmulator) -> (TcpStream, TcpStream, Link) {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let link = emulator.create_link([BANKS[0], BANKS[1]], Duration::ZERO);
        (client, listener.accept().await.unwrap().0, link)
    }

    #[tokio::test]
    async fn closes_an_abandoned_attempt_while_the_backlog_of_its_target_is_full() {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        let listener = socket.listen(0).unwrap();
        let target = listener.local_addr().unwrap();
        let _queued = TcpStream::connect(target).await.unwrap();
        let emulator = NetworkEmulator::default();
        let (client, accepted, link) = create_relay_input(&emulator).await;
        client.set_zero_linger().unwrap();
        drop(client);
        let error =
            timeout(Duration::from_secs(60), link.relay_connection(accepted, target)).await.unwrap().unwrap_err();
        assert!(is_caused_by_bank(&error), "{error}");
    }

    #[tokio::test]
    async fn closes_a_reset_connection_whose_target_stays_silent() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let emulator = NetworkEmulator::default();
        let (mut client, accepted, link) = create_relay_input(&emulator).await;
        let relay = tokio::spawn(link.relay_connection(accepted, listener.local_addr().unwrap()));
        let mut server = listener.accept().await.unwrap().0;
        client.write_u8(7).await.unwrap();
        assert_eq!(server.read_u8().await.unwrap(), 7);
        client.set_zero_linger().unwrap();
        drop(client);
        let error = timeout(Duration::from_secs(60), relay).await.unwrap().unwrap().unwrap_err();
        assert!(is_caused_by_bank(&error), "{error}");
    }

    #[tokio::test]
    async fn reports_a_listener_that_stops_accepting() {
        let mut emulator = NetworkEmulator::default();
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap().into_std().unwrap();
        let socket = std::net::TcpStream::from(std::os::fd::OwnedFd::from(listener.try_clone().unwrap()));
        emulator.start_proxy(listener, [BANKS[0], BANKS[1]], Duration::ZERO, socket.local_addr().unwrap());
        socket.shutdown(std::net::Shutdown::Both).unwrap();
        let error = timeout(Duration::from_secs(60), emulator.failure.wait_for_cause()).await.unwrap();
        assert!(error.to_string().contains("the emulated link from bank 1 to bank 2: "), "{error}");
    }
}
