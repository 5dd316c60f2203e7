//! Threads that each own one connection to every worker, and run the wallets that use those connections.
//!
//! Every request and response takes its connection's lock several times. Wallets on other threads would contend for it.

use std::{cell::Cell, sync::LazyLock};
use tokio::runtime::{Builder, Handle, Runtime};

/// The number of shards, and so of the connections to each worker.
pub const SHARD_COUNT: usize = 4;

thread_local! {
    static CURRENT_INDEX: Cell<Option<usize>> = const { Cell::new(None) };
}

static RUNTIMES: LazyLock<[Runtime; SHARD_COUNT]> = LazyLock::new(|| {
    std::array::from_fn(|index| {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).thread_name("wallets").on_thread_start(move || CURRENT_INDEX.set(Some(index)));
        builder.enable_all().build().expect("cannot start the threads of the simulated wallets")
    })
});

/// Returns the runtime of the shard with `index`.
pub fn get_shard_runtime(index: usize) -> &'static Handle {
    RUNTIMES[index].handle()
}

/// Returns the index of the calling thread's shard, if it has one.
pub(super) fn get_current_shard_index() -> Option<usize> {
    CURRENT_INDEX.get()
}
