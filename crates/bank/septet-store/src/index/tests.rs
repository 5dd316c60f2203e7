use super::*;
use crate::MemoryDisk;
use proptest::{
    collection::{btree_map, vec},
    prelude::*,
};
use rand::{RngExt, SeedableRng};
use std::sync::atomic::AtomicBool;

/// Inserts `entries` in batches of `batch_size`, and flushes and compacts before each batch.
fn list_values(entries: Vec<IndexEntry>) -> Vec<u64> {
    entries.into_iter().map(|entry| entry.value).collect()
}

fn build_index(key_kind: KeyKind, entries: &[IndexEntry], batch_size: usize, max_filtered_level: u8) -> Result<Index> {
    let directory = Directory::new(Arc::new(MemoryDisk::default()));
    let index = Index::open(&directory, "test", key_kind, Vec::new(), max_filtered_level)?;
    for batch in entries.chunks(batch_size) {
        index.apply_change(index.write_sealed_overlay()?);
        while let Some(change) = index.merge_runs_from(ALL_LEVELS, &AtomicBool::new(false))? {
            index.apply_change(change).iter().try_for_each(|name| directory.remove_file(name))?;
        }
        index.seal_overlay();
        index.insert_entries(batch.to_vec());
    }
    Ok(index)
}

#[test]
fn finds_every_key_in_partitioned_levels() -> Result<()> {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let entries: Vec<_> = (0..30_000).map(|value| IndexEntry { key: rng.random(), value }).collect();
    let index = build_index(KeyKind::Unique, &entries, 20, 6)?;
    assert_eq!(index.list_runs().iter().filter(|run| run.partition.level == 5).count(), 16);

    let keys: Vec<_> = entries.iter().flat_map(|entry| [entry.key, entry.key ^ (1 << 60)]).collect();
    let expected: Vec<_> = entries.iter().flat_map(|entry| [Some(entry.value), None]).collect();
    assert_eq!(index.find_values(&keys)?, expected);
    Ok(())
}

fn create_random_entries(count: u64) -> Vec<IndexEntry> {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    (0..count).map(|value| IndexEntry { key: rng.random(), value }).collect()
}

fn assert_finds_entries<'a>(index: &Index, entries: impl Iterator<Item = &'a IndexEntry>) -> Result<()> {
    let pairs = entries.flat_map(|entry| [(entry.key, Some(entry.value)), (entry.key ^ 1, None)]);
    let (keys, expected): (Vec<_>, Vec<_>) = pairs.unzip();
    assert!(index.find_values(&keys)? == expected);
    Ok(())
}

/// In tests, the lower tier holds 65,536 keys. It is empty or full in turn once the upper tier exists.
#[test]
fn reads_about_one_page_per_lookup_and_tier_beyond_the_filtered_levels() -> Result<()> {
    const BATCH_SIZE: u64 = 250;
    for (spill_count, tier_count) in [(3, 1), (47, 2)] {
        // The last batches stay in the overlays, and each of the low levels has three runs.
        let entries = create_random_entries(BATCH_SIZE * (spill_count * 64 + 63 + 2));
        let index = build_index(KeyKind::Unique, &entries, BATCH_SIZE as usize, 3)?;
        assert_eq!(index.list_runs().iter().filter(|run| run.partition.level <= 3).count(), 9);

        let absent_keys = Vec::from_iter(entries.iter().take(50_000).map(|entry| entry.key.reverse_bits()));
        let read_count = index.contents.read().runs.probe_filters(&absent_keys).len();
        assert!((tier_count * 50_000..tier_count * 50_000 + 5_000).contains(&read_count), "read_count is {read_count}");
        assert_finds_entries(&index, entries.iter().step_by(7))?;
    }
    Ok(())
}

