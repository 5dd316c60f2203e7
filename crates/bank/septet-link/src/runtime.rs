//! The runtime abstraction of node logic, and the production runtime.

use std::{future::Future, path::Path, time::Duration};

use anyhow::Context as _;
use commonware_runtime::{Clock, Metrics, Network, Resolver, Runner as _, Spawner, Storage, Supervisor as _};
use rand_core::CryptoRng;
use tokio::signal::unix::{SignalKind, signal};

use crate::{add_disk_context, stall::start_watchdog};

/// The production [`Environment`]. Plain tokio calls also work inside its tasks.
pub type TokioContext = commonware_runtime::tokio::Context;

/// Time, tasks, network, storage and randomness, from either the production or the deterministic runtime.
///
/// Tasks are supervised: when a task ends, every task spawned from its context is aborted.
pub trait Environment: Clock + Spawner + Network + Resolver + Storage + Metrics + CryptoRng {}

impl<E: Clock + Spawner + Network + Resolver + Storage + Metrics + CryptoRng> Environment for E {}

/// Starts CPU-bound or blocking `work` on the blocking thread pool and returns a future of its result.
///
/// The future stays pending if `context` is aborted first. A panic in `work` stops the runtime.
pub fn run_blocking<E, F, T>(context: &E, work: F) -> impl Future<Output = T> + Send + use<E, F, T>
where
    E: Spawner,
    F: FnOnce() -> T + Send + 'static,
    T: Send + 'static,
{
    let handle = context.child("blocking").shared(true).spawn(move |_| async move { work() });
    async move {
        match handle.await {
            Ok(result) => result,
            Err(_) => std::future::pending().await,
        }
    }
}

/// Returns the output of `future`, or `None` after `timeout`. Unlike [`Clock::timeout`], `future` may borrow.
pub async fn run_with_timeout<T>(clock: &impl Clock, timeout: Duration, future: impl Future<Output = T>) -> Option<T> {
    tokio::select! {
        biased;
        output = future => Some(output),
        () = clock.sleep(timeout) => None,
    }
}

/// Returns the number of threads for the asynchronous tasks of a process that may use `core_count` cores.
///
/// A task that wakes others also wakes the idle threads, which mostly find no work. So only a process on a large
/// machine gets more than two; see `journal/cpu-per-payment.md`.
pub fn count_runtime_threads(core_count: usize) -> usize {
    (core_count / 4).clamp(2, 4).min(core_count)
}

/// Runs `main` on the production runtime until it returns or the process receives SIGTERM or SIGINT.
///
/// `storage_directory` is the root of [`Storage`] and must be used by one process only. `thread_count` is the number
/// of threads for asynchronous tasks.
pub fn run_process<F, Fut>(storage_directory: &Path, thread_count: usize, main: F) -> anyhow::Result<()>
where
    F: FnOnce(TokioContext) -> Fut,
    Fut: Future<Output = anyhow::Result<()>>,
{
    run_without_signals(storage_directory, thread_count, |context| async move {
        start_watchdog(context.child("watchdog")).context("cannot start the watchdog thread")?;
        let mut terminate = signal(SignalKind::terminate()).context("cannot install the SIGTERM handler")?;
        let mut interrupt = signal(SignalKind::interrupt()).context("cannot install the SIGINT handler")?;
        let signal_name = tokio::select! {
            result = main(context) => return result.map_err(|error| add_disk_context(error, storage_directory)),
            _ = terminate.recv() => "SIGTERM",
            _ = interrupt.recv() => "SIGINT",
        };
        tracing::info!(signal = signal_name, "stopping");
        Ok(())
    })
}

/// Like [`run_process`], but leaves signals to the rest of the process.
pub fn run_without_signals<T, Fut: Future<Output = anyhow::Result<T>>>(
    storage_directory: &Path,
    thread_count: usize,
    main: impl FnOnce(TokioContext) -> Fut,
) -> anyhow::Result<T> {
    std::fs::create_dir_all(storage_directory)
        .with_context(|| format!("cannot create the directory {}", storage_directory.display()))?;
    let config = commonware_runtime::tokio::Config::new()
        .with_storage_directory(storage_directory)
        .with_worker_threads(thread_count)
        .with_tcp_nodelay(Some(true));
    commonware_runtime::tokio::Runner::new(config).start(main)
}
