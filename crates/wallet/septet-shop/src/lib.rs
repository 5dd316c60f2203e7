//! A long-running wallet for shops, with an HTTP API. `docs/shop.md` is its manual.
//!
//! Its parts run independently, so that none waits for another's proofs or network requests:
//!
//! - The API answers from the database, and issues requests without the network.
//! - The wallet long-polls its mailboxes, and absorbs the received notes.
//! - `feed` copies the wallet's events to the database.
//! - `search` finds at the banks what the mailboxes have not delivered, and puts the payments in ledger order.
//! - `payer` pays the refunds and withdrawals.
//! - `failures` keeps failed ones failed in every copy of the shop.
//! - `revocations` keeps revoked tokens revoked in every copy of the shop.
//! - `webhooks` delivers the queued events.

mod api;
mod backup;
mod clock;
mod database;
mod error;
mod failures;
mod feed;
mod model;
mod payer;
mod records;
mod revocations;
mod search;
mod state;
mod token;
mod topics;
mod webhooks;

use std::{convert::Infallible, net::SocketAddr, path::Path, sync::Arc, time::Duration};

use anyhow::{Context as _, Result, ensure};
use septet_http::{HttpLimits, HttpServer, TlsIdentity};
use septet_ledger::Beneficiary;
use septet_wallet::{SearchCursor, Wallet, WalletError};
use tokio::task::JoinSet;

use self::{
    backup::Backup,
    database::Database,
    records::{cursors::load_cursor, events::enable_events, requests::list_earlier_requests, tokens::set_main_token},
    state::Shop,
    token::TokenHash,
    webhooks::{Endpoint, deliver_events},
};
pub use self::{token::TOKEN_FILE_NAME, webhooks::WEBHOOK_SECRET_FILE_NAME};

const DATABASE_FILE_NAME: &str = "shop.sqlite";
const DATABASE_KEY_PURPOSE: &str = "shop-database";
const MAX_CONNECTIONS: usize = 8192;
/// Each long poll holds a connection, which no eviction aborts, so other calls need the rest.
const CONNECTIONS_PER_LONG_POLL: usize = 2;

/// A shop whose files are open and whose address is bound.
pub struct ShopServer {
    shop: Arc<Shop>,
    server: HttpServer,
    endpoint: Option<Endpoint>,
    backup: Option<Backup>,
}

impl ShopServer {
    /// Opens the shop of `wallet`, which is in `directory`. Withdrawals go to `beneficiary`, and need one.
    /// An `address` that is not a loopback address needs `tls`.
    pub fn open(
        wallet: Wallet,
        directory: &Path,
        address: SocketAddr,
        tls: Option<TlsIdentity>,
        beneficiary: Option<Beneficiary>,
    ) -> Result<Self> {
        ensure!(
            tls.is_some() || address.ip().is_loopback(),
            "{address} is not a loopback address, so it needs --tls-certificate and --tls-key"
        );
        let mut limits = HttpLimits { max_connections: MAX_CONNECTIONS, ..HttpLimits::default() };
        limits.drain_timeout += Duration::from_secs(api::MAX_WAIT_SECONDS);
        let server = HttpServer::bind(address, tls, limits)?;
        let database =
            Database::open(&directory.join(DATABASE_FILE_NAME), &wallet.derive_file_key(DATABASE_KEY_PURPOSE))?;
        let max_long_poll_count = server.get_max_connections() / CONNECTIONS_PER_LONG_POLL;
        let main_token_hash = TokenHash::open_main_token(directory)?;
        Ok(Self {
            shop: Arc::new(Shop::new(database, wallet, beneficiary, main_token_hash, max_long_poll_count)),
            server,
            endpoint: None,
            backup: None,
        })
    }

    /// Makes [`Self::run`] send events to `url`, signed with the secret in `directory`, the shop's own.
    pub fn enable_webhooks(&mut self, directory: &Path, url: &str) -> Result<()> {
        self.endpoint = Some(Endpoint::open(directory, url)?);
        Ok(())
    }

