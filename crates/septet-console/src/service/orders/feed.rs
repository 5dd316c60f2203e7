//! Serves this bank's statements to the other consoles, and reads theirs.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use commonware_runtime::Supervisor as _;
use rusqlite::{Connection, OptionalExtension as _};
use septet_crypto::{BankId, OrderId, Signature, encode};
use septet_ledger::Order;
use septet_messages::console::{
    ConsoleProtocol, ConsoleRequest, ConsoleResponse, FEED_POLL_TIMEOUT, FeedCursor, FeedPage, MAX_FEED_PAGE_SIZE,
    Statement, StatementKind,
};

use super::{
    decisions::{insert_statement, normalize_reason},
    download::{charge_quota, check_quota, needs_download, request_download},
    records::find_order,
};
use crate::{
    ErrorCode, Result,
    error::require,
    model::{Decision, OrderStatus, WorkerHealth},
    service::{Console, jobs::Job},
    storage::{RowExt as _, query_rows},
};

const RETRY_DELAY: Duration = Duration::from_millis(250);
/// Limits how often one bank can make this console sync its database.
const MIN_PAGE_INTERVAL: Duration = Duration::from_millis(10);
/// The feed of a bank is not read while this many downloads of uncommitted orders from it are pending.
const MAX_PENDING_DOWNLOADS: usize = 2 * MAX_FEED_PAGE_SIZE;
const BYTES_CHARGED_PER_STATEMENT: usize = 1 << 10;
/// The bank that gives the fifth approval submits at once. The others wait, which usually saves six submissions.
const BACKUP_SUBMISSION_DELAY: Duration = Duration::from_millis(100);

/// Limits the proposals and documents that one bank downloads.
type ReadLimiter = septet_link::ReadLimiter<{ 32 << 20 }>;

impl Console {
    /// Records a statement of this bank and appends it to the feed. Notify `feed_extended` after the commit.
    pub(super) fn publish_statement(&self, connection: &Connection, statement: &Statement) -> Result<()> {
        connection.execute("INSERT INTO feed (statement) VALUES (?)", [encode(statement)])?;
        insert_statement(connection, self.bank, statement)?;
        self.tally_statements(connection, statement.order_id).map(drop)
    }

    pub async fn serve_peers(self: &Arc<Self>, address: SocketAddr) -> anyhow::Result<()> {
        let allowed_keys = self.peers.keys().map(|&bank| self.genesis.get_bank(bank).console_key);
        let console = self.clone();
        let limiters: BTreeMap<_, Arc<ReadLimiter>> = allowed_keys.clone().map(|key| (key, Arc::default())).collect();
        let handler = move |key, request| {
            let (console, limiter) = (console.clone(), limiters[&key].clone());
            async move { console.answer_peer(request, &limiter).await.unwrap_or(ConsoleResponse::Unavailable) }
        };
        septet_link::serve::<ConsoleProtocol, _>(
            self.context.child("server"),
            address,
            self.console_key.clone(),
            allowed_keys,
            handler,
        )
        .await?;
        Ok(())
    }

    async fn answer_peer(&self, request: ConsoleRequest, limiter: &ReadLimiter) -> Result<ConsoleResponse> {
        let order_id = match request {
            ConsoleRequest::ReadFeed(cursor) => {
                let page = tokio::time::timeout(FEED_POLL_TIMEOUT, self.wait_for_page(cursor)).await;
                return page.ok().transpose().map(ConsoleResponse::Feed);
            }
            ConsoleRequest::CountWorkers => {
                let WorkerHealth { connected_count, total_count } = self.count_workers();
                return Ok(ConsoleResponse::Workers { connected_count, total_count });
            }
            ConsoleRequest::GetProposal(order_id) | ConsoleRequest::GetDocument(order_id) => order_id,
        };
        let order = self.storage.records.read(|connection| find_order(connection, order_id))?;
        let read_content = async {
            Ok(match order.filter(|order| order.own_decision == Some(Decision::Approved)) {
                None => ConsoleResponse::NotFound,
                Some(order) if matches!(request, ConsoleRequest::GetDocument(_)) => {
                    ConsoleResponse::Document(self.load_document(order.document_hash)?)
                }
                Some(_) => {
                    ConsoleResponse::Proposal(Box::new(self.load_proposal(order_id)?), self.load_targets(order_id)?)
                }
            })
        };
        limiter.run_read(&self.context, read_content).await
    }

    async fn wait_for_page(&self, cursor: Option<FeedCursor>) -> Result<FeedPage> {
        let sql = "SELECT * FROM feed WHERE number > coalesce((SELECT number FROM feed WHERE cursor = ?), 0)
                   ORDER BY number LIMIT ?";
        loop {
            let feed_extended = self.feed_extended.notified();
            let entries: Vec<(FeedCursor, Statement)> = self.storage.records.read(|connection| {
                query_rows(connection, sql, (cursor, MAX_FEED_PAGE_SIZE), |row| {
                    Ok((row.get("cursor")?, row.decode_column("statement")?))
                })
            })?;
            if let Some(&(cursor, _)) = entries.last() {
                return Ok(FeedPage {
                    statements: entries.into_iter().map(|(_, statement)| statement).collect(),
                    cursor,
                });
            }
            feed_extended.await;
        }
    }

