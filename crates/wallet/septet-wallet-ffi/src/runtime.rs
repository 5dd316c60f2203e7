//! The threads on which all wallets of a process run.

use std::{sync::LazyLock, time::Duration};
use tokio::runtime::{Builder, Runtime};

const WORKER_COUNT: usize = 2;
/// A thread that has used SQLCipher crashes if it ends while the process exits. The app decides when that is, and so
/// idle threads stay.
const IDLE_THREAD_TIMEOUT: Duration = Duration::MAX;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(WORKER_COUNT).thread_name("septet-wallet").thread_keep_alive(IDLE_THREAD_TIMEOUT);
    builder.enable_all().build().expect("cannot start the wallet's threads")
});

/// Blocks until `future` completes. It does not run on the caller's thread, whose stack may be small.
pub fn run_async<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> T {
    futures::executor::block_on(RUNTIME.spawn(future)).expect("the wallet's task has panicked")
}

/// Like [`run_async`], for a `task` that blocks.
pub fn run_blocking<T: Send + 'static>(task: impl FnOnce() -> T + Send + 'static) -> T {
    futures::executor::block_on(RUNTIME.spawn_blocking(task)).expect("the wallet's task has panicked")
}
