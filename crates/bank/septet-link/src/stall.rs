//! Makes a process that has stopped making progress log what it waits for.

use std::{
    sync::mpsc::{Receiver, RecvTimeoutError, sync_channel},
    time::Duration,
};

use commonware_runtime::{Clock, Spawner};

/// A stall is logged after this time, and again whenever its duration has doubled.
const STALL_THRESHOLD: Duration = Duration::from_secs(3);
const WATCHDOG_INTERVAL: Duration = Duration::from_millis(500);

/// Decides when a value that should keep changing, such as a height, has been constant for too long.
#[derive(Default)]
pub struct StallTimer<T> {
    value: Option<T>,
    duration: Duration,
    reported_duration: Duration,
}

impl<T: PartialEq> StallTimer<T> {
    /// Records `value`, read `interval` after the previous one. `None` means that the process waits for nothing.
    ///
    /// Returns the duration of the stall if it should be logged now.
    pub fn record_value(&mut self, value: Option<T>, interval: Duration) -> Option<Duration> {
        if value.is_none() || value != self.value {
            *self = Self { value, duration: Duration::ZERO, reported_duration: Duration::ZERO };
            return None;
        }
        self.duration += interval;
        let is_due = self.duration >= STALL_THRESHOLD.max(2 * self.reported_duration);
        is_due.then(|| {
            self.reported_duration = self.duration;
            self.duration
        })
    }

    /// Returns for how long the value has been constant.
    pub fn get_duration(&self) -> Duration {
        self.duration
    }
}

/// Logs the state of every thread while the runtime of `context` runs no tasks, which no task could report.
pub(crate) fn start_watchdog(context: impl Clock + Spawner) -> std::io::Result<()> {
    let (sender, ticks) = sync_channel(1);
    std::thread::Builder::new().name("watchdog".into()).spawn(move || watch_ticks(&ticks))?;
    context.spawn(|context| async move {
        loop {
            _ = sender.try_send(());
            context.sleep(WATCHDOG_INTERVAL).await;
        }
    });
    Ok(())
}

fn watch_ticks(ticks: &Receiver<()>) {
    let (mut timer, mut tick_count) = (StallTimer::default(), 0_u64);
    loop {
        match ticks.recv_timeout(WATCHDOG_INTERVAL) {
            Ok(()) => tick_count += 1,
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        if let Some(duration) = timer.record_value(Some(tick_count), WATCHDOG_INTERVAL) {
            let threads = describe_threads(|_| true);
            tracing::warn!(?duration, ?threads, "no progress: all threads for asynchronous tasks are blocked");
        }
    }
}

/// Returns the name and the kernel function of each thread of this process that waits for a disk.
pub fn list_threads_in_disk_wait() -> Vec<String> {
    describe_threads(|state| state == "D")
}

/// Returns the name, the state and the kernel function of each thread whose state in `proc(5)` `is_selected` accepts.
fn describe_threads(is_selected: fn(&str) -> bool) -> Vec<String> {
    let describe_thread = |entry: std::fs::DirEntry| {
        let read_file = |name| std::fs::read_to_string(entry.path().join(name)).ok();
        let status = read_file("stat")?;
        let (name, fields) = status.split_once('(')?.1.rsplit_once(") ")?;
        let state = fields.split(' ').next().filter(|state| is_selected(state))?;
        Some(format!("{name} {state} {}", read_file("wchan").unwrap_or_default()))
    };
    std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten().filter_map(describe_thread).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_a_constant_value_at_doubling_durations() {
        let mut timer = StallTimer::default();
        let values = [[Some(1); 14].as_slice(), &[None; 5], &[Some(2); 4]].concat();
        let reports = values.into_iter().filter_map(|value| timer.record_value(value, Duration::from_secs(1)));
        assert_eq!(Vec::from_iter(reports.map(|duration| duration.as_secs())), [3, 6, 12, 3]);
    }

    #[test]
    fn describes_the_running_thread() {
        let thread =
            std::thread::Builder::new().name("a (b) c".into()).spawn(|| describe_threads(|state| state == "R"));
        let threads = thread.unwrap().join().unwrap();
        assert!(threads.iter().any(|thread| thread.starts_with("a (b) c R ")), "{threads:?}");
    }
}
