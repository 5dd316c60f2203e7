//! Shard machines in memory, for tests and the deterministic simulation. Every call completes before it returns.

use super::{ShardLink, ShardReport, ShardRequest, ShardResponder, ShardResponse, ShardStore};
use crate::MemoryDisk;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::AtomicBool},
};

/// The most requests that wait for a paused machine.
const MAX_QUEUED_REQUEST_COUNT: usize = 64;

/// How a machine of [`MemoryShards`] fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShardFault {
    /// Its calls time out, and it handles their requests when it resumes.
    Paused,
    /// It handles this many requests. It handles the next one without responding, and is then stopped.
    StoppedAfter(u32),
    /// Its process does not run.
    Stopped,
}

/// A [`ShardLink`] to [`ShardStore`]s on [`MemoryDisk`]s. A machine exists from its first use, with an empty disk.
#[derive(Default)]
pub struct MemoryShards(Mutex<State>);

#[derive(Default)]
struct State {
    list: Option<Vec<String>>,
    machines: BTreeMap<String, Machine>,
    report: Option<ShardReport>,
}

#[derive(Default)]
struct Machine {
    instance_id: u64,
    disk: MemoryDisk,
    /// `None` until the next request, which starts the process.
    store: Option<ShardStore>,
    fault: Option<ShardFault>,
    queued_requests: Vec<ShardRequest>,
}

impl MemoryShards {
    /// Sets the operator's list of machines.
    pub fn set_machines(&self, machines: Vec<String>) {
        let mut state = self.0.lock();
        (state.list, state.report) = (Some(machines), None);
    }

    /// Returns the report of the last pass, unless the list or a disk was replaced since.
    pub fn get_report(&self) -> Option<ShardReport> {
        self.0.lock().report.clone()
    }

    /// Starts or ends a fault of `machine`.
    pub fn set_fault(&self, machine: &str, fault: Option<ShardFault>) {
        let mut state = self.0.lock();
        let machine = state.get_machine(machine);
        machine.fault = fault;
        for request in std::mem::take(&mut machine.queued_requests) {
            _ = machine.handle_request(request);
        }
    }

    /// Returns the disk of `machine`, until it is next replaced.
    pub fn get_disk(&self, machine: &str) -> MemoryDisk {
        self.0.lock().get_machine(machine).disk.clone()
    }

    /// Ends the process of `machine`, and gives its next one `disk`.
    pub fn replace_disk(&self, machine: &str, disk: MemoryDisk) {
        let mut state = self.0.lock();
        state.report = None;
        let machine = state.get_machine(machine);
        *machine = Machine { instance_id: machine.instance_id, fault: machine.fault, disk, ..Machine::default() };
    }

    /// Returns the same list and machines without faults, each on the result of `copy_disk` for its disk.
    pub fn copy_machines(&self, mut copy_disk: impl FnMut(&MemoryDisk) -> MemoryDisk) -> Self {
        let state = self.0.lock();
        let machines = state.machines.iter().map(|(name, machine)| {
            (
                name.clone(),
                Machine { instance_id: machine.instance_id, disk: copy_disk(&machine.disk), ..Machine::default() },
            )
        });
        Self(Mutex::new(State { list: state.list.clone(), machines: machines.collect(), report: None }))
    }
}

impl State {
    fn get_machine(&mut self, name: &str) -> &mut Machine {
        let instance_id = self.machines.len() as u64;
        self.machines.entry(name.to_owned()).or_insert_with(|| Machine { instance_id, ..Machine::default() })
    }
}

impl Machine {
    fn handle_request(&mut self, request: ShardRequest) -> Result<ShardResponse, String> {
        match self.fault {
            None => self.run_request(request),
            Some(ShardFault::Paused) => {
                self.queued_requests.truncate(MAX_QUEUED_REQUEST_COUNT - 1);
                self.queued_requests.push(request);
                Err("no response".into())
            }
            Some(ShardFault::StoppedAfter(count)) => {
                self.fault = Some(count.checked_sub(1).map_or(ShardFault::Stopped, ShardFault::StoppedAfter));
                self.run_request(request)
                    .and_then(|response| (count > 0).then_some(response).ok_or("no response".into()))
            }
            Some(ShardFault::Stopped) => Err("not connected".into()),
        }
    }

    /// A failed write ends the process.
    fn run_request(&mut self, request: ShardRequest) -> Result<ShardResponse, String> {
        let store =
            self.store.take().map_or_else(|| ShardStore::open_on(Arc::new(self.disk.clone()), self.instance_id), Ok);
        let result = store.and_then(|store| {
            let has_write = request.is_upload();
            let response = store.handle_request(request)?;
            while has_write && store.compact_copies(&AtomicBool::new(false))? {}
            self.store = Some(store);
            Ok(response)
        });
        result.map_err(|error| error.to_string())
    }
}

impl ShardLink for MemoryShards {
    fn list_machines(&self) -> Option<Vec<String>> {
        self.0.lock().list.clone()
    }

    fn send_request(&self, machine: &str, request: ShardRequest, responder: ShardResponder) {
        responder.complete_call(self.0.lock().get_machine(machine).handle_request(request));
    }

    fn record_report(&self, report: ShardReport) {
        self.0.lock().report = Some(report);
    }
}
