//! The environment of one simulated process: its own disk, its machine's clock, and the simulated network.

mod disk;
mod network;

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_runtime::{Clock, deterministic};
use parking_lot::Mutex;
use septet_store::MemoryDisk;

pub use self::network::SimulatedNetwork;

/// The conditions that the processes of one machine share.
#[derive(Clone, Copy, Default)]
pub struct MachineConditions {
    pub clock_offset_ms: i64,
    /// Duration of a sync through the runtime's storage. The ledger store's syncs take no simulated time.
    pub sync_duration: Duration,
}

/// How a process ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrashKind {
    /// The operating system closes its connections and keeps its writes.
    Kill,
    /// Its connections fall silent and all unsynced writes are lost.
    PowerLoss,
    /// Its connections fall silent and a random subset of the unsynced sectors survives.
    TornWrites,
}

/// The resources of one process.
pub struct ProcessResources {
    pub machine_index: usize,
    pub conditions: Arc<Mutex<MachineConditions>>,
    pub network: Arc<SimulatedNetwork>,
    pub disk: MemoryDisk,
    /// Whether the syncs through the runtime's storage never return.
    pub is_disk_blocked: Mutex<bool>,
    pub crash: Mutex<Option<CrashKind>>,
}

/// The [`septet_link::Environment`] of one process.
pub struct SimulatedContext {
    pub inner: deterministic::Context,
    pub resources: Arc<ProcessResources>,
}

septet_link::delegate_context_traits!([] SimulatedContext);

impl Clock for SimulatedContext {
    fn current(&self) -> SystemTime {
        let offset_ms = self.resources.conditions.lock().clock_offset_ms;
        let offset = Duration::from_millis(offset_ms.unsigned_abs());
        if offset_ms < 0 { self.inner.current() - offset } else { self.inner.current() + offset }
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep(duration)
    }

    fn sleep_until(&self, deadline: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep(deadline.duration_since(self.current()).unwrap_or_default())
    }
}
