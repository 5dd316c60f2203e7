//! Runs a mailbox host's storage traffic on one engine: `mailbox-engines ENGINE DIRECTORY MESSAGE_COUNT`.

use std::{collections::HashMap, fs, path::Path, time::Instant};

use redb::{ReadableDatabase as _, TableDefinition};
use rusqlite::OptionalExtension as _;

const TABLES: [&str; 3] = ["heads", "messages", "ids"];
const HEADS: usize = 0;
const MESSAGES: usize = 1;
const IDS: usize = 2;
const PAYMENTS_PER_BATCH: u64 = 128;
const PERSON_COUNT: u64 = 25_000_000;
const SHOP_COUNT: f64 = 100_000.0;
/// A shop reads and acknowledges its messages when it has this many.
const SHOP_BACKLOG: u64 = 16;

type Change = (usize, Vec<u8>, Option<Vec<u8>>);

trait Engine {
    fn get_value(&self, table: usize, key: &[u8]) -> Option<Vec<u8>>;
    /// Applies `changes` atomically, and syncs them.
    fn commit_changes(&mut self, changes: Vec<Change>);
}

struct Fjall(fjall::Database, [fjall::Keyspace; 3]);

impl Fjall {
    fn open(path: &Path, separates_values: bool) -> Self {
        let database = fjall::Database::builder(path).cache_size(64 << 20).open().unwrap();
        let keyspaces = TABLES.map(|name| {
            let separation = fjall::KvSeparationOptions::default().separation_threshold(128);
            let separation = (separates_values && name == "messages").then_some(separation);
            database.keyspace(name, || fjall::KeyspaceCreateOptions::default().with_kv_separation(separation)).unwrap()
        });
        Self(database, keyspaces)
    }
}

impl Engine for Fjall {
    fn get_value(&self, table: usize, key: &[u8]) -> Option<Vec<u8>> {
        self.1[table].get(key).unwrap().map(|value| value.to_vec())
    }

    fn commit_changes(&mut self, changes: Vec<Change>) {
        let mut batch = self.0.batch().durability(Some(fjall::PersistMode::SyncData));
        for (table, key, value) in changes {
            match value {
                Some(value) => batch.insert(&self.1[table], key, value),
                None => batch.remove(&self.1[table], key),
            }
        }
        batch.commit().unwrap();
    }
}

fn define_table(table: usize) -> TableDefinition<'static, &'static [u8], &'static [u8]> {
    TableDefinition::new(TABLES[table])
}

impl Engine for redb::Database {
    fn get_value(&self, table: usize, key: &[u8]) -> Option<Vec<u8>> {
        let table = self.begin_read().unwrap().open_table(define_table(table)).ok()?;
        redb::ReadableTable::get(&table, key).unwrap().map(|value| value.value().to_vec())
    }

    fn commit_changes(&mut self, changes: Vec<Change>) {
        let transaction = self.begin_write().unwrap();
        let mut tables = [HEADS, MESSAGES, IDS].map(|table| transaction.open_table(define_table(table)).unwrap());
        for (table, key, value) in changes {
            match value {
                Some(value) => drop(tables[table].insert(&key[..], &value[..]).unwrap()),
                None => drop(tables[table].remove(&key[..]).unwrap()),
            }
        }
        drop(tables);
        transaction.commit().unwrap();
    }
}

fn open_sqlite(path: &Path) -> rusqlite::Connection {
    let connection = rusqlite::Connection::open(path.join("data")).unwrap();
    let schema = "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA cache_size = -65536;
        PRAGMA wal_autocheckpoint = 16384;
        CREATE TABLE heads (key BLOB PRIMARY KEY, value BLOB) WITHOUT ROWID;
        CREATE TABLE ids (key BLOB PRIMARY KEY, value BLOB) WITHOUT ROWID;
        CREATE TABLE messages (key BLOB PRIMARY KEY, value BLOB);";
    connection.execute_batch(schema).unwrap();
    connection
}

impl Engine for rusqlite::Connection {
    fn get_value(&self, table: usize, key: &[u8]) -> Option<Vec<u8>> {
        let mut query = self.prepare_cached(&format!("SELECT value FROM {} WHERE key = ?", TABLES[table])).unwrap();
        query.query_row([key], |row| row.get(0)).optional().unwrap()
    }

    fn commit_changes(&mut self, changes: Vec<Change>) {
        let transaction = self.transaction().unwrap();
        let prepare = |text: String| transaction.prepare_cached(&text).unwrap();
        for (table, key, value) in changes {
            let table = TABLES[table];
            match value {
                Some(value) => prepare(format!("INSERT OR REPLACE INTO {table} VALUES (?, ?)")).execute([key, value]),
                None => prepare(format!("DELETE FROM {table} WHERE key = ?")).execute([key]),
            }
            .unwrap();
        }
        transaction.commit().unwrap();
    }
}

