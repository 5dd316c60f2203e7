//! The open connections of one server: the memory that each holds, and which of them to close at a limit.
//!
//! Refusing new work at a limit would let one client exclude all others. At the memory limit the connection that
//! holds the most is closed instead. At the connection limit an idle one is closed, or else the oldest are drained.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use metrics::{Gauge, counter, gauge};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// A connection without a request for this long may be closed at the connection limit. The time covers a TLS
/// handshake through a proxy, so that new connections cannot displace each other before their first request.
const MIN_IDLE_TIME: Duration = Duration::from_secs(2);

/// HTTP/2 keeps its tables of streams and frames at their largest size until the connection closes. Each request of a
/// connection's highest number of concurrent ones therefore stays counted with this size.
const RETAINED_BYTES_PER_REQUEST: usize = 1 << 10;

/// Closed connections may hold the budget divided by this, beyond the budget, before the others wait for them to end.
const CLOSING_BUDGET_DIVISOR: usize = 8;

#[derive(Default)]
pub(crate) struct Signals {
    /// The connection must close at once.
    pub close: Notify,
    /// The connection must finish its requests and take no others.
    pub drain: Notify,
}

struct Entry {
    signals: Arc<Signals>,
    reserved_size: usize,
    request_count: usize,
    max_request_count: usize,
    /// When the connection was accepted or its last request ended.
    idle_since: Instant,
}

#[derive(Default)]
struct State {
    next_id: u64,
    /// Every connection with a lower id has been told to drain.
    next_drained_id: u64,
    reserved_size: usize,
    /// The reserved size of each connection that was told to close and whose task has yet to end, and their sum.
    closing_sizes: BTreeMap<u64, usize>,
    closing_size: usize,
    /// The connections that wait for `closing_size` to fall.
    paused_connections: BTreeMap<u64, Waker>,
    entries: BTreeMap<u64, Entry>,
    idle_connections: BTreeSet<(Instant, u64)>,
}

impl State {
    fn remove_entry(&mut self, id: u64) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        self.reserved_size -= entry.reserved_size;
        self.idle_connections.remove(&(entry.idle_since, id));
        Some(entry)
    }
}

pub(crate) struct ConnectionTable {
    max_reserved_size: usize,
    /// Distinguishes the metrics of a process's servers.
    port: u16,
    connection_gauge: Gauge,
    state: Mutex<State>,
    /// Whether `closing_size` exceeds its limit. It changes only under the lock of `state`.
    is_paused: AtomicBool,
}

impl ConnectionTable {
    pub fn new(max_reserved_size: usize, port: u16) -> Arc<Self> {
        let connection_gauge = gauge!("septet_http_connections", "port" => port.to_string());
        let table =
            Self { max_reserved_size, port, connection_gauge, state: Mutex::default(), is_paused: false.into() };
        for cause in ["idle", "drained", "memory", "stalled"] {
            table.count_evictions(cause, 0);
        }
        Arc::new(table)
    }

    pub fn register_connection(self: &Arc<Self>) -> Registration {
        let mut state = self.state.lock();
        let id = state.next_id;
        let entry = Entry {
            signals: Arc::default(),
            reserved_size: 0,
            request_count: 0,
            max_request_count: 0,
            idle_since: Instant::now(),
        };
        let signals = entry.signals.clone();
        state.next_id += 1;
        state.idle_connections.insert((entry.idle_since, id));
        state.entries.insert(id, entry);
        self.connection_gauge.increment(1);
        Registration { handle: ConnectionHandle { table: self.clone(), id }, signals }
    }

    /// Closes the longest idle connection. If none is idle, drains the `drain_count` oldest that are not draining yet.
    pub fn evict_connections(&self, drain_count: usize) {
        let mut state = self.state.lock();
        if let Some(&(idle_since, id)) = state.idle_connections.first()
            && idle_since.elapsed() >= MIN_IDLE_TIME
        {
            return self.close_connection(&mut state, id, "idle");
        }
        let State { entries, next_drained_id, .. } = &mut *state;
        for (id, entry) in entries.range(*next_drained_id..).take(drain_count) {
            entry.signals.drain.notify_one();
            *next_drained_id = id + 1;
            self.count_evictions("drained", 1);
        }
    }

    fn close_connection(&self, state: &mut State, id: u64, cause: &'static str) {
        if let Some(entry) = state.remove_entry(id) {
            entry.signals.close.notify_one();
            self.count_evictions(cause, 1);
            state.closing_sizes.insert(id, entry.reserved_size);
            state.closing_size += entry.reserved_size;
            self.update_pause(state);
        }
    }

    fn update_pause(&self, state: &mut State) {
        let is_paused = state.closing_size > self.max_reserved_size / CLOSING_BUDGET_DIVISOR;
        if self.is_paused.swap(is_paused, Ordering::Relaxed) && !is_paused {
            std::mem::take(&mut state.paused_connections).into_values().for_each(Waker::wake);
        }
    }

    fn count_evictions(&self, cause: &'static str, count: u64) {
        counter!("septet_http_evicted_connections_total", "port" => self.port.to_string(), "cause" => cause)
            .increment(count);
    }
}

/// Removes its connection from the table when it is dropped, which includes a panic of a handler.
pub(crate) struct Registration {
    pub handle: ConnectionHandle,
    pub signals: Arc<Signals>,
}

