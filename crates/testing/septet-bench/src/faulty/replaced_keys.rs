//! A bank that keeps using its keys after five banks have replaced them.

use super::{bad_shares, flood, twins};
use anyhow::{Result, bail};
use septet_config::{BankDirectory, Membership};
use septet_ledger::{CommitteeChain, Role};
use septet_process::ProcessOptions;

/// Runs a Byzantine process of `role` under the last committee that listed its key.
pub(super) fn run_process(role: Role, options: &ProcessOptions) -> Result<()> {
    septet_process::install_logging()?;
    let mut directory = BankDirectory::open(&options.directory)?;
    if let Membership::Replaced(epoch) = directory.find_membership(role)? {
        let links = directory.committees.get_links();
        let changes = &links[..links.partition_point(|link| link.get_epoch() <= epoch) - 1];
        directory.committees = CommitteeChain::new(directory.genesis.clone()).to_extended(changes)?;
    }
    // The successor has the bank's ports.
    let config = &mut directory.config;
    let worker_sockets = config.workers.iter_mut().flat_map(|worker| [&mut worker.listen, &mut worker.wallet_listen]);
    for socket in worker_sockets.chain([&mut config.validator.listen, &mut config.custodian.listen]) {
        socket.set_port(0);
    }
    if options.exit_with_stdin {
        std::thread::spawn(|| {
            _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            std::process::exit(0)
        });
    }
    match role {
        Role::Validator => twins::run_twins(&directory),
        Role::Worker => flood::run_worker(&directory, options.worker_index),
        Role::Custodian => bad_shares::run_custodian(&directory),
        Role::Console => bail!("role is {role}, expected validator, worker or custodian"),
    }
}
