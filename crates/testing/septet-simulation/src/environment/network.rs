//! Ordered byte streams between machines, with delay, jitter, limited bandwidth, packet loss and partitions.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::BytesMut;
use commonware_runtime::{Clock as _, Error, IoBuf, IoBufs, Listener, Network, Resolver, Sink, Stream, deterministic};
use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use septet_bench::banks::{AccessLinks, LinkLimits};
use septet_link::Watched;
use tokio::sync::mpsc;

use super::{CrashKind, ProcessResources, SimulatedContext};

/// One-way delay between two processes of one machine.
const LOCAL_DELAY: Duration = Duration::from_micros(100);

pub struct SimulatedNetwork {
    clock: deterministic::Context,
    state: Watched<NetworkState>,
}

struct NetworkState {
    /// If several processes listen at one address, the dialing machine determines which one it reaches.
    listeners: BTreeMap<SocketAddr, Vec<Binding>>,
    /// Pairs of sending and receiving machine whose traffic is held back.
    blocked_routes: BTreeSet<(usize, usize)>,
    delay: Duration,
    jitter: Duration,
    /// Added to the delay of every message to or from a machine.
    added_delays: BTreeMap<usize, Duration>,
    access_links: AccessLinks,
    rng: ChaCha8Rng,
}

impl SimulatedNetwork {
    pub fn new(mut context: deterministic::Context) -> Arc<Self> {
        let state = NetworkState {
            listeners: BTreeMap::new(),
            blocked_routes: BTreeSet::new(),
            delay: LOCAL_DELAY,
            jitter: Duration::ZERO,
            added_delays: BTreeMap::new(),
            access_links: AccessLinks::default(),
            rng: ChaCha8Rng::from_rng(&mut context),
        };
        Arc::new(Self { clock: context, state: Watched::new(state) })
    }

    /// Sets the one-way delay between machines to `delay` plus a random time of up to `jitter`.
    pub fn set_delay(&self, delay: Duration, jitter: Duration) {
        self.state.update(|state| (state.delay, state.jitter) = (delay, jitter));
    }

    /// Adds `delay` to every message between the machine `machine_index` and another one.
    pub fn set_added_delay(&self, machine_index: usize, delay: Duration) {
        self.state.update(|state| state.added_delays.insert(machine_index, delay));
    }

    /// Applies `change` to the limits of the link between the machine `machine_index` and all others.
    pub fn change_limits(&self, machine_index: usize, change: impl FnOnce(&mut LinkLimits)) {
        change(&mut self.state.lock_silently().access_links.limits[machine_index]);
    }

    /// Returns the bytes that the machine `machine_index` has uploaded and downloaded, with packet headers.
    pub fn count_bytes(&self, machine_index: usize) -> [u64; 2] {
        self.state.lock().access_links.count_bytes(machine_index)
    }

    /// Holds back what each pair's first machine sends to its second, and releases all other traffic.
    pub fn set_blocked_routes(&self, routes: impl IntoIterator<Item = (usize, usize)>) {
        self.state.update(|state| state.blocked_routes = routes.into_iter().collect());
    }

    fn find_binding(&self, dialer_index: usize, address: SocketAddr) -> Option<Binding> {
        let mut state = self.state.lock_silently();
        let bindings = state.listeners.get_mut(&address)?;
        bindings.retain(|(_, connections)| !connections.is_closed());
        Some(bindings[dialer_index.checked_rem(bindings.len())?].clone())
    }

    fn draw_arrival_time(&self, route: (usize, usize), payload_size: usize) -> SystemTime {
        let state = &mut *self.state.lock_silently();
        if route.0 == route.1 {
            return self.clock.current() + LOCAL_DELAY;
        }
        let added_delay: Duration = [route.0, route.1].iter().filter_map(|index| state.added_delays.get(index)).sum();
        let delay = state.delay + added_delay + state.jitter.mul_f64(state.rng.random());
        let time = self.clock.current().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let links = &mut state.access_links;
        SystemTime::UNIX_EPOCH + links.compute_arrival_time(route.into(), payload_size, time, delay, &mut state.rng)
    }

    async fn wait_for_arrival(&self, route: (usize, usize), arrival_time: SystemTime) {
        self.clock.sleep_until(arrival_time).await;
        self.state.wait_until(|state| (!state.blocked_routes.contains(&route)).then_some(())).await;
    }
}

