//! The engine of a host with several machines: one PostgreSQL database that all of them share.

use std::{
    collections::BTreeMap,
    net::IpAddr,
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use deadpool_postgres::{Client, GenericClient, Manager, Pool};
use futures::{TryStreamExt as _, future::BoxFuture, stream};
use septet_config::files;
use septet_crypto::{decode, encode};
use septet_mailbox::{MailboxId, SealedSnapshot};
use tokio_postgres::{
    AsyncMessage, Config, Row,
    config::{Host, SslMode, TargetSessionAttrs},
    types::ToSql,
};
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_rustls::rustls::{
    ClientConfig, RootCertStore,
    crypto::aws_lc_rs,
    pki_types::{CertificateDer, pem::PemObject as _},
};
use zeroize::Zeroizing;

use super::{Batch, Changes, FORMAT_VERSION, Head, Outcome, Store, StoredMessage};
use crate::{DAY_MS, PostgresConfig};

const POOL_SIZE: usize = 16;
const TIMEOUT: Duration = Duration::from_secs(10);
/// For each address, unless the connection string has a `connect_timeout`. The client tries the addresses in turn.
const DEFAULT_CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A notification has under 8,000 bytes, and an id takes 33.
const IDS_PER_NOTIFICATION: usize = 240;
/// Requests are deleted in steps of this length, and kept for at least as long. It exceeds their lifetime.
const REQUEST_RETENTION_MS: u64 = 120_000;
/// A commit waits for its sync whatever the server's default is, and a paused machine loses its locks.
const TRANSACTION_SETTINGS: &str = "SET LOCAL idle_in_transaction_session_timeout = '10s';
    SELECT set_config('synchronous_commit', 'on', true) WHERE current_setting('synchronous_commit') = 'off'";

pub struct PostgresStore {
    pool: Pool,
    config: Config,
    tls: MakeRustlsConnect,
    /// The time before which this process has deleted the recorded requests.
    request_expiry_ms: AtomicU64,
}

async fn run_query(client: &impl GenericClient, text: &str, parameters: &[&(dyn ToSql + Sync)]) -> Result<Vec<Row>> {
    Ok(client.query(&client.prepare_cached(text).await?, parameters).await?)
}

fn decode_column<T: borsh::BorshDeserialize>(row: &Row, index: usize) -> Result<Option<T>> {
    Ok(row.try_get::<_, Option<&[u8]>>(index)?.map(decode).transpose()?)
}

fn decode_head_row(row: &Row) -> Result<(MailboxId, Option<Head>)> {
    Ok((decode(row.try_get(0)?)?, decode_column(row, 1)?))
}

/// Returns the ids and values of the present `values`, and the ids of the absent ones.
fn split_values<T: borsh::BorshSerialize>(values: &BTreeMap<MailboxId, Option<T>>) -> [Vec<Vec<u8>>; 3] {
    let (ids, present) = values.iter().filter_map(|(id, value)| Some((encode(id), encode(value.as_ref()?)))).unzip();
    [ids, present, values.iter().filter(|(_, value)| value.is_none()).map(|(id, _)| encode(id)).collect()]
}

impl PostgresStore {
    /// Reads the settings. It does not connect.
    pub fn new(settings: &PostgresConfig) -> Result<Self> {
        let path = &settings.url_file;
        files::check_private_file(path)?;
        let url = Zeroizing::new(files::read_file(path)?);
        let describe_failure = || format!("{} holds no usable PostgreSQL connection string", path.display());
        let mut config: Config =
            str::from_utf8(&url).with_context(describe_failure)?.trim().parse().with_context(describe_failure)?;
        let mut roots = RootCertStore::empty();
        if let Some(path) = &settings.root_certificate {
            for certificate in CertificateDer::pem_slice_iter(&files::read_file(path)?) {
                roots.add(certificate.map_err(|error| anyhow!("{} is not in PEM format: {error}", path.display()))?)?;
            }
            ensure!(!roots.is_empty(), "{} holds no certificate", path.display());
        } else {
            let is_local = |host: &Host| match host {
                Host::Tcp(name) => {
                    name == "localhost" || name.parse().is_ok_and(|address: IpAddr| address.is_loopback())
                }
                Host::Unix(_) => true,
            };
            ensure!(
                config.get_hosts().iter().all(is_local) && config.get_hostaddrs().iter().all(IpAddr::is_loopback),
                "the database is on another machine, so [postgres] needs a root_certificate"
            );
        }
        config.ssl_mode(if roots.is_empty() { SslMode::Disable } else { SslMode::Require });
        config.connect_timeout(config.get_connect_timeout().copied().unwrap_or(DEFAULT_CONNECT_TIMEOUT));
        config.tcp_user_timeout(TIMEOUT).keepalives_idle(TIMEOUT).keepalives_interval(TIMEOUT);
        // Even an owner's read writes a row, so a standby or a read-only database counts as a failure.
        config.target_session_attrs(TargetSessionAttrs::ReadWrite);
        let builder = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into());
        let tls = builder.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
        let tls = MakeRustlsConnect::new(tls);
        let pool = Pool::builder(Manager::new(config.clone(), tls.clone())).max_size(POOL_SIZE).build()?;
        Ok(Self { pool, config, tls, request_expiry_ms: 0.into() })
    }

    /// Creates the tables unless they exist. They must belong to the host with `identity`.
    pub async fn prepare_database(&self, identity: &str) -> Result<()> {
        let mut client = self.pool.get().await.context("cannot connect to PostgreSQL")?;
        let transaction = client.transaction().await?;
        let query = "SELECT current_setting('fsync'), to_regclass('host_identity') IS NULL";
        transaction.batch_execute("SELECT pg_advisory_xact_lock(1)").await?;
        let row = transaction.query_one(query, &[]).await?;
        ensure!(row.try_get::<_, &str>(0)? == "on", "PostgreSQL has fsync = off, so it can lose acknowledged messages");
        let expected = format!("{identity} in format {FORMAT_VERSION}");
        if row.try_get(1)? {
            transaction.batch_execute(include_str!("postgres.sql")).await?;
            transaction.execute("INSERT INTO host_identity VALUES ($1)", &[&expected]).await?;
        }
        let actual: String = transaction.query_one("SELECT identity FROM host_identity", &[]).await?.try_get(0)?;
        ensure!(actual == expected, "the database holds {actual}, expected {expected}");
        Ok(transaction.commit().await?)
    }

    /// Leaves time for each server but the last to drop all packets.
    async fn limit_connection_time<T>(&self, connection: impl Future<Output = T>) -> Result<T> {
        let server_count = self.config.get_hosts().len().max(self.config.get_hostaddrs().len()).max(1) as u32;
        let timeout = TIMEOUT + *self.config.get_connect_timeout().unwrap_or(&TIMEOUT) * (server_count - 1);
        tokio::time::timeout(timeout, connection).await.context("cannot connect to PostgreSQL in time")
    }

    /// Runs `task` on a connection of the pool. A failure closes it and the idle ones, because their server may hang,
    /// be read-only or have been replaced.
    async fn run_task<T>(&self, task: impl AsyncFnOnce(&mut Client) -> Result<T>) -> Result<T> {
        let mut client = self.limit_connection_time(self.pool.get()).await??;
        let result = tokio::time::timeout(TIMEOUT, task(&mut client)).await;
        let result = result.context("PostgreSQL did not answer in time").flatten();
        if result.is_err() {
            drop(Client::take(client));
            self.pool.retain(|_, _| false);
        }
        result
    }
}

