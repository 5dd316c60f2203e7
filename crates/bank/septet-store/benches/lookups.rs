//! Counts the reads of nullifier lookups in a key index that has the worst shape of an old ledger: three runs in each
//! level with filters, and below them one run for each key without a filter.
//!
//! Run it on a machine whose memory is smaller than the index, which takes 15.7 bytes per key.

#[expect(dead_code, reason = "this benchmark signs no snapshot")]
#[path = "../tests/store/consortium.rs"]
mod consortium;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use consortium::*;
use septet_crypto::{Nullifier, decode, encode};
use septet_ledger::{
    Operation, PaymentBody, Rejection,
    execution::Block,
    view::{CheckPayments, PaymentCheck, PaymentProbe},
};
use septet_store::{BaseSource, LocalDisk, Store, StoreOptions, build_base, link_base};
use std::{fs, path::PathBuf, sync::Arc, time::Instant};

/// The base state's keys are in the next level. The low levels end one below it.
const MAX_FILTERED_LEVEL: u8 = 5;
/// Each block becomes one run of level 0, and four runs of a level become one of the next.
const BLOCK_COUNT: u64 = 4u64.pow(MAX_FILTERED_LEVEL as u32) - 1;
/// The filter of their keys has exactly 12 bits per key, as a large one has.
const PAYMENTS_PER_BLOCK: u64 = 64;
const PAYMENTS_PER_QUERY: usize = 50;

#[derive(Parser)]
struct Arguments {
    /// Number of keys without a filter.
    #[arg(long, default_value_t = 1_100_000_000)]
    key_count: u64,
    /// Payments that each measurement checks. Each has two nullifiers.
    #[arg(long, default_value_t = 100_000)]
    payment_count: usize,
    /// Holds the store, and keeps the keys without a filter for later runs.
    #[arg(long, default_value = env!("CARGO_TARGET_TMPDIR"))]
    directory: PathBuf,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() -> Result<()> {
    let Arguments { key_count, payment_count, directory, .. } = Arguments::parse();
    let base = SyntheticBase { account_count: 1, nullifier_count: key_count };
    let base_path = directory.join(format!("lookups-{key_count}"));
    let digest_path = base_path.with_extension("digest");
    if !digest_path.exists() {
        fs::write(&digest_path, encode(&build_base(&base_path, &base, drop)?))?;
    }
    let genesis = create_genesis(Some(decode(&fs::read(digest_path)?)?));
    let (directory, start) = (tempfile::tempdir_in(directory)?, Instant::now());
    link_base(&base_path, directory.path())?;
    let sizes = fs::read_dir(&directory)?.map(|entry| Ok(entry?.metadata()?.len()));
    let (index_size, memory_size) = (sizes.sum::<Result<u64>>()?, read_counter("/proc/meminfo", "MemTotal:")? << 10);
    println!("index: {index_size} bytes; memory: {memory_size} bytes");

    let options = StoreOptions {
        snapshot_interval_bytes: 1,
        max_filtered_level: MAX_FILTERED_LEVEL,
        use_background_threads: false,
        ..StoreOptions::default()
    };
    let mut store = Store::open_on(Arc::new(LocalDisk::open(directory.path())?), genesis, options)?;
    let dealings = create_initial_dealings(store.get_state());
    execute_block(&mut store, dealings)?;
    let state = store.get_state().clone();
    // The first bytes of the fixture's nullifiers are consecutive, which would fill a small filter unevenly.
    let create_nullifier = |()| Nullifier(derive_element("test/lookup-nullifier", rand::random()));
    let mut bodies = (0..)
        .map(|index| PaymentBody { nullifiers: [(); 2].map(create_nullifier), ..create_payment_body(&state, index) });
    for _ in 1..BLOCK_COUNT {
        execute_block(&mut store, bodies.by_ref().take(PAYMENTS_PER_BLOCK as usize).map(Operation::Payment).collect())?;
    }
    let names = fs::read_dir(&directory)?.map(|entry| Ok(entry?.file_name())).collect::<Result<Vec<_>>>()?;
    let run_count = names.iter().filter(|name| name.as_encoded_bytes().starts_with(b"keys.")).count();
    // Level 4 has 4 partitions.
    ensure!(run_count == 3 * (4 + 4), "run_count is {run_count}, expected three runs in each partition");
    println!("{run_count} runs with filters, after {:.0?}", start.elapsed());

    measure_lookups("unspent", &store, bodies.by_ref().take(payment_count), PaymentCheck::Admissible)?;
    let draw_nullifier = |()| base.get_nullifier(rand::random_range(0..key_count));
    let bodies = bodies.map(|body| PaymentBody { nullifiers: [(); 2].map(draw_nullifier), ..body });
    measure_lookups("spent", &store, bodies.take(payment_count), PaymentCheck::Rejected(Rejection::SpentNullifier))
}

fn execute_block(store: &mut Store, operations: Vec<Operation>) -> Result<()> {
    let height = store.get_checkpoint().height + 1;
    store.execute_blocks(vec![Block { height, time_ms: 1_000 + height.0, consensus_data: Vec::new(), operations }])?;
    Ok(store.get_reader().record_certified(certify_checkpoint(store.get_checkpoint()))?)
}

fn measure_lookups(
    name: &str,
    store: &Store,
    bodies: impl Iterator<Item = PaymentBody>,
    expected: PaymentCheck,
) -> Result<()> {
    let probes = Vec::from_iter(bodies.map(|body| PaymentProbe::new(&body, body.compute_hash())));
    let read_io_counters =
        || anyhow::Ok([read_counter("/proc/self/io", "syscr:")?, read_counter("/proc/self/io", "read_bytes:")?]);
    let (initial_counts, start) = (read_io_counters()?, Instant::now());
    for probes in probes.chunks(PAYMENTS_PER_QUERY) {
        let checks = store.get_reader().run_query(CheckPayments(probes.to_vec()))?;
        ensure!(checks == vec![expected.clone(); probes.len()], "the results are {checks:?}, expected {expected:?}");
    }
    let (counts, lookup_count) = (read_io_counters()?, 2.0 * probes.len() as f64);
    let [read_count, size] = [0, 1].map(|index| (counts[index] - initial_counts[index]) as f64 / lookup_count);
    let duration = start.elapsed().div_f64(lookup_count);
    println!("{name} nullifier: {read_count:.3} page reads, {size:.0} bytes from the device, {duration:.0?}");
    Ok(())
}

/// Returns the number after `label` in the file at `path`.
fn read_counter(path: &str, label: &str) -> Result<u64> {
    let text = fs::read_to_string(path)?;
    let value = text.split_whitespace().skip_while(|&word| word != label).nth(1);
    Ok(value.with_context(|| format!("{path} has no {label}"))?.parse()?)
}
