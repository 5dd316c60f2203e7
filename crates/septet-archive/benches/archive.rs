//! Archives a ledger on a real disk, and times the ledger reads of a reveal at a fixed latency per request.

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::Parser;
use rand::seq::IndexedRandom;
use septet_archive::ArchiveStorage;
use septet_config::ArchiveConfig;
use septet_fixtures::{certify_checkpoint, create_genesis, create_initial_dealings, create_payment_body};
use septet_ledger::{
    Operation, PaymentReference,
    execution::Block,
    view::{GetEntries, MAX_QUERY_ITEMS, ResolveReferences, TypedQuery},
};
use septet_store::{ArchiveOptions, Archiver, ObjectStorage, Reader, Store};
use std::{
    fs, io,
    ops::Range,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

/// The blocks of 3,000 payments/s.
const PAYMENTS_PER_BLOCK: u64 = 100;
const BLOCKS_PER_SYNC: u64 = 100;
/// A collector asks for this many entries in one query, and the validator runs this many queries at a time.
const CHUNK_SIZE: usize = 1_024;
const CONCURRENT_QUERY_COUNT: usize = 4;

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
    latency: Duration,
    read_count: AtomicU64,
}

impl ObjectStorage for DelayedStorage {
    fn write_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        thread::sleep(self.latency);
        self.inner.write_object(name, bytes)
    }

    fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        thread::sleep(self.latency);
        self.inner.read_range(name, range)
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

    let targets = Vec::from_iter(archived.sample(&mut rand::rng(), arguments.target_count).copied());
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
    thread::scope(|scope| {
        let shares = targets.chunks(targets.len().div_ceil(CONCURRENT_QUERY_COUNT));
        let threads =
            Vec::from_iter(shares.map(|share| scope.spawn(move || share.chunks(CHUNK_SIZE).try_for_each(fetch_chunk))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("a query does not panic"))
    })?;
    report_step("fetch", start);
    Ok(())
}