    /// Copies the shop in `directory` to `backup_directory`, and makes [`Self::run`] keep that copy current.
    pub fn start_backup(&mut self, directory: &Path, backup_directory: &Path) -> Result<()> {
        let wallet = self.shop.wallet.clone();
        let key = wallet.derive_file_key(DATABASE_KEY_PURPOSE);
        let backup =
            Backup::create(directory, backup_directory, key, Box::new(move |path| Ok(wallet.copy_records(path)?)));
        self.backup = Some(backup.with_context(|| format!("cannot keep a backup in {}", backup_directory.display()))?);
        Ok(())
    }

    /// Returns the bound address.
    pub fn get_address(&self) -> SocketAddr {
        self.server.get_address()
    }

    /// Serves until `stop_signal` completes, a file cannot be written or the account turns out to be unregistered.
    /// Ending the process instead is as safe.
    pub async fn run(self, stop_signal: impl Future<Output = ()>) -> Result<()> {
        let Self { shop, server, endpoint, backup } = self;
        let (backup_stop_sender, backup_stop_receiver) = std::sync::mpsc::channel();
        let backup_task = tokio::task::spawn_blocking(move || backup.map(|backup| backup.run(&backup_stop_receiver)));
        let serve = async {
            if endpoint.is_some() {
                shop.database.run_operation(enable_events).await?;
            }
            shop.webhooks.hold_failures();
            prepare_shop(&shop).await?;
            let mut tasks = JoinSet::new();
            if let Some(endpoint) = endpoint {
                tasks.spawn(deliver_events(shop.database.clone(), endpoint, shop.webhooks.clone()));
            }
            tasks.spawn(run_wallet(shop.clone()));
            tasks.spawn(feed::follow_feed(shop.clone()));
            tasks.spawn(search::search_periodically(shop.clone()));
            tasks.spawn(payer::pay_transfers(shop.clone()));
            tasks.spawn(failures::record_failures(shop.clone()));
            tasks.spawn(revocations::exchange_revocations(shop.clone()));
            tokio::select! {
                Some(result) = tasks.join_next() => anyhow::Ok(result??),
                never = server.serve(api::create_router(shop.clone())) => Ok(never),
            }
        };
        let result = tokio::select! {
            () = stop_signal => Ok(()),
            error = shop.database.wait_for_failure() => Err(error),
            Err(error) = serve => Err(error),
        };
        drop(backup_stop_sender);
        let backup_result = backup_task.await?.unwrap_or(Ok(()));
        result.and(backup_result).and(shop.wallet.close().map_err(Into::into))
    }
}

/// Brings the database and the wallet up to date with each other, without the network.
async fn prepare_shop(shop: &Arc<Shop>) -> Result<()> {
    let main_token_hash = shop.main_token_hash;
    shop.database.run_operation(move |connection| set_main_token(connection, main_token_hash)).await?;
    shop.cancel_outdated_withdrawals().await?;
    let load_state = |connection: &_| {
        let requests = list_earlier_requests(connection, load_cursor::<SearchCursor>(connection)?.time_ms)?;
        Ok((load_cursor(connection)?, requests))
    };
    let (feed_cursor, requests) = shop.database.run_operation(load_state).await?;
    shop.wallet.watch_requests(requests).await?;
    *shop.feed_cursor.lock().await = feed_cursor;
    Ok(shop.store_feed().await?)
}

async fn run_wallet(shop: Arc<Shop>) -> Result<Infallible, WalletError> {
    let report_sync = |result: Result<(), WalletError>| {
        match &result {
            Ok(()) => _ = shop.first_sync.set(()),
            Err(error) => tracing::warn!(%error, "the wallet's sync failed"),
        }
        *shop.sync_error.lock() = result.err();
    };
    let require_registration = async {
        shop.first_sync.wait().await;
        let is_registered = shop.wallet.get_status().is_registered;
        if is_registered {
            std::future::pending().await
        } else {
            WalletError::NotRegistered(shop.wallet.get_home_bank())
        }
    };
    tokio::select! {
        result = shop.wallet.listen(true, report_sync) => result,
        error = require_registration => Err(error),
    }
}
