//! Archives a ledger on a real disk, and times the ledger reads of a wallet and of a reveal at a fixed latency per request.

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::Parser;
use futures::{FutureExt as _, future::BoxFuture};
use rand::seq::IndexedRandom;
use septet_archive::ArchiveStorage;
use septet_config::ArchiveConfig;
use septet_crypto::{TILE_WIDTH, TileId};
use septet_fixtures::{certify_checkpoint, create_genesis, create_initial_dealings, create_payment_body};
use septet_ledger::{
    Operation, PaymentReference,
    execution::Block,
    view::{GetBucket, GetEntries, GetTile, MAX_QUERY_ITEMS, Query, ResolveReferences, TypedQuery},
};
use septet_store::{ArchiveOptions, Archiver, ObjectStorage, Reader, Store};
use std::{
    fs, io,
    ops::Range,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::{Duration, Instant},
};
use tokio::runtime::{Builder, Runtime};

/// The blocks of 3,000 payments/s.
const PAYMENTS_PER_BLOCK: u64 = 100;
const BLOCKS_PER_SYNC: u64 = 100;
/// A collector asks for this many entries in one query, and the validator runs this many queries at a time.
const CHUNK_SIZE: usize = 1_024;
const CONCURRENT_QUERY_COUNT: usize = 4;
/// A wallet reads this many leaf tiles with their notes, and a worker sends this many of the queries at a time.
const TILES_PER_WINDOW: u64 = 80;
const CONCURRENT_WALLET_QUERY_COUNT: usize = 16;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 4_000_000)]
    payment_count: u64,
    #[arg(long, default_value_t = 50_000)]
    target_count: usize,
    #[arg(long, default_value_t = 20)]
    latency_ms: u64,
    /// Parent of the temporary directory. A run needs 1.2 kB per payment.
    #[arg(long, default_value = env!("CARGO_TARGET_TMPDIR"))]
    directory: PathBuf,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

struct DelayedStorage {
    inner: ArchiveStorage,
    timers: Runtime,
    latency: Duration,
    read_count: AtomicU64,
}

impl ObjectStorage for DelayedStorage {
    fn write_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        thread::sleep(self.latency);
        self.inner.write_object(name, bytes)
    }

    fn list_objects(&self, directory: &str) -> io::Result<Vec<String>> {
        self.inner.list_objects(directory)
    }

    fn start_read(&self, name: &str, range: Range<u64>) -> BoxFuture<'static, io::Result<Bytes>> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        let response = self.inner.start_read(name, range);
        if self.latency.is_zero() {
            return response;
        }
        let _guard = self.timers.enter();
        tokio::time::sleep(self.latency).then(|()| response).boxed()
    }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let (store_path, config) = (directory.path().join("store"), ArchiveConfig::default());
    let mut store = Store::open(&store_path, create_genesis(None))?;
    let dealings = create_initial_dealings(store.get_state());
    execute_blocks(&mut store, [dealings])?;
    let references = execute_payments(&mut store, arguments.payment_count)?;
    let payment_count = references.len() as f64;
    println!("local disk before: {:.1} bytes per payment", sum_disk_use(&store_path, "")? as f64 / payment_count);

    let storage = Arc::new(DelayedStorage {
        inner: ArchiveStorage::open(&config, directory.path())?,
        timers: Builder::new_multi_thread().worker_threads(1).enable_time().build()?,
        latency: Duration::from_millis(arguments.latency_ms),
        read_count: 0.into(),
    });
    let options = ArchiveOptions { retention: Duration::ZERO, segment_size: config.segment_size };
    let mut archiver = Archiver::new(store.get_reader(), storage.clone(), options);
    let start = Instant::now();
    while archiver.archive_segment()? {}
    let elapsed = start.elapsed();
    let is_archived =
        |reference: &PaymentReference| store.get_reader().run_query(ResolveReferences(vec![*reference])).is_err();
    let archived = &references[..references.partition_point(is_archived)];
    let archived_count = archived.len() as f64;
    println!("archived {archived_count} payments at {:.0} per second", archived_count / elapsed.as_secs_f64());
    // An index also has the keys of the payments that are not archived, but not those of its overlay.
    for name in ["keys", "tags", "archive", "tiles-1", "log", ""] {
        println!("local disk after, {name}*: {} bytes", sum_disk_use(&store_path, name)?);
    }

    measure_windows(&store.get_reader(), &storage, 2 * archived.len() as u64)?;
    let mut targets = Vec::from_iter(archived.sample(&mut rand::rng(), arguments.target_count).copied());
    // An order lists its targets in ascending order.
    targets.sort_unstable_by_key(|reference| reference.sequence);
    measure_reveal(&store.get_reader(), &storage, &targets)
}

fn execute_blocks(
    store: &mut Store,
    blocks: impl IntoIterator<Item = Vec<Operation>>,
) -> Result<Vec<PaymentReference>> {
    let create_block = |(operations, index): (_, u64)| {
        let height = store.get_checkpoint().height + index;
        Block { height, time_ms: 1_000 + height.0, consensus_data: Vec::new(), operations }
    };
    let blocks = blocks.into_iter().zip(1..).map(create_block).collect();
    let executed = store.execute_blocks(blocks)?;
    store.get_reader().record_certified(certify_checkpoint(store.get_checkpoint()))?;
    Ok(executed.iter().flat_map(|block| &block.entries).map(|entry| entry.to_reference()).collect())
}

