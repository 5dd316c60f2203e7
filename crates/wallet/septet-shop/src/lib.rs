//! A long-running wallet for shops, with a local HTTP API. `docs/shop.md` is its manual.
//!
//! Three parts run independently, so that none waits for another's proofs or network requests:
//!
//! - The API answers from the database and from a pool of reserved requests.
//! - The monitor finds the payments of requests.
//! - The spender owns the wallet. It refills the pool, pays refunds and withdrawals, and merges notes. It also records
//!   every payment in the wallet's history, so the monitor needs no state that survives a crash.

mod api;
mod backup;
mod clock;
mod database;
mod error;
mod model;
mod monitor;
mod pool;
mod pool_record;
mod records;
mod spender;
mod state;
mod token;

use std::{convert::Infallible, net::SocketAddr, path::Path, sync::Arc, time::Duration};

use anyhow::{Context as _, Result, ensure};
use rayon::ThreadPoolBuilder;
use septet_first_circuit::{Wallet, WalletError};
use septet_http::{HttpLimits, HttpServer};
use septet_ledger::Beneficiary;
use tokio::{
    runtime::Handle,
    sync::{oneshot, watch},
    task::JoinSet,
};

pub use self::token::TOKEN_FILE_NAME;
use self::{backup::Backup, database::Database, spender::Spender, state::Shop, token::Token};

const DATABASE_FILE_NAME: &str = "shop.sqlite";
const DATABASE_KEY_PURPOSE: &str = "shop-database";
const MAX_CONNECTIONS: usize = 8192;
/// Each long poll holds a connection, which no eviction aborts, so other calls need the rest.
const CONNECTIONS_PER_LONG_POLL: usize = 2;
const MONITOR_THREAD_COUNT: usize = 2;

/// A shop whose files are open and whose address is bound.
pub struct ShopServer {
    shop: Arc<Shop>,
    server: HttpServer,
    token: Token,
    wallet: Wallet,
    backup: Option<Backup>,
}

impl ShopServer {
    /// Opens the shop of `wallet`, which is in `directory`. Withdrawals go to `beneficiary`, and need one.
    pub fn open(
        wallet: Wallet,
        directory: &Path,
        address: SocketAddr,
        beneficiary: Option<Beneficiary>,
    ) -> Result<Self> {
        ensure!(
            address.ip().is_loopback(),
            "the API has no TLS, so its address must be a loopback address, not {address}"
        );
        ensure!(!wallet.has_lost_blocks(), WalletError::LostBlocks);
        let mut limits = HttpLimits { max_connections: MAX_CONNECTIONS, ..HttpLimits::default() };
        limits.drain_timeout += Duration::from_secs(api::MAX_WAIT_SECONDS);
        let server = HttpServer::bind(address, None, limits)?;
        let database =
            Database::open(&directory.join(DATABASE_FILE_NAME), &wallet.derive_file_key(DATABASE_KEY_PURPOSE))?;
        let max_long_poll_count = server.get_max_connections() / CONNECTIONS_PER_LONG_POLL;
        Ok(Self {
            shop: Arc::new(Shop::new(database, &wallet, beneficiary, max_long_poll_count)),
            server,
            token: Token::open(directory)?,
            wallet,
            backup: None,
        })
    }

    /// Copies the shop in `directory` to `backup_directory`, and makes [`Self::run`] keep that copy current.
    pub fn start_backup(&mut self, directory: &Path, backup_directory: &Path) -> Result<()> {
        let backup = Backup::create(directory, backup_directory, self.wallet.derive_file_key(DATABASE_KEY_PURPOSE));
        self.backup = Some(backup.with_context(|| format!("cannot keep a backup in {}", backup_directory.display()))?);
        Ok(())
    }

    /// Returns the bound address.
    pub fn get_address(&self) -> SocketAddr {
        self.server.get_address()
    }

    /// Serves until `stop_signal` completes, a file cannot be written or the ledger has lost blocks. Ending the process instead is as safe.
    pub async fn run(self, stop_signal: impl Future<Output = ()>) -> Result<()> {
        let Self { shop, server, token, wallet, backup } = self;
        let (stop_sender, stop_receiver) = watch::channel(());
        let router = api::create_router(shop.clone(), token);
        let monitored_shop = shop.clone();
        let (monitor_sender, monitor_receiver) = oneshot::channel();
        let spender = tokio::select! {
            spender = Spender::create(shop.clone(), wallet, monitor_sender) => spender?,
            error = shop.database.wait_for_failure() => return Err(error),
        };
        let (backup_stop_sender, backup_stop_receiver) = std::sync::mpsc::channel();
        let backup_task = tokio::task::spawn_blocking(move || backup.map(|backup| backup.run(&backup_stop_receiver)));
        let mut tasks = JoinSet::new();
        // In the global pool, the monitor's work would wait for a whole round of the spender's proofs.
        let monitor_threads = ThreadPoolBuilder::new().num_threads(MONITOR_THREAD_COUNT).build()?;
        let run_monitor = create_blocking_task(stop_receiver.clone(), async move || {
            // A spender that ends before its first sync reports the cause.
            let Ok(monitor) = monitor_receiver.await else { return std::future::pending().await };
            monitor::run_monitor(monitored_shop, monitor).await
        });
        tasks.spawn_blocking(move || monitor_threads.install(run_monitor));
        tasks.spawn_blocking(create_blocking_task(stop_receiver, async || spender.run().await));
        let result = tokio::select! {
            () = stop_signal => Ok(()),
            error = shop.database.wait_for_failure() => Err(error),
            Some(result) = tasks.join_next() => result?,
            never = server.serve(router) => match never {},
        };
        drop(stop_sender);
        tasks.join_all().await;
        drop(backup_stop_sender);
        result.and(backup_task.await?.unwrap_or(Ok(())))
    }
}

/// Returns the index above those of all requests that the shop in `directory` has issued, or 0 if there is no shop.
/// The lock of `wallet` keeps a server from issuing more.
pub fn count_issued_indexes(wallet: &Wallet, directory: &Path) -> Result<u32> {
    let path = directory.join(DATABASE_FILE_NAME);
    if !path.try_exists()? {
        return Ok(0);
    }
    let connection = database::open_connection(&path, &wallet.derive_file_key(DATABASE_KEY_PURPOSE))?;
    Ok(records::requests::count_used_indexes(&connection)?)
}

/// Prepares a wallet's task for a thread of its own, since a wallet computes and writes files between its awaits.
fn create_blocking_task(
    mut stop_receiver: watch::Receiver<()>,
    task: impl AsyncFnOnce() -> Result<Infallible> + Send + 'static,
) -> impl FnOnce() -> Result<()> + Send + 'static {
    let runtime = Handle::current();
    move || {
        runtime.block_on(async {
            tokio::select! {
                _ = stop_receiver.changed() => Ok(()),
                Err(error) = task() => Err(error),
            }
        })
    }
}
