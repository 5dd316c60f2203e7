//! The sharded index against a map in memory. `tests/store/shards.rs` has the tests with a ledger.

use super::{client::MIN_HEDGE_DELAY, map::assign_machines, messages::Request, *};
use crate::{
    Disk, MemoryDisk, StoreError, StoreOptions,
    disk::Directory,
    index::{ALL_LEVELS, IndexEntry, Key},
    tables::Tables,
};
use rand::{RngExt as _, SeedableRng as _, seq::IndexedRandom as _};
use rand_chacha::ChaCha8Rng;
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

fn list_names(numbers: impl IntoIterator<Item = usize>) -> Vec<String> {
    numbers.into_iter().map(|number| format!("machine-{number}")).collect()
}

struct TestIndex {
    tables: Tables,
    shards: Arc<MemoryShards>,
    expected: BTreeMap<Key, u64>,
    rng: ChaCha8Rng,
}

impl TestIndex {
    fn new(seed: u64, machine_count: usize) -> Self {
        let shards = Arc::new(MemoryShards::default());
        shards.set_machines(list_names(0..machine_count));
        Self::with_link(seed, shards.clone(), shards)
    }

    fn with_link(seed: u64, shards: Arc<MemoryShards>, link: Arc<dyn ShardLink>) -> Self {
        let directory = Directory::new(attach_shard_link(Arc::new(MemoryDisk::default()), link));
        let genesis = septet_fixtures::create_genesis(None);
        let tables = Tables::open(directory, genesis, &StoreOptions::deterministic(), None).unwrap();
        Self { tables, shards, expected: BTreeMap::new(), rng: ChaCha8Rng::seed_from_u64(seed) }
    }

    /// Adds `count` random keys with `zero_bit_count` leading zeros, and takes a snapshot.
    fn add_keys(&mut self, count: usize, zero_bit_count: u32) {
        let values = self.expected.len() as u64..(self.expected.len() + count) as u64;
        let entries =
            Vec::from_iter(values.map(|value| IndexEntry { key: self.rng.random::<Key>() >> zero_bit_count, value }));
        self.expected.extend(entries.iter().map(|entry| (entry.key, entry.value)));
        let (index, mut snapshot) = (&self.tables.keys, self.tables.get_snapshot());
        index.insert_entries(entries);
        index.seal_overlay();
        snapshot.executor.state.checkpoint.entry_count = self.expected.len() as u64;
        self.tables.commit_changes(Some(snapshot), vec![(index, index.write_sealed_overlay().unwrap())]).unwrap();
        while let Some(change) = index.merge_runs_from(ALL_LEVELS, &false.into()).unwrap() {
            self.tables.commit_changes(None, vec![(index, change)]).unwrap();
        }
    }

    fn run_pass(&self) -> ShardReport {
        balance_shards(&self.tables, &false.into()).unwrap();
        self.shards.get_report().unwrap()
    }

    #[track_caller]
    fn complete_shards(&self) {
        let report = self.run_pass();
        assert_eq!((report.incomplete_shard_count, report.problems), (0, Vec::new()));
        let expected_counts =
            if report.machines.is_empty() { [0, self.expected.len()] } else { [self.expected.len(), 0] };
        assert_eq!([report.sharded_key_count, report.local_key_count], expected_counts.map(|count| count as u64));
    }

    /// Panics on a wrong answer, and returns the error of a refusal.
    #[track_caller]
    fn check_reads(&self) -> Result<(), StoreError> {
        let keys = Vec::from_iter(self.expected.keys().flat_map(|&key| [key, key ^ 1]));
        let expected_values = keys.iter().map(|key| self.expected.get(key).copied());
        assert!(self.tables.keys.find_values(&keys)?.into_iter().eq(expected_values));
        let (keys, values) = (Key::MAX >> 20..=Key::MAX / 3 * 2, 5..self.expected.len() as u64 * 9 / 10);
        let actual = self.tables.keys.read_sorted(keys.clone(), values.clone(), |entries| {
            Vec::from_iter(entries.filter(|entry| values.contains(&entry.value)).map(|entry| (entry.key, entry.value)))
        })?;
        let expected = self.expected.range(keys).map(|(&key, &value)| (key, value));
        assert!(actual.into_iter().eq(expected.filter(|(_, value)| values.contains(value))));
        Ok(())
    }

