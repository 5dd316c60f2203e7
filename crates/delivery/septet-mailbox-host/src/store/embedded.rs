//! The default engine: fjall, a log-structured merge tree in the host's own process.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    path::Path,
    sync::Arc,
};

use anyhow::{Context as _, Result, ensure};
use borsh::BorshDeserialize;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode, Readable as _};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use septet_crypto::{decode, encode};
use septet_mailbox::{MailboxId, SealedSnapshot};
use septet_oblivious::get_time_ms;

use super::{Batch, FORMAT_VERSION, Head, Outcome, Store, StoredMessage, journal::check_journals};
use crate::DAY_MS;

const CACHE_SIZE: u64 = 256 << 20;
const WORKER_THREAD_COUNT: usize = 2;
/// A larger value is written once, to a file that compaction does not copy.
const SEPARATION_THRESHOLD: u32 = 128;
/// Each day's message ids have a keyspace, which is deleted whole.
const ID_KEYSPACE_PREFIX: &str = "message-ids-";
/// No mailbox id is this short.
const IDENTITY_KEY: &[u8] = b"\0";

struct Tables {
    database: Database,
    heads: Keyspace,
    messages: Keyspace,
    snapshots: Keyspace,
    /// By day. Its lock is held during a commit.
    message_ids: Mutex<BTreeMap<u64, Keyspace>>,
}

pub struct EmbeddedStore(Arc<Tables>);

fn encode_message_key(id: MailboxId, index: u64) -> Vec<u8> {
    [&id.0[..], &index.to_be_bytes()].concat()
}

fn decode_value<T: BorshDeserialize>(value: Option<fjall::Slice>) -> Result<Option<T>> {
    Ok(value.map(|bytes| decode(&bytes)).transpose()?)
}

impl EmbeddedStore {
    /// Opens or creates the store at `path`. It must belong to the host with `identity`.
    pub fn open(path: &Path, identity: &str) -> Result<Self> {
        check_journals(path)?;
        let builder = Database::builder(path).cache_size(CACHE_SIZE).worker_threads(WORKER_THREAD_COUNT);
        let database = builder.open().with_context(|| format!("cannot open {}", path.display()))?;
        let separate_values = || {
            let separation = KvSeparationOptions::default().separation_threshold(SEPARATION_THRESHOLD);
            KeyspaceCreateOptions::default().with_kv_separation(Some(separation))
        };
        let (heads, messages) = (
            database.keyspace("heads", KeyspaceCreateOptions::default)?,
            database.keyspace("messages", separate_values)?,
        );
        let snapshots = database.keyspace("snapshots", separate_values)?;
        let expected = format!("{identity} in format {FORMAT_VERSION}");
        match snapshots.get(IDENTITY_KEY)?.map(|bytes| String::from_utf8_lossy(&bytes).into_owned()) {
            Some(actual) => ensure!(actual == expected, "{} holds {actual}, expected {expected}", path.display()),
            None => snapshots.insert(IDENTITY_KEY, expected)?,
        }
        // A killed process can have left a batch that is readable but not synced.
        database.persist(PersistMode::SyncAll)?;
        let names = database.list_keyspace_names();
        let tables = Tables { database, heads, messages, snapshots, message_ids: Mutex::default() };
        let stored_days = names.iter().filter_map(|name| name.strip_prefix(ID_KEYSPACE_PREFIX)?.parse().ok());
        for day in stored_days.chain([get_time_ms() / DAY_MS]) {
            tables.open_id_keyspace(&mut tables.message_ids.lock(), day)?;
        }
        Ok(Self(tables.into()))
    }

    fn run_blocking<T: Send + 'static>(
        &self,
        task: impl FnOnce(&Tables) -> Result<T> + Send + 'static,
    ) -> BoxFuture<'_, Result<T>> {
        let tables = self.0.clone();
        Box::pin(async move { tokio::task::spawn_blocking(move || task(&tables)).await? })
    }
}

impl Tables {
    fn open_id_keyspace(&self, message_ids: &mut BTreeMap<u64, Keyspace>, day: u64) -> Result<Keyspace> {
        let keyspace = self.database.keyspace(&format!("{ID_KEYSPACE_PREFIX}{day}"), KeyspaceCreateOptions::default)?;
        Ok(message_ids.entry(day).or_insert(keyspace).clone())
    }