async fn write_changes(client: &impl GenericClient, changes: Changes, day: i64) -> Result<()> {
    let [head_ids, heads, deleted_head_ids] = split_values(&changes.heads);
    let [snapshot_ids, snapshots, deleted_snapshot_ids] = split_values(&changes.snapshots);
    let (new_ids, message_ids, indexes, messages): (Vec<_>, Vec<_>, Vec<_>, Vec<_>) = (changes.new_messages.iter())
        .map(|(id, message_id, stored)| (encode(id), encode(message_id), stored.cursor.index as i64, encode(stored)))
        .collect();
    let (trimmed_ids, starts, ends): (Vec<_>, Vec<_>, Vec<_>) =
        changes.deleted_messages.iter().map(|(id, range)| (encode(id), range.start as i64, range.end as i64)).collect();
    let written_ids = Vec::from_iter(changes.new_messages.iter().map(|(id, ..)| id.to_string()));
    let notifications = Vec::from_iter(written_ids.chunks(IDS_PER_NOTIFICATION).map(|ids| ids.join(" ")));
    // No two parts of the statement change the same row.
    let statement = "WITH
        a AS (INSERT INTO mailboxes SELECT * FROM unnest($1::bytea[], $2::bytea[])
              ON CONFLICT (id) DO UPDATE SET head = excluded.head),
        b AS (DELETE FROM mailboxes WHERE id = ANY($3)),
        c AS (INSERT INTO snapshots SELECT * FROM unnest($4::bytea[], $5::bytea[])
              ON CONFLICT (mailbox_id) DO UPDATE SET snapshot = excluded.snapshot),
        d AS (DELETE FROM snapshots WHERE mailbox_id = ANY($6)),
        e AS (INSERT INTO messages SELECT * FROM unnest($7::bytea[], $8::bigint[], $9::bytea[])),
        f AS (INSERT INTO message_ids SELECT unnest($10::bytea[]), $11),
        g AS (DELETE FROM messages USING unnest($12::bytea[], $13::bigint[], $14::bigint[]) AS deleted(id, first, next)
              WHERE mailbox_id = deleted.id AND index >= deleted.first AND index < deleted.next)
        SELECT pg_notify('mailbox_writes', ids) FROM unnest($15::text[]) AS ids";
    let parameters: [&(dyn ToSql + Sync); _] = [
        &head_ids,
        &heads,
        &deleted_head_ids,
        &snapshot_ids,
        &snapshots,
        &deleted_snapshot_ids,
        &new_ids,
        &indexes,
        &messages,
        &message_ids,
        &day,
        &trimmed_ids,
        &starts,
        &ends,
        &notifications,
    ];
    run_query(client, statement, &parameters).await.map(drop)
}

