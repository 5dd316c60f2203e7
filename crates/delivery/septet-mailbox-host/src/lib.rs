//! The mailbox host, as `docs/protocol/mailboxes.md` specifies it.
//!
//! It stores encrypted notices, receipts and snapshots, and serves the certified ledger data that wallets need.

mod config;
mod ledger;
mod mailboxes;
mod routes;
mod store;

use std::{
    convert::Infallible,
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use anyhow::Result;
use septet_config::{set_readiness_check, set_ready};
use septet_crypto::PublicKey;
use septet_http::{HttpLimits, HttpServer, TlsIdentity};
use septet_ledger::NetworkFile;
use septet_mailbox::{HostKey, MAX_WAIT_MS};
use septet_oblivious::{Gateway, get_time_ms};
use septet_process::{ServiceProcess, classify_configuration_error, read_service_network, wait_for_stop_signal};
use tokio::{
    sync::Semaphore,
    task::JoinSet,
    time::{sleep, timeout},
};

use self::{
    ledger::Ledger,
    mailboxes::Mailboxes,
    store::{EmbeddedStore, PostgresStore, Store},
};
pub use config::{HostConfig, MailboxLimits, PostgresConfig, get_gateway_key_file};

const DAY_MS: u64 = 86_400_000;
/// Twice the limit of waiting reads, so that those cannot exclude all other requests.
const MAX_OPEN_REQUESTS: usize = 1 << 17;
const DISK_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const RETENTION_INTERVAL: Duration = Duration::from_hours(6);
const RETENTION_RETRY_INTERVAL: Duration = Duration::from_secs(10);
const DATABASE_START_TIMEOUT: Duration = Duration::from_secs(60);
/// The limits of all clients together. A relay sends all its requests on a few connections.
pub const HTTP_LIMITS: HttpLimits = HttpLimits {
    max_connections: 65_536,
    max_streams_per_connection: 32_768,
    max_buffered_bytes: 1 << 30,
    idle_timeout: Duration::from_secs(60),
    request_timeout: Duration::from_secs(60),
    drain_timeout: Duration::from_millis(MAX_WAIT_MS as u64 + 3_000),
};

/// One process of a mailbox host.
pub struct Host {
    name: String,
    directory: PathBuf,
    min_free_bytes: u64,
    public_key: PublicKey,
    gateway: Gateway,
    mailboxes: Mailboxes,
    ledger: Ledger,
    request_permits: Semaphore,
}

impl Host {
    /// Opens the keys and the data of the host in `directory`, for the ledger of `network`.
    pub async fn open(directory: &Path, config: &HostConfig, network: NetworkFile) -> Result<Arc<Self>> {
        let (name, ledger_id, limits) = (config.name.clone(), network.genesis.get_ledger_id(), config.limits);
        let read_settings = || {
            let database = config.postgres.as_ref().map(PostgresStore::new).transpose()?;
            let ledger = Ledger::open(network, &directory.join("tiles"), limits.max_leaf_bytes)?;
            anyhow::Ok((config::read_signing_key(directory)?, database, ledger))
        };
        let (signing_key, database, ledger) = read_settings().map_err(classify_configuration_error)?;
        let identity = format!("the mailboxes of host {name} of ledger {ledger_id}");
        let store: Box<dyn Store> = match database {
            Some(database) => {
                timeout(DATABASE_START_TIMEOUT, database.prepare_database(&identity)).await??;
                Box::new(database)
            }
            None => Box::new(EmbeddedStore::open(&directory.join("mailboxes"), &identity)?),
        };
        let gateway = Gateway::new(get_time_ms);
        config::get_gateway_key_file(directory).update_gateway(&gateway, 0).map_err(classify_configuration_error)?;
        Ok(Arc::new(Self {
            directory: directory.to_owned(),
            min_free_bytes: limits.min_free_bytes,
            public_key: signing_key.get_public_key(),
            gateway,
            mailboxes: Mailboxes::new(store, HostKey::new(ledger_id, name.clone(), &signing_key), limits),
            ledger,
            name,
            request_permits: Semaphore::new(MAX_OPEN_REQUESTS),
        }))
    }

    /// Returns why wallets cannot use all of the host, if they cannot.
    pub fn find_problem(&self) -> Option<String> {
        self.mailboxes.find_problem().or_else(|| self.find_directory_problem()).or_else(|| self.ledger.find_problem())
    }

    fn find_directory_problem(&self) -> Option<String> {
        let Some(directory) = self.ledger.banks.get_directory() else {
            return Some("it knows no service directory of the ledger".into());
        };
        let is_listed = directory.find_host(&self.name).is_some_and(|entry| {
            entry.signing_key == self.public_key && Some(entry.key_schedule) == self.gateway.get_schedule()
        });
        let (version, name) = (directory.version, &self.name);
        (!is_listed)
            .then(|| format!("version {version} of the service directory has no host {name:?} with this host's keys"))
    }

    /// Answers the clients of `server`, follows the banks, and applies the retention. Fails if the store is unusable.
    pub async fn serve(self: Arc<Self>, server: HttpServer) -> Result<Infallible> {
        let mut tasks = JoinSet::new();
        let router = routes::create_router(&self);
        tasks.spawn(async { Ok(server.serve(router).await) });
        let [store_host, ledger_host, index_host] = [(); 3].map(|()| self.clone());
        tasks.spawn(async move { store_host.mailboxes.run_store().await });
        tasks.spawn(async move { Ok(ledger_host.ledger.follow_banks().await) });
        tasks.spawn(async move { Ok(index_host.ledger.follow_public_notes().await) });
        let key_file = config::get_gateway_key_file(&self.directory);
        tokio::select! {
            result = tasks.join_next() => result.expect("the set has tasks")?,
            never = key_file.maintain_gateway(&self.gateway, || self.ledger.get_certified_time_ms()) => Ok(never),
            never = self.apply_retention() => Ok(never),
            result = self.watch_free_space() => result,
        }
    }

    /// Deletion is irreversible, so it uses the earlier of this machine's clock and the ledger's.
    async fn apply_retention(&self) -> Infallible {
        loop {
            let time_ms = self.ledger.get_certified_time_ms().min(get_time_ms());
            let is_done = time_ms > 0 && self.mailboxes.delete_expired_data(time_ms).await.is_ok();
            sleep(if is_done { RETENTION_INTERVAL } else { RETENTION_RETRY_INTERVAL }).await;
        }
    }

    async fn watch_free_space(&self) -> Result<Infallible> {
        loop {
            let usage = rustix::fs::statvfs(&self.directory)?;
            self.mailboxes.is_disk_full.store(usage.f_bavail * usage.f_frsize < self.min_free_bytes, Ordering::Relaxed);
            sleep(DISK_CHECK_INTERVAL).await;
        }
    }
}

/// Runs the host in `directory` until a stop signal. With `exit_with_stdin`, it also stops when standard input closes.
pub fn run(directory: &Path, exit_with_stdin: bool) -> Result<()> {
    let read_settings = || {
        let config = HostConfig::read(directory)?;
        let tls = config.tls.as_ref().map(|tls| TlsIdentity::load(&tls.certificate, &tls.private_key)).transpose()?;
        anyhow::Ok((read_service_network(directory, &config.network_file)?, config, tls))
    };
    let (network, config, tls) = read_settings().map_err(classify_configuration_error)?;
    let thread_count = config.thread_count.map_or_else(std::thread::available_parallelism, Ok)?;
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count.get()).enable_all().build()?;
    runtime.block_on(async {
        let stop_signal = wait_for_stop_signal()?;
        let process = ServiceProcess { role: "mailbox", name: &config.name, directory, exit_with_stdin };
        tokio::task::block_in_place(|| process.prepare(config.metrics_listen, config.tls.as_ref()))?;
        let host = Host::open(directory, &config, network).await?;
        let server = HttpServer::bind(config.listen, tls, HTTP_LIMITS)?;
        let checked_host = host.clone();
        set_readiness_check("mailbox", move || checked_host.find_problem());
        set_ready(true);
        process.report_start()?;
        tokio::select! {
            result = host.clone().serve(server) => result.map(|never| match never {}),
            never = process.save_committees(|| host.ledger.banks.get_committee().0) => match never {},
            () = stop_signal => Ok(()),
        }
    })
}
