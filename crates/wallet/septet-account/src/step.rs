//! What one step reads from outside, and what it has produced so far.

use crate::records::{FORMAT_VERSION, IndexKey, WorkingKey, WorkingValue};
use crate::{Change, Event, HistoryEntry, Output, RecordReader, StorageError, Table};
use borsh::{BorshDeserialize, BorshSerialize};
use septet_crypto::encoding::{decode_versioned, encode_versioned};
use septet_crypto::{encode, hash_value};
use std::collections::{BTreeMap, BTreeSet};

const FIRST_RETRY_DELAY_MS: u64 = 100;
pub(crate) const MAX_RETRY_DELAY_MS: u64 = 10_000;

pub(crate) struct Step<'a> {
    pub time_ms: u64,
    pub output: Output,
    entropy: [u8; 32],
    reader: &'a dyn RecordReader,
    changes: BTreeMap<(Table, Vec<u8>), Option<Vec<u8>>>,
    /// After a failed read the step continues as if the record were absent, and [`Self::finish`] discards all of it.
    read_error: Option<StorageError>,
}

impl<'a> Step<'a> {
    pub fn new(time_ms: u64, entropy: [u8; 32], reader: &'a dyn RecordReader) -> Self {
        Self { time_ms, output: Output::default(), entropy, reader, changes: BTreeMap::new(), read_error: None }
    }

    /// Runs a `query` that changes no record and needs no entropy.
    pub fn run_query<T>(
        reader: &'a dyn RecordReader,
        time_ms: u64,
        query: impl FnOnce(&mut Self) -> T,
    ) -> Result<T, StorageError> {
        let mut step = Self::new(time_ms, [0; 32], reader);
        let result = query(&mut step);
        step.finish().map(|_| result)
    }

    pub fn finish(self) -> Result<(Vec<Change>, Output), StorageError> {
        let changes = self.changes.into_iter().map(|((table, key), value)| Change { table, key, value }).collect();
        self.read_error.map_or(Ok((changes, self.output)), Err)
    }

    pub fn generate_bytes(&mut self) -> [u8; 32] {
        let bytes = hash_value("septet/step-output/v1", &self.entropy).0;
        self.entropy = hash_value("septet/step-entropy/v1", &self.entropy).0;
        bytes
    }

    /// Returns a uniform number from 0 to `max_value`.
    pub fn generate_number(&mut self, max_value: u32) -> u64 {
        u64::from_le_bytes(self.generate_bytes().as_chunks().0[0]) % (u64::from(max_value) + 1)
    }

    /// Returns a uniform time up to `max_delay_ms` after `event_time_ms`, for a request that a server must not link to
    /// that event. Every request that names another person or an operation takes its first start time from here.
    pub fn draw_start_time(&mut self, event_time_ms: u64, max_delay_ms: u32) -> u64 {
        event_time_ms.min(self.time_ms) + self.generate_number(max_delay_ms)
    }

    /// Counts a failure, and returns the time of the next try, with an exponential and randomized delay.
    pub fn schedule_retry(&mut self, failure_count: &mut u32, max_delay_ms: u64) -> u64 {
        let delay_ms = (FIRST_RETRY_DELAY_MS << (*failure_count).min(16)).min(max_delay_ms);
        *failure_count = failure_count.saturating_add(1);
        self.time_ms + delay_ms / 2 + self.generate_number(delay_ms as u32 / 2)
    }

    /// Returns whether `due_time_ms` has come, and otherwise asks the driver for a step at that time.
    pub fn poll_time(&mut self, due_time_ms: u64) -> bool {
        if due_time_ms > self.time_ms {
            self.output.wake_time_ms = Some(self.output.wake_time_ms.unwrap_or(u64::MAX).min(due_time_ms));
        }
        due_time_ms <= self.time_ms
    }

    pub fn report_event(&mut self, event: Event) {
        self.output.events.push(event);
    }