/// Merging every spill with all keys, as a single tier needs, would write each key 24 times in the unfiltered levels.
#[test]
fn bounds_the_rewrites_of_the_tiers_with_concurrent_merges() -> Result<()> {
    let entries = create_random_entries(48 * 16_000);
    let directory = Directory::new(Arc::new(MemoryDisk::default()));
    let index = Index::open(&directory, "test", KeyKind::Unique, Vec::new(), 1)?;
    let written_count = AtomicU64::new(0);
    let merge_all = || -> Result<()> {
        while let Some(change) = index.merge_runs_from(ALL_LEVELS, &AtomicBool::new(false))? {
            written_count.fetch_add(change.added.iter().map(|run| run.descriptor.entry_count).sum(), Ordering::Relaxed);
            index.apply_change(change).iter().try_for_each(|name| directory.remove_file(name))?;
        }
        Ok(())
    };
    for batch in entries.chunks(4_000) {
        index.insert_entries(batch.to_vec());
        index.seal_overlay();
        index.apply_change(index.write_sealed_overlay()?);
        std::thread::scope(|scope| {
            let threads = [(); 3].map(|()| scope.spawn(merge_all));
            assert_finds_entries(&index, entries[..=batch[0].value as usize].iter().step_by(997))?;
            threads.into_iter().try_for_each(|thread| thread.join().unwrap())
        })?;
    }
    merge_all()?;
    assert!(written_count.into_inner() < 9 * entries.len() as u64);
    assert_eq!(index.list_runs().iter().map(|run| run.entry_count).sum::<u64>(), entries.len() as u64);
    assert_finds_entries(&index, entries.iter().step_by(7))
}

#[test]
fn reads_a_removed_run_whose_descriptor_has_left_the_cache() -> Result<()> {
    let entries = create_random_entries(40_000);
    let index = build_index(KeyKind::Unique, &entries, 1_000, 0)?;
    let old_runs = index.contents.read().runs.clone();
    let change = RunChange { added: Vec::new(), source: RunSource::Runs(index.list_runs()) };
    index.apply_change(change).iter().try_for_each(|name| index.directory.remove_file(name))?;
    let (keys, mut values) = (Vec::from_iter(entries[..30_000].iter().map(|entry| entry.key)), vec![None; 30_000]);
    old_runs.find_values(&keys, &mut values)?;
    assert!(values.into_iter().eq((0..30_000).map(Some)));
    Ok(())
}

/// Writes the sorted `entries` as the only run of an index that loads no metadata.
fn open_unloaded_run(disk: &MemoryDisk, partition: Partition, entries: &[IndexEntry]) -> Result<Index> {
    let directory = Directory::new(Arc::new(disk.clone()));
    let mut writer = RunWriter::create(&directory, "test.0".into(), KeyKind::Unique, partition, entries.len() as u64)?;
    entries.iter().try_for_each(|&entry| writer.push(entry))?;
    Index::open(&directory, "test", KeyKind::Unique, vec![writer.finish()?], 0)
}

/// A lookup that loaded all first keys would meet the wrong checksum of their frame, and rewrite it.
#[test]
fn finds_the_pages_of_a_large_partitioned_run_without_loading_its_first_keys() -> Result<()> {
    let (disk, partition) = (MemoryDisk::default(), Partition::for_key(5, Key::MAX / 3));
    let mut entries = create_random_entries(300_000);
    let first_key = *partition.get_key_range().start();
    entries.iter_mut().for_each(|entry| entry.key = first_key | entry.key >> partition.get_prefix_bits());
    entries.sort_unstable();
    let index = open_unloaded_run(&disk, partition, &entries)?;
    let offset = index.list_runs()[0].first_keys_range.start;
    assert!(offset > 1_000 * page::PAGE_SIZE as u64);
    index.directory.open_file("test.0")?.write_at(offset, &[0; 4])?;
    let write_count = disk.get_write_count();
    assert_finds_entries(&index, entries.iter().step_by(7))?;
    assert_eq!(disk.get_write_count(), write_count);
    Ok(())
}

#[test]
fn never_misses_a_key_because_of_a_torn_or_misdirected_page() -> Result<()> {
    const SIZE: usize = page::PAGE_SIZE;
    let mut entries = create_random_entries(1_000);
    entries.sort_unstable();
    let pairs = itertools::iproduct!(0..4, 0..4).filter(|(source, target)| source != target);
    for ((source, target), size) in itertools::iproduct!(pairs, [512, SIZE]) {
        let index = open_unloaded_run(&MemoryDisk::default(), Partition { level: 1, prefix: 0 }, &entries)?;
        let file = index.directory.open_file("test.0")?;
        file.write_at((target * SIZE) as u64, &file.read_bytes((source * SIZE) as u64, size)?)?;
        let mut failure_count = 0;
        for entry in &entries {
            match index.find_values(&[entry.key]) {
                Err(StoreError::DamagedIndex { page, .. }) if page == target => failure_count += 1,
                result => assert_eq!(result?, [Some(entry.value)]),
            }
        }
        assert!(failure_count > 0 && index.has_damaged_run());
    }
    Ok(())
}

