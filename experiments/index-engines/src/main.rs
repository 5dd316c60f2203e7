//! Runs one index engine under an in-memory overlay, with open-loop blocks of random keys.
#![allow(dead_code, unused_imports, reason = "the store's modules are included whole, and used in part")]

#[path = "../../../crates/bank/septet-store/src/disk/mod.rs"]
mod disk;
mod engines;
#[path = "../../../crates/bank/septet-store/src/error.rs"]
mod error;
#[path = "../../../crates/bank/septet-store/src/frame.rs"]
mod frame;
#[path = "../../../crates/bank/septet-store/src/index/mod.rs"]
mod index;

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use engines::Engine;
use index::{IndexEntry, Key};
use nix::sys::{
    resource::{UsageWho, getrusage},
    time::TimeValLike,
};
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
    thread::{self, ScopedJoinHandle},
    time::{Duration, Instant},
};

const BLOCK_INTERVAL: Duration = Duration::from_millis(30);
/// 200,000 keys per second.
const KEYS_PER_BLOCK: usize = 6_000;
const KEYS_PER_FLUSH: usize = 240_000;

#[derive(Clone, ValueEnum)]
enum EngineName {
    Fjall,
    Rocksdb,
    SortedRuns,
}

#[derive(Parser)]
struct Arguments {
    engine: EngineName,
    /// The first call creates this directory and loads the base keys. The second runs the blocks.
    directory: PathBuf,
    #[arg(long, default_value_t = 100_000_000)]
    base_key_count: u64,
    #[arg(long, default_value_t = 1_500)]
    block_count: u32,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    match arguments.engine {
        EngineName::Fjall => run_engine::<engines::Fjall>(&arguments),
        EngineName::Rocksdb => run_engine::<engines::RocksDb>(&arguments),
        EngineName::SortedRuns => run_engine::<engines::SortedRuns>(&arguments),
    }
}

/// Returns a random key in the `index`th of `key_count` equal intervals, so that base keys need no sorting.
fn derive_base_key(index: u64, key_count: u64) -> Key {
    let interval = Key::MAX / Key::from(key_count);
    interval * Key::from(index) + SmallRng::seed_from_u64(index).random_range(0..interval)
}

fn run_engine<E: Engine>(arguments: &Arguments) -> Result<()> {
    let &Arguments { ref directory, base_key_count, block_count, .. } = arguments;
    if !directory.exists() {
        let entries =
            (0..base_key_count).map(|index| IndexEntry { key: derive_base_key(index, base_key_count), value: 0 });
        E::load_base(directory, base_key_count, entries)?;
        let size = list_file_sizes(directory)?.values().sum::<u64>() as f64 / base_key_count as f64;
        println!("load: {:.3} us CPU and {size:.1} bytes per key", read_cpu_time_us()? / base_key_count as f64);
        return Ok(());
    }
    let base_files = list_file_sizes(directory)?;
    let engine = E::open(directory)?;
    let start_cpu_us = read_cpu_time_us()?;
    let mut latencies = run_blocks(&engine, base_key_count, block_count)?;
    let cpu_us = (read_cpu_time_us()? - start_cpu_us) / (latencies.len() * KEYS_PER_BLOCK) as f64;
    drop(engine);
    latencies.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|percentile| latencies[(latencies.len() - 1) * percentile / 100]);
    let mut new_files = list_file_sizes(directory)?;
    new_files.retain(|path, _| !base_files.contains_key(path));
    let (new_mb, rss_mb) = (new_files.values().sum::<u64>() >> 20, getrusage(UsageWho::RUSAGE_SELF)?.max_rss() >> 10);
    println!("run: {cpu_us:.2} us CPU per key, latency p50 {p50:.1?} p99 {p99:.1?} max {max:.1?}");
    println!("run: {new_mb} MiB in new files, peak RSS {rss_mb} MiB");
    Ok(())
}

/// Each block looks up its new keys, one base key and one key of an earlier block, and then inserts the new keys.
fn run_blocks(engine: &impl Engine, base_key_count: u64, block_count: u32) -> Result<Vec<Duration>> {
    let generate_keys = |height: u32| SmallRng::seed_from_u64(!u64::from(height)).random_iter::<Key>();
    let (mut overlay, mut sealed_overlay) = (BTreeMap::<Key, u64>::new(), Arc::new(BTreeMap::new()));
    let (start, mut latencies) = (Instant::now(), Vec::new());
    thread::scope(|scope| {
        let mut flush: Option<ScopedJoinHandle<Result<()>>> = None;
        for height in 1..=block_count {
            let due_time = start + BLOCK_INTERVAL * height;
            thread::sleep(due_time - Instant::now());
            let base_key = derive_base_key(u64::from(height) * 1_000_003 % base_key_count, base_key_count);
            let old_keys: Vec<_> = generate_keys(height / 2).take((height > 1).into()).chain([base_key]).collect();
            let mut keys: Vec<_> = generate_keys(height).take(KEYS_PER_BLOCK).chain(old_keys.clone()).collect();
            keys.sort_unstable();
            keys.retain(|key| !overlay.contains_key(key) && !sealed_overlay.contains_key(key));
            ensure!(keys.len() - engine.count_present(&keys)? == KEYS_PER_BLOCK, "wrong lookup in block {height}");
            overlay.extend(
                keys.into_iter().filter(|key| !old_keys.contains(key)).zip(u64::from(height) * KEYS_PER_BLOCK as u64..),
            );
            if overlay.len() >= KEYS_PER_FLUSH && flush.as_ref().is_none_or(|flush| flush.is_finished()) {
                flush.map(|flush| flush.join().expect("a flush does not panic")).transpose()?;
                sealed_overlay = Arc::new(std::mem::take(&mut overlay));
                let entries = sealed_overlay.clone();
                flush = Some(scope.spawn(move || {
                    engine.ingest_entries(entries.iter().map(|(&key, &value)| IndexEntry { key, value }))
                }));
            }
            latencies.push(due_time.elapsed());
        }
        Ok(latencies)
    })
}

fn read_cpu_time_us() -> Result<f64> {
    let usage = getrusage(UsageWho::RUSAGE_SELF)?;
    Ok((usage.user_time() + usage.system_time()).num_microseconds() as f64)
}

fn list_file_sizes(directory: &Path) -> Result<BTreeMap<PathBuf, u64>> {
    let entries: Vec<_> = walkdir::WalkDir::new(directory).into_iter().collect::<Result<_, _>>()?;
    entries.into_iter().map(|entry| Ok((entry.path().to_owned(), entry.metadata()?.len()))).collect()
}