    pub fn write_working(&mut self, value: WorkingValue) {
        self.write_record(Table::Working, &value.get_key(), &value);
    }

    pub fn delete_working(&mut self, key: WorkingKey) {
        self.changes.insert((Table::Working, encode(&key)), None);
    }

    pub fn write_index(&mut self, key: IndexKey, value: &impl BorshSerialize) {
        self.write_record(Table::Index, &key, value);
    }

    pub fn delete_index(&mut self, key: IndexKey) {
        self.changes.insert((Table::Index, encode(&key)), None);
    }

    pub fn read_index<T: BorshDeserialize>(&mut self, key: IndexKey) -> Option<T> {
        self.read_record(Table::Index, encode(&key))
    }

    /// Reads a list, which is empty if the record is absent.
    pub fn read_list<T: BorshDeserialize>(&mut self, key: IndexKey) -> Vec<T> {
        self.read_index(key).unwrap_or_default()
    }

    pub fn update_list<T: BorshSerialize + BorshDeserialize>(
        &mut self,
        key: IndexKey,
        update: impl FnOnce(&mut Vec<T>),
    ) {
        let mut list = self.read_list(key);
        update(&mut list);
        if list.is_empty() { self.delete_index(key) } else { self.write_index(key, &list) }
    }

    /// Like [`Self::read_index`], but the step fails if the record is absent.
    pub fn read_required_index<T: BorshDeserialize>(&mut self, key: IndexKey) -> Option<T> {
        let result = self.read_index(key).ok_or_else(|| StorageError("a record of the index is missing".to_owned()));
        self.check_read(result)
    }

    /// Forgets every position from `note_count` on.
    pub fn truncate_positions(&mut self, note_count: u64) {
        for key in self.list_keys(Table::Index, encode(&IndexKey::Position(note_count))) {
            self.changes.insert((Table::Index, key), None);
        }
    }

    /// Returns the values of `table` from `start_key` on.
    pub fn list_records<T: BorshDeserialize>(&mut self, table: Table, start_key: &[u8]) -> Vec<T> {
        self.list_keys(table, start_key.into()).into_iter().filter_map(|key| self.read_record(table, key)).collect()
    }

    pub fn delete_history(&mut self, entry: &HistoryEntry) {
        self.changes.insert((Table::History, encode(&entry.get_key())), None);
    }

    /// Does nothing if the history has the entry.
    pub fn append_history(&mut self, entry: HistoryEntry) {
        if self.read_record::<HistoryEntry>(Table::History, encode(&entry.get_key())).is_none() {
            self.write_record(Table::History, &entry.get_key(), &entry);
            self.report_event(Event::Recorded(entry));
        }
    }

    fn check_read<T>(&mut self, result: Result<T, StorageError>) -> Option<T> {
        result.map_err(|error| _ = self.read_error.get_or_insert(error)).ok()
    }

    /// Includes the keys that this step has changed.
    fn list_keys(&mut self, table: Table, start_key: Vec<u8>) -> BTreeSet<Vec<u8>> {
        let saved_keys = self.check_read(self.reader.list_keys(table, &start_key)).unwrap_or_default();
        let changed = self.changes.range((table, start_key)..).take_while(|((other, _), _)| *other == table);
        changed.map(|((_, key), _)| key.clone()).chain(saved_keys).collect()
    }

    fn read_record<T: BorshDeserialize>(&mut self, table: Table, key: Vec<u8>) -> Option<T> {
        let key = (table, key);
        let bytes = self.changes.get(&key).cloned().map_or_else(|| self.reader.read_record(table, &key.1), Ok);
        let bytes = self.check_read(bytes)??;
        self.check_read(decode_versioned(FORMAT_VERSION, &bytes).map_err(StorageError::from))
    }

    pub fn write_record(&mut self, table: Table, key: &impl BorshSerialize, value: &impl BorshSerialize) {
        self.changes.insert((table, encode(key)), Some(encode_versioned(FORMAT_VERSION, value)));
    }
}
