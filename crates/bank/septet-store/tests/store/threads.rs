//! Runs the scenarios of one test in parallel.

use parking_lot::Mutex;
use std::thread;

/// Parallel iteration on threads outside Rayon's pool.
///
/// A store waits for Rayon jobs. A pool thread would start further scenarios during each wait, until its stack overflows.
pub trait RunOnThreads: Iterator + Send + Sized {
    /// Calls `run_scenario` once for each item, and panics if any call does.
    fn run_on_threads(self, run_scenario: impl Fn(Self::Item) + Sync) {
        let items = Mutex::new(self);
        let take_item = || items.lock().next();
        thread::scope(|scope| {
            for _ in 0..thread::available_parallelism().unwrap().get() {
                scope.spawn(|| std::iter::from_fn(take_item).for_each(&run_scenario));
            }
        });
    }
}

impl<I: Iterator + Send> RunOnThreads for I {}
