//! Runs work so that it yields the CPU to payments.

use std::{panic::resume_unwind, thread};

/// Under contention, the work gets about a tenth of the CPU time of another thread.
const NICENESS_INCREMENT: i32 = 10;

/// Runs `work` at a low priority, which the threads that it starts inherit.
///
/// Only a privileged thread can raise its priority again, so `work` gets a new one.
pub fn run_with_low_priority<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let lower_priority_and_work = || {
        if let Err(error) = rustix::process::nice(NICENESS_INCREMENT) {
            tracing::debug!(%error, "cannot lower the priority of a background thread");
        }
        work()
    };
    thread::scope(|scope| scope.spawn(lower_priority_and_work).join()).unwrap_or_else(|panic| resume_unwind(panic))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lowers_the_priority_of_the_work_alone() {
        const MAX_NICENESS: i32 = 19;
        let read_niceness = || rustix::process::getpriority_process(None).unwrap();
        let initial = read_niceness();
        assert_eq!(run_with_low_priority(read_niceness), MAX_NICENESS.min(initial + NICENESS_INCREMENT));
        assert_eq!(read_niceness(), initial);
    }
}
