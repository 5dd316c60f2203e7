//! How this machine's cores spent an interval, from the kernel's counters.

use procfs::{CpuPressure, Current as _, CurrentSI as _, IoPressure, KernelStats};
use serde::Serialize;
use std::time::Instant;

/// Shares of an interval, in percent. The first five are of all cores' time, and add up to 100.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct MachineUsage {
    pub user_percent: f64,
    /// System calls and interrupts, which include all sending and receiving on loopback.
    pub kernel_percent: f64,
    /// Idle while a thread of that core waited for the disk.
    pub disk_wait_percent: f64,
    /// Withheld by the hypervisor.
    pub steal_percent: f64,
    pub idle_percent: f64,
    /// The time in which some thread waited for a core. `None` if the kernel does not report pressure.
    pub cpu_pressure_percent: Option<f64>,
    /// The same for a disk.
    pub disk_pressure_percent: Option<f64>,
}

/// The kernel's counters at one moment.
pub struct MachineCounters {
    time: Instant,
    /// User, kernel, disk wait, steal and idle time.
    ticks: [u64; 5],
    /// CPU and disk pressure.
    pressure_us: [Option<u64>; 2],
}

impl MachineCounters {
    pub fn read() -> anyhow::Result<Self> {
        let cpu = KernelStats::current()?.total;
        let kernel_ticks = cpu.system + cpu.irq.unwrap_or(0) + cpu.softirq.unwrap_or(0);
        Ok(Self {
            time: Instant::now(),
            ticks: [cpu.user + cpu.nice, kernel_ticks, cpu.iowait.unwrap_or(0), cpu.steal.unwrap_or(0), cpu.idle],
            pressure_us: [
                CpuPressure::current().ok().map(|pressure| pressure.some.total),
                IoPressure::current().ok().map(|pressure| pressure.some.total),
            ],
        })
    }

    /// Returns the usage since `initial`.
    pub fn compute_usage(&self, initial: &Self) -> MachineUsage {
        // The kernel's count of disk waits can decrease.
        let ticks: [_; 5] = std::array::from_fn(|index| self.ticks[index].saturating_sub(initial.ticks[index]) as f64);
        let total_ticks = ticks.iter().sum::<f64>().max(1.0);
        let [user_percent, kernel_percent, disk_wait_percent, steal_percent, idle_percent] =
            ticks.map(|ticks| 100.0 * ticks / total_ticks);
        let duration_us = (self.time - initial.time).as_micros().max(1) as f64;
        let [cpu_pressure_percent, disk_pressure_percent] = [0, 1]
            .map(|index| Some(100.0 * (self.pressure_us[index]? - initial.pressure_us[index]?) as f64 / duration_us));
        MachineUsage {
            user_percent,
            kernel_percent,
            disk_wait_percent,
            steal_percent,
            idle_percent,
            cpu_pressure_percent,
            disk_pressure_percent,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn reports_shares_of_the_interval() {
        let initial = MachineCounters { time: Instant::now(), ticks: [10; 5], pressure_us: [Some(5), None] };
        let time = initial.time + Duration::from_millis(1);
        let end = MachineCounters { time, ticks: [110, 60, 9, 20, 50], pressure_us: [Some(255), None] };
        let expected = MachineUsage {
            user_percent: 50.0,
            kernel_percent: 25.0,
            disk_wait_percent: 0.0,
            steal_percent: 5.0,
            idle_percent: 20.0,
            cpu_pressure_percent: Some(25.0),
            disk_pressure_percent: None,
        };
        assert_eq!(end.compute_usage(&initial), expected);
    }
}
