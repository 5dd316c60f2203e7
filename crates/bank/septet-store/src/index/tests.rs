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
        while let Some(change) = index.merge_runs(&AtomicBool::new(false))? {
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
    let index = build_index(KeyKind::Unique, &entries, 20, 5)?;
    assert_eq!(index.list_runs().iter().filter(|run| run.partition.level == 5).count(), 16);

    let keys: Vec<_> = entries.iter().flat_map(|entry| [entry.key, entry.key ^ (1 << 60)]).collect();
    let expected: Vec<_> = entries.iter().flat_map(|entry| [Some(entry.value), None]).collect();
    assert_eq!(index.find_values(&keys)?, expected);
    Ok(())
}

/// As after a year, the index has 47 times as many keys as its levels with filters can hold.
#[test]
fn reads_about_one_page_per_lookup_beyond_the_filtered_levels() -> Result<()> {
    const BATCH_SIZE: usize = 250;
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    // The last batches stay in the overlays, and each filtered level has three runs.
    let entry_count = BATCH_SIZE * (47 * 64 + 63 + 2);
    let entries: Vec<_> = (0..entry_count as u64).map(|value| IndexEntry { key: rng.random(), value }).collect();
    let index = build_index(KeyKind::Unique, &entries, BATCH_SIZE, 2)?;
    assert_eq!(index.list_runs().iter().filter(|run| run.partition.level <= 2).count(), 9);

    let absent_keys: Vec<Key> = (0..100_000).map(|_| rng.random()).collect();
    let read_count = index.contents.read().runs.probe_filters(&absent_keys).len();
    println!("{read_count} page reads for 100,000 lookups in {} runs", index.list_runs().len());
    assert!((100_000..110_000).contains(&read_count), "read_count is {read_count}");
    let sample = entries.iter().step_by(7);
    let values = index.find_values(&Vec::from_iter(sample.clone().map(|entry| entry.key)))?;
    assert!(values.into_iter().eq(sample.map(|entry| Some(entry.value))));
    Ok(())
}

#[test]
fn merges_each_partition_with_the_runs_without_filters() -> Result<()> {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let entries: Vec<_> = (0..30_000).map(|value| IndexEntry { key: rng.random(), value }).collect();
    let index = build_index(KeyKind::Unique, &entries, 8, 4)?;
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
