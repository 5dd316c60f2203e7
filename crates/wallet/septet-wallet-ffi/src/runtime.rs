//! The threads on which all wallets of a process run.

use septet_wallet::WalletError as DriverError;
use std::{process, sync::LazyLock, time::Duration};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

const WORKER_COUNT: usize = 2;
/// A thread that has used SQLCipher crashes if it ends while the process exits. The app decides when that is, and so
/// idle threads stay.
const IDLE_THREAD_TIMEOUT: Duration = Duration::MAX;

/// The runtime, and the id of the process that has its threads.
static RUNTIME: LazyLock<(Runtime, u32)> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(WORKER_COUNT).thread_name("septet-wallet").thread_keep_alive(IDLE_THREAD_TIMEOUT);
    (builder.enable_all().build().expect("cannot start the wallet's threads"), process::id())
});

fn run_task<T, E: From<DriverError>>(spawn: impl FnOnce(&Runtime) -> JoinHandle<Result<T, E>>) -> Result<T, E> {
    let (runtime, process_id) = &*RUNTIME;
    if *process_id != process::id() {
        let message = "this process is a fork of one that has used a wallet, and lacks its threads; spawn it instead";
        return Err(DriverError::InvalidInput(message.to_owned()).into());
    }
    // As after a failed write, the outcome of a payment is unknown.
    let describe_panic = |error| DriverError::Storage(format!("open the wallet again, because its {error}"));
    futures::executor::block_on(spawn(runtime)).map_err(describe_panic)?
}

/// Blocks until `future` completes. It does not run on the caller's thread, whose stack may be small.
pub fn run_async<T: Send + 'static, E: From<DriverError> + Send + 'static>(
    future: impl Future<Output = Result<T, E>> + Send + 'static,
) -> Result<T, E> {
    run_task(|runtime| runtime.spawn(future))
}

/// Like [`run_async`], for a `task` that blocks.
pub fn run_blocking<T: Send + 'static, E: From<DriverError> + Send + 'static>(
    task: impl FnOnce() -> Result<T, E> + Send + 'static,
) -> Result<T, E> {
    run_task(|runtime| runtime.spawn_blocking(task))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_a_panic_as_an_unknown_outcome() {
        let error = run_async::<(), DriverError>(async { panic!("test") }).unwrap_err();
        assert!(error.is_pending(), "{error}");
    }
}
