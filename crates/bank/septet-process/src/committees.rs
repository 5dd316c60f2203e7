//! Moves a running process to the next committee: it records the change, and then executes its program again.
//!
//! A change thus takes the same path as a crash. Only a validator that keeps its keys stays, because opening its store
//! takes seconds.

use crate::{ProcessId, load_configuration};
use anyhow::{Context, Result};
use septet_config::{BankDirectory, Membership, PeerAddress, SecretName, set_readiness_check};
use septet_crypto::{BankId, PublicKey};
use septet_ledger::Role;
use septet_link::{
    inherit_resolved_hosts, list_resolved_hosts, run_process, run_without_signals, serve_with_public_list,
};
use septet_messages::{
    committees::{create_change_list, offer_changes, wait_for_change},
    validator::{Response, ValidatorProtocol},
};
use std::{
    convert::Infallible,
    env,
    ffi::CString,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    os::unix::ffi::OsStringExt,
    path::Path,
    process,
    sync::Arc,
    thread,
    time::Duration,
};
use tokio::time::{sleep, timeout};

/// Passes the last addresses of host names to the next process, so that a change needs no DNS.
const RESOLVED_HOSTS_VARIABLE: &str = "SEPTET_RESOLVED_HOSTS";
/// The time between two checks of the bank's public files.
const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// How long a process whose key no known committee lists waits for each further change.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);

/// Lists the validators that a process of `role` asks for changes. Only a validator asks other banks.
///
/// `bank.toml` may have been edited since the start, and an early change can publish an address that is outdated.
fn list_sources(directory: &BankDirectory, role: Role) -> Vec<PeerAddress> {
    let (config, configured) = (&directory.config, directory.read_configured_validators().unwrap_or_default());
    let mut addresses = BankId::ALL.map(|bank| config.get_addresses(bank).validator);
    let edits = addresses.into_iter().zip(configured).map(|(old, new)| (old != new).then_some(new));
    if role != Role::Validator {
        let own_index = config.bank.to_index();
        return edits.skip(own_index).take(1).flatten().chain([addresses[own_index]]).collect();
    }
    // A machine need not be able to reach its own public address.
    let mut own_socket = config.validator.listen;
    match own_socket.ip() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => own_socket.set_ip(Ipv4Addr::LOCALHOST.into()),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => own_socket.set_ip(Ipv6Addr::LOCALHOST.into()),
        _ => {}
    }
    addresses[config.bank.to_index()] = own_socket.into();
    edits.flatten().chain(addresses).collect()
}

/// Like [`load_configuration`]. If no known committee lists one of the machine's keys, it first fetches later changes.
pub fn load_current_configuration(path: &Path) -> Result<BankDirectory> {
    let has_unknown_key = |directory: &BankDirectory| {
        let has_key = |&role: &Role| directory.secrets.list_seeds(SecretName::Link(role)).is_ok();
        Role::ALL.into_iter().filter(has_key).any(|role| directory.find_membership(role).is_err())
    };
    let mut directory = load_configuration(path)?;
    if !has_unknown_key(&directory) {
        return Ok(directory);
    }
    run_without_signals(tempfile::tempdir()?.path(), 1, async |context| {
        while has_unknown_key(&directory) {
            let sources = [Role::Validator, Role::Worker].map(|role| list_sources(&directory, role)).concat();
            let change = wait_for_change(&context, &directory.committees, &sources);
            let Ok(committees) = timeout(CATCH_UP_TIMEOUT, change).await else { break };
            directory.save_committees(&committees)?;
            directory = load_configuration(path)?;
        }
        Ok(directory)
    })
}

/// Returns when `bank.toml` names other `sources`. Meanwhile it replaces a lost `committees.bin`.
async fn watch_public_files(directory: &BankDirectory, role: Role, sources: &[PeerAddress]) {
    while list_sources(directory, role) == sources {
        if let Err(error) = directory.restore_committees() {
            tracing::warn!(error = format!("{error:#}"), "cannot replace the lost committee changes");
        }
        sleep(FILE_CHECK_INTERVAL).await;
    }
}

/// Executes `executable` with this process's arguments.
///
/// `Command::exec` first restores the default action of SIGPIPE. Peers close their sockets at that very time, so a
/// write by another thread would kill the process.
fn replace_process(executable: &Path) -> Result<Infallible> {
    let arguments = [executable.into()].into_iter().chain(env::args_os().skip(1));
    let arguments: Vec<_> = arguments.map(|argument| CString::new(argument.into_vec())).collect::<Result<_, _>>()?;
    let mut variables = std::collections::BTreeMap::from_iter(env::vars_os());
    variables.insert(RESOLVED_HOSTS_VARIABLE.into(), serde_json::to_string(&list_resolved_hosts())?.into());
    let variables = variables.into_iter().map(|(name, value)| [name.into_vec(), value.into_vec()].join(&b'='));
    let variables: Vec<_> = variables.map(CString::new).collect::<Result<_, _>>()?;
    // During `execve`, Linux fails every `clone` of a thread that shares the caller's working directory with EAGAIN.
    // Another thread would then panic or end the process instead of starting its own thread.
    if let Err(error) = nix::sched::unshare(nix::sched::CloneFlags::CLONE_FS) {
        tracing::warn!(%error, "cannot call unshare, so this process may exit instead of starting again");
    }
    Ok(nix::unistd::execve(&arguments[0], &arguments, &variables)?)
}