impl Store for PostgresStore {
    fn commit_batch(&self, batch: Batch) -> BoxFuture<'_, Result<Vec<Outcome>>> {
        Box::pin(self.run_task(async move |client| {
            let transaction = client.transaction().await?;
            transaction.batch_execute(TRANSACTION_SETTINGS).await?;
            // All machines lock mailboxes in ascending order, so they cannot deadlock.
            let lock_heads = "INSERT INTO mailboxes (id) SELECT unnest($1::bytea[])
                ON CONFLICT (id) DO UPDATE SET head = mailboxes.head RETURNING id, head";
            let ids = Vec::from_iter(batch.list_mailbox_ids().iter().map(encode));
            let heads = run_query(&transaction, lock_heads, &[&ids])
                .await?
                .iter()
                .map(decode_head_row)
                .collect::<Result<_>>()?;
            let ids = Vec::from_iter(batch.list_message_ids().map(|id| encode(&id)));
            let rows = run_query(&transaction, "SELECT id FROM message_ids WHERE id = ANY($1)", &[&ids]).await?;
            let known_ids = rows.iter().map(|row| Ok(decode(row.try_get(0)?)?)).collect::<Result<_>>()?;
            let day = (batch.time_ms / DAY_MS) as i64;
            let (changes, outcomes) = batch.plan_changes(heads, known_ids);
            write_changes(&transaction, changes, day).await?;
            transaction.commit().await?;
            Ok(outcomes)
        }))
    }

    fn read_messages(
        &self,
        id: MailboxId,
        first_index: u64,
        max_count: u64,
    ) -> BoxFuture<'_, Result<(Head, Vec<StoredMessage>)>> {
        Box::pin(self.run_task(async move |client| {
            let query = "SELECT head, message FROM mailboxes LEFT JOIN (
                    SELECT index, message FROM messages WHERE mailbox_id = $1 AND index >= $2 ORDER BY index LIMIT $3
                ) AS page ON true WHERE id = $1 ORDER BY index";
            let (first_index, max_count) = (i64::try_from(first_index).unwrap_or(i64::MAX), max_count as i64);
            let rows = run_query(client, query, &[&encode(&id), &first_index, &max_count]).await?;
            let head = rows.first().map_or(Ok(None), |row| decode_column(row, 0))?.unwrap_or_default();
            Ok((head, rows.iter().filter_map(|row| decode_column(row, 1).transpose()).collect::<Result<_>>()?))
        }))
    }

    fn read_snapshot(&self, id: MailboxId) -> BoxFuture<'_, Result<Option<SealedSnapshot>>> {
        Box::pin(self.run_task(async move |client| {
            let query = "SELECT snapshot FROM snapshots WHERE mailbox_id = $1";
            let rows = run_query(client, query, &[&encode(&id)]).await?;
            rows.first().map_or(Ok(None), |row| decode_column(row, 0))
        }))
    }

    fn list_heads(
        &self,
        previous_id: Option<MailboxId>,
        max_count: usize,
    ) -> BoxFuture<'_, Result<Vec<(MailboxId, Head)>>> {
        Box::pin(self.run_task(async move |client| {
            let query = "SELECT id, head FROM mailboxes WHERE id > $1 ORDER BY id LIMIT $2";
            let (previous_id, max_count) = (previous_id.as_ref().map(encode).unwrap_or_default(), max_count as i64);
            let rows = run_query(client, query, &[&previous_id, &max_count]).await?;
            rows.iter().map(|row| decode_head_row(row).map(|(id, head)| (id, head.unwrap_or_default()))).collect()
        }))
    }

    fn expire_message_ids(&self, time_ms: u64) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            let statement = "DELETE FROM message_ids WHERE ctid = ANY(ARRAY(
                SELECT ctid FROM message_ids WHERE day < $1 LIMIT 10000 FOR UPDATE SKIP LOCKED))";
            let day = (time_ms / DAY_MS) as i64;
            while self.run_task(async |client| Ok(client.execute(statement, &[&day]).await?)).await? > 0 {}
            Ok(())
        })
    }

    fn can_recover(&self) -> bool {
        true
    }

    fn record_request(&self, time_ms: u64, nonce: [u8; 16]) -> BoxFuture<'_, Result<bool>> {
        Box::pin(self.run_task(async move |client| {
            let expiry_ms = (time_ms / REQUEST_RETENTION_MS).saturating_sub(1) * REQUEST_RETENTION_MS;
            if self.request_expiry_ms.fetch_max(expiry_ms, Ordering::Relaxed) < expiry_ms {
                run_query(client, "DELETE FROM requests WHERE time_ms < $1", &[&(expiry_ms as i64)]).await?;
            }
            let statement = "INSERT INTO requests VALUES ($1, $2) ON CONFLICT DO NOTHING RETURNING true";
            Ok(!run_query(client, statement, &[&(time_ms as i64), &nonce.to_vec()]).await?.is_empty())
        }))
    }

    fn watch_writes<'a>(&'a self, report_write: &'a (dyn Fn(Option<MailboxId>) + Sync)) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let (client, mut connection) = self.limit_connection_time(self.config.connect(self.tls.clone())).await??;
            let read_notifications = async {
                let mut messages = stream::poll_fn(|context| connection.poll_message(context));
                while let Some(message) = messages.try_next().await? {
                    if let AsyncMessage::Notification(notification) = message {
                        notification.payload().split(' ').for_each(|id| report_write(id.parse().ok()));
                    }
                }
                bail!("PostgreSQL has closed the connection")
            };
            let subscribe = async {
                client.batch_execute("LISTEN mailbox_writes").await?;
                report_write(None);
                Ok(())
            };
            tokio::try_join!(read_notifications, subscribe).map(|((), ())| ())
        })
    }
}