    fn count_copies(&self, machine: &str) -> usize {
        self.shards.get_disk(machine).list_files().unwrap().iter().filter(|name| name.ends_with(".manifest")).count()
    }
}

#[test]
fn assigns_two_machines_evenly_and_moves_few_copies() {
    for count in 2..=32 {
        let (machines, max_count) = (list_names(0..count), (2 * SHARD_COUNT).div_ceil(count) + 1);
        let assignment = assign_machines(&machines);
        assert!(assignment.iter().all(|pair| pair.len() == 2 && pair[0] != pair[1]));
        let count_copies = |machine| assignment.iter().filter(|pair| pair.contains(machine)).count();
        assert!(machines.iter().all(|machine| count_copies(machine) <= max_count), "count is {count}");
        assert_eq!(assign_machines(&list_names((0..count).rev())), assignment);
        let next_assignment = assign_machines(&list_names(0..=count));
        let pairs = assignment.iter().zip(&next_assignment);
        let moved_count: usize = pairs.map(|(old, new)| new.iter().filter(|name| !old.contains(name)).count()).sum();
        assert!(moved_count <= max_count + 20, "adding a machine to {count} moves {moved_count} copies");
    }
}

#[test]
fn answers_correctly_while_any_one_machine_fails_and_the_list_changes() {
    for seed in 0..8 {
        let mut index = TestIndex::new(seed, 2 + seed as usize);
        let (all_machines, mut old_disks) = (list_names(0..10), Vec::new());
        for _ in 0..12 {
            index.add_keys(100, 0);
            let machines = index.shards.list_machines().unwrap();
            let machine = machines.choose(&mut index.rng).unwrap_or(&all_machines[0]);
            let disk = index.shards.get_disk(machine);
            old_disks.push(disk.copy_after_power_loss());
            match index.rng.random_range(0..5) {
                0 => index.shards.set_fault(machine, Some(ShardFault::Paused)),
                1 => index.shards.set_fault(machine, Some(ShardFault::StoppedAfter(index.rng.random_range(0..60)))),
                2 => {
                    disk.fail_writes_from(disk.get_write_count() + index.rng.random_range(0..300), io::ErrorKind::Other)
                }
                3 => index.shards.replace_disk(machine, MemoryDisk::default()),
                // This can be another machine's disk too.
                _ => index
                    .shards
                    .replace_disk(machine, old_disks.choose(&mut index.rng).unwrap().copy_after_power_loss()),
            }
            index.check_reads().unwrap();
            if index.rng.random() {
                let count = *[0, 2, 3, 5, 8].choose(&mut index.rng).unwrap();
                index.shards.set_machines(all_machines.sample(&mut index.rng, count).cloned().collect());
            }
            for _ in 0..2 {
                index.run_pass();
                index.check_reads().unwrap();
                index.add_keys(50, 0);
            }
            index.shards.set_fault(machine, None);
            index.shards.replace_disk(machine, index.shards.get_disk(machine).copy_after_torn_writes(seed));
            index.check_reads().unwrap();
            index.complete_shards();
            index.check_reads().unwrap();
            let machines = index.shards.list_machines().unwrap();
            let copy_count: usize = machines.iter().map(|machine| index.count_copies(machine)).sum();
            assert_eq!(copy_count, if machines.is_empty() { 0 } else { 2 * SHARD_COUNT });
        }
    }
}

