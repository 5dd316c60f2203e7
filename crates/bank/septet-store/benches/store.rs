//! Times execution and storage alone: open-loop blocks on a real disk, then queries, an install, a restart and state transfer.

#[path = "../tests/store/consortium.rs"]
mod consortium;

use anyhow::{Result, ensure};
use clap::Parser;
use consortium::*;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::sys::{
    resource::{UsageWho, getrusage},
    time::TimeValLike,
};
use rayon::prelude::*;
use septet_crypto::{TileId, decode, encode};
use septet_ledger::{
    Genesis, Height, MAX_FREEZE_ACCOUNTS, Operation, OrderAction, Sequence,
    execution::{Block, LedgerState},
    view::*,
};
use septet_store::{BaseSource, Install, LocalDisk, Store, StoreOptions, build_base, link_base};
use std::{
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

const BLOCK_INTERVAL_MS: u64 = 30;
/// The most blocks that one sync covers when execution is behind.
const MAX_GROUP_SIZE: usize = 16;

#[derive(Parser)]
struct Arguments {
    /// Offered payments per second.
    #[arg(long, default_value_t = 100_000)]
    rate: u64,
    #[arg(long, default_value_t = 15)]
    duration_s: u64,
    #[arg(long, default_value_t = 500_000)]
    base_account_count: u64,
    #[arg(long, default_value_t = 22_000_000)]
    base_nullifier_count: u64,
    /// State transfer stops after this many entries.
    #[arg(long, default_value_t = 500_000)]
    transfer_entry_count: u64,
    /// Parent of the temporary directory. A run needs 1.1 kB per payment and 16 bytes per base nullifier.
    #[arg(long, default_value = env!("CARGO_TARGET_TMPDIR"))]
    directory: PathBuf,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let [base_path, store_path, replica_path, replay_path] =
        ["base", "store", "replica", "replay"].map(|name| directory.path().join(name));
    let base =
        SyntheticBase { account_count: arguments.base_account_count, nullifier_count: arguments.base_nullifier_count };
    let digest = measure_step("build base", base.nullifier_count, || Ok(build_base(&base_path, &base, drop)?))?;
    let (genesis, base_size) = (create_genesis(Some(digest)), sum_file_sizes(&base_path)?);
    println!("base size: {base_size} bytes");
    [&store_path, &replica_path, &replay_path].into_iter().try_for_each(|path| link_base(&base_path, path))?;

    let mut store = Store::open(&store_path, genesis.clone())?;
    generate_escrow_key(&mut store)?;
    let payment_count = run_load(&mut store, &base, &arguments)?;
    println!("disk: {} bytes per payment", (sum_file_sizes(&store_path)? - base_size) / payment_count);
    let status = std::fs::read_to_string("/proc/self/status")?;
    status.lines().filter(|line| line.starts_with("VmRSS")).for_each(|line| println!("{line}"));
    measure_queries(&store, payment_count)?;

    measure_install(&store, &directory.path().join("installed"), &genesis, base.account_count + base.nullifier_count)?;
    measure_restart(&replay_path, &genesis, &base)?;
    measure_transfer(&store, &replica_path, genesis.clone(), arguments.transfer_entry_count.min(payment_count))?;
    measure_freezes(store, &store_path, genesis, &base)
}

fn generate_escrow_key(store: &mut Store) -> Result<()> {
    let operations = create_initial_dealings(store.get_state());
    store.execute_blocks(vec![Block { height: Height(1), time_ms: 1_000, consensus_data: Vec::new(), operations }])?;
    Ok(())
}

/// Returns `block_size` new payments, a replayed payment and a double spend of a base nullifier.
fn create_block(state: &LedgerState, base: &SyntheticBase, block_index: u64, block_size: u64) -> Block {
    let first_index = block_index * block_size;
    let mut double_spend = create_payment_body(state, first_index + block_size);
    double_spend.nullifiers[1] = base.get_nullifier(block_index * 1_000_003 % base.nullifier_count);
    let indexes = (first_index..first_index + block_size).chain([first_index / 2]);
    let bodies = indexes.map(|index| create_payment_body(state, index)).chain([double_spend]);
    let (height, time_ms) = (2 + block_index, 2_000 + block_index * BLOCK_INTERVAL_MS);
    Block {
        height: Height(height),
        time_ms,
        consensus_data: Vec::new(),
        operations: bodies.map(Operation::Payment).collect(),
    }
}

/// Latency runs from a block's scheduled time until it is durable. CPU time excludes the generator thread.
fn run_load(store: &mut Store, base: &SyntheticBase, arguments: &Arguments) -> Result<u64> {
    let block_size = arguments.rate * BLOCK_INTERVAL_MS / 1_000;
    let block_count = arguments.duration_s * 1_000 / BLOCK_INTERVAL_MS;
    let (state, (sender, receiver)) = (store.get_state().clone(), mpsc::sync_channel(MAX_GROUP_SIZE));
    let (start, start_cpu_us) = (Instant::now(), read_cpu_time_us(UsageWho::RUSAGE_SELF)?);
    let get_due_time = |block_index: usize| start + Duration::from_millis((block_index as u64 + 1) * BLOCK_INTERVAL_MS);
    let mut latencies = Vec::new();
    let generator_cpu_us = thread::scope(|scope| {
        let mut blocks = receiver.into_iter();
        let generator = scope.spawn(move || {
            (0..block_count).try_for_each(|index| sender.send(create_block(&state, base, index, block_size)))?;
            read_cpu_time_us(UsageWho::RUSAGE_THREAD)
        });
        while latencies.len() < block_count as usize {
            thread::sleep(get_due_time(latencies.len()) - Instant::now());
            let due_count = (start.elapsed().as_millis() as u64 / BLOCK_INTERVAL_MS) as usize - latencies.len();
            for executed in store.execute_blocks(blocks.by_ref().take(due_count.min(MAX_GROUP_SIZE)).collect())? {
                ensure!(executed.entries.len() as u64 == block_size, "a block accepted the wrong number of payments");
                latencies.push(get_due_time(latencies.len()).elapsed());
            }
            store.get_reader().record_certified(certify_checkpoint(store.get_checkpoint()))?;
        }
        generator.join().expect("the generator does not panic")
    })?;

    let payment_count = block_size * block_count;
    let cpu_us = (read_cpu_time_us(UsageWho::RUSAGE_SELF)? - start_cpu_us - generator_cpu_us) / payment_count as f64;
    let rate = payment_count as f64 / start.elapsed().as_secs_f64();
    latencies.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|percentile| latencies[(latencies.len() - 1) * percentile / 100]);
    println!("load: {rate:.0} payments/s, {cpu_us:.1} us CPU each, latency p50 {p50:.1?} p99 {p99:.1?} max {max:.1?}");
    Ok(payment_count)
}

