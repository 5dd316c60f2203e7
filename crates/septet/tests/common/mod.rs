//! Starts seven local banks for a test, and acts as their officers.

#![allow(dead_code, reason = "each test crate uses a subset")]

use septet_config::BankDirectory;
use septet_console::ConsoleClient;
use septet_console::model::{IdentityRecord, OfficerRole, OrderRequest, OrderStatus};
use septet_crypto::{BankId, OrderId, QUORUM};
use septet_devnet::{Devnet, DevnetOptions, PortReservation};
use septet_ledger::Role;
use septet_process::{BankConnection, Cluster, Program};
use std::fmt::Debug;
use std::path::Path;
use std::time::{Duration, Instant};
use tempfile::TempDir;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_septet");
pub const TIMEOUT: Duration = Duration::from_secs(300);

pub async fn retry_until_ok<T, E: Debug>(mut attempt: impl AsyncFnMut() -> Result<T, E>) -> T {
    let start = Instant::now();
    loop {
        match attempt().await {
            Ok(value) => return value,
            Err(error) => assert!(start.elapsed() < TIMEOUT, "no success within {TIMEOUT:?}: {error:?}"),
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    retry_until_ok(async || condition().await.then_some(()).ok_or(description)).await;
}

/// The directory and the ports of a devnet. Drop the cluster first.
pub struct Resources {
    pub directory: TempDir,
    _ports: PortReservation,
}

/// Creates a devnet in `directory`. It has no proof parameters unless `edit_options` sets `parameters`.
pub fn create_devnet<'a>(
    directory: &Path,
    ports: &PortReservation,
    edit_options: impl FnOnce(&mut DevnetOptions<'a>),
) -> Devnet {
    let mut options = DevnetOptions {
        has_wallet_tls: false,
        service_base_port: None,
        layouts: ports.create_layouts(1).unwrap(),
        parameters: None,
        seed: None,
        edit_genesis: Box::new(|_| {}),
        map_address: Box::new(|_, _, address| address),
    };
    edit_options(&mut options);
    Devnet::create(&directory.join("devnet"), options).unwrap()
}

/// Creates a devnet, starts all of its processes, and waits until they are ready.
pub async fn start_devnet<'a>(edit_options: impl FnOnce(&mut DevnetOptions<'a>)) -> (Cluster, Devnet, Resources) {
    start_prepared_devnet(edit_options, |_| {}).await
}

/// Like [`start_devnet`], and calls `prepare_files` before the processes start.
pub async fn start_prepared_devnet<'a>(
    edit_options: impl FnOnce(&mut DevnetOptions<'a>),
    prepare_files: impl FnOnce(&Devnet),
) -> (Cluster, Devnet, Resources) {
    let (mut cluster, devnet, resources) = spawn_devnet(edit_options, prepare_files);
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    (cluster, devnet, resources)
}

/// Like [`start_prepared_devnet`], and does not wait until the processes are ready.
pub fn spawn_devnet<'a>(
    edit_options: impl FnOnce(&mut DevnetOptions<'a>),
    prepare_files: impl FnOnce(&Devnet),
) -> (Cluster, Devnet, Resources) {
    let (directory, ports) = (tempfile::tempdir().unwrap(), PortReservation::acquire().unwrap());
    let devnet = create_devnet(directory.path(), &ports, edit_options);
    prepare_files(&devnet);
    let mut cluster = Cluster::new(&devnet.banks, Program::from_septet(EXECUTABLE));
    cluster.start_all().unwrap();
    (cluster, devnet, Resources { directory, _ports: ports })
}

/// Runs `task` with the console's connection to its bank, on a thread that can start a runtime.
pub fn run_on_connection<T: Send>(
    directory: &BankDirectory,
    task: impl AsyncFnOnce(BankConnection) -> anyhow::Result<T> + Send,
) -> T {
    let run_task = || BankConnection::run(directory, Role::Console, task);
    std::thread::scope(|scope| scope.spawn(run_task).join().unwrap()).unwrap()
}

pub fn create_identity(number: u64) -> IdentityRecord {
    IdentityRecord {
        name: format!("Customer {number}"),
        date_of_birth: "1990-01-31".into(),
        identity_number: format!("ID-{number}"),
        address: format!("{number} Sample Street"),
    }
}

pub fn sign_in(devnet: &Devnet, bank: BankId, role: OfficerRole) -> ConsoleClient {
    ConsoleClient::for_test_officer(&devnet.get_bank(bank).path, role).unwrap()
}

/// Takes `request` through the consoles of banks 1 to 5, and waits until bank 1 shows it as committed.
pub async fn commit_order(devnet: &Devnet, request: &OrderRequest) -> OrderId {
    let proposer = sign_in(devnet, BankId::ALL[0], OfficerRole::Maker);
    let order_id = proposer.propose_order(request).await.unwrap().order_id;
    for &bank in &BankId::ALL[..QUORUM] {
        for officer in [OfficerRole::Maker, OfficerRole::Checker].map(|role| sign_in(devnet, bank, role)) {
            retry_until_ok(async || officer.approve_order(order_id).await).await;
        }
    }
    proposer.wait_for_order(order_id, TIMEOUT, |detail| detail.order.status == OrderStatus::Committed).await.unwrap();
    order_id
}
