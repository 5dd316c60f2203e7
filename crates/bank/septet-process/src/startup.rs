//! What every bank process does before its role starts.

use crate::{
    ProcessId, check_configuration,
    committees::{follow_committees, wait_for_membership},
    load_current_configuration, lock_directory, telemetry,
};
use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, Signal, getpid, getrlimit, kill_process, setrlimit};
use septet_config::BankDirectory;
use septet_ledger::Role;
use std::{io, path::PathBuf, thread};
use tokio::signal::unix::{SignalKind, signal};

/// Under contention, a thread at this niceness gets about a tenth of the CPU time of a worker's thread.
const NICENESS_INCREMENT: i32 = 10;

/// The options with which a [`crate::Cluster`] starts a process, except for its role.
#[derive(Clone, Debug, clap::Args)]
pub struct ProcessOptions {
    /// The bank's directory
    #[arg(long, env = "SEPTET_BANK_DIRECTORY")]
    pub directory: PathBuf,
    /// Which of the bank's workers to run, from 0
    #[arg(long, default_value_t = 0)]
    pub worker_index: usize,
    /// Stop when standard input closes, as it does when the parent process dies
    #[arg(long, hide = true)]
    pub exit_with_stdin: bool,
}

pub(crate) fn stop_when_stdin_closes() {
    thread::spawn(|| {
        let result = io::copy(&mut io::stdin(), &mut io::sink());
        tracing::info!(?result, "standard input closed");
        kill_process(getpid(), Signal::TERM)
    });
}

/// Allows one descriptor per wallet connection.
pub(crate) fn raise_descriptor_limit() -> io::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum.or(Some(10_240)), maximum })?)
}

pub(crate) fn notify_systemd() -> Result<()> {
    sd_notify::notify(&[sd_notify::NotifyState::Ready]).context("cannot notify systemd through NOTIFY_SOCKET")
}

/// Checks the configuration of a process of `role`, locks its data directory, and starts its logging, thread pool and
/// metrics endpoint. It returns only in a member of the committee, which starts again at the next committee change.
pub fn prepare_process(options: &ProcessOptions, role: Role) -> Result<BankDirectory> {
    telemetry::install_logging()?;
    let directory = load_current_configuration(&options.directory)?;
    let process = ProcessId { bank: directory.get_bank(), role, worker_index: options.worker_index };
    check_configuration(&directory, process)?;
    lock_directory(&directory.get_data_directory(role, process.worker_index))?;
    raise_descriptor_limit()?;
    follow_committees(&directory, process)?;
    if role == Role::Custodian {
        // Every later thread inherits the priority, so that reveals yield the CPU to payments.
        rustix::process::nice(NICENESS_INCREMENT)?;
    }
    if options.exit_with_stdin {
        stop_when_stdin_closes();
    }
    let thread_count = directory.config.get_thread_count(role, process.worker_index);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).start_handler(move |_| {
        // Linux keeps a priority per thread. The console's other threads keep theirs, because they commit freezes.
        if role == Role::Console
            && let Err(error) = rustix::process::nice(NICENESS_INCREMENT)
        {
            tracing::warn!(%error, "cannot lower the priority of a computation thread");
        }
    });
    pool.thread_name(|index| format!("compute-{index}")).build_global()?;
    telemetry::serve_metrics(telemetry::MetricsEndpoint {
        address: directory.config.get_metrics_address(role, process.worker_index),
        member: process.bank.to_string(),
        role: role.to_string(),
        identity: process.format_identity(&directory),
        data_directory: directory.get_data_directory(role, process.worker_index),
    })?;
    directory
        .config
        .get_tls_config(role, process.worker_index)
        .map_or(Ok(()), crate::certificate::watch_certificate)?;
    let (ledger_id, is_test_network) = (directory.genesis.get_ledger_id(), directory.genesis.test_network.is_some());
    let committee_epoch = directory.get_committee().get_epoch().0;
    metrics::gauge!("septet_committee_epoch").set(committee_epoch);
    tracing::info!(%process, %ledger_id, committee_epoch, is_test_network, version = env!("CARGO_PKG_VERSION"), "starting");
    // This precedes `/ready`, which needs a quorum: `systemctl start` must not wait for other banks.
    notify_systemd()?;
    wait_for_membership(&directory, process)?;
    Ok(directory)
}

/// Returns whether the process has inherited an ignored SIGHUP, as under `nohup`. `sigaction` would need unsafe code.
fn is_hangup_ignored() -> io::Result<bool> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let mask = status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    Ok(mask.is_some_and(|mask| mask & 1 << (SignalKind::hangup().as_raw_value() - 1) != 0))
}

/// Installs handlers for SIGINT, SIGTERM and SIGHUP, and returns a future that completes at the first of them.
pub fn wait_for_stop_signal() -> io::Result<impl Future<Output = ()>> {
    let kinds = [SignalKind::interrupt(), SignalKind::terminate()];
    let hangup = (!is_hangup_ignored()?).then(SignalKind::hangup);
    let mut signals = kinds.into_iter().chain(hangup).map(signal).collect::<io::Result<Vec<_>>>()?;
    Ok(async move {
        futures::future::select_all(signals.iter_mut().map(|signal| Box::pin(signal.recv()))).await;
    })
}
