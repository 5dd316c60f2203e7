//! The worker as a process on a bank directory.

use std::{convert::Infallible, sync::Arc, time::Duration};

use anyhow::{Context as _, Result};
use axum::Router;
use commonware_runtime::Supervisor as _;
use septet_config::BankDirectory;
use septet_crypto::BankId;
use septet_http::{HttpLimits, HttpServer, TlsIdentity};
use septet_ledger::Role;
use septet_link::{TokioContext, count_runtime_threads, run_process};
use septet_oblivious::{Gateway, KeyFile, get_time_ms};

use super::{Worker, WorkerConfig, create_router};

/// The wallet API has its own threads, so that TLS handshakes and refusals delay no batch.
const MAX_HTTP_THREAD_COUNT: usize = 4;
const HTTP_LIMITS: HttpLimits = HttpLimits {
    max_connections: 16_384,
    // A gateway or a load generator keeps thousands of payments in flight on one connection.
    max_streams_per_connection: 32_768,
    // After a stall, one block can answer each of 65,536 open submissions with a certificate of up to 2 KiB.
    max_buffered_bytes: 512 << 20,
    idle_timeout: Duration::from_secs(60),
    request_timeout: Duration::from_secs(15),
    // It exceeds the time for which the worker holds a payment's request.
    drain_timeout: Duration::from_secs(5),
};

impl WorkerConfig {
    /// Reads the settings and the key of the worker with `worker_index` in `directory`.
    pub fn from_directory(directory: &BankDirectory, worker_index: usize) -> Result<Self> {
        let config = &directory.config;
        let settings = config.workers.get(worker_index).with_context(|| {
            format!("worker_index is {worker_index}, but bank.toml has {} [[worker]] tables", config.workers.len())
        })?;
        Ok(Self {
            committees: directory.committees.clone(),
            bank: directory.get_bank(),
            worker_index,
            signing_key: directory.read_signing_key(Role::Worker)?,
            listen_address: settings.listen,
            validator_addresses: BankId::ALL.map(|bank| config.get_addresses(bank).validator),
            worker_addresses: BankId::ALL.map(|bank| config.get_addresses(bank).workers.clone()),
            thread_count: config.get_thread_count(Role::Worker, worker_index),
        })
    }
}

/// Runs one worker of the bank in `directory` until SIGTERM or a fatal error.
pub fn run(directory: &BankDirectory, worker_index: usize) -> Result<()> {
    let config = WorkerConfig::from_directory(directory, worker_index)?;
    run_with_services(directory, worker_index, config, |_, worker| {
        (create_router(worker.clone(), directory), async move { worker.run().await })
    })
}

/// Like [`run`]. `create_services` returns the routes of the wallet API and a future that runs the opened worker.
pub fn run_with_services<Fut: Future<Output = Result<Infallible>>>(
    directory: &BankDirectory,
    worker_index: usize,
    config: WorkerConfig,
    create_services: impl FnOnce(TokioContext, Arc<Worker<TokioContext>>) -> (Router, Fut),
) -> Result<()> {
    let settings = &directory.config.workers[worker_index];
    let tls = settings.tls.as_ref().map(|tls| TlsIdentity::load(&tls.certificate, &tls.private_key)).transpose()?;
    let data_directory = directory.get_data_directory(Role::Worker, worker_index);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(config.thread_count.min(MAX_HTTP_THREAD_COUNT)).thread_name("http").enable_all();
    let http_runtime = &builder.build().context("cannot start the threads of the wallet API")?;
    let link_thread_count = count_runtime_threads(config.thread_count).min(config.thread_count.div_ceil(2));
    run_process(&data_directory, link_thread_count, |context| async move {
        let worker = Worker::open(context.child("worker"), config).await?;
        settings.read_cache_mib.into_iter().for_each(|size_mib| worker.reads.resize_caches(size_mib));
        worker.proving_keys.directory.get_or_init(|| directory.clone());
        let address = settings.wallet_listen;
        let server = http_runtime.spawn(async move { HttpServer::bind(address, tls, HTTP_LIMITS) }).await??;
        let (router, services) = create_services(context, worker.clone());
        let (gateway, key_file) = (Gateway::new(get_time_ms), KeyFile(directory.secrets.get_gateway_keys_path()));
        let router = gateway.create_router(router.clone()).merge(router);
        let get_certified_time_ms = || worker.ledger.get_last_view().map_or(0, |view| view.get_checkpoint().time_ms);
        tokio::select! {
            never = key_file.maintain_gateway(&gateway, get_certified_time_ms) => match never {},
            Err(error) = services => Err(error),
            Err(error) = http_runtime.spawn(server.serve(router)) => Err(error.into()),
            never = worker.fetch_proving_keys() => match never {},
            never = worker.report_readiness() => match never {},
        }
    })
    .with_context(|| format!("the worker in {} has stopped", data_directory.display()))
}
