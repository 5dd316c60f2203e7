//! Which code may wait for the archive's storage, and how one thread waits for many requests.
//!
//! Outside [`run_with_access`], a read of archived bytes fails at once.

use super::reading::{SegmentRead, StreamRange};
use bytes::Bytes;
use futures::{FutureExt as _, StreamExt as _, executor::block_on, stream::FuturesUnordered};
use std::{cell::RefCell, collections::HashMap};

/// Each has one request in flight at most, so one query makes up to 12,800 requests per second at 20 ms each.
const MAX_SUSPENDED_ITEMS: usize = 256;

#[derive(Default)]
enum Access {
    #[default]
    Denied,
    Blocking,
    /// One item of [`map_reads`] is running.
    Deferred(Attempt),
}

#[derive(Default)]
struct Attempt {
    /// The results of the reads that suspended the earlier attempts.
    completed_reads: Vec<(StreamRange, Option<Bytes>)>,
    /// The first read of this attempt that needs a request.
    missing_read: Option<Box<SegmentRead>>,
}

thread_local!(static ACCESS: RefCell<Access> = const { RefCell::new(Access::Denied) });

/// Restores the previous access, also after a panic.
struct AccessGuard(Access);

impl Drop for AccessGuard {
    fn drop(&mut self) {
        ACCESS.set(std::mem::take(&mut self.0));
    }
}

pub(super) fn has_access() -> bool {
    ACCESS.with_borrow(|access| !matches!(access, Access::Denied))
}

/// Lets `read` wait for the storage.
pub(crate) fn run_with_access<T>(read: impl FnOnce() -> T) -> T {
    let _guard = AccessGuard(ACCESS.replace(Access::Blocking));
    read()
}

/// Returns the result of the read that `plan_read` gives for `range`, or `None` if it fails or must not wait.
pub(super) fn read_range(range: &StreamRange, plan_read: impl FnOnce() -> Option<SegmentRead>) -> Option<Bytes> {
    ACCESS.with_borrow_mut(|access| match access {
        Access::Denied => None,
        Access::Blocking => plan_read()?.wait_for_bytes(),
        Access::Deferred(Attempt { completed_reads, missing_read }) => {
            if let Some((_, bytes)) = completed_reads.iter().find(|(completed, _)| completed == range) {
                return bytes.clone();
            }
            let read = plan_read()?;
            read.find_cached_bytes().or_else(|| {
                missing_read.get_or_insert(Box::new(read));
                None
            })
        }
    })
}

/// Maps `items` on the calling thread, and keeps their order. Within [`run_with_access`], their requests overlap.
///
/// An item whose `read` needs a request is suspended, and runs again from its start after the response. `read` must
/// therefore have no side effect.
pub(crate) fn map_reads<T: Clone, U, E>(items: Vec<T>, mut read: impl FnMut(T) -> Result<U, E>) -> Result<Vec<U>, E> {
    if items.len() == 1 || !ACCESS.with_borrow(|access| matches!(access, Access::Blocking)) {
        return items.into_iter().map(read).collect();
    }
    let _guard = AccessGuard(Access::Blocking);
    let mut outputs = Vec::from_iter(items.iter().map(|_| None));
    let mut new_items = (0..items.len()).map(|index| (index, Attempt::default()));
    let mut runnable_items = Vec::from_iter(new_items.by_ref().take(MAX_SUSPENDED_ITEMS));
    // Items that need the same pages share a request.
    let mut suspended_items = HashMap::<_, Vec<_>>::new();
    let mut requests = FuturesUnordered::new();
    loop {
        while let Some((index, attempt)) = runnable_items.pop() {
            ACCESS.set(Access::Deferred(attempt));
            let result = read(items[index].clone());
            let Access::Deferred(mut attempt) = ACCESS.take() else { unreachable!("read restores the access") };
            let Some(missing_read) = attempt.missing_read.take() else {
                outputs[index] = Some(result?);
                runnable_items.extend(new_items.next());
                continue;
            };
            let start_request = |pages: &std::ops::Range<u64>| {
                let pages = pages.clone();
                requests.push(missing_read.request_pages().map(|bytes| (pages, bytes)));
                Vec::new()
            };
            let entry = suspended_items.entry(missing_read.get_page_indexes());
            entry.or_insert_with_key(start_request).push((index, attempt, missing_read));
        }
        let Some((page_indexes, pages)) = block_on(requests.next()) else {
            return Ok(outputs.into_iter().flatten().collect());
        };
        for (index, mut attempt, read) in suspended_items.remove(&page_indexes).into_iter().flatten() {
            // A copy does not keep the pages in memory.
            let bytes = pages.as_ref().map(|pages| Bytes::copy_from_slice(&read.select_bytes(pages)));
            attempt.completed_reads.push((read.range, bytes));
            runnable_items.push((index, attempt));
        }
    }
}