/// SplitMix64's output function.
fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

fn generate_bytes(seed: u64, size: u64) -> Vec<u8> {
    (0..size / 8).flat_map(|index| mix_bits(mix_bits(seed) ^ index).to_le_bytes()).collect()
}

fn create_message(mailbox: u64, index: u64) -> (Vec<u8>, Vec<u8>) {
    let key = [generate_bytes(mailbox, 16), index.to_be_bytes().to_vec()].concat();
    (key, generate_bytes(mailbox << 32 | index, if index % 2 == 0 { 280 } else { 2_968 }))
}

/// Stores a notice and a receipt for each payment. Shops get 60% of the payments, with a Zipf distribution.
fn run_batch(engine: &mut dyn Engine, batch_index: u64) {
    let (mut heads, mut changes) = (HashMap::new(), Vec::new());
    for payment in batch_index * PAYMENTS_PER_BATCH..(batch_index + 1) * PAYMENTS_PER_BATCH {
        let random = mix_bits(payment);
        let is_shop = mix_bits(random) % 10 < 6;
        let shop = SHOP_COUNT.powf(random as f64 / u64::MAX as f64) as u64;
        let mailbox = if is_shop { PERSON_COUNT + shop } else { random % PERSON_COUNT };
        let [first, end] = heads.entry(mailbox).or_insert_with(|| {
            let head = engine.get_value(HEADS, &generate_bytes(mailbox, 16)).unwrap_or(vec![0; 16]);
            let head = [0, 8].map(|offset| u64::from_le_bytes(head[offset..offset + 8].try_into().unwrap()));
            if !is_shop || head[1] - head[0] < SHOP_BACKLOG {
                return head;
            }
            for (key, expected) in (head[0]..head[1]).map(|index| create_message(mailbox, index)) {
                assert_eq!(engine.get_value(MESSAGES, &key), Some(expected));
                changes.push((MESSAGES, key, None));
            }
            [head[1]; 2]
        });
        assert!(first <= end);
        for (key, value) in [*end, *end + 1].map(|index| create_message(mailbox, index)) {
            assert_eq!(engine.get_value(IDS, &value[..16]), None);
            changes.extend([(IDS, value[..16].to_vec(), Some(Vec::new())), (MESSAGES, key, Some(value))]);
        }
        *end += 2;
    }
    changes.extend(heads.into_iter().map(|(mailbox, [first, end])| {
        (HEADS, generate_bytes(mailbox, 16), Some([&first.to_le_bytes()[..], &end.to_le_bytes(), &[0; 56]].concat()))
    }));
    engine.commit_changes(changes);
}

fn read_process_field(file: &str, index: usize) -> f64 {
    fs::read_to_string(format!("/proc/self/{file}")).unwrap().split_whitespace().nth(index).unwrap().parse().unwrap()
}

fn main() {
    let [name, path, message_count] = std::env::args().skip(1).collect::<Vec<_>>().try_into().unwrap();
    let (path, message_count) = (Path::new(&path), message_count.parse::<u64>().unwrap());
    fs::create_dir(path).unwrap();
    let mut engine: Box<dyn Engine> = match name.as_str() {
        "fjall" => Box::new(Fjall::open(path, false)),
        "fjall-blobs" => Box::new(Fjall::open(path, true)),
        "redb" => Box::new(redb::Builder::new().set_cache_size(64 << 20).create(path.join("data")).unwrap()),
        "sqlite" => Box::new(open_sqlite(path)),
        _ => panic!("the engine is {name}, expected fjall, fjall-blobs, redb or sqlite"),
    };
    let (start, mut durations) = (Instant::now(), Vec::new());
    for batch_index in 0..message_count / PAYMENTS_PER_BATCH / 2 {
        let batch_start = Instant::now();
        run_batch(&mut *engine, batch_index);
        durations.push(batch_start.elapsed());
    }
    durations.sort();
    let count = message_count as f64;
    println!(
        "{name}: {:.0} messages/s, {:.1} us of CPU and {:.0} written bytes each, batch p50 {:.1?} and p99 {:.1?}",
        count / start.elapsed().as_secs_f64(),
        (read_process_field("stat", 13) + read_process_field("stat", 14)) * 10_000.0 / count,
        read_process_field("io", 11) / count,
        durations[durations.len() / 2],
        durations[durations.len() * 99 / 100],
    );
}