    /// Waits for a connection to the console of `bank`, and calls it.
    pub(super) async fn call_peer(
        &self,
        bank: BankId,
        request: ConsoleRequest,
        timeout: Duration,
    ) -> Result<ConsoleResponse> {
        self.peers[&bank].wait_until_connected().await;
        let response = self.peers[&bank].call(request, timeout).await;
        response
            .map_err(|error| ErrorCode::Unavailable.with_message(format_args!("the console of bank {bank}: {error}")))
    }

    pub(in crate::service) async fn follow_feed(self: Arc<Self>, bank: BankId) {
        loop {
            let result =
                self.read_feed_page(bank).await.inspect_err(|error| tracing::debug!(%bank, %error, "no feed page"));
            tokio::time::sleep(if result.is_ok() { MIN_PAGE_INTERVAL } else { RETRY_DELAY }).await;
        }
    }

    async fn read_feed_page(self: &Arc<Self>, bank: BankId) -> Result<()> {
        let cursor = self.storage.records.read(|connection| {
            check_quota(connection, bank)?;
            let sql = "SELECT count(*) FROM pending_downloads LEFT JOIN orders USING (order_id)
                       WHERE bank = ? AND sequence IS NULL";
            let download_count: usize = connection.query_one(sql, [bank.get()], |row| row.get(0))?;
            require!(download_count < MAX_PENDING_DOWNLOADS, Unavailable, "{download_count} downloads are pending");
            Ok(connection
                .query_one("SELECT cursor FROM peer_cursors WHERE bank = ?", [bank.get()], |row| row.get(0))
                .optional()?)
        })?;
        let mut page = match self.call_peer(bank, ConsoleRequest::ReadFeed(cursor), 3 * FEED_POLL_TIMEOUT).await? {
            ConsoleResponse::Feed(None) => return Ok(()),
            ConsoleResponse::Feed(Some(page)) if (1..=MAX_FEED_PAGE_SIZE).contains(&page.statements.len()) => page,
            _ => return Err(ErrorCode::Unavailable.with_message("the response is not a valid feed page")),
        };
        let charged_bytes = page.statements.len() * BYTES_CHARGED_PER_STATEMENT;
        self.remove_invalid_statements(bank, &mut page.statements).await?;
        let jobs = self.storage.records.write(|connection| {
            charge_quota(connection, bank, charged_bytes)?;
            connection.execute("REPLACE INTO peer_cursors VALUES (?, ?)", (bank.get(), page.cursor))?;
            page.statements
                .iter()
                .map(|statement| self.apply_statement(connection, bank, statement))
                .collect::<Result<Vec<_>>>()
        })?;
        let (submissions, downloads): (Vec<_>, _) =
            jobs.into_iter().flatten().partition(|job| matches!(job, Job::SubmitOrder(_)));
        downloads.into_iter().for_each(|job| self.start_job(job));
        let console = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(BACKUP_SUBMISSION_DELAY).await;
            submissions.into_iter().for_each(|job| console.start_job(job));
        });
        Ok(())
    }

    pub(super) fn is_valid_approval(&self, bank: BankId, order_id: OrderId, signature: &Signature) -> bool {
        let approval_key = self.approval_keys.lock()[bank.to_index()];
        approval_key.verify(&Order::derive_approval_digest(&order_id), signature)
    }

    async fn remove_invalid_statements(&self, bank: BankId, statements: &mut Vec<Statement>) -> Result<()> {
        let is_valid = |statement: &Statement| match &statement.kind {
            StatementKind::Approval(signature) => self.is_valid_approval(bank, statement.order_id, signature),
            StatementKind::Rejection(reason) | StatementKind::Withdrawal(reason) => {
                normalize_reason(reason).as_ref() == Ok(reason)
            }
        };
        if !tokio::task::block_in_place(|| statements.iter().all(is_valid)) {
            // The bank may have a new approval key that this bank's ledger does not show yet.
            self.wait_for_current_ledger().await?;
            tokio::task::block_in_place(|| statements.retain(is_valid));
        }
        Ok(())
    }

    /// Stores `statement` and returns the job that it makes necessary.
    fn apply_statement(&self, connection: &Connection, bank: BankId, statement: &Statement) -> Result<Option<Job>> {
        insert_statement(connection, bank, statement)?;
        let order = self.tally_statements(connection, statement.order_id)?;
        if matches!(statement.kind, StatementKind::Approval(_)) && needs_download(order.as_ref()) {
            return request_download(connection, statement.order_id, bank).map(Some);
        }
        Ok(order.filter(|order| order.status == OrderStatus::Approved).map(|order| Job::SubmitOrder(order.order_id)))
    }
}
