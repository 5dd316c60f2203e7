//! The process of a shard machine.

use crate::protocol::{LinkKeys, ShardProtocol};
use anyhow::Result;
use septet_link::{Environment, count_runtime_threads, run_blocking, run_process, serve};
use septet_store::{LocalDisk, ShardRequest, ShardStore, StoreError, run_with_low_priority};
use std::{
    net::SocketAddr,
    path::Path,
    sync::{Arc, atomic::AtomicBool},
    thread,
    time::Duration,
};
use tokio::sync::mpsc;

/// A long merge of one shard delays no other's while another thread is free.
const COMPACTION_THREAD_COUNT: usize = 4;
const COMPACTION_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The scan for damaged pages reads 1 MiB in this time.
const SCAN_STEP_INTERVAL: Duration = Duration::from_millis(100);
const FIRST_SCAN_DELAY: Duration = Duration::from_secs(60);
const SCAN_INTERVAL: Duration = Duration::from_secs(3_600);
const METRICS_INTERVAL: Duration = Duration::from_secs(1);

/// Serves the shards in `directory` to the validator that has the secret in `key_path`, until SIGTERM or a failed write.
///
/// It calls `report_start` once it listens.
pub fn run_shard_machine(
    directory: &Path,
    key_path: &Path,
    listen_address: SocketAddr,
    report_start: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let keys = LinkKeys::read_file(key_path)?;
    let store = Arc::new(ShardStore::open_on(Arc::new(LocalDisk::open(&directory.join("index"))?), rand::random())?);
    let (failure_sender, failures) = mpsc::channel(1);
    // The pool's threads inherit the priority of the thread that first uses it.
    rayon::current_num_threads();
    run_with_low_priority(|| start_maintenance(&store, &failure_sender));
    run_process(directory, count_runtime_threads(thread::available_parallelism()?.get()), |context| async move {
        start_server(&context, listen_address, keys, store.clone(), failure_sender).await?;
        report_start()?;
        septet_config::set_ready(true);
        Err(publish_metrics_until_failure(&context, &store, failures).await.into())
    })
}

async fn start_server(
    context: &impl Environment,
    address: SocketAddr,
    keys: LinkKeys,
    store: Arc<ShardStore>,
    failures: mpsc::Sender<StoreError>,
) -> Result<()> {
    let handler_context = context.child("handler");
    let handle_request = move |_, request: ShardRequest| {
        let (store, failures) = (store.clone(), failures.clone());
        let result = run_blocking(&handler_context, move || match request.is_bulk_transfer() {
            true => run_with_low_priority(|| store.handle_request(request)),
            false => store.handle_request(request),
        });
        async move {
            match result.await {
                Ok(response) => response,
                Err(error) => {
                    _ = failures.try_send(error);
                    std::future::pending().await
                }
            }
        }
    };
    let callers = [keys.validator.get_public_key()];
    serve::<ShardProtocol, _>(context.child("server"), address, keys.machine, callers, handle_request).await?;
    Ok(())
}

async fn publish_metrics_until_failure(
    context: &impl Environment,
    store: &ShardStore,
    mut failures: mpsc::Receiver<StoreError>,
) -> StoreError {
    loop {
        let (copy_count, key_count) = store.count_copies_and_keys();
        metrics::gauge!("septet_shard_copies").set(copy_count as f64);
        metrics::gauge!("septet_shard_keys").set(key_count as f64);
        tokio::select! {
            Some(error) = failures.recv() => return error,
            () = context.sleep(METRICS_INTERVAL) => {}
        }
    }
}

/// The threads end with the process, since a shard survives a crash at any point.
fn start_maintenance(store: &Arc<ShardStore>, failures: &mpsc::Sender<StoreError>) {
    for _ in 0..COMPACTION_THREAD_COUNT {
        let (store, failures) = (store.clone(), failures.clone());
        thread::spawn(move || {
            loop {
                match store.compact_copies(&AtomicBool::new(false)) {
                    Ok(true) => {}
                    Ok(false) => thread::sleep(COMPACTION_POLL_INTERVAL),
                    Err(error) => return failures.try_send(error),
                }
            }
        });
    }
    let store = store.clone();
    thread::spawn(move || {
        thread::sleep(FIRST_SCAN_DELAY);
        loop {
            store.scan_copies(|| thread::sleep(SCAN_STEP_INTERVAL));
            thread::sleep(SCAN_INTERVAL);
        }
    });
}