fn measure_queries(store: &Store, payment_count: u64) -> Result<()> {
    let (reader, state) = (store.get_reader(), store.get_state());
    let note_count = state.checkpoint.note_count;
    let indexes: Vec<_> = (0..50_000).map(|index| index * 1_000_003 % payment_count).collect();
    let create_body = |&index: &u64| create_payment_body(state, index);
    let measure = |name: &str, queries: Vec<Query>| {
        let query_count = queries.len() as u64;
        measure_step(name, query_count, || {
            Ok(queries.into_iter().try_for_each(|query| reader.answer(query).map(drop))?)
        })
    };

    let new_bodies = indexes.iter().map(|index| create_body(&(payment_count + index)));
    let probes: Vec<_> = new_bodies.map(|body| PaymentProbe::new(&body, body.compute_hash())).collect();
    measure("CheckPayments, 100 new", probes.chunks(100).map(|chunk| CheckPayments(chunk.to_vec()).into()).collect())?;
    let bodies: Vec<_> = indexes[..5_000].iter().map(create_body).collect();
    measure("FindPayment, spent", bodies.iter().map(|body| FindPayment(body.nullifiers[0]).into()).collect())?;
    let create_tile = |index| TileId { level: 0, index: index % (note_count / 256), width: 256 };
    measure("GetTile", indexes[..5_000].iter().map(|index| GetTile(create_tile(index)).into()).collect())?;
    for position_count in [1 << 10, 1 << 14, 1 << 15, 2 * payment_count] {
        let (prefix_bits, positions) =
            (position_count.ilog2() as u8 - 4, note_count.saturating_sub(position_count)..note_count);
        let create_query = |tag| GetBucket::for_tag(tag, prefix_bits, positions.clone()).into();
        let queries = bodies.iter().map(|body| create_query(&body.outputs[0].tag));
        measure(&format!("GetBucket, {position_count} positions"), queries.collect())?;
    }
    let sequences: Vec<_> = indexes.iter().map(|index| Sequence(5 + index)).collect();
    let create_page = |chunk: &[_]| GetEntries { sequences: chunk.to_vec(), certified_checkpoint: None }.into();
    measure("GetEntries, 1,024 random", sequences.chunks(1_024).map(create_page).collect())
}

/// Times a restart with an empty page cache just before a snapshot is due, after 38 s at 3,000 payments/s.
fn measure_restart(path: &Path, genesis: &Genesis, base: &SyntheticBase) -> Result<()> {
    let (block_count, block_size) = (1_266, 90);
    let options = StoreOptions { use_background_threads: false, ..StoreOptions::default() };
    let mut store = Store::open_on(Arc::new(LocalDisk::open(path)?), genesis.clone(), options)?;
    generate_escrow_key(&mut store)?;
    let state = store.get_state().clone();
    store.execute_blocks((0..block_count).map(|index| create_block(&state, base, index, block_size)).collect())?;
    let checkpoint = store.get_checkpoint();
    drop(store);
    evict_page_cache(path)?;
    let store =
        measure_step("restart, cold cache", block_count * block_size, || Ok(Store::open(path, genesis.clone())?))?;
    ensure!(store.get_checkpoint() == checkpoint);
    Ok(())
}

