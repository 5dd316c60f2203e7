//! Moves a running process to the next committee: it records the change, and then executes its program again.
//!
//! Keys and addresses are therefore constant within a process, and a change takes the same path as a crash.

use crate::ProcessId;
use anyhow::{Context, Result};
use septet_config::{BankDirectory, Membership, PeerAddress, SecretName, set_readiness_check};
use septet_crypto::{BankId, PublicKey};
use septet_ledger::Role;
use septet_link::{PublicList, run_process, run_without_signals, serve_with_public_list};
use septet_messages::{
    committees::{publish_changes, wait_for_change},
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
};

/// Lists the validators that a process of `role` asks for changes. Only a validator asks other banks.
fn list_sources(BankDirectory { config, .. }: &BankDirectory, role: Role) -> Vec<PeerAddress> {
    let mut addresses = BankId::ALL.map(|bank| config.get_addresses(bank).validator);
    if role != Role::Validator {
        return vec![addresses[config.bank.to_index()]];
    }
    // A machine need not be able to reach its own public address.
    let mut own_socket = config.validator.listen;
    match own_socket.ip() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => own_socket.set_ip(Ipv4Addr::LOCALHOST.into()),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => own_socket.set_ip(Ipv6Addr::LOCALHOST.into()),
        _ => {}
    }
    addresses[config.bank.to_index()] = own_socket.into();
    addresses.into()
}

/// Executes `executable` with this process's arguments.
///
/// `Command::exec` first restores the default action of SIGPIPE. Peers close their sockets at that very time, so a
/// write by another thread would kill the process.
fn replace_process(executable: &Path) -> Result<Infallible> {
    let arguments = [executable.into()].into_iter().chain(env::args_os().skip(1));
    let arguments: Vec<_> = arguments.map(|argument| CString::new(argument.into_vec())).collect::<Result<_, _>>()?;
    Ok(nix::unistd::execv(&arguments[0], &arguments)?)
}

/// Starts the thread that replaces this process at the next change. The new one inherits that thread's priority.
pub(crate) fn follow_committees(directory: &BankDirectory, process: ProcessId) -> Result<()> {
    // After an upgrade of the package, the kernel would report the path of a deleted file.
    let executable = env::current_exe().context("cannot find this program's file")?;
    let directory = directory.clone();
    let runtime_directory = directory.get_data_directory(process.role, process.worker_index).join("follower");
    let follow = async move |context| -> Result<Infallible> {
        let sources = list_sources(&directory, process.role);
        let committees = wait_for_change(&context, &directory.committees, &sources).await;
        directory.save_committees(&committees)?;
        tracing::info!(epoch = %committees.get_newest().get_epoch(), "starting again, because the committee has changed");
        replace_process(&executable).with_context(|| format!("cannot run {}", executable.display()))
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
        Membership::Current(seed) => return directory.secrets.install_seed(SecretName::Link(role), &seed),
        Membership::Awaited => "it waits for the resolution that lists its key".to_owned(),
        Membership::Replaced(epoch) => format!("its key was replaced at the end of committee epoch {epoch}"),
    };
    set_readiness_check("membership", move || Some(problem.clone()));
    run_process(&directory.get_data_directory(role, worker_index), 1, async |context| {
        // A replaced validator may be the only one that has collected the signatures of the change.
        if role == Role::Validator {
            let list = Arc::new(PublicList::default());
            publish_changes(&list, &directory.committees);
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