/// Returns the bank directory at `path` if the running `process` now continues under its newest committee.
///
/// Otherwise the next start meets any error again, and reports it.
fn hand_over_process(path: &Path, process: ProcessId) -> Option<BankDirectory> {
    let directory = septet_config::has_handover_handler().then(|| load_configuration(path))?.ok()?;
    let is_member = matches!(directory.find_membership(process.role), Ok(Membership::Current(_)));
    (is_member && wait_for_membership(&directory, process).is_ok() && septet_config::hand_over_to(&directory)).then(
        || {
            metrics::gauge!("septet_committee_epoch").set(directory.get_committee().get_epoch().0);
            directory
        },
    )
}

/// Starts the thread that replaces this process at the next change. The new one inherits that thread's priority.
pub(crate) fn follow_committees(directory: &BankDirectory, process: ProcessId) -> Result<()> {
    // After an upgrade of the package, the kernel would report the path of a deleted file.
    let executable = env::current_exe().context("cannot find this program's file")?;
    if let Ok(hosts) = env::var(RESOLVED_HOSTS_VARIABLE) {
        inherit_resolved_hosts(serde_json::from_str(&hosts).context(RESOLVED_HOSTS_VARIABLE)?);
    }
    let mut directory = directory.clone();
    let runtime_directory = directory.get_data_directory(process.role, process.worker_index).join("follower");
    let follow = async move |context| -> Result<Infallible> {
        loop {
            let sources = list_sources(&directory, process.role);
            let committees = tokio::select! {
                committees = wait_for_change(&context, &directory.committees, &sources) => committees,
                never = offer_changes(&context, &directory.committees, &sources), if process.role == Role::Validator => match never {},
                () = watch_public_files(&directory, process.role, &sources) => continue,
            };
            directory.save_committees(&committees)?;
            if let Some(next_directory) = hand_over_process(&directory.path, process) {
                directory = next_directory;
                continue;
            }
            tracing::info!(epoch = %committees.get_newest().get_epoch(), "starting again, because the committee has changed or the ledger has restarted");
            return replace_process(&executable).with_context(|| format!("cannot run {}", executable.display()));
        }
    };
    thread::Builder::new().name("committees".into()).spawn(move || {
        let Err(error) = run_without_signals(&runtime_directory, 1, follow);
        tracing::error!(error = format!("{error:#}"), "cannot follow a committee change");
        process::exit(1)
    })?;
    Ok(())
}

/// Installs the key that the committee lists for `process`. Without one, it waits for a change, and never returns.
pub(crate) fn wait_for_membership(directory: &BankDirectory, process: ProcessId) -> Result<()> {
    let ProcessId { role, worker_index, .. } = process;
    let problem = match directory.find_membership(role)? {
        Membership::Current(seed) => {
            // Before it is a member, a successor passes through changes whose addresses may be outdated.
            if let Err(error) = directory.save_published_addresses() {
                tracing::warn!(error = format!("{error:#}"), "cannot update bank.toml");
            }
            return directory.secrets.install_seed(SecretName::Link(role), &seed);
        }
        Membership::Awaited => "it waits for the resolution that lists its key".to_owned(),
        Membership::Replaced(epoch) => format!("its key was replaced at the end of committee epoch {epoch}"),
    };
    set_readiness_check("membership", move || Some(problem.clone()));
    run_process(&directory.get_data_directory(role, worker_index), 1, async |context| {
        // A replaced validator may be the only one that has collected the signatures of the change.
        if role == Role::Validator {
            let list = Arc::new(create_change_list(&directory.committees));
            let address = directory.config.validator.listen;
            let key = directory.secrets.read_signing_key(role)?;
            let refuse = |_, _| async { Response::Forbidden };
            serve_with_public_list::<ValidatorProtocol, _>(context, address, key, None::<PublicKey>, list, refuse)
                .await?;
        }
        std::future::pending().await
    })?;
    process::exit(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHILD_VARIABLE: &str = "SEPTET_TEST_REPLACED_PROCESS";

    /// Each child process replaces itself with `true` while its other threads keep starting threads.
    #[test]
    fn lets_other_threads_spawn_until_the_process_is_replaced() {
        if env::var_os(CHILD_VARIABLE).is_some() {
            let barrier = Arc::new(std::sync::Barrier::new(5));
            for barrier in std::iter::repeat_n(barrier.clone(), 4) {
                thread::spawn(move || {
                    barrier.wait();
                    while thread::Builder::new().spawn(|| ()).is_ok_and(|thread| thread.join().is_ok()) {}
                    rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::KILL)
                });
            }
            barrier.wait();
            let Err(error) = replace_process(Path::new("/bin/true"));
            panic!("{error:#}");
        }
        let name = thread::current().name().unwrap().to_owned();
        for _ in 0..100 {
            let mut command = process::Command::new(env::current_exe().unwrap());
            let output = command.args(["--exact", &name]).env(CHILD_VARIABLE, "1").output().unwrap();
            assert!(output.status.success(), "{output:?}");
            assert!(!String::from_utf8_lossy(&output.stdout).contains("test result"), "{output:?}");
        }
    }
}