    fn commit_batch(&self, batch: Batch) -> Result<Vec<Outcome>> {
        let (mut message_ids, day) = (self.message_ids.lock(), batch.time_ms / DAY_MS);
        let mut known_ids = BTreeSet::new();
        for id in batch.list_message_ids() {
            for keyspace in message_ids.values() {
                known_ids.extend(keyspace.contains_key(id.0)?.then_some(id));
            }
        }
        let heads = batch.list_mailbox_ids().into_iter().map(|id| Ok((id, decode_value(self.heads.get(id.0)?)?)));
        let heads: BTreeMap<_, _> = heads.collect::<Result<_>>()?;
        let (changes, outcomes) = batch.plan_changes(heads.clone(), known_ids);
        let todays_ids = &self.open_id_keyspace(&mut message_ids, day)?;

        let mut writes = self.database.batch().durability(Some(PersistMode::SyncData));
        let mut set_value = |keyspace, key: &[u8], value: Option<Vec<u8>>| match value {
            Some(value) => writes.insert(keyspace, key, value),
            None => writes.remove(keyspace, key),
        };
        for (id, head) in changes.heads.into_iter().filter(|(id, head)| heads[id] != *head) {
            set_value(&self.heads, &id.0, head.as_ref().map(encode));
        }
        for (id, snapshot) in changes.snapshots {
            set_value(&self.snapshots, &id.0, snapshot.as_ref().map(encode));
        }
        for (id, message_id, stored) in changes.new_messages {
            set_value(&self.messages, &encode_message_key(id, stored.cursor.index), Some(encode(&stored)));
            set_value(todays_ids, &message_id.0, Some(Vec::new()));
        }
        for (id, indexes) in changes.deleted_messages {
            indexes.for_each(|index| set_value(&self.messages, &encode_message_key(id, index), None));
        }
        writes.commit()?;
        Ok(outcomes)
    }
}

impl Store for EmbeddedStore {
    fn commit_batch(&self, batch: Batch) -> BoxFuture<'_, Result<Vec<Outcome>>> {
        self.run_blocking(|tables| tables.commit_batch(batch))
    }

    fn read_messages(
        &self,
        id: MailboxId,
        first_index: u64,
        max_count: u64,
    ) -> BoxFuture<'_, Result<(Head, Vec<StoredMessage>)>> {
        self.run_blocking(move |tables| {
            let snapshot = tables.database.snapshot();
            let head: Head = decode_value(snapshot.get(&tables.heads, id.0)?)?.unwrap_or_default();
            let read_message = |index| {
                let value = snapshot.get(&tables.messages, encode_message_key(id, index))?;
                decode_value(value)?.context("a message that its mailbox's head lists is missing")
            };
            let indexes = (first_index.max(head.start.index)..head.end.index).take(max_count as usize);
            Ok((head, indexes.map(read_message).collect::<Result<_>>()?))
        })
    }

    fn read_snapshot(&self, id: MailboxId) -> BoxFuture<'_, Result<Option<SealedSnapshot>>> {
        self.run_blocking(move |tables| decode_value(tables.snapshots.get(id.0)?))
    }

    fn list_heads(
        &self,
        previous_id: Option<MailboxId>,
        max_count: usize,
    ) -> BoxFuture<'_, Result<Vec<(MailboxId, Head)>>> {
        self.run_blocking(move |tables| {
            let start = previous_id.map_or(Bound::Unbounded, |id| Bound::Excluded(id.0));
            let entries = tables.heads.range((start, Bound::Unbounded)).take(max_count).map(|guard| {
                let (key, value) = guard.into_inner()?;
                Ok((decode(&key)?, decode(&value)?))
            });
            entries.collect()
        })
    }

    fn expire_message_ids(&self, time_ms: u64) -> BoxFuture<'_, Result<()>> {
        self.run_blocking(move |tables| {
            let mut message_ids = tables.message_ids.lock();
            // A new keyspace takes several syncs, for which all hosts would otherwise stop at midnight.
            tables.open_id_keyspace(&mut message_ids, get_time_ms() / DAY_MS + 1)?;
            let mut expired = message_ids.extract_if(..time_ms / DAY_MS, |_, _| true);
            Ok(expired.try_for_each(|(_, keyspace)| tables.database.delete_keyspace(keyspace))?)
        })
    }

    /// After a failed sync the page cache no longer shows what is on the disk.
    fn can_recover(&self) -> bool {
        false
    }
}