#[test]
fn refuses_instead_of_answering_from_an_empty_old_or_diverged_disk() {
    let (mut index, mut other_index) = (TestIndex::new(1, 2), TestIndex::new(2, 2));
    let mut disks = vec![MemoryDisk::default()];
    for _ in 0..2 {
        for index in [&mut index, &mut other_index] {
            disks.push(index.shards.get_disk("machine-0").copy_after_power_loss());
            index.add_keys(1_000, 0);
            index.complete_shards();
        }
    }
    disks.push(other_index.shards.get_disk("machine-0").copy_after_power_loss());
    other_index.add_keys(1_000, 0);
    other_index.complete_shards();
    disks.push(other_index.shards.get_disk("machine-0"));
    for disk in disks {
        index.shards.set_fault("machine-1", Some(ShardFault::Stopped));
        index.check_reads().unwrap();
        index.shards.replace_disk("machine-0", disk);
        for _ in 0..2 {
            assert!(matches!(index.check_reads(), Err(StoreError::ShardUnavailable { .. })));
            assert_eq!(index.run_pass().incomplete_shard_count, SHARD_COUNT);
        }
        index.shards.set_fault("machine-1", None);
        index.complete_shards();
    }
}

#[test]
fn keeps_the_keys_that_would_have_one_copy() {
    let mut index = TestIndex::new(1, 2);
    index.add_keys(500, 0);
    index.complete_shards();
    index.shards.set_fault("machine-0", Some(ShardFault::Stopped));
    index.add_keys(300, 0);
    let report = index.run_pass();
    assert_eq!((report.sharded_key_count, report.local_key_count), (500, 300));
    assert_eq!(report.problems, ["machine-0: not connected"]);
}

#[test]
fn moves_and_repairs_a_shard_of_several_pages() {
    let mut index = TestIndex::new(1, 2);
    index.add_keys(150_000, 6);
    index.complete_shards();
    // Each copy has a damaged page, in another part of the shard.
    for (machine, position) in [("machine-0", 1), ("machine-1", 9)] {
        let disk = index.shards.get_disk(machine);
        let runs = Vec::from_iter(disk.list_files().unwrap().into_iter().filter(|name| name.starts_with("shard-00-")));
        disk.open_file(&runs[runs.len() * position / 10]).unwrap().write_at(100, &[0xff; 8]).unwrap();
        ShardStore::open_on(Arc::new(disk.clone()), 0).unwrap().scan_copies(|| {});
        index.shards.replace_disk(machine, disk);
    }
    let count_marks = |index: &TestIndex| {
        let names =
            list_names(0..2).into_iter().flat_map(|machine| index.shards.get_disk(&machine).list_files().unwrap());
        names.filter(|name| name.starts_with("damaged.")).count()
    };
    assert_eq!(count_marks(&index), 2);
    index.complete_shards();
    assert_eq!(count_marks(&index), 0);
    for machines in [list_names(0..2), list_names(2..4), Vec::new()] {
        index.shards.set_machines(machines);
        index.complete_shards();
        index.check_reads().unwrap();
    }
}

/// Gives `machine-0` the second address `alias`, and never completes a read of `silent` while it is open.
#[derive(Default)]
struct UnusualLink {
    shards: Arc<MemoryShards>,
    open_calls: parking_lot::Mutex<Vec<ShardResponder>>,
    is_silent: AtomicBool,
}

impl ShardLink for UnusualLink {
    fn list_machines(&self) -> Option<Vec<String>> {
        self.shards.list_machines()
    }

    fn send_request(&self, machine: &str, request: ShardRequest, responder: ShardResponder) {
        match machine {
            "alias" => self.shards.send_request("machine-0", request, responder),
            "silent" if self.is_silent.load(Ordering::Relaxed) => self.open_calls.lock().push(responder),
            _ => self.shards.send_request(machine, request, responder),
        }
    }

    fn record_report(&self, report: ShardReport) {
        self.shards.record_report(report);
    }
}

