//! Answers the other consoles' requests for statements and orders.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc};

use commonware_runtime::Supervisor as _;
use rusqlite::{Connection, OptionalExtension as _, Row};
use septet_crypto::{BankId, Digest, OrderId};
use septet_ledger::Role;
use septet_messages::console::{
    ConsoleProtocol, ConsoleRequest, ConsoleResponse, FEED_POLL_TIMEOUT, FeedCursor, FeedPage, MAX_FEED_PAGE_SIZE,
    SignedStatement,
};

use crate::{
    Result,
    model::WorkerHealth,
    service::Console,
    storage::{RowExt as _, query_rows},
};

/// Limits the proposals and documents that one bank downloads.
type ReadLimiter = septet_link::ReadLimiter<{ 32 << 20 }>;
type FeedEntry = (FeedCursor, SignedStatement);

fn read_relay_cursor(row: &Row<'_>) -> rusqlite::Result<FeedCursor> {
    let cursor = i128::from(row.get::<_, i64>("number")?) << 64 | i128::from(row.get::<_, i64>("nonce")? as u64);
    Ok(cursor.to_be_bytes())
}

/// Returns the stored statements of `author`, another bank, that follow `cursor`.
fn read_relayed_entries(connection: &Connection, author: BankId, cursor: Option<FeedCursor>) -> Result<Vec<FeedEntry>> {
    let cursor = i128::from_be_bytes(cursor.unwrap_or_default());
    let sql = "SELECT * FROM relayed_statements WHERE author = ?1 AND number > coalesce(
                   (SELECT number FROM relayed_statements WHERE author = ?1 AND number = ?2 AND nonce = ?3), 0
               ) ORDER BY number LIMIT ?4";
    query_rows(connection, sql, (author.get(), (cursor >> 64) as i64, cursor as i64, MAX_FEED_PAGE_SIZE), |row| {
        Ok((read_relay_cursor(row)?, row.decode_column("signed_statement")?))
    })
}

impl Console {
    pub async fn serve_peers(self: &Arc<Self>, address: SocketAddr) -> anyhow::Result<()> {
        let committee = self.directory.get_committee();
        let allowed_keys = self.peers.keys().map(|&bank| committee.get_bank(bank).console_key);
        let console = self.clone();
        let limiters: BTreeMap<_, Arc<ReadLimiter>> = allowed_keys.clone().map(|key| (key, Arc::default())).collect();
        let handler = move |key, request| {
            let console = console.clone();
            let limiter = limiters[&key].clone();
            async move { console.answer_peer(request, &limiter).await.unwrap_or(ConsoleResponse::Unavailable) }
        };
        let context = self.context.child("server");
        let server =
            septet_link::serve::<ConsoleProtocol, _>(context, address, self.console_key.clone(), allowed_keys, handler)
                .await?;
        let has_caller = move |key: &_| server.callers.contains(key);
        septet_config::require_incoming_connections(committee, self.bank, Role::Console, has_caller);
        Ok(())
    }

    async fn answer_peer(&self, request: ConsoleRequest, limiter: &ReadLimiter) -> Result<ConsoleResponse> {
        match request {
            ConsoleRequest::ReadFeed { author, cursor } => {
                let page = tokio::time::timeout(FEED_POLL_TIMEOUT, self.wait_for_page(author, cursor)).await;
                page.ok().transpose().map(ConsoleResponse::Feed)
            }
            ConsoleRequest::GetFeedEnd => self.storage.records.read(|connection| {
                let mut statement =
                    connection.prepare_cached("SELECT cursor FROM feed ORDER BY number DESC LIMIT 1")?;
                Ok(ConsoleResponse::FeedEnd(statement.query_one((), |row| row.get(0)).optional()?))
            }),
            ConsoleRequest::GetRelayedFeedEnd(author) => self.storage.records.read(|connection| {
                let sql = "SELECT number, nonce FROM relayed_statements WHERE author = ? ORDER BY number DESC LIMIT 1";
                Ok(ConsoleResponse::FeedEnd(connection.query_one(sql, [author.get()], read_relay_cursor).optional()?))
            }),
            ConsoleRequest::CountWorkers => {
                let WorkerHealth { connected_count, total_count } = self.count_workers();
                Ok(ConsoleResponse::Workers { connected_count, total_count })
            }
            ConsoleRequest::GetProposal(order_id) => {
                let read_proposal = |_| {
                    Ok(ConsoleResponse::Proposal(Box::new(self.load_proposal(order_id)?), self.load_targets(order_id)?))
                };
                self.serve_content(order_id, limiter, read_proposal).await
            }
            ConsoleRequest::GetDocument(order_id) => {
                self.serve_content(order_id, limiter, |hash| self.load_document(hash).map(ConsoleResponse::Document))
                    .await
            }
        }
    }

    /// Calls `read_content` with the document's hash, if the order is published and this bank has verified it.
    async fn serve_content(
        &self,
        order_id: OrderId,
        limiter: &ReadLimiter,
        read_content: impl FnOnce(Digest) -> Result<ConsoleResponse>,
    ) -> Result<ConsoleResponse> {
        let sql = "SELECT document_hash FROM orders
                   WHERE order_id = ? AND NOT is_draft AND document_name NOTNULL AND target_error IS NULL";
        let document_hash = self.storage.records.read(|connection| {
            let mut statement = connection.prepare_cached(sql)?;
            Ok(statement.query_one([order_id.to_string()], |row| row.parse_column("document_hash")).optional()?)
        })?;
        limiter
            .run_read(&self.context, async { document_hash.map_or(Ok(ConsoleResponse::NotFound), read_content) })
            .await
    }

    fn read_own_entries(&self, connection: &Connection, cursor: Option<FeedCursor>) -> Result<Vec<FeedEntry>> {
        let sql = "SELECT * FROM feed WHERE number > coalesce((SELECT number FROM feed WHERE cursor = ?), 0)
                   ORDER BY number LIMIT ?";
        let ledger_id = self.genesis.get_ledger_id();
        query_rows(connection, sql, (cursor, MAX_FEED_PAGE_SIZE), |row| {
            Ok((
                row.get("cursor")?,
                SignedStatement::sign(&ledger_id, row.decode_column("statement")?, &self.console_key),
            ))
        })
    }

    async fn wait_for_page(&self, author: BankId, cursor: Option<FeedCursor>) -> Result<FeedPage> {
        loop {
            let feed_extended = self.feeds_extended[author.to_index()].notified();
            let entries = self.storage.records.read(|connection| {
                if author == self.bank {
                    self.read_own_entries(connection, cursor)
                } else {
                    read_relayed_entries(connection, author, cursor)
                }
            })?;
            if let Some(&(cursor, _)) = entries.last() {
                let statements = entries.into_iter().map(|(_, statement)| statement).collect();
                return Ok(FeedPage { statements, cursor });
            }
            feed_extended.await;
        }
    }
}
