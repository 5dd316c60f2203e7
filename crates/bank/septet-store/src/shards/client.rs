//! Reads shards from whichever copy answers first. Every call blocks, and none retries a machine.

use super::{
    ShardLink,
    health::CopyHealth,
    link::start_call,
    map::{SHARD_COUNT, ShardMap, get_shard, get_shard_keys},
    messages::{EntryPage, MAX_ENTRY_COUNT, Request, Response, Selection, ShardRead},
};
use crate::{
    error::{Result, StoreError},
    index::{IndexEntry, Key},
};
use parking_lot::{Mutex, RwLock};
use std::{
    collections::{BTreeMap, HashMap},
    ops::{Range, RangeInclusive},
    sync::{Arc, mpsc},
    time::Duration,
};

/// The other copy is asked too once a lookup has had no response for this time, and [`HEDGE_DELAY_PER_KEY`] for each key.
pub(super) const MIN_HEDGE_DELAY: Duration = Duration::from_millis(50);
const HEDGE_DELAY_PER_KEY: Duration = Duration::from_micros(10);
const RANGE_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// The prefetched answers are dropped at this number, which only the keys of abandoned blocks reach.
const MAX_PREFETCHED_KEY_COUNT: usize = 1 << 19;

#[derive(Default)]
pub(crate) struct ShardClient {
    pub link: Option<Arc<dyn ShardLink>>,
    /// Whether a pass may start threads.
    pub(super) is_parallel: bool,
    /// The map changes only under this lock.
    pub(super) pass_lock: Mutex<()>,
    map: RwLock<Arc<ShardMap>>,
    pub(super) health: Mutex<CopyHealth>,
    prefetched: Mutex<PrefetchedAnswers>,
}

/// The answers for the versions of `map` that no lookup has used yet.
#[derive(Default)]
struct PrefetchedAnswers {
    map: Arc<ShardMap>,
    answers: HashMap<Key, Option<u64>>,
}

impl ShardClient {
    pub fn new(link: Option<Arc<dyn ShardLink>>, map: ShardMap, is_parallel: bool) -> Self {
        Self { link, is_parallel, map: RwLock::new(map.into()), ..Self::default() }
    }

    pub fn get_map(&self) -> Arc<ShardMap> {
        self.map.read().clone()
    }

    /// The local runs must hold every entry that `map` does not cover.
    pub(super) fn set_map(&self, map: ShardMap) {
        *self.map.write() = map.into();
    }

    /// Sets each `values[i]` that is `None` if the shards have `keys[i]` in the versions of `map`.
    pub fn find_values(&self, map: &Arc<ShardMap>, keys: &[Key], values: &mut [Option<u64>]) -> Result<()> {
        let mut missing_indexes = Vec::from_iter((0..keys.len()).filter(|&index| values[index].is_none()));
        if let PrefetchedAnswers { map: prefetched_map, answers } = &mut *self.prefetched.lock()
            && Arc::ptr_eq(prefetched_map, map)
        {
            missing_indexes.retain(|&index| answers.remove(&keys[index]).map(|value| values[index] = value).is_none());
        }
        let found = self.fetch_values(map, &Vec::from_iter(missing_indexes.iter().map(|&index| keys[index])))?;
        missing_indexes.into_iter().for_each(|index| values[index] = found.get(&keys[index]).copied());
        Ok(())
    }

    /// Asks the shards for `keys`, so that the next lookup of each needs no round trip unless the map has changed.
    pub fn prefetch_values(&self, keys: &[Key]) -> Result<()> {
        let map = self.get_map();
        let found = self.fetch_values(&map, keys)?;
        let PrefetchedAnswers { map: prefetched_map, answers } = &mut *self.prefetched.lock();
        if Arc::ptr_eq(&map, &self.get_map()) {
            if !Arc::ptr_eq(prefetched_map, &map) || answers.len() >= MAX_PREFETCHED_KEY_COUNT {
                (*prefetched_map, *answers) = (map, HashMap::new());
            }
            answers.extend(keys.iter().map(|key| (*key, found.get(key).copied())));
        }
        Ok(())
    }

    /// Returns those of `keys` that the shards have in the versions of `map`.
    fn fetch_values(&self, map: &ShardMap, keys: &[Key]) -> Result<HashMap<Key, u64>> {
        let mut found = HashMap::new();
        for keys in keys.chunks(MAX_ENTRY_COUNT) {
            let mut shard_keys = vec![Vec::new(); SHARD_COUNT];
            keys.iter().for_each(|&key| shard_keys[get_shard(key)].push(key));
            let to_read = |(shard, keys): (usize, Vec<Key>)| {
                let version = map.get_version(shard);
                let is_needed = !keys.is_empty() && version.key_count > 0;
                is_needed.then_some(ShardRead { shard: shard as u8, version, selection: Selection::Keys(keys) })
            };
            let reads = Vec::from_iter(shard_keys.into_iter().enumerate().filter_map(to_read));
            let pages = self.read_shards(map, &reads, MIN_HEDGE_DELAY + HEDGE_DELAY_PER_KEY * keys.len() as u32)?;
            found.extend(pages.into_iter().flat_map(|page| page.entries));
        }
        Ok(found)
    }