/// A listening process and its queue of accepted connections.
type Binding = (std::sync::Weak<ProcessResources>, mpsc::UnboundedSender<Connection>);
type Connection = (SimulatedSink, SimulatedStream);

fn create_pipe(source: &Arc<ProcessResources>, destination: &ProcessResources) -> (SimulatedSink, SimulatedStream) {
    let route = (source.machine_index, destination.machine_index);
    let (sender, receiver) = mpsc::unbounded_channel();
    let stream = SimulatedStream { source: source.clone(), route, receiver, in_flight: None, buffer: BytesMut::new() };
    (SimulatedSink { source: source.clone(), route, sender }, stream)
}

pub struct SimulatedSink {
    source: Arc<ProcessResources>,
    route: (usize, usize),
    sender: mpsc::UnboundedSender<(SystemTime, IoBuf)>,
}

impl Sink for SimulatedSink {
    async fn send(&mut self, buffers: impl Into<IoBufs> + Send) -> Result<(), Error> {
        if self.source.crash.lock().is_none() {
            let bytes = buffers.into().coalesce();
            _ = self.sender.send((self.source.network.draw_arrival_time(self.route, bytes.len()), bytes));
        }
        Ok(())
    }
}

pub struct SimulatedStream {
    source: Arc<ProcessResources>,
    route: (usize, usize),
    receiver: mpsc::UnboundedReceiver<(SystemTime, IoBuf)>,
    in_flight: Option<(SystemTime, IoBuf)>,
    buffer: BytesMut,
}

impl Stream for SimulatedStream {
    async fn recv(&mut self, length: usize) -> Result<IoBufs, Error> {
        while self.buffer.len() < length {
            if self.in_flight.is_none() {
                self.in_flight = self.receiver.recv().await;
            }
            let Some((arrival_time, bytes)) = &self.in_flight else {
                if self.source.crash.lock().is_some_and(|crash| crash != CrashKind::Kill) {
                    std::future::pending().await
                }
                return Err(Error::RecvFailed);
            };
            self.source.network.wait_for_arrival(self.route, *arrival_time).await;
            self.buffer.extend_from_slice(bytes.as_ref());
            self.in_flight = None;
        }
        Ok(self.buffer.split_to(length).into())
    }

    fn peek(&self, max_length: usize) -> &[u8] {
        &self.buffer[..max_length.min(self.buffer.len())]
    }
}

pub struct SimulatedListener {
    address: SocketAddr,
    connections: mpsc::UnboundedReceiver<Connection>,
}

impl Listener for SimulatedListener {
    type Sink = SimulatedSink;
    type Stream = SimulatedStream;

    async fn accept(&mut self) -> Result<(SocketAddr, SimulatedSink, SimulatedStream), Error> {
        let (sink, stream) = self.connections.recv().await.ok_or(Error::Closed)?;
        Ok((self.address, sink, stream))
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        Ok(self.address)
    }
}

impl Network for SimulatedContext {
    type Listener = SimulatedListener;

    async fn bind(&self, address: SocketAddr) -> Result<SimulatedListener, Error> {
        let (sender, connections) = mpsc::unbounded_channel();
        let mut state = self.resources.network.state.lock_silently();
        state.listeners.entry(address).or_default().push((Arc::downgrade(&self.resources), sender));
        Ok(SimulatedListener { address, connections })
    }

    async fn dial(&self, address: SocketAddr) -> Result<Connection, Error> {
        let network = &self.resources.network;
        let (server, connections) =
            network.find_binding(self.resources.machine_index, address).ok_or(Error::ConnectionFailed)?;
        let server = server.upgrade().ok_or(Error::ConnectionFailed)?;
        let (client_sink, server_stream) = create_pipe(&self.resources, &server);
        let (server_sink, client_stream) = create_pipe(&server, &self.resources);
        for route in [client_sink.route, server_sink.route] {
            network.wait_for_arrival(route, network.draw_arrival_time(route, 0)).await;
        }
        connections.send((server_sink, server_stream)).map_err(|_| Error::ConnectionFailed)?;
        Ok((client_sink, client_stream))
    }
}

impl Resolver for SimulatedContext {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        Err(Error::ResolveFailed(host.into()))
    }
}
