//! Threads that each own one connection to every worker, and run the wallets that use those connections.
//!
//! Every request and response takes its connection's lock several times. Wallets on other threads would contend for it.

use parking_lot::Mutex;
use std::cell::Cell;
use tokio::runtime::{Builder, Handle, Runtime};

/// The number of shards, and so of the connections to each worker.
pub const SHARD_COUNT: usize = 4;

thread_local! {
    static CURRENT_INDEX: Cell<Option<usize>> = const { Cell::new(None) };
}

static RUNTIMES: Mutex<Vec<&'static Runtime>> = Mutex::new(Vec::new());

/// Returns the runtime of the shard with `index`. Wallets with connections of their own may use any number of shards.
pub fn get_shard_runtime(index: usize) -> &'static Handle {
    let mut runtimes = RUNTIMES.lock();
    for new_index in runtimes.len()..=index {
        let mut builder = Builder::new_multi_thread();
        builder
            .worker_threads(1)
            .thread_name("wallets")
            .on_thread_start(move || CURRENT_INDEX.set(Some(new_index % SHARD_COUNT)));
        let runtime = builder.enable_all().build().expect("cannot start the threads of the simulated wallets");
        runtimes.push(Box::leak(runtime.into()));
    }
    runtimes[index].handle()
}

/// Returns the index of the calling thread's shard, if it has one.
pub(super) fn get_current_shard_index() -> Option<usize> {
    CURRENT_INDEX.get()
}