/// Times both sides in turn, with encoding but without a network.
fn measure_transfer(peer: &Store, replica_path: &Path, genesis: Genesis, entry_count: u64) -> Result<()> {
    let mut replica = Store::open(replica_path, genesis)?;
    measure_step("state transfer", entry_count, || {
        while replica.get_checkpoint().entry_count < entry_count {
            let response = encode(&peer.get_reader().run_query(replica.get_transfer_query())?);
            replica.import_chunk(decode(&response)?)?;
        }
        let checkpoint = replica.get_checkpoint();
        ensure!(peer.get_reader().get_checkpoint(checkpoint.height)? == Some(checkpoint));
        Ok(())
    })
}

/// Installs the base state's `key_count` keys, and then the newest snapshot of the load, with one task for each thread.
fn measure_install(peer: &Store, path: &Path, genesis: &Genesis, key_count: u64) -> Result<()> {
    let reader = peer.get_reader();
    let read_description = |height| reader.run_query(GetSnapshotPart::Description { height, offset: 0 });
    let run_tasks = |install: Install| {
        install.tasks.into_par_iter().with_max_len(1).try_for_each(|mut task| {
            while let Some(query) = task.get_query() {
                task.import_answer(&reader.run_query(query)?)?;
            }
            anyhow::Ok(())
        })
    };
    measure_step("install of the base state, per key", key_count, || {
        run_tasks(Install::start_base(Arc::new(LocalDisk::open(path)?), genesis, &read_description(Height::ZERO)?)?)
    })?;
    let Some(mut builder) = reader.start_snapshot()? else { return Ok(()) };
    let id = measure_step("snapshot, per key", 2 * peer.get_checkpoint().entry_count, || {
        Ok(std::iter::repeat_with(|| builder.run_step()).find_map(Result::transpose).expect("the steps are endless")?)
    })?;
    let mut store = Store::open(path, genesis.clone())?;
    if store.should_install(&id.checkpoint) {
        measure_step("install of the snapshot, per key", 2 * id.checkpoint.entry_count, || {
            run_tasks(store.start_install(sign_snapshot(id), &read_description(id.checkpoint.height)?)?)?;
            ensure!(store.finish_install()?.get_checkpoint() == id.checkpoint);
            Ok(())
        })?;
    }
    Ok(())
}

/// Freezes a million accounts with orders of the largest size.
fn measure_freezes(mut store: Store, store_path: &Path, genesis: Genesis, base: &SyntheticBase) -> Result<()> {
    let mut account_indexes = 0..;
    for (order_count, order_size) in [(10, MAX_FREEZE_ACCOUNTS), (100, 1)] {
        measure_step(&format!("freeze of {order_size}"), order_count, || {
            (0..order_count).try_for_each(|case_number| {
                let accounts = account_indexes.by_ref().take(order_size).map(|index| base.get_account(index)).collect();
                let order = add_approvals(create_order(&genesis, case_number, OrderAction::Freeze { accounts }));
                let (checkpoint, operations) = (store.get_checkpoint(), vec![Operation::Order(order)]);
                let (height, time_ms) = (checkpoint.height + 1, checkpoint.time_ms + genesis.freeze_interval_ms);
                store.execute_blocks(vec![Block { height, time_ms, consensus_data: Vec::new(), operations }])?;
                Ok(store.get_reader().record_certified(certify_checkpoint(store.get_checkpoint()))?)
            })
        })?;
    }
    drop(store);
    let store = measure_step("restart, full freeze list", 1, || Ok(Store::open(store_path, genesis)?))?;
    ensure!(store.get_state().freezes.get_tree().account_count() == account_indexes.start);
    Ok(())
}

fn evict_page_cache(directory: &Path) -> Result<()> {
    std::fs::read_dir(directory)?.try_for_each(|entry| {
        Ok(posix_fadvise(std::fs::File::open(entry?.path())?, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?)
    })
}

fn measure_step<T>(name: &str, item_count: u64, run_step: impl FnOnce() -> Result<T>) -> Result<T> {
    let (start, start_cpu_us) = (Instant::now(), read_cpu_time_us(UsageWho::RUSAGE_SELF)?);
    let output = run_step()?;
    let cpu_us = (read_cpu_time_us(UsageWho::RUSAGE_SELF)? - start_cpu_us) / item_count as f64;
    let (duration, item_duration) = (start.elapsed(), start.elapsed().div_f64(item_count as f64));
    println!("{name}: {item_count} in {duration:.2?}, {item_duration:.1?} and {cpu_us:.3} us CPU each");
    Ok(output)
}

fn read_cpu_time_us(scope: UsageWho) -> Result<f64> {
    let usage = getrusage(scope)?;
    Ok((usage.user_time() + usage.system_time()).num_microseconds() as f64)
}

/// A file that compaction removes meanwhile counts as empty.
fn sum_file_sizes(directory: &Path) -> Result<u64> {
    std::fs::read_dir(directory)?.map(|entry| Ok(entry?.metadata().map_or(0, |metadata| metadata.len()))).sum()
}
