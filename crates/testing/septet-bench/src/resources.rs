//! CPU time, memory and disk use of local processes.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use std::{
    collections::{BTreeMap, HashMap},
    os::unix::fs::MetadataExt,
    path::Path,
    pin::pin,
    time::Duration,
};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// The role under which this process is reported. It includes the real wallets and the network emulator.
pub const GENERATOR_ROLE: &str = "generator";
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// What all processes of one role used during a run.
#[derive(Clone, Debug, Default, Serialize, BorshSerialize, BorshDeserialize)]
pub struct RoleUsage {
    pub cpu_ms: u64,
    /// `cpu_ms` divided by the number of acknowledged payments.
    pub cpu_us_per_payment: f64,
    /// The largest sampled resident set of one process.
    pub peak_memory_bytes: u64,
    pub written_bytes: u64,
}

impl RoleUsage {
    /// Includes `other` in this total.
    pub fn add_usage(&mut self, other: &Self) {
        self.cpu_ms += other.cpu_ms;
        self.peak_memory_bytes = self.peak_memory_bytes.max(other.peak_memory_bytes);
        self.written_bytes += other.written_bytes;
    }
}

/// Accumulates usage from the first sample on, across restarts of processes.
#[derive(Default)]
pub struct ResourceMonitor {
    system: System,
    /// CPU time and written bytes at each process's previous sample.
    counters: HashMap<Pid, (u64, u64)>,
    usage: BTreeMap<String, RoleUsage>,
}

impl ResourceMonitor {
    /// Runs `future`, and returns its output with the usage of this process and of those that `list_processes` gives
    /// as a role and a process id.
    pub async fn measure<T>(
        future: impl Future<Output = T>,
        list_processes: impl Fn() -> Vec<(String, u32)>,
    ) -> (T, BTreeMap<String, RoleUsage>) {
        let (mut monitor, mut future, mut output) = (Self::default(), pin!(future), None);
        loop {
            monitor.sample_processes(&[list_processes(), vec![(GENERATOR_ROLE.into(), std::process::id())]].concat());
            if let Some(output) = output {
                return (output, monitor.usage);
            }
            output = tokio::time::timeout(SAMPLE_INTERVAL, &mut future).await.ok();
        }
    }

    fn sample_processes(&mut self, processes: &[(String, u32)]) {
        let is_first_sample = self.counters.is_empty();
        let ids: Vec<_> = processes.iter().map(|(_, id)| Pid::from_u32(*id)).collect();
        let fields = ProcessRefreshKind::nothing().without_tasks().with_cpu().with_memory().with_disk_usage();
        self.system.refresh_processes_specifics(ProcessesToUpdate::Some(&ids), true, fields);
        for ((role, _), id) in processes.iter().zip(ids) {
            let Some(process) = self.system.process(id) else { continue };
            let current = (process.accumulated_cpu_time(), process.disk_usage().total_written_bytes);
            let previous = self.counters.insert(id, current).unwrap_or(if is_first_sample { current } else { (0, 0) });
            self.usage.entry(role.clone()).or_default().add_usage(&RoleUsage {
                cpu_ms: current.0.saturating_sub(previous.0),
                peak_memory_bytes: process.memory(),
                written_bytes: current.1.saturating_sub(previous.1),
                ..RoleUsage::default()
            });
        }
    }
}

/// Returns the allocated bytes under `directory`, without the hard-linked base state and files that vanish meanwhile.
pub fn measure_directory_bytes(directory: &Path) -> u64 {
    let files = walkdir::WalkDir::new(directory).into_iter().filter_map(|entry| entry.ok()?.metadata().ok());
    files.filter(|file| file.is_file() && file.nlink() == 1).map(|file| file.blocks() * 512).sum()
}