fn execute_payments(store: &mut Store, payment_count: u64) -> Result<Vec<PaymentReference>> {
    let mut references = Vec::new();
    while (references.len() as u64) < payment_count {
        let (state, first_index) = (store.get_state().clone(), references.len() as u64);
        let create_payments = |block_index| {
            let indexes = (first_index + block_index * PAYMENTS_PER_BLOCK..).take(PAYMENTS_PER_BLOCK as usize);
            indexes.map(|index| Operation::Payment(create_payment_body(&state, index))).collect()
        };
        references.extend(execute_blocks(store, (0..BLOCKS_PER_SYNC).map(create_payments))?);
        ensure!(
            references.len() as u64 == first_index + BLOCKS_PER_SYNC * PAYMENTS_PER_BLOCK,
            "a payment was rejected"
        );
    }
    Ok(references)
}

fn sum_disk_use(directory: &Path, name_prefix: &str) -> Result<u64> {
    let mut size = 0;
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(name_prefix) {
            size += entry.metadata()?.blocks() * 512;
        }
    }
    Ok(size)
}

fn run_query<Q: TypedQuery>(reader: &Reader, query: Q) -> Result<Q::Output> {
    Ok(Q::extract_output(reader.answer_from_archive(query.into())?)?)
}

/// Reads the leaf tiles and then the notes of windows, as a worker does for a wallet.
fn measure_windows(reader: &Reader, storage: &DelayedStorage, note_count: u64) -> Result<()> {
    let get_tile = |index| Query::from(GetTile(TileId { level: 0, index, width: TILE_WIDTH as u16 }));
    let get_notes = |index: u64| {
        let positions = index * TILE_WIDTH as u64..(index + 1) * TILE_WIDTH as u64;
        Query::from(GetBucket { prefix: 0, prefix_bits: 0, positions })
    };
    let window_count = (note_count / TILE_WIDTH as u64 / TILES_PER_WINDOW).min(20);
    storage.read_count.store(0, Ordering::Relaxed);
    let start = Instant::now();
    for tiles in (0..window_count).map(|index| index * TILES_PER_WINDOW..(index + 1) * TILES_PER_WINDOW) {
        for queries in [Vec::from_iter(tiles.clone().map(get_tile)), tiles.map(get_notes).collect()] {
            run_concurrently(queries.iter(), CONCURRENT_WALLET_QUERY_COUNT, |query| {
                Ok(reader.answer_from_archive(query.clone()).map(drop)?)
            })?;
        }
    }
    let request_count = storage.read_count.load(Ordering::Relaxed);
    println!("read {window_count} windows: {:.2?}, {request_count} requests", start.elapsed());
    Ok(())
}

fn run_concurrently<T>(
    items: impl Iterator<Item = T> + Send,
    thread_count: usize,
    process_item: impl Fn(T) -> Result<()> + Sync,
) -> Result<()> {
    let items = Mutex::new(items);
    let process_items = || std::iter::from_fn(|| items.lock().ok()?.next()).try_for_each(&process_item);
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..thread_count).map(|_| scope.spawn(process_items)));
        threads.into_iter().try_for_each(|thread| thread.join().expect("a query does not panic"))
    })
}

/// A proposal resolves the references, and the collection fetches the entries with their paths.
fn measure_reveal(reader: &Reader, storage: &DelayedStorage, targets: &[PaymentReference]) -> Result<()> {
    let report_step = |name: &str, start: Instant| {
        let request_count = storage.read_count.swap(0, Ordering::Relaxed);
        println!("{name} {} payments: {:.1?}, {request_count} requests", targets.len(), start.elapsed());
    };
    storage.read_count.store(0, Ordering::Relaxed);
    let start = Instant::now();
    for page in targets.chunks(MAX_QUERY_ITEMS) {
        ensure!(
            run_query(reader, ResolveReferences(page.to_vec()))?.iter().all(Result::is_ok),
            "a reference is unknown"
        );
    }
    report_step("resolve", start);

    let fetch_chunk = |chunk: &[PaymentReference]| {
        let sequences = chunk.iter().map(|reference| reference.sequence).collect();
        let proven = run_query(reader, GetEntries { sequences, certified_checkpoint: None })?;
        ensure!(
            proven.entries.iter().map(|proven| proven.entry.to_reference()).eq(chunk.iter().copied()),
            "an entry is wrong"
        );
        Ok(proven
            .entries
            .iter()
            .try_for_each(|entry| entry.verify_inclusion(&proven.certified_checkpoint.checkpoint))?)
    };
    let start = Instant::now();
    run_concurrently(targets.chunks(CHUNK_SIZE), CONCURRENT_QUERY_COUNT, fetch_chunk)?;
    report_step("fetch", start);
    Ok(())
}