    /// Returns the entries within `keys` and `values` that the versions of `map` cover, in ascending pages.
    pub fn scan_entries<'a>(
        &'a self,
        map: &'a ShardMap,
        keys: RangeInclusive<Key>,
        values: Range<u64>,
    ) -> impl Iterator<Item = Result<Vec<IndexEntry>>> + 'a {
        (get_shard(*keys.start())..=get_shard(*keys.end())).flat_map(move |shard| {
            let (version, shard_keys, values) = (map.get_version(shard), get_shard_keys(shard), values.clone());
            let (first_key, last_key) = (*keys.start().max(shard_keys.start()), *keys.end().min(shard_keys.end()));
            let has_entries = version.key_count > 0 && values.start < values.end.min(version.value_count);
            let mut next_key = (has_entries && first_key <= last_key).then_some(first_key);
            std::iter::from_fn(move || {
                let selection = Selection::Range { first_key: next_key.take()?, last_key, values: values.clone() };
                let read = ShardRead { shard: shard as u8, version, selection };
                Some(self.read_shards(map, &[read], RANGE_HEDGE_DELAY).map(|mut pages| {
                    let page = pages.remove(0);
                    next_key = page.next_key;
                    page.entries.into_iter().map(|(key, value)| IndexEntry { key, value }).collect()
                }))
            })
        })
    }

    /// Returns one page for each of `reads`. It sends one request to each machine, and more after a refusal or a delay.
    fn read_shards(&self, map: &ShardMap, reads: &[ShardRead], hedge_delay: Duration) -> Result<Vec<EntryPage>> {
        let Some(first_read) = reads.first() else { return Ok(Vec::new()) };
        let Some(link) = &self.link else {
            let cause = "this program has no connection to the shard machines".into();
            return Err(StoreError::ShardUnavailable { shard: first_read.shard, cause });
        };
        let (sender, receiver) = mpsc::channel();
        let mut attempts = Vec::from_iter(reads.iter().map(|_| ReadAttempts::default()));
        // The machine and the indexes in `reads` of each call, until it completes.
        let mut calls: Vec<Option<(String, Vec<usize>)>> = Vec::new();
        let mut due_indexes = Vec::from_iter(0..reads.len());
        loop {
            let mut new_calls = BTreeMap::<String, Vec<usize>>::new();
            for index in due_indexes.drain(..) {
                let (shard, attempt) = (reads[index].shard, &mut attempts[index]);
                if let Some(machine) = self.select_machine(&**link, map, shard.into(), attempt, &new_calls) {
                    attempt.machines.push(machine.clone());
                    new_calls.entry(machine).or_default().push(index);
                } else if attempt.failures.len() == attempt.machines.len() {
                    return Err(StoreError::ShardUnavailable { shard, cause: attempt.failures.join("; ") });
                }
            }
            for (machine, indexes) in new_calls {
                let request = Request::Read(indexes.iter().map(|&index| reads[index].clone()).collect());
                start_call(&**link, &machine, request, calls.len(), &sender);
                calls.push(Some((machine, indexes)));
            }
            match receiver.recv_timeout(hedge_delay) {
                Ok((call_index, response)) => {
                    let (machine, indexes) = calls[call_index].take().expect("a call completes once");
                    let (results, has_responded) = match response {
                        Response::Pages(results) if results.len() == indexes.len() => (results, true),
                        response => (vec![Err(response.into_refusal()); indexes.len()], false),
                    };
                    let mut health = self.health.lock();
                    if has_responded {
                        health.record_response(&machine)
                    } else {
                        health.record_delay(&machine)
                    }
                    for (index, result) in indexes.into_iter().zip(results) {
                        if has_responded {
                            health.set_refusal(&machine, reads[index].shard.into(), result.is_err());
                        }
                        match result {
                            Ok(page) => attempts[index].page = Some(page),
                            Err(refusal) => {
                                attempts[index].failures.push(format!("{machine}: {refusal}"));
                                due_indexes.push(index);
                            }
                        }
                    }
                }
                Err(_) => {
                    metrics::counter!("septet_shard_hedged_reads_total").increment(1);
                    calls.iter().flatten().for_each(|(machine, _)| self.health.lock().record_delay(machine));
                    due_indexes.extend(0..reads.len());
                }
            }
            due_indexes.retain(|&index| attempts[index].page.is_none());
            if attempts.iter().all(|attempt| attempt.page.is_some()) {
                return Ok(attempts.into_iter().flat_map(|attempt| attempt.page).collect());
            }
        }
    }

    /// Returns the least busy holder of `shard` that was not asked. Once all have failed, any machine is asked, because
    /// the map of a restored store can be older than a move of the shard.
    fn select_machine(
        &self,
        link: &dyn ShardLink,
        map: &ShardMap,
        shard: usize,
        attempt: &ReadAttempts,
        calls: &BTreeMap<String, Vec<usize>>,
    ) -> Option<String> {
        let is_new = |machine: &String| !attempt.machines.contains(machine);
        let holder = map.get_machines(shard).iter().filter(|machine| is_new(machine)).min_by_key(|&machine| {
            (self.health.lock().get_rank(machine, shard), calls.get(machine).map_or(0, Vec::len))
        });
        let have_all_failed = attempt.failures.len() == attempt.machines.len();
        holder.cloned().or_else(|| have_all_failed.then(|| link.list_machines())??.into_iter().find(is_new))
    }
}

#[derive(Default)]
struct ReadAttempts {
    machines: Vec<String>,
    failures: Vec<String>,
    page: Option<EntryPage>,
}