#[test]
fn counts_two_addresses_of_one_machine_once_and_waits_once_for_a_silent_machine() {
    let link = Arc::new(UnusualLink::default());
    let mut index = TestIndex::with_link(1, link.shards.clone(), link.clone());
    index.add_keys(500, 0);
    index.shards.set_machines(vec!["machine-0".into(), "alias".into()]);
    let report = index.run_pass();
    assert_eq!(
        (report.local_key_count, report.problems),
        (500, vec!["alias: it is the same process as machine-0".into()])
    );

    index.shards.set_machines(vec!["silent".into(), "alias".into()]);
    index.complete_shards();
    link.is_silent.store(true, Ordering::Relaxed);
    (0..3).for_each(|_| index.check_reads().unwrap());
    assert_eq!(link.open_calls.lock().len(), 1);
}

/// Records the requests to each machine, and holds back the lookups of some.
#[derive(Default)]
struct RecordingLink {
    shards: Arc<MemoryShards>,
    lookup_machines: parking_lot::Mutex<Vec<String>>,
    silent_machines: parking_lot::Mutex<Vec<String>>,
    open_calls: parking_lot::Mutex<Vec<(String, ShardRequest, ShardResponder)>>,
    /// The shards with an incomplete upload, and their highest number.
    open_uploads: parking_lot::Mutex<(BTreeSet<u8>, usize)>,
    upload_niceness: parking_lot::Mutex<BTreeSet<i32>>,
}

impl RecordingLink {
    fn create_index(machine_count: usize, key_count: usize, zero_bit_count: u32) -> (Arc<Self>, TestIndex) {
        let link = Arc::new(Self::default());
        link.shards.set_machines(list_names(0..machine_count));
        let mut index = TestIndex::with_link(1, link.shards.clone(), link.clone());
        index.add_keys(key_count, zero_bit_count);
        index.complete_shards();
        (link, index)
    }

    fn take_lookup_machines(&self) -> Vec<String> {
        std::mem::take(&mut self.lookup_machines.lock())
    }

    /// Lets `machine` answer its open calls and later ones.
    fn resume_machine(&self, machine: &str) {
        let mut open_calls = self.open_calls.lock();
        self.silent_machines.lock().retain(|silent| silent != machine);
        for (_, request, responder) in open_calls.extract_if(.., |call| call.0 == machine) {
            self.shards.send_request(machine, request, responder);
        }
    }
}

impl ShardLink for RecordingLink {
    fn list_machines(&self) -> Option<Vec<String>> {
        self.shards.list_machines()
    }

    fn send_request(&self, machine: &str, request: ShardRequest, responder: ShardResponder) {
        match &request.0 {
            Request::Read(_) if !request.is_bulk_transfer() => {
                let mut open_calls = self.open_calls.lock();
                self.lookup_machines.lock().push(machine.into());
                if self.silent_machines.lock().iter().any(|silent| silent == machine) {
                    return open_calls.push((machine.into(), request, responder));
                }
            }
            Request::Upload(part) => {
                self.upload_niceness.lock().insert(read_niceness());
                let (shards, max_count) = &mut *self.open_uploads.lock();
                shards.insert(part.shard);
                *max_count = shards.len().max(*max_count);
                shards.retain(|&shard| shard != part.shard || !part.is_last);
            }
            _ => {}
        }
        self.shards.send_request(machine, request, responder);
    }

    fn record_report(&self, report: ShardReport) {
        self.shards.record_report(report);
    }
}

fn read_niceness() -> i32 {
    rustix::process::getpriority_process(None).unwrap()
}

impl TestIndex {
    #[track_caller]
    fn check_lookups(&self, keys: &[Key]) {
        let expected_values = keys.iter().map(|key| self.expected.get(key).copied());
        assert!(self.tables.keys.find_values(keys).unwrap().into_iter().eq(expected_values));
    }

    fn list_keys(&self) -> Vec<Key> {
        self.expected.keys().copied().collect()
    }
}