impl Drop for Registration {
    fn drop(&mut self) {
        let ConnectionHandle { table, id } = &self.handle;
        let state = &mut *table.state.lock();
        state.remove_entry(*id);
        if let Some(size) = state.closing_sizes.remove(id) {
            state.closing_size -= size;
            table.update_pause(state);
        }
        table.connection_gauge.decrement(1);
    }
}

/// Identifies the connection of a request. Every request has one among its extensions.
#[derive(Clone)]
pub struct ConnectionHandle {
    table: Arc<ConnectionTable>,
    id: u64,
}

impl ConnectionHandle {
    /// Counts `size` bytes toward [`max_buffered_bytes`](crate::HttpLimits::max_buffered_bytes) until the result is
    /// dropped. Closes the connections that hold the most while the total exceeds that limit.
    pub fn reserve_bytes(&self, size: usize) -> BufferReservation {
        self.add_usage(size, 0);
        BufferReservation { connection: self.clone(), size, request_count: 0 }
    }

    /// Like [`Self::reserve_bytes`], and the connection is not idle until the result is dropped.
    pub(crate) fn start_request(&self, size: usize) -> BufferReservation {
        self.add_usage(size, 1);
        BufferReservation { connection: self.clone(), size, request_count: 1 }
    }

    /// Is pending while closed connections hold too much memory. Their tasks may be last in the scheduler's queue, and
    /// every connection before them could otherwise take memory that is not yet free.
    pub(crate) fn poll_memory_release(&self, context: &mut Context) -> Poll<()> {
        if self.table.is_paused.load(Ordering::Relaxed) {
            let mut state = self.table.state.lock();
            if self.table.is_paused.load(Ordering::Relaxed) {
                state.paused_connections.insert(self.id, context.waker().clone());
                return Poll::Pending;
            }
        }
        Poll::Ready(())
    }

    pub(crate) fn close_stalled(&self) {
        self.table.close_connection(&mut self.table.state.lock(), self.id, "stalled");
    }

    fn add_usage(&self, size: usize, request_count: usize) {
        let state = &mut *self.table.state.lock();
        let Some(entry) = state.entries.get_mut(&self.id) else { return };
        if entry.request_count == 0 && request_count > 0 {
            state.idle_connections.remove(&(entry.idle_since, self.id));
        }
        entry.request_count += request_count;
        let size = size + entry.request_count.saturating_sub(entry.max_request_count) * RETAINED_BYTES_PER_REQUEST;
        entry.max_request_count = entry.max_request_count.max(entry.request_count);
        entry.reserved_size += size;
        state.reserved_size += size;
        while state.reserved_size > self.table.max_reserved_size {
            let largest = state.entries.iter().max_by_key(|(_, entry)| entry.reserved_size);
            let id = *largest.expect("reserved_size is the sum over the entries").0;
            self.table.close_connection(state, id, "memory");
        }
    }
}

/// Returns its bytes to the server's budget when it is dropped.
pub struct BufferReservation {
    connection: ConnectionHandle,
    size: usize,
    request_count: usize,
}

impl BufferReservation {
    pub(crate) fn add_bytes(&mut self, size: usize) {
        self.connection.add_usage(size, 0);
        self.size += size;
    }
}

impl Drop for BufferReservation {
    fn drop(&mut self) {
        let state = &mut *self.connection.table.state.lock();
        let Some(entry) = state.entries.get_mut(&self.connection.id) else { return };
        entry.request_count -= self.request_count;
        entry.reserved_size -= self.size;
        state.reserved_size -= self.size;
        if entry.request_count == 0 && self.request_count > 0 {
            entry.idle_since = Instant::now();
            state.idle_connections.insert((entry.idle_since, self.connection.id));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn closes_only_the_largest_connection() {
        const UNIT: usize = 1 << 20;
        let table = ConnectionTable::new(10 * UNIT + 3 * RETAINED_BYTES_PER_REQUEST, 0);
        let connections = [(); 3].map(|()| table.register_connection());
        let reservations = [(0, 4), (1, 3), (1, 3), (2, 2), (1, 9)]
            .map(|(index, size): (usize, _)| connections[index].handle.start_request(size * UNIT));
        assert_eq!(Vec::from_iter(table.state.lock().entries.keys().copied()), [0, 2]);
        assert_eq!(table.state.lock().reserved_size, 6 * UNIT + 2 * RETAINED_BYTES_PER_REQUEST);
        drop(reservations);
        let state = table.state.lock();
        assert_eq!((state.reserved_size, state.idle_connections.len()), (2 * RETAINED_BYTES_PER_REQUEST, 2));
    }

    #[test]
    fn counts_the_tables_that_finished_requests_leave_behind() {
        let table = ConnectionTable::new(250 * RETAINED_BYTES_PER_REQUEST, 0);
        let connections = [(); 5].map(|()| table.register_connection());
        for connection in &connections {
            for _ in 0..3 {
                drop([(); 100].map(|()| connection.handle.start_request(0)));
            }
        }
        assert_eq!(table.state.lock().entries.len(), 2);
    }

    #[test]
    #[should_panic(expected = "the flood closed the download")]
    fn known_issue_keeps_a_download_during_a_flood_of_small_requests() {
        let table = ConnectionTable::new(8 << 20, 0);
        let download = table.register_connection();
        let _response = download.handle.start_request(1 << 20);
        let connections = [(); 500].map(|()| table.register_connection());
        let _requests = connections.each_ref().map(|connection| connection.handle.start_request(17 << 10));
        assert!(table.state.lock().entries.contains_key(&download.handle.id), "the flood closed the download");
    }
}
