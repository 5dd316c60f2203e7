//! Which code may wait for the archive's storage. Elsewhere, a read of archived bytes fails at once.

use parking_lot::Mutex;
use std::{cell::Cell, thread};

/// Each thread has one request in flight, so one query makes up to 12,800 requests per second at 20 ms each.
const MAX_THREAD_COUNT: usize = 256;
const MIN_ITEMS_PER_THREAD: usize = 8;

thread_local!(static HAS_ACCESS: Cell<bool> = const { Cell::new(false) });

struct AccessGuard {
    had_access: bool,
}

impl Drop for AccessGuard {
    fn drop(&mut self) {
        HAS_ACCESS.set(self.had_access);
    }
}

pub(super) fn has_access() -> bool {
    HAS_ACCESS.get()
}

/// Lets `read` wait for the storage.
pub(crate) fn run_with_access<T>(read: impl FnOnce() -> T) -> T {
    let _guard = AccessGuard { had_access: HAS_ACCESS.replace(true) };
    read()
}

/// Maps `items` in order: concurrently within [`run_with_access`], and else on the calling thread.
pub(crate) fn map_reads<T: Send, U: Send, E: Send>(
    items: Vec<T>,
    read: impl Fn(T) -> Result<U, E> + Sync,
) -> Result<Vec<U>, E> {
    map_reads_with(items, || (), |(), item| read(item))
}

/// Like [`map_reads`], with one state for each thread.
///
/// A thread pool of this size spends more time in its idle threads than starting new ones takes.
pub(crate) fn map_reads_with<S, T: Send, U: Send, E: Send>(
    items: Vec<T>,
    create_state: impl Fn() -> S + Sync,
    read: impl Fn(&mut S, T) -> Result<U, E> + Sync,
) -> Result<Vec<U>, E> {
    if !has_access() {
        let mut state = create_state();
        return items.into_iter().map(|item| read(&mut state, item)).collect();
    }
    let thread_count = items.len().div_ceil(MIN_ITEMS_PER_THREAD).min(MAX_THREAD_COUNT);
    let mut results = Vec::from_iter(items.iter().map(|_| None));
    let queue = Mutex::new(items.into_iter().zip(&mut results));
    let read_items = || {
        let mut state = create_state();
        for (item, result) in std::iter::from_fn(|| queue.lock().next()) {
            if result.insert(read(&mut state, item)).is_err() {
                queue.lock().by_ref().for_each(drop);
            }
        }
    };
    thread::scope(|scope| {
        // The items of a thread that the system refuses are left to the others.
        for _ in 1..thread_count {
            let _ = thread::Builder::new().name("archive".into()).spawn_scoped(scope, || run_with_access(read_items));
        }
        read_items();
    });
    // An item is skipped only after an earlier one has failed.
    results.into_iter().flatten().collect()
}