#[test]
fn asks_an_erased_machine_no_more_until_it_is_refilled() {
    let (link, index) = RecordingLink::create_index(2, 1_000, 0);
    index.shards.replace_disk("machine-0", MemoryDisk::default());
    // Each lookup meets at least one further copy of the erased machine.
    (0..SHARD_COUNT).for_each(|_| index.check_lookups(&index.list_keys()));
    link.take_lookup_machines();
    index.check_lookups(&index.list_keys());
    assert_eq!(link.take_lookup_machines(), ["machine-1"]);
    index.complete_shards();
    index.check_lookups(&index.list_keys());
    assert_eq!(link.take_lookup_machines(), list_names(0..2));
}

#[test]
fn asks_only_the_holders_of_a_late_shard_and_then_prefers_the_one_that_responded() {
    let (link, index) = RecordingLink::create_index(4, 10, 6);
    let holders = index.tables.keys.shards.get_map().get_machines(0).to_vec();
    *link.silent_machines.lock() = holders.clone();
    std::thread::scope(|scope| {
        scope.spawn(|| index.check_lookups(&index.list_keys()));
        while link.open_calls.lock().len() < 2 {
            std::thread::sleep(MIN_HEDGE_DELAY);
        }
        // A slow reader can only miss a further timeout, which makes the test weaker.
        std::thread::sleep(4 * MIN_HEDGE_DELAY);
        link.resume_machine(&holders[1]);
    });
    assert_eq!(link.take_lookup_machines(), holders);
    index.check_lookups(&index.list_keys());
    assert_eq!(link.take_lookup_machines(), holders[1..]);
}

#[test]
fn refills_one_copy_of_a_machine_at_a_time_at_a_low_priority() {
    // Two shards have two parts each.
    let (link, mut index) = RecordingLink::create_index(2, 140_000, 5);
    index.tables.keys.shards.is_parallel = true;
    index.shards.replace_disk("machine-0", MemoryDisk::default());
    (*link.open_uploads.lock(), *link.upload_niceness.lock()) = Default::default();
    index.complete_shards();
    assert_eq!(link.open_uploads.lock().1, 1);
    assert_eq!(*link.upload_niceness.lock(), [crate::run_with_low_priority(read_niceness)].into());
    index.shards.set_fault("machine-1", Some(ShardFault::Stopped));
    index.check_reads().unwrap();
}

#[test]
fn uses_a_prefetched_answer_once_and_only_for_its_versions() {
    let (link, mut index) = RecordingLink::create_index(2, 1_000, 0);
    let mut rng = index.rng.clone();
    let later_keys = Vec::from_iter((0..500).map(|_| rng.random::<Key>()));
    let keys = [index.list_keys(), later_keys.clone()].concat();
    index.tables.keys.shards.prefetch_values(&keys).unwrap();
    for expected_count in [2, 0, 2] {
        assert_eq!(link.take_lookup_machines().len(), expected_count);
        index.check_lookups(&keys);
    }

    // The shards lack these keys at the prefetch, and the validator lacks them at the lookup.
    index.tables.keys.shards.prefetch_values(&later_keys).unwrap();
    index.add_keys(500, 0);
    assert!(later_keys.iter().all(|key| index.expected.contains_key(key)));
    index.complete_shards();
    index.check_lookups(&later_keys);
}

#[test]
fn reads_every_key_while_another_thread_evicts_and_restores_the_runs() {
    let mut index = TestIndex::new(1, 2);
    index.add_keys(3_000, 0);
    std::thread::scope(|scope| {
        let mover = scope.spawn(|| {
            for machine_count in [2, 0].repeat(30) {
                index.shards.set_machines(list_names(0..machine_count));
                balance_shards(&index.tables, &false.into()).unwrap();
            }
        });
        while !mover.is_finished() {
            index.check_reads().unwrap();
        }
    });
}