#[test]
fn never_misses_a_key_because_of_a_damaged_first_key_on_the_disk() -> Result<()> {
    let mut entries = create_random_entries(2_000);
    entries.sort_unstable();
    for (page, first_key) in (0..7).flat_map(|page| [(page, 0), (page, Key::MAX), (page, entries[700].key)]) {
        let directory = Directory::new(Arc::new(MemoryDisk::default()));
        let partition = Partition { level: 1, prefix: 0 };
        let mut writer = RunWriter::create(&directory, "test.0".into(), KeyKind::Unique, partition, 2_000)?;
        entries.iter().try_for_each(|&entry| writer.push(entry))?;
        let descriptor = writer.finish()?;
        let offset = descriptor.first_keys_range.start + 13 + 16 * page;
        directory.open_file("test.0")?.write_at(offset, &first_key.to_le_bytes())?;
        assert_finds_entries(&Index::open(&directory, "test", KeyKind::Unique, vec![descriptor], 0)?, entries.iter())?;
    }
    Ok(())
}

#[test]
fn merges_each_partition_with_the_runs_without_filters() -> Result<()> {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let entries: Vec<_> = (0..30_000).map(|value| IndexEntry { key: rng.random(), value }).collect();
    let index = build_index(KeyKind::Unique, &entries, 8, 5)?;
    let mut runs = index.list_runs();
    runs.retain(|run| run.partition.level > 4);
    for entry in &entries[..1_000] {
        assert_eq!(runs.iter().filter(|run| run.partition.get_key_range().contains(&entry.key)).count(), 1);
    }
    let values = index.find_values(&Vec::from_iter(entries.iter().map(|entry| entry.key)))?;
    assert!(values.into_iter().eq(entries.iter().map(|entry| Some(entry.value))));
    Ok(())
}

#[test]
fn reads_no_run_after_a_complete_page() -> Result<()> {
    let entries: Vec<_> = (0..400).map(|value| IndexEntry { key: 7, value }).collect();
    let index = build_index(KeyKind::Repeated, &entries, 100, 0)?;
    let second_run = index.list_runs().into_iter().find(|run| run.value_range.start == 100).unwrap();
    // Every read of the truncated run fails.
    index.directory.open_file(&second_run.file_name)?.set_size(0)?;
    assert_eq!(list_values(index.scan_entries(7..=7, 0..400, 100)?), Vec::from_iter(0..100));
    assert!(index.scan_entries(7..=7, 0..400, 101).is_err());
    Ok(())
}

fn generate_skewed_key() -> impl Strategy<Value = Key> {
    prop_oneof![any::<Key>(), 0..2_000u128, Key::MAX - 2_000..=Key::MAX]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn finds_the_same_values_as_a_map(
        model in btree_map(generate_skewed_key(), prop_oneof![0..300u64, 0..u64::MAX], 0..2_000),
        other_keys in vec(generate_skewed_key(), 100),
        batch_size in 3..700usize,
        max_filtered_level in 0..4u8,
    ) {
        let mut entries: Vec<_> = model.iter().map(|(&key, &value)| IndexEntry { key, value }).collect();
        entries.sort_by_key(|entry| entry.value);
        let index = build_index(KeyKind::Unique, &entries, batch_size, max_filtered_level)?;
        let keys: Vec<_> = model.keys().copied().chain(other_keys).collect();
        let expected: Vec<_> = keys.iter().map(|key| model.get(key).copied()).collect();
        prop_assert_eq!(index.find_values(&keys)?, expected);
    }

    #[test]
    fn scans_the_same_values_as_a_list(
        keys in vec(prop_oneof![Just(7), 0..20u128], 0..10_000),
        (first_key, last_key) in (0..10u128).prop_flat_map(|first_key| (Just(first_key), first_key..20)),
        (first_value, end_value) in (0..5_000u64, 5_000..10_000u64),
        batch_size in 30..3_000usize,
        limit in 1..5_000usize,
    ) {
        let entries: Vec<_> = keys.into_iter().zip(0..).map(|(key, value)| IndexEntry { key, value }).collect();
        let index = build_index(KeyKind::Repeated, &entries, batch_size, 0)?;
        let values = entries.iter().filter(|entry| (first_key..=last_key).contains(&entry.key)).map(|entry| entry.value);
        let expected: Vec<_> = values.filter(|value| (first_value..end_value).contains(value)).take(limit).collect();
        prop_assert_eq!(list_values(index.scan_entries(first_key..=last_key, first_value..end_value, limit)?), expected);
    }
}
