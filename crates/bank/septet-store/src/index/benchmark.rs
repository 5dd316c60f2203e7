//! Measures a key index of any size on a real disk. `journal/age.md` has the results.
//!
//! All runs are hard links to one file, and only its partition is looked up, so a large index takes little space.
//! The page cache serves every read, and the results leave out the device's latency.

use super::*;
use crate::LocalDisk;
use rand::{RngExt as _, SeedableRng as _};
use std::{fs, sync::atomic::AtomicBool, time::Instant};

const LOOKUP_COUNT: usize = 400_000;

fn read_status_mb(label: &str) -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    status.split_whitespace().skip_while(|&word| word != label).nth(1).unwrap().parse::<u64>().unwrap() >> 10
}

fn write_run(directory: &Directory, name: String, partition: Partition, key_count: u64) -> Result<RunDescriptor> {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(partition.prefix ^ name.bytes().map(u64::from).sum::<u64>());
    let first_key = *partition.get_key_range().start();
    let mut keys =
        Vec::from_iter((0..key_count).map(|_| first_key | rng.random::<Key>() >> partition.get_prefix_bits()));
    keys.par_sort_unstable();
    let mut writer = RunWriter::create(directory, name, KeyKind::Unique, partition, key_count)?;
    keys.into_iter().try_for_each(|key| writer.push(IndexEntry { key, value: key as u64 >> 28 }))?;
    writer.finish()
}

#[test]
#[ignore = "a measurement; SEPTET_KEY_COUNT sets the size of the index, and TMPDIR its disk"]
fn measure_open_and_lookups() -> Result<()> {
    let key_count: u64 = std::env::var("SEPTET_KEY_COUNT").map_or(11_000_000_000, |count| count.parse().unwrap());
    // The limit of a run outside tests is 2^25 keys.
    let level = (6..11).find(|&level| key_count >> (2 * (level - 3)) <= 1 << 25).unwrap_or(11);
    let partition = Partition { level, prefix: 0 };
    let path = tempfile::tempdir().unwrap();
    let directory = Directory::new(Arc::new(LocalDisk::open(path.path())?));
    let first = write_run(&directory, "keys.0".into(), partition, key_count >> partition.get_prefix_bits())?;
    let link_run = |prefix| {
        // ext4 allows 65,000 links to one file.
        let (file_name, source) =
            (format!("keys.{prefix}"), path.path().join(format!("keys.{}", prefix / 60_000 * 60_000)));
        match prefix % 60_000 {
            0 => fs::copy(path.path().join("keys.0"), source).map(drop).unwrap(),
            _ => fs::hard_link(source, path.path().join(&file_name)).unwrap(),
        }
        RunDescriptor { file_name, partition: Partition { level, prefix }, ..first.clone() }
    };
    let runs = Vec::from_iter((1..1 << partition.get_prefix_bits()).map(link_run).chain([first.clone()]));
    let (run_count, initial_mb, start) = (runs.len(), read_status_mb("RssAnon:"), Instant::now());
    let index = Index::open(&directory, "keys", KeyKind::Unique, runs, 6)?;
    let (duration, memory_mb) = (start.elapsed(), read_status_mb("RssAnon:").saturating_sub(initial_mb));
    let descriptor_count = fs::read_dir("/proc/self/fd").unwrap().count();
    println!("{key_count} keys, {run_count} runs: open {duration:.2?}, {memory_mb} MB, {descriptor_count} descriptors");

    let keys = Vec::from_iter((0..LOOKUP_COUNT).map(|_| rand::random::<Key>() >> partition.get_prefix_bits()));
    let start = Instant::now();
    for keys in keys.chunks(100) {
        assert!(index.find_values(keys)?.iter().all(Option::is_none));
    }
    println!("lookup of an absent key on one thread: {:.2?}", start.elapsed() / LOOKUP_COUNT as u32);
    Ok(())
}

#[test]
#[ignore = "a measurement; TMPDIR sets its disk"]
fn measure_parallel_merges() -> Result<()> {
    const RUN_KEY_COUNT: u64 = 2_000_000;
    for thread_count in [1, 3] {
        let path = tempfile::tempdir().unwrap();
        let directory = Directory::new(Arc::new(LocalDisk::open(path.path())?));
        let create_run = |number: u64| {
            write_run(&directory, format!("keys.{number}"), Partition { level: 4, prefix: number / 4 }, RUN_KEY_COUNT)
        };
        let index =
            Index::open(&directory, "keys", KeyKind::Unique, (0..12).map(create_run).collect::<Result<_>>()?, 6)?;
        let merge_all = || {
            while let Some(change) = index.merge_runs_from(LARGE_LEVELS, &AtomicBool::new(false)).unwrap() {
                index.apply_change(change);
            }
        };
        let start = Instant::now();
        std::thread::scope(|scope| (0..thread_count).for_each(|_| _ = scope.spawn(merge_all)));
        let rate = (12 * RUN_KEY_COUNT) as f64 / start.elapsed().as_secs_f64() / 1e6;
        println!("{thread_count} threads merge {rate:.1} million keys/s");
    }
    Ok(())
}
