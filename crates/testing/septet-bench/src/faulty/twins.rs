//! Two unmodified validators with one consensus key. They receive different inputs, and so they equivocate.

use super::count_faulty_action;
use anyhow::{Context, Result};
use septet_config::BankDirectory;
use septet_crypto::{BANK_COUNT, BankId, decode};
use septet_ledger::{Committee, Role};
use septet_link::run_process;
use septet_messages::validator::PeerMessage;
use septet_validator::{self as validator, Hooks};
use std::{net::SocketAddr, sync::Arc};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional},
    net::{TcpListener, TcpStream},
    sync::{Semaphore, mpsc},
};

const TWIN_COUNT: usize = 2;

/// A link connection starts with one length byte and the caller's public key.
const PRELUDE_SIZE: usize = 33;

/// Makes a third of the banks hear only this twin, and another third both twins.
struct TwinFilter {
    twin_index: usize,
}

impl Hooks for TwinFilter {
    fn edit_messages(&self, recipient: BankId, messages: &mut Vec<PeerMessage>) {
        if recipient.to_index() % (TWIN_COUNT + 1) == self.twin_index && !messages.is_empty() {
            count_faulty_action();
            messages.clear();
        }
    }
}

/// Runs both twins, and a proxy on the bank's validator port that divides the callers between them.
pub(super) fn run_twins(directory: &BankDirectory) -> Result<()> {
    let twins = [create_twin_directory(directory, 0)?, create_twin_directory(directory, 1)?];
    let addresses = twins.each_ref().map(|twin| twin.config.validator.listen);
    let (result_sender, mut results) = mpsc::channel(TWIN_COUNT);
    for (twin_index, twin) in twins.into_iter().enumerate() {
        let (result_sender, hooks) = (result_sender.clone(), Arc::new(TwinFilter { twin_index }));
        std::thread::spawn(move || result_sender.blocking_send(validator::run_with_hooks(&twin, hooks)));
    }
    let connection_permits = BankId::ALL.map(|_| Role::ALL.map(|_| Semaphore::new(1)));
    let proxy = Arc::new(TwinProxy { addresses, committee: directory.get_committee().clone(), connection_permits });
    run_process(&directory.get_data_root().join("proxy"), 1, async |_| {
        let listener = TcpListener::bind(directory.config.validator.listen).await?;
        loop {
            tokio::select! {
                connection = listener.accept() => drop(tokio::spawn(proxy.clone().forward_connection(connection?.0))),
                result = results.recv() => return result.context("both twins have panicked")?,
            }
        }
    })
}

/// Returns `directory` with its own data and validator port. The twin downloads the base state from its peers.
fn create_twin_directory(directory: &BankDirectory, twin_index: usize) -> Result<BankDirectory> {
    let mut twin = directory.clone();
    twin.path = directory.get_data_root().join(format!("twin-{twin_index}"));
    twin.config.validator.listen = std::net::TcpListener::bind("127.0.0.1:0")?.local_addr()?;
    if !twin.path.exists() {
        validator::initialize(&twin)?;
    }
    Ok(twin)
}

struct TwinProxy {
    addresses: [SocketAddr; TWIN_COUNT],
    committee: Committee,
    /// By bank and role. Each is held by that caller's connection to the twin that has the parity of its bank.
    connection_permits: [[Semaphore; Role::ALL.len()]; BANK_COUNT],
}

impl TwinProxy {
    /// A second connection with one key, which comes from another bank's second twin, reaches the other twin.
    async fn forward_connection(self: Arc<Self>, mut caller: TcpStream) -> Result<()> {
        let mut prelude = [0; PRELUDE_SIZE];
        if caller.peek(&mut prelude[..1]).await? == 1 && usize::from(prelude[0]) != PRELUDE_SIZE - 1 {
            // A request for a committee change has no key.
            copy_bidirectional(&mut caller, &mut TcpStream::connect(self.addresses[0]).await?).await?;
            return Ok(());
        }
        caller.read_exact(&mut prelude).await?;
        let (bank, role) = self.committee.identify_key(&decode(&prelude[1..])?).context("the caller is unknown")?;
        let permit = self.connection_permits[bank.to_index()][role as usize].try_acquire();
        let twin_index = (bank.to_index() + usize::from(permit.is_err())) % TWIN_COUNT;
        let mut twin = TcpStream::connect(self.addresses[twin_index]).await?;
        caller.set_nodelay(true)?;
        twin.set_nodelay(true)?;
        twin.write_all(&prelude).await?;
        copy_bidirectional(&mut caller, &mut twin).await?;
        Ok(())
    }
}
